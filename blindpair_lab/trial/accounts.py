"""Judges what tokens cost and yielded, from the askers' records and readings of the ledger.

The rules are those of docs/PROMISES.md, stated here again without the ledger's own code.
"""

import math
from collections import Counter
from itertools import pairwise

from blindpair_lab.trial.history import Attempt, Books, History, Meter, Record
from blindpair_lab.trial.violations import Findings, Kind
from blindpair_lab.workloads.workload import Ask

SPARE_TOKENS = 128
COMMITTEE_SIZE = 4
PAID_WITHIN_S = 10.0
_LOSES_MEMORY = ("kill", "leave", "restart", "wipe", "rewind")
_DELAYS = ("pause", "cut", "starve")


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
        debited = meter.length + SPARE_TOKENS - meter.balance if meter else 0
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
            yield Kind.WRONG_PAYOUT, "had paid its committee, and then its record changed"
        elif _is_refilled(before, after):
            yield Kind.DOUBLE_CHARGE, "was charged, and later charged again"


def _is_refilled(before: Meter, after: Meter) -> bool:
    """An attempt that fails gives back what it was allowed and did not send, but no more."""
    has_grown = after.balance + after.allowed > before.balance + before.allowed
    return has_grown or after.length != before.length or after.attempts < before.attempts


def _check_payees(record: Record, readings: list[Books]) -> Findings:
    meters = (books.meters.get(record.token or "") for books in readings)
    shown = {frozenset(attempt.committee) for attempt in record.every_attempt}
    for committee in {frozenset(meter.committee) for meter in meters if meter}:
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
    elif meter and is_unpaid(history, record) and not _lost_its_gateway(history, record, meter):
        yield Kind.WRONG_PAYOUT, "was answered, but its committee was never paid"


def is_unpaid(history: History, record: Record) -> bool:
    """Whether a committee finished, and its record is still open.

    An answer may be whole although its committee failed in the padding, and an asker who spends
    its token again displaces the committee that answered it.
    """
    meter = history.books[-1].meters.get(record.token or "") if history.books else None
    if record.outcome != "finished" or meter is None or meter.is_closed:
        return False
    if any(count.asking is not record for count in history.counts[record.ask]):
        return False
    return _named(record, meter).start + meter.allowed >= meter.length


def _named(record: Record, meter: Meter) -> Attempt:
    """The last that a gateway accepted. A client numbers its attempts from 1, refused ones too."""
    return record.attempts[: meter.number][-1]


def _lost_its_gateway(history: History, record: Record, meter: Meter) -> bool:
    """Only a stop before the payment was due leaves it to the retirement of the token key."""
    last = _named(record, meter)
    due_at = _payment_due_at(history, record, meter)
    return any(
        blow.fault.do in _LOSES_MEMORY and last.gateway in blow.keys
        for blow in history.blows
        if last.at <= blow.at <= due_at
    )


def _payment_due_at(history: History, record: Record, meter: Meter) -> float:
    """10 s after the padding, which nobody reads. An outage in that time starts both again."""
    last, ended_at = _named(record, meter), record.ended_at or history.ended_at
    pace_s = max(0, ended_at - last.at) / max(1, len(record.text) - last.start)
    takes_s = pace_s * max(0, meter.length - len(record.text)) + PAID_WITHIN_S
    outages = [
        (blow.at, blow.at + (blow.fault.for_s or 0))
        for blow in history.blows
        if blow.fault.role in ("ledger", "ledger-leader")
        or (blow.fault.do in _DELAYS and blow.keys & {last.gateway, *last.committee})
    ]
    due_at = ended_at + takes_s
    for from_at, until_at in sorted([*outages, *history.ledger_outages]):
        if from_at <= due_at:
            due_at = max(due_at, until_at + takes_s)
    return due_at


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
    closed = sum(meter.is_closed for meter in books.meters.values())
    if books.payouts != COMMITTEE_SIZE * closed:
        yield Kind.WRONG_PAYOUT, f"paid {books.payouts} shares for {closed} closed records"
