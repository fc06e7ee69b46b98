"""What a slow disk does to the ledger, while it lasts and afterwards. It needs `strace`.

    python -m tests.support.slow_disks SECONDS CASE...

A case is WHOSE:DELAY_S[:BLOW]. WHOSE is `leader`, `follower` or `all`. BLOW is `stall`, which first
pauses every replica for two minutes, or `restart`, which first kills them all.
"""

import asyncio
import contextlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from blindpair_lab.bench.ledger_load import loaded
from blindpair_lab.local.processes import Process
from tests.support.ledger import EVERYONE, LocalLedger
from tests.support.ledger_faults import PERIOD_S, progress, seated
from tests.support.waiting import wait_until

_TOKENS_A_SECOND = 20
_STALL_S = 120


def can_slow_disks() -> bool:
    """Whether `strace` is there, and may attach to a process that it did not start."""
    if not shutil.which("strace"):
        return False
    with subprocess.Popen(["sleep", "60"]) as sleeper:
        command = ["strace", "-o", "/dev/null", f"--attach={sleeper.pid}"]
        with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
            assert tracer.stderr
            said = tracer.stderr.readline()
            sleeper.kill()
    return b"attached" in said


def slow_disks(ledger: LocalLedger, delay_s: float, *indexes: int):
    """Every sync of those replicas takes that much longer."""
    return slow_syncs(delay_s, *map(ledger.pid, indexes))


def slow_syncs(delay_s: float, *pids: int):
    return _injected(pids, "fsync,fdatasync", f"delay_enter={round(delay_s * 10**6)}")


def unreadable(ledger: LocalLedger, index: int, *files: Path):
    """The kernel answers each read of those files as it does for a bad sector."""
    return _injected([ledger.pid(index)], "pread64", "error=EIO", *(f"-P{each}" for each in files))


@contextlib.contextmanager
def _injected(pids, calls: str, fault: str, *only: str) -> Iterator[None]:
    family = list(map(Process.of, pids))
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", f"trace={calls}", *only]
    command += ["-e", f"inject={calls}:{fault}"]
    with subprocess.Popen(command + [f"--attach={each.pid}" for each in family]) as tracer:
        try:
            wait_until(lambda: all(_is_traced(each.pid) for each in family))
            yield
        finally:
            tracer.terminate()


def _is_traced(pid: int) -> bool:
    threads = Path(f"/proc/{pid}/task").glob("*/status")
    with contextlib.suppress(OSError):  # A thread has ended.
        return not any("TracerPid:\t0\n" in each.read_text() for each in threads)
    return False


async def _try(folder: Path, seconds: float, whose: str, delay_s: str, blow: str = "") -> str:
    async with seated(folder) as rig:
        ledger = rig.ledger
        async with loaded(ledger.settings, _TOKENS_A_SECOND, PERIOD_S) as load:
            await progress(load)
            leader = await ledger.leader()
            slow = {
                "leader": [leader],
                "follower": [(leader + 1) % len(EVERYONE)],
                "all": EVERYONE,
            }[whose]
            if blow == "restart":
                ledger.kill(*EVERYONE)
                ledger.start(*EVERYONE)
            with slow_disks(ledger, float(delay_s), *slow):
                if blow == "stall":
                    await asyncio.sleep(2)
                    ledger.send(signal.SIGSTOP, *EVERYONE)
                    await asyncio.sleep(_STALL_S)
                    ledger.send(signal.SIGCONT, *EVERYONE)
                await asyncio.sleep(1)
                before = load.history.writes
                await asyncio.sleep(seconds)
                writes = load.history.writes - before
            healed_s, before = time.monotonic(), load.history.writes
            while load.history.writes == before:  # noqa: ASYNC110
                await asyncio.sleep(0.05)
            waited_s = time.monotonic() - healed_s
            await ledger.serving(*EVERYONE)
            found = await load.finish()
    return (
        f"{writes} writes while slow, and the next {waited_s:.1f} s after; "
        f"{found.charges} charges, {found.lost} lost, {found.doubled} doubled {found.violations}"
    )


def _main(seconds: str, *cases: str) -> None:
    for case in cases:
        with tempfile.TemporaryDirectory(prefix="slow-") as folder:
            outcome = asyncio.run(_try(Path(folder), float(seconds), *case.split(":")))
        sys.stdout.write(f"{case}: {outcome}\n")
        sys.stdout.flush()


if __name__ == "__main__":
    _main(*sys.argv[1:])
