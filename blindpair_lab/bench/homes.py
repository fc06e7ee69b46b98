"""The main job on ordinary homes: real routers, slow and lossy lines, churn and cheaters.

Beside the trial, two idle homes time their round trip on the same cores. What they find over
`round_trip_ms` is the lab's own doing, and no real home would have it.
"""

import asyncio
import contextlib
import socket
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean
from threading import Event

from blindpair_lab.bench import real_federation
from blindpair_lab.bench.metered import Row
from blindpair_lab.internet.conditions import Line, Router
from blindpair_lab.internet.world import internet
from blindpair_lab.trial.service import percentile
from blindpair_lab.workloads.traffic import Traffic

LINE = Line(round_trip_ms=50, loss=0.005, uplink_mbit_s=20)
_BEHIND_NAT = 0.5
_CHURN_PER_HOUR, _CHEATERS = 0.3, 0.03
_PORT = 7


def traffic_for(homes: int, rate_each: float, seconds: float) -> Traffic:
    shares = _CHURN_PER_HOUR, _CHEATERS
    return Traffic(homes * rate_each, seconds, *shares, homes, burst_share=0.05, lengths=(600, 300))


def measure(folder: Path, traffic: Traffic, seed: int, program: Sequence[str]) -> Row:
    options = [f"--volunteers={traffic.volunteers}", f"--behind-nat={_BEHIND_NAT}", "--timed"]
    options += [f"--round-trip-ms={LINE.round_trip_ms}", f"--loss={LINE.loss}"]
    options += [f"--uplink-mbit-s={LINE.uplink_mbit_s}"]
    with _idle_round_trips() as trips_ms:
        figures = asyncio.run(real_federation.measure(folder, traffic, seed, program, options))
    return figures | {
        "idle_round_trip_ms": {"mean": round(fmean(trips_ms), 2), "p99": percentile(trips_ms, 99)}
    }


@contextlib.contextmanager
def _idle_round_trips() -> Iterator[list[float]]:
    """The far home's kernel answers by itself, with a refusal."""
    trips_ms: list[float] = []
    done = Event()

    def knock(plain: socket.socket, address: str) -> None:
        with plain:
            began_s = time.monotonic()
            plain.connect_ex((address, _PORT))
            trips_ms.append(1000 * (time.monotonic() - began_s))

    with internet() as world, ThreadPoolExecutor(1) as pool:
        near, far = (world.add_home(Router.OPEN, Line(LINE.round_trip_ms)) for _ in range(2))

        def keep_knocking() -> None:
            while not done.wait(0.2):
                knock(near.machine.socket(), far.address)

        knocking = pool.submit(keep_knocking)
        try:
            yield trips_ms
        finally:
            done.set()
            knocking.result()
