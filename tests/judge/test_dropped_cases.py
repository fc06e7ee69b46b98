"""True evidence must be heard, however busy or full the gateway and the judges are."""

import asyncio
import contextlib
import errno
import itertools
import os
from pathlib import Path
from unittest import mock

import pytest

from blindpair.base.errors import Unavailable
from blindpair.gateway.disputes import Prosecute
from blindpair.gateway.node import Gateway
from blindpair.judge import node as judge
from blindpair.judge.standing import Case
from blindpair.judge.waiting import HEARINGS_PER_GROUP, DisputeQueue
from blindpair.mpc.job import Side
from blindpair.mpc.transcript import Transcript
from blindpair.net.member import background
from blindpair.protocol.assignment import View, panel
from blindpair.protocol.config import Role
from blindpair.protocol.dispatch import TokenConflict
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.evidence import HEARING_S as LONGEST_HEARING_S
from blindpair.protocol.evidence import KEPT_S, HostCharge
from blindpair.protocol.notices import ConflictNotice
from blindpair.volunteer import evidence
from blindpair.volunteer.capacity import seats_for
from blindpair_lab.cheating.orders import Orders, Trick
from tests.judge.test_rulings import (
    culprits,
    forward,
    play,
    signed_by_b,
    tokens_at,
)
from tests.support.asking import MODEL
from tests.support.committee import LiveCommittee
from tests.support.federation import LENDERS
from tests.support.known_bugs import known_bug
from tests.support.paper import on_paper
from tests.support.quarrels import verdict_on
from tests.support.rig import SEATS
from tests.support.waiting import eventually

HEARING_S = 1.0


@pytest.mark.parametrize(
    "false_alarms",
    [4, 5, 8, 100, pytest.param(250, marks=known_bug("X3", "true canary was dropped after"))],
)
def test_false_alarms_crowd_out_no_canary(false_alarms: int) -> None:
    """Any client may expose its own answer. Five fill a judge's queue, and eight the gateway's."""
    *false, true = canaries = [mock.Mock() for _ in range(false_alarms + 1)]
    queue, called, heard = DisputeQueue(), list[object](), list[object]()

    async def call(canary: object, *_: object) -> None:
        called.append(canary)
        async with queue.take_turn("the gateway's group"):
            await asyncio.sleep(HEARING_S)
            heard.append(canary)

    member, link = mock.MagicMock(), mock.MagicMock()
    link.__enter__.return_value = mock.AsyncMock(call=call)
    member.links.dial = mock.AsyncMock(return_value=link)
    member.follower.identify = mock.AsyncMock()

    async def prosecute() -> None:
        async with asyncio.TaskGroup() as tasks:
            gateway = Gateway(member, mock.Mock(), tasks)
            for canary in canaries:
                tasks.create_task(gateway._prosecute(Prosecute({b"judge": canary}, ((), ()))))

    with (
        mock.patch("blindpair.gateway.node.Core"),
        mock.patch("blindpair.gateway.node.decode_findings", return_value=()),
    ):
        on_paper(prosecute())
    assert heard[:4] == false[:4]
    assert true in heard, f"the true canary was dropped after {called.count(true)} calls"


class Court:
    """A judge without sockets, and the evidence of real volunteers against a host that lied."""

    def __init__(self, folder: Path) -> None:
        self.rig, _ = play(Seat.HOST_A, Trick.OPENING)
        self.rig.pass_on()
        [accusation] = self.rig.member(Seat.HOST_B).submissions
        assert isinstance(accusation.opening, HostCharge)
        self.charge = accusation.opening
        self.case = Case(self.charge, self.rig.roster, self.rig.member(Seat.HOST_B).key)
        member = mock.Mock()
        member.folder.path, member.follower.directory = folder, self.rig.directory
        member.files.model = mock.AsyncMock(return_value=MODEL)
        with mock.patch.object(judge, "make_member", return_value=member):
            self.node = judge.Node(mock.Mock())


@pytest.mark.parametrize("error", [errno.ENOSPC, errno.EIO])
async def test_a_judge_with_no_room_for_a_spool_still_convicts(tmp_path: Path, error: int) -> None:
    """Real judges, in a process that can no longer open, make or list any file."""
    broken = mock.Mock(side_effect=OSError(error, os.strerror(error)))
    async with LiveCommittee(tmp_path).running() as live:
        committee = live.committee()
        judges = [live.judges[key] for key in panel(live.roster, committee, View.HOST_A)]
        await eventually(lambda: all(node.member.follower.ready_version for node in judges))
        live.orders[committee.hosts[0]] = Orders(1, (Trick.OPENING,))
        with contextlib.ExitStack() as stack:
            for name in ("os.open", "io.open", "os.mkdir", "os.scandir"):
                stack.enter_context(mock.patch(name, broken))
            bug = stack.enter_context(mock.patch("blindpair.net.logs.log_bug"))
            live.ask(length=20)
            held = [node.member.follower.directory.verdicts for node in judges]
            await eventually(lambda: bug.called or all(committee.hosts[0] in each for each in held))
        bug.assert_not_called()


@pytest.mark.parametrize("names", [1, 20])
def test_made_up_operators_take_no_further_places_at_a_judge(tmp_path: Path, names: int) -> None:
    """One group's 20 machines bring false charges. Under one name, they have one hearing."""
    court = Court(tmp_path)
    federation, entry = court.rig.federation, {"address": "x:1", "sealing_key": os.urandom(32)}
    liars = [
        federation.add(Role.VOLUNTEER, f"{LENDERS[-1]}/made-up-{at % names}", None, **entry).key
        for at in range(20)
    ]
    roster, honest, heard = federation.roster(), court.case.bringer, list[bytes]()

    async def hear(case: Case, *_: object) -> None:
        heard.append(case.bringer)
        await asyncio.sleep(HEARING_S)

    async def bring_all() -> None:
        cases = [Case(court.charge, roster, key) for key in (*liars, honest)]
        turns = (court.node._take_turn(case, mock.Mock(), mock.Mock()) for case in cases)
        await asyncio.gather(*turns, return_exceptions=True)

    with mock.patch.object(court.node, "_hear", hear):
        on_paper(bring_all())
    ahead = heard.index(honest)
    assert ahead <= 3, f"the honest host waited behind {ahead} cases of one group"


async def bring(queue: DisputeQueue, operator: str, hearing_s: float) -> bool:
    """Whether a real member's case, which takes that long, is heard to its end."""
    heard = asyncio.Event()

    async def present(_: bytes, call: mock.Mock) -> None:
        call.was_present = True
        async with queue.take_turn(operator) as turn:
            await asyncio.sleep(hearing_s)
            turn.was_upheld = True
        heard.set()

    suit = mock.Mock(_lanes={}, _lane=(), _present=present, _is_settled=lambda: False)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(KEPT_S + LONGEST_HEARING_S):
            await evidence._Suit._insist(suit, b"judge")
    return heard.is_set()


@pytest.mark.parametrize(
    "operators",
    [["gate/host"] * 3, [f"gate/host{at}" for at in range(HEARINGS_PER_GROUP + 1)]],
    ids=["of one operator", "of one group"],
)
def test_honest_hosts_keep_their_cases_while_a_judge_hears_others(operators: list[str]) -> None:
    """On `small`, replays that share a judge's processor take a minute or two."""

    async def all_at_once() -> None:
        queue = DisputeQueue()
        heard = await asyncio.gather(*(bring(queue, each, 100) for each in operators))
        assert all(heard), f"{heard.count(False)} true cases were given up"

    on_paper(all_at_once(), evidence)


@known_bug("X3", "never heard to its end")
def test_false_accusers_of_its_own_group_cannot_break_off_a_long_hearing_for_good() -> None:
    """Each comes under a fresh name, whose record is better than that of the case it breaks off."""
    queue = DisputeQueue()

    async def trickle(place: int) -> None:
        for number in itertools.count():
            with contextlib.suppress(Unavailable):
                async with queue.take_turn(f"gate/liar-{place}-{number}"):
                    await asyncio.sleep(KEPT_S)

    async def contend() -> None:
        async with background(*map(trickle, range(HEARINGS_PER_GROUP))):
            assert await bring(queue, "gate/host", 60), "the true case was never heard to its end"

    on_paper(contend(), evidence)


@known_bug("N-evidence-1", "its partner has no record")
def test_a_lie_that_is_signed_once_the_record_has_gone_is_convicted_or_opens_no_view() -> None:
    rig, asking = play()
    for _ in range(rig.member(Seat.HOST_A).core._disputes._seats + 1):
        rig.until(rig.ask(length=1).has_ended)
    rig.wait(0.5)
    of_a, of_b = (tokens_at(asking, side, 0) for side in Side)
    lie = signed_by_b(rig, asking, 0, of_b.sealed, Transcript((b"false",)))
    forward(rig, asking, proof := TokenConflict((of_a, lie)))
    rig.pass_on(ConflictNotice(asking.sealed.question.manifest, proof))  # as the liar's own first
    if rig.member(Seat.DEALER_B).submissions:
        assert rig.member(Seat.HOST_A).submissions, "a view opens, and its partner has no record"
        assert asking.committee.hosts[Side.B] in culprits(rig, asking)


@pytest.mark.parametrize("extra", [0, 1])
def test_a_partner_can_bring_each_lie_that_was_told_before_the_first_verdict(extra: int) -> None:
    """The first is enough, since one verdict frees it from every quarrel with the convict."""
    rig, first = play(Seat.HOST_A, Trick.OPENING)
    liar, askings, lies = first.committee.hosts[Side.A], [first], seats_for(SEATS) + extra
    while len(askings) < lies:
        askings.append(rig.ask())
        rig.until(lambda: len(askings[-1].ended) >= 3)
        rig.wait(0.5)
    partner = rig.member(Seat.HOST_B)
    assert len(partner.complaints) == lies
    assert [each.name for each in partner.conflicts] == [first.id]
    assert liar in culprits(rig, first)
    rig.log_notices()
    rig.directory.add_notice(verdict_on(rig.federation, [rig.roster], liar), 0)
    rig.log_notices()
    assert [key for key in rig.machines if rig.directory.is_out(rig.roster[key])] == [liar]
