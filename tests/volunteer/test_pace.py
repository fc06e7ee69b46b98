"""What a host promises for a token: its pair's true pace, whatever any dealer does."""

from unittest import mock

import pytest

from blindpair.mpc.job import EXCHANGES_PER_TOKEN
from blindpair.protocol.committee_messages import Pong
from blindpair.protocol.envelopes import Seat
from blindpair.volunteer.channels import TICK_S, Channel, Clock, Peer, Watch
from blindpair.volunteer.pace import ENGINES_SHARE, Pace, Promise, time_a_token
from tests.support.asking import MODEL
from tests.support.rig import Machine, Rig

UNDISTURBED = Promise(0.1, 0.002)


def promised_s(rig: Rig, host: Machine) -> float:
    """For a lone answer."""
    return sum(rig.adverts[rig.gateways[0], host.key].token_us) / 1e6


def crawl(rig: Rig, machine: Machine, time_s: float) -> None:
    """It reads and sends only once in a tick."""
    work, until_s = machine.work, rig.now_s + time_s
    machine.work = lambda: None  # type: ignore[method-assign]
    while rig.now_s < until_s:
        work()
        rig.wait(TICK_S)
    del machine.work


def test_a_slow_host_shows_in_its_partners_promise_until_that_fades() -> None:
    rig = Rig()
    honest, slow = rig.member(Seat.HOST_A), rig.member(Seat.HOST_B)
    rig.ask(length=16)
    crawl(rig, slow, 5)
    assert promised_s(rig, honest) > EXCHANGES_PER_TOKEN / 7
    rig.wait(90)
    assert promised_s(rig, honest) < 0.03


def test_a_gateway_hears_within_a_tick_that_a_host_is_far_slower() -> None:
    rig = Rig()
    host = rig.member(Seat.HOST_A)
    for token_s in (0.1, 0.2, 0.4, 0.8):
        host.core._advertiser._promise = lambda *_, token_s=token_s: Promise(token_s)
        rig.wait(TICK_S)
        assert promised_s(rig, host) == token_s


@pytest.mark.parametrize("seat", [Seat.DEALER_A, Seat.DEALER_B])
def test_a_dealer_that_holds_an_answer_up_makes_neither_host_look_slow(seat: Seat) -> None:
    rig = Rig()
    hosts = rig.member(Seat.HOST_A), rig.member(Seat.HOST_B)
    rig.ask(length=300)
    rig.wait(1)
    rig.member(seat).deals = False
    for _ in range(5):
        rig.wait(1)
        assert all(host.core.hosting() and promised_s(rig, host) < 0.07 for host in hosts)


def test_an_idle_host_promises_what_its_line_usually_takes_and_not_its_best() -> None:
    rig = Rig()
    honest, far = rig.member(Seat.HOST_A), rig.member(Seat.HOST_B)
    rig.wait(2)
    for _ in range(8):
        far.is_frozen = True
        rig.wait(3 * TICK_S)
        far.is_frozen = False
        rig.wait(TICK_S)
    assert rig.adverts[rig.gateways[0], honest.key].round_trip_ms == 0
    assert promised_s(rig, honest) > 0.4


def test_a_far_partner_does_not_make_a_host_look_far_from_a_near_one() -> None:
    """A gateway refuses a retry that would be late even at the round trip which a host tells."""
    now_s = 0.0
    watch = Watch(Clock(lambda: now_s), mock.Mock())
    near, far = Channel(Peer.HOST_A, b"a" * 32), Channel(Peer.HOST_B, b"b" * 32)
    for partner, now_s in ((near, 0.01), (far, 0.06)):  # noqa: B007 (the clock reads it)
        watch.add(partner)
        watch.hear(partner, Pong(0))
    assert watch.round_trip_ms() == 10


@pytest.mark.parametrize("hosted", [1, 10])
def test_time_beyond_the_round_trips_is_shared_among_the_requests_with_a_margin(
    hosted: int,
) -> None:
    pace = Pace(0)
    for number in range(500):
        pace.note_sent(hosted, 0.02 * number)
        pace.worked_s += 0.01 * ENGINES_SHARE
        pace.note_exchanged(hosted, 0.02 * (number + 1))
    fixed_s, each_s = pace.promise(UNDISTURBED, 10, hosted, 10)
    assert fixed_s + hosted * each_s == pytest.approx(0.25, rel=0.02)


def test_time_that_our_work_cannot_explain_is_promised_as_it_is_and_for_any_load() -> None:
    pace = Pace(0)
    for number in range(500):
        pace.note_sent(1, 0.02 * number)
        pace.note_exchanged(1, 0.02 * (number + 1))
    assert pace.promise(UNDISTURBED, 10, 1, 10) == pytest.approx((0.198, 0.003), rel=0.02)


def test_a_host_that_has_had_no_work_goes_by_a_token_that_it_timed() -> None:
    each_s = time_a_token(MODEL)
    assert each_s > 0
    assert Pace(0).promise(Promise(0.1, each_s), 10, 0, 60) == pytest.approx((0.1, 1.5 * each_s))
