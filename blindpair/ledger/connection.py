"""Calls to etcd over gRPC, with short deadlines, moving on when a replica does not answer."""

import asyncio
import contextlib
from asyncio import FIRST_COMPLETED
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Any

import grpc
from aetcd import rpc

from blindpair.base.errors import Unavailable
from blindpair.ledger.calls import CALL_TIMEOUT_S as CALL_TIMEOUT_S
from blindpair.ledger.calls import MAX_REPLY_BYTES
from blindpair.ledger.calls import PATIENCE_S as PATIENCE_S
from blindpair.ledger.calls import Full as Full
from blindpair.ledger.credentials import Credentials, Holder, replica_name
from blindpair.ledger.seals import SavedSeats, SealedChannel

GATE_SERVICE = "blindpair.Gate"  # calls that are not etcd's
MAX_REQUEST_BYTES = 8 << 20
HASH_TIMEOUT_S = 120.0  # etcd reads its whole database
_RETRY_PAUSE_S = 0.05
FULL = grpc.StatusCode.ABORTED  # gRPC itself never gives this one, unlike RESOURCE_EXHAUSTED.

# Without this, a replica that has no leader keeps the caller waiting until the deadline.
_NEEDS_LEADER = (("hasleader", "true"),)
REDIAL_OPTIONS = (
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.min_reconnect_backoff_ms", 3000),  # Despite its name, the limit on one dial.
    ("grpc.max_reconnect_backoff_ms", 500),
    ("grpc.max_receive_message_length", MAX_REPLY_BYTES),
)
_CHANNEL_OPTIONS = (
    *REDIAL_OPTIONS,
    # A connection that a partition or a power cut left dead is dropped, and dialled again.
    ("grpc.keepalive_time_ms", 6000),
    ("grpc.keepalive_timeout_ms", 3000),
    ("grpc.http2.ping_timeout_ms", 3000),
)


class Services:
    """One etcd server's. A supervisor reaches its own directly, and all others go by a gate."""

    def __init__(self, channel: Any) -> None:
        self._channel = channel
        self.keys = rpc.KVStub(channel)
        self.cluster = rpc.ClusterStub(channel)
        self._maintenance = rpc.MaintenanceStub(channel)

    async def commit_nothing(self) -> int:
        """Pass an entry through the log, proving that a majority is there. Returns the revision."""
        reply = await call_once(self.keys.Txn, empty_batch())
        return int(reply.header.revision)

    async def probe(self) -> int | None:
        """The revision, if it can commit."""
        with contextlib.suppress(Unavailable):
            return await self.commit_nothing()
        return None

    async def status(self) -> Any:
        return await call_once(self._maintenance.Status, rpc.StatusRequest())

    async def hash_at(self, revision: int) -> Any:
        """Of all the history that etcd has kept, up to `revision`."""
        method = self._maintenance.HashKV
        with contextlib.suppress(Unavailable):
            return await call_once(method, rpc.HashKVRequest(revision=revision), HASH_TIMEOUT_S)
        # An idle ledger is compacted up to its present revision, which etcd then takes only as 0.
        reply = await call_once(method, rpc.HashKVRequest(), HASH_TIMEOUT_S)
        if reply.header.revision != revision:
            raise Unavailable("a ledger replica no longer has that revision")
        return reply

    async def leads(self) -> bool:
        try:
            if not await self.claims_lead():
                return False
            await self.commit_nothing()  # A deposed leader may not know it yet.
            return await self.claims_lead()
        except Unavailable:
            return False

    async def claims_lead(self) -> bool:
        status = await self.status()
        return bool(status.leader == status.header.member_id)

    async def pass_lead(self, turn: int) -> None:
        """To one of the other voters. They take turns, since one may be away."""
        reply = await call_once(self.cluster.MemberList, rpc.MemberListRequest())
        voters = {each.ID for each in reply.members if not each.isLearner}
        if others := sorted(voters - {reply.header.member_id}):
            request = rpc.MoveLeaderRequest(targetID=others[turn % len(others)])
            await call_once(self._maintenance.MoveLeader, request)

    async def disarm(self) -> None:
        """Ends every alarm, each of which makes etcd refuse writes."""
        for each in (await call_once(self._maintenance.Alarm, rpc.AlarmRequest())).alarms:
            end = rpc.AlarmRequest(action="DEACTIVATE", memberID=each.memberID, alarm=each.alarm)
            await call_once(self._maintenance.Alarm, end)

    async def defragment(self) -> None:
        """Gives the database's free pages back to the disk. It answers nobody meanwhile."""
        await call_once(self._maintenance.Defragment, rpc.DefragmentRequest(), HASH_TIMEOUT_S)

    async def close(self) -> None:
        await self._channel.close()


class Replica(Services):
    """One replica's gate."""

    def __init__(
        self,
        address: str,
        credentials: Credentials,
        seat: str = "",
        admits: Callable[[Holder], bool] | None = None,
    ) -> None:
        """`seat` is its address in the configuration, if it is dialled at another.

        `admits` says who the members are, if we know better than the file beside our certificate.
        """
        seat, is_member = seat or address, admits or SavedSeats(credentials).admits
        files = (credentials.trusted_replicas, credentials.key, credentials.certificate)
        tls = grpc.ssl_channel_credentials(*(path.read_bytes() for path in files))
        name = ("grpc.ssl_target_name_override", replica_name(seat))
        channel = grpc.aio.secure_channel(address, tls, (*_CHANNEL_OPTIONS, name))
        super().__init__(
            SealedChannel(channel, credentials, lambda it: it.has_seat(seat) and is_member(it))
        )
        self.amend = self._channel.unary_unary(f"/{GATE_SERVICE}/Amend")
        self.testify = self._channel.unary_unary(f"/{GATE_SERVICE}/Testify")
        self.syncs = self._channel.unary_unary(f"/{GATE_SERVICE}/Syncs")
        self.time = self._channel.unary_unary(f"/{GATE_SERVICE}/Time")
        self.old_records = self._channel.unary_unary(f"/{GATE_SERVICE}/OldRecords")


class _Tries:
    """Those of one call. Replicas go by their positions."""

    def __init__(self) -> None:
        self.tasks: list[asyncio.Task[None]] = []
        self.first: asyncio.Future[tuple[int, Any]] = asyncio.Future()  # to reply, and its reply
        self.full: set[int] = set()

    async def add(self, index: int, call: Callable[[], Awaitable[Any]], timeout_s: float) -> None:
        """Returns when this try fails, or any succeeds, or after `timeout_s`."""
        self.tasks.append(latest := asyncio.create_task(self._try(index, call)))
        either: list[asyncio.Future[Any]] = [self.first, latest]
        await asyncio.wait(either, timeout=timeout_s, return_when=FIRST_COMPLETED)
        if latest.done():
            latest.result()  # Any other error is our own.

    async def _try(self, index: int, call: Callable[[], Awaitable[Any]]) -> None:
        try:
            reply = await call()
        except Full:
            self.full.add(index)
        except Unavailable:
            pass
        else:
            if not self.first.done():
                self.first.set_result((index, reply))


class Rotation:
    """Stays with one replica for as long as it answers."""

    def __init__(self, replicas: Sequence[Replica], first: int) -> None:
        self._replicas = replicas
        self._current = first

    async def call(
        self, method: Callable[[Replica], Any], request: Any, timeout_s: float = CALL_TIMEOUT_S
    ) -> tuple[Any, bool]:
        """The first reply, and whether there was another try, which may take effect too.

        After `timeout_s` the next replica is tried, in case this one is dead. In case it is only
        slow, its try stays open. It raises `Full` only on the word of a majority.
        """
        patience_s = PATIENCE_S * timeout_s / CALL_TIMEOUT_S
        deadline = asyncio.get_running_loop().time() + patience_s
        tries = _Tries()
        try:
            while not tries.first.done() and asyncio.get_running_loop().time() < deadline:
                index = self._current
                call = partial(call_once, method(self._replicas[index]), request, patience_s)
                await tries.add(index, call, timeout_s)
                if not tries.first.done():
                    if 2 * len(tries.full) > len(self._replicas):
                        raise Full
                    self._move_on_from(index)
                    await asyncio.wait([tries.first], timeout=_RETRY_PAUSE_S)
        finally:
            for each in tries.tasks:
                each.cancel()
        if not tries.first.done():
            raise Unavailable("the ledger has no majority")
        self._current, reply = tries.first.result()
        return reply, len(tries.tasks) > 1

    def _move_on_from(self, index: int) -> None:
        if self._current == index:  # Calls that fail together move on only once.
            self._current = (index + 1) % len(self._replicas)


async def call_once(method: Any, request: Any, timeout_s: float = CALL_TIMEOUT_S) -> Any:
    try:
        return await method(request, timeout=timeout_s, metadata=_NEEDS_LEADER)
    except grpc.aio.AioRpcError as error:
        if error.code() is FULL:
            raise Full from None
        raise Unavailable(f"a ledger replica failed a call: {error.code().name}") from None


def through_log(transactions: Sequence[Any]) -> Any:
    """Nested transactions always go through the log, even if they only read.

    That matters, because etcd 3.4 can answer a plain read from stale state after a pause.
    """
    return rpc.TxnRequest(success=[rpc.RequestOp(request_txn=each) for each in transactions])


def empty_batch() -> Any:
    return through_log([rpc.TxnRequest()])
