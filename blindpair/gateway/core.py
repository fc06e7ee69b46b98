"""The gateway's core: polls, volunteers' reports and the time go in; replies and effects come out.

A gateway knows attempts, not requests. It never asks whose fault a failure was, nor whether a
client is still there: it runs the committee that the client named, and meters the output.

`now_s` is any steady clock. Call `tick` on every batch boundary, and `take_effects` after any call.
"""

from collections import Counter, OrderedDict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from blindpair.base.errors import ClientFault, PeerFault
from blindpair.base.signing import Signer
from blindpair.gateway import disputes, health, setbacks
from blindpair.gateway.admission import Admission
from blindpair.gateway.attempt import Attempt, Conflict, Ending, State
from blindpair.gateway.batch import Accounts, Queue, Save
from blindpair.gateway.companions import Companions
from blindpair.gateway.disputes import Prosecute
from blindpair.gateway.health import Health, Volunteer
from blindpair.gateway.messages import Delivery, Report
from blindpair.gateway.setbacks import Setbacks
from blindpair.gateway.strikes import Strikes
from blindpair.ledger import meter
from blindpair.ledger.records import TokenId
from blindpair.model.tokenizer import PAD_MULTIPLE
from blindpair.mpc.job import check_job
from blindpair.protocol import polls
from blindpair.protocol.assignment import check_committee, has_committee
from blindpair.protocol.directory import Directory
from blindpair.protocol.dispatch import (
    AdvertisedCapacity,
    Cancel,
    Dispute,
    Ended,
    Outcome,
    Run,
    TagMismatch,
)
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.evidence import Expose
from blindpair.protocol.lengths import ANSWER_LENGTHS
from blindpair.protocol.polls import Ask, GatewayStatus, Offer, Poll, Reason, Refusal, Reply, Submit
from blindpair.protocol.privacy_pass import keyring
from blindpair.protocol.roster import Publication, Removal

MAX_IN_FLIGHT = 20_000
MAX_REFUSALS = 50_000  # in one run
# For a client's second try, and for hosts' last words, which may convict a liar that has quit.
KEPT_AFTER_DEADLINE_S = 30.0

# Once we can serve again, for those who have been waiting to retry to go round their committees.
_RETRIES_FIRST_S = 4.0
_RETRY_HINT_S = (3, 12)  # spread, so that those refused together do not return together
_REASONS = {
    meter.Refusal.SPENT: Reason.TOKEN_SPENT,
    meter.Refusal.SHORT: Reason.STALE,
    meter.Refusal.SUPERSEDED: Reason.STALE,
    meter.Refusal.UNCHARGED: Reason.UNCHARGED,
    meter.Refusal.AVOIDED: Reason.UNAVAILABLE,
    meter.Refusal.EXPIRED: Reason.TOKEN_EXPIRED,
}
_FOR_CHEATING = (Removal.SUSPENDED, Removal.EVICTED)
_A_CLIENT_CAN_CAUSE = (Outcome.BAD_ENVELOPE, Outcome.ABANDONED, Outcome.STALE)
_BLAMES_ANOTHER = (
    Outcome.SILENT,
    Outcome.MISBEHAVED,
    Outcome.DISPUTED,
    Outcome.ABANDONED,
    Outcome.CHUNKS_DIFFER,
)
_POINTS = {
    Outcome.SILENT: health.STALL,
    Outcome.MISBEHAVED: health.BREACH,
}


@dataclass(frozen=True, repr=False)
class Send:
    volunteer: bytes
    message: Run | Cancel | Dispute


Effect = Send | Save | Prosecute


@dataclass
class Totals:
    endings: Counter[Ending] = field(default_factory=Counter)
    refusals: Counter[Reason] = field(default_factory=Counter)  # of newcomers
    durations: Counter[int] = field(default_factory=Counter)  # of answers, in whole seconds


class Core:
    def __init__(
        self, directory: Directory, random: Random, mark: bytes = b"", signer: Signer | None = None
    ) -> None:
        self._directory = directory
        self._mark = mark  # by which the ledger knows this gateway's attempts
        self._rules = directory.config.rules
        self._random = random
        self._run = random.randbytes(polls.RUN_BYTES)
        self.health = Health()
        self.admission = Admission(self._rules)
        self.queue = Queue(random, self._rules)
        self.accounts = Accounts(random, self._rules.batch_s, self._rules.deadline_s)
        self.attempts: OrderedDict[bytes, Attempt] = OrderedDict()  # by manifest, oldest first
        self.in_flight: dict[Attempt, None] = {}  # those that have not ended
        # By token's handle: the attempt that waits for a batch, and the last that left in one.
        self._queued: dict[bytes, Attempt] = {}
        self._newest: dict[bytes, Attempt] = {}
        self._companions = Companions(directory, signer)
        self._owing: dict[bytes, Attempt] = {}  # by holder: the last refused for what it is `owed`
        self._refusals: dict[bytes, Refusal] = {}  # by manifest: all that this run has made
        # The run before is still honoured, so that no client sees it change while it submits.
        self._earlier_run = self._run
        self._earlier_refusals: dict[bytes, Refusal] = {}
        # The token keys that each of the two runs began with.
        self._publication: Publication | None = None
        self._earlier_publication = Publication()
        self._strikes = Strikes()
        self._setbacks = Setbacks()
        self._lopsided: dict[Attempt, None] = {}  # One host's output is far ahead of the other's.
        self._effects: list[Effect] = []
        self._saves: list[Save] = []  # These keep their order, which is that of their answers.
        # What a poll sets off waits for the boundary. If it left at once, a member who also
        # watched clients' links could pick out the one that had polled just then.
        self._deferred: list[Effect] = []
        self._hears_no_pair = True
        self._retries_first_until_s = 0.0
        self.status = GatewayStatus()
        self.totals = Totals()

    def take_effects(self) -> list[Effect]:
        """In shuffled order, or even a run of cancellations would show who had come first."""
        effects, self._effects = self._effects, []
        self._random.shuffle(effects)
        saves, self._saves = self._saves, []
        return [*effects, *saves]

    # Clients

    def poll(self, holder: bytes, poll: Poll, now_s: float) -> Reply:
        """The caller has checked that `holder` signed it."""
        self._follow_token_keys()
        fetch, step = poll.fetch, poll.step
        if poll.objection:
            self._object(holder, poll.objection)
        if step and step.is_retry and (self._hears_no_pair or self.accounts.lacks_ledger):
            self._retries_first_until_s = now_s + _RETRIES_FIRST_S
        decision: Offer | Refusal | None = None
        if isinstance(step, Submit):
            decision = self._submit(holder, step, now_s)
        attempt = self._accepted(holder, fetch.manifest) if fetch else None
        stream = self._kept_for(holder, poll)
        if fetch and attempt:
            attempt.fetched_at_s = now_s
            attempt.handover.note_fetch(fetch.index, is_known=not isinstance(step, Submit))
            stream = stream or attempt.stream(fetch.index)
        should_move = attempt.needs_successor(fetch.index, now_s) if fetch and attempt else True
        # Without the ledger an ask is left open: its client may yet find another gateway.
        if isinstance(step, Ask) and should_move and not self.accounts.lacks_ledger:
            decision = self._ask(holder, step, attempt, now_s)
        names_earlier_run = isinstance(step, Submit) and step.run == self._earlier_run
        run = self._earlier_run if names_earlier_run else self._run
        is_acceptance = isinstance(step, Submit) and not decision
        return Reply(
            stream, decision, run, attempt.endorsement if attempt and is_acceptance else b""
        )

    def _kept_for(self, holder: bytes, poll: Poll) -> polls.Stream | None:
        """It comes with every offer, so a client that can read it next asks for less."""
        refused, fetch = self._owing.get(holder), poll.fetch
        if not (refused and refused.owed) or isinstance(poll.step, Submit):
            return None
        if fetch and fetch.manifest == refused.owed.manifest:
            return refused.owed if refused.owed.has(fetch.index) else None
        # Its keys went with an earlier process, or it has met a wrong tag.
        refused.forgoes = refused.owed.manifest
        return None

    def _follow_token_keys(self) -> None:
        """Anyone can show a token of an unknown key, so such refusals are not remembered.

        They are final all the same, since a run takes no key that it did not begin with.
        """
        if not self._directory.rosters:
            return
        publication = self._directory.newest.listing.publication
        if self._publication is None:
            self._earlier_publication = publication
        elif publication.token_keys != self._publication.token_keys:
            self._begin_run()
        self._publication = publication

    def _begin_run(self) -> None:
        self._earlier_refusals, self._refusals = self._refusals, {}
        self._earlier_run, self._run = self._run, self._random.randbytes(polls.RUN_BYTES)
        self._earlier_publication = self._publication or Publication()

    def _accepted(self, holder: bytes, manifest: bytes) -> Attempt | None:
        attempt = self.attempts.get(manifest)
        return attempt if attempt and attempt.holder == holder and attempt.ordinal else None

    def _object(self, holder: bytes, objection: TagMismatch | Expose) -> None:
        """Each attempt is objected to once, since that costs others far more than the client."""
        attempt = self._accepted(holder, objection.manifest)
        if attempt is None or attempt.ending is Ending.OBJECTED:
            return
        if isinstance(objection, TagMismatch):
            if disputes.names_what_was_signed(attempt, objection):
                self._note_setback(attempt, attempt.committee.hosts, setbacks.WRONG_TAG)
            else:
                self._setbacks.note_altered(holder, attempt.committee.hosts)
            self._deferred += _to_members(attempt, disputes.of_mismatch(attempt, objection))
        elif prosecution := disputes.of_canary(attempt, objection):
            self._deferred.append(prosecution)
        self._deferred += self._withdraw(attempt, Ending.OBJECTED)

    def _ask(
        self, holder: bytes, ask: Ask, current: Attempt | None, now_s: float
    ) -> Offer | Refusal:
        """`current` is the attempt that the client is reading, if we know it."""
        members = self._vet(holder, ask, now_s)
        if isinstance(members, Refusal):
            return members
        if current in self.in_flight and not self._is_better(ask, members, current, now_s):
            return self._refusal(Reason.UNAVAILABLE)
        a, b, c, d = (member.heartbeat.nonce for member in members)
        return Offer((a, b, c, d))

    def _is_better(self, ask: Ask, members: list[Volunteer], than: Attempt, now_s: float) -> bool:
        """A move that only saves time takes none of the seats that are kept for faults."""
        pace_s = self.admission.paces.of_pair(ask.committee.hosts, members)
        is_other_pair = ask.committee.hosts != than.committee.hosts
        has_room = than.is_stalled or all(map(Volunteer.has_room, members, Seat))
        return is_other_pair and has_room and self.admission.is_better(pace_s, than, now_s)

    def _vet(self, holder: bytes, ask: Ask, now_s: float) -> list[Volunteer] | Refusal:
        """The committee's members, if it may have this attempt."""
        if self._companions.brings_in(ask, now_s):
            ask = replace(ask, is_retry=True)
        refusal = self._refusal_for_any_committee(ask, now_s)
        members = refusal or self._committee_for(holder, ask, now_s)
        if isinstance(members, Refusal) and not ask.is_retry:
            self.totals.refusals[members.reason] += 1
        return members

    def _refusal_for_any_committee(self, ask: Ask, now_s: float) -> Refusal | None:
        if self.accounts.lacks_ledger:
            return self._refusal(Reason.STALE)
        if len(self.in_flight) >= MAX_IN_FLIGHT:
            return self._refusal(Reason.BUSY)
        if ask.epoch not in self._directory.rosters:
            return self._refusal(self._why_unknown(ask.epoch))
        if ask.is_retry:
            # The ledger admits no token on a retry, so a newcomer cannot pose as one.
            hosts = ask.committee.hosts
            is_admitted = self.admission.admits_retry(hosts, ask.answer_length, ask.left_s)
            return None if is_admitted else self._refusal(Reason.BUSY)
        # Retries go first. A newcomer needs no place, so it would start ahead of those that wait.
        if self.queue.is_jammed:
            return self._refusal(Reason.BUSY)
        if now_s < self._retries_first_until_s:
            return self._refusal(Reason.STALE)
        objection = self.admission.objection(ask.answer_length, ask.left_s, now_s)
        return self._refusal(*objection) if objection else None

    def _why_unknown(self, epoch: int) -> Reason:
        """We may hear of a later one at any moment. If we do not, the client's session moves."""
        is_past = self._directory.rosters and epoch < self._directory.newest.epoch
        return Reason.OLD_EPOCH if is_past else Reason.STALE

    def _committee_for(self, holder: bytes, ask: Ask, now_s: float) -> list[Volunteer] | Refusal:
        roster, committee = self._directory.rosters[ask.epoch], ask.committee
        try:
            check_committee(roster, committee)
        except PeerFault:
            return self._refusal(Reason.MALFORMED)
        is_avoided = self._setbacks.avoids(holder, committee, now_s)
        members = None if is_avoided else self.health.members(committee, now_s, ask.epoch)
        is_up = members is not None and self._directory.may_work(committee, ask.epoch)
        if members and is_up and self._fits(ask, members):
            return members
        # Removals that leave no committee would strand the client, even if the machines came back.
        is_news = ask.roster_version < roster.version and has_committee(roster)
        removals = polls.removals_for_reply(roster, roster.version) if is_news else None
        # A late heartbeat or an open circuit may pass in a moment, so it is no cause to give up.
        hint_s = self._random.randint(*_RETRY_HINT_S) if is_up else 0
        return Refusal(Reason.UNAVAILABLE, hint_s, 0, removals)

    def _fits(self, ask: Ask, members: list[Volunteer]) -> bool:
        if ask.is_retry:
            roster = self._directory.rosters[ask.epoch]
            spares = [max(1, roster[key].capacity) for key in ask.committee.members]
            return all(map(Volunteer.has_room, members, Seat, spares))
        pace_s = self.admission.paces.of_pair(ask.committee.hosts, members)
        is_slow = self.admission.is_too_slow(pace_s, ask.answer_length, ask.left_s)
        return not is_slow and all(map(Volunteer.has_room, members, Seat))

    def _refusal(self, reason: Reason, fits: int = 0) -> Refusal:
        return Refusal(reason, self._random.randint(*_RETRY_HINT_S), fits)

    def _submit(self, holder: bytes, submit: Submit, now_s: float) -> Refusal | None:
        manifest = submit.question.manifest.id()
        if known := self.attempts.get(manifest):
            return known.refusal
        if refusal := self._refusals.get(manifest) or self._earlier_refusals.get(manifest):
            return refusal
        if submit.run not in (b"", self._run, self._earlier_run):
            return self._refusal(Reason.STALE)
        # A client keeps the deadline that it began with, though an amendment may shorten the rule.
        submit = replace(submit, left_s=min(submit.left_s, int(self._directory.longest_deadline_s)))
        token = self._verify(holder, submit)
        if isinstance(token, Reason):
            return self._refusal(token)
        members = self._vet_question(token, submit, now_s)
        if isinstance(members, Refusal):
            self._remember(manifest, members)
            return members
        nonce = self._mark + self._random.randbytes(meter.NONCE_BYTES)
        attempt = Attempt(submit, token, nonce, members, now_s)
        attempt.is_cornered = self._setbacks.is_cornered(holder, now_s)
        attempt.forgoes = self._owing[holder].forgoes if holder in self._owing else b""
        self._enqueue(attempt)
        self._companions.note_queued(attempt, submit.beside, now_s)
        return None

    def _verify(self, holder: bytes, submit: Submit) -> TokenId | Reason:
        terms = submit.question.manifest.terms
        if terms.epoch not in self._directory.rosters:
            return self._why_unknown(terms.epoch)
        try:
            submit.question.check(holder, terms.model)
            check_job(job := terms.job)
        except ClientFault:
            return Reason.MALFORMED
        if job.answer_length > ANSWER_LENGTHS[-1] or job.input_length < PAD_MULTIPLE:
            return Reason.MALFORMED
        key_id = submit.token.key_id
        if submit.run == self._earlier_run and not keyring(self._earlier_publication).find(key_id):
            return Reason.TOKEN_EXPIRED
        # A retry admits no token, so it may outlive its key until the ledger's floor is raised.
        rosters = self._directory.rosters.values() if submit.is_retry else [self._directory.newest]
        rings = [keyring(roster.listing.publication) for roster in rosters]
        ring = next((each for each in reversed(rings) if each.find(key_id)), rings[-1])
        try:
            return TokenId(ring.verify(submit.token, holder), submit.token.id)
        except ClientFault:
            return Reason.TOKEN_FORGED if ring.find(key_id) else Reason.TOKEN_EXPIRED

    def _vet_question(
        self, token: TokenId, submit: Submit, now_s: float
    ) -> list[Volunteer] | Refusal:
        if reason := self._strikes.bar(token.handle, now_s):
            return self._refusal(reason)
        # The ledger would refuse this too, but only after the later attempt had been given up.
        latest = self._queued.get(token.handle) or self._newest.get(token.handle)
        if latest and (submit.number <= latest.name.number or latest.shuts_out(submit)):
            return self._refusal(Reason.STALE)
        terms = submit.question.manifest.terms
        if not self._directory.config_of_model(terms.model):
            return self._refusal(Reason.OLD_EPOCH)  # We may have forgotten it, or not yet know it.
        length, left_s = terms.job.answer_length, submit.left_s
        beside = submit.beside if self._companions.is_open_to(submit.beside, token) else b""
        ask = Ask(terms.epoch, 0, terms.committee, length, left_s, submit.is_retry, beside)
        members = self._vet(submit.question.manifest.holder, ask, now_s)
        if isinstance(members, Refusal) or all(map(Volunteer.honours, members, terms.nonces)):
            return members
        return self._refusal(Reason.STALE)

    def _remember(self, manifest: bytes, refusal: Refusal) -> None:
        """Or a late copy of the poll could be charged for, after its client was told otherwise.

        To forget a refusal is to restart: no submission that names its run is taken again.
        """
        if len(self._refusals) >= MAX_REFUSALS:
            self._begin_run()
        self._refusals[manifest] = Refusal(refusal.reason, refusal.retry_after_s, refusal.fits)

    def _enqueue(self, attempt: Attempt) -> None:
        if waiting := self._queued.get(attempt.token.handle):
            self._refuse(waiting, Reason.STALE)
            self._strikes.note(attempt.token.handle, Reason.STALE, attempt.queued_at_s)
        else:
            self.admission.count_start()
        self._queued[attempt.token.handle] = self.attempts[attempt.manifest] = attempt
        self.in_flight[attempt] = None
        if not self._strikes.has_any(attempt.token.handle):
            attempt.take_seats()
        earlier = self._newest.get(attempt.token.handle)
        attempt.follows_a_move = earlier is not None and (earlier.is_slow or earlier.follows_a_move)
        attempt.has_moved_here = attempt.is_retry and not (earlier and earlier.ordinal)
        # Otherwise clients could fill the places for restarts, and so hold up those of others.
        is_own_doing = earlier is not None and _was_left_by_choice(earlier)
        self.queue.add(attempt, is_restart=attempt.is_retry and not is_own_doing)

    # Volunteers

    def hear(self, volunteer: bytes, report: Report, now_s: float) -> None:
        if isinstance(report, AdvertisedCapacity):
            self.health.hear(volunteer, report, now_s)
            return
        attempt = self.attempts.get(report.manifest)
        seat = attempt.seats.get(volunteer) if attempt and attempt.ordinal else None
        if attempt is None or seat is None or attempt.ending is Ending.FINISHED:
            return
        if isinstance(report, Ended):
            self._take_end(attempt, seat, report, now_s)
        elif seat.is_host:
            self._take_output(attempt, seat, report, now_s)

    def lose(self, volunteer: bytes, now_s: float) -> None:
        """Its link has dropped, and it gives up our work when that happens."""
        if lost := self.health.volunteers.pop(volunteer, None):
            for attempt in [self.attempts[manifest] for manifest in lost.seats]:
                self._note_setback(attempt, [volunteer], setbacks.QUIT)
                self._fail(attempt, Ending.MEMBER_LOST, now_s)

    def excuse(self, volunteers: set[bytes]) -> None:
        """A server of ours has failed, and with it whatever these had reported to it."""
        for attempt in self.attempts.values():
            attempt.has_lost_reports |= not volunteers.isdisjoint(attempt.committee.hosts)

    def _take_output(self, attempt: Attempt, seat: Seat, delivery: Delivery, now_s: float) -> None:
        """Even after the attempt has failed: a liar may quit before its partner's word has come."""
        try:
            attempt.take(seat.side, delivery, now_s)
        except PeerFault as fault:
            if isinstance(fault, Conflict):
                self._effects += _to_members(attempt, disputes.of_conflict(attempt, fault.index))
            self.health.note_failure(attempt.committee.hosts, health.BREACH, now_s)
            self._fail(attempt, Ending.MEMBER_QUIT, now_s)
        if attempt.is_lopsided:
            self._lopsided[attempt] = None
            if attempt.must_keep_in_step and attempt.state is State.RUNNING:
                self._note_setback(attempt, attempt.committee.hosts, setbacks.QUIT)
                self._fail(attempt, Ending.MEMBER_QUIT, now_s)
        if attempt.state is State.RUNNING and not attempt.tokens_left:
            self._end(attempt, Ending.FINISHED)
            self.health.note_success(attempt.committee, attempt.epoch, now_s)
            took_s = self._rules.deadline_s - (attempt.deadline_s - now_s)
            self.totals.durations[max(0, round(took_s))] += 1

    def _take_end(self, attempt: Attempt, seat: Seat, ended: Ended, now_s: float) -> None:
        attempt.vacate(seat)
        if ended.outcome is Outcome.FINISHED:
            return
        member = attempt.committee.members[seat]
        if attempt.state is State.RUNNING:
            # Members that cannot reach each other never begin. The meter checks for output.
            attempt.was_declined = ended.outcome in (Outcome.FULL, Outcome.DECLINED, Outcome.SILENT)
            is_free = attempt.was_declined and not attempt.output.reach
            # Whoever blames another may be the victim, or the culprit.
            suspects = attempt.seats if ended.outcome in _BLAMES_ANOTHER else [member]
            self._note_setback(attempt, suspects, setbacks.DECLINE if is_free else setbacks.QUIT)
        if ended.outcome is Outcome.FULL:
            attempt.members[seat].said_full = True
        elif ended.outcome is Outcome.DECLINED:
            self.health.note_decline(member, attempt.epoch, now_s)
        elif ended.outcome is Outcome.DISPUTED:
            # Two dealers can cause it, and must not be able to close every pair. But its sender
            # may have made it up, and must not be able to spoil every committee in turn.
            self.health.note_failure(attempt.committee.members, health.BREACH, now_s)
            self.health.note_doubt(member, now_s)
        elif ended.outcome in _POINTS:
            couple = attempt.couple(seat, ended.suspect)
            self.health.note_failure(couple, _POINTS[ended.outcome], now_s)
        elif attempt.state is State.RUNNING and ended.outcome in _A_CLIENT_CAN_CAUSE:
            # A token has one say in that. On its retries, its own setbacks protect it.
            if attempt.ordinal == 1:
                self.health.note_doubt(member, now_s)
        elif attempt.state is State.RUNNING:
            self.health.note_failure([member], health.QUIT, now_s)
        is_unsound = ended.outcome is Outcome.BAD_ENVELOPE
        ending = Ending.BAD_ENVELOPE if is_unsound else Ending.MEMBER_QUIT
        self._fail(attempt, ending, now_s)

    def _note_setback(self, attempt: Attempt, suspects: Collection[bytes], points: int) -> None:
        if attempt.ordinal:
            attempt.note_setback(suspects, points)
            self._setbacks.note(attempt.holder, suspects, points)

    # The batch boundary

    def tick(self, now_s: float) -> None:
        self._rules = self.admission.rules = self.queue.rules = self._directory.config.rules
        self.accounts.batch_s = self._rules.batch_s
        self.accounts.deadline_s = self._directory.longest_deadline_s
        self._effects += self._deferred
        self._deferred = []
        self.accounts.tick()
        self.queue.gather(now_s, lacks_ledger=self.accounts.lacks_ledger)
        cheaters = self._cheaters()
        for attempt in list(self.in_flight):
            self._review(attempt, cheaters, now_s)
        self._review_the_lopsided(now_s)
        self._forget(now_s)
        listed = self._directory.newest.working_pairs() if self._directory.rosters else []
        pairs = self.health.pairs(listed)
        if self.accounts.may_write:
            self._write_batch()
        for attempt in self.admission.update(list(self.in_flight), pairs, now_s):
            self._fail(attempt, Ending.SET_ASIDE, now_s)
        unreplaced = (each for handle, each in self._newest.items() if handle not in self._queued)
        self.admission.keep_room_for(
            [each for each in unreplaced if each.awaits_retry(now_s)], now_s
        )
        seats = sum(min(a.heartbeat.hosting, b.heartbeat.hosting) for a, b in pairs)
        is_busy = 2 * len(self.in_flight) >= min(self.admission.limit, seats)
        epoch = max(self._directory.rosters, default=0)
        heard = health.count_heard(pairs, now_s)
        self._hears_no_pair, lacks_pairs = not heard, not epoch or 2 * heard < len(listed)
        self.status = GatewayStatus(
            self.queue.usual_size, is_busy, self.accounts.lacks_ledger, epoch, lacks_pairs
        )

    def _write_batch(self) -> None:
        for attempt in self.queue.release(len(self.health.volunteers)):
            if earlier := self._newest.get(attempt.token.handle):
                self._effects += self._withdraw(earlier, Ending.REPLACED)
            self._newest[attempt.token.handle] = self._queued.pop(attempt.token.handle)
            attempt.state = State.COUNTING
            self.accounts.open[attempt] = None
        self._saves.append(self.accounts.next_batch())

    def saved(self, results: list[meter.Meter | meter.Refusal] | None, now_s: float) -> None:
        """The ledger's answer to a `Save`, or `None`. Those that it counted start together."""
        for attempt, refusal in self.accounts.saved(results):
            if refusal is meter.Refusal.AVOIDED:
                self._setbacks.note(attempt.holder, attempt.seats, meter.POINTS_TO_AVOID)
            if attempt.owed:
                self._owing[attempt.holder] = attempt
            if refusal and not attempt.ordinal:
                self._refuse(attempt, _REASONS[refusal])
                self._strike(attempt, _REASONS[refusal], now_s)
            elif refusal:
                self._effects += self._withdraw(attempt, Ending.REPLACED)
            elif attempt.state is State.COUNTING:
                self._start(attempt, now_s)

    def _strike(self, attempt: Attempt, reason: Reason, now_s: float) -> None:
        handle = attempt.token.handle
        if reason is Reason.UNCHARGED:
            reason = Reason.STALE  # Only the ledger may say that, since it must bar the series.
            # The token may go on to another question, whose attempts count from 1.
            if self._newest.get(handle) is attempt:
                del self._newest[handle]
        self._strikes.note(handle, reason, now_s)

    def _start(self, attempt: Attempt, now_s: float) -> None:
        self._owing.pop(attempt.holder, None)
        if not attempt.is_retry:
            if now_s - attempt.gathered_at_s > self._rules.acceptance_s:
                self._fail(attempt, Ending.LATE, now_s)  # Its client has gone, and keeps the token.
                return
            # Its deadline starts now, and it is kept for as much longer as the ledger took.
            attempt.deadline_s += now_s - attempt.queued_at_s
            if attempt.gathered_at_s < self.queue.gathered_at_s:
                attempt.gathered_at_s = self.queue.gathered_at_s
                self.attempts.move_to_end(attempt.manifest)
        self._companions.note_counted(attempt)
        if list(map(self.health.volunteers.get, attempt.seats)) != attempt.members:
            self._fail(attempt, Ending.MEMBER_LOST, now_s)  # while it held no seat there
            return
        attempt.take_seats()
        attempt.state = State.RUNNING
        self.queue.count_start(attempt, now_s)
        for member, seat in attempt.seats.items():
            self._effects.append(Send(member, Run(attempt.question.part(seat))))

    def recall(self, recalls: Iterable[tuple[bytes, int]]) -> None:
        """These tokens' clients have made later attempts, which need what ours never sent."""
        for handle, number in recalls:
            attempt = self._newest.get(handle)
            if attempt and attempt.name.number < number and not attempt.is_settling:
                self._effects += self._withdraw(attempt, Ending.REPLACED)

    def _cheaters(self) -> set[bytes]:
        removals = self._directory.newest.removals if self._directory.rosters else {}
        removed = {key for key, removal in removals.items() if removal in _FOR_CHEATING}
        return removed.union(self._directory.verdicts)

    def _has_lost_member(self, attempt: Attempt) -> bool:
        removals = self._directory.newest.removals if self._directory.rosters else {}
        return Removal.GONE in map(removals.get, attempt.seats)

    def _review(self, attempt: Attempt, cheaters: set[bytes], now_s: float) -> None:
        if not cheaters.isdisjoint(attempt.seats):
            # It may have an accomplice in the committee, so its work moves as if it had crashed.
            self._fail(attempt, Ending.MEMBER_LOST, now_s)
        elif attempt.is_stalled and self._has_lost_member(attempt):
            # Its silence would pass for the network's pace, and bar retries until its deadline.
            self._fail(attempt, Ending.MEMBER_LOST, now_s)
        elif now_s >= attempt.deadline_s:
            self._fail(attempt, Ending.LATE, now_s)
        elif attempt.state is State.QUEUED and self.accounts.lacks_ledger:
            self._refuse(attempt, Reason.STALE)
        elif attempt.state is State.RUNNING:
            # A stalled attempt is not given up until there is a better committee. If all have
            # stalled, the machines are short of time, and to start again would only add to that.
            was_stalled = attempt.is_stalled
            attempt.idle_s += self._rules.batch_s
            # When most pairs are silent, the likelier cause is our own link. When all prompts take
            # so long, it is the load.
            is_at_fault = attempt.output.count or self.admission.has_stopped(attempt)
            is_news = attempt.is_stalled and not was_stalled
            if is_news and is_at_fault and not self.admission.paces.is_silent:
                self.health.note_failure(attempt.committee.hosts, health.STALL, now_s)

    def _review_the_lopsided(self, now_s: float) -> None:
        """One host can sign a whole answer of junk and quit. That is the pair's fault."""
        lopsided, self._lopsided = self._lopsided, {}
        for attempt in lopsided:
            if attempt.is_settling or attempt.has_lost_reports or not attempt.is_lopsided:
                continue
            if attempt.state is State.ENDED or attempt.is_stalled:
                self.health.note_failure(attempt.committee.hosts, health.JUNK, now_s)
            else:
                self._lopsided[attempt] = None

    def _forget(self, now_s: float) -> None:
        """Only now is a meter closed: until its time is up, a client may yet ask elsewhere."""
        self.health.forget(now_s)
        self._companions.forget_old_epochs()
        oldest_s = now_s - self._directory.longest_deadline_s - KEPT_AFTER_DEADLINE_S
        while self.attempts and next(iter(self.attempts.values())).gathered_at_s < oldest_s:
            _, attempt = self.attempts.popitem(last=False)
            attempt.is_forgotten = True
            self._companions.forget(attempt)
            if self._owing.get(attempt.holder) is attempt:
                del self._owing[attempt.holder]
            self.accounts.settle(attempt, attempt.output.count)
            if self._newest.get(attempt.token.handle) is attempt:
                del self._newest[attempt.token.handle]
                self._setbacks.forget(attempt.holder)

    # Endings

    def _refuse(self, attempt: Attempt, reason: Reason) -> None:
        """Only for an attempt that the ledger certainly has not counted."""
        if attempt.state is State.QUEUED:
            del self._queued[attempt.token.handle], self.attempts[attempt.manifest]
        self._end(attempt, Ending.REFUSED)
        attempt.refusal = self._refusal(reason)
        self._remember(attempt.manifest, attempt.refusal)

    def _fail(self, attempt: Attempt, ending: Ending, now_s: float) -> None:
        """What it has produced can still be fetched."""
        if attempt.state is State.QUEUED:
            self._refuse(attempt, Reason.UNAVAILABLE)
            if ending is Ending.LATE:
                self._strikes.note(attempt.token.handle, Reason.STALE, now_s)
        elif attempt.state is not State.ENDED:
            attempt.offers_from_s = self.queue.offers_from_s(now_s)
            self._effects += self._end(attempt, ending)

    def _withdraw(self, attempt: Attempt, ending: Ending) -> list[Effect]:
        """Its client wants no more of it, so what has not been sent goes back to the balance."""
        cancellations = self._end(attempt, ending)
        if attempt.ending is not Ending.OBJECTED:
            attempt.ending = ending
        self.accounts.settle(attempt, attempt.sent)
        return cancellations

    def _end(self, attempt: Attempt, ending: Ending) -> list[Effect]:
        if attempt.state is State.ENDED:
            return []
        del self.in_flight[attempt]
        self.totals.endings[ending] += 1
        self.admission.paces.note_end(attempt)
        members = attempt.committee.members
        return [Send(members[seat], Cancel(attempt.manifest)) for seat in attempt.end(ending)]


def _was_left_by_choice(attempt: Attempt) -> bool:
    if attempt.state is State.ENDED:
        return attempt.ending in (Ending.OBJECTED, Ending.BAD_ENVELOPE)
    return not (attempt.is_stalled or attempt.is_slow)


def _to_members(attempt: Attempt, dispute: Dispute | None) -> list[Effect]:
    return [Send(member, dispute) for member in attempt.committee.members] if dispute else []
