"""The only way in to this replica's etcd, which listens for clients on a private socket.

The gate offers the few calls that Blindpair makes, each to the roles that need it. So there is no
watch, snapshot, lease or page of metrics to tell one role what another is doing.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from functools import partial
from typing import Any, NamedTuple

import grpc
from aetcd import rpc

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, BlindpairError, PeerFault, Unavailable
from blindpair.ledger import layout, rights
from blindpair.ledger.calls import Part, Proof
from blindpair.ledger.connection import (
    CALL_TIMEOUT_S,
    FULL,
    GATE_SERVICE,
    HASH_TIMEOUT_S,
    MAX_REQUEST_BYTES,
    PATIENCE_S,
    Full,
    Replica,
    Services,
    call_once,
    empty_batch,
)
from blindpair.ledger.credentials import Credentials, Holder, holder_of, name_of
from blindpair.ledger.membership import Membership, decode_proof
from blindpair.ledger.payroll import Payroll
from blindpair.ledger.replica.clock import Clock, tell_time
from blindpair.ledger.replica.comparison import Standing
from blindpair.ledger.replica.disk import Disk
from blindpair.ledger.replica.etcd import quota_bytes
from blindpair.ledger.replica.hindsight import old_records_of
from blindpair.ledger.replica.pace import syncs_of
from blindpair.ledger.replica.proposer import Proposer
from blindpair.ledger.replica.settings import Settings
from blindpair.ledger.replica.witness import WALK_TIMEOUT_S, Witnesses, decode_question
from blindpair.ledger.rights import Caller
from blindpair.ledger.room import needs_room
from blindpair.ledger.seals import Sealer
from blindpair.ledger.shapes import TokenKeys, check_batch, check_range, vet
from blindpair.ledger.shares import Shares
from blindpair.ledger.store import payload, span_of
from blindpair.net.logs import Event, log
from blindpair.net.member import background
from blindpair.protocol.roster import decode_signed_roster

_SERVER_OPTIONS = (
    ("grpc.so_reuseport", 0),
    ("grpc.max_receive_message_length", MAX_REQUEST_BYTES),
    ("grpc.http2.min_ping_interval_without_data_ms", 1000),  # Clients ping to find dead links.
)
_LOOK_EVERY_S = 0.5
_NUDGE = b"\xfe"  # No call may name a key that is not ASCII.
_LOG_EVERY_S = 60.0  # for each caller that is refused


class _Call(NamedTuple):
    request: Any  # the type of its message
    check: Callable[[Caller, Any], list[Part] | None]  # raises `PeerFault`
    timeout_s: float = CALL_TIMEOUT_S


class CallRefused(Event):
    role: str
    group: str
    reason: str


def _touches_data(request: Any) -> bool:
    return isinstance(request, rpc.RangeRequest | rpc.TxnRequest) and request != empty_batch()


_SERVICES = {
    "etcdserverpb.KV": {
        "Txn": _Call(rpc.TxnRequest, check_batch, PATIENCE_S),
        "Range": _Call(rpc.RangeRequest, check_range, WALK_TIMEOUT_S),
    },
    "etcdserverpb.Maintenance": {
        "Status": _Call(rpc.StatusRequest, rights.check_upkeep),
        "HashKV": _Call(rpc.HashKVRequest, rights.check_upkeep, HASH_TIMEOUT_S),
    },
    "etcdserverpb.Cluster": {
        "MemberList": _Call(rpc.MemberListRequest, rights.check_upkeep),
        "MemberAdd": _Call(rpc.MemberAddRequest, rights.check_reseating),
        "MemberRemove": _Call(rpc.MemberRemoveRequest, rights.check_reseating),
        "MemberPromote": _Call(rpc.MemberPromoteRequest, rights.check_reseating),
    },
}


@contextlib.asynccontextmanager
async def guarding(
    settings: Settings,
    etcd: Any,
    membership: Membership,
    standing: Standing,
    others: Callable[[], Sequence[Replica]],
    payroll: Payroll,
) -> AsyncIterator[None]:
    """Serve the replica's client address, from the channel `etcd`. Calls fail while it is stopped.

    So do those that read or write, until its database is known to be sound, or for want of
    witnesses among the `others`.
    """
    credentials = Credentials(settings.folder)
    identity = credentials.key.read_bytes(), credentials.certificate.read_bytes()
    callers = credentials.trusted_callers.read_bytes()
    tls = grpc.ssl_server_credentials([identity], callers, require_client_auth=True)
    shares = Shares(quota_bytes(), len(settings.replicas))
    witnesses = Witnesses(etcd, others, standing.doubt)
    gate = _Gate(etcd, membership, shares, standing, witnesses, payroll, Clock(others))
    server = grpc.aio.server(options=_SERVER_OPTIONS)
    server.add_generic_rpc_handlers(gate.handlers(Sealer(credentials), Disk(settings.folder)))
    try:
        server.add_secure_port(settings.listen.client, tls)
    except RuntimeError:  # gRPC gives no cause.
        raise BadInput(f"cannot listen on {settings.listen.client}") from None
    await server.start()
    try:
        async with background(gate.keep_current(), gate.proposer.keep_padding()):
            yield
    finally:
        await server.stop(None)
        witnesses.close()


@contextlib.contextmanager
def _only_while(is_sound: Callable[[], bool]) -> Iterator[None]:
    """Afterwards too, since the leader's database can take the place of ours during a call."""
    if not is_sound():
        raise Unavailable("no majority has matched our database")
    yield
    if not is_sound():
        raise Unavailable("our database is no longer the one that was matched")


class _Gate:
    def __init__(
        self,
        etcd: Any,
        membership: Membership,
        shares: Shares,
        standing: Standing,
        witnesses: Witnesses,
        payroll: Payroll,
        clock: Clock,
    ) -> None:
        self._clock = clock
        self._etcd, self._membership, self._payroll = etcd, membership, payroll
        self._standing, self._witnesses = standing, witnesses
        propose = partial(call_once, etcd.unary_unary("/etcdserverpb.KV/Txn"))
        self.proposer = Proposer(propose, shares, time.monotonic)
        self._token_keys = TokenKeys(self._look, lambda: membership.latest)
        self._knows_members = self._is_full = False
        self._quiet_until_s: dict[Holder, float] = {}

    def handlers(self, sealer: Sealer, disk: Disk) -> list[Any]:
        def handler(path: str, call: _Call) -> Any:
            answer = partial(self._pass_on, self._etcd.unary_unary(path), call)
            return sealer.handler(path, answer, call.request.FromString)

        services = {
            service: {name: handler(f"/{service}/{name}", call) for name, call in calls.items()}
            for service, calls in _SERVICES.items()
        }
        own: dict[str, Callable[[bytes, Any], Awaitable[bytes]]] = {
            "Amend": self._amend,
            "Testify": partial(self._tell_replica, self._testify),
            "Syncs": partial(self._tell_replica, partial(syncs_of, disk)),
            "Time": partial(self._tell_replica, tell_time),
            "OldRecords": partial(self._tell_replica, partial(old_records_of, disk)),
        }
        services[GATE_SERVICE] = {
            name: sealer.handler(f"/{GATE_SERVICE}/{name}", answer) for name, answer in own.items()
        }
        return [grpc.method_handlers_generic_handler(*each) for each in services.items()]

    async def keep_current(self) -> None:
        own = Services(self._etcd)
        while True:
            self._membership.reread()
            with contextlib.suppress(Unavailable):
                self._is_full = (await own.status()).dbSizeInUse >= quota_bytes()
                if self._is_full:  # Only a later write frees the pages of what has been deleted.
                    await call_once(own.keys.Put, rpc.PutRequest(key=_NUDGE))
            await asyncio.sleep(_LOOK_EVERY_S)

    async def _learn_members(self) -> None:
        """Our folder may be an old copy, which names members who have left. The registries keep a
        roster of the latest amendment in the ledger, and a proof speaks for itself."""
        is_sound = self._standing.is_open
        await call_once(rpc.KVStub(self._etcd).Txn, empty_batch())  # Then our copy is current.
        first, end = span_of(layout.HANDOVERS)
        while found := await self._look(rpc.RangeRequest(key=first, range_end=end, limit=1)):
            first = found[0].key + b"\0"
            with contextlib.suppress(BlindpairError):
                signed = decode_signed_roster(payload(found[0].value))
                if signed.chain:
                    self._membership.take(Proof(signed.chain, signed.certificate))
        self._knows_members |= is_sound

    async def _look(self, request: Any) -> Any:
        request.serializable = True
        return (await call_once(rpc.KVStub(self._etcd).Range, request)).kvs

    async def _caller(self, holder: Holder, name: str) -> Caller:
        """Nobody can delete a statement, and without one there is no roster to ask by."""
        if holder.role != "office":
            return Caller(holder, name)
        first, end = span_of(layout.STATEMENTS)
        request = rpc.RangeRequest(key=first, range_end=end, limit=1, keys_only=True)
        with contextlib.suppress(Unavailable):
            return Caller(holder, name, is_ledger_new=not await self._look(request))
        return Caller(holder, name)

    async def _amend(self, request: bytes, context: Any) -> bytes:
        """Any holder of a certificate may call it: a proof speaks for itself."""
        try:
            if proof := decode_proof(request):
                self._membership.take(proof)
        except BlindpairError:
            await context.abort(grpc.StatusCode.PERMISSION_DENIED)
        return encode(self._membership.versions)

    async def _testify(self, request: bytes) -> bytes:
        with _only_while(lambda: self._standing.is_open):
            return await self._witnesses.testify(decode_question(request))

    async def _tell_replica(
        self, answer: Callable[[bytes], Awaitable[bytes]], request: bytes, context: Any
    ) -> Any:
        """Only a replica may ask: a witness's answer would confirm a guess about any key."""
        (certificate,) = context.auth_context()["x509_pem_cert"]
        holder = holder_of(certificate)
        try:
            if holder.role != "ledger" or not self._membership.admits(holder):
                raise PeerFault("only a replica may call a witness")
            return await answer(request)
        except PeerFault as fault:
            self._note_refusal(holder, str(fault))
            await context.abort(grpc.StatusCode.PERMISSION_DENIED)
        except Unavailable:
            await context.abort(grpc.StatusCode.UNAVAILABLE)

    async def _pass_on(self, upstream: Any, call: _Call, request: Any, context: Any) -> Any:
        # etcd is sent what we checked, encoded afresh: it might read the caller's bytes otherwise.
        request.DiscardUnknownFields()
        (certificate,) = context.auth_context()["x509_pem_cert"]
        holder = holder_of(certificate)
        if holder.role != "ledger" and not self._knows_members:  # Replicas make the majority.
            try:
                await self._learn_members()
            except Unavailable:
                await context.abort(grpc.StatusCode.UNAVAILABLE)
        try:
            if not self._membership.admits(holder):
                raise PeerFault("the configuration does not give its group that role")
            caller = await self._caller(holder, name_of(certificate))
            parts = call.check(caller, request) or ()
            if self._is_full and any(map(needs_room, parts)):
                self._note_refusal(holder, str(Full()))
                await context.abort(FULL)
            if parts:
                now_s = await self._clock.now_s() if holder.role == "gateway" else time.time()
                for complaint in await vet(request, parts, self._token_keys, now_s):
                    self._note_refusal(holder, complaint)
                await self._payroll.open_for(parts)
            send: Any = partial(call_once, upstream)
            if isinstance(request, rpc.TxnRequest) and request.success:  # so it enters the log
                send = partial(self.proposer.submit, caller.name, parts)
                await self._spare_the_log(holder)
            timeout_s = min(call.timeout_s, context.time_remaining() or call.timeout_s)
            return await self._answer(send, request, timeout_s)
        except PeerFault as fault:
            self._note_refusal(holder, str(fault))
            await context.abort(grpc.StatusCode.PERMISSION_DENIED)
        except Unavailable:
            await context.abort(grpc.StatusCode.UNAVAILABLE)

    async def _spare_the_log(self, holder: Holder) -> None:
        """Even an empty batch may have to wait for witnesses. A replica's bring them back."""
        is_stuck = self._witnesses.has_unconfirmed_write or not self._standing.is_open
        if is_stuck and holder.role != "ledger":
            await self._witnesses.muster()

    async def _answer(self, upstream: Any, request: Any, timeout_s: float) -> bytes:
        needs_data = _touches_data(request)

        def may_answer() -> bool:
            if isinstance(request, rpc.HashKVRequest):
                return self._standing.counts
            return self._standing.is_open or not needs_data

        async def send(message: Any) -> bytes:
            with _only_while(may_answer):
                return bytes(await upstream(message.SerializeToString(), timeout_s))

        # A count only plans a reading, and may take longer than a witness waits.
        if not needs_data or getattr(request, "count_only", False):
            return await send(request)
        if isinstance(request, rpc.RangeRequest):
            return await self._witnesses.confirm_listing(request, send, timeout_s)
        return await self._witnesses.confirm_batch(request, send, timeout_s)

    def _note_refusal(self, holder: Holder, reason: str) -> None:
        if time.monotonic() >= self._quiet_until_s.get(holder, 0):
            self._quiet_until_s[holder] = time.monotonic() + _LOG_EVERY_S
            log(CallRefused(holder.role, holder.group, reason))
