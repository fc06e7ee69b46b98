"""What hosts' complaints can do to a cheater, and what colluders' cannot do to anyone else."""

import itertools
from random import Random

import pytest
from msgspec.structs import replace

from blindpair.base.errors import PeerFault
from blindpair.protocol.assignment import Committee
from blindpair.protocol.notices import Forfeit, Ground
from blindpair.protocol.standing import DEALERS_PER_HOST, GROUPS_TO_BENCH, HOST_PRICE, Standing
from tests.support.amending import amended, roster_under
from tests.support.known_bugs import known_bug
from tests.support.quarrels import Town

HOUR_S = 3900  # twelve epochs, after the one in which the committee was drawn


def against(accused: int, *accusers: int) -> list[tuple[int, int]]:
    return [(accuser, accused) for accuser in accusers]


def may_work(town: Town, *members: int) -> bool:
    a, b, c, d = (town.keys[number] for number in members)
    return town.directory.may_work(Committee((a, b), (c, d), ()), town.directory.newest.epoch)


def test_a_complaint_needs_its_makers_signature_and_lapses() -> None:
    town = Town()
    complaint, other = (town.complaint(by, 2) for by in (1, 3))
    with pytest.raises(PeerFault):
        town.hear(replace(complaint, signature=other.signature))
    assert town.hear(complaint)
    assert not town.turn(HOUR_S).directory.log.words


@pytest.mark.parametrize(
    ("members", "ground"),
    [
        ((0, 0), Ground.BREACH),
        ((0, 40), Ground.BREACH),  # of its own group, which it would cost two seats
        ((42, 1), Ground.BREACH),  # by one that has no partner
        ((0, 2), Ground.CONFLICT),
        ((0, 2), Ground.SILENT_PARTNER),
        ((0, 1), Ground.FAILED_CHECK),  # without dealers
        ((0, 2, 4, 6), Ground.FAILED_CHECK),
        ((0, 1, 4, 4), Ground.FAILED_CHECK),
        ((0, 1, 4, 41), Ground.FAILED_CHECK),
    ],
)
def test_a_complaint_names_only_machines_that_could_have_met(
    members: tuple[int, ...], ground: Ground
) -> None:
    town = Town(43)
    with pytest.raises(PeerFault):
        town.hear(town.complaint(*members, ground=ground))


@pytest.mark.parametrize("ground", [Ground.BREACH, Ground.SILENT_PARTNER])
def test_a_couple_is_separated_in_every_seat_and_after_a_stall_only_for_the_epoch(
    ground: Ground,
) -> None:
    town, is_stall = Town().accuse((0, 1), ground=ground), ground is Ground.SILENT_PARTNER
    assert not any(may_work(town, *seats) for seats in itertools.permutations(range(4)))
    assert may_work(town, 2, 3, 0, 4) == is_stall
    assert may_work(town.turn(300), 0, 1, 2, 3) == is_stall


def test_a_stall_lasts_for_as_long_as_its_draw() -> None:
    """Otherwise each renewal of the listing would let a host part from two more dealers."""
    town = Town().accuse((0, 2), (0, 3), ground=Ground.SILENT_DEALER)
    renewal = replace(town.directory.newest.listing, epoch=2)
    town.directory.add_roster(town.federation.sign(renewal))
    town.accuse((0, 4), ground=Ground.SILENT_DEALER)
    assert [may_work(town, 0, 1, dealer, 5) for dealer in (2, 3, 4)] == [False, False, True]


def test_a_host_that_has_lost_its_seat_gets_no_work_in_which_it_would_have_no_voice() -> None:
    directory = (town := Town()).directory
    first, pairs = directory.newest.listing, directory.newest.pairs
    committee = Committee(pairs[0], pairs[1], ())
    for epoch in (2, 3):
        listing = replace(first, epoch=epoch, randomness=epoch.to_bytes(32))
        unseated = replace(listing, pairs=first.pairs[1:], dealers=first.dealers[1:])
        directory.add_roster(town.federation.sign(unseated))
        assert not directory.may_work(committee, 1)
        assert town.reader().add_notice(town.complaint(0, 1, epoch=1), 0) == (epoch == 2)


def test_six_hosts_rest_a_dealer() -> None:
    town = Town().accuse(*against(1, 2, 3, 4, 5, 6), ground=Ground.SILENT_DEALER)
    assert town.out() == set()
    assert town.accuse((7, 1), ground=Ground.SILENT_DEALER).out() == {1}
    assert town.turn(300).out() == set()


def test_a_dealer_cannot_void_a_quarrel_by_sitting_out_the_epoch() -> None:
    town = Town().accuse(*against(1, *range(2, 8)), ground=Ground.SILENT_DEALER)
    assert town.accuse((8, 1)).turn(300).out() == {1, 8}


def test_one_group_counts_once() -> None:
    hosts = (*range(2, 6), 42, 82)
    assert Town(84).accuse(*against(1, *hosts), ground=Ground.SILENT_DEALER).out() == set()


def test_one_volunteer_cannot_suspend_a_dealer_by_changing_its_key() -> None:
    town = Town(41)
    for epoch in range(1, 8):
        host = town.add("lender5/mallory")
        town.turn(300 * epoch)
        assert town.hear(town.complaint(host, 1, ground=Ground.SILENT_DEALER))
        assert town.out() == set()
        town.leave(host)


def test_a_starved_host_that_blames_everyone_rests_nobody() -> None:
    town = Town().accuse(*((1, n) for n in range(2, 20)), ground=Ground.SILENT_DEALER)
    assert town.out() == set()


def test_a_hosts_stalls_part_it_from_only_two_dealers_an_epoch() -> None:
    town = Town().accuse(*((1, n) for n in range(2, 20)), ground=Ground.SILENT_DEALER)
    assert len(town.directory.standing.parted) == len(town.directory.log.words) == DEALERS_PER_HOST


def test_stalls_do_not_use_up_a_hosts_voice_against_cheaters() -> None:
    town = Town().accuse(*((1, n) for n in range(2, 39)), ground=Ground.SILENT_DEALER)
    assert town.accuse((1, 39)).out() == {1, 39}


def test_stalls_suspend_nobody_and_are_not_held_against_a_group() -> None:
    town = Town()
    for epoch in range(1, 4):
        town.turn(300 * epoch).accuse((0, 1), (1, 0), ground=Ground.SILENT_PARTNER)
        assert town.directory.standing.parted == {frozenset(town.keys[:2])}
        assert (town.out(), +town.directory.standing.spent) == (set(), {})


def test_a_cheater_stays_suspended_when_its_victim_leaves() -> None:
    town = Town().accuse((4, 1))
    town.leave(4)
    for after_s in range(300, HOUR_S, 300):
        assert town.turn(after_s).out() == {1, 4}
        assert not town.directory.is_serving(town.keys[1])


def test_a_verdict_on_its_accuser_frees_a_machine_only_until_the_next_complaint() -> None:
    town = Town().accuse((4, 1))
    assert not town.hear(second := town.complaint(6, 1))
    assert town.evict(4).out() == set()
    assert town.hear(second)
    assert town.out() == {1, 6}


@pytest.mark.parametrize(("colluders", "most"), [(3, 0), (5, 0), (6, 2), (12, 4)])
def test_colluders_who_seat_any_dealer_that_they_like_rest_few_or_none(
    colluders: int, most: int
) -> None:
    """So many at no cost, and one more for each of their own that they give up."""
    assert most <= colluders * DEALERS_PER_HOST // GROUPS_TO_BENCH
    ring = range(1, 1 + colluders)
    for victims in (1, 2, 4, 5, 20):
        couples = list(itertools.product(ring, range(20, 20 + victims)))
        for order in (couples, Random(victims).sample(couples, len(couples))):
            town = Town().accuse(*order, ground=Ground.SILENT_DEALER)
            assert len(town.out()) <= most
            out = town.accuse(*order).out()
            assert len(out.difference(ring)) <= most + len(out.intersection(ring))
            out = town.turn(300).out()
            assert len(out.difference(ring)) == len(out.intersection(ring)) > 0


def test_a_dealer_that_provokes_fifty_hosts_takes_one_with_it() -> None:
    hosts = [number for number in range(2, 53) if number != 41]
    town = Town(60).accuse(*against(1, *hosts))
    assert (town.out(), len(town.directory.log.words)) == ({1, 2}, 1)


def test_a_host_that_accuses_fifty_dealers_takes_one_with_it() -> None:
    town = Town(60).accuse(*((1, n) for n in range(2, 53) if n != 41))
    assert (town.out(), len(town.directory.log.words)) == ({1, 2}, 1)


def test_a_quarrel_lasts_an_hour_of_listings_and_a_void_one_never_counts() -> None:
    town = Town().accuse((1, 2), (1, 3))
    town.directory.forget(2**31)  # No machine's own clock ends it.
    assert town.out() == town.turn(HOUR_S - 1).out() == {1, 2}
    assert town.turn(HOUR_S).out() == town.turn(HOUR_S + 1).out() == set()
    assert not +town.directory.standing.spent


def test_a_cap_that_falls_frees_no_cheater() -> None:
    """Its victim is the second of a group, which the lower cap leaves only one seat."""
    town = Town(80, cap=2).accuse((0, 2), (40, 4))
    town.cap = 1
    assert town.turn(300).out() >= {2, 4}


@known_bug("D9", "the liar is back")
def test_a_liar_does_not_return_with_its_group_after_a_late_denial() -> None:
    """0 and 1 collude, and 40 is of the group of 0. The victim's three minutes pass first."""
    town = Town(80, cap=HOST_PRICE)
    staged = town.fail_check(1, 0, 2, 3)
    town.accuse((10, 40)).turn(300).deny(0, staged)
    assert 40 in town.out(), "the liar is back"


def test_an_amendment_frees_nobody() -> None:
    town = Town().accuse((1, 2))
    federation, listing = town.federation, town.directory.newest.listing
    config, chain = amended(federation.config, federation.groups.values())
    town.directory.add_roster(roster_under(config, chain, listing, federation.registries))
    assert town.directory.newest.epoch > 2**20
    assert town.out() == {1, 2}


def test_a_complaint_that_is_backdated_suspends_its_maker_for_as_long() -> None:
    town = Town().turn(300).turn(600)
    assert town.hear(town.complaint(1, 2, epoch=1))
    assert town.turn(HOUR_S - 1).out() == {1, 2}
    assert town.turn(HOUR_S).out() == set()


def test_a_quarrel_that_is_told_again_after_its_hour_rests_nobody() -> None:
    town = Town()
    assert town.hear(complaint := town.complaint(1, 2))
    old = town.directory.newest.signed
    town.turn(HOUR_S).directory.add_roster(old)
    assert not town.hear(complaint)


def test_a_key_that_gave_up_its_seat_has_no_voice() -> None:
    """Otherwise one seat could rest a machine for each key that has held it."""
    town = Town()
    town.leave(39)
    assert not town.turn(300).turn(600).hear(town.complaint(39, 1, epoch=1))
    assert town.hear(town.complaint(1, 39, epoch=1)), "a cheater must not escape by leaving"


def test_a_conflict_without_a_verdict_suspends_its_committee_until_one_comes() -> None:
    town = Town()
    complaint = town.fail_check(0, 1, 2, 3)
    town.fail_check(1, 0, 4, 5)
    assert not town.hear(complaint)
    assert town.out() == town.turn(HOUR_S - 300).out() == {0, 1, 2, 3}
    assert town.evict(1).out() == set()


def test_a_convict_that_signed_two_lies_takes_no_partner_with_it() -> None:
    town = Town()
    town.fail_check(0, 1, 2, 3)
    assert not town.evict(1).hear(town.complaint(0, 1, 4, 5))
    assert town.accuse((1, 6), (7, 1)).out() == set()


def test_a_convicts_partner_keeps_its_say_against_the_next_liar() -> None:
    town = Town()
    town.fail_check(0, 1, 2, 3)
    assert town.evict(1).accuse((0, 7)).out() == {0, 7}


@pytest.mark.parametrize("is_evicted", [False, True])
def test_a_dealer_that_is_out_lends_no_accomplice_a_failed_check(is_evicted: bool) -> None:
    """Otherwise each accomplice's one seat would cost two honest groups three each."""
    town = Town().evict(2) if is_evicted else Town().accuse((9, 2))
    town.fail_check(10, 11, 2, 12)  # A convict's own seat pays for this one.
    before = town.out()
    town.fail_check(0, 1, 2, 3)
    assert town.out() == before


def test_a_complaint_that_waits_for_a_verdict_counts_once_that_has_come() -> None:
    town = Town()
    town.fail_check(0, 1, 2, 3)
    second = town.fail_check(4, 5, 2, 6)
    assert town.evict(1).hear(second)
    assert town.out() == {4, 5, 2, 6}


def test_two_dealers_that_are_out_take_no_more_hosts_with_them() -> None:
    town = Town()
    town.fail_check(0, 1, 2, 3)
    town.fail_check(4, 5, 2, 3)
    assert town.out() == {0, 1, 2, 3}


def test_only_the_accused_hosts_denial_of_that_very_check_frees_the_dealers() -> None:
    town = Town()
    complaint = town.fail_check(0, 1, 2, 3)
    assert sorted(town.directory.standing.spent.values()) == [1, 1, HOST_PRICE, HOST_PRICE]
    assert not any(town.deny(by, complaint) for by in (0, 2, 4))
    assert not town.deny(1, town.complaint(0, 1, 2, 3))
    assert town.out() == {0, 1, 2, 3}
    assert town.deny(1, complaint)
    assert town.out() == {0, 1}
    assert list(town.directory.standing.spent.values()) == [1, 1]


@pytest.mark.parametrize("evicted", [0, 3])
def test_a_group_that_makes_up_machines_loses_them_all_once_its_seats_are_spent(
    evicted: int,
) -> None:
    town = Town(cap=4)  # forty groups of one, of which one has made up a dozen more
    operators = (f"{group}/m{number}" for number in range(12) for group in ("gate", "lender39"))
    made_up = list(map(town.add, operators))[::2]  # Each has a partner.
    town.turn(300)
    for number in made_up[:evicted]:
        assert town.evict(number).hear(Forfeit(2, town.keys[number]))
    out = town.accuse(*zip(made_up[evicted:], range(1, 13), strict=False)).out()
    assert out == {*range(1, 5 - evicted), 0, *made_up[evicted:]}


def test_only_a_convict_forfeits_a_seat_and_only_one_and_only_for_an_hour() -> None:
    town = Town().turn(300)
    first, second = (Forfeit(epoch, town.keys[1]) for epoch in (1, 2))
    assert not town.hear(first)
    assert town.evict(1).hear(first)
    assert not town.hear(second)
    assert town.directory.standing.spent == {town.volunteers[1].group: 1}
    assert not +town.turn(HOUR_S).directory.standing.spent
    assert not town.directory.is_serving(town.keys[1])


def test_only_a_host_that_rests_for_its_own_quarrel_may_have_a_view_opened() -> None:
    town = Town()
    town.fail_check(0, 1, 2, 3)
    town.evict(5).hear(Forfeit(1, town.keys[5]))
    standing: Standing = town.directory.standing
    assert [at for at, key in enumerate(town.keys) if standing.quarrel_of(key)] == [0, 1]


@pytest.mark.parametrize("is_backdated", [True, False])
def test_colluders_that_add_false_withholdings_to_a_true_one_pay_for_it(is_backdated: bool) -> None:
    """1 froze once, beside 0. The colluders, 2 and 4, say so too, and then call it deliberate."""
    town = Town()
    true = town.complaint(0, 1, ground=Ground.SILENT_PARTNER)
    false = [town.complaint(by, 1, ground=Ground.SILENT_DEALER) for by in (2, 4)]
    for complaint in (true, *false) if is_backdated else (*false, true):
        assert town.hear(complaint)
        assert not town.out()
    assert town.accuse((2, 1), (4, 1)).out() == {1, 2}
