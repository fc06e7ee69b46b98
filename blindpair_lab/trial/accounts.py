"""Judges what tokens cost and yielded, from the askers' records and readings of the ledger.

The rules are those of docs/PROMISES.md, stated here again without the ledger's own code.
"""

import math
from collections import Counter
from itertools import pairwise

from blindpair_lab.trial.history import Books, History, Meter, Record, attempt_of
from blindpair_lab.trial.violations import Findings, Kind
from blindpair_lab.workloads.workload import Ask

SPARE_TOKENS = 128
COMMITTEE_SIZE = 4
CLOSED_WITHIN_S = 125.0  # of the counting of its last attempt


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
    elif meter and _is_left_open(history, record, meter):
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


def _is_left_open(history: History, record: Record, meter: Meter) -> bool:
    """A fault of its gateway or of the ledger may put that off, and so may another question.

    An answer can be whole although its committee failed in the padding. Its record stays open.
    """
    counts, newest = history.counts[record.ask], meter.entries[-1]
    attempt = attempt_of(newest, record)
    if (
        meter.is_closed
        or record.replays
        or record.outcome != "finished"
        or not (attempt and counts)
    ):
        return False
    is_disturbed = history.ledger_outages or any(
        blow.fault.role in ("ledger", "ledger-leader") or attempt.gateway in blow.keys
        for blow in history.blows
    )
    is_due = history.books[-1].from_at > counts[-1].until_at + CLOSED_WITHIN_S
    is_whole = not newest.is_settled or attempt.start + newest.debited >= meter.length
    return is_due and is_whole and not is_disturbed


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
