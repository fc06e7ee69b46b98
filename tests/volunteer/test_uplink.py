"""The pacer: how a line is shared, how it is measured, and what a peer that lies can change."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from unittest import mock

import pytest

from blindpair.net.tcp import Sending
from blindpair.protocol.committee_messages import Ping
from blindpair.protocol.dispatch import ADVERTISE_EVERY_S
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.needs import LEAST_BYTES_PER_S
from blindpair.volunteer.capacity import capacity_for, seats_for
from blindpair.volunteer.channels import Channel, Peer
from blindpair.volunteer.limits import Throttle
from blindpair.volunteer.switchboard import Switchboard
from blindpair.volunteer.uplink import Kind, Uplink
from tests.support.asking import MODEL
from tests.support.known_bugs import known_bug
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
        self.groups: dict[bytes, str] = {}  # Any other peer has one to itself.
        self.uplink = Uplink(self.throttle, lambda: self.now_s, self.deferred.append, self.group_of)

    def group_of(self, peer: bytes) -> str:
        return self.groups.get(peer, peer.hex())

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


def test_nor_do_any_number_of_one_group_which_cannot_hide_a_slow_line_either() -> None:
    home, liars = Home(18), range(100, 140)
    home.groups = {bytes([peer]): "liars" for peer in liars}
    home.send_over(0.1, liars, 400)
    assert home.uplink.bytes_per_s == 18 * MBIT
    home.send_over(9, range(12), 12)
    home.send_over(1000, liars, 40)
    assert 7 * MBIT < home.uplink.bytes_per_s < 9 * MBIT


@known_bug("U-wire-1", "it believes in a slow line")
def test_nor_do_five_hosts_of_two_groups_while_it_has_no_other_work() -> None:
    home, liars = Home(18), range(100, 105)
    home.groups = {bytes([peer]): f"liars-{peer % 2}" for peer in liars}
    home.send_over(0.1, liars, 5)
    assert home.uplink.bytes_per_s == 18 * MBIT, "it believes in a slow line"


@pytest.mark.parametrize(("line_mbit_s", "least", "most"), [(20, 18, 18), (9, 7, 9.5)])
def test_a_low_figure_outlasts_a_quarter_of_an_hour_only_if_the_line_is_slow(
    line_mbit_s: float, least: float, most: float
) -> None:
    home = Home(18)
    home.send_over(min(line_mbit_s, 9), range(200, 205), 5)
    for peer in range(400):  # a deal every 5 s, each for another host
        home.send_over(line_mbit_s, range(peer % 100, peer % 100 + 1), 2)
        home.wait(4)
        if home.now_s > 910:
            assert least * MBIT <= home.uplink.bytes_per_s <= most * MBIT


def switchboard_of(home: Home) -> mock.Mock:
    board = mock.Mock(_uplink=home.uplink, _throttle=home.throttle)
    board._threads.deal = mock.AsyncMock(side_effect=lambda compute, **_: compute())
    board.core.deliver.return_value = Ping(0)
    return board


def link_to(peer: int, flow: Flow) -> mock.Mock:
    return mock.Mock(peer=bytes([peer]), pace=flow.pace, look=flow.look, send=mock.AsyncMock())


async def test_a_forwarder_has_one_voice_however_many_hosts_it_carries() -> None:
    home = Home(18)
    for host in range(12):
        flow, order = Flow(seen=Sending(0, 1, 5000, 0.1, 0.05)), mock.Mock()
        order.deal.sent, order.deal.host = 9, Channel(Peer.FED_HOST, bytes([host]), b"forwarder")
        await Switchboard._fill(switchboard_of(home), order, link_to(host, flow))
        home.wait()
        flow.seen = Sending()
    assert home.uplink.bytes_per_s == 18 * MBIT


async def test_no_lie_about_the_line_slows_the_evidence_against_a_liar() -> None:
    home, flow = Home(18), Flow()
    home.send_over(0.1, range(12), 20)
    await Switchboard._show(switchboard_of(home), link_to(50, flow), iter([bytes(300_000)]))
    home.wait()
    assert flow.rate == 18 * MBIT


def test_a_deal_that_began_since_the_last_tick_gets_what_it_needs_too() -> None:
    home = Home(18)
    home.send_over(0.1, range(12), 20)
    flow = home.start(Kind.URGENT)
    home.deferred.pop()()
    assert flow.rate >= LEAST_BYTES_PER_S
    home.deals = 5  # all for one host
    home.wait()
    assert flow.rate >= 5 * LEAST_BYTES_PER_S


def test_forwarded_flows_take_nothing_of_what_the_deals_need() -> None:
    home = Home(18)
    home.send_over(0.1, range(12), 20)
    home.deals, flow, _ = 1, home.start(), [home.start(Kind.FORWARDED) for _ in range(64)]
    home.wait()
    assert flow.rate >= LEAST_BYTES_PER_S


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
