"""Takes a gateway's batch of writes to the tokens' meters, and carries recalls between gateways."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Sequence
from functools import partial

from blindpair.base.codec import Count, Decoder, encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import bars, meter, records
from blindpair.ledger.meter import Meter, Refusal, Write
from blindpair.ledger.records import TokenId
from blindpair.ledger.store import Contested, Store, Transaction

# So many tokens share one compare-and-set. If another gateway changes any of them, all start over.
_SLICE_TOKENS = 128
_TRIES_TOGETHER = 2
_TRIES_ALONE = 8  # An honest gateway writes a token once a batch.
_MOST_RECALLS = 4096  # that fit in a batch's key; any others go in a later batch

Recall = tuple[bytes, Count]
"""A token's handle, and the number of an attempt that its balance does not cover.

Whichever gateway has an earlier attempt is to settle it. It cannot tell by itself that its client
has gone, since nothing that it writes may follow that client's polls.
"""

_decode_recalls: Decoder[list[Recall]] = Decoder(list[Recall])
_Results = dict[TokenId, list[Meter | Refusal]]


async def write_batch(
    store: Store, writes: Sequence[Write], recalls: Sequence[Recall] = ()
) -> list[Meter | Refusal]:
    """For each write, the record as a majority has saved it just after, or the refusal.

    Call it on every batch boundary, with a token in one call at a time. Its writes apply in the
    order given. The tokens go in the order of their hashes, which says nothing of who came first.
    After `Unavailable`, any of the writes may have been saved, or may yet be: repeat them.
    """
    by_token: defaultdict[TokenId, list[Write]] = defaultdict(list)
    for write in writes:
        by_token[write.token].append(write)
    tokens = sorted(by_token)
    slices = [
        {token: by_token[token] for token in tokens[start : start + _SLICE_TOKENS]}
        for start in range(0, max(1, len(tokens)), _SLICE_TOKENS)
    ]
    # Any client can count the ledger's revisions. So even an empty batch makes one, or an issuer
    # would see when a quiet network has a question.
    notice = {records.BATCHES + store.name: encode(sorted(recalls)[:_MOST_RECALLS])}
    found = await asyncio.gather(
        *(_write_slice(store, each, notice if each is slices[0] else {}) for each in slices)
    )
    results = {token: iter(each) for part in found for token, each in part.items()}
    return [next(results[write.token]) for write in writes]


async def read_recalls(store: Store) -> list[Recall]:
    """Those of every gateway's latest batch."""
    recalls = []
    for entry in (await store.list(records.BATCHES)).values():
        with contextlib.suppress(PeerFault):  # One gateway's nonsense must not hide the others'.
            recalls += _decode_recalls(entry.value)
    return recalls


async def _write_slice(
    store: Store, writes: dict[TokenId, list[Write]], notice: dict[str, bytes]
) -> _Results:
    """Another gateway can keep changing a record, which must cost that token alone."""
    with contextlib.suppress(Contested):
        return await store.transact(partial(_write, writes, notice), _TRIES_TOGETHER)

    async def write_alone(token: TokenId) -> _Results:
        with contextlib.suppress(Contested):
            return await store.transact(partial(_write, {token: writes[token]}, {}), _TRIES_ALONE)
        return {token: [Refusal.SUPERSEDED] * len(writes[token])}

    found = await asyncio.gather(
        store.transact(partial(_write, {}, notice)), *map(write_alone, writes)
    )
    return {token: results for each in found for token, results in each.items()}


async def _write(
    writes: dict[TokenId, list[Write]], notice: dict[str, bytes], transaction: Transaction
) -> _Results:
    transaction.write.update(notice)
    keys = list(map(records.token_key, writes))
    bar_keys = [records.bar_key(it) for it in writes if any(map(bars.series_of, writes[it]))]
    stored_floor, *values = await transaction.read(records.FLOOR, *keys, *bar_keys)
    stored = dict(zip([*keys, *bar_keys], values, strict=True))
    floor = records.number(stored_floor)
    results: _Results = {}
    for token, key in zip(writes, keys, strict=True):
        results[token] = [Refusal.EXPIRED] * len(writes[token])
        if token.epoch >= floor:
            old_bar = stored.get(bar_key := records.bar_key(token)) or b""
            results[token], record, bar = _apply_all(stored[key], old_bar, writes[token])
            if record is not None:
                transaction.write[key] = record
            if bar != old_bar:
                transaction.write[bar_key] = bar
    return results


def _apply_all(
    stored: bytes | None, bar: bytes, writes: list[Write]
) -> tuple[list[Meter | Refusal], bytes | None, bytes]:
    """The results, the new record if it has changed, and the bar.

    Another gateway may have made the old one up. If the gate would refuse what follows from it,
    that must cost this token alone, and not the batch.
    """
    spent: list[Meter | Refusal] = [Refusal.SPENT] * len(writes)
    record = before = None if stored is None else meter.read_meter(stored)
    if stored is not None and before is None:
        return spent, None, bar
    results = []
    for write in writes:
        result, bar = bars.apply(record, bar, write)
        results.append(result)
        if isinstance(result, Meter):
            record = result
    if record == before:
        return results, None, bar
    with contextlib.suppress(PeerFault):
        if meter.follows(before, meter.decode_meter(encoded := encode(record))):
            return results, encoded, bar
    return spent, None, bar
