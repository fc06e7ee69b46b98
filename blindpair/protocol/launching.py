"""What a launcher checks before it runs a page. docs/protocol/federation.md has the rules.

Saved launchers cannot be updated, so these formats may gain fields but must never change. For that
reason they are JSON, and say nothing of the configuration's or the roster's layout.
"""

import hashlib
from collections import Counter
from collections.abc import Iterable
from typing import Annotated

import msgspec

from blindpair.base.codec import Count
from blindpair.base.signing import Signer
from blindpair.protocol.config import Config

PROOF_PATH = "/proof.json"
PAGE_MAX_BYTES = 8 * 2**20

Hex = Annotated[str, msgspec.Meta(pattern=r"\A([0-9a-f]{2}){32,64}\Z")]


class Quorum(msgspec.Struct, frozen=True):
    keys: tuple[str, ...]
    threshold: int


class Root(msgspec.Struct, frozen=True):
    """Who may endorse a page, and who may change that. The first root is the genesis."""

    previous: str | None  # the hash of the root that this one amends
    config: str = msgspec.field(name="charter")  # its digest, which a launcher does not read
    groups: Quorum  # they sign the next root
    registries: Quorum  # they endorse pages
    expires_at_s: int | None = None  # Unix time


class SignedRoot(msgspec.Struct, frozen=True):
    text: str  # a `Root` as JSON, so that a reader hashes exactly what was signed
    signatures: dict[str, str]  # by key; the genesis needs none


class Endorsement(msgspec.Struct, frozen=True):
    """One registry's word that a page may be run until a certain time."""

    key: Hex
    page: Hex  # its SHA-256
    expires_at_s: Count  # Unix time
    signature: Hex


class Proof(msgspec.Struct, frozen=True):
    """What a mirror serves beside the page."""

    roots: tuple[SignedRoot, ...]  # from the genesis onwards
    endorsements: tuple[Endorsement, ...]


def genesis(config: Config) -> str:
    """The first root's text. It never expires, because nothing can yet issue its successor."""
    groups = tuple(group.key.hex() for group in config.groups)
    registries = tuple(registry.key.hex() for registry in config.registries)
    root = Root(
        previous=None,
        config=config.digest().hex(),
        groups=Quorum(groups, len(groups) // 2 + 1),
        registries=Quorum(registries, config.majority),
    )
    return msgspec.json.encode(root).decode()


def root_hash(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()


def endorse(signer: Signer, root: str, page_hash: bytes, expires_at_s: int) -> Endorsement:
    """It counts only under `root`, so a mirror gains nothing by hiding the latest amendment."""
    statement = f"{root_hash(root)} {page_hash.hex()} {expires_at_s}"
    signature = signer.sign("launcher endorsement", statement.encode())
    return Endorsement(signer.public.hex(), page_hash.hex(), expires_at_s, signature.hex())


def endorsed_pages(
    by_registry: Iterable[Iterable[Endorsement]], majority: int, now_s: float
) -> list[bytes]:
    """The hashes that a majority vouch for now. Signatures are left for the launcher to check."""
    votes: Counter[str] = Counter()
    for endorsements in by_registry:
        votes.update({each.page for each in endorsements if now_s < each.expires_at_s})
    return [bytes.fromhex(page) for page, count in votes.items() if count >= majority]
