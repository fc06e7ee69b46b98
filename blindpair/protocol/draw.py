"""The draw: who hosts with whom in an epoch, and who deals. It follows from public randomness."""

import math
import sys
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from functools import cache
from typing import NamedTuple

from msgspec.structs import replace

from blindpair.base.hashing import digest
from blindpair.protocol.assignment import MEMBERS, may_lend
from blindpair.protocol.config import Role, Rules, group_of
from blindpair.protocol.pairing import Pair, Suit, pair_up
from blindpair.protocol.roster import Machine
from blindpair.protocol.routes import CLOSED, OPEN, Route, Spot, punchable_spots, route

Couples = Collection[frozenset[bytes]]
Spots = Mapping[bytes, Spot]
Places = tuple[tuple[tuple[int, int], ...], tuple[int, ...]]  # pairs and dealers, by position

# A host has the work of two dealers, so hosts are spared dealing when the others can carry it.
DEALERS_PER_HOST = 2
HOSTS_CAP = 0.9  # of `operator_share`. A coalition reads nothing without a host.
BROKEN_SHARE = 0.25  # of the pairs. It calls for a renewal that makes new ones.


class Past(NamedTuple):
    """The seats that may not be filled. Otherwise a cheater's would cost its group nothing."""

    spent: Mapping[str, int] = {}  # by group: the seats that its resting machines cost
    resting: Sequence[str] = ()  # the operator of each of those machines
    departed: Sequence[str] = ()  # and of each other that had a seat last epoch, and is absent
    newcomers: Collection[bytes] = ()  # They had none, so they get only those that are left over.


NO_PAST = Past()


def draw(
    rules: Rules,
    machines: Sequence[Machine],
    randomness: bytes,
    former: Couples = (),
    past: Past = NO_PAST,
    outside: Mapping[bytes, str] = {},
) -> Places:
    """Pairs and dealers. `former` couples part, if they can. No resting machine is in `machines`.

    Every machine that can be is paired, however few pairs work. Otherwise a group could spend
    its spare dealers on quarrels with the few hosts, and be left with more than its share of them.
    """
    volunteers = _volunteers(machines)
    volunteers.sort(key=lambda machine: digest("draw", randomness, machine.key))
    seated = _seated(rules, volunteers, past)
    caps = _Caps(_for_hosts(rules), past.resting, len(seated))
    spots, willing = spots_of(seated, outside), caps.within(_eligible(seated))
    while True:
        regions = _by_region(rules, seated, willing, randomness)
        pairs = _draw_pairs(regions, seated, spots, former) or _draw_pairs(regions, seated, spots)
        # Where not all can host, a group could pass its cap by being open or punchable.
        is_scarce = 2 * len(pairs) < len(willing) - len(regions)
        surplus = caps.surplus([host for pair in pairs for host in pair]) if is_scarce else set()
        if not surplus:
            break
        willing = [machine for machine in willing if machine.key not in surplus]
    # Shuffled, or the reserve would be one region's. The caps hold for those at work as well.
    pairs.sort(key=lambda pair: digest("reserve", randomness, pair[0].key))
    most, pairs = rules.max_pairs, _surplus_last(caps, pairs, rules.max_pairs)
    hosts = {host.key for pair in pairs[:most] for host in pair}
    return _places(machines, pairs, _draw_dealers(caps._replace(rules=rules), seated, hosts))


def group_cap(rules: Rules, machines: Sequence[Machine], past: Past = NO_PAST) -> int:
    """The most seats for any one group, as if nobody rested."""
    operators = [*(machine.operator for machine in _volunteers(machines)), *past.resting]
    return _cap(rules, Counter(map(group_of, operators)))


def renew(
    rules: Rules,
    machines: Sequence[Machine],
    randomness: bytes,
    seats: tuple[Sequence[tuple[bytes, bytes]], Sequence[bytes]],
    bound: Collection[bytes],
    outside: Mapping[bytes, str] = {},
) -> Places:
    """An earlier draw's pairs and dealers, as far as they are among the `machines`.

    Hosts that have lost their partners are paired with each other, but only once many pairs are
    broken: a few such hosts may all be colluders. Nor is one that is `bound`: it has been away, has
    had a second partner, or was drawn only to deal. So nobody gets another try by hiding.
    """
    present = {machine.key: machine for machine in _volunteers(machines)}
    seated = list(present.values())
    single, spots, pairs = dict(present), spots_of(seated, outside), list[Pair]()
    for a, b in seats[0]:
        if a in single and b in single:
            pairs.append((single.pop(a), single.pop(b)))
    # Two that can no longer link are not free, or a host would change its class to be rid of one.
    pairs = [pair for pair in pairs if _can_pair(*pair, spots)]
    are_many_broken = len(pairs) <= (1 - BROKEN_SHARE) * len(seats[0])
    free = [machine for key, machine in single.items() if are_many_broken and key not in bound]
    hosts = _Caps(_for_hosts(rules)).within([*(host for pair in pairs for host in pair), *free])
    unpaired = [host for host in hosts if host.key in single]
    pairs += _draw_pairs(_by_region(rules, seated, unpaired, randomness), seated, spots)
    return _places(machines, pairs, [present[key] for key in seats[1] if key in present])


def spots_of(machines: Sequence[Machine], outside: Mapping[bytes, str]) -> dict[bytes, Spot]:
    punchable = punchable_spots(outside)
    return {it.key: OPEN if it.address else punchable.get(it.key, CLOSED) for it in machines}


class _Caps(NamedTuple):
    """For a part of the `seated` machines, such as the hosts. It has its share of the `resting`."""

    rules: Rules
    resting: Sequence[str] = ()
    seated: int = 1

    def within(self, shuffled: list[Machine], room: int = sys.maxsize) -> list[Machine]:
        """Less the surplus of any operator or group with too much of the first `room`."""
        operators, groups = defaultdict[str, float](float), defaultdict[str, float](float)
        resting = ((operator, len(shuffled) / max(1, self.seated)) for operator in self.resting)
        for operator, weight in (*((machine.operator, 1) for machine in shuffled), *resting):
            operators[operator] += weight
            groups[group_of(operator)] += weight
        return _fill(shuffled, _cap(self.rules, operators, room), _cap(self.rules, groups, room))

    def surplus(self, shuffled: list[Machine], room: int = sys.maxsize) -> set[bytes]:
        return {each.key for each in shuffled} - {each.key for each in self.within(shuffled, room)}


def _for_hosts(rules: Rules) -> Rules:
    return replace(rules, operator_share=HOSTS_CAP * rules.operator_share)


def _eligible(seated: list[Machine]) -> list[Machine]:
    """To host. Of only four groups, every committee has all, so two read whenever either hosts.
    Two hidden machines are seldom paired, so by hiding they would have a host in every pair."""
    opened = [machine for machine in seated if machine.address]
    are_few = len({machine.group for machine in seated}) <= MEMBERS
    return opened if are_few and len({machine.group for machine in opened}) > 1 else seated


def _volunteers(machines: Sequence[Machine]) -> list[Machine]:
    judges = {machine.group for machine in machines if machine.role is Role.JUDGE}
    return [m for m in machines if m.role is Role.VOLUNTEER and may_lend(m.group, judges)]


def _places(machines: Sequence[Machine], pairs: list[Pair], dealers: list[Machine]) -> Places:
    position = {machine.key: at for at, machine in enumerate(machines)}
    return (
        tuple((position[a.key], position[b.key]) for a, b in pairs),
        tuple(position[dealer.key] for dealer in dealers),
    )


def _seated(rules: Rules, shuffled: list[Machine], past: Past) -> list[Machine]:
    """A group is capped as well as an operator, since it can invite itself under any name."""
    operators = [*(machine.operator for machine in shuffled), *past.resting]
    caps = _cap(rules, Counter(operators)), _cap(rules, Counter(map(group_of, operators)))
    in_turn = sorted(shuffled, key=lambda machine: machine.key in past.newcomers)
    kept = {machine.key for machine in _fill(in_turn, *caps, past)}
    return [machine for machine in shuffled if machine.key in kept]


def _fill(
    in_turn: list[Machine], operator_cap: int, cap: int, past: Past = NO_PAST
) -> list[Machine]:
    of_operator = Counter([*past.resting, *past.departed])
    of_group = Counter(past.spent) + Counter(map(group_of, past.departed))
    kept = []
    for machine in in_turn:
        operator, group = machine.operator, machine.group
        if of_operator[operator] < operator_cap and of_group[group] < cap:
            of_operator[operator] += 1
            of_group[group] += 1
            kept.append(machine)
    return kept


def _cap(rules: Rules, sizes: Mapping[str, float], room: int = sys.maxsize) -> int:
    """A share of the seats that are filled once the cap itself is applied."""

    def seats(cap: int) -> float:
        return min(room, math.fsum(min(size, cap) for size in sizes.values()))

    # Among few, nobody can be under the cap, so allow twice an even share, up to a half.
    share, cap = max(rules.operator_share, 2 / max(MEMBERS, len(sizes))), sys.maxsize
    while cap > 1 and cap > share * (total := seats(cap)):
        cap = max(1, int(share * total))
    return cap


def _by_region(
    rules: Rules, seated: list[Machine], hosts: list[Machine], randomness: bytes
) -> list[list[Machine]]:
    """Each in the order in which they are to be paired."""
    regions = _regions(rules, seated)
    by_region: dict[str, list[Machine]] = defaultdict(list)
    # Large groups fill their caps early, and so lie side by side until they are shuffled again.
    for host in sorted(hosts, key=lambda host: digest("pairing", randomness, host.key)):
        by_region[regions[host.region]].append(host)
    return list(by_region.values())


def _draw_pairs(
    regions: list[list[Machine]], seated: list[Machine], spots: Spots, former: Couples = ()
) -> list[Pair]:
    suit = _suit(seated, spots, former)
    return [pair for hosts in regions for pair in pair_up(hosts, spots, suit)]


def _suit(seated: list[Machine], spots: Spots, former: Couples) -> Suit:
    """A hidden host needs a dealer that can reach it, since there may be no group to forward."""

    @cache
    def groups_that_reach(spot: Spot) -> set[str]:
        groups: set[str] = set()
        for each in (it for it in seated if route(spots[it.key], spot) is not Route.FORWARD):
            groups.add(each.group)
            if len(groups) == MEMBERS:
                break
        return groups

    def suit(one: Machine, other: Machine) -> bool:
        hidden = (spots[each.key] for each in (one, other) if not each.address)
        return (
            _can_pair(one, other, spots)
            and frozenset((one.key, other.key)) not in former
            and all(groups_that_reach(spot) - {one.group, other.group} for spot in hidden)
        )

    return suit


def _can_pair(one: Machine, other: Machine, spots: Spots) -> bool:
    return one.group != other.group and route(spots[one.key], spots[other.key]) is not Route.FORWARD


def _draw_dealers(caps: _Caps, seated: list[Machine], hosts: Collection[bytes]) -> list[Machine]:
    """Hosts are spared only if the others can deal for any pair, with no forwarder."""
    others = caps.within([machine for machine in seated if machine.key not in hosts])
    is_enough = len(others) >= DEALERS_PER_HOST * len(hosts)
    groups = {machine.group for machine in others if machine.address}
    return others if is_enough and len(groups) >= MEMBERS else seated


def _surplus_last(caps: _Caps, pairs: list[Pair], working: int) -> list[Pair]:
    if len(pairs) <= working:
        return pairs
    surplus = caps.surplus([host for pair in pairs for host in pair], room=2 * working)
    return sorted(pairs, key=lambda pair: any(host.key in surplus for host in pair))


def _regions(rules: Rules, machines: list[Machine]) -> dict[str, str]:
    """A machine names its own region. Small ones join the largest, or colluders would pick one."""
    operators = Counter(region for region, _ in {(m.region, m.operator) for m in machines})
    groups = Counter(region for region, _ in {(m.region, m.group) for m in machines})
    largest = max(sorted(groups), key=lambda name: (groups[name], operators[name]), default="")

    def is_large(region: str) -> bool:
        return operators[region] >= rules.region_floor and groups[region] >= rules.min_host_groups

    return {region: region if is_large(region) else largest for region in groups}
