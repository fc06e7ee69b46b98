"""What the books take from signed amendments and rosters: who may call, which token keys are good,
and which machines are paid. Each speaks for itself, so it does not matter who brought it.

A caller is admitted under the configuration in force, or under a later one that the groups have
signed, since new registries need the ledger to bring their amendment into force.
"""

import contextlib
from functools import lru_cache

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from msgspec.structs import replace

from blindpair.base.codec import Decoder, Message, encode
from blindpair.base.errors import BlindpairError, PeerFault
from blindpair.ledger import records, vetting
from blindpair.ledger.books.table import OWN, Draft
from blindpair.ledger.calls import Proof, Versions
from blindpair.ledger.credentials import (
    NOBODY,
    OFFICE,
    Holder,
    holders,
    load_certificate,
    name_of,
    signer_of,
)
from blindpair.ledger.database import Damaged
from blindpair.ledger.rights import Caller
from blindpair.protocol.amendments import open_chain
from blindpair.protocol.config import FIRST_ON_SEATS, Config, store
from blindpair.protocol.privacy_pass import TokenKey
from blindpair.protocol.roster import Publication, Roster, check_certificate, decode_signed_roster

_FIRST_WITH_OWNERS = 9  # A block from before that protocol must replay as it ran.
_TERMS, _MEMBERS, _KEYS, _FLOOR = (OWN + name for name in ("terms", "members", "keys", "floor"))
_EARLIER_FLOOR = OWN + "earlier-floor"  # one that was still to come when another was published
_KEEPS_EARLIER_FLOOR = 9  # the first protocol whose blocks do


class Terms(Message):
    """Fixed by the first checkpoint."""

    authorities: bytes  # the office's certificates, in PEM, one of which signs each caller's
    quota_bytes: int = 4 << 30  # Beyond it, the ledger takes only what `room.py` allows.
    checkpoint_bytes: int = 64 << 20  # of blocks, at the least, before one is due for their size
    is_for_tests: bool = False  # Then a replica may write anything. No founding sets it.


class Members(Message):
    in_force: Config
    signed: tuple[Config, ...] = ()  # later ones, in order
    # A gateway that has lost its role still writes the tickets that it has in hand, until then.
    leaving: tuple[tuple[Holder, int], ...] = ()

    @property
    def latest(self) -> Config:
        return (self.in_force, *self.signed)[-1]

    @property
    def versions(self) -> Versions:
        return Versions(self.in_force.version, self.latest.version)


_decode_terms: Decoder[Terms] = Decoder(Terms)
_decode_members = lru_cache(maxsize=4)(Decoder[Members](Members))
_decode_keys: Decoder[list[tuple[int, bytes]]] = Decoder(list[tuple[int, bytes]])
_decode_floor: Decoder[tuple[int, int]] = Decoder(tuple[int, int])  # and when it is due


def found(draft: Draft, config: Config, terms: Terms) -> None:
    draft.put({_TERMS: encode(terms), _MEMBERS: store(Members(config))})


def terms(draft: Draft) -> Terms:
    return _decode_terms(_founded(draft, _TERMS))


def members(draft: Draft) -> Members:
    return _decode_members(_founded(draft, _MEMBERS))


def token_keys(draft: Draft) -> vetting.Keys:
    return _token_keys(draft.value(_KEYS) or encode([]))


def signer(draft: Draft, certificate: bytes, signature: bytes, message: bytes) -> Caller:
    """Who signed `message`. Raises `PeerFault` unless both the office and a group vouch for it.

    Without the office, a group could make itself any number of certificates, each with its share.
    """
    holder = signer_of(certificate, signature, message)
    if holder == NOBODY or not _is_certified(certificate, terms(draft).authorities):
        raise PeerFault("the call is not signed under a certificate of this ledger")
    return Caller(holder, name_of(certificate))


def check_member(draft: Draft, holder: Holder) -> None:
    if holder not in _holders(members(draft)):
        raise PeerFault("the configuration does not give its group that role")


def take_proof(draft: Draft, proof: Proof) -> None:
    """Raises `PeerFault` if it is unsound. An old one changes nothing."""
    config = open_chain((known := members(draft)).latest, proof.chain, FIRST_ON_SEATS)
    if config.version <= known.in_force.version:
        return
    if proof.certificate:
        check_certificate(config, proof.certificate)
        until_s = draft.now_s + int(2 * known.in_force.rules.deadline_s)
        gone = sorted(holders(known.in_force) - holders(config))
        leaving = (*known.leaving, *((each, until_s) for each in gone if each.role == "gateway"))
        later = tuple(each for each in known.signed if each.version > config.version)
        draft.put({_MEMBERS: store(Members(config, later, leaving))})
    elif config not in known.signed:
        signed = tuple(sorted((*known.signed, config), key=lambda each: each.version))
        draft.put({_MEMBERS: store(replace(known, signed=signed))})


def take_roster(draft: Draft, value: bytes) -> None:
    """One that a registry has left in the ledger. If it is unsound, nothing is learnt from it."""
    try:
        signed = decode_signed_roster(value)
        roster = Roster(members(draft).latest, signed, FIRST_ON_SEATS)
    except BlindpairError:
        return
    in_force = members(draft).in_force
    if roster.config.version < in_force.version and roster.config.registries != in_force.registries:
        return  # They can still sign whatever they like under their old configuration.
    if signed.chain:
        take_proof(draft, Proof(signed.chain, signed.certificate))
    with contextlib.suppress(PeerFault):  # A key may be malformed.
        _take_publication(draft, roster.listing.publication)
    # A holder can name anybody in a ticket, so a fold pays only those who have a payout. It is open
    # before its machine can work, since a registry gives a roster out only after leaving it here.
    if roster.listing.machines:
        opened = dict.fromkeys(map(records.payout_key, sorted(roster.seated)), encode(0))
        opened[records.UNLISTED] = encode(records.Unlisted(roster.listing.expires_at_s))
        if roster.config.rules.protocol_version >= _FIRST_WITH_OWNERS:
            seated = filter(None, map(roster.machine, sorted(roster.seated)))
            opened |= {records.owner_key(it.key): it.operator.encode() for it in seated}
        draft.put({key: value for key, value in opened.items() if not draft.row(key)})


def _take_publication(draft: Draft, publication: Publication) -> None:
    """No roster takes a key away: the floor does, once charges under way have had their time."""
    known = {**token_keys(draft), **vetting.keys_in(publication)}
    draft.put({_KEYS: encode(sorted((epoch, key.encoded) for (epoch, _), key in known.items()))})
    if publication.token_key_floor > _coming_floor(draft, _FLOOR)[0]:
        rules = members(draft).latest.rules
        # Even a read counts against the caller's share, and so changes what a block does.
        if rules.protocol_version >= _KEEPS_EARLIER_FLOOR:
            floor = records.number(draft.value(records.FLOOR))
            if _coming_floor(draft, _EARLIER_FLOOR)[0] <= floor:
                draft.put({_EARLIER_FLOOR: draft.value(_FLOOR)})
        due_s = draft.now_s + int(rules.deadline_s)
        draft.put({_FLOOR: encode((publication.token_key_floor, due_s))})


def dismiss_leavers(draft: Draft) -> None:
    known = members(draft)
    staying = tuple(each for each in known.leaving if draft.now_s < each[1])
    if staying != known.leaving:
        draft.put({_MEMBERS: store(replace(known, leaving=staying))})


def raise_floor(draft: Draft) -> None:
    for key in (_EARLIER_FLOOR, _FLOOR):
        floor, due_s = _coming_floor(draft, key)
        if due_s <= draft.now_s and floor > records.number(draft.value(records.FLOOR)):
            draft.put({records.FLOOR: encode(floor)})


def _founded(draft: Draft, key: str) -> bytes:
    if (value := draft.value(key)) is None:
        raise Damaged("a row of the first checkpoint is missing")
    return value


def _coming_floor(draft: Draft, key: str) -> tuple[int, int]:
    return _decode_floor(stored) if (stored := draft.value(key)) else (0, 0)


@lru_cache(maxsize=4)
def _holders(known: Members) -> set[Holder]:
    named = map(holders, (known.in_force, *known.signed))
    return {OFFICE, *(holder for holder, _ in known.leaving)}.union(*named)


@lru_cache(maxsize=4)
def _token_keys(stored: bytes) -> vetting.Keys:
    keys = ((epoch, TokenKey(encoded)) for epoch, encoded in _decode_keys(stored))
    return {(epoch, key.id): key for epoch, key in keys}


@lru_cache(maxsize=1024)
def _is_certified(certificate: bytes, authorities: bytes) -> bool:
    for authority in x509.load_pem_x509_certificates(authorities):
        with contextlib.suppress(InvalidSignature, ValueError, TypeError):
            load_certificate(certificate).verify_directly_issued_by(authority)
            return True
    return False
