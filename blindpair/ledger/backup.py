"""A copy of the accounts that outlives every replica. It holds totals, and no token.

A restored ledger keeps the token keys, so that nobody loses a wallet or an unfinished answer. It
has forgotten which tokens were spent, so each of those can be charged once more (`_excess`).
"""

import asyncio
import contextlib
import itertools
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault, Unavailable
from blindpair.ledger import records
from blindpair.ledger.audit import Audit, read_audit
from blindpair.ledger.records import Totals
from blindpair.ledger.spans import CROWDED_BUCKET, WALK_TIMEOUT_S, Span, short_spans
from blindpair.ledger.store import Store, span_of

T = TypeVar("T")

_PAGE_TIMEOUT_S = 20.0  # An office may be on a home line.
_OUTAGE_PATIENCE_S = 120.0  # so that a replica's restart does not waste a long reading
_FOLD_PATIENCE_S = 3600.0
_PAUSE_S = 1.0
_MOST_EPOCHS = 32  # to look at, since a gateway can make any number look crowded
_KEYS_APART = 2  # The floor follows the keys in use, and an amendment can make them skip one.

_HIGHEST_FLOOR = 2**32 - 2**15  # No rule reaches it, and there is room for more keys above it.


@dataclass(frozen=True)
class Sums:
    """Of all the tokens that were ever spent, whether or not their records have been folded."""

    charged: int
    paid: int
    payouts: Counter[bytes]
    unfolded: int  # of those charged


@dataclass(frozen=True)
class Tally:
    """In credits, since the federation was founded."""

    granted: int
    drawn: int
    charged: int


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
    return Tally(groups.granted, groups.drawn, first.charged + sum(counts))


async def add_up(store: Store) -> Sums:
    """Millions of records take longer to read than etcd keeps its history, so each range is read
    at a revision of its own. Every token still counts once, unless a fold moves it meanwhile."""
    deadline = time.monotonic() + _FOLD_PATIENCE_S
    while (sums := await _add_up_unless_folding(store)) is None:
        if time.monotonic() > deadline:
            raise Unavailable("the ledger is adding up a retired key's tokens; try again later")
        await asyncio.sleep(_PAUSE_S)
    return sums


async def copy_accounts(store: Store) -> dict[str, bytes]:
    """As they would be with every epoch folded."""
    sums = await add_up(store)
    # After the tokens, so that each of them has been drawn.
    values = await read(store, records.GROUPS, records.GRANTS, records.FLOOR, records.EXCESS)
    accounts = read_audit(0, values)
    return {
        **values,
        **{records.payout_key(key): encode(shares) for key, shares in sums.payouts.items()},
        records.TOTALS: encode(Totals(0, accounts.drawn, sums.charged, sums.paid)),
        records.EXCESS: encode(_excess(accounts, sums.unfolded)),
    }


def _excess(accounts: Audit, unfolded: int) -> int:
    """By how many charges may exceed draws, once a copy of these accounts has been restored.

    Each token whose record was still there counts as charged, and can be charged again. And the
    groups may have drawn all that they had left, after the copy was taken.
    """
    return accounts.excess + unfolded + max(0, accounts.granted - accounts.drawn)


async def read(store: Store, *prefixes: str) -> dict[str, bytes]:
    """At one revision, and with more patience than a service could afford."""
    return await _read_spans(store, [span_of(prefix) for prefix in prefixes])


async def restore(store: Store, values: Mapping[str, bytes], known_floors: Iterable[int]) -> int:
    """Into a new ledger that nobody else can reach yet. If it is interrupted, repeat it.

    No key that is known to be retired comes back. Returns the floor.
    """
    # The replicas raise the floor of any ledger that they serve, and fold up to it.
    held = await read(store, records.ROOT)
    if held.keys() - values.keys() - {records.FLOOR, records.TOTALS, records.EXCESS}:
        raise BadInput(
            "this ledger is in use, or holds part of another backup; "
            "begin again with `office new-ledger`"
        )
    floor = max(*known_floors, _noted_floor(values), _noted_floor(held))
    totals = records.decode_totals(values[records.TOTALS])
    last = {
        # Release 0.4.0 did not note how many of the charges had been folded.
        records.EXCESS: values.get(records.EXCESS)
        or encode(_excess(read_audit(0, values), totals.charged)),
        records.TOTALS: encode(replace(totals, folded_below=floor)),
        records.FLOOR: encode(floor),
    }
    with store.lane(_PAGE_TIMEOUT_S) as patient:
        await patient.overwrite({key: value for key, value in values.items() if key not in last})
        await patient.overwrite(last)
    return floor


def _noted_floor(values: Mapping[str, bytes]) -> int:
    """A replica could have written anything there, and a restore is the cure for that."""
    with contextlib.suppress(PeerFault):
        if (floor := records.number(values.get(records.FLOOR))) <= _HIGHEST_FLOOR:
            return floor
    return 0


async def _add_up_unless_folding(store: Store) -> Sums | None:
    first = read_audit(0, await read(store, records.FLOOR, records.TOTALS))
    charged, paid, payouts = 0, 0, Counter[bytes]()
    # A gateway can make up any number of machines to be paid.
    machines = await _patiently(partial(short_spans, store, *span_of(records.PAYOUTS)))
    for span in machines + await _token_spans(store, {first.folded.folded_below, first.floor}):
        part = read_audit(0, await _read_spans(store, [span, span_of(records.TOTALS)]))
        if part.folded.charged != first.folded.charged:
            return None
        charged += part.charged - part.folded.charged
        paid += part.paid - part.folded.paid
        payouts += part.payouts
    return Sums(first.charged + charged, first.paid + paid, payouts, charged)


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


async def _read_spans(store: Store, spans: list[Span]) -> dict[str, bytes]:
    async def once() -> dict[str, bytes]:
        revision = await store.revision()
        parts = [await store.between(*span, revision, _PAGE_TIMEOUT_S) for span in spans]
        return {key: entry.value for part in parts for key, entry in part.items()}

    return await _patiently(once)


async def _patiently(reading: Callable[[], Awaitable[T]]) -> T:
    deadline = time.monotonic() + _OUTAGE_PATIENCE_S
    while True:
        try:
            return await reading()
        except Unavailable:
            if time.monotonic() > deadline:
                raise
            await asyncio.sleep(_PAUSE_S)
