"""A dealer on the guide's least line, 2 Mbit/s, can deal for a host B.

Its first chunk is one message of 789 kB, which takes 3.4 s. No ping can overtake it, so its host
must not hang up after 3 s without a whole message.
"""

import asyncio
import socket
from functools import partial
from pathlib import Path

import pytest

from blindpair.protocol.envelopes import Seat
from blindpair.volunteer import node as volunteer
from tests.support.committee import LiveCommittee
from tests.support.waiting import eventually


@pytest.mark.parametrize("upload_mbit_s", [2, 4])
def test_a_dealer_on_a_slow_line_starts_its_host(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, upload_mbit_s: int
) -> None:
    """The faster is the control."""
    settings = partial(volunteer.Settings, upload_mbit_s=upload_mbit_s)
    monkeypatch.setattr(volunteer, "Settings", settings)
    connect = socket.socket.connect

    def as_on_ethernet(connection: socket.socket, place: object) -> None:
        """The kernel paces no link's first ten packets, and loopback's hold 64 kB each."""
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)
        connect(connection, place)  # type: ignore[arg-type]

    monkeypatch.setattr(socket.socket, "connect", as_on_ethernet)

    async def play() -> None:
        async with LiveCommittee(tmp_path).running() as live:
            asking = live.seal(0, 16, "x" * 600)
            for seat in Seat:
                live.tell(asking.committee.members[seat], asking.run(seat))
            await eventually(lambda: Seat.HOST_B in asking.ended)
            assert asking.report(Seat.HOST_B)[0].name == "FINISHED", asking.report(Seat.HOST_B)

    asyncio.run(play())
