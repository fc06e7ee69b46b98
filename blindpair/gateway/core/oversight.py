"""What a crew's words and silences mean: whether its request needs another, and who is to blame."""

from collections import deque

from blindpair.base.errors import PeerFault
from blindpair.gateway.core.attempt import Attempt, Unsigned
from blindpair.gateway.core.effects import Confirm, Effect, Send
from blindpair.gateway.core.slots import Slots
from blindpair.gateway.core.stages import Mishap
from blindpair.gateway.core.vetting import Delivery, decode_tokens
from blindpair.protocol.crews import Crew
from blindpair.protocol.dispatch import Complaint, Ended, Outcome, Receipt, Summons
from blindpair.protocol.question import Seat

_STALLS = (Outcome.SILENT, Outcome.MISBEHAVED, Outcome.DISPUTED)
_UNSIGNED_KEPT = 64
_FAILED_KEPT = 4096


class Oversight:
    """It adds to `effects`."""

    def __init__(self, slots: Slots, effects: list[Effect]) -> None:
        self._slots, self._effects = slots, effects
        # Attempts that ended on tokens which a host had not signed for. Its partner will complain.
        self._unsigned: deque[Attempt] = deque(maxlen=_UNSIGNED_KEPT)
        self._failed: dict[bytes, Crew] = {}  # by manifest, oldest first

    def hear(
        self, attempt: Attempt, seat: Seat, message: Receipt | Delivery | Ended, now_s: float
    ) -> Mishap | None:
        if isinstance(message, Delivery):
            return self._take_tokens(attempt, seat, message, now_s)
        if isinstance(message, Receipt):
            attempt.receipts[seat] = message
        elif message.outcome is Outcome.FINISHED:
            attempt.booking.vacate(seat)
        elif message.outcome is not Outcome.ABANDONED:
            return self._take_trouble(attempt, seat, message, now_s)
        elif message.complaint and attempt.bears_out(seat, message.complaint.accusation):
            attempt.desertion = message.complaint
        return None

    def note_failure(self, attempt: Attempt) -> None:
        self._failed[attempt.manifest] = attempt.booking.crew
        if len(self._failed) > _FAILED_KEPT:
            del self._failed[next(iter(self._failed))]

    def hear_late(self, member: bytes, ended: Ended) -> None:
        """A liar can quit before its partner has checked the lie. It is judged all the same."""
        crew = self._failed.get(ended.manifest)
        if crew and member in crew.hosts and ended.outcome is Outcome.DISPUTED:
            del self._failed[ended.manifest]
            self._effects.extend(Send(dealer, Summons(ended.manifest)) for dealer in crew.dealers)
        if ended.complaint:
            self._hear_late_complaint(member, ended.manifest, ended.complaint)

    def _hear_late_complaint(self, host: bytes, manifest: bytes, complaint: Complaint) -> None:
        attempt = next((each for each in self._unsigned if each.manifest == manifest), None)
        if attempt is None or host not in (hosts := attempt.booking.crew.hosts):
            return
        if attempt.bears_out(Seat(hosts.index(host)), complaint.accusation):
            self._unsigned.remove(attempt)
            self._effects.append(Confirm(complaint))

    def note_stall(self, attempt: Attempt, now_s: float) -> None:
        """No token came for too long, and no member said why."""
        self._slots.shun(attempt.booking.crew.hosts, now_s)
        self._slots.suspect(attempt.booking.crew.hosts, now_s)
        if attempt.desertion:
            self._effects.append(Confirm(attempt.desertion))

    def note_pace(self, attempt: Attempt, now_s: float) -> None:
        if pace := attempt.measure(now_s):
            self._slots.measure(attempt.booking.crew, pace)

    def _take_tokens(
        self, attempt: Attempt, seat: Seat, tokens: Delivery, now_s: float
    ) -> Mishap | None:
        try:
            attempt.add(seat, tokens, now_s)
        except PeerFault as fault:
            if isinstance(fault, Unsigned):
                self._effects.append(attempt.challenge(seat.side, decode_tokens(tokens.encoded)))
                self._unsigned.append(attempt)
            self._slots.shun(attempt.couple(seat), now_s)
            return Mishap.MEMBER_QUIT
        if attempt.count == attempt.length:
            self.note_pace(attempt, now_s)
            self._slots.commend(attempt.booking.crew.members)
        return None

    def _take_trouble(self, attempt: Attempt, seat: Seat, ended: Ended, now_s: float) -> Mishap:
        attempt.booking.vacate(seat)
        if ended.outcome is Outcome.FULL:
            attempt.booking.tenancies[seat].said_full = True
        if ended.outcome is Outcome.DISPUTED and seat.is_host:
            self._effects.extend(attempt.summonses())
        if ended.outcome in _STALLS and attempt.is_stall(ended.suspect, now_s):
            self._slots.shun(attempt.couple(seat, ended.suspect), now_s)
            if ended.complaint and attempt.bears_out(seat, ended.complaint.accusation):
                self._effects.append(Confirm(ended.complaint))
        suspect = ended.suspect if ended.outcome in _STALLS else None
        if quitter := attempt.quitter(seat, suspect, now_s):
            self._slots.reproach(quitter, now_s)
        return Mishap.BAD_ENVELOPE if ended.outcome is Outcome.BAD_ENVELOPE else Mishap.MEMBER_QUIT
