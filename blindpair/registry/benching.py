"""Who is benched. Silence proves nothing, so a stall counts against both of its machines.

It is put down to one of them, and forgiven the other, once that one has died, or been evicted,
or stalled with the most others. So a false accuser benches only itself, and the partners of a
machine that is benched start afresh.

A gateway can make honest hosts accuse whom it likes, by keeping an envelope back. So the word of
one gateway's operator benches only a few machines, and the rest need a second's.
"""

from collections import Counter, defaultdict
from collections.abc import Callable

from blindpair.protocol.charter import Role
from blindpair.protocol.directory import Directory

PARTNERS_TO_BENCH = 3
# One frozen moment stalls a dealer with many hosts at once, and that is not yet a habit.
INCIDENT_S = 5
_ONE_WITNESS_SHARE = 0.05
_ONE_WITNESS_MIN = 3


def benched(directory: Directory, is_present: Callable[[bytes], bool]) -> set[bytes]:
    """Those with three separate stalls of their own, with machines of three operators."""
    stalls = _Stalls(directory)
    out: dict[bytes, set[str]] = {}
    absent = [key for key in stalls.partners if key in directory.verdicts or not is_present(key)]
    while suspect := absent.pop() if absent else stalls.worst():
        if min(stalls.breadth(suspect), stalls.incidents(suspect)) >= PARTNERS_TO_BENCH:
            out[suspect] = stalls.witnesses(suspect)
        stalls.put_down_to(suspect)
    return _within_quotas(directory, out)


def _within_quotas(directory: Directory, witnesses: dict[bytes, set[str]]) -> set[bytes]:
    listed = len(directory.newest.listed(Role.VOLUNTEER)) if directory.rosters else 0
    quota = max(_ONE_WITNESS_MIN, _ONE_WITNESS_SHARE * listed)
    counts: Counter[frozenset[str]] = Counter()
    kept = set()
    for key, operators in witnesses.items():
        counts[frozenset(operators)] += 1
        if len(operators) > 1 or counts[frozenset(operators)] <= quota:
            kept.add(key)
    return kept


class _Stalls:
    def __init__(self, directory: Directory) -> None:
        self.partners: dict[bytes, dict[bytes, int]] = defaultdict(dict)  # when, for each two
        self._operators: dict[bytes, str] = {}
        self._witnesses: dict[frozenset[bytes], set[str]] = defaultdict(set)
        for stall in sorted(directory.stalls.values(), key=lambda each: each.accusation.at_s):
            accuser, accused = stall.accusation.accuser, stall.accusation.accused
            self.partners[accuser][accused] = stall.accusation.at_s
            self.partners[accused][accuser] = stall.accusation.at_s
            self._witnesses[frozenset((accuser, accused))].add(stall.witness)
            self._operators[accuser] = stall.accuser.enrolment.machine.operator
        for key in self.partners.keys() - self._operators.keys():
            machine = directory.machine(key)
            self._operators[key] = machine.operator if machine else key.hex()

    def breadth(self, key: bytes) -> int:
        return len({self._operators[partner] for partner in self.partners[key]})

    def witnesses(self, key: bytes) -> set[str]:
        couples = (frozenset((key, partner)) for partner in self.partners[key])
        return {operator for couple in couples for operator in self._witnesses[couple]}

    def incidents(self, key: bytes) -> int:
        starts: list[int] = []
        for at_s in sorted(self.partners[key].values()):
            if not starts or at_s - starts[-1] >= INCIDENT_S:
                starts.append(at_s)
        return len(starts)

    def worst(self) -> bytes | None:
        many = (key for key, others in self.partners.items() if len(others) >= PARTNERS_TO_BENCH)
        breadth, key = max(((self.breadth(key), key) for key in many), default=(0, b""))
        return key if breadth >= PARTNERS_TO_BENCH else None

    def put_down_to(self, key: bytes) -> None:
        for partner in self.partners.pop(key):
            del self.partners[partner][key]
