"""The machines that have spoilt a credit token's attempts, which that token then does not meet.

A circuit protects everybody, so it must stay closed for whatever a client can cause or merely
claim, such as a wrong tag. But a client goes round its three committees, and while two are busy
it would return to the same bad machine until its token was used up. This count is kept for each
token apart, so a false claim harms only whoever made it.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable

from blindpair.protocol.assignment import Committee

_POINTS_TO_AVOID = 9

DECLINE = 1
"""Points for turning an attempt down before any output, which the meter forgives 16 times."""
QUIT = 3
"""Points for leaving one. Any token still covers its answer after three that were all waste."""
WRONG_TAG = _POINTS_TO_AVOID
"""Points for output that is sent in vain. A short answer's spare covers that only once."""


class Setbacks:
    def __init__(self) -> None:
        # By the token's holder, whom every poll names.
        self._points: defaultdict[bytes, Counter[frozenset[bytes]]] = defaultdict(Counter)

    def note(self, holder: bytes, suspects: Iterable[bytes], points: int) -> None:
        """Several suspects are avoided only together."""
        self._points[holder][frozenset(suspects)] += points

    def avoids(self, holder: bytes, committee: Committee) -> bool:
        return any(
            points >= _POINTS_TO_AVOID and suspects.issubset(committee.members)
            for suspects, points in self._points.get(holder, Counter()).items()
        )

    def forget(self, holder: bytes) -> None:
        self._points.pop(holder, None)
