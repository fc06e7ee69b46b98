"""Judges what tokens cost and yielded, from the askers' records and readings of the ledger.

The rules are those of docs/PROMISES.md, stated here again without the ledger's own code.
"""

import math
from collections import Counter
from itertools import pairwise

from msgspec.structs import replace

from blindpair_lab.trial.history import (
    Attempt,
    Books,
    Count,
    Entry,
    History,
    Meter,
    Record,
    attempt_of,
)
from blindpair_lab.trial.violations import Findings, Kind
from blindpair_lab.workloads.workload import Ask

SPARE_TOKENS = 128
MAX_ATTEMPTS = 8
MAX_DECLINED = 16
COMMITTEE_SIZE = 4
CLOSED_WITHIN_S = 125.0  # of when its gateway learns that its last attempt is counted
_RECOVERS_WITHIN_S = 10.0
_BUYS_NO_MORE = "the credit token buys no more"
_LOSES_MEMORY = ("kill", "leave", "restart", "wipe", "rewind")


def check_token(history: History, record: Record) -> Findings:
    yield from _check_yield(record, history.asks[record.ask], history.books)
    yield from _check_changes(record, history.books)
    yield from _check_payees(record, history.books)
    yield from _check_write_offs(history, record)
    if history.is_settled:
        yield from _check_settlement(history, record)
        yield from _check_continuation(history, record)


def _check_yield(record: Record, ask: Ask, readings: list[Books]) -> Findings:
    """A token yields only what is debited and not given back, and nothing once it is closed.

    That is at most its allowance and what has been written off, and at most its length plus 128.
    Two known bugs are let pass: a change of model yields more (H2), and a receipt undoes a closing
    (N-check-8). All that the token had yielded by then must fit that receipt.
    """
    got = len(record.text) + record.replay_tokens
    last = readings[-1].meters.get(record.token or "") if readings else None
    entries = last.entries if last else ()
    written_off = sum(entry.sent for entry in entries if entry.status == "written off")
    forfeited = sum(entry.debited for entry in entries if entry.status == "forfeited")
    length = _padded(ask.max_tokens)
    if got > min(_allowance(length) + written_off, length + SPARE_TOKENS) + forfeited:
        yield Kind.OVERSPEND, f"got {got} output tokens for a length of {ask.max_tokens}"
    pieces = [*record.pieces, *(piece for replay in record.replays for piece in replay.pieces)]
    for books in readings:
        meter = books.meters.get(record.token or "")
        if meter and meter.length > _padded(ask.max_tokens):
            yield Kind.OVERSPEND, f"was sold a length of {meter.length} for {ask.max_tokens}"
            return
        if meter and (excess := _excess(meter)):
            yield Kind.OVERSPEND, f"{excess}, for a length of {meter.length}"
            return
        debited = sum(entry.yielded for entry in meter.entries) if meter else 0
        had = sum(len(p.text) for p in pieces if p.at < books.from_at)
        if min(got, had) > debited:
            yield Kind.OVERSPEND if meter else Kind.LOST_CHARGE, "got output that was not debited"
            return
        is_closed = meter is not None and meter.is_closed and not _is_reopened(meter, last, had)
        if is_closed and any(r.pieces and r.sent_at > books.until_at for r in record.replays):
            yield Kind.OVERSPEND, "asked again once its token was closed, and got output"
            return


def _is_reopened(closed: Meter, later: Meter | None, had: int = 0) -> bool:
    if later is None or len(later.entries) <= len(closed.entries):
        return False
    opened = later.entries[: len(closed.entries)]
    return opened[-1].sent < closed.entries[-1].sent and had <= sum(it.yielded for it in opened)


def _allowance(length: int) -> int:
    return length + min(SPARE_TOKENS, length)


def _attempts(meter: Meter) -> int:
    declined = sum(entry.status == "declined" for entry in meter.entries)
    return len(meter.entries) - min(declined, MAX_DECLINED)


def _excess(meter: Meter) -> str | None:
    if (spent := sum(entry.spent for entry in meter.entries)) > _allowance(meter.length):
        return f"has spent {spent}"
    kept = [entry for entry in meter.entries if entry.status != "forfeited"]
    if (yielded := sum(entry.yielded for entry in kept)) > meter.length + SPARE_TOKENS:
        return f"may have yielded {yielded}"
    paid = sum(entry.debited for entry in meter.entries if not _is_written_off(entry))
    if paid > 2 * _allowance(meter.length):
        return f"has paid for {paid}"
    if _attempts(meter) > MAX_ATTEMPTS:
        return f"has had {_attempts(meter)} attempts"
    if any(
        each.debited > (_allowance(meter.length) if _is_written_off(each) else _made(each))
        for each in meter.entries
    ):
        return "has paid for output that is neither spent nor waste"
    if any(each.waste or each.sent for each in meter.entries if each.status == "declined"):
        return "has output from an attempt that never ran"
    return None


def _made(entry: Entry) -> int:
    return entry.spent + entry.waste


def _is_written_off(entry: Entry) -> bool:
    """Even if it has been forfeited since, which then adds no waste."""
    return entry.status == "written off" or (entry.status == "forfeited" and not entry.waste)


def _check_write_offs(history: History, record: Record) -> Findings:
    """Only a gateway that could not answer a recall excuses one."""
    meters = [each for books in history.books if (each := books.meters.get(record.token or ""))]
    if not meters or _ledger_outages(history):
        return
    hurt = {key for blow in history.blows for key in blow.keys}
    for entry in meters[-1].entries:
        attempts = (attempt_of(entry, asking) for asking in record.askings)
        if entry.status == "written off" and not any(it and it.gateway in hurt for it in attempts):
            yield Kind.OVERSPEND, "had a debit written off, although its gateway was well"


def _check_continuation(history: History, record: Record) -> Findings:
    """A question that is told to pay again must have run into one of its token's limits."""
    if _BUYS_NO_MORE not in (record.error or "") or record.replays or history.tamperings:
        return
    rest = _padded(history.asks[record.ask].max_tokens) - len(record.text)
    meters = []
    for books in history.books:
        if meter := books.meters.get(record.token or ""):
            meters.append(meter)
        if books.from_at > (record.ended_at or math.inf):
            break  # What became of the record afterwards is no excuse.
    if meters and all(_covers(meter, rest) for meter in meters):
        yield Kind.DOUBLE_CHARGE, f"was told that its token buys no more, with {rest} to go"


def _covers(meter: Meter, rest: int) -> bool:
    """An open entry is no obstacle: it is either settled when recalled, or written off."""
    ended = [entry for entry in meter.entries if entry.status != "open"]
    allowance = _allowance(meter.length)
    has_room = (
        sum(entry.spent for entry in ended) + rest <= allowance
        and sum(map(_made, ended)) + rest <= 2 * allowance
        and sum(entry.sent for entry in ended) + rest <= meter.length + SPARE_TOKENS
    )
    return has_room and _attempts(meter) < MAX_ATTEMPTS and not meter.is_closed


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
        elif before.is_closed and not _is_reopened(before, after):
            yield Kind.WRONG_PAYOUT, "was closed, and then its record changed"
        elif _is_refilled(before, after):
            yield Kind.DOUBLE_CHARGE, "was charged, and later charged again"
        elif _has_paid_in_vain(before, after):
            yield Kind.WRONG_PAYOUT, "changed the pay of an attempt that was settled or replaced"


def _is_refilled(before: Meter, after: Meter) -> bool:
    """Entries are only added, and one gives back only by being settled, or for a retry."""
    if after.length != before.length or len(after.entries) < len(before.entries):
        return True
    has_retry = len(after.entries) > len(before.entries)
    return any(
        (old.number, old.committee) != (new.number, new.committee)
        or (new.debited < old.debited and new.status == "open")
        or (new.status == "settled" and new.sent < old.sent and not has_retry)
        or (old.status, new.status) == ("settled", "written off")
        or (old.status != new.status == "forfeited" and after.model == before.model)
        for old, new in zip(before.entries, after.entries, strict=False)
    )


def _has_paid_in_vain(before: Meter, after: Meter) -> bool:
    return any(
        new.debited > old.debited and old != before.entries[-1]
        if old.status == "open"
        else new not in (old, _opened(old, new.sent), _forfeited(old))
        for old, new in zip(before.entries, after.entries, strict=False)
    )


def _opened(entry: Entry, sent: int) -> Entry:
    is_lower = entry.status == "settled" and sent < entry.sent
    return replace(entry, sent=sent, waste=_made(entry) - sent) if is_lower else entry


def _forfeited(entry: Entry) -> Entry:
    return replace(entry, status="forfeited", sent=0, waste=_made(entry))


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
        if attempt and (newest.status == "open" or attempt.start + newest.sent >= meter.length):
            due_at = _closing_due_at(
                history, attempt, _known_at(history, record, attempt, counts[-1])
            )
            if books.from_at > due_at:
                return True
    return False


def _known_at(history: History, record: Record, attempt: Attempt, count: Count) -> float:
    """A saved charge's reply can be lost at either end. The deadline begins at acceptance."""
    outages = _outages_for(history, attempt)
    ends = [until for since, until in outages if since <= count.until_at and count.from_at <= until]
    latest_at = max(ends, default=-math.inf) + _RECOVERS_WITHIN_S
    return max(count.until_at, min(record.accepted_at or 0, latest_at))


def _closing_due_at(history: History, attempt: Attempt, counted_at: float) -> float:
    """An outage at that time puts it off. Only a gateway that stopped before then never closes."""
    its_own = [blow for blow in history.blows if attempt.gateway in blow.keys]
    due_at = counted_at + CLOSED_WITHIN_S
    for from_at, until_at in sorted(_outages_for(history, attempt)):
        if from_at <= due_at:
            due_at = max(due_at, until_at + _RECOVERS_WITHIN_S)
    has_stopped = any(
        blow.fault.do in _LOSES_MEMORY and attempt.at <= blow.at <= due_at for blow in its_own
    )
    return math.inf if has_stopped else due_at


def _outages_for(history: History, attempt: Attempt) -> list[tuple[float, float]]:
    """Of its gateway, or of the ledger."""
    its_own = (blow for blow in history.blows if attempt.gateway in blow.keys)
    outages = [(blow.at, blow.at + (blow.fault.for_s or 0)) for blow in its_own]
    return outages + _ledger_outages(history)


def _ledger_outages(history: History) -> list[tuple[float, float]]:
    blows = [blow for blow in history.blows if blow.fault.role in ("ledger", "ledger-leader")]
    return [(blow.at, blow.at + (blow.fault.for_s or 0)) for blow in blows] + history.ledger_outages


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
