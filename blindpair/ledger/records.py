"""What the accounts keep, and under which keys. docs/protocol/ledger.md has the main ones."""

import contextlib
from collections.abc import Callable
from typing import Annotated, NamedTuple, Self

import msgspec
from msgspec.structs import replace

from blindpair.base.codec import Bytes32, Decoder, Message
from blindpair.base.errors import BadInput, PeerFault
from blindpair.base.hashing import digest
from blindpair.protocol.drawing import Signature, is_draw_signed

Amount = Annotated[int, msgspec.Meta(ge=0, le=2**62)]  # so that a sum of two can be encoded
MAX_TRANSFER = 2**40  # credits. With no limit, one draw could take the totals past an `Amount`.

ROOT = "accounts/"
FLOOR = ROOT + "floor"
TOTALS = ROOT + "totals"
EXCESS = ROOT + "excess"  # by how many charges may exceed draws, because of restores
BATCHES = ROOT + "batch/"  # one for each gateway, which every batch of its own rewrites
GROUPS = ROOT + "group/"
GRANTS = ROOT + "grant/"
DRAWS = ROOT + "draw/"
SHARES = ROOT + "share/"  # the sum of a group's folded draws, until its return. See returning.py.
TOKENS = ROOT + "token/"
STUBS = ROOT + "stub/"  # See stubs.py.
TRACES = ROOT + "trace/"  # See traces.py.
TRACED_BELOW = ROOT + "traced-below"
WHOLE_KEYS = ROOT + "whole-keys"  # See `lines.py`.
OPEN_FROM = ROOT + "open-from"  # See `first_open_key`.
FORMER_SEATS = ROOT + "former-seats"  # the keys of each lost ledger's seats
OVERDRAWN = ROOT + "overdrawn"  # by group: what is left of the debt that a restore found
BARS = ROOT + "bar/"  # Protocol 5 wrote them. They mean nothing now, and are only folded away.
PAYOUTS = ROOT + "payout/"
OWNERS = ROOT + "owner/"  # each paid machine's operator, by the first roster that seated it
UNLISTED = ROOT + "unlisted"
MANDATES = "codes/mandate/"  # Like the codes, they are the office's to rewrite.
ORDERS = "codes/order/"  # So are its notes of the commands that it has given. See grants.py.
# These go after their token key is retired, in this order: a record can follow a stub, and a
# share's return depends on all the charges and draws.
BY_EPOCH = (STUBS, TOKENS, BARS, DRAWS, SHARES)
MANY = (TOKENS, STUBS, DRAWS, TRACES)  # There may be too many of these to hold in memory.


class NoCredit(BadInput):
    """The group's balance does not cover the draw."""


class TokenExpired(BadInput):
    """The token's key has been retired."""


class NoConsent(BadInput):
    """The group pays only for draws that its key has signed."""


class TokenId(NamedTuple):
    epoch: int  # the number of the issuing key
    digest: bytes

    def path(self) -> str:
        return f"{self.epoch}/{self.digest.hex()}"

    @classmethod
    def from_key(cls, key: str) -> Self:
        epoch, digest = key.split("/")[-2:]
        return cls(int(epoch), bytes.fromhex(digest))


class Group(Message):
    """Its balance is below zero only after a restore. That kept a take-back, but lacked the return
    or the grant that it took; or it merged two ledgers in which the same credit was drawn."""

    granted: Annotated[int, msgspec.Meta(ge=-(2**62), le=2**62)] = 0  # less what was taken back
    drawn: Amount = 0
    returned: Amount = 0  # its part of what was drawn under retired keys, and never charged

    @property
    def balance(self) -> int:
        return self.granted - self.drawn + self.returned

    def more(self, count: int) -> "Group":
        """After a grant."""
        return replace(self, granted=self.granted + count)

    def less(self, count: int) -> "Group | None":
        """After a draw, or None if the balance does not cover it."""
        return replace(self, drawn=self.drawn + count) if count <= self.balance else None


class Transfer(Message):
    """A grant or a draw, kept so that repeating it changes nothing."""

    group: str
    count: Amount
    consent: tuple[Bytes32, Signature] | None = None  # a draw's id, and its group's signature


class TakenBack(Transfer):
    """It is filed as a grant of less than nothing, so whatever keeps grants keeps it too."""

    count: Annotated[int, msgspec.Meta(ge=-MAX_TRANSFER, lt=0)]


class Mandate(Message):
    """The office's word on which draws a group pays for. Without one, it pays for any."""

    keys: tuple[Bytes32, ...] = ()  # Cover has its groups'. Others have two if a secret was lost.
    has_short_codes: bool = True  # They cannot sign, so an issuer's word must do.

    def allows(self, draw: Transfer, epoch: int) -> bool:
        if self.has_short_codes or not draw.consent:
            return self.has_short_codes
        draw_id, signature = draw.consent
        return any(is_draw_signed(key, signature, epoch, draw.count, draw_id) for key in self.keys)


class Pool(Message):
    """The draws and the charges that have been folded under one token key."""

    drawn: Amount = 0
    charged: Amount = 0
    shared: Amount = 0  # of the draws, those whose groups have had their return
    returned: Amount = 0

    @property
    def unspent(self) -> int:
        """Below zero if tokens were charged that nobody drew."""
        return self.drawn - self.charged - self.returned


class Returns(Message):
    """What the fold must remember in order to return credit. See returning.py."""

    pools: dict[Amount, Pool] = {}  # by the key's number  # noqa: RUF012 (msgspec copies it)
    pooled_until: Amount = 0  # Keys below this one have no pool of their own, and use this one's.
    unpaid: Amount = 0  # by how many charges exceeded draws, in the pools that are closed
    cancelled: Amount = 0  # of the folded charges, those in vain, or cut short by an upgrade


class Totals(Message):
    """All that is left of the records of retired epochs, apart from each machine's payouts."""

    folded_below: Amount = 0
    drawn: Amount = 0
    charged: Amount = 0
    paid: Amount = 0  # output tokens
    returns: Returns | None = None  # Releases up to 0.6.0 kept none.

    @property
    def lacks_pools(self) -> bool:
        """An earlier release has folded records, and `returning.Opening` must go over them."""
        return self.returns is None and bool(self.drawn or self.charged)


class Unlisted(Message):
    """What folded tickets gave to machines that no roster seated."""

    since_s: Amount  # Unix time. Nobody knows who was seated before, so earlier charges pay all.
    shares: Amount = 0


decode_unlisted: Decoder[Unlisted] = Decoder(Unlisted)
decode_group: Decoder[Group] = Decoder(Group)
decode_transfer: Decoder[Transfer] = Decoder(Transfer)
decode_totals: Decoder[Totals] = Decoder(Totals)
decode_overdrawn: Decoder[dict[str, int]] = Decoder(dict[str, Amount])
_decode_taken_back: Decoder[Transfer] = Decoder(TakenBack)
_decode_mandate: Decoder[Mandate] = Decoder(Mandate)
decode_spans: Decoder[set[tuple[int, int]]] = Decoder(set[tuple[Amount, Amount]])
_decode_seats: Decoder[list[list[bytes]]] = Decoder(list[list[Bytes32]])
_decode_number: Decoder[int] = Decoder(Amount)


def number(stored: bytes | None) -> int:
    return 0 if stored is None else _decode_number(stored)


def first_open_key(value: Callable[[str], bytes | None]) -> int:
    """The first token key under which a ledger takes what an earlier one confirmed.

    A restore sets it to its copies' floor, which may be below the new ledger's. The fold raises it
    before it touches a key, since a row that has been folded away would count again.
    """
    return number(value(OPEN_FROM) or value(FLOOR))


def former_seats(stored: bytes | None) -> list[list[bytes]]:
    return _decode_seats(stored) if stored else []


def decode_grant(stored: bytes) -> Transfer:
    with contextlib.suppress(PeerFault):
        return decode_transfer(stored)
    return _decode_taken_back(stored)


def transfer_at(key: str, stored: bytes) -> Transfer:
    return decode_grant(stored) if key.startswith(GRANTS) else decode_transfer(stored)


def totals(stored: bytes | None) -> Totals:
    return decode_totals(stored) if stored else Totals()


def mandate(stored: bytes | None) -> Mandate:
    return _decode_mandate(stored) if stored else Mandate()


def joined_mandate(*stored: bytes | None) -> Mandate:
    """Every key stays, since members have its codes. Short codes that have ended stay so."""
    found = []
    for each in stored:
        with contextlib.suppress(PeerFault):
            found.append(mandate(each))
    keys = sorted({key for each in found for key in each.keys})
    return Mandate(tuple(keys), all(each.has_short_codes for each in found))


def transfer_name(group: str, transfer_id: bytes) -> str:
    return digest("ledger transfer", group.encode(), transfer_id).hex()


def draw_key(group: str, draw_id: bytes, epoch: int) -> str:
    return f"{DRAWS}{epoch}/{transfer_name(group, draw_id)}"


def token_key(token: TokenId) -> str:
    return TOKENS + token.path()


def payout_key(machine: bytes) -> str:
    return PAYOUTS + machine.hex()


def owner_key(machine: bytes) -> str:
    return OWNERS + machine.hex()
