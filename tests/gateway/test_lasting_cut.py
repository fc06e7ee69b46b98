"""The members of a question's committees reach the gateway, but not each other."""

from dataclasses import replace

import pytest

from blindpair.client.events import Paused
from blindpair.protocol.assignment import Committee
from blindpair.protocol.dispatch import Ended, Outcome
from blindpair.protocol.envelopes import Seat
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import STEP_S, Person, Rehearsal

SILENT_AFTER_S = 6


def ask_across_a_cut(world: Rehearsal, tries: int = 1) -> Person:
    """The first three committees make nothing, until host A says that host B is silent."""
    person, begun_at_s = world.ask(), dict[bytes, float]()
    cut = set[Committee]()
    while not person.request.is_over or (person.is_paused and (tries := tries - 1)):
        if isinstance(error := person.request.error, Paused):
            world.run(error.retry_after_s)
            world.ask_again(person)
        for manifest, work in list(world.work[world.core].items()):
            committee = world.core.attempts[manifest].committee
            if len(cut) < 3:
                cut.add(committee)
            if committee not in cut:
                continue
            work.committee[0] = replace(work.committee[0], pace_s=1000)
            if world.now_s - begun_at_s.setdefault(manifest, world.now_s) >= SILENT_AFTER_S:
                del world.work[world.core][manifest]
                ended = Ended(manifest, Outcome.SILENT, Seat.HOST_B)
                world.tell(world.core, work.committee[Seat.HOST_A], ended)
        world.run(STEP_S)
    return person


def test_a_token_outlasts_a_lasting_cut() -> None:
    person = ask_across_a_cut(Rehearsal(volunteers=40))
    assert person.is_paused


@pytest.mark.parametrize("tries", [1, 2, 6])
def test_a_try_after_the_cut_has_healed_is_answered(tries: int) -> None:
    world = Rehearsal(volunteers=40)
    person = ask_across_a_cut(world, tries)
    world.ask_again(person)
    world.finish()
    assert person.is_answered, person.request.error
    assert world.ledger.charges == 1


@known_bug("N-check-19", "did not finish")
def test_so_does_its_answer() -> None:
    person = ask_across_a_cut(Rehearsal(volunteers=40))
    assert person.is_answered, person.request.error


def test_an_asker_who_follows_each_hint_is_answered_on_one_charge() -> None:
    """The cut never heals. Once the question may have other committees, one of those answers."""
    world = Rehearsal(volunteers=40)
    person = ask_across_a_cut(world, tries=12)
    assert person.is_answered, person.request.error
    assert world.ledger.charges == 1
