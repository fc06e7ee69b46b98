"""What each coalition can do, counted over the real draw and a real client's list of committees.

A gateway can refuse, stall or lie until the client has gone through its whole list, and can do no
more than that. So with a gateway's help, a coalition has the best committee on the list.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from random import Random
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.client.shortlist import Shortlist
from blindpair.protocol.assignment import HEARERS, MAX_COMMITTEES, Committee, View, panel
from blindpair.protocol.config import Config, Registry, Role, Rules
from blindpair.protocol.draw import Spent, draw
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
from blindpair.registry.stalls import DEALERS_PER_ACCUSER, POINTS_TO_REST
from blindpair_lab.local.plan import GROUP_NAMES

MACHINES, OPERATORS = 2500, 900
QUESTIONS_PER_EPOCH = 250
RINGS_PER_EPOCH = 2000  # the draw does not know who colludes, so one draw serves for many rings
_LARGE_SHARE = 0.23
_USUAL_CAPACITY, _SMALL_CAPACITY = 24, 6

Flags = NDArray[np.bool_]


@dataclass(frozen=True)
class Size:
    """A federation's content side."""

    machines: int
    operators: int
    lenders: Sequence[str]
    judges: Sequence[str]


# Six of the sixty groups see who asks, so they lend nothing.
FULL = Size(MACHINES, OPERATORS, GROUP_NAMES[:54], GROUP_NAMES[:12])
TEN_LENDERS = Size(120, 120, GROUP_NAMES[:10], GROUP_NAMES[10:16])
GUIDE = Size(120, 120, GROUP_NAMES[:4], GROUP_NAMES[4:10])


@dataclass(frozen=True)
class Coalition:
    name: str
    share: float = 0.0  # of the volunteers' machines, at random; none of them admits to being small
    giant: Callable[[int], str] | None = None  # the operator of each of a further 23%
    judges: int = 0  # of the federation's
    floods: bool = False  # honest judges, so that a substitute hears the case, or nobody does
    slanders: bool = False  # to have as many honest machines rested as it can
    leaves: bool = False  # a member that cannot read quits the roster, which buys another committee
    small_share: float = 0.0  # of the machines, which have a quarter of the usual capacity
    groups: int = 0  # whole ones, with their judges, and a further 23% each under made-up names
    size: Size = FULL


class Odds(msgspec.Struct):
    """Shares of all questions. `reads` and `alters` are of the first committee on each list."""

    coalition: str
    reads: float
    alters: float
    reads_forcing_retries: float  # where one of its members quits, to have the next committee
    reads_with_gateway: float
    reads_for_a_machine: float  # further ones, each at the price of a host that is evicted for it


def _one_operator(_: int) -> str:
    return f"{GROUP_NAMES[0]}/giant"


def _many_groups(number: int) -> str:
    return f"{FULL.lenders[number % len(FULL.lenders)]}/alias-{number}"


COALITIONS = (
    Coalition("3% of machines", share=0.03),
    Coalition("3%, slandering honest dealers", share=0.03, slanders=True),
    Coalition("3%, leaving the roster for more draws", share=0.03, leaves=True),
    Coalition("3%, where a fifth of the rest are small", share=0.03, small_share=0.2),
    Coalition("10% of machines", share=0.10),
    Coalition("One operator with 23%", giant=_one_operator),
    Coalition("That operator and 3% more", share=0.03, giant=_one_operator),
    Coalition("One group with 23%, under many names", groups=1),
    Coalition("Two such groups", groups=2),
    Coalition("23% under many names, in every group", giant=_many_groups),
    Coalition("2 judges of 12", judges=2),
    Coalition("3% and 1 judge of 12", share=0.03, judges=1),
    Coalition("3% and 1 judge of 12, flooding the others", share=0.03, judges=1, floods=True),
)
SMALL_COALITIONS = (
    Coalition("One group of the guide's 4 that lend", groups=1, size=GUIDE),
    Coalition("Two of the guide's 4", groups=2, size=GUIDE),
    Coalition("3 of the guide's 120 machines", share=0.025, size=GUIDE),
    Coalition("A group and a judge there, flooding", groups=1, judges=1, floods=True, size=GUIDE),
    Coalition("One group of 10 that lend", groups=1, size=TEN_LENDERS),
    Coalition("Two of those 10", groups=2, size=TEN_LENDERS),
)
_COLUMNS = ("Reads", "Alters", "Reads, forcing retries", "Reads, with a gateway", "For a machine")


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


def measure(coalition: Coalition, epochs: int, random: Random) -> Odds:
    rows = []
    for _ in range(epochs):
        roster = draw_roster(coalition, random)
        lists = [full_list(roster, random.randbytes(32)) for _ in range(QUESTIONS_PER_EPOCH)]
        if coalition.leaves:
            lists = [each + full_list(roster, random.randbytes(32)) for each in lists]
        seats = seats_of(draw_rings(coalition, roster, random), roster, lists, coalition.floods)
        reads, members = seats.reads(floods=coalition.floods), seats.members
        # Only a gateway can turn down a committee in which the coalition has no member.
        turned_down = np.cumsum(members == 0, axis=0, dtype=np.uint8) - (members == 0)
        with_gateway = (reads & (turned_down < MAX_COMMITTEES)).any(axis=0)
        for_a_machine = seats.has_partners_judge().any(axis=0) & ~with_gateway
        forcing = (reads & (turned_down == 0)).any(axis=0)
        columns = reads[0], members[0] >= 2, forcing, with_gateway, for_a_machine
        rows.append([column.mean() for column in columns])
    return Odds(coalition.name, *map(float, np.mean(rows, axis=0)))


def as_table(all_odds: list[Odds]) -> Iterator[str]:
    """In Markdown."""
    yield f"| Coalition | {' | '.join(_COLUMNS)} |"
    yield "|---" * (1 + len(_COLUMNS)) + "|"
    for name, *shares in map(msgspec.structs.astuple, all_odds):
        cells = (f"{100 * share:.3g}%" if share else "0" for share in shares)
        yield f"| {name} | {' | '.join(cells)} |"


def full_list(roster: Roster, secret: bytes) -> list[Committee]:
    """Every committee that a client offers to a gateway that turns each one down."""
    shortlist, committees = Shortlist(roster, secret), list[Committee]()
    while (choice := shortlist.choose(len(committees), set(), 0)) and choice.place == len(
        committees
    ):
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
    giants, size = len(_giants(coalition)), coalition.size
    usual = [at for at, m in enumerate(machines) if m.capacity == _USUAL_CAPACITY and at >= giants]
    judges = [at for at, machine in enumerate(machines) if machine.role is Role.JUDGE]
    rings = np.zeros((RINGS_PER_EPOCH, len(machines)), np.bool_)
    rings[:, :giants] = True
    rings[:, [at for at in judges if machines[at].group in size.lenders[: coalition.groups]]] = True
    dice = np.random.default_rng(random.getrandbits(64))
    for pool, count in ((usual, int(coalition.share * size.machines)), (judges, coalition.judges)):
        places = np.array(pool)
        for ring in rings:
            ring[dice.choice(places, count, replace=False)] = True
    return np.ascontiguousarray(rings.T)


def draw_roster(coalition: Coalition, random: Random) -> Roster:
    def machine(operator: str, role: Role, capacity: int = 0) -> Machine:
        key, sealing_key = random.randbytes(32), random.randbytes(32)
        return Machine(key, sealing_key, operator, role, "somewhere:1", capacity=capacity)

    giants, size = _giants(coalition), coalition.size
    honest = size.lenders[coalition.groups :]
    slandered = coalition.share * size.machines * DEALERS_PER_ACCUSER // POINTS_TO_REST
    count = size.machines - len(giants) - (int(slandered) if coalition.slanders else 0)
    small = set(random.sample(range(count), int(coalition.small_share * count)))
    machines = [machine(operator, Role.VOLUNTEER, _USUAL_CAPACITY) for operator in giants]
    for number in range(count):
        capacity = _SMALL_CAPACITY if number in small else _USUAL_CAPACITY
        person = number % size.operators
        operator = f"{honest[person % len(honest)]}/operator-{person}"
        machines.append(machine(operator, Role.VOLUNTEER, capacity))
    machines += [machine(group, Role.JUDGE) for group in size.judges]
    return signed_roster(tuple(machines), random.randbytes(32))


def _giants(coalition: Coalition) -> list[str]:
    """The operator of each machine that is sure to collude."""
    numbers = range(int(_LARGE_SHARE * coalition.size.machines))
    groups = coalition.size.lenders[: coalition.groups]
    aliases = [f"{group}/alias-{number}" for group in groups for number in numbers]
    return aliases + (list(map(coalition.giant, numbers)) if coalition.giant else [])


def signed_roster(
    machines: tuple[Machine, ...], randomness: bytes, spent: Spent | None = None
) -> Roster:
    registry, rules = Signer.generate(), Rules("", bytes(32))
    config = Config("odds", (Registry(registry.public, "", GROUP_NAMES[0]),), (), rules)
    pairs, dealers = draw(rules, machines, randomness, (), spent)
    listing = encode(Listing(1, 0, 0, randomness, Publication(), machines, pairs, dealers))
    version = RosterVersion(1, 0, listing_digest(listing))
    signatures = ((0, sign_version(config, registry, version)),)
    return Roster(config, SignedRoster(listing, Certificate(version, signatures)))
