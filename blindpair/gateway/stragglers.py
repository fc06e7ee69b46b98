"""Pairs that are far slower than most. A newcomer passes over one, and a late answer leaves it.

They give nearly all of the slowest answers (journal/decisions/slow-pairs-against-the-others.md).
A pass costs the asker one poll, and shows nobody the question.

Paces are the hosts' own word, and what a slow pair loses goes to colluders as to all the rest. So
a pair is a straggler or it is not, and a boast attracts nothing that being usual would not. However
many boast, no more than the rule `slow_share` of the pairs are stragglers.
"""

import math
from collections import OrderedDict
from collections.abc import Sequence

from blindpair.gateway.forecast import one_more
from blindpair.gateway.health import Hosts, Pair, Volunteer
from blindpair.protocol.assignment import MAX_COMMITTEES

MAX_HOLDERS = 20_000  # whose passes are remembered
# The fewer may be passed over, the slower they must be: 1.75 times the median for a fiftieth, which
# like machines never are, and 1.15 times for a tenth, which a large batch can make them.
_SLOWER_BY = 0.015  # over `slow_share`
_FEWEST_PAIRS = 20  # Among fewer, a question's committees overlap.


class Stragglers:
    def __init__(self) -> None:
        self.slowest_s = math.inf  # for a token. A pair that promises more is a straggler.
        self._passed = OrderedDict[bytes, tuple[Hosts, ...]]()  # by holder

    def weigh(self, pairs: Sequence[Pair], slow_share: float) -> None:
        self.slowest_s = math.inf
        if slow_share and (count := len(pairs)) >= _FEWEST_PAIRS:
            paces_s = sorted(map(pace_s, pairs))
            last_taken_s = paces_s[count - 1 - int(slow_share * count)]
            self.slowest_s = max(last_taken_s, (1 + _SLOWER_BY / slow_share) * paces_s[count // 2])

    def passes(self, holder: bytes, hosts: Hosts, members: Sequence[Volunteer]) -> bool:
        """Each only once, and not a question's last committee. So a pass refuses nobody."""
        passed = self._passed.get(holder, ())
        if pace_s(members) <= self.slowest_s or hosts in passed:
            return False
        if len(passed) == MAX_COMMITTEES - 1:
            return False
        self._passed[holder] = (*passed, hosts)
        if len(self._passed) > MAX_HOLDERS:
            self._passed.popitem(last=False)
        return True


def pace_s(members: Sequence[Volunteer]) -> float:
    """What its hosts promise a newcomer, for a usual token."""
    return max(host.token_s(one_more(host)) for host in members[:2])
