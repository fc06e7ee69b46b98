"""Canaries through real volunteers: who is convicted, who never is, and what cannot be opened."""

import contextlib
import os
from dataclasses import dataclass
from functools import cache

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer
from blindpair.judge.rulings import rule_on_canary
from blindpair.judge.standing import admit_canary
from blindpair.mpc.job import Side
from blindpair.mpc.transcript import Transcript
from blindpair.protocol import evidence
from blindpair.protocol.dispatch import Outcome, Tokens
from blindpair.protocol.envelopes import Seat, seal_tokens
from blindpair.protocol.evidence import Canary, Deposition, expose, open_canary
from blindpair_lab.cheating.colluders import Coalition, Colluder, Ring
from tests.support.asking import MODEL, Asking
from tests.support.rig import Rig

HOSTS, DEALERS = (Seat.HOST_A, Seat.HOST_B), (Seat.DEALER_A, Seat.DEALER_B)
RINGS = [
    (Coalition.HOSTS, HOSTS, set(HOSTS)),
    (Coalition.DEALERS, DEALERS, set(DEALERS)),
    # A dealer that only gives its seeds away signs nothing that an honest one would not.
    *((Coalition.HOST_AND_DEALER, (host, dealer), {host}) for host in HOSTS for dealer in DEALERS),
]


@dataclass(repr=False)
class Case:
    rig: Rig
    asking: Asking

    @property
    def judge_secret(self) -> bytes:
        """Any key that the test has both halves of will do."""
        return self.rig.sealing_secrets[self.asking.committee.hosts[0]]

    @property
    def depositions(self) -> tuple[Deposition, Deposition]:
        return tuple(self.asking.tokens[0]), tuple(self.asking.tokens[1])

    def canary(self, holder: Signer | None = None, master: bytes = b"", key: bytes = b"") -> Canary:
        asking, question = self.asking, self.asking.sealed.question
        judges = [self.rig.roster[asking.committee.hosts[0]].sealing_key]
        secrets = (master or asking.master, key or asking.sealed.input_key)
        step = expose(asking.id, holder or asking.holder, *secrets, judges)
        return Canary(question.manifest, step.consent, step.envelopes[0], question.sealed_input)

    def guilty(self, depositions: tuple[Deposition, Deposition] | None = None) -> set[Seat]:
        opened = self.canary()
        secrets = open_canary(opened, self.judge_secret)
        keys = rule_on_canary(MODEL, opened.manifest, secrets, depositions or self.depositions)
        return {Seat(self.asking.committee.members.index(key)) for key in keys}

    def resigned(self, side: Side, **changes: object) -> Deposition:
        """What that host could have sent instead."""
        signer = self.rig.federation.signers[self.asking.committee.hosts[side]]
        altered = (replace(tokens, **changes) for tokens in self.asking.tokens[side])
        return tuple(
            Tokens.signed(signer, each.manifest, each.index, each.sealed, each.whole_transcript())
            for each in altered
        )


def play(ring: Ring | None = None, seats: tuple[Seat, ...] = ()) -> Case:
    rig = Rig()
    for seat in seats:
        assert ring
        colluder = Colluder(ring, lambda _: rig.committee(), lambda _: None)
        rig.restart(rig.committee().members[seat], colluder.engine)
    return Case(rig, rig.seal(length=10))


def finish(case: Case) -> Case:
    case.rig.release(case.asking, *Seat)
    case.rig.until(case.asking.has_ended)
    assert {ended.outcome for ended in case.asking.ended.values()} == {Outcome.FINISHED}
    return case


def collude(ring: Ring, coalition: Coalition, seats: tuple[Seat, ...]) -> Case:
    case = play(ring, seats)
    ring.recruit(coalition, tuple(case.asking.committee.members[seat] for seat in seats))
    return finish(case)


@cache
def honest() -> Case:
    return finish(play())


@pytest.fixture
def ring(tmp_path_factory: pytest.TempPathFactory) -> Ring:
    return Ring(tmp_path_factory.mktemp("ring"))


@pytest.mark.parametrize(("coalition", "seats", "guilty"), RINGS)
def test_a_wrong_answer_that_passed_the_check_convicts_who_forged_it(
    ring: Ring, coalition: Coalition, seats: tuple[Seat, ...], guilty: set[Seat]
) -> None:
    case = collude(ring, coalition, seats)
    assert len(case.asking.text()) == len(case.asking.expected)
    assert case.asking.text() != case.asking.expected
    assert not any(machine.submissions for machine in case.rig.machines.values())
    assert case.guilty() == guilty


def test_a_false_alarm_convicts_nobody() -> None:
    assert honest().guilty() == set()


def test_hosts_that_compute_honestly_and_seal_another_token_are_convicted() -> None:
    case = honest()
    wrong = []
    for side in Side:
        first, key = case.asking.tokens[side][0], case.asking.sealed.reply_keys[side]
        sealed = seal_tokens(key, 0, os.urandom(8))
        wrong.append(case.resigned(side, sealed=sealed, transcript=first.transcript)[:1])
    assert case.guilty((wrong[0], wrong[1])) == set(HOSTS)
    assert case.guilty((wrong[0], case.depositions[1])) == {Seat.HOST_A}


def test_colluding_hosts_cannot_hide_behind_no_transcript_or_blame_their_dealers(
    ring: Ring,
) -> None:
    case = collude(ring, Coalition.HOSTS, HOSTS)
    signed_digest = case.asking.tokens[0][0].whole_transcript().signed_digests[0]
    for transcript in (Transcript(), Transcript((), (replace(signed_digest, digest=bytes(32)),))):
        of_a, of_b = (case.resigned(side, transcript=transcript) for side in Side)
        assert case.guilty((of_a, of_b)) == set(HOSTS)


def test_no_editing_of_the_evidence_frames_the_honest_partner(ring: Ring) -> None:
    case = collude(ring, Coalition.HOST_AND_DEALER, (Seat.HOST_A, Seat.DEALER_B))
    of_a, of_b = case.depositions
    edits: list[Deposition] = [
        tuple(tokens.as_proof() for tokens in of_b),
        tuple(replace(tokens, transcript=Transcript()) for tokens in of_b),
        of_b[1:],
        of_b[:1] + of_b,
        of_a,
        honest().depositions[1],
    ]
    for edited in edits:
        with pytest.raises(PeerFault):
            case.guilty((of_a, edited))
    for length in range(len(of_b) + 1):
        assert case.guilty((of_a, of_b[:length])) == {Seat.HOST_A}
        assert case.guilty(((), of_b[:length])) == set()


def test_other_secrets_than_the_committee_had_are_thrown_out() -> None:
    case = honest()
    for lie in (case.canary(master=os.urandom(32)), case.canary(key=os.urandom(32))):
        with pytest.raises(PeerFault):
            open_canary(lie, case.judge_secret)


def test_nobody_but_its_asker_can_open_a_question_even_knowing_its_secrets() -> None:
    case = honest()
    roster, judge = case.rig.roster, case.asking.committee.judges[0]
    gateway, host = roster[case.rig.gateways[0]], roster[case.asking.committee.hosts[0]]
    admit_canary(case.canary(), roster, gateway, judge)
    asked = replace(case.canary(), consent=case.asking.sealed.question.signature)
    for stolen in (case.canary(holder=Signer.generate()), asked):
        with pytest.raises(PeerFault):
            admit_canary(stolen, roster, gateway, judge)
        with pytest.raises(PeerFault):
            open_canary(stolen, case.judge_secret)
    with pytest.raises(PeerFault):
        admit_canary(case.canary(), roster, host, judge)


@given(st.binary(max_size=200))
def test_decoders_blame_the_peer(data: bytes) -> None:
    for decode in (evidence.decode_depositions, evidence.decode_findings):
        with contextlib.suppress(PeerFault):
            decode(data)
