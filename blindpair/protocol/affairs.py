"""What an issuer tells a group about its own affairs, since most groups cannot call the ledger.

A group knows its members, and may also run a gateway or a seat, which sees when each token is
spent. So nothing here may date a member's draw: every count is coarse, and changes seldom.
"""

from collections.abc import Iterable
from typing import Annotated

from msgspec import Meta

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message, encode
from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.protocol.code_lists import CodeHash
from blindpair.protocol.config import Config, Name, Role, Rules, group_of

CODES_PATH, CREDIT_PATH, PAY_PATH = "/codes", "/credit", "/pay"
CONTENT_TYPE = "application/x-blindpair-affairs"
DRAWS_STEP = 50  # credits. A code's draws are told in whole steps, so most codes show none.
PAY_STEP = 1000  # shares
PAY_KEY_BYTES = 10

_TAG_BYTES = 6
_EPOCHS_IN_A_PERIOD = 12  # an hour, by default
_CLOCK_SLACK_S = 300
_VISIT, _PASS = "visit to an issuer", "pass to read credit"

_Amount = Annotated[int, Meta(ge=0, le=2**62)]


def period_s(rules: Rules) -> float:
    """An issuer's readings stand for so long."""
    return _EPOCHS_IN_A_PERIOD * rules.epoch_s


def counts_by_code(config: Config, group: str) -> bool:
    """Whether that group may cap its codes, and see their draws. By spending with a copy of a
    member's code, it could learn in which hour she draws. A seat sees the few draws that the group
    made in that hour, to the second, and both a seat and a gateway see each token being spent."""
    has_seat = any(group_of(each.operator) == group for each in config.replicas)
    entry = config.group(group)
    return entry is not None and Role.GATEWAY not in entry.roles and not has_seat


class Visit(Message):
    """It names one issuer and a time, so that nobody else can use it to read the reply."""

    group: Name
    issuer: Bytes32
    at_s: Count
    new_list: bytes = b""  # a signed `CodeList` to enter

    def signed_by(self, group: Signer) -> bytes:
        return encode((body := encode(self), group.sign(_VISIT, body)))


class Standing(Message):
    """The reply to a visit."""

    signed_list: bytes
    sealed_half: bytes  # See `issuer/members.py`.
    codes: frozenset[CodeHash]  # all that are good, whoever made them
    drawn: dict[CodeHash, _Amount]  # this month, at this issuer
    takes_short_codes: bool


class Credit(Message):
    at_s: Count
    granted: _Amount
    left: _Amount
    drawn_a_day: _Amount  # lately

    @property
    def days_left(self) -> int | None:
        return self.left // self.drawn_a_day if self.drawn_a_day else None


def owner_tag(operator: str) -> bytes:
    """A name would not fit the sheet."""
    return digest("owner of a machine", operator.encode())[:_TAG_BYTES]


class PaySheet(Message):
    """What each machine had earned, by the start of its key. The office draws it up daily."""

    at_s: Count
    shares: dict[bytes, _Amount]
    owners: bytes = b""  # an `owner_tag` for each of those, in their order

    def machines_of(self, operators: Iterable[str]) -> dict[bytes, str]:
        """The start of each one's key, with its operator. A roster names only those present."""
        by_tag = {owner_tag(each): each for each in operators}
        tags = (self.owners[at : at + _TAG_BYTES] for at in range(0, len(self.owners), _TAG_BYTES))
        return {
            key: by_tag[tag] for key, tag in zip(self.shares, tags, strict=False) if tag in by_tag
        }

    def of(self, machine: bytes) -> int:
        return self.shares.get(machine[:PAY_KEY_BYTES], 0)


decode_standing: Decoder[Standing] = Decoder(Standing)
decode_credit: Decoder[Credit] = Decoder(Credit)
decode_pay_sheet: Decoder[PaySheet] = Decoder(PaySheet)
_decode_visit: Decoder[Visit] = Decoder(Visit)
_decode_signed: Decoder[tuple[bytes, bytes]] = Decoder(tuple[bytes, Bytes64])
_decode_pass: Decoder[tuple[str, bytes]] = Decoder(tuple[Name, Bytes64])


def open_visit(config: Config, issuer: bytes, now_s: float, signed: bytes) -> Visit:
    body, signature = _decode_signed(signed)
    visit = _decode_visit(body)
    _require_signed(config, visit.group, signature, _VISIT, body)
    if visit.issuer != issuer or abs(visit.at_s - now_s) > _CLOCK_SLACK_S:
        raise PeerFault("the visit is for another issuer, or your clock is wrong")
    return visit


def credit_pass(group: str, signer: Signer) -> bytes:
    """It reads the group's credit and nothing else, for a service that may not have the key."""
    return encode((group, signer.sign(_PASS, group.encode())))


def open_credit_pass(config: Config, signed: bytes) -> str:
    """The group's name."""
    group, signature = _decode_pass(signed)
    _require_signed(config, group, signature, _PASS, group.encode())
    return group


def _require_signed(config: Config, name: str, signature: bytes, purpose: str, body: bytes) -> None:
    if not (group := config.group(name)) or not is_signed(group.key, signature, purpose, body):
        raise PeerFault("the configuration has no group of that name and key")
