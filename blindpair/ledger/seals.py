"""A gate signs each reply, and a caller believes it only from the group that has that seat.

TLS shows only that the office has certified the server, and gRPC does not let a caller see the
certificate. So the reply brings it along, with the group's own signature on its key.
"""

import contextlib
import os
from collections.abc import Awaitable, Callable
from typing import Any

import grpc

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BlindpairError, PeerFault
from blindpair.base.hashing import digest
from blindpair.ledger.credentials import NOBODY, Credentials, Holder, holders, name_of, signer_of
from blindpair.net.member import read_config

_NONCE, _SEAL = "nonce-bin", "seal-bin"  # gRPC's metadata
_NONCE_BYTES = 16
_decode_seal: Decoder[tuple[bytes, bytes]] = Decoder(tuple[bytes, bytes])  # certificate, signature


class Sealer:
    """The gate's side."""

    def __init__(self, credentials: Credentials) -> None:
        self._sign, self._certificate = credentials.signer(), credentials.certificate.read_bytes()

    def handler(
        self,
        path: str,
        answer: Callable[[Any, Any], Awaitable[bytes]],
        parse: Callable[[bytes], Any] = bytes,
    ) -> Any:
        async def sealed(request: tuple[bytes, Any], context: Any) -> bytes:
            reply = await answer(request[1], context)
            (caller,) = context.auth_context()["x509_pem_cert"]
            nonce = dict(context.invocation_metadata()).get(_NONCE, b"")
            signature = self._sign(_exchange(path, name_of(caller), nonce, request[0], reply))
            context.set_trailing_metadata([(_SEAL, encode((self._certificate, signature)))])
            return reply

        return grpc.unary_unary_rpc_method_handler(sealed, lambda sent: (sent, parse(sent)))


class SealedChannel:
    """The caller's side. A gate offers no stream, so only single calls are checked."""

    def __init__(
        self, channel: Any, credentials: Credentials, believes: Callable[[Holder], bool]
    ) -> None:
        self._channel, self._name, self._believes = channel, credentials.name(), believes

    def __getattr__(self, name: str) -> Any:
        return getattr(self._channel, name)

    def unary_unary(
        self,
        path: str,
        request_serializer: Callable[[Any], bytes] = bytes,
        response_deserializer: Callable[[bytes], Any] = bytes,
        **_: object,
    ) -> Any:
        method = self._channel.unary_unary(path)

        async def checked(request: Any, metadata: Any = (), **options: Any) -> Any:
            sent, nonce = request_serializer(request), os.urandom(_NONCE_BYTES)
            reply = await (call := method(sent, metadata=(*metadata, (_NONCE, nonce)), **options))
            trailer = await call.trailing_metadata()
            exchange = _exchange(path, self._name, nonce, sent, reply)
            if not self._believes(_sealer(trailer.get(_SEAL, b""), exchange)):
                raise grpc.aio.AioRpcError(grpc.StatusCode.UNAUTHENTICATED, trailer, trailer)
            return response_deserializer(reply)

        return checked


class SavedSeats:
    """Who has them, by the configuration in a caller's folder, which follows the amendments."""

    def __init__(self, credentials: Credentials) -> None:
        self._file = credentials.config
        self._version_read = (0, 0)
        # An address keeps its last holder, since the file may be ahead of what is in force.
        self._holders: dict[bytes, Holder] = {}
        self._reread()

    def admits(self, holder: Holder) -> bool:
        self._reread()
        return self._holders.get(holder.place) == holder

    def _reread(self) -> None:
        with contextlib.suppress(OSError, BlindpairError):
            status = self._file.stat()
            if (version := (status.st_ino, status.st_mtime_ns)) != self._version_read:
                named = holders(read_config(self._file))
                self._holders |= {each.place: each for each in named if each.role == "ledger"}
                self._version_read = version


def _exchange(path: str, caller: str, nonce: bytes, request: bytes, reply: bytes) -> bytes:
    return digest("ledger reply", path.encode(), caller.encode(), nonce, request, reply)


def _sealer(seal: bytes, exchange: bytes) -> Holder:
    with contextlib.suppress(PeerFault):
        return signer_of(*_decode_seal(seal), exchange)
    return NOBODY
