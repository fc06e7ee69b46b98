"""The whole real federation on this machine, with stand-ins for the volunteers."""

import asyncio
import math
import os
from pathlib import Path

from blindpair.net.links import HANDSHAKES_PER_S
from blindpair.net.member import background
from blindpair_lab import clock
from blindpair_lab.fleet import player, testimony, verdict
from blindpair_lab.fleet.script import Machines, Map, write_script
from blindpair_lab.fleet.steady import Steady
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.plan import USUAL_COVER_FLOOR
from blindpair_lab.trial.report import Report
from blindpair_lab.workloads.traffic import Traffic, generate

_OPERATORS_PER_VOLUNTEER = 900 / 2500
_STAND_INS_PER_PROCESS = 125
# Questions a second that one of each carries, with the polls that follow their answers.
_RATE_PER = {"gateway": 100, "cover": 50, "relay": 15, "crowd": 8}
_IDLERS_A_RELAY = 4000
_FIXED = {"ledger": 7, "registry": 4, "issuer": 2, "judge": 9}
_START_S = 25.0  # besides the handshakes: first with the registries, and then with the gateways


async def measure(
    folder: Path, traffic: Traffic, workers: int, seed: int, idlers: int
) -> tuple[Report, Steady]:
    # The map's ports are fixed, so the address must be one that no other run uses.
    address = f"127.{1 + os.getpid() // 256 % 98}.{os.getpid() % 256}.1"
    layout, gathered = Layout(folder / "fleet"), folder / "testimony"
    write_script(layout, _map(address, traffic, workers, idlers), generate(traffic, seed))
    gathered.mkdir()
    start_unix_s = clock.unix_s() + _START_S + 2 * traffic.volunteers / HANDSHAKES_PER_S
    async with background(player.play(layout, address, start_unix_s, gathered)):
        while not testimony.path_of(gathered, address, testimony.OfAskers).exists():  # noqa: ASYNC110
            await asyncio.sleep(1)
    return verdict.judge(layout, gathered, folder)


def _map(address: str, traffic: Traffic, workers: int, idlers: int) -> Map:
    counts = {role: math.ceil(traffic.rate / rate) for role, rate in _RATE_PER.items()}
    crowds = counts.pop("crowd")
    counts["relay"] += idlers // _IDLERS_A_RELAY
    floor = USUAL_COVER_FLOOR * min(1, traffic.rate / _RATE_PER["gateway"])
    return Map(
        [Machines([address], _FIXED | counts | {"volunteer": traffic.volunteers}, crowds, idlers)],
        operators=math.ceil(_OPERATORS_PER_VOLUNTEER * traffic.volunteers),
        seats=48,
        rules={"max_pairs": traffic.volunteers // 3, "cover_floor": floor},
        options={"gateway": {"workers": workers}} if workers else {},
        stand_ins=_STAND_INS_PER_PROCESS,
    )
