"""`Host.answer` does just what `receive` and `send` would, or else nothing."""

from collections.abc import Callable

import pytest

from blindpair.base.errors import PartnerFault
from blindpair.model import reference
from blindpair.mpc.host import BARE, Dropped, Event, Host, Round, decode_frame
from blindpair.mpc.job import SHORT_LOT_TOKENS, Side, exchanges_per_token
from blindpair_lab.bench.committee import Committee
from tests.support import engine
from tests.support.engine import TINY, run_to_token, run_until


def _prefer_short_path(host: Host) -> list[bytes]:
    """Returns a list that grows by each reply that took it."""
    receive, send = host.receive, host.send
    replies, unsent = list[bytes](), list[bytes]()

    def answer_or_receive(data: bytes) -> list[Event]:
        if (reply := host.answer(data)) is None:
            return receive(data)
        replies.append(reply)
        unsent.append(reply)
        return []

    vars(host).update(receive=answer_or_receive, send=lambda: unsent.pop() if unsent else send())
    return replies


@pytest.mark.parametrize("sides", [[Side.A], [Side.B], list(Side)], ids=str)
def test_either_path_sends_the_same_words(sides: list[Side]) -> None:
    def words_sent(short_sides: list[Side]) -> list[list[bytes]]:
        committee, requests, records = Committee(TINY, 3), [], []
        taken = [_prefer_short_path(committee.hosts[side]) for side in short_sides]
        for seed in range(3):
            requests.append(committee.ask("help", seed, 22, master=bytes([seed]) * 32))
            records += engine.records(committee, requests[-1])
            run_until(committee, committee.exchanges + 25)
        committee.run()
        for seed, request in enumerate(requests):
            assert request.answer() == reference.answer(TINY, "help", seed, 22)
        assert all(taken)
        assert [host.exchanges for host in committee.hosts] == [committee.exchanges] * 2
        return [record._sent for record in records]

    assert words_sent(sides) == words_sent([])


def test_a_lot_takes_the_long_path_only_for_its_check_and_once_a_token() -> None:
    committee = Committee(TINY, 1)
    committee.ask("help", 1, 1 + 2 * SHORT_LOT_TOKENS)
    run_to_token(committee, 1 + SHORT_LOT_TOKENS)
    replies = _prefer_short_path(committee.hosts[Side.A])
    committee.run()
    assert len(replies) == SHORT_LOT_TOKENS * (exchanges_per_token(TINY) - 1) - len(Round)


@pytest.mark.parametrize(
    "damage",
    [
        lambda frame: frame[:-1],
        lambda frame: frame[:-8],
        lambda frame: BARE,
        lambda frame: b"",
        lambda frame: frame + b"\0",
        lambda frame: frame + bytes(8),
        lambda frame: b"\1" + frame[1:],
    ],
)
def test_the_kernel_sees_no_frame_that_does_not_fit(damage: Callable[[bytes], bytes]) -> None:
    committee = Committee(TINY, 1)
    committee.ask("help", 1, 5)
    run_to_token(committee, 2)
    host, partner = committee.hosts
    host.send()
    frame, openings = partner.send(), list(host._running[0].openings)
    assert frame
    assert host.answer(damage(frame)) is None
    with pytest.raises(PartnerFault):
        host.receive(damage(frame))
    assert host.answer(frame) is None, "it is of no more use after a fault"
    assert list(host._running[0].openings) == openings


@pytest.mark.parametrize("at", Round)
def test_a_bare_frame_cannot_skip_a_round_of_a_check(at: Round) -> None:
    committee = Committee(TINY, 1)
    request = committee.ask("help", 1, 3 + SHORT_LOT_TOKENS)
    _prefer_short_path(committee.hosts[Side.A])
    run_to_token(committee, 2)
    engine.run_to_round(committee, Side.A, at)
    committee.on_frame = lambda sender, data: BARE + decode_frame(data).words if sender else data
    with pytest.raises(PartnerFault, match="does not fit"):
        committee.exchange()
    assert len(request.released[Side.A]) == 1


def test_a_newcomer_does_not_wait_beyond_the_end_of_a_token() -> None:
    committee = Committee(TINY, 2)
    committee.ask("help", 1, 9)
    for host in committee.hosts:
        _prefer_short_path(host)
    run_to_token(committee, 2)
    committee.exchange()
    newcomer = committee.ask("me", 2, 1)
    run_to_token(committee, 3)
    assert all(newcomer.manifest in host.begun for host in committee.hosts)


def test_a_drop_does_not_wait_for_the_end_of_a_token() -> None:
    committee = Committee(TINY, 1)
    request = committee.ask("help", 1, 5)
    for host in committee.hosts:
        _prefer_short_path(host)
    run_to_token(committee, 2)
    committee.hosts[Side.A].drop(request.manifest)
    run_until(committee, committee.exchanges + 2)
    assert request.endings == [Dropped(request.manifest)] * 2
