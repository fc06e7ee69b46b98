"""Who stays out, and who stays in, while registries restart one after another."""

import pytest
from blindpair.registry.suspension import VERDICT_DUE_S, Record
from tests.registry.test_suspension import Town

from blindpair.base.codec import Decoder, encode
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import Publication, Removal
from blindpair.registry.agenda import Agenda, Call, Opening, Signed
from blindpair.registry.attendance import STARTUP_S, Attendance
from blindpair.registry.votes import Vote, derive_listing, held_by_majority
from tests.support.known_bugs import known_bug

CHEATER = 1
_decode_record: Decoder[Record] = Decoder(Record)


def restarted(town: Town) -> Attendance:
    """With the town's suspensions on its disk, but no roster, and nobody has joined yet."""
    attendance = Attendance(Directory(town.federation.config), 0)
    record = _decode_record(encode(town.suspensions.record()))
    attendance.suspensions.restore(record, town.suspensions.now_s)
    return attendance


def show_suspended(town: Town) -> None:
    removals = {town.keys[CHEATER]: Removal.SUSPENDED}
    town.directory.add_roster(town.federation.sign(town.directory.newest.listing, removals))


def is_listed(town: Town, holders: int) -> bool:
    """By three votes of four. The `holders` have restarted, and the rest vote for everyone."""
    federation = town.federation
    enrolments = tuple(map(federation.enrolment, federation.machines))
    holder = restarted(town)
    for each in enrolments:
        holder.join(each.machine.key, each).reachable = True
    votes = [holder.vote()] * holders + [Vote(enrolments, tuple(town.keys), ())] * (3 - holders)
    call = Call(2, 0, bytes(32), bytes(32), Publication())
    agenda = Agenda(Opening(2, tuple(Signed(at, call, bytes(64)) for at in range(3))))
    return town.volunteers[CHEATER] in derive_listing(federation.config, agenda, votes).machines


@pytest.mark.parametrize(
    "is_shown", [True, pytest.param(False, marks=known_bug("N-check-1", "the cheater is listed"))]
)
def test_one_vote_cannot_list_a_suspended_machine_while_a_registry_is_away(is_shown: bool) -> None:
    """No majority has suspended it yet, if the third has lied and the fourth been away since."""
    town = Town(registries=4).accuse((2, CHEATER))
    if is_shown:
        show_suspended(town)
    assert CHEATER in town.out()
    assert not is_listed(town, holders=2), "the cheater is listed"


@pytest.mark.parametrize("holders", [2, 3])
def test_nor_one_that_a_majoritys_votes_have_left_out_of_an_epoch(holders: int) -> None:
    town = Town(registries=4).accuse((2, CHEATER))
    assert CHEATER in town.out()
    votes = [restarted(town).vote()] * holders + [Vote((), (), ())] * (4 - holders)
    town.suspensions.note_majority(held_by_majority(town.federation.config, votes))
    assert is_listed(town, holders=2) == (holders == 2)


def test_one_vote_cannot_keep_a_machine_out_by_calling_it_suspended() -> None:
    town = Town(registries=4).accuse((2, CHEATER))
    show_suspended(town)
    town.out()
    assert is_listed(town, holders=1)


def test_a_liar_has_no_word_to_second_when_only_one_registry_was_told_of_a_quarrel() -> None:
    town = Town(registries=4).accuse((2, CHEATER))
    assert CHEATER in town.out()
    assert restarted(town).vote().suspended == ()


@pytest.mark.parametrize("is_freed", [False, True])
def test_a_signed_suspension_ends_with_its_hour_or_with_a_verdict(is_freed: bool) -> None:
    town = Town(registries=4)
    manifest = town.conflict(CHEATER, 2, 3, 4)
    show_suspended(town)
    town.out(VERDICT_DUE_S)
    assert not is_listed(town, holders=2)
    if is_freed:
        town.evict(2, manifest)
    town.out(VERDICT_DUE_S + (1 if is_freed else 3600))
    assert is_listed(town, holders=2)


def one_quarrel_from_falling() -> Town:
    town = Town(200)  # forty groups of five
    assert len(town.accuse(*((1 + 40 * n, 2 + n) for n in range(4))).out()) == 8
    return town


@pytest.mark.parametrize("is_wiped", [False, True])
def test_no_group_falls_at_a_registry_that_has_no_roster_yet(is_wiped: bool) -> None:
    town = one_quarrel_from_falling()
    attendance, honest = restarted(town), town.volunteers[161]
    if is_wiped:
        attendance = Attendance(Directory(town.federation.config), 0)
        for each in town.suspensions.record().suspensions:
            attendance.suspensions.adopt(each)
    attendance.join(honest.key, town.federation.enrolment(honest))
    assert attendance.tick(0.25) == {}
    assert not attendance.suspensions.holds(honest)


def test_a_thin_roster_lowers_no_allowance_until_all_have_had_time_to_join() -> None:
    town = one_quarrel_from_falling()
    attendance, honest = restarted(town), town.volunteers[161]
    del town.federation.machines[-150:]
    attendance.directory.add_roster(town.federation.roster(2).signed)
    attendance.tick(0.25)
    assert not attendance.suspensions.holds(honest)
    for now_s in range(1, int(STARTUP_S) + 2):
        attendance.tick(now_s)
    assert attendance.suspensions.holds(honest)
