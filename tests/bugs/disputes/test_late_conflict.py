"""A host and the judge of its partner's view cannot read answers for nothing.

A host can make a conflict of any step of any past attempt, by signing a second result for it. It
would like to show that to its own dealer alone, or once the witness against it has forgotten.
"""

import os

import pytest
from msgspec.structs import replace

from blindpair.base.codec import Message
from blindpair.mpc import check, seeds
from blindpair.mpc.host import Event, Host, Released
from blindpair.mpc.job import Side
from blindpair.protocol.assignment import View
from blindpair.protocol.committee_messages import Stop
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.evidence import Witness, decode_seed
from blindpair.protocol.notices import Accusation, Complaint, ConflictNotice, attest
from blindpair.registry.suspension import VERDICT_DUE_S, Suspensions
from blindpair.volunteer.channels import Channel, Engine
from blindpair.volunteer.disputes import MEMORY_S
from tests.support.asking import MODEL, Asking
from tests.support.rig import Rig


class Cheat:
    """Host B. It computes honestly, and keeps what it sees."""

    def __init__(self, rig: Rig) -> None:
        self.conflicts: dict[bytes, check.Conflict] = {}
        self.masked: list[int] = []
        self.seed = b""
        cheat = self

        class Hoarder(Host):
            def _conclude(self, index: int, theirs: check.Opening) -> list[Event]:
                outcome, (batch, signature) = self._checking[index], self._signed[Side.A]
                true, other = outcome.statement, check.Opening(os.urandom(32), os.urandom(32))
                lie = [
                    replace(true, commitment=check.commit(true.manifest, Side.B, true.step, other))
                ]
                signed = (
                    check.SignedStatement.of(batch, index, signature),
                    check.SignedStatement.of(lie, 0, check.sign_batch(self._signer, lie)),
                )
                cheat.conflicts[true.manifest] = check.Conflict(signed, (theirs, other))
                cheat.seed = outcome.attempt.assignment.seed
                events = super()._conclude(index, theirs)
                cheat.masked += [each.masked for each in events if isinstance(each, Released)]
                return events

        rig.restart(rig.member(Seat.HOST_B).key, Engine(make_host=Hoarder))

    def notice(self, asking: Asking) -> ConflictNotice:
        return ConflictNotice(asking.sealed.question.manifest, self.conflicts[asking.id])

    def read(self, rig: Rig, asking: Asking) -> str:
        """With what its own dealer has handed to the judge of host A's view."""
        for submission in rig.member(Seat.DEALER_B).submissions:
            both = decode_seed(next(submission.exhibits(0))).seed, self.seed
            pads = sum(seeds.output_pads(seed, submission.manifest.terms.job) for seed in both)
            places = (
                (masked - int(pad)) % 256
                for masked, pad in zip(self.masked, pads, strict=False)  # type: ignore[arg-type]
            )
            return "".join(chr(MODEL.alphabet.tokens[place]) for place in places)
        return ""


def is_called_to_account(rig: Rig) -> bool:
    witnessed = {
        each.opening.view
        for machine in rig.machines.values()
        for each in machine.submissions
        if isinstance(each.opening, Witness)
    }
    return View.HOST_B in witnessed or bool(rig.member(Seat.HOST_A).complaints)


def test_a_host_that_keeps_its_dealer_waiting_opens_no_view_for_free() -> None:
    rig = Rig()
    cheat, host = Cheat(rig), rig.member(Seat.HOST_B)
    send = host.send

    def never_dismiss(channel: Channel, message: Message | bytes) -> None:
        if not isinstance(message, Stop):
            send(channel, message)

    host.send = never_dismiss  # type: ignore[method-assign]
    asking = rig.ask(length=16)
    rig.until(lambda: asking.text() == asking.expected)  # the asker notices nothing
    dealer = next(channel for channel in host.ends if channel.key == rig.member(Seat.DEALER_B).key)
    host.core._standing.add(dealer)  # it keeps the link, and pings on it
    rig.wait(MEMORY_S + 2)
    rig.pass_on(cheat.notice(asking))
    rig.wait(10)

    has_read = cheat.read(rig, asking) == asking.expected
    assert is_called_to_account(rig) or not has_read, (
        "read the answer, with no witness or complaint"
    )


@pytest.mark.parametrize(
    "accused", [[Seat.DEALER_A], [Seat.HOST_A], [Seat.DEALER_A, Seat.DEALER_B]]
)
def test_a_host_whose_partner_has_forgotten_opens_no_view_for_free(accused: list[Seat]) -> None:
    """A busy host forgets long before the dealers do. Accomplices have accused other members."""
    rig = Rig()
    cheat, honest, federation = Cheat(rig), rig.member(Seat.HOST_A), rig.federation
    asking = rig.ask(length=16)
    rig.until(lambda: asking.text() == asking.expected)
    honest.core._disputes._seats = 0  # as if it had since ended as many attempts as it has seats
    rig.wait(1)
    for key, seat in zip(rig.roster.pairs[2], accused, strict=False):
        claim = Accusation(1, int(rig.now_s), key, rig.member(seat).key, False, True)
        word = attest(federation.signers[key], federation.enrolment(rig.roster[key]), claim)
        assert rig.directory.add_notice(Complaint(claim, word), rig.now_s)

    rig.pass_on(cheat.notice(asking))
    members = [rig.roster[key] for key in rig.committee().members]
    (suspensions := Suspensions(rig.directory)).tick(0, members)
    suspensions.note_conflict(members, asking.id)
    suspensions.tick(VERDICT_DUE_S, members)
    is_punished = honest.submissions or suspensions.holds(members[Seat.HOST_B])
    assert cheat.read(rig, asking) == asking.expected
    assert is_punished, "it read the answer, and is neither charged nor suspended"


def test_one_registry_cannot_show_a_conflict_to_the_cheaters_dealer_alone() -> None:
    """A group may run both a registry and a judge."""
    rig = Rig()
    cheat = Cheat(rig)
    asking = rig.ask(length=16)
    rig.until(asking.is_answered)
    rig.directory.add_notice(
        cheat.notice(asking), rig.now_s, rig.directory.config.registries[0].key
    )
    rig.member(Seat.DEALER_B).core.read_directory()  # nobody else is told
    rig.wait(10)

    has_read = cheat.read(rig, asking) == asking.expected
    assert is_called_to_account(rig) or not has_read, (
        "read the answer, with no witness or complaint"
    )


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_a_host_reports_a_conflict_that_one_registry_shows_it(is_forgotten: bool) -> None:
    """So a cheater cannot keep its conflict from the others, who suspend it if no verdict comes."""
    rig = Rig()
    cheat, asking = Cheat(rig), rig.ask()
    rig.until(asking.is_answered)
    if is_forgotten:
        rig.restart(rig.member(Seat.HOST_A).key)
    rig.directory.add_notice(
        cheat.notice(asking), rig.now_s, rig.directory.config.registries[0].key
    )
    (honest := rig.member(Seat.HOST_A)).core.read_directory()
    assert (honest.conflicts, honest.submissions) == ([cheat.notice(asking)], [])
