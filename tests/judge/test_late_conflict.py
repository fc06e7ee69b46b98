"""A host and the judge of its partner's view cannot read answers for nothing.

A host can make a conflict of any step of any past attempt, by signing a second result for it. It
would like to show that to its own dealer alone, or once the witness against it has forgotten.
"""

import os
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.codec import Message
from blindpair.base.errors import Unavailable
from blindpair.mpc import check, seeds
from blindpair.mpc.host import Event, Host, Released
from blindpair.mpc.job import Side
from blindpair.net.folder import Folder
from blindpair.protocol.assignment import View
from blindpair.protocol.committee_messages import Stop
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.evidence import Witness, decode_seed
from blindpair.protocol.notices import (
    Accusation,
    Complaint,
    ConflictNotice,
    Ground,
    complain,
)
from blindpair.registry.archive import Archive
from blindpair.registry.news import News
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


def word_of(rig: Rig, accuser: bytes, accused: bytes) -> Complaint:
    return complain(rig.federation.signers[accuser], Accusation(1, accuser, accused, Ground.BREACH))


def registry(rig: Rig, folder: Path) -> Archive:
    return Archive(Folder(folder), mock.Mock(), rig.directory, News())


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
async def test_a_host_whose_partner_has_forgotten_opens_no_view_for_free(
    tmp_path: Path, accused: list[Seat]
) -> None:
    """A busy host forgets long before the dealers do. Accomplices have accused other members."""
    rig = Rig()
    cheat, honest = Cheat(rig), rig.member(Seat.HOST_A)
    asking = rig.ask(length=16)
    rig.until(lambda: asking.text() == asking.expected)
    honest.core._disputes._seats = 0  # as if it had since ended as many attempts as it has seats
    rig.wait(1)
    for key, seat in zip(rig.roster.pairs[2], accused, strict=False):
        rig.log(word_of(rig, key, rig.member(seat).key))
    liar, archive = rig.member(Seat.HOST_B).key, registry(rig, tmp_path)

    with pytest.raises(Unavailable):
        await archive.take(cheat.notice(asking), liar)
    assert not rig.directory.conflicts
    rig.log(word_of(rig, liar, rig.roster.pairs[3][0]))
    await archive.take(cheat.notice(asking), liar)
    rig.pass_on(rig.directory.conflicts[asking.id].notice)
    assert cheat.read(rig, asking) == asking.expected
    assert rig.directory.is_out(rig.roster[liar]), "it read the answer, and does not rest"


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
def test_a_host_reports_no_conflict_that_one_registry_shows_it(is_forgotten: bool) -> None:
    """Otherwise a cheater could use up its one turn, on a conflict that it can no longer prove."""
    rig = Rig()
    cheat, asking = Cheat(rig), rig.ask()
    rig.until(asking.is_answered)
    if is_forgotten:
        rig.restart(rig.member(Seat.HOST_A).key)
    rig.directory.add_notice(
        cheat.notice(asking), rig.now_s, rig.directory.config.registries[0].key
    )
    (honest := rig.member(Seat.HOST_A)).core.read_directory()
    rig.wait(2)
    assert (honest.conflicts, honest.submissions, honest.notices) == ([], [], [])
