"""The internet of namespaces: its routers, its lines, and that it leaves nothing behind."""

import contextlib
import os
import signal
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from blindpair_lab.internet.conditions import Line, Router
from blindpair_lab.internet.world import Home, Internet, internet
from blindpair_lab.local.processes import Process

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")

PORT = 7000
SILENCE_S = 0.3
RETRANSMISSIONS = struct.Struct("100xI")  # in Linux's `tcp_info`


@pytest.fixture
def world() -> Iterator[Internet]:
    with internet() as made:
        yield made


def bound(home: Home) -> socket.socket:
    made = home.machine.socket()
    made.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    made.bind(("", PORT))
    return made


@contextlib.contextmanager
def connection(world: Internet, line: Line) -> Iterator[tuple[socket.socket, socket.socket]]:
    near, far = (world.add_home(kind, line) for kind in (Router.STRICT, Router.OPEN))
    with bound(far) as listener, near.machine.socket() as caller:
        listener.listen()
        caller.connect((far.address, PORT))
        with listener.accept()[0] as callee:
            yield caller, callee


def send(caller: socket.socket, callee: socket.socket, size: int) -> float:
    data, began = os.urandom(size), time.monotonic()
    with ThreadPoolExecutor() as pool:
        pool.submit(caller.sendall, data)
        assert callee.recv(size, socket.MSG_WAITALL) == data
    return time.monotonic() - began


@pytest.mark.parametrize("kind", Router)
def test_only_a_strict_router_changes_a_callers_port(world: Internet, kind: Router) -> None:
    home, seen = world.add_home(kind, Line()), set()
    for host in ("127.0.0.1", "127.0.0.2", world.address):
        with world.backbone.socket() as server, bound(home) as caller:
            server.bind((host, 0))
            server.listen()
            caller.connect(server.getsockname())
            callee, address = server.accept()
            callee.close()
            seen.add(address)
    assert {host for host, _ in seen} == {home.address}
    assert (seen == {(home.address, PORT)}) == (kind is not Router.STRICT)


@pytest.mark.parametrize("kind", [Router.PUNCHABLE, Router.STRICT])
def test_a_stranger_hears_nothing_from_a_router(world: Internet, kind: Router) -> None:
    home = world.add_home(kind, Line())
    with bound(home) as listener, world.backbone.socket() as stranger:
        listener.listen()
        stranger.settimeout(SILENCE_S)
        with pytest.raises(TimeoutError):
            stranger.connect((home.address, PORT))


def test_two_punchable_routers_let_a_simultaneous_open_through(world: Internet) -> None:
    near, far = (world.add_home(Router.PUNCHABLE, Line(round_trip_ms=20)) for _ in range(2))
    with bound(near) as ours, bound(far) as theirs, ThreadPoolExecutor() as pool:
        dialled = pool.submit(theirs.connect, (near.address, PORT))
        ours.connect((far.address, PORT))
        dialled.result()
        send(ours, theirs, 100)


def test_a_line_delays_and_limits_what_is_sent(world: Internet) -> None:
    with connection(world, Line(round_trip_ms=50, uplink_mbit_s=8)) as (caller, callee):
        assert send(caller, callee, 1) + send(callee, caller, 1) >= 0.05
        assert send(caller, callee, 500_000) >= 0.5
        assert caller.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) <= 1460
    assert world.bytes_between_homes() > 500_000


def test_tcp_sends_again_what_a_line_loses(world: Internet) -> None:
    with connection(world, Line(loss=0.02)) as (caller, callee):
        send(caller, callee, 5000 * 1448)
        info = caller.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, RETRANSMISSIONS.size)
    assert RETRANSMISSIONS.unpack(info)[0] >= 40  # six deviations under the 100 expected


def test_a_cut_is_silence_and_loses_nothing_once_healed(world: Internet) -> None:
    with connection(world, Line()) as (caller, callee):
        world.cut_off(world.homes[:1])
        for sender, receiver in ((caller, callee), (callee, caller)):
            sender.sendall(b"x")
            receiver.settimeout(SILENCE_S)
            with pytest.raises(TimeoutError):
                receiver.recv(1)
            receiver.settimeout(None)
        world.cut_off([])
        assert caller.recv(1) == callee.recv(1) == b"x"


MAKER = """
import os, sys
from blindpair_lab.internet.world import *
os.setuid(int(sys.argv[1]))
with internet() as world:
    world.add_home(Router.STRICT, Line(50, 0.01, 20))
    print(flush=True)
    sys.stdin.read()
"""


def test_nothing_outlives_a_maker_that_is_killed() -> None:
    pipe = subprocess.PIPE
    with subprocess.Popen([sys.executable, "-c", MAKER, "0"], stdin=pipe, stdout=pipe) as maker:
        assert maker.stdout
        maker.stdout.readline()
        (line,) = Process.of(maker.pid).descendants()
        assert {"arrivals", "home0"}.isdisjoint(name for _, name in socket.if_nameindex())
        maker.send_signal(signal.SIGKILL)
    while line.alive:  # It alone still holds any of the namespaces.
        time.sleep(0.01)


def test_an_ordinary_user_is_told_what_is_needed() -> None:
    ran = subprocess.run([sys.executable, "-c", MAKER, "65534"], capture_output=True, text=True)
    assert "BadInput: routers and lost packets need root" in ran.stderr.splitlines()[-1]


def test_a_home_that_has_moved_calls_from_its_new_address(world: Internet) -> None:
    home = world.add_home(Router.PUNCHABLE, Line())
    moved = world.move(home)
    with world.backbone.socket() as server, bound(moved) as caller:
        server.bind((world.address, 0))
        server.listen()
        caller.connect(server.getsockname())
        callee, (host, _) = server.accept()
        callee.close()
    assert host == moved.address != home.address
