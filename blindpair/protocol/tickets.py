"""What a credit token buys: a book of numbered tickets, each of which starts one attempt.

A ticket opens a fixed time after the charge, and ticket 0 is the charge. The ledger keeps the
tickets that have been used, and no count of output bears on the next, so no fault or liar can use
an answer up. This file is the whole rule, for clients, gateways and the ledger alike.
"""

import contextlib
import math
from collections import Counter
from collections.abc import Iterator
from typing import Annotated, NamedTuple, Self

import msgspec

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message, encode
from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.protocol.lengths import ANSWER_LENGTHS
from blindpair.protocol.privacy_pass import Credit, Token

# A seventeenth would open after 97 days, and no token key lives so long.
OPENS_AFTER_S = (0, 0, 0, 0, 16, 32, 64, 128, 256, 512, 2**11, 2**13, 2**15, 2**17, 2**19, 2**21)
TICKETS = len(OPENS_AFTER_S)

BEFORE_NEWCOMERS = range(1, 8)
"""Under load these go first. Later ones do not, since an old token has them all open at once."""

CLOCK_SLACK_S = 30  # by which a gateway's clock may differ from a replica's
_DEADLINE_S = 90
NONCE_BYTES = 16
SALT_BYTES = 8
MARK_BYTES = 8
COUNTS_KEPT = 2
_MOST_PAID_ON_RECEIPTS = 2 * ANSWER_LENGTHS[-1]  # by one record

Number = Annotated[int, msgspec.Meta(ge=0, lt=TICKETS)]
Length = Annotated[int, msgspec.Meta(ge=1, le=ANSWER_LENGTHS[-1])]
Mark = Annotated[bytes, msgspec.Meta(min_length=MARK_BYTES, max_length=MARK_BYTES)]
Nonce = Annotated[bytes, msgspec.Meta(min_length=8, max_length=NONCE_BYTES)]  # 8 until protocol 8
Given = Annotated[int, msgspec.Meta(ge=0, le=ANSWER_LENGTHS[-1])]  # output tokens
Place = Annotated[int, msgspec.Meta(ge=0, lt=4)]  # among the members
Members = tuple[Bytes32, Bytes32, Bytes32, Bytes32]  # hosts A and B, then dealers A and B


class Receipt(Message):
    """Only stored tickets of protocol 7 have one: what the holder took on the ticket before."""

    turn: Annotated[int, msgspec.Meta(ge=0, le=255)]  # It rose with each new number that it signed.
    taken: Given


class Ticket(Message):
    """`length` counts all the output tokens still to come, also those of later parts.

    The holder draws `mark` once for its question. A record takes no ticket with another, so a token
    that was charged behind its holder's back cannot go on to serve a second question.
    """

    number: Number
    length: Length
    members: Members
    mark: Mark
    signature: Bytes64
    receipt: Receipt | None = None

    @classmethod
    def signed(
        cls,
        holder: Signer,
        number: int,
        length: int,
        members: Members,
        mark: bytes = bytes(MARK_BYTES),
    ) -> Self:
        fields = (number, length, members, mark)
        return cls(*fields, holder.sign("ticket", encode(fields)))

    def is_signed_by(self, holder: bytes) -> bool:
        fields = (self.number, self.length, self.members, self.mark)
        signed = encode((*fields, self.receipt) if self.receipt else fields)
        return is_signed(holder, self.signature, "ticket", signed)


def own_mark(credit: Credit, drawn: bytes) -> bytes:
    """Half is drawn, and only the token's holder can make the other half.

    So a mark alone shows a copy of the wallet that the token is spent, and a stub keeps no more.
    """
    half = drawn[: MARK_BYTES // 2]
    return (half + digest("ticket mark", credit.holder_secret, half))[:MARK_BYTES]


class FinalCount(NamedTuple):
    """A member's signed word that an attempt gave no more output. See `counts.py`."""

    nonce: Nonce  # of its entry
    seat: Place
    tokens: Given
    signature: Bytes64


_Counts = Annotated[tuple[tuple[Place, Given, Bytes64], ...], msgspec.Meta(max_length=COUNTS_KEPT)]


class Entry(Message):
    """A used ticket. `nonce` names the gateway and the attempt, so that two cannot both run one.

    `counts` are its members' lowest, in order, and are empty at first. An entry from before
    protocol 8 has None, and keeps the pay that it had.
    """

    ticket: Ticket
    nonce: Nonce
    counts: _Counts | None = None

    @property
    def uncounted(self) -> "Entry":
        """As it was first written."""
        return Entry(self.ticket, self.nonce, ()) if self.counts else self

    @property
    def paid(self) -> int:
        """Output tokens. One member's word takes nothing off."""
        counts = self.counts or ()
        return counts[-1][1] if len(counts) == COUNTS_KEPT else self.ticket.length


class Stub(NamedTuple):
    """All that decides a token's next ticket. A crowded ledger keeps no more of an old record."""

    number: int  # of that ticket
    mark: bytes
    charged_at_s: int

    def wait_s(self, now_s: float) -> float:
        """Until that ticket opens. The first ones are open by every clock.

        If the charge lies far ahead, its date or this clock is wrong, and nobody can tell its age.
        Then those of one deadline are open, which is all that the youngest token may have.
        """
        age_s = now_s - self.charged_at_s
        age_s = _DEADLINE_S if age_s < -CLOCK_SLACK_S else max(0, age_s)
        return max(0, opens_after_s(self.number) - age_s)


class Record(Message):
    """A token's tickets since its charge, or else since its stub was made.

    `charged_at_s` is ticket 0's batch boundary.
    """

    token: Token
    holder: Bytes32
    charged_at_s: Count
    entries: Annotated[tuple[Entry, ...], msgspec.Meta(min_length=1, max_length=TICKETS)]

    @property
    def has_charge(self) -> bool:
        return self.entries[0].ticket.number == 0

    @property
    def is_in_vain(self) -> bool:
        """Whether the token was charged, and its committees have signed that they gave nothing."""
        return self.has_charge and not any(paid_output(self))

    @property
    def uncounted(self) -> Self:
        return msgspec.structs.replace(self, entries=tuple(it.uncounted for it in self.entries))

    def is_dated(self, now_s: float) -> bool:
        return abs(self.charged_at_s - now_s) <= CLOCK_SLACK_S

    @property
    def stub(self) -> Stub:
        first = self.entries[0].ticket
        return Stub(first.number + len(self.entries), first.mark, self.charged_at_s)


class Rival(Record, tag="rival"):
    """One entry of a lost ledger, whose ticket's number has been used again since the restore."""

    @property
    def has_charge(self) -> bool:
        return False


class Use(Message):
    """A gateway's wish to add an entry to a token's record."""

    token: Token
    holder: Bytes32
    entry: Entry


class NotNow(Message, tag="not-now"):
    """The only refusal of a token whose key is good: ticket `number` is next, in `wait_s`.

    `first` is the ticket that made the charge. If its mark is not this question's, the holder
    has the proof that the token is spent, as it is after a wallet has been copied. Of a stub, only
    the `mark` is left.
    """

    number: Count
    wait_s: Count = 0
    first: Ticket | None = None
    mark: Mark | None = None


USED_UP = NotNow(TICKETS, 2**32 - 1)

_decode_record: Decoder[Record] = Decoder(Record)
_decode_rival: Decoder[Rival] = Decoder(Rival)


def decode_record(stored: bytes) -> Record:
    with contextlib.suppress(PeerFault):
        return _decode_record(stored)
    return _decode_rival(stored)


def opens_after_s(number: int) -> float:
    return OPENS_AFTER_S[number] if number < TICKETS else math.inf


def open_by(age_s: float) -> int:
    """How many tickets have opened, so long after the charge."""
    return sum(after_s <= max(0.0, age_s) for after_s in OPENS_AFTER_S)


def propose(old: Record | Stub | None, use: Use, now_s: int) -> Record | NotNow:
    """A gateway's one write, which it may repeat. The committee starts once it is saved.

    The gateway's clock only dates a charge. Whether a later ticket has opened is for the books.
    """
    return enter(old, use, old.charged_at_s + OPENS_AFTER_S[-1] if old else now_s)


def enter(old: Record | Stub | None, use: Use, now_s: int) -> Record | NotNow:
    """What becomes of that write, if the ledger's clock reads `now_s` too."""
    ticket = use.entry.ticket
    if isinstance(old, Record):
        if old.entries[-1].uncounted == use.entry:
            return old
        stub, earlier, first = old.stub, old.entries, old.entries[0].ticket
    else:
        stub, earlier, first = old or Stub(0, ticket.mark, now_s), (), None
    if stub.number >= TICKETS or (not first and ticket.mark != stub.mark):
        return NotNow(TICKETS, USED_UP.wait_s, first, None if first else stub.mark)
    wait_s = math.ceil(stub.wait_s(now_s))
    if (ticket.number, ticket.mark) != (stub.number, stub.mark) or wait_s > 0:
        return NotNow(stub.number, max(0, wait_s), first)
    return Record(use.token, use.holder, stub.charged_at_s, (*earlier, use.entry))


def follows(old: Record | Stub | None, new: Record, now_s: float) -> bool:
    """The rule: a write adds the next ticket, as its holder signed it, once it has opened.

    Unless there was a record, the ledger also verifies the token, and that it is this holder's.
    """
    *earlier, latest = new.entries
    written = Stub(latest.ticket.number, latest.ticket.mark, new.charged_at_s)
    if isinstance(old, Record):
        keeps_the_rest = old == Record(new.token, new.holder, new.charged_at_s, tuple(earlier))
        is_next = keeps_the_rest and written == old.stub
    elif old:
        is_next = not earlier and written == old
    else:
        is_next = not earlier and new.has_charge and new.is_dated(now_s)
    is_next = is_next and latest.counts == () and not isinstance(new, Rival)
    return is_next and not written.wait_s(now_s) and latest.ticket.is_signed_by(new.holder)


def pay(record: Record) -> Counter[bytes]:
    """A share to each member of a committee, for each output token that it is paid for."""
    shares = Counter[bytes]()
    for entry, count in zip(record.entries, paid_output(record), strict=True):
        shares.update(dict.fromkeys(entry.ticket.members, count))
    return +shares


def paid_output(record: Record) -> Iterator[int]:
    """For each entry. Those from before protocol 8 come first, and go by their holder's word."""
    room, old = _MOST_PAID_ON_RECEIPTS, [it.ticket for it in record.entries if it.counts is None]
    for at, ticket in enumerate(old):
        count = min(room, ticket.length, _taken_on(ticket, old[at + 1 :]))
        room -= count
        yield count
    yield from (each.paid for each in record.entries[len(old) :])


def _taken_on(ticket: Ticket, later: list[Ticket]) -> int:
    if later and (receipt := later[0].receipt):
        is_early = ticket.receipt and receipt.turn <= ticket.receipt.turn
        return ticket.length if is_early else receipt.taken
    # Under protocol 6, a ticket for 230 after one for 300 was the receipt for 70.
    asked_again = max((each.length for each in later if not each.receipt), default=0)
    return max(0, ticket.length - asked_again)
