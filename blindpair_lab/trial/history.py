"""What a trial records. Times are seconds from its start; keys and tokens are hexadecimal."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise
from typing import Literal

import msgspec

from blindpair_lab.workloads.workload import Ask, Fault

# "dropped" is for an ask that never ended, or ended in a bug. It is always a broken promise.
Outcome = Literal["finished", "failed", "refused", "invalid", "hung_up", "dropped"]
Status = Literal["open", "settled", "declined", "written off", "forfeited"]


class Piece(msgspec.Struct, gc=False):
    at: float
    index: int
    text: str  # a character for each output token, whatever it spells


class Attempt(msgspec.Struct):
    at: float
    manifest: str
    committee: list[str]
    gateway: str = ""  # if it is known
    start: int = 0  # the index of its first output token

    @property
    def hosts(self) -> list[str]:
        return self.committee[:2]


class Replay(msgspec.Struct):
    """A further question on an ask's token."""

    sent_at: float
    attempts: list[Attempt] = []
    pieces: list[Piece] = []


class Record(msgspec.Struct):
    """One ask, as its client saw it: a line of history.jsonl."""

    ask: int
    sent_at: float
    accepted_at: float | None = None
    ended_at: float | None = None
    outcome: Outcome = "dropped"
    retry_after_s: float | None = None
    pieces: list[Piece] = []
    error: str | None = None
    token: str | None = None
    attempts: list[Attempt] = []
    replays: list[Replay] = []
    replay_tokens: int = 0  # the output that those got, all told

    @property
    def askings(self) -> "list[Record | Replay]":
        return [self, *self.replays]

    @property
    def every_attempt(self) -> list[Attempt]:
        return [attempt for asking in self.askings for attempt in asking.attempts]

    @property
    def text(self) -> str:
        return "".join(piece.text for piece in self.pieces)

    @property
    def reach(self) -> int:
        """How much of the reference it takes to check every piece."""
        return max((piece.index + len(piece.text) for piece in self.pieces), default=0)


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An attempt that the ledger has counted. Its committee is paid for what is debited."""

    number: int
    committee: tuple[str, ...]
    debited: int
    status: Status = "open"
    sent: int = 0  # once it is settled or written off
    waste: int = 0

    @property
    def spent(self) -> int:
        return {"open": self.debited, "written off": 0}.get(self.status, self.sent)

    @property
    def yielded(self) -> int:
        """The most that its client can have been sent."""
        return self.debited if self.status in ("open", "forfeited") else self.sent


class Meter(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A credit token's record in the ledger. Its amounts are of output tokens."""

    length: int
    entries: tuple[Entry, ...]  # oldest first
    is_closed: bool = False
    model: str = ""

    @property
    def debited(self) -> int:
        return sum(entry.debited for entry in self.entries)


@dataclass(frozen=True)
class Books:
    """The ledger as it stood at some moment after `from_at`, and at some moment before `until_at`.

    Those are the start and the end of a reading. If several were alike, the latest start and the
    earliest end say most.
    """

    from_at: float = field(compare=False)
    until_at: float = field(compare=False)
    drawn: int  # by the groups
    meters: dict[str, Meter]  # by token
    payouts: int
    complaints: list[str] = field(default_factory=list)  # from the ledger's own audit
    drawn_for_cover: int = 0


@dataclass(frozen=True)
class Count:
    """The ledger counted an attempt, at some moment between these two."""

    manifest: str
    asking: Record | Replay
    from_at: float
    until_at: float


@dataclass(frozen=True)
class Corruption:
    at: float
    manifest: str
    is_output: bool = False  # then the committee's own check passes, and only the gateway can tell


@dataclass(frozen=True)
class Conduct:
    """A volunteer, over all the keys that it has had."""

    name: str
    keys: frozenset[str]
    corruptions: list[Corruption]  # in order of time
    evicted_at: float | None
    stopped_at: float | None = None  # for good
    suspended_at: float | None = None
    signs_its_lies: bool = True
    only_drops: bool = False  # then its corruptions are attempts that it gave up, and fail no check
    suspended_for: str = ""  # as the registries logged it
    operator: str = ""
    convicted_again_at: float | None = None  # the last time, if it was convicted of several lies
    # With a colluder's help. No check fails, so only a canary convicts it, and no time is promised.
    forgeries: list[Corruption] = field(default_factory=list)

    @property
    def group(self) -> str:
        return self.operator.partition("/")[0]


@dataclass(frozen=True)
class Removal:
    """The roster has removed one machine, or forbidden two to serve together."""

    at: float
    key_prefixes: tuple[str, ...]

    def breaks(self, committee: tuple[str, ...]) -> bool:
        return all(any(key.startswith(each) for key in committee) for each in self.key_prefixes)


@dataclass(frozen=True)
class Blow:
    """A fault as it was really played."""

    at: float
    fault: Fault
    victims: list[str]
    keys: frozenset[str] = frozenset()  # theirs, if they are known


@dataclass(frozen=True)
class History:
    asks: list[Ask]
    references: list[str | None]  # for each ask, as far as its `reach`; None if it is invalid
    records: list[Record]
    books: list[Books]  # in order of time
    is_settled: bool  # whether the last books were read after every debit had had time to be saved
    volunteers: list[Conduct]
    ended_at: float
    blows: list[Blow] = field(default_factory=list)
    removals: list[Removal] = field(default_factory=list)
    # From when until when the ledger answered nobody, if that was played without any blow.
    ledger_outages: list[tuple[float, float]] = field(default_factory=list)
    # From when until when too few registries were up to sign a roster. No trial plays that.
    roster_outages: list[tuple[float, float]] = field(default_factory=list)
    tamperings: int = 0  # by relays and gateways, whom no judge can convict
    cover_tokens: frozenset[str] = frozenset()  # those that the cover nodes took out to spend
    cover_attempts: list[Attempt] = field(default_factory=list)

    @cached_property
    def counts(self) -> dict[int, list[Count]]:
        """By ask: the attempts on its token that the readings show, in order."""
        return {record.ask: list(_counts_of(record, self.books)) for record in self.records}

    @cached_property
    def displacements(self) -> dict[str, Count]:
        """By manifest: the attempt at another question that took its place in the ledger."""
        steps = (step for counts in self.counts.values() for step in pairwise(counts))
        return {old.manifest: new for old, new in steps if old.asking is not new.asking}

    @cached_property
    def _attempts_by_key(self) -> dict[str, list[Attempt]]:
        index: dict[str, list[Attempt]] = {}
        taken_up = {lie.manifest for each in self.volunteers for lie in each.corruptions}
        taken_up |= {count.manifest for counts in self.counts.values() for count in counts}
        askings = (asking for record in self.records for asking in record.askings)
        given = [attempt for each in askings for attempt in _given_work(each, taken_up)]
        for attempt in [*given, *self.cover_attempts]:
            for key in attempt.committee:
                index.setdefault(key, []).append(attempt)
        return index

    def attempts_with(self, volunteer: Conduct) -> list[Attempt]:
        """Those whose committee it was in, cover's too, unless nobody gave it that work."""
        return [each for key in volunteer.keys for each in self._attempts_by_key.get(key, ())]


def attempt_of(entry: Entry, asking: Record | Replay) -> Attempt | None:
    """A client numbers its attempts from 1, refused ones too."""
    numbered = asking.attempts[entry.number - 1 : entry.number]
    return next((each for each in numbered if tuple(each.committee) == entry.committee), None)


def _counts_of(record: Record, readings: list[Books]) -> Iterator[Count]:
    """Each question numbers its own attempts. If two fit, the later sealed is meant."""
    known, from_at = 0, -math.inf
    for books in readings:
        meter = books.meters.get(record.token or "")
        for entry in meter.entries[known:] if meter else ():
            known += 1
            fitting = [
                (attempt, asking)
                for asking in record.askings
                if (attempt := attempt_of(entry, asking)) and attempt.at <= books.until_at
            ]
            if fitting:
                attempt, asking = max(fitting, key=lambda each: each[0].at)
                yield Count(attempt.manifest, asking, max(from_at, attempt.at), books.until_at)
        from_at = books.from_at


def _given_work(asking: Record | Replay, taken_up: set[str]) -> Iterator[Attempt]:
    """A client that changes its gateway seals for an earlier committee again, without an offer.

    That is work once the ledger counts it. Readings may miss that, so output or a lie shows it too.
    """
    attempts = asking.attempts
    for at, attempt in enumerate(attempts):
        is_new = all(each.committee != attempt.committee for each in attempts[:at])
        was_offered = is_new or attempts[at - 1].gateway == attempt.gateway
        until_at = attempts[at + 1].at if attempts[at + 1 :] else math.inf
        has_output = (attempt.at < piece.at <= until_at for piece in asking.pieces)
        if was_offered or attempt.manifest in taken_up or any(has_output):
            yield attempt
