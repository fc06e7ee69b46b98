"""The draw: who hosts with whom in an epoch, and who deals. It follows from public randomness."""

import math
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence

from blindpair.base.hashing import digest
from blindpair.protocol.assignment import MEMBERS, may_lend
from blindpair.protocol.config import Role, Rules
from blindpair.protocol.roster import Machine

Pair = tuple[Machine, Machine]
Couples = Collection[frozenset[bytes]]
Suit = Callable[[Machine, Machine], bool]
Spent = Mapping[str, int]  # of each group's allowance of quarrels, in percent

# A host has the work of two dealers, so hosts are spared dealing when the others can carry it.
DEALERS_PER_HOST = 2
# A reserve of a third lasts until a quarter of all pairs are idle, which brings a new epoch.
PAIRS_PER_RESERVE = 3


def draw(
    rules: Rules,
    machines: Sequence[Machine],
    randomness: bytes,
    former: Couples = (),
    spent: Spent | None = None,
) -> tuple[tuple[tuple[int, int], ...], tuple[int, ...]]:
    """Pairs and dealers, as positions in `machines`. `former` couples part, if they can."""
    judges = {machine.group for machine in machines if machine.role is Role.JUDGE}
    volunteers = [m for m in machines if m.role is Role.VOLUNTEER and may_lend(m.group, judges)]
    volunteers.sort(key=lambda machine: digest("draw", randomness, machine.key))
    spent = spent or {}
    regions = _draw_hosts(rules, spent, volunteers, randomness)
    pairs = _draw_pairs(regions, former) or _draw_pairs(regions, ())
    if len(pairs) > rules.max_pairs:
        pairs = _reserve_last(rules, spent, pairs, randomness)
    hosts = {host.key for pair in pairs[: rules.max_pairs] for host in pair}
    dealers = _draw_dealers(rules, spent, volunteers, hosts)
    position = {machine.key: at for at, machine in enumerate(machines)}
    return (
        tuple((position[a.key], position[b.key]) for a, b in pairs),
        tuple(position[dealer.key] for dealer in dealers),
    )


def _draw_hosts(
    rules: Rules, spent: Spent, shuffled: list[Machine], randomness: bytes
) -> list[list[Machine]]:
    """By region, each in the order in which they are to be paired."""
    reachable = [machine for machine in shuffled if machine.address]
    most_pairs = rules.max_pairs + rules.max_pairs // PAIRS_PER_RESERVE
    hosts = _capped(rules, spent, reachable, room=2 * most_pairs)[: 2 * most_pairs]
    # Large groups fill their caps early, and so lie side by side until they are shuffled again.
    hosts.sort(key=lambda host: digest("pairing", randomness, host.key))
    regions = _regions(rules, reachable)
    by_region: dict[str, list[Machine]] = defaultdict(list)
    for host in hosts:
        by_region[regions[host.region]].append(host)
    return list(by_region.values())


def _draw_pairs(regions: list[list[Machine]], former: Couples) -> list[Pair]:
    def suit(one: Machine, other: Machine) -> bool:
        return one.group != other.group and frozenset((one.key, other.key)) not in former

    return [pair for hosts in regions for pair in _pair_up(hosts, suit)]


def _draw_dealers(
    rules: Rules, spent: Spent, shuffled: list[Machine], hosts: Collection[bytes]
) -> list[Machine]:
    """The caps are first applied to all volunteers. One group may have all those that do not host.

    Hosts are spared only if the others are of enough groups to deal for any pair.
    """
    everyone = _capped(rules, spent, shuffled)
    others = _capped(rules, spent, [machine for machine in everyone if machine.key not in hosts])
    is_enough = len(others) >= DEALERS_PER_HOST * len(hosts)
    return others if is_enough and len({each.group for each in others}) >= MEMBERS else everyone


def _reserve_last(rules: Rules, spent: Spent, pairs: list[Pair], randomness: bytes) -> list[Pair]:
    """Shuffled, or the reserve would be one region's. The caps hold for those at work as well."""
    shuffled = sorted(pairs, key=lambda pair: digest("reserve", randomness, pair[0].key))
    hosts = [host for pair in shuffled for host in pair]
    within_caps = {host.key for host in _capped(rules, spent, hosts, room=2 * rules.max_pairs)}
    return sorted(shuffled, key=lambda pair: any(host.key not in within_caps for host in pair))


def _capped(
    rules: Rules, spent: Spent, shuffled: list[Machine], room: int = sys.maxsize
) -> list[Machine]:
    """Less the surplus of any operator that would hold too much of the first `room`.

    A group is capped as well, since it can invite itself under any number of names. Quarrels must
    not raise its share, though it replaces its machines and its victims do not. So its cap falls
    with its allowance, and a group that is suspended still counts as one.
    """
    operators = Counter(machine.operator for machine in shuffled)
    groups = Counter(machine.group for machine in shuffled)
    operator_caps, caps = _caps(rules, operators, room, {}), _caps(rules, groups, room, spent)
    of_operator: Counter[str] = Counter()
    of_group: Counter[str] = Counter()
    kept = []
    for machine in shuffled:
        operator, group = machine.operator, machine.group
        if of_operator[operator] < operator_caps[operator] and of_group[group] < caps[group]:
            of_operator[operator] += 1
            of_group[group] += 1
            kept.append(machine)
    return kept


def _caps(rules: Rules, sizes: Mapping[str, int], room: int, spent: Spent) -> dict[str, int]:
    """Shares of the seats that are left. Or a coalition would gain all that its victims lose."""
    left = {name: 100 - min(100, spent.get(name, 0)) for name in sizes}

    def scaled(cap: int) -> dict[str, int]:
        return {name: math.ceil(cap * percent / 100) for name, percent in left.items()}

    def seats(cap: int) -> int:
        return min(room, sum(min(sizes[name], most) for name, most in scaled(cap).items()))

    # Among few, nobody can be under the cap, so allow twice an even share, up to a half.
    share = max(rules.operator_share, 2 / max(MEMBERS, len(sizes.keys() | spent.keys())))
    cap, all_left = max(1, int(share * min(room, sum(sizes.values())))), sum(left.values())
    if spent and all_left and share * all_left <= 100:  # so much is spent that even shares must do
        fullest = (100 * sizes[name] // percent for name, percent in left.items() if percent)
        return scaled(max(1, min(*fullest, 100 * room // all_left)))
    while cap > 1 and cap > share * (total := seats(cap)):
        cap = max(1, int(share * total))
    return scaled(cap)


def _regions(rules: Rules, machines: list[Machine]) -> dict[str, str]:
    """A machine names its own region. Small ones join the largest, or colluders would pick one."""
    operators = Counter(region for region, _ in {(m.region, m.operator) for m in machines})
    groups = Counter(region for region, _ in {(m.region, m.group) for m in machines})
    largest = max(sorted(groups), key=lambda name: (groups[name], operators[name]), default="")

    def is_large(region: str) -> bool:
        return operators[region] >= rules.region_floor and groups[region] >= rules.min_host_groups

    return {region: region if is_large(region) else largest for region in groups}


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
