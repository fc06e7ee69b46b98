"""Takes a gateway's batch of tickets to the ledger. The rule is in `protocol/tickets.py`."""

import asyncio
import contextlib
import enum
from collections.abc import Mapping, Sequence

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import records
from blindpair.ledger.records import TokenId
from blindpair.ledger.store import ABSENT, Change, Entry, Overtaken, Store
from blindpair.protocol.tickets import Record, Use, decode_record, enter

_SLICE_TOKENS = 128  # in one transaction, which costs every replica far less than one for each


class Void(enum.Enum):
    """Why no ticket of a token will ever be entered."""

    SPENT = enum.auto()  # Its record is of protocol 5, or cannot be read.
    EXPIRED = enum.auto()  # Its key has been retired.


Found = dict[TokenId, Record | Void | None]
_Seen = dict[str, Entry | None]  # by key


async def write_batch(store: Store, uses: Mapping[TokenId, Use], now_s: int) -> Found:
    """Each token's record as a majority holds it afterwards, or None if it has none.

    Call it on every batch boundary, whose Unix time is `now_s`. A use was entered if its entry is
    the record's last. If it is not, and `enter` would allow it, try again at the next boundary.
    After `Unavailable`, any of the uses may have been saved, or may yet be: repeat them.

    The tokens go in the order of their hashes, which says nothing of who came first.
    """
    ordered = sorted(uses.items(), key=lambda each: each[0])
    starts = range(0, len(ordered), _SLICE_TOKENS)
    slices = [dict(ordered[start : start + _SLICE_TOKENS]) for start in starts] or [{}]
    seen = await asyncio.gather(*(_look(store, list(each)) for each in slices))
    # Any client can count the ledger's revisions. So even an empty batch makes one, or an issuer
    # would see when a quiet network has a question.
    heartbeat = store.put(records.BATCHES + store.name, b"")
    writes = (_write_slice(store, *each, now_s) for each in zip(slices, seen, strict=True))
    *found, _ = await asyncio.gather(*writes, heartbeat)
    return {token: record for each in found for token, record in each.items()}


async def _write_slice(store: Store, uses: dict[TokenId, Use], seen: _Seen, now_s: int) -> Found:
    """One token that is contested, or that the gate turns down, fails its whole transaction. Each
    then has one of its own, so that none can hold up another."""
    if (found := await _try(store, uses, seen, now_s)) is not None:
        return found
    seen = await _look(store, list(uses))
    tries = await asyncio.gather(*(_try(store, dict([each]), seen, now_s) for each in uses.items()))
    found = {token: record for each in tries if each for token, record in each.items()}
    if failed := [token for token in uses if token not in found]:
        seen = await _look(store, failed)
        found |= {token: _read(token, seen) for token in failed}
    return found


async def _try(store: Store, uses: dict[TokenId, Use], seen: _Seen, now_s: int) -> Found | None:
    """None unless the ledger is known to have taken all that `enter` allows."""
    found: Found = {}
    writes: dict[str, bytes] = {}
    for token, use in uses.items():
        found[token] = old = _read(token, seen)
        new = None if isinstance(old, Void) else enter(old, use, now_s)
        if isinstance(new, Record) and new != old:
            found[token], writes[records.token_key(token)] = new, encode(new)
    # The floor must not have moved, since a record that is folded away looks like an unused token.
    before = {key: seen[key] for key in (records.FLOOR, *writes)}
    versions = {key: entry.version if entry else ABSENT for key, entry in before.items()}
    values = {key: entry.stored for key, entry in before.items() if entry}
    with contextlib.suppress(Overtaken):
        if not writes or await store.commit(Change(versions, writes, values)):
            return found
    return None


async def _look(store: Store, tokens: Sequence[TokenId]) -> _Seen:
    keys = [records.FLOOR, *map(records.token_key, tokens)]
    return dict(zip(keys, await store.get_together(keys), strict=True))


def _read(token: TokenId, seen: _Seen) -> Record | Void | None:
    floor, entry = seen[records.FLOOR], seen[records.token_key(token)]
    if floor and token.epoch < records.number(floor.value):
        return Void.EXPIRED
    if entry is None:
        return None
    try:
        return decode_record(entry.value)
    except PeerFault:
        return Void.SPENT
