"""One client must not be able to close a gateway to everyone, or honest machines to their work."""

import os
from itertools import count

from msgspec.structs import replace

from blindpair.client.attempt import Attempt, Query
from blindpair.client.shortlist import Choice
from blindpair.protocol.assignment import Committee
from blindpair.protocol.polls import Offer, Poll, Submit
from tests.support.rehearsal import STEP_S, Rehearsal, issuer_key
from tests.support.stand_ins import round_trip_ms_for
from tests.support.tokens import mint


def test_unsound_envelopes_do_not_open_the_circuits_of_honest_hosts() -> None:
    """A client can make a member report `BAD_ENVELOPE`, and a token has eight attempts.

    The client spoils one host's envelope whenever that host's circuit is closed.
    """
    world, numbers = Rehearsal(), count(1)
    targets = {a for a, _ in world.roster.pairs}
    drawn = (world.draw_committee() for _ in range(300))
    committees = {it.hosts: it for it in drawn if targets.isdisjoint(it.dealers)}.values()
    tokens = {committee: mint(issuer_key()) for committee in committees}
    due_at_s = dict.fromkeys(committees, 0.0)
    offer, query = Offer((bytes(8),) * 4), Query(world.model, "x", 1, 16)

    def spoil(committee: Committee) -> None:
        credit, choice = tokens[committee], Choice(0, committee, world.roster, world.now_s)
        sound = Attempt(query, "", choice, offer, credit.holder, os.urandom(32)).question
        question = replace(sound, envelopes=(bytes(112), *sound.envelopes[1:]))
        step = Submit(credit.token, next(numbers), question, 88, False)
        world.core.poll(credit.holder.public, Poll(step=step), world.now_s)
        due_at_s[committee] = world.now_s + 6

    people = []
    for step in range(1, 2160):
        for each in committees:  # An ask, which is free, shows whether a circuit is closed.
            is_closed = world.core.health.members(each, world.now_s, world.roster.epoch)
            if world.now_s >= due_at_s[each] and is_closed:
                spoil(each)
        world.run(STEP_S)
        if world.now_s > 60 and step % 60 == 0:
            people.append(world.ask(16))
    world.finish()
    lost = sum(not person.is_answered for person in people)
    assert lost == 0, f"{len(tokens)} tokens shut out {lost} of {len(people)}, over eight minutes"


def test_one_answer_that_cannot_finish_closes_the_gateway_to_nobody() -> None:
    """With under ten answers running, the one furthest behind must not set the limit.

    No attacker is needed: one pair is slow for one answer, whose asker has closed the page.
    """

    def refused(has_straggler: bool) -> list[int]:
        world = Rehearsal(seats=20)
        world.set_pace(0.13, round_trip_ms_for(0.11))
        people = []
        for at in range(30):
            people.append(world.ask())
            world.run(6)
            if at == 10:
                people[-1].is_present = False
                if has_straggler:
                    world.slow_down(people[-1], 2.0)
        world.finish()
        return [round(person.asked_at_s) for person in people if person.is_refused]

    assert refused(has_straggler=False) == []
    assert refused(has_straggler=True) == []
