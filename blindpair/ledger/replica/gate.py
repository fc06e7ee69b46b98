"""The only way in to this replica's etcd, which listens for clients on a private socket.

The gate offers the few calls that Blindpair makes, each to the roles that need it. So there is no
watch, snapshot, lease or page of metrics to tell one role what another is doing.
"""

import contextlib
from collections.abc import AsyncIterator, Callable
from typing import Any, NamedTuple

import grpc
from aetcd import rpc

from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger import rights
from blindpair.ledger.connection import MAX_REQUEST_BYTES, REDIAL_OPTIONS, call_once
from blindpair.ledger.credentials import REPLICA_NAME, Credentials
from blindpair.ledger.replica.etcd import Disk
from blindpair.ledger.replica.settings import Settings
from blindpair.ledger.rights import Rights

_SERVER_OPTIONS = (
    ("grpc.so_reuseport", 0),
    ("grpc.max_receive_message_length", MAX_REQUEST_BYTES),
    ("grpc.http2.min_ping_interval_without_data_ms", 1000),  # Clients ping to find dead links.
)
# Only the replicas' authority signs a replica's name, and only the office chooses a client's.
_RIGHTS_BY_NAME = rights.BY_ROLE | {REPLICA_NAME: rights.EVERYTHING}


class _Call(NamedTuple):
    request: Any  # the type of its message
    is_allowed: Callable[[Rights, Any], bool]


def _may_manage(held: Rights, _: object) -> bool:
    """Even the status is kept from the others, since the database's size follows the load."""
    return held == rights.EVERYTHING


_SERVICES = {
    "etcdserverpb.KV": {
        "Txn": _Call(rpc.TxnRequest, rights.may_transact),
        "Range": _Call(rpc.RangeRequest, rights.may_list),
    },
    "etcdserverpb.Maintenance": {"Status": _Call(rpc.StatusRequest, _may_manage)},
    "etcdserverpb.Cluster": {
        "MemberList": _Call(rpc.MemberListRequest, _may_manage),
        "MemberAdd": _Call(rpc.MemberAddRequest, _may_manage),
        "MemberRemove": _Call(rpc.MemberRemoveRequest, _may_manage),
        "MemberPromote": _Call(rpc.MemberPromoteRequest, _may_manage),
    },
}


@contextlib.asynccontextmanager
async def guarding(settings: Settings) -> AsyncIterator[None]:
    """Serve the replica's client address. Calls fail as unavailable while etcd is stopped."""
    credentials = Credentials(settings.folder)
    identity = credentials.key.read_bytes(), credentials.certificate.read_bytes()
    callers = credentials.trusted_callers.read_bytes()
    tls = grpc.ssl_server_credentials([identity], callers, require_client_auth=True)
    with Disk(settings.folder).short_socket_path() as path:
        async with grpc.aio.insecure_channel(f"unix:{path}", REDIAL_OPTIONS) as etcd:
            server = grpc.aio.server(options=_SERVER_OPTIONS)
            for service, calls in _SERVICES.items():
                handlers = {
                    name: _handler(etcd.unary_unary(f"/{service}/{name}"), call)
                    for name, call in calls.items()
                }
                server.add_generic_rpc_handlers(
                    [grpc.method_handlers_generic_handler(service, handlers)]
                )
            server.add_secure_port(settings.listen.client, tls)
            await server.start()
            try:
                yield
            finally:
                await server.stop(None)


def _handler(upstream: Any, call: _Call) -> Any:
    async def handle(request: Any, context: Any) -> Any:
        # etcd is sent what we checked, encoded afresh: it might read the caller's bytes otherwise.
        request.DiscardUnknownFields()
        (name,) = context.auth_context()["x509_common_name"]
        held, is_allowed = _RIGHTS_BY_NAME.get(name.decode()), False
        with contextlib.suppress(PeerFault):
            is_allowed = held is not None and call.is_allowed(held, request)
        if not is_allowed:
            await context.abort(grpc.StatusCode.PERMISSION_DENIED)
        try:
            return await call_once(upstream, request.SerializeToString())
        except Unavailable:
            await context.abort(grpc.StatusCode.UNAVAILABLE)

    return grpc.unary_unary_rpc_method_handler(handle, call.request.FromString)
