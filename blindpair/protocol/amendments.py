"""How a configuration changes: by amendments that the groups sign, chained from the genesis.

This is The Update Framework's root rotation. Each configuration has a small *root*, which names
it, the root before it, and who may sign. A root counts once a threshold of the groups in the root
before it, and a threshold of its own, have signed it.

Saved launchers and old releases read these roots too, and neither can read a later release's
configuration. So a root is JSON, and it may gain fields but must never otherwise change.
"""

import contextlib
import hashlib
from collections.abc import Mapping
from functools import lru_cache
from itertools import pairwise

import msgspec

from blindpair.base.codec import Decoder, Message
from blindpair.base.errors import BadInput, Outdated, PeerFault
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.protocol.config import PROTOCOLS, Config, require_followable, require_protocol

_PURPOSE = "launcher root"


class Quorum(msgspec.Struct, frozen=True):
    keys: tuple[str, ...]
    threshold: int


class Root(msgspec.Struct, frozen=True, omit_defaults=True):
    previous: str | None  # the hash of the root that this one amends
    config: str  # its digest
    groups: Quorum  # they sign the next root
    registries: Quorum  # they endorse pages, unless there are `endorsers`
    expires_at_s: int  # Unix time
    protocol: int
    release: str  # one that speaks that protocol, for whoever must be told what to install
    endorsers: Quorum | None = None  # the registries, where no launcher before 0.7.0 finds them


class SignedRoot(msgspec.Struct, frozen=True):
    text: str  # a `Root` as JSON, so that a reader hashes exactly what was signed
    signatures: dict[str, str]  # by key, in hexadecimal; the genesis needs none


class Chain(Message):
    """One configuration, with the proof that it descends from the genesis.

    Both parts stay encoded, so a release that is too old can still check who signed them.
    """

    config: bytes
    roots: bytes  # a JSON list of `SignedRoot`, from the genesis to this configuration's own


decode_chain: Decoder[Chain] = Decoder(Chain)
_decode_config: Decoder[Config] = Decoder(Config)


@lru_cache(maxsize=16)
def root_of(config: Config) -> str:
    """The text of its root."""
    registries = Quorum(tuple(each.key.hex() for each in config.registries), config.majority)
    root = Root(
        previous=config.previous[-1].hex() if config.previous else None,
        config=config.digest().hex(),
        groups=Quorum(tuple(group.key.hex() for group in config.groups), config.threshold),
        registries=Quorum((), 1) if config.retires_launchers else registries,
        expires_at_s=config.expires_at_s,
        protocol=config.rules.protocol_version,
        release=config.release,
        endorsers=registries if config.retires_launchers else None,
    )
    return msgspec.json.encode(root).decode()


def root_hash(text: str) -> bytes:
    return hashlib.sha256(text.encode()).digest()


def lineage(config: Config) -> tuple[bytes, ...]:
    """The hashes of its roots, from the genesis to its own."""
    return (*config.previous, root_hash(root_of(config)))


def roots_of(chain: Chain) -> tuple[SignedRoot, ...]:
    try:
        return msgspec.json.decode(chain.roots, type=tuple[SignedRoot, ...])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        raise PeerFault("the chain of amendments is malformed") from None


def extend(earlier: Chain | None, config: Config, signatures: Mapping[str, str]) -> Chain:
    """The chain of the configuration that follows `earlier`, or else of the genesis."""
    roots = roots_of(earlier) if earlier else ()
    root = SignedRoot(root_of(config), dict(signatures))
    signers = (roots[-1], root) if roots else ()
    keys = {key for each in signers for key in read_root(each).groups.keys}
    root = SignedRoot(root.text, _genuine_signatures(root, keys))
    return Chain(config.stored, msgspec.json.encode((*roots, root)))


def sign(group: Signer, config: Config) -> dict[str, str]:
    signature = group.sign(_PURPOSE, lineage(config)[-1].hex().encode())
    return {group.public.hex(): signature.hex()}


def signers(config: Config, signatures: Mapping[str, str]) -> set[bytes]:
    """The keys that have really signed it, whether or not they are any group's."""
    root = SignedRoot(root_of(config), dict(signatures))
    return set(map(bytes.fromhex, _genuine_signatures(root, set(signatures))))


@lru_cache(maxsize=16)  # Every roster carries its chain, and every registry announces it.
def open_chain(known: Config, chain: Chain, oldest: int = min(PROTOCOLS)) -> Config:
    """The chain's configuration, which is `known`, one of its ancestors, or a descendant.

    Raises `PeerFault` for any other, and `Outdated` for a genuine one that this release cannot use.
    Whoever only keeps a record, and serves nothing under it, may name an earlier protocol.
    """
    last = last_root(known, chain)
    if last.protocol < oldest <= known.rules.protocol_version:
        # Anyone can replay it, so it is no sign that the federation is still on that protocol.
        raise PeerFault("the configuration is an earlier one, of a protocol that has been dropped")
    require_protocol(last.protocol, last.release, oldest)
    return _config_in(chain, last)


def open_to_amend(known: Config, chain: Chain) -> Config:
    """As `open_chain`, but its configuration may also be one that this release only upgrades."""
    last = last_root(known, chain)
    require_followable(last.protocol, last.release)
    return _config_in(chain, last)


def last_root(known: Config, chain: Chain) -> Root:
    """The root that vouches for `chain.config`, of whatever release. Raises `PeerFault` unless the
    chain runs through `known`, or leads to it, and the groups have signed every link."""
    signed = roots_of(chain)
    hashes = _hashes(chain)
    if not hashes or any(one != other for one, other in zip(hashes, lineage(known), strict=False)):
        raise PeerFault("the configuration is of another federation, or of a fork of this one")
    # Every roster carries the chain, so whoever could pad it could make rosters too large to send.
    if msgspec.json.encode(signed) != chain.roots or signed[0].signatures:
        raise PeerFault("the chain of amendments is padded")
    # Links that we already know are checked too, since we may pass them on.
    for earlier, later in pairwise(signed):
        _check_link(earlier, later)
    last = read_root(signed[-1])
    if last.config != digest("config", chain.config).hex():
        raise PeerFault("the groups signed another configuration")
    return last


def _hashes(chain: Chain) -> tuple[bytes, ...]:
    return tuple(root_hash(each.text) for each in roots_of(chain))


def _config_in(chain: Chain, last: Root) -> Config:
    try:
        config = _decode_config(chain.config)
    except BadInput as error:
        raise PeerFault(f"the groups signed a configuration that is unsound: {error}") from None
    except PeerFault:
        # The groups have signed these very bytes, so they have fields that this release lacks.
        raise Outdated(
            f"the federation has rules that this release lacks; install blindpair {last.release}"
        ) from None
    if lineage(config) != _hashes(chain):
        raise PeerFault("the configuration does not agree with its root")
    return config


def _check_link(earlier: SignedRoot, later: SignedRoot) -> None:
    if read_root(later).previous != root_hash(earlier.text).hex():
        raise PeerFault("an amendment does not follow the configuration before it")
    genuine: dict[str, str] = {}
    # The earlier groups come first, since a forger can name any number of later ones.
    for quorum in (read_root(earlier).groups, read_root(later).groups):
        genuine |= _genuine_signatures(later, {*quorum.keys} - genuine.keys())
        if (count := len(genuine.keys() & quorum.keys)) < quorum.threshold:
            raise PeerFault(f"{quorum.threshold} groups must sign an amendment, and {count} have")
    if later.signatures != genuine:
        raise PeerFault("an amendment has a signature that does not count")


def _genuine_signatures(later: SignedRoot, keys: set[str]) -> dict[str, str]:
    statement, genuine = root_hash(later.text).hex().encode(), {}
    for key in sorted(keys):
        with contextlib.suppress(KeyError, ValueError):
            signature = bytes.fromhex(later.signatures[key])
            if is_signed(bytes.fromhex(key), signature, _PURPOSE, statement):
                genuine[key] = signature.hex()
    return genuine


def read_root(signed: SignedRoot) -> Root:
    try:
        return msgspec.json.decode(signed.text, type=Root)
    except (msgspec.DecodeError, RecursionError):
        raise PeerFault("a root is malformed") from None
