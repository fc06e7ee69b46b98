"""The runner's side of `blindpair_lab.local.turns`: first come, first served."""

import socket
import time
from collections.abc import Callable
from dataclasses import dataclass

# A start takes 9 to 25 s. One that is stuck, or cannot tell when it is over, holds up nobody.
LONGEST_TURN_S = 20.0


@dataclass(eq=False)
class _Turn:
    line: socket.socket
    on_grant: Callable[[float], None]  # with the time that it waited
    since_s: float
    is_granted: bool = False


class Turns:
    def __init__(self, at_once: int, clock: Callable[[], float] = time.monotonic) -> None:
        self._at_once, self._clock = at_once, clock
        self._queue: list[_Turn] = []

    @property
    def lines(self) -> list[socket.socket]:
        """Of those who have a turn, or wait for one. A line is readable once its turn is over."""
        return [turn.line for turn in self._queue]

    def join(self, line: socket.socket, on_grant: Callable[[float], None]) -> None:
        self._queue.append(_Turn(line, on_grant, self._clock()))

    def advance(self, hung_up: list[object]) -> None:
        now_s = self._clock()
        for turn in list(self._queue):
            if turn.line in hung_up or (turn.is_granted and now_s - turn.since_s > LONGEST_TURN_S):
                self._queue.remove(turn)
                turn.line.close()
        for turn in self._queue[: self._at_once]:
            if not turn.is_granted:
                turn.on_grant(now_s - turn.since_s)
                turn.is_granted, turn.since_s = True, now_s
                turn.line.shutdown(socket.SHUT_WR)
