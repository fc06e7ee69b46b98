"""How much cover a network can carry without a break.

A gateway's `busy` alone would let cover fill half of a small network at once, and then send nothing
until those answers ended. Whoever asked meanwhile would be alone.
"""

from blindpair.protocol.roster import Roster

SEATS_SHARE = 0.4  # a little under the half at which gateways are busy

_FIRST_GUESS_S = 15.0
_START_S = 2.5  # a seat is taken from the offer on, and the first tokens come a poll late
_WEIGHT = 0.05


class Allowance:
    def __init__(self) -> None:
        self._seat_s = _FIRST_GUESS_S  # how long one of our questions holds a seat

    def observe(self, tokens: int, time_s: float, length: int) -> None:
        """An answer of `length` has grown by `tokens` in the `time_s` since its first piece."""
        self._seat_s += _WEIGHT * (_START_S + length * time_s / tokens - self._seat_s)

    def questions_per_batch(self, roster: Roster) -> float:
        """At all gateways, from all cover nodes together."""
        per_s = SEATS_SHARE * roster.seats_at(roster.working_pairs()) / self._seat_s
        return per_s * roster.config.rules.batch_s
