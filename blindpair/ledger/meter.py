"""A credit token is a prepaid meter: its one record in the ledger, and every change to it.

The first `Debit` creates the record, and that is the token's only charge. A gateway sends no more
of an attempt's output than a saved record has debited for that attempt. The debit is also the
payout: each member of a committee earns one share for each output token that is debited for it.
Only output that its hosts never signed can be taken off again.

Two limits govern what a token buys. Its *allowance* is its answer's length plus a spare.

1. What gateways have sent, or may still send, stays within the allowance.
2. All that committees have made stays within twice the allowance. Output that was made, and does
   not count as sent, is *waste*. Some must be forgiven, or one bad host could burn a token. Not all
   can be, since a client whose accomplice is a host reads without fetching.

No gateway can learn what a dead one had sent, and an answer cannot go on under another model. In
both cases the debit is *written off*: it counts as waste, although its client may have had it.

Every write states a total rather than a step, so a gateway that cannot tell whether a write was
saved simply repeats it. There is no I/O here: `metering.py` takes the writes to the ledger.
"""

import contextlib
import enum
from collections import Counter
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from blindpair.base.codec import Bytes32, Count, Decoder, Message
from blindpair.base.errors import PeerFault
from blindpair.ledger.records import Committee, TokenId

SPARE_TOKENS = 128  # or the answer's length, if that is less; for output that is sent in vain
MAX_ATTEMPTS = 8  # each makes a committee read the whole prompt, which no debit pays for
MAX_DECLINED = 16  # So many more may never have run. The limit keeps the record small.
MAX_ENTRIES = MAX_ATTEMPTS + MAX_DECLINED
NONCE_BYTES = 8  # that are random
MARK_BYTES = 8

# A lost gateway takes with it what was debited and not yet fetched. These keep that within the
# spare tokens at any pace, and usually within half of them (journal/the-meter.md).
_AHEAD_TOKENS = 48
_LOW_TOKENS = 16
_MOST_TOKENS_PER_BATCH = 64

_NO_MODEL = bytes(32)


class Attempt(Message):
    # The client numbers its tries, so that a slow write by a gateway that it has left cannot
    # displace the attempt that it is now reading.
    number: Count
    # The gateway draws this for each attempt. Otherwise a client could give one number to two
    # gateways, and both would send the output that was debited once. It begins with the
    # gateway's mark, so that no other can take back what the attempt's committee has earned.
    nonce: bytes
    committee: Committee


class Status(enum.IntEnum):
    OPEN = 0  # Its gateway may send all that is debited.
    SETTLED = 1  # Its gateway has said how much was made, and how much sent.
    DECLINED = 2  # Its gateway has said that it never ran, since a member turned it down.
    WRITTEN_OFF = 3  # A later attempt has made all of it waste.


class Entry(Message):
    """An attempt that the ledger has counted. `sent` and `waste` are 0 while it is open."""

    attempt: Attempt
    debited: Count = 0  # and so paid
    status: Status = Status.OPEN
    sent: Count = 0
    waste: Count = 0

    @property
    def is_open(self) -> bool:
        return self.status is Status.OPEN

    @property
    def spent(self) -> int:
        """Its part of the first limit."""
        return self.debited if self.is_open else self.sent

    @property
    def made(self) -> int:
        """Its part of the second."""
        return self.spent + self.waste


class Meter(Message):
    """The record is the charge and the payouts at once, so that they cannot part ways."""

    length: Count  # of the whole answer, as the first attempt gave it
    entries: tuple[Entry, ...]  # oldest first; only the newest can be debited
    is_closed: bool = False  # and then it never changes again
    model: Bytes32 = _NO_MODEL  # the digest of the newest attempt's

    @property
    def allowance(self) -> int:
        return self.length + min(SPARE_TOKENS, self.length)

    @property
    def debited(self) -> int:
        return sum(entry.debited for entry in self.entries)

    @property
    def balance(self) -> int:
        return self.allowance - sum(entry.spent for entry in self.entries)

    @property
    def longest_retry(self) -> int:
        """The most output tokens that both limits leave for another attempt."""
        return min(self.balance, 2 * self.allowance - sum(entry.made for entry in self.entries))

    @property
    def attempts(self) -> int:
        """Those that count towards `MAX_ATTEMPTS`."""
        declined = sum(entry.status is Status.DECLINED for entry in self.entries)
        return len(self.entries) - min(declined, MAX_DECLINED)


decode_meter: Decoder[Meter] = Decoder(Meter)


class Debit(NamedTuple):
    """Allow `attempt` a total of `up_to` output tokens, or as many as the balance covers.

    It admits the token if that is new, and counts the attempt if that is new.
    """

    token: TokenId
    attempt: Attempt
    length: int  # what is still to be answered as the attempt begins: at admission, all of it
    up_to: int
    is_retry: bool = False  # so says the client, to be served first; a retry admits no token
    model: bytes = _NO_MODEL
    writes_off: bool = False  # The open attempts were recalled, and their gateways did not answer.


class Settle(NamedTuple):
    """The attempt will never send more than `most`, so the rest of its debit goes back."""

    token: TokenId
    attempt: Attempt
    most: int
    closes: bool = False  # Its output was whole, and its client's time is up.
    signed: int = 0  # by both hosts, for which the committee is paid even if it was not sent
    reach: int = 0  # signed by either host, which the other may have passed to the client
    was_declined: bool = False


Write = Debit | Settle


class Refusal(enum.Enum):
    """Why a write changed nothing."""

    SPENT = enum.auto()  # closed, or without the output tokens or the attempts for a new attempt
    SHORT = enum.auto()  # the limits may yet cover it, once earlier attempts are settled
    SUPERSEDED = enum.auto()  # a later attempt has taken its place
    UNCHARGED = enum.auto()  # it is a retry, and the token has no record
    EXPIRED = enum.auto()  # the token's key has been retired


def apply(meter: Meter | None, write: Write) -> Meter | Refusal:
    """The record after `write`, given the record before it, or None for an unused token."""
    if meter is None:
        if isinstance(write, Settle):
            return Refusal.SUPERSEDED
        if write.is_retry:
            return Refusal.UNCHARGED
        meter = Meter(write.length, (Entry(write.attempt),), model=write.model)
    if isinstance(write, Settle):
        return meter if meter.is_closed else _settle(meter, write)
    return Refusal.SPENT if meter.is_closed else _debit(meter, write)


def _debit(meter: Meter, debit: Debit) -> Meter | Refusal:
    if debit.attempt.number > meter.entries[-1].attempt.number:
        meter = _write_off(meter, debit)
        if refusal := _refuse_another_attempt(meter, debit):
            return refusal
        meter = replace(meter, entries=(*meter.entries, Entry(debit.attempt)), model=debit.model)
    *earlier, newest = meter.entries
    if newest.attempt != debit.attempt or not newest.is_open:
        return Refusal.SUPERSEDED
    room = min(meter.balance, 2 * meter.allowance - meter.debited)
    debited = max(newest.debited, min(debit.up_to, newest.debited + room))
    return replace(meter, entries=(*earlier, Entry(debit.attempt, debited)))


def _write_off(meter: Meter, debit: Debit) -> Meter:
    """What a new attempt cannot build on. It is saved only if that attempt is then counted."""
    lost: tuple[Status, ...] = ()
    if debit.model != meter.model:
        lost = (Status.OPEN, Status.SETTLED)
    elif debit.writes_off and meter.longest_retry < debit.length:
        lost = (Status.OPEN,)
    entries = (_written_off(entry) if entry.status in lost else entry for entry in meter.entries)
    return replace(meter, entries=tuple(entries))


def _written_off(entry: Entry) -> Entry:
    return Entry(entry.attempt, entry.debited, Status.WRITTEN_OFF, waste=entry.made)


def _refuse_another_attempt(meter: Meter, debit: Debit) -> Refusal | None:
    """An attempt that could not finish must not displace one that may."""
    unsettled = sum(entry.debited for entry in meter.entries if entry.is_open)
    if meter.attempts >= MAX_ATTEMPTS or meter.longest_retry + unsettled < debit.length:
        return Refusal.SPENT
    return Refusal.SHORT if meter.longest_retry < debit.length else None


def _settle(meter: Meter, settle: Settle) -> Meter:
    entries = tuple(
        _settled(entry, settle) if entry.attempt == settle.attempt and entry.is_open else entry
        for entry in meter.entries
    )
    is_closed = settle.closes and entries[-1].attempt == settle.attempt
    return replace(meter, entries=entries, is_closed=is_closed)


def _settled(entry: Entry, settle: Settle) -> Entry:
    sent = min(entry.debited, settle.most)
    paid = min(entry.debited, max(sent, settle.signed))
    made = max(paid, settle.reach)
    status = Status.DECLINED if settle.was_declined and not made else Status.SETTLED
    return Entry(entry.attempt, paid, status, sent, made - sent)


def is_sound(meter: Meter) -> bool:
    """Whether it keeps the rules that every result of `apply` keeps."""
    numbers = [entry.attempt.number for entry in meter.entries]
    return (
        bool(numbers)
        and meter.attempts <= MAX_ATTEMPTS
        and all(earlier < later for earlier, later in pairwise(numbers))
        and all(len(each.attempt.nonce) <= MARK_BYTES + NONCE_BYTES for each in meter.entries)
        and all(map(_adds_up, meter.entries))
        and meter.balance >= 0
        and meter.debited <= 2 * meter.allowance
    )


def _adds_up(entry: Entry) -> bool:
    if entry.is_open:
        return entry == Entry(entry.attempt, entry.debited)
    if entry.status is Status.DECLINED:
        return entry == Entry(entry.attempt, 0, Status.DECLINED)
    most_sent = entry.debited if entry.status is Status.SETTLED else 0
    return entry.sent <= most_sent and entry.debited <= entry.made


def follows(old: Meter | None, new: Meter) -> bool:
    """Whether `new` is sound, and undoes nothing in `old`, as after any number of writes."""
    if old is None or not is_sound(new):
        return is_sound(new)
    if old.is_closed or new.length != old.length or len(new.entries) < len(old.entries):
        return new == old
    has_grown = len(new.entries) > len(old.entries)
    return (has_grown or new.model == old.model) and all(
        _entry_follows(before, after, before is old.entries[-1], has_grown)
        for before, after in zip(old.entries, new.entries, strict=False)
    )


def _entry_follows(old: Entry, new: Entry, was_newest: bool, has_successor: bool) -> bool:
    if new == old:
        return True
    if new.attempt != old.attempt or (new.status is Status.WRITTEN_OFF and not has_successor):
        return False
    if not old.is_open:
        return old.status is Status.SETTLED and new == _written_off(old)
    return was_newest if new.debited > old.debited else not new.is_open


def mark_of(certificate_name: str) -> bytes:
    return bytes.fromhex(certificate_name)[:MARK_BYTES]


def is_own_step(mark: bytes, old: Meter, new: Meter) -> bool:
    """Whether it leaves other gateways' attempts alone, but for writing them off."""
    return all(
        before.attempt.nonce.startswith(mark) or after in (before, _written_off(before))
        for before, after in zip(old.entries, new.entries, strict=False)
    )


def read_meter(stored: bytes) -> Meter | None:
    """None if it is spoilt. Its token then counts as charged and spent, and never as unused."""
    with contextlib.suppress(PeerFault):
        if is_sound(meter := decode_meter(stored)):
            return meter
    return None


def payouts(meters: Iterable[Meter]) -> Counter[bytes]:
    """The shares that each machine's key has earned."""
    shares = Counter[bytes]()
    for meter in meters:
        for entry in meter.entries:
            shares.update(dict.fromkeys(entry.attempt.committee, entry.debited))
    return +shares


def next_total(allowed: int, reach: int, length: int) -> int:
    """What to debit up to in this batch, for an attempt that will produce `length` output tokens.

    It is `allowed` if no write is due. It follows the committee alone: if it followed the client's
    polls, a relay could mark a record by delaying a link.
    """
    if allowed - reach > _LOW_TOKENS:
        return allowed
    return min(reach + _AHEAD_TOKENS, allowed + _MOST_TOKENS_PER_BATCH, length)
