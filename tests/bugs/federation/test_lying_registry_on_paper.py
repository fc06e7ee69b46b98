"""One registry of four lies, against the real agreement. PROMISES: "There is one roster for each
version, and one bad registry does not delay it"."""

import os

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Publication, Removal
from blindpair.registry import agenda as agendas
from blindpair.registry.agenda import Agenda, Changes, Opening, Statement
from blindpair.registry.agreement import Memory
from blindpair.registry.votes import Vote, open_vote, vote_digest
from tests.registry.test_agreement import Chamber
from tests.support.federation import GROUPS, LENDERS
from tests.support.known_bugs import known_bug

HONEST = (1, 2, 3)


class Liar(Chamber):
    """Registry 0 opens each epoch itself, with its own call and the first two honest ones."""

    def __init__(self) -> None:
        super().__init__(4)
        self.reachable = tuple(each.machine.key for each in self.enrolments)
        self.lie = b""  # its vote
        self._secret = os.urandom(32)

    def step(self, index: int) -> None:
        """As `Seat._round`, where a vote that cannot be fetched is `None`."""
        agreement = self.agreements[index]
        agreement.read(self.written, list(self.statements), self.now_s)
        for call in agreement.wanted_votes():
            digest = call.claim.vote_digest
            try:
                agreement.take_vote(
                    call, open_vote(self.config, self.votes.get(digest, b""), digest)
                )
            except PeerFault:
                agreement.take_vote(call, None)
        agreement.speak(lambda _: Changes({}, set()))
        if agreement.should_call(agreement.next_epoch == 1):
            vote = encode(Vote(self.enrolments, self.reachable, ()))
            self.votes[vote_digest(vote)] = vote
            agreement.call(vote_digest(vote), Publication(), os.urandom(32))
        self.write(index, agreement.motion())
        self.say(index)

    def meddle(self) -> None:
        epoch, signer = (
            self.agenda.opening.epoch + 1 if self.agenda else 1,
            self.federation.registries[0],
        )
        if (
            len(calls := agendas.calls_for(self.config, epoch, (s.call for s in self.statements)))
            >= 2
        ):
            commitment = agendas.commit_to(self._secret)
            call = agendas.Call(
                epoch, int(self.now_s), vote_digest(self.lie), commitment, Publication()
            )
            opening = Opening(epoch, (agendas.sign_claim(self.config, signer, 0, call), *calls[:2]))
            reveal = agendas.Reveal(opening.digest(), self._secret)
            self.write(0, Agenda(opening))
            self.statements[0] = Statement(
                reveal=agendas.sign_claim(self.config, signer, 0, reveal)
            )

    def run(self, seconds: float) -> None:
        for _ in range(int(seconds / 0.25)):
            self.now_s += 0.25
            for index in HONEST:
                self.step(index)
            self.meddle()


def test_a_registry_that_withholds_its_vote_does_not_stop_the_rosters() -> None:
    """After 15 minutes without one, the last roster has expired and nobody can ask."""
    chamber = Liar()
    chamber.lie = b"never put in the ledger"
    chamber.run(900)
    assert chamber.signed, (
        f"nothing signed in 900 s; {chamber.agenda.opening.epoch} epochs given up"  # type: ignore[union-attr]
    )


def test_one_registry_cannot_make_hosts_of_machines_that_nobody_can_reach() -> None:
    """They send heartbeats, so they are never removed, and every pair with one of them is dead."""
    chamber = Liar()
    for at in range(32):
        chamber.federation.add(Role.VOLUNTEER, f"gate/nat{at}", address="192.168.1.2:7440")
    for group in LENDERS[-2:]:  # The draw caps `gate`, and by chance may pair none of those.
        chamber.federation.add(Role.VOLUNTEER, f"{group}/nat", address="192.168.1.2:7440")
    chamber.enrolments = tuple(map(chamber.federation.enrolment, chamber.federation.machines))
    everyone = tuple(each.machine.key for each in chamber.enrolments)
    chamber.lie = encode(Vote(chamber.enrolments, everyone, ()))
    chamber.votes[vote_digest(chamber.lie)] = chamber.lie
    chamber.run(5)
    pairs = chamber.roster().pairs
    dead = sum(not set(pair) <= set(chamber.reachable) for pair in pairs)
    assert not dead, f"{dead} of {len(pairs)} pairs cannot work"


@pytest.mark.parametrize("is_saved_late", [False, True])
def test_a_wiped_registry_beside_a_liar_signs_no_second_roster_of_one_version(
    is_saved_late: bool,
) -> None:
    """A signature leaves a registry only in its statement, which the gate lets no other change
    (`ledger/test_gate.py`). But the write may be under way while its writer is wiped."""
    chamber = Chamber(4)
    while not all(each.reveal for each in chamber.statements):
        chamber.now_s += 0.3
        for index in chamber.seats:
            motion = chamber.think(index).motion()
            chamber.write(index, None if motion and motion.reveals else motion)
            chamber.say(index)
    opening = chamber.agenda.opening  # type: ignore[union-attr]
    reveals = agendas.reveals_for(chamber.config, opening, (s.reveal for s in chamber.statements))

    def signs(index: int, draw: int) -> object:
        chamber.agenda = Agenda(opening, reveals[draw:])
        partial = chamber.think(index).statement.partial
        chamber.say(index)
        return partial and partial.version

    earlier = chamber.statements[2]
    first = {signs(1, 0), signs(2, 0)}
    chamber.agreements[2] = chamber.seat(2, Memory())
    if is_saved_late:  # Its next compare-and-set then fails, and it reads again.
        late, chamber.statements[2] = chamber.statements[2], earlier
        chamber.agenda = Agenda(opening, reveals[1:])
        chamber.think(2)
        chamber.statements[2] = late
    second = {signs(2, 1), signs(3, 1)}
    # With the liar's signature, each set of two is a majority.
    assert not (len(first) == len(second) == 1 and first != second and None not in first | second)


@pytest.mark.parametrize(
    "witnesses",
    [(1, 2), pytest.param((1,), marks=known_bug("N-check-2", "the evicted mirror is in service"))],
)
def test_one_registry_cannot_bring_an_evicted_mirror_back_while_another_is_away(
    monkeypatch: pytest.MonkeyPatch, witnesses: tuple[int, ...]
) -> None:
    """Registry 0 votes for it, and 3 is away. The other two leave it out, and would remove it.

    The `witnesses` have seen the roster that evicted it.
    """
    monkeypatch.setitem(GROUPS, "pages", (Role.MIRROR,))
    chamber = Chamber(4)
    mirror = chamber.federation.add(Role.MIRROR, "pages")
    chamber.sees[0] = (*chamber.enrolments, chamber.federation.enrolment(mirror))
    for index in witnesses:
        chamber.evicted_mirrors[index] = (mirror.operator,)
    chamber.sit(0, 1, 2)
    listed = enumerate(chamber.roster().listing.machines)
    evicted = {at: Removal.EVICTED for at, machine in listed if machine.key == mirror.key}
    chamber.removals[1] = chamber.removals[2] = evicted
    chamber.sit(0, 1, 2, rounds=60)
    assert not chamber.roster().is_serving(mirror.key), "the evicted mirror is in service"


def test_one_registry_cannot_keep_a_mirror_out_by_calling_it_evicted(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setitem(GROUPS, "pages", (Role.MIRROR,))
    chamber = Chamber(4)
    mirror = chamber.federation.add(Role.MIRROR, "pages")
    chamber.sees[1] = (*chamber.enrolments, chamber.federation.enrolment(mirror))
    chamber.evicted_mirrors[0] = (mirror.operator,) * 2
    chamber.sit(0, 1, 2)
    assert chamber.roster().is_serving(mirror.key)
