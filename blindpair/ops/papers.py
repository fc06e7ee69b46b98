"""The files that people carry between machines: applications, welcomes, invitations and cards.

A group sends the office an application, which holds only public keys. The office sends back a
welcome, which only that group can read.
"""

from collections.abc import Iterable, Sequence
from typing import Annotated

import msgspec
from nacl.exceptions import CryptoError
from nacl.public import PrivateKey, PublicKey, SealedBox

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message, encode
from blindpair.base.errors import BadInput
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.ledger.credentials import Admission
from blindpair.ledger.replica.settings import Addresses
from blindpair.ops.sites import PORTS
from blindpair.protocol.config import Address, Config
from blindpair.protocol.enrolment import Credential
from blindpair.protocol.roster import Publication

# A cover node is a client. On the content side, its operator could subtract the cover.
IDENTITY_SIDE = frozenset({"issuer", "relay", "cover", "mirror"})
CONTENT_SIDE = frozenset({"ledger", "registry", "gateway", "judge"})

PlainName = Annotated[str, msgspec.Meta(pattern=r"\A[a-z0-9][a-z0-9-]{0,29}\Z")]
_FINGERPRINT_DIGITS = 32


class Post(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """One role that a group offers to run."""

    role: str
    addresses: dict[str, Address]  # by the names in `PORTS`
    registry_key: Bytes32 | None = None
    ledger_key: bytes = b""

    def __post_init__(self) -> None:
        if self.role not in IDENTITY_SIDE | CONTENT_SIDE:
            raise BadInput(f"a role is one of: {', '.join(sorted(IDENTITY_SIDE | CONTENT_SIDE))}")
        has_key = self.registry_key is not None
        if set(self.addresses) != set(PORTS[self.role]) or has_key != (self.role == "registry"):
            raise BadInput(f"the {self.role} is not properly described")


class Application(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """It is JSON, so that anyone can see that it holds no secret."""

    name: PlainName
    key: Bytes32
    sealing_key: Bytes32
    uses_tls: bool
    posts: tuple[Post, ...]

    def __post_init__(self) -> None:
        check_one_side(self.name, [post.role for post in self.posts])
        if len({post.role for post in self.posts}) != len(self.posts):
            raise BadInput(f"{self.name} offers one role twice")

    def post(self, role: str) -> Post | None:
        return next((post for post in self.posts if post.role == role), None)

    def json(self) -> bytes:
        return msgspec.json.format(msgspec.json.encode(self)) + b"\n"

    def fingerprint(self) -> str:
        return _spoken(digest("application", self.json()))


class Welcome(Message):
    """All that one group needs. A later one replaces it, whenever the office changes a key."""

    serial: Count
    config: Config
    mirrors: tuple[Address, ...]
    page_mirrors: tuple[Address, ...]
    replicas: tuple[Addresses, Addresses, Addresses]
    publication: Publication
    ledger_number: Count  # how often the ledger has been started afresh
    admissions: dict[str, Admission]  # by role
    token_keys: tuple[bytes, ...] = ()  # private, and only for an issuer
    cover_code: str = ""  # only for an issuer or a cover node
    cover_nodes: Count = 0


class Envelope(Message):
    office_key: Bytes32
    sealed: bytes
    signature: Bytes64


class VolunteerInvitation(Message):
    config: Config
    credential: Credential


class Card(Message):
    """All that an installed client needs to know of a federation. It holds no secret."""

    config: Config
    mirrors: tuple[Address, ...]


_decode_card: Decoder[Card] = Decoder(Card, BadInput)
_decode_welcome: Decoder[Welcome] = Decoder(Welcome, BadInput)
_decode_envelope: Decoder[Envelope] = Decoder(Envelope, BadInput)
_decode_invitation: Decoder[VolunteerInvitation] = Decoder(VolunteerInvitation, BadInput)


def check_name(name: str) -> str:
    try:
        return str(msgspec.convert(name, PlainName))
    except msgspec.ValidationError:
        raise BadInput("a name is up to 30 small letters, digits and hyphens") from None


def check_one_side(name: str, roles: Iterable[str]) -> None:
    held = set(roles)
    if (who := held & IDENTITY_SIDE) and (what := held & CONTENT_SIDE):
        raise BadInput(
            f"{name} would be on both sides: its {min(who)} is on the side that sees who asks, "
            f"and its {min(what)} on the side that handles questions. Give one to another group"
        )


def read_application(data: bytes) -> Application:
    try:
        return msgspec.json.decode(data, type=Application)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise BadInput(f"that is not an application: {error}") from None


def read_invitation(data: bytes) -> VolunteerInvitation:
    try:
        return _decode_invitation(data)
    except BadInput:
        raise BadInput(
            "that is not an invitation, or it was made by another release of Blindpair"
        ) from None


def read_card(data: bytes) -> Card:
    try:
        return _decode_card(data)
    except BadInput:
        raise BadInput(
            "that is not a federation's card, or it was made by another release of Blindpair"
        ) from None


def seal_welcome(welcome: Welcome, office: Signer, sealing_key: bytes) -> bytes:
    try:
        sealed = SealedBox(PublicKey(sealing_key)).encrypt(encode(welcome))
    except CryptoError:
        raise BadInput("an application's sealing key is unusable") from None
    return encode(Envelope(office.public, sealed, office.sign("welcome", sealed)))


def open_welcome(data: bytes, sealing_secret: bytes) -> tuple[bytes, Welcome]:
    """With the key of the office that signed it, which the caller must still recognise."""
    try:
        envelope = _decode_envelope(data)
        plain = SealedBox(PrivateKey(sealing_secret)).decrypt(envelope.sealed)
    except (BadInput, CryptoError):
        raise BadInput("that is not a welcome for this group") from None
    if not is_signed(envelope.office_key, envelope.signature, "welcome", envelope.sealed):
        raise BadInput("the welcome is not properly signed")
    return envelope.office_key, _decode_welcome(plain)


def fingerprint(
    config: Config, office_key: bytes, mirrors: Sequence[str], page_mirrors: Sequence[str]
) -> str:
    """Groups that read out the same one were welcomed into the same federation."""
    urls = encode((mirrors, page_mirrors))
    return _spoken(digest("federation", config.digest(), office_key, urls))


def _spoken(hashed: bytes) -> str:
    digits = hashed.hex()[:_FINGERPRINT_DIGITS]
    return " ".join(digits[at : at + 4] for at in range(0, len(digits), 4))
