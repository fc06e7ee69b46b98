"""How a machine comes to belong: a group invites an operator, who vouches for the machine.

An enrolment carries the whole chain, so the configuration alone is enough to check it.
"""

import ipaddress
import re
from functools import lru_cache
from urllib.parse import urlsplit

from msgspec.structs import replace
from nacl.bindings import crypto_scalarmult
from nacl.exceptions import CryptoError

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message, encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.base.signing import Signer, is_signed
from blindpair.protocol.config import (
    LISTED_ROLES,
    Config,
    Group,
    Name,
    Role,
    Rules,
    group_of,
    is_url,
)
from blindpair.protocol.roster import Machine

# Of each role but volunteers. A group signs its own invitations, so their limits do not bind it.
MAX_SERVICES_PER_GROUP = 4
MAX_VOLUNTEERS_PER_GROUP = 1024  # a sixteenth of a registry's links


class Terms(Message):
    operator: Name  # "group" for a group's own machines, "group/name" for a volunteer's
    operator_key: Bytes32
    machine_limit: Count


class Invitation(Message):
    terms: Terms
    signature: Bytes64  # the group's


class Credential(Message):
    """An operator's file: what its machines need in order to enrol."""

    invitation: Invitation
    secret: Bytes32


class Enrolment(Message):
    machine: Machine
    invitation: Invitation
    approval: Bytes64  # the operator's
    consent: Bytes64  # the machine's own, so that no operator can claim another's key


decode_credential: Decoder[Credential] = Decoder(Credential, BadInput)


def invite(group: Signer, operator: str, machine_limit: int) -> Credential:
    operator_key = Signer.generate()
    terms = Terms(operator, operator_key.public, machine_limit)
    invitation = Invitation(terms, group.sign("invitation", encode(terms)))
    return Credential(invitation, operator_key.secret())


def enrol(credential: Credential, signer: Signer, machine: Machine) -> Enrolment:
    approval = Signer(credential.secret).sign("approval", encode(machine))
    consent = signer.sign("consent", encode(machine))
    return Enrolment(machine, credential.invitation, approval, consent)


def check_enrolment(config: Config, enrolment: Enrolment) -> None:
    machine, terms = enrolment.machine, enrolment.invitation.terms
    group = config.group(group_of(terms.operator))
    if group is None or machine.operator != terms.operator:
        raise PeerFault("no group of this federation invited the operator")
    if not _may_run(group, machine):
        raise PeerFault(f"the configuration does not let this operator run a {machine.role.value}")
    if not _is_chain_signed(group.key, enrolment):
        raise PeerFault("the enrolment is not properly signed")
    if not _can_seal_to(machine.sealing_key):
        raise PeerFault("nothing can be sealed to the machine's sealing key")
    if machine.role is Role.VOLUNTEER and (machine.url or machine.ohttp_config):
        raise PeerFault("a volunteer serves no HTTP")
    if not machine.address.isascii():  # Its length is bounded in characters.
        raise PeerFault("the machine's address is malformed")
    if machine.url and not may_serve_at(config, machine.url):
        raise PeerFault("the machine's URL must be https, and not on loopback")


def is_same_but_for_keys(machine: Machine, other: Machine | None) -> bool:
    """Its sealing key changes every hour, and that makes it no newcomer."""
    return other is not None and machine == replace(
        other, sealing_key=machine.sealing_key, ohttp_config=machine.ohttp_config
    )


def may_serve_at(config: Config, url: str) -> bool:
    """A relay posts to a gateway's URL and returns the reply, so that must not be the relay's own
    machine, or its private network. Only a federation whose registries are there too may use such
    an address. A name can point anywhere, and only TLS shows that it led to the right server."""
    if not is_url(url):
        return False
    host = urlsplit(url).hostname or ""
    registries = [each.address.rpartition(":")[0].strip("[]") for each in config.registries]
    if is_loopback(host):
        return all(not each or is_loopback(each) for each in registries)
    if url.startswith("https://"):
        return True
    address = _address(host)
    if not is_confidential(config.rules, url) or address is None or address.is_link_local:
        return False
    return address.is_global or all(not each or _is_private(each) for each in registries)


def is_confidential(rules: Rules, url: str) -> bool:
    """Whether what is sent there stays off the open network, as far as the rules ask."""
    host = (urlsplit(url).hostname or "") if is_url(url) else ""
    may_be_plain = is_loopback(host) or (rules.plain_http and _address(host) is not None)
    return url.startswith("https://") or may_be_plain


def is_loopback(host: str) -> bool:
    if host.rstrip(".").rpartition(".")[2] == "localhost":
        return True
    address = _address(host)
    return address is not None and (address.is_loopback or address.is_unspecified)


def _is_private(host: str) -> bool:
    address = _address(host)
    return is_loopback(host) or (address is not None and not address.is_global)


def _address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    """In any spelling that a resolver takes, such as "127.1" or "0". A name has none."""
    try:
        address = ipaddress.ip_address(host if ":" in host else _as_ipv4(host))
    except ValueError:
        return None
    return getattr(address, "ipv4_mapped", None) or address


def _as_ipv4(host: str) -> int:
    """As `inet_aton` reads it: the last part fills all the bytes that are left."""
    *first, last = (
        int(part, 8 if re.fullmatch("0[0-7]+", part) else 0) for part in host.split(".")
    )
    return sum(part << (24 - 8 * at) for at, part in enumerate(first)) + last


def _may_run(group: Group, machine: Machine) -> bool:
    if machine.operator == group.name:
        return machine.role in group.roles and machine.role in LISTED_ROLES
    return machine.role is Role.VOLUNTEER and not group.is_on_identity_side


@lru_cache(maxsize=2**14)  # a registry meets each enrolment several times in every epoch
def _is_chain_signed(group_key: bytes, enrolment: Enrolment) -> bool:
    machine, invitation = encode(enrolment.machine), enrolment.invitation
    return (
        _is_invited(group_key, invitation)
        and is_signed(invitation.terms.operator_key, enrolment.approval, "approval", machine)
        and is_signed(enrolment.machine.key, enrolment.consent, "consent", machine)
    )


@lru_cache(maxsize=2**14)  # an operator's machines share one, and it outlasts their keys
def _is_invited(group_key: bytes, invitation: Invitation) -> bool:
    return is_signed(group_key, invitation.signature, "invitation", encode(invitation.terms))


@lru_cache(maxsize=2**14)
def _can_seal_to(key: bytes) -> bool:
    """X25519 fails on a point of small order, whatever the sender's secret."""
    try:
        crypto_scalarmult(bytes(32), key)
    except CryptoError:
        return False
    return True
