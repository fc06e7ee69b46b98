"""A signed roster of protocol 5 to 8. Only its token keys outlive the upgrade, for the wallets."""

from typing import NamedTuple

from msgspec import Raw

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message
from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.base.signing import is_signed
from blindpair.protocol.amendments import Chain, Root, last_root, roots_of
from blindpair.protocol.config import EPOCHS_PER_CONFIG, UPGRADABLE_PROTOCOLS, Config
from blindpair.protocol.roster import Publication


class _Publication(Message):
    token_keys: tuple[bytes, ...]
    page_hash: bytes
    token_key_floor: Count
    token_key_since_s: Count
    retired_keys: tuple[tuple[Count, bytes], ...] = ()  # Protocol 7 added it.


class _Listing(Message, forbid_unknown_fields=False):
    """Its machines follow, in each protocol's own form."""

    epoch: Count
    starts_at_s: Count
    expires_at_s: Count
    randomness: Bytes32
    publication: _Publication


class _Version(Message):
    epoch: Count
    number: Count
    listing_digest: Bytes32
    removals: Raw
    separated: Raw


class _Certificate(Message):
    version: Raw  # as it was signed
    signatures: tuple[tuple[Count, Bytes64], ...]


class _SignedRoster(Message):
    listing: bytes
    certificate: _Certificate
    chain: Chain


class TokenKeys(NamedTuple):
    epoch: int
    publication: Publication


_decode_roster: Decoder[_SignedRoster] = Decoder(_SignedRoster)
_decode_listing: Decoder[_Listing] = Decoder(_Listing)
_decode_version: Decoder[_Version] = Decoder(_Version)


def token_keys_in(known: Config, data: bytes) -> TokenKeys:
    """Raises `PeerFault` unless `data` is a roster of protocol 5 to 8, which a majority of the
    registries signed under one of the configurations that led to `known`."""
    signed = _decode_roster(data)
    root = last_root(known, signed.chain)
    if root.protocol not in UPGRADABLE_PROTOCOLS:
        raise PeerFault("the roster is not of an earlier protocol")
    _check_signatures(root, signed.certificate)
    version = _decode_version(bytes(signed.certificate.version))
    if version.listing_digest != digest("listing", signed.listing):
        raise PeerFault("the signatures are for another listing")
    # The latest wins, so former registries must not date theirs after their successors'.
    if version.epoch // EPOCHS_PER_CONFIG != len(roots_of(signed.chain)) - 1:
        raise PeerFault("the roster's epoch belongs to another configuration")
    old = _decode_listing(signed.listing).publication
    publication = Publication(
        token_keys=old.token_keys,
        token_key_floor=old.token_key_floor,
        token_key_since_s=old.token_key_since_s,
        retired_keys=old.retired_keys,
    )
    return TokenKeys(version.epoch, publication)


def _check_signatures(root: Root, certificate: _Certificate) -> None:
    statement = bytes.fromhex(root.config), bytes(certificate.version)
    signatures, registries = dict(certificate.signatures), root.endorsers or root.registries
    signed = sum(
        is_signed(bytes.fromhex(key), signatures[position], "roster", *statement)
        for position, key in enumerate(registries.keys)
        if position in signatures
    )
    if signed < registries.threshold:
        raise PeerFault("the roster lacks the signatures of a majority of registries")
