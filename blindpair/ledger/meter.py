"""A credit token is a prepaid meter: its one record in the ledger, and every change to it.

The first `Debit` creates the record, and that is the token's only charge. A gateway sends no more
of an attempt's output than a saved record has debited for that attempt. So whatever crashes, a
token yields at most its answer's length plus `SPARE_TOKENS`.

The debit is also the payout: each member of a committee earns one share for each output token that
is debited for it. Only output that never left the gateway can be taken off again. So a committee
is paid before its client has the output, and neither a client nor a crash can undo that.

Every write states a total rather than a step, so a gateway that cannot tell whether a write was
saved simply repeats it. There is no I/O here: `metering.py` takes the writes to the ledger.
"""

import enum
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from blindpair.base.codec import Count, Decoder, Message
from blindpair.ledger.records import Committee, TokenId

SPARE_TOKENS = 128  # pays for output that was debited, and then lost with a gateway
MAX_ATTEMPTS = 8  # each makes a committee read the whole prompt, which no debit pays for
NONCE_BYTES = 8

# A lost gateway takes with it what was debited and not yet fetched. These keep that within the
# spare tokens at any pace, and usually within half of them (journal/the-meter.md).
_AHEAD_TOKENS = 48
_LOW_TOKENS = 16
_MOST_TOKENS_PER_BATCH = 64


class Attempt(Message):
    # The client numbers its tries, so that a slow write by a gateway that it has left cannot
    # displace the attempt that it is now reading.
    number: Count
    # The gateway draws this for each attempt. Otherwise a client could give one number to two
    # gateways, and both would send the output that was debited once.
    nonce: bytes
    committee: Committee


class Entry(Message):
    """An attempt that the ledger has counted."""

    attempt: Attempt
    debited: Count = 0
    is_settled: bool = False  # its gateway has given back what it will never send


class Meter(Message):
    """The record is the charge and the payouts at once, so that they cannot part ways."""

    length: Count  # of the whole answer, as the first attempt gave it
    entries: tuple[Entry, ...]  # oldest first; only the newest can be debited
    is_closed: bool = False  # and then it never changes again

    @property
    def debited(self) -> int:
        return sum(entry.debited for entry in self.entries)

    @property
    def balance(self) -> int:
        return self.length + SPARE_TOKENS - self.debited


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


class Settle(NamedTuple):
    """The attempt will never send more than `most`, so the rest of its debit goes back."""

    token: TokenId
    attempt: Attempt
    most: int
    closes: bool = False  # Its output was whole, and its client's time is up.


Write = Debit | Settle


class Refusal(enum.Enum):
    """Why a write changed nothing."""

    SPENT = enum.auto()  # closed, or without the balance or the attempts for a new attempt
    SHORT = enum.auto()  # the balance may yet cover it, once earlier attempts are settled
    SUPERSEDED = enum.auto()  # a later attempt has taken its place
    EXPIRED = enum.auto()  # the token's key has been retired


def apply(meter: Meter | None, write: Write) -> Meter | Refusal:
    """The record after `write`, given the record before it, or None for an unused token."""
    if meter is None:
        if isinstance(write, Settle) or write.is_retry:
            return Refusal.SUPERSEDED
        meter = Meter(write.length, (Entry(write.attempt),))
    if isinstance(write, Settle):
        return meter if meter.is_closed else _settle(meter, write)
    return Refusal.SPENT if meter.is_closed else _debit(meter, write)


def _debit(meter: Meter, debit: Debit) -> Meter | Refusal:
    *earlier, newest = meter.entries
    if debit.attempt.number > newest.attempt.number:
        if refusal := _refuse_another_attempt(meter, debit.length):
            return refusal
        earlier.append(newest)
        newest = Entry(debit.attempt)
    if newest.attempt != debit.attempt or newest.is_settled:
        return Refusal.SUPERSEDED
    debited = max(newest.debited, min(debit.up_to, newest.debited + meter.balance))
    return replace(meter, entries=(*earlier, Entry(debit.attempt, debited)))


def _refuse_another_attempt(meter: Meter, length: int) -> Refusal | None:
    """An attempt that could not finish must not displace one that may."""
    unsettled = sum(entry.debited for entry in meter.entries if not entry.is_settled)
    if len(meter.entries) >= MAX_ATTEMPTS or meter.balance + unsettled < length:
        return Refusal.SPENT
    return Refusal.SHORT if meter.balance < length else None


def _settle(meter: Meter, settle: Settle) -> Meter:
    entries = tuple(
        Entry(entry.attempt, min(entry.debited, settle.most), is_settled=True)
        if entry.attempt == settle.attempt
        else entry
        for entry in meter.entries
    )
    return Meter(meter.length, entries, settle.closes and entries[-1].attempt == settle.attempt)


def payouts(meters: Iterable[Meter]) -> Counter[bytes]:
    """The shares that each machine's key has earned."""
    shares = Counter[bytes]()
    for meter in meters:
        for entry in meter.entries:
            shares.update(dict.fromkeys(entry.attempt.committee, entry.debited))
    return +shares


def next_total(allowed: int, produced: int, length: int) -> int:
    """What to debit up to in this batch, for an attempt that will produce `length` output tokens.

    It is `allowed` if no write is due. It follows the committee alone: if it followed the client's
    polls, a relay could mark a record by delaying a link.
    """
    if allowed - produced > _LOW_TOKENS:
        return allowed
    return min(produced + _AHEAD_TOKENS, allowed + _MOST_TOKENS_PER_BATCH, length)
