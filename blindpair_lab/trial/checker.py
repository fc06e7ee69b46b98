"""Judges the promises from a history. It shares no logic with the nodes, and does no I/O."""

import math
from collections.abc import Iterator

from blindpair_lab.trial.accounts import check_ledger, check_token
from blindpair_lab.trial.exclusion import check_conduct
from blindpair_lab.trial.history import Blow, History, Record, Removal, Wait
from blindpair_lab.trial.violations import Findings, Kind, Violation
from blindpair_lab.workloads.workload import Ask

DEADLINE_S = 90.0
COMMITTEES_SHOWN = 3
MOST_PARTS = 7
LONGEST_WAIT_S = 2.0  # for the batch and the ledger together
LONGEST_RECEIPT_S = 2.0  # for which a committee that has begun must then hold its output back
_RECOVERS_WITHIN_S = 15.0  # of its return, a machine has caught up, and its callers have found it
_LEAVE_IT_WHOLE = ("cheat", "collude")


def always_whole(model: str) -> int:
    """No answer of up to so many tokens may come in parts. Only `tiny` has that promise."""
    return 300 if model in ("tiny", "tiny-0.6") else 0


def check(history: History) -> list[Violation]:
    return list(_violations(history))


def _violations(history: History) -> Iterator[Violation]:
    for number in sorted(set(range(len(history.asks))) - {r.ask for r in history.records}):
        yield Violation(Kind.SILENT_DROP, f"ask {number}", "has no record")
    for record in history.records:
        yield from _about(f"ask {record.ask}", _check_ask(history, record))
    yield from _about("the ledger", check_ledger(history))
    yield from _check_waits(history)
    for volunteer in history.volunteers:
        yield from _about(volunteer.name, check_conduct(history, volunteer))


def _about(subject: str, findings: Findings) -> Iterator[Violation]:
    return (Violation(kind, subject, detail) for kind, detail in findings)


def _check_ask(history: History, record: Record) -> Findings:
    ask, reference = history.asks[record.ask], history.references[record.ask]
    for each in record.tries:
        yield from _check_stream(each, reference or "", ask.max_tokens)
        yield from _check_ending(each, ask)
        yield from _check_admission(each, is_valid=reference is not None)
    yield from _check_parts(record, ask, history.always_whole)
    yield from _check_stops(record, history)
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
    for accepted_at, ended_at in record.spans:
        # A slow reader's own delays are not the network's.
        took_s = ended_at - accepted_at - ask.read_delay_s * len(record.text)
        if took_s > DEADLINE_S:
            yield Kind.LATE_END, f"ended {took_s:.1f} s after it was accepted"


def _check_parts(record: Record, ask: Ask, always_whole: int) -> Findings:
    tries = record.tries
    first = next((at for at, each in enumerate(tries) if each.parts), None)
    if first is None:
        return
    if ask.max_tokens <= always_whole:
        yield Kind.NEEDLESS_PARTS, f"came in parts, although it has only {ask.max_tokens} tokens"
    if not any(each.was_told_of_parts for each in tries[: first + 1]):
        yield Kind.NEEDLESS_PARTS, "came in parts, and its asker was not told first"
    if (count := max(len(each.spans) for each in tries)) > MOST_PARTS:
        yield Kind.NEEDLESS_PARTS, f"came in {count} parts"


def _check_stops(record: Record, history: History) -> Findings:
    """The device must hide no fault of the MACs, which alone stop any one cheater."""
    attempts = [attempt for each in record.tries for attempt in each.attempts]
    for stop in (stop for each in record.tries for stop in each.stops):
        members = (each for each in history.volunteers if each.keys.intersection(stop.committee))
        if sum(each.colludes or bool(each.corruptions) for each in members) < 2:
            yield Kind.PASSED_THE_MACS, f"had a wrong token {stop.index}, without two colluders"
        if any(it.at > stop.at and it.committee == stop.committee for it in attempts):
            yield Kind.TOO_MANY_COMMITTEES, "went back to a committee that had forged its output"


def _check_admission(record: Record, is_valid: bool) -> Findings:
    if record.outcome == "refused" and (record.accepted_at is not None or record.pieces):
        yield Kind.BAD_REFUSAL, "was refused after it had been accepted"
    elif record.outcome == "refused" and record.attempts:
        yield Kind.UNFAIR_CHARGE, "was refused after it had signed a ticket"
    if record.outcome == "refused" and not (record.retry_after_s or 0) > 0:
        yield Kind.BAD_REFUSAL, "was refused without a retry hint"
    if is_valid and record.outcome == "invalid":
        yield Kind.MISJUDGED_INPUT, f"is valid, but was told: {record.error}"
    if not is_valid and record.accepted_at is not None:
        yield Kind.MISJUDGED_INPUT, "is invalid, but was accepted"


def _check_committees(record: Record, removals: list[Removal]) -> Findings:
    """A committee counts from when anything is sealed for it, until the roster breaks it up.

    A removal from before the ask counts too, since the client's roster may have been older.
    One that has forged output counts for good, from then on.
    """
    stops = [stop for each in record.tries for stop in each.stops]
    shown: set[tuple[str, ...]] = set()  # by seat, since who can read it depends on the seats
    for attempt in (attempt for each in record.tries for attempt in each.attempts):
        is_new = tuple(attempt.committee) not in shown
        shown.add(tuple(attempt.committee))
        if not is_new or len(shown) <= COMMITTEES_SHOWN:
            continue
        recent = [each for each in removals if record.sent_at - DEADLINE_S <= each.at <= attempt.at]
        forgers = {tuple(stop.committee) for stop in stops if stop.at <= attempt.at}
        intact = [it for it in shown if it in forgers or not any(r.breaks(it) for r in recent)]
        if len(intact) > COMMITTEES_SHOWN:
            yield Kind.TOO_MANY_COMMITTEES, f"was shown to {len(intact)} that the roster allowed"
            return


def _check_waits(history: History) -> Iterator[Violation]:
    """One for each gateway, since a slow batch delays every attempt in it."""
    blows = [blow for blow in history.blows if blow.fault.do not in _LEAVE_IT_WHOLE]
    late = (each for each in history.waits if _excess_s(each) > 0)
    longest: dict[str, Wait] = {}
    for wait in sorted(late, key=_excess_s):
        if not any(_overlaps(wait, *span) for span in _troubles(history, blows, wait.gateway)):
            longest[wait.gateway] = wait
    for gateway, wait in longest.items():
        ledger_s = wait.ledger_s + wait.receipt_s
        waited = f"{wait.batch_s:.2f} s for the batch and {ledger_s:.2f} s for the ledger"
        what = "to save a ticket, " * bool(wait.receipt_s)
        yield Violation(
            Kind.LONG_WAIT, gateway, f"waited {waited}, {what}at {wait.queued_at:.1f} s"
        )


def _excess_s(wait: Wait) -> float:
    return max(wait.batch_s + wait.ledger_s - LONGEST_WAIT_S, wait.receipt_s - LONGEST_RECEIPT_S)


def _troubles(history: History, blows: list[Blow], gateway: str) -> Iterator[tuple[float, float]]:
    """When the ledger was not whole, or that gateway was itself struck."""
    yield from history.ledger_outages
    for blow in blows:
        if blow.fault.machine_role in ("ledger", "node") or gateway in blow.victims:
            yield from ((blow.at, _back_at(blows, blow, victim)) for victim in blow.victims)


def _back_at(blows: list[Blow], blow: Blow, victim: str) -> float:
    if blow.fault.do not in ("kill", "leave"):
        return blow.at + (blow.fault.for_s or 0)
    joins = (each for each in blows if each.fault.do == "join" and victim in each.victims)
    return min((each.at for each in joins if each.at >= blow.at), default=math.inf)


def _overlaps(wait: Wait, from_at: float, until_at: float) -> bool:
    saved_at = wait.queued_at + wait.batch_s + wait.ledger_s + wait.receipt_s
    return from_at <= saved_at and wait.queued_at <= until_at + _RECOVERS_WITHIN_S
