"""A credit token is a prepaid meter: its one record in the ledger, and every change to it.

The first `Debit` creates the record, and that is the token's only charge. A gateway sends no more
of an attempt's output than a saved record has debited for that attempt. The debit is also the
payout: each member of a committee earns one share for each output token that is debited for it.
Only output that its hosts never signed can be taken off again.

Three limits govern what a token buys. Its *allowance* is its answer's length plus a spare.

1. What gateways have sent, or may still send, stays within the allowance.
2. All that committees have made stays within twice the allowance. Output that was made, and does
   not count as sent, is *waste*. Some must be forgiven, or one bad host could burn a token. Not all
   can be, since a client whose accomplice is a host reads without fetching.
3. A gateway that dies cannot say what it had sent. Its attempt is *written off*, and leaves the
   first two limits. With it, all that can have been sent stays within the length plus 128.

Nothing that the ledger can read follows a client's polls, so in the open a record counts all that
was made as sent. The truth is in each attempt's sealed receipt (`receipts.py`), and a gateway sends
no more than its saved receipt says. A retry opens the receipts. So a client that was away loses
nothing, and one that had its answer gains nothing, whatever has become of the gateway.

A receipt can allow output that never arrives, and the spare pays for that once. From then on the
record also keeps such output (`kept.py`), and a retry is handed that before it is counted.

An answer cannot go on under another model. Then all that went before is *forfeited*, as waste.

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
from blindpair.ledger import kept, receipts
from blindpair.ledger.records import Committee, TokenId
from blindpair.protocol.polls import Stream

SPARE_TOKENS = 128  # or the answer's length, if that is less; for output that is sent in vain
MAX_ATTEMPTS = 8  # each makes a committee read the whole prompt, which no debit pays for
MAX_DECLINED = 16  # So many more may never have run. The limit keeps the record small.
MAX_ENTRIES = MAX_ATTEMPTS + MAX_DECLINED
NONCE_BYTES = 8  # that are random
MARK_BYTES = 8
POINTS_TO_AVOID = 9  # see `gateway/setbacks.py`
# To fetch kept output takes a client some seconds. It does so if less of the spare would be left.
RESERVE_TOKENS = 32

# How far a debit runs ahead of the committee (journal/the-meter.md).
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
    DECLINED = 2  # Its gateway has said that it never ran, since a member declined or was silent.
    WRITTEN_OFF = 3  # Its gateway was gone. At most `sent` had left it.
    FORFEITED = 4  # A later attempt was under another model, so all of it is waste.


class Setback(Message):
    """Who spoilt an attempt. It counts against committees of the same epoch."""

    seats: Count  # a bit for each suspect, by its place in the committee
    points: Count
    epoch: Count


class Entry(Message):
    """An attempt that the ledger has counted. `sent` and `waste` are 0 while it is open."""

    attempt: Attempt
    debited: Count = 0  # and so paid
    status: Status = Status.OPEN
    sent: Count = 0
    waste: Count = 0
    # While it is open, the most that may leave: without a receipt, nothing. Once it is settled,
    # what did leave, unless `sent` says so.
    receipt: bytes = b""
    opening: bytes = b""  # of a settled receipt, by which the gate checks that `sent` could fall
    setback: Setback | None = None

    @property
    def is_open(self) -> bool:
        return self.status is Status.OPEN

    @property
    def yielded(self) -> int:
        """Its part of the third limit."""
        return self.debited if self.is_open else self.sent

    @property
    def spent(self) -> int:
        """Its part of the first."""
        return 0 if self.status is Status.WRITTEN_OFF else self.yielded

    @property
    def made(self) -> int:
        """Its part of the second."""
        return self.spent + self.waste

    def most_sent(self, secret: bytes) -> int:
        """By its receipt. To show another signature on the same token gains a client nothing."""
        if not self.receipt:
            return self.sent
        count = receipts.read(self.receipt, self.opening_by(secret))
        return self.yielded if count is None else min(count, self.yielded)

    def opening_by(self, secret: bytes) -> bytes:
        return receipts.opening(secret, self.attempt.nonce, self.receipt)


class Meter(Message):
    """The record is the charge and the payouts at once, so that they cannot part ways."""

    length: Count  # of the whole answer, as the first attempt gave it
    entries: tuple[Entry, ...]  # oldest first; only the newest can be debited
    is_closed: bool = False  # for good, unless the newest receipt shows output that never left
    model: Bytes32 = _NO_MODEL  # the digest of the newest attempt's
    kept: bytes = b""  # output of the newest attempt, saved with its receipt

    @property
    def allowance(self) -> int:
        return self.length + min(SPARE_TOKENS, self.length)

    @property
    def debited(self) -> int:
        return sum(entry.debited for entry in self.entries)

    @property
    def balance(self) -> int:
        spent = sum(entry.spent for entry in self.entries)
        yielded = sum(entry.yielded for entry in self.entries)
        return min(self.allowance - spent, self.length + SPARE_TOKENS - yielded)

    @property
    def pay_left(self) -> int:
        """Pay keeps to the second limit too, apart from that of attempts that were written off."""
        paid = (each.debited for each in self.entries if each.debited <= each.made)
        return 2 * self.allowance - sum(paid)

    @property
    def longest_retry(self) -> int:
        """The most output tokens that the limits leave for another attempt."""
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
    secret: bytes = b""  # which opens the token's receipts, and is not saved
    receipt: bytes = b""
    # Until its gateway has seen the record, it cannot know what receipt an old token can afford.
    has_seen_record: bool = True
    epoch: int = 0  # of its committee
    is_cornered: bool = False  # so that a sole wrong tag is forgiven (`gateway/setbacks.py`)
    kept: bytes = b""
    forgoes: bytes = b""  # the manifest of kept output that its client cannot read
    series: bytes = b""  # see `bars.py`

    def __repr__(self) -> str:
        return f"Debit({self.attempt.number}, {self.length}, {self.up_to})"


class Settle(NamedTuple):
    """The attempt will never send more than `most`, so the rest of its debit goes back."""

    token: TokenId
    attempt: Attempt
    most: int
    closes: bool = False  # Its output was whole, and its client's time is up.
    signed: int = 0  # by both hosts, for which the committee is paid even if it was not sent
    reach: int = 0  # signed by either host, which the other may have passed to the client
    was_declined: bool = False
    receipt: bytes = b""  # if `most` does not tell what was sent
    setback: Setback | None = None
    kept: bytes = b""


Write = Debit | Settle


class Refusal(enum.Enum):
    """Why a write changed nothing."""

    SPENT = enum.auto()  # closed, or without the output tokens or the attempts for a new attempt
    SHORT = enum.auto()  # the limits may yet cover it, once earlier attempts are settled
    SUPERSEDED = enum.auto()  # a later attempt has taken its place
    UNCHARGED = enum.auto()  # it is a retry, and the token has no record
    AVOIDED = enum.auto()  # members of its committee have spoilt this token's attempts
    EXPIRED = enum.auto()  # the token's key has been retired


def apply(meter: Meter | None, write: Write) -> Meter | Refusal:
    """The record after `write`, given the record before it, or None for an unused token.

    If it lacks a debit's attempt, that is not counted, and its client is to fetch what is `owed`.
    """
    if meter is None:
        if isinstance(write, Settle):
            return Refusal.SUPERSEDED
        if write.is_retry:
            return Refusal.UNCHARGED
        meter = Meter(write.length, (Entry(write.attempt),), model=write.model)
    if isinstance(write, Settle):
        return meter if meter.is_closed else _settle(meter, write)
    if write.attempt.number > meter.entries[-1].attempt.number:
        if owed(ended := _with_attempts_ended(meter, write), write):
            return ended
        meter = _open_receipts(meter, write.secret)
    return Refusal.SPENT if meter.is_closed else _debit(meter, write)


def _with_attempts_ended(meter: Meter, debit: Debit) -> Meter:
    may_write_off = meter.entries[-1].is_open and debit.model == meter.model
    return _write_off(meter, debit) if may_write_off else meter


def owed(meter: Meter, debit: Debit) -> Stream | None:
    """Kept output that a retry's client lacks, and that the token cannot well afford again.

    None while its attempt is open, since its gateway may yet settle for less than it has kept.
    """
    newest, secret = meter.entries[-1], debit.secret
    if not meter.kept or newest.is_open or debit.model != meter.model:
        return None
    opened = _open_receipts(meter, secret)
    if not opened.is_closed and opened.longest_retry >= debit.length + RESERVE_TOKENS:
        return None
    found = kept.read(meter.kept, secret, newest.attempt.nonce, newest.most_sent(secret))
    if found is None or found.stream.manifest == debit.forgoes:
        return None
    return found.stream if found.stream.has(found.length - debit.length) else None


def _debit(meter: Meter, debit: Debit) -> Meter | Refusal:
    if debit.attempt.number > meter.entries[-1].attempt.number:
        meter = _write_off(meter, debit)
        if refusal := _refuse_another_attempt(meter, debit):
            return refusal
        entries = (*meter.entries, Entry(debit.attempt))
        meter = replace(meter, entries=entries, model=debit.model, kept=b"")
    *earlier, newest = meter.entries
    if newest.attempt != debit.attempt or not newest.is_open:
        return Refusal.SUPERSEDED
    room = min(meter.balance, meter.pay_left)
    debited = max(newest.debited, min(debit.up_to, newest.debited + room))
    receipt = debit.receipt if debit.has_seen_record or not earlier else b""
    # A write that went unanswered can land after a later one. A receipt begins with its serial.
    receipt, output = max((receipt, debit.kept), (newest.receipt, meter.kept))
    entries = (*earlier, Entry(debit.attempt, debited, receipt=receipt))
    return replace(meter, entries=entries, kept=output)


def _open_receipts(meter: Meter, secret: bytes) -> Meter:
    """Of the settled attempts. Like a write-off, it is saved only if a new attempt is counted."""
    entries = tuple(_opened(entry, entry.opening_by(secret)) for entry in meter.entries)
    is_closed = meter.is_closed and entries[-1] == meter.entries[-1]
    return replace(meter, entries=entries, is_closed=is_closed)


def _opened(entry: Entry, opening: bytes) -> Entry:
    sent = receipts.read(entry.receipt, opening)
    if entry.status is not Status.SETTLED or sent is None or sent >= entry.sent:
        return entry
    return replace(entry, sent=sent, waste=entry.made - sent, opening=opening)


def _write_off(meter: Meter, debit: Debit) -> Meter:
    """What a new attempt cannot build on."""
    if debit.model != meter.model:
        return replace(meter, entries=tuple(map(_forfeited, meter.entries)))
    if not debit.writes_off or meter.longest_retry >= debit.length:
        return meter
    entries = (
        Entry(each.attempt, each.debited, Status.WRITTEN_OFF, each.most_sent(debit.secret))
        if each.is_open
        else each
        for each in meter.entries
    )
    return replace(meter, entries=tuple(entries))


def _forfeited(entry: Entry) -> Entry:
    if entry.status is Status.DECLINED:
        return entry
    name, debited = entry.attempt, entry.debited
    return Entry(name, debited, Status.FORFEITED, waste=entry.made, opening=entry.opening)


def _refuse_another_attempt(meter: Meter, debit: Debit) -> Refusal | None:
    """An attempt that could not finish must not displace one that may."""
    unsettled = sum(entry.debited for entry in meter.entries if entry.is_open)
    if meter.attempts >= MAX_ATTEMPTS or meter.longest_retry + unsettled < debit.length:
        return Refusal.SPENT
    if _is_avoided(meter, debit):
        return Refusal.AVOIDED
    return Refusal.SHORT if meter.longest_retry < debit.length else None


def _is_avoided(meter: Meter, debit: Debit) -> bool:
    wrong_tags = sum(it.setback.points >= POINTS_TO_AVOID for it in meter.entries if it.setback)
    may_forgive = debit.is_cornered and wrong_tags == 1
    points = Counter[frozenset[bytes]]()
    for entry in meter.entries:
        if (setback := entry.setback) and setback.epoch == debit.epoch:
            if may_forgive and setback.points >= POINTS_TO_AVOID:
                continue
            seats = enumerate(entry.attempt.committee)
            suspects = frozenset(key for seat, key in seats if setback.seats >> seat & 1)
            points[suspects] += setback.points
    return avoids(points, debit.attempt.committee)


def avoids(points: Counter[frozenset[bytes]], members: Iterable[bytes]) -> bool:
    """Several suspects are avoided only together."""
    seated = set(members)
    return any(total >= POINTS_TO_AVOID and each <= seated for each, total in points.items())


def _settle(meter: Meter, settle: Settle) -> Meter:
    entries = tuple(
        _settled(entry, settle) if entry.attempt == settle.attempt and entry.is_open else entry
        for entry in meter.entries
    )
    is_newest = entries[-1].attempt == settle.attempt
    # A write-off counts as sent all that the receipt allowed, which may never have left.
    may_close = settle.closes and entries[-1].status is not Status.WRITTEN_OFF
    # If it was withdrawn before all had left, its client needs another attempt.
    is_closed = may_close and is_newest and entries[-1].sent >= settle.signed
    output = settle.kept if is_newest and meter.entries[-1].is_open else meter.kept
    return replace(meter, entries=entries, is_closed=is_closed, kept=output)


def _settled(entry: Entry, settle: Settle) -> Entry:
    sent = min(entry.debited, settle.most)
    paid = min(entry.debited, max(sent, settle.signed))
    made = max(paid, settle.reach)
    status = Status.DECLINED if settle.was_declined and not made else Status.SETTLED
    receipt = settle.receipt if status is Status.SETTLED else b""
    return Entry(entry.attempt, paid, status, sent, made - sent, receipt, setback=settle.setback)


def is_sound(meter: Meter) -> bool:
    """Whether it keeps the rules that every result of `apply` keeps."""
    numbers = [entry.attempt.number for entry in meter.entries]
    return (
        bool(numbers)
        and meter.attempts <= MAX_ATTEMPTS
        and all(earlier < later for earlier, later in pairwise(numbers))
        and all(len(each.attempt.nonce) <= MARK_BYTES + NONCE_BYTES for each in meter.entries)
        and len(meter.kept) <= kept.MOST_BYTES
        and all(map(_adds_up, meter.entries))
        and all(each.debited <= meter.allowance for each in meter.entries)
        and min(meter.balance, meter.pay_left) >= 0
    )


def _adds_up(entry: Entry) -> bool:
    if len(entry.receipt) > receipts.RECEIPT_BYTES or len(entry.opening) > receipts.OPENING_BYTES:
        return False
    name, debited, status = entry.attempt, entry.debited, entry.status
    match status:
        case Status.OPEN:
            return entry == Entry(name, debited, receipt=entry.receipt)
        case Status.SETTLED:
            return entry.sent <= debited <= entry.made
        case Status.DECLINED:
            return entry == Entry(name, 0, status, setback=entry.setback)
        case Status.WRITTEN_OFF:
            return entry == Entry(name, debited, status, min(entry.sent, debited))
        case Status.FORFEITED:
            return entry == Entry(name, debited, status, waste=entry.waste, opening=entry.opening)


def follows(old: Meter | None, new: Meter) -> bool:
    """Whether `new` is sound, and undoes nothing in `old`, as after any number of writes."""
    if old is None or not is_sound(new):
        return is_sound(new)
    if new.length != old.length or len(new.entries) < len(old.entries):
        return False
    has_grown = len(new.entries) > len(old.entries)
    last = old.entries[-1]
    if old.is_closed and not (
        has_grown and _was_unfetched(last, new.entries[len(old.entries) - 1])
    ):
        return new == old
    return (has_grown or new.model == old.model) and all(
        _entry_follows(before, after, before is last, has_grown, bool(new.kept))
        for before, after in zip(old.entries, new.entries, strict=False)
    )


def _was_unfetched(old: Entry, new: Entry) -> bool:
    return _opened(old, new.opening) != old


def _entry_follows(
    old: Entry, new: Entry, was_newest: bool, has_successor: bool, keeps_output: bool
) -> bool:
    if new == old:
        return True
    if new.attempt != old.attempt:
        return False
    if not old.is_open:
        return has_successor and _is_retrys_step(old, new)
    if new.is_open:
        return was_newest and new.debited >= old.debited
    needs_successor = {Status.WRITTEN_OFF: not keeps_output, Status.FORFEITED: True}.get(new.status)
    return (was_newest or new.debited <= old.debited) and (has_successor or not needs_successor)


def _is_retrys_step(old: Entry, new: Entry) -> bool:
    """What one debit can do to an earlier attempt. None of it touches the pay."""
    if old.is_open and new.status is Status.WRITTEN_OFF:
        return new.debited == old.debited
    opened = _opened(old, new.opening)
    return new in (opened, _forfeited(opened))


def mark_of(certificate_name: str) -> bytes:
    return bytes.fromhex(certificate_name)[:MARK_BYTES]


def is_own_step(mark: bytes, old: Meter, new: Meter) -> bool:
    """Whether it leaves other gateways' attempts alone, but for what a retry does to them."""
    if new.kept != old.kept and not new.entries[-1].attempt.nonce.startswith(mark):
        return False
    return all(
        before.attempt.nonce.startswith(mark) or _is_retrys_step(before, after)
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
