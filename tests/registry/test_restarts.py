"""Who stays out, and who stays in, while registries restart one after another."""

import pytest

from blindpair.protocol.notices import Ground
from blindpair.protocol.roster import Publication
from blindpair.registry.agenda import Agenda, Call, Opening, Signed
from blindpair.registry.attendance import Attendance
from blindpair.registry.outlook import VERDICT_DUE_S, Outlook
from blindpair.registry.votes import Vote, derive_listing
from tests.support.quarrels import Town

CHEATER = 1


def restarted(town: Town, after_s: float = 0, *, has_rosters: bool = True) -> Outlook:
    """With the town's log and verdicts on its disk. Every machine has joined it."""
    directory = town.reader(has_rosters=has_rosters)
    for word in town.directory.log.words.values():
        directory.log.keep(word)
    for verdict in town.directory.verdicts.values():
        directory.uphold(verdict)
    outlook = Outlook(Attendance(directory, 0))
    enrolments = map(town.federation.enrolment, town.federation.machines)
    presences = [outlook.attendance.join(each.machine.key, each) for each in enrolments]
    for now_s in range(int(after_s) + 1):
        for presence in presences:
            presence.reachable, presence.heard_s = True, now_s
        outlook.tick(now_s)
    return outlook


def is_listed(town: Town, holders: int, after_s: float = 0) -> bool:
    """By three votes of four. The `holders` have restarted, and the rest vote for everyone."""
    federation = town.federation
    everyone = Vote(tuple(map(federation.enrolment, federation.machines)), tuple(town.keys), ())
    due_s = town.directory.newest.listing.starts_at_s + federation.config.rules.epoch_s
    votes = [restarted(town, after_s).vote(due_s)] * holders + [everyone] * (3 - holders)
    call = Call(2, 0, bytes(32), bytes(32), Publication())
    agenda = Agenda(Opening(2, tuple(Signed(at, call, bytes(64)) for at in range(3))))
    listed = derive_listing(federation.config, agenda, votes).machines
    return town.volunteers[CHEATER].key in {each.key for each in listed}


@pytest.mark.parametrize("holders", [2, 3])
def test_one_vote_cannot_list_a_suspended_machine_while_a_registry_is_away(holders: int) -> None:
    """Though no roster has shown the suspension as yet."""
    assert not is_listed(Town().accuse((2, CHEATER)), holders), "the cheater is listed"


def test_one_vote_cannot_keep_a_machine_out_by_calling_it_suspended() -> None:
    assert is_listed(Town().accuse((2, CHEATER)), holders=1)


@pytest.mark.parametrize("is_freed", [False, True])
def test_a_signed_suspension_ends_with_its_hour_or_with_a_verdict(is_freed: bool) -> None:
    town = Town()
    town.fail_check(CHEATER, 0, 3, 4)
    assert not is_listed(town.turn(3600), holders=2, after_s=VERDICT_DUE_S)
    assert is_listed(town.evict(0) if is_freed else town.turn(3900), 2, VERDICT_DUE_S)


def test_judges_have_their_whole_time_before_the_roster_removes_anybody() -> None:
    town = Town()
    town.fail_check(CHEATER, 0, 3, 4)
    assert not restarted(town, VERDICT_DUE_S - 1).removals(town.volunteers)
    assert restarted(town, VERDICT_DUE_S).removals(town.volunteers).keys() == {0, 1, 3, 4}


def test_no_group_falls_at_a_registry_that_has_no_roster_yet() -> None:
    town = Town(200, cap=5).accuse(*((1 + 40 * n, 2 + n) for n in range(4)))  # groups of five
    assert len(town.out()) == 8
    assert restarted(town, has_rosters=False).removals(town.volunteers).keys() == town.out()


def test_a_resting_cheater_gets_no_new_key_from_a_registry_that_has_just_restarted():
    town = Town()
    town.accuse((0, 1), ground=Ground.CONFLICT)
    fresh = town.volunteers[town.add(town.volunteers[1].operator)]

    def is_fit(after_s):
        return fresh in [each.enrolment.machine for each in restarted(town, after_s).fit()]

    assert not is_fit(60)
    assert not is_fit(1), "a restart lets it back"


def test_nor_does_it_wait_for_a_verdict_again_under_its_own_key():
    town = Town().accuse((0, CHEATER), ground=Ground.CONFLICT)
    assert is_listed(town, holders=3), "a verdict may yet free it"
    town.leave(CHEATER)
    town.turn(after_s=300)
    town.federation.machines.append(town.volunteers[CHEATER])
    assert not is_listed(town, holders=3)
