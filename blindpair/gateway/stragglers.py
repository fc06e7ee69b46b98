"""A newcomer passes over a pair that is far slower than most, while it has another to ask for.

Such pairs gave nearly all of the slowest answers (journal/decisions/overload-at-the-front.md). A
pass costs the asker one poll, and shows nobody the question. A boast attracts nothing that being
usual would not, and however many boast, only the slowest tenth is ever passed over.
"""

import math
from collections import OrderedDict
from collections.abc import Sequence

from blindpair.gateway.forecast import one_more
from blindpair.gateway.health import Hosts, Pair, Volunteer
from blindpair.protocol.assignment import MAX_COMMITTEES

MAX_HOLDERS = 20_000  # whose passes are remembered
_MOST_PASSED = 0.1  # of the pairs
_FAR_SLOWER = 1.3  # than the median pair promises
_FEWEST_PAIRS = 20  # Among fewer, a question's committees overlap.


class Stragglers:
    def __init__(self) -> None:
        self._slowest_s = math.inf  # the pace that is still taken at once
        self._passed = OrderedDict[bytes, tuple[Hosts, ...]]()  # by holder

    def weigh(self, pairs: Sequence[Pair]) -> None:
        paces_s, self._slowest_s = sorted(map(_pace_s, pairs)), math.inf
        if (count := len(paces_s)) >= _FEWEST_PAIRS:
            last_taken_s = paces_s[count - 1 - int(_MOST_PASSED * count)]
            self._slowest_s = max(last_taken_s, _FAR_SLOWER * paces_s[count // 2])

    def passes(self, holder: bytes, hosts: Hosts, members: Sequence[Volunteer]) -> bool:
        """Each only once, and not a question's last committee. So a pass refuses nobody."""
        passed = self._passed.get(holder, ())
        if _pace_s(members) <= self._slowest_s or hosts in passed:
            return False
        if len(passed) == MAX_COMMITTEES - 1:
            return False
        self._passed[holder] = (*passed, hosts)
        if len(self._passed) > MAX_HOLDERS:
            self._passed.popitem(last=False)
        return True


def _pace_s(members: Sequence[Volunteer]) -> float:
    return max(host.token_s(one_more(host)) for host in members[:2])
