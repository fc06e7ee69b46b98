"""A front in a process of its own. The desk starts it, and it ends when their pipe does."""

import contextlib
import gc
import signal
import socket
import sys

import msgspec
import uvloop

from blindpair.base.errors import Unavailable
from blindpair.gateway.front import slips
from blindpair.gateway.front.pipe import Pipe
from blindpair.gateway.front.server import Front
from blindpair.net import http
from blindpair.net.bursts import work_in_bursts
from blindpair.net.folder import Folder, read_file
from blindpair.net.links import Links
from blindpair.net.logs import log_bug
from blindpair.net.member import background
from blindpair.protocol.charter import decode_charter
from blindpair.protocol.ohttp import GatewayKey

GATHER_S = 0.02  # It divides a beat's period, so that a client's beats are all held up alike.
_OBJECTS_PER_COLLECTION = 20_000


class Kit(msgspec.Struct, frozen=True):
    """The paths in the gateway's settings, and the descriptors of two listening sockets."""

    dir: str
    charter: str
    tls: str
    beats: int
    links: int


def main() -> None:
    """The last argument is a `Kit`, in JSON. Standard input is the pipe."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches us too, but is for the desk.
    try:
        with contextlib.suppress(Unavailable):
            uvloop.run(_serve(msgspec.json.decode(sys.argv[-1], type=Kit)))
    except Exception as error:
        log_bug(error)  # A traceback would print the message, which may quote a secret.
        sys.exit(1)


def collect_seldom() -> None:
    """A full collection stops a busy desk for as long as a reply can wait, and finds little."""
    gc.freeze()
    gc.set_threshold(_OBJECTS_PER_COLLECTION)


async def _serve(kit: Kit) -> None:
    folder, rules = Folder(kit.dir), decode_charter(read_file(kit.charter)).rules
    signer, key = folder.signer(), GatewayKey(folder.secret("ohttp"))
    end = socket.socket(fileno=sys.stdin.fileno()).dup()  # the loop will close no standard stream
    pipe = await Pipe.over(end, slips.decode_for_front, GATHER_S)
    front = Front(rules, signer.public, key, pipe.post)
    collect_seldom()
    async with (
        Links(signer).serve(socket.socket(fileno=kit.links), front.serve_volunteer),
        http.serve_on(socket.socket(fileno=kit.beats), front.routes(), http.server_tls(kit.tls)),
        background(front.keep_pulsing(), work_in_bursts()),
    ):
        while True:
            _, batch = await pipe.receive()
            for slip in batch:
                front.obey(slip)
