"""What a trial records. Times are seconds from its start; keys and tokens are hexadecimal."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise, zip_longest
from typing import Literal

import msgspec

from blindpair_lab.internet.conditions import Router
from blindpair_lab.workloads.workload import Ask, Fault

# "dropped" is for an ask that never ended, or ended in a bug. It is always a broken promise.
Outcome = Literal["finished", "failed", "refused", "invalid", "hung_up", "dropped"]


class Piece(msgspec.Struct, gc=False):
    at: float
    index: int
    text: str  # a character for each output token, whatever it spells


class Attempt(msgspec.Struct):
    """What a client has sealed for a committee, and signed a ticket for."""

    at: float
    manifest: str
    committee: list[str]
    gateway: str = ""  # if it is known
    start: int = 0  # the index of its first output token
    number: int = 0  # of its ticket

    @property
    def hosts(self) -> list[str]:
        return self.committee[:2]

    def has(self, ticket: "Ticket") -> bool:
        return (self.number, tuple(self.committee)) == (ticket.number, ticket.committee)


class Stop(msgspec.Struct):
    """The device rejected an output token that had passed the MACs."""

    at: float
    committee: list[str]
    index: int


class Replay(msgspec.Struct):
    """A further question on an ask's token, by a client that has been changed to steal."""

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
    # When each was accepted and ended, if the answer came in parts.
    parts: list[tuple[float, float]] | msgspec.UnsetType = msgspec.UNSET
    was_told_of_parts: bool = False  # before the first was accepted
    token: str | None = None
    tokens_taken: int = 0  # out of the wallet, less those that were put back
    client_bytes: int = 0  # of HTTP bodies until it ended, with a roster and a model of its own
    stops: list[Stop] = []
    attempts: list[Attempt] = []
    replays: list[Replay] = []
    replay_tokens: int = 0  # the output that those got, all told
    sequel: "Record | None" = None  # the next time that the same words were asked again
    charged_at: float | None = None  # when it heard that the ledger had saved a ticket
    drawing_s: float | None = None  # for its credit token, which it begins to draw ahead
    replayed_at: float | None = None  # when its device had run the model
    token_at: float | None = None  # and then had that token in hand

    @property
    def tries(self) -> "list[Record]":
        return [self, *self.sequel.tries] if self.sequel else [self]

    @property
    def spans(self) -> list[tuple[float, float]]:
        """From each acceptance to its end."""
        if self.accepted_at is None or self.ended_at is None:
            return []
        return self.parts or [(self.accepted_at, self.ended_at)]

    @property
    def askings(self) -> "list[Record | Replay]":
        return [*self.tries, *self.replays]

    @property
    def every_attempt(self) -> list[Attempt]:
        return [attempt for asking in self.askings for attempt in asking.attempts]

    @property
    def text(self) -> str:
        return "".join(piece.text for piece in self.pieces)

    @property
    def reach(self) -> int:
        """How much of the reference it takes to check every piece."""
        pieces = (piece for each in self.tries for piece in each.pieces)
        return max((piece.index + len(piece.text) for piece in pieces), default=0)


class Ticket(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One that the ledger has saved."""

    number: int
    length: int  # of the output that was still to come
    committee: tuple[str, ...]
    nonce: str = ""  # of the gateway that wrote it
    counts: tuple[int, ...] = ()  # of its output, which its members have signed since


class Charge(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A credit token's record in the ledger."""

    at: float  # as the record has it, so in whole seconds of Unix time
    tickets: tuple[Ticket, ...]  # oldest first


@dataclass(frozen=True)
class Books:
    """The ledger as it stood at some moment after `from_at`, and at some moment before `until_at`.

    Those are the start and the end of a reading. If several were alike, the latest start and the
    earliest end say most.
    """

    from_at: float = field(compare=False)
    until_at: float = field(compare=False)
    drawn: int  # by the groups
    charges: dict[str, Charge]  # by token
    payouts: dict[str, int]  # by key
    complaints: list[str] = field(default_factory=list)  # from the ledger's own audit
    drawn_for_cover: int = 0


@dataclass(frozen=True)
class Count:
    """The ledger saved an attempt's ticket, at some moment between these two."""

    manifest: str
    asking: Record | Replay
    from_at: float
    until_at: float


@dataclass(frozen=True)
class Corruption:
    at: float
    manifest: str
    is_output: bool = False  # then the committee's own check passes, and only the gateway can tell
    is_withheld: bool = False  # then its partner must first ask for the opening, and wait
    is_desertion: bool = False  # then it has only given the attempt up, and accused nobody


@dataclass(frozen=True)
class Rest:
    """As one registry logged it."""

    at: float
    parties: tuple[str, ...]  # the starts of their keys: any accuser, the accused, then any dealers
    until_at: float = math.inf
    registry: str = ""


@dataclass(frozen=True)
class Conduct:
    """A volunteer, over all the keys that it has had."""

    name: str
    keys: frozenset[str]
    corruptions: list[Corruption]  # in order of time
    evicted_at: float | None
    stopped_at: float | None = None  # for good
    rests: list[Rest] = field(default_factory=list)
    signs_its_lies: bool = True
    only_drops: bool = False  # then its corruptions are attempts that it gave up, and fail no check
    suspended_at: float | None = None  # when a roster first removed it, other than as a convict
    operator: str = ""
    # With a colluder's help. No check fails, so only a canary convicts it, and no time is promised.
    forgeries: list[Corruption] = field(default_factory=list)
    colludes: bool = False  # even if it forged nothing itself, and only gave a seed away
    dealings: list[tuple[float, str]] = field(default_factory=list)  # when, and for which manifest
    router: Router | None = None  # of its home, if it has one
    forwarded_bytes: int = 0
    receipts: list[tuple[float, str]] = field(default_factory=list)  # as `dealings`, of those taken
    # The manifests in which, as a host, it saw one. None if that was not recorded.
    failed_checks: frozenset[str] | None = None
    # By manifest, the output tokens that it had worked on when it stopped. None likewise.
    computed: dict[str, int] | None = None

    @property
    def group(self) -> str:
        return self.operator.partition("/")[0]

    @property
    def rests_from(self) -> float | None:
        """The start of a rest that no verdict or denial has ended."""
        return min((rest.at for rest in self.rests if rest.until_at == math.inf), default=None)

    def has_key(self, start: str) -> bool:
        return any(key.startswith(start) for key in self.keys)


@dataclass(frozen=True)
class Removal:
    """The roster has removed one machine, or forbidden two to serve together."""

    at: float
    key_prefixes: tuple[str, ...]

    def breaks(self, committee: tuple[str, ...]) -> bool:
        return all(any(key.startswith(each) for key in committee) for each in self.key_prefixes)


@dataclass(frozen=True)
class Wait:
    """What an attempt waited for at its gateway: the batch boundary, and then the ledger."""

    gateway: str  # its name
    queued_at: float
    batch_s: float
    ledger_s: float
    receipt_s: float = 0.0  # then, by a committee that was at work, for its ticket to be saved
    unread: str = ""  # its manifest, if it began because the ledger's reading was slow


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
    is_settled: bool  # whether the last books were read after every ticket had had time to be saved
    volunteers: list[Conduct]
    ended_at: float
    blows: list[Blow] = field(default_factory=list)
    removals: list[Removal] = field(default_factory=list)
    # From when until when the ledger answered nobody, if that was played without any blow.
    ledger_outages: list[tuple[float, float]] = field(default_factory=list)
    # From when until when too few registries were up to sign a roster. No trial plays that.
    roster_outages: list[tuple[float, float]] = field(default_factory=list)
    tamperings: int = 0  # by relays and gateways, whom no judge can convict
    misreported: frozenset[str] = frozenset()  # manifests of which a gateway told a false fate
    cover_tokens: frozenset[str] = frozenset()  # those that the cover nodes took out to spend
    cover_attempts: list[Attempt] = field(default_factory=list)
    waits: list[Wait] = field(default_factory=list)
    always_whole: int = 300
    ran_until: float = math.inf  # the volunteers, if they were stopped before the last reading

    @cached_property
    def starts(self) -> dict[str, list[float]]:
        """By manifest: each time that a committee was set to work, as its dealers saw it."""
        return _earliest([each.dealings for each in self.volunteers])

    @cached_property
    def unread(self) -> set[str]:
        """The manifests that a gateway sent out without having read their tokens' records."""
        return {each.unread for each in self.waits if each.unread}

    @cached_property
    def releases(self) -> dict[str, list[float]]:
        """Likewise, each time that a member took a receipt, and so let output leave."""
        return _earliest([each.receipts for each in self.volunteers])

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
        taken_up |= self.starts.keys()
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


def _earliest(by_member: list[list[tuple[float, str]]]) -> dict[str, list[float]]:
    earliest: dict[str, list[float]] = {}
    for noted in by_member:
        its_own = defaultdict[str, list[float]](list)
        for at, manifest in noted:
            its_own[manifest].append(at)
        for manifest, times in its_own.items():
            both = zip_longest(earliest.get(manifest, ()), times, fillvalue=math.inf)
            earliest[manifest] = list(map(min, both))
    return earliest


def _counts_of(record: Record, readings: list[Books]) -> Iterator[Count]:
    """If several attempts fit a ticket, the last that was sealed is meant."""
    known, from_at = 0, -math.inf
    for books in readings:
        charge = books.charges.get(record.token or "")
        for ticket in charge.tickets[known:] if charge else ():
            known += 1
            fitting = [
                (attempt, asking)
                for asking in record.askings
                for attempt in asking.attempts
                if attempt.has(ticket) and attempt.at <= books.until_at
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
