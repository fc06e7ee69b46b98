"""What a coalition can do, counted over the real draw and a real client's list of committees.

Founding counts it for the groups at hand, `status` for the roster in force, and `blindpair odds`
for the federations that the documents describe.

A gateway can refuse, stall or lie until the client has gone through its whole list, and can do no
more than that. So with a gateway's help, a coalition has the best committee on the list.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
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
    Committee,
    View,
    has_committee,
    panel,
)
from blindpair.protocol.config import Config, Registry, Role, Rules
from blindpair.protocol.draw import NO_PAST, Past, draw, group_cap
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

QUESTIONS_PER_EPOCH = 250
RINGS_PER_EPOCH = 2000  # the draw does not know who colludes, so one draw serves for many rings
USUAL_SHARE = 0.03  # of the machines: the coalition that the documents quote first
_LARGE_SHARE = 0.23
_USUAL_CAPACITY, _SMALL_CAPACITY = 24, 6
_USUAL_RULES = Rules("", bytes(32))
_MACHINES_PER_GROUP, _FEWEST_MACHINES = 12, 200  # that founding assumes, before any has joined
_FOUNDING_EPOCHS = 4
_QUESTIONS_PER_STATUS = 1000

Flags = NDArray[np.bool_]


@dataclass(frozen=True)
class Size:
    """A federation's content side."""

    machines: int
    operators: int
    lenders: Sequence[str]
    judges: Sequence[str]
    # The share of honest machines that can be dialled. No other can host, and colluders see to it
    # that all of theirs can, so they get more than their share of the hosts' seats.
    reachable: float = 1.0
    rules: Rules = _USUAL_RULES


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

    @property
    def scattered(self) -> int:
        """How many machines `share` comes to."""
        return int(self.share * self.size.machines)


class Odds(msgspec.Struct):
    """Shares of all questions. `reads` and `alters` are of the first committee on each list."""

    coalition: str
    reads: float
    alters: float  # past the MACs. The asker's device still has to agree.
    reads_forcing_retries: float  # where one of its members quits, to have the next committee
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
        # Only a gateway can turn down a committee in which the coalition has no member.
        turned_down = np.cumsum(members == 0, axis=0, dtype=np.uint8) - (members == 0)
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
    return [measure(each, _FOUNDING_EPOCHS, Random(0)) for each in coalitions]


def of_roster(roster: Roster) -> tuple[Odds, Odds]:
    """Of 3% of its volunteers, but at least two, and of the two groups with the most seats.

    The roster must have a committee.
    """
    random, machines = Random(roster.listing.randomness), roster.listing.machines
    lists = [full_list(roster, random.randbytes(32)) for _ in range(_QUESTIONS_PER_STATUS)]
    volunteers = roster.serving(Role.VOLUNTEER)
    dialled = {machine.key for machine in volunteers if machine.address}
    pool = [at for at, machine in enumerate(machines) if machine.key in dialled]
    count = min(len(pool), max(2, round(USUAL_SHARE * len(volunteers))))
    scattered = _scatter(len(machines), [(pool, count)], random)
    # A host's seat counts twice, since it takes a host to read.
    seats = (key for first, *_ in lists for key in (*first.members, *first.hosts))
    seated = Counter(roster[key].group for key in seats)
    largest = dict(seated.most_common(2))
    whole = np.array([[machine.group in largest] for machine in machines])

    def odds(name: str, rings: Flags) -> Odds:
        return Odds(name, *seats_of(rings, roster, lists, False).shares(floods=False))

    return odds(f"{count} machines", scattered), odds(" and ".join(sorted(largest)), whole)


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
        return [position[key] for key in (*committee.members, *judges)]

    places = np.array([[positions(committee) for committee in each] for each in lists])
    a, b, c, d, *judges = (rings[seat] for seat in places.T)
    return Seats(a, b, c, d, np.any(judges[:hearers], axis=0), np.any(judges[hearers:], axis=0))


def draw_rings(coalition: Coalition, roster: Roster, random: Random) -> Flags:
    """(machines, rings): who colludes, by position in the listing."""
    machines = roster.listing.machines
    giants, groups = len(_giants(coalition)), coalition.size.lenders[: coalition.groups]
    suitable = [
        at
        for at, machine in enumerate(machines)
        if at >= giants and machine.address and machine.capacity == _USUAL_CAPACITY
    ]
    judges = [at for at, machine in enumerate(machines) if machine.role is Role.JUDGE]
    pools = (suitable, coalition.scattered), (judges, coalition.judges)
    rings = _scatter(len(machines), pools, random)
    rings[:giants] = True
    rings[[at for at in judges if machines[at].group in groups]] = True
    return rings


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
    def machine(operator: str, role: Role, capacity: int = 0, is_hidden: bool = False) -> Machine:
        key, sealing_key = random.randbytes(32), random.randbytes(32)
        address = "" if is_hidden else "somewhere:1"
        return Machine(key, sealing_key, operator, role, address, capacity=capacity)

    giants, size = _giants(coalition), coalition.size
    honest = size.lenders[coalition.groups :]
    count = size.machines - len(giants) - coalition.rested
    small = set(random.sample(range(count), int(coalition.small_share * count)))
    # Enough of the usual size stay reachable for the ring, which is drawn from among those.
    usual = [number for number in range(count) if number not in small]
    hidden_share = 1 - size.reachable
    hidden = {
        *random.sample(usual, round(hidden_share * (len(usual) - coalition.scattered))),
        *random.sample(sorted(small), round(hidden_share * len(small))),
    }
    machines = [machine(operator, Role.VOLUNTEER, _USUAL_CAPACITY) for operator in giants]
    for number in range(count):
        capacity = _SMALL_CAPACITY if number in small else _USUAL_CAPACITY
        person = number % size.operators
        operator = f"{honest[person % len(honest)]}/operator-{person}"
        machines.append(machine(operator, Role.VOLUNTEER, capacity, number in hidden))
    machines += [machine(group, Role.JUDGE) for group in size.judges]
    return signed_roster(tuple(machines), random.randbytes(32), rules=size.rules)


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
    working: int = 0,
) -> Roster:
    """By default, that of a quiet day, on which the fewest pairs work."""
    registry = Signer.generate()
    config = Config("odds", (Registry(registry.public, "", "registry"),), (), rules)
    places, cap = draw(rules, machines, randomness, (), past), group_cap(rules, machines, past)
    listing = encode(Listing(1, 0, 0, randomness, Publication(), machines, *places, working, cap))
    version = RosterVersion(1, 0, listing_digest(listing))
    signatures = ((0, sign_version(config, registry, version)),)
    return Roster(config, SignedRoster(listing, Certificate(version, signatures)))
