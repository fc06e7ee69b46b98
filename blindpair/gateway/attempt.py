"""An attempt: one committee's work on one sealed question, for one ticket.

Its whole life is the table `_TRANSITIONS`. Other files read an attempt and call its methods, and
only this one changes it.
"""

import enum
import math

from msgspec.structs import replace

from blindpair.gateway.forecast import forecast, needs_of, one_more
from blindpair.gateway.health import Volunteer, take_seats
from blindpair.gateway.messages import Delivery
from blindpair.gateway.output import Output
from blindpair.gateway.stragglers import pace_s
from blindpair.ledger.records import TokenId
from blindpair.mpc.job import Job, Side
from blindpair.protocol import tickets
from blindpair.protocol.committee_messages import SILENCE_S
from blindpair.protocol.directory import Directory
from blindpair.protocol.dispatch import Adopted, AdvertisedCapacity, Voucher
from blindpair.protocol.envelopes import NONCE_BYTES, Question, Seat
from blindpair.protocol.needs import Need
from blindpair.protocol.polls import TOKENS_PER_REPLY, Claim, Stream, Submit
from blindpair.protocol.tickets import BEFORE_NEWCOMERS, Ticket, Use

# Longer than a volunteer waits, since it can say who fell silent and the gateway cannot.
_FIRST_TOKEN_WITHIN_S = 15.0
_NEXT_TOKEN_WITHIN_S = 8.0
_TOKENS_AT_ONCE = 14  # Half as much again as a short lot. A longer one is sooner than 8 s.
_READING_MARGIN = 1.5
_PROMPT_RECEIPT_S = 2.0  # No member gives up on another, or on a receipt, in twice as long.
_SPAN_S = 3.5  # a pace is measured over at least this long


class State(enum.Enum):
    QUEUED = enum.auto()  # for a batch boundary
    WRITING = enum.auto()  # its ticket is on its way to the ledger, again after each silence
    CLAIMED = enum.auto()  # It began elsewhere, its asker says. Its hosts have yet to confirm that.
    RUNNING = enum.auto()  # the ticket is saved
    ENDED = enum.auto()  # its output can still be fetched, until it is forgotten


class _Event(enum.Enum):
    BOUNDARY = enum.auto()
    SAVED = enum.auto()
    END = enum.auto()


# A committee may have begun while `WRITING`, but says nothing until its ticket is saved.
_TRANSITIONS = {
    State.QUEUED: {_Event.BOUNDARY: State.WRITING, _Event.END: State.ENDED},
    State.WRITING: {_Event.SAVED: State.RUNNING, _Event.END: State.ENDED},
    State.CLAIMED: {_Event.SAVED: State.RUNNING, _Event.END: State.ENDED},
    State.RUNNING: {_Event.END: State.ENDED},
    State.ENDED: {},
}


class Ending(enum.Enum):
    REFUSED = enum.auto()  # before it ran: by the ledger, or because its time was up
    FINISHED = enum.auto()
    MEMBER_LOST = enum.auto()  # its link dropped, or it was evicted
    MEMBER_QUIT = enum.auto()  # it reported trouble, or sent output that fails a check
    BAD_ENVELOPE = enum.auto()
    OBJECTED = enum.auto()  # the client disputed a tag, or exposed a canary
    REPLACED = enum.auto()  # by a later ticket of its token, saved here
    LATE = enum.auto()
    CUT_OFF = enum.auto()  # We lost a link by a fault at our end, so it may well be running.
    ADOPTED = enum.auto()  # by another gateway, or again by us


class Progress:
    """Seconds a token of late: the best of the last three spans, since a slow start is usual."""

    __slots__ = ("_earlier_s", "_mark", "token_s")

    def __init__(self) -> None:
        self.token_s = 0.0  # until there have been three
        self._earlier_s = 0.0, 0.0
        self._mark: tuple[int, float] | None = None

    def note(self, count: int, at_s: float) -> None:
        before, began_at_s = self._mark = self._mark or (count, at_s)
        if at_s <= began_at_s:
            return
        latest_s = (at_s - began_at_s) / (count - before)
        self.token_s = min(self.token_s, latest_s)  # A recovery counts at once.
        if at_s - began_at_s >= _SPAN_S:
            self.token_s = min(*self._earlier_s, latest_s)
            self._earlier_s = self._earlier_s[1], latest_s
            self._mark = count, at_s


class Attempt:
    """It holds a seat at each of its members until it ends."""

    # Those that each poll, delivery or boundary reads. In a dictionary they cost thrice the misses.
    __slots__ = (
        *("__dict__", "_alarmed_at_s", "_delivered_at_s", "deadline_s", "earlier_paces_s"),
        *("ending", "fetched_at_s", "holder", "idle_s", "length", "manifest", "output"),
        *("progress", "promised_s", "seats", "state", "usual_s"),
    )

    def __init__(
        self,
        question: Question,
        ticket: Ticket | Claim,
        token_bytes: int,
        left_s: float,
        members: list[Volunteer],
        now_s: float,
    ) -> None:
        manifest = question.manifest
        self.question = question
        self.manifest = manifest.id()
        self.holder = manifest.holder
        self.committee = manifest.terms.committee
        self.epoch = manifest.terms.epoch
        self.model = manifest.terms.model
        self.length = manifest.terms.job.answer_length
        self.number = ticket.number
        self.to_come = token_bytes * ticket.length  # with the later parts
        self.turn = 0  # of the claim by which we have it
        self.members = members
        self.seats = dict(zip(self.committee.members, Seat, strict=True))

        self.state = State.QUEUED
        self.ending: Ending | None = None
        self.is_objected_to = False  # which can happen after it has ended
        self.may_be_saved = False  # its ticket
        self.queued_at_s = now_s
        self.due_at_s = now_s  # It leaves on the first boundary from then on.
        self.left_at_s = self.sent_at_s = self.started_at_s = self.ended_at_s = math.inf
        self.deadline_s = now_s + left_s
        self.fetched_at_s = -math.inf
        self._charged_at_s = math.inf

        self.output = Output(self.length)
        self._take_promises()
        self.progress = Progress()
        self.earlier_paces_s: list[float] = []  # of the committees that this part left as slow
        # Since the last output. It is counted in batches, so our own pauses are nobody's silence.
        self.idle_s = 0.0
        self.was_unheard = False  # Since then, there was a batch in which we heard no volunteer.
        self._delivered_at_s = [now_s, now_s]
        self._alarmed_at_s: float | None = None
        self._had_false_alarm = False
        self._stands_in_for: Attempt | None = None  # It may start only if that one has failed.
        self.moved: set[Seat] = set()  # who say that they answer to another gateway now

    def _take_promises(self) -> None:
        needs = needs_of(self.members, self.question.manifest.terms.job, self.model)
        self.reading_s, self.promised_s = forecast(self.members, needs, one_more)
        self.usual_s = pace_s(self.members)
        # By the most modest member's word, so that liars cannot excuse a silence.
        slowest_s = min((each.slowest_reading_s for each in needs), default=0.0)
        self._excused_s = _READING_MARGIN * min(self.reading_s, slowest_s)

    # Its life

    def sit(self) -> None:
        take_seats(self.members, self.manifest, self.question.manifest.terms.job, self.model)
        for host in self.members[:2]:
            host.due[self.manifest] = self

    def follow(self, earlier: "Attempt", poll_s: float) -> None:
        """That is its token's last attempt here."""
        alarmed_at_s = earlier._alarmed_at_s
        if alarmed_at_s is not None and not (earlier.is_stalled or self.is_part_after(earlier)):
            self._stands_in_for = earlier
            self.hold_until(alarmed_at_s + 2 * poll_s)  # by when every client has submitted
        elif earlier.state is State.RUNNING:
            self.earlier_paces_s = [*earlier.earlier_paces_s, earlier.progress.token_s or math.inf]

    def hold_until(self, at_s: float) -> None:
        self.due_at_s = max(self.due_at_s, at_s)

    def leave(self, now_s: float) -> None:
        self._move(_Event.BOUNDARY)
        self.left_at_s = now_s

    def send(self, now_s: float) -> None:
        """Its envelopes go to its members."""
        self.sent_at_s = now_s

    def note_write(self) -> None:
        """Its ticket is taken to be the next, so that is being written."""
        self.may_be_saved = True

    def start(self, now_s: float, token_age_s: float) -> None:
        """The ledger has saved its ticket, so long after the token's charge.

        A client counts a later part's time from now, and we must not give up before it does.
        """
        self._move(_Event.SAVED)
        self.started_at_s, self.may_be_saved = now_s, True
        self.deadline_s += now_s - self.queued_at_s
        self._charged_at_s = now_s - max(token_age_s, tickets.opens_after_s(self.number))

    def end(self, ending: Ending, now_s: float) -> list[bytes]:
        """Returns the members who must be told to stop."""
        may_stop = ending not in (Ending.FINISHED, Ending.ADOPTED, Ending.CUT_OFF)
        is_cut_short = self.is_sent and may_stop
        self._move(_Event.END)
        self.ending, self.ended_at_s = ending, now_s
        seated = [key for key, seat in self.seats.items() if self.vacate(seat)]
        return seated if is_cut_short else []

    def _move(self, event: _Event) -> None:
        self.state = _TRANSITIONS[self.state][event]

    # What happens to it meanwhile

    def take(self, side: Side, delivery: Delivery, now_s: float) -> None:
        """Raises `PeerFault`, such as a `Conflict`."""
        before = self.output.count
        self.output.add(side, delivery)
        self._delivered_at_s[side] = now_s
        if self.output.count > before:
            # The hosts report out of step, and the count is only as fresh as the one behind.
            behind = side if self.output.sent_by(side) == self.output.count else 1 - side
            self.progress.note(self.output.count, self._delivered_at_s[behind])
            self.idle_s, self.was_unheard = 0.0, False

    def take_alarm(self, at_s: float, now_s: float) -> bool:
        """A member fell silent. One false alarm is all, or it could keep our client sealing."""
        is_open = self.ended_at_s > at_s and self.tokens_left > 0 and self.tickets_open(now_s) > 0
        if is_taken := is_open and not self._had_false_alarm:
            self._alarmed_at_s = at_s
        return is_taken

    def wait_out_silence(self, now_s: float) -> None:
        """Before a boundary. Busy members give up later, so a silence gets another batch."""
        earlier = self._stands_in_for
        if not (earlier and earlier.state is State.RUNNING and earlier._alarmed_at_s is not None):
            return
        is_silent = any(each.heard_at_s < earlier._alarmed_at_s for each in earlier.members)
        if is_silent and self.due_at_s <= now_s < earlier._alarmed_at_s + SILENCE_S:
            self.hold_until(math.nextafter(now_s, math.inf))

    def is_needless(self, now_s: float) -> bool:
        """On a boundary: whether the alarm for which it was sealed has proved false."""
        earlier = self._stands_in_for
        if not earlier or now_s < self.due_at_s or earlier.is_objected_to or earlier.is_stalled:
            return False
        earlier._alarmed_at_s, earlier._had_false_alarm = None, True
        return earlier.state is State.RUNNING or not earlier.tokens_left

    def wait(self, batch_s: float, *, is_deaf: bool) -> None:
        self.idle_s += 0 if is_deaf else batch_s
        self.was_unheard |= is_deaf

    def vacate(self, seat: Seat) -> bool:
        """Whether that member still had its seat."""
        self.members[seat].due.pop(self.manifest, None)
        return self.members[seat].seated(seat).pop(self.manifest, None) is not None

    def fetch(self, index: int, now_s: float) -> Stream:
        """Nothing leaves but what both hosts have signed."""
        self.fetched_at_s = now_s
        stop = min(index + TOKENS_PER_REPLY, self.output.count)
        return Stream(self.manifest, index, self.output.sealed(index, stop))

    def note_objection(self) -> None:
        self.is_objected_to = True

    # What others may ask of it

    @property
    def is_sent(self) -> bool:
        return self.sent_at_s < math.inf

    @property
    def is_alarmed(self) -> bool:
        return self._alarmed_at_s is not None

    @property
    def was_paid_late(self) -> bool:
        """Only then can a member have given up on its receipt, or on one that awaited its own."""
        return self.started_at_s - self.sent_at_s > _PROMPT_RECEIPT_S

    @property
    def is_retry(self) -> bool:
        """Whether it came in before newcomers. So does each part of an answer but the first."""
        return self.number in BEFORE_NEWCOMERS

    @property
    def tokens_left(self) -> int:
        return self.length - self.output.count

    @property
    def rest(self) -> Job:
        """What another committee would have to do."""
        given = self.question.manifest.terms.job.input_length + self.output.count
        return Job(given, self.tokens_left)

    @property
    def is_stalled(self) -> bool:
        if self.idle_s <= _NEXT_TOKEN_WITHIN_S:  # the least of the limits below
            return False
        if self.output.count:
            lot_s = min(_TOKENS_AT_ONCE * self.promised_s, _FIRST_TOKEN_WITHIN_S)
            return self.idle_s > max(_NEXT_TOKEN_WITHIN_S, lot_s)
        # If every start is slow, a retry must outlast what its predecessor could not.
        usual_s = _FIRST_TOKEN_WITHIN_S * (2 if self.is_retry else 1)
        return self.idle_s > max(usual_s, self._excused_s + _NEXT_TOKEN_WITHIN_S)

    def tickets_open(self, now_s: float) -> int:
        """How many more its client could use at once."""
        return tickets.open_by(now_s - self._charged_at_s) - self.number - 1

    def is_part_after(self, earlier: "Attempt") -> bool:
        """Its ticket asks for just what that one left, so its client has read all of it."""
        is_rest = self.to_come == earlier.to_come - earlier.length
        return earlier.ending is Ending.FINISHED and is_rest

    def has_failed(self, index: int) -> bool:
        """For a client that has just been sent the output from `index`: there will be no more."""
        is_drained = index + TOKENS_PER_REPLY >= self.output.count
        is_cut_short = self.ending not in (None, Ending.CUT_OFF) and self.tokens_left > 0
        return self.is_objected_to or (is_cut_short and is_drained)

    def couple(self, seat: Seat, suspect: Seat | None) -> tuple[bytes, bytes]:
        """The two ends of the link on which `seat` had trouble. It can blame only its own links."""
        if seat.is_host and (suspect is None or suspect.is_host):
            return self.committee.hosts
        return self.committee.hosts[seat.side], self.committee.dealers[seat.side]


class Submitted(Attempt):
    """One that begins here, so that its ticket is ours to write."""

    def __init__(
        self,
        submit: Submit,
        token: TokenId,
        use: Use,
        salt: bytes,
        token_bytes: int,
        members: list[Volunteer],
        now_s: float,
    ) -> None:
        super().__init__(submit.question, submit.ticket, token_bytes, submit.left_s, members, now_s)
        self.token, self.use = token, use
        self.voucher = Voucher(token.digest, salt, submit.ticket.length)


class Claimed(Attempt):
    """One that we adopt. Only those that have `confirmed` it are its members here."""

    def __init__(self, claim: Claim, token_bytes: int, left_s: float, now_s: float) -> None:
        nobody = Volunteer(AdvertisedCapacity(bytes(NONCE_BYTES), 0, 0), -math.inf)
        question = Question(claim.manifest, b"", (b"", b"", b"", b""), b"")
        super().__init__(question, claim, token_bytes, left_s, [nobody] * len(Seat), now_s)
        self.state, self.turn, self._input_hash = State.CLAIMED, claim.turn, claim.input_hash
        self.confirmed: set[Seat] = set()

    def confirm(self, seat: Seat, member: Volunteer, said: Adopted, directory: Directory) -> bool:
        """False if it denies the attempt.

        The first host must prove that it is paid for, or two could make attempts up. Each must hand
        over the true input, or a canary's judges could not open that.
        """
        if (sealed_input := said.sealed_input) is None:
            return False
        if seat.is_host:
            is_paid = any(each.is_host for each in self.confirmed) or (
                said.payment and said.payment.is_for(self.question.manifest, directory)
            )
            if not (is_paid and Claim.hash_of(sealed_input) == self._input_hash):
                return False
            self.question = replace(self.question, sealed_input=sealed_input)
        self.members[seat] = member
        self.confirmed.add(seat)
        return True

    def awaits(self, seat: Seat) -> bool:
        return seat not in self.confirmed and self.state is not State.ENDED

    def sit(self) -> None:
        job = self.question.manifest.terms.job
        for seat in self.confirmed:
            member = self.members[seat]
            need = member.need(self.model, job, seat) or Need(self.length)
            member.seated(seat)[self.manifest] = need
            if seat.is_host:
                member.due[self.manifest] = self

    def start(self, now_s: float, token_age_s: float = 0.0) -> None:
        """Both hosts have confirmed it."""
        self._take_promises()
        self.sent_at_s = now_s
        super().start(now_s, token_age_s)
