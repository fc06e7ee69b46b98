"""Takes a gateway's batch of tickets to the ledger. The rule is in `protocol/tickets.py`."""

import asyncio
import enum
from collections.abc import Callable, Iterable, Mapping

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
_Wish = Use | Iterable[FinalCount]


async def write_batch(
    store: Store,
    uses: Mapping[TokenId, Use],
    now_s: int,
    on_reading: Callable[[dict[TokenId, Found]], None] = lambda _: None,
    counts: Mapping[TokenId, Iterable[FinalCount]] | None = None,
) -> dict[TokenId, Found]:
    """What a quorum holds of each token afterwards.

    Call it on every batch boundary, whose Unix time is `now_s`. A use was entered if its entry is
    the record's last. If it is not, and `propose` would allow it, try again at the next boundary.
    After `Unavailable`, any of the uses may have been saved, or may yet be: repeat them.
    `on_reading` is told what it held before. That takes one round trip to any five seats, and
    waits for no vote or sync. `counts` are filed too, and must be for other tokens.

    Each token is a transaction of its own, so none can hold up another. The store sends them
    together, in the order of their hashes, which says nothing of who came first.
    """
    wishes: dict[TokenId, _Wish] = {**(counts or {}), **uses}
    keys = {token: _keys(token) for token in sorted(wishes)}
    glanced = await store.glance(sorted({records.FLOOR}.union(*keys.values())))
    seen = {token: {key: glanced[key] for key in its} for token, its in keys.items()}
    before = {token: _read(token, *its.values()) for token, its in seen.items()}
    on_reading(before)
    # Any client can count the ledger's revisions. So even an empty batch makes one, or an issuer
    # would see when a quiet network has a question.
    _, *found = await asyncio.gather(
        store.put(records.BATCHES + store.name, b""),
        *(_write(store, it, _after(before[it], wishes[it], now_s), seen[it]) for it in keys),
    )
    return dict(zip(keys, found, strict=True))


def _keys(token: TokenId) -> list[str]:
    """None may have changed at the write, since a record that is folded away looks like an unused
    token."""
    return [records.FLOOR, records.token_key(token), stubs.sheet_key(token)]


def _after(old: Found, wish: _Wish, now_s: int) -> Record | None:
    if isinstance(wish, Use):
        new = None if isinstance(old, Void) else propose(old, wish, now_s)
    else:
        new = filed(old, wish) if isinstance(old, Record) else None
    return new if isinstance(new, Record) and new != old else None


async def _write(
    store: Store, token: TokenId, new: Record | None, seen: Mapping[str, Entry | None]
) -> Found:
    """Only a write that holds confirms the glance. Otherwise a quorum must say what there is."""
    versions = {name: each.version if each else ABSENT for name, each in seen.items()}
    values = {name: each.stored for name, each in seen.items() if each}
    if_absent = None
    try:
        write = {records.token_key(token): encode(new)}
        if new and await store.commit(Change(versions, write, values)):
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
