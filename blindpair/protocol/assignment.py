"""Who serves a question. The client draws its committees by lot, so nobody else has a say.

The lots follow from a secret that never leaves the client, so a gateway cannot see which committee
would come next. The same secrecy lets a dishonest client pick any committee that the roster allows.
That exposes only its own question, and no rule elsewhere assumes that a committee was drawn fairly.
"""

import enum
import math
import struct
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from typing import Annotated

import msgspec

from blindpair.base.codec import Bytes32, Message, encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.base.hashing import digest, expand
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Lottery, Machine, Roster

MAX_COMMITTEES = 3
"""The most that one question is offered to, not counting those that the roster has broken up."""

COMMITTEE_LIFE_S = 600
"""How long a committee counts among those, and so how long its epoch is honoured after its end."""

VIEWS = 3
"""A dispute can open host A's view, host B's or the dealers'. Each has judges of its own."""

FEWEST_JUDGES = 2 * VIEWS
"""A verdict takes two judges, and no judge may see two views."""

MEMBERS = 4
"""Of as many groups, since any two of them together can alter an answer."""

JUDGES_TO_LEND = FEWEST_JUDGES + MEMBERS
"""With this many, judges' groups may have volunteers: any committee leaves enough to judge it."""

_LOTS_PER_SEAT = 32


class View(enum.IntEnum):
    """What a judge gets to see of a request. It is also that judge's place in the manifest."""

    HOST_A = 0
    HOST_B = 1
    DEALERS = 2


class Committee(Message):
    """Machines by key, side A first. `dealers[i]` feeds `hosts[i]`. `judges` go by view."""

    hosts: tuple[Bytes32, Bytes32]
    dealers: tuple[Bytes32, Bytes32]
    judges: Annotated[tuple[Bytes32, ...], msgspec.Meta(max_length=VIEWS)]

    @property
    def members(self) -> tuple[bytes, bytes, bytes, bytes]:
        return (*self.hosts, *self.dealers)

    @property
    def couples(self) -> tuple[tuple[bytes, bytes], ...]:
        """The members that talk to each other: the pair, and each host with its dealer."""
        return (self.hosts, *zip(self.hosts, self.dealers, strict=True))


def draw_committee(roster: Roster, seed: bytes, tried: Collection[bytes] = ()) -> Committee:
    """Draw among the machines in service, by their weights. Raises `Unavailable`.

    Machines in `tried` come last, so that in a small network one bad machine does not spoil every
    attempt.
    """
    stream = expand("committee", roster.listing.randomness, seed, size=4 * 3 * _LOTS_PER_SEAT + 4)
    numbers = struct.unpack(f"<{len(stream) // 4}I", stream)
    for_pair, for_a, for_b = (numbers[seat:-1:3] for seat in range(3))
    working = set() if roster.is_thin else set(roster.working_pairs())

    def seat(lottery: Lottery, lots: Sequence[int], taken: list[bytes]) -> Iterator[list[bytes]]:
        for avoided in (tried, ()):
            for keys in lottery.winners(lots):
                is_free = all(key not in avoided for key in keys)
                members = [*taken, *keys]
                if is_free and (taken or keys in working) and _may_serve(roster, members):
                    yield members

    for hosts in seat(roster.pair_lottery, for_pair, []):
        for three in seat(roster.dealer_lottery, for_a, hosts):
            for a, b, c, d in seat(roster.dealer_lottery, for_b, three):
                return Committee((a, b), (c, d), _draw_judges(roster, (a, b, c, d), numbers[-1]))
    raise Unavailable("the roster has too few machines in service for a committee")


def has_committee(roster: Roster) -> bool:
    try:
        draw_committee(roster, b"")
    except Unavailable:
        return False
    return True


def check_committee(roster: Roster, committee: Committee) -> None:
    """Raise `PeerFault` unless some draw from the listing of `roster` could give `committee`.

    Gateways and members check this. Removals, and so forwarders, are for `Directory.may_work`.
    """
    if roster.is_thin or not roster.drawn >= {committee.hosts, *committee.dealers}:
        raise PeerFault("the committee's members do not have those seats in this epoch")
    if not _are_strangers(roster, committee.members):
        raise PeerFault("the committee's members are related, or leave too few unrelated judges")
    impartial = {judge.key for judge in impartial_judges(roster, committee.members)}
    if len(impartial.intersection(committee.judges)) != VIEWS:
        raise PeerFault("the committee's judges are related to a member, or to each other")


def impartial_judges(roster: Roster, members: Sequence[bytes]) -> list[Machine]:
    """One listed judge of each group that has no member in the committee."""
    groups = {roster[key].group for key in members}
    return [judge for group, judge in roster.judges_by_group.items() if group not in groups]


def _may_serve(roster: Roster, members: Sequence[bytes]) -> bool:
    """Whether they may serve together, and there are dealers for the seats that are left.

    One dealer stands in for all of its group and class. That spares a search that must fail from
    trying every couple of dealers.
    """

    def is_free(key: bytes) -> bool:
        return roster.allows([*members, key])

    def can_fill(seats: Sequence[bytes]) -> bool:
        if not (_are_strangers(roster, seats) and roster.topology.can_feed(seats, roster)):
            return False
        stand_ins = (next(filter(is_free, kind), None) for kind in roster.dealers_by_kind)
        return len(seats) == MEMBERS or any(can_fill([*seats, key]) for key in stand_ins if key)

    return roster.allows(members) and can_fill(members)


def _are_strangers(roster: Roster, members: Sequence[bytes]) -> bool:
    groups = {roster[key].group for key in members}
    judges = roster.judges_by_group.keys() - groups
    return len(groups) == len(members) and len(judges) >= FEWEST_JUDGES


def _draw_judges(roster: Roster, members: Sequence[bytes], number: int) -> tuple[bytes, ...]:
    """Absent judges are named last, so that losing some delays verdicts but not answers."""
    left = [judge.key for judge in impartial_judges(roster, members)]
    named = []
    for _ in range(VIEWS):
        pool = [key for key in left if roster.is_serving(key)] or left
        number, position = divmod(number, len(pool))
        named.append(pool[position])
        left.remove(named[-1])
    return tuple(named)


# Each view of an attempt has a *panel*: the only judges who may ever see it.
#
# Any two views together give away the question. So the panels are disjoint, and each of them
# supplies its own substitute and its own second signature, whoever is down and however many members
# cheat.

AMPLE_JUDGES = FEWEST_JUDGES + VIEWS
"""With this many, every panel can lose a judge and still reach a verdict."""

HEARERS = 2
"""How many of a panel may hear a charge. The rest see only a view that a colleague has convicted.

Otherwise whoever could flood judges off the network could work its way to an accomplice.
"""


def panel(roster: Roster, committee: Committee, view: View) -> list[bytes]:
    """The manifest's judge for that view, and then a third of the other impartial ones."""
    impartial = (judge.key for judge in impartial_judges(roster, committee.members))
    others = [key for key in impartial if key not in committee.judges]
    seed = encode(committee)
    others.sort(key=lambda key: digest("panel", seed, key))
    return [committee.judges[view], *others[view::VIEWS]]


def judges_needed(roster: Roster) -> int:
    """How many groups must run a judge, for every committee to have `AMPLE_JUDGES`."""
    lenders = {machine.group for machine in roster.listed(Role.VOLUNTEER)}
    doing_both = lenders & roster.judges_by_group.keys()
    return AMPLE_JUDGES + min(len(doing_both), MEMBERS)  # each member may rule out a judge


def may_lend(group: str, judges: Collection[str]) -> bool:
    """Whether the volunteers of a group on the content side get seats, given the judges' groups."""
    return group not in judges or len(judges) >= JUDGES_TO_LEND


# Which gateways take newcomers. It follows from the roster, so all clients agree.
#
# An asker hides among the questions of one gateway's batch, so a network uses as few as it needs.


def in_order(roster: Roster) -> list[Machine]:
    """Those in service, as the configuration lists their groups, which no gateway can choose.

    Each group's first comes before any group's second, or one could take every open place.
    Epochs leave the order alone: a session that carries a question could not follow a change.
    """
    ranks = {group.name: rank for rank, group in enumerate(roster.config.groups)}
    counts, places = Counter[str](), {}
    for each in sorted(roster.serving(Role.GATEWAY), key=lambda m: m.key):
        counts[each.group] += 1
        places[each.key] = counts[each.group], ranks.get(each.group, len(ranks)), each.key
    return [roster[key] for key in sorted(places, key=places.__getitem__)]


def open_count(roster: Roster, load: int | None = None) -> int:
    """So many of the first in order are open, or would be under that `load`. The rest stand by."""
    seats = roster.seats if load is None else roster.seats_for(load)
    return max(1, math.ceil(seats / roster.config.rules.seats_per_gateway))


def places_in_line(roster: Roster) -> dict[bytes, int]:
    """0 for each open gateway, and from 1 up for those that stand by."""
    count = open_count(roster)
    return {each.key: max(0, at + 1 - count) for at, each in enumerate(in_order(roster))}
