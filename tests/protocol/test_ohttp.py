from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st

from blindpair.base.errors import ClientFault, PeerFault
from blindpair.protocol import bhttp, ohttp

# RFC 9458, appendix A.
KEY = ohttp.GatewayKey(
    bytes.fromhex("3c168975674b2fa8e465970b79c8dcf09f1c741626480bd4c6162fc5b6a98e1a")
)
PUBLIC = "31e1f05a740102115220e9af918f738674aec95f54db6e04eb705aae8e798155"
EPHEMERAL = bytes.fromhex("bc51d5e930bda26589890ac7032f70ad12e4ecb37abb1b65b1256c9c48999c73")
REQUEST = bytes.fromhex("00034745540568747470730b6578616d706c652e636f6d012f")
SEALED_REQUEST = bytes.fromhex(
    "010020000100014b28f881333e7c164ffc499ad9796f877f4e1051ee6d31bad19dec96c208b472"
    "6374e469135906992e1268c594d2a10c695d858c40a026e7965e7d86b83dd440b2c0185204b4d63525"
)
SEALED_RESPONSE = bytes.fromhex(
    "c789e7151fcba46158ca84b04464910d86f9013e404feea014e7be4a441f234f857fbd"
)


def test_the_client_matches_the_published_example() -> None:
    ephemeral = SEALED_REQUEST[7:39], EPHEMERAL
    with mock.patch("blindpair.protocol.hpke.crypto_box_keypair", return_value=ephemeral):
        sealed, exchange = ohttp.seal_request(KEY.config, REQUEST)
    assert sealed == SEALED_REQUEST
    assert bhttp.decode_response(exchange.open_response(SEALED_RESPONSE)) == bhttp.Response(200)


def test_the_gateway_matches_the_published_example() -> None:
    plaintext, _ = KEY.open_request(SEALED_REQUEST)
    assert bhttp.decode_request(plaintext) == bhttp.Request("GET", "/", authority="example.com")
    # The example also offers ChaCha20-Poly1305; we offer its first suite only.
    assert ohttp.encode_key_configs([KEY.config]).hex() == f"0029010020{PUBLIC}000400010001"


def test_a_key_configuration_is_read_only_with_our_suite() -> None:
    encoded = KEY.config.encode()
    assert ohttp.KeyConfig.decode(encoded) == KEY.config
    with pytest.raises(PeerFault, match="another suite"):
        ohttp.KeyConfig.decode(encoded[:-1] + b"\x03")


def test_a_response_opens_only_for_its_own_request() -> None:
    sealed, ours = ohttp.seal_request(KEY.config, REQUEST)
    _, another = ohttp.seal_request(KEY.config, REQUEST)
    _, gateways = KEY.open_request(sealed)
    response = gateways.seal_response(b"reply")
    assert len(sealed) == len(REQUEST) + ohttp.REQUEST_OVERHEAD_BYTES
    assert len(response) == len(b"reply") + ohttp.RESPONSE_OVERHEAD_BYTES
    assert ours.open_response(response) == b"reply"
    with pytest.raises(PeerFault):
        another.open_response(response)


def test_a_replayed_request_does_not_reuse_a_key_stream() -> None:
    first, second = (KEY.open_request(SEALED_REQUEST)[1].seal_response(bytes(64)) for _ in range(2))
    assert first[16:] != second[16:]


def test_a_key_of_small_order_is_rejected_by_both_halves() -> None:
    with pytest.raises(PeerFault):
        ohttp.seal_request(ohttp.KeyConfig(bytes(32)), REQUEST)
    with pytest.raises(ClientFault):
        KEY.open_request(SEALED_REQUEST[:7] + bytes(32) + SEALED_REQUEST[39:])


def test_no_bit_of_a_request_can_be_changed_or_cut() -> None:
    for bit in range(8 * len(SEALED_REQUEST)):
        altered = (int.from_bytes(SEALED_REQUEST) ^ 1 << bit).to_bytes(len(SEALED_REQUEST))
        for data in (altered, SEALED_REQUEST[: bit // 8]):
            with pytest.raises(ClientFault):
                KEY.open_request(data)


@given(st.binary())
def test_fuzz(noise: bytes) -> None:
    with pytest.raises(PeerFault):
        ohttp.KeyConfig.decode(noise[:36] + bytes(5))
    with pytest.raises(ClientFault):
        KEY.open_request(KEY.config.header() + noise)
    with pytest.raises(PeerFault):
        KEY.open_request(SEALED_REQUEST)[1].open_response(noise)
