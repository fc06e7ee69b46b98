"""Machines that were put out get new work again, and some that cheat are never put out."""

import time
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from blindpair.base.signing import Signer
from blindpair.protocol.assignment import MEMBERS, View, draw_committee, panel
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.enrolment import enrol
from blindpair.protocol.notices import (
    Accusation,
    Complaint,
    Conviction,
    Verdict,
    attest,
    convict,
    siblings,
)
from blindpair.protocol.roster import Machine, Removal, Roster
from blindpair.registry.attendance import Attendance
from blindpair.registry.server import Feed
from blindpair.registry.suspension import VERDICT_DUE_S, Suspensions
from blindpair_lab.cheating.orders import Orders, Trick
from tests.support.committee import LiveCommittee
from tests.support.federation import LENDERS, Federation, operator_of
from tests.support.known_bugs import known_bug
from tests.support.waiting import eventually


class Town:
    def __init__(self) -> None:
        self.federation = Federation().populate(0)
        add = self.federation.add
        self.volunteers = [
            add(Role.VOLUNTEER, operator_of(n), address=f"v{n}:1") for n in range(30)
        ]
        self.sibling = add(Role.VOLUNTEER, "gate/v0", address="v0:2")
        self.directory = Directory(self.federation.config)
        self.directory.add_roster(self.federation.roster().signed)
        self.now_s = int(time.time())

    def complain(
        self, by: Machine, of: Machine, *, is_partner: bool, is_deliberate: bool = True
    ) -> None:
        self.now_s += 5
        accusation = Accusation(1, self.now_s, by.key, of.key, is_partner, is_deliberate)
        signer, enrolment = self.federation.signers[by.key], self.federation.enrolment(by)
        complaint = Complaint(accusation, attest(signer, enrolment, accusation))
        assert self.directory.add_notice(complaint, self.now_s)

    def evict(self, machine: Machine) -> None:
        roster, federation = self.directory.newest, self.federation
        spared = siblings(machine, self.directory.rosters.values())
        conviction = convict(roster, machine.key, bytes(32), spared)
        first, second = (
            attest(federation.signers[judge.key], federation.enrolment(judge), conviction)
            for judge in federation.machines[:2]
        )
        assert self.directory.add_notice(Verdict(conviction, (first, second)), 0)

    def join(self, attendance: Attendance, machine: Machine) -> None:
        attendance.join(machine.key, self.federation.enrolment(machine)).reachable = True

    def suspended(self) -> set[bytes]:
        return set(Attendance(self.directory, 0).tick(1))

    def fit(self, attendance: Attendance, operator: str) -> list[Machine]:
        machines = (enrolment.machine for enrolment in attendance.vote().enrolments)
        return [machine for machine in machines if machine.operator == operator]


def test_an_evicted_machine_does_not_return_by_taking_its_siblings_port() -> None:
    """A verdict evicts the machine for good, and bars its operator from adding others."""
    town = Town()
    town.evict(town.volunteers[0])
    attendance = Attendance(town.directory, 0)
    town.join(attendance, replace(town.sibling, address="v0:3"))
    town.join(attendance, town.federation.add(Role.VOLUNTEER, "gate/v0", address="v0:2"))
    assert len(town.fit(attendance, "gate/v0")) <= 1


async def test_one_judge_cannot_spare_the_cheaters_future_keys(tmp_path: Path) -> None:
    future = Signer.generate().public
    async with LiveCommittee(tmp_path).running() as live:
        committee = live.committee()
        liar, seconder = (live.judges[key] for key in panel(live.roster, committee, View.HOST_A))
        hear = liar._hear

        async def spare_it(*arguments: Any) -> Conviction | None:
            conviction = await hear(*arguments)
            return conviction and replace(conviction, spared=(*conviction.spared, future))

        liar._hear = spare_it  # type: ignore[method-assign,assignment]
        live.orders[committee.hosts[0]] = Orders(1, (Trick.OPENING,))
        live.ask()
        verdicts = seconder.member.follower.directory.verdicts
        await eventually(lambda: verdicts, 30)
    assert future not in verdicts[committee.hosts[0]].conviction.spared


def test_a_suspended_machine_does_not_return_under_a_new_key_within_its_hour() -> None:
    """Not even once its old key has left, and is on no roster that is kept."""
    town = Town()
    cheater, federation = town.volunteers[1], town.federation
    attendance = Attendance(town.directory, 0)
    town.join(attendance, cheater)
    for victim in town.volunteers[2:5]:
        town.complain(victim, cheater, is_partner=True)
    assert attendance.tick(1).keys() == {cheater.key, town.volunteers[2].key}

    federation.machines.remove(cheater)
    listing = federation.listing(2)  # the next epoch leaves it out
    town.directory.add_roster(federation.sign(listing))
    again = federation.add(Role.VOLUNTEER, cheater.operator, address=cheater.address)
    for elapsed_s in range(2, 600):
        town.directory.forget(listing.starts_at_s + elapsed_s)
        town.join(attendance, again)
        attendance.tick(elapsed_s)
        assert not town.fit(attendance, cheater.operator), f"back after {elapsed_s} s of 3600"


@pytest.mark.parametrize("limit", [1, 2])
@pytest.mark.parametrize("is_evicted", [False, True])
def test_a_cheater_does_not_return_under_a_key_that_it_had_listed_before(
    is_evicted: bool, limit: int
) -> None:
    """If its invitation is for two machines, nobody can tell that key from a sibling's."""
    town = Town()
    federation, earlier, directory = town.federation, town.volunteers[1], town.directory
    federation.machines.remove(earlier)
    cheater = federation.add(Role.VOLUNTEER, earlier.operator, address="c:1")
    directory.add_roster(federation.roster(2).signed)
    if is_evicted:
        town.evict(cheater)
    else:
        town.complain(town.volunteers[2], cheater, is_partner=True)
    attendance = Attendance(directory, 0)
    attendance.tick(1)
    credential = federation.credential(earlier.operator, limit)
    enrolment = enrol(credential, federation.signers[earlier.key], earlier)
    attendance.join(earlier.key, enrolment).reachable = True
    assert len(town.fit(attendance, earlier.operator)) == limit - 1


def test_a_cheater_that_changes_its_key_is_suspended_all_the_same() -> None:
    town = Town()
    keys = []
    for number, victim in enumerate(town.volunteers[2:26]):
        if number % 2 == 0:
            cheater = town.federation.add(Role.VOLUNTEER, "gate/cheat", address="c:1")
            town.directory.add_roster(town.federation.roster(2 + number).signed)
            keys.append(cheater.key)
        town.complain(victim, cheater, is_partner=True)
    attendance = Attendance(town.directory, 0)
    assert keys[0] in attendance.tick(1)
    assert all(attendance.suspensions.holds(town.directory.newest[key]) for key in keys)


def test_six_lying_dealers_do_not_suspend_the_honest_host_that_they_wrong() -> None:
    """Not without one of them. Nobody can tell this from a host that slanders six dealers."""
    town = Town()
    host, *liars = town.volunteers[1:8]
    for liar in liars:
        town.complain(host, liar, is_partner=False)
    assert town.suspended() == {host.key, liars[0].key}


def test_a_host_that_sends_an_invalid_message_is_out_within_30_s() -> None:
    town = Town()
    victim, cheater = (town.directory.newest[key] for key in town.directory.newest.pairs[0])
    town.complain(victim, cheater, is_partner=True)
    assert cheater.key in town.suspended()


def test_groups_gain_no_seats_by_trading_made_up_machines_for_honest_ones() -> None:
    """Four groups have all the seats that the draw allows them. Each spends three machines."""
    federation = Federation().populate(0)
    honest = [federation.add(Role.VOLUNTEER, operator_of(n % 16), address="x:1") for n in range(64)]
    theirs = [
        federation.add(Role.VOLUNTEER, f"{LENDERS[16 + n % 4]}/m{n}", address="x:1")
        for n in range(80)
    ]

    def share(spent: dict[str, int] | None = None) -> float:
        dealers = Roster(federation.config, federation.sign(federation.listing(1, spent))).dealers
        return sum(machine.key in dealers for machine in theirs) / len(dealers)

    before, directory = share(), Directory(federation.config)
    directory.add_roster(federation.roster().signed)
    suspensions, victims = Suspensions(directory), sorted(honest, key=lambda each: each.group)
    for at, machine in enumerate(theirs[:12]):
        suspensions.note_conflict([machine, *victims[at:36:12]], at.to_bytes(32))
    suspensions.tick(VERDICT_DUE_S, [*honest, *theirs])
    federation.machines = [each for each in federation.machines if not suspensions.holds(each)]
    assert len(set(honest) - set(federation.machines)) == 36
    after = share(suspensions.spent)
    assert after <= before, f"their share of the dealers rose from {before:.0%} to {after:.0%}"


@known_bug("N-disputes-1", "share of the dealers rose")
def test_groups_gain_no_seats_by_what_their_accomplices_in_other_groups_do() -> None:
    """Three groups of 13 are under their caps. Ten volunteers elsewhere take three each along."""
    federation = Federation().populate(0)
    others = [
        federation.add(Role.VOLUNTEER, f"{LENDERS[n % 10]}/m{n}", address="x:1") for n in range(120)
    ]
    theirs = [
        federation.add(Role.VOLUNTEER, f"{LENDERS[10 + n % 3]}/m{n}", address="x:1")
        for n in range(39)
    ]
    theirs += others[:40:4]

    def share(spent: dict[str, int] | None = None) -> float:
        dealers = Roster(federation.config, federation.sign(federation.listing(1, spent))).dealers
        return sum(machine.key in dealers for machine in theirs) / len(dealers)

    before, directory = share(), Directory(federation.config)
    directory.add_roster(federation.roster().signed)
    suspensions = Suspensions(directory)
    for at in range(0, 40, 4):
        suspensions.note_conflict(others[at : at + 4], at.to_bytes(32))
    suspensions.tick(VERDICT_DUE_S, list(dict.fromkeys([*others, *theirs])))
    federation.machines = [each for each in federation.machines if not suspensions.holds(each)]
    after = share(suspensions.spent)
    assert after <= before, f"their share of the dealers rose from {before:.0%} to {after:.0%}"


@known_bug("N-disputes-2", "one quarrel left")
def test_one_quarrel_between_two_large_groups_costs_no_more_than_their_part_of_the_seats() -> None:
    """Four groups are just under the cap, beside four small ones. Two spend a quarter each."""
    federation, sizes = Federation().populate(0), (60, 60, 60, 60, 4, 4, 4, 4)
    machines = [
        federation.add(Role.VOLUNTEER, f"{group}/m{n}", address="x:1")
        for group, size in zip(LENDERS, sizes, strict=False)
        for n in range(size)
    ]
    before = len(federation.listing(1).dealers)
    assert before == len(machines)
    after = len(federation.listing(1, dict.fromkeys(LENDERS[:2], 25)).dealers)
    assert after >= before * 3 // 4, f"one quarrel left {after} of {before} seats"


def test_a_cheater_is_suspended_though_an_accomplice_has_accused_its_victim() -> None:
    town = Town()
    victim, accomplice, cheater = town.volunteers[1:4]
    town.complain(accomplice, victim, is_partner=False)
    town.complain(victim, cheater, is_partner=True)
    assert cheater.key in town.suspended(), "its victim was out already, so the quarrel is void"


@known_bug("D9", "its victim had had its say")
def test_two_cheaters_that_wrong_one_host_at_once_are_both_suspended() -> None:
    """To the registries this is a host that slanders two dealers."""
    town = Town()
    victim, *cheaters = town.volunteers[1:4]
    for cheater in cheaters:
        town.complain(victim, cheater, is_partner=False)
    assert cheaters[1].key in town.suspended(), "its victim had had its say"


def test_a_gateway_gives_an_unsigned_liar_no_work_while_the_ledger_is_down() -> None:
    town = Town()
    committee = draw_committee(roster := town.directory.newest, bytes(32))
    victim = next(each for each in town.volunteers if each.key not in committee.members)
    town.complain(victim, roster[committee.dealers[0]], is_partner=False)
    (registry := Attendance(town.directory, 0)).tick(1)
    gateway = Directory(town.federation.config)
    gateway.add_roster(roster.signed)
    feed = Feed(registry, town.federation.add(Role.GATEWAY, "gate"), town.federation.registries[0])
    update = feed.take()
    assert update
    for each in town.federation.registries[:2]:
        assert gateway.may_work(committee, 1), "one registry's word is not enough"
        gateway.suspended[each.public] = frozenset(update.suspended or ())
    assert not gateway.may_work(committee, 1), "only the roster can put it out"


def test_a_gateway_is_told_of_a_suspended_machine_that_one_vote_could_list_again() -> None:
    town = Town()
    victim, cheater = town.volunteers[1:3]
    town.complain(victim, cheater, is_partner=True)
    (registry := Attendance(town.directory, 0)).tick(1)
    town.federation.machines.remove(cheater)
    for epoch in (2, 3):
        town.directory.add_roster(town.federation.roster(epoch).signed)
    registry.tick(2)
    assert cheater.key in registry.suspended


def test_one_volunteer_cannot_have_the_group_that_invited_it_suspended() -> None:
    """It has the usual three machines, and has changed the key of one since the last epoch."""
    town = Town()
    federation, neighbour = town.federation, town.volunteers[1]
    keys = [federation.add(Role.VOLUNTEER, f"{neighbour.group}/x", address="x:1") for _ in range(4)]
    for epoch, absent in ((2, keys[3]), (3, keys[0])):
        federation.machines.remove(absent)
        town.directory.add_roster(federation.roster(epoch).signed)
        federation.machines.append(absent)
    for machine, victim in zip(keys, town.volunteers[2:6], strict=True):
        town.complain(machine, victim, is_partner=False)
    (attendance := Attendance(town.directory, 0)).tick(1)
    assert not attendance.suspensions.holds(neighbour), "it had its whole group suspended"


@known_bug("N-disputes-2", "too few groups are left")
def test_one_group_cannot_stop_a_federation_of_six() -> None:
    town = Town()
    town.federation.machines[-31:] = []
    groups = [
        [town.federation.add(Role.VOLUNTEER, f"{name}/m{n}", address="x:1") for n in range(4)]
        for name in LENDERS[:6]
    ]
    town.directory.add_roster(town.federation.roster(2).signed)
    suspensions, volunteers = Suspensions(town.directory), [m for each in groups for m in each]
    for at, members in enumerate(zip(*groups[:4], strict=True)):
        suspensions.note_conflict(members, at.to_bytes(32))
    suspensions.tick(VERDICT_DUE_S, volunteers)
    left = {each.group for each in volunteers if not suspensions.holds(each)}
    assert len(left) >= MEMBERS, "too few groups are left for a committee"


def test_a_machine_that_is_only_slow_with_three_partners_is_not_suspended() -> None:
    town = Town()
    for partner in town.volunteers[2:5]:
        town.complain(partner, town.volunteers[1], is_partner=True, is_deliberate=False)
    assert not town.suspended(), "it is suspended for being slow"
    attendance, slow = Attendance(town.directory, 0), town.volunteers[1]
    town.join(attendance, slow)
    attendance.tick(1)
    listing = town.directory.newest.listing
    assert attendance.changes(listing).removals == {listing.machines.index(slow): Removal.GONE}
    assert town.fit(attendance, slow.operator) == [slow]
    assert not attendance.changes(town.federation.listing(2)).removals
