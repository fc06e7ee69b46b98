"""A token that the ledger will refuse must not count as load, company or a booked seat.

A gateway can check only a token's signature, which stays good for weeks after the token is spent.
"""

import os
from itertools import count
from typing import Any

import pytest

from blindpair.client.attempt import Attempt, Query
from blindpair.client.shortlist import Choice
from blindpair.gateway.strikes import BARRED_S, MOST_STRIKES
from blindpair.ledger.records import TokenId
from blindpair.protocol.assignment import Committee
from blindpair.protocol.polls import Offer, Poll, Reason, Submit
from blindpair.protocol.privacy_pass import Credit
from tests.support.rehearsal import STEP_S, Rehearsal
from tests.support.stand_ins import round_trip_ms_for

_numbers = count(100)


def spent_tokens(world: Rehearsal, how_many: int) -> list[Credit]:
    people = []
    for _ in range(how_many):
        people.append(world.ask(16))
        world.run(1)
    world.close()
    assert len(world.ledger.closed) == how_many
    return [person.request.credit for person in people]


def submit(
    world: Rehearsal, credit: Credit, committee: Committee | None = None, left_s: int = 88
) -> None:
    choice = Choice(0, committee or world.draw_committee(), world.roster, world.now_s)
    query, offer = Query(world.model, "x", 1, 16), Offer((bytes(8),) * 4)
    question = Attempt(query, "", choice, offer, credit.holder, os.urandom(32)).question
    step = Submit(credit.token, next(_numbers), question, left_s, True)
    world.core.poll(credit.holder.public, Poll(step=step), world.now_s)


def run_with(world: Rehearsal, time_s: float, after_each_batch: Any) -> None:
    for _ in range(round(time_s / STEP_S)):
        world.run(STEP_S)
        if world.now_s % world.rules.batch_s == 0:
            after_each_batch()


def test_one_spent_token_does_not_inflate_the_anonymity_set() -> None:
    """From 16, pages stop lingering and scatter, and `wait_for_anonymity_set` lets people ask."""
    world = Rehearsal()
    [credit] = spent_tokens(world, 1)
    run_with(world, 35, lambda: [submit(world, credit) for _ in range(20)])  # type: ignore[func-returns-value]
    assert world.core.status.size <= 1, f"nobody is asking, yet it announces {world.core.status}"


def test_one_spent_token_does_not_have_newcomers_refused() -> None:
    def refused(floods: bool) -> int:
        world = Rehearsal(seats=20)
        [credit] = spent_tokens(world, 1)
        world.set_pace(0.13, round_trip_ms_for(0.11))
        people = []
        for _ in range(30):
            people.append(world.ask())
            run_with(world, 3, lambda: [submit(world, credit) for _ in range(40 * floods)])  # type: ignore[func-returns-value]
        world.finish()
        return sum(person.is_refused for person in people)

    assert refused(floods=False) == 0
    assert refused(floods=True) == 0


def test_spent_tokens_hold_no_seats() -> None:
    """One for each seat. It costs nothing, so it can go on until the token key is retired."""
    world = Rehearsal()
    tokens = spent_tokens(world, 24)
    by_pair = {each.hosts: each for each in (world.draw_committee() for _ in range(200))}
    committees = [*by_pair.values()] * 4
    run_with(world, 18, lambda: [*map(submit, [world] * 24, tokens, committees)])
    people = []
    for _ in range(20):
        run_with(world, 3, lambda: [*map(submit, [world] * 24, tokens, committees)])
        people.append(world.ask())
    run_with(world, 30, lambda: [*map(submit, [world] * 24, tokens, committees)])
    refused = sum(person.is_refused for person in people)
    assert refused == 0, f"{refused} of 20 were refused by a network that did no work"


def test_nor_do_many_spent_tokens_inflate_the_anonymity_set_before_they_are_barred() -> None:
    world = Rehearsal(seats=20)
    spent, sizes = spent_tokens(world, 20), set[int]()
    world.run(-(world.now_s + 1.5) % 15)  # to where the next ten batches are counted
    for _ in range(30):
        run_with(world, 1.5, lambda: [*map(submit, [world] * 20, spent)])
        sizes.add(world.core.status.size)
    assert sizes == {0}


@pytest.mark.parametrize("left_s", [0, 88])
def test_a_token_that_comes_to_nothing_is_queued_once_in_ten_minutes(left_s: int) -> None:
    """Without time, it is refused before the ledger is asked."""
    world, queued = Rehearsal(), []
    [credit] = spent_tokens(world, 1)
    for _ in range(int(BARRED_S / 3) + 30):
        submit(world, credit, left_s=left_s)
        queued.append(len(world.core.in_flight))
        world.run(3)
    assert sum(queued) == MOST_STRIKES + 1


def test_an_attempt_that_held_no_seats_is_not_started_on_a_member_that_has_gone() -> None:
    world = Rehearsal(volunteers=24)
    person = world.ask(16)
    world.core._strikes.note(TokenId(0, person.request.credit.token.id).handle, Reason.STALE, 0)
    world.run_until(lambda: world.core.in_flight)
    assert not any(each.seats for each in world.core.health.volunteers.values())
    world.kill(world.committee_of(person)[0])
    world.finish()
    assert person.is_answered
    assert person.took_s < 10
