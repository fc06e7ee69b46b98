"""Folds on demand. The books fold by themselves, but only once a record is old enough.

These give the product's own `fold_slice` and `leave_stubs` their keys, through any store that may
write anything. The books' way of finding the keys is tested in tests/ledger/books.
"""

import contextlib
from functools import partial
from types import SimpleNamespace

from blindpair.base.codec import encode
from blindpair.ledger import folding, layout, records, returning
from blindpair.ledger.store import Contested, Transaction, slices

_AT_ONCE = 8  # records, each of which may pay 64 machines


async def raise_floor(store, epoch: int) -> None:
    """Retires every token key below `epoch`, as the books do for a roster."""

    async def body(transaction: Transaction) -> None:
        if records.number(*await transaction.read(records.FLOOR)) < epoch:
            transaction.write[records.FLOOR] = encode(epoch)

    await store.transact(body)


async def fold_retired_epoch(store) -> None:
    """The oldest one, if any."""
    floor, totals = await _floor_and_totals(store)
    if (epoch := totals.folded_below) >= floor:
        return
    for prefix in records.BY_EPOCH:
        keys = list(await store.list(f"{prefix}{epoch}/"))
        for some in _slices(keys, 1 if prefix == records.SHARES else _AT_ONCE):
            if not await _transact(store, partial(folding.fold_slice, epoch, some)):
                return
    keys = [key for prefix in records.BY_EPOCH for key in await store.list(prefix)]
    epochs = {int(name) for key in keys if (name := key.split("/")[2]).isdigit()}
    following = min(each for each in (floor, *epochs) if each > epoch)
    following = following if floor - epoch > 4 else epoch + 1
    await _transact(store, partial(folding.fold_slice, epoch, [], following=following))


async def fold_settled_records(store, now_s: float) -> None:
    await _floor_and_totals(store)
    by_epoch: dict[int, list[str]] = {}
    for key, entry in (await store.list(records.TOKENS)).items():
        age_s = now_s - folding.charged_at_s(key, entry.value)
        if layout.kind_of(key) and age_s >= folding.SETTLED_AFTER_S:
            by_epoch.setdefault(records.TokenId.from_key(key).epoch, []).append(key)
    for epoch, keys in by_epoch.items():
        for some in _slices(keys, _AT_ONCE):
            await _transact(store, partial(folding.leave_stubs, epoch, some))


async def _transact(store, fold):
    """The books may be folding the same records, a slice with each block."""
    while True:
        with contextlib.suppress(Contested):
            return await store.transact(partial(through, fold), tries=2)


async def through(fold, transaction):
    """Runs a fold, which cannot wait for a read, again and again until it has all that it reads."""
    known = {}

    def value(key):
        if key not in known and key not in written:
            missed.add(key)
        return written.get(key, known.get(key))

    while True:
        missed, written = set(), {}
        result = fold(SimpleNamespace(value=value, put=written.update))
        if not missed:
            transaction.write |= written
            return result
        known.update(zip(keys := sorted(missed), await transaction.read(*keys), strict=True))


def _slices(keys, most):
    return [keys[first : first + most] for first in range(0, len(keys), most)]


async def _floor_and_totals(store):
    """An earlier release's totals get their pools, as in a first checkpoint."""
    floor, stored = await Transaction(store).read(records.FLOOR, records.TOTALS)

    async def write(part, transaction):
        if await transaction.read(records.TOTALS) == [stored]:
            transaction.write |= part

    if (totals := records.totals(stored)).lacks_pools:
        rows, opening = await store.list(records.ROOT), returning.Opening()
        opening.update({key: entry.value for key, entry in rows.items()})
        for keys in slices(writes := opening.writes(records.EXCESS in rows), 1 << 13):
            await store.transact(partial(write, {key: writes[key] for key in keys}))
    return records.number(floor), totals
