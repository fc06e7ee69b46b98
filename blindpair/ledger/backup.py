"""A copy of the accounts that outlives all three replicas. It holds totals, and no token.

No copy can know which tokens were spent after it was taken. So a restored ledger honours no token
at all from before: its floor is above every key that there has been.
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
from blindpair.ledger.audit import read_audit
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

_KEYS_SINCE = 2**12  # far more than can have been elected since a floor was noted
_HIGHEST_FLOOR = 2**32 - 2**15  # No rule reaches it, and there is room for more keys above it.


@dataclass(frozen=True)
class Sums:
    """Of all the tokens that were ever spent, whether or not their records have been folded."""

    charged: int
    paid: int
    payouts: Counter[bytes]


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
    values = await read(store, records.GROUPS, records.GRANTS, records.FLOOR)
    drawn = read_audit(0, values).drawn
    return {
        **values,
        **{records.payout_key(key): encode(shares) for key, shares in sums.payouts.items()},
        records.TOTALS: encode(Totals(0, drawn, sums.charged, sums.paid)),
    }


async def read(store: Store, *prefixes: str) -> dict[str, bytes]:
    """At one revision, and with more patience than a service could afford."""
    return await _read_spans(store, [span_of(prefix) for prefix in prefixes])


async def restore(store: Store, values: Mapping[str, bytes], known_floors: Iterable[int]) -> int:
    """Into a new ledger that nobody else can reach yet. If it is interrupted, repeat it.

    Token keys are numbered upwards from zero, or from one of `known_floors`. Returns the new floor.
    """
    # The replicas raise the floor of any ledger that they serve, and fold up to it.
    held = await read(store, records.ROOT)
    if held.keys() - values.keys() - {records.FLOOR, records.TOTALS}:
        raise BadInput(
            "this ledger is in use, or holds part of another backup; "
            "begin again with `office new-ledger`"
        )
    floor = max(*known_floors, _noted_floor(values), _noted_floor(held)) + _KEYS_SINCE
    totals = records.decode_totals(values[records.TOTALS])
    last = {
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
    paid = await _patiently(partial(short_spans, store, *span_of(records.PAYOUTS)))
    for span in paid + await _token_spans(store, {first.folded.folded_below, first.floor}):
        part = read_audit(0, await _read_spans(store, [span, span_of(records.TOTALS)]))
        if part.folded.charged != first.folded.charged:
            return None
        charged += part.charged - part.folded.charged
        paid += part.paid - part.folded.paid
        payouts += part.payouts
    return Sums(first.charged + charged, first.paid + paid, payouts)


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
