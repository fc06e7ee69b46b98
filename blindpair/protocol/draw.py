"""The draw: who hosts with whom in an epoch, and who deals. It follows from public randomness."""

import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Sequence

from blindpair.base.hashing import digest
from blindpair.protocol.config import Role, Rules
from blindpair.protocol.roster import MANY_GROUPS, Machine

Pair = tuple[Machine, Machine]
Couples = Collection[frozenset[bytes]]
Suit = Callable[[Machine, Machine], bool]

# A host has the work of two dealers, so hosts are spared dealing when the others can carry it.
DEALERS_PER_HOST = 2
# A reserve of a third lasts until a quarter of all pairs are idle, which brings a new epoch.
PAIRS_PER_RESERVE = 3


def draw(
    rules: Rules, machines: Sequence[Machine], randomness: bytes, former: Couples = ()
) -> tuple[tuple[tuple[int, int], ...], tuple[int, ...]]:
    """Pairs and dealers, as positions in `machines`. `former` couples part, if they can."""
    volunteers = [machine for machine in machines if machine.role is Role.VOLUNTEER]
    volunteers.sort(key=lambda machine: digest("draw", randomness, machine.key))
    pairs = _draw_pairs(rules, volunteers, former) or _draw_pairs(rules, volunteers, ())
    if len(pairs) > rules.max_pairs:
        pairs = _reserve_last(rules, pairs, randomness)
    hosts = {host.key for pair in pairs[: rules.max_pairs] for host in pair}
    dealers = _capped(rules, [machine for machine in volunteers if machine.key not in hosts])
    if len(dealers) < DEALERS_PER_HOST * len(hosts):
        dealers = _capped(rules, volunteers)
    position = {machine.key: at for at, machine in enumerate(machines)}
    return (
        tuple((position[a.key], position[b.key]) for a, b in pairs),
        tuple(position[dealer.key] for dealer in dealers),
    )


def _draw_pairs(rules: Rules, shuffled: list[Machine], former: Couples) -> list[Pair]:
    reachable = [machine for machine in shuffled if machine.address]
    most_pairs = rules.max_pairs + rules.max_pairs // PAIRS_PER_RESERVE
    hosts = _capped(rules, reachable, room=2 * most_pairs)[: 2 * most_pairs]
    regions = _regions(rules, reachable)
    by_region: dict[str, list[Machine]] = defaultdict(list)
    for host in hosts:
        by_region[regions[host.region]].append(host)
    suit = _matchmaker(hosts, former)
    return [pair for members in by_region.values() for pair in _pair_up(members, suit)]


def _reserve_last(rules: Rules, pairs: list[Pair], randomness: bytes) -> list[Pair]:
    """Shuffled, or the reserve would be one region's. The caps hold for those at work as well."""
    shuffled = sorted(pairs, key=lambda pair: digest("reserve", randomness, pair[0].key))
    hosts = [host for pair in shuffled for host in pair]
    within_caps = {host.key for host in _capped(rules, hosts, room=2 * rules.max_pairs)}
    return sorted(shuffled, key=lambda pair: any(host.key not in within_caps for host in pair))


def _capped(rules: Rules, shuffled: list[Machine], room: int = sys.maxsize) -> list[Machine]:
    """Less the surplus of any operator that would hold too much of the first `room`.

    A group is capped as well, since it can invite itself under any number of names.
    """
    operator_cap = _cap(rules, Counter(machine.operator for machine in shuffled).values(), room)
    group_cap = _cap(rules, Counter(machine.group for machine in shuffled).values(), room)
    of_operator: Counter[str] = Counter()
    of_group: Counter[str] = Counter()
    kept = []
    for machine in shuffled:
        if of_operator[machine.operator] < operator_cap and of_group[machine.group] < group_cap:
            of_operator[machine.operator] += 1
            of_group[machine.group] += 1
            kept.append(machine)
    return kept


def _cap(rules: Rules, sizes: Collection[int], room: int) -> int:
    # Among few owners nobody can be under the cap, so allow twice an even share.
    share = max(rules.operator_share, 2 / max(1, len(sizes)))
    cap = max(sizes, default=0)
    while cap > 1 and cap > share * (total := min(room, sum(min(size, cap) for size in sizes))):
        cap = max(1, int(share * total))
    return cap


def _regions(rules: Rules, machines: list[Machine]) -> dict[str, str]:
    """A machine names its own region. Small ones join the largest, or colluders would pick one."""
    operators = Counter(region for region, _ in {(m.region, m.operator) for m in machines})
    largest = max(sorted(operators), key=operators.__getitem__, default="")
    return {
        region: region if count >= rules.region_floor else largest
        for region, count in operators.items()
    }


def _pair_up(shuffled: list[Machine], suit: Suit) -> list[Pair]:
    pairs: list[Pair] = []
    single: list[Machine] = []
    for machine in shuffled:
        if partner := next((other for other in single if suit(other, machine)), None):
            single.remove(partner)
            pairs.append((partner, machine))
        else:
            single.append(machine)
    for first, second in zip(single[::2], single[1::2], strict=False):
        _swap_in(pairs, first, second, suit)
    return pairs


def _swap_in(pairs: list[Pair], first: Machine, second: Machine, suit: Suit) -> None:
    """Two who may not meet split a pair between them, so that a small network wastes nobody."""
    for at, (a, b) in enumerate(pairs):
        if suit(a, first) and suit(second, b):
            pairs[at : at + 1] = [(a, first), (second, b)]
            return


def _matchmaker(hosts: list[Machine], former: Couples) -> Suit:
    by_group = len({host.group for host in hosts}) >= MANY_GROUPS

    def suit(one: Machine, other: Machine) -> bool:
        are_kin = one.group == other.group if by_group else one.operator == other.operator
        return not are_kin and frozenset((one.key, other.key)) not in former

    return suit
