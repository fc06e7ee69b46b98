"""When an answer that is under way should leave its committee for another."""

from blindpair.gateway.admission import FETCH_S, START_S, Members, seats_of
from blindpair.gateway.attempt import Attempt
from blindpair.gateway.forecast import Forecast, forecast, needs_of, on_a_shared_line, one_more
from blindpair.gateway.health import Volunteer, prompt_s
from blindpair.protocol.assignment import MAX_COMMITTEES
from blindpair.protocol.config import Rules
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.tickets import BEFORE_NEWCOMERS

_LEAST_SAVING = 0.15  # of the time left: a pace is only so exact, and each move repeats a prompt
_RECOVERY = 0.15  # of the time left: a slow spell often ends, and a move then gains nothing
_TICKETS_FOR_FAULTS = 2  # that must still be open after a move


def is_behind(attempt: Attempt, slowest_s: float, rules: Rules, now_s: float) -> bool:
    """Whether it would gain by a committee that kept the promise which its own has made.

    A straggler's is scaled to `slowest_s`, or one that told the truth would never be left.
    Once all its committees have broken theirs, it can hope only for the best that it has seen.
    """
    seen_s, promised_s = attempt.earlier_paces_s, attempt.promised_s
    if attempt.usual_s > slowest_s:
        promised_s *= slowest_s / attempt.usual_s
    hoped_s = promised_s if len(seen_s) + 1 < MAX_COMMITTEES else min(seen_s)
    if hoped_s >= (1 - _LEAST_SAVING) * attempt.progress.token_s:  # as at nearly every poll
        return False
    hoped = Forecast(attempt.reading_s, hoped_s)
    return _gains(attempt, hoped, rules, now_s) and _can_spare_a_ticket(attempt, now_s)


def is_better(members: Members, than: Attempt, rules: Rules, now_s: float) -> bool:
    """For an attempt that has stalled, or is behind. Where all are overloaded, none moves."""
    needs = needs_of(members, than.rest, than.model)
    if than.is_stalled:
        # It may be reading its prompt, and a move would read that again: so wait for both.
        reading_s = forecast(members, needs, one_more).reading_s
        return 2 * max(prompt_s(members), reading_s) < than.idle_s
    if any(host.heartbeat.room == 0 for host in members[:2]):
        return False  # Beside a new partner, it promises an idle machine's pace all the same.
    other = forecast(members, [*map(on_a_shared_line, members, needs)], one_more)
    has_room = all(map(Volunteer.has_room, members, Seat))  # The spare seats are for faults.
    has_time = len(members[0].hosting) < seats_of(members[:2], rules)
    return has_room and has_time and _gains(than, other, rules, now_s)


def _gains(attempt: Attempt, other: Forecast, rules: Rules, now_s: float) -> bool:
    """Leave a committee that would miss the aim, if that saves time.

    An answer that would meet its deadline must still do so if the next committee is no better.
    """
    staying_s = attempt.tokens_left * attempt.progress.token_s
    slack_s = attempt.deadline_s - now_s - staying_s - FETCH_S
    moving_s = START_S + other.reading_s + attempt.tokens_left * other.token_s
    misses_aim = slack_s + _RECOVERY * staying_s < rules.deadline_s - rules.aim_s
    may_move = slack_s < 0 or (misses_aim and slack_s > 2 * START_S + other.reading_s)
    return may_move and moving_s < (1 - _LEAST_SAVING) * staying_s


def _can_spare_a_ticket(attempt: Attempt, now_s: float) -> bool:
    """A move that only saves time must not leave its client waiting for a ticket after a fault."""
    goes_first = attempt.number + 1 + _TICKETS_FOR_FAULTS in BEFORE_NEWCOMERS
    return goes_first and attempt.tickets_open(now_s) > _TICKETS_FOR_FAULTS
