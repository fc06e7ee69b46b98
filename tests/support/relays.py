"""What a relay must do, by itself or behind nginx."""

from blindpair.protocol import ohttp
from tests.support.web import exchange, raw_post, raw_reply

CLIENT_ADDRESS = "127.9.8.7"
TELLING_HEADERS = (
    "User-Agent: telltale",
    "Accept-Language: telltale",
    "Cookie: a=telltale",
    "Authorization: telltale",
    "X-Forwarded-For: telltale",
    "Origin: https://telltale",
)
MARKING_REPLY = raw_reply(
    200,
    b"sealed response",
    f"Content-Type: {ohttp.RESPONSE_TYPE}",
    "Set-Cookie: a=mark",
    'Alt-Svc: h2="mark:443"',
    "Link: <https://mark>; rel=preconnect",
)


async def check_only_ciphertext_crosses(port: int, gateway: bytes, seen: list[bytes]) -> None:
    """The gateway is a recorder that answers with `MARKING_REPLY`."""
    path = ohttp.relay_path(gateway)
    plain = raw_post(path, ohttp.REQUEST_TYPE, b"sealed")
    telling = raw_post(path + "?telltale", ohttp.REQUEST_TYPE, b"sealed", *TELLING_HEADERS)
    await exchange(port, plain)
    status, head = await exchange(port, telling, source=CLIENT_ADDRESS)
    assert status == 200
    of_a_page = plain.replace(f"Content-Type: {ohttp.REQUEST_TYPE}\r\n".encode(), b"")
    assert of_a_page != plain
    assert (await exchange(port, of_a_page))[0] == 200
    await exchange(port, raw_post(path, "application/x-www-form-urlencoded", b"sealed"))
    assert seen[0] == seen[1] == seen[2] == seen[3]
    assert seen[0].startswith(f"POST {ohttp.GATEWAY_PATH} ".encode())
    assert seen[0].endswith(b"\r\n\r\nsealed")
    assert "mark" not in head
    assert "cache-control: no-store" in head
    assert head.count("access-control-allow-origin: *") == 1


async def check_bad_requests_stop_here(port: int, gateway: bytes, seen: list[bytes]) -> None:
    path = ohttp.relay_path(gateway)
    expected_status = {
        raw_post(ohttp.relay_path(bytes(32)), ohttp.REQUEST_TYPE, b"x"): 404,
        raw_post(ohttp.RELAY_PREFIX + "example.org", ohttp.REQUEST_TYPE, b"x"): 404,
        raw_post(path, "text/plain", b"x"): 415,
        raw_post(path, ohttp.REQUEST_TYPE, bytes(16 * 1024 + 1)): 413,
        f"GET {path} HTTP/1.1\r\nHost: x\r\n\r\n".encode(): 404,
        f"OPTIONS {path} HTTP/1.1\r\nHost: x\r\n\r\n".encode(): 204,
    }
    for request, status in expected_status.items():
        assert (await exchange(port, request))[0] == status
    assert not seen
