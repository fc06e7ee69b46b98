"""How dealing and hosting share the one core: evenly, when both want all of it."""

_LONGEST_RUN_S = 0.02


class DealingShare:
    """Dealing earns as much processor time as everything else takes.

    So a light exchange waits for one chunk at most, and a heavy batch cannot starve the dealing.
    """

    def __init__(self) -> None:
        self._earned_s = 0.0
        self._ended_at_s = 0.0

    def rest_after(self, started_at_s: float, ended_at_s: float) -> float | None:
        """The times are of the processor, around one chunk. None means go straight on."""
        earned_s = min(self._earned_s + started_at_s - self._ended_at_s, _LONGEST_RUN_S)
        left_s = earned_s - (ended_at_s - started_at_s)
        self._earned_s, self._ended_at_s = max(left_s, 0.0), ended_at_s
        return None if left_s > 0 else -left_s
