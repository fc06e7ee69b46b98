"""The machines that have spoilt a credit token's attempts, which that token then does not meet.

A circuit protects everybody, so it must stay closed for whatever a client can cause or merely
claim, such as a wrong tag. But a client goes round its three committees, and while two are busy
it would return to the same bad machine until its token was used up. This count is kept for each
token apart, so a false claim harms only whoever made it. It goes into the token's record as each
attempt is settled, so the ledger holds other gateways to it, and this one after a restart.

Half of a second opinion may have no other committee. So a token that has had nowhere else to go
for a while is *cornered*, and may return to the hosts of its only wrong tag.

An objection names the bytes that the client got. If the host signed others, they were *altered* on
the way, which is no setback and stays out of the record. The token still passes that pair over
for a while, or it would be used up within seconds while the fault lasts.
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

_VERDICT_WITHIN_S = 15.0  # by then a host that really lied has usually been removed


class Setbacks:
    def __init__(self) -> None:
        # By the token's holder, whom every poll names.
        self._points: defaultdict[bytes, Counter[frozenset[bytes]]] = defaultdict(Counter)
        self._wrong_tags: defaultdict[bytes, list[frozenset[bytes]]] = defaultdict(list)
        self._altered: defaultdict[bytes, set[frozenset[bytes]]] = defaultdict(set)
        self._passed_over_at_s: dict[bytes, float] = {}  # first, since the last alteration
        # Since when it has named only committees that it avoids.
        self._cornered_at_s: dict[bytes, float] = {}

    def note(self, holder: bytes, suspects: Iterable[bytes], points: int) -> None:
        """Several suspects are avoided only together."""
        together = frozenset(suspects)
        self._points[holder][together] += points
        if points >= WRONG_TAG:
            self._wrong_tags[holder].append(together)

    def note_altered(self, holder: bytes, hosts: Iterable[bytes]) -> None:
        self._altered[holder].add(frozenset(hosts))
        self._passed_over_at_s.pop(holder, None)

    def avoids(self, holder: bytes, committee: Committee, now_s: float) -> bool:
        """For each committee that the token's client asks for."""
        points = self._points.get(holder, Counter())
        is_blamed = meter.avoids(points, committee.members)
        if not is_blamed and frozenset(committee.hosts) not in self._altered.get(holder, ()):
            self._cornered_at_s.pop(holder, None)
            return False
        self._cornered_at_s.setdefault(holder, now_s)
        if not is_blamed:
            return now_s - self._passed_over_at_s.setdefault(holder, now_s) < _VERDICT_WITHIN_S
        if not self.is_cornered(holder, now_s):
            return True
        forgiven = Counter(dict.fromkeys(self._wrong_tags[holder], WRONG_TAG))
        return meter.avoids(points - forgiven, committee.members)

    def is_cornered(self, holder: bytes, now_s: float) -> bool:
        """Not after a second wrong tag, or a liar that nobody convicts could use the token up."""
        is_sole = len(self._wrong_tags.get(holder, ())) == 1 and holder not in self._altered
        return is_sole and now_s - self._cornered_at_s.get(holder, now_s) >= _VERDICT_WITHIN_S

    def forget(self, holder: bytes) -> None:
        clocks = (self._passed_over_at_s, self._cornered_at_s)
        for each in (self._points, self._wrong_tags, self._altered, *clocks):
            each.pop(holder, None)
