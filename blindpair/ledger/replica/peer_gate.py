"""The only way in to this replica's Raft, which listens for its peers on a private socket.

etcd would take any certificate of the authority's for a member's, and learns of a new list only by
restarting. So TLS ends here, where the caller must be a replica of the signed configuration.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from functools import partial
from pathlib import Path

from blindpair.ledger.credentials import NOBODY, Credentials, Holder, holder_of
from blindpair.ledger.membership import Membership
from blindpair.ledger.replica.comparison import Standing
from blindpair.ledger.replica.disk import PEER_SOCKETS, Disk
from blindpair.ledger.replica.settings import Settings
from blindpair.net.links import split_address

_HANDSHAKE_S = 5.0
_CHUNK_BYTES = 1 << 18
_HOLD_S = 1.0
_ASKED_ONCE = (b"GET /members", b"GET /version")  # by an etcd that starts, of each member in turn
_LOOK_EVERY_S = 0.2


def caller_of(writer: asyncio.StreamWriter) -> Holder:
    """The handshake has shown that the replicas' authority certified it."""
    tls = writer.get_extra_info("ssl_object")
    return holder_of(tls.getpeercert(binary_form=True)) if tls else NOBODY


@contextlib.asynccontextmanager
async def guarding_peers(
    settings: Settings, membership: Membership, standing: Standing
) -> AsyncIterator[None]:
    """Each peer address has a socket of its own, and etcd listens on only one of them."""
    tls = Credentials(Path(settings.folder)).among_replicas(server=True)
    with contextlib.ExitStack() as stack:
        for address, name in zip(settings.listen.peers, PEER_SOCKETS, strict=True):
            path = stack.enter_context(Disk(settings.folder).short_socket_path(name))
            server = await asyncio.start_server(
                partial(_pass_on, membership, standing, path),
                *split_address(address),
                ssl=tls,
                ssl_handshake_timeout=_HANDSHAKE_S,
                limit=_CHUNK_BYTES,
            )
            stack.callback(server.close)
        yield


async def _pass_on(
    membership: Membership,
    standing: Standing,
    path: str,
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
) -> None:
    """Nobody awaits this task, and Python 3.11 logs a traceback if it ends as cancelled."""
    with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
        caller = caller_of(writer)
        is_admitted = partial(membership.admits, caller)

        def may_enter() -> bool:
            is_wanted = standing.sole_peer is None or standing.sole_peer.encode() == caller.place
            return is_wanted and Path(path).exists()

        if not is_admitted():
            return
        if not may_enter():
            await _hold(reader, may_enter)
            return
        from_etcd, to_etcd = await asyncio.open_unix_connection(path, limit=_CHUNK_BYTES)
        await asyncio.gather(
            _copy(reader, to_etcd, is_admitted), _copy(from_etcd, writer, is_admitted)
        )


async def _hold(reader: asyncio.StreamReader, may_enter: Callable[[], bool]) -> None:
    """Peers dial again at once, and their handshakes would starve us. What they sent meanwhile may
    be an old leader's, so the connection is closed even if it may enter by then."""
    async with asyncio.timeout(_HOLD_S):
        if not (await reader.read(_CHUNK_BYTES)).startswith(_ASKED_ONCE):
            while not may_enter():  # noqa: ASYNC110
                await asyncio.sleep(_LOOK_EVERY_S)


async def _copy(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_admitted: Callable[[], bool]
) -> None:
    """Raft's connections last, so one that was opened before an amendment must end with it."""
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while (data := await reader.read(_CHUNK_BYTES)) and is_admitted():
            if writer.is_closing():
                return
            writer.write(data)
            await writer.drain()
