"""The forwarder, between real processes: it delays, counts and partitions."""

import asyncio
import contextlib
import os
import sys
import time
from collections.abc import AsyncIterator

import pytest

from blindpair_lab.local.helper import Helper
from blindpair_lab.local.ports import LOOPBACK, Ports
from blindpair_lab.local.processes import Process
from blindpair_lab.local.wire import CountBytes, Forward, Partition

SILENCE_S = 0.3
NOBODY = Process(pid=0, started_ticks=0)
# A machine whose child dials the port, and joins the connection to its standard streams.
CALLER = """
import os, socket, sys
if os.fork():
    os.wait()
else:
    for line in sys.stdin:
        link = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
        link.send(line.encode())
        os.write(1, link.recv(100))
"""


class Bench:
    def __init__(self, wire: Helper, ports: Ports, echo_port: int) -> None:
        self.wire, self._ports, self._echo_port = wire, ports, echo_port

    async def forward(self, one_way_s: float = 0.0) -> int:
        port = self._ports.reserve()
        await self.wire.call(Forward("echo", port, self._echo_port, one_way_s))
        return port


async def _echo(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()


@pytest.fixture
async def bench() -> AsyncIterator[Bench]:
    with contextlib.closing(Ports()) as ports:
        echo_port = ports.reserve()
        wire = await Helper.start("blindpair_lab.local.wire")
        async with await asyncio.start_server(_echo, LOOPBACK, echo_port):
            yield Bench(wire, ports, echo_port)
            await wire.stop()


async def _is_silent(reader: asyncio.StreamReader) -> bool:
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(reader.read(1), SILENCE_S)
        return False
    return True


async def test_delayed_bytes_arrive_whole_in_order_and_counted(bench: Bench) -> None:
    reader, writer = await asyncio.open_connection(LOOPBACK, await bench.forward(0.05))
    data = os.urandom(12 << 20)
    started = time.monotonic()
    writer.write(data)
    first = await reader.readexactly(1)
    assert time.monotonic() - started > 0.097
    assert first + await reader.readexactly(len(data) - 1) == data
    assert await bench.wire.call(CountBytes()) == 2 * len(data)


async def test_a_cut_node_hears_nothing_until_it_is_healed(bench: Bench) -> None:
    port = await bench.forward()
    old = await asyncio.open_connection(LOOPBACK, port)
    await bench.wire.call(Partition({"echo": NOBODY}))
    new = await asyncio.open_connection(LOOPBACK, port)
    for reader, writer in (old, new):
        writer.write(b"x")
        assert await _is_silent(reader)
    await bench.wire.call(Partition({}))
    for reader, _ in (old, new):
        assert await reader.read(1) == b"x"


async def test_a_cut_node_cannot_dial_out_while_others_can(bench: Bench) -> None:
    port = await bench.forward()
    pipe = asyncio.subprocess.PIPE
    caller = await asyncio.create_subprocess_exec(
        sys.executable, "-c", CALLER, str(port), stdin=pipe, stdout=pipe
    )
    assert caller.stdin
    assert caller.stdout
    caller.stdin.write(b"before\n")
    assert await caller.stdout.readline() == b"before\n"
    await bench.wire.call(Partition({"caller": Process.of(caller.pid)}))
    caller.stdin.write(b"during\n")
    reader, writer = await asyncio.open_connection(LOOPBACK, port)
    writer.write(b"x")
    assert await reader.read(1) == b"x"
    assert await _is_silent(caller.stdout)
    await bench.wire.call(Partition({}))
    assert await caller.stdout.readline() == b"during\n"
    caller.stdin.close()
    await caller.wait()
