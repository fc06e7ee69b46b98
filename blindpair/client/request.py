"""The client's core for one request: replies and the time go in; polls and the answer come out.

The client owns the request: the prompt, the answer so far and the deadline. Whatever is lost, a
host or a gateway, it asks again for the rest. The gateway is trusted with nothing. Whatever it
says, `output` grows only by what both hosts of a shortlisted committee authenticated, and the
request ends in time: it is accepted within `rules.acceptance_s`, and then has its whole deadline.

Nothing here depends on where the padding begins, so no poll can show the answer's true length.
"""

import contextlib
import enum
from collections.abc import Callable

from blindpair.base.codec import Count, Message
from blindpair.base.errors import BlindpairError, PeerFault, Refused
from blindpair.base.hashing import digest
from blindpair.client.attempt import Attempt, Keys, Query, Reader
from blindpair.client.events import (
    Accepted,
    Attempting,
    Event,
    Failed,
    Reconnecting,
    Unconfirmed,
    error_for,
)
from blindpair.client.shortlist import Choice, Shortlist
from blindpair.protocol.envelopes import SECRET_BYTES
from blindpair.protocol.polls import (
    SERIES_BYTES,
    Ask,
    Offer,
    Poll,
    Reason,
    Refusal,
    Reply,
    SignedPoll,
    Stream,
    Submit,
    companion_pass,
)
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.roster import Roster

_MARGIN_POLLS = 2  # the time is looked at only once a poll, and that poll may be late
_ADMISSION_POLLS = 25  # a request that no gateway has taken by then is refused
_DECISION_POLLS = 5  # for a submission to be decided
_RETRY_S = 10
# Relays that collude can drive a client from gateway to gateway, and each move costs one of a
# token's eight attempts. After so many, a try stays with its gateway, and is idle at any other.
_MOST_MOVES = 5


class State(enum.Enum):
    UNSPENT = enum.auto()  # no gateway can have charged the credit token
    SUBMITTED = enum.auto()  # one gateway has the token, and has yet to decide
    IN_DOUBT = enum.auto()  # it went to a gateway that was lost before we heard the decision
    CHARGED = enum.auto()  # an attempt was accepted

    FINISHED = enum.auto()
    REFUSED = enum.auto()  # the token is unspent
    UNCONFIRMED = enum.auto()  # never accepted, but a lost gateway may have charged, or may yet
    FAILED = enum.auto()  # the token's balance can continue this answer
    SPENT = enum.auto()  # the answer is unfinished, and the token buys no more


class _Change(enum.Enum):
    SEALED = enum.auto()
    SUBMIT_REFUSED = enum.auto()
    NEW_GATEWAY = enum.auto()  # or the same one, restarted
    BARRED = enum.auto()  # The ledger has no charge, and will take none for what was submitted.
    ACCEPTED = enum.auto()
    ANSWERED = enum.auto()
    NO_ROOM = enum.auto()
    BAD_TOKEN = enum.auto()
    STOPPED = enum.auto()
    RESUMED = enum.auto()
    NEW_MODEL = enum.auto()
    WAS_WHOLE = enum.auto()  # under a model that has returned


# A change that is not listed leaves the state as it is: a charged request is never refused.
_TRANSITIONS: dict[State, dict[_Change, State]] = {
    State.UNSPENT: {
        _Change.SEALED: State.SUBMITTED,
        _Change.NO_ROOM: State.REFUSED,
        _Change.BAD_TOKEN: State.SPENT,
        _Change.STOPPED: State.REFUSED,
    },
    State.SUBMITTED: {
        _Change.SUBMIT_REFUSED: State.UNSPENT,
        _Change.NEW_GATEWAY: State.IN_DOUBT,
        _Change.ACCEPTED: State.CHARGED,
        _Change.STOPPED: State.UNCONFIRMED,
    },
    State.IN_DOUBT: {
        _Change.BARRED: State.UNSPENT,
        _Change.ACCEPTED: State.CHARGED,
        _Change.BAD_TOKEN: State.SPENT,
        _Change.STOPPED: State.UNCONFIRMED,
    },
    State.CHARGED: {
        _Change.ANSWERED: State.FINISHED,
        _Change.BAD_TOKEN: State.SPENT,
        _Change.STOPPED: State.FAILED,
    },
    State.FINISHED: {_Change.NEW_MODEL: State.FAILED},
    State.REFUSED: {_Change.RESUMED: State.UNSPENT},
    State.UNCONFIRMED: {_Change.RESUMED: State.IN_DOUBT},
    State.FAILED: {_Change.RESUMED: State.CHARGED, _Change.WAS_WHOLE: State.FINISHED},
    State.SPENT: {_Change.RESUMED: State.UNSPENT, _Change.WAS_WHOLE: State.FINISHED},
}
_UNDER_WAY = (State.UNSPENT, State.SUBMITTED, State.IN_DOUBT, State.CHARGED)
_PAID = (State.CHARGED, State.FINISHED, State.FAILED)


class Progress(Message):
    """What another process needs to go on with a request whose try is over."""

    credit: Credit
    state: State
    output: str
    attempts: Count
    moves: Count
    operators: tuple[str, ...]  # who have served it, and so may not serve the other opinion
    series: bytes
    keys: Keys | None  # Output that the token has paid for may still be on its way.


class Request:
    """The two requests of a second opinion are each the `other` of the other.

    No operator serves both. Neither leaves until both have an offer, neither gives up alone once
    one has left, and they count as accepted when both are.
    """

    def __init__(
        self,
        query: Query,
        credit: Credit,
        shortlist: Shortlist,
        now_s: float,
        entropy: Callable[[int], bytes],
    ) -> None:
        self._query = query
        self._shortlist = shortlist
        self._rules = shortlist.roster.config.rules
        self._entropy = entropy
        self.other: Request | None = None
        self._operators: set[str] = set()  # of every committee that it was sealed for
        self.output = ""  # with the padding
        self._events: list[Event] = []
        self._gateway = b""  # the one polled last
        self._run = b""  # of the gateway that decided last
        self._attempts = 0
        self._endorsement = b""  # for the other opinion, if our gateway should be lost
        self._moves = 0  # away from a gateway that had an attempt on this token
        self._series = b""  # of the submissions since the token was last known to be unspent
        self._accepted: Attempt | None = None  # the latest, which is the one to fetch
        self._inherited: Reader | None = None  # another process's, until there is one of our own
        self._submitted: Attempt | None = None  # awaits a gateway's decision
        self._place = 0  # on the shortlist, of the committee to ask for next
        self._asked: Choice | None = None
        self._offer: Offer | None = None  # for that committee, while the other opinion has none
        self.turn = 0  # rises whenever earlier polls' decisions cease to matter
        self.state = State.UNSPENT
        self._begin(credit, now_s)

    @property
    def text(self) -> str:
        return self.output[: self._query.max_tokens]

    @property
    def is_whole(self) -> bool:
        return len(self.output) == self._query.length

    @property
    def is_over(self) -> bool:
        return self.state not in _UNDER_WAY

    @property
    def needs_credit(self) -> bool:
        return self.state in (State.REFUSED, State.SPENT)

    @property
    def is_free(self) -> bool:
        """Whether no gateway can have charged its token."""
        return self.state in (State.UNSPENT, State.REFUSED)

    def progress(self) -> Progress:
        operators = tuple(sorted(self._operators))
        counts = (self._attempts, self._moves)
        reader = None if self._query.expected else self._reader  # A canary's must expose, too.
        keys = reader.keys if reader and not reader.is_spoilt else None
        return Progress(
            self.credit, self.state, self.output, *counts, operators, self._series, keys
        )

    def restore(self, progress: Progress) -> None:
        """For a request that has just been made, on that credit token. `resume` comes next."""
        self.state, self._attempts = progress.state, progress.attempts
        self._moves = progress.moves
        self._series = progress.series
        self._take_answer(progress)

    def go_back(self, progress: Progress) -> None:
        """After `start_afresh`, take up what our credit token had bought of this very query."""
        if progress.credit == self.credit:
            self._take_answer(progress)
        if self.is_whole:
            self._change(_Change.WAS_WHOLE)

    def _take_answer(self, progress: Progress) -> None:
        self.output, self._operators = progress.output, set(progress.operators)
        if keys := progress.keys:
            asker = self._query.asker(self.output[: keys.start], keys.master)
            self._inherited = Reader(keys, asker, self._holder)

    def take_events(self) -> list[Event]:
        events, self._events = self._events, []
        return events

    def poll(self, gateway: bytes, roster: Roster, now_s: float) -> SignedPoll | None:
        """What to say now, if anything. Its reply belongs to the present `turn`."""
        self.check_time(now_s)
        self._shortlist.follow(roster)
        if gateway != self._gateway and not self.is_over:
            if self.has_left and self._moves >= _MOST_MOVES:
                return None
            self._move_to(gateway, now_s)
        poll = None if self.is_over else self._next_poll(now_s)
        return SignedPoll.signed(self._holder, gateway, poll) if poll else None

    def hear(self, turn: int, reply: Reply, now_s: float) -> None:
        """Output is welcome however late it comes, since it proves itself. A decision is not."""
        if reply.stream and not self.is_over:
            self._endorsement = reply.endorsement or self._endorsement
            self._take_stream(reply.stream, now_s)
        if reply.decision is None or turn != self.turn or self.is_over:
            return
        self.turn += 1
        if reply.run != self._run:
            self._run = reply.run
            self._change(_Change.NEW_GATEWAY)
        self._offer = None
        if isinstance(reply.decision, Refusal):
            self._take_refusal(reply.decision, now_s)
        elif self._asked and not self._submitted:
            self._take_offer(self._asked, reply.decision)

    def check_time(self, now_s: float) -> None:
        if self.state is State.CHARGED:
            if now_s >= self._finish_by_s:
                self.stop(f"the answer did not finish within {self._rules.deadline_s:.0f} s")
            return
        # Whoever may have paid waits for longer.
        if now_s >= (
            self._admit_by_s if self.is_free and not self._is_bound else self._accept_by_s
        ):
            self.stop("no gateway confirmed that it took the question")

    def stop(self, reason: str) -> None:
        lacks_committee = self._gateway and not self._asked
        lack = (
            "too few volunteers are online" if lacks_committee else "no gateway took the question"
        )
        error = Refused(lack, _RETRY_S) if self.is_free else self._failure(reason)
        self._change(_Change.STOPPED, error)

    def turn_away(self, refusal: Refused) -> None:
        """It cannot be sent. That is free only if no earlier try was charged."""
        self._change(_Change.STOPPED, refusal if self.is_free else self._failure(refusal.reason))

    def start_afresh(self, query: Query, shortlist: Shortlist) -> None:
        """Between two tries, drop the answer so far. The token and the count of attempts stay."""
        self._query, self._shortlist = query, shortlist
        self._rules = shortlist.roster.config.rules
        self.output, self._place = "", 0
        self._accepted = self._inherited = self._submitted = self._asked = None
        self._operators = set()
        self._change(_Change.NEW_MODEL)

    def resume(self, credit: Credit, now_s: float) -> None:
        """Ask for the rest, with a new deadline. `credit` is our own, unless `needs_credit`."""
        if self.needs_credit:
            self._accepted = self._inherited = self._submitted = None
            self._moves = 0
        self._change(_Change.RESUMED)
        self._begin(credit, now_s)

    def _begin(self, credit: Credit, now_s: float) -> None:
        period_s = self._rules.poll_period_s
        self.credit = credit
        self.error: BlindpairError | None = None
        self.has_left = False  # for a committee, in this try
        self.turn += 1
        self._holder = credit.holder
        self._admit_by_s = now_s + _ADMISSION_POLLS * period_s
        self._accept_by_s = now_s + self._rules.acceptance_s
        self._finish_by_s = now_s + self._span_s  # It is set again at acceptance.
        self._unavailable: set[int] = set()  # places on the shortlist
        self._offer = None

    @property
    def _span_s(self) -> float:
        return self._rules.deadline_s - _MARGIN_POLLS * self._rules.poll_period_s

    @property
    def _reader(self) -> Reader | None:
        return self._accepted or self._inherited

    @property
    def _is_bound(self) -> bool:
        """Whether the other opinion may be charged, so that a refusal would not be free."""
        return self.other is not None and not self.other.is_free

    def _next_poll(self, now_s: float) -> Poll | None:
        have = len(self.output)
        is_paid = self.state is State.CHARGED
        left_s = int(self._finish_by_s - now_s if is_paid else self._span_s)
        # A retry admits no token. If it was charged it has precedence, and if not it is barred.
        is_retry = is_paid or self.state is State.IN_DOUBT
        first_half = self.other if self.other and self.other.state in _PAID else None
        beside = b""
        if first_half and not is_retry:
            beside = companion_pass(first_half.credit.token) + first_half._endorsement
        # It goes with a submit too, since an offer may have come with the very output at fault.
        objection = self._reader.objection if self._reader else None
        if attempt := self._submitted:
            run = self._run if self.state is State.SUBMITTED else b""
            token, question = self.credit.token, attempt.question
            series = b"" if is_paid else self._series
            submit = Submit(token, self._attempts, question, left_s, is_retry, run, beside, series)
            return Poll(attempt.fetch(have), submit, objection)
        # Beside a fetch this names the fallback, so that an offer comes with the news of a loss.
        ask = None
        if choice := self._choose(now_s):
            epoch, version = choice.roster.epoch, choice.roster.version
            missing = self._query.length - have
            ask = Ask(epoch, version, choice.committee, missing, left_s, is_retry, beside)
        if reader := self._reader:
            return Poll(None if reader.is_spoilt else reader.fetch(have), ask, objection)
        # A roster without a committee is replaced as soon as volunteers return, so idle until then.
        return Poll(step=ask) if ask else None

    def _choose(self, now_s: float) -> Choice | None:
        choice = self._shortlist.choose(self._place, self._avoided(), now_s)
        if choice is not self._asked:
            self._asked, self._offer = choice, None
            self.turn += 1
        return choice

    def _avoided(self) -> set[str]:
        if not (other := self.other):
            return set()
        promised = other._asked.operators if other._asked and other._offer else set()
        return other._operators | promised

    def _move_to(self, gateway: bytes, now_s: float) -> None:
        """The committee is not to blame, so it stays. Its nonces are good at any gateway."""
        is_first = not self._gateway
        self._gateway = gateway
        self.turn += 1
        self._change(_Change.NEW_GATEWAY)
        self._offer = None
        if is_first or self.is_over:
            return
        self._events.append(Reconnecting())
        latest = self._submitted or self._accepted
        if latest:
            self._moves += 1
        self._submitted = None
        if latest and not latest.is_spoilt:
            self._place = latest.choice.place
            if self._choose(now_s) is latest.choice:
                self._seal(latest.choice, latest.offer)

    def _take_offer(self, choice: Choice, offer: Offer) -> None:
        if not self._avoided().isdisjoint(choice.operators):
            return  # the other opinion was quicker
        other = self.other
        if other and self.is_free and other.is_free:
            if not (other._asked and other._offer) or other.is_over:
                self._offer = offer
                return
            other._seal(other._asked, other._offer)
        self._seal(choice, offer)

    def _seal(self, choice: Choice, offer: Offer) -> None:
        self._offer = None
        self.turn += 1
        master = self._entropy(SECRET_BYTES)
        try:
            attempt = Attempt(self._query, self.output, choice, offer, self._holder, master)
        except PeerFault:  # a member published a key that nothing can be sealed to
            self._place = choice.place + 1
            return
        if self.is_free:
            self._series = digest("series", master)[:SERIES_BYTES]
        self._submitted = attempt
        self.has_left = True
        self._attempts += 1
        self._operators |= choice.operators
        self._events.append(
            Attempting(
                self._attempts, choice.committee, attempt.manifest, self._gateway, len(self.output)
            )
        )
        self._change(_Change.SEALED)

    def _take_stream(self, stream: Stream, now_s: float) -> None:
        if self._submitted and stream.manifest == self._submitted.manifest:
            self._accept(self._submitted, now_s)
        if self._reader and stream.manifest == self._reader.manifest:
            self.output += self._reader.read(stream, len(self.output))
        if self.is_whole:
            self._change(_Change.ANSWERED)

    def _accept(self, attempt: Attempt, now_s: float) -> None:
        is_new = self.state is not State.CHARGED
        halves = [self, self.other] if is_new and self.other else [self]
        for each in halves if is_new else ():
            each._finish_by_s = now_s + self._span_s
        if self._accepted is None and (not self.other or self.other.state in _PAID):
            self._events += [Accepted()] * len(halves)
        self._accepted = attempt
        self._submitted = None
        self._place = attempt.choice.place + 1
        self.turn += 1
        self._change(_Change.ACCEPTED)

    def _take_refusal(self, refusal: Refusal, now_s: float) -> None:
        is_token_shown = self._submitted is not None
        choice = self._submitted.choice if self._submitted else self._asked
        self._submitted = None
        self._change(_Change.SUBMIT_REFUSED)
        if refusal.reason is Reason.UNCHARGED and is_token_shown and self.state is State.IN_DOUBT:
            self._change(_Change.BARRED)
            # It is a newcomer again, for as long as a decision could still come in time.
            self._admit_by_s = self._accept_by_s - _DECISION_POLLS * self._rules.poll_period_s
        if choice is None or refusal.reason in (Reason.STALE, Reason.UNCHARGED):
            return
        has_newer_epoch = choice.roster.epoch < self._shortlist.roster.epoch
        is_outdated = refusal.reason is Reason.OLD_EPOCH and has_newer_epoch
        if refusal.reason >= Reason.MALFORMED and not is_token_shown:
            self._find_no_room(Refused("the gateway would not make an offer", _RETRY_S))
        elif refusal.reason is Reason.TOKEN_EXPIRED and self.is_free:
            # One of us has yet to hear of a key. The wallet drops the token if our roster does.
            self._find_no_room(Refused("the gateway has other token keys", _RETRY_S))
        elif refusal.reason >= Reason.MALFORMED:
            spent = self._failure("the credit token buys no more")
            self._change(_Change.BAD_TOKEN, error_for(refusal) if self.is_free else spent)
        elif refusal.reason is Reason.UNAVAILABLE or is_outdated:
            self._step_down(choice, refusal, now_s)
        else:
            self._find_no_room(error_for(refusal))

    def _step_down(self, choice: Choice, refusal: Refusal, now_s: float) -> None:
        if refusal.removals:
            with contextlib.suppress(PeerFault):  # then the step counts, like any other
                choice.roster.amend(refusal.removals.certificate(choice.roster))
        # Without a hint the trouble may pass at once, so go round until `_admit_by_s`.
        self._unavailable = self._unavailable | {choice.place} if refusal.retry_after_s else set()
        self._place = choice.place + 1
        following = self._choose(now_s)
        if following and following.place in self._unavailable:
            self._find_no_room(error_for(refusal))

    def _find_no_room(self, error: BlindpairError) -> None:
        if not self._is_bound:
            self._change(_Change.NO_ROOM, error)

    def _failure(self, reason: str) -> Failed:
        return Failed(reason) if self.state is State.CHARGED else Unconfirmed(reason, _RETRY_S)

    def _change(self, change: _Change, error: BlindpairError | None = None) -> None:
        """`error` is kept if this change ends the request without its answer."""
        before = self.state
        self.state = _TRANSITIONS[before].get(change, before)
        if self.state is not before and self.is_over and not self.is_whole:
            self.error = error
