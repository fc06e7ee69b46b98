"""Admission: what the four members of the question's own committee say they can do now.

No other machine is consulted, and nothing is remembered. So a slow or lying volunteer harms only
the questions that drew it. Nor can it attract any: a client asks its committees in a secret order,
and the first that will do gets the question, however fast the next one claims to be.
"""

import math
from bisect import bisect_left
from collections.abc import Callable, Sequence
from typing import NamedTuple

from blindpair.gateway.batch import POLLS_BETWEEN_PARTS
from blindpair.gateway.forecast import (
    Hosted,
    alone,
    at_host,
    forecast,
    needs_of,
    one_more,
)
from blindpair.gateway.health import Volunteer
from blindpair.model.tokenizer import LONGEST_ANSWER, PROMPT_LENGTHS
from blindpair.mpc.job import Job
from blindpair.protocol.assignment import COMMITTEE_LIFE_S
from blindpair.protocol.config import Rules
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.lengths import (
    ANSWER_LENGTHS,
    USUAL_MAX_TOKENS,
    always_whole,
    count_parts,
    round_down,
)
from blindpair.protocol.needs import Need, last_retry
from blindpair.protocol.polls import Ask, Reason

START_S = 4.0
"""What an attempt takes besides its input and output, with room to spare: polls and a batch."""

FETCH_S = 1.5  # for the last token to reach its client
_RETRY_S = 0.01  # kept for one retry, for each output token: a retry reads all the output again
# A long answer is often hit twice. Usual ones cannot be given this much, or homes could serve none.
_FURTHER_RETRY_S = 0.05  # for each output token beyond those
_LONG_SHARE = 0.85  # of the deadline
_CROWDED = 1.5  # times as long as alone
_FASTEST_LINE = 2 / 3  # of the time that a job is reckoned to need of it
_LEAST_JOB = Job(PROMPT_LENGTHS[0], 1)

Members = Sequence[Volunteer]


class Objection(NamedTuple):
    reason: Reason
    # With `TOO_LONG`, as in a `Refusal`:
    fits: int = 0
    part: int | None = None
    prompt_fits: int = 0
    may_pass: bool = False


NO_ROOM = Objection(Reason.UNAVAILABLE)


def objection_to_newcomer(
    members: Members, ask: Ask, rules: Rules, now_s: float
) -> Objection | None:
    """It needs room at each member, and every answer of its pair must still fit the deadline.

    Otherwise it is told how much would fit, and in what parts a long answer could come.
    """
    trial = _Trial.of(members, ask, rules, is_new=True)
    if not all(map(Volunteer.has_room, members, Seat)) or not trial.spares_the_others(ask.job):
        return NO_ROOM
    given, usual = ask.input_length, min(ask.answer_length, trial.whole)
    if any(_is_pressed(host, now_s) for host in members[:2]):
        return NO_ROOM
    if trial.is_crowded(Job(given, usual), rules.aim_s):
        return NO_ROOM
    if trial.fits_now(ask.job):
        return None
    if not trial.has_model:
        return NO_ROOM
    fits = _longest(ask.answer_length, lambda length: trial.fits_now(Job(given, length)))
    if fits < round_down(_longest(usual, lambda length: trial.fits_alone(Job(given, length)))):
        return NO_ROOM
    if not round_down(fits):
        return Objection(Reason.TOO_LONG, prompt_fits=trial.longest_prompt(usual))
    # The last part reads all the others. If it could not, the first would be paid for in vain.
    end = given + ask.answer_length
    part = _longest(fits, lambda length: trial.fits_alone(Job(end - length, length)))
    if trial.in_parts_s(ask.job, round_down(part), rules) > COMMITTEE_LIFE_S:
        part = 0  # Its client could not wait for them all.
    may_pass = trial.fits_when_idle(ask.job)
    return Objection(Reason.TOO_LONG, fits, None if part == fits else part, may_pass=may_pass)


def _is_pressed(host: Volunteer, now_s: float) -> bool:
    """Whether it has an answer that could be in time, but not beside one more.

    After a fault an answer has less than a whole deadline. One that is past hope bars nobody.
    """
    best_s, shared_s = host.token_s(alone(host)), host.token_s(one_more(host))
    reading_s = host.prompt_s(len(host.hosting) + 1)
    return any(
        it.tokens_left * best_s <= it.deadline_s - now_s < reading_s + it.tokens_left * shared_s
        for it in host.due.values()
    )


def objection_to_retry(members: Members, ask: Ask, rules: Rules) -> Objection | None:
    """It may take the spare seats. No pace bars it, since no newcomer is adding to the load."""
    if not all(map(Volunteer.has_spare_room, members, Seat)):
        return NO_ROOM
    round_trip_s = max(host.heartbeat.round_trip_ms for host in members[:2]) / 1000
    fastest_s = rules.exchanges_per_token * round_trip_s / 2

    def has_a_chance(need: Need) -> bool:
        line_s = _FASTEST_LINE * (need.reading_s + need.length * need.token_s)
        return max(line_s, (need.reading_turns + need.length) * fastest_s) + FETCH_S <= ask.left_s

    trial, given = _Trial.of(members, ask, rules, is_new=False), ask.input_length
    if not (needs := needs_of(members, ask.job, trial.model)):
        return Objection(Reason.TOO_LONG, part=0) if trial.has_model else NO_ROOM
    if not all(map(has_a_chance, needs)):  # It would only use up a ticket.
        fits = _longest(ask.answer_length, lambda length: trial.fits_alone(Job(given, length)))
        return Objection(Reason.TOO_LONG, fits)
    return None if all(map(Volunteer.has_memory, members, needs)) else NO_ROOM


class _Trial(NamedTuple):
    """Which jobs one committee could finish in `left_s`, with time and memory for a retry."""

    members: Members
    model: bytes
    left_s: float
    span_s: float  # what a client has that has not had to wait
    whole: int  # An answer of up to so many tokens is never split.

    @classmethod
    def of(cls, members: Members, ask: Ask, rules: Rules, *, is_new: bool) -> "_Trial":
        span_s = max(ask.left_s, rules.span_s) if is_new else ask.left_s
        whole = always_whole(rules.exchanges_per_token)
        return cls(members, ask.model or rules.model_digest, ask.left_s, span_s, whole)

    @property
    def has_model(self) -> bool:
        """A member may still be getting it ready."""
        return bool(needs_of(self.members, _LEAST_JOB, self.model))

    def fits_alone(self, job: Job) -> bool:
        return self._takes_s(job, alone) <= self.span_s

    def is_crowded(self, job: Job, aim_s: float) -> bool:
        """Whether load would make it miss the aim, at hosts that are short of processor.

        A longer batch there gives no more answers, and takes the time that all need for retries.
        A sound pair still fills its seats (journal/decisions/admitting-once.md).
        """
        shared_s = self._takes_s(job, one_more)
        if shared_s <= aim_s or shared_s <= _CROWDED * self._takes_s(job, alone):
            return False
        return self._takes_s(job, lambda host: host.heartbeat.hosting / 2) > aim_s

    def fits_now(self, job: Job) -> bool:
        hosted, left_s = one_more, self.left_s
        if job.answer_length > self.whole:
            hosted, left_s = _half_of_the_free_seats, _LONG_SHARE * left_s
        if self._takes_s(job, hosted) > left_s:
            return False
        needs = needs_of(self.members, job, self.model)
        lines_s = max(map(Volunteer.line_s, self.members, needs))
        has_memory = all(map(Volunteer.has_memory_to_spare, self.members, needs))
        return START_S + lines_s <= left_s and has_memory

    def fits_when_idle(self, job: Job) -> bool:
        """As `fits_now` would judge its pace with no other answer, and a whole deadline."""
        if job.answer_length <= self.whole:
            return self.fits_alone(job)
        idle_s = self._takes_s(job, lambda host: (1 + host.heartbeat.hosting) / 2)
        return idle_s <= _LONG_SHARE * self.span_s

    def spares_the_others(self, job: Job) -> bool:
        """Whether the pair's longest answer stays in time. It waits while a prompt is sent."""
        hosts = self.members[:2]
        hosted = (need for host in hosts for need in host.hosting.values())
        longest = max(hosted, key=lambda need: need.length + need.reading_turns, default=None)
        if longest is None:
            return True
        needs = needs_of(self.members, job, self.model)[:2]
        pause_s = max((need.reading_s for need in needs), default=0.0)
        for host in hosts:
            reading_s, token_s = at_host(host, longest, one_more(host))
            reading_s = max(host.prompt_s(1), reading_s + pause_s)
            if _with_a_retry_s(longest.length, reading_s, token_s) > self.span_s:
                return False
        return True

    def in_parts_s(self, job: Job, longest: int, rules: Rules) -> float:
        """All its parts, the holds between them, and one retry of the last."""
        if not longest:
            return math.inf
        count = count_parts(job.answer_length, longest)
        length = math.ceil(job.answer_length / count)
        first, last = (
            forecast(self.members, needs_of(self.members, Job(given, length), self.model), one_more)
            for given in (job.input_length, job.input_length + job.answer_length - length)
        )
        part_s = START_S + (first.reading_s + last.reading_s) / 2
        part_s += length * (first.token_s + last.token_s) / 2
        holds_s = (count - 1) * POLLS_BETWEEN_PARTS * rules.poll_period_s
        return count * part_s + holds_s + START_S + last.reading_s

    def longest_prompt(self, length: int) -> int:
        """Beside an answer of that length, or failing that beside the shortest."""
        jobs = (
            Job(size, it) for it in (length, ANSWER_LENGTHS[0]) for size in PROMPT_LENGTHS[::-1]
        )
        return next((job.input_length for job in jobs if self.fits_alone(job)), 0)

    def _takes_s(self, job: Job, hosted: Hosted) -> float:
        needs, again = (needs_of(self.members, each, self.model) for each in (job, last_retry(job)))
        if not (needs and again):
            return math.inf
        reading_s, token_s = forecast(self.members, needs, hosted)
        reading_s += forecast(self.members, again, hosted).reading_s
        reading_s = max(reading_s, *(host.prompt_s(1) for host in self.members[:2]))
        return _with_a_retry_s(job.answer_length, reading_s, token_s)


def _half_of_the_free_seats(host: Volunteer) -> float:
    """A long answer that only just fitted would close its pair."""
    return (len(host.hosting) + 1 + host.heartbeat.hosting) / 2


def _with_a_retry_s(length: int, reading_s: float, token_s: float) -> float:
    further_s = max(0, length - USUAL_MAX_TOKENS) * _FURTHER_RETRY_S
    return START_S + reading_s + length * (token_s + _RETRY_S) + further_s


def _longest(most: int, fits: Callable[[int], bool]) -> int:
    """It may be 0."""
    lengths = range(1, min(most, LONGEST_ANSWER) + 1)
    return bisect_left(lengths, True, key=lambda length: not fits(length))


def seats_of(pair: Members, rules: Rules) -> int:
    """How many usual answers the pair would take from us, with those that it has."""
    allowed_s = (rules.deadline_s - START_S) / always_whole(rules.exchanges_per_token) - _RETRY_S

    def seats(host: Volunteer) -> int:
        each_s = host.token_s(1) - host.token_s(0)
        in_time = (allowed_s - host.token_s(0)) / each_s if each_s else math.inf
        return int(min(host.heartbeat.hosting, max(1, in_time)))  # A slow one takes shorter ones.

    return min(map(seats, pair))
