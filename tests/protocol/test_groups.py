"""Only groups count as strangers: a group can make up any number of operators and machines."""

import random
from collections.abc import Iterable
from itertools import permutations
from unittest import mock

import pytest
from hypothesis import event, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.errors import BadInput, PeerFault, Unavailable
from blindpair.base.signing import Signer
from blindpair.client.shortlist import Shortlist
from blindpair.protocol.assignment import (
    FEWEST_JUDGES,
    Committee,
    View,
    check_committee,
    draw_committee,
    has_committee,
    panel,
)
from blindpair.protocol.config import IDENTITY_SIDE, Config, Group, Replica, Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.enrolment import check_enrolment
from blindpair.protocol.roster import Listing, Machine, Removal, Roster
from blindpair.registry.attendance import Attendance
from blindpair.registry.outlook import Outlook
from blindpair.registry.votes import Vote
from tests.support.federation import LENDERS, Federation

WHO_SEE = {f"sees-{role.value}": role for role in Role if role in IDENTITY_SIDE}
COURTS = [f"court{at}" for at in range(13)]


def founded(judges: int, **rules: object) -> Federation:
    """Its judges are listed, and the identity side's servers are not."""
    federation = Federation([""] * 3, **rules)
    roles: dict[str, tuple[Role, ...]] = {name: (role,) for name, role in WHO_SEE.items()}
    roles |= {name: (Role.JUDGE,) if at < judges else () for at, name in enumerate(COURTS)}
    federation.groups |= {name: Signer.generate() for name in roles}
    kept = (group for group in federation.config.groups if group.name not in roles)
    added = (Group(name, federation.groups[name].public, roles[name]) for name in roles)
    federation.config = replace(federation.config, groups=(*kept, *added))
    for name in COURTS[:judges]:
        federation.add(Role.JUDGE, name)
    return federation


def lend(federation: Federation, groups: Iterable[str], count: int, **entry: str) -> list[Machine]:
    """Each machine has a made-up name of its own."""
    return [
        federation.add(Role.VOLUNTEER, f"{group}/v{len(federation.machines)}", None, **entry)
        for group in groups
        for _ in range(count)
    ]


def is_admitted(federation: Federation, machine: Machine) -> bool:
    try:
        check_enrolment(federation.config, federation.enrolment(machine))
    except PeerFault:
        return False
    return True


def assert_sound(roster: Roster, committee: Committee) -> None:
    check_committee(roster, committee)
    groups = {roster[key].group for key in committee.members}
    judges = [roster[key].group for view in View for key in panel(roster, committee, view)]
    assert len(groups) == 4
    assert groups.isdisjoint(WHO_SEE)
    assert groups.isdisjoint(judges)
    assert len(set(judges)) == len(judges) >= FEWEST_JUDGES
    assert roster.allows(committee.members)
    assert roster.topology.can_feed(committee.members, roster)


def could_have_committee(roster: Roster) -> bool:
    """By trying everything."""
    judges = {judge.group for judge in roster.listed(Role.JUDGE)}
    dealers = list(filter(roster.is_serving, roster.dealers))
    for pair in roster.working_pairs():
        for members in ((*pair, *two) for two in permutations(dealers, 2)):
            groups = {roster[key].group for key in members}
            is_apart = len(groups) == 4 and len(judges - groups) >= FEWEST_JUDGES
            if is_apart and roster.allows(members) and roster.topology.can_feed(members, roster):
                return True
    return False


def drawn_promptly(roster: Roster, seed: bytes) -> Committee | None:
    """The work is counted, since a client repeats the search at every poll."""
    with mock.patch.object(roster, "allows", wraps=roster.allows) as checks:
        try:
            return draw_committee(roster, seed)
        except Unavailable:
            return None
        finally:
            assert checks.call_count <= 40 * (len(roster.listing.machines) + len(roster.separated))


@settings(deadline=None, max_examples=300, derandomize=True)
@given(st.integers(0, 2**64))
def test_every_committee_is_of_four_groups_or_there_is_promptly_none(seed: int) -> None:
    chance = random.Random(seed)
    federation = founded(
        judges=chance.choice([5, 6, 6, 7, 9, 10, 10, 13]),
        min_groups=chance.choice([4, 4, 4, 7]),
        max_pairs=chance.choice([4, 250]),
    )
    groups = chance.sample([*LENDERS[:12], *COURTS[:8], *WHO_SEE], chance.randint(3, 14))
    lost_share = chance.choice([0, 0.1, 0.5])
    for group in groups:
        behind_routers, region = chance.choice([0, 0, 0.5, 1]), chance.choice(["main", group])
        for _ in range(chance.choice([1, 1, 2, 5, 30])):
            address = "" if chance.random() < behind_routers else "x:1"
            operator = f"{group}/v{chance.randrange(30)}"
            signer = Signer(chance.randbytes(32))
            federation.add(Role.VOLUNTEER, operator, signer, address=address, region=region)
    if not WHO_SEE.keys().isdisjoint(groups):  # Even if most registries listed them.
        with pytest.raises(PeerFault, match="both sides"):
            federation.roster()
    federation.machines = [each for each in federation.machines if is_admitted(federation, each)]
    keys = [machine.key for machine in federation.machines]
    lost = {key: chance.choice([*Removal]) for key in keys if chance.random() < lost_share}
    couples = [(key, chance.choice(keys)) for key in keys if chance.random() < lost_share]
    signed = federation.sign(federation.listing(), dict(lost), separated=couples)
    roster = Roster(federation.config, signed)

    drawn = [drawn_promptly(roster, chance.randbytes(32)) for _ in range(5)]
    event(f"has a committee: {any(drawn)}")
    assert all(drawn) == any(drawn) == (not roster.is_thin and could_have_committee(roster))
    for committee in filter(None, drawn):
        assert_sound(roster, committee)


@pytest.mark.parametrize("fourth", ["absent", "gone", "separated", "a judge's"])
def test_three_large_groups_are_promptly_found_to_have_no_committee(fourth: str) -> None:
    federation = founded(9)
    others = lend(federation, LENDERS[:3], 40, address="x:1")
    last = lend(federation, COURTS[:1] if fourth == "a judge's" else LENDERS[3:4], 1)[0].key
    if fourth == "absent":
        federation.machines.pop()
    removals = {last: Removal.GONE} if fourth == "gone" else {}
    couples = [(each.key, last) for each in others if fourth == "separated"]
    signed = federation.sign(federation.listing(), removals, separated=couples)
    assert drawn_promptly(Roster(federation.config, signed), b"") is None


def test_a_committee_with_two_machines_of_a_group_is_refused_in_any_seats() -> None:
    federation = founded(10)
    lend(federation, COURTS[:4], 5, address="x:1")
    roster = federation.roster()
    committee = draw_committee(roster, b"")
    check_committee(roster, committee)
    for kin in committee.members[:3]:
        group = roster[kin].group
        alias = next(key for key in roster.dealers if key != kin and roster[key].group == group)
        with pytest.raises(PeerFault, match="related"):
            check_committee(roster, replace(committee, dealers=(committee.dealers[0], alias)))
        own_judge = roster.judges_by_group[group].key
        with pytest.raises(PeerFault, match="related"):
            check_committee(roster, replace(committee, judges=(own_judge, *committee.judges[1:])))


@pytest.mark.parametrize("epoch", range(1, 21))
def test_judges_groups_cannot_spoil_the_draw_of_the_smallest_federation(epoch: int) -> None:
    federation = founded(6)
    lend(federation, [*COURTS[:6], *LENDERS[:4]], 1, address="x:1")
    assert has_committee(federation.roster(epoch))


def test_hosts_deal_if_the_other_machines_are_of_too_few_groups() -> None:
    federation = founded(6)
    lend(federation, LENDERS[:4], 1, address="x:1")
    lend(federation, LENDERS[:2], 20)
    for epoch in range(1, 21):
        roster = federation.roster(epoch)
        drawn = (draw_committee(roster, bytes([number])) for number in range(40))
        assert {committee.hosts for committee in drawn} == set(roster.pairs)


@pytest.mark.parametrize(("hosting", "dealing"), [(2, 2), (2, 18), (9, 11), (10, 9), (10, 10)])
def test_two_groups_that_flood_the_others_away_get_no_questions(hosting: int, dealing: int) -> None:
    """They satisfy `min_operators` with made-up names."""
    federation = founded(6, min_operators=20, min_groups=20)
    lend(federation, LENDERS[:2], 100, address="x:1")
    lend(federation, LENDERS[2:hosting], 2, address="x:1")
    lend(federation, LENDERS[hosting : hosting + dealing], 2)
    assert has_committee(federation.roster()) == ((hosting, dealing) == (10, 10))


def test_two_groups_cannot_make_up_a_region_in_which_to_meet() -> None:
    federation = founded(6, min_groups=20)
    lend(federation, LENDERS[2:], 10, address="x:1")
    ours = {each.key for each in lend(federation, LENDERS[:2], 20, address="x:1", region="den")}
    assert sum(ours.issuperset(pair) for pair in federation.roster().pairs) < 10


@pytest.mark.parametrize("group", WHO_SEE)
def test_a_group_that_sees_who_asks_has_no_volunteer_registry_or_replica(group: str) -> None:
    federation = founded(6)
    config, [volunteer] = federation.config, lend(federation, [group], 1)
    assert not is_admitted(federation, volunteer)
    with pytest.raises(PeerFault, match="both sides"):
        federation.roster()
    for operator in (group, f"{group}/alias"):
        with pytest.raises(BadInput, match="both sides"):
            replace(config, registries=(replace(config.registries[0], operator=operator),))
        with pytest.raises(BadInput, match="both sides"):
            replace(config, replicas=(Replica(operator, "", "", ("", "")),))


def test_one_group_cannot_run_two_registries_under_two_names() -> None:
    config = Federation().config
    twins = (replace(each, operator=f"gate/r{at}") for at, each in enumerate(config.registries))
    with pytest.raises(BadInput, match="repeats"):
        Config("x", tuple(twins), config.groups, config.rules)


def test_a_cover_node_is_a_client_and_cannot_enrol() -> None:
    federation = founded(6)
    assert not is_admitted(federation, federation.add(Role.COVER, "sees-cover"))


def listed_after_silence(federation: Federation, dead: int, *, has_restarted: bool) -> Listing:
    """What one registry would list, 100 s after the first `dead` machines fell silent."""
    attendance = Attendance(Directory(federation.config), 0)
    enrolments = tuple(map(federation.enrolment, federation.machines))
    if has_restarted:
        attendance.recall_judges(Vote(enrolments, (), ()))
    joining = enrolments[dead:] if has_restarted else enrolments
    presences = {each: attendance.join(each.machine.key, each) for each in joining}
    for now_s in range(100):
        for enrolment in enrolments[dead:]:
            presences[enrolment].reachable = True
            attendance.hear(presences[enrolment], draining=False)
        attendance.tick(now_s)
    federation.machines = [each.machine for each in Outlook(attendance).vote(0).enrolments]
    return federation.listing()


@pytest.mark.parametrize("has_restarted", [False, True])
def test_a_dead_judge_does_not_stop_a_federation_of_ten_that_lend(has_restarted: bool) -> None:
    federation = founded(10)
    lend(federation, COURTS[6:10], 1, address="x:1")
    listing = listed_after_silence(federation, 1, has_restarted=has_restarted)
    assert has_committee(Roster(federation.config, federation.sign(listing)))


@pytest.mark.parametrize(("judges", "lender"), [(10, LENDERS[0]), (9, COURTS[8]), (11, COURTS[8])])
def test_a_dead_judge_that_is_not_needed_is_left_out(judges: int, lender: str) -> None:
    federation = founded(judges)
    dead = federation.machines[0]
    lend(federation, [lender], 1, address="x:1")
    assert dead not in listed_after_silence(federation, 1, has_restarted=False).machines


def test_a_newcomer_who_could_complete_a_committee_need_not_wait_for_the_epoch() -> None:
    federation = founded(6)
    lend(federation, LENDERS[:3], 4)
    directory = Directory(federation.config)
    directory.add_roster(federation.sign(listing := federation.listing()))
    attendance = Attendance(directory, 0)
    for now_s in range(100):
        attendance.tick(now_s)
    assert not Outlook(attendance).wants_new_epoch(listing.starts_at_s + 5)
    [newcomer] = lend(federation, LENDERS[3:4], 1)
    attendance.join(newcomer.key, federation.enrolment(newcomer))
    assert Outlook(attendance).wants_new_epoch(listing.starts_at_s + 5)


def test_two_groups_that_flood_the_draw_are_paired_no_more_often_than_their_caps_imply() -> None:
    """Their caps fill early in the shuffle, so its order must not decide who meets whom."""
    federation = founded(6)
    lend(federation, LENDERS[2:], 10, address="x:1")
    ours = {each.key for each in lend(federation, LENDERS[:2], 1000, address="x:1")}
    pairs = [pair for epoch in range(1, 11) for pair in federation.roster(epoch).pairs]
    share = sum(map(ours.issuperset, pairs)) / len(pairs)
    assert share < 0.02, f"they hold both seats of {share:.1%} of the pairs, and chance gives 0.5%"


def test_four_groups_do_not_become_every_dealer_by_being_the_only_ones_that_do_not_host() -> None:
    federation = founded(6)
    lend(federation, LENDERS[4:24], 6, address="x:1")
    ours = {each.key for each in lend(federation, LENDERS[:4], 100)}
    dealers = federation.roster().dealers
    assert len(ours.intersection(dealers)) <= 4 * 2 / 24 * len(dealers)


def test_an_earlier_epoch_gives_no_committee_from_the_survivors_of_a_flood() -> None:
    federation = founded(6, min_groups=8)
    lend(federation, LENDERS[:4], 20, address="x:1")
    survivors = list(federation.machines)
    lend(federation, LENDERS[4:8], 1, address="x:1")
    shortlist = Shortlist(federation.roster(), bytes(32))
    shortlist.follow(federation.roster(2))
    assert shortlist.choose(0, 0)
    shortlist = Shortlist(federation.roster(), bytes(32))
    federation.machines = survivors
    shortlist.follow(federation.roster(2))
    assert not shortlist.choose(0, 0)
