"""A host's window grows while its pace stays good, whoever its next partner is."""

import pytest

from blindpair.protocol.envelopes import Seat
from blindpair.volunteer.channels import TICK_S, Channel, Peer
from blindpair.volunteer.pace import OVERHEAD_S, Pace, Promise
from tests.support.rig import Rig
from tests.volunteer.test_pace import crawl

NEAR, HOMES = Promise(0.075, 0.001), Promise(0.165, 0.001)


def room(token_s: float, lengths: list[int], *lines: Promise) -> float:
    """In usual answers, after ten seconds at that pace. It has timed each line in turn."""
    pace, now_s = Pace(0), 0.0
    for line in lines:
        pace.window(line, 6, 0, now_s)
    while now_s < 10:
        pace.note_sent(len(lengths), now_s)
        pace.note_exchanged(len(lengths), now_s := now_s + token_s / 6)
    halfway = [(length // 2, length) for length in lengths]
    return pace.window(lines[-1], 6, len(lengths), now_s).room(halfway) / 300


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
    assert room(0.2, [300] * 12, NEAR, HOMES) == 0


def test_a_line_that_has_yet_to_be_timed_is_not_taken_for_a_short_one() -> None:
    assert room(0.17, [300] * 8, Promise(OVERHEAD_S, 0.001), HOMES) > 9.9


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
