"""The epoch's draw, and each question's committees."""

import random
from collections import Counter
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.protocol.assignment import check_committee, draw_committee, has_committee
from blindpair.protocol.config import Role, Rules
from blindpair.protocol.draw import draw
from blindpair.protocol.roster import Machine, Removal, Roster, check_listing
from blindpair.registry.timetable import UPHEAVAL_SHARE
from tests.support.federation import JUDGES, Federation, operator_of

SEED = bytes(32)
RULES = Rules("tiny", bytes(32), max_pairs=250)


def volunteers(operators: list[int], region: str = "main") -> list[Machine]:
    return [
        Machine(digest(region, at.to_bytes(4)), SEED, f"o{each}", Role.VOLUNTEER, "x:1", region)
        for at, each in enumerate(operators)
    ]


def roster_of(machines: list[Machine]) -> Roster:
    federation = Federation().populate(0)
    federation.machines += machines
    return federation.roster()


def test_a_committee_that_no_draw_could_give_is_rejected() -> None:
    federation = Federation().populate(60, 30)
    roster = federation.roster()
    committee = draw_committee(roster, SEED)
    check_committee(roster, committee)
    host, (_, dealer), (first, second, _) = committee.hosts[0], committee.dealers, committee.judges
    twin = next(k for k in roster.dealers if k != host and roster[k].group == roster[host].group)
    for unlawful in (
        replace(committee, hosts=committee.hosts[::-1]),
        replace(committee, dealers=(twin, dealer)),
        replace(committee, dealers=(dealer, dealer)),
        replace(committee, dealers=(SEED, dealer)),
        replace(committee, judges=()),
        replace(committee, judges=(first, second, first)),
        replace(committee, judges=(first, second, twin)),
    ):
        with pytest.raises(PeerFault):
            check_committee(roster, unlawful)


def test_a_removal_changes_only_the_committees_that_it_touches() -> None:
    federation = Federation().populate(60)
    roster = federation.roster()
    seeds = [bytes([number]) for number in range(200)]
    before = [draw_committee(roster, seed) for seed in seeds]
    gone, couple = before[0].hosts[0], (before[1].hosts[0], before[1].dealers[1])
    signed = federation.sign(roster.listing, {gone: Removal.GONE}, separated=[couple])
    roster.amend(signed.certificate)
    for seed, committee in zip(seeds, before, strict=True):
        assert roster.allows((drawn := draw_committee(roster, seed)).members)
        assert (drawn == committee) == roster.allows(committee.members)


def test_work_follows_capacity_up_to_the_median_and_no_further() -> None:
    claims = [5] * 20 + [20] * 60 + [10**6] * 20
    machines = volunteers(list(range(len(claims))))
    roster = roster_of([replace(m, capacity=c) for m, c in zip(machines, claims, strict=True)])
    drawn = (draw_committee(roster, number.to_bytes(2)) for number in range(10_000))
    seats = Counter(roster[key].capacity for committee in drawn for key in committee.dealers)
    each = {claim: seats[claim] / claims.count(claim) for claim in seats}
    assert each[5] == pytest.approx(each[20] / 4, rel=0.15)
    assert each[10**6] == pytest.approx(each[20], rel=0.1)


def test_machines_that_were_tried_come_last() -> None:
    roster = roster_of(volunteers(list(range(8))))
    for number in range(50):
        first = draw_committee(roster, bytes([number]))
        second = draw_committee(roster, bytes([number, 1]), tried=first.members)
        if any(set(first.members).isdisjoint(pair) for pair in roster.pairs):
            assert set(first.members).isdisjoint(second.members)


@settings(deadline=None, max_examples=60)
@given(st.lists(st.tuples(st.integers(0, 9), st.booleans()), max_size=40), st.binary(max_size=32))
def test_any_population_gives_a_valid_listing_and_valid_committees(
    population: list[tuple[int, bool]], seed: bytes
) -> None:
    federation = Federation().populate(0)
    for operator, is_reachable in population:
        federation.add(Role.VOLUNTEER, operator_of(operator), address="x:1" * is_reachable)
    check_listing(federation.config, federation.listing())
    if has_committee(roster := federation.roster()):
        check_committee(roster, committee := draw_committee(roster, seed))
        assert len({roster[key].group for key in (*committee.members, *committee.judges)}) == 7


@pytest.mark.parametrize(("count", "operators"), [(8, 8), (200, 70)])
def test_a_committee_is_found_after_the_loss_of_any_quarter(count: int, operators: int) -> None:
    federation, chance = Federation().populate(count, operators), random.Random(1)
    listing = federation.listing()
    for _ in range(100):
        lost = {m.key: Removal.GONE for m in chance.sample(listing.machines[JUDGES:], count // 4)}
        roster = Roster(federation.config, federation.sign(listing, lost))
        assert lost.keys().isdisjoint(draw_committee(roster, chance.randbytes(32)).members)


def test_an_operator_with_a_quarter_of_the_machines_gets_a_twentieth_of_the_work() -> None:
    machines = volunteers([0] * 575 + [1 + at % 899 for at in range(1925)])
    for epoch in range(5):
        pairs, dealers = draw(RULES, machines, bytes([epoch]))
        hosts = [host for pair in pairs for host in pair]
        assert len(pairs) >= 240
        at_work = hosts[: 2 * RULES.max_pairs]
        assert not set(at_work) & set(dealers)
        for seats in (hosts, at_work, dealers):
            shares = Counter(machines[seat].operator for seat in seats)
            assert max(shares.values()) <= RULES.operator_share * len(seats)


def test_the_reserve_keeps_the_pairs_at_work_until_a_new_epoch_is_due() -> None:
    federation = Federation(max_pairs=30).populate(200)
    roster, chance = federation.roster(), random.Random(1)
    drawn = roster.pairs
    assert (len(roster.working_pairs()), len(roster.reserve_pairs())) == (30, 70)
    assert {host for pair in roster.reserve_pairs() for host in pair} <= set(roster.dealers)
    removals: dict[bytes, Removal] = {}
    while len(removals) < UPHEAVAL_SHARE * len(drawn):
        before = set(roster.working_pairs())
        removals[chance.choice(chance.choice(roster.working_pairs()))] = chance.choice([*Removal])
        roster.amend(federation.sign(roster.listing, removals).certificate)
        assert len(roster.working_pairs()) == 30
        assert len(set(roster.working_pairs()) - before) == 1
    assert set(roster.working_pairs()) < set(drawn)
    hosts = {draw_committee(roster, number.to_bytes(2)).hosts for number in range(1000)}
    assert hosts == set(roster.working_pairs())


def test_neither_a_region_nor_a_large_operator_is_kept_out_of_the_reserve() -> None:
    machines = [
        *volunteers([0] * 400 + list(range(1, 600)), "north"),
        *volunteers(list(range(600, 1600)), "south"),
    ]
    draws = (draw(RULES, machines, bytes([epoch]))[0] for epoch in range(5))
    hosts = [machines[at] for pairs in draws for pair in pairs[RULES.max_pairs :] for at in pair]
    assert 0.3 < sum(host.region == "north" for host in hosts) / len(hosts) < 0.5
    assert 0.03 < sum(host.operator == "o0" for host in hosts) / len(hosts) < 0.07


def test_everyone_in_a_small_network_hosts_and_with_a_new_partner() -> None:
    machines = volunteers(list(range(8)))
    former: set[frozenset[bytes]] = set()
    for epoch in range(100):
        pairs, _ = draw(RULES, machines, bytes([epoch]), former)
        couples = {frozenset((machines[a].key, machines[b].key)) for a, b in pairs}
        assert len(couples) == 4
        assert not couples & former
        former = couples


def test_pairs_keep_to_large_regions_and_colluders_cannot_meet_in_a_small_one() -> None:
    machines = [
        *volunteers([900, 901], "hideout"),
        *volunteers(list(range(100)), "north"),
        *volunteers(list(range(100, 160)), "south"),
    ]
    meetings = 0
    for epoch in range(50):
        pairs, _ = draw(RULES, machines, bytes([epoch]))
        meetings += (0, 1) in pairs or (1, 0) in pairs
        regions = [{machines[host].region for host in pair} for pair in pairs]
        assert all(each == {"south"} for each in regions if "south" in each)
    assert meetings <= 3


@pytest.mark.parametrize("region", ["main", "hideout"])
def test_a_group_that_invents_operators_gets_no_more_than_one_operator(region: str) -> None:
    honest = [replace(m, operator=f"g{at % 59}/{m.operator}") for at, m in numbered(900, "main")]
    puppets = [
        replace(m, operator=f"rogue/{m.operator}", region=region) for _, m in numbered(3000, "x")
    ]
    for epoch in range(3):
        pairs, dealers = draw(RULES, honest + puppets, bytes([epoch]))
        assert len(pairs) >= 235
        assert not any(min(pair) >= len(honest) for pair in pairs)
        for seats in ([host for pair in pairs for host in pair], dealers):
            assert sum(seat >= len(honest) for seat in seats) <= 0.055 * len(seats)


def numbered(operators: int, region: str) -> list[tuple[int, Machine]]:
    return list(enumerate(volunteers(list(range(operators)), region)))


@pytest.mark.parametrize("operators", [11, 12])
def test_a_roster_thinned_below_the_floor_has_no_committees(operators: int) -> None:
    roster = Federation(min_operators=12).populate(24, operators).roster()
    assert has_committee(roster) == (operators == 12)


def test_a_search_that_must_fail_tries_each_machine_only_once_or_twice_for_a_seat() -> None:
    """A client repeats it at every poll. With every lot tried anew, each took seconds."""
    federation = Federation().populate(6)
    listing = federation.listing()
    whole = Roster(federation.config, federation.sign(listing))
    kept = {*whole.pairs[0], whole.pairs[1][0]}
    gone = {m.key: Removal.GONE for m in whole.listed(Role.VOLUNTEER) if m.key not in kept}
    roster = Roster(federation.config, federation.sign(listing, gone))
    with mock.patch.object(roster, "allows", wraps=roster.allows) as checks:
        assert not has_committee(roster)
    assert checks.call_count < 100
