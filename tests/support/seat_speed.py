"""How fast seven real seats are. Each figure is printed as it is measured.

python -m tests.support.seat_speed idle           # a start's processor time, and idle cores
python -m tests.support.seat_speed delays         # the slowest write beside two bad seats
python -m tests.support.seat_speed rate 1000 600  # so many charges a second, for so long
python -m tests.support.seat_speed large 2048     # a ledger of so many MiB, started and copied
python -m tests.support.seat_speed federation 2   # a real one, at so many questions a second
python -m tests.support.seat_speed strangers      # batches while strangers flood every seat's port
"""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import os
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

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BlindpairError
from blindpair.base.signing import Signer
from blindpair.ledger import records
from blindpair.ledger.backup import fetch_rows, tally
from blindpair.ledger.calls import ATTEMPT_ID_BYTES
from blindpair.ledger.charging import write_batch
from blindpair.ledger.records import TokenId
from blindpair.ledger.store import Store
from blindpair.net.links import Links
from blindpair.net.member import background
from blindpair.protocol.tickets import Use
from blindpair_lab.bench.books import Book
from blindpair_lab.cheating.seats import LIES
from blindpair_lab.commands.network import make_plan
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.network import launch
from blindpair_lab.local.processes import Process
from blindpair_lab.local.wire import Forward
from blindpair_lab.trial.asker import DRAW_AHEAD_S
from blindpair_lab.trial.run import run_trial
from blindpair_lab.workloads.workload import parse
from tests.support.charges import issued, publish_keys, token_key
from tests.support.ledger import EVERYONE, LocalLedger
from tests.support.ledger_faults import seated
from tests.support.ledger_trials import idle_cores
from tests.support.seat_trials import LIARS, WITH_LIARS, tell_lies
from tests.support.slow_disks import slow_disks, slow_syncs
from tests.support.trials import asks, fault
from tests.support.waiting import patiently

_USUAL: dict[str, Any] = {"checkpoint_bytes": 64 << 20}
_BATCH_S = 1.5
_MOST_LOADED_S = 300
_MOST_BACKED_UP_MIB = 512  # Seats would put a larger checkpoint off until the load had run out.


def _say(text: str) -> None:
    sys.stdout.write(text + "\n")
    sys.stdout.flush()


def _used_s(ledger: LocalLedger) -> float:
    return sum(sum(psutil.Process(ledger.pid(each)).cpu_times()[:2]) for each in ledger.everyone)


Times = list[tuple[float, float]]  # of each batch: until committees could start, and in all


def _spread(times_s: Times) -> str:
    def of(some_s) -> str:
        return f"median {statistics.median(some_s):.3f} s, slowest {max(some_s):.2f} s"

    starts_s, writes_s = zip(*times_s, strict=True)
    return f"{len(times_s)} batches; to the start {of(starts_s)}; to the receipt {of(writes_s)}"


async def _charge(store: Store, uses, times_s: Times) -> None:
    def note(_) -> None:
        read_at_s.append(time.monotonic())

    began_s, read_at_s = time.monotonic(), list[float]()
    with store.lane() as lane:
        found: Any = await patiently(lambda: write_batch(lane, uses, int(time.time()), note))
    assert all(found[token].entries == (use.entry,) for token, use in uses.items())
    times_s.append((read_at_s[0] - began_s, time.monotonic() - began_s))


async def _knock(addresses: list[tuple[str, bytes]]) -> None:
    """Shakes hands with each seat as often as it is let in, with no certificate."""

    async def again_and_again(address: str, key: bytes) -> None:
        while True:
            with contextlib.suppress(BlindpairError):
                (await links.dial(address, key)).close()
            await asyncio.sleep(0.05)

    links = Links(Signer.generate())
    await asyncio.gather(*(again_and_again(*each) for each in addresses * 8))


def _run_knocker(addresses: list[tuple[str, bytes]]) -> None:
    asyncio.run(_knock(addresses))


async def strangers(folder: Path) -> None:
    """At 50 ms between any two, while strangers keep every seat's door busy."""
    async with seated(folder, one_way_s=0.025, **_USUAL) as rig:
        ledger, spawn = rig.ledger, multiprocessing.get_context("spawn")
        doors = [
            (it.listen, seat.key)
            for it, seat in zip(ledger.replicas, ledger.config.replicas, strict=True)
        ]
        for crowd in (
            [],
            [spawn.Process(target=_run_knocker, args=[doors[at::2]]) for at in (0, 1)],
        ):
            for each in crowd:
                each.start()
            await asyncio.sleep(5)
            before_s = _used_s(ledger)
            async with _charging(ledger) as times_s:
                await asyncio.sleep(15)
            cores = (_used_s(ledger) - before_s) / 15 / len(doors)
            _say(f"{len(crowd)} crowds: {cores:.2f} cores a seat; {_spread(times_s)}")
            for each in crowd:
                each.kill()


def _pile(size: int) -> bytes:
    return encode([(it.id, it.use()) for it in (issued() for _ in range(size))])


async def _piles(per_s: int, seconds: int) -> list[bytes]:
    """Real tokens, for two gateways. They are kept encoded, or the collector's walk through
    millions of objects would pass for the ledger's delay."""
    token_key(0)
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        return pool.map(_pile, [int(per_s * _BATCH_S / 2)] * (2 * int(seconds / _BATCH_S)))


async def _gateways(ledger: LocalLedger, piles: list[bytes], times_s: Times) -> None:
    """Two, with their own rights. Their batches leave together on every boundary, as real ones do,
    whether or not the last has been answered."""
    decode = Decoder[Any](list[tuple[TokenId, Use]])
    async with (
        Store(ledger.settings_of("gateway", "1")) as one,
        Store(ledger.settings_of("gateway", "2")) as other,
        asyncio.TaskGroup() as batches,
    ):
        for store in (one, other):
            await patiently(store.revision)
        began_s = time.monotonic()
        for turn in range(len(piles) // 2):
            due = [(store, dict(decode(piles.pop()))) for store in (one, other)]
            await asyncio.sleep(began_s + turn * _BATCH_S - time.monotonic())
            for store, uses in due:
                batches.create_task(_charge(store, uses, times_s))
            await asyncio.sleep(_BATCH_S * 0.9)


@contextlib.asynccontextmanager
async def _charging(ledger: LocalLedger):
    """Batches of ten, one after another. Each is a read and then a write."""

    async def charge() -> None:
        while True:
            books = [Book.made_up() for _ in range(10)]
            await _charge(store, {each.id: each.use() for each in books}, times_s)
            await asyncio.sleep(0.05)

    times_s = Times()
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
        for harm in ("none", "killed", "paused", "cut off", "syncing for 3 s", *LIES):
            await ledger.serving(*EVERYONE)
            with contextlib.ExitStack() as undo:
                async with _charging(ledger) as times_s:
                    await asyncio.sleep(0.5)
                    if harm == "killed":
                        ledger.kill(*pair)
                        undo.callback(ledger.start, *pair)
                    elif harm == "paused":
                        ledger.send(signal.SIGSTOP, *pair)
                        undo.callback(ledger.send, signal.SIGCONT, *pair)
                    elif harm == "cut off":
                        await rig.cut(*pair)
                    elif harm in LIES:
                        tell_lies(rig, harm, *LIARS)
                        undo.callback(tell_lies, rig, "")
                    elif harm != "none":
                        await asyncio.to_thread(undo.enter_context, slow_disks(ledger, 3, *pair))
                    await asyncio.sleep(float(seconds))
            await rig.cut()
            _say(f"two seats, {harm}: {_spread(times_s)}")


async def rate(folder: Path, per_s: str = "1000", seconds: str = "60", ms: str = "50") -> None:
    """With round trips of `ms` between any two, through one forwarder."""
    piles, times_s = await _piles(int(per_s), int(seconds)), Times()
    count = len(piles) * int(int(per_s) * _BATCH_S / 2)
    async with seated(folder, one_way_s=int(ms) / 2000, is_for_tests=False, **_USUAL) as rig:
        await publish_keys(ledger := rig.ledger)
        began_s, before_s = time.monotonic(), _used_s(ledger)
        await _gateways(ledger, piles, times_s)
        took_s, used_s = time.monotonic() - began_s, _used_s(ledger) - before_s
        async with Store(ledger.settings) as store:
            assert (await tally(store)).charged == count
        checkpoints = ledger.said(0).count("CheckpointCertified")
    _say(f"{count} charges in {took_s:.0f} s, and {checkpoints} checkpoints; {_spread(times_s)}")
    _say(f"{used_s / took_s:.2f} cores, or {1000 * used_s / count:.2f} ms a charge, in all seven")


async def large(folder: Path, mebibytes: str = "2048", per_s: str = "1000") -> None:
    piles = await _piles(int(per_s), _MOST_LOADED_S)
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
        await publish_keys(ledger)
        async with background(_gateways(ledger, piles, times_s := Times())):

            def tell(when: str) -> None:
                assert piles, "the load has run out"
                _say(f"{when}: {_spread(times_s)}")
                times_s.clear()

            await asyncio.sleep(15)
            tell(f"at {per_s} charges a second")
            with timed("a wiped seat refilled"):
                ledger.kill(0)
                await asyncio.to_thread(shutil.rmtree, ledger.folder(0) / "disk")
                ledger.start(0)
                await until_all(serves)
            tell("meanwhile")
            with timed("all killed, and started again"):
                ledger.kill(*EVERYONE)
                ledger.start(*EVERYONE)
                await until_all(serves)
            await asyncio.sleep(10)
            tell("through that restart")
            if int(mebibytes) <= _MOST_BACKED_UP_MIB:
                async with Store(ledger.settings_of("office")) as office:
                    with timed("a checkpoint written, signed and fetched for a backup"):
                        await fetch_rows(office, folder / "backup")
                tell("meanwhile")


def _seats_in(folder: Path) -> list[Process]:
    return [it.process for it in Layout(folder).census().nodes if it.role == "ledger"]


async def federation(folder: Path, per_s: str = "2", volunteers: str = "16") -> None:
    """Every link to a seat has round trips of 50 ms. Two seats are paused, then two are down, and
    then two take 3 s to sync, each for 25 s. Unlike a trial's checker, it excuses no wait."""
    is_playing = asyncio.Event()

    def forward(node, public, private, one_way_s, name):
        return Forward(node, public, private, 0.025 if "ledger" in node else one_way_s, name)

    def hear(news: str) -> None:
        if news.startswith("Playing"):
            is_playing.set()

    async def slow_two() -> None:
        await is_playing.wait()
        await asyncio.sleep(DRAW_AHEAD_S + 85)
        with slow_syncs(3, *(each.pid for each in _seats_in(folder / "trial")[2:4])):
            await asyncio.sleep(25)

    plan = make_plan(int(volunteers), 20)
    async with launch(folder / "idle", make_plan(4, 0)):
        await asyncio.sleep(15)
        used_s = [sum(each.core_s() for each in _seats_in(folder / "idle"))]
        for _ in range(3):
            await asyncio.sleep(10)
            used_s.append(sum(each.core_s() for each in _seats_in(folder / "idle")))
    _say(f"idle: {[round((b - a) / 10, 3) for a, b in itertools.pairwise(used_s)]} cores")
    lines = asks(int(115 * float(per_s)), 1 / float(per_s))
    lines += [
        fault(at, do, "ledger", count=2, for_s=25) for at, do in ((15, "pause"), (50, "restart"))
    ]
    workload = parse(json.dumps(each) for each in sorted(lines, key=lambda line: line["at"]))
    with mock.patch("blindpair_lab.local.wiring.Forward", forward):
        async with background(slow_two()):
            report = await run_trial(workload, folder / "trial", plan, hear)
    _say(f"{report.finished} of {report.asks} answered; broken promises: {report.violations}")
    waits_s = report.ledger_wait_p50_s, report.ledger_wait_max_s
    _say(f"the longest wait for a boundary: {report.batch_wait_max_s} s")
    _say(f"the median and the longest wait for the ledger: {waits_s} s")


def _main(name: str, *arguments: str) -> None:
    with tempfile.TemporaryDirectory(prefix="seats-") as folder:
        bench = {
            each.__name__: each for each in (idle, delays, rate, large, federation, strangers)
        }[name]
        asyncio.run(bench(Path(folder), *arguments))


if __name__ == "__main__":
    _main(*sys.argv[1:])
