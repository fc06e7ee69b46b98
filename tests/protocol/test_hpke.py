from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st
from pyhpke import AEADId, CipherSuite, KDFId, KEMId

from blindpair.base.errors import ClientFault, PeerFault
from blindpair.protocol import hpke

PEER = CipherSuite.new(KEMId.DHKEM_X25519_HKDF_SHA256, KDFId.HKDF_SHA256, AEADId.AES128_GCM)

# RFC 9180, appendix A.1.1
INFO = b"Ode on a Grecian Urn"
EPHEMERAL = bytes.fromhex("52c4a758a802cd8b936eceea314432798d5baf2d7e9235dc084ab1b9cfa2f736")
ENC = bytes.fromhex("37fda3567bdbd628e88668c3c8d7e97d1d1253b6d4ea6d44c150f741f1bf4431")
SECRET = bytes.fromhex("4612c550263fc8ad58375df3f557aac531d26850903e55a9f23f21d8534e8ac8")
CIPHERTEXT = "f938558b5d72f1a23810b4be2ab4f84331acc02fc97babc53a52ae8218"  # without its tag
EXPORTED = "e9e43065102c3836401bed8c3c3c75ae46be1639869391d62c61f1ec7af54931"

RECIPIENT = hpke.Recipient(SECRET)
SMALL_ORDER = [bytes(32), (1).to_bytes(32, "little"), (2**255 - 20).to_bytes(32, "little")]


def test_both_ends_match_the_published_example() -> None:
    with mock.patch("blindpair.protocol.hpke.crypto_box_keypair", return_value=(ENC, EPHEMERAL)):
        sealed, ours = hpke.seal(RECIPIENT.public, INFO, b"Beauty is truth, truth beauty")
    assert sealed[: -hpke.TAG_BYTES].hex() == ENC.hex() + CIPHERTEXT
    for context in (ours, RECIPIENT.open(INFO, sealed)[1]):
        assert context.export(b"TestContext", 32).hex() == EXPORTED


@given(st.binary(), st.binary(), st.binary(), st.integers(1, 100))
def test_another_implementation_agrees_both_ways(
    info: bytes, plaintext: bytes, label: bytes, size: int
) -> None:
    sealed, ours = hpke.seal(RECIPIENT.public, info, plaintext)
    theirs = PEER.create_recipient_context(ours.enc, PEER.kem.deserialize_private_key(SECRET), info)
    assert theirs.open(sealed[hpke.ENC_BYTES :]) == plaintext
    assert theirs.export(label, size) == ours.export(label, size)
    public = PEER.kem.deserialize_public_key(RECIPIENT.public)
    enc, theirs = PEER.create_sender_context(public, info)
    assert RECIPIENT.open(info, enc + theirs.seal(plaintext))[0] == plaintext


def test_no_ephemeral_key_is_used_twice() -> None:
    assert len({hpke.seal(RECIPIENT.public, INFO, b"")[1].enc for _ in range(100)}) == 100


@pytest.mark.parametrize("point", SMALL_ORDER)
def test_a_key_that_makes_the_secret_public_is_refused(point: bytes) -> None:
    with pytest.raises(PeerFault):
        hpke.seal(point, INFO, b"")
    cipher, nonce = hpke.Context(bytes(32), point, RECIPIENT.public, INFO)._cipher()
    with pytest.raises(ClientFault):
        RECIPIENT.open(INFO, point + cipher.encrypt(nonce, b"", None))


@given(st.binary(max_size=80))
def test_noise_does_not_open(data: bytes) -> None:
    with pytest.raises(ClientFault):
        RECIPIENT.open(INFO, data)
