"""Takes a gateway's batch of tickets to the ledger. The rule is in `protocol/tickets.py`."""

import asyncio
import enum
from collections.abc import Callable, Iterable, Mapping, Sequence

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import records, stubs
from blindpair.ledger.calls import Full
from blindpair.ledger.records import TokenId
from blindpair.ledger.store import ABSENT, Change, Entry, Overtaken, Store
from blindpair.protocol.counts import filed
from blindpair.protocol.tickets import FinalCount, Record, Stub, Use, decode_record, propose


class Void(enum.Enum):
    """Why no ticket of a token can be entered."""

    SPENT = enum.auto()  # Its record is of protocol 5, or cannot be read.
    EXPIRED = enum.auto()  # Its key has been retired, and it has no record.
    NO_ROOM = enum.auto()  # It is unspent, and stays good until the ledger has room.


Found = Record | Stub | Void | None


async def write_batch(
    store: Store,
    uses: Mapping[TokenId, Use],
    now_s: int,
    on_reading: Callable[[dict[TokenId, Found]], None] = lambda _: None,
    counts: Mapping[TokenId, Iterable[FinalCount]] | None = None,
) -> dict[TokenId, Found]:
    """What a majority holds of each token afterwards.

    Call it on every batch boundary, whose Unix time is `now_s`. A use was entered if its entry is
    the record's last. If it is not, and `propose` would allow it, try again at the next boundary.
    After `Unavailable`, any of the uses may have been saved, or may yet be: repeat them.
    `on_reading` is told what it held before. That takes one round trip, and no seat's disk.
    `counts` are filed too. They must be for other tokens.

    Each token is a transaction of its own, so none can hold up another. The store sends them
    together, in the order of their hashes, which says nothing of who came first.
    """
    wishes: dict[TokenId, Use | Iterable[FinalCount]] = {**(counts or {}), **uses}
    tokens = sorted(wishes)
    keys = [[records.FLOOR], *map(_keys, tokens)]
    floor, *entries = await asyncio.gather(*map(store.get_together, keys))
    on_reading({it: _read(it, *floor, *its) for it, its in zip(tokens, entries, strict=True)})
    # Any client can count the ledger's revisions. So even an empty batch makes one, or an issuer
    # would see when a quiet network has a question.
    _, *found = await asyncio.gather(
        store.put(records.BATCHES + store.name, b""),
        *(
            _write(store, token, wishes[token], now_s, [*floor, *its])
            for token, its in zip(tokens, entries, strict=True)
        ),
    )
    return dict(zip(tokens, found, strict=True))


def _keys(token: TokenId) -> list[str]:
    return [records.token_key(token), stubs.sheet_key(token)]


async def _write(
    store: Store,
    token: TokenId,
    wish: Use | Iterable[FinalCount],
    now_s: int,
    entries: Sequence[Entry | None],
) -> Found:
    old = _read(token, *entries)
    if isinstance(old, Void):
        return old
    if isinstance(wish, Use):
        new: object = propose(old, wish, now_s)
    else:
        new = filed(old, wish) if isinstance(old, Record) else None
    if not isinstance(new, Record) or new == old:
        return old
    # Neither the floor nor the sheet may have changed, since a record that is folded away looks
    # like an unused token.
    seen = dict(zip([records.FLOOR, *_keys(token)], entries, strict=True))
    versions = {name: each.version if each else ABSENT for name, each in seen.items()}
    values = {name: each.stored for name, each in seen.items() if each}
    if_absent = None
    try:
        if await store.commit(Change(versions, {records.token_key(token): encode(new)}, values)):
            return new
    except Overtaken:
        pass
    except Full:
        if_absent = Void.NO_ROOM
    return _read(token, *await store.get_together(list(seen))) or if_absent


def _read(token: TokenId, floor: Entry | None, record: Entry | None, sheet: Entry | None) -> Found:
    is_retired = floor and token.epoch < records.number(floor.value)
    try:
        found = (
            decode_record(record.value)
            if record
            else stubs.find(sheet.value if sheet else None, token)
        )
    except PeerFault:
        return Void.EXPIRED if is_retired else Void.SPENT
    return found or (Void.EXPIRED if is_retired else None)
