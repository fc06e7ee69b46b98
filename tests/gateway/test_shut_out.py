"""One client must not be able to close a gateway to everyone, or honest machines to their work."""

from msgspec.structs import replace

from blindpair.gateway.attempt import Ending
from blindpair.protocol.assignment import Committee
from blindpair.protocol.privacy_pass import Credit
from tests.support.mishaps import send, submission
from tests.support.rehearsal import STEP_S, Rehearsal, issuer_key
from tests.support.stand_ins import round_trip_ms_for
from tests.support.tokens import mint


def spoil(world: Rehearsal, credit: Credit, committee: Committee) -> None:
    """The token's next ticket, with an envelope that host A cannot open."""
    used = (len(it.entries) for it in world.ledger.records.values() if it.token == credit.token)
    sound = submission(world, credit, sum(used), committee)
    question = replace(sound.question, envelopes=(bytes(112), *sound.question.envelopes[1:]))
    send(world, replace(sound, question=question))


def test_one_token_cannot_have_an_honest_host_rested() -> None:
    world, credit = Rehearsal(), mint(issuer_key())
    committee = world.draw_committee()
    for _ in range(25):
        spoil(world, credit, committee)
        for _ in range(24):
            world.run(STEP_S)
            assert world.core.health.members(committee, world.now_s, world.roster.epoch)
    assert world.core.totals.endings[Ending.BAD_ENVELOPE] == 8


def test_unsound_envelopes_do_not_open_the_circuits_of_honest_hosts() -> None:
    """A client can make a member report `BAD_ENVELOPE`, and a token has 16 tickets.

    The client spoils one host's envelope whenever that host's circuit is closed.
    """
    world = Rehearsal()
    targets = {a for a, _ in world.roster.pairs}
    drawn = (world.draw_committee() for _ in range(300))
    committees = {it.hosts: it for it in drawn if targets.isdisjoint(it.dealers)}.values()
    tokens = {committee: mint(issuer_key()) for committee in committees}
    due_at_s = dict.fromkeys(committees, 0.0)
    people = []
    for step in range(1, 2160):
        for each in committees:  # An ask, which is free, shows whether a circuit is closed.
            is_closed = world.core.health.members(each, world.now_s, world.roster.epoch)
            if world.now_s >= due_at_s[each] and is_closed:
                spoil(world, tokens[each], each)
                due_at_s[each] = world.now_s + 6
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
