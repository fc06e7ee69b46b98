"""Whose circuits a failed attempt counts against."""

from blindpair.gateway.attempt import Attempt, State, Submitted
from blindpair.gateway.health import BREACH, QUIT, STALL, Health, prompt_s
from blindpair.protocol.dispatch import Ended, Outcome
from blindpair.protocol.envelopes import Seat

_A_CLIENT_CAN_CAUSE = (Outcome.BAD_ENVELOPE, Outcome.ABANDONED, Outcome.STALE)
_A_LATE_RECEIPT_CAN_CAUSE = (Outcome.UNPAID, Outcome.SILENT, Outcome.ABANDONED)


def note_end(health: Health, attempt: Attempt, seat: Seat, ended: Ended, now_s: float) -> None:
    """For a member that has not finished."""
    member = attempt.committee.members[seat]
    if ended.outcome is Outcome.FULL:
        attempt.members[seat].said_full = True
    elif ended.outcome in _A_LATE_RECEIPT_CAN_CAUSE and attempt.was_paid_late:
        return
    elif ended.outcome is Outcome.DECLINED:
        health.note_decline(member, attempt.epoch, now_s)
    elif ended.outcome is Outcome.DISPUTED:
        # Two dealers can cause it, and must not be able to close every pair. But its sender
        # may have made it up, and must not be able to spoil every committee in turn.
        health.note_failure(attempt.committee.members, BREACH, now_s)
        health.note_doubt(member, now_s)
    elif ended.outcome is Outcome.MISBEHAVED:
        health.note_failure(attempt.couple(seat, ended.suspect), BREACH, now_s)
    elif ended.outcome is Outcome.SILENT:
        note_silence(health, attempt, attempt.couple(seat, ended.suspect), now_s)
    elif attempt.state is State.RUNNING and ended.outcome in _A_CLIENT_CAN_CAUSE:
        _doubt(health, attempt, member, now_s)
    elif attempt.state is State.RUNNING:
        health.note_failure([member], QUIT, now_s)


def note_silence(
    health: Health, attempt: Attempt, couple: tuple[bytes, bytes], now_s: float
) -> None:
    """It counts only if all four had their envelopes from us, and still answer to us.

    Otherwise a client and another gateway could bring it about, by starting or adopting only some.
    """
    if isinstance(attempt, Submitted) and not attempt.moved:
        health.note_failure(couple, STALL, now_s)
    for seat in attempt.moved:
        _doubt(health, attempt, attempt.committee.members[seat], now_s)


def _doubt(health: Health, attempt: Attempt, member: bytes, now_s: float) -> None:
    """A token has one say, and a claim's number is only its client's word.

    Its client avoids a committee that failed it.
    """
    if isinstance(attempt, Submitted) and attempt.number == 0:
        health.note_doubt(member, now_s)


def is_pairs_fault(stalled: Attempt, now_s: float) -> bool:
    """Not if it owns to being overloaded. Nor if we hear nothing, which may be our own link."""
    is_heard = all(member.takes_work(now_s) for member in stalled.members)
    return is_heard and prompt_s(stalled.members) < stalled.idle_s
