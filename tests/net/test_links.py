"""Links over real sockets: who gets in, and what a bad peer can cost."""

import asyncio
import contextlib
import os
import random
import socket
import ssl
import struct
import time
from collections.abc import AsyncIterator

import pytest
import uvloop

from blindpair.base.errors import BadInput, PeerFault, Unavailable
from blindpair.base.signing import Signer
from blindpair.net import links as links_module
from blindpair.net.links import MAX_FRAME_BYTES, Handler, Link, Links, split_address
from blindpair.net.tls import make_context

SERVER, CLIENT = Signer.generate(), Signer.generate()


async def echo(link: Link) -> None:
    await link.send(link.peer)
    while True:
        await link.send(await link.receive())


async def ignore(_: Link) -> None:
    await asyncio.Event().wait()


@contextlib.asynccontextmanager
async def serving(handle: Handler) -> AsyncIterator[str]:
    async with Links(SERVER).serve("127.0.0.1:0", handle) as port:
        yield f"127.0.0.1:{port}"


async def dial(address: str) -> Link:
    return await Links(CLIENT).dial(address, SERVER.public)


async def test_each_end_learns_the_others_key_and_frames_arrive_whole() -> None:
    async with serving(echo) as address:
        with await dial(address) as link:
            assert await link.receive() == CLIENT.public
            for size in (0, 1, 2**14, 2**20 + 1, MAX_FRAME_BYTES):
                frame = os.urandom(size)
                await link.send(frame)
                assert await link.receive() == frame


async def test_frames_keep_their_order_past_a_slow_reader_and_a_cancelled_receive() -> None:
    sizes = random.Random(1).choices([0, 3, 4092, 5000, 70_000, 2**18, 2**20], k=150)
    frames = [os.urandom(size) for size in sizes]

    async def pour(link: Link) -> None:
        for frame in frames:
            await link.send(frame)
        await link.receive()

    async with serving(pour) as address:
        with await dial(address) as link:
            for frame in frames:
                hasty = asyncio.create_task(link.receive())
                await asyncio.sleep(0)
                if hasty.cancel():
                    await asyncio.wait([hasty])
                assert (await link.receive() if hasty.cancelled() else hasty.result()) == frame


async def test_each_frame_is_answered_or_taken_once_and_in_order() -> None:
    sizes = random.Random(1).choices([0, 2, 3, 2**14 - 4, 2**14 - 2, 70_000], k=200)
    frames, seen, replies = [os.urandom(size) for size in sizes], list[bytes](), list[bytes]()
    due = [frame[::-1] for frame in frames if len(frame) in (0, 2, 2**14 - 4, 2**14 - 2)]

    async def pour(link: Link) -> None:
        for frame in frames:
            link.post(frame)
        replies.extend([await link.receive() for _ in due])

    def take(frame: bytes) -> float:
        seen.append(frame)
        return float(len(frame) == 3)

    def answer(frame: bytes) -> bytes | None:
        if len(frame) % 2:
            return None
        seen.append(frame)
        return frame[::-1]

    pauses_s = 0.0
    async with serving(pour) as address:
        with await dial(address) as link, contextlib.suppress(Unavailable):
            while True:
                pauses_s += await link.hand_over(take, MAX_FRAME_BYTES, answer)
    assert (seen, replies, pauses_s) == (frames, due, sizes.count(3))
    assert link.answered_bytes == link.answers_bytes == sum(map(len, due))


async def test_a_record_full_of_frames_is_handed_over_in_turns_and_within_the_limit() -> None:
    taken = list[bytes]()

    async def flood(link: Link) -> None:
        link._connection.write(b"\0\0\0\1x" * 100 + b"\0\0\0\2xx")
        await ignore(link)

    def take(frame: bytes) -> float:
        taken.append(frame)
        return 0.0

    async with serving(flood) as address:
        with await dial(address) as link:
            for count in range(0, 100, links_module._FRAMES_A_TURN)[1:]:
                await link.hand_over(take, 1, lambda frame: frame)
                assert len(taken) == count
            with pytest.raises(PeerFault):
                await link.hand_over(take, 1, lambda frame: frame)
    assert taken == [b"x"] * 100


async def test_a_paced_link_is_no_faster_than_it_was_told() -> None:
    async with serving(echo) as address:
        with await dial(address) as link:
            await link.receive()
            link.pace(float("inf"))
            link.pace(2**21)
            started_s = time.monotonic()
            await link.send(frame := os.urandom(2**21))
            assert await link.receive() == frame
            assert time.monotonic() - started_s > 0.5  # the first few packets are not paced


async def test_an_impostor_at_the_address_is_refused() -> None:
    async with serving(echo) as address:
        with pytest.raises(Unavailable, match="another machine"):
            await Links(CLIENT).dial(address, Signer.generate().public)


async def test_a_caller_without_a_key_or_without_tls_13_reaches_no_handler() -> None:
    keyless = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    keyless.check_hostname, keyless.verify_mode = False, ssl.CERT_NONE
    old = make_context(CLIENT, server=False)
    old.minimum_version = old.maximum_version = ssl.TLSVersion.TLSv1_2
    peers = []

    async def note(link: Link) -> None:
        peers.append(link.peer)

    async with serving(note) as address:
        for context in (keyless, old, None):
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(*split_address(address), ssl=context)
                writer.write(os.urandom(4096))
                await reader.read()
                writer.close()
        with await dial(address) as link, pytest.raises(Unavailable):
            await link.receive()
    assert peers == [CLIENT.public]


async def test_a_frame_over_the_limit_is_the_peers_fault() -> None:
    async with serving(echo) as address:
        with await dial(address) as link, pytest.raises(PeerFault):
            await link.receive(max_bytes=31)


async def test_silence_ends_the_link() -> None:
    async with serving(ignore) as address:
        link = await dial(address)
        with pytest.raises(Unavailable):
            await link.receive(timeout_s=0.05)
        with pytest.raises(Unavailable):
            await link.send(b"too late")


async def test_a_peer_that_does_not_read_stops_the_sender() -> None:
    async def flood(link: Link, wait: bool) -> None:
        for _ in range(60):
            if wait:
                await link.send(bytes(2**20), timeout_s=0.2)
            else:
                link.post(bytes(2**20))

    async with serving(ignore) as address:
        with pytest.raises(Unavailable, match="does not read"):
            await flood(await dial(address), wait=True)
        with pytest.raises(Unavailable, match="does not keep up"):
            await flood(await dial(address), wait=False)


async def test_tiny_replies_to_a_peer_that_never_reads_count_for_the_memory_that_they_take():
    """A partner can call for any number, by pings or by probes."""
    async with serving(ignore) as address:
        with await dial(address) as link:
            link.post(bytes(32 * 2**20), 64 * 2**20)  # more than the kernel takes
            with pytest.raises(Unavailable, match="does not keep up"):  # noqa: PT012
                for _ in range(100_000):
                    link.post(b"pong", 64 * 2**20)


async def test_a_silent_handshake_is_cut_off(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(links_module, "HANDSHAKE_TIMEOUT_S", 0.1)
    async with serving(echo) as address:
        reader, writer = await asyncio.open_connection(*split_address(address))
        assert await asyncio.wait_for(reader.read(), 30) == b""
        writer.close()


async def test_a_crowd_of_callers_is_turned_away_and_open_links_go_on(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(links_module, "HANDSHAKES_PER_S", 0.001)
    monkeypatch.setattr(links_module, "HANDSHAKE_BURST", 3)
    async with serving(echo) as address:
        calls = await asyncio.gather(*(dial(address) for _ in range(12)), return_exceptions=True)
        admitted = [link for link in calls if isinstance(link, Link)]
        assert 3 <= len(admitted) <= 4
        assert all(isinstance(each, Link | Unavailable) for each in calls)
        for link in admitted:
            with link:
                assert await link.receive() == CLIENT.public


async def test_one_address_that_floods_the_door_shuts_out_no_other(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Or a stranger could keep a host's dealers out, and have the host suspended for it."""
    monkeypatch.setattr(links_module, "HANDSHAKES_PER_S", 0.001)
    monkeypatch.setattr(links_module, "HANDSHAKE_BURST", 3)
    async with serving(echo) as address:
        for _ in range(12):
            flood = asyncio.open_connection(*split_address(address), local_addr=("127.0.0.2", 0))
            (await flood)[1].close()
        with await dial(address) as link:
            assert await link.receive() == CLIENT.public


async def test_one_of_our_own_cannot_shake_hands_without_end_but_a_crowd_of_them_gets_in(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Or one listed volunteer could take all of a gateway's time, and have newcomers refused."""
    monkeypatch.setattr(links_module, "HANDSHAKES_PER_S", 0.001)
    monkeypatch.setattr(links_module, "HANDSHAKE_BURST", 3)

    async def welcome(link: Link) -> None:
        link.welcome()
        await echo(link)

    async def gets_in(caller: Signer) -> bool:
        calling = Links(caller).dial(address, SERVER.public)
        with contextlib.suppress(Unavailable), await calling as link:
            return await link.receive() == caller.public
        return False

    async with serving(welcome) as address:
        assert all([await gets_in(Signer.generate()) for _ in range(12)])
        assert sum([await gets_in(CLIENT) for _ in range(12)]) <= 5


def test_links_work_on_the_loop_that_nodes_use() -> None:
    uvloop.run(test_each_end_learns_the_others_key_and_frames_arrive_whole())
    uvloop.run(test_frames_keep_their_order_past_a_slow_reader_and_a_cancelled_receive())


@pytest.mark.parametrize("reads_on", [False, True])
def test_a_link_that_was_reset_just_after_a_frame_ends_cleanly_and_at_once(reads_on: bool) -> None:
    async def speak_and_crash(link: Link) -> None:
        await link.receive()
        link.post(b"last")
        link.post(b"words")
        connection = link._connection
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        link._abort()

    async def listen() -> None:
        async with serving(speak_and_crash) as address, asyncio.timeout(30):
            with await dial(address) as link:
                link.post(b"speak")
                assert await link.receive() == b"last"
                if reads_on:
                    assert await link.receive(timeout_s=3600) == b"words"
                    with pytest.raises(Unavailable):
                        await link.receive(timeout_s=3600)

    uvloop.run(listen())


async def test_a_bug_in_a_handler_is_logged_without_its_message(
    capsys: pytest.CaptureFixture[str],
) -> None:
    async def fail(link: Link) -> None:
        raise KeyError(await link.receive())

    async with serving(fail) as address:
        with await dial(address) as link:
            await link.send(b"my landlord")
            with pytest.raises(Unavailable):
                await link.receive()
    logged = capsys.readouterr().err
    assert "KeyError" in logged
    assert "landlord" not in logged


@pytest.mark.parametrize("address", ["", "host", ":1", "host:", "host:65536", "host:²"])
async def test_a_malformed_address_is_a_clear_error(address: str) -> None:
    with pytest.raises(BadInput):
        split_address(address)
    with pytest.raises(Unavailable):
        await dial(address)


async def test_what_was_posted_is_delivered_though_the_sender_closes_with_frames_unread() -> None:
    frame = os.urandom(MAX_FRAME_BYTES)

    async def post_and_leave(link: Link) -> None:
        link.post(frame)
        link.post(b"goodbye")

    async with serving(post_and_leave) as address:
        with await dial(address) as link:
            link.post(b"never read")
            assert [await link.receive(), await link.receive()] == [frame, b"goodbye"]
            with pytest.raises(Unavailable):
                await link.receive()


async def test_each_wait_has_its_own_limit() -> None:
    async def dawdle(link: Link) -> None:
        await link.send(b"prompt")
        await asyncio.sleep(1.5)
        await link.send(b"slow")
        await ignore(link)

    async with serving(dawdle) as address:
        with await dial(address) as link:
            assert await link.receive(timeout_s=1.0) == b"prompt"
            assert await link.receive(timeout_s=3600) == b"slow"
            with pytest.raises(Unavailable):
                await link.receive(timeout_s=0.05)


async def test_a_large_frame_that_trickles_in_arrives_and_so_does_a_small_one_after_it() -> None:
    """The reader asks the kernel to wake it only for most of a frame, and must take that back."""
    frame, received = os.urandom(300_000), asyncio.Queue[bytes]()

    async def note(link: Link) -> None:
        while True:
            received.put_nowait(await link.receive())

    async with serving(note) as address:
        context = make_context(CLIENT, server=False)
        _, writer = await asyncio.open_connection(*split_address(address), ssl=context)
        for sent in (frame, b"small"):
            data = len(sent).to_bytes(4) + sent
            for start in range(0, len(data), 7000):
                writer.write(data[start : start + 7000])
                await asyncio.sleep(0.001)
            assert await asyncio.wait_for(received.get(), 30) == sent
        writer.close()


@pytest.mark.parametrize("size", [1300, 16_380, 16_381, 32_768, 32_769, 200_000])
async def test_the_last_byte_of_a_frame_wakes_its_reader_wherever_records_were_cut(
    size: int,
) -> None:
    """Each cancelled wait starts anew, perhaps with part of a record inside OpenSSL."""
    frame, cuts = os.urandom(size), random.Random(size)

    async def dribble(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer):
            while data := await reader.read(cuts.choice([1, 700, 1400, 20_000])):
                writer.write(data)
                await asyncio.sleep(0.001)

    async def forward(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        far_reader, far_writer = await asyncio.open_connection(*split_address(address))
        await asyncio.gather(dribble(reader, far_writer), dribble(far_reader, writer))

    async def receive_impatiently(link: Link) -> bytes:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0.003):
                    return await link.receive()

    async with serving(echo) as address, await asyncio.start_server(forward, "127.0.0.1") as proxy:
        with await dial(f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}") as link:
            await link.receive()
            for receive in (Link.receive, receive_impatiently) * 2:
                link.post(frame)
                assert await asyncio.wait_for(receive(link), 30) == frame
