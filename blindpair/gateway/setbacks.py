"""The machines that have spoilt a credit token's attempts, which that token then does not meet.

A circuit protects everybody, so it must stay closed for whatever a client can cause or merely
claim, such as a wrong tag. But a client goes round its three committees, and while two are busy
it would return to the same bad machine until its token was used up. This count is kept for each
token apart, so a false claim harms only whoever made it. It goes into the token's record as each
attempt is settled, so the ledger holds other gateways to it, and this one after a restart.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable

from blindpair.ledger import meter
from blindpair.protocol.assignment import Committee

DECLINE = 1
"""Points for turning an attempt down before any output, which the meter forgives 16 times."""
QUIT = 3
"""Points for leaving one. Any token still covers its answer after three that were all waste."""
WRONG_TAG = meter.POINTS_TO_AVOID
"""Points for output that is sent in vain, which can take half of what is left of the spare."""


class Setbacks:
    def __init__(self) -> None:
        # By the token's holder, whom every poll names.
        self._points: defaultdict[bytes, Counter[frozenset[bytes]]] = defaultdict(Counter)

    def note(self, holder: bytes, suspects: Iterable[bytes], points: int) -> None:
        """Several suspects are avoided only together."""
        self._points[holder][frozenset(suspects)] += points

    def avoids(self, holder: bytes, committee: Committee) -> bool:
        return meter.avoids(self._points.get(holder, Counter()), committee.members)

    def forget(self, holder: bytes) -> None:
        self._points.pop(holder, None)
