"""What a launcher checks before it runs a page. docs/protocol/federation.md has the rules.

Saved launchers cannot be updated, so these formats may gain fields but must never change. For that
reason the proof is JSON. Of the configuration in the page they read only `page`, and each group's
`relay_url`, so those must keep their places, and `render_page` must stay as it is.
"""

from collections.abc import Iterable
from functools import lru_cache
from typing import Annotated
from urllib.parse import urlsplit

import msgspec

from blindpair.base.codec import Count, Message, encode
from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer, is_signed
from blindpair.protocol.amendments import SignedRoot, lineage
from blindpair.protocol.config import Config

PROOF_PATH = "/proof.json"
LAUNCHER_PREFIX = "/l/"  # and the start of its hash: short, since a bookmark must fit a QR code
PAGE_MAX_BYTES = 8 * 2**20
_PURPOSE = "launcher endorsement"
_LOOPBACK = "127.0.0.1"
# Each with the text around it, by which a launcher finds what was filled in.
_BLANKS = (
    (b'<meta name="federation" content="', b"{{federation}}", b'">'),
    (b"connect-src ", b"{{reach}}", b";"),
)

Hex = Annotated[str, msgspec.Meta(pattern=r"\A([0-9a-f]{2}){32,64}\Z")]


class Federation(Message):
    """All that the page knows before its first roster."""

    config: bytes
    root: bytes  # the hash of that configuration's root, from which the page follows the chain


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


def render_page(template: bytes, config: Config) -> bytes:
    """Registries and mirrors each make the page for themselves, so it is the same everywhere."""
    federation = Federation(config.stored, lineage(config)[-1])
    reach = " ".join(sorted(set(map(_reach, config.relays))))
    page = template.replace(b"{{federation}}", encode(federation).hex().encode())
    return page.replace(b"{{reach}}", reach.encode())


def check_template(template: bytes) -> None:
    """Raises `BadInput` unless a launcher could get the template back from the page."""
    for before, blank, after in _BLANKS:
        whole = before + blank + after
        if any(template.count(each) != 1 for each in (before, blank, whole)):
            raise BadInput(f"no launcher would run that page: it needs `{whole.decode()}`, once")


def endorse(signer: Signer, root_hash: bytes, page_hash: bytes, expires_at_s: int) -> Endorsement:
    """It counts only under that root, so a mirror gains nothing by hiding the latest amendment."""
    signature = signer.sign(_PURPOSE, _statement(root_hash, page_hash, expires_at_s))
    return Endorsement(signer.public.hex(), page_hash.hex(), expires_at_s, signature.hex())


def is_endorsed(
    config: Config, page_hash: bytes, endorsements: Iterable[Endorsement], now_s: float
) -> bool:
    """Whether a launcher would run the page, given the chain of `config`."""
    root_hash = lineage(config)[-1]
    signers = {
        bytes.fromhex(each.key)
        for each in endorsements
        if each.page == page_hash.hex() and now_s < each.expires_at_s and _holds(each, root_hash)
    }
    return sum(registry.key in signers for registry in config.registries) >= config.majority


@lru_cache(maxsize=1024)
def _holds(endorsement: Endorsement, root_hash: bytes) -> bool:
    key, page_hash = bytes.fromhex(endorsement.key), bytes.fromhex(endorsement.page)
    statement = _statement(root_hash, page_hash, endorsement.expires_at_s)
    return is_signed(key, bytes.fromhex(endorsement.signature), _PURPOSE, statement)


def _statement(root_hash: bytes, page_hash: bytes, expires_at_s: int) -> bytes:
    return f"{root_hash.hex()} {page_hash.hex()} {expires_at_s}".encode()


def _reach(relay: str) -> str:
    """Where the page may connect. Relays come and go with the roster, so none can be named."""
    url = urlsplit(relay)
    return f"{url.scheme}://{_LOOPBACK}:*" if url.hostname == _LOOPBACK else f"{url.scheme}:"
