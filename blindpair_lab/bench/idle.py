"""An idle volunteer at its largest: it has had every seat taken, and then the roster fills up."""

import asyncio
import contextlib
import re
import time
from collections import Counter
from pathlib import Path

from blindpair.net.member import background, read_status
from blindpair_lab.bench import soak
from blindpair_lab.bench.metered import Row, run_metered
from blindpair_lab.bench.registry_bench import CROWDS, crowd, process
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.office import LocalOffice
from blindpair_lab.local.plan import volunteer_operator
from blindpair_lab.workloads.workload import Event, Fault, Workload

_MACHINES, _OPERATORS = 2500, 900
_RESTED_S, _JOINED_S, _EPOCH_S = 100, 170, 300
_SECONDS = _JOINED_S + _EPOCH_S + 10
_HEADER_BYTES = 52  # of IPv4, and of TCP with timestamps
_SOCKET_COUNTER = re.compile(r"\b(bytes_sent|bytes_received|segs_out|segs_in):(\d+)")


async def measure(folder: Path) -> Row:
    layout = Layout(folder)
    ending = Event(_SECONDS, fault=Fault("leave", "judge", count=1))  # a trial ends with its last
    traffic = asyncio.create_task(_idle_bytes_per_s(layout))
    async with background(_fill_roster(layout)):
        run = await run_metered(Workload([*soak.rush(), ending]), folder, soak.QUIET)
    status = read_status(layout.nodes / "volunteer-0")

    def most_mb(from_s: float, until_s: float) -> float:
        own = (each for each in run.samples if each.role == "volunteer")
        return max(each.resident_mb for each in own if from_s <= each.at_s < until_s)

    return run.figures("finished", "failed") | {
        "machines": status.serving if status else None,
        "new_mb": most_mb(0, 1),
        "full_mb": most_mb(0, _RESTED_S),
        "with_roster_mb": most_mb(_SECONDS - 30, _SECONDS),
        "idle_kb_per_s": await traffic / 1000,
    }


async def _idle_bytes_per_s(layout: Layout) -> float:
    """One volunteer's, in both directions and with headers, for as long as a roster lasts."""
    await asyncio.sleep(_JOINED_S)
    [pid] = (node.process.pid for node in layout.census().nodes if node.name == "volunteer-0")
    before = await _bytes_by_socket(pid)
    latest = dict(before)
    ends_at_s = time.monotonic() + _EPOCH_S
    while time.monotonic() < ends_at_s:  # often, since a socket's counters go when it closes
        await asyncio.sleep(3)
        latest |= await _bytes_by_socket(pid)
    return (sum(latest.values()) - before.total()) / _EPOCH_S


async def _bytes_by_socket(pid: int) -> Counter[str]:
    ss = await asyncio.create_subprocess_exec("ss", "-tinpHO", stdout=asyncio.subprocess.PIPE)
    totals = Counter[str]()
    for line in (await ss.communicate())[0].decode().splitlines():
        if f"pid={pid}," in line:
            addresses = " ".join(line.split()[3:5])
            for name, count in _SOCKET_COUNTER.findall(line):
                totals[addresses] += int(count) * (_HEADER_BYTES if "segs" in name else 1)
    return totals


async def _fill_roster(layout: Layout) -> None:
    await asyncio.sleep(_RESTED_S)
    office = LocalOffice(layout.office)
    # The first few have been invited already, for the real volunteers.
    operators = [volunteer_operator(number) for number in range(_OPERATORS, 2 * _OPERATORS)]
    invited = [office.invite(operator, _MACHINES) for operator in operators]
    credentials = [invited[number % _OPERATORS] for number in range(_MACHINES)]
    with contextlib.ExitStack() as stack:
        for number in range(CROWDS):
            arguments = office.config, credentials[number::CROWDS]
            stack.enter_context(process(layout.root / "stand-ins.log", crowd, arguments))
        await asyncio.Event().wait()
