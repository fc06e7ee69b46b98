"""One registry writes whatever it can sign, whenever it likes, against the real agreement."""

import random

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Publication, Removal, Roster
from blindpair.registry import agenda as agendas
from blindpair.registry.agenda import Agenda, Call, Opening, Opinion, Reveal, Statement
from blindpair.registry.agreement import GIVE_UP_S, PATIENCE_S, Memory
from blindpair.registry.votes import Vote, rests_on_one, vote_digest
from tests.registry.test_agreement import Chamber
from tests.support.federation import operator_of
from tests.support.known_bugs import known_bug

_SECRET = bytes(32)


class Meddled(Chamber):
    """Registry 0 acts after each step of any other, so that no two need see the same ledger."""

    def __init__(self, size: int, seed: int) -> None:
        super().__init__(size)
        self.luck = random.Random(seed)
        dead = (
            self.federation.add(Role.VOLUNTEER, operator_of(at), address="x:1")
            for at in range(8, 40)
        )
        padded = (*self.enrolments, *map(self.federation.enrolment, dead))
        self.lies = [
            encode(Vote(seen, tuple(each.machine.key for each in seen), ()))
            for seen in (self.enrolments, padded, ())
        ]
        self.votes = {vote_digest(lie): lie for lie in self.lies}  # The first is the others' too.
        self.published: dict[int, Roster] = {}

    def run(self, seconds: float, *honest: int) -> None:
        for _ in range(int(seconds / 0.25)):
            self.now_s += 0.25
            for index in self.luck.sample(honest, len(honest)):
                agreement = self.think(index)
                self.write(index, agreement.motion())
                self.say(index)
                if signed := agreement.certified():
                    epoch = signed.certificate.version.epoch
                    if epoch not in self.published:
                        self.published[epoch] = Roster(self.config, signed)
                self.meddle()

    def meddle(self) -> None:
        config, luck, agenda = self.config, self.luck, self.agenda
        self.withholding = {0} if luck.random() < 0.5 else set()
        epoch = (agenda.opening.epoch if agenda else 0) + (not agenda or luck.random() < 0.7)
        digest, commitment = vote_digest(luck.choice(self.lies)), agendas.commit_to(_SECRET)
        call = Call(epoch, int(self.now_s), digest, commitment, Publication(), luck.randrange(3))
        statement = Statement(self.signed_by_liar(call))
        calls = agendas.calls_for(config, epoch, (each.call for each in self.statements[1:]))
        if len(calls) >= config.majority - 1:
            chosen = luck.sample(calls, luck.randint(config.majority - 1, len(calls)))
            calls = agendas.calls_for(config, epoch, [statement.call, *chosen])
            self.write(0, Agenda(Opening(epoch, calls)))
        elif agenda:
            opening = agenda.opening
            reveal = self.signed_by_liar(Reveal(opening.digest(), _SECRET))
            removals = ((luck.randrange(14), Removal.GONE),)
            opinion = self.signed_by_liar(Opinion(opening.digest(), removals))
            statement = replace(statement, reveal=reveal, opinion=opinion)
            said = [reveal, *(each.reveal for each in self.statements[1:])]
            some = (each for each in said if luck.random() < 0.8)
            self.write(0, Agenda(opening, agendas.reveals_for(config, opening, some)))
        self.statements[0] = statement

    def signed_by_liar(self, claim: agendas.Claim) -> agendas.Signed[agendas.Claim]:
        return agendas.sign_claim(self.config, self.federation.registries[0], 0, claim)

    def dead_pairs(self) -> int:
        living = {each.machine.key for each in self.enrolments}
        return sum(
            not living.issuperset(pair) for it in self.published.values() for pair in it.pairs
        )


@pytest.mark.parametrize(("size", "seed"), [*((4, seed) for seed in range(6)), (6, 0), (6, 1)])
def test_each_roster_that_is_due_comes_within_one_turn_of_all_and_is_sound(
    size: int, seed: int
) -> None:
    chamber, honest = Meddled(size, seed), range(1, size)
    for _ in range(3):
        due = max(chamber.published, default=0) + 1
        chamber.wants_epoch, since_s = [due] * size, chamber.now_s
        while max(chamber.published, default=0) < due:
            assert chamber.now_s - since_s < (size + 1) * (GIVE_UP_S + 2 * PATIENCE_S)
            chamber.run(1, *honest)
    assert all(len(roster.pairs) == 4 for roster in chamber.published.values())
    assert not chamber.dead_pairs()


@known_bug("F8", "the liar delayed a roster")
def test_a_liar_delays_no_roster() -> None:
    for seed in range(6):
        chamber = Meddled(4, seed)
        chamber.run(GIVE_UP_S, 1, 2, 3)
        assert chamber.published, "the liar delayed a roster"


@pytest.mark.parametrize("strays", [0, pytest.param(1, marks=known_bug("F8", "no roster came"))])
def test_nor_does_it_stop_them_beside_a_volunteer_that_only_one_other_hears(strays: int) -> None:
    """All are up. It objects to each opening that lacks its call, and takes the call back."""
    chamber = Meddled(4, seed=0)
    more = [chamber.federation.add(Role.VOLUNTEER, operator_of(8), address="x:1")][:strays]
    chamber.sees[1] = (*chamber.enrolments, *map(chamber.federation.enrolment, more))
    for index in (1, 2, 3) * 300:
        chamber.sit(index, rounds=1)
        epoch = chamber.agenda.opening.epoch + 1 if chamber.agenda else 0
        calls = agendas.calls_for(chamber.config, epoch, (it.call for it in chamber.statements[1:]))
        call = Call(epoch, int(chamber.now_s), vote_digest(chamber.lies[0]), _SECRET, Publication())
        chamber.statements[0] = Statement(chamber.signed_by_liar(call) if len(calls) < 2 else None)
    assert chamber.signed, "no roster came"


@known_bug("F8", "the dead volunteer is still in service")
def test_nor_does_it_stop_the_removals_by_taking_back_a_vote_that_another_has_yet_to_read() -> None:
    """It signs in that one's place, so the epoch stands, and then gives no opinion."""
    chamber = Chamber(4)
    chamber.sit()
    dead = chamber.roster().listing.pairs[0][0]
    chamber.withholding, chamber.agreements[3] = {0}, chamber.seat(3, chamber.agreements[3].memory)
    chamber.removals = [{dead: Removal.GONE}] * 4
    chamber.sit(1, 2, 3, rounds=400)
    assert chamber.roster().removals, "the dead volunteer is still in service"


@known_bug("F8", "pairs cannot work")
def test_nor_does_it_spoil_the_pairs_while_another_is_away() -> None:
    chamber = Chamber(4)
    dead = [
        chamber.federation.add(Role.VOLUNTEER, operator_of(at), address="x:1")
        for at in range(8, 40)
    ]
    chamber.sees[0] = (*chamber.enrolments, *map(chamber.federation.enrolment, dead))
    chamber.sit(0, 1, 2, rounds=30)
    hosts = {key for pair in chamber.roster().pairs for key in pair}
    assert hosts.isdisjoint(each.key for each in dead), "some pairs cannot work"


@pytest.mark.parametrize("away", range(4))
@pytest.mark.parametrize("is_half_blind", [False, True])
def test_after_two_failed_epochs_a_bare_majority_still_makes_the_next(
    away: int, is_half_blind: bool
) -> None:
    """Whether or not the one whose turn it is to be left out is among them."""
    chamber, present = Chamber(4), [at for at in range(4) if at != away]
    if is_half_blind:
        chamber.sees[present[0]] = chamber.sees[present[1]] = chamber.enrolments[:-4]
    for epoch in (1, 2):
        while not chamber.agenda or chamber.agenda.opening.epoch < epoch:
            chamber.sit(rounds=1)
        chamber.agreements = [chamber.seat(at, Memory()) for at in chamber.seats]  # without secrets
        chamber.statements = [replace(each, reveal=None) for each in chamber.statements]
    chamber.sit(*present, rounds=int((GIVE_UP_S + 3 * PATIENCE_S + 1) / 0.3))
    roster = chamber.roster(present[0])
    assert (roster.epoch, len(roster.pairs)) == (3, 4)
    assert chamber.agenda
    assert agendas.left_out(chamber.config, chamber.agenda.opening) == 3


def test_a_registry_cannot_make_its_vote_needed_by_showing_its_volunteers_to_one_other() -> None:
    chamber = Chamber(4)
    federation, plain = chamber.federation, Vote(chamber.enrolments, (), ())
    registries = (
        replace(chamber.config.registries[0], operator="gate"),
        *chamber.config.registries[1:],
    )
    config = replace(chamber.config, registries=registries)
    for group, is_doubtful in (("gate", False), ("lender1", True)):
        more = (federation.add(Role.VOLUNTEER, f"{group}/more{at}") for at in range(8))
        wider = Vote((*chamber.enrolments, *map(federation.enrolment, more)), (), ())
        assert rests_on_one(config, {1: wider, 2: plain, 3: plain}) == is_doubtful


@pytest.mark.parametrize("seed", range(10))
def test_four_agree_and_recover_whatever_is_paused_wiped_or_saved_late(seed: int) -> None:
    chamber, chance = Chamber(4), random.Random(seed)
    motions: dict[int, Agenda | None] = {}
    away = 0
    for _ in range(1000):
        index, luck = chance.randrange(4), chance.random()
        chamber.now_s += chance.expovariate(7)
        if luck < 0.01:
            chamber.agreements[index] = chamber.seat(index, Memory())
        elif luck < 0.02:
            away = chance.randrange(6)
        elif luck < 0.07:
            chamber.wants_epoch = [chamber.agreements[index].next_epoch] * 4
            chamber.sees[index] = chamber.enrolments[: chance.choice([10, 12, 14])]
        elif luck < 0.15:
            chamber.removals = [{chance.randrange(3, 6): chance.choice(list(Removal))}] * 4
        elif index in motions:
            chamber.write(index, motions.pop(index))
        elif index != away:
            motions[index] = chamber.think(index).motion()
            chamber.say(index)
    present = [at for at in range(4) if at != away]
    chamber.sit(*present, rounds=100)
    assert len(chamber.signed) > 3
    assert all(len(versions) == 1 for versions in chamber.signed.values())
    assert len({chamber.roster(index).signed.certificate.version for index in present}) == 1
