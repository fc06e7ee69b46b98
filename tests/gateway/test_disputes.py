"""The gateway compares what the two hosts sign, and needs no client to see that one has lied."""

from collections.abc import Callable

import pytest
from msgspec.structs import replace

from blindpair.gateway.messages import verified
from blindpair.mpc.job import Side
from blindpair.mpc.transcript import Transcript
from blindpair.protocol.dispatch import (
    MAX_FROM_GATEWAY_BYTES,
    MAX_TRANSCRIPT_BYTES,
    BadTag,
    Dispute,
    Ended,
    Outcome,
    TagMismatch,
    TokenConflict,
    Tokens,
)
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.polls import Poll
from blindpair_lab.cheating.cheaters import flipped
from tests.support.rehearsal import Person, Rehearsal, midway
from tests.support.stand_ins import Volunteer

Lie = Callable[[bytes], tuple[bytes, Transcript]]

LIES: dict[str, Lie] = {
    "token": lambda sealed: (flipped(sealed, 6), Transcript()),
    "marks": lambda sealed: (sealed, Transcript((b"", b"other"))),
    "both": lambda sealed: (flipped(sealed, 6), Transcript((b"other",))),
}


class Scene:
    """In mid-answer, with the hosts' next tokens in the test's hands."""

    def __init__(self) -> None:
        self.world = Rehearsal()
        self.person = midway(self.world)
        self.work = self.world.work[self.world.core].pop(self.person.attempts[0].manifest)

    def send(self, seat: Seat, lie: Lie = lambda sealed: (sealed, Transcript())) -> Tokens:
        work, host = self.work, self.work.committee[seat]
        sealed, transcript = lie(work.sealed[seat][6 * work.sent :][:18])
        tokens = Tokens.signed(host.signer, work.manifest, work.sent, sealed, transcript)
        self.world.core.hear(host.key, verified(host.key, tokens), self.world.now_s)
        return tokens

    def report_loss(self) -> None:
        ended = Ended(self.work.manifest, Outcome.SILENT, Seat.HOST_A)
        self.world.kill(self.work.committee[Seat.HOST_A])
        self.world.tell(self.world.core, self.work.committee[Seat.DEALER_A], ended)

    def proofs(self) -> list[BadTag | TokenConflict]:
        self.world.run(2 * self.world.rules.batch_s)
        return proofs(self.world)


def proofs(world: Rehearsal) -> list[BadTag | TokenConflict]:
    """Those of the first attempt. All four members got each, and each stands up by itself."""
    attempt = next(iter(world.core.attempts.values()))
    [told] = {
        tuple(
            s.message
            for _, s in world.sent
            if s.volunteer == key and isinstance(s.message, Dispute)
        )
        for key in attempt.committee.members
    }
    for dispute in told:
        dispute.proof.check(attempt.question.manifest)
    return [dispute.proof for dispute in told]


@pytest.mark.parametrize("lie", LIES)
@pytest.mark.parametrize("order", ["lie, copy", "copy, lie", "lie, loss, copy", "loss, lie, copy"])
def test_hosts_that_differ_are_judged_whoever_speaks_first(lie: str, order: str) -> None:
    scene, signed = Scene(), {}
    scene.person.is_present = False
    for step in order.split(", "):
        if step == "lie":
            signed[Side.A] = scene.send(Seat.HOST_A, LIES[lie])
        elif step == "copy":
            signed[Side.B] = scene.send(Seat.HOST_B)
        else:
            scene.report_loss()
    assert scene.proofs() == [TokenConflict((signed[Side.A].as_proof(), signed[Side.B].as_proof()))]


def test_a_liar_cannot_escape_by_sending_nonsense_before_its_partner_has_spoken() -> None:
    scene = Scene()
    scene.send(Seat.HOST_A, LIES["token"])
    scene.send(Seat.HOST_A)  # out of order
    scene.send(Seat.HOST_B)
    assert len(scene.proofs()) == 1


def test_a_host_cannot_have_its_committee_flooded_with_disputes() -> None:
    scene = Scene()
    for _ in range(20):
        scene.send(Seat.HOST_A, LIES["token"])
        scene.send(Seat.HOST_B)
        scene.work.sent += 3
    assert len(scene.proofs()) == 1


def test_nor_can_a_client() -> None:
    scene = Scene()
    holder, manifest = scene.person.credit.holder, scene.work.manifest
    mismatch = TagMismatch.signed(holder, manifest, Side.A, 0, scene.work.sealed[Side.A][:6])
    for _ in range(20):
        scene.world.core.poll(holder.public, Poll(objection=mismatch), scene.world.now_s)
    assert len(scene.proofs()) == 1


def test_a_host_that_only_crashed_is_shown_to_no_judge() -> None:
    scene = Scene()
    scene.send(Seat.HOST_A)
    scene.report_loss()
    scene.send(Seat.HOST_B)
    assert not scene.proofs()


def test_a_wrong_tag_reaches_its_asker_though_the_other_copy_came_after_the_loss() -> None:
    scene = Scene()
    scene.world.run(3)
    signed = scene.send(Seat.HOST_A, lambda sealed: (flipped(sealed, 7), Transcript()))
    scene.report_loss()
    scene.send(Seat.HOST_B)
    scene.world.finish()
    [proof] = scene.proofs()
    assert isinstance(proof, BadTag)
    assert proof.tokens == signed.as_proof()


def test_a_liar_cannot_pad_its_transcript_until_its_partner_cannot_be_shown_it() -> None:
    scene = Scene()
    padding = Transcript((bytes(MAX_FROM_GATEWAY_BYTES),))
    signed = scene.send(Seat.HOST_A, lambda sealed: (flipped(sealed, 6), padding))
    copy = scene.send(Seat.HOST_B)
    assert scene.proofs() == [TokenConflict((signed.as_proof(), copy.as_proof()))]


def start(tokens: int = 100, canary: bool = False) -> tuple[Rehearsal, Person, list[Volunteer]]:
    world = Rehearsal()
    person = world.ask(tokens, canary=canary)
    world.run_until(lambda: person.attempts)
    return world, person, world.committee_of(person)


def test_the_asker_is_sent_no_token_on_which_the_hosts_differ() -> None:
    world, person, committee = start(300)
    committee[1].alters_a_token = True
    world.finish()
    assert person.is_answered
    assert not any(poll.open(gateway).objection for gateway, poll in person.said)
    assert [type(proof) for proof in proofs(world)] == [TokenConflict]


def test_a_wrong_tag_is_never_taken_and_a_persons_question_is_never_exposed() -> None:
    world, person, committee = start()
    committee[0].garbles = True
    world.finish()
    assert person.is_answered
    assert [type(proof) for proof in proofs(world)] == [BadTag]
    assert not world.prosecutions


def test_a_wrong_tag_is_judged_even_if_it_is_read_after_the_committee_has_finished() -> None:
    world, person, committee = start(300)
    committee[0].garbles = True
    world.run_until(lambda: person.is_accepted)
    person.is_present = False
    world.run_until(lambda: not world.core.in_flight)
    world.run(6)
    person.is_present = True
    world.finish()
    assert [type(proof) for proof in proofs(world)] == [BadTag]
    assert person.is_answered


def with_transcript(host: Volunteer, tokens: Tokens, transcript: Transcript) -> Tokens:
    return Tokens.signed(host.signer, tokens.manifest, tokens.index, tokens.sealed, transcript)


EVASIONS: dict[str, Callable[[Volunteer, Tokens], Tokens]] = {
    "unsigned": lambda _, tokens: replace(tokens, signature=bytes(64)),
    "no transcript": lambda _, tokens: tokens.as_proof(),
    "blames its partner": lambda host, tokens: with_transcript(
        host, tokens, Transcript((host.key,))
    ),
    "too long": lambda host, tokens: with_transcript(
        host, tokens, Transcript((bytes(MAX_TRANSCRIPT_BYTES),))
    ),
}


@pytest.mark.parametrize("evasion", EVASIONS)
def test_colluders_who_would_leave_no_evidence_get_no_token_through(evasion: str) -> None:
    world, person, committee = start()
    for host in committee[:2]:
        host.colludes = True
        host.alter = lambda tokens, host=host: EVASIONS[evasion](host, tokens)  # type: ignore[misc]
    world.finish()
    assert person.is_answered
    assert len(person.attempts) == 2


@pytest.mark.parametrize("quits", [False, True])
def test_a_spoilt_canary_goes_to_its_judges_and_no_member_is_asked_anything(quits: bool) -> None:
    world, person, committee = start(canary=True)
    committee[0].colludes = committee[1].colludes = True
    if quits:
        world.run_until(lambda: any(work.sent for work in world.work[world.core].values()))
        world.kill(committee[0])
    world.finish()
    [case] = world.prosecutions
    assert tuple(case.canaries) == person.attempts[0].committee.judges
    assert all(deposition[0].index == 0 for deposition in case.depositions)
    assert not proofs(world)
    assert person.is_answered
