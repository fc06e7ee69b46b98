"""A host's window grows while its pace stays good, whoever its next partner is."""

import pytest

from blindpair.protocol.committee_messages import Pong
from blindpair.protocol.envelopes import Seat
from blindpair.volunteer.channels import TICK_S, Channel, Peer
from blindpair.volunteer.pace import Pace, Promise
from tests.support.rig import Rig
from tests.volunteer.test_pace import crawl

NEAR, HOMES = Promise(0.075, 0.001), Promise(0.165, 0.001)


def room(token_s: float, lengths: list[int], line: Promise) -> float:
    """In usual answers, after ten seconds at that pace."""
    pace, now_s = Pace(0), 0.0
    while now_s < 10:
        pace.note_sent(len(lengths), now_s)
        pace.note_exchanged(len(lengths), now_s := now_s + token_s / 6)
    halfway = [(length // 2, length) for length in lengths]
    return pace.window(line, 6, len(lengths), now_s).room(halfway) / 300


@pytest.mark.parametrize("hosted", [1, 8, 50])
@pytest.mark.parametrize("line", [NEAR, HOMES])
def test_a_sound_host_always_has_room_for_ten_more(line: Promise, hosted: int) -> None:
    assert room(line.fixed_s + hosted * line.each_s, [300] * hosted, line) > 9.9


@pytest.mark.parametrize(("token_s", "most"), [(0.16, 14), (0.2, 5), (0.3, 1)])
def test_the_slower_it_is_the_fewer_it_holds(token_s: float, most: int) -> None:
    assert room(token_s, [300] * (most * 3 // 4 or 1), NEAR) > 0
    assert room(token_s, [300] * (most * 5 // 4 + 1), NEAR) == 0


def test_short_answers_count_for_less_and_the_slowest_host_still_takes_one() -> None:
    assert room(0.3, [16] * 12, NEAR) > 0
    assert room(5, [16], NEAR) > 0


def test_round_trips_that_overload_has_lengthened_excuse_nothing() -> None:
    """Not even those to a new partner, who has never been timed on an idle machine."""
    rig = Rig()
    core = rig.member(Seat.HOST_A).core
    watch, old, new = core._watch, core._advertiser.partner, Channel(Peer.HOST_B, bytes(32))
    assert old

    def least_ms_after(partner: Channel, round_trip_ms: int) -> int:
        for _ in range(100):
            watch.hear(partner, Pong(watch._now_ms() - round_trip_ms))
        return core._hosting._least_round_trip_ms()

    rig.now_s += 1
    watch.add(new)
    assert [least_ms_after(old, 20), least_ms_after(old, 45), least_ms_after(new, 50)] == [20] * 3
    watch.remove(old)
    assert least_ms_after(new, 60) == 50


@pytest.mark.parametrize("is_slow", [False, True])
def test_a_new_partner_makes_a_host_neither_idle_nor_full(is_slow: bool) -> None:
    """V-load-1: at each new draw, every host on a full machine promised an idle one's pace."""
    rig = Rig()
    host = rig.member(Seat.HOST_A)
    for _ in range(2):
        rig.ask(length=300)
    rig.wait(1)
    host.core._advertiser.partner = Channel(Peer.HOST_B, bytes(32))
    if is_slow:
        crawl(rig, rig.member(Seat.HOST_B), 5)
    else:
        rig.wait(1 + TICK_S)
    free = sum(rig.adverts[gateway, host.key].room or 0 for gateway in rig.gateways)
    assert free == 0 if is_slow else free > 9 * 300
