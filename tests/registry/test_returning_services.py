"""A service that is back, or new, is listed at once and with no new draw. All on paper."""

import pytest

from blindpair.protocol.config import Role
from blindpair.protocol.roster import Machine
from tests.registry.test_timetable import Town, four
from tests.support.federation import Federation
from tests.support.known_bugs import known_bug

GROUPS = {Role.GATEWAY: "gate", Role.RELAY: "front", Role.ISSUER: "front", Role.JUDGE: "court7"}


def two(federation: Federation, role: Role) -> list[Machine]:
    urls = (f"https://{role.value}{at}.example.org" for at in range(2))
    return [federation.add(role, GROUPS[role], url=url) for url in urls]


@pytest.mark.parametrize("role", GROUPS)
def test_a_second_one_is_listed_at_once(role: Role) -> None:
    federation = four(8)
    federation.add(role, GROUPS[role], url="https://first.example.org")
    town = Town(federation)
    drawn = town.roster
    town.join(spare := federation.add(role, GROUPS[role], url="https://spare.example.org"))
    assert town.run(30) == [2], "it is no spare"
    assert spare in town.roster.serving(role)
    assert (town.roster.pairs, town.roster.dealers) == (drawn.pairs, drawn.dealers)


def test_every_service_can_leave_in_turn_and_the_volunteers_keep_their_renewals() -> None:
    federation = four(9)
    leavers = Role.GATEWAY, Role.RELAY, Role.ISSUER  # A judge cannot withdraw.
    services = [each for role in leavers for each in two(federation, role)]
    town = Town(federation)
    for service in services:
        town.remove([service.key], for_good=True)
        assert town.run(5) == []
        town.attendance.presences[service.key].draining = False
        assert town.run(5) == [0]
        assert town.roster.is_serving(service.key)
    town.remove(town.roster.pairs[0][:1], for_good=True)
    assert town.run(5) == [0]


def test_one_that_hides_from_each_vote_ends_two_epochs_and_delays_no_other() -> None:
    town = Town(federation := four(8))
    town.join(shy := two(federation, Role.GATEWAY)[0])
    for _ in range(30):
        if town.outlook.wants_new_epoch(town.now_s):
            town.attendance.presences[shy.key].draining = True
            town.sign_listing()
            town.attendance.presences[shy.key].draining = False
        town.wait(1)
    assert town.roster.epoch == 3
    town.join(relay := two(federation, Role.RELAY)[0])
    assert town.run(5) == [0]
    assert town.roster.is_serving(relay.key)


@known_bug("T-answers-7", "the third waits")
def test_a_groups_third_service_to_return_in_one_draw_is_listed_at_once() -> None:
    federation = four(8)
    relay, _ = two(federation, Role.RELAY)
    town, renewals = Town(federation), []
    for _ in range(3):
        town.remove([relay.key], for_good=True)
        assert town.run(5) == []
        town.attendance.presences[relay.key].draining = False
        renewals.append(town.run(5))
    assert renewals[:2] == [[0], [0]]
    assert town.roster.is_serving(relay.key), "the third waits"
