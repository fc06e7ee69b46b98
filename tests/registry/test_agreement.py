"""The real roster agreement on a ledger in memory, with stale reads, wipes and a lying registry."""

import contextlib
import itertools
import random
from collections import Counter, defaultdict

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ops.office import lost_epoch
from blindpair.protocol.changes import Changes, Couples, Removals
from blindpair.protocol.roster import (
    Certificate,
    Publication,
    Removal,
    Roster,
    RosterVersion,
    listing_digest,
    sign_version,
)
from blindpair.registry import agenda as agendas
from blindpair.registry.agenda import Agenda, Opening, Statement
from blindpair.registry.agreement import GIVE_UP_S, Agreement, Memory, decode_memory
from blindpair.registry.votes import Vote, derive_listing, open_vote, vote_digest
from blindpair_lab.local.plan import FEDERATION
from tests.support.federation import Federation
from tests.support.known_bugs import known_bug


class Chamber:
    def __init__(self, size: int = 3) -> None:
        self.federation = Federation([""] * size).populate(8)
        self.config, self.seats = self.federation.config, range(size)
        self.enrolments = tuple(map(self.federation.enrolment, self.federation.machines))
        self.agreements = [self.seat(index, Memory()) for index in self.seats]
        self.sees = [self.enrolments] * size
        self.removals: list[Removals] = [{} for _ in self.seats]
        self.separated: list[Couples] = [set() for _ in self.seats]
        self.shown: dict[int, RosterVersion] = {}  # to each registry, by a machine
        self.copies: dict[int, set[bytes]] = defaultdict(set)  # votes' digests, by their holder
        self.clock_error_s = [0] * size
        self.evicted_mirrors: list[tuple[str, ...]] = [()] * size
        self.wants_epoch = [1] * size
        self.written: dict[int, Agenda] = {}  # by its writer, and the oldest first
        self.statements = [Statement()] * size
        self.votes: dict[bytes, bytes] = {}
        self.withholding: set[int] = set()  # those whose votes are not in the ledger
        self.signed: dict[tuple[int, int], set[RosterVersion]] = defaultdict(set)
        self.now_s, self.chance = 1000.0, random.Random(0)

    @property
    def agenda(self) -> Agenda | None:
        return max(self.written.values(), key=lambda each: each.progress, default=None)

    @agenda.setter
    def agenda(self, agenda: Agenda | None) -> None:
        """The ledger shows no other."""
        self.written = {0: agenda} if agenda else {}

    def write(self, index: int, motion: Agenda | None) -> None:
        if motion:
            self.written.pop(index, None)
            self.written[index] = motion

    def seat(self, index: int, memory: Memory, lost_epoch: int = 0) -> Agreement:
        return Agreement(self.config, self.federation.registries[index], memory, lost_epoch)

    def think(self, index: int) -> Agreement:
        agreement = self.agreements[index]
        now_s = self.now_s + self.clock_error_s[index]
        agreement.read(self.written, list(self.statements), now_s, self.shown.get(index))
        for call in agreement.wanted_votes():
            agreement.take_vote(call, self.find_vote(agreement, call))
        agreement.wish(agreement.epoch < self.wants_epoch[index])
        if agreement.should_call():
            vote = encode(self.vote_of(index))
            self.votes[vote_digest(vote)] = vote
            agreement.call(vote_digest(vote), Publication())
        changes = Changes(self.removals[index], self.separated[index])
        agreement.speak(lambda _: changes)
        self.copies[index].update(agreement.copies())
        return agreement

    def vote_of(self, index: int) -> Vote:
        keys = tuple(each.machine.key for each in self.sees[index])
        return Vote(self.sees[index], keys, (), self.evicted_mirrors[index])

    def find_vote(self, agreement: Agreement, call: agendas.Signed[agendas.Call]) -> Vote | None:
        digest = call.claim.vote_digest
        holders = {it.registry for it in agreement.holders() if digest in self.copies[it.registry]}
        if digest not in self.votes or {call.registry, *holders} <= self.withholding:
            return None
        return open_vote(self.config, self.votes[digest], digest)

    def signed_by_liar(self, claim: agendas.Claim) -> agendas.Signed[agendas.Claim]:
        return agendas.sign_claim(self.config, self.federation.registries[0], 0, claim)

    def say(self, index: int) -> None:
        self.statements[index] = statement = self.agreements[index].statement
        if partial := statement.partial:
            self.signed[partial.version.epoch, partial.version.number].add(partial.version)

    def sit(self, *indexes: int, rounds: int = 14) -> None:
        for _ in range(rounds):
            self.now_s += 0.3
            for index in indexes or self.seats:
                self.write(index, self.think(index).motion())
                self.say(index)

    def roster(self, index: int = 1) -> Roster:
        certified = self.think(index).certified()
        assert certified
        return Roster(self.config, certified)


@pytest.mark.parametrize(("size", "sitting"), [(3, (1, 2)), (4, (1, 2, 3)), (5, (1, 2, 4))])
def test_a_bare_majority_makes_a_roster_and_one_fewer_does_not(
    size: int, sitting: tuple[int, ...]
) -> None:
    chamber = Chamber(size)
    chamber.sit(*sitting[1:])
    assert chamber.agenda is None
    chamber.sit(*sitting)
    assert len(chamber.roster().pairs) == 4


@pytest.mark.parametrize("sitting", [(0, 1, 2), (0, 1)])
def test_one_registry_can_neither_thin_the_roster_nor_remove_nor_force_a_draw(
    sitting: tuple[int, ...],
) -> None:
    chamber = Chamber()
    chamber.sees[0], chamber.wants_epoch[0] = chamber.enrolments[:5], 99
    chamber.removals[0] = {4: Removal.EVICTED}
    chamber.sit(*sitting, rounds=60)
    roster = chamber.roster()
    assert (roster.epoch, len(roster.listing.machines), roster.removals) == (1, 14, {})
    chamber.removals[1] = {4: Removal.GONE}
    chamber.sit(*sitting)
    assert list(chamber.roster().removals.values()) == [Removal.GONE]


def test_an_epochs_first_version_already_has_the_separations_that_a_majority_remember() -> None:
    chamber = Chamber()
    chamber.separated = [{(11, 12), (11, 13), (13, 11)}, {(11, 12)}, set()]
    chamber.sit(0, 1, rounds=60)
    [first] = chamber.signed[min(chamber.signed)]
    assert first.separated == ((11, 12),)
    assert chamber.roster().signed.certificate.version == first


def test_an_epoch_that_was_called_before_an_eviction_does_not_undo_it() -> None:
    """The fourth registry dies after its call, so the others wait for its reveal."""
    chamber = Chamber(4)
    chamber.sit()
    convict = chamber.roster().listing.machines[-1].key
    chamber.wants_epoch = [2] * 4
    while not all(each.call and each.call.claim.epoch == 2 for each in chamber.statements):
        chamber.sit(rounds=1)
    chamber.removals = [{len(chamber.enrolments) - 1: Removal.EVICTED}] * 4
    served = []
    for index in (0, 1, 2) * 30:
        if (signed := chamber.think(index).certified()) and signed.certificate.version.epoch == 2:
            served.append(Roster(chamber.config, signed).is_serving(convict))
        chamber.sit(index, rounds=1)
    assert served[-1:] == [False]
    assert not any(served), "the convict is in service again"


def test_a_couple_is_separated_once_a_majority_say_so_and_stays_so() -> None:
    chamber = Chamber()
    chamber.separated[0] = {(6, 7)}
    chamber.sit(0, 1, 2, rounds=60)
    assert not chamber.roster().separated
    chamber.separated[1] = {(6, 7)}
    chamber.sit(0, 1, 2)
    chamber.separated = [set(), set(), set()]
    chamber.sit(0, 1, 2)
    assert chamber.roster().signed.certificate.version.separated == ((6, 7),)


@pytest.mark.parametrize("error_s", [-3600, -600, 600, 3600])
def test_a_registry_with_a_wrong_clock_delays_no_epoch(error_s: int) -> None:
    """It sits first, so it is the one that opens each epoch."""
    chamber = Chamber(4)
    chamber.clock_error_s[0] = error_s
    for epoch in (1, 2, 3):
        chamber.wants_epoch, due_s = [epoch] * 4, chamber.now_s
        chamber.sit(rounds=10)
        listing = chamber.roster().listing
        assert listing.epoch == epoch
        assert due_s - 1 <= listing.starts_at_s <= chamber.now_s


def test_a_secret_is_revealed_for_one_opening_only() -> None:
    chamber = Chamber()
    while not chamber.statements[1].reveal:
        chamber.sit(rounds=1)
    assert chamber.agenda
    honest, reveal = chamber.agenda.opening, chamber.statements[1].reveal
    ground = replace(honest, calls=honest.calls[1:])
    receipt = agendas.Receipt(1, bytes(32), tuple(map(agendas.name_of, ground.calls)))
    signers = enumerate(chamber.federation.registries)
    receipts = tuple(agendas.sign_claim(chamber.config, it, at, receipt) for at, it in signers)
    chamber.agreements[1], chamber.agenda = chamber.seat(1, Memory()), Agenda(ground, receipts)
    chamber.sit(1)
    assert chamber.agreements[1].memory.agenda == chamber.agenda
    assert chamber.statements[1].reveal == reveal
    assert not agendas.reveals_for(chamber.config, ground, [reveal])


def test_an_agenda_without_its_proof_is_put_right() -> None:
    chamber = Chamber()
    chamber.sit()
    honest = chamber.agenda
    assert honest
    first = honest.receipts[0]
    for forged in (
        None,
        Agenda(Opening(2, honest.opening.calls), honest.receipts),
        Agenda(Opening(1, honest.opening.calls[1:]), honest.receipts),
        replace(honest, reveals=honest.reveals[:1]),
        replace(honest, reveals=honest.reveals[::-1]),
        replace(honest, receipts=(first, first)),
        replace(honest, receipts=(first, replace(first, registry=2))),
    ):
        assert not (forged and agendas.is_justified(chamber.config, forged))
        chamber.agenda = forged
        assert chamber.think(1).motion() == honest


@pytest.mark.parametrize("trick", ["other reveals", "a later version", "last version", "erasing"])
def test_a_registry_that_dislikes_the_draw_cannot_spoil_it(trick: str) -> None:
    chamber = Chamber()
    chamber.removals[1] = chamber.removals[2] = {4: Removal.GONE}
    chamber.sit()
    chamber.wants_epoch[0] = 99
    chamber.sit(rounds=60)
    drawn, honest = chamber.roster().listing, chamber.agenda
    assert honest
    signed, liar = chamber.roster().signed.certificate.version, chamber.federation.registries[0]
    if trick == "erasing":
        chamber.statements[1:] = [Statement()] * 2
    elif trick == "other reveals":
        chamber.agenda = replace(honest, reveals=honest.reveals[:2])
    else:
        version = replace(signed, number=2 if trick == "a later version" else 2**32 - 1)
        partial = Certificate(version, ((0, sign_version(chamber.config, liar, version)),))
        evicted = Changes({3: Removal.EVICTED}, set()).packed()
        opinion = agendas.sign_claim(
            chamber.config, liar, 0, agendas.Opinion(1, signed.listing_digest, evicted)
        )
        grounds = opinion, opinion, replace(opinion, registry=1)
        chamber.statements[0] = replace(chamber.statements[0], partial=partial, grounds=grounds)
    chamber.think(1), chamber.think(2)
    chamber.removals[1] = chamber.removals[2] = {4: Removal.GONE, 5: Removal.GONE}
    chamber.sit(rounds=60)
    assert chamber.roster().listing == drawn
    assert chamber.roster().version == signed.number + 1
    assert len(chamber.roster().removals) == 2


@pytest.mark.parametrize("loses", ["its disk", "its statement in the ledger"])
@pytest.mark.parametrize("restart_together", [False, True])
def test_a_registry_never_signs_a_second_roster_for_one_version(
    loses: str, restart_together: bool
) -> None:
    chamber = Chamber()
    chamber.sit()
    assert chamber.agenda
    assert len(chamber.agenda.reveals) == 3
    # Two of the three reveals make another draw, which is just as well justified.
    chamber.agenda = replace(chamber.agenda, reveals=chamber.agenda.reveals[:2])
    memory = chamber.agreements[1].memory
    if loses == "its disk":
        memory = Memory()
    else:
        chamber.statements[1] = Statement()
    chamber.agreements[1] = chamber.seat(1, memory)
    if restart_together:  # so that nobody remembers the first draw as settled
        chamber.agreements[2] = chamber.seat(2, chamber.agreements[2].memory)
    chamber.sit(1, 2, rounds=60)
    assert all(len(versions) == 1 for versions in chamber.signed.values())
    assert chamber.roster().epoch == 1


def test_votes_that_a_restore_has_lost_count_again_once_they_are_called_anew() -> None:
    """No machine has come or gone, so each new vote has the digest of the one that was missed."""
    chamber = Chamber(4)
    while not chamber.agenda or not all(each.agenda for each in chamber.agreements):
        chamber.sit(rounds=1)
    chamber.agenda, chamber.statements = None, [Statement()] * 4
    chamber.agreements = [chamber.seat(at, chamber.agreements[at].memory) for at in chamber.seats]
    chamber.withholding = set(chamber.seats)
    chamber.sit(rounds=1)
    chamber.withholding = set()
    chamber.sit(rounds=60)
    assert chamber.roster().epoch == 1


@pytest.mark.parametrize("size", [3, 4])
@pytest.mark.parametrize(
    ("is_restored", "is_shown"),
    [
        (False, False),
        (True, True),
        pytest.param(True, False, marks=known_bug("N-registry-4", "two rosters")),
    ],
)
def test_lost_disks_and_a_restore_together_bring_no_second_roster(
    size: int, is_restored: bool, is_shown: bool
) -> None:
    """The last registry misses the first roster. Then only registry 0, now away, remembers it,
    and the machines. One of them may show it to the last registry."""
    chamber = Chamber(size)
    chamber.sit(*chamber.seats[:-1])
    first = chamber.roster()
    for index in chamber.seats[1:-1]:
        chamber.agreements[index] = chamber.seat(index, Memory())
    if is_restored:
        chamber.agenda, chamber.statements = None, [Statement()] * size
    if is_shown:
        chamber.shown[size - 1] = first.signed.certificate.version
    chamber.sit(*chamber.seats[1:], rounds=60)
    second = chamber.roster()
    assert second.epoch > first.epoch or second.listing == first.listing, "two rosters of one epoch"


@pytest.mark.parametrize("size", [3, 4])
def test_a_restore_skips_the_epochs_of_which_all_record_is_lost(size: int) -> None:
    """The office last saw epoch 1. Two more were signed, and then every disk was lost."""
    chamber = Chamber(size)
    chamber.sit()
    seen, chamber.wants_epoch = chamber.roster(), [3] * size
    chamber.sit(rounds=40)
    assert chamber.roster().epoch == 3
    lost = lost_epoch(seen, 0, chamber.now_s)
    chamber.agreements = [chamber.seat(index, Memory(), lost) for index in chamber.seats]
    chamber.agenda, chamber.statements = None, [Statement()] * size
    chamber.sit(rounds=60)
    assert chamber.roster().epoch > 3
    assert all(len(versions) == 1 for versions in chamber.signed.values())


def test_after_a_restore_nobody_waits_for_the_epoch_that_was_skipped() -> None:
    chamber = Chamber(4)
    chamber.sit()
    lost, began_s = lost_epoch(chamber.roster(), 0, chamber.now_s), chamber.now_s
    chamber.agreements = [chamber.seat(at, chamber.agreements[at].memory, lost) for at in range(4)]
    chamber.agenda, chamber.statements = None, [Statement()] * 4
    chamber.sit()
    assert chamber.roster().epoch == lost + 1
    assert chamber.now_s - began_s < GIVE_UP_S / 2


def test_a_roster_is_signed_though_every_round_outlasts_the_usual_patience() -> None:
    chamber = Chamber(4)
    for _ in range(60):
        chamber.now_s += GIVE_UP_S + 1
        motions = [chamber.think(index).motion() for index in chamber.seats]
        for index, motion in enumerate(motions):
            chamber.write(index, motion)
            chamber.say(index)
    assert chamber.think(0).certified()


def two_draws(chamber: Chamber) -> list[Agenda]:
    """All reveal, and nobody draws. Then all the secrets make one draw, and all but one another."""
    while not all(statement.reveal for statement in chamber.statements):
        chamber.now_s += 0.3
        for index in chamber.seats:
            motion = chamber.think(index).motion()
            chamber.write(index, None if motion and motion.reveals else motion)
            chamber.say(index)
    assert chamber.agenda
    said = (each.reveal for each in chamber.statements)
    reveals = agendas.reveals_for(chamber.config, chamber.agenda.opening, said)
    return [replace(chamber.agenda, reveals=reveals[skipped:]) for skipped in (0, 1)]


def lure(chamber: Chamber, index: int, agenda: Agenda) -> RosterVersion | None:
    """What one signs, if the ledger shows only that agenda, and everyone's opinion of it."""
    votes = [chamber.vote_of(call.registry) for call in agenda.opening.calls]
    digest = listing_digest(encode(derive_listing(chamber.config, agenda, votes)))
    opinion = agendas.Opinion(1, digest, Changes({}, set()).packed())
    for at, signer in enumerate(chamber.federation.registries):
        signed = agendas.sign_claim(chamber.config, signer, at, opinion)
        chamber.statements[at] = replace(chamber.statements[at], opinion=signed)
    chamber.written = {0: agenda, index: agenda}
    partial = chamber.think(index).statement.partial
    return partial.version if partial else None


def _most_rosters_of_one_version(size: int) -> int:
    """Registry 0 shows each other one either of two draws, hides what they sign, and signs all."""
    most = 0
    for choices in itertools.product((0, 1), repeat=size - 1):
        draws = two_draws(chamber := Chamber(size))
        signed = Counter(lure(chamber, at, draws[choice]) for at, choice in enumerate(choices, 1))
        assert None not in signed
        most = max(most, sum(1 + count >= chamber.config.majority for count in signed.values()))
    return most


def test_one_liar_can_fork_three_registries_but_not_the_four_that_we_run() -> None:
    assert _most_rosters_of_one_version(3) == 2
    assert _most_rosters_of_one_version(FEDERATION["registry"]) == 1


@pytest.mark.parametrize("seed", range(10))
def test_any_schedule_of_races_and_wipes_agrees_and_then_recovers(seed: int) -> None:
    chamber, chance = Chamber(), random.Random(seed)
    motions: dict[int, Agenda | None] = {}
    for _ in range(500):
        index, luck = chance.randrange(3), chance.random()
        chamber.now_s += chance.expovariate(5)
        if luck < 0.02:
            chamber.agreements[index] = chamber.seat(index, Memory())
        elif luck < 0.06:
            chamber.wants_epoch[index] = chamber.agreements[index].epoch + 1
        elif luck < 0.2:
            chamber.removals[index] = {chance.randrange(3, 6): chance.choice(list(Removal))}
            chamber.separated[index] = {(6, chance.randrange(7, 9))}
        elif index in motions:
            chamber.write(index, motions.pop(index))
        else:
            motions[index] = chamber.think(index).motion()
            chamber.say(index)
    chamber.sit(rounds=60)
    assert len(chamber.signed) > 3
    assert all(len(versions) == 1 for versions in chamber.signed.values())
    assert len({chamber.roster(index).signed.certificate.version for index in range(3)}) == 1


SAT = Chamber()
SAT.sit()


@settings(deadline=None, max_examples=300)
@given(st.integers(0, 3), st.floats(0, 1), st.integers(0, 3), st.binary(max_size=8))
def test_a_damaged_ledger_entry_or_file_raises_only_typed_errors(
    kind: int, place: float, cut: int, patch: bytes
) -> None:
    vote = Vote(SAT.enrolments, (), ())
    data = encode((SAT.agenda, SAT.statements[0], SAT.agreements[0].memory, vote)[kind])
    at = int(place * len(data))
    data, agreement = data[:at] + patch + data[at + cut :], SAT.seat(0, Memory())
    with contextlib.suppress(PeerFault):
        if kind == 0:
            agreement.read({0: agendas.decode_agenda(data)}, SAT.statements, 0)
        elif kind == 1:
            agreement.read(SAT.written, [agendas.decode_statement(data)] * 3, 0)
        elif kind == 2:
            decode_memory(data)
        else:
            open_vote(SAT.config, data, vote_digest(data))
        agreement.motion()
