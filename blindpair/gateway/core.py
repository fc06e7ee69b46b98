"""The gateway's core: polls, volunteers' reports and the time go in; replies and effects come out.

A gateway knows attempts, not requests, and never asks whose fault a failure was. Its offer books
the committee that the client named. It runs that once the ledger shows that the ticket is the next,
or is slow to say, whether or not the client is still there. The ledger's receipt releases output.

`now_s` is any steady clock. Call `tick` on every batch boundary, and `take_effects` after any call.
"""

import math
from collections import Counter, deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import chain
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer
from blindpair.gateway import admission, blame, disputes, health, moves, submissions
from blindpair.gateway.adoptions import Adoption, Adoptions
from blindpair.gateway.attempt import Attempt, Claimed, Ending, State, Submitted
from blindpair.gateway.batch import Queue, Save, Writer
from blindpair.gateway.bookings import Bookings
from blindpair.gateway.congestion import Congestion
from blindpair.gateway.counts import Postbag
from blindpair.gateway.disputes import Prosecute, Publish
from blindpair.gateway.forecast import needs_of
from blindpair.gateway.health import Health, Volunteer
from blindpair.gateway.messages import Delivery, Report
from blindpair.gateway.output import Conflict
from blindpair.gateway.reminders import Reminders
from blindpair.gateway.rests import Rests
from blindpair.gateway.stragglers import Stragglers
from blindpair.gateway.suspects import Suspects
from blindpair.gateway.waiting import Waiting
from blindpair.ledger.charging import Found, Void
from blindpair.ledger.records import TokenId
from blindpair.model.checkpoint.text import TOKEN_BYTES
from blindpair.protocol import polls, tickets
from blindpair.protocol.assignment import Committee, check_committee, has_committee
from blindpair.protocol.directory import Directory
from blindpair.protocol.dispatch import (
    LIFE_BYTES,
    Adopted,
    AdvertisedCapacity,
    Cancel,
    Counted,
    Dispute,
    Ended,
    Forgone,
    FromGateway,
    Outcome,
    Paid,
    Run,
    TagMismatch,
    Tell,
)
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.evidence import Expose
from blindpair.protocol.lengths import always_whole
from blindpair.protocol.polls import (
    Acceptance,
    Ask,
    Claim,
    GatewayStatus,
    Offer,
    Poll,
    Reason,
    Refusal,
    Reply,
    Submit,
)
from blindpair.protocol.receipts import LedgerReceipt, nonce_for
from blindpair.protocol.roster import Removal
from blindpair.protocol.tickets import Entry, NotNow, Record, Use

MAX_IN_FLIGHT = 20_000
# For a client that was away, and for hosts' last words, which may convict a liar that has quit.
KEPT_AFTER_END_S = 120.0

# For so long after its last fetch, a client may object to the last output of a whole answer.
_OBJECTIONS_WITHIN_S = 9.0
# Once we can serve again, for those who have been waiting to retry to go round their committees.
_RETRIES_FIRST_S = 4.0
# Once we can serve after a restart, for the retries to reach us, from another gateway too.
_RETURNING_S = 10.0
_FEW_ATTEMPTS = 4  # Up to so many, newcomers need not wait for them.
_RETRY_HINT_S = (3, 12)  # spread, so that those refused together do not return together
_TURNED_AWAY_PER_HINT_S, _LONGEST_BUSY_HINT_S = 100, 4
_WAITING_SHARE = 0.2  # of the answers under way, in each batch. So many finish in a few seconds.


@dataclass(frozen=True, repr=False)
class Send:
    volunteer: bytes
    message: FromGateway


Effect = Send | Save | Prosecute | Publish | Tell


class Load(NamedTuple):
    attempts: int = 0  # in flight
    seats: int = 0  # how many usual answers the working pairs would take from us now, in all


@dataclass
class Totals:
    endings: Counter[Ending] = field(default_factory=Counter)
    refusals: Counter[Reason] = field(default_factory=Counter)  # of newcomers
    durations: Counter[int] = field(default_factory=Counter)  # of answers, in whole seconds
    longest_ledger_wait_s: float = 0.0  # from an attempt's boundary until its envelopes left
    adoptions: int = 0


class Core:
    def __init__(
        self, directory: Directory, random: Random, signer: Signer, started_at_unix_s: int
    ) -> None:
        self._directory = directory
        self._rules = directory.config.rules
        self._random = random
        self._signer = signer
        self._started_at_unix_s = started_at_unix_s
        self.health = Health()
        self._suspects = Suspects(self.health.volunteers)
        self._waiting = Waiting()
        self.congestion = Congestion()
        self.stragglers = Stragglers()
        self._rests = Rests(directory)
        self.queue = Queue(random, self._rules)
        self.writer = Writer()
        self.postbag = Postbag()
        self._reminders = Reminders()
        self.adoptions = Adoptions(random)
        self.bookings = Bookings(random, self._rules)
        self._records = submissions.RefusingRecords()
        self.attempts: dict[bytes, Attempt] = {}  # by manifest: those whose tickets are saved
        self.in_flight: dict[Attempt, None] = {}  # all that hold seats, saved or not
        self._ended: deque[Attempt] = deque()  # of the saved ones, earliest first
        # When each manifest ended that its members heard of, but that was not saved. They would
        # neither run it again nor count for its next entry, which would then be paid in full.
        self._unsaved: dict[bytes, float] = {}
        self._with_evidence: list[Attempt] = []  # of the finished ones
        # By token's holder: the attempt that is queued or being written, and the last to start.
        self._pending: dict[bytes, Submitted] = {}
        self._latest: dict[bytes, Attempt] = {}
        self._effects: list[Effect] = []
        # What a poll sets off waits for the boundary. If it left at once, a member who also
        # watched clients' links could pick out the one that had polled just then.
        self._deferred: list[Effect] = []
        self._next_boundary_s = 0  # in Unix time
        self._hears_no_pair = True
        self._turned_away = self._last_turned_away = 0  # since the last boundary, and before it
        self._served_s = 0.0  # in all, since we started
        self.is_strained = False  # Set it, and it tells new sessions that it is full.
        self.is_draining = False  # Set it, and it accepts no more questions.
        self._retries_first_until_s = self._ledger_full_until_s = 0.0
        self.status = GatewayStatus()
        self.load = Load()
        self.totals = Totals()

    def take_effects(self) -> list[Effect]:
        """In shuffled order, or even a run of cancellations would show who had come first."""
        effects, self._effects = self._effects, []
        self._random.shuffle(effects)
        return effects

    def is_needed(self, now_s: float) -> bool:
        """Whether a client that still polls has an offer, a ticket on its way, or an attempt."""
        since_s = now_s - self.bookings.patience_s
        offers = self.bookings.by_holder.values()
        return (
            bool(self._pending)
            or any(not each.manifest for each in offers)
            or any(
                each.fetched_at_s > since_s or each.started_at_s > since_s
                for each in self._latest.values()
            )
        )

    # Deliver

    def poll(self, holder: bytes, poll: Poll, now_s: float) -> Reply:
        """The caller has checked that `holder` signed it."""
        fetch, step = poll.fetch, poll.step
        assert not isinstance(step, polls.Rest)  # `Fragments` has made it whole.
        if poll.objection:
            self._object(holder, poll.objection, now_s)
        self.bookings.hear(holder, now_s, None if step else poll.fragment)
        if step and self._cannot_serve and self._goes_first(holder, step):
            self._retries_first_until_s = now_s + _RETRIES_FIRST_S
        if isinstance(step, Submit) and (new := self._saved_attempt(holder, _manifest_of(step))):
            # Its start is the news, whatever else the client was reading.
            index = fetch.index if fetch and fetch.manifest == new.manifest else 0
            return Reply(new.fetch(index, now_s))
        if isinstance(step, Submit):  # Its predecessor runs on meanwhile, and may yet finish.
            last = self._latest.get(holder)
            stream = last.fetch(step.have, now_s) if last and step.have is not None else None
            return Reply(stream, self._submit(holder, step, now_s))
        attempt = self._fetched_attempt(holder, fetch) if fetch else None
        stream = attempt.fetch(fetch.index, now_s) if fetch and attempt else None
        if step and poll.claim:
            self._take_claim(holder, poll.claim, step, now_s)
        # Without the ledger an ask is left open: its client may yet find another gateway.
        if step is None or self.writer.lacks_ledger:
            return Reply(stream)
        if fetch and self._may_be_adopted(holder, attempt, poll.claim, step, now_s):
            return Reply(stream)
        if fetch and attempt:
            return Reply(stream, self._ask_beside(attempt, fetch.index, step, now_s))
        return Reply(stream, self._ask(holder, step, None, now_s))

    def _ask_beside(
        self, attempt: Attempt, index: int, ask: Ask, now_s: float
    ) -> Offer | Refusal | None:
        at_s, suspects = self._suspects.alarm(now_s)
        if suspects and not suspects.isdisjoint(attempt.seats) and attempt.take_alarm(at_s, now_s):
            if suspects.isdisjoint(ask.committee.members):
                return self._ask(attempt.holder, ask, None, now_s)
            return Refusal(Reason.UNAVAILABLE)
        if self._should_move(attempt, index, now_s):
            return self._ask(attempt.holder, ask, attempt, now_s)
        return None

    @property
    def _cannot_serve(self) -> bool:
        return self._hears_no_pair or self.writer.lacks_ledger

    def _hears_nobody(self, now_s: float) -> bool:
        """Then our own links have failed, and committees that seem silent may well be at work."""
        return now_s - self.health.last_heard_at_s > self._rules.batch_s

    def _saved_attempt(self, holder: bytes, manifest: bytes) -> Attempt | None:
        attempt = self.attempts.get(manifest)
        return attempt if attempt and attempt.holder == holder else None

    def _fetched_attempt(self, holder: bytes, fetch: polls.Fetch) -> Attempt | None:
        """One from which we were cut off is as good as unknown, so that its client claims it."""
        attempt = self._saved_attempt(holder, fetch.manifest)
        if attempt and attempt.ending is Ending.CUT_OFF:  # A client takes no half of a token.
            return attempt if fetch.index + TOKEN_BYTES <= attempt.output.count else None
        return attempt

    def _should_move(self, attempt: Attempt, index: int, now_s: float) -> bool:
        if attempt.state is State.RUNNING:
            return self._is_too_slow(attempt, now_s) and attempt.tickets_open(now_s) > 0
        # After a loss its successor must leave in the batch that every client can reach.
        is_told = attempt.is_objected_to or now_s >= self.queue.offers_from_s(attempt.ended_at_s)
        return is_told and attempt.has_failed(index)

    def _is_too_slow(self, attempt: Attempt, now_s: float) -> bool:
        return attempt.is_stalled or moves.is_behind(
            attempt, self.stragglers.slowest_s, self._rules, now_s
        )

    def _object(self, holder: bytes, objection: TagMismatch | Expose, now_s: float) -> None:
        """Each attempt is objected to once, since that costs others far more than the client."""
        attempt = self._saved_attempt(holder, objection.manifest)
        if attempt is None or attempt.is_objected_to:
            return
        attempt.note_objection()
        if isinstance(objection, TagMismatch):
            dispute = disputes.of_mismatch(attempt, objection)
            self._deferred += _to_members(attempt, dispute)
            self._deferred += disputes.of_wrong_tag(attempt, dispute)
        elif prosecution := disputes.of_canary(attempt, objection):
            self._deferred.append(prosecution)
        self._deferred += self._end(attempt, Ending.OBJECTED, now_s)

    # Adopt

    def _take_claim(self, holder: bytes, claim: Claim, ask: Ask, now_s: float) -> None:
        manifest, last = claim.manifest.id(), self._latest.get(holder)
        if (pending := self._pending.get(holder)) and pending.manifest == manifest:
            return  # If that claim failed, our `Cancel` would stop what we are starting.
        if self._has_lost_host(claim):  # Nobody need be asked, so its retry need not wait.
            if (adoption := self.adoptions.of_holder(holder)) and not adoption.asked:
                self.adoptions.close(adoption.attempt)
            return
        if last and last.manifest == manifest:
            # If its client has been away, that gateway's claim must be outbid, used or not.
            was_cut_off = last.ending is Ending.CUT_OFF
            is_wanted = (claim.turn > last.turn or was_cut_off) and not last.is_objected_to
            is_wanted &= last.tokens_left > 0
        else:  # A late poll must not bring an earlier attempt back.
            is_wanted = manifest not in self.attempts and not (last and last.number >= claim.number)
        if not (is_wanted and ask.token and self.adoptions.may_open(holder, manifest, claim.turn)):
            return
        if submissions.is_sound_claim(self._directory, holder, claim, ask.token):
            left_s = min(ask.left_s, self._directory.longest_deadline_s)
            claimed = Claimed(claim, self._token_bytes(claim.manifest.terms.model), left_s, now_s)
            self.adoptions.open(claimed, claim.signature, now_s)

    def _token_bytes(self, model: bytes) -> int:
        config = self._directory.config_of_model(model)
        assert config  # The caller has checked the job by it.
        return config.rules.token_bytes

    def _has_lost_host(self, claim: Claim) -> bool:
        """One has restarted since the attempt was sealed."""
        terms = claim.manifest.terms
        hosts = map(self.health.volunteers.get, terms.committee.hosts)
        return any(
            host and host.heartbeat.nonce[:LIFE_BYTES] != nonce[:LIFE_BYTES]
            for host, nonce in zip(hosts, terms.nonces, strict=False)
        )

    def _may_be_adopted(
        self, holder: bytes, known: Attempt | None, claim: Claim | None, ask: Ask, now_s: float
    ) -> bool:
        """Then no retry is offered. The claimed ticket may go again: it is saved only once."""
        if claim and ask.number <= claim.number:
            return False
        can_tell = known or (claim and ask.token and self._directory.rosters)
        return not can_tell or self.adoptions.holds_up(holder, now_s)

    def _ask_for_adoptions(self, now_s: float) -> None:
        is_deaf = self._hears_no_pair or self._hears_nobody(now_s)
        self.adoptions.release(self.queue.all_polled_since_s(now_s))
        for adoption in self.adoptions.overdue(now_s, is_deaf=is_deaf):
            self._give_up(adoption, now_s)
        for member, adopt in self.adoptions.asks(self.health.volunteers):
            self._effects.append(Send(member, adopt))
            if known := self.attempts.get(adopt.manifest):
                # Its hosts now start again from 0, even if the claim then fails.
                known.output.close()
                self._fail(known, Ending.ADOPTED, now_s)

    def _hear_of_claim(
        self, adoption: Adoption, volunteer: bytes, report: Adopted | Delivery | Ended, now_s: float
    ) -> None:
        """Whatever goes wrong before both hosts have confirmed it is nobody's fault."""
        attempt, member = adoption.attempt, self.health.volunteers.get(volunteer)
        seat = attempt.seats[volunteer]
        if isinstance(report, Adopted):
            is_sound = bool(member and attempt.confirm(seat, member, report, self._directory))
            if seat.is_host and not is_sound:
                self._give_up(adoption, now_s)
            elif attempt.confirmed >= {Seat.HOST_A, Seat.HOST_B}:
                self._adopt(adoption, now_s)
        elif isinstance(report, Delivery) and seat.is_host:
            try:
                attempt.take(seat.side, report, now_s)
            except PeerFault:
                self._give_up(adoption, now_s)
        elif isinstance(report, Ended) and report.outcome is not Outcome.FINISHED:
            self._give_up(adoption, now_s)

    def _adopt(self, adoption: Adoption, now_s: float) -> None:
        attempt = adoption.attempt
        is_linked = all(
            self.health.volunteers.get(key) is attempt.members[seat]
            for key, seat in attempt.seats.items()
            if seat in attempt.confirmed
        )
        if not is_linked or self._rests.end(attempt.seats, now_s):
            self._give_up(adoption, now_s)
            return
        self.adoptions.close(attempt)
        if earlier := self._latest.get(attempt.holder):
            self._fail(earlier, Ending.REPLACED, now_s)
        attempt.start(now_s)
        attempt.sit()
        self.in_flight[attempt] = None
        self._latest[attempt.holder] = self.attempts[attempt.manifest] = attempt
        self.totals.adoptions += 1

    def _give_up(self, adoption: Adoption, now_s: float) -> None:
        self.adoptions.fail(adoption.attempt, self.queue.offers_from_s(now_s))
        self._effects += (Send(key, Cancel(adoption.attempt.manifest)) for key in adoption.asked)

    # Admit

    def _ask(
        self, holder: bytes, ask: Ask, current: Attempt | None, now_s: float
    ) -> Offer | Refusal | None:
        """All of admission. `current` is the attempt that the client is reading, if we know it."""
        if holder in self._pending:  # A token has one submission queued or being written at a time.
            return None
        if offer := self.bookings.standing_offer(holder, ask):
            return offer
        self.bookings.free_seats(holder, now_s)
        members = self._vet(ask, now_s, goes_first := self._goes_first(holder, ask))
        if isinstance(members, Refusal):
            if members.reason is Reason.UNAVAILABLE and current not in self.in_flight:
                self._wait_for(holder, ask, now_s)
            return members
        if current in self.in_flight and not self._is_better(ask, members, current, now_s):
            return self._refusal(Reason.UNAVAILABLE)
        if not goes_first and self.stragglers.passes(holder, ask.committee.hosts, members):
            return Refusal(Reason.UNAVAILABLE)  # With no hint, its client may come round again.
        self._waiting.end(holder)
        return self._offer(holder, ask, members, now_s)

    def _wait_for(self, holder: bytes, ask: Ask, now_s: float) -> None:
        members = self.health.members(ask.committee, now_s, ask.epoch)
        if not (members and ask.token and self._goes_first(holder, ask)):
            return
        if not submissions.objection_to_token(self._directory, ask.token, holder):
            needs = needs_of(members, ask.job, ask.model or self._rules.model_digest)
            self._waiting.note(holder, members, needs, now_s)

    def _offer(
        self, holder: bytes, ask: Ask, members: list[Volunteer], now_s: float
    ) -> Offer | Refusal | None:
        if ask.token is None:  # `Fragments` asks for it.
            return None
        is_admitted = bool(ask.number or ask.acceptance)  # by its own word: the ledger knows
        token = submissions.verify_token(
            self._directory, ask.token, holder, is_admitted=is_admitted
        )
        if isinstance(token, Reason):
            return self._refusal(token)
        # Anyone may ask as a retry, so that earns no signature.
        signature = None if ask.number else Acceptance.signed(self._signer, holder).signature
        offer = self.bookings.make(holder, ask, members, signature, now_s)
        if not submissions.is_retired(self._directory, ask.token):
            self.bookings.hold_seats(holder, members, now_s)
            self._book_streams(ask, members, offer.booking)
        if self.bookings.standing_offer(holder, ask):
            self.congestion.note_seats(holder, ask.answer_length)
        return offer

    def is_newcomer(self, holder: bytes, poll: Poll) -> bool:
        if not isinstance(poll.step, Ask) or holder in self.bookings.by_holder:
            return False
        return not self._goes_first(holder, poll.step)

    def turn_away(self) -> Reply:
        """To a newcomer for whom our own process has no time."""
        self.totals.refusals[Reason.BUSY] += 1
        self._turned_away += 1
        return Reply(None, self._busy())

    def _busy(self) -> Refusal:
        """A line that would outlast the overload is no help, so beyond that chance refuses them.

        The more are waiting, the less often each may ask.
        """
        room = _WAITING_SHARE * (len(self.in_flight) + self.bookings.seated)
        if self._random.random() * self._last_turned_away > room:
            return self._refusal(Reason.BUSY)
        longest_s = min(1 + self._last_turned_away // _TURNED_AWAY_PER_HINT_S, _LONGEST_BUSY_HINT_S)
        return Refusal(Reason.BUSY, self._random.randint(1, longest_s), may_pass=True)

    def _goes_first(self, holder: bytes, step: Ask | Submit) -> bool:
        return isinstance(step, Submit) or submissions.goes_first(self._directory, holder, step)

    def _is_better(self, ask: Ask, members: list[Volunteer], than: Attempt, now_s: float) -> bool:
        is_other_pair = ask.committee.hosts != than.committee.hosts
        return is_other_pair and moves.is_better(members, than, self._rules, now_s)

    def _submit(self, holder: bytes, submit: Submit, now_s: float) -> NotNow | Refusal | None:
        manifest, pending = _manifest_of(submit), self._pending.get(holder)
        if pending and pending.manifest == manifest:
            return None
        booking = self.bookings.by_holder.get(holder)
        if booking and booking.offer.booking == submit.booking:
            if booking.takes(submit.ticket.number) and not pending:
                self.bookings.free_seats(holder, now_s)  # for the attempt to take
                booking.heard_at_s = now_s
                booking.manifest, booking.refusal = manifest, self._admit(holder, submit, now_s)
            if booking.manifest == manifest:
                return booking.refusal
        return self._refusal(Reason.STALE)

    def _admit(self, holder: bytes, submit: Submit, now_s: float) -> NotNow | Refusal | None:
        token = submissions.verify(self._directory, holder, submit)
        if isinstance(token, Reason):
            return self._refusal(token)
        salt = self._random.randbytes(tickets.SALT_BYTES)
        nonce = nonce_for(self._signer.public, _manifest_of(submit), salt)
        use = Use(submit.token, holder, Entry(submit.ticket, nonce, ()))
        likely = self._records.refusal(token, use, self._next_boundary_s)
        likely = likely or self._refusal_by_full_ledger(submit.ticket.number, now_s)
        if not likely and submissions.is_retired(self._directory, submit.token):
            likely = self._refusal(Reason.STALE)
        if likely and not self._records.may_look(token, use, self._next_boundary_s):
            return likely
        # A client keeps the deadline that it began with, though an amendment may shorten the rule.
        submit = replace(submit, left_s=min(submit.left_s, int(self._directory.longest_deadline_s)))
        terms, number = submit.question.manifest.terms, submit.ticket.number
        length, given = terms.job.answer_length, terms.job.input_length
        ask = Ask(
            terms.epoch, 0, terms.committee, length, submit.left_s, number, given, terms.model
        )
        members = self._vet(ask, now_s, True)  # It has had its offer.
        if isinstance(members, Refusal):
            return members
        manifest = _manifest_of(submit)
        is_fresh = manifest not in self._unsaved and not self.adoptions.of_manifest(manifest)
        if not (is_fresh and all(map(Volunteer.honours, members, terms.nonces))):
            return self._refusal(Reason.STALE)
        attempt = Submitted(
            submit, token, use, salt, self._token_bytes(terms.model), members, now_s
        )
        if not likely:
            self._seat(attempt)
        self._enqueue(attempt)
        return None

    def _refusal_by_full_ledger(self, number: int, now_s: float) -> Refusal | None:
        is_full = number == 0 and now_s < self._ledger_full_until_s
        return Refusal(Reason.BUSY, submissions.NO_ROOM_S) if is_full else None

    def _seat(self, attempt: Attempt) -> None:
        self.in_flight[attempt] = None
        attempt.sit()
        self._book_streams(attempt, attempt.members, attempt.manifest)

    @property
    def _whole(self) -> int:
        return always_whole(self._rules.exchanges_per_token)

    def _vet(self, ask: Ask, now_s: float, goes_first: bool) -> list[Volunteer] | Refusal:
        """The committee's members, if it may have this attempt."""
        refusal = self._refusal_for_any_committee(ask, now_s, goes_first)
        members = refusal or self._committee_for(ask, now_s, goes_first)
        if isinstance(members, Refusal) and not goes_first:
            # A long answer that is told how much fits goes on in parts.
            is_split = members.fits and ask.answer_length > self._whole
            self.totals.refusals[members.reason] += not is_split
        return members

    def _refusal_for_any_committee(
        self, ask: Ask, now_s: float, goes_first: bool
    ) -> Refusal | None:
        if self.writer.lacks_ledger:
            return self._refusal(Reason.STALE)
        if len(self.in_flight) + self.bookings.seated >= MAX_IN_FLIGHT:
            return self._refusal(Reason.BUSY)
        if ask.epoch not in self._directory.rosters:
            return self._refusal(submissions.why_unknown(self._directory, ask.epoch))
        model = ask.model or self._directory.config.rules.model_digest
        if not (config := self._directory.config_of_model(model)):
            return self._refusal(Reason.OLD_EPOCH)
        try:
            config.rules.check_job(ask.job)
        except PeerFault:
            return self._refusal(Reason.MALFORMED)
        if goes_first:
            return None
        if refusal := self._refusal_by_full_ledger(ask.number, now_s):
            return refusal
        if self.queue.is_jammed:  # A newcomer needs no place, so it would pass those that wait.
            return self._refusal(Reason.BUSY)
        if not self.writer.has_room(self.queue.arrived):
            return self._refusal(Reason.BUSY)
        must_wait = now_s < self._retries_first_until_s or self.writer.is_overdue
        must_wait = must_wait or self._keeps_room_for_lost_attempts()
        return self._refusal(Reason.STALE) if must_wait or self.is_draining else None

    def _keeps_room_for_lost_attempts(self) -> bool:
        """If the volunteers lost power with us, they look idle, whatever was accepted before.

        No poll need tell us so: a dead gateway's clients only probe us, until we can serve.
        """
        return (
            self._served_s < _RETURNING_S
            and len(self.in_flight) + self.bookings.seated >= _FEW_ATTEMPTS
            and any(
                it.listing.starts_at_s < self._started_at_unix_s and it.machine(self._signer.public)
                for it in self._directory.rosters.values()
            )
        )

    def _committee_for(self, ask: Ask, now_s: float, goes_first: bool) -> list[Volunteer] | Refusal:
        roster, committee = self._directory.rosters[ask.epoch], ask.committee
        try:
            check_committee(roster, committee)
        except PeerFault:
            return self._refusal(Reason.MALFORMED)
        members = self.health.members(committee, now_s, ask.epoch)
        is_up = members is not None and self._directory.may_work(committee, ask.epoch)
        is_up &= not self._rests.avoids(map(roster.__getitem__, committee.members), now_s)
        if members and is_up:
            objection = self._objection(ask, members, now_s, goes_first)
            if objection != admission.NO_ROOM:
                return self._refusal(*objection) if objection else members
        # Removals that leave no committee would strand the client, even if the machines came back.
        is_news = ask.roster_version < roster.version and has_committee(roster)
        versions = roster.version, ask.roster_version
        removals = polls.removals_for_reply(roster, *versions) if is_news else None
        # A late heartbeat or an open circuit may pass in a moment, so it is no cause to give up.
        may_pass = not is_up or (not goes_first and self.congestion.puts_off())
        hint_s = 0 if may_pass else self._random.randint(*_RETRY_HINT_S)
        return Refusal(Reason.UNAVAILABLE, hint_s, 0, removals)

    def _objection(
        self, ask: Ask, members: list[Volunteer], now_s: float, goes_first: bool
    ) -> admission.Objection | None:
        forwarders = Counter(self._forwarders(ask.committee, ask.epoch).values())
        if not all(each.can_forward(streams) for each, streams in forwarders.items()):
            return admission.NO_ROOM
        if goes_first:
            return admission.objection_to_retry(members, ask, self._rules)
        if not self.congestion.has_room:
            return admission.NO_ROOM
        return admission.objection_to_newcomer(members, ask, self._rules, now_s)

    def _forwarders(self, committee: Committee, epoch: int) -> dict[int, Volunteer]:
        """By side, of the streams that need one. If we do not hear it, it may still carry that."""
        streams = committee.couples[1:]
        keys = (self._directory.forwarder_between(host, dealer, epoch) for host, dealer in streams)
        heard = self.health.volunteers
        return {side: heard[key] for side, key in enumerate(keys) if key and key in heard}

    def _book_streams(self, work: Ask | Attempt, members: list[Volunteer], name: bytes) -> None:
        if work.epoch in self._directory.rosters:
            for side, forwarder in self._forwarders(work.committee, work.epoch).items():
                forwarder.streams.append((members[side], name))

    def _refusal(
        self,
        reason: Reason,
        fits: int = 0,
        part: int | None = None,
        prompt_fits: int = 0,
        may_pass: bool = False,
    ) -> Refusal:
        hint_s = self._random.randint(*_RETRY_HINT_S)
        return Refusal(reason, hint_s, fits, None, part, prompt_fits, may_pass)

    def _enqueue(self, attempt: Submitted) -> None:
        earlier = self._latest.get(attempt.holder)
        self._pending[attempt.holder] = attempt
        if earlier:
            attempt.follow(earlier, self._rules.poll_period_s)
        # Otherwise clients could fill the places for restarts, and so hold up those of others.
        is_own_doing = bool(earlier and self._was_left_by_choice(earlier, attempt.queued_at_s))
        if earlier and attempt.is_part_after(earlier):
            self.queue.add_next_part(attempt, earlier)
        else:
            is_restart = attempt.is_retry and attempt in self.in_flight and not is_own_doing
            self.queue.add(attempt, is_restart=is_restart)

    def _was_left_by_choice(self, attempt: Attempt, now_s: float) -> bool:
        if attempt.state is State.RUNNING:
            return not (attempt.is_alarmed or self._is_too_slow(attempt, now_s))
        by_choice = Ending.FINISHED, Ending.BAD_ENVELOPE, Ending.ADOPTED
        return attempt.is_objected_to or attempt.ending in by_choice

    # Run

    def tick(self, now_s: float, boundary_s: int) -> None:
        """`boundary_s` is the same moment in Unix time, which goes into the records."""
        self._rules = self.queue.rules = self.bookings.rules = self._directory.config.rules
        self._next_boundary_s = boundary_s + math.ceil(self._rules.batch_s)
        self._effects += self._deferred
        self._deferred = []
        for waiting in self._pending.values():
            waiting.wait_out_silence(now_s)
        self.queue.gather(now_s)
        self._suspects.tick(now_s, self._rules)
        self._rests.update(now_s)
        self.bookings.review(now_s)
        for attempt in list(self.in_flight | dict.fromkeys(self._pending.values())):
            self._review(attempt, now_s)
        self._drop_unwanted(now_s)
        self._forget(now_s)
        for attempt in self.queue.release(len(self.health.volunteers)):
            attempt.leave(now_s)
            self.writer.add(attempt)
        if save := self.writer.next_batch(self._rules.batch_s, boundary_s, now_s):
            save.counts.update({} if self.writer.lacks_ledger else self.postbag.take(save.uses))
            self._effects.append(save)
        if self.writer.lacks_ledger or self.queue.was_frozen:
            self._records.clear()  # Meanwhile the ledger may have been restored from a backup.
        self._weigh_load(now_s)
        self._ask_for_adoptions(now_s)

    def _drop_unwanted(self, now_s: float) -> None:
        """A ticket that has missed its boundary is written only for a client that is waiting.

        Its own boundary does not depend on that, or a relay could mark it by dropping polls.
        """
        late = list(self.writer.waiting)
        if self.queue.was_frozen:
            late += [each for each in self._pending.values() if each.state is State.QUEUED]
        for attempt in (each for each in late if each.state is not State.ENDED):
            # A write can take as long as a client's silence does to show.
            gives_up = not attempt.number and now_s + self.bookings.patience_s > attempt.deadline_s
            if gives_up or attempt.holder not in self.bookings.by_holder:
                self._refuse(attempt, self._refusal(Reason.STALE), now_s)

    def _weigh_load(self, now_s: float) -> None:
        listed = self._directory.newest.working_pairs() if self._directory.rosters else []
        pairs = self.health.pairs(listed)
        booked = (it.ask.answer_length for it in self.bookings.by_holder.values() if it.seats_at)
        queued = (it.length for it in self._pending.values() if not it.is_sent)
        self.congestion.weigh(pairs, chain(booked, queued))
        self.stragglers.weigh(pairs, self._rules.slow_share)
        seats = sum(admission.seats_of(pair, self._rules) for pair in pairs)
        self.load = Load(len(self.in_flight), seats)
        is_busy = 2 * len(self.in_flight) >= seats
        epoch = max(self._directory.rosters, default=0)
        heard = health.count_heard(pairs, now_s)
        self._served_s += 0 if self._cannot_serve else self._rules.batch_s
        self._hears_no_pair, lacks_pairs = not heard, not epoch or 2 * heard < len(listed)
        lacks_pairs |= self.health.is_cut_off(now_s)  # The roster may have lost them all too.
        lacks_pairs |= self.is_draining  # so that all who can move do, whether they ask or not
        if not lacks_pairs and health.is_time_to_shed(self._next_boundary_s):
            lacks_pairs = self.health.is_partly_cut_off(self._directory.newest)
        self._last_turned_away, self._turned_away = self._turned_away, 0
        is_full = self.is_strained or self._last_turned_away > 0
        self.status = GatewayStatus(
            self.queue.usual_size, is_busy, self.writer.lacks_ledger, epoch, lacks_pairs, is_full
        )

    def read(self, save: Save, found: Mapping[TokenId, Found], now_s: float) -> None:
        """What the ledger held before a `Save`. The tickets that it would take start together.

        So no write holds a start up, and no committee works on a ticket that is used or has yet to
        open.
        """
        self._rests.update(now_s)
        self.writer.note_reading(save)
        for token, use in save.uses.items():
            attempt = self._pending.get(use.holder)
            if attempt is None or attempt.use != use or attempt.state is not State.WRITING:
                continue
            is_good = not submissions.ledger_refusal(found[token], use, save.at_s)
            if is_good and attempt not in self.in_flight:  # We had expected a refusal.
                self._seat(attempt)
            if is_good:
                attempt.note_write()
                self._start_on_trust(attempt, now_s)

    def start_unread(self, now_s: float) -> None:
        """Call it `READING_S` after each boundary. A slow reading then holds no start up either.

        If a ticket proves to be used, its committee has worked for nothing, but has given nothing
        either (`volunteer/trust.py`). Those that we expect to be refused have no seats, and wait.
        """
        self._rests.update(now_s)
        for attempt in self.writer.may_start_unread():
            if attempt in self.in_flight and self._is_whole(attempt):
                attempt.note_write()
                self._start_on_trust(attempt, now_s)

    def _start_on_trust(self, attempt: Submitted, now_s: float) -> None:
        if attempt.may_be_saved and not attempt.is_sent and self._is_whole(attempt):
            self._send(attempt, None, now_s)

    def saved(
        self,
        save: Save,
        found: Mapping[TokenId, Found] | None,
        receipts: Mapping[TokenId, LedgerReceipt | None],
        now_s: float,
    ) -> None:
        """The ledger's answer to a `Save`, or `None`."""
        self._rests.update(now_s)
        self._effects += (Send(*each) for each in self.postbag.take_back(save.counts, found))
        for attempt in self.writer.take_back(save, now_s, is_answered=found is not None):
            if found is None:
                self.writer.add(attempt)
                continue
            record = found[attempt.token]
            last = record.entries[-1].uncounted if isinstance(record, Record) else None
            receipt = receipts[attempt.token] if last == attempt.use.entry else None
            if isinstance(record, Record) and receipt:
                self._records.forget(attempt.token)
                self._start(attempt, receipt, save.at_s - record.charged_at_s, now_s)
            elif refusal := submissions.ledger_refusal(record, attempt.use, save.at_s):
                if record is Void.NO_ROOM:
                    self.note_full_ledger(now_s)
                else:
                    self._records.note(attempt.token, record)
                self._refuse(attempt, refusal, now_s)
            else:
                self.writer.add(attempt)  # Another gateway was changing the record.

    def note_full_ledger(self, now_s: float) -> None:
        """Newcomers must hear of it before they sign, since only then is a refusal free."""
        self._ledger_full_until_s = now_s + submissions.NO_ROOM_S

    def _start(self, attempt: Submitted, receipt: LedgerReceipt, age_s: int, now_s: float) -> None:
        attempt.start(now_s, age_s)
        self.bookings.note_saved(attempt.holder, now_s)
        self._seat(attempt)
        if adoption := self.adoptions.of_holder(attempt.holder):
            self._give_up(adoption, now_s)
        if earlier := self._latest.get(attempt.holder):
            self._fail(earlier, Ending.REPLACED, now_s)
        self._latest[attempt.holder] = self._pending.pop(attempt.holder)
        self.attempts[attempt.manifest] = attempt
        if not self._is_whole(attempt):
            self._fail(attempt, Ending.MEMBER_LOST, now_s)
            return
        self.queue.count_start()
        if attempt.is_sent:
            self._effects += (Send(key, Paid(attempt.manifest, receipt)) for key in attempt.seats)
        else:
            self._send(attempt, receipt, now_s)

    def _is_whole(self, attempt: Attempt) -> bool:
        is_linked = list(map(self.health.volunteers.get, attempt.seats)) == attempt.members
        return is_linked and not self._rests.bar(attempt.seats)

    def _send(self, attempt: Submitted, receipt: LedgerReceipt | None, now_s: float) -> None:
        attempt.send(now_s)
        totals, waited_s = self.totals, now_s - attempt.left_at_s
        totals.longest_ledger_wait_s = max(totals.longest_ledger_wait_s, waited_s)
        for member, seat in attempt.seats.items():
            run = Run(attempt.question.part(seat), attempt.voucher, receipt)
            self._effects.append(Send(member, run))

    def hear(self, volunteer: bytes, report: Report, now_s: float) -> None:
        if isinstance(report, AdvertisedCapacity):
            self._take_advert(volunteer, report, now_s)
            return
        if isinstance(report, Tell):
            self._effects.append(report)
            return
        if isinstance(report, Counted):
            self.postbag.add(volunteer, report, submissions.key_numbers(self._directory))
            return
        adoption = self.adoptions.of_manifest(report.manifest)
        if adoption and adoption.is_answered_by(volunteer, report):
            self._hear_of_claim(adoption, volunteer, report, now_s)
            return
        attempt = self.attempts.get(report.manifest)
        seat = attempt.seats.get(volunteer) if attempt else None
        if attempt is None or seat is None or attempt.ending is Ending.FINISHED:
            return
        if isinstance(report, Adopted):  # A dealer may answer after both hosts.
            member = self.health.volunteers.get(volunteer)
            if member and isinstance(attempt, Claimed) and attempt.awaits(seat):
                attempt.confirm(seat, member, report, self._directory)
                attempt.sit()
        elif isinstance(report, Ended):
            self._take_end(attempt, seat, report, now_s)
        elif seat.is_host:
            self._take_output(attempt, seat, report, now_s)

    def _take_advert(self, volunteer: bytes, advert: AdvertisedCapacity, now_s: float) -> None:
        if volunteer not in self.health.volunteers:  # Its link is new.
            self._effects += (Send(volunteer, each) for each in self._reminders.of(volunteer))
        self.health.hear(volunteer, advert, now_s)

    def lose(self, volunteer: bytes, now_s: float, *, is_our_fault: bool = False) -> None:
        """Its link has dropped. If only the link has failed, its work may yet be adopted.

        What has yet to start ends only once its ticket is saved. If it were refused for nothing, a
        volunteer that kept dropping its link could let one token hold others' seats for ever.
        """
        self._suspects.alarm(now_s)
        if lost := self.health.volunteers.pop(volunteer, None):
            for attempt in filter(None, map(self.attempts.get, [*lost.hosting, *lost.dealing])):
                may_run = is_our_fault or attempt.was_unheard
                self._fail(attempt, Ending.CUT_OFF if may_run else Ending.MEMBER_LOST, now_s)

    def read_directory(self, now_s: float) -> None:
        """A rest does not wait for the boundary: until then, a host would have no voice.

        Nor does a start that one has held back wait for its receipt, once a verdict has ended it.
        """
        if self._rests.update(now_s):
            for attempt in [each for each in self.in_flight if each.state is State.RUNNING]:
                if self._rests.end(attempt.seats, now_s):
                    self._fail(attempt, Ending.MEMBER_LOST, now_s)
        for waiting in self._pending.values():
            self._start_on_trust(waiting, now_s)

    def _take_output(self, attempt: Attempt, seat: Seat, delivery: Delivery, now_s: float) -> None:
        """Even after the attempt has failed: a liar may quit before its partner's word has come."""
        try:
            attempt.take(seat.side, delivery, now_s)
        except PeerFault as fault:
            if isinstance(fault, Conflict):
                self._effects += _to_members(attempt, disputes.of_conflict(attempt, fault.index))
            else:
                self._effects.append(disputes.of_bad_output(attempt, seat.side, self._signer))
                self._rests.avoid(attempt.committee.members[seat], attempt.epoch, now_s)
            self.health.note_failure(attempt.committee.hosts, health.BREACH, now_s)
            self._fail(attempt, Ending.MEMBER_QUIT, now_s)
        if attempt.state is State.RUNNING and not attempt.tokens_left:
            self._end(attempt, Ending.FINISHED, now_s)
            self._with_evidence.append(attempt)
            self.health.note_success(attempt.committee, attempt.epoch, now_s)
            took_s = self._rules.deadline_s - (attempt.deadline_s - now_s)
            self.totals.durations[max(0, round(took_s))] += 1

    def _take_end(self, attempt: Attempt, seat: Seat, ended: Ended, now_s: float) -> None:
        attempt.vacate(seat)
        if ended.outcome is Outcome.ADOPTED:  # If one host alone says so, the attempt has stalled.
            attempt.moved.add(seat)
            if attempt.moved >= {Seat.HOST_A, Seat.HOST_B}:
                self._fail(attempt, Ending.ADOPTED, now_s)
        if ended.outcome in (Outcome.FINISHED, Outcome.ADOPTED):
            return
        blame.note_end(self.health, attempt, seat, ended, now_s)
        is_unsound = ended.outcome is Outcome.BAD_ENVELOPE
        ending = Ending.BAD_ENVELOPE if is_unsound else Ending.MEMBER_QUIT
        self._fail(attempt, ending, now_s)

    def _has_lost_member(self, attempt: Attempt) -> bool:
        removals = self._directory.newest.removals if self._directory.rosters else {}
        return Removal.GONE in map(removals.get, attempt.seats)

    def _review(self, attempt: Attempt, now_s: float) -> None:
        if attempt.state is State.QUEUED and attempt.is_needless(now_s):
            self._refuse(attempt, self._refusal(Reason.STALE), now_s)
        elif attempt.state is not State.RUNNING:
            # Every ticket gets one boundary, or a token could hold seats and never risk one.
            has_had_a_turn = now_s - attempt.queued_at_s > self._rules.acceptance_s
            if has_had_a_turn and now_s >= attempt.deadline_s:
                self._refuse(attempt, self._refusal(Reason.STALE), now_s)
        elif self._rests.end(attempt.seats, now_s) or (
            attempt.is_stalled and self._has_lost_member(attempt)
        ):
            self._fail(attempt, Ending.MEMBER_LOST, now_s)
        elif now_s >= attempt.deadline_s and not self._may_run_over(attempt, now_s):
            self._fail(attempt, Ending.LATE, now_s)
        else:
            # A stalled attempt is not given up until there is a better committee. If all have
            # stalled, the machines are short of time, and to start again would only add to that.
            was_stalled = attempt.is_stalled
            attempt.wait(self._rules.batch_s, is_deaf=self._hears_nobody(now_s))
            if attempt.is_stalled and not was_stalled and blame.is_pairs_fault(attempt, now_s):
                blame.note_silence(self.health, attempt, attempt.committee.hosts, now_s)

    def _may_run_over(self, attempt: Attempt, now_s: float) -> bool:
        """A token that has run out of tickets would need another for the rest, at its next try."""
        is_young = now_s < attempt.started_at_s + self._rules.deadline_s
        return is_young and attempt.tickets_open(now_s) <= 0 and not attempt.is_stalled

    # Endings

    def holder_of(self, volunteer: bytes, report: Report) -> bytes | None:
        """Of the attempt that a member's report is about."""
        if not isinstance(report, Adopted | Delivery | Ended):
            return None
        adoption = self.adoptions.of_manifest(report.manifest)
        attempt = adoption.attempt if adoption else self.attempts.get(report.manifest)
        return attempt.holder if attempt and volunteer in attempt.seats else None

    def abandon(self, holder: bytes, now_s: float) -> None:
        """After a bug of ours, which may have left that token's state half changed. Its client
        then retries as after any loss."""
        if adoption := self.adoptions.of_holder(holder):
            self._give_up(adoption, now_s)
        if pending := self._pending.get(holder):
            self._refuse(pending, self._refusal(Reason.STALE), now_s)
        for attempt in [each for each in self.in_flight if each.holder == holder]:
            self._fail(attempt, Ending.MEMBER_LOST, now_s)
        self.bookings.free_seats(holder, now_s)
        self.bookings.by_holder.pop(holder, None)

    def _refuse(self, attempt: Attempt, refusal: NotNow | Refusal, now_s: float) -> None:
        del self._pending[attempt.holder]
        self._fail(attempt, Ending.REFUSED, now_s)
        if booking := self.bookings.by_holder.get(attempt.holder):
            booking.refusal = refusal

    def _fail(self, attempt: Attempt, ending: Ending, now_s: float) -> None:
        """What it has produced can still be fetched."""
        self._effects += self._end(attempt, ending, now_s)

    def _end(self, attempt: Attempt, ending: Ending, now_s: float) -> list[Effect]:
        if attempt.state is State.ENDED:
            return []
        if attempt.state is State.RUNNING:
            self._ended.append(attempt)
        elif attempt.may_be_saved:
            self._unsaved[attempt.manifest] = now_s
        self.in_flight.pop(attempt, None)
        self.totals.endings[ending] += 1
        at_work = attempt.end(ending, now_s)
        if isinstance(attempt, Submitted) and attempt.may_be_saved and not attempt.output.count:
            forgone = Forgone(attempt.question.manifest, attempt.voucher)  # or it is paid in full
            if not attempt.is_objected_to:  # A member could time that poll, by calling again.
                self._reminders.add(attempt.committee.members, forgone, now_s)
            if not attempt.is_sent:
                members = filter(self._directory.is_serving, attempt.committee.members)
                return [Send(member, forgone) for member in members]
        return [Send(member, Cancel(attempt.manifest)) for member in at_work]

    def _forget(self, now_s: float) -> None:
        self.health.forget(now_s)
        self._reminders.forget(now_s)
        self._waiting.tick(now_s, self._rules.batch_s)
        self._unsaved = {
            it: at for it, at in self._unsaved.items() if now_s - at < KEPT_AFTER_END_S
        }
        finished, self._with_evidence = self._with_evidence, []
        for attempt in finished:
            if now_s - max(attempt.ended_at_s, attempt.fetched_at_s) > _OBJECTIONS_WITHIN_S:
                attempt.output.drop_evidence()
            elif attempt.manifest in self.attempts:
                self._with_evidence.append(attempt)
        while self._ended and now_s - self._ended[0].ended_at_s > KEPT_AFTER_END_S:
            attempt = self._ended.popleft()
            if self.attempts.get(attempt.manifest) is attempt:  # or we have adopted it since
                del self.attempts[attempt.manifest]
            if self._latest.get(attempt.holder) is attempt:
                del self._latest[attempt.holder]


def _manifest_of(submit: Submit) -> bytes:
    return submit.question.manifest.id()


def _to_members(attempt: Attempt, message: Dispute | None) -> list[Effect]:
    return [Send(member, message) for member in attempt.committee.members] if message else []
