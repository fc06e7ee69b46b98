"""The pacer: how a line is shared, how it is measured, and what a peer that lies can change."""

import math
from collections.abc import Callable
from dataclasses import dataclass

import pytest

from blindpair.net.tcp import Sending
from blindpair.protocol.dispatch import ADVERTISE_EVERY_S
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.needs import LEAST_BYTES_PER_S
from blindpair.volunteer.capacity import capacity_for, seats_for
from blindpair.volunteer.limits import Throttle
from blindpair.volunteer.uplink import Kind, Uplink
from tests.support.asking import MODEL
from tests.support.rig import Rig

MBIT = 116_250  # bytes a second that the throttle allows for each one that is lent


@dataclass(eq=False)
class Flow:
    rate: float = math.inf
    seen: Sending = Sending(unsent_bytes=1)  # noqa: RUF009

    def pace(self, bytes_per_s: float) -> None:
        self.rate = bytes_per_s

    def look(self) -> Sending:
        return self.seen


class Home:
    def __init__(self, lent_mbit_s: float) -> None:
        self.now_s, self.deals = 0.0, 0
        self.deferred: list[Callable[[], None]] = []
        self.throttle = Throttle(lambda: self.now_s, lambda: 0.0, 1, 500, lent_mbit_s)
        self.uplink = Uplink(self.throttle, lambda: self.now_s, self.deferred.append)

    def start(self, kind: Kind = Kind.USUAL, peer: int = 0) -> Flow:
        self.throttle.note_sent(300_000)
        self.uplink.note(flow := Flow(), bytes([peer]), kind, 300_000)
        return flow

    def wait(self, for_s: float = 0.25, frames_mbit_s: float = 0) -> None:
        for _ in range(round(4 * for_s)):
            self.now_s += 0.25
            self.throttle.note_sent(int(frames_mbit_s * MBIT / 4))
            self.uplink.tick(self.deals)
            due, self.deferred[:] = list(self.deferred), []
            for action in due:
                action()

    def send_over(self, line_mbit_s: float, peers: range, times: int) -> None:
        """One flow after another. Any that is paced faster than the line meets a queue."""
        for at in range(times):
            flow = self.start(peer=peers[at % len(peers)])
            self.wait()
            trip_s = 0.1 if flow.rate > line_mbit_s * MBIT else 0.06
            flow.seen = Sending(0, 1, int(min(flow.rate, line_mbit_s * MBIT)), trip_s, 0.05)
            self.wait()
            flow.seen = Sending()


def test_all_flows_together_get_what_the_frames_leave_and_only_at_an_instant() -> None:
    home = Home(18)
    home.wait(20, frames_mbit_s=3)
    flows = [home.start(kind) for kind in (*Kind, *Kind)]
    assert all(flow.rate == math.inf for flow in flows)
    home.wait(frames_mbit_s=3)
    assert sum(flow.rate for flow in flows) == pytest.approx(15 * MBIT, rel=0.01)
    for flow in flows[1:]:
        flow.seen = Sending()
    home.wait(frames_mbit_s=3)
    assert flows[0].rate == pytest.approx(15 * MBIT, rel=0.01)


def test_a_first_chunk_goes_faster_but_a_host_that_does_not_read_cannot_keep_that() -> None:
    home = Home(18)
    usual, urgent = home.start(), home.start(Kind.URGENT)
    home.wait()
    assert urgent.rate == 3 * usual.rate
    home.wait(3)
    assert urgent.rate == usual.rate == 9 * MBIT


@pytest.mark.parametrize(("crowd", "least_share"), [(Kind.URGENT, 1 / 4), (Kind.FORWARDED, 1 / 2)])
def test_no_crowd_of_others_starves_a_deal(crowd: Kind, least_share: float) -> None:
    home = Home(18)
    flow, _ = home.start(), [home.start(crowd) for _ in range(64)]
    home.wait(frames_mbit_s=0)
    assert flow.rate >= least_share * 18 * MBIT


def test_a_line_that_is_slower_than_what_is_lent_is_found_and_so_is_its_recovery() -> None:
    home = Home(100)
    home.send_over(20, range(12), 6)
    assert 16 * MBIT < home.uplink.bytes_per_s < 20 * MBIT
    home.send_over(20, range(12), 500)
    assert 16 * MBIT < home.uplink.bytes_per_s < 21 * MBIT
    home.send_over(1000, range(12), 1500)
    assert home.uplink.bytes_per_s == 100 * MBIT


def test_four_peers_that_feign_a_queue_change_nothing() -> None:
    home = Home(18)
    for _ in range(5):
        home.send_over(1, range(4), 400)
        assert home.uplink.bytes_per_s == 18 * MBIT
        home.send_over(20, range(4, 12), 8)


def test_however_many_lie_the_deals_that_were_taken_get_what_they_need() -> None:
    home = Home(18)
    home.send_over(0.1, range(12), 20)
    assert home.uplink.bytes_per_s < MBIT
    home.deals, flow = 5, home.start()
    home.wait()
    assert flow.rate >= 5 * LEAST_BYTES_PER_S
    home.wait(300)
    assert home.uplink.bytes_per_s == 18 * MBIT


@pytest.mark.parametrize(
    ("lent", "line", "forwarded", "seats"),
    [(18, 18, 0, (17, 17)), (18, 18, 6, (17, 13)), (100, 9, 0, (9, 9)), (100, 0.1, 0, (1, 1))],
)
def test_the_offer_follows_the_line_and_the_rest_is_left_for_retries(
    lent: float, line: float, forwarded: float, seats: tuple[int, int]
) -> None:
    rig, capacity = Rig(), capacity_for(1, 1500, 500, lent)
    member = rig.member(Seat.HOST_A)
    member.core.limit_to(MODEL.digest, capacity)
    member.core.note_line(line * MBIT, forwarded * MBIT)
    rig.wait(ADVERTISE_EVERY_S)
    advert = rig.adverts[rig.gateways[0], member.key]
    assert (advert.hosting, advert.dealing) == seats
    assert advert.dealing + advert.spare[1] == seats_for(capacity.dealing)
