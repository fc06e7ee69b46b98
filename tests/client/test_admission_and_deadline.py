"""What an asker is told, and when: a client on a made-up clock, before an honest gateway."""

import asyncio
from unittest import mock

import pytest

from blindpair.base.errors import Refused
from blindpair.client import client, poller
from blindpair.client.events import Accepted, Event, Failed
from blindpair.client.replay import Replay
from blindpair.client.session import Route
from blindpair.client.wallet import Wallet
from blindpair.protocol.polls import GatewayStatus, Reply, SignedPoll
from tests.support import paper_gateway
from tests.support.fragments import Assembly
from tests.support.known_bugs import known_bug
from tests.support.paper import now_s, on_paper
from tests.support.person import ANSWER, DEADLINE_S
from tests.support.rehearsal import Rehearsal
from tests.support.tokens import mint
from tests.web.world import NOW_S, World


async def as_answered(*_: object) -> Replay:
    return Replay(ANSWER)


@pytest.mark.parametrize("is_accepted", [True, False])
@pytest.mark.parametrize("draw_s", [0, 12, 40])
def test_the_wait_for_an_issuer_counts_towards_the_deadline(draw_s: int, is_accepted: bool) -> None:
    """Within 25 s of the call it is accepted or refused, and within 90 s it has ended.

    The gateway begins the answer and is never heard again, or is never heard at all.
    A silent issuer is waited for for 8 s, so 12 s is one that is down and one that is slow.
    """
    world = World()
    gateway = paper_gateway.Gateway(world.sealing_secrets, ANSWER[:300])
    mirror = mock.AsyncMock(roster=world.roster, config=world.config)
    wallet = Wallet("code", mock.Mock())

    assembly = Assembly()

    async def draw(*_: object) -> None:
        await asyncio.sleep(draw_s)
        await wallet.give_back(mint(world.issuer_key))

    async def post(
        shell: poller.Poller, route: Route, poll: SignedPoll | None, at_s: float
    ) -> Reply | None:
        await shell._sleep_until(at_s)
        if gateway.accepted or not is_accepted:
            return None
        shell._hear(route, GatewayStatus(0, False, False, world.roster.epoch))
        return assembly.answer(poll, route.gateway.key, gateway.say) if poll else None

    heard_at_s: dict[Event, float] = {}

    def hear(event: Event) -> None:
        heard_at_s[event] = now_s()

    async def read_all(asker: client.Client) -> None:
        async for piece in asker.ask("why", seed=1, max_tokens=300, on_progress=hear):
            assert ANSWER.startswith(piece.text, piece.index)

    async def play() -> None:
        async with client.Client(mirror, wallet, mock.Mock(), replay_by=as_answered) as asker:
            with pytest.raises(Failed if is_accepted and draw_s < 40 else Refused) as raised:
                await read_all(asker)
            ended_at_s = now_s()
        decided_at_s = heard_at_s.get(Accepted(0, 300), ended_at_s)
        assert decided_at_s <= 26, f"it was decided {decided_at_s:.0f} s after it was asked"
        if isinstance(raised.value, Failed):
            assert DEADLINE_S - 3 <= ended_at_s <= DEADLINE_S
            assert ended_at_s + 1 <= DEADLINE_S, "a device that stalls for a poll would be late"

    with (
        mock.patch.object(wallet, "draw_up_to", draw),
        mock.patch.object(poller.Poller, "_post", post),
    ):
        on_paper(play(), poller, unix_s=NOW_S)


def test_so_does_the_wait_for_a_roster() -> None:
    """Each draw takes 18 s, and gives one token, as it does for a group that is nearly out."""
    world, wallet = World(), Wallet("code", mock.Mock())
    mirror = mock.AsyncMock(roster=world.roster, config=world.config)
    mirror.require_fresh = lambda: asyncio.sleep(15)

    async def draw(*_: object) -> None:
        await asyncio.sleep(18)
        await wallet.give_back(mint(world.issuer_key))

    async def play() -> None:
        async with client.Client(mirror, wallet, mock.Mock(), replay_by=as_answered) as asker:
            with pytest.raises(Refused):
                await anext(asker.ask("why", seed=1, max_tokens=16))
            refused_at_s = now_s()
        assert refused_at_s <= 26, f"it was refused {refused_at_s:.0f} s after it was asked"

    with (
        mock.patch.object(wallet, "draw_up_to", draw),
        mock.patch.object(poller.Poller, "_post", mock.AsyncMock(return_value=None)),
    ):
        on_paper(play(), poller, unix_s=NOW_S)


@known_bug("U-record-6", "it ended after")
def test_a_device_that_stalls_for_3_s_still_reports_its_failure_in_time() -> None:
    world = Rehearsal()
    world.set_pace(0.1)
    person, asked_at_s = world.ask(), world.now_s
    world.run_until(lambda: person.text)
    person.is_cut_off = True
    world.run(asked_at_s + 88 - world.now_s)
    with mock.patch.object(person.request, "check_time"):
        world.run(3 * (not person.request.is_over))
    world.run_until(lambda: person.request.is_over)
    assert (took_s := world.now_s - asked_at_s) <= DEADLINE_S, f"it ended after {took_s:.1f} s"
