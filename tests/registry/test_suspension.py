"""What hosts' complaints can do to a cheater, and what colluders' cannot do to anyone else."""

import itertools
import os
from random import Random

import pytest
from msgspec.structs import replace

from blindpair.base.errors import PeerFault
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.notices import Accusation, Complaint, Verdict, attest, convict
from blindpair.protocol.roster import Roster
from blindpair.registry.attendance import Attendance
from blindpair.registry.stalls import DEALERS_PER_ACCUSER, separated, stallers
from blindpair.registry.suspension import VERDICT_DUE_S, Cause, Suspensions
from blindpair.registry.votes import Vote, _spent
from tests.support.federation import JUDGES, LENDERS, Federation
from tests.support.known_bugs import known_bug


class Town:
    """Volunteers by number. Each has an operator to itself, but for the last two, who share 0's."""

    def __init__(self, size: int = 40, registries: int = 3) -> None:
        self.federation = Federation([""] * registries).populate(size + 2, size)
        self.federation.machines[-1] = replace(self.federation.machines[-1], operator="gate/v0")
        self.volunteers = self.federation.machines[JUDGES:]
        self.keys = [machine.key for machine in self.volunteers]
        self.directory = Directory(self.federation.config)
        self.directory.add_roster(self.federation.roster().signed)
        self.suspensions = Suspensions(self.directory)
        self._at_s = 0

    def complaint(
        self,
        by: int,
        of: int,
        *,
        is_partner: bool,
        is_deliberate: bool = False,
        is_withheld: bool = False,
        gap_s: int = 5,
    ) -> Complaint:
        self._at_s += gap_s
        accuser, accused = self.keys[by], self.keys[of]
        accusation = Accusation(
            1, self._at_s, accuser, accused, is_partner, is_deliberate, is_withheld
        )
        enrolment = self.federation.enrolment(self.volunteers[by])
        return Complaint(
            accusation, attest(self.federation.signers[accuser], enrolment, accusation)
        )

    def hear(self, *couples: tuple[int, int], is_partner: bool, **more: int) -> "Town":
        for by, of in couples:
            complaint = self.complaint(by, of, is_partner=is_partner, **more)  # type: ignore[arg-type]
            assert self.directory.add_notice(complaint, self._at_s)
        return self

    def stallers(self, dead: int = -1) -> set[int]:
        found = stallers(self.directory, lambda key: self.keys.index(key) != dead)
        return set(map(self.keys.index, found))

    def evict(self, number: int, manifest: bytes = bytes(32)) -> None:
        conviction = convict(self.directory.newest, self.keys[number], bytes(32), (), manifest)
        federation = self.federation
        first, second = (
            attest(federation.signers[judge.key], federation.enrolment(judge), conviction)
            for judge in federation.machines[:2]
        )
        assert self.directory.add_notice(Verdict(conviction, (first, second)), 0)

    def accuse(self, *couples: tuple[int, int]) -> "Town":
        return self.hear(*couples, is_partner=False, is_deliberate=True)

    def out(self, now_s: float = 0) -> set[int]:
        """All whom a registry holds out at that time, short of eviction."""
        self.suspensions.tick(now_s, self.volunteers)
        held = (m for m in self.volunteers if self.suspensions.holds(m))
        return {self.keys.index(m.key) for m in held if m.key not in self.directory.verdicts}

    def conflict(self, *members: int) -> bytes:
        """Returns its manifest."""
        manifest = os.urandom(32)
        self.suspensions.note_conflict([self.volunteers[number] for number in members], manifest)
        return manifest

    def roster(self, epoch: int = 1) -> Roster:
        """The first epoch's pairs, with the separations that a registry would sign."""
        listing = replace(self.directory.rosters[1].listing, epoch=epoch)
        couples = [(min(each), max(each)) for each in separated(self.directory, epoch)]
        return Roster(self.federation.config, self.federation.sign(listing, separated=couples))

    def pair(self, number: int = 0) -> tuple[int, int]:
        a, b = self.directory.newest.pairs[number]
        return self.keys.index(a), self.keys.index(b)


def against(accused: int, *accusers: int) -> list[tuple[int, int]]:
    return [(accuser, accused) for accuser in accusers]


def test_a_complaint_needs_its_makers_signature_and_lapses() -> None:
    town = Town()
    complaint, other = (town.complaint(by, 2, is_partner=True) for by in (1, 3))
    with pytest.raises(PeerFault):
        town.directory.add_notice(replace(complaint, accuser=other.accuser), 0)
    assert town.directory.add_notice(complaint, 0)
    town.directory.forget(town.federation.config.rules.suspension_s + 5)
    assert not town.directory.complaints


@pytest.mark.parametrize("is_deliberate", [True, False])
def test_a_couple_is_separated_in_every_seat_and_after_a_stall_only_for_the_epoch(
    is_deliberate: bool,
) -> None:
    town = Town()
    town.hear(town.pair(), is_partner=True, is_deliberate=is_deliberate)
    (a, b), (c, d), *_ = town.directory.newest.pairs
    assert (a, b) not in town.roster().working_pairs()
    assert not town.roster().allows((c, d, a, b))
    assert town.roster().allows((a, c, d))
    assert town.roster(epoch=2).allows((a, b)) != is_deliberate


def test_three_partners_rest_a_host_though_it_accuses_them_back() -> None:
    town = Town().hear(*against(1, 2, 3), (1, 2), (1, 3), is_partner=True)
    assert town.stallers() == set()
    assert town.hear((4, 1), (1, 4), is_partner=True).stallers() == {1}


def test_six_hosts_rest_a_dealer() -> None:
    town = Town().hear(*against(1, 2, 3, 4, 5, 6), is_partner=False)
    assert town.stallers() == set()
    assert town.hear((7, 1), is_partner=False).stallers() == {1}


def test_one_operator_counts_once() -> None:
    assert Town().hear(*against(1, 0, 40, 41), is_partner=True).stallers() == set()


def test_a_starved_host_that_blames_everyone_rests_nobody() -> None:
    assert Town().hear(*((1, n) for n in range(2, 20)), is_partner=False).stallers() == set()


def test_a_hosts_stalls_part_it_from_only_two_dealers_an_epoch() -> None:
    town = Town().hear(*((1, n) for n in range(2, 20)), is_partner=False)
    assert len(separated(town.directory, 1)) == DEALERS_PER_ACCUSER


def test_stalls_do_not_use_up_a_hosts_voice_against_cheaters() -> None:
    town = Town(70).hear(*((1, n) for n in range(2, 66)), is_partner=False)
    assert town.accuse((1, 66)).out() == {1, 66}


def test_one_freeze_rests_nobody_and_a_death_is_held_against_no_partner() -> None:
    assert Town().hear(*against(1, 2, 3, 4), is_partner=True, gap_s=1).stallers() == set()
    stalled = Town().hear(*against(1, 2, 3, 4), is_partner=True, is_deliberate=False)
    assert stalled.stallers() == {1}
    assert stalled.stallers(dead=4) == set()


def test_a_cheater_stays_suspended_when_its_victim_leaves_or_is_evicted() -> None:
    town = Town().accuse((4, 1))
    assert town.out() == {1, 4}
    town.evict(4)
    town.suspensions.tick(1, town.volunteers)
    assert town.out(2) == {1}


@pytest.mark.parametrize(("colluders", "most"), [(3, 0), (5, 0), (6, 2), (12, 4)])
def test_colluders_who_seat_any_dealer_that_they_like_rest_few_or_none(
    colluders: int, most: int
) -> None:
    assert most <= colluders * DEALERS_PER_ACCUSER // 6
    ring = range(1, 1 + colluders)
    for victims in (1, 2, 4, 5, 20):
        couples = list(itertools.product(ring, range(20, 20 + victims)))
        for order in (couples, Random(victims).sample(couples, len(couples))):
            town = Town().hear(*order, is_partner=False)
            assert len(town.stallers().difference(ring)) <= most


def test_a_dealer_that_provokes_fifty_hosts_takes_one_with_it() -> None:
    assert Town(60).accuse(*against(1, *range(2, 52))).out() == {1, 2}


def test_a_host_that_accuses_fifty_dealers_takes_one_with_it() -> None:
    assert Town(60).accuse(*((1, n) for n in range(2, 52))).out() == {1, 2}


def test_a_quarrel_lasts_an_hour_of_our_own_clock_and_a_void_one_never_counts() -> None:
    town = Town().accuse((1, 2), (1, 3))
    assert town.out() == town.out(3599) == {1, 2}
    assert town.out(3600) == town.out(3601) == set()


def test_a_complaint_that_is_backdated_suspends_its_maker_for_as_long() -> None:
    town = Town().accuse((1, 2))
    assert town.out() == {1, 2}
    town.directory.forget(4000)
    assert town.out(3599) == {1, 2}


@pytest.mark.parametrize("is_repeated", [False, True])
def test_a_conflict_without_a_verdict_suspends_its_committee_until_one_comes(
    is_repeated: bool,
) -> None:
    """Either host may have told the lie of a second conflict."""
    town = Town()
    manifest = town.conflict(1, 2, 3, 4)
    if is_repeated:
        town.conflict(1, 2, 5, 6)
    assert town.out(VERDICT_DUE_S - 1) == set()
    assert town.out(VERDICT_DUE_S) == {1, 2, 3, 4}
    town.suspensions.note_conflict(town.volunteers[1:5], manifest)  # a late report of the same
    assert town.out(2 * VERDICT_DUE_S) == {1, 2, 3, 4}
    town.evict(2, manifest)
    assert town.out(2 * VERDICT_DUE_S + 1) == ({1} if is_repeated else set())


def test_only_a_verdict_on_a_host_accounts_for_a_conflict() -> None:
    town = Town()
    town.evict(3, town.conflict(1, 2, 3, 4))
    assert town.out(VERDICT_DUE_S) == town.out(VERDICT_DUE_S + 1) == {1, 2, 4}


def test_a_verdict_frees_no_dealer_that_has_been_accused_meanwhile() -> None:
    town = Town()
    manifest = town.conflict(1, 2, 3, 4)
    assert town.out(VERDICT_DUE_S) == {1, 2, 3, 4}
    assert town.accuse((9, 3), (10, 3)).out(VERDICT_DUE_S) == {1, 2, 3, 4, 9}
    town.evict(1, manifest)
    assert town.out(VERDICT_DUE_S + 1) == {3, 9}


def test_a_machine_that_has_had_its_say_keeps_nobody_out_whom_a_verdict_would_free() -> None:
    town = Town().accuse((9, 10))
    manifest = town.conflict(1, 2, 3, 4)
    town.out(VERDICT_DUE_S)
    town.accuse((9, 2), (9, 3), (9, 4)).out(VERDICT_DUE_S)
    town.evict(1, manifest)
    assert town.out(VERDICT_DUE_S + 1) == {9, 10}


def test_judges_have_their_whole_time_though_a_conflict_comes_between_two_ticks() -> None:
    town = Town()
    attendance = Attendance(town.directory, 0, clock=lambda: 0.75)
    attendance.suspensions.note_conflict(town.volunteers[1:5], bytes(32))
    assert not any(attendance.tick(now_s) for now_s in range(1, int(VERDICT_DUE_S) + 1))
    assert len(attendance.tick(VERDICT_DUE_S + 0.75)) == 4


def test_a_host_that_withholds_its_opening_from_three_partners_is_suspended_with_the_last() -> None:
    """Colluders can say so falsely, and must pay as for any other complaint."""
    town = Town().hear(*against(1, 0, 40, 2), is_partner=True, is_withheld=True)  # two groups
    town.hear((5, 1), is_partner=True).hear((6, 1), is_partner=False, is_withheld=True)
    assert town.out() == set()
    town.hear(*against(1, 3, 4), is_partner=True, is_withheld=True)
    assert town.out() == town.out(3599) == {1, 3}


def test_a_withholder_is_out_at_six_points_though_an_earlier_partner_has_had_its_say() -> None:
    town = Town().hear(*against(1, 2, 3), is_partner=True, is_withheld=True).accuse((2, 10))
    assert town.out() == {2, 10}
    assert town.hear((4, 1), is_partner=True, is_withheld=True).out() == {1, 4, 2, 10}


@known_bug("N-disputes-6", "two honest machines are out, and neither colluder")
@pytest.mark.parametrize("is_backdated", [True, False])
def test_colluders_that_add_false_withholdings_to_a_true_one_pay_for_it(is_backdated: bool) -> None:
    """1 froze once, beside 3. The colluders, 0 and 2, date theirs earlier, or complain ahead."""
    town = Town()
    *false, true = (town.complaint(by, 1, is_partner=True, is_withheld=True) for by in (0, 2, 3))
    for complaint in (true, *false) if is_backdated else (*false, true):
        assert not town.out()
        assert town.directory.add_notice(complaint, true.accusation.at_s)
    assert town.out() != {1, 3}, "two honest machines are out, and neither colluder"


def test_a_convict_that_signed_two_lies_takes_no_partner_with_it() -> None:
    """The registries see the same if the partner told the second, so judges have to say."""
    town = Town()
    first, second = town.conflict(1, 2, 3, 4), town.conflict(1, 2, 5, 6)
    town.evict(1, first)
    town.evict(1, second)
    assert not town.out(VERDICT_DUE_S), "the convict's honest partner is suspended"


def test_late_verdicts_free_a_convicts_partner_once_each_conflict_has_its_own() -> None:
    town = Town()
    for manifest in [town.conflict(1, 2, 3, 4) for _ in range(3)]:
        assert 2 in town.out(VERDICT_DUE_S)
        town.evict(1, manifest)
    assert not town.out(VERDICT_DUE_S)


@pytest.mark.parametrize("at_s", [1, VERDICT_DUE_S])
def test_a_convicts_partner_keeps_its_say_against_the_next_liar(at_s: float) -> None:
    """Whether the convict's second lie has yet suspended it or not."""
    town = Town()
    first, _ = town.conflict(1, 2, 3, 4), town.conflict(1, 2, 5, 6)
    town.evict(1, first)
    town.out(at_s)
    assert town.suspensions.takes_all(town.conflict(7, 2, 8, 9))
    assert not town.suspensions.takes_all(town.conflict(10, 2, 11, 12))
    assert town.out(at_s + VERDICT_DUE_S) == {2, 7, 8, 9}


def test_a_convict_takes_only_one_of_its_past_partners_with_it() -> None:
    town = Town()
    town.evict(1)
    for partner in range(10, 20):
        town.conflict(1, partner, 3, 4)
    assert town.out(1) == set()
    assert town.out(VERDICT_DUE_S) == town.out(2 * VERDICT_DUE_S) == {10}


@pytest.mark.parametrize("wait_s", [0, VERDICT_DUE_S])
def test_no_order_of_quarrels_lets_a_machine_take_more_than_five_with_it(wait_s: float) -> None:
    """As a dealer it needs another, with whom it shares the two that it takes."""
    for order in itertools.permutations(range(4)):
        town, now_s, honest = Town(), 0.0, iter(range(3, 40))
        for part in order * 2:
            if part < 2:
                town.accuse((1, next(honest)) if part else (next(honest), 1))
            elif part == 2:
                town.conflict(1, *itertools.islice(honest, 3))
            elif 2 not in town.out(now_s):
                town.conflict(*itertools.islice(honest, 2), 1, 2)
            town.out(now_s := now_s + wait_s)
        out = town.out(now_s + VERDICT_DUE_S)
        assert len(out - {1, 2}) - (2 in out) <= 5


def test_a_complaint_that_waits_for_a_verdict_counts_once_that_has_come() -> None:
    town = Town()
    manifest = town.conflict(1, 2, 3, 4)
    town.conflict(5, 6, 1, 7)
    assert town.accuse((1, 9)).out(1) == set()
    town.evict(2, manifest)
    assert town.out(2) == {1, 9}


@pytest.mark.parametrize("is_evicted", [False, True])
def test_a_host_cannot_void_its_conflict_by_choosing_one_whose_dealer_is_out(
    is_evicted: bool,
) -> None:
    town = Town()
    if is_evicted:
        town.evict(3)
    else:
        town.accuse((9, 3))
    before = town.out()
    town.conflict(1, 2, 3, 4)
    assert town.out(VERDICT_DUE_S) - before == {1, 2, 4}
    assert town.out(3600) == {1, 2, 4}


def test_two_dealers_that_are_out_take_no_more_hosts_with_them() -> None:
    town = Town()
    town.conflict(1, 2, 3, 4)
    town.conflict(5, 6, 3, 4)
    assert town.out(VERDICT_DUE_S) == {1, 2, 3, 4}


def test_a_registry_that_restarts_suspends_no_group_before_its_machines_are_back() -> None:
    town = Town(200)  # forty groups of five
    town.accuse(*((1 + 40 * n, 2 + n) for n in range(4)))
    out = town.out()
    assert len(out) == 8
    record, town.suspensions = town.suspensions.record(), Suspensions(town.directory)
    town.suspensions.restore(record, 0)
    assert town.suspensions.tick(0, town.volunteers[161:162]) == {}
    assert not town.suspensions.holds(town.volunteers[161])


def test_a_verdict_in_time_suspends_nobody() -> None:
    town = Town()
    town.evict(1, town.conflict(1, 2, 3, 4))
    assert town.out(VERDICT_DUE_S) == set()


@pytest.mark.parametrize("evicted", [0, 3])
def test_a_group_that_makes_up_machines_loses_them_all_after_four(evicted: int) -> None:
    town = Town()  # forty groups of one, of which one has made up a dozen more
    made_up = [town.federation.add(Role.VOLUNTEER, f"gate/m{n}", address="x:1") for n in range(12)]
    town.directory.add_roster(town.federation.roster(2).signed)
    town.volunteers += made_up
    town.keys += [machine.key for machine in made_up]
    for number in range(42, 42 + evicted):
        town.evict(number)
    out = town.accuse(*zip(range(42 + evicted, 54), range(1, 13), strict=False)).out()
    assert out == {*range(1, 5 - evicted), 0, 40, 41, *range(42 + evicted, 54)}


def test_stalls_suspend_nobody_and_are_not_held_against_a_group() -> None:
    town = Town(200)  # forty groups of five
    slow = range(1, 200, 40)
    for at, number in enumerate(slow):
        town.hear(*against(number, *range(2 + 3 * at, 5 + 3 * at)), is_partner=True)
    assert town.stallers() == set(slow)
    assert (town.out(), town.suspensions.spent) == (set(), {})


def test_a_group_pays_for_each_quarrel_and_once_it_has_fallen_it_has_no_say() -> None:
    town = Town(200)
    town.accuse((10, 1), (1, 11), (12, 41), (41, 13)).out()
    assert town.suspensions.spent[town.volunteers[1].group] == 80
    causes = town.accuse((81, 14), (121, 15)).suspensions.tick(0, town.volunteers)
    assert {town.keys.index(key): cause for key, cause in causes.items()} == {
        14: Cause.QUARREL,
        81: Cause.QUARREL,
        121: Cause.GROUP,
        161: Cause.GROUP,
    }


def test_one_registrys_vote_neither_shrinks_a_groups_seats_nor_restores_them() -> None:
    true, silent = Vote((), (), (), (), (("a", 50),)), Vote((), (), ())
    lie = Vote((), (), (), (), (("a", 100), ("b", 100), ("b", 100)))
    assert _spent([true, true, lie]) == _spent([true, silent, true]) == {"a": 50}


def wants_new_epoch(town: Town, epoch: int = 1) -> bool:
    roster = town.roster(epoch)
    return Attendance(town.directory, 0).wants_new_epoch(roster, roster.listing.starts_at_s + 10)


def test_an_epoch_is_cut_short_once_a_quarter_of_its_pairs_are_separated() -> None:
    town = Town(size=14)
    assert 4 < len(town.directory.newest.pairs) <= 8
    assert not wants_new_epoch(town.hear(town.pair(0), is_partner=True, is_deliberate=True))
    assert wants_new_epoch(town.hear(town.pair(1), is_partner=True, is_deliberate=True))


def test_a_separated_pair_that_is_drawn_again_brings_only_a_few_more_draws() -> None:
    town = Town(size=6)
    town.hear(town.pair(), is_partner=True, is_deliberate=True)
    assert wants_new_epoch(town, epoch=3)
    assert not wants_new_epoch(town, epoch=9)


def test_the_groups_that_are_left_keep_their_machines_though_most_have_fallen() -> None:
    federation = Federation().populate(0)
    for number in range(40):
        federation.add(Role.VOLUNTEER, f"{LENDERS[number % 4]}/m{number}", address="x:1")
    listing = federation.listing(spent=dict.fromkeys(LENDERS[4:12], 100))
    assert (len(listing.pairs), len(listing.dealers)) == (20, 40)


@pytest.mark.parametrize("percent", [25, 50, 75])
def test_a_coalition_gains_none_of_the_seats_that_its_victims_groups_lose(percent: int) -> None:
    """Most groups are small, so three false complaints cost a large one most of its allowance."""
    federation, large, theirs = Federation().populate(0), LENDERS[11:18], LENDERS[18:20]
    for at, name in enumerate(LENDERS[:20]):
        for number in range(4 if at < 11 else 60):
            federation.add(Role.VOLUNTEER, f"{name}/m{number}", address="x:1")
    listing = federation.listing(spent=dict.fromkeys(large, percent))
    for seated in (listing.dealers, [host for pair in listing.pairs for host in pair]):
        groups = [listing.machines[at].group for at in seated]
        assert sum(group in theirs for group in groups) <= 0.2 * (len(groups) + 1)
