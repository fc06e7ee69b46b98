"""One request's life at a gateway, from its token to its settlement.

A client's silence never stops a running crew. If it did, cutting one client's link would show
which pair was working for that client.
"""

import math
from collections.abc import Iterator
from functools import partial
from itertools import tee

from msgspec.structs import replace

from blindpair.base.errors import ClientFault
from blindpair.gateway.core import placement
from blindpair.gateway.core.attempt import Attempt, Booking
from blindpair.gateway.core.effects import RequestName
from blindpair.gateway.core.moves import Course
from blindpair.gateway.core.payment import Payment
from blindpair.gateway.core.shared import Shared
from blindpair.gateway.core.stages import NEXT_STAGES, Mishap, Stage
from blindpair.gateway.core.tab import Tab
from blindpair.gateway.core.timetable import Timetable
from blindpair.gateway.core.vetting import Delivery
from blindpair.ledger.records import TokenId
from blindpair.protocol import beats
from blindpair.protocol.beats import Ask, Decline, Doubt, End, Ending, Progress, Reply, Submit, Word
from blindpair.protocol.canary import Expose
from blindpair.protocol.crews import Crew
from blindpair.protocol.dispatch import Ended, Receipt
from blindpair.protocol.question import Question, Seat, Terms

# In a reply, since a client gets for nothing what it has been sent and then doubts.
_TOKENS_AFTER_DOUBT = 16


class Request:
    def __init__(self, shared: Shared, name: RequestName, token: TokenId, ask: Ask, now_s: float):
        self._shared, self._rules = shared, shared.directory.charter.rules
        self.name, self.holder, self.token, self._ask = name, name[0], token, ask
        self.stage, self.calm_until_s = Stage.WAITING, -math.inf
        self.end: End | None = None
        self.times = Timetable(self._rules, ask.waited_s, now_s, shared.freeze)
        self._payment, self._tab = Payment(token, name, shared.effects), Tab()
        self._tokens_per_reply = beats.tokens_per_reply(self._rules)
        self._missing = self._missing_at_offer = ask.job.answer_length
        self._is_accepted = self._has_sent_all = False
        self._booking: Booking | None = None
        self._attempt: Attempt | None = None  # the last; it outlives its booking, to be fetched
        self._tried: list[Crew] = []
        self._course = Course(self.times, ask.job.answer_length, self._tried)
        self._offer_from_s = now_s
        self._declined: frozenset[int] = frozenset()  # places among the candidates

    # The client

    def hear(self, word: Word, now_s: float) -> Reply:
        self._missing = min(self._missing, word.missing)
        self._tab.has_taken |= self._missing < self._ask.job.answer_length
        late_s = self.times.hear(now_s, has_offer=self._offer is not None)
        if now_s < self.calm_until_s and word.step is None and word.missing:
            return self._progress(word.missing, now_s)  # It is running, and this is a mere fetch.
        if self.stage in (Stage.WAITING, Stage.OFFERED):
            self._tab.note_delay(late_s)
        self.advance(now_s)
        try:
            self._take_step(word.step, now_s)
        except ClientFault:
            self._tab.forfeit()
            self._give_up(End(Ending.MALFORMED))
        if word.missing == 0 and self._owes_for_work:
            self._close(End(Ending.DONE), pays=True)
        # An offer is made only now, when it can be told, so that no slot waits for a beat.
        if is_due := self.stage is Stage.WAITING and now_s >= self._offer_from_s:
            self._place(now_s)
        stranding = self._stranding(word.missing) if is_due else None
        return self.end or stranding or self._progress(word.missing, now_s)

    def _stranding(self, missing: int) -> End | None:
        """It stays open, for the client to come back with the newer epoch."""
        has_tokens = self._attempt and self._attempt.length - missing < self._attempt.count
        is_old = self._ask.epoch < self._shared.directory.newest.epoch
        is_stranded = self.stage is Stage.WAITING and self._is_accepted and not has_tokens
        return self._shared.refusal(Ending.OLD_ROSTER) if is_stranded and is_old else None

    def _move_on(self, epoch: int, now_s: float) -> None:
        if epoch in self._shared.directory.rosters:
            self._ask, self._declined = replace(self._ask, epoch=epoch), frozenset()
            if self.stage is Stage.OFFERED:
                self._recrew(Mishap.STRUCK_OFF, now_s)

    @property
    def _owes_for_work(self) -> bool:
        has_had_a_crew = self._course.attempts > 0
        return self._is_accepted and has_had_a_crew and self.stage is not Stage.CLOSED

    def _take_step(self, step: beats.Step | None, now_s: float) -> None:
        offered = self._booking if self.stage is Stage.OFFERED else None
        attempt = self._attempt
        if isinstance(step, Ask):
            self._note_wait(step.waited_s, now_s)
        if isinstance(step, Submit) and offered and step.offer == offered.offer.number:
            self._queue(offered, step.question, now_s)
        elif isinstance(step, Ask) and step.epoch > self._ask.epoch:
            self._move_on(step.epoch, now_s)
        elif isinstance(step, Decline) and offered and offered.offer.place in step.places:
            self._declined |= set(step.places) & set(range(self._rules.candidate_crews))
            has_others = any(self._options(now_s))
            self._recrew(Mishap.DECLINED if has_others else Mishap.ALL_DECLINED, now_s)
        elif isinstance(step, Doubt | Expose) and attempt and step.manifest == attempt.manifest:
            self._doubt(attempt, step, now_s)

    def _note_wait(self, waited_s: int, now_s: float) -> None:
        """A first beat may have been held up, and say too little. We take it to have been lost."""
        if self._tried or self.stage is Stage.CLOSED:
            return
        if self._awaits_takeover or self._is_accepted:
            self.times.note_wait(waited_s, now_s)
        elif self.times.outlasts_client(waited_s, now_s):
            self.times.note_wait(waited_s, now_s)
            booking, time_s = self._booking, self.times.deadline_s - now_s
            still_fits = not booking or booking.option.has_headroom(self._missing, time_s)
            if self.times.is_too_late_for_a_newcomer or not still_fits:
                self._refuse(Ending.BUSY)

    @property
    def _offer(self) -> beats.Offer | None:
        """While a takeover waits, its seats are kept from newcomers, but it is not told of them."""
        is_told = self.stage is Stage.OFFERED and (self._ask.eager or not self._awaits_takeover)
        return self._booking.offer if self._booking and is_told else None

    def _progress(self, missing: int, now_s: float) -> Progress:
        offer = self._offer
        # The next crew will make these again, so the last one's are not to be had as well.
        missing = max(missing, self._missing_at_offer) if offer else missing
        is_late = self.times.is_near_deadline(now_s)
        is_answered = self._is_answered
        may_stream = is_answered or (self._payment.is_recorded and not is_late)
        most = self._tokens_per_reply if may_stream else 0
        stream = self._attempt.stream(missing, most) if self._attempt else None
        self._tab.has_been_sent |= bool(stream and stream.sealed[0])
        self._has_sent_all |= is_answered and missing <= most
        return Progress(self._is_accepted, offer, stream)

    def _queue(self, booking: Booking, question: Question, now_s: float) -> None:
        job, asked = question.manifest.terms.job, self._ask.job
        if job.input_length + job.answer_length != asked.input_length + asked.answer_length:
            raise ClientFault("the job is not the one that was admitted")
        if not 0 < job.answer_length <= self._missing_at_offer:
            raise ClientFault("the job asks again for tokens that the client has")
        model, stamps = self._rules.model_digest, booking.offer.stamps
        question.check(self.holder, Terms(model, self._ask.epoch, job, booking.crew, stamps))
        self._move(Stage.QUEUED)
        self._attempt, self.times.ready_at_s = Attempt(booking, question), now_s
        self._tried.append(booking.crew)
        self._tab.note_question()
        self._is_accepted = self._payment.is_held

    def _doubt(self, attempt: Attempt, step: Doubt | Expose, now_s: float) -> None:
        is_current = self.stage in (Stage.RUNNING, Stage.ANSWERED)
        # Even if the crew has quit since, which a liar might do to lose the evidence.
        if isinstance(step, Expose) and attempt.count:
            self._shared.effects.append(attempt.prosecution(step))
        elif isinstance(step, Doubt) and (is_current or attempt.count):
            self._shared.effects.extend([*attempt.challenges(step.index), *attempt.summonses()])
        if self.stage is Stage.PAID:
            self._close(End(Ending.FORFEITED), pays=True)
        elif is_current:
            self._tokens_per_reply = min(self._tokens_per_reply, _TOKENS_AFTER_DOUBT)
            self._recrew(Mishap.DOUBTED if isinstance(step, Doubt) else Mishap.EXPOSED, now_s)
        if is_current or attempt.count:
            self._attempt = None

    # Finding a crew

    def _place(self, now_s: float) -> None:
        shared, time_s = self._shared, self.times.deadline_s - now_s
        in_need = self._is_accepted and now_s >= self._offer_from_s + placement.IN_NEED_AFTER_S
        options, same_options = tee(self._options(now_s, in_need=in_need))
        if self._is_accepted:
            option = placement.for_retry(
                options, self._missing, time_s, self._tried, shared.moves.standing
            )
        else:
            in_tick = partial(shared.spread.drawbacks, now_s=now_s)
            option = placement.for_newcomer(options, self._missing, time_s, in_tick)
            if option:  # A retry is not counted: its length shows that it is no newcomer's.
                shared.spread.add(option.crew, now_s)
        if option:
            self._move(Stage.OFFERED)
            self._booking = Booking(option, self._missing, shared.random.getrandbits(32), now_s)
            self._missing_at_offer = self._missing
        elif not self._is_accepted and not self._awaits_takeover:
            fits = placement.longest_answer(same_options, time_s)
            self._close(shared.why_no_crew(self._ask.epoch, self._missing, fits), pays=False)

    def _options(self, now_s: float, *, in_need: bool = False) -> Iterator[placement.Option]:
        directory, slots, seed = self._shared.directory, self._shared.slots, self.token.digest
        able = placement.options(directory, slots, self._ask.epoch, seed, now_s, in_need=in_need)
        return (option for option in able if option.place not in self._declined)

    def _recrew(self, mishap: Mishap, now_s: float) -> None:
        self._shared.mishaps[mishap] += 1
        if self._is_accepted:
            self._tab.note(mishap)
        if self.stage in (Stage.QUEUED, Stage.RUNNING):
            self.times.expect_word(now_s)
        if self._attempt and self.stage is Stage.RUNNING:
            self._shared.oversight.note_pace(self._attempt, now_s)
            self._offer_from_s = self._shared.spread.retry_from_s(now_s)
        self._dismiss_crew()
        self._move(Stage.WAITING)
        if self._course.attempts >= self._rules.attempt_cap:
            self._fail(now_s)

    def _dismiss_crew(self) -> None:
        booking, self._booking = self._booking, None
        if booking and self._attempt and self.stage is Stage.RUNNING:
            del self._shared.running[self._attempt.manifest]
            self._shared.effects.extend(self._attempt.cancellations())
            self._shared.oversight.note_dismissal(self._attempt)
        if booking:
            booking.vacate(*Seat)

    # The ledger

    @property
    def _is_answered(self) -> bool:
        return self._payment.is_recorded and self.stage in (Stage.ANSWERED, Stage.PAID)

    @property
    def _awaits_acknowledgement(self) -> bool:
        return self._payment.is_recorded and self.stage is Stage.ANSWERED

    @property
    def _awaits_takeover(self) -> bool:
        return self._ask.resumed and not self._payment.is_held

    def ask_for_hold(self) -> None:
        self._payment.ask_for_hold(wait=self._ask.resumed)

    def held(self, earlier_attempts: int | None, now_s: float) -> None:
        if self._booking and self.stage is Stage.OFFERED and not self._offer:
            self._booking.offered_at_s = now_s
        self._payment.is_held, self.times.ready_at_s = True, now_s
        is_taken_over = self._ask.resumed and earlier_attempts is not None
        self._is_accepted = is_taken_over or self.stage is Stage.QUEUED
        self._course.earlier_attempts = (earlier_attempts or 0) if is_taken_over else 0
        self._payment.is_recorded = self._tab.has_been_sent = self._course.earlier_attempts > 0
        if is_taken_over:
            self.times.excuse_wait()
        elif self.times.is_too_late_for_a_newcomer:
            self._refuse(Ending.BUSY if now_s < self.times.deadline_s else Ending.FAILED)

    def recorded(self, obstacle: Ending | None) -> None:
        """Once tokens may have gone out, it goes on: its client may have come back to finish."""
        if obstacle and not self._payment.is_recorded:
            self._refuse(obstacle)
        self._payment.is_recorded = True

    def not_held(self, ending: Ending) -> None:
        self._payment.note_not_held()
        self._refuse(ending)

    def _refuse(self, ending: Ending) -> None:
        self._close(self._shared.refusal(ending) if ending.is_refusal else End(ending), pays=False)

    def _fail(self, now_s: float) -> None:
        """That is free, unless the client took what it wanted and left, or used up the time."""
        if self._tab.has_taken and self.times.is_acknowledgement_overdue(now_s):
            self._tab.note_hang_up()
        if self._attempt and self.stage is Stage.RUNNING and self._attempt.pace_s():
            self._tab.note_delay(self.times.wasted_s)
            self._tab.note_shortfall(self._attempt.time_left_s())
        self._give_up(End(Ending.FAILED))

    def _give_up(self, end: End) -> None:
        if self._is_answered or self._tab.is_forfeit:
            pays = self._owes_for_work
            self._close(End(Ending.FORFEITED) if pays else end, pays=pays)
        else:
            self._close(end, pays=False)

    def _close(self, end: End, *, pays: bool) -> None:
        if pays:
            self._charge()
        else:
            self._payment.free()
        self._dismiss_crew()
        self._move(Stage.CLOSED)
        self.end, self._attempt = end, None

    def _charge(self) -> None:
        crew = self._tried[-1].members if self._tried else None
        self._payment.charge(crew, is_forfeit=bool(self._missing) and not self._has_sent_all)

    # The crew

    def release(self, now_s: float) -> bool:
        """On the tick. Whether the question went out."""
        self.advance(now_s)
        attempt, shared = self._attempt, self._shared
        if not (attempt and self.stage is Stage.QUEUED and self._payment.is_held):
            return False
        offered_at_s, ready_at_s = attempt.booking.offered_at_s, self.times.ready_at_s
        if len(self._tried) == 1 and shared.spread.is_early(offered_at_s, ready_at_s, now_s):
            return False
        self._move(Stage.RUNNING)
        shared.running[attempt.manifest] = self.name
        shared.effects.extend(attempt.start(len(shared.running), now_s))
        self._payment.record(attempt.booking.crew.members)
        return True

    def hear_member(self, member: bytes, message: Receipt | Delivery | Ended, now_s: float) -> None:
        attempt = self._attempt
        assert attempt
        if (seat := attempt.booking.seats.get(member)) is None:
            return
        if mishap := self._shared.oversight.hear(attempt, seat, message, now_s):
            self._recrew(mishap, now_s)
        elif attempt.count == attempt.length:
            del self._shared.running[attempt.manifest]
            self._move(Stage.ANSWERED)
            self._dismiss_crew()

    # Time

    def advance(self, now_s: float) -> None:
        """Thousands may be running, so each says when it will next have anything to look at."""
        if now_s >= self.calm_until_s:
            self._review(now_s)
            if self._attempt and self.stage is Stage.RUNNING:
                self.calm_until_s = min(self.times.deadline_s, self._attempt.calm_until_s(now_s))

    def rouse_if_served_by(self, lost: set[bytes]) -> None:
        if self._booking and not lost.isdisjoint(self._booking.seats):
            self.calm_until_s = -math.inf

    def _review(self, now_s: float) -> None:
        if self.stage is Stage.CLOSED:
            return
        if now_s >= self.times.deadline_s and not self._awaits_takeover:  # whose token we must free
            self._fail(now_s)
        elif not self._is_accepted and self.times.is_admission_overdue(now_s):
            self._close(self._shared.refusal(Ending.BUSY), pays=False)
        elif self.stage is Stage.WAITING and self.times.has_hung_up(now_s):
            self._tab.note_hang_up()
            self._give_up(End(Ending.FAILED))
        elif self._awaits_acknowledgement and self.times.is_acknowledgement_overdue(now_s):
            self._move(Stage.PAID)
            self._charge()
        elif self._booking and (mishap := self._mishap(self._booking, now_s)):
            self._recrew(mishap, now_s)

    def _mishap(self, booking: Booking, now_s: float) -> Mishap | None:
        if booking.has_lost_a_member(now_s) or self._shared.has_convict(booking.crew):
            return Mishap.MEMBER_LOST
        if self._attempt and self.stage is Stage.RUNNING:
            return self._mishap_at_work(self._attempt, now_s)
        if not self._shared.may_work(booking.option, self._ask.epoch):
            return Mishap.STRUCK_OFF
        is_late = self.times.is_question_overdue(booking.offered_at_s, now_s)
        return Mishap.UNANSWERED if is_late and self._offer else None

    def _mishap_at_work(self, attempt: Attempt, now_s: float) -> Mishap | None:
        if now_s > attempt.stalls_at_s():
            self._shared.oversight.note_stall(attempt, now_s)
            return Mishap.STALLED
        # Now, or a pair that is too slow to finish anything would seem fast.
        self._shared.oversight.note_pace(attempt, now_s)
        return self._shared.moves.review(attempt, self._course, self._options(now_s), now_s)

    def excuse(self, pause_s: float) -> None:
        self.times.excuse(pause_s)
        if self._booking:
            self._booking.offered_at_s += pause_s
        if self._attempt:
            self._attempt.excuse(pause_s)

    def _move(self, stage: Stage) -> None:
        assert stage in NEXT_STAGES[self.stage]
        self.stage, self.calm_until_s = stage, -math.inf
