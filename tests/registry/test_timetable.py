"""Which changes bring a renewal, which a new draw, and which gateways then open. All on paper."""

import os
from collections.abc import Callable, Iterable
from functools import cache, partial
from random import Random

import pytest
from msgspec.structs import replace

from blindpair.protocol.assignment import has_committee, open_count
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.enrolment import enrol
from blindpair.protocol.roster import (
    UNLIMITED,
    Machine,
    Publication,
    Removal,
    Roster,
)
from blindpair.registry.agenda import Agenda, Call, Opening, Signed
from blindpair.registry.attendance import Attendance
from blindpair.registry.demand import MEMORY_S
from blindpair.registry.outlook import Outlook
from blindpair.registry.votes import Vote, derive_listing
from tests.support.federation import LENDERS, Federation, operator_of
from tests.support.known_bugs import known_bug


class Town:
    """Registries that all hear the same, and have been up for 100 s when they first draw."""

    def __init__(self, federation: Federation) -> None:
        self.federation, self.directory, self.now_s = federation, Directory(federation.config), 0
        self.attendance = Attendance(self.directory, 0)
        self.outlook = Outlook(self.attendance)
        self._credential = cache(federation.credential)  # One that returns has its invitation.
        self.wait(100)
        self.join(*federation.machines)
        self.sign_listing()

    @property
    def roster(self) -> Roster:
        return self.directory.newest

    def wait(self, seconds: float) -> None:
        for _ in range(int(seconds)):
            self.now_s += 1
            for presence in self.attendance.presences.values():
                presence.heard_s = self.now_s
            self.outlook.tick(self.now_s)

    def join(self, *machines: Machine, limit: int = 100) -> None:
        for machine in machines:
            credential = self._credential(machine.operator, limit)
            enrolment = enrol(credential, self.federation.signers[machine.key], machine)
            self.attendance.join(machine.key, enrolment).reachable = True

    def remove(self, keys: Iterable[bytes], *, for_good: bool = False) -> None:
        removals = dict.fromkeys(keys, Removal.DRAINING)
        for key in removals:
            self.attendance.presences[key].draining = for_good
        signed = self.federation.sign(self.roster.listing, self.roster.removals | removals)
        self.directory.add_roster(signed)

    def sign_listing(self, lie: Callable[[Vote], Vote] = lambda vote: vote) -> None:
        vote = self.outlook.vote(self.now_s)
        self.sign_votes([lie(vote), vote, vote])

    def sign_votes(self, votes: list[Vote]) -> None:
        epoch = max(self.directory.rosters, default=0) + 1
        call = Signed(0, Call(epoch, self.now_s, bytes(32), os.urandom(32), Publication()), b"")
        agenda = Agenda(Opening(epoch, (call,) * 3))
        listing = derive_listing(self.federation.config, agenda, votes)
        self.directory.add_roster(self.federation.sign(listing))

    def run(
        self, seconds: int, leave: Callable[[Roster], Iterable[bytes]] | None = None
    ) -> list[int]:
        """When each listing came. Those that `leave` at once are always back in time."""
        starts_s = []
        for at_s in range(seconds):
            self.remove(leave(self.roster) if leave else ())
            if self.outlook.wants_new_epoch(self.now_s):
                starts_s.append(at_s)
                self.sign_listing()
            self.wait(1)
        return starts_s

    def fill(self, pairs: Iterable[tuple[bytes, bytes]], hosted: int) -> None:
        for host in (host for pair in pairs for host in pair):
            self.attendance.presences[host].hosted = hosted
        self.wait(1)


def four(volunteers: int) -> Federation:
    return Federation([""] * 4).populate(volunteers)


def wear(town: Town, seconds: int, every_s: float):
    """So often a volunteer leaves for good, and its operator starts another. Gives when each
    listing came, and how many pairs were whole in each second."""
    draws, starts_s, whole = Random(0), [], []
    for at_s in range(seconds):
        for _ in range(int((at_s + 1) / every_s) - int(at_s / every_s)):
            serving = sorted(town.roster.serving(Role.VOLUNTEER), key=lambda it: it.operator)
            dead = draws.choice(serving)
            town.remove([dead.key], for_good=True)
            town.join(town.federation.add(Role.VOLUNTEER, dead.operator))
        starts_s += [at_s] * len(town.run(1))
        whole.append(len(town.roster.working_pairs()))
    return starts_s, whole


def test_a_draw_that_wore_away_is_followed_by_shorter_ones_until_that_stops() -> None:
    town = Town(four(100))
    (first, second, *_), _ = wear(town, 520, every_s=30)
    assert first == 300
    assert 120 <= second - first <= 200, "ten were lost, of which one to four do not count"
    *_, last_but_one, last = town.run(900)
    assert last - last_but_one == 300


def test_no_one_group_and_no_one_registry_can_shorten_a_draw() -> None:
    town = Town(four(100))
    group = town.roster[town.roster.pairs[0][0]].group
    town.remove(
        [it.key for it in town.roster.listed(Role.VOLUNTEER) if it.group == group], for_good=True
    )
    town.wait(300)
    for lie in ((), (0,), (100,)):
        town.sign_listing(partial(replace, lasts_s=lie))
        listing = town.roster.listing
        assert listing.expires_at_s - listing.starts_at_s == 300 + 600
        town.wait(300)


def test_the_only_gateway_cannot_have_the_draw_repeated_at_will() -> None:
    """Its group may lend machines, and so gains by drawing until it likes the pairs."""
    federation = four(100)
    gateway = federation.add(Role.GATEWAY, "gate", url="https://gate.example.org")
    town = Town(federation)
    drawn = town.roster
    town.remove([gateway.key], for_good=True)
    town.join(again := federation.add(Role.GATEWAY, "gate", url="https://gate.example.org"))
    assert town.run(10) == [2]
    assert town.roster.serving(Role.GATEWAY) == [again]
    assert (town.roster.pairs, town.roster.dealers) == (drawn.pairs, drawn.dealers)
    town.sign_listing(lambda vote: replace(vote, renewal=()))
    assert town.roster.pairs == drawn.pairs, "a lying registry has the draw repeated"


def test_the_only_gateway_is_listed_again_at_once_only_twice() -> None:
    """Nor do its renewals make the draw last any longer."""
    federation = four(8)
    gateway = federation.add(Role.GATEWAY, "gate", url="https://gate.example.org")
    town = Town(federation)
    drawn = town.roster.listing.randomness
    assert town.run(301, lambda _: [gateway.key]) == [2, 4, 94, 184, 274, 300]
    assert town.roster.listing.randomness != drawn


def test_a_group_that_keeps_withdrawing_its_hosts_ends_few_epochs() -> None:
    federation = four(10)
    ours = [federation.add(Role.VOLUNTEER, f"lender20/v{at}", address="x:1").key for at in range(8)]
    town = Town(federation)
    pairs = town.roster.pairs
    assert town.run(180, lambda roster: filter(roster.machine, ours)) == [2, 4, 94]
    assert town.roster.pairs == pairs


def test_nor_can_a_group_that_every_committee_needs_have_the_draw_repeated() -> None:
    town = Town(Federation([""] * 4).populate(16, operators=4))
    drawn = town.roster.listing.randomness
    town.run(10, lambda roster: (it.key for it in roster.listing.machines if it.group == "gate"))
    assert town.roster.listing.randomness == drawn, "one group has the draw repeated"


def test_nor_by_staying_away_a_while_and_its_return_brings_committees_back_at_once() -> None:
    town = Town(Federation([""] * 4).populate(16, operators=4))
    drawn = town.roster
    theirs = [each.key for each in drawn.listed(Role.VOLUNTEER) if each.group == "gate"]
    for _ in range(4):
        town.remove(theirs, for_good=True)
        town.run(5)
        assert not has_committee(town.roster)
        for key in theirs:
            town.attendance.presences[key].draining = False
        town.run(3)
        assert has_committee(town.roster)
        assert town.roster.listing.randomness == drawn.listing.randomness
        assert town.roster.pairs == drawn.pairs


@known_bug("F7", "one group has the draw repeated")
def test_nor_by_coming_back_under_new_keys() -> None:
    town = Town(federation := Federation([""] * 4).populate(16, operators=4))
    drawn = town.roster
    theirs = [each for each in drawn.listed(Role.VOLUNTEER) if each.group == "gate"]
    town.remove((each.key for each in theirs), for_good=True)
    town.join(federation.add(Role.VOLUNTEER, theirs[0].operator, address="y:1"))
    town.run(10)
    assert has_committee(town.roster)
    is_kept = town.roster.listing.randomness == drawn.listing.randomness
    assert is_kept, "one group has the draw repeated"


def test_losses_of_many_groups_end_each_epoch_at_once() -> None:
    town = Town(four(16))
    for pairs in (7, 6, 5, 4, 3, 2):
        drawn = town.roster.listing.randomness
        town.remove((a for a, _ in town.roster.pairs[:2]), for_good=True)
        assert town.run(3)
        assert (len(town.roster.pairs), town.roster.listing.randomness != drawn) == (pairs, True)


def test_newcomers_of_many_groups_are_paired_at_once() -> None:
    town = Town(federation := four(8))
    town.join(*(federation.add(Role.VOLUNTEER, operator_of(at), address="x:1") for at in (8, 9)))
    assert (town.run(10), len(town.roster.pairs)) == ([2], 5)


def test_a_lost_hosts_partner_is_paired_again_and_has_it_back_when_it_returns() -> None:
    town = Town(four(9))
    pairs = town.roster.pairs
    town.remove(pairs[0][:1], for_good=True)
    assert town.run(10) == [2]
    assert (town.roster.pairs[:3], len(town.roster.working_pairs())) == (pairs[1:], 4)
    town.attendance.presences[pairs[0][0]].draining = False
    assert town.run(10) == [0]
    assert town.roster.pairs == pairs


def test_colluders_that_hide_their_addresses_from_the_draw_are_not_paired_up() -> None:
    town = Town(four(40))
    colluders, vote = {a for a, _ in town.roster.pairs[:8]}, town.outlook.vote(town.now_s + 300)
    town.sign_votes([replace(vote, reachable=tuple(set(vote.reachable) - colluders))] * 3)
    drawn, vote = town.roster, town.outlook.vote(town.now_s)
    lost = {key for pair in drawn.pairs[:5] for key in pair}  # enough for a renewal to make more
    town.sign_votes([replace(vote, reachable=tuple(set(vote.reachable) - lost))] * 3)
    assert town.roster.listing.randomness == drawn.listing.randomness
    assert not any(map(colluders.issuperset, town.roster.pairs))


@pytest.mark.parametrize("partners", ["leave", "hide"])
def test_two_groups_cannot_pair_up_the_hosts_that_their_caps_left_out(partners: str) -> None:
    """Few others can be dialled, so most of their seated machines only deal."""
    federation, groups = four(16), ("lender30", "lender31")
    for number in range(16, 400):
        federation.add(Role.VOLUNTEER, f"{LENDERS[number % 28]}/home{number}")
    for number in range(40):
        federation.add(Role.VOLUNTEER, f"{groups[number % 2]}/v{number}", address="x:1")
    town = Town(federation)
    drawn, vote = town.roster, town.outlook.vote(town.now_s)
    theirs = {each.key for each in drawn.listed(Role.VOLUNTEER) if each.group in groups}
    lost = {*filter(drawn.partner, theirs), *(key for pair in drawn.pairs[:3] for key in pair)}
    left = tuple(each for each in vote.enrolments if each.machine.key not in lost)
    hidden = replace(vote, reachable=tuple(set(vote.reachable) - lost))
    town.sign_votes([replace(vote, enrolments=left) if partners == "leave" else hidden] * 3)
    assert town.roster.listing.randomness == drawn.listing.randomness
    assert len([key for key in theirs if town.roster.partner(key)]) <= 1


def test_a_few_hosts_that_have_had_their_partners_put_out_are_not_paired_up() -> None:
    town = Town(four(40))
    pairs = town.roster.pairs
    town.remove((partner for _, partner in pairs[:4]), for_good=True)
    town.sign_listing()
    assert town.roster.pairs == pairs[4:]


@pytest.mark.parametrize("bound", ["invitation", "cap"])
def test_a_seat_that_was_given_up_stays_empty_for_one_listing(bound: str) -> None:
    """Its last holder can still start a quarrel, which must not come free."""
    federation, count = four(16), 1 if bound == "invitation" else 2

    def lend() -> list[Machine]:
        return [federation.add(Role.VOLUNTEER, "lender30/v") for _ in range(count)]

    first, town = lend(), Town(federation)
    assert all(town.roster.is_seated(each.key) for each in first)
    town.remove((each.key for each in first), for_good=True)
    town.attendance.presences[first[0].key].linked = False
    town.join(*(second := lend()), limit=1 if bound == "invitation" else 100)
    for seats in (0, count):
        town.wait(300)
        town.sign_listing()
        assert sum(town.roster.is_seated(each.key) for each in second) == seats


def test_every_pair_works_whatever_the_load() -> None:
    town = Town(four(40))
    for hosted in (0, 50, 0):
        town.fill(town.roster.pairs, hosted)
        town.wait(300)
        town.sign_listing()
        assert (len(town.roster.working_pairs()), town.roster.reserve_pairs()) == (20, [])


def _with_five_gateways() -> Town:
    """Its 1,000 pairs have 54 seats each."""
    federation = four(0)
    for number in range(2000):
        federation.add(Role.VOLUNTEER, operator_of(number), address="x:1", capacity=54)
    groups = [
        replace(it, roles=(Role.GATEWAY,)) if it.name in LENDERS[:5] else it
        for it in federation.config.groups
    ]
    federation.config = replace(federation.config, groups=tuple(groups))
    for group in LENDERS[:5]:
        federation.add(Role.GATEWAY, group, url=f"https://{group}.example.org")
    town = Town(federation)
    town.wait(10)
    return town


def _hold(town: Town, answers: int) -> None:
    pairs = town.roster.working_pairs()
    each, more = divmod(answers, len(pairs))
    town.fill(pairs[more:], each)
    town.fill(pairs[:more], each + 1)


def test_a_gateway_opens_for_each_3000_answers() -> None:
    """No liar's vote counts."""
    town = _with_five_gateways()
    drawn = town.roster
    for count, lie in ((2, 0), (3, UNLIMITED), (4, 0)):
        assert (town.roster.pairs, open_count(town.roster)) == (drawn.pairs, count)
        _hold(town, 2990 * count)
        town.wait(6)
        assert not town.outlook.wants_new_epoch(town.now_s)
        _hold(town, 3010 * count)
        assert town.outlook.wants_new_epoch(town.now_s)
        town.sign_listing(partial(replace, load=(lie,)))
    _hold(town, 16_000)
    assert (open_count(town.roster), town.run(7)) == (5, []), "nobody runs a sixth"


def test_and_closes_soon_after_they_have_gone_with_no_new_draw() -> None:
    town = _with_five_gateways()
    drawn = town.roster
    _hold(town, 11_000)
    town.sign_listing()
    _hold(town, 7000)
    assert (town.run(int(MEMORY_S) - 3), open_count(town.roster)) == ([], 4)
    assert (len(town.run(10)), open_count(town.roster)) == (1, 3)
    assert town.roster.pairs == drawn.pairs


def test_no_host_alone_can_open_one_and_no_pair_counts_for_many() -> None:
    town = _with_five_gateways()
    _hold(town, 5000)
    for host, _ in town.roster.pairs:
        town.attendance.presences[host].hosted = 1000
    town.fill(town.roster.pairs[:100], 1000)
    town.sign_listing()
    assert open_count(town.roster) == 2


def test_an_epoch_is_cut_short_once_a_quarter_of_its_pairs_are_separated() -> None:
    town = Town(federation := four(14))
    for count in (1, 2):
        parted = federation.sign(town.roster.listing, separated=town.roster.pairs[:count])
        town.directory.add_roster(parted)
        assert town.outlook.wants_new_epoch(town.now_s + 10) == (count == 2)


def test_one_registrys_vote_neither_shrinks_a_groups_seats_nor_restores_them() -> None:
    federation = four(0)
    for number in range(40):
        federation.add(Role.VOLUNTEER, f"{LENDERS[number % 10]}/m{number}", address="x:1")
    town = Town(federation)
    silent = town.outlook.vote(town.now_s + 300)

    def resting(group: str) -> Vote:
        """Two of its four machines, as hosts in failed checks. That leaves 2 of its 8 seats."""
        two = [each for each in federation.machines if each.group == group][:2]
        return replace(silent, resting=tuple((each.key, each.operator, 3) for each in two))

    more = [federation.add(Role.VOLUNTEER, f"gate/more{at}") for at in range(4)]
    silent = replace(silent, enrolments=(*silent.enrolments, *map(federation.enrolment, more)))
    call = Signed(0, Call(2, 0, bytes(32), bytes(32), Publication()), b"")
    for lie in (silent, resting("lender1")):
        votes = [resting("gate"), lie, resting("gate")]
        listing = derive_listing(federation.config, Agenda(Opening(2, (call,) * 3)), votes)
        groups = [listing.machines[at].group for at in listing.dealers]
        assert (listing.group_cap, groups.count("gate"), len(groups)) == (8, 2, 38)


@pytest.mark.parametrize("early", [0, 2])
def test_no_listing_is_begun_while_too_few_volunteers_are_back(early: int) -> None:
    """Its votes would be cast without the rest, who would then have to wait for a second one."""
    town = Town(four(8))
    drawn = town.roster
    volunteers = [each for each in town.federation.machines if each.role is Role.VOLUNTEER]
    town.remove([each.key for each in volunteers], for_good=True)
    town.join(*volunteers[:early])
    assert town.run(8) == []
    town.join(*volunteers[early:])
    assert town.run(8) == [0]
    assert has_committee(town.roster)
    assert town.roster.pairs == drawn.pairs


@pytest.mark.parametrize("are_unready", [False, True])
def test_an_epoch_ends_at_once_if_too_few_are_left_and_could_still_serve(are_unready: bool) -> None:
    """Whoever had kept the others from the registries would get every question."""
    town = Town(Federation([""] * 4, min_operators=12).populate(16))
    left = {key for pair in town.roster.pairs[:3] for key in pair}
    town.remove({each.key for each in town.roster.listed(Role.VOLUNTEER)} - left, for_good=True)
    for key in left if are_unready else ():
        town.attendance.presences[key].config_version = 0
    assert has_committee(town.roster)
    assert town.run(290) == [2]
    assert not has_committee(town.roster)


@known_bug("N-registry-6", "a listing of nobody")
def test_but_not_for_those_that_are_gone_and_have_yet_to_be_removed() -> None:
    town = Town(four(16))
    for each in (volunteers := town.roster.listed(Role.VOLUNTEER)):
        town.attendance.presences[each.key].draining = True
    left = {key for pair in town.roster.pairs[:4] for key in pair}
    town.remove({each.key for each in volunteers} - left, for_good=True)
    assert has_committee(town.roster)
    assert town.run(8) == [], "a listing of nobody"
