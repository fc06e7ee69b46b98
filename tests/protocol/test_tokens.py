import contextlib
import hashlib
import json
import os
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric import rsa
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.errors import BadInput, ClientFault, PeerFault
from blindpair.base.signing import Signer
from blindpair.protocol import blind_rsa, privacy_pass
from blindpair.protocol.privacy_pass import Credit, Draw, IssuerKey, Token, TokenKey, draw_id
from tests.support.tokens import mint

KEY = IssuerKey.generate()
OTHER_KEY = IssuerKey.generate()


def published(file: str) -> list[object]:
    found = json.loads(Path(__file__).with_name(file).read_text())
    return [
        pytest.param({k: bytes.fromhex(v) for k, v in (found["shared"] | each).items()}, id=name)
        for name, each in found["vectors"].items()
    ]


def new_draw(count: int) -> Draw:
    return Draw(KEY.public.encoded, os.urandom(32), count)


def sign(draw: Draw) -> bytes:
    return b"".join(map(KEY.sign, KEY.public.blinded_messages(draw.requests())))


@pytest.mark.parametrize("vector", published("rfc9578_vectors.json"))
def test_both_ends_match_the_vectors_of_privacy_pass(
    vector: dict[str, bytes], monkeypatch: pytest.MonkeyPatch
) -> None:
    challenge_digest = hashlib.sha256(vector["token_challenge"]).digest()
    monkeypatch.setattr(privacy_pass, "_CHALLENGE_DIGEST", challenge_digest)
    issuer, key = IssuerKey(vector["skS"]), TokenKey(vector["pkS"])
    assert issuer.public.encoded == key.encoded
    message, factor = key.signed_part(vector["nonce"]), int.from_bytes(vector["blind"])
    request = key.request_header() + key.rsa.blind(message, vector["salt"], factor)
    assert request == vector["token_request"]
    assert issuer.sign(*key.blinded_messages(request)) == vector["token_response"]
    signature = key.rsa.finalize(message, vector["token_response"], factor)
    assert message + signature == vector["token"]
    assert key.issued(Token(key.id, vector["nonce"], signature))


@pytest.mark.parametrize("vector", published("rfc9474_vectors.json"))
def test_both_ends_match_the_vectors_of_blind_rsa(
    vector: dict[str, bytes], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(blind_rsa, "MODULUS_BYTES", 512)  # The RFC's key is twice as long as ours.
    p, q = int.from_bytes(vector["p"]), int.from_bytes(vector["q"])
    d = pow(blind_rsa.EXPONENT, -1, (p - 1) * (q - 1))
    public = rsa.RSAPublicNumbers(blind_rsa.EXPONENT, p * q)
    numbers = rsa.RSAPrivateNumbers(p, q, d, d % (p - 1), d % (q - 1), pow(q, -1, p), public)
    key = blind_rsa.PrivateKey(numbers.private_key(unsafe_skip_rsa_key_validation=True))
    message, factor = (
        vector["msg_prefix"] + vector["msg"],
        pow(int.from_bytes(vector["inv"]), -1, p * q),
    )
    assert key.public.blind(message, vector["salt"], factor) == vector["blinded_msg"]
    assert key.sign(vector["blinded_msg"]) == vector["blind_sig"]
    assert key.public.finalize(message, vector["blind_sig"], factor) == vector["sig"]


def test_a_batch_yields_distinct_tokens_of_which_the_issuer_saw_nothing() -> None:
    draw = new_draw(5)
    responses = sign(draw)
    drawn = draw.finalize(responses)
    assert len({credit.token.id for credit in drawn}) == 5
    for credit in drawn:
        KEY.public.verify(credit.token, credit.holder.public)
        for part in (credit.token.nonce, credit.token.signature, credit.holder.public):
            assert part[:16] not in draw.requests() + responses


def test_a_repeated_draw_has_the_same_id_and_no_other_does() -> None:
    draw = new_draw(2)
    messages = KEY.public.blinded_messages(draw.requests())
    same = draw_id(KEY.public, messages)
    assert same == draw_id(KEY.public, KEY.public.blinded_messages(draw.requests()))
    assert same != draw_id(KEY.public, messages[:1])
    assert same != draw_id(OTHER_KEY.public, messages)


def test_only_the_holder_can_spend_a_token() -> None:
    with pytest.raises(ClientFault, match="another holder"):
        KEY.public.verify(mint(KEY).token, Signer.generate().public)


def test_forgeries_are_rejected() -> None:
    ours, second, foreign = mint(KEY), mint(KEY), mint(OTHER_KEY)
    forgeries = [
        foreign,
        Credit(replace(foreign.token, key_id=KEY.public.id), foreign.holder_secret),
        # A new key id would give the token a new id in the ledger.
        Credit(replace(ours.token, key_id=bytes(32)), ours.holder_secret),
        Credit(replace(ours.token, signature=second.token.signature), ours.holder_secret),
        Credit(replace(ours.token, signature=b"\xff" * 256), ours.holder_secret),
    ]
    for forgery in forgeries:
        with pytest.raises(ClientFault, match="forged"):
            KEY.public.verify(forgery.token, forgery.holder.public)


def test_wrong_missing_or_swapped_signatures_are_the_issuers_fault() -> None:
    draw = new_draw(2)
    good = sign(draw)
    for responses in (good[:256], good[256:] + good[:256], bytes(512), good + b"\0"):
        with pytest.raises(PeerFault):
            draw.finalize(responses)


def test_a_message_beyond_the_modulus_is_not_signed() -> None:
    with pytest.raises(ClientFault):
        KEY.public.blinded_messages(KEY.public.request_header() + b"\xff" * 256)


def test_a_faulty_signature_never_leaves(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(blind_rsa.PrivateKey, "_root", lambda _key, _value: 12345)
    with pytest.raises(ArithmeticError):
        mint(KEY)


def test_a_key_is_passed_on_without_its_padding() -> None:
    """Otherwise one issuer could make the others' ballots too large for the ledger."""
    assert IssuerKey(KEY.pem() + bytes(100_000)).pem() == KEY.pem()


def test_a_key_survives_its_file_and_secrets_do_not_print() -> None:
    assert IssuerKey(KEY.pem()).public.id == KEY.public.id
    assert (repr(mint(KEY)), repr(new_draw(1))) == ("<Credit>", "<Draw>")
    with pytest.raises(BadInput):
        IssuerKey(b"not a key")


@given(st.integers(0, 520), st.binary(), st.integers(0, 520))
def test_fuzz(at: int, noise: bytes, length: int) -> None:
    def spoilt(valid: bytes) -> bytes:
        return (valid[:at] + noise + valid[at + len(noise) :])[: max(length, at)]

    with contextlib.suppress(PeerFault):
        TokenKey(spoilt(KEY.public.encoded))
    with contextlib.suppress(ClientFault):
        for message in KEY.public.blinded_messages(spoilt(new_draw(2).requests())):
            KEY.sign(message)
