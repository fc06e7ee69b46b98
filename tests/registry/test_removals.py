"""Who can put a machine out of work, and who cannot."""

import pytest
from msgspec.structs import replace

from blindpair.base.errors import PeerFault
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.enrolment import enrol
from blindpair.protocol.notices import (
    Attestation,
    Conviction,
    Verdict,
    attest,
    convict,
    siblings,
)
from blindpair.protocol.roster import Machine, Removal, Roster
from blindpair.registry.attendance import Attendance
from blindpair.registry.outlook import Outlook
from blindpair.registry.timetable import Timetable
from blindpair.registry.votes import Vote
from tests.support.amending import amended, roster_under
from tests.support.federation import JUDGES, Federation, operator_of


class Court:
    """Volunteers 0 to 7 have an operator each, and 8 and 9 share theirs with 0."""

    def __init__(self) -> None:
        self.federation = federation = Federation().populate(8)
        federation.add(Role.VOLUNTEER, "gate/v0")
        federation.add(Role.VOLUNTEER, "gate/v0")
        self.judges, self.volunteers = federation.machines[:JUDGES], federation.machines[JUDGES:]
        self.gateway = federation.add(Role.GATEWAY, "gate")
        self.directory = Directory(federation.config)
        self.directory.add_roster(federation.sign(federation.listing()))

    def attest(self, machine: Machine, claim: Conviction) -> Attestation:
        signer = self.federation.signers[machine.key]
        return attest(signer, self.federation.enrolment(machine), claim)

    def verdict(self, on: int, first: Machine, second: Machine) -> Verdict:
        conviction = convict(self.directory.newest, self.volunteers[on].key, bytes(32))
        return Verdict(
            conviction, (self.attest(first, conviction), self.attest(second, conviction))
        )


def test_a_verdict_needs_judges_of_two_operators() -> None:
    court = Court()
    judge, twin = court.judges[0], court.federation.add(Role.JUDGE, "court0")
    good = court.verdict(1, judge, court.judges[1])
    for forged in (
        court.verdict(1, judge, judge),
        court.verdict(1, judge, twin),
        court.verdict(1, judge, court.gateway),
        replace(good, conviction=replace(good.conviction, key=court.volunteers[2].key)),
    ):
        with pytest.raises(PeerFault):
            court.directory.add_notice(forged, 0)
    assert court.directory.add_notice(good, 0)
    assert not court.directory.add_notice(good, 0)
    assert not court.directory.is_serving(court.volunteers[1].key)


def test_a_verdict_spares_the_operators_listed_machines_and_bars_new_ones() -> None:
    court = Court()
    court.directory.add_notice(court.verdict(0, *court.judges[:2]), 0)
    assert court.directory.verdict_on(court.federation.add(Role.VOLUNTEER, "gate/v0"))
    assert court.directory.verdict_on(replace(court.volunteers[0], operator="gate/alias"))
    assert not court.directory.verdict_on(court.volunteers[8])
    assert not court.directory.verdict_on(court.federation.add(Role.VOLUNTEER, operator_of(1)))


def test_a_registrys_own_pause_makes_nobody_look_silent() -> None:
    court = Court()
    attendance, machine = Attendance(court.directory, 0), court.volunteers[0]
    attendance.join(machine.key, court.federation.enrolment(machine))
    attendance.tick(600)
    assert Outlook(attendance).removals((machine,)) == {}
    for now_s in range(601, 606):
        attendance.tick(now_s)
    assert Outlook(attendance).removals((machine,)) == {0: Removal.GONE}


def test_an_operator_is_held_to_its_invitation_but_may_replace_a_machine() -> None:
    """At once, since the first had no seat. `test_coming_back.py` has one that did."""
    court = Court()
    attendance, credential = (
        Attendance(Directory(court.federation.config), 0),
        court.federation.credential("gate/v0", 1),
    )
    first, second = (
        enrol(credential, court.federation.signers[machine.key], machine)
        for machine in court.volunteers[8:]
    )
    presence = attendance.join(first.machine.key, first)
    with pytest.raises(PeerFault, match="as many machines"):
        attendance.join(second.machine.key, second)
    presence.linked = False
    attendance.join(second.machine.key, second)
    assert Outlook(attendance).vote(0).enrolments == (second,)


def test_a_sibling_that_was_away_returns_and_no_new_key_does() -> None:
    court = Court()
    culprit, add = court.volunteers[1], court.federation.add
    absent = add(Role.VOLUNTEER, culprit.operator, address="y:1")
    later = court.federation.roster()
    conviction = convict(court.directory.newest, culprit.key, bytes(32), siblings(culprit, [later]))
    assert not conviction.bars(absent)
    for address in (culprit.address, absent.address, "z:1", ""):
        assert conviction.bars(add(Role.VOLUNTEER, culprit.operator, address=address))


def test_an_address_holds_one_machine_of_an_operator() -> None:
    court = Court()
    attendance, old = Attendance(court.directory, 0), court.volunteers[1]
    new = court.federation.add(Role.VOLUNTEER, old.operator, address=old.address)
    for machine in (old, new):
        attendance.join(machine.key, court.federation.enrolment(machine)).reachable = True
    assert [enrolment.machine for enrolment in Outlook(attendance).vote(0).enrolments] == [new]


@pytest.mark.parametrize("has_spare", [False, True])
def test_a_lost_judge_stays_listed_if_no_committee_could_be_drawn_without_it(
    has_spare: bool,
) -> None:
    court = Court()
    attendance, (lost, *others) = Attendance(court.directory, 0), court.judges
    if has_spare:
        others.append(court.federation.add(Role.JUDGE, f"court{JUDGES}"))
    attendance.join(lost.key, court.federation.enrolment(lost)).linked = False
    for now_s in range(100):
        for judge in others:
            attendance.join(judge.key, court.federation.enrolment(judge))
        attendance.tick(now_s)
    listed = {enrolment.machine for enrolment in Outlook(attendance).vote(0).enrolments}
    assert len(listed) == JUDGES
    assert (lost in listed) != has_spare


@pytest.mark.parametrize("lost", [1, 2])
def test_an_epoch_is_cut_short_once_two_groups_have_lost_their_judges(lost: int) -> None:
    court = Court()
    removals = {judge.key: Removal.GONE for judge in court.judges[:lost]}
    federation = court.federation
    roster = Roster(federation.config, federation.sign(federation.listing(), removals))
    now_s = roster.listing.starts_at_s + 10
    assert Timetable([roster], (), now_s, False).is_listing_due() == (lost == 2)


def test_a_pardon_lets_the_operator_back_but_never_the_key() -> None:
    court = Court()
    federation, convicted = court.federation, court.volunteers[0]
    court.directory.add_notice(court.verdict(0, *court.judges[:2]), 0)
    court.directory.add_notice(court.verdict(1, *court.judges[:2]), 0)
    pardoning = amended(federation.config, federation.groups.values(), pardons=(convicted.key,))
    court.directory.add_roster(
        roster_under(*pardoning, federation.listing(), federation.registries)
    )
    assert not court.directory.verdict_on(federation.add(Role.VOLUNTEER, "gate/v0"))
    assert court.directory.verdict_on(convicted)
    assert court.directory.verdict_on(federation.add(Role.VOLUNTEER, operator_of(1)))


def test_a_registry_that_has_restarted_recalls_a_dead_judge_from_anothers_vote() -> None:
    court = Court()
    attendance = Attendance(court.directory, 0)
    enrolments = tuple(map(court.federation.enrolment, court.judges))
    attendance.recall_judges(Vote(enrolments, (), ()))
    for now_s in range(100):
        attendance.tick(now_s)
    assert Outlook(attendance).vote(0).enrolments == enrolments


def test_no_amendment_waits_for_a_machine_that_is_leaving() -> None:
    court = Court()
    federation, attendance = court.federation, Attendance(court.directory, 0)
    later, _ = amended(federation.config, federation.groups.values())
    attendance.has_heard_all = True
    presence = attendance.join(court.volunteers[1].key, federation.enrolment(court.volunteers[1]))
    assert not attendance.is_ready_for(later)
    attendance.hear(presence, draining=True)
    assert attendance.is_ready_for(later)
