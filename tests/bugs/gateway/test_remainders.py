"""What the fixes for credit and for floods leave open. Real cores, a made-up clock.

Where a test has a case that passes, that case differs only in what opens the gap.
"""

import os

import pytest
from msgspec.structs import replace

from blindpair.client.attempt import Attempt, Query
from blindpair.client.shortlist import Choice
from blindpair.model import catalogue
from blindpair.protocol.polls import Offer, Poll, Submit
from tests.bugs.gateway.test_free_flood import spent_tokens, submit
from tests.bugs.outside.test_lost_answers import amend
from tests.gateway.test_setbacks import wrong_tags
from tests.gateway.test_waste import meter_of
from tests.support.rehearsal import STEP_S, Rehearsal, issuer_key, midway
from tests.support.tokens import mint


@pytest.mark.parametrize(("deaths", "has_begun"), [(2, True), (3, True), (2, False)])
def test_an_answer_outlives_gateways_that_each_die_with_the_rest_unfetched(
    deaths: int, has_begun: bool
) -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: person.text if has_begun else world.ledger.meters)
    for entries in range(1, deaths + 1):
        world.run_until(lambda entries=entries: len(meter_of(world).entries) == entries)  # type: ignore[misc]
        person.is_cut_off = True
        world.run(8)
        world.cores[world.gateways[0].key] = world.new_core()
        person.is_cut_off = False
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("restarts", [False, True])
def test_a_token_outlasts_one_bad_host_whatever_its_gateway_remembers(restarts: bool) -> None:
    """The question's other two committees are away for a minute."""
    world = Rehearsal(volunteers=24)
    person = world.ask(16)
    world.run_until(lambda: person.attempts)
    committee = world.committee_of(person)
    others = [each for each in world.volunteers.values() if each not in committee]
    wrong_tags(world, committee[0])
    for each in others:
        each.is_leaving = True
    world.run(20)
    if restarts:
        world.cores[world.gateways[0].key] = world.new_core()
    world.run(40)
    for each in others:
        each.is_leaving = False
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("change", ["a rule", "the model"])
def test_an_answer_outlives_every_pair_of_its_epoch(change: str) -> None:
    """One host of each leaves at an amendment, and the rest are drawn into new pairs."""
    world = Rehearsal(volunteers=40, min_operators=4)
    person = midway(world)
    gone = {host for host, _ in world.roster.pairs}
    small = {"model_name": "small", "model_digest": catalogue.load("small").digest}
    amend(world, gone, **(small if change == "the model" else {"min_operators": 5}))
    assert world.roster.pairs
    for key in gone:
        world.kill(world.volunteers[key])
    world.finish()
    assert person.is_answered, person.request.error


def test_a_token_that_the_ledger_has_just_refused_holds_no_seats() -> None:
    world, held = Rehearsal(), []
    [credit] = spent_tokens(world, 1)
    for _ in range(2):
        submit(world, credit)
        held.append(sum(len(each.seats) for each in world.core.health.volunteers.values()))
        world.run(3)
        assert not world.core.in_flight
    assert not held[1], f"a spent token holds {held[1]} seats again"


def test_one_token_cannot_have_an_honest_host_rested() -> None:
    world, credit = Rehearsal(), mint(issuer_key())
    committee, rested_s = world.draw_committee(), 0.0
    offer, query = Offer((bytes(8),) * 4), Query(world.model, "x", 1, 16)

    def is_rested() -> bool:
        return not world.core.health.members(committee, world.now_s, world.roster.epoch)

    assert not is_rested()
    for number in range(1, 9):
        choice = Choice(0, committee, world.roster, world.now_s)
        sound = Attempt(query, "", choice, offer, credit.holder, os.urandom(32)).question
        question = replace(sound, envelopes=(bytes(112), *sound.envelopes[1:]))
        step = Submit(credit.token, number, question, 88, False)
        world.core.poll(credit.holder.public, Poll(step=step), world.now_s)
        due_at_s = world.now_s + 6
        while world.now_s < due_at_s or is_rested():
            world.run(STEP_S)
            rested_s += STEP_S * is_rested()
    assert not rested_s, f"an honest host was rested for {rested_s} s"
