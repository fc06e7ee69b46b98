import itertools
from collections.abc import Callable
from random import Random

import pytest
from msgspec import structs
from msgspec.structs import replace

from blindpair.client.session import BUSY_DAY_BATCH, Route, Session
from blindpair.protocol.assignment import in_order, open_count
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Machine, Removal, Roster
from tests.support.federation import Federation, operator_of
from tests.support.rehearsal import Rehearsal

Fate = Callable[[Route], str]


@pytest.fixture(scope="module")
def roster() -> Roster:
    federation = Federation()
    for _ in range(3):
        federation.add(Role.RELAY, "front")
        federation.add(Role.GATEWAY, "gate")
    return federation.roster()


def test_clients_that_began_apart_stop_together_and_after_any_answer(roster: Roster) -> None:
    rules = roster.config.rules
    starts = [1000 + step / 7 for step in range(700)]
    ends = [Session(roster, Random(), start_s).ends_at_s for start_s in starts]
    assert all(end_s % rules.poll_boundary_s == 0 for end_s in ends)
    assert all(
        end_s > start_s + rules.acceptance_s + rules.deadline_s
        for start_s, end_s in zip(starts, ends, strict=True)
    )


def play(session: Session, roster: Roster, polls: int, fate: Fate) -> list[Route]:
    """The route of each poll. Probes are played too, and are not listed."""
    routes = []
    for _ in range(polls):
        route, probe = session.depart(roster, session.next_at_s)
        routes.append(route)
        for each in filter(None, (route, probe)):
            if fate(each) == "answer":
                session.answered(each)
            elif fate(each) == "error":
                session.failed(each)
    return routes


def unless(trouble: str, *machines: Machine) -> Fate:
    return lambda route: trouble if {route.relay, route.gateway} & {*machines} else "answer"


def test_the_pace_is_steady_through_errors_and_a_pause_brings_no_burst(roster: Roster) -> None:
    session, times = Session(roster, Random(1), 0.25), []
    for pause_s in (0, 0, 0, 0, 3.2, 0, 0):
        times.append(session.next_at_s)
        session.failed(session.depart(roster, session.next_at_s + pause_s)[0])
    assert times == [0.25, 1.25, 2.25, 3.25, 4.25, 8.25, 9.25]


def test_a_route_that_answers_is_kept_and_nobody_else_is_probed(roster: Roster) -> None:
    session = Session(roster, Random(1), 0)
    first = session.route
    for _ in range(9):
        assert session.depart(roster, session.next_at_s) == (first, None)
        session.answered(first)


@pytest.mark.parametrize(("trouble", "polls", "relays"), [("silence", 4, 3), ("error", 2, 2)])
def test_all_who_lose_a_gateway_try_other_relays_and_then_meet_at_the_next(
    roster: Roster, trouble: str, polls: int, relays: int
) -> None:
    first, second, _ = in_order(roster)
    for seed in range(20):
        session = Session(roster, Random(seed), 0)
        *lost, found = play(session, roster, polls + 1, unless(trouble, first))
        assert len({route.relay for route in lost}) == relays
        assert {route.gateway for route in lost} == {first}
        assert found.gateway == second


@pytest.mark.parametrize(
    ("ours", "other", "moves"),
    [("error", "answer", True), ("answer", "answer", False), ("silence", "answer", False),
     ("error", "error", False)],
)  # fmt: skip
def test_the_poll_after_an_error_moves_only_if_another_relay_has_found_the_same(
    roster: Roster, ours: str, other: str, moves: bool
) -> None:
    session = Session(roster, Random(1), 0)
    [first] = play(session, roster, 1, lambda _: "error")
    routes = session.recheck(roster)
    assert [route.gateway == first.gateway for route in routes] == [True, False]
    assert first.relay not in {route.relay for route in routes}
    for route, fate in zip(routes, (ours, other), strict=True):
        if fate != "silence":
            (session.answered if fate == "answer" else session.failed)(route)
    assert session.recheck(roster) == []
    [then] = play(session, roster, 1, lambda _: "answer")
    assert (then.gateway != first.gateway) == moves


@pytest.mark.parametrize("trouble", ["silence", "error"])
@pytest.mark.parametrize("outage", range(1, 12))
def test_a_client_whose_own_link_was_down_is_still_at_its_gateway(
    roster: Roster, trouble: str, outage: int
) -> None:
    session = Session(roster, Random(outage), 0)
    routes = play(session, roster, outage, lambda _: trouble)
    routes += play(session, roster, 5, lambda _: "answer")
    assert {route.gateway for route in routes} == {in_order(roster)[0]}


@pytest.mark.parametrize("trouble", ["silence", "error"])
def test_one_relay_cannot_drive_a_client_to_another_gateway(roster: Roster, trouble: str) -> None:
    session = Session(roster, Random(1), 0)
    first = session.route
    routes = play(session, roster, 20, lambda route: trouble if route == first else "answer")
    assert {route.gateway for route in routes} == {first.gateway}


@pytest.mark.parametrize("trouble", ["silence", "error"])
def test_the_only_route_that_works_is_found(roster: Roster, trouble: str) -> None:
    dead = (*roster.listed(Role.RELAY)[1:], *in_order(roster)[:2])
    fate = unless(trouble, *dead)
    for seed in range(50):
        routes = play(Session(roster, Random(seed), 0), roster, 90, fate)
        assert fate(routes[-1]) == "answer"


@pytest.mark.parametrize(("seats", "used"), [(1, 1), (700, 1), (701, 2), (9000, 3)])
def test_clients_share_as_few_gateways_as_the_seats_need(seats: int, used: int) -> None:
    federation = Federation(seats_per_gateway=700)
    for number in range(2):
        federation.add(Role.VOLUNTEER, operator_of(number), address="x:1", capacity=seats)
    federation.add(Role.RELAY, "front")
    groups = ["court1", "gate", "court0"]
    last, first, second = (federation.add(Role.GATEWAY, group).key for group in groups)

    def starts(roster: Roster) -> set[bytes]:
        return {Session(roster, Random(seed), 0).route.gateway.key for seed in range(50)}

    assert starts(federation.roster(1)) == starts(federation.roster(2))
    assert starts(federation.roster()) == set([first, second, last][:used])
    removed = federation.sign(federation.listing(), {first: Removal.GONE})
    assert starts(Roster(federation.config, removed)) == set([second, last][:used])


def test_two_hosts_cannot_split_the_crowd_by_boasting_of_seats() -> None:
    federation = Federation()
    for number, seats in enumerate([2**32 - 1] * 2 + [20] * 4):
        federation.add(Role.VOLUNTEER, operator_of(number), address="x:1", capacity=seats)
    listing = replace(federation.listing(), pairs=((0, 1), (2, 3), (4, 5)))
    assert [machine.capacity for machine in listing.machines[:2]] == [2**32 - 1] * 2
    assert open_count(Roster(federation.config, federation.sign(listing))) == 1


def test_the_first_group_cannot_take_every_open_place() -> None:
    federation = Federation()
    for group in ("gate", "gate", "gate", "court0", "court1"):
        federation.add(Role.GATEWAY, group)
    groups = [gateway.group for gateway in in_order(federation.roster())]
    assert groups == ["gate", "court0", "court1", "gate", "gate"]


@pytest.fixture(scope="module")
def wide() -> Roster:
    """All three of its gateways are open."""
    return Rehearsal(gateways=3, seats_per_gateway=1).roster


def early_sessions(roster: Roster, *crowds: int) -> list[Session]:
    sessions = [Session(roster, Random(seed), 0, is_early=True) for seed in range(100)]
    for session, crowd in itertools.product(sessions, crowds):
        session.place(roster, crowd)
    return sessions


def test_on_a_quiet_day_early_sessions_meet_at_one_gateway_and_end_at_any_time(
    wide: Roster,
) -> None:
    sessions = early_sessions(wide, BUSY_DAY_BATCH - 1, 1000)
    assert {session.route.gateway for session in sessions} == {in_order(wide)[0]}
    ends_s = [session.ends_at_s for session in sessions]
    assert wide.config.rules.deadline_s < min(ends_s) < max(ends_s) - 240
    for session in sessions:
        session.prolong(1)
    assert [session.ends_at_s for session in sessions] == ends_s


def test_on_a_busy_day_they_spread_out_and_cost_no_more_polls(wide: Roster) -> None:
    sessions = early_sessions(wide, BUSY_DAY_BATCH, 0)
    assert {session.route.gateway for session in sessions} == set(in_order(wide))
    assert {session.ends_at_s for session in sessions} == {Session(wide, Random(), 0).ends_at_s}


def _look_for_room(roster: Roster, session: Session, full: list[Machine]) -> None:
    """It takes a word from each gateway at most, and one to learn what kind of day it is."""
    for _ in range(len(in_order(roster)) + 1):
        session.place(roster, BUSY_DAY_BATCH, is_full=session.route.gateway in full)
    assert session.is_placed


@pytest.mark.parametrize("is_early", [False, True])
@pytest.mark.parametrize(
    ("full", "ends"), [(1, {1, 2}), (2, {2}), (3, {3}), (4, {4}), (5, {0, 1, 2})]
)
def test_a_new_session_takes_a_standby_only_once_every_open_gateway_has_said_that_it_is_full(
    is_early: bool, full: int, ends: set[int]
) -> None:
    roster = Rehearsal(gateways=5, seats_per_gateway=8).roster
    gateways, found = in_order(roster), set()
    for seed in range(60):
        session = Session(roster, Random(seed), 0, is_early=is_early)
        _look_for_room(roster, session, gateways[:full])
        found.add(gateways.index(session.route.gateway))
    assert found == ends


@pytest.mark.parametrize(("load", "moves"), [(8, False), (9, True)])
def test_a_full_gateway_that_has_only_just_opened_is_passed_over(load: int, moves: bool) -> None:
    """Its own batches have been empty, so only the roster shows that the day is busy."""
    world = Rehearsal(gateways=5, seats_per_gateway=8)
    signed = world.federation.sign(structs.replace(world.listing, load=load))
    session = Session(roster := Roster(world.roster.config, signed), Random(1), 0)
    first = session.route.gateway
    session.place(roster, 0, is_full=True)
    assert (session.route.gateway != first) == moves


def test_a_full_gateway_sends_no_new_session_back_to_the_one_that_it_lost() -> None:
    roster = Rehearsal(gateways=5, seats_per_gateway=8).roster
    gateways = in_order(roster)
    for seed in range(20):
        session = Session(roster, Random(seed), 0)
        lost, met = session.route.gateway, []
        for at_s in range(3):
            for route in filter(None, session.depart(roster, at_s)):
                (session.failed if route.gateway == lost else session.answered)(route)
        while (ours := session.route.gateway) != gateways[-1]:
            met.append(ours)
            session.place(roster, BUSY_DAY_BATCH, is_full=True)
        assert (len(met), lost in met) == (3, False)


def test_no_later_word_moves_a_session_nor_any_on_a_quiet_day(wide: Roster) -> None:
    settled, for_cover = (
        Session(wide, Random(1), 0),
        Session(wide, Random(1), 0, in_order(wide)[0].key),
    )
    _look_for_room(wide, settled, [])
    quiet = (Session(wide, Random(1), 0, is_early=each) for each in (False, True))
    for session, crowd in ((settled, 1000), (for_cover, 1000), *((it, 0) for it in quiet)):
        route = session.route
        session.place(wide, crowd, is_full=True)
        assert session.route == route


def test_an_early_session_is_placed_though_it_was_given_a_gateway(wide: Roster) -> None:
    session = Session(wide, Random(1), 0, in_order(wide)[1].key, is_early=True)
    session.place(wide, 0)
    assert session.is_placed


def test_a_session_leaves_a_relay_that_the_roster_no_longer_lists() -> None:
    """One that lasts an hour would otherwise go on showing its address to an expelled group."""
    federation = Federation()
    federation.add(Role.GATEWAY, "gate")
    former = federation.add(Role.RELAY, "front")
    session = Session(federation.roster(), Random(1), 0)
    federation.machines.remove(former)
    present = federation.add(Role.RELAY, "front")
    assert session.depart(federation.roster(2), 0)[0].relay == present


@pytest.mark.parametrize("trouble", ["silence", "error"])
def test_a_group_of_many_dead_relays_costs_one_try(trouble: str) -> None:
    federation = Federation()
    federation.add(Role.GATEWAY, "gate")
    honest = federation.add(Role.RELAY, "front")
    dead = [federation.add(Role.RELAY, "other") for _ in range(100)]
    roster = federation.roster()
    for seed in range(20):
        session = Session(roster, Random(seed), 0)
        assert play(session, roster, 3, unless(trouble, *dead))[-1].relay == honest


def test_an_early_session_leaves_each_slow_relay_once_and_keeps_its_gateway(roster: Roster) -> None:
    session, routes = Session(roster, Random(1), 0, is_early=True), []
    for _ in range(10):
        routes.append(session.route)
        session.slowed(roster, session.route)
    count = len(roster.serving(Role.RELAY))
    assert len(set(routes[:count])) == count > 1
    assert len(set(routes[count - 1 :])) == len({route.gateway for route in routes}) == 1


@pytest.mark.parametrize(("crowd", "stands_by"), [(BUSY_DAY_BATCH, True), (0, False)])
def test_only_on_a_busy_day_do_a_lost_gateways_clients_go_to_the_standby(
    crowd: int, stands_by: bool
) -> None:
    roster = Rehearsal(gateways=4, seats_per_gateway=8).roster
    for session in early_sessions(roster, crowd):
        found = play(session, roster, 3, unless("error", session.route.gateway))[-1]
        assert (found.gateway == in_order(roster)[-1]) == stands_by


def test_a_session_that_is_told_to_slow_down_does_so_and_blames_no_gateway(roster: Roster) -> None:
    session, sent = Session(roster, Random(1), 0), []
    first = session.route
    for at_s in range(20):
        assert session.depart(roster, at_s) == (first, None)
        if not session.skips(first, at_s):
            sent.append(at_s)
            session.answered(first)
            session.paced(roster, first, at_s, 4 if at_s < 12 else 0)
    assert sent == [0, 4, 8, *range(12, 20)]


def test_an_early_session_leaves_each_relay_that_slows_it_once_and_then_obeys(
    roster: Roster,
) -> None:
    """A relay could otherwise let one client's polls into chosen batches only."""
    session, sent = Session(roster, Random(1), 0, is_early=True), {}
    for at_s in range(12):
        route, _ = session.depart(roster, at_s)
        if not session.skips(route, at_s):
            sent[at_s] = route.relay
            session.answered(route)
            session.paced(roster, route, at_s, 3)
    assert list(sent) == [0, 1, 2, 5, 8, 11]
    assert len({sent[at_s] for at_s in range(3)}) == 3
    assert {sent[at_s] for at_s in (5, 8, 11)} == {sent[2]}
