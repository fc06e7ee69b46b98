"""Where a node's code meets the operating system, and what takes its place in a simulation.

This makes every key and nonce of the process predictable, for good. Only a worker's forked child
calls it, and that child opens no socket and exits when its schedule is over.
"""

import os
import random
import time
from functools import partial
from typing import Any
from unittest import mock

from blindpair.base.signing import Signer
from blindpair.net import clock, links
from blindpair.net.calls import Caller
from blindpair_lab.simulation.ledger import Ledger, Line
from blindpair_lab.simulation.loops import Scheduler
from blindpair_lab.simulation.wires import Wires

ORIGIN_UNIX_S = 1_800_000_000.0


def substitute(target: object, **replacements: Any) -> None:
    """Fails if `target` no longer has one of these names."""
    mock.patch.multiple(target, **replacements).start()


def replace_chance(seed: int) -> None:
    """OpenSSL and libsodium still draw their own ephemeral keys, on which nothing branches."""
    random.seed(f"jitter {seed}")
    entropy = random.Random(f"entropy {seed}").randbytes
    substitute(os, urandom=entropy)
    substitute(random, _urandom=entropy)


def replace_clock(scheduler: Scheduler) -> None:
    substitute(
        time,
        monotonic=lambda: scheduler.now_s,
        time=lambda: ORIGIN_UNIX_S + scheduler.now_s,
        thread_time=lambda: 0.0,
    )
    substitute(clock, now_s=lambda: scheduler.now_s)


def replace_network(wires: Wires, ledger: Ledger) -> None:
    _replace_links(wires)
    _replace_http(wires)
    substitute("blindpair.ledger.store", Quorum=partial(Line, ledger))
    substitute("blindpair.ledger.books.members", signer=ledger.signer)


def _replace_links(wires: Wires) -> None:
    def create(self: Any, signer: Signer) -> None:
        self.key, self.signer = signer.public, signer

    def dial(
        self: Any,
        address: str,
        key: bytes,
        timeout_s: float = links.HANDSHAKE_TIMEOUT_S,
        **_: object,
    ) -> Any:
        return wires.dial(self.key, address, key, timeout_s)

    def serve(self: Any, _: str, handle: links.Handler, *__: object) -> Any:
        return wires.serve_links(self.key, handle)

    substitute(links.Links, __init__=create, dial=dial, serve=serve)


def _replace_http(wires: Wires) -> None:
    def serve(_host: str, _port: int, routes: Any, *_: object) -> Any:
        return wires.serve_http(routes)

    def call(
        _: Any, method: str, url: str, headers: Any, body: Any, timeout_s: float, *__: int
    ) -> Any:
        return wires.fetch(method, url, headers.get("Authorization", ""), body or b"", timeout_s)

    async def close(*_: object) -> None:
        pass

    for module in ("net.http", "relay.node", "issuer.node"):
        substitute(f"blindpair.{module}", serve=serve)
    substitute(Caller, __aexit__=close, _call=call)
