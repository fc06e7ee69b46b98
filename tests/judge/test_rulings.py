"""Real volunteers' evidence, ruled on without any link: who is convicted, and who never can be."""

import contextlib
import os
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from random import Random
from typing import Any
from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer
from blindpair.judge.exhibits import Exhibits
from blindpair.judge.rulings import rule_on_dealers
from blindpair.judge.standing import Heard, admit
from blindpair.mpc.dealer import SignedDigest
from blindpair.mpc.job import Side
from blindpair.mpc.replay import step_sizes
from blindpair.mpc.seeds import host_seed
from blindpair.mpc.transcript import Transcript
from blindpair.net.judges import MAX_MESSAGE_BYTES
from blindpair.protocol import evidence, heartbeat
from blindpair.protocol.assignment import View, panel
from blindpair.protocol.committee_messages import Contradiction, Preprocessing
from blindpair.protocol.config import Role
from blindpair.protocol.dispatch import (
    MAX_BUNDLED,
    MAX_FROM_GATEWAY_BYTES,
    MAX_PROOF_PART_BYTES,
    BadTag,
    Cancel,
    Dispute,
    Draft,
    Outcome,
    TagMismatch,
    TokenConflict,
    Tokens,
)
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Seat, TokensDiffer, is_authentic
from blindpair.protocol.evidence import (
    DealerCharge,
    HostCharge,
    Referral,
    TagCharge,
    ViewedInput,
    Witness,
)
from blindpair.protocol.notices import (
    MAX_SPARED,
    ConflictNotice,
    DealersConflict,
    Ground,
    Verdict,
    attest,
    convict,
    siblings,
)
from blindpair.volunteer.channels import Channel, Peer, Submission
from blindpair.volunteer.disputes import MEMORY_S
from blindpair_lab.cheating.cheaters import Cheater, flipped
from blindpair_lab.cheating.orders import DELIVERY_TRICKS, Orders, Trick
from tests.support.asking import MODEL, Asking
from tests.support.federation import Federation
from tests.support.paper import on_paper
from tests.support.rig import Rig

HOSTS = (Seat.HOST_A, Seat.HOST_B)


def link_that_gives(frames: Iterable[bytes]) -> Any:
    async def receive(_: float, max_bytes: int) -> bytes:
        frame = next(remaining, None)
        if frame is None or len(frame) > max_bytes:
            raise PeerFault("the frame is missing, or too large")
        return frame

    remaining = iter(frames)
    return mock.AsyncMock(receive=receive)


async def at_once(work: Callable[[], Any]) -> Any:
    return work()


@dataclass
class Dossier:
    charge: HostCharge | TagCharge
    viewed: ViewedInput
    received: list[bytes]
    seed: bytes
    preprocessing: list[bytes]

    def rule(self) -> bytes | None:
        self.charge.check()
        accuser = link_that_gives([encode(self.viewed), *self.received])
        witness = link_that_gives([encode(evidence.Seed(self.seed)), *self.preprocessing])
        exhibits = Exhibits(MODEL, self.charge, at_once)
        on_paper(exhibits.gather(accuser, witness))
        return exhibits.rule()


def play(seat: Seat | None = None, trick: Trick | None = None) -> tuple[Rig, Asking]:
    rig = Rig()
    if seat is not None and trick:
        cheater = Cheater(lambda: Orders(1, (trick,)), lambda _: None, Random(seat))
        rig.restart(rig.committee().members[seat], cheater.engine)
    asking = rig.ask()
    rig.until(lambda: len(asking.ended) >= 3)
    rig.wait(0.5)
    return rig, asking


def forward(rig: Rig, asking: Asking, proof: BadTag | TokenConflict) -> None:
    for member in asking.committee.members:
        rig.tell(member, Dispute(asking.id, proof))
    rig.wait(0.25)


def tokens_at(asking: Asking, side: Side, index: int) -> Tokens:
    return [each for each in asking.tokens[side] if each.index <= index][-1]


def bad_tag(asking: Asking, side: Side, tokens: Tokens) -> BadTag:
    """The client's word against the first of these tokens, whether it is true or not."""
    sealed = tokens.by_index()[tokens.index]
    return BadTag(TagMismatch.signed(asking.holder, asking.id, side, tokens.index, sealed), tokens)


def submissions(rig: Rig) -> list[Submission]:
    rig.pass_on()
    return [submission for machine in rig.machines.values() for submission in machine.submissions]


def dossiers(rig: Rig, asking: Asking) -> dict[Side, Dossier]:
    """What each side's judge is given, once the registries have passed on any conflict."""
    rig.pass_on()
    found = {}
    for side in Side:
        witnesses = rig.machines[asking.committee.dealers[side.other]].submissions
        accusers = rig.machines[asking.committee.hosts[side.other]].submissions
        for witness, submission in zip(witnesses, accusers, strict=True):
            charge, chunks = submission.opening, 0
            assert isinstance(charge, HostCharge | TagCharge)
            assert charge.view is witness.opening.view is View(side)
            if isinstance(charge, HostCharge):
                chunks = len(step_sizes(MODEL, charge.manifest.terms.job, charge.signed))
            seed, *preprocessing = witness.exhibits(chunks)
            viewed, *received = submission.exhibits(chunks)
            found[side] = Dossier(
                charge,
                evidence.decode_viewed_input(viewed),
                received,
                evidence.decode_seed(seed).seed,
                preprocessing,
            )
    return found


def wrong_index(asking: Asking) -> int:
    with pytest.raises(TokensDiffer) as caught:
        asking.text()
    return caught.value.index


def culprits(rig: Rig, asking: Asking) -> set[bytes | None]:
    return {dossier.rule() for dossier in dossiers(rig, asking).values()}


@pytest.mark.parametrize("seat", HOSTS)
@pytest.mark.parametrize("trick", [Trick.OPENING, Trick.CHECK])
def test_a_host_that_signs_its_lie_is_convicted_and_its_partner_is_not(
    seat: Seat, trick: Trick
) -> None:
    rig, asking = play(seat, trick)
    assert asking.report(Seat(1 - seat)) == (Outcome.DISPUTED, seat)
    assert asking.expected.startswith(asking.text())
    assert culprits(rig, asking) - {None} == {asking.committee.members[seat]}
    made = [each for machine in rig.machines.values() for each in machine.complaints]
    assert {each.accusation.ground for each in made} == {Ground.FAILED_CHECK}
    assert {frozenset(each.parties) for each in made} == {frozenset(asking.committee.members)}


@pytest.mark.parametrize("seat", HOSTS)
def test_a_wrong_output_convicts_even_after_the_request_has_finished(seat: Seat) -> None:
    rig, asking = play(seat, Trick.OUTPUT)
    index = wrong_index(asking)
    rig.wait(5)
    forward(
        rig,
        asking,
        TokenConflict((tokens_at(asking, Side.A, index), tokens_at(asking, Side.B, index))),
    )
    assert culprits(rig, asking) == {asking.committee.members[seat], None}


def signed_by_b(
    rig: Rig, asking: Asking, index: int, sealed: bytes, transcript: Transcript
) -> Tokens:
    signer = rig.federation.signers[asking.committee.hosts[Side.B]]
    return Tokens.signed(signer, asking.id, index, sealed, transcript)


def test_false_round_hashes_convict_the_host_that_swore_to_them() -> None:
    rig, asking = play()
    of_a, of_b = (tokens_at(asking, side, 7) for side in Side)
    *round_hashes, last = of_b.round_hashes()
    lie = signed_by_b(
        rig, asking, of_b.index, of_b.sealed, Transcript((*round_hashes, flipped(last, 0)))
    )
    forward(rig, asking, TokenConflict((of_a, lie)))
    assert culprits(rig, asking) == {asking.committee.hosts[Side.B], None}


@pytest.mark.parametrize("padded", ["the false entry", "an entry too many"])
def test_padded_round_hashes_convict_too(padded: str) -> None:
    rig, asking = play()
    of_a, of_b = (tokens_at(asking, side, 0) for side in Side)
    false, padding = flipped(of_b.round_hashes()[0], 0), bytes(10 * MAX_PROOF_PART_BYTES)
    entries = (false + padding,) if padded == "the false entry" else (false, padding)
    lie = signed_by_b(rig, asking, 0, of_b.sealed, Transcript(entries))
    forward(rig, asking, TokenConflict((of_a.as_proof(), lie.as_proof())))
    assert culprits(rig, asking) == {asking.committee.hosts[Side.B], None}


def test_the_longest_messages_make_a_proof_that_every_link_takes(disputed: "Disputed") -> None:
    manifest, sealed = disputed[1].sealed.question.manifest, bytes(1024 * SEALED_TOKEN_BYTES)
    drafts = [Draft(manifest.id(), 2**10, sealed, Transcript())] * MAX_BUNDLED
    part = Tokens.signed_together(Signer.generate(), drafts)[0].as_proof()
    assert len(encode(part)) <= MAX_PROOF_PART_BYTES
    proof = TokenConflict((part, part))
    assert len(encode(Dispute(manifest.id(), proof))) <= MAX_FROM_GATEWAY_BYTES
    report = heartbeat.Report(ConflictNotice(manifest, proof))
    assert len(encode(report)) <= heartbeat.MAX_REQUEST_BYTES


def test_a_wrong_tag_convicts_its_signer_and_opens_no_other_view() -> None:
    rig, asking = play()
    forward(
        rig, asking, bad_tag(asking, Side.B, signed_by_b(rig, asking, 0, bytes(6), Transcript()))
    )
    assert culprits(rig, asking) == {asking.committee.hosts[Side.B]}


def test_a_gateway_and_a_host_cannot_open_a_view_without_a_lie_that_convicts() -> None:
    rig, asking = play()
    other = rig.ask()
    rig.until(other.has_ended)
    of_a, of_b = (tokens_at(asking, side, 0) for side in Side)
    spoilt, mismatch = flipped(of_b.sealed, 0), bad_tag(asking, Side.A, of_a).mismatch
    padding = Transcript((*of_b.round_hashes(), bytes(MAX_PROOF_PART_BYTES)))
    for proof in (
        TokenConflict((of_a, of_b)),
        TokenConflict((of_a, of_b.as_proof())),
        TokenConflict((of_a, tokens_at(asking, Side.B, 7))),
        TokenConflict((of_a, tokens_at(other, Side.B, 0))),
        TokenConflict((of_a, replace(of_b, sealed=spoilt))),
        TokenConflict((of_a, signed_by_b(rig, asking, 0, spoilt[:1], Transcript()))),
        TokenConflict((of_a, signed_by_b(rig, asking, 0, spoilt, padding))),
        BadTag(replace(mismatch, signature=bytes(64)), of_a),
        BadTag(bad_tag(other, Side.A, of_a).mismatch, of_a),
        # The gateway spoils a tag on the way, and the honest client objects to what it got.
        BadTag(
            TagMismatch.signed(asking.holder, asking.id, Side.A, 0, flipped(mismatch.sealed, 3)),
            of_a,
        ),
    ):
        forward(rig, asking, proof)
    assert not submissions(rig)


def test_a_dealer_gives_no_seed_until_the_registries_pass_the_conflict_on() -> None:
    """Otherwise a cheater could show the proof to its dealer alone, and never be charged."""
    rig, asking = play(Seat.HOST_B, Trick.OUTPUT)
    index = wrong_index(asking)
    forward(
        rig,
        asking,
        TokenConflict((tokens_at(asking, Side.A, index), tokens_at(asking, Side.B, index))),
    )
    assert not any(machine.submissions for machine in rig.machines.values())
    assert len(submissions(rig)) == len(Seat)


@pytest.mark.parametrize("held_back_s", [25, 110, 130, 200])
def test_a_cheater_that_holds_its_proof_back_is_charged_or_gains_nothing(held_back_s: int) -> None:
    """Either way its partner has complained of the check, for which both rest."""
    rig, _ = play(Seat.HOST_B, Trick.OPENING)
    rig.wait(held_back_s)
    honest = rig.member(Seat.HOST_A)
    views = {
        submission.opening.view
        for submission in submissions(rig)
        if isinstance(submission.opening, Witness)
    }
    assert views == ({View.HOST_A, View.HOST_B} if held_back_s < 90 + MEMORY_S else set())
    assert len(honest.submissions) == (held_back_s < 200)
    assert len(honest.conflicts) == len(honest.complaints) == 1


@pytest.mark.parametrize("seat", [Seat.DEALER_A, Seat.DEALER_B])
def test_a_dealer_that_alters_the_preprocessing_is_convicted(seat: Seat) -> None:
    rig, asking = play(seat, Trick.PREPROCESSING)
    assert {asking.report(host) for host in HOSTS} == {(Outcome.CHUNKS_DIFFER, None)}
    rig.wait(10)
    assert not any(machine.complaints for machine in rig.machines.values())
    for host in HOSTS:
        assert list(map(type, rig.member(host).notices)) == [DealersConflict]
    [submission] = rig.machines[asking.committee.dealers[seat.side.other]].submissions
    assert isinstance(submission.opening, DealerCharge)
    assert submission.opening.view is View.DEALERS
    master = evidence.decode_seed(*submission.exhibits(0)).seed
    assert rule_on_dealers(MODEL, submission.opening, master) == asking.committee.members[seat]
    with pytest.raises(PeerFault):
        rule_on_dealers(MODEL, submission.opening, os.urandom(32))


@pytest.mark.parametrize(
    ("seat", "trick", "victim"),
    [
        (Seat.HOST_B, Trick.UNSIGNED, Seat.HOST_A),
        (Seat.HOST_B, Trick.UNOPENED, Seat.HOST_A),
        (Seat.DEALER_B, Trick.UNSIGNED_PREPROCESSING, Seat.HOST_B),
    ],
)
def test_a_member_that_leaves_no_proof_opens_no_view_and_is_refused_in_any_seat(
    seat: Seat, trick: Trick, victim: Seat
) -> None:
    rig, asking = play(seat, trick)
    rig.until(lambda: victim in asking.ended)
    assert asking.report(victim) == (Outcome.MISBEHAVED, seat)
    assert asking.expected.startswith(asking.text())
    assert not submissions(rig)
    [complaint] = rig.member(victim).complaints
    assert complaint.accusation.accused == rig.member(seat).key
    assert complaint.accusation.ground is Ground.BREACH
    both = (rig.member(victim).key, rig.member(seat).key)
    later = rig.ask(replace(rig.committee(2), dealers=both))
    rig.wait(0.25)
    assert later.report(Seat.DEALER_A) == (Outcome.DECLINED, None)


def test_a_false_accuser_opens_no_view() -> None:
    rig, _ = play(Seat.HOST_A, Trick.ACCUSATION)
    with pytest.raises(PeerFault):
        rig.pass_on()
    assert not any(machine.submissions for machine in rig.machines.values())


@pytest.fixture(scope="module")
def disputed() -> tuple[Rig, Asking, dict[Side, Dossier]]:
    rig, asking = play()
    charge_each_other(rig, asking)
    return rig, asking, dossiers(rig, asking)


def charge_each_other(rig: Rig, asking: Asking) -> None:
    """As if the honest hosts' tokens had conflicted."""
    tokens = tokens_at(asking, Side.A, 0), tokens_at(asking, Side.B, 0)
    notice = ConflictNotice(asking.sealed.question.manifest, TokenConflict(tokens))
    for seat in Seat:
        disputes = rig.member(seat).core._disputes
        disputes._take_conflict(disputes._parts[asking.id], notice)


Disputed = tuple[Rig, Asking, dict[Side, Dossier]]


def test_a_false_charge_convicts_nobody_and_each_judge_gets_one_seed(disputed: Disputed) -> None:
    _, asking, found = disputed
    assert_cleared(asking, found)


def test_a_lying_client_convicts_nobody_and_each_judge_gets_one_seed() -> None:
    """Nor does it cost anybody a replay, or the sending of one."""
    rig, asking = play()
    for side in Side:
        forward(rig, asking, bad_tag(asking, side, tokens_at(asking, side, 0)))
    assert_cleared(asking, dossiers(rig, asking))
    assert [len(list(each.exhibits(100))) for each in submissions(rig)] == [1] * len(Seat)


def assert_cleared(asking: Asking, found: dict[Side, Dossier]) -> None:
    for side in Side:
        assert found[side].rule() is None
        assert found[side].seed == host_seed(asking.master, side)
        shown = encode((found[side].charge, found[side].viewed, found[side].received))
        assert host_seed(asking.master, side.other) not in shown


@pytest.mark.parametrize("forgery", ["seed", "input key", "side"])
def test_no_forged_exhibit_makes_a_right_tag_wrong(forgery: str) -> None:
    rig, asking = play()
    forward(rig, asking, bad_tag(asking, Side.A, tokens_at(asking, Side.A, 0)))
    case = dossiers(rig, asking)[Side.A]
    assert isinstance(case.charge, TagCharge)
    if forgery == "input key":
        case.viewed = replace(case.viewed, input_key=os.urandom(32))
    else:
        case.seed = host_seed(asking.master, Side.B)
        case.charge = replace(case.charge, side=Side.B if forgery == "side" else Side.A)
    with pytest.raises(PeerFault):
        case.rule()


def test_a_false_objection_does_not_keep_a_host_from_charging_a_lie_in_that_attempt() -> None:
    rig, asking = play(Seat.HOST_B, Trick.OUTPUT)
    of_a, of_b = (tokens_at(asking, side, wrong_index(asking)) for side in Side)
    forward(rig, asking, bad_tag(asking, Side.B, of_b))
    for machine in rig.machines.values():
        machine.submissions.clear()
    forward(rig, asking, TokenConflict((of_a, of_b)))
    assert culprits(rig, asking) == {asking.committee.hosts[Side.B], None}


def test_a_wrong_tag_convicts_however_many_attempts_have_ended_since() -> None:
    rig, asking = play()
    for _ in range(rig.member(Seat.HOST_A).core._disputes._seats + 1):
        rig.until(rig.ask(length=1).has_ended)
    rig.wait(0.5)
    wrong = signed_by_b(rig, asking, 0, bytes(6), Transcript())
    forward(rig, asking, bad_tag(asking, Side.B, wrong))
    assert culprits(rig, asking) == {asking.committee.hosts[Side.B]}


def test_later_attempts_do_not_push_out_the_record_of_a_conflict() -> None:
    rig, asking = play(Seat.HOST_B, Trick.OPENING)
    rig.restart(rig.member(Seat.HOST_B).key)
    rig.wait(2)
    for _ in range(rig.member(Seat.HOST_A).core._disputes._seats + 1):
        rig.until(rig.ask(length=1).has_ended)
    rig.wait(0.5)
    rig.pass_on()
    [submission] = rig.member(Seat.HOST_A).submissions
    assert submission.manifest.id() == asking.id


@pytest.mark.parametrize(
    "forgery",
    [
        "transcript",
        "input",
        "seed",
        "preprocessing",
        "short preprocessing",
        "manifest",
        "step",
        "tokens",
    ],
)
def test_no_forged_exhibit_frames_an_honest_host(disputed: Disputed, forgery: str) -> None:
    rig, asking, found = disputed
    true, other = found[Side.A], rig.seal()
    charge, viewed, received = true.charge, true.viewed, true.received
    seed, preprocessing = true.seed, true.preprocessing
    assert isinstance(charge, HostCharge)
    if forgery == "transcript":
        received = [os.urandom(len(received[0])), *received[1:]]
    elif forgery == "input":
        viewed = replace(viewed, masked_input=os.urandom(len(viewed.masked_input)))
    elif forgery == "seed":
        seed = host_seed(asking.master, Side.B)
    elif forgery in ("preprocessing", "short preprocessing"):
        preprocessing = (
            [*preprocessing[:-1], os.urandom(len(preprocessing[-1]))]
            if forgery == "preprocessing"
            else preprocessing[:-1]
        )
    elif forgery == "manifest":  # the client signs a second one, for another seed
        seed = host_seed(other.master, Side.A)
        hashes = other.sealed.question.manifest.seed_hashes
        charge = replace(charge, manifest=replace(charge.manifest, seed_hashes=hashes))
    elif forgery == "step":
        lie = replace(charge.signed.statement, commitment=os.urandom(32))
        charge = replace(charge, signed=replace(charge.signed, statement=lie))
    else:  # signed by the accused, but for another request
        accused = rig.federation.signers[asking.committee.hosts[Side.A]]
        charge = replace(charge, tokens=Tokens.signed(accused, other.id, 0, os.urandom(6)))
    with pytest.raises(PeerFault):
        Dossier(charge, viewed, received, seed, preprocessing).rule()


def test_a_judge_hears_only_its_own_view_from_the_right_machine(disputed: Disputed) -> None:
    rig, asking, found = disputed
    charge, committee = found[Side.A].charge, asking.committee
    first, second = panel(rig.roster, committee, View.HOST_A)
    lawful = {(False, committee.hosts[1], judge) for judge in (first, second)}
    lawful |= {(True, first, second), (True, second, first)}
    judges, admitted = [judge.key for judge in rig.roster.listed(Role.JUDGE)], set()
    for is_referred in (False, True):
        for bringer in (*committee.members, *judges):
            for judge in judges:
                with contextlib.suppress(PeerFault):
                    admit(Referral(charge) if is_referred else charge, rig.roster, bringer, judge)
                    admitted.add((is_referred, bringer, judge))
    assert admitted == lawful


def test_no_judge_hears_a_charge_twice(disputed: Disputed) -> None:
    rig, asking, found = disputed
    committee, heard = asking.committee, Heard()
    case = admit(found[Side.A].charge, rig.roster, committee.hosts[1], committee.judges[0])
    with heard.hearing(case, rig.roster.epoch):
        pass
    with pytest.raises(PeerFault, match="been heard"), heard.hearing(case, rig.roster.epoch):
        pass


def test_a_judge_that_seconds_the_dealers_view_cannot_add_a_hosts_to_it() -> None:
    """With the master seed and host B's transcript, such a judge once recovered the prompt."""
    rig = Rig()
    last_chunk = mock.Mock(randrange=lambda count: count - 1, choice=lambda tricks: tricks[0])
    cheater = Cheater(lambda: Orders(1, (Trick.PREPROCESSING,)), lambda _: None, last_chunk)
    rig.restart(rig.member(Seat.DEALER_B).key, cheater.engine)
    asking = rig.ask(length=200)
    rig.until(asking.has_ended)
    forward(rig, asking, bad_tag(asking, Side.A, tokens_at(asking, Side.A, 0)))
    offered: dict[bytes, set[View]] = defaultdict(set)
    for view in (submission.opening.view for submission in submissions(rig)):
        for judge in panel(rig.roster, asking.committee, view):
            offered[judge].add(view)
    assert {frozenset(views) for views in offered.values()} == {
        frozenset([View.DEALERS]),
        frozenset([View.HOST_A]),
    }


def test_a_member_speaks_once() -> None:
    rig, asking = play()
    for _ in range(2):
        forward(rig, asking, bad_tag(asking, Side.A, tokens_at(asking, Side.A, 0)))
    assert len(submissions(rig)) == 2


def test_a_lie_is_reported_though_the_request_was_cancelled_before_its_check() -> None:
    """Else a liar could quit as it signs, and go free."""
    rig, liar, honest = Rig(), Seat.HOST_A, Seat.HOST_B
    cheater = Cheater(
        lambda: Orders(1, (Trick.CHECK,)),
        lambda manifest: rig.tell(rig.member(honest).key, Cancel(manifest)),
        Random(1),
    )
    rig.restart(rig.member(liar).key, cheater.engine)
    asking = rig.ask()
    rig.until(lambda: rig.member(honest).conflicts)
    assert honest not in asking.ended
    assert culprits(rig, asking) == {rig.member(liar).key, None}


def test_a_witness_can_give_the_whole_preprocessing_again() -> None:
    rig, asking = play()
    charge_each_other(rig, asking)
    [submission] = rig.member(Seat.DEALER_A).submissions
    assert list(submission.exhibits(2)) == list(submission.exhibits(2))


@pytest.mark.parametrize("flaw", ["same", "another chunk", "forged"])
def test_a_host_cannot_talk_its_dealer_out_of_the_master(flaw: str) -> None:
    rig, asking = play()
    of_a, of_b = (
        [
            SignedDigest.of(asking.id, m.chunk)
            for _, m in rig.member(seat).sent
            if isinstance(m, Preprocessing)
        ]
        for seat in (Seat.DEALER_A, Seat.DEALER_B)
    )
    forged = replace(of_b[0], digest=os.urandom(32), signature=Signer.generate().sign("chunk"))
    second = {"same": of_b[0], "another chunk": of_b[1], "forged": forged}[flaw]
    dealer = rig.member(Seat.DEALER_A)
    link = Channel(Peer.DEALER, dealer.key)
    assert link in rig.member(Seat.HOST_A).ends
    rig.member(Seat.HOST_A).send(link, Contradiction(asking.id, (of_a[0], second)))
    rig.wait(0.25)
    assert not dealer.submissions


@given(st.data())
def test_a_mangled_opening_is_refused_as_the_peers_fault(
    disputed: Disputed, data: st.DataObject
) -> None:
    rig, asking, found = disputed
    true = encode(found[Side.A].charge)
    mangled = bytearray(true)
    mangled[data.draw(st.integers(0, len(true) - 1))] ^= data.draw(st.integers(1, 255))
    with contextlib.suppress(PeerFault):
        opening = evidence.decode_opening(mangled)
        assert isinstance(opening, HostCharge)
        admit(opening, rig.roster, asking.committee.hosts[1], asking.committee.judges[0])
        assert encode(opening) == true


@given(st.binary(max_size=100))
def test_the_other_decoders_blame_the_peer(data: bytes) -> None:
    for decode in (
        evidence.decode_proceed,
        evidence.decode_viewed_input,
        evidence.decode_show_to,
        evidence.decode_seed,
        evidence.decode_seconding,
    ):
        with contextlib.suppress(PeerFault):
            decode(data)


@pytest.mark.parametrize("machines", [575, 1500])
def test_no_operator_is_too_large_to_convict(disputed: Disputed, machines: int) -> None:
    """A verdict names the machines that it spares, and must still fit every frame on its way."""
    federation = Federation().populate(0)
    for index in range(machines):
        culprit = federation.add(Role.VOLUNTEER, "gate/large", address=f"x:{index}")
    roster, charge = federation.roster(), disputed[2][Side.A].charge
    conviction = convict(roster, culprit.key, bytes(32), siblings(culprit, [roster]))
    referral = encode(Referral(charge, conviction.spared))
    assert len(referral) <= evidence.MAX_OPENING_BYTES
    assert convict(roster, culprit.key, bytes(32), conviction.spared) == conviction
    first, second = (
        attest(federation.signers[judge.key], federation.enrolment(judge), conviction)
        for judge in federation.machines[:2]
    )
    assert len(encode((conviction, second))) <= MAX_MESSAGE_BYTES
    report = encode(heartbeat.Report(Verdict(conviction, (first, second))))
    assert len(report) <= heartbeat.MAX_REQUEST_BYTES
    assert evidence.decode_opening(referral)
    assert heartbeat.decode_request(report)
    assert machines > 575 or sum(map(conviction.bars, federation.machines)) == 1


def test_a_large_operator_cannot_pad_its_transcript_until_no_seconder_takes_the_case(
    disputed: Disputed,
) -> None:
    charge = disputed[2][Side.A].charge
    padded = Tokens(bytes(32), 0, bytes(6), bytes(64), Transcript((bytes(MAX_PROOF_PART_BYTES),)))
    referral = Referral(replace(charge, tokens=padded), (bytes(32),) * MAX_SPARED)
    assert len(encode(referral)) <= evidence.MAX_OPENING_BYTES


def test_nothing_spliced_from_an_honest_bundle_frames_its_signer() -> None:
    """The gateway, the asker and the partner try it together."""
    rig = Rig()
    askings = [rig.ask(length=16) for _ in range(3)]
    rig.until(lambda: all(asking.has_ended() for asking in askings))
    asking = askings[0]
    charge_each_other(rig, asking)
    true, host = dossiers(rig, asking)[Side.A], asking.committee.hosts[Side.A]
    said = [tokens for each in askings for tokens in each.tokens[Side.A]]
    drafts = [Draft(each.manifest, each.index, each.sealed, each.transcript) for each in said]
    bundle = Tokens.signed_together(rig.federation.signers[host], drafts)
    spliced = {
        replace(own, **{field: getattr(other, field)})
        for own in bundle
        for other in (
            *bundle,
            *said,
            own.as_proof(),
            replace(own, transcript=Transcript(), siblings=()),
        )
        for field in Tokens.__struct_fields__
    }
    signed = {tokens for tokens in spliced if tokens.is_from(host)}
    assert {tokens.as_proof() for tokens in signed} == {tokens.as_proof() for tokens in bundle}
    for tokens in (each for each in signed if each.manifest == asking.id):
        charge = replace(true.charge, tokens=tokens)
        assert (
            Dossier(charge, true.viewed, true.received, true.seed, true.preprocessing).rule()
            is None
        )


def test_tokens_that_were_signed_with_no_fingerprints_frame_nobody(disputed: Disputed) -> None:
    """An honest host of engine 14 signed just this: its transcript's digest, and nothing more."""
    rig, asking, found = disputed
    true, tokens = found[Side.A], tokens_at(asking, Side.A, 0)
    host = rig.federation.signers[asking.committee.hosts[Side.A]]
    older = Tokens.signed(host, asking.id, 0, tokens.sealed, os.urandom(32))
    charge = replace(true.charge, tokens=older)
    with pytest.raises(PeerFault):
        Dossier(charge, true.viewed, true.received, true.seed, true.preprocessing).rule()


@pytest.mark.parametrize("trick", DELIVERY_TRICKS)
def test_the_lab_can_spoil_output_before_it_is_signed_or_after(trick: Trick) -> None:
    rig, cheater = Rig(), Cheater(lambda: Orders(1, (trick,)), lambda _: None, Random(0))
    rig.restart(rig.committee().hosts[Side.B], cheater.engine)
    with cheater.delivering():
        rig.until((asking := rig.ask()).has_ended)
    honest, spoilt = (
        [is_authentic(key, *token) for each in signed for token in each.by_index().items()]
        for key, signed in zip(asking.sealed.reply_keys, asking.tokens, strict=True)
    )
    assert all(honest)
    is_signed = trick is Trick.WRONG_TAG
    assert (len(spoilt) == len(honest), spoilt.count(False)) == (is_signed, is_signed)
