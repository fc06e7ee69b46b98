import contextlib
import os

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from hypothesis import example, given
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import ClientFault, PeerFault
from blindpair.base.signing import Signer
from blindpair.model.model import KEY_BYTES
from blindpair.mpc.job import Job, Side, masked_input_bytes
from blindpair.mpc.seeds import host_seed
from blindpair.mpc.transcript import Transcript
from blindpair.protocol import envelopes as module
from blindpair.protocol.assignment import Committee
from blindpair.protocol.dispatch import (
    MAX_BUNDLED,
    Draft,
    Run,
    Tokens,
    Voucher,
    decode_from_gateway,
    decode_from_volunteer,
)
from blindpair.protocol.envelopes import (
    SEALED_TOKEN_BYTES,
    Sealed,
    Seat,
    Terms,
    TokensDiffer,
    hidden_tokens,
    open_as_dealer,
    open_as_host,
    open_tokens,
    reply_key,
    seal_question,
    seal_tokens,
)

SECRETS = [os.urandom(32) for _ in Seat]
KEYS = [X25519PrivateKey.from_private_bytes(s).public_key().public_bytes_raw() for s in SECRETS]
HOLDER = Signer.generate()
MASTER = os.urandom(32)
JOB = Job(640, 300)
INPUT = os.urandom(masked_input_bytes(JOB))
NAME, NONCE = bytes(32), bytes(8)
COMMITTEE = Committee((NAME, NAME), (NAME, NAME), (NAME, NAME, NAME))
TERMS = Terms(NAME, 2**32 - 1, JOB, COMMITTEE, (NONCE, NONCE, NONCE, NONCE))
INPUT_KEY = os.urandom(32)
REPLY_KEYS = (reply_key(bytes(32), b"A", INPUT_KEY), reply_key(bytes(32), b"B", INPUT_KEY))


def seal() -> Sealed:
    return seal_question(TERMS, HOLDER, KEYS, MASTER, INPUT)


def test_each_member_gets_its_own_secrets() -> None:
    sealed = seal()
    question = sealed.question
    question.check(HOLDER.public, TERMS.model)
    for side in Side:
        host = open_as_host(question.part(Seat(side)), SECRETS[side])
        assert (host.seed, host.masked_input) == (host_seed(MASTER, side), INPUT)
        key = reply_key(question.manifest.id(), host.seed, host.input_key)
        assert key == sealed.reply_keys[side]
        assert open_as_dealer(question.part(Seat(2 + side)), SECRETS[2 + side]) == MASTER


def test_a_dealer_gets_nothing_to_test_a_guess_against() -> None:
    first, second = seal().question, seal().question
    assert first.part(Seat.DEALER_A).sealed_input == b""
    assert first.manifest.input_hash != second.manifest.input_hash


def test_the_gateway_reads_no_secret() -> None:
    carried = encode(seal().question)
    for secret in (MASTER, host_seed(MASTER, Side.A), host_seed(MASTER, Side.B), INPUT[:16]):
        assert secret not in carried


def test_the_longest_question_fits_a_poll() -> None:
    job = Job(64, 1023)
    masked_input = bytes(masked_input_bytes(job))
    sealed = seal_question(replace(TERMS, job=job), HOLDER, KEYS, MASTER, masked_input)
    assert len(encode(sealed.question)) <= 4100 + KEY_BYTES


def test_the_gateway_refuses_what_it_did_not_offer() -> None:
    question = seal().question
    with pytest.raises(ClientFault):
        question.check(Signer.generate().public, TERMS.model)
    with pytest.raises(ClientFault):
        question.check(HOLDER.public, os.urandom(32))
    with pytest.raises(ClientFault):
        replace(question, signature=bytes(64)).check(HOLDER.public, TERMS.model)
    with pytest.raises(ClientFault):
        replace(question, sealed_input=b"short").check(HOLDER.public, TERMS.model)


def test_an_envelope_opens_for_one_seat_of_one_manifest() -> None:
    part = seal().question.part(Seat.DEALER_A)
    other = seal().question
    for moved in (
        replace(part, seat=Seat.DEALER_B),
        replace(part, manifest=other.manifest, signature=other.signature),
    ):
        with pytest.raises(ClientFault, match="does not open"):
            open_as_dealer(moved, SECRETS[Seat.DEALER_A])


def test_dealers_catch_seeds_that_do_not_derive(monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as patch:
        patch.setattr(module, "host_seed", lambda *_: os.urandom(32))
        question = seal().question
    with pytest.raises(ClientFault, match="derive"):
        open_as_dealer(question.part(Seat.DEALER_B), SECRETS[Seat.DEALER_B])


@pytest.mark.parametrize("commitment", ["_seed_hash", "_input_hash"])
def test_hosts_catch_a_false_commitment(commitment: str, monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as patch:
        patch.setattr(module, commitment, lambda *_: os.urandom(32))
        question = seal().question
    with pytest.raises(ClientFault, match="not the manifest's"):
        open_as_host(question.part(Seat.HOST_B), SECRETS[Seat.HOST_B])


RUN = encode(Run(seal().question.part(Seat.HOST_A), Voucher(bytes(32), b"", 16)))


@example(len(RUN) - 1, 1)
@given(st.integers(0, len(RUN) - 1), st.integers(1, 255))
def test_no_altered_part_opens(position: int, change: int) -> None:
    altered = bytearray(RUN)
    altered[position] ^= change
    with contextlib.suppress(PeerFault):
        message = decode_from_gateway(altered)
        assert isinstance(message, Run)
        open_as_host(message.part, SECRETS[Seat.HOST_A])
        assert encode(Run(message.part, message.voucher)) == RUN


@given(st.binary(max_size=200))
def test_decoders_blame_the_peer(data: bytes) -> None:
    for decode in (decode_from_gateway, decode_from_volunteer):
        with contextlib.suppress(PeerFault):
            decode(data)


def test_signatures_name_the_request() -> None:
    tokens = Tokens.signed(HOLDER, NAME, 3, b"sealed")
    assert tokens.is_from(HOLDER.public)
    assert not replace(tokens, manifest=os.urandom(32)).is_from(HOLDER.public)
    assert not replace(tokens, index=4).is_from(HOLDER.public)


@pytest.mark.parametrize("count", [1, 2, 5, MAX_BUNDLED + 1])
def test_tokens_that_were_signed_together_each_stand_alone(count: int) -> None:
    drafts = [Draft(os.urandom(32), at, os.urandom(6), Transcript((b"m",))) for at in range(count)]
    signed = Tokens.signed_together(HOLDER, drafts)
    assert len({tokens.signature for tokens in signed}) == -(-count // MAX_BUNDLED)
    for tokens in signed:
        assert decode_from_volunteer(encode(tokens)) == (tokens,)
        assert tokens.is_from(HOLDER.public)
        assert tokens.as_proof().is_from(HOLDER.public)
        assert not tokens.is_from(Signer.generate().public)
        assert not replace(tokens, sealed=bytes(6)).is_from(HOLDER.public)
        assert not replace(tokens, transcript=Transcript()).is_from(HOLDER.public)
        assert not replace(tokens, siblings=(*tokens.siblings, NAME)).is_from(HOLDER.public)
        others = (draft for draft in drafts if draft.manifest != tokens.manifest)
        assert not any(draft.manifest in encode(tokens) for draft in others)


@given(st.binary(max_size=40), st.integers(0, 40), st.integers(0, 40))
def test_tokens_open_as_far_as_both_hosts_go(masked: bytes, start: int, lag: int) -> None:
    from_a = seal_tokens(REPLY_KEYS[0], 0, masked)[start * SEALED_TOKEN_BYTES :]
    from_b = seal_tokens(REPLY_KEYS[1], 0, masked[:lag])[start * SEALED_TOKEN_BYTES :]
    assert open_tokens(REPLY_KEYS, start, from_a, from_b) == masked[start:lag]


@given(st.integers(0, 1), st.integers(0, 5 * SEALED_TOKEN_BYTES - 1), st.integers(1, 255))
def test_an_altered_token_is_caught(side: int, position: int, change: int) -> None:
    streams = [bytearray(seal_tokens(key, 7, b"hello")) for key in REPLY_KEYS]
    streams[side][position] ^= change
    with pytest.raises(TokensDiffer) as caught:
        open_tokens(REPLY_KEYS, 7, bytes(streams[0]), bytes(streams[1]))
    assert caught.value.index == 7 + position // SEALED_TOKEN_BYTES


def test_one_host_cannot_choose_the_token_nor_the_gateway_its_place() -> None:
    from_a, from_b = (seal_tokens(key, 0, b"a") for key in REPLY_KEYS)
    with pytest.raises(TokensDiffer):
        open_tokens(REPLY_KEYS, 0, seal_tokens(REPLY_KEYS[0], 0, b"b"), from_b)
    with pytest.raises(TokensDiffer):
        open_tokens(REPLY_KEYS, 1, from_a, from_b)


def test_a_gateway_can_tell_whether_two_hosts_agree_and_not_on_what() -> None:
    masked = bytes(64)
    of_a, of_b = (hidden_tokens(seal_tokens(key, 0, masked)) for key in REPLY_KEYS)
    assert of_a == of_b
    assert len(set(of_a)) > 32
    for manifest, input_key in ((b"1" * 32, INPUT_KEY), (bytes(32), os.urandom(32))):
        assert hidden_tokens(seal_tokens(reply_key(manifest, b"A", input_key), 0, masked)) != of_a
