import contextlib
import json
import os
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.errors import BadInput, ClientFault, PeerFault
from blindpair.base.signing import Signer
from blindpair.protocol import blind_rsa
from blindpair.protocol.privacy_pass import Credit, Draw, IssuerKey, TokenKey, draw_id
from tests.support.tokens import mint

KEY = IssuerKey.generate()
OTHER_KEY = IssuerKey.generate()
VECTOR = json.loads(Path(__file__).with_name("rfc9578_vector.json").read_text())


def published(name: str) -> bytes:
    return bytes.fromhex(VECTOR[name])


def new_draw(count: int) -> Draw:
    return Draw(KEY.public.encoded, os.urandom(32), count)


def sign(draw: Draw) -> bytes:
    return b"".join(map(KEY.sign, KEY.public.blinded_messages(draw.requests())))


def test_blinding_and_finalizing_match_the_published_vector() -> None:
    key = TokenKey(published("pkS"))
    message, signature = published("token")[:98], published("token")[98:]
    factor = int.from_bytes(published("blind"))
    blinded = key.rsa.blind(message, published("salt"), factor)
    assert key.id == message[-32:]
    assert key.request_header() + blinded == published("token_request")
    assert key.rsa.finalize(message, published("token_response"), factor) == signature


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
