"""Judges the promises from a history. It shares no logic with the nodes, and does no I/O."""

from collections.abc import Iterator

from blindpair_lab.trial.accounts import check_ledger, check_token
from blindpair_lab.trial.exclusion import check_conduct
from blindpair_lab.trial.history import History, Record, Removal
from blindpair_lab.trial.violations import Findings, Kind, Violation
from blindpair_lab.workloads.workload import Ask

DEADLINE_S = 90.0
COMMITTEES_SHOWN = 3


def check(history: History) -> list[Violation]:
    return list(_violations(history))


def _violations(history: History) -> Iterator[Violation]:
    for number in sorted(set(range(len(history.asks))) - {r.ask for r in history.records}):
        yield Violation(Kind.SILENT_DROP, f"ask {number}", "has no record")
    for record in history.records:
        yield from _about(f"ask {record.ask}", _check_ask(history, record))
    yield from _about("the ledger", check_ledger(history))
    for volunteer in history.volunteers:
        yield from _about(volunteer.name, check_conduct(history, volunteer))


def _about(subject: str, findings: Findings) -> Iterator[Violation]:
    return (Violation(kind, subject, detail) for kind, detail in findings)


def _check_ask(history: History, record: Record) -> Findings:
    ask, reference = history.asks[record.ask], history.references[record.ask]
    yield from _check_stream(record, reference or "", ask.max_tokens)
    yield from _check_ending(record, ask)
    yield from _check_admission(record, is_valid=reference is not None)
    yield from _check_committees(record, history.removals)
    yield from check_token(history, record)


def _check_stream(record: Record, reference: str, length: int) -> Findings:
    due = 0
    for piece in record.pieces:
        if piece.index != due:
            kind = Kind.GAP if piece.index > due else Kind.DUPLICATE
            yield kind, f"got token {piece.index} when {due} was due"
        due = piece.index + len(piece.text)
        if piece.text != reference[piece.index : due]:
            yield Kind.WRONG_TOKEN, f"differs from the reference in tokens {piece.index} to {due}"
    if record.outcome == "finished" and due < length:
        yield Kind.GAP, f"finished after {due} of {length} tokens"


def _check_ending(record: Record, ask: Ask) -> Findings:
    if record.outcome == "dropped" or record.ended_at is None:
        yield Kind.SILENT_DROP, f"got neither an answer nor a failure ({record.error})"
    elif record.accepted_at is not None:
        # A slow reader's own delays are not the network's.
        took_s = record.ended_at - record.accepted_at - ask.read_delay_s * len(record.text)
        if took_s > DEADLINE_S:
            yield Kind.LATE_END, f"ended {took_s:.1f} s after it was accepted"


def _check_admission(record: Record, is_valid: bool) -> Findings:
    if record.outcome == "refused" and (record.accepted_at is not None or record.pieces):
        yield Kind.BAD_REFUSAL, "was refused after it had been accepted"
    if record.outcome == "refused" and not (record.retry_after_s or 0) > 0:
        yield Kind.BAD_REFUSAL, "was refused without a retry hint"
    if is_valid and record.outcome == "invalid":
        yield Kind.MISJUDGED_INPUT, f"is valid, but was told: {record.error}"
    if not is_valid and record.accepted_at is not None:
        yield Kind.MISJUDGED_INPUT, "is invalid, but was accepted"


def _check_committees(record: Record, removals: list[Removal]) -> Findings:
    """A committee counts from when anything is sealed for it, until the roster breaks it up.

    A removal from before the ask counts too, since the client's roster may have been older.
    """
    shown: set[tuple[str, ...]] = set()  # by seat, since who can read it depends on the seats
    for attempt in record.attempts:
        shown.add(tuple(attempt.committee))
        if len(shown) <= COMMITTEES_SHOWN:
            continue
        recent = [each for each in removals if record.sent_at - DEADLINE_S <= each.at <= attempt.at]
        intact = [each for each in shown if not any(removal.breaks(each) for removal in recent)]
        if len(intact) > COMMITTEES_SHOWN:
            yield Kind.TOO_MANY_COMMITTEES, f"was shown to {len(intact)} that the roster allowed"
            return
