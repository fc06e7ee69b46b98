"""A copy of the ledger that outlives every replica. `restoring.py` fills a new ledger from it.

It holds every kind of key as it is, but those in `NEEDLESS`.
"""

import asyncio
import contextlib
import dataclasses
import itertools
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Protocol, TypeVar

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger import layout, records
from blindpair.ledger.audit import Audit, read_audit
from blindpair.ledger.records import Totals
from blindpair.ledger.spans import CROWDED_BUCKET, WALK_TIMEOUT_S, Span, short_spans
from blindpair.ledger.store import Entry, Store, payload, span_of
from blindpair.protocol.rotation import BALLOTS

T = TypeVar("T")

PAGE_TIMEOUT_S = 20.0  # An office may be on a home line.
_OUTAGE_PATIENCE_S = 120.0  # so that a replica's restart does not waste a long reading
_FOLD_PATIENCE_S = 3600.0
_PAUSE_S = 1.0
_ROWS_AT_ONCE = 1000
_MOST_EPOCHS = 32  # to look at, since a gateway can make any number look crowded
_KEYS_APART = 2  # The floor follows the keys in use, and an amendment can make them skip one.

# A fold moves the first into the others, and into the totals.
_FOLDED = (records.TOKENS, records.STUBS, records.PAYOUTS, records.UNLISTED, records.SHARES)
_BALANCES = (records.GROUPS, records.GRANTS, records.FLOOR, records.TOTALS, records.EXCESS)
_OTHERS = (layout.CODES, BALLOTS, layout.NOTICES, layout.UPHELD, layout.RESTORED_FROM)
RESTORED = (*_FOLDED, records.DRAWS, *_BALANCES, *_OTHERS)
PROOFS = (layout.CHAINS, layout.HANDOVERS)  # They reach the registries by the office's bundle.
NEEDLESS = {
    records.BARS: "they mean nothing",
    records.BATCHES: "each gateway rewrites its own with every batch",
    layout.REPORTS: "each gateway rewrites its own",
    layout.COVER_DREW_AT: "the next draw for cover rewrites it",
    layout.AGENDAS: "the registries begin a new epoch",
    layout.STATEMENTS: "likewise, and a salvage knows an unused ledger by their absence",
    layout.VOTES: "they are of past epochs",
    layout.ORDER: "it is held for minutes, and the log itself is on the registries' disks",
}


class Sink(Protocol):
    """Where a copy goes, since it may be too large for memory. A `dict` will do."""

    def clear(self) -> None: ...

    def update(self, values: Mapping[str, bytes], /) -> None: ...


class _Folding(Exception):
    """The totals have changed during a reading, so a record might count twice, or not at all."""


@dataclass(frozen=True)
class Sums:
    """Of all the tokens that were ever spent, whether or not their records have been folded."""

    charged: int
    paid: int
    payouts: Counter[bytes]
    minted: int  # See `Audit.minted`.


@dataclass(frozen=True)
class Tally:
    """In credits, since the federation was founded."""

    granted: int
    drawn: int
    charged: int
    returned: int = 0


async def tally(store: Store) -> Tally:
    """Tokens' records are only counted, so it is quick. A fold that is under way may hide some."""

    async def accounts(*prefixes: str) -> Audit:
        revision = await store.revision()
        parts = [await store.list(prefix, revision) for prefix in prefixes]
        return read_audit(revision, {key: it.value for part in parts for key, it in part.items()})

    first = await accounts(records.FLOOR, records.TOTALS)
    spans = await _token_spans(store, {first.folded.folded_below, first.floor})
    counts = [await store.count(*span, WALK_TIMEOUT_S) for span in spans]
    groups = await accounts(records.GROUPS)  # After the tokens, so that each has been drawn.
    return Tally(groups.granted, groups.drawn, first.charged + sum(counts), groups.returned)


async def add_up(store: Store) -> Sums:
    async def once(reading: _Reading) -> Sums:
        charged, paid, payouts = reading.first.charged, reading.first.paid, Counter[bytes]()
        async for entries in reading.under(records.PAYOUTS, records.TOKENS):
            part = read_audit(0, _values(entries))
            charged, paid = charged + part.charged, paid + part.paid
            payouts += part.payouts
        # After the tokens, so that each of them has been drawn.
        accounts = read_audit(0, _values(await reading.at_once(records.GROUPS, records.EXCESS)))
        returns = records.Returns(unpaid=reading.first.returns.unpaid)
        whole = dataclasses.replace(accounts, folded=Totals(charged=charged, returns=returns))
        return Sums(charged, paid, payouts, whole.minted)

    return await _between_folds(store, once)


async def copy_ledger(store: Store, into: Sink) -> None:
    async def once(reading: _Reading) -> None:
        into.clear()
        async for entries in reading.under(*_FOLDED):
            into.update(_values(entries))
        # After the tokens, so that each of them has been drawn.
        balances = await reading.at_once(*_BALANCES)
        accounts = read_audit(0, values := _values(balances))
        into.update(values | {records.EXCESS: encode(excess_after(accounts))})
        # A draw is written with its account, and never changes. So these are the balances' own.
        until = max((entry.version for entry in balances.values()), default=0)
        async for draws in reading.under(records.DRAWS):
            into.update({key: each.value for key, each in draws.items() if each.version <= until})

    await _between_folds(store, once)
    for prefix in (*_OTHERS, *PROOFS):
        into.update(await read(store, prefix))


def copy_rows(rows: Callable[[], Iterable[tuple[str, int, bytes]]], into: Sink) -> None:
    """Likewise, from the rows of a ledger that stands still, with their versions and in order."""

    def under(*prefixes: str) -> Iterator[tuple[str, bytes]]:
        return ((key, payload(stored)) for key, _, stored in rows() if key.startswith(prefixes))

    into.clear()
    rest = (it for it in (*RESTORED, *PROOFS) if it not in (records.TOKENS, *_BALANCES))
    waiting = itertools.chain(under(records.TOKENS), under(*rest))
    while part := dict(itertools.islice(waiting, _ROWS_AT_ONCE)):
        into.update(part)
    accounts = read_audit(0, balances := dict(under(*_BALANCES)))
    into.update(balances | {records.EXCESS: encode(excess_after(accounts))})


def excess_after(accounts: Audit) -> int:
    """By how many charges may exceed draws, once a copy of these accounts has been restored.

    The groups may have drawn all that they had left, after the copy was taken.
    """
    return accounts.excess + max(0, accounts.balances)


async def read(store: Store, *prefixes: str) -> dict[str, bytes]:
    """At one revision, and with more patience than a service could afford."""
    return _values(await _read_spans(store, [span_of(prefix) for prefix in prefixes]))


async def _between_folds(store: Store, work: Callable[["_Reading"], Awaitable[T]]) -> T:
    """Millions of records take longer to read than a seat keeps its past, so each range is read
    at a revision of its own. Every record still counts once, unless a fold moves it meanwhile."""
    deadline = time.monotonic() + _FOLD_PATIENCE_S
    while time.monotonic() < deadline:
        with contextlib.suppress(_Folding):
            first = await _read_spans(store, [span_of(records.FLOOR), span_of(records.TOTALS)])
            return await work(_Reading(store, first))
        await asyncio.sleep(_PAUSE_S)
    raise Unavailable("the ledger is adding up a retired key's tokens; try again later")


class _Reading:
    """Of many ranges. Each raises `_Folding` unless the totals are still as they were at first."""

    def __init__(self, store: Store, first: Mapping[str, Entry]) -> None:
        self._store, self._totals = store, first.get(records.TOTALS)
        self.first = read_audit(0, _values(first))

    async def under(self, *prefixes: str) -> AsyncIterator[dict[str, Entry]]:
        """In short ranges, since any kind may be crowded."""
        for prefix in prefixes:
            if prefix == records.TOKENS:
                epochs = {self.first.folded.folded_below, self.first.floor}
                spans = await _token_spans(self._store, epochs)
            else:
                spans = await _patiently(partial(short_spans, self._store, *span_of(prefix)))
            for span in spans:
                entries = await self._read([span])
                entries.pop(records.TOTALS, None)
                yield entries

    async def at_once(self, *prefixes: str) -> dict[str, Entry]:
        """At one revision, with the totals."""
        return await self._read([span_of(prefix) for prefix in prefixes])

    async def _read(self, spans: list[Span]) -> dict[str, Entry]:
        entries = await _read_spans(self._store, [*spans, span_of(records.TOTALS)])
        if entries.get(records.TOTALS) != self._totals:
            raise _Folding
        return entries


def _values(entries: Mapping[str, Entry]) -> dict[str, bytes]:
    return {key: entry.value for key, entry in entries.items()}


async def _token_spans(store: Store, epochs: set[int]) -> list[Span]:
    """Short ranges that hold every token once. Crowded epochs are first looked for near `epochs`,
    and near those: to find them by counting, etcd would walk every key, and hold up writes."""
    cuts, seen = set(span_of(records.TOKENS)), set[int]()
    while epochs and len(seen) < _MOST_EPOCHS:
        near = {each + step for each in epochs for step in range(-_KEYS_APART, _KEYS_APART + 1)}
        epochs = set()
        for epoch in sorted(near - seen):
            buckets = [f"{records.TOKENS}{epoch}/{bucket}" for bucket in records.BUCKETS]
            count = partial(store.count, *span_of(buckets[0]), WALK_TIMEOUT_S)
            if await _patiently(count) >= CROWDED_BUCKET:
                cuts.update(bucket.encode() for bucket in buckets)
                epochs.add(epoch)
        seen |= near
    spans = itertools.pairwise(sorted(cuts))
    return [each for span in spans for each in await _patiently(partial(short_spans, store, *span))]


async def _read_spans(store: Store, spans: list[Span]) -> dict[str, Entry]:
    async def once() -> dict[str, Entry]:
        revision = await store.revision()
        parts = [await store.between(*span, revision, PAGE_TIMEOUT_S) for span in spans]
        return {key: entry for part in parts for key, entry in part.items()}

    return await _patiently(once)


async def _patiently(reading: Callable[[], Awaitable[T]]) -> T:
    deadline = None  # The outage counts from its first failure.
    while True:
        try:
            return await reading()
        except Unavailable:
            deadline = deadline or time.monotonic() + _OUTAGE_PATIENCE_S
            if time.monotonic() > deadline:
                raise
            await asyncio.sleep(_PAUSE_S)
