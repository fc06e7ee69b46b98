"""Takes a gateway's batch of tickets to the ledger. The rule is in `protocol/tickets.py`."""

import asyncio
import contextlib
import enum
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import records, stubs
from blindpair.ledger.calls import NO_KEY, Full
from blindpair.ledger.records import TokenId
from blindpair.ledger.store import ABSENT, Change, Entry, Overtaken, Store
from blindpair.protocol.counts import counts_in, filed
from blindpair.protocol.tickets import FinalCount, Record, Stub, Use, decode_record, propose


class Void(enum.Enum):
    """Why no ticket of a token can be entered."""

    SPENT = enum.auto()  # Its record is of protocol 5, or cannot be read.
    EXPIRED = enum.auto()  # Its key has been retired, and it has no record.
    NO_ROOM = enum.auto()  # It is unspent, and stays good until the ledger has room.


_NO_TOKEN = TokenId(0, bytes(32))
NO_RECORD = records.token_key(_NO_TOKEN)  # Every batch offers to write it, and none does.

Found = Record | Stub | Void | None
_Wish = Use | Iterable[FinalCount] | Record
_Seen = dict[TokenId, dict[str, Entry | None]]  # each token's `_keys`


async def write_batch(
    store: Store,
    uses: Mapping[TokenId, Use],
    now_s: int,
    on_reading: Callable[[dict[TokenId, Found]], None] = lambda _: None,
    counts: Mapping[TokenId, Iterable[FinalCount]] | None = None,
    on_full: Callable[[], None] | None = None,
) -> dict[TokenId, Found]:
    """What a quorum holds of each token afterwards.

    Call it on every batch boundary, whose Unix time is `now_s`. A use was entered if its entry is
    the record's last. If it is not, and `propose` would allow it, try again at the next boundary.
    After `Unavailable`, any of the uses may have been saved, or may yet be: repeat them.
    `on_reading` is told what it held before. That takes one round trip to any five seats, and
    waits for no vote or sync. `counts` are filed too, and must be for other tokens.
    `on_full` is called if the ledger has no room for a charge, whether or not this batch has one.

    Each token is a transaction of its own, so none can hold up another. The store sends them
    together, in the order of their hashes, which says nothing of who came first.
    """

    async def glance_at_uses() -> _Seen:
        seen = await _glance(store, uses)
        on_reading({token: _read(token, *its.values()) for token, its in seen.items()})
        return seen

    # Starts wait for the first of these, so no count may lengthen it.
    glances = [glance_at_uses(), *([_glance(store, counts)] if counts else [])]
    seen = {token: its for each in await asyncio.gather(*glances) for token, its in each.items()}
    # Any client can count the ledger's revisions. So even an empty batch makes one, or an issuer
    # would see when a quiet network has a question.
    _, _, *found = await asyncio.gather(
        store.put(records.BATCHES + store.name, b""),
        _look_for_room(store, on_full),
        *_writes(store, {**(counts or {}), **uses}, seen, now_s),
    )
    return dict(zip(sorted(seen), found, strict=True))


async def _look_for_room(store: Store, on_full: Callable[[], None] | None) -> None:
    """A full ledger refuses a charge before it compares anything. So this offers it one whose
    comparison can never hold."""
    if not on_full:
        return
    never = Change({**dict.fromkeys(_keys(_NO_TOKEN), ABSENT), NO_KEY: 1}, {NO_RECORD: b"?"})
    try:
        with contextlib.suppress(Overtaken):
            await store.commit(never)
    except Full:
        on_full()


async def resend(store: Store, rows: Mapping[str, bytes]) -> list[str]:
    """Records that an earlier ledger confirmed. Returns those that need no further try.

    Each is built up by the writes that any gateway may make, a ticket at a time. So its charge is
    dated now, and a ticket that has yet to open by that date must wait.
    """
    kept, unsettled = dict[TokenId, Record](), set[str]()
    for key, stored in rows.items():
        with contextlib.suppress(PeerFault, ValueError):
            kept[TokenId.from_key(key)] = decode_record(stored)
    with store.lane() as lane:
        while kept:
            seen, now_s = await _glance(lane, kept), int(store.line.clock_s())
            written = await asyncio.gather(*_writes(lane, kept, seen, now_s))
            for token, found in zip(sorted(kept), written, strict=True):
                is_lacking = _lacks(found, kept[token])
                if is_lacking and found not in (_read(token, *seen[token].values()), Void.NO_ROOM):
                    continue
                del kept[token]
                if is_lacking:
                    unsettled.add(records.token_key(token))
    return [key for key in rows if key not in unsettled]


def _lacks(found: Found, kept: Record) -> bool:
    """Anything of `kept` that it could yet take."""
    if found is None or isinstance(found, Void):
        return found in (None, Void.NO_ROOM)
    stub = found.stub if isinstance(found, Record) else found
    lacks_counts = isinstance(found, Record) and filed(found, counts_in(kept)) != found
    return lacks_counts or (stub.mark == kept.stub.mark and stub.number < kept.stub.number)


def _next_step(old: Found, kept: Record) -> _Wish:
    """Counts go first, since a later ticket may not open for days."""
    stub = old.stub if isinstance(old, Record) else old
    number = stub.number if isinstance(stub, Stub) else 0
    entry = next((it for it in kept.entries if it.ticket.number == number), None)
    if not entry or (isinstance(old, Record) and filed(old, counts_in(kept)) != old):
        return counts_in(kept)
    return Use(kept.token, kept.holder, entry.uncounted)


async def _glance(store: Store, tokens: Iterable[TokenId]) -> _Seen:
    keys = {token: _keys(token) for token in sorted(tokens)}
    glanced = await store.glance(sorted({records.FLOOR}.union(*keys.values())))
    return {token: {key: glanced[key] for key in its} for token, its in keys.items()}


def _writes(
    store: Store, wishes: Mapping[TokenId, _Wish], seen: _Seen, now_s: int
) -> Iterator[Awaitable[Found]]:
    """In the order of the tokens."""
    for token in sorted(seen):
        new = _after(_read(token, *seen[token].values()), wishes[token], now_s)
        yield _write(store, token, new, seen[token])


def _keys(token: TokenId) -> list[str]:
    """None may have changed at the write, since a record that is folded away looks like an unused
    token."""
    return [records.FLOOR, records.token_key(token), stubs.sheet_key(token)]


def _after(old: Found, wish: _Wish, now_s: int) -> Record | None:
    if isinstance(wish, Record):
        return _after(old, _next_step(old, wish), now_s)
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
