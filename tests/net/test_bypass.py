"""Datagrams beside a link, on a simulated path: what loss, congestion and a bad peer can cost."""

import heapq
import itertools
import random
from collections import Counter
from collections.abc import Callable
from functools import partial

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.net import parity
from blindpair.net.bypass import (
    LARGEST_FRAME_BYTES,
    MARK,
    WINDOW,
    Bypass,
    Carried,
    Heard,
    Opened,
    Taken,
)

PORTS = (1000, 1001)
SIZES = (2160, 10224, 4464, 8928, 4896, 1944)  # a token's frames, for nine answers


class Pair:
    """Two hosts in lock step. `fate` gives the delay of each copy of a datagram that arrives."""

    def __init__(self, sizes=SIZES, seed=0) -> None:
        self.now_s, self.one_way_s, self.sizes = 0.0, 0.025, sizes
        self.random = random.Random(seed)
        self.fate: Callable[[int, bytes], list[float]] = lambda side, data: [self.one_way_s]
        self.bytes, self.datagrams = Counter[str](), list[tuple[int, int, bytes]]()
        self.sent, self.taken = [0, 0], [0, 0]
        self._events: list[tuple[float, int, int, Callable[[float], object]]] = []
        self._order, self._link_at_s = itertools.count(), [0.0, 0.0]
        self.ends = [
            Bypass(port, partial(self._post, at), partial(self._send, at), self.random.randbytes)
            for at, port in enumerate(PORTS)
        ]
        for side in (0, 1):
            self._send_next(side)

    def frame(self, side: int, number: int) -> bytes:
        return random.Random(2 * number + side).randbytes(self.sizes[number % len(self.sizes)])

    def run(self, for_s: float) -> int:
        """Returns the exchanges done. `bytes` counts afresh."""
        until_s, before = self.now_s + for_s, min(self.taken)
        self.bytes.clear()
        while self.now_s < until_s:
            due_s = min(end.due_s for end in self.ends)
            if self._events and self._events[0][0] <= due_s:
                self.now_s, _, side, arrive = heapq.heappop(self._events)
                arrive(self.now_s)
                self._take(side)
            else:
                self.now_s = max(self.now_s, due_s)
                for end in self.ends:
                    end.tick(self.now_s)
        return min(self.taken) - before

    def _take(self, side: int) -> None:
        while (frame := self.ends[side].next_frame()) is not None:
            assert frame == self.frame(1 - side, self.taken[side])
            self.taken[side] += 1
            self._send_next(side)

    def _send_next(self, side: int) -> None:
        self.bytes["frames"] += len(frame := self.frame(side, self.sent[side]))
        self.sent[side] += 1
        self.ends[side].send(frame, self.now_s)

    def _post(self, side: int, data: bytes) -> None:
        self.bytes["link"] += len(data)
        self._link_at_s[side] = at_s = max(self._link_at_s[side], self.now_s + self.one_way_s)
        self._at(at_s, 1 - side, lambda now_s: self.ends[1 - side].take_message(data, now_s))

    def _send(self, side: int, data: bytes, port: int) -> None:
        self.bytes["datagrams"] += len(data)
        self.datagrams.append((side, port, data))
        for delay_s in self.fate(side, data) if port == PORTS[1 - side] else ():
            arrive = partial(self.ends[1 - side].take_datagram, data, PORTS[side])
            self._at(self.now_s + delay_s, 1 - side, arrive)

    def _at(self, at_s, side, arrive) -> None:
        heapq.heappush(self._events, (at_s, next(self._order), side, arrive))


def warm(**named) -> Pair:
    pair = Pair(**named)
    pair.run(1)
    return pair


@pytest.mark.parametrize("size", [1, 1149, 1150, 1151, 2300, 9000, LARGEST_FRAME_BYTES])
def test_any_one_piece_may_be_lost(size: int) -> None:
    frame = random.Random(size).randbytes(size)
    pieces = dict(enumerate(parity.cut(frame)))
    for lost in pieces:
        assert parity.join({at: it for at, it in pieces.items() if at != lost}, size) == frame


def test_a_lost_datagram_in_every_frame_costs_no_time_and_none_is_over_1200_bytes() -> None:
    pair, counts = warm(sizes=(5000,)), [itertools.count(), itertools.count()]
    pair.fate = lambda side, _: [pair.one_way_s] if next(counts[side]) % 7 else []
    assert pair.run(20) >= 799
    assert pair.bytes["link"] < 0.001 * pair.bytes["frames"]
    assert max(len(data) for *_, data in pair.datagrams) <= 1200


@pytest.mark.parametrize("seed", range(6))
def test_frames_stay_whole_and_in_order_on_a_path_that_drops_repeats_and_delays(seed: int) -> None:
    pair = warm(sizes=(*SIZES, 0, 1, LARGEST_FRAME_BYTES + 1), seed=seed)
    draw, loss = pair.random, 0.02 * 2**seed
    pair.fate = lambda *_: [
        draw.choice((0.025, 0.025, draw.uniform(0, 0.3)))
        for _ in range(draw.choice((1, 1, 2)))
        if draw.random() > loss
    ]
    assert pair.run(30) > 600
    assert pair.bytes["datagrams"]


def test_while_datagrams_are_blocked_the_link_keeps_the_pace_and_then_they_return() -> None:
    pair = warm()
    heal, pair.fate = pair.fate, lambda *_: []
    assert pair.run(60) >= 2390
    assert pair.bytes["datagrams"] < 0.005 * pair.bytes["frames"]
    pair.fate = heal
    pair.run(16)
    assert pair.run(5) >= 199
    assert pair.bytes["link"] < 0.001 * pair.bytes["frames"]


@pytest.mark.parametrize("round_trip_s", [0.16, 0.8, 3.0])
def test_a_longer_round_trip_sends_hardly_a_frame_twice(round_trip_s: float) -> None:
    pair = warm()
    pair.run(5)
    before = (pair.bytes["link"] + pair.bytes["datagrams"]) / pair.bytes["frames"]
    pair.one_way_s = round_trip_s / 2
    pair.run(400 * round_trip_s)
    assert (pair.bytes["link"] + pair.bytes["datagrams"]) / pair.bytes["frames"] < before + 0.05


@pytest.mark.parametrize(("loss", "least", "most"), [(0.005, 0.98, 1), (0.2, 0, 0.02)])
def test_the_more_is_lost_the_more_is_left_to_tcp(loss: float, least: float, most: float) -> None:
    pair = warm()
    pair.fate = lambda *_: [pair.one_way_s] if pair.random.random() > loss else []
    pair.run(40)
    pair.run(60)
    assert least <= 1 - pair.bytes["link"] / pair.bytes["frames"] + 0.005 <= most + 0.005


def test_a_datagram_shows_nothing_and_no_changed_or_reflected_one_is_taken() -> None:
    pair = warm()
    shown = b"".join(data for *_, data in pair.datagrams)
    assert not any(pair.frame(0, number)[:8] in shown for number in range(pair.sent[0]))
    side, _, data = pair.datagrams[-1]
    assert pair.ends[1 - side].take_datagram(data, PORTS[side], pair.now_s)
    assert not pair.ends[side].take_datagram(data, PORTS[1 - side], pair.now_s)
    for at in range(len(data)):
        for bad in (data[:at], data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]):
            assert not pair.ends[1 - side].take_datagram(bad, PORTS[side], pair.now_s)


def test_a_repeat_from_another_port_diverts_nothing_and_is_not_answered() -> None:
    pair = warm()
    old = [data for side, _, data in pair.datagrams if side == 0][:-20]
    pair.bytes.clear()
    for data in old:
        pair.ends[1].take_datagram(data, 53, pair.now_s)
    assert not pair.bytes
    pair.run(20)
    assert {port for _, port, _ in pair.datagrams} == set(PORTS)


def alone(port: int = 53) -> tuple[Bypass, list[bytes], list[int]]:
    posted, ports = list[bytes](), list[int]()
    end = Bypass(1, posted.append, lambda _, port: ports.append(port), random.randbytes)
    end.take_message(MARK + encode(Opened(port, bytes(32))), 0)
    return end, posted, ports


def test_a_port_that_the_peer_cannot_read_gets_only_a_few_probes() -> None:
    end, posted, ports = alone()
    for step in range(2400):
        end.tick(now_s := step * 0.025)
        end.take_message(MARK + encode(Heard(random.randbytes(32))), now_s)
        end.send(bytes(5000), now_s)
    assert len(ports) <= 10
    assert len(posted) == 1 + 2400


def test_a_peer_with_no_port_gets_no_datagram() -> None:
    end, _, ports = alone(port=0)
    end.tick(1)
    end.send(b"frame", 1)
    assert not ports


@pytest.mark.parametrize(
    "data", [b"", b"junk", encode(Carried(1, b"early", 0)), encode(Opened(7, bytes(32)))]
)
def test_a_message_out_of_step_is_the_peers_fault(data: bytes) -> None:
    with pytest.raises(PeerFault):
        alone()[0].take_message(MARK + data, 0)


def test_neither_end_holds_more_than_a_window_whatever_the_other_does() -> None:
    pair = warm()
    ours, theirs = pair.ends
    for number in range(theirs._taken + 1, theirs._taken + 100):
        for place in range(200):
            ours._seal((number, LARGEST_FRAME_BYTES, place), bytes(parity.PIECE_BYTES), PORTS[1])
            assert theirs.take_datagram(pair.datagrams.pop()[2], PORTS[0], pair.now_s)
        ours.send(b"never acknowledged", pair.now_s)
        assert len(ours._flying) <= WINDOW
    assert max(len(theirs._whole), len(theirs._pieces)) <= WINDOW
    assert all(len(pieces) <= 48 for _, pieces in theirs._pieces.values())


@pytest.mark.parametrize("seed", range(4))
def test_whatever_a_peer_says_or_seals_is_ignored_or_is_its_fault(seed: int) -> None:
    pair, outcomes = warm(seed=seed), Counter[str]()
    (liar, end), draw = pair.ends, pair.random

    def number() -> int:
        near = end._taken, end._taken + draw.randint(-2, 9)
        return draw.choice((0, 1, 255, 2**16 - 1, 2**32 - 1, *near))

    for step in range(3000):
        now_s, junk = pair.now_s + step / 100, draw.randbytes(draw.choice((0, 1, 32, 575, 1150)))
        size = draw.choice((number(), len(junk), 2 * len(junk))) % 2**16
        liar._taken = number()
        liar._seal((number(), size, draw.choice((0, 1, 2, 255))), junk, 0)
        assert end.take_datagram(pair.datagrams.pop()[2], number() % 2**16, now_s)
        carried = Carried(number(), junk, number())
        kinds = (Opened(number(), junk), Heard(junk), Taken(number()), carried)
        data = bytearray(encode(draw.choice(kinds)))
        if draw.random() < 0.3:
            data[draw.randrange(min(len(data), 20))] = draw.randrange(256)
        try:
            end.take_message(MARK + data, now_s)
        except PeerFault:
            outcomes["faults"] += 1
        while end.next_frame() is not None:
            outcomes["frames"] += 1
        end.send(junk, now_s)
        end.tick(now_s)
        assert max(len(end._whole), len(end._pieces), len(end._flying)) <= WINDOW
    assert min(outcomes["faults"], outcomes["frames"]) > 20


def test_repairs_are_counted_and_an_end_that_needs_no_datagrams_sends_only_probes() -> None:
    pair, count = warm(sizes=(5000,)), itertools.count()
    assert [end.repaired for end in pair.ends] == [0, 0]
    pair.fate = lambda side, _: [pair.one_way_s] if side or next(count) % 61 else []
    pair.ends[1].is_needed, before = False, len(pair.datagrams)
    assert pair.run(20) >= 799
    assert pair.ends[0].repaired == 0 < 50 < pair.ends[1].repaired < 80
    assert sum(side for side, *_ in pair.datagrams[before:]) < 6
