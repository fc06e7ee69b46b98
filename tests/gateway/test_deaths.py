"""An honest asker keeps its answer and its one charge, whatever dies and whatever is lost."""

from itertools import cycle
from random import Random

import pytest
from msgspec.structs import replace

from blindpair.gateway.attempt import Attempt
from blindpair.gateway.batch import Save
from blindpair.gateway.core import Core
from blindpair.protocol.polls import Poll, Reply
from tests.support.mishaps import cut_the_power, go_on_until, persist, restart, wrong_tags
from tests.support.rehearsal import STEP_S, Person, Rehearsal, midway
from tests.support.stand_ins import Ledger, round_trip_ms_for


def is_answered_on_one_charge(world: Rehearsal, person: Person) -> bool:
    assert person.is_answered, person.request.error
    return world.ledger.charges == 1


def attempt_of(world: Rehearsal, person: Person) -> Attempt | None:
    """Its last, if its gateway has accepted that."""
    manifest = person.attempts[-1].manifest if person.attempts else b""
    return world.core_of(person).attempts.get(manifest)


def lose_replies_and_the_gateway(world: Rehearsal, person: Person, for_s: float = 5) -> None:
    """The worst death: all that was made has left, none has arrived, and the hosts forget it."""
    go_on_until(world, person, lambda: (it := attempt_of(world, person)) and it.output.count)
    person.alter_reply = lambda _: Reply()
    world.run(for_s)
    world.cores |= {(key := person.session.route.gateway.key): world.new_core(key)}
    world.lose_work()
    person.alter_reply = lambda reply: reply


def suffer_the_worst_death(world: Rehearsal) -> Person:
    world.set_pace(0.01)
    person = midway(world)
    lose_replies_and_the_gateway(world, person, 8)
    world.run_until(lambda: attempt_of(world, person))
    return person


def test_an_answer_does_not_crawl_after_the_worst_death() -> None:
    world = Rehearsal()
    person = suffer_the_worst_death(world)
    world.run(10)
    assert person.is_answered


@pytest.mark.parametrize("liars", [1, 2, 3])
@pytest.mark.parametrize("dies_again", [False, True])
def test_an_answer_outlives_the_worst_death_and_then_a_wrong_tag(
    liars: int, dies_again: bool
) -> None:
    world = Rehearsal(volunteers=40)
    person = suffer_the_worst_death(world)
    for count in range(2, 2 + liars):
        go_on_until(world, person, lambda: world.ledger.writes == count)  # noqa: B023
        wrong_tags(world, world.committee_of(person)[0])
    if dies_again:
        lose_replies_and_the_gateway(world, person)
    persist(world, person)
    assert world.ledger.writes >= 2 + liars
    assert is_answered_on_one_charge(world, person)


def test_a_question_that_shares_its_polls_does_not_crawl_after_a_death() -> None:
    """It has every other poll."""
    world, turns = Rehearsal(), cycle((True, False))
    person = suffer_the_worst_death(world)
    person.alter_poll = lambda poll: poll if next(turns) else Poll()
    world.run(10)
    assert is_answered_on_one_charge(world, person)


@pytest.mark.parametrize("deaths", [7, 8, 10])
def test_an_answer_outlives_the_worst_death_of_every_attempt_but_its_last(deaths: int) -> None:
    world = Rehearsal()
    person = suffer_the_worst_death(world)
    world.set_pace(0.15)
    for _ in range(deaths - 1):
        lose_replies_and_the_gateway(world, person, 1)
    persist(world, person)
    assert world.ledger.writes > deaths
    assert is_answered_on_one_charge(world, person)


@pytest.mark.parametrize("away_s", [0, 200])
@pytest.mark.usefixtures("adopted_or_retried")
def test_an_answer_outlives_a_death_and_then_a_reply_that_a_living_gateway_lost(
    away_s: float,
) -> None:
    world = Rehearsal(gateways=2)
    person = suffer_the_worst_death(world)
    first = world.core_of(person)
    person.alter_reply = lambda _: Reply()
    world.run(3)
    person.is_cut_off, person.alter_reply = True, lambda reply: reply
    world.run(away_s)
    world.unreachable.add(first)
    person.is_cut_off = False
    persist(world, person)
    assert is_answered_on_one_charge(world, person)


@pytest.mark.parametrize("tokens", [16, 100, 300])
@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("loses_work", [False, True])
def test_an_honest_token_outlasts_seven_deaths(tokens: int, seed: int, loses_work: bool) -> None:
    """They come whenever chance has it, with replies on the way."""
    dice = Random(seed)
    world = Rehearsal(gateways=dice.choice((1, 2)))
    world.set_pace(dice.choice((0.01, 0.05, 0.12)))
    person = world.ask(tokens)
    world.run_until(lambda: person.accepted_at_s)
    for _ in range(7):
        go_on_until(world, person, lambda: attempt_of(world, person))
        world.run(dice.uniform(0, 4))
        person.alter_reply = lambda _: Reply()
        world.run(dice.choice((0, 1, 3)))
        person.is_cut_off, person.alter_reply = True, lambda reply: reply
        key = person.attempts[-1].gateway
        world.run(dice.choice((0, 0, 2, 8)))
        world.cores[key] = world.new_core(key)
        if loses_work:
            world.lose_work()
        person.is_cut_off = False
    persist(world, person)
    assert is_answered_on_one_charge(world, person)


@pytest.mark.parametrize("tokens", [16, 100, 300])
@pytest.mark.parametrize("pace_s", [0.005, 0.1])
@pytest.mark.parametrize("mishap", ["is lost", "is altered"])
def test_a_client_that_missed_only_the_last_reply_continues_three_minutes_later(
    tokens: int, pace_s: float, mishap: str
) -> None:
    world = Rehearsal()
    world.set_pace(pace_s)
    person = world.ask(tokens)

    def spoil_the_last(reply: Reply) -> Reply:
        if not (reply.stream and reply.stream.has(tokens - 1)):
            return reply
        person.is_cut_off, (a, b) = True, reply.stream.sealed
        altered = replace(reply.stream, sealed=(bytes(len(a)), b))
        return Reply(altered if mishap == "is altered" else None)

    person.alter_reply = spoil_the_last
    world.run(180)
    person.is_cut_off, person.alter_reply = False, lambda reply: reply
    world.ask_again(person)
    world.finish()
    assert is_answered_on_one_charge(world, person)


@pytest.mark.parametrize("dies", [False, True])
@pytest.mark.parametrize("away_s", [20, 60, 95, 110, 3600])
@pytest.mark.usefixtures("adopted_or_retried")
def test_a_client_loses_nothing_however_long_it_is_away(away_s: float, dies: bool) -> None:
    world = Rehearsal()
    person = midway(world)
    person.is_present = False
    world.run(min(away_s, 150))
    world.now_s += max(0, away_s - 150)
    if dies:
        restart(world)
    person.is_present = True
    world.finish()
    if person.is_paused:
        world.ask_again(person)
        world.finish()
    assert is_answered_on_one_charge(world, person)


@pytest.mark.parametrize("deaths", [2, 3, 4, 5])
@pytest.mark.parametrize("away_s", [1.5, 8])
@pytest.mark.parametrize("pace_s", [0.01, 0.02])
@pytest.mark.parametrize("loses_work", [False, True])
def test_an_answer_outlives_gateways_that_each_die_with_the_rest_unfetched(
    deaths: int, away_s: float, pace_s: float, loses_work: bool
) -> None:
    world = Rehearsal()
    world.set_pace(pace_s)
    person = world.ask()
    for _ in range(deaths):
        world.run_until(lambda: world.core.attempts)
        person.is_cut_off = True
        world.run(away_s)
        (cut_the_power if loses_work else restart)(world)
        person.is_cut_off = False
    world.finish()
    assert world.ledger.writes == 1 + deaths * loses_work
    assert is_answered_on_one_charge(world, person)


@pytest.mark.parametrize("gateways", [1, 4])
@pytest.mark.usefixtures("adopted_or_retried")
def test_an_answer_goes_on_through_a_restart_of_each_gateway_in_turn(gateways: int) -> None:
    """Its client is never away, and needs no second try."""
    world = Rehearsal(gateways=gateways)
    world.set_pace(0.1, round_trip_ms_for(0.1))
    person = world.ask()
    for have in (20, 80, 140, 200):
        world.run_until(lambda: len(person.text) > have)  # noqa: B023
        world.cores |= {(key := person.session.route.gateway.key): world.new_core(key)}
    world.finish()
    assert is_answered_on_one_charge(world, person)


def test_an_answer_goes_on_from_ticket_0_after_a_restore() -> None:
    world = Rehearsal()
    world.set_pace(0.1)
    person = midway(world)
    world.ledger = Ledger(is_up=False)
    world.kill(world.committee_of(person)[0])
    world.run(20)
    world.ledger.is_up = True
    world.finish()
    assert is_answered_on_one_charge(world, person)


def test_a_client_that_is_away_in_each_of_three_tries_keeps_its_token() -> None:
    """Each committee finishes without it."""
    world = Rehearsal()
    person = world.ask()
    for _ in range(3):
        world.run_until(lambda: world.work[world.core])
        world.run(1)
        person.is_cut_off = True
        world.run(180)
        person.is_cut_off = False
        world.ask_again(person)
    world.finish()
    assert is_answered_on_one_charge(world, person)


@pytest.mark.parametrize("back_s", [74, 82])
def test_a_client_that_comes_back_to_a_whole_answer_has_it_by_its_deadline(back_s: float) -> None:
    world = Rehearsal()
    world.set_pace(0.1)
    person = world.ask()
    world.run_until(lambda: person.text)
    person.is_cut_off = True
    world.run(back_s)
    person.is_cut_off = False
    world.finish()
    assert is_answered_on_one_charge(world, person)


@pytest.mark.parametrize("deaths", [1, 2])
def test_a_long_answer_outlives_its_gateways_while_a_write_takes_a_second(deaths: int) -> None:
    world = Rehearsal(volunteers=24)
    world.set_pace(0.03)
    save, slow = world._save, list[tuple[float, Core, Save]]()
    world._save = lambda core, batch: slow.append((world.now_s + 1, core, batch))  # type: ignore[assignment, method-assign]
    person = world.ask(1000)
    while not person.request.is_over:
        world.run(STEP_S)
        while slow and slow[0][0] <= world.now_s:
            save(*slow.pop(0)[1:])
            world.carry_out(world.core)
        if world.now_s - person.asked_at_s in (8, 25)[:deaths]:
            cut_the_power(world)
    assert len(person.attempts) > deaths
    assert is_answered_on_one_charge(world, person)


@pytest.mark.parametrize("away_s", [15, 20, 25, 30])
@pytest.mark.usefixtures("adopted_or_retried")
def test_an_answer_outlives_a_gateway_that_dies_while_its_client_is_away(away_s: float) -> None:
    world = Rehearsal(gateways=2)
    world.set_pace(0.1)
    person = midway(world)
    person.is_cut_off = True
    world.run(away_s)
    world.down.add(world.core_of(person))
    person.is_cut_off = False
    world.finish()
    assert person.is_answered, f"{person.request.error}, after {len(person.text)} of 300"


@pytest.mark.parametrize("loses_a_host", [False, True])
def test_a_client_that_was_away_for_three_minutes_continues_on_its_token(
    loses_a_host: bool,
) -> None:
    world = Rehearsal()
    person = midway(world)
    person.is_cut_off = True
    if loses_a_host:
        [attempt] = world.core.in_flight
        world.run_until(lambda: attempt.output.count > 260)
        world.kill(world.committee_of(person)[0])
    world.run(180)
    person.is_cut_off = False
    world.ask_again(person)
    world.finish()
    assert is_answered_on_one_charge(world, person)
