"""What one credit token buys, and what its committees are paid."""

import os
from typing import Any

import pytest

from blindpair.client.attempt import Attempt, Query
from blindpair.client.shortlist import Choice
from blindpair.ledger.meter import SPARE_TOKENS, payouts
from blindpair.protocol.dispatch import Tokens
from blindpair.protocol.polls import Offer, Poll, Submit
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Rehearsal, issuer_key, midway
from tests.support.tokens import mint


def read_from_an_accomplice(gateways: int, withholds: bool) -> tuple[Rehearsal, list[int]]:
    """Eight different questions on one token. Returns how much host A could read of each."""
    world, credit, read = Rehearsal(gateways=gateways, seats=8), mint(issuer_key()), []
    world.set_pace(0.04 if withholds else 0.1)
    committee = world.draw_committee()
    accomplice = world.volunteers[committee.hosts[0]]
    seen: dict[bytes, int] = {}
    tell = world.tell

    def leak(core: Any, volunteer: Any, message: Any) -> None:
        if volunteer is accomplice and isinstance(message, Tokens):
            seen[message.manifest] = message.index + len(message.sealed) // 6
            if withholds:
                return
        tell(core, volunteer, message)

    world.tell = leak  # type: ignore[method-assign]
    choice, offer = Choice(0, committee, world.roster, 0), Offer((bytes(8),) * 4)
    for number in range(1, 9):
        query = Query(world.model, f"question {number}", number, 300)
        attempt = Attempt(query, "", choice, offer, credit.holder, os.urandom(32))
        core = world.cores[world.gateways[number % gateways].key]
        step = Submit(credit.token, number, attempt.question, 88, number > 1)
        core.poll(credit.holder.public, Poll(step=step), world.now_s)
        until_s = world.now_s + 60
        world.run_until(lambda: seen.get(attempt.manifest) == 300 or world.now_s > until_s)  # noqa: B023
        read.append(seen.get(attempt.manifest, 0))
    world.close()
    return world, read


@pytest.mark.parametrize("withholds", [False, True])
@pytest.mark.parametrize("gateways", [1, 2])
def test_an_accomplice_host_makes_a_token_worth_two_answers_at_most(
    gateways: int, withholds: bool
) -> None:
    """One answer more is what a client that was cut off needs, so no rule can deny it.

    With `withholds` the accomplice reports nothing, so the gateway counts no output as produced.
    """
    _, read = read_from_an_accomplice(gateways, withholds)
    assert sum(read) <= 2 * (300 + SPARE_TOKENS), read


@pytest.mark.parametrize("gateways", [1, 2])
def test_pay_for_output_that_both_hosts_signed_is_never_taken_back(gateways: int) -> None:
    world, read = read_from_an_accomplice(gateways, withholds=False)
    paid = set(payouts(world.ledger.meters.values()).values())
    assert paid == {sum(read)}, f"each member made {sum(read)} output tokens, and earned {paid}"


@pytest.mark.parametrize("away_s", [20, 30])
def test_an_answer_goes_on_if_its_gateway_debits_it_unseen_and_dies(away_s: float) -> None:
    world = Rehearsal(gateways=2)
    world.set_pace(0.1)
    person = midway(world)
    person.is_cut_off = True
    world.run(away_s)
    world.down.add(world.core_of(person))
    person.is_cut_off = False
    world.finish()
    assert person.is_answered, f"{person.request.error}, after {len(person.text)} of 300"


def test_an_answer_goes_on_through_a_restart_of_each_gateway_in_turn() -> None:
    """Its client is never away. Each restart takes up to 48 + 16 of the 128 spare tokens."""
    world = Rehearsal(gateways=4)
    world.set_pace(0.1)
    person = world.ask()

    def unfetched() -> int:
        running = world.core_of(person).in_flight
        return sum(each.allowed - each.sent for each in running if each.sent)

    for _ in range(4):
        world.run_until(lambda: unfetched() >= 44 or person.request.is_over)
        world.cores[person.session.route.gateway.key] = world.new_core()
    world.finish()
    assert person.is_answered, f"{person.request.error}, after {len(person.text)} of 300"


@known_bug("K(c)", "one token bought whole answers")
def test_a_token_buys_one_answer() -> None:
    """No accomplice is needed. Declare a long answer, never fetch it, and spend its balance."""
    world, credit = Rehearsal(), mint(issuer_key())
    world.measure()
    first = world.ask(900, credit)
    world.run_until(lambda: world.ledger.meters)
    first.is_present = False
    others = []
    for tokens in (300, 300, 300, 100):
        others.append(world.ask(tokens, credit))
        world.run_until(lambda: others[-1].request.is_over)
    answers = [len(person.text) for person in others if person.is_answered]
    assert len(answers) <= 1, f"one token bought whole answers of {answers} to different questions"
