"""Keys and values on the replicated log.

Nothing returned is stale, and no write is acknowledged before a majority has it. Every call either
returns within a few seconds or raises `Unavailable`, which for a write means "outcome unknown".
"""

import asyncio
import contextlib
import copy
import os
import secrets
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple, Self, TypeVar

import msgspec
from aetcd import rpc

from blindpair.base.errors import Unavailable
from blindpair.ledger import layout
from blindpair.ledger.connection import (
    CALL_TIMEOUT_S,
    PATIENCE_S,
    Full,
    Replica,
    Rotation,
    through_log,
)
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.room import needs_room

T = TypeVar("T")

NO_KEY = "/"  # Any role may read it, to learn the revision.
ABSENT = 0  # The version of a key that does not exist.

_SLICE_KEYS = 100  # Many more writes in one transaction would stall every other.
_SLICE_BYTES = 1 << 17  # An office may be on a home line.
_ATTEMPT_ID_BYTES = 8
_PAGE_KEYS = 1000
_MAX_CONFLICTS = 32
_MAX_BATCH = 1024
_MAX_BATCH_BYTES = 1 << 20
_MAX_WAITING = 8192


class StoreSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    replicas: tuple[str, ...]  # "host:port" of each
    credentials: str  # the folder that holds this node's ledger certificate


@dataclass(frozen=True)
class Entry:
    value: bytes = field(repr=False)
    version: int  # Rises with every write, and is never used twice for one key.
    stored: bytes = field(default=b"", repr=False, compare=False)  # with the id of its write


@dataclass(frozen=True)
class Change:
    """Writes that happen together, if every expected version holds. `None` deletes."""

    expect: Mapping[str, int]
    write: Mapping[str, bytes | None] = field(repr=False)
    # What some of the expected versions store. The gate needs it to check a write to the accounts.
    before: Mapping[str, bytes] = field(default_factory=dict, repr=False)


_NO_CHANGE = Change({}, {})


class Contested(Unavailable):
    """Others kept changing what a transaction had read."""


class Overtaken(Unavailable):
    """A try went unanswered, and someone else has written since: it may have applied."""


class Store:
    """Create it inside the event loop, and use it as `async with`."""

    def __init__(self, settings: StoreSettings, seats: Sequence[str] = ()) -> None:
        """`seats` are the replicas' addresses in the configuration, if we dial them at others."""
        credentials = Credentials(settings.credentials)
        self.name = credentials.name()  # It ends the keys that are this machine's alone.
        places = zip(settings.replicas, seats or settings.replicas, strict=True)
        self.replicas = [Replica(address, credentials, seat) for address, seat in places]
        self._rotation = Rotation(self.replicas, secrets.randbelow(len(self.replicas)))
        self._batcher = _Batcher(self._rotation)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self._batcher.close()
        for replica in self.replicas:
            await replica.close()

    @contextlib.contextmanager
    def lane(self, timeout_s: float = CALL_TIMEOUT_S) -> Iterator[Self]:
        """The same store, for calls that must not queue behind any others, or need longer tries."""
        lane = copy.copy(self)
        lane._batcher = _Batcher(self._rotation, timeout_s)
        try:
            yield lane
        finally:
            lane._batcher.close()

    async def get(self, key: str) -> Entry | None:
        return (await self.get_together([key]))[0]

    async def get_together(self, keys: Sequence[str]) -> Sequence[Entry | None]:
        request = rpc.TxnRequest(success=map(_read, keys))
        reply, _ = await self._batcher.submit(request, reads=keys)
        return [next(map(_entry, each.response_range.kvs), None) for each in reply.responses]

    async def revision(self) -> int:
        """A point in history that includes every write acknowledged so far."""
        request = rpc.TxnRequest(success=[_read(NO_KEY)])
        reply, _ = await self._batcher.submit(request)
        return int(reply.responses[0].response_range.header.revision)

    async def list(
        self, prefix: str, revision: int | None = None, page_timeout_s: float = CALL_TIMEOUT_S
    ) -> dict[str, Entry]:
        """Every key under `prefix`, as of one recent revision (by default, now)."""
        revision = revision or await self.revision()
        return await self.between(*span_of(prefix), revision, page_timeout_s)

    async def between(
        self,
        first: bytes,
        end: bytes,
        revision: int,
        page_timeout_s: float = CALL_TIMEOUT_S,
        least_version: int = ABSENT,
    ) -> dict[str, Entry]:
        """The keys from `first` up to `end`, without it.

        etcd walks all that is left of the range for each page, and holds up writes meanwhile. So
        keep a range to some tens of thousands of keys.
        """
        request = rpc.RangeRequest(
            key=first,
            range_end=end,
            revision=revision,
            serializable=True,  # History never changes, so any replica that has it may answer.
            limit=_PAGE_KEYS,
            min_mod_revision=least_version,
        )
        entries: dict[str, Entry] = {}
        while True:
            page, _ = await self._rotation.call(
                lambda each: each.keys.Range, request, page_timeout_s
            )
            # Only a replica can get any other key past the gate.
            pairs = (pair for pair in page.kvs if pair.key.isascii())
            entries.update((pair.key.decode(), _entry(pair)) for pair in pairs)
            if not page.more:
                return entries
            request.key = page.kvs[-1].key + b"\0"

    async def first_key(self, first: bytes, end: bytes, timeout_s: float) -> bytes | None:
        """From `first` up to `end`, without it. etcd walks all of that range even so."""
        revision = await self.revision()
        request = rpc.RangeRequest(
            key=first, range_end=end, revision=revision, serializable=True, limit=1
        )
        page, _ = await self._rotation.call(lambda each: each.keys.Range, request, timeout_s)
        return bytes(page.kvs[0].key) if page.kvs else None

    async def count(self, first: bytes, end: bytes, timeout_s: float) -> int:
        """Likewise. It may be stale, so it serves only to plan a reading."""
        request = rpc.RangeRequest(key=first, range_end=end, serializable=True, count_only=True)
        page, _ = await self._rotation.call(lambda each: each.keys.Range, request, timeout_s)
        return int(page.count)

    async def compare_and_set(self, key: str, version: int, value: bytes | None) -> bool:
        return await self.commit(Change({key: version}, {key: value}))

    async def put(self, key: str, value: bytes) -> None:
        """For a key whose last writer may win."""
        await self.commit(Change({}, {key: value}))

    async def commit(self, change: Change) -> bool:
        """True if the change was applied, False if it certainly was not."""
        attempt_id = os.urandom(_ATTEMPT_ID_BYTES)
        request = _transaction(change, attempt_id)
        reply, repeated = await self._batcher.submit(request, change.expect, change)
        if reply.succeeded or _bears(reply, attempt_id):
            return True
        if repeated:
            raise Overtaken("the ledger did not say whether a write was saved")
        return False

    async def transact(
        self, body: Callable[["Transaction"], Awaitable[T]], tries: int = _MAX_CONFLICTS
    ) -> T:
        """Run `body` until its writes commit with all that it read unchanged.

        A run can follow one that did commit, so `body` must recognise its own work.
        """
        for _ in range(tries):
            transaction = Transaction(self)
            result = await body(transaction)
            try:
                if not transaction.write or await self.commit(transaction.change()):
                    return result
            except Overtaken:
                continue
        raise Contested("too many writers are competing for one ledger entry")

    async def overwrite(self, values: Mapping[str, bytes], also: str | None = None) -> None:
        """In order, and in slices, each of which rewrites the key `also` too.

        A slice is a compare-and-set, so one that was delayed cannot undo a later write.
        """

        async def body(transaction: Transaction) -> None:
            await transaction.read(*part)
            transaction.write |= part

        for keys in slices(values, _SLICE_BYTES):
            part = {key: values[key] for key in keys} | ({also: b""} if also else {})
            await self.transact(body)

    async def size_bytes(self) -> int:
        """What the first replica in the settings has in use. It falls when records are folded."""
        return int((await self.replicas[0].status()).dbSizeInUse)

    async def leader(self) -> int | None:
        """The position in the settings of the replica that leads a majority now, if any does."""
        answers = await asyncio.gather(*(replica.leads() for replica in self.replicas))
        return answers.index(True) if any(answers) else None


class Transaction:
    """Put what is to be written in `write`. It commits only if all that was read is unchanged."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._seen: dict[str, Entry | None] = {}
        self.expect: dict[str, int] = {}
        self.write: dict[str, bytes | None] = {}
        self.shown: Sequence[str] = ()  # keys that are only read, whose values the gate must see

    async def read(self, *keys: str) -> list[bytes | None]:
        """The values with our own writes applied. Each key is fetched only once."""
        if unseen := [key for key in keys if key not in self._seen]:
            for key, entry in zip(unseen, await self._store.get_together(unseen), strict=True):
                self._seen[key] = entry
                self.expect.setdefault(key, entry.version if entry else ABSENT)
        found = ((key, self._seen[key]) for key in keys)
        return [self.write.get(key, entry.value if entry else None) for key, entry in found]

    def change(self) -> Change:
        replaced = (key for key, value in self.write.items() if value is not None)
        shown = (*replaced, *self.shown)
        before = {key: entry.stored for key in shown if (entry := self._seen.get(key))}
        return Change(self.expect, self.write, before)


class _Call(NamedTuple):
    transaction: Any
    reads: Collection[str]
    change: Change
    reply: asyncio.Future[tuple[Any, bool]]


class _Batcher:
    """Puts many small transactions in one entry of the log, so that they share its round trips.

    It keeps one batch in flight. Whatever arrives meanwhile goes next.
    """

    def __init__(self, rotation: Rotation, timeout_s: float = CALL_TIMEOUT_S) -> None:
        self._rotation, self._timeout_s = rotation, timeout_s
        self._waiting: deque[_Call] = deque()
        self._sender: asyncio.Task[None] | None = None

    async def submit(
        self, transaction: Any, reads: Collection[str] = (), change: Change = _NO_CHANGE
    ) -> tuple[Any, bool]:
        """The transaction's own reply, and whether it had to be sent more than once."""
        if len(self._waiting) >= _MAX_WAITING:
            raise Unavailable("too many calls are waiting for the ledger")
        call = _Call(transaction, reads, change, asyncio.get_running_loop().create_future())
        self._waiting.append(call)
        if self._sender is None or self._sender.done():
            self._sender = asyncio.create_task(self._drain())
        try:
            # Not `wait_for`, which drops our cancellation if the reply comes at the same moment.
            async with asyncio.timeout(PATIENCE_S * self._timeout_s / CALL_TIMEOUT_S):
                return await call.reply
        except TimeoutError:
            raise Unavailable("the ledger has no majority") from None

    def close(self) -> None:
        if self._sender is not None:
            self._sender.cancel()

    async def _drain(self) -> None:
        while batch := self._take_batch():
            with contextlib.suppress(Unavailable):  # Each caller's own deadline has passed by then.
                try:
                    await self._send(batch, is_repeat=False)
                except Full:
                    if rest := _refuse_new_records(batch):
                        await self._send(rest, is_repeat=True)

    async def _send(self, batch: Sequence[_Call], *, is_repeat: bool) -> None:
        request = through_log([call.transaction for call in batch])
        reply, repeated = await self._rotation.call(
            lambda each: each.keys.Txn, request, self._timeout_s
        )
        for call, response in zip(batch, reply.responses, strict=True):
            if not call.reply.done():
                call.reply.set_result((response.response_txn, repeated or is_repeat))

    def _take_batch(self) -> list[_Call]:
        """Take calls from the front, up to the first that depends on an earlier one.

        etcd tests every condition of a batch before it applies any of it, and rejects a batch that
        writes one key twice. So a batch equals its calls in sequence only if they are independent.
        """
        batch: list[_Call] = []
        written: set[str] = set()
        size_bytes = read_bytes = 0
        while self._waiting and len(batch) < _MAX_BATCH:
            call = self._waiting[0]
            size_bytes += call.transaction.ByteSize()
            touched = {*call.reads, *call.change.write}
            is_independent = written.isdisjoint(touched)
            read_bytes += layout.most_bytes({NO_KEY, *touched})
            is_too_large = size_bytes > _MAX_BATCH_BYTES or read_bytes > layout.MOST_READ_BYTES
            if batch and (is_too_large or not is_independent):
                break
            if not self._waiting.popleft().reply.done():
                batch.append(call)
                written.update(call.change.write)
        return batch


def _refuse_new_records(batch: Sequence[_Call]) -> list[_Call]:
    """Returns the calls that a full ledger takes."""
    for call in batch:
        if not call.reply.done() and needs_room(call.change.expect, call.change.write):
            call.reply.set_exception(Full())
    return [call for call in batch if not call.reply.done()]


def slices(values: Mapping[str, bytes], most_bytes: int) -> Iterator[list[str]]:
    """The keys in order, as many at a time as one transaction should take."""
    keys: list[str] = []
    size_bytes = 0
    for key, value in values.items():
        size_bytes += len(value)
        if keys and (len(keys) == _SLICE_KEYS or size_bytes > most_bytes):
            yield keys
            keys, size_bytes = [], len(value)
        keys.append(key)
    if keys:
        yield keys


def span_of(prefix: str) -> tuple[bytes, bytes]:
    return prefix.encode() or b"\0", prefix.encode() + b"\xff"


def _transaction(change: Change, attempt_id: bytes) -> Any:
    return rpc.TxnRequest(
        compare=[
            *(_has_version(key, version) for key, version in change.expect.items()),
            *(_has_value(key, stored) for key, stored in change.before.items()),
        ],
        success=[_write(key, value, attempt_id) for key, value in change.write.items()],
        failure=[_read(key) for key, value in change.write.items() if value is not None],
    )


def _has_version(key: str, version: int) -> Any:
    return rpc.Compare(key=key.encode(), target=rpc.Compare.MOD, mod_revision=version)


def _has_value(key: str, stored: bytes) -> Any:
    return rpc.Compare(key=key.encode(), target=rpc.Compare.VALUE, value=stored)


def _read(key: str) -> Any:
    return rpc.RequestOp(request_range=rpc.RangeRequest(key=key.encode()))


def _write(key: str, value: bytes | None, attempt_id: bytes) -> Any:
    if value is None:
        return rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=key.encode()))
    return rpc.RequestOp(request_put=rpc.PutRequest(key=key.encode(), value=attempt_id + value))


def _bears(reply: Any, attempt_id: bytes) -> bool:
    """Whether the conditions failed only because an earlier try of this very change applied."""
    pairs = (pair for response in reply.responses for pair in response.response_range.kvs)
    return any(pair.value.startswith(attempt_id) for pair in pairs)


def _entry(pair: Any) -> Entry:
    return Entry(payload(stored := pair.value), pair.mod_revision, stored)


def payload(stored: bytes) -> bytes:
    return stored[_ATTEMPT_ID_BYTES:]
