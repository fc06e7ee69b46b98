"""When each attempt reached each stage, noted by the lab inside gateways and hosts.

Only a timed plan puts these taps on. A real node keeps no such record, since its times could tie
a question to an asker. Times are Unix times.
"""

import functools
import math
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

import msgspec

from blindpair.gateway.attempt import Attempt
from blindpair.mpc.host import Host
from blindpair.volunteer.host import Hosted
from blindpair_lab import clock
from blindpair_lab.linking.passages import NAME_DIGITS
from blindpair_lab.local import refusals
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.taps import after

T = TypeVar("T", "AtGateway", "AtHost")


class AtGateway(msgspec.Struct, array_like=True, gc=False):
    manifest: str
    ending: str
    queued_at: float
    left_at: float | None  # on a batch boundary
    sent_at: float | None  # to its committee, once the ledger has been read
    saved_at: float | None
    ended_at: float | None


class AtHost(msgspec.Struct, array_like=True, gc=False):
    """The sums are over the passes from its first, and are of the whole batch that it ran in."""

    manifest: str
    needed_exchanges: int
    began_at: float
    round_trip_ms: int = 0  # the least to its partner
    first_pass_at: float | None = None
    first_token_at: float | None = None
    left_out_s: float = 0.0  # in passes that it missed, for want of a dealer's chunk
    running_s: float = 0.0
    engine_s: float = 0.0  # of `running_s`
    exchanges: int = 0  # likewise
    batch_s: float = 0.0  # the requests in each pass, times its length


def read(notes: Notes, kind: type[T]) -> list[T]:
    """Each attempt's last note. A line that is half written, or cut by a crash, is left out."""
    decoder = msgspec.json.Decoder(kind)
    whole = (line for line in notes.lines(kind.__name__) if line.count("[") == line.count("]") == 1)
    return list({it.manifest: it for it in map(decoder.decode, whole)}.values())


def _note(notes: Notes, it: AtGateway | AtHost) -> None:
    values = (round(v, 3) if isinstance(v, float) else v for v in msgspec.structs.astuple(it))
    notes.append(type(it).__name__, msgspec.json.encode(list(values)).decode())


def time_gateway(notes: Notes) -> None:
    """An attempt is noted when it is sent, in case the gateway dies, and again when it ends."""

    def note(it: Attempt, *_: object) -> None:
        stages_s = (it.left_at_s, it.sent_at_s, it.started_at_s, it.ended_at_s)
        stages = (clock.BOOTED_AT_UNIX_S + at_s if at_s < math.inf else None for at_s in stages_s)
        name, queued = it.manifest.hex()[:NAME_DIGITS], clock.BOOTED_AT_UNIX_S + it.queued_at_s
        ending = it.ending.name if it.ending else "GATEWAY_LOST"
        _note(notes, AtGateway(name, ending, queued, *stages))

    after(Attempt, "send", note)
    after(Attempt, "end", note)
    refusals.count_refusals(notes)


class _Pass:
    """The one that an engine has under way."""

    def __init__(self) -> None:
        self.began_at, self.first_exchange, self.engine_s = 0.0, 0, 0.0
        self.running: list[AtHost] = []
        self.left_out: list[AtHost] = []

    def end(self, now: float, exchanges: int) -> None:
        took_s = now - self.began_at
        for each in self.running:
            each.running_s += took_s
            each.engine_s += self.engine_s
            each.exchanges += exchanges - self.first_exchange
            each.batch_s += took_s * len(self.running)
        for each in self.left_out:
            each.left_out_s += took_s
        self.began_at, self.first_exchange, self.engine_s = now, exchanges, 0.0


class _HostTimer:
    def __init__(self, notes: Notes) -> None:
        self._notes = notes
        self._hosting: dict[bytes, AtHost] = {}
        self._passes = WeakKeyDictionary[Host, _Pass]()

    def began(self, hosted: Hosted, *_: object) -> None:
        manifest, rules = hosted.request.id, hosted._context.directory.config.rules
        needed = rules.exchanges_per_token * hosted.request.terms.job.answer_length
        self._hosting[manifest] = AtHost(manifest.hex()[:NAME_DIGITS], needed, clock.unix_s())

    def began_pass(self, engine: Host, ready: list[bytes]) -> None:
        now, its, hosting = clock.unix_s(), self._passes.setdefault(engine, _Pass()), self._hosting
        its.end(now, engine.exchanges)
        its.running, its.left_out = [hosting[each] for each in ready if each in hosting], []
        for each in its.running:
            each.first_pass_at = each.first_pass_at or now
        for manifest in (engine._attempts.keys() & hosting.keys()).difference(ready):
            attempt = engine._attempts[manifest]
            if 0 < attempt.chunks_spent < len(attempt.chunks):
                its.left_out.append(hosting[manifest])

    def released(self, hosted: Hosted, *_: object) -> None:
        it = self._hosting[hosted.request.id]
        it.first_token_at = it.first_token_at or clock.unix_s()

    def ended(self, hosted: Hosted, _: None) -> None:
        it = self._hosting.pop(hosted.request.id)
        it.round_trip_ms = min(hosted._context.watch.round_trips_ms(hosted.partner), default=0)
        _note(self._notes, it)

    def timed(self, work: Callable[..., object]) -> Callable[..., object]:
        @functools.wraps(work)
        def timed_work(engine: Host, *arguments: object) -> object:
            began_at_s = time.monotonic()
            result = work(engine, *arguments)
            if its := self._passes.get(engine):
                its.engine_s += time.monotonic() - began_at_s
            return result

        return timed_work


def time_host(notes: Notes) -> None:
    timer = _HostTimer(notes)
    after(Hosted, "__init__", timer.began)
    after(Hosted, "release", timer.released)
    after(Hosted, "dismiss_dealer", timer.ended)
    after(Host, "_begin_pass", timer.began_pass)
    for method in ("send", "receive", "answer", "idle"):
        setattr(Host, method, timer.timed(getattr(Host, method)))


class Timings(msgspec.Struct):
    """By node. Times are seconds from the trial's start."""

    gateways: dict[str, list[AtGateway]] = {}
    hosts: dict[str, list[AtHost]] = {}
    refused: dict[str, list[refusals.Refused]] = {}

    @classmethod
    def of(cls, notes: dict[str, Notes], origin_unix_s: float) -> "Timings":
        def all_of(kind: type[Any]) -> dict[str, list[Any]]:
            found = defaultdict(list)
            for node, its in notes.items():
                for it in read(its, kind):
                    for name in (n for n in kind.__struct_fields__ if n.endswith("_at")):
                        if (at := getattr(it, name)) is not None:
                            setattr(it, name, round(at - origin_unix_s, 3))
                    found[node].append(it)
            return dict(found)

        refused = {node: refusals.read(its, origin_unix_s) for node, its in notes.items()}
        return cls(all_of(AtGateway), all_of(AtHost), {n: it for n, it in refused.items() if it})
