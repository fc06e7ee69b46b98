"""The client's core for one request: replies and the time go in; polls and the answer come out.

The client owns the request: the prompt, the answer so far and the deadline. If it loses its
gateway, it has the next one adopt the attempt. If it loses the attempt, it asks for the rest with
its next ticket. The gateway is trusted with nothing.
Whatever it says, `output` grows only by what both hosts of a shortlisted committee authenticated
and the replay accepts, the request keeps its token, and each try ends in time.

A gateway's signed offer is the acceptance. Nothing is signed before it, so a refusal is free
whatever the gateway does, and nothing after it is a refusal.

An answer that could not finish within one deadline comes in parts, each accepted by itself.
Nothing here depends on where the padding begins, so no poll can show the answer's true length.
"""

import contextlib
import enum
import math
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, PeerFault, Refused
from blindpair.client import events
from blindpair.client.attempt import Attempt
from blindpair.client.book import Book
from blindpair.client.draft import Draft
from blindpair.client.events import BadToken, Event, Paused, error_for
from blindpair.client.query import Query
from blindpair.client.replay import Replay
from blindpair.client.shortlist import MEMORY_S, Choice, Shortlist
from blindpair.protocol import lengths, polls, tickets
from blindpair.protocol.polls import (
    Acceptance,
    Ask,
    Fragment,
    Offer,
    Poll,
    Reason,
    Refusal,
    Reply,
    Rest,
    SignedPoll,
    Stream,
    Submit,
)
from blindpair.protocol.privacy_pass import keyring
from blindpair.protocol.roster import Roster
from blindpair.protocol.tickets import NotNow

_ADMISSION_POLLS = 25  # a question that is still free by then is refused
_RETRY_S = 10


class State(enum.Enum):
    OPEN = enum.auto()  # Each poll names a committee, and fetches if there is an attempt.
    SUBMITTED = enum.auto()  # Polls bring the rest of the sealed question, and its ticket.
    PAUSED = enum.auto()  # between two tries, and before the first
    DONE = enum.auto()


class _Change(enum.Enum):
    ASKED = enum.auto()
    OFFERED = enum.auto()
    DECIDED = enum.auto()  # by a stream or a refusal, or by our leaving that gateway
    ANSWERED = enum.auto()
    STOPPED = enum.auto()  # by a deadline, by the reader, or by a refusal of a free question


_TRANSITIONS: dict[State, dict[_Change, State]] = {
    State.OPEN: {
        _Change.OFFERED: State.SUBMITTED,
        _Change.ANSWERED: State.DONE,
        _Change.STOPPED: State.PAUSED,
    },
    State.SUBMITTED: {_Change.DECIDED: State.OPEN, _Change.STOPPED: State.PAUSED},
    State.PAUSED: {_Change.ASKED: State.OPEN},
    State.DONE: {},
}


class Sent(NamedTuple):
    """A poll. Its reply is read with this, and at most once."""

    poll: SignedPoll
    turn: int
    draft: Draft | None


class _Submission(NamedTuple):
    attempt: Attempt
    booking: bytes
    draft: Draft


class Request:
    def __init__(
        self,
        query: Query,
        book: Book,
        shortlist: Shortlist,
        entropy: Callable[[int], bytes],
        replay: Replay,
    ) -> None:
        self.book = book  # Between two tries it is replaced, if `needs_credit`.
        self.state = State.PAUSED
        self.output = ""  # with the padding
        self.error: BlindpairError | None = None  # why the last try stopped
        self.has_left = False  # for a committee, in this try
        self.last_refusal: Refusal | None = None  # in this try
        self._query, self._shortlist = query, shortlist
        self._entropy, self._replay = entropy, replay
        self._rules = shortlist.roster.config.rules
        self._room_in_rest = self._rules.poll_request_bytes - polls.AROUND_REST_BYTES
        self._events: list[Event] = []
        self._gateway = b""  # the one polled last
        self._turn = 0  # rises whenever earlier polls' decisions cease to matter
        self._place = 0  # on the shortlist, of the committee to ask for next
        self._asked: Choice | None = None
        self._draft: Draft | None = None  # of the next attempt
        self._submission: _Submission | None = None
        self._attempt: Attempt | None = None  # the last that was saved, until its part ends
        self._last_failed: Attempt | None = None
        self.longest, self.parts = query.length, 1  # of a part; so many its asker has allowed
        self._attempts, self._in_parts = 0, False
        self._is_carried = False  # The last poll brought that attempt's stream, and no decision.

    @property
    def text(self) -> str:
        return self._query.tokens_in(self.output)

    @property
    def is_over(self) -> bool:
        return self.state in (State.PAUSED, State.DONE)

    @property
    def needs_credit(self) -> bool:
        """Between two tries, a token that is still free is back in the wallet."""
        return self.state is State.PAUSED and (self.book.is_free or self.book.is_void)

    def take_events(self) -> list[Event]:
        taken, self._events = self._events, []
        return taken

    # A try

    def begin(self, now_s: float, in_parts: bool = True, most_parts: int = 0) -> None:
        """Ask for the rest of the answer. Without `in_parts`, one that is too long is refused.

        One that is paid for is paused instead, unless an earlier try chose parts. An asker who
        agreed to `most_parts` is given no more without being asked again.
        """
        self.error, self.has_left, self.last_refusal = None, False, None
        self._in_parts = in_parts or (self._in_parts and not self.book.is_free)
        self._most_parts, self._draft = most_parts, None
        self._began_at_s = self._read_at_s = now_s
        self._asks_from_s = -math.inf
        self._ends_at_s = now_s + self._rules.acceptance_s
        # Parts keep their length, since admission takes a later ticket with no time to spare.
        if self.book.is_free:
            self.longest, self.parts = self._query.length, 1
        self._parts_done = 0
        self._accepted_stop: int | None = None  # of the part whose deadline is running
        self._unavailable = set[int]()  # places on the shortlist
        self._change(_Change.ASKED)

    @property
    def gives_up_at_s(self) -> float:
        """Call `check_time` then. The next poll could be too late."""
        period_s = self._rules.poll_period_s
        if self.book.is_free:
            return self._began_at_s + _ADMISSION_POLLS * period_s
        # One more poll may fetch the last output. If none is coming, that is left for a late timer.
        is_coming = self._accepted_stop and self._read_at_s > self._ends_at_s - 2 * period_s
        ends_at_s = self._ends_at_s + (period_s if is_coming else 0)
        # A longer try would outlast its shortlist, and show the question to a fourth committee.
        return min(ends_at_s, self._began_at_s + MEMORY_S - period_s)

    def check_time(self, now_s: float) -> None:
        if self.is_over or now_s < self.gives_up_at_s:
            return
        if self._accepted_stop:
            reason = f"the answer did not finish within {self._rules.deadline_s:.0f} s"
        elif self._gateway and not self._asked:
            reason = "too few volunteers are online"
        else:
            reason = "no gateway took the question"
        self.stop(reason, max(_RETRY_S, self.book.wait_s(now_s)))

    def stop(self, reason: str, retry_after_s: float = _RETRY_S) -> None:
        kind = Refused if self.book.is_free else Paused
        self._change(_Change.STOPPED, kind(reason, retry_after_s))

    def _counted_from_s(self, now_s: float) -> float:
        """A try has one deadline, from when its first poll is due. A later part has its own."""
        return now_s if self._parts_done else self._began_at_s + self._rules.poll_period_s / 2

    def _left_s(self, now_s: float) -> int:
        if self._accepted_stop:
            return int(max(0, self._ends_at_s - now_s))
        return int(max(0, self._rules.span_s - int(now_s - self._counted_from_s(now_s))))

    @property
    def _stop(self) -> int:
        """Where the present part ends."""
        have = len(self.output)
        missing = self._query.length - have
        return self._accepted_stop or have + lengths.first_part(missing, self.longest)

    # What it says

    def poll(self, gateway: bytes, roster: Roster, now_s: float) -> Sent | None:
        """What to say now, if anything."""
        self.check_time(now_s)
        self._shortlist.follow(roster)
        # For a while after a key is retired, gateways still finish what it has paid for.
        is_honoured = not (self.book.is_free or self.book.is_called_expired)
        if not self.is_over and not is_honoured and _is_retired(self.book, roster):
            self.book.is_void = True
            self._drop_token("the credit token has expired")
        wait_s = self._shortlist.wait_for_honest_s(now_s)
        if wait_s and not self._query.is_canary:  # A canary stays, to deliver its objection.
            self.stop("too many of this question's committees gave forged output", wait_s)
        if self.is_over:
            return None
        if gateway != self._gateway:
            self._move_to(gateway)
        poll = self._next_poll(now_s) if now_s >= self._asks_from_s else Poll()
        if poll == Poll():  # It is waiting for its gateway, or for a committee, so idle.
            return None
        signed = SignedPoll.signed(self.book.holder, gateway, poll)
        draft = self._submission.draft if self._submission else self._draft
        return Sent(signed, self._turn, draft)

    def _next_poll(self, now_s: float) -> Poll:
        have, attempt = len(self.output), self._attempt
        left_s = self._left_s(now_s)
        if self._submission:
            return self._submit(self._submission, left_s)
        fetch = attempt.fetch(have) if attempt and not attempt.is_spoilt else None
        objection = attempt.objection if attempt else None
        is_carried, self._is_carried = self._is_carried, False
        claim = attempt.claim(self._gateway) if attempt and fetch and not is_carried else None
        # Beside a fetch this names the fallback, so that an offer comes with the news of a loss.
        # A claim needs an ask too. If there is no fallback, that names the claim's own committee,
        # which tells nothing new, and no decision on it is taken up.
        ask = None
        if choice := self._choose(now_s) or (attempt.choice if attempt and claim else None):
            roster, number = choice.roster, self.book.number(now_s)
            missing, given = self._stop - have, self._query.input_length(self.output)
            ask = Ask(
                choice.epoch, roster.version, choice.committee, missing, left_s, number, given
            )
            shown = None if number else self.book.acceptance
            ask = replace(ask, model=self._query.model.digest, acceptance=shown)
        room = self._rules.poll_request_bytes - polls.AROUND_EARLY_FRAGMENT_BYTES
        room -= sum(len(encode(it)) for it in (objection, ask.acceptance if ask else None, claim))
        fragment = self._early_fragment(room, bool(fetch), is_carried) if ask else None
        return Poll(fetch, ask, objection, fragment, claim)

    def _early_fragment(self, room: int, is_growing: bool, is_carried: bool) -> Fragment | None:
        """So that after an offer one poll is enough, however long the prompt is."""
        draft = self._draft = self._usable_draft()
        if draft.is_ready(self.output, self._stop, self._room_in_rest):
            return None if is_carried else draft.reminder(room)
        return draft.early_fragment(self.output, self._stop, room, is_growing=is_growing)

    def _usable_draft(self) -> Draft:
        if self._draft and self._draft.may_serve(self.output, self._stop):
            return self._draft
        return Draft(self._query, self.book.credit.token, self._entropy)

    def _submit(self, submission: _Submission, left_s: int) -> Poll:
        attempt, booking, draft = submission
        if not draft.is_ready(self.output[: attempt.start], attempt.stop, self._room_in_rest):
            room = self._rules.poll_request_bytes - polls.AROUND_FRAGMENT_BYTES
            return Poll(fragment=draft.fragment_of(attempt.question.sealed_input, room))
        have = self._attempt.fetch(len(self.output)).index if self._attempt else None
        submit = Submit(draft.token, attempt.ticket, attempt.question, left_s, booking, have)
        return Poll(step=Rest.of(submit, draft.name, draft.held))

    def _choose(self, now_s: float) -> Choice | None:
        choice = self._shortlist.choose(self._place, now_s)
        if choice is not self._asked:
            self._asked = choice
            self._turn += 1
        return choice

    def _move_to(self, gateway: bytes) -> None:
        """The committee is not to blame, so the new gateway is asked for the same one first.

        A submission may have been saved, and be running. So it is claimed as an attempt would be.
        """
        if self._gateway:
            self._events.append(events.Reconnecting())
        if attempt := self._submission.attempt if self._submission else self._attempt:
            self._attempt, attempt.moves = attempt, attempt.moves + 1
            self._place = self._place if attempt is self._last_failed else attempt.choice.place
        self._gateway, self._draft, self._is_carried = gateway, None, False
        self._asks_from_s = -math.inf
        self._change(_Change.DECIDED)

    # What it hears

    def hear(self, sent: Sent, reply: Reply, now_s: float) -> None:
        """Output is welcome however late it comes, since it proves itself. A decision is not."""
        if self.is_over or sent.poll.holder != self.book.holder.public:
            return
        if self._submission and reply.held == 0 < self._submission.draft.held:
            self._move_to(self._gateway)  # It has restarted.
        elif sent.draft and reply.held is not None:
            sent.draft.held = reply.held
        self._is_carried |= bool(reply.stream and not reply.decision and sent.turn == self._turn)
        if reply.stream:
            self._take_stream(reply.stream, now_s)
        if reply.decision is None or sent.turn != self._turn or self.is_over:
            return
        if reply.stream and self._attempt and not self._submission:
            self._note_failure(self._attempt, now_s)  # The gateway has it, yet would have us move.
        match reply.decision:
            case Offer() if not self._submission:
                self._take_offer(reply.decision, now_s)
            case NotNow() if self._submission:
                self._take_not_now(reply.decision)
            case Refusal() if self._asked:
                self._take_refusal(self._asked, reply.decision, now_s)

    def _take_offer(self, offer: Offer, now_s: float) -> None:
        choice = self._asked
        if choice is None or choice is not self._choose(now_s):
            return
        acceptance = Acceptance(self._gateway, offer.signature) if offer.signature else None
        if not (acceptance and acceptance.is_for(self.book.holder.public)):
            acceptance = self.book.acceptance
        if not (acceptance or self.book.has_signed):
            return
        draft = self._draft = self._usable_draft()
        terms = self._query, self.output, self._stop, choice, offer, self.book.holder, draft.master
        try:
            attempt = Attempt(*terms, input_key=draft.input_key, newest=self._shortlist.roster)
        except PeerFault:
            self._shortlist.note_failure(choice, now_s)
        else:
            self.book.acceptance = acceptance
            self._sign(offer, attempt, draft, now_s)

    def _sign(self, offer: Offer, attempt: Attempt, draft: Draft, now_s: float) -> None:
        choice, have, committee = attempt.choice, attempt.start, attempt.choice.committee
        self._draft = None  # Its secrets serve this manifest and no other.
        # A gateway holds a later part back, and the ledger a ticket that has yet to open.
        is_held_back = self._parts_done or self.book.wait_s(now_s)
        attempt.ticket = self.book.sign(self._query.tokens_after(have), committee.members, now_s)
        self._change(_Change.OFFERED)
        self._submission = _Submission(attempt, offer.booking, draft)
        self._place, self.has_left = choice.place, True
        self._attempts += 1
        news = committee, attempt.manifest, self._gateway, have, attempt.ticket.number
        self._events.append(events.Attempting(self._attempts, *news))
        if not is_held_back:
            self._accept_part(attempt, now_s)

    def _take_stream(self, stream: Stream, now_s: float) -> None:
        if self._submission and stream.manifest == self._submission.attempt.manifest:
            self._attempt = self._submission.attempt
        attempt = self._attempt
        if attempt is None or stream.manifest != attempt.manifest or attempt.is_spoilt:
            return
        if not attempt.is_saved:
            attempt.is_saved, self._place = True, attempt.choice.place + 1
            if not self.book.is_charged:
                self._events.append(events.Charged())
            self.book.note_saved(attempt.ticket)
            self._accept_part(attempt, now_s)
            self._change(_Change.DECIDED)
        if text := attempt.read(stream, len(self.output), self._replay):
            if not self._accepted_stop:  # It is left from an earlier try.
                self._accept_part(attempt, now_s)
                self._change(_Change.DECIDED)  # Any other submission may be for another length.
            self.output, self._read_at_s = self.output + text, now_s
        if attempt.is_spoilt:
            self._note_failure(attempt, now_s)
            self._change(_Change.DECIDED)  # so that the objection leaves before another attempt
        if attempt.is_forged:
            self._events.append(events.Stopped(attempt.choice.committee, len(self.output)))
            self._shortlist.note_forgery(attempt.choice)
        if len(self.output) == attempt.stop:
            self._end_part(attempt, now_s)

    def _accept_part(self, attempt: Attempt, now_s: float) -> None:
        if not self._accepted_stop:
            self._accepted_stop = attempt.stop
            self._ends_at_s = self._counted_from_s(now_s) + self._rules.span_s
            self._events.append(events.Accepted(len(self.output), attempt.stop))
            if self._attempt and self._attempt.stop != attempt.stop:
                self._attempt = None

    def _note_failure(self, attempt: Attempt, now_s: float) -> None:
        if attempt is not self._last_failed:
            self._last_failed = attempt
            self._shortlist.note_failure(attempt.choice, now_s)

    def _end_part(self, attempt: Attempt, now_s: float) -> None:
        """The next part goes to the same committee if it can, so that no more see the question."""
        self._events.append(events.PartEnded(attempt.stop))
        self._attempt, self._accepted_stop, self._place = None, None, attempt.choice.place
        self._parts_done += 1
        self._ends_at_s = now_s + self._rules.span_s
        self._change(_Change.DECIDED)
        if attempt.stop == self._query.length:
            self._change(_Change.ANSWERED)

    def _take_not_now(self, not_now: NotNow) -> None:
        self.book.note_not_now(not_now)
        self._change(_Change.DECIDED)
        if self.book.is_void:
            self._drop_token("the credit token was spent on another question")

    def _drop_token(self, reason: str) -> None:
        self._attempt = None
        self._change(_Change.STOPPED, BadToken(reason))

    def _take_refusal(self, choice: Choice, refusal: Refusal, now_s: float) -> None:
        self._change(_Change.DECIDED)
        self.last_refusal = refusal
        self.book.is_called_expired |= refusal.reason is Reason.TOKEN_EXPIRED
        has_newer_epoch = choice.epoch < self._shortlist.roster.epoch
        is_outdated = refusal.reason is Reason.OLD_EPOCH and has_newer_epoch
        if refusal.reason is Reason.UNAVAILABLE or is_outdated:
            self._step_down(choice, refusal, now_s)
        elif refusal.reason is Reason.TOO_LONG:
            self._shorten_part(choice, refusal, now_s)
        elif self._may_outwait(refusal, now_s):
            self._asks_from_s = now_s + refusal.retry_after_s - self._rules.poll_period_s
        elif refusal.reason is not Reason.STALE:
            self._find_no_room(error_for(refusal))

    def _may_outwait(self, refusal: Refusal, now_s: float) -> bool:
        """A burst is soon over. But all who asked again at every poll would prolong it."""
        has_time = now_s + refusal.retry_after_s + self._rules.poll_period_s < self.gives_up_at_s
        return refusal.reason is Reason.BUSY and refusal.may_pass and self.book.is_free and has_time

    def _step_down(self, choice: Choice, refusal: Refusal, now_s: float) -> None:
        if refusal.removals:
            with contextlib.suppress(PeerFault):  # then the step counts, like any other
                choice.roster.amend(refusal.removals.certificate(choice.roster))
        # Without a hint the trouble may pass at once, so go round until the time is up.
        self._unavailable = self._unavailable | {choice.place} if refusal.retry_after_s else set()
        self._place = choice.place + 1
        following = self._choose(now_s)
        if following and following.place in self._unavailable:
            self._find_no_room(error_for(refusal))

    def _shorten_part(self, choice: Choice, refusal: Refusal, now_s: float) -> None:
        """Each part takes a ticket, so there are no more than a token has open in one deadline."""
        have, length = len(self.output), self._query.length
        longest = lengths.round_down(refusal.fits if refusal.part is None else refusal.part)
        is_long = length > lengths.always_whole(self._rules.exchanges_per_token)
        may_split = is_long and not self._accepted_stop and 0 < longest < self._stop - have
        parts = self._parts_done + lengths.count_parts(length - have, longest) if may_split else 0
        if parts > tickets.open_by(self._rules.deadline_s):
            parts = 0
        if parts:
            self.split(parts, longest, error_for(refusal, parts))
        else:  # It is too long for this committee, but the next may be faster.
            self._step_down(choice, refusal, now_s)

    def split(self, parts: int, longest: int, refusal: Refused | None = None) -> None:
        """Only if its asker allows so many. If not, a question that is free gets the `refusal`."""
        if self._in_parts and not 0 < self._most_parts < parts:
            self.parts, self.longest = parts, longest
            self._events.append(events.InParts(parts, self._stop - len(self.output)))
        else:
            pause = events.pause_for(parts, self._in_parts)
            self._change(_Change.STOPPED, refusal if refusal and self.book.is_free else pause)

    def _find_no_room(self, refusal: Refused) -> None:
        """A question that has been accepted goes on asking, until its time is up."""
        if self.book.is_free:
            self._change(_Change.STOPPED, refusal)

    def _change(self, change: _Change, error: BlindpairError | None = None) -> None:
        """A change that the table does not list leaves the state as it is."""
        if change is _Change.STOPPED and not self.is_over:
            self.error = error
        self.state = _TRANSITIONS[self.state].get(change, self.state)
        self._submission = None
        self._turn += 1


def _is_retired(book: Book, roster: Roster) -> bool:
    """A roster with no token keys at all is one whose issuers have yet to report."""
    publication = roster.listing.publication
    is_listed = keyring(publication).find(book.credit.token.key_id)
    return bool(publication.token_keys) and not is_listed
