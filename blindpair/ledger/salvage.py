"""Reads the ledger off a stopped replica's disk, which has all that came after the last backup.

etcd itself does the reading, on a copy, since its database lags behind its log.
"""

import asyncio
import contextlib
import os
import shutil
import sys
from collections.abc import AsyncIterator, Iterator, Mapping
from pathlib import Path
from typing import Any

import grpc
from aetcd import rpc

from blindpair.base.errors import BadInput, Unavailable
from blindpair.ledger import layout, records
from blindpair.ledger.audit import read_audit
from blindpair.ledger.backup import Sink, copy_ledger
from blindpair.ledger.replica import wal
from blindpair.ledger.replica.disk import PEER_SOCKETS, SOCKET, record_in
from blindpair.ledger.replica.etcd import find_etcd
from blindpair.ledger.replica.state import Origin
from blindpair.ledger.store import Entry, Store, payload, span_of

_CALL_S = 60.0
_TETHER = Path(__file__).parents[1] / "ops/tether.py"
_NOTHING = rpc.TxnRequest(success=[rpc.RequestOp(request_txn=rpc.TxnRequest())])
_LOADING_S = 1800.0
_OPTIONS = (("grpc.max_receive_message_length", -1), ("grpc.max_reconnect_backoff_ms", 500))


async def salvage(
    root: Path, into: Sink, scratch: Path, *, aside: dict[str, bytes] | None = None
) -> int | None:
    """Copies the furthest sound data under a replica's `root`, and returns its Unix time.

    It makes the folder `scratch` for that data, and deletes it.
    None if that ledger was never used. Raises `BadInput` if all its data is damaged.

    With `aside`, a restored ledger that only the office has used counts as unused too, and the
    office's changes go there.
    """
    members, fault = _furthest_first(root)
    for member in members:
        try:
            if record_in(member.parent).origin is Origin.OUTVOTED:
                raise BadInput("the other replicas found its database to be wrong")
            async with _opened(member, scratch) as store:
                changes = None if aside is None else await _offices_changes(store)
                if changes == {}:
                    return None
                await copy_ledger(store, checked := _Checked(into))
            if checked.was_used():
                if aside is None or changes is None:
                    return int(max(each.stat().st_mtime for each in member.glob("wal/*.wal")))
                aside |= changes
                into.clear()
                return None
        except BadInput as error:
            fault = error
        into.clear()
    if fault:
        raise fault
    return None


def _furthest_first(root: Path) -> tuple[list[Path], BadInput | None]:
    """The data folders whose logs can be read, and the fault of any other."""
    logs, fault = {}, None
    for member in root.glob("*/member"):
        try:
            segments, snapshots = _contents(member, "wal/*.wal"), _contents(member, "snap/*.snap")
            if log := wal.read_log(segments, snapshots):
                logs[member] = log.reach
        except (wal.Damaged, OSError):
            fault = BadInput("its log is damaged")
    return sorted(logs, key=logs.__getitem__, reverse=True), fault


async def _offices_changes(store: Store) -> dict[str, bytes] | None:
    """Since a restore's last write. None if there was none, or if a service has used the ledger."""
    finish = (await store.list(records.EXCESS)).get(records.EXCESS)
    if not finish or not await store.list(layout.RESTORED_FROM):
        return None

    async def since(*prefixes: str) -> dict[str, bytes]:
        spans = map(span_of, prefixes)
        parts = [await store.between(*it, 0, least_version=finish.version + 1) for it in spans]
        return {key: entry.value for part in parts for key, entry in part.items()}

    if await store.list(layout.STATEMENTS) or await since(records.DRAWS):
        return None
    return await since(records.GROUPS, records.GRANTS, layout.CODES)


def _contents(member: Path, pattern: str) -> Iterator[bytes]:
    return map(Path.read_bytes, sorted(member.glob(pattern)))


class _Checked:
    """The disk may be one of those that stopped the ledger, so its accounts must add up."""

    def __init__(self, into: Sink) -> None:
        self._into, self._balances = into, dict[str, bytes]()

    def clear(self) -> None:
        self._into.clear()
        self._balances.clear()

    def update(self, values: Mapping[str, bytes], /) -> None:
        self._into.update(values)
        part = read_audit(0, values)
        if part.spoilt or any(at.digest != each.token.id for at, each in part.tokens.items()):
            raise BadInput("one of its records is damaged")
        many = (records.TOKENS, records.STUBS)
        self._balances |= {key: value for key, value in values.items() if not key.startswith(many)}

    def was_used(self) -> bool:
        accounts = read_audit(0, self._balances)
        if accounts.folded.folded_below > accounts.floor:  # A restore into it was never finished.
            return False
        if accounts.contradictions():
            raise BadInput("its accounts do not add up")
        return bool(accounts.groups)


class _Alone(Store):
    """As much of a store as a backup uses, on an etcd that nobody else can reach."""

    def __init__(self, keys: Any) -> None:
        self._keys = keys

    async def revision(self) -> int:
        return 0  # the latest

    async def between(
        self,
        first: bytes,
        end: bytes,
        revision: int,
        page_timeout_s: float = 0,
        least_version: int = 0,
    ) -> dict[str, Entry]:
        found = await self._range(
            rpc.RangeRequest(key=first, range_end=end, min_mod_revision=least_version)
        )
        pairs = (each for each in found.kvs if each.key.isascii())
        return {each.key.decode(): Entry(payload(each.value), each.mod_revision) for each in pairs}

    async def count(self, first: bytes, end: bytes, timeout_s: float) -> int:
        request = rpc.RangeRequest(key=first, range_end=end, count_only=True)
        return int((await self._range(request)).count)

    async def _range(self, request: Any) -> Any:
        try:
            return await _call(self._keys.Range, request, _CALL_S)
        except Unavailable:  # A backup would wait for it to come back.
            raise BadInput("etcd cannot read the database") from None


@contextlib.asynccontextmanager
async def _opened(member: Path, scratch: Path) -> AsyncIterator[Store]:
    async with contextlib.AsyncExitStack() as stack:
        folder = stack.enter_context(_copied(member, scratch))
        etcd = await _start_alone(folder)
        stack.push_async_callback(_stop, etcd)
        stack.callback(os.close, descriptor := os.open(folder, os.O_PATH))
        channel = grpc.aio.insecure_channel(f"unix:/proc/self/fd/{descriptor}/{SOCKET}", _OPTIONS)
        keys = rpc.KVStub(await stack.enter_async_context(channel))
        try:
            await _until_loaded(etcd, keys)
            # The leader may have confirmed these just before it died, and etcd has dropped them.
            for batch in wal.uncommitted(_contents(member, "wal/*.wal")):
                await _call(keys.Txn, rpc.TxnRequest.FromString(batch), _CALL_S)
        except (Unavailable, TimeoutError):
            raise BadInput("etcd cannot load the data") from None
        yield _Alone(keys)


@contextlib.contextmanager
def _copied(member: Path, scratch: Path) -> Iterator[Path]:
    shutil.rmtree(scratch, ignore_errors=True)  # of a run that was killed
    scratch.mkdir(mode=0o700)
    try:
        for pattern in ("wal/*.wal", "snap/*.snap", "snap/*db"):
            (target := (scratch / "data/member" / pattern).parent).mkdir(
                parents=True, exist_ok=True
            )
            for file in member.glob(pattern):
                shutil.copy(file, target)
        yield scratch
    finally:
        shutil.rmtree(scratch, ignore_errors=True)


async def _start_alone(folder: Path) -> asyncio.subprocess.Process:
    flags = {
        "quota-backend-bytes": -1,
        "max-txn-ops": 2**20,
        "max-request-bytes": 8 << 20,
        "data-dir": "data",
        "force-new-cluster": "true",
        "listen-client-urls": f"unix://{SOCKET}",
        "advertise-client-urls": f"unix://{SOCKET}",
        "listen-peer-urls": f"unix://{PEER_SOCKETS[0]}",
    }
    tethered = (
        sys.executable,
        "-I",
        "-S",
        _TETHER,
        str(os.getpid()),
        find_etcd(),
    )
    options, quiet = (f"--{flag}={it}" for flag, it in flags.items()), asyncio.subprocess.DEVNULL
    return await asyncio.create_subprocess_exec(
        *tethered, *options, stdin=quiet, stderr=quiet, env={}, cwd=folder
    )


async def _until_loaded(etcd: asyncio.subprocess.Process, keys: Any) -> None:
    async with asyncio.timeout(_LOADING_S):
        while etcd.returncode is None:
            with contextlib.suppress(Unavailable):
                await _call(keys.Txn, _NOTHING)
                return
            await asyncio.sleep(0.1)
    raise Unavailable("etcd has given up")


async def _stop(etcd: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        etcd.kill()
    await etcd.wait()


async def _call(method: Any, request: Any, timeout_s: float = 1.0) -> Any:
    try:
        return await method(request, timeout=timeout_s, metadata=(("hasleader", "true"),))
    except grpc.aio.AioRpcError as error:
        raise Unavailable(f"etcd failed a call: {error.code().name}") from None
