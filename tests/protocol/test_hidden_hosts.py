"""Volunteers behind routers host, and colluders gain little by passing for any class."""

from collections import Counter
from collections.abc import Iterator
from itertools import permutations, product
from random import Random

import pytest
from msgspec.structs import replace

from blindpair.client.shortlist import Shortlist
from blindpair.protocol.assignment import Committee, draw_committee, has_committee
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.draw import renew, spots_of
from blindpair.protocol.forwarders import MOST_STREAMS
from blindpair.protocol.pairing import pair_up
from blindpair.protocol.roster import Removal, Roster
from blindpair.protocol.routes import CLOSED, OPEN, Reach, Route, punchable_spots, route
from tests.support.federation import LENDERS, Federation


def homes(classes: str, groups: int = len(LENDERS)) -> Federation:
    """A volunteer for each letter: open, punchable or closed. The groups take turns."""
    federation = Federation().populate(0)
    for number, letter in enumerate(classes):
        operator, address = f"{LENDERS[number % groups]}/v{number}", "x:1" * (letter == "o")
        machine = federation.add(Role.VOLUNTEER, operator, address=address)
        if letter == "p":
            federation.outside[machine.key] = f"router{number}:1"
    return federation


def mixed(opened: int, punchable: int, closed: int, seed: int = 0) -> str:
    letters = "o" * opened + "p" * punchable + "c" * closed
    return "".join(Random(seed).sample(letters, len(letters)))


def forwarded_hosts(roster: Roster, committee: Committee) -> list[bytes]:
    streams = committee.couples[1:]
    return [
        host for host, dealer in streams if roster.topology.route(dealer, host) is Route.FORWARD
    ]


def committees(roster: Roster, count: int) -> Iterator[Committee]:
    return (draw_committee(roster, number.to_bytes(2)) for number in range(count))


def test_two_machines_link_by_the_cheapest_route_that_works() -> None:
    outside = {b"a": "[::1]:5", b"b": "[::2]:5", b"c": "[::2]:6"}
    alone, lodger, landlord = punchable_spots(outside).values()
    assert {route(each, OPEN) for each in (OPEN, alone, CLOSED)} == {Route.DIAL}
    assert {route(OPEN, each) for each in (alone, CLOSED)} == {Route.DIAL_BACK}
    assert route(alone, lodger) is route(landlord, alone) is Route.PUNCH
    for one, other in ((alone, CLOSED), (CLOSED, alone), (CLOSED, CLOSED), (lodger, landlord)):
        assert route(one, other) is Route.FORWARD


@pytest.mark.parametrize("counts", [(100, 70, 30), (100, 0, 100), (0, 200, 0)])
def test_everyone_hosts_while_half_are_open_or_none_is_closed(counts: tuple[int, int, int]) -> None:
    assert len(homes(mixed(*counts)).roster().pairs) == 100


@pytest.mark.parametrize("groups", [4, 5, 8])
def test_eight_volunteers_have_a_committee_whichever_half_is_closed(groups: int) -> None:
    for epoch, classes in enumerate(sorted(set(permutations("oooocccc"))), 1):
        roster = homes("".join(classes), groups).roster(epoch)
        assert has_committee(roster), classes
        assert len(roster.pairs) >= (3 if groups > 4 else 2)


@pytest.mark.parametrize(
    ("honest", "most"),
    [((180, 0, 0), 1.1), ((90, 63, 27), 1.3), ((90, 0, 90), 2.4), ((36, 101, 43), 2.4)]
    + [(each, 2.4) for each in ((0, 180, 0), (36, 0, 144), (5, 90, 85), (60, 20, 100))],
)
def test_no_class_is_a_place_for_colluders_to_meet(
    honest: tuple[int, int, int], most: float
) -> None:
    """Twenty of 200 collude. Among equals, they would have 0.95 pairs to themselves."""
    chance = Random(0)
    for claim in ("oo", "pp", "cc", "op", "oc", "pc"):
        federation = homes(claim * 10 + mixed(*honest))
        machines = [each for each in federation.machines if each.role is Role.VOLUNTEER]
        spots, ring = spots_of(machines, federation.outside), {each.key for each in machines[:20]}
        draws = (pair_up(chance.sample(machines, 200), spots, lambda *_: True) for _ in range(400))
        theirs = sum(a.key in ring and b.key in ring for pairs in draws for a, b in pairs)
        assert theirs / 400 <= most * 0.95, claim


def test_a_group_that_alone_is_open_keeps_to_its_cap_among_the_hosts() -> None:
    letters = enumerate(mixed(150, 0, 850))
    roster = homes("".join(each if at % 40 else "o" for at, each in letters)).roster()
    seats = Counter(roster[host].group for pair in roster.pairs for host in pair)
    assert seats.total() >= 280
    assert max(seats.values()) <= roster.config.rules.operator_share * seats.total()


@pytest.mark.parametrize(
    ("counts", "most"), [((200, 140, 60), 0.7), ((80, 224, 96), 1.8), ((8, 274, 118), MOST_STREAMS)]
)
def test_forwarders_share_the_streams_and_none_is_swamped(
    counts: tuple[int, int, int], most: float
) -> None:
    """`most` is in units of all that one host is dealt."""
    roster, carried = homes(mixed(*counts)).roster(), Counter[bytes]()
    for pair in roster.pairs:
        for host in pair:
            cut_off = sum(roster.topology.route(it, host) is Route.FORWARD for it in roster.dealers)
            if its := roster.topology.forwarders.get(host):
                carried[its[0]] += cut_off
                assert not {roster[key].group for key in its} & {roster[it].group for it in pair}
            else:
                assert not cut_off or (most, roster.topology.reach(host)) == (
                    MOST_STREAMS,
                    Reach.PUNCHABLE,
                )
    assert max(carried.values()) <= most * len(roster.dealers)


def test_a_machine_that_lends_little_forwards_for_nobody() -> None:
    federation = homes(mixed(40, 0, 40))
    federation.machines[:] = [
        replace(each, capacity=30 if at % 5 else 1) for at, each in enumerate(federation.machines)
    ]
    roster = federation.roster()
    assert len(roster.topology.forwarders) == 40
    assert {roster[key].capacity for its in roster.topology.forwarders.values() for key in its} == {
        30
    }


@pytest.mark.parametrize("groups", [4, 6])
def test_a_stream_is_forwarded_only_by_a_stranger_to_every_member(groups: int) -> None:
    roster, streams = homes(mixed(24, 12, 12), groups).roster(), 0
    for committee in committees(roster, 400):
        members = {roster[key].group for key in committee.members}
        for host in forwarded_hosts(roster, committee):
            streams += 1
            assert roster[roster.topology.forwarders[host][0]].group not in members
    assert bool(streams) == (groups > 4)


def test_gateways_go_by_the_forwarder_that_is_still_in_service() -> None:
    federation = homes(mixed(20, 0, 20), groups=8)
    directory, listing = Directory(federation.config), federation.listing()
    directory.add_roster(federation.sign(listing))
    roster = directory.newest
    host, _ = pair = next(pair for pair in roster.pairs if pair[0] in roster.topology.forwarders)
    named = roster.topology.forwarders[host]
    for lost, forwarder in enumerate([*named, None]):
        directory.add_roster(federation.sign(listing, dict.fromkeys(named[:lost], Removal.GONE)))
        assert roster.topology.forwarder(host, directory.newest) == forwarder
        free = [key for key in roster.dealers if key not in (*pair, *named)]
        for dealers in product(free, free):
            groups = {roster[key].group for key in dealers}
            is_carried = forwarder is not None and roster[forwarder].group not in groups
            is_fed = is_carried or roster.topology.reach(dealers[0]) is Reach.OPEN
            assert directory.may_work(Committee(pair, dealers, ()), 1) == is_fed


def test_a_client_replaces_a_committee_only_once_no_stranger_forwards_for_it() -> None:
    federation = homes(mixed(20, 0, 20))
    roster = federation.roster()
    for number in range(256):
        shortlist = Shortlist(roster, bytes([number]))
        choice = shortlist.choose(0, 0)
        assert choice
        hosts = forwarded_hosts(roster, choice.committee)
        if hosts and set(named := roster.topology.forwarders[hosts[0]]).isdisjoint(
            choice.committee.members
        ):
            break
    for lost in (1, 2, 3):
        gone = federation.sign(roster.listing, dict.fromkeys(named[:lost], Removal.GONE))
        shortlist.follow(Roster(federation.config, gone))
        assert (shortlist.choose(0, 0) is choice) == (lost < 3)


def test_a_renewal_parts_a_pair_that_can_no_longer_link() -> None:
    federation = homes("pp" * 8)
    roster, rules = federation.roster(), federation.config.rules
    (closed, _), (opened, _), *_ = roster.pairs
    machines = [replace(m, address="x:1") if m.key == opened else m for m in federation.machines]
    outside = {key: it for key, it in federation.outside.items() if key not in (closed, opened)}
    pairs, _ = renew(rules, machines, bytes(32), (roster.pairs, roster.dealers), (), outside)
    assert pairs == roster.listing.pairs[1:]
