"""Which sessions a client has, and when a question may leave in one.

A further session would tell the relay that a question is under way. So questions that wait share
the sessions that there are. Only the clock begins another, or one hurried question beside another.
A *lane* is a run of sessions that the clock renews. A client has one, and three for `serve`.

A gateway could tell that two questions are one asker's: by their taking turns in the polls, by the
beat of those, or by one beginning as the other begins or ends. So a lane carries one at a time, and
after each a question pauses, however it was asked
(journal/decisions/one-pause-for-every-question.md).
"""

import asyncio
import contextlib
import math
import random
from collections.abc import AsyncIterator, Callable, Hashable
from dataclasses import dataclass
from typing import NamedTuple

from blindpair.base.errors import Refused
from blindpair.client.drift import STRETCH_POLLS
from blindpair.client.events import Accepted, AnonymitySet, Event, Paused, Waiting
from blindpair.client.mirror import Mirror
from blindpair.client.poller import Poller
from blindpair.client.shortlist import MEMORY_S
from blindpair.client.wallet import WAIT_AFTER_DRAW_MAX_S, Wallet
from blindpair.net import clock
from blindpair.net.calls import Caller
from blindpair.net.member import background
from blindpair.protocol.config import Rules

PAUSE_POLLS = (2 * STRETCH_POLLS, 5 * STRETCH_POLLS)  # The least holds a whole stretch of drift.
PROGRAMS_LANES = 3
_COMPANY = 18  # other questions in the span of a pause, as many as the longest has on a quiet day
_SILENCE_POLLS = 24  # as long as a question that had set off would try for
_LOOKS_A_POLL = 4
_STANDING_SESSION_S = 3600.0
_TOO_FEW_RETRY_S = 600
_RETRY_S = 10


def pause_polls(rules: Rules, crowd: int) -> tuple[float, float]:
    """The least and the most between two questions of one lane, if a batch holds `crowd`."""
    least, most = PAUSE_POLLS
    batches = max(1, _COMPANY / crowd) if crowd else math.inf
    return least, min(most, least + batches * rules.batch_s / rules.poll_period_s)


class _Pause(NamedTuple):
    until_s: float = -math.inf
    spares: Hashable = None  # a question that failed, whose token ties it to its next try anyway


_NO_PAUSE = _Pause()


@dataclass(eq=False)
class _Lane:
    session: Poller | Refused | None = None  # the standing one, or why that could not begin
    holder: "Departure | None" = None
    pause: _Pause = _NO_PAUSE


class Sessions:
    """Only cover picks a `gateway`."""

    def __init__(self, mirror: Mirror, caller: Caller, gateway: bytes) -> None:
        self._mirror, self._caller, self._gateway = mirror, caller, gateway
        self.pollers: list[Poller] = []
        self.lanes, self._is_widened = [_Lane()], asyncio.Event()
        self.queue: list[Departure] = []  # for a lane
        self.pause = _NO_PAUSE  # for all lanes
        self.hang_ups = 0

    @property
    def rules(self) -> Rules:
        return self._mirror.config.rules

    @property
    def longest_turn_s(self) -> float:
        """A question's pause, the wait after its draw, and the longest that a try can last."""
        pause_s = PAUSE_POLLS[1] * self.rules.poll_period_s
        return pause_s + WAIT_AFTER_DRAW_MAX_S + MEMORY_S

    @property
    def crowd(self) -> int:
        """The smallest batch that a gateway has announced. One group's word alone counts for 0."""
        roster = self._mirror.roster
        words = [
            (gateway.group, status.size)
            for poller in self.pollers
            for key, status in poller.statuses.items()
            if (gateway := roster.machine(key)) and not poller.is_over
        ]
        return min(size for _, size in words) if len(dict(words)) > 1 else 0

    async def stay_online(self) -> None:
        """Poll until cancelled, so that a session's start and end say nothing of any question."""
        async with background(self._renew(self.lanes[0])):
            await self._is_widened.wait()
            self.lanes += (further := [_Lane() for _ in range(PROGRAMS_LANES - 1)])
            async with background(*map(self._renew, further)):
                await asyncio.Event().wait()

    def widen(self) -> None:
        """A relay sees the further lanes begin, so no question may follow that closely."""
        if not self._is_widened.is_set():
            self._is_widened.set()
            for poller in self.pollers:
                poller.presence.note_break()

    async def _renew(self, lane: _Lane) -> None:
        """Sessions are renewed by the clock, and overlap by as long as any try can take. One that
        lasted for ever would stay at whichever gateway an outage had left it, apart from the rest.
        """
        if lane is not self.lanes[0]:  # or all would begin each session on one beat
            await asyncio.sleep(random.SystemRandom().uniform(0, self.rules.poll_period_s))
        while True:
            standing = (it.session for it in self.lanes if isinstance(it.session, Poller))
            try:
                poller = Poller(self._mirror, self._caller, b"", True, next(standing, None))
            except Refused as refusal:
                lane.session = refusal
                try:
                    await asyncio.sleep(refusal.retry_after_s)
                finally:
                    lane.session = None
                continue
            poller.prolong(_STANDING_SESSION_S + MEMORY_S)
            lane.session = poller
            self.pollers = [poller, *(each for each in self.pollers if not each.task.done())]
            await asyncio.sleep(_STANDING_SESSION_S)

    def draw_pause(self, spares: Hashable = None, *, in_its_lane: bool = False) -> _Pause:
        """Only the lane that a question has used must wait until its beat is lost."""
        least, most = pause_polls(self.rules, self.crowd)
        polls = random.SystemRandom().uniform(least, most) - (0 if in_its_lane else least)
        return _Pause(clock.now_s() + polls * self.rules.poll_period_s, spares)

    def shared(self, lane: _Lane | None) -> Poller:
        """Its standing one, if the client stays online."""
        standing = (lane or self.lanes[0]).session
        if isinstance(standing, Refused):
            raise Refused(standing.reason, standing.retry_after_s)
        live = (it for it in (standing, *self.pollers) if it and not it.is_over)
        return next(live, None) or self.free(is_early=True)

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
        sent: Hashable,
        *,
        hides: bool,
    ) -> None:
        self._sessions, self._wallet, self._on_progress = sessions, wallet, on_progress
        self._hides, self._min_crowd, self._patience_s = hides, min_crowd, patience_s
        self.is_hurried = not hides and min_crowd <= 0
        self._hang_ups = sessions.hang_ups
        self._turn_by_s = self._crowd_by_s = math.inf  # until it has to wait for them
        self._sent, self._silent_looks = sent, 0
        self._lane: _Lane | None = None  # that it holds
        self._left_by: _Lane | None = None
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

    def set_off(self) -> Poller:
        """The session that carries it. Raises `Refused`."""
        sessions, poller = self._sessions, self.session()
        carrying = (lane for lane in sessions.lanes if lane.session is poller)
        self._left_by = self._lane or next(carrying, sessions.lanes[0])
        sessions.pause = sessions.draw_pause()
        return poller

    def close(self, *, is_answered: bool = False) -> None:
        sessions, spares = self._sessions, None if is_answered else self._sent
        if self in sessions.queue:
            sessions.queue.remove(self)
        if self._lane:
            self._lane.holder = None
        if self._left_by:
            sessions.pause = sessions.draw_pause(spares)
            self._left_by.pause = sessions.draw_pause(spares, in_its_lane=True)
        self._lane = self._left_by = None

    def session(self) -> Poller:
        if self.is_hurried:
            return self._sessions.free()
        if self._sessions.hang_ups != self._hang_ups:
            raise Refused("the client hung up", _RETRY_S)
        return self._sessions.shared(self._lane)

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
            is_held = self._is_early(poller) or self._lacks_crowd(poller)
            if not is_held and self._has_lane() and not self._is_pausing():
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
        until_s = max(presence.hides_from_s, self._wallet.held_back_until_s)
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

    def _has_lane(self) -> bool:
        queue, lanes, now_s = self._sessions.queue, self._sessions.lanes, clock.now_s()
        if self._lane:
            return True
        free = [lane for lane in lanes if not lane.holder]
        if self not in queue:
            queue.append(self)
            self._turn_by_s = now_s + len(queue) * self._sessions.longest_turn_s
        if queue.index(self) < len(free):
            queue.remove(self)
            self._lane = min(free, key=lambda lane: self._end_of(lane.pause))
            self._lane.holder = self
            return True
        if now_s >= self._turn_by_s:
            raise Refused("your earlier questions are still under way", _RETRY_S)
        self._tell(Waiting(self._turn_by_s - now_s, is_queued=True), "queued")
        return False

    def _is_pausing(self) -> bool:
        if not (self._hides and self._lane) or self._left_by:
            return False
        until_s = max(map(self._end_of, (self._lane.pause, self._sessions.pause)))
        if (left_s := until_s - clock.now_s()) > 0:
            self._tell(Waiting(left_s), until_s)
        return left_s > 0

    def _end_of(self, pause: _Pause) -> float:
        return -math.inf if pause.spares == self._sent else pause.until_s

    def _tell(self, event: Event, gist: object) -> None:
        if gist != self._told:
            self._told = gist
            self._on_progress(event)
