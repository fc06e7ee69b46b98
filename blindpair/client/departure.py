"""Which sessions a client has, and when a question may leave in one.

A further session would tell the relay that a question is under way. So questions that wait share
the session that there is. Only the clock begins another, or one hurried question beside another.

A gateway would see questions take turns in the polls, or one begin as another ends. So they go one
at a time, and one that has had to queue pauses first (journal/one-question-at-a-time.md).
"""

import asyncio
import contextlib
import math
import random
from collections.abc import AsyncIterator, Callable

from blindpair.base.errors import Refused
from blindpair.client.drift import STRETCH_POLLS
from blindpair.client.events import Accepted, AnonymitySet, Event, Paused, Waiting
from blindpair.client.mirror import Mirror
from blindpair.client.poller import Poller
from blindpair.client.shortlist import MEMORY_S
from blindpair.client.wallet import WAIT_AFTER_DRAW_MAX_S, Wallet
from blindpair.net import clock
from blindpair.net.calls import Caller
from blindpair.protocol.config import Rules

PAUSE_POLLS = (2 * STRETCH_POLLS, 5 * STRETCH_POLLS)  # The least holds a whole stretch of drift.
_SILENCE_POLLS = 24  # as long as a question that had set off would try for
_LOOKS_A_POLL = 4
_STANDING_SESSION_S = 3600.0
_TOO_FEW_RETRY_S = 600
_RETRY_S = 10


class Sessions:
    """Only cover picks a `gateway`."""

    def __init__(self, mirror: Mirror, caller: Caller, gateway: bytes) -> None:
        self._mirror, self._caller, self._gateway = mirror, caller, gateway
        self.pollers: list[Poller] = []
        self.queue: list[Departure] = []  # It is the turn of the first.
        self.hang_ups = 0
        self.pauses_until_s = -math.inf  # for those that have waited for the last question to end
        self._no_route: Refused | None = None  # why the standing session could not begin

    @property
    def rules(self) -> Rules:
        return self._mirror.config.rules

    @property
    def longest_turn_s(self) -> float:
        """A question's pause, the wait after its draw, and the longest that a try can last."""
        pause_s = PAUSE_POLLS[1] * self.rules.poll_period_s
        return pause_s + WAIT_AFTER_DRAW_MAX_S + MEMORY_S

    async def stay_online(self) -> None:
        """Poll until cancelled, so that a session's start and end say nothing of any question.

        Sessions are renewed by the clock, and overlap by as long as any try can take. One that
        lasted for ever would stay at whichever gateway an outage had left it, apart from the rest.
        """
        poller = None
        while True:
            try:
                poller = Poller(self._mirror, self._caller, is_early=True, follows=poller)
            except Refused as refusal:
                poller, self._no_route = None, refusal
                try:
                    await asyncio.sleep(refusal.retry_after_s)
                finally:
                    self._no_route = None
                continue
            poller.prolong(_STANDING_SESSION_S + MEMORY_S)
            self.pollers = [poller, *(each for each in self.pollers if not each.task.done())]
            await asyncio.sleep(_STANDING_SESSION_S)

    def begin_pause(self) -> None:
        pause_polls = random.SystemRandom().uniform(*PAUSE_POLLS)
        self.pauses_until_s = clock.now_s() + pause_polls * self.rules.poll_period_s

    async def pause(self, on_progress: Callable[[Event], None]) -> None:
        """For a question that has waited for the last one, but not in the queue."""
        if (left_s := self.pauses_until_s - clock.now_s()) > 0:
            on_progress(Waiting(left_s))
            await asyncio.sleep(left_s)

    def shared(self) -> Poller:
        """The standing one, if the client stays online."""
        if self._no_route:
            raise Refused(self._no_route.reason, self._no_route.retry_after_s)
        return next((it for it in self.pollers if not it.is_over), None) or self.free(is_early=True)

    def free(self, is_early: bool = False) -> Poller:
        self.pollers = [poller for poller in self.pollers if not poller.task.done()]
        if not (free := [each for each in self.pollers if each.is_free]):
            free.append(Poller(self._mirror, self._caller, self._gateway, is_early))
            self.pollers += free
        return free[0]

    def hang_up(self) -> None:
        """Stop polling at once, which the relay sees. An accepted question is still paid for."""
        self.hang_ups += 1
        for poller in self.pollers:
            poller.task.cancel()


class Departure:
    """One ask's waits. It must be closed, to give up its place."""

    def __init__(
        self,
        sessions: Sessions,
        wallet: Wallet,
        on_progress: Callable[[Event], None],
        min_crowd: int,
        patience_s: float,
        *,
        hides: bool,
    ) -> None:
        self._sessions, self._wallet, self._on_progress = sessions, wallet, on_progress
        self._hides, self._min_crowd, self._patience_s = hides, min_crowd, patience_s
        self.is_hurried = not hides and min_crowd <= 0
        self._hang_ups = sessions.hang_ups
        self._turn_by_s = self._crowd_by_s = math.inf  # until it has to wait for them
        self._pauses_until_s, self._silent_looks = -math.inf, 0
        self._may_have_left = False
        self._told: object = None
        self._due_at_s: float | None = None  # once the asker has been told of an acceptance

    def report(self, event: Event) -> None:
        """Through the loop, so that a listener's error stops no poll."""
        if isinstance(event, Accepted):
            self._due_at_s = clock.now_s() + self._sessions.rules.deadline_s
        asyncio.get_running_loop().call_soon(self._on_progress, event)

    @contextlib.asynccontextmanager
    async def persisting(self) -> AsyncIterator[None]:
        """Around each try. An ask whose token proves bad is free again, but has been accepted.

        So it outwaits a refusal, while another would still come before its deadline.
        """
        try:
            yield
        except Refused as refusal:
            if self._due_at_s is None:
                raise
            wait_s = max(refusal.retry_after_s, self._sessions.rules.poll_period_s)
            has_time = clock.now_s() + wait_s + self._sessions.rules.acceptance_s < self._due_at_s
            if has_time:
                await asyncio.sleep(wait_s)
            if not has_time or self._sessions.hang_ups != self._hang_ups:
                raise Paused(refusal.reason, refusal.retry_after_s) from None

    def close(self) -> None:
        if self in self._sessions.queue:
            self._sessions.queue.remove(self)
            if self._may_have_left:
                self._sessions.begin_pause()

    def session(self) -> Poller:
        if self.is_hurried:
            return self._sessions.free()
        if self._sessions.hang_ups != self._hang_ups:
            raise Refused("the client hung up", _RETRY_S)
        return self._sessions.shared()

    def is_exposed(self, poller: Poller) -> bool:
        """Whether it would come just as the line does. The session then counts as begun anew."""
        if is_exposed := self._hides and poller.presence.is_cut_off:
            poller.presence.note_break()
        return is_exposed

    async def wait(self) -> bool:
        """Until the question may board, and says if that took time. Or it raises `Refused`."""
        has_waited = False
        while not self.is_hurried:
            poller = self.session()
            if not (self._is_early(poller) or self._lacks_crowd(poller)) and self._has_turn():
                self._may_have_left = True
                break
            poller.prolong()
            await asyncio.sleep(poller.presence.period_s / _LOOKS_A_POLL)
            has_waited = True
        self._min_crowd = 0
        return has_waited

    def _is_early(self, poller: Poller) -> bool:
        """Whoever saw the session begin, or the wallet draw, must not see a question follow."""
        if not self._hides:
            return False
        presence, now_s = poller.presence, clock.now_s()
        until_s = max(presence.hides_from_s, self._wallet.held_back_until_s, self._pauses_until_s)
        if until_s > now_s:
            self._tell(Waiting(until_s - now_s), until_s)
            self._silent_looks = 0
            return True
        is_silent = self.is_exposed(poller) or not presence.is_heard
        # Looks are counted, and not seconds, so that a device which wakes gives its line a chance.
        self._silent_looks = self._silent_looks + 1 if is_silent else 0
        if self._silent_looks > _SILENCE_POLLS * _LOOKS_A_POLL:
            raise Refused("no gateway can be reached", _RETRY_S)
        return is_silent

    def _lacks_crowd(self, poller: Poller) -> bool:
        if (size := poller.status.size if poller.status else 0) >= self._min_crowd:
            return False
        if poller.status:
            self._tell(AnonymitySet(size, is_waiting=True), size)
        self._crowd_by_s = min(self._crowd_by_s, clock.now_s() + self._patience_s)
        if clock.now_s() >= self._crowd_by_s:
            raise Refused(f"fewer than {self._min_crowd} others are asking", _TOO_FEW_RETRY_S)
        self.close()  # so that it holds up no other
        return True

    def _has_turn(self) -> bool:
        queue, now_s = self._sessions.queue, clock.now_s()
        if self not in queue:
            if queue:
                self._turn_by_s = now_s + len(queue) * self._sessions.longest_turn_s
            queue.append(self)
        if self._turn_by_s == math.inf:
            return True
        if queue[0] is self:
            self._pauses_until_s, self._turn_by_s = self._sessions.pauses_until_s, math.inf
        elif now_s < self._turn_by_s:
            self._tell(Waiting(self._turn_by_s - now_s, is_queued=True), "queued")
        else:
            raise Refused("your earlier questions are still under way", _RETRY_S)
        return False

    def _tell(self, event: Event, gist: object) -> None:
        if gist != self._told:
            self._told = gist
            self._on_progress(event)
