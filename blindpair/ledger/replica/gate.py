"""The only way in to this replica's etcd, which listens for clients on a private socket.

The gate offers the few calls that Blindpair makes, each to the roles that need it. So there is no
watch, snapshot, lease or page of metrics to tell one role what another is doing.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import grpc
from aetcd import rpc

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, PeerFault, Unavailable
from blindpair.ledger import rights
from blindpair.ledger.connection import (
    CALL_TIMEOUT_S,
    GATE_SERVICE,
    HASH_TIMEOUT_S,
    MAX_REQUEST_BYTES,
    REDIAL_OPTIONS,
    Replica,
    call_once,
    empty_batch,
)
from blindpair.ledger.credentials import Credentials, Holder, holder_of, name_of
from blindpair.ledger.membership import Membership, decode_proof
from blindpair.ledger.replica.comparison import Standing
from blindpair.ledger.replica.etcd import Disk, quota_bytes
from blindpair.ledger.replica.peer_gate import guarding_peers
from blindpair.ledger.replica.settings import Settings
from blindpair.ledger.replica.witness import Witnesses, decode_question
from blindpair.ledger.rights import Caller
from blindpair.net.logs import Event, log
from blindpair.net.member import background

_SERVER_OPTIONS = (
    ("grpc.so_reuseport", 0),
    ("grpc.max_receive_message_length", MAX_REQUEST_BYTES),
    ("grpc.http2.min_ping_interval_without_data_ms", 1000),  # Clients ping to find dead links.
)
_LOOK_EVERY_S = 0.25
_LOG_EVERY_S = 60.0  # for each caller that is refused


class _Call(NamedTuple):
    request: Any  # the type of its message
    check: Callable[[Caller, Any, float], None]  # raises `PeerFault`
    timeout_s: float = CALL_TIMEOUT_S


class CallRefused(Event):
    role: str
    group: str
    reason: str


def _touches_data(request: Any) -> bool:
    return isinstance(request, rpc.RangeRequest | rpc.TxnRequest) and request != empty_batch()


_SERVICES = {
    "etcdserverpb.KV": {
        "Txn": _Call(rpc.TxnRequest, rights.check_batch),
        "Range": _Call(rpc.RangeRequest, rights.check_listing),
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
    settings: Settings, standing: Standing, others: Callable[[], Sequence[Replica]]
) -> AsyncIterator[Membership]:
    """Serve the replica's client and peer addresses. Calls fail while etcd is stopped.

    So do those that read or write, until its database is known to be sound, or for want of a
    witness among the `others`.
    """
    credentials, membership = Credentials(settings.folder), Membership(Path(settings.folder))
    identity = credentials.key.read_bytes(), credentials.certificate.read_bytes()
    callers = credentials.trusted_callers.read_bytes()
    tls = grpc.ssl_server_credentials([identity], callers, require_client_auth=True)
    with Disk(settings.folder).short_socket_path() as path:
        async with grpc.aio.insecure_channel(f"unix:{path}", REDIAL_OPTIONS) as etcd:
            witnesses = Witnesses(etcd, others, standing.outvote)
            gate = _Gate(etcd, membership, standing, witnesses)
            server = grpc.aio.server(options=_SERVER_OPTIONS)
            server.add_generic_rpc_handlers(gate.handlers())
            server.add_secure_port(settings.listen.client, tls)
            await server.start()
            try:
                async with guarding_peers(settings, membership), background(gate.keep_current()):
                    yield membership
            finally:
                await server.stop(None)
                witnesses.close()


class _Gate:
    def __init__(
        self, etcd: Any, membership: Membership, standing: Standing, witnesses: Witnesses
    ) -> None:
        self._etcd, self._membership = etcd, membership
        self._standing, self._witnesses = standing, witnesses
        self._fullness = 0.0
        self._quiet_until_s: dict[Holder, float] = {}

    def handlers(self) -> list[Any]:
        services = {
            service: {
                name: grpc.unary_unary_rpc_method_handler(
                    partial(self._pass_on, self._etcd.unary_unary(f"/{service}/{name}"), call),
                    call.request.FromString,
                )
                for name, call in calls.items()
            }
            for service, calls in _SERVICES.items()
        }
        services[GATE_SERVICE] = {
            "Amend": grpc.unary_unary_rpc_method_handler(self._amend),
            "Testify": grpc.unary_unary_rpc_method_handler(self._testify),
        }
        return [grpc.method_handlers_generic_handler(*each) for each in services.items()]

    async def keep_current(self) -> None:
        status = rpc.MaintenanceStub(self._etcd).Status
        while True:
            self._membership.reread()
            with contextlib.suppress(Unavailable):
                reply = await call_once(status, rpc.StatusRequest())
                self._fullness = reply.dbSizeInUse / quota_bytes()
            await asyncio.sleep(_LOOK_EVERY_S)

    async def _amend(self, request: bytes, context: Any) -> bytes:
        """Any holder of a certificate may call it: a proof speaks for itself."""
        try:
            if proof := decode_proof(request):
                self._membership.take(proof)
        except BlindpairError:
            await context.abort(grpc.StatusCode.PERMISSION_DENIED)
        return encode(self._membership.versions)

    async def _testify(self, request: bytes, context: Any) -> Any:
        """Only a replica may ask: the answer would confirm a guess about any key."""
        (certificate,) = context.auth_context()["x509_pem_cert"]
        holder = holder_of(certificate)
        try:
            if holder.role != "ledger" or not self._membership.admits(holder):
                raise PeerFault("only a replica may call a witness")
            with self._while_sound(needs_data=True):
                return await self._witnesses.testify(decode_question(request))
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
        try:
            if not self._membership.admits(holder):
                raise PeerFault("the configuration does not give its group that role")
            call.check(Caller(holder, name_of(certificate)), request, self._fullness)
        except PeerFault as fault:
            self._note_refusal(holder, str(fault))
            await context.abort(grpc.StatusCode.PERMISSION_DENIED)
        try:
            return await self._answer(upstream, request, call.timeout_s)
        except Unavailable:
            await context.abort(grpc.StatusCode.UNAVAILABLE)

    async def _answer(self, upstream: Any, request: Any, timeout_s: float) -> bytes:
        needs_data = _touches_data(request)

        async def send(message: Any) -> bytes:
            with self._while_sound(needs_data=needs_data):
                return bytes(await call_once(upstream, message.SerializeToString(), timeout_s))

        if not needs_data:
            return await send(request)
        if isinstance(request, rpc.RangeRequest):
            return await self._witnesses.confirm_listing(request, send)
        return await self._witnesses.confirm_batch(request, send)

    @contextlib.contextmanager
    def _while_sound(self, *, needs_data: bool) -> Iterator[None]:
        if needs_data and not self._standing.is_open:
            raise Unavailable("no other replica has matched our database")
        yield
        if self._standing.is_replaced:  # Last, since that can happen during the call.
            raise Unavailable("our database is the leader's")

    def _note_refusal(self, holder: Holder, reason: str) -> None:
        if time.monotonic() >= self._quiet_until_s.get(holder, 0):
            self._quiet_until_s[holder] = time.monotonic() + _LOG_EVERY_S
            log(CallRefused(holder.role, holder.group, reason))
