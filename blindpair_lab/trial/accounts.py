"""Judges what tokens cost and yielded, from the askers' records and readings of the ledger.

The rules are those of docs/PROMISES.md, stated here again without the ledger's own code.
"""

import math
from collections import Counter
from itertools import pairwise

from blindpair_lab.trial.history import Attempt, Books, History, Meter, Record, attempt_of
from blindpair_lab.trial.violations import Findings, Kind
from blindpair_lab.workloads.workload import Ask

SPARE_TOKENS = 128
COMMITTEE_SIZE = 4
CLOSED_WITHIN_S = 125.0  # of the counting of its last attempt
_RECOVERS_WITHIN_S = 10.0
_LOSES_MEMORY = ("kill", "leave", "restart", "wipe", "rewind")


def check_token(history: History, record: Record) -> Findings:
    yield from _check_yield(record, history.asks[record.ask], history.books)
    yield from _check_changes(record, history.books)
    yield from _check_payees(record, history.books)
    if history.is_settled:
        yield from _check_settlement(history, record)


def _check_yield(record: Record, ask: Ask, readings: list[Books]) -> Findings:
    """A token yields at most its length and the spare, only what is debited, and none if closed."""
    if (got := len(record.text) + record.replay_tokens) > _padded(ask.max_tokens) + SPARE_TOKENS:
        yield Kind.OVERSPEND, f"got {got} output tokens for a length of {ask.max_tokens}"
    pieces = [*record.pieces, *(piece for replay in record.replays for piece in replay.pieces)]
    for books in readings:
        meter = books.meters.get(record.token or "")
        if meter and meter.length > _padded(ask.max_tokens):
            yield Kind.OVERSPEND, f"was sold a length of {meter.length} for {ask.max_tokens}"
            return
        debited = meter.debited if meter else 0
        if meter and debited > meter.length + SPARE_TOKENS:
            yield Kind.OVERSPEND, f"was debited {debited} for a length of {meter.length}"
            return
        if got > debited and sum(len(p.text) for p in pieces if p.at < books.from_at) > debited:
            yield Kind.OVERSPEND if meter else Kind.LOST_CHARGE, "got output that was not debited"
            return
        is_closed = meter is not None and meter.is_closed
        if is_closed and any(r.pieces and r.sent_at > books.until_at for r in record.replays):
            yield Kind.OVERSPEND, "asked again once its token was closed, and got output"
            return


def _padded(max_tokens: int) -> int:
    """A token's length is the one that its client showed the gateway, and could have read."""
    return 16 if max_tokens <= 16 else 32 if max_tokens <= 32 else math.ceil(max_tokens / 50) * 50


def _check_changes(record: Record, readings: list[Books]) -> Findings:
    """A token has one record, so a ledger that charges or pays twice must forget or rewrite it."""
    for before, after in pairwise(books.meters.get(record.token or "") for books in readings):
        if before is None or before == after:
            continue
        if after is None:
            yield Kind.LOST_CHARGE, "had a charge, which then vanished"
        elif before.is_closed:
            yield Kind.WRONG_PAYOUT, "was closed, and then its record changed"
        elif _is_refilled(before, after):
            yield Kind.DOUBLE_CHARGE, "was charged, and later charged again"
        elif _has_paid_in_vain(before, after):
            yield Kind.WRONG_PAYOUT, "changed the pay of an attempt that was settled or replaced"


def _is_refilled(before: Meter, after: Meter) -> bool:
    """Entries are only added, and only by being settled does one give anything back."""
    if after.length != before.length or len(after.entries) < len(before.entries):
        return True
    return any(
        (old.number, old.committee) != (new.number, new.committee)
        or (new.debited < old.debited and not new.is_settled)
        for old, new in zip(before.entries, after.entries, strict=False)
    )


def _has_paid_in_vain(before: Meter, after: Meter) -> bool:
    return any(
        new != old if old.is_settled else new.debited > old.debited and old != before.entries[-1]
        for old, new in zip(before.entries, after.entries, strict=False)
    )


def _check_payees(record: Record, readings: list[Books]) -> Findings:
    meters = {books.meters.get(record.token or "") for books in readings}
    shown = {frozenset(attempt.committee) for attempt in record.every_attempt}
    entries = (entry for meter in meters if meter for entry in meter.entries)
    for committee in {frozenset(entry.committee) for entry in entries}:
        if len(committee) != COMMITTEE_SIZE:
            yield Kind.WRONG_PAYOUT, "names other than four machines to be paid"
        elif committee not in shown:
            yield Kind.WRONG_PAYOUT, "names a committee to be paid that never had its question"


def _check_settlement(history: History, record: Record) -> Findings:
    meter = history.books[-1].meters.get(record.token or "")
    if record.outcome in ("refused", "invalid"):
        if meter:
            yield Kind.UNFAIR_CHARGE, f"was {record.outcome}, yet charged"
    elif meter is None and (record.accepted_at is not None or record.pieces):
        yield Kind.LOST_CHARGE, "was accepted, but not charged"
    elif is_unpaid(history, record):
        yield Kind.WRONG_PAYOUT, "got output for which the committee that made it is not paid"
    elif _is_left_open(history, record):
        yield Kind.LEAK, "was answered, but its record was never closed"


def is_unpaid(history: History, record: Record) -> bool:
    """Whether any output that it got lies outside what is debited for its attempts.

    Nothing excuses that: not a lost gateway, a later attempt, or another question on the token.
    """
    meter = history.books[-1].meters.get(record.token or "") if history.books else None
    if meter is None:
        return False
    for asking in record.askings:
        paid = {
            index
            for entry in meter.entries
            if (attempt := attempt_of(entry, asking))
            for index in range(attempt.start, attempt.start + entry.debited)
        }
        if not paid.issuperset(range(sum(len(piece.text) for piece in asking.pieces))):
            return True
    return False


def _is_left_open(history: History, record: Record) -> bool:
    """Whether a reading found it open when it was overdue, before another question took it.

    An answer can be whole although its committee failed in the padding. Its record stays open.
    """
    if record.outcome != "finished":
        return False
    for books in history.books:
        meter = books.meters.get(record.token or "")
        counts = [each for each in history.counts[record.ask] if each.until_at <= books.until_at]
        if not meter or meter.is_closed or not counts or counts[-1].asking is not record:
            continue
        newest = meter.entries[-1]
        attempt = attempt_of(newest, record)
        if attempt and (not newest.is_settled or attempt.start + newest.debited >= meter.length):
            due_at = _closing_due_at(history, attempt, counts[-1].until_at)
            if books.from_at > due_at:
                return True
    return False


def _closing_due_at(history: History, attempt: Attempt, counted_at: float) -> float:
    """An outage at that time puts it off. Only a gateway that stopped before then never closes."""
    its_own = [blow for blow in history.blows if attempt.gateway in blow.keys]
    of_ledger = [blow for blow in history.blows if blow.fault.role in ("ledger", "ledger-leader")]
    outages = [(blow.at, blow.at + (blow.fault.for_s or 0)) for blow in (*its_own, *of_ledger)]
    due_at = counted_at + CLOSED_WITHIN_S
    for from_at, until_at in sorted([*outages, *history.ledger_outages]):
        if from_at <= due_at:
            due_at = max(due_at, until_at + _RECOVERS_WITHIN_S)
    has_stopped = any(
        blow.fault.do in _LOSES_MEMORY and attempt.at <= blow.at <= due_at for blow in its_own
    )
    return math.inf if has_stopped else due_at


def check_ledger(history: History) -> Findings:
    for complaint in sorted({each for books in history.books for each in books.complaints}):
        yield Kind.CREDIT_NOT_CONSERVED, f"says that {complaint}"
    tokens = Counter(record.token for record in history.records if record.token)
    tokens.update(history.cover_tokens)
    if any(count > 1 for count in tokens.values()):
        yield Kind.CREDIT_NOT_CONSERVED, "issued one token twice"
    if history.is_settled:
        yield from _check_totals(
            history.books[-1], history.cover_tokens, set(tokens), len(history.records)
        )


def _check_totals(books: Books, cover: frozenset[str], tokens: set[str], askers: int) -> Findings:
    # Each asker draws one token. Its draw may have been paid for and its reply lost.
    if not (got := len(tokens - cover)) <= books.drawn <= askers:
        yield Kind.CREDIT_NOT_CONSERVED, f"sold {books.drawn} tokens; clients got {got}"
    if len(cover) > books.drawn_for_cover:
        yield Kind.CREDIT_NOT_CONSERVED, f"sold {books.drawn_for_cover} for {len(cover)} of cover"
    if strangers := books.meters.keys() - tokens:
        yield Kind.DOUBLE_CHARGE, f"has {len(strangers)} more charges than its askers account for"
    debited = sum(meter.debited for meter in books.meters.values())
    if books.payouts != COMMITTEE_SIZE * debited:
        yield Kind.WRONG_PAYOUT, f"paid {books.payouts} shares for {debited} output tokens"
