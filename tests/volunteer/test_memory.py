"""A volunteer keeps to `--memory-mb`.

Four volunteers in processes of their own, with the test as an honest gateway.
"""

import asyncio
import errno
import os
import re
import subprocess
import sys
from functools import partial
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from blindpair.base.codec import encode
from blindpair.net.links import Links
from blindpair.protocol.dispatch import Outcome
from blindpair.protocol.envelopes import Seat
from blindpair.volunteer import node as volunteer
from blindpair.volunteer.capacity import seats_for
from blindpair.volunteer.channels import TICK_S
from tests.support.committee import LiveCommittee
from tests.support.waiting import eventually

PROGRAM = """
import sys, msgspec, uvloop
import blindpair.ops.shifts
from blindpair.protocol.roster import decode_signed_roster
from blindpair.volunteer.node import Node, Settings
node = Node(msgspec.json.decode(sys.argv[1], type=Settings))
node.member.follower.directory.add_roster(decode_signed_roster(open(sys.argv[2], "rb").read()))
uvloop.run(node.run())
"""


def peak_mb(process: subprocess.Popen[bytes]) -> float:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) * 1024 / 1e6


@pytest.mark.parametrize(
    ("memory_mb", "length", "has_retries"),
    [(200, 300, False), (200, 300, True), (230, 300, False), (300, 960, True), (600, 300, True)],
)
def test_a_full_volunteer_keeps_to_its_memory(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, memory_mb: int, length: int, has_retries: bool
) -> None:
    monkeypatch.setattr(volunteer, "Settings", partial(volunteer.Settings, memory_mb=memory_mb))
    live = LiveCommittee(tmp_path)
    (tmp_path / "roster").write_bytes(encode(live.roster.signed))
    settings = [node._settings for node in live.nodes.values()]
    capacity = settings[0].capacity().hosting
    count = seats_for(capacity) if has_retries else capacity  # retries take the spare seats
    prompt = "x" * (600 if length == 300 else 64)

    async def play() -> None:
        links = Links(live.federation.signers[live.gateway.key])
        async with links.serve(live.gateway.address, live._listen):
            await eventually(lambda: len(live.adverts) == 4, 30)
            for _ in range(2):
                askings = [live.seal(pair, length, prompt) for pair in (0, 1) for _ in range(count)]
                for asking in askings:
                    for seat in Seat:
                        live.tell(asking.committee.members[seat], asking.run(seat))
                await eventually(lambda: all(each.has_ended() for each in askings), 100)  # noqa: B023
                outcomes = [{end.outcome for end in each.ended.values()} for each in askings]
                taken = sum(Outcome.FULL not in each for each in outcomes)
                assert taken >= 2 * capacity, "it kept to its memory by refusing what it offered"

    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    commands = (
        [sys.executable, "-c", PROGRAM, msgspec.json.encode(each).decode(), tmp_path / "roster"]
        for each in settings
    )
    processes = [subprocess.Popen(command, env=environment) for command in commands]  # type: ignore[arg-type]
    try:
        asyncio.run(play())
        used_mb = max(map(peak_mb, processes))
    finally:
        for process in processes:
            process.kill()
            process.wait()
    assert used_mb <= memory_mb


async def test_watching_its_memory_needs_no_free_descriptor(tmp_path: Path) -> None:
    """Callers can use them all up, and that must not stop the volunteer."""
    none_left = mock.Mock(side_effect=OSError(errno.EMFILE, os.strerror(errno.EMFILE)))
    async with LiveCommittee(tmp_path).running() as live:
        judges = [node.member.follower for node in live.judges.values()]
        await eventually(lambda: all(each.ready_version for each in judges))
        with mock.patch("os.open", none_left), mock.patch("io.open", none_left):
            await asyncio.sleep(2 * TICK_S)  # On one event loop, each has had a tick by then.
        asking = live.ask()
        await eventually(asking.has_ended)
    assert asking.is_answered()
