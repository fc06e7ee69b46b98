"""One registry writes whatever it can sign, whenever it likes, against the real agreement."""

import itertools
import random

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.protocol.changes import Changes
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Publication, Removal, Roster, sign_version
from blindpair.registry import agenda as agendas
from blindpair.registry.agenda import (
    Agenda,
    Call,
    Opening,
    Opinion,
    Receipt,
    Reveal,
    Statement,
    Wish,
)
from blindpair.registry.agreement import GIVE_UP_S, Memory
from blindpair.registry.votes import Vote, vote_digest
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
        self.calls: dict[tuple[int, bytes], agendas.Signed[Call]] = {}  # all so far, by name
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
        config, luck, others = self.config, self.luck, self.statements[1:]
        self.withholding = {0} if luck.random() < 0.5 else set()
        epoch = max(1, *(each.epoch for each in self.agreements[1:]))
        digest, commitment = vote_digest(luck.choice(self.lies)), agendas.commit_to(_SECRET)
        call = self.signed_by_liar(Call(epoch, int(self.now_s), digest, commitment, Publication()))
        self.calls |= {agendas.name_of(it): it for it in (call, *(e.call for e in others)) if it}
        receipts = agendas.genuine(config, epoch, (each.receipt for each in others))
        names = (name for each in receipts for name in each.claim.calls if luck.random() < 0.5)
        receipt = self.signed_by_liar(Receipt(epoch, digest, tuple(dict.fromkeys(names))))
        statement = Statement(self.signed_by_liar(Wish(epoch + 1)), call, receipt)
        chosen = luck.sample(receipts, min(len(receipts), config.majority - luck.randrange(2)))
        receipts = agendas.genuine(config, epoch, [receipt, *chosen])
        calls = [self.calls[name] for name in sorted(agendas.receipted(config, receipts))]
        luck.shuffle(calls)
        agenda = Agenda(Opening(epoch, agendas.genuine(config, epoch, calls)), receipts)
        opened = self.written.get(luck.choice(self.seats[1:]))
        if opened and opened.opening.epoch == epoch and luck.random() < 0.7:
            reveal = self.signed_by_liar(Reveal(epoch, opened.opening.digest(), _SECRET))
            statement = replace(statement, reveal=luck.choice([reveal, None]))
            some = (it for it in [reveal, *(each.reveal for each in others)] if luck.random() < 0.8)
            agenda = replace(opened, reveals=agendas.reveals_for(config, opened.opening, some))
        if honest := luck.choice(others).opinion:
            changes = Changes({luck.randrange(14): Removal.GONE}, set()).packed()
            opinion = Opinion(epoch, honest.claim.listing_digest, changes)
            statement = replace(statement, opinion=self.signed_by_liar(opinion))
        self.write(0, agenda)
        self.statements[0] = statement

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
            assert chamber.now_s - since_s < GIVE_UP_S
            chamber.run(1, *honest)
    assert all(len(roster.pairs) == 4 for roster in chamber.published.values())
    assert not chamber.dead_pairs()
    assert list(chamber.published) == [1, 2, 3], "the liar had a draw repeated"


def test_a_liar_delays_no_roster() -> None:
    for seed in range(6):
        chamber = Meddled(4, seed)
        chamber.run(GIVE_UP_S, 1, 2, 3)
        assert chamber.published, "the liar delayed a roster"


@pytest.mark.parametrize("strays", [0, 1])
def test_nor_does_it_stop_them_beside_a_volunteer_that_only_one_other_hears(strays: int) -> None:
    """All are up. It objects to each opening that lacks its call, and takes the call back."""
    chamber = Meddled(4, seed=0)
    more = [chamber.federation.add(Role.VOLUNTEER, operator_of(8), address="x:1")][:strays]
    chamber.sees[1] = (*chamber.enrolments, *map(chamber.federation.enrolment, more))
    for index in (1, 2, 3) * 300:
        chamber.sit(index, rounds=1)
        epoch = chamber.agenda.opening.epoch + 1 if chamber.agenda else 0
        calls = agendas.genuine(chamber.config, epoch, (it.call for it in chamber.statements[1:]))
        call = Call(epoch, int(chamber.now_s), vote_digest(chamber.lies[0]), _SECRET, Publication())
        chamber.statements[0] = Statement(
            call=chamber.signed_by_liar(call) if len(calls) < 2 else None
        )
    assert chamber.signed, "no roster came"


def test_nor_does_it_stop_the_removals_by_taking_back_a_vote_that_another_has_yet_to_read() -> None:
    """It signs in that one's place, so the epoch stands, and then gives no opinion."""
    chamber = Chamber(4)
    chamber.sit()
    dead = chamber.roster().listing.pairs[0][0]
    chamber.withholding, chamber.agreements[3] = {0}, chamber.seat(3, chamber.agreements[3].memory)
    chamber.removals = [{dead: Removal.GONE}] * 4
    chamber.sit(1, 2, 3, rounds=400)
    assert chamber.roster().removals, "the dead volunteer is still in service"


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
    chamber, present = Chamber(4), [at for at in range(4) if at != away]
    if is_half_blind:
        chamber.sees[present[0]] = chamber.enrolments[:-4]
        chamber.sees[present[1]] = chamber.enrolments[:-8] + chamber.enrolments[-4:]
    chamber.withholding = set(chamber.seats)
    while min(each.epoch for each in chamber.agreements) < 2:
        chamber.sit(rounds=1)
    chamber.sit(rounds=1)
    chamber.withholding = set()
    chamber.sit(*present, rounds=int((GIVE_UP_S + 7) / 0.3))
    roster = chamber.roster(present[0])
    assert (roster.epoch, len(roster.pairs)) == (3, 4)


@pytest.mark.parametrize("seed", range(6))
def test_an_opinion_that_it_shows_to_one_registry_stops_no_removal(seed: int) -> None:
    """Each two of the others would remove a machine that the third would not."""
    chamber = Meddled(4, seed)
    chamber.removals = [{at: Removal.GONE for at in (1, 2, 3) if at != own} for own in range(4)]
    chamber.run(GIVE_UP_S, 1, 2, 3)
    chamber.removals, chamber.statements[0] = [{13: Removal.EVICTED}] * 4, Statement()
    chamber.sit(1, 2, 3, rounds=5)
    assert (chamber.roster().epoch, chamber.roster().changes.removals[13]) == (1, Removal.EVICTED)
    assert set(chamber.roster().changes.removals) <= {1, 2, 3, 13}


def test_it_cannot_stop_the_rosters_by_quoting_anothers_old_wish() -> None:
    """Here the liar is the last of the four, so its statement is read after the true one."""
    chamber = Chamber(4)
    chamber.sit()
    chamber.statements[3], chamber.wants_epoch = chamber.statements[0], [2] * 4
    chamber.sit(0, 1, 2, rounds=30)
    assert chamber.roster().epoch == 2


def test_nor_by_showing_each_a_receipt_for_a_call_that_only_another_holds() -> None:
    chamber = Meddled(4, seed=0)
    digest = vote_digest(chamber.lies[0])
    calls = [
        chamber.signed_by_liar(Call(1, 1000 + at, digest, _SECRET, Publication()))
        for at in range(3)
    ]
    for index in (1, 2, 3) * 10:
        receipt = chamber.signed_by_liar(Receipt(1, digest, (agendas.name_of(calls[index % 3]),)))
        is_held = chamber.statements[index % 3 + 1].receipt
        chamber.statements[0] = Statement(None, calls[index - 1], receipt if is_held else None)
        chamber.sit(index, rounds=1)
    assert chamber.roster().epoch == 1


def with_more_grounds_than_fit(*, signs_for_one: bool = False) -> Chamber:
    """Two others would remove nine machines, which may be the liar's own. It has seen the draw.

    It shows one registry nine opinions, each on one machine, and takes them back. That registry
    signs all nine removals, but cannot show the others why.
    """
    chamber, strays = Chamber(4), range(9)
    chamber.removals[1] = chamber.removals[2] = dict.fromkeys(strays, Removal.GONE)
    turns = itertools.cycle((1, 2, 3))
    while not all(each.opinion for each in chamber.statements[1:]):
        chamber.sit(next(turns), rounds=1)
    honest = chamber.statements[1].opinion
    assert honest
    changes = (Changes({at: Removal.GONE}, set()).packed() for at in strays)
    fresh, *grounds = (chamber.signed_by_liar(replace(honest.claim, changes=it)) for it in changes)
    chamber.statements[0] = Statement(opinion=fresh, grounds=tuple(grounds))
    chamber.sit(next(turns), rounds=1)
    chamber.statements[0] = Statement()
    chamber.sit(1, 2, 3, rounds=3)
    if signs_for_one:
        partial = chamber.statements[other := next(turns)].partial
        assert partial
        signature = sign_version(chamber.config, chamber.federation.registries[0], partial.version)
        chamber.statements[0] = Statement(partial=replace(partial, signatures=((0, signature),)))
        assert chamber.think(other).certified()
        chamber.statements[0] = Statement()
    return chamber


@pytest.mark.parametrize("signs_for_one", [False, True])
def test_a_draw_stands_though_it_keeps_the_others_versions_apart(signs_for_one: bool) -> None:
    """Each must come to hold the roster, or it would vote for a new draw, and not a renewal."""
    chamber = with_more_grounds_than_fit(signs_for_one=signs_for_one)
    chamber.sit(1, 2, 3, rounds=25)
    assert all(chamber.think(index).certified() for index in (1, 2, 3)), "the draw is spoilt"
    assert {each.epoch for each in chamber.agreements[1:]} == {1}
    assert all(len(versions) == 1 for versions in chamber.signed.values())


@known_bug("N-registry-5", "the removal waits for the next listing")
def test_nor_does_it_hold_up_a_removal_by_that() -> None:
    chamber = with_more_grounds_than_fit()
    chamber.removals = [{13: Removal.EVICTED}] * 4
    chamber.sit(1, 2, 3, rounds=25)
    assert 13 in chamber.roster().changes.removals, "the removal waits for the next listing"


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
            chamber.wants_epoch = [chamber.agreements[index].epoch + 1] * 4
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
