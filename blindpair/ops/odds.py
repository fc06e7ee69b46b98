"""What a coalition can do, counted over the real draw and a real client's list of committees.

Founding counts it for the groups at hand, `status` for the roster in force, and `blindpair odds`
for the federations that the documents describe.

A gateway can refuse, stall or lie until the client has gone through its whole list, and can do no
more than that. So with a gateway's help, a coalition has the best committee on the list.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import combinations
from random import Random
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer
from blindpair.client.shortlist import Shortlist
from blindpair.protocol.assignment import (
    HEARERS,
    MAX_COMMITTEES,
    MEMBERS,
    Committee,
    View,
    has_committee,
    panel,
)
from blindpair.protocol.config import Config, Registry, Role, Rules
from blindpair.protocol.draw import NO_PAST, Past, draw, group_cap
from blindpair.protocol.forwarders import name_forwarders
from blindpair.protocol.roster import (
    Certificate,
    Listing,
    Machine,
    Publication,
    Roster,
    RosterVersion,
    SignedRoster,
    listing_digest,
    sign_version,
)
from blindpair.protocol.routes import Reach, Route

QUESTIONS_PER_EPOCH = 250
RINGS_PER_EPOCH = 2000  # the draw does not know who colludes, so one draw serves for many rings
USUAL_SHARE = 0.03  # of the machines: the coalition that the documents quote first
_LARGE_SHARE = 0.23
_USUAL_CAPACITY, _SMALL_CAPACITY = 24, 6
_USUAL_RULES = Rules("", bytes(32))
_MACHINES_PER_GROUP, _FEWEST_MACHINES = 12, 200  # that founding assumes, before any has joined
_FOUNDING_EPOCHS = 4
_CLOSE = 0.8  # of the best claim's share, in a count that is good to about a tenth
_QUESTIONS_PER_STATUS = 1000

Flags = NDArray[np.bool_]

Claim = tuple[Reach, ...]
"""Colluders can all be dialled, so they can pass for any classes. These get equal parts of them."""

CLAIMS: tuple[Claim, ...] = tuple(each for size in (1, 2, 3) for each in combinations(Reach, size))


@dataclass(frozen=True)
class Size:
    """A federation's content side."""

    machines: int
    operators: int
    lenders: Sequence[str]
    judges: Sequence[str]
    reachable: float = 1.0  # the share of honest machines that can be dialled
    rules: Rules = _USUAL_RULES
    punchable: float = 0.7  # of the rest


@dataclass(frozen=True)
class Coalition:
    name: str
    size: Size
    share: float = 0.0  # of the volunteers' machines, at random; none of them admits to being small
    giant: Callable[[int], str] | None = None  # the operator of each of a further 23%
    judges: int = 0  # of the federation's
    floods: bool = False  # honest judges, so that a substitute hears the case, or nobody does
    rested: int = 0  # honest machines that its slander keeps out
    leaves: bool = False  # a member that cannot read quits the roster, which buys another committee
    small_share: float = 0.0  # of the machines, which have a quarter of the usual capacity
    groups: int = 0  # whole ones, with their judges, and a further 23% each under made-up names
    claim: Claim = CLAIMS[0]

    @property
    def scattered(self) -> int:
        """How many machines `share` comes to."""
        return int(self.share * self.size.machines)


class Odds(msgspec.Struct):
    """Shares of all questions. `reads` and `alters` are of the first committee on each list."""

    coalition: str
    reads: float
    alters: float  # past the MACs. The asker's device still has to agree.
    reads_forcing_retries: float  # where its member or forwarder quits, to have the next committee
    reads_with_gateway: float
    reads_for_a_machine: float  # further ones, each at the price of a host that is evicted for it


class Seats(NamedTuple):
    """Whether the coalition has each seat. All are (committees on the list, questions, rings)."""

    host_a: Flags
    host_b: Flags
    dealer_a: Flags
    dealer_b: Flags
    judge_a: Flags  # of host A's view
    judge_b: Flags
    forwarder: Flags  # of either dealer's stream

    @property
    def members(self) -> NDArray[np.uint8]:
        return self.host_a.astype(np.uint8) + self.host_b + self.dealer_a + self.dealer_b

    def has_partners_judge(self) -> Flags:
        """A host that signs a lie has its partner's seed shown to that partner's judge."""
        return (self.host_a & self.judge_b) | (self.host_b & self.judge_a)

    def reads(self, *, floods: bool) -> Flags:
        """Without losing a machine."""
        has_host = self.host_a | self.host_b
        # Two dealers can make honest hosts conflict, which shows masked values to their judges.
        by_dealers = self.dealer_a & self.dealer_b & (self.judge_a | self.judge_b)
        by_impunity = (
            self.has_partners_judge() if floods else has_host & self.judge_a & self.judge_b
        )
        return (has_host & (self.members >= 2)) | by_dealers | by_impunity

    def shares(self, *, floods: bool) -> list[float]:
        """In the order of the fields of `Odds`."""
        reads, members = self.reads(floods=floods), self.members
        # Only a gateway can turn down a committee in which the coalition has no part.
        is_clean = (members == 0) & ~self.forwarder
        turned_down = np.cumsum(is_clean, axis=0, dtype=np.uint8) - is_clean
        with_gateway = (reads & (turned_down < MAX_COMMITTEES)).any(axis=0)
        for_a_machine = self.has_partners_judge().any(axis=0) & ~with_gateway
        forcing = (reads & (turned_down == 0)).any(axis=0)
        columns = reads[0], members[0] >= 2, forcing, with_gateway, for_a_machine
        return [float(column.mean()) for column in columns]


def measure(coalition: Coalition, epochs: int, random: Random) -> Odds:
    """An epoch with no committee serves no question, so it does not count."""
    rows = []
    for _ in range(epochs):
        if not has_committee(roster := draw_roster(coalition, random)):
            continue
        lists = [full_list(roster, random.randbytes(32)) for _ in range(QUESTIONS_PER_EPOCH)]
        if coalition.leaves:
            lists = [each + full_list(roster, random.randbytes(32)) for each in lists]
        seats = seats_of(draw_rings(coalition, roster, random), roster, lists, coalition.floods)
        rows.append(seats.shares(floods=coalition.floods))
    if not rows:
        raise BadInput("so few machines can be dialled that there would be no committee")
    return Odds(coalition.name, *map(float, np.mean(rows, axis=0)))


def under_best_claim(coalition: Coalition, epochs: int) -> Odds:
    """A short count finds the claims that read about the most. Each figure is their highest.

    Where every honest machine is open, colluders who hide only spread over more pairs. That pays
    only if they are so many that one of a committee's dealers is theirs more often than not.
    """
    rivals = [coalition]
    if coalition.size.reachable < 1 or len(coalition.size.lenders) <= MEMBERS + 1:
        rivals = [replace(coalition, claim=claim) for claim in CLAIMS]
        reads = [_roughly_reads(each, 1 + epochs // 20) for each in rivals]
        close = [it for it, read in zip(rivals, reads, strict=True) if read > _CLOSE * max(reads)]
        rivals = close or [coalition]
    rows = [msgspec.structs.astuple(measure(each, epochs, Random(0)))[1:] for each in rivals]
    return Odds(coalition.name, *map(float, np.max(rows, axis=0)))


def _roughly_reads(coalition: Coalition, epochs: int) -> float:
    with contextlib.suppress(BadInput):  # With no committee, they would read nothing.
        return measure(coalition, epochs, Random(1)).reads_with_gateway
    return 0.0


def of_groups(lenders: Sequence[str], judges: Sequence[str], rules: Rules) -> list[Odds]:
    """Before any volunteer has joined, so it takes the honest groups to lend alike."""
    # A group can do most if it runs a judge too, and the first lenders are the ones to collude.
    lenders = sorted(lenders, key=lambda name: name not in judges)
    machines = max(_FEWEST_MACHINES, _MACHINES_PER_GROUP * len(lenders))
    size = Size(machines, machines, lenders, judges, rules=_for_drawing(rules))
    fewest = replace(size, lenders=lenders[: rules.min_groups])
    homes = replace(size, reachable=0.2)
    coalitions = [Coalition(f"two groups, while all {len(lenders)} lend", size, groups=2)]
    if fewest != size:
        coalitions += [Coalition(f"two groups, if only {rules.min_groups} lend", fewest, groups=2)]
    few = f"{int(USUAL_SHARE * machines)} of {machines} machines"
    coalitions += [
        Coalition(f"{few}, if all can be dialled", size, USUAL_SHARE),
        Coalition(f"{few}, if a fifth of the rest can", homes, USUAL_SHARE),
    ]
    return [under_best_claim(each, _FOUNDING_EPOCHS) for each in coalitions]


def of_roster(roster: Roster) -> tuple[Odds, Odds]:
    """Of 3% of its volunteers, but at least two, and of the two groups with the most seats.

    Those volunteers are of whichever classes read most. The roster must have a committee.
    """
    random, machines = Random(roster.listing.randomness), roster.listing.machines
    lists = [full_list(roster, random.randbytes(32)) for _ in range(_QUESTIONS_PER_STATUS)]
    volunteers = roster.serving(Role.VOLUNTEER)
    serving = {machine.key for machine in volunteers}
    positions = [at for at, machine in enumerate(machines) if machine.key in serving]
    count = max(2, round(USUAL_SHARE * len(volunteers)))
    claimed = (_pools(roster, positions, claim, count) for claim in CLAIMS)
    possible = [each for each in claimed if all(len(pool) >= wanted for pool, wanted in each)]
    # A host's seat counts twice, since it takes a host to read.
    seats = (key for first, *_ in lists for key in (*first.members, *first.hosts))
    seated = Counter(roster[key].group for key in seats)
    largest = dict(seated.most_common(2))
    whole = np.array([[machine.group in largest] for machine in machines])

    def odds(name: str, rings: Flags) -> Odds:
        return Odds(name, *seats_of(rings, roster, lists, False).shares(floods=False))

    scattered = (odds(f"{count} machines", _scatter(len(machines), it, random)) for it in possible)
    return max(scattered, key=lambda each: each.reads), odds(" and ".join(sorted(largest)), whole)


def as_percent(share: float) -> float:
    """To two figures, since more would be the sample's noise."""
    return float(f"{100 * share:.2g}")


def full_list(roster: Roster, secret: bytes) -> list[Committee]:
    """Every committee that a client offers to a gateway that turns each one down."""
    shortlist, committees = Shortlist(roster, secret), list[Committee]()
    while (choice := shortlist.choose(len(committees), 0)) and choice.place == len(committees):
        committees.append(choice.committee)
    return committees


def seats_of(rings: Flags, roster: Roster, lists: list[list[Committee]], floods: bool) -> Seats:
    position = {machine.key: at for at, machine in enumerate(roster.listing.machines)}
    hearers = HEARERS if floods else 1

    def hearers_of(committee: Committee, view: View) -> list[bytes]:
        return panel(roster, committee, view)[:HEARERS] if floods else [committee.judges[view]]

    def positions(committee: Committee) -> list[int]:
        judges = [*hearers_of(committee, View.HOST_A), *hearers_of(committee, View.HOST_B)]
        # A dealer that needs no forwarder carries its stream itself.
        carriers = [
            roster.topology.forwarders[host][0]
            if roster.topology.route(dealer, host) is Route.FORWARD
            else dealer
            for host, dealer in committee.couples[1:]
        ]
        return [position[key] for key in (*committee.members, *carriers, *judges)]

    places = np.array([[positions(committee) for committee in each] for each in lists])
    a, b, c, d, e, f, *judges = (rings[seat] for seat in places.T)
    judge_a, judge_b = np.any(judges[:hearers], axis=0), np.any(judges[hearers:], axis=0)
    return Seats(a, b, c, d, judge_a, judge_b, e | f)


def draw_rings(coalition: Coalition, roster: Roster, random: Random) -> Flags:
    """(machines, rings): who colludes, by position in the listing."""
    machines = roster.listing.machines
    giants, groups = len(_giants(coalition)), coalition.size.lenders[: coalition.groups]
    suitable = [
        at
        for at, machine in enumerate(machines)
        if at >= giants and machine.capacity == _USUAL_CAPACITY
    ]
    judges = [at for at, machine in enumerate(machines) if machine.role is Role.JUDGE]
    pools = _pools(roster, suitable, coalition.claim, coalition.scattered)
    rings = _scatter(len(machines), [*pools, (judges, coalition.judges)], random)
    rings[:giants] = True
    rings[[at for at in judges if machines[at].group in groups]] = True
    return rings


def _pools(
    roster: Roster, positions: list[int], claim: Claim, count: int
) -> list[tuple[list[int], int]]:
    """Those of each class that is claimed, and how many of them collude."""
    machines = roster.listing.machines
    return [
        ([at for at in positions if roster.topology.reach(machines[at].key) is reach], colluders)
        for reach, colluders in Counter(_claimed(claim, count)).items()
    ]


def _claimed(claim: Claim, count: int) -> list[Reach]:
    return [claim[number * len(claim) // count] for number in range(count)]


def _scatter(machines: int, pools: Sequence[tuple[list[int], int]], random: Random) -> Flags:
    """(machines, rings). Each ring has the given number from each pool of positions."""
    rings = np.zeros((RINGS_PER_EPOCH, machines), np.bool_)
    dice = np.random.default_rng(random.getrandbits(64))
    for pool, count in pools:
        places = np.array(pool)
        for ring in rings if count else ():
            ring[dice.choice(places, count, replace=False)] = True
    return np.ascontiguousarray(rings.T)


def draw_roster(coalition: Coalition, random: Random) -> Roster:
    outside: dict[bytes, str] = {}

    def machine(operator: str, role: Role, capacity: int = 0, reach: Reach = Reach.OPEN) -> Machine:
        key, sealing_key = random.randbytes(32), random.randbytes(32)
        if reach is Reach.PUNCHABLE:
            outside[key] = f"router-{len(outside)}:1"
        address = "somewhere:1" if reach is Reach.OPEN else ""
        return Machine(key, sealing_key, operator, role, address, capacity=capacity)

    giants, size = _giants(coalition), coalition.size
    honest = size.lenders[coalition.groups :]
    count = size.machines - len(giants) - coalition.rested
    small = set(random.sample(range(count), int(coalition.small_share * count)))
    # The ring is drawn later, from the machines of the usual size in the classes that it claims.
    usual = _honest_classes(size, count - len(small) - coalition.scattered)
    usual += _claimed(coalition.claim, coalition.scattered)
    classes = {_USUAL_CAPACITY: usual, _SMALL_CAPACITY: _honest_classes(size, len(small))}
    for mixed in (each for each in classes.values() if len(set(each)) > 1):
        random.shuffle(mixed)
    claims = zip(giants, _claimed(coalition.claim, len(giants)), strict=True)
    machines = [machine(name, Role.VOLUNTEER, _USUAL_CAPACITY, reach) for name, reach in claims]
    for number in range(count):
        capacity = _SMALL_CAPACITY if number in small else _USUAL_CAPACITY
        person = number % size.operators
        operator = f"{honest[person % len(honest)]}/operator-{person}"
        machines.append(machine(operator, Role.VOLUNTEER, capacity, classes[capacity].pop()))
    machines += [machine(group, Role.JUDGE) for group in size.judges]
    return signed_roster(tuple(machines), random.randbytes(32), rules=size.rules, outside=outside)


def _honest_classes(size: Size, count: int) -> list[Reach]:
    hidden = round((1 - size.reachable) * count)
    punchable = round(size.punchable * hidden)
    counts = count - hidden, punchable, hidden - punchable
    return [reach for reach, each in zip(Reach, counts, strict=True) for _ in range(each)]


def _giants(coalition: Coalition) -> list[str]:
    """The operator of each machine that is sure to collude."""
    numbers = range(int(_LARGE_SHARE * coalition.size.machines))
    groups = coalition.size.lenders[: coalition.groups]
    aliases = [f"{group}/alias-{number}" for group in groups for number in numbers]
    return aliases + (list(map(coalition.giant, numbers)) if coalition.giant else [])


def _for_drawing(rules: Rules) -> Rules:
    """The rules that share out the seats. The floors would only make a made-up roster too thin."""
    return msgspec.structs.replace(
        _USUAL_RULES, max_pairs=rules.max_pairs, operator_share=rules.operator_share
    )


def signed_roster(
    machines: tuple[Machine, ...],
    randomness: bytes,
    past: Past = NO_PAST,
    rules: Rules = _USUAL_RULES,
    outside: Mapping[bytes, str] = {},
) -> Roster:
    registry = Signer.generate()
    config = Config("odds", (Registry(registry.public, "", "registry"),), (), rules)
    places = draw(rules, machines, randomness, (), past, outside)
    seats = *places, group_cap(rules, machines, past)
    listed = tuple((at, outside[it.key]) for at, it in enumerate(machines) if it.key in outside)
    routes = listed, name_forwarders(machines, randomness, places, outside)
    listing = encode(Listing(1, 0, 0, randomness, Publication(), machines, *seats, *routes))
    version = RosterVersion(1, 0, listing_digest(listing))
    signatures = ((0, sign_version(config, registry, version)),)
    return Roster(config, SignedRoster(listing, Certificate(version, signatures)))
