"""Committees that send blank tokens, at the times that real hosts once did."""

import contextlib
import functools
import itertools
import json
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from random import Random
from unittest import mock

from blindpair.client import attempt
from blindpair.gateway.core import Core
from blindpair.gateway.messages import verified
from blindpair.protocol.dispatch import Adopt, Adopted, Cancel, FromGateway, Payment, Run, Tokens
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Part, Seat
from blindpair_lab.linking.view import Call, Packet, Stint
from tests.support.asking import paid_run
from tests.support.stand_ins import Volunteer

TIMINGS_FILE = Path(__file__).with_name("host_timings.json")
_ROUND_TRIP_MS, _TOKEN_S = 20, 0.18  # as in the recorded run
_SLOWER = 1.4  # enough to miss the aim, and not the deadline
_PAUSE_S = 2.0  # too short for anyone to give the committee up


@contextlib.contextmanager
def blank_tokens() -> Iterator[None]:
    """Checking and unsealing would take most of a run, and no time or size depends on them."""

    def blank(*_: object) -> str:
        return " "

    def unsealed(*_: object) -> list[int]:
        return [0]

    def trust(*_: object) -> bool:
        return True

    with (
        mock.patch.object(attempt, "open_tokens", unsealed),
        mock.patch.object(attempt.Attempt, "_unmask", blank),
        mock.patch.object(Tokens, "is_from", trust),
    ):
        yield


@functools.cache
def _recordings() -> list[list[list[int]]]:
    """For each answer, the milliseconds before each message of tokens, and how many it held."""
    recordings: list[list[list[int]]] = json.loads(TIMINGS_FILE.read_text())
    return recordings


@dataclass(eq=False)
class _Running:
    manifest: bytes
    hosts: list[Volunteer]
    stint: Stint
    due: deque[Packet]
    part: Part
    gateway: bytes  # that it answers to
    sent: int = 0


class Committees:
    def __init__(
        self,
        volunteers: dict[bytes, Volunteer],
        cores: dict[bytes, Core],
        random: Random,
        jitter_s: Callable[[], float],
        at: Callable[[float, Callable[[], object]], None],
    ) -> None:
        self._volunteers, self._cores = volunteers, cores
        self._random, self._jitter_s, self._at = random, jitter_s, at
        for volunteer in volunteers.values():
            volunteer.round_trip_ms, volunteer.pace_s = _ROUND_TRIP_MS, _TOKEN_S
        self._adverts = {key: volunteer.advertise() for key, volunteer in volunteers.items()}
        self._running: dict[bytes, _Running] = {}  # these three by the token's holder
        self._latest: dict[bytes, Stint] = {}
        self.firsts: dict[bytes, Stint] = {}
        self._holders: dict[bytes, bytes] = {}  # by manifest
        self._kept: dict[bytes, _Running] = {}  # by manifest, for an adopter
        self.started_at_s: dict[bytes, float] = {}  # by manifest
        self.slow: set[tuple[bytes, bytes]] = set()

    def advertise(self, now_s: float) -> None:
        for core, (key, advert) in itertools.product(self._cores.values(), self._adverts.items()):
            core.hear(key, advert, now_s)

    def is_working(self, holder: bytes) -> bool:
        return holder in self._running

    def deliver(self, gateway: bytes, message: FromGateway, now_s: float) -> None:
        if isinstance(message, Cancel):
            if running := self._running.pop(self._holders.pop(message.manifest, b""), None):
                running.stint.tokens += [each for each in running.due if each.at_s <= now_s]
        elif isinstance(message, Run) and message.part.seat is Seat.HOST_A:
            self._start(gateway, message.part, now_s + self._jitter_s())

    def hand_over(
        self, gateway: bytes, member: Volunteer, adopt: Adopt, now_s: float, agrees: bool
    ) -> None:
        """A member is shown a claim. `tests/volunteer/test_custody.py` has the real rules."""
        core, running = self._cores[gateway], self._kept.get(adopt.manifest)
        if running and not running.stint.claimed:
            running.stint.claimed = Call(gateway, now_s + self._jitter_s())
        if not (running and agrees):
            core.hear(member.key, Adopted(adopt.manifest, adopt.name, None), now_s)
            return
        if running.gateway != gateway:
            self.catch_up(adopt.holder, now_s)
            running.gateway = gateway
        is_host, part = member in running.hosts, running.part
        receipt = paid_run(part, bytes(32)).receipt if is_host else None
        payment = Payment(bytes(32), b"", receipt) if receipt else None
        core.hear(
            member.key, Adopted(adopt.manifest, adopt.name, part.sealed_input, payment), now_s
        )
        if is_host and running.sent:
            whole = Tokens(adopt.manifest, 0, bytes(SEALED_TOKEN_BYTES * running.sent), bytes(64))
            core.hear(member.key, verified(member.key, whole), now_s)

    def catch_up(self, holder: bytes, now_s: float) -> None:
        """Hand the gateway the tokens that would have come by now. It need not have them sooner."""
        if not (running := self._running.get(holder)):
            return
        count = 0
        while running.due and running.due[0].at_s <= now_s:
            running.stint.tokens.append(running.due.popleft())
            count += running.stint.tokens[-1].size
        for host in running.hosts if count else ():
            blank = bytes(SEALED_TOKEN_BYTES * count)
            tokens = Tokens(running.manifest, running.sent, blank, bytes(64))
            self._cores[running.gateway].hear(host.key, verified(host.key, tokens), now_s)
        running.sent += count
        if not running.due:
            del self._running[holder]

    def catch_up_at(self, gateway: bytes, now_s: float) -> None:
        for holder in [h for h, each in self._running.items() if each.gateway == gateway]:
            self.catch_up(holder, now_s)

    def finish(self) -> None:
        for running in self._running.values():
            running.stint.tokens += running.due

    def pause(self, hosts: tuple[bytes, bytes], now_s: float) -> None:
        for holder in self._at_work(hosts, now_s):
            due = self._running[holder].due
            self._running[holder].due = deque(Packet(at_s + _PAUSE_S, size) for at_s, size in due)
            self._end_on_time(holder)

    def cut(self, hosts: tuple[bytes, bytes], now_s: float) -> None:
        """Host A's links drop, and are back with its next advert."""
        for holder in self._at_work(hosts, now_s):
            del self._running[holder]
        for core in self._cores.values():
            core.lose(hosts[0], now_s)

    def _at_work(self, hosts: tuple[bytes, bytes], now_s: float) -> list[bytes]:
        pair = b"".join(hosts)
        holders = [holder for holder, each in self._running.items() if each.stint.pair == pair]
        for holder in holders:
            self.catch_up(holder, now_s)
        return [holder for holder in holders if holder in self._running]

    def _start(self, gateway: bytes, part: Part, at_s: float) -> None:
        manifest, holder, terms = part.manifest.id(), part.manifest.holder, part.manifest.terms
        stint = Stint(
            b"".join(terms.committee.hosts), gateway, Packet(at_s, len(part.sealed_input))
        )
        if self.firsts.setdefault(holder, stint) is not stint:
            self._latest[holder].retry = stint
        hosts = [self._volunteers[key] for key in terms.committee.hosts]
        stretch = _SLOWER if terms.committee.hosts in self.slow else 1
        due = deque(self._replay(at_s, terms.job.answer_length, stretch))
        self._latest[holder] = stint
        running = _Running(manifest, hosts, stint, due, part, gateway)
        self._running[holder] = self._kept[manifest] = running
        self._holders[manifest] = holder
        self.started_at_s[manifest] = at_s
        self._end_on_time(holder)

    def _end_on_time(self, holder: bytes) -> None:
        """The gateway times a next part by the last token, so that must not wait for a poll."""
        at_s = self._running[holder].due[-1].at_s
        self._at(at_s, functools.partial(self.catch_up, holder, at_s))

    def _replay(self, at_s: float, tokens: int, stretch: float) -> Iterator[Packet]:
        first, *rest = self._random.choice(_recordings())
        for gap_ms, count in itertools.chain([first], itertools.cycle(rest)):
            at_s += stretch * gap_ms / 1000
            yield Packet(at_s, min(count, tokens))
            if (tokens := tokens - count) <= 0:
                return
