"""Mirrors that serve whatever a test gives them, and proofs made on paper."""

import contextlib
import hashlib
import json
import time
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import Any

import msgspec

from blindpair.base.signing import Signer
from blindpair.net.http import Reply, Request, Route, serve
from blindpair.protocol import launching
from blindpair.protocol.amendments import Quorum, SignedRoot, root_hash
from blindpair.protocol.launching import Endorsement, Proof


@contextlib.asynccontextmanager
async def mirror_of(page: bytes, proof: Proof | bytes) -> AsyncIterator[str]:
    """Yields its URL."""
    encoded = proof if isinstance(proof, bytes) else msgspec.json.encode(proof)

    async def reply(request: Request) -> Reply:
        return Reply(page if request.path == "/" else encoded, "text/html; charset=utf-8")

    routes = [Route("GET", path, reply) for path in ("/", launching.PROOF_PATH)]
    async with serve("127.0.0.1", 0, routes) as port:
        yield f"http://127.0.0.1:{port}"


def endorsements(
    page: bytes, root: SignedRoot, registries: Iterable[Signer], life_s: int = 900
) -> tuple[Endorsement, ...]:
    page_hash, expires_at_s = hashlib.sha256(page).digest(), int(time.time()) + life_s
    return tuple(
        launching.endorse(each, root_hash(root.text), page_hash, expires_at_s)
        for each in registries
    )


def quorum(signers: Sequence[Signer]) -> Quorum:
    return Quorum(tuple(each.public.hex() for each in signers), len(signers) // 2 + 1)


def amend(root: SignedRoot, signers: Iterable[Signer], **changes: Any) -> SignedRoot:
    """The next root, as blindpair/protocol/amendments.py has it. `changes` may add fields."""
    fields = json.loads(root.text) | {"previous": root_hash(root.text).hex()} | changes
    text = msgspec.json.encode(fields).decode()
    signed = root_hash(text).hex().encode()
    return SignedRoot(
        text, {each.public.hex(): each.sign("launcher root", signed).hex() for each in signers}
    )
