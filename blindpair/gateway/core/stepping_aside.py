"""Whether a gateway that has lost the ledger steps aside, and turns every beat away unread.

Its clients then all leave as they would a dead one, idle or not, so a relay learns nothing. That
costs running answers a takeover, so it does so only while another gateway could take them.
"""

LOOK_EVERY_S = 1.0
# Longer than gateways differ in finding a new leader, and than it takes every client to leave.
_LOOKS_TO_CHANGE = 8


class SteppingAside:
    """It counts looks rather than seconds, so that a freeze of our own changes nothing."""

    def __init__(self) -> None:
        self.has_ledger = self.is_aside = False
        self._contrary_looks = 0

    def look(self, *, has_ledger: bool, is_another_ready: bool) -> bool:
        """Whether it has just stepped aside."""
        self.has_ledger, should_be_aside = has_ledger, is_another_ready and not has_ledger
        self._contrary_looks = 0 if should_be_aside == self.is_aside else self._contrary_looks + 1
        if self._contrary_looks < _LOOKS_TO_CHANGE:
            return False
        self.is_aside, self._contrary_looks = should_be_aside, 0
        return should_be_aside
