"""How fast seven real seats are. Each figure is printed as it is measured.

python -m tests.support.seat_speed idle           # a start's processor time, and idle cores
python -m tests.support.seat_speed delays         # the slowest write beside two bad seats
python -m tests.support.seat_speed rate 1000 600  # so many charges a second, for so long
python -m tests.support.seat_speed large 2048     # a ledger of so many MiB, started and copied
"""

import asyncio
import contextlib
import shutil
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any
from unittest import mock

import psutil

from blindpair.base.codec import encode
from blindpair.ledger import records
from blindpair.ledger.calls import ATTEMPT_ID_BYTES
from blindpair.ledger.charging import write_batch
from blindpair.ledger.store import Store
from blindpair.net.member import background
from blindpair.protocol.tickets import Record
from blindpair_lab.bench.books import Book
from blindpair_lab.cheating.seats import LIES
from tests.support.charges import issued, publish_keys
from tests.support.ledger import EVERYONE, LocalLedger
from tests.support.ledger_faults import seated
from tests.support.ledger_trials import idle_cores
from tests.support.seat_trials import LIARS, WITH_LIARS, tell_lies
from tests.support.slow_disks import slow_disks
from tests.support.waiting import patiently

_USUAL: dict[str, Any] = {"checkpoint_bytes": 64 << 20}
_BATCH_S = 1.5


def _say(text: str) -> None:
    sys.stdout.write(text + "\n")
    sys.stdout.flush()


def _used_s(ledger: LocalLedger) -> float:
    return sum(sum(psutil.Process(ledger.pid(each)).cpu_times()[:2]) for each in ledger.everyone)


def _spread(times_s: list[float]) -> str:
    median_s = statistics.median(times_s)
    return f"{len(times_s)} batches, median {median_s:.2f} s, slowest {max(times_s):.2f} s"


async def _charge(store: Store, uses, times_s: list[float]) -> None:
    began_s = time.monotonic()
    found = await patiently(lambda: write_batch(store, uses, int(time.time())))
    assert all(isinstance(each, Record) for each in found.values())
    times_s.append(time.monotonic() - began_s)


@contextlib.asynccontextmanager
async def _charging(ledger: LocalLedger):
    """Batches of ten, one after another. Each is a read and then a write."""

    async def charge() -> None:
        while True:
            books = [Book.made_up() for _ in range(10)]
            await _charge(store, {each.id: each.use() for each in books}, times_s)
            await asyncio.sleep(0.05)

    times_s: list[float] = []
    async with Store(ledger.settings) as store:
        await patiently(lambda: store.put("first", b""))
        async with background(charge()):
            yield times_s
            count = len(times_s)
            while len(times_s) == count:  # noqa: ASYNC110
                await asyncio.sleep(0.01)


async def idle(folder: Path) -> None:
    with LocalLedger(folder, **_USUAL) as ledger:
        began_s = time.monotonic()
        ledger.start(*EVERYONE)
        await ledger.serving(*EVERYONE)
        _say(f"a start: {time.monotonic() - began_s:.1f} s, and {_used_s(ledger):.1f} core-seconds")
        async with Store(ledger.settings) as store:
            await store.put("key", b"")
            _say(f"idle: {[await idle_cores(ledger, 10) for _ in range(3)]} cores")


async def delays(folder: Path, seconds: str = "10") -> None:
    """At 50 ms between any two. Neighbours propose in turn, so they are the worst pair to lose."""
    async with seated(folder, WITH_LIARS, one_way_s=0.025, **_USUAL) as rig:
        ledger, pair = rig.ledger, (2, 3)
        for fault in ("none", "killed", "paused", "cut off", "syncing for 3 s", *LIES):
            await ledger.serving(*EVERYONE)
            with contextlib.ExitStack() as undo:
                async with _charging(ledger) as times_s:
                    await asyncio.sleep(0.5)
                    if fault == "killed":
                        ledger.kill(*pair)
                        undo.callback(ledger.start, *pair)
                    elif fault == "paused":
                        ledger.send(signal.SIGSTOP, *pair)
                        undo.callback(ledger.send, signal.SIGCONT, *pair)
                    elif fault == "cut off":
                        await rig.cut(*pair)
                    elif fault in LIES:
                        tell_lies(rig, fault, *LIARS)
                        undo.callback(tell_lies, rig, "")
                    elif fault != "none":
                        await asyncio.to_thread(undo.enter_context, slow_disks(ledger, 3, *pair))
                    await asyncio.sleep(float(seconds))
            await rig.cut()
            _say(f"two seats, {fault}: {_spread(times_s)}")


async def rate(folder: Path, per_s: str = "1000", seconds: str = "60", kind: str = "real") -> None:
    """Two gateways, with their own rights and real tokens, which are made beforehand. With tokens
    that are `made-up`, the seats check neither."""
    size, batches = int(int(per_s) * _BATCH_S / 2), int(int(seconds) / _BATCH_S)
    is_real = kind == "real"
    make = issued if is_real else Book.made_up
    piles = [
        [{it.id: it.use() for it in (make() for _ in range(size))} for _ in range(batches)]
        for _ in "12"
    ]
    with LocalLedger(folder, is_for_tests=not is_real, **_USUAL) as ledger:
        ledger.start(*EVERYONE)
        await ledger.serving(*EVERYONE)
        await publish_keys(ledger)

        async def gateway(machine: int) -> None:
            settings = ledger.settings_of("gateway", str(machine)) if is_real else ledger.settings
            async with Store(settings) as store:
                for turn, uses in enumerate(piles[machine]):
                    await asyncio.sleep(
                        began_s + (turn + machine / 2) * _BATCH_S - time.monotonic()
                    )
                    await _charge(store, uses, times_s)

        times_s: list[float] = []
        began_s, before_s = time.monotonic(), _used_s(ledger)
        await asyncio.gather(gateway(0), gateway(1))
        took_s, used_s, count = (
            time.monotonic() - began_s,
            _used_s(ledger) - before_s,
            2 * size * batches,
        )
        _say(
            f"{count} charges in {took_s:.0f} s: {count / took_s:.0f} a second; {_spread(times_s)}"
        )
        _say(
            f"{used_s / took_s:.2f} cores, or {1000 * used_s / count:.2f} ms a charge, in all seven"
        )


async def large(folder: Path, mebibytes: str = "2048") -> None:
    stored = bytes(ATTEMPT_ID_BYTES) + encode(issued().record(charged_at_s=int(time.time())))
    count = (int(mebibytes) << 20) // (len(stored) + 90)
    step = 2**256 // count
    rows = ((f"{records.TOKENS}1/{at * step:064x}", 1, stored) for at in range(count))

    async def until_all(has_done) -> None:
        async with ledger.line() as line:
            while not all(it and has_done(it) for it in await ledger.standings(line, *EVERYONE)):  # noqa: ASYNC110
                await asyncio.sleep(0.2)

    @contextlib.contextmanager
    def timed(what: str):
        began_s = time.monotonic()
        yield
        _say(f"{what}: {time.monotonic() - began_s:.1f} s")

    def serves(standing):
        return standing.state.name == "SERVING"

    def link(source: Path, copy: Path) -> Path:
        """All seven are on one disk here."""
        copy.hardlink_to(source)
        return copy

    with timed(f"founding seven seats with {count} records"), mock.patch("shutil.copyfile", link):
        ledger = LocalLedger(folder, rows=rows, quota_bytes=8 << 30, **_USUAL)
    with ledger:
        _say(f"the checkpoint has {ledger.succession.first.size_bytes >> 20} MiB")
        with timed("their first start, which loads it"):
            ledger.start(*EVERYONE)
            await until_all(serves)
        async with _charging(ledger) as times_s:
            await asyncio.sleep(5)
        _say(f"then {_spread(times_s)}")
        with timed("all killed, and started again"):
            ledger.kill(*EVERYONE)
            ledger.start(*EVERYONE)
            await until_all(serves)
        async with _charging(ledger) as times_s:
            with timed("a wiped seat refilled"):
                ledger.kill(0)
                await asyncio.to_thread(shutil.rmtree, ledger.folder(0) / "disk")
                ledger.start(0)
                await until_all(serves)
        _say(f"meanwhile {_spread(times_s)}")


def _main(name: str, *arguments: str) -> None:
    with tempfile.TemporaryDirectory(prefix="seats-") as folder:
        bench = {each.__name__: each for each in (idle, delays, rate, large)}[name]
        asyncio.run(bench(Path(folder), *arguments))


if __name__ == "__main__":
    _main(*sys.argv[1:])
