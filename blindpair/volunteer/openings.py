"""Finishes a check whose last message never came, by letters that the registries carry.

A host that has lied sees from its partner's opening that the check will fail. By keeping its own
back, it leaves no proof. A cut link looks just the same, so the partner asks again, by a way that
only a machine that has left the roster can lack:

    what follows                              what the asking host does
    the opening comes                         finishes the check, and reports it if it fails
    none comes, though the letters arrive     complains, which rests both
    the partner is silent, or reads none      gives up, since the registries will remove it
    the roster has lost either meanwhile      gives up, since one may have forgotten what it owes

The letters are sealed, because a registry may not learn which attempts a pair has run.
"""

import hmac
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Annotated, NamedTuple

import msgspec

from blindpair.base.codec import Decoder, Message, encode
from blindpair.base.errors import PeerFault
from blindpair.mpc.check import Conflict, Result, SignedStatement
from blindpair.mpc.job import Side
from blindpair.protocol import envelopes, hpke
from blindpair.protocol.committee_messages import SILENCE_S
from blindpair.protocol.dispatch import Outcome
from blindpair.protocol.roster import Removal
from blindpair.volunteer.channels import Context
from blindpair.volunteer.complaints import Complaints
from blindpair.volunteer.disputes import Disputes, HostedPart

ASK_EVERY_S = 3.0
UNANSWERED_LETTERS = 5  # in a row, so a partner has 15 s in which to answer
GIVE_UP_S = 30.0  # The partner remembers the attempt for twice as long after its deadline.

_RESULTS_PER_LETTER = 128
_SEALED_AS = b"letter to a partner"


class _Letter(Message):
    """The writer's own results. One that asks for ours shows that we have signed such a check."""

    results: Annotated[tuple[Result, ...], msgspec.Meta(max_length=_RESULTS_PER_LETTER)]
    owed: SignedStatement | None


_decode_letter: Decoder[_Letter] = Decoder(_Letter)


class _Moment(NamedTuple):
    """What we knew at one tick."""

    counted_s: float
    real_s: float
    epoch: int
    removals: Mapping[bytes, Removal]


@dataclass(repr=False)
class _Wait:
    """For the openings of one exchange."""

    step: int
    since: _Moment  # the earliest at which the partner may have committed
    give_up_at_s: float  # by the real clock, since the partner forgets while we are frozen
    ask_at_s: float
    unanswered: int = 0


class Openings:
    def __init__(
        self,
        context: Context,
        sealing_secrets: Mapping[bytes, bytes],
        disputes: Disputes,
        complaints: Complaints,
    ) -> None:
        self._context, self._clock = context, context.clock
        self._sealing_secrets = sealing_secrets
        self._disputes, self._complaints = disputes, complaints
        self._started_at_s = self._clock.real_s()
        self._moments = deque[_Moment]()
        self.awaited: dict[bytes, _Wait] = {}  # by manifest

    def tick(self) -> None:
        self._note_moment()
        parts = [part for part in self._disputes.hosted() if part.last_check.is_awaited]
        self.awaited = {part.request.id: self._wait_of(part) for part in parts}
        due: dict[bytes, list[HostedPart]] = {}  # by partner
        for part in parts:
            request, wait = part.request, self.awaited[part.request.id]
            if self._clock.real_s() > wait.give_up_at_s:
                part.last_check.is_awaited = False
            elif self._clock.now_s() < wait.ask_at_s:
                continue
            elif wait.unanswered >= UNANSWERED_LETTERS:
                part.last_check.is_awaited = False
                if not self._has_either_gone(request.partner.key, wait.since):
                    self._complaints.of_breach(request, request.partner_seat)
            else:
                wait.ask_at_s = self._clock.now_s() + ASK_EVERY_S
                due.setdefault(request.partner.key, []).append(part)
        for partner, its_parts in due.items():
            self._ask(partner, its_parts[:_RESULTS_PER_LETTER])

    def take_letter(self, partner: bytes, sealed: bytes) -> None:
        """Raises `PeerFault` if it cannot be read."""
        recipients = map(hpke.Recipient, self._sealing_secrets.values())
        try:
            letter = _decode_letter(hpke.open_with_any(recipients, _SEALED_AS, sealed)[0])
        except PeerFault:
            # A restart has lost us the key, and with it any opening that the letter asks for.
            directory, key = self._context.directory, self._context.signer.public
            if self._has_just_started() and directory.lists_lost_key(key, self._sealing_secrets):
                self._context.outbox.step_out(GIVE_UP_S)
            raise
        ours = [own for theirs in letter.results if (own := self._finish(partner, theirs))]
        if letter.owed and ours:
            self._write(partner, _Letter(tuple(ours), None), lambda _: None)
        elif letter.owed and self._was_lost_in_restart(letter.owed):
            self._context.outbox.step_out(GIVE_UP_S)

    def _wait_of(self, part: HostedPart) -> _Wait:
        step, wait = part.last_check.step, self.awaited.get(part.request.id)
        if wait and wait.step == step:
            return wait
        since = self._moments[0]
        give_up_at_s = min(since.real_s, part.due_at_real_s) + GIVE_UP_S
        return _Wait(step, since, give_up_at_s, self._clock.now_s() + ASK_EVERY_S)

    def _note_moment(self) -> None:
        """After a pause we may tick before we read what came long ago. But a link that is silent
        for `SILENCE_S` of our own time is cut, so no frame is older than the oldest moment kept."""
        now_s, rosters = self._clock.now_s(), self._context.directory.rosters
        epoch = max(rosters, default=0)
        removals = rosters[epoch].removals if rosters else {}
        self._moments.append(_Moment(now_s, self._clock.real_s(), epoch, removals))
        while self._moments[0].counted_s < now_s - SILENCE_S:
            self._moments.popleft()

    def _has_either_gone(self, partner: bytes, since: _Moment) -> bool:
        """It shows what no clock of ours can: that ours all stood still, or that another copy of
        the partner has taken over. A cheater gains nothing, since it could as well have left."""
        return any(
            roster.removals.get(key) is Removal.GONE
            and (epoch > since.epoch or key not in since.removals)
            for epoch, roster in self._context.directory.rosters.items()
            for key in (partner, self._context.signer.public)
            if epoch >= since.epoch
        )

    def _ask(self, partner: bytes, parts: list[HostedPart]) -> None:
        results = tuple(own for part in parts if (own := part.last_check.own()))
        waits = [self.awaited[part.request.id] for part in parts]
        letter = _Letter(results, parts[0].last_check.partners())
        self._write(partner, letter, partial(_count_letter, waits))

    def _write(self, partner: bytes, letter: _Letter, then: Callable[[bool], None]) -> None:
        if not (machine := self._context.directory.machine(partner)):
            return
        try:
            sealed = envelopes.seal(machine.sealing_key, _SEALED_AS, encode(letter))
        except PeerFault:  # It has since enrolled with a key that no letter can be sealed to.
            then(True)
        else:
            self._context.outbox.pass_on(partner, sealed, then)

    def _has_just_started(self) -> bool:
        return self._clock.real_s() < self._started_at_s + GIVE_UP_S

    def _was_lost_in_restart(self, owed: SignedStatement) -> bool:
        """Then we leave, rather than rest for it. No other host may, or any partner could have it
        leave, by asking for an opening that it has forgotten."""
        is_lost = self._disputes.hosted_part(owed.statement.manifest) is None
        return self._has_just_started() and is_lost and owed.is_from(self._context.signer.public)

    def _finish(self, partner: bytes, theirs: Result) -> Result | None:
        """Our own result, if theirs has finished that check."""
        statement = theirs.signed.statement
        part = self._disputes.hosted_part(statement.manifest)
        if not (part and part.request.partner.key == partner and (own := part.last_check.own())):
            return None
        # Once it has seen our opening, a liar could commit afresh to the digest that would pass.
        earlier = part.last_check.partners()
        bound = earlier if earlier and earlier.statement.step == statement.step else theirs.signed
        if statement != own.signed.statement.mirrored(bound.statement.commitment):
            return None
        if not (theirs.opening.opens(statement) and theirs.signed.is_from(partner)):
            return None
        if not hmac.compare_digest(theirs.opening.digest, own.opening.digest):
            self._fail(part, own, theirs)
        part.last_check.is_awaited = False
        return own

    def _fail(self, part: HostedPart, own: Result, theirs: Result) -> None:
        """The attempt ends before our opening leaves, so that no token can follow it.

        A cheater could time its letter for when our record has gone. Nobody could judge it then,
        and a complaint of the check would rest two dealers beside us for the hour.
        """
        request = part.request
        self._context.end(request, Outcome.DISPUTED, request.partner_seat)
        if part.record:
            a, b = (own, theirs) if request.seat.side is Side.A else (theirs, own)
            self._disputes.report(request, Conflict((a.signed, b.signed), (a.opening, b.opening)))
        else:
            self._complaints.of_conflict(request)


def _count_letter(waits: list[_Wait], has_arrived: bool) -> None:
    for wait in waits:
        wait.unanswered = wait.unanswered + 1 if has_arrived else 0
