"""One registry of four lies, against the real agreement. PROMISES: "There is one roster for each
version, and one bad registry does not delay it"."""

import os

import pytest

from blindpair.base.codec import encode
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Publication, Removal
from blindpair.protocol.routes import Reach
from blindpair.registry import agenda as agendas
from blindpair.registry.agenda import Agenda, Opening, Statement
from blindpair.registry.agreement import Memory
from blindpair.registry.votes import Vote, vote_digest
from tests.registry.test_agreement import Chamber, lure, two_draws
from tests.support.federation import GROUPS, LENDERS

HONEST = (1, 2, 3)


class Liar(Chamber):
    """Registry 0 opens each epoch itself, with its own call and the first two honest ones."""

    def __init__(self) -> None:
        super().__init__(4)
        self.reachable = tuple(each.machine.key for each in self.enrolments)
        self.lie = b""  # its vote
        self._secret = os.urandom(32)

    def vote_of(self, index: int) -> Vote:
        return Vote(self.enrolments, self.reachable, ())

    def meddle(self) -> None:
        epoch = max(1, self.agreements[1].epoch)
        commitment, digest = agendas.commit_to(self._secret), vote_digest(self.lie)
        call = self.signed_by_liar(agendas.Call(epoch, 1000, digest, commitment, Publication()))
        self.statements[0] = Statement(self.signed_by_liar(agendas.Wish(epoch)), call)
        calls = agendas.genuine(self.config, epoch, (each.call for each in self.statements))
        if len(calls) >= 3:
            opening, names = Opening(epoch, calls[:3]), tuple(map(agendas.name_of, calls[:3]))
            receipt = self.signed_by_liar(agendas.Receipt(epoch, digest, names))
            reveal = self.signed_by_liar(agendas.Reveal(epoch, opening.digest(), self._secret))
            self.statements[0] = Statement(None, call, receipt, reveal)
            receipts = agendas.genuine(self.config, epoch, (it.receipt for it in self.statements))
            self.write(0, Agenda(opening, receipts))

    def run(self, seconds: float) -> None:
        for _ in range(int(seconds / 0.25)):
            self.now_s += 0.25
            for index in HONEST:
                self.write(index, self.think(index).motion())
                self.say(index)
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
    """They send heartbeats, so they are never removed. Each can host only by dialling a partner."""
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
    roster = chamber.roster()
    pairs, hidden = roster.pairs, set(everyone) - set(chamber.reachable)
    listed = (each.key for each in roster.listed(Role.VOLUNTEER) if each.key in hidden)
    assert {roster.topology.reach(key) for key in listed} == {Reach.CLOSED}
    dead = sum(hidden.issuperset(pair) for pair in pairs)
    assert not dead, f"{dead} of {len(pairs)} pairs cannot work"


@pytest.mark.parametrize("is_saved_late", [False, True])
def test_a_wiped_registry_beside_a_liar_signs_no_second_roster_of_one_version(
    is_saved_late: bool,
) -> None:
    """A signature leaves a registry only in its statement, which the gate lets no other change
    (`ledger/test_gate.py`). But the write may be under way while its writer is wiped."""
    chamber = Chamber(4)
    draws = two_draws(chamber)

    def signs(index: int, draw: int) -> object:
        version = lure(chamber, index, draws[draw])
        chamber.say(index)
        return version

    earlier = chamber.statements[2]
    first = {signs(1, 0), signs(2, 0)}
    chamber.agreements[2] = chamber.seat(2, Memory())
    if is_saved_late:  # Its next compare-and-set then fails, and it reads again.
        late, chamber.statements[2] = chamber.statements[2], earlier
        lure(chamber, 2, draws[1])
        chamber.statements[2] = late
    second = {signs(2, 1), signs(3, 1)}
    # With the liar's signature, each set of two is a majority.
    assert not (len(first) == len(second) == 1 and first != second and None not in first | second)


@pytest.mark.parametrize(
    "witnesses",
    [(1, 2), (1,)],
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
    chamber.sees[1] = chamber.sees[2] = (*chamber.enrolments, chamber.federation.enrolment(mirror))
    chamber.evicted_mirrors[0] = (mirror.operator,) * 2
    chamber.sit(0, 1, 2)
    assert chamber.roster().is_serving(mirror.key)
