"""What the kernel says of a real connection, on a line whose figures are known."""

import socket

import psutil

from blindpair.net.tcp import Sending, Tcp
from blindpair_lab.internet.conditions import Line, Router
from blindpair_lab.internet.world import internet
from tests.support.homes import PORT, needs_root
from tests.support.waiting import eventually


@needs_root
def test_its_figures_are_those_of_the_line_and_the_pace() -> None:
    with internet() as world:
        near, far = (world.add_home(Router.OPEN, Line(20, loss)) for loss in (0.1, 0))
        with far.machine.socket() as listener, near.machine.socket() as caller:
            listener.bind(("", PORT))
            listener.listen()
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 400_000)
            caller.connect((far.address, PORT))
            (tcp := Tcp(caller)).pace(100_000)
            with listener.accept()[0] as callee:
                caller.sendall(bytes(300_000))
                assert tcp.look().unsent_bytes > 0
                callee.recv(300_000, socket.MSG_WAITALL)
                seen = tcp.look()
    assert seen.retransmitted > 0 == seen.unsent_bytes
    assert 0.02 <= seen.least_round_trip_s <= seen.round_trip_s < 10
    assert 0 < seen.bytes_per_s < 1_000_000
    tcp.pace(1)
    assert tcp.look() == Sending()


@needs_root
async def test_what_a_pause_on_the_way_has_it_send_again_is_reported_as_a_duplicate() -> None:
    """Not each one need be: Linux may answer several that come together with one report."""
    with internet() as world:
        before = set(psutil.Process().children())
        near, far = (world.add_home(Router.OPEN, Line(20)) for _ in range(2))
        lines = set(psutil.Process().children()) - before
        with far.machine.socket() as listener, near.machine.socket() as caller:
            listener.bind(("", PORT))
            listener.listen()
            caller.connect((far.address, PORT))
            with listener.accept()[0] as callee:
                for line in lines:
                    line.suspend()
                await eventually(lambda: all(it.status() == psutil.STATUS_STOPPED for it in lines))
                earlier = (tcp := Tcp(caller)).look().retransmitted
                caller.sendall(bytes(100))
                await eventually(lambda: tcp.look().retransmitted > earlier)
                for line in lines:
                    line.resume()
                caller.sendall(bytes(100))  # Its echo cannot overtake the report.
                callee.sendall(callee.recv(200, socket.MSG_WAITALL))
                caller.recv(200, socket.MSG_WAITALL)
                seen = tcp.look()
    assert 0 < seen.duplicated <= seen.retransmitted
    assert (seen.sent_bytes, seen.acknowledged_bytes) == (200, 201)
