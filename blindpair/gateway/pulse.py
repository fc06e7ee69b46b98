"""How a server tells whether its core keeps up, and whether it has time itself.

Pings are counted, not timed, so that a pause of our own is not held against the core.
"""

import asyncio
import random
import time
from collections import deque

from blindpair.gateway import messages
from blindpair.net.bursts import busy_s
from blindpair.protocol.polls import Ask, Poll, Reason, Refusal, Reply

PING_S = 0.25

# With more than so many unanswered, the core is full, gets no further reports, and is lost.
_PINGS_FULL, _PINGS_BEHIND, _PINGS_LOST = 2, 4, 20
# Idle sessions cost only a server, and open no further gateway. So one that has worked for this
# share of the last pings says that it is full, and new sessions go elsewhere.
_FULL_SHARE, _PINGS_WEIGHED = 0.9, 12
FEW_NEWCOMERS = 8  # between two pings. So few are never why a core is late.
_HINT_S = (2, 8)


class Strain:
    """The share of its time that a process has worked, over the last so many `spells`."""

    def __init__(self, spells: int) -> None:
        self._readings = deque[tuple[float, float]](maxlen=spells + 1)

    def weigh(self, now_s: float, worked_s: float) -> float:
        """A spell ends. It is 0 until there have been enough."""
        self._readings.append((now_s, worked_s))
        since_s, before_s = self._readings[0]
        is_known = len(self._readings) == self._readings.maxlen and now_s > since_s
        return (worked_s - before_s) / (now_s - since_s) if is_known else 0.0


class Pulse:
    def __init__(self, tell: messages.TellCore) -> None:
        self._tell = tell
        self._unanswered = self._in_silence = self._newcomers = 0
        self._late_in_a_row = 0  # pings before whose pong some batch was late
        self._was_late = self._lacks_time = False
        self.keeps_up = asyncio.Event()
        self.keeps_up.set()

    @property
    def is_full(self) -> bool:
        return self._lacks_time or self._is_core_full

    @property
    def _is_core_full(self) -> bool:
        return max(self._unanswered, self._late_in_a_row) > _PINGS_FULL

    def refusal(self, poll: Poll) -> Reply | None:
        """For a newcomer, if the core is too late to refuse it.

        One that gets no reply asks again with each poll, and merely to drop all of those would keep
        the core late for good (journal/bugs/bug-j-30-a-late-gateway-stayed-late.md).
        """
        ask = poll.step
        is_new = isinstance(ask, Ask) and not (poll.fetch or ask.number or ask.acceptance)
        if not (is_new and self._is_core_full) or poll.objection:
            return None
        self._newcomers += 1
        if self._newcomers <= FEW_NEWCOMERS:
            return None
        return Reply(None, Refusal(Reason.BUSY, random.randint(*_HINT_S), may_pass=True))

    @property
    def is_lost(self) -> bool:
        """A core that is working off a rush is not, or its clients would take that to the next."""
        return self._in_silence > _PINGS_BEHIND or self._unanswered > _PINGS_LOST

    async def keep_pinging(self) -> None:
        strain = Strain(_PINGS_WEIGHED)
        while True:
            self._lacks_time = strain.weigh(time.monotonic(), busy_s()) > _FULL_SHARE
            self._in_silence, self._newcomers = self._in_silence + 1, 0
            self._count(+1)
            self._tell(messages.Ping())
            await asyncio.sleep(PING_S)

    def hear(self, message: messages.ToServer) -> None:
        self._in_silence = 0
        if isinstance(message, messages.Behind):
            self._was_late = True
        elif isinstance(message, messages.Pong):
            self._late_in_a_row = self._late_in_a_row + 1 if self._was_late else 0
            self._was_late = False
            self._count(-1)

    def _count(self, change: int) -> None:
        self._unanswered += change
        if self._unanswered > _PINGS_BEHIND:
            self.keeps_up.clear()
        else:
            self.keeps_up.set()
