"""How many tickets a batch has room for, by the ledger's pace with the last one.

A batch that the ledger cannot finish before we give up on it would only be sent again, for ever
(journal/decisions/the-seats-under-overload.md).
"""

import math

_SAVING_S = 2.0  # what a batch should take at most. With less, the ledger would idle between two.
_BURST_S = 3.0  # what a sudden one may take. Two in a row then end before we would give up.
_LEAST_TICKETS = 128  # Such a batch hides its askers, so slow seats gain nothing by shrinking ours.
_FEW_TICKETS = 64  # A batch of fewer takes about as long.


class Room:
    def __init__(self) -> None:
        self.tickets = math.inf
        self._was_full = False  # the newest batch, or nearly
        self._has_backlog = False  # of tickets whose batch failed

    def take(self, waiting: int) -> int:
        """How many leave. Those that we have accepted are held back only after a failure."""
        self._was_full = waiting >= self.tickets / 2
        self._has_backlog &= waiting > self.tickets
        return int(self.tickets) if self._has_backlog else waiting

    def note_answer(self, tickets: int, took_s: float) -> None:
        """While we have room to spare, the ledger has time to make up for a burst."""
        goal_s = _SAVING_S if self._was_full or took_s > _SAVING_S else _BURST_S
        self.tickets = max(_LEAST_TICKETS, max(tickets, _FEW_TICKETS) * goal_s / max(took_s, 1e-3))

    def note_failure(self) -> None:
        self.tickets, self._has_backlog = _LEAST_TICKETS, True
