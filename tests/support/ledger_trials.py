"""The ledger's long trials, on real processes under load. The suite has a few of each.

    python -m tests.support.ledger_trials              # all of them, in about half an hour
    python -m tests.support.ledger_trials table        # every pair of disk faults
    python -m tests.support.ledger_trials storm 200    # so many rounds of random faults
    python -m tests.support.ledger_trials leader 20    # how long the leader's death delays a batch
    python -m tests.support.ledger_trials idle         # the processor time of five idle replicas

It needs root, to give each replica a small file system that can be filled. It runs one ledger for
every two cores, prints a line for each trial, and keeps the logs of those that fail.
"""

import asyncio
import contextlib
import itertools
import os
import random
import shutil
import statistics
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from blindpair.base.errors import Unavailable
from blindpair.ledger.store import Store
from blindpair_lab.bench.ledger_load import Load, loaded
from blindpair_lab.local.processes import Process
from tests.support.ledger import PATIENCE_S, LocalLedger
from tests.support.ledger_faults import EVERYONE, Rig, Rigging, progress, rigged, small_disks
from tests.support.ledger_storm import DAMAGES, MORTAL, Storm, spoil

_RATE, _PERIOD_S = 40, 0.3
_OLD_ENOUGH = 10_100  # entries, after which etcd sends a joiner its database and not its log
_ROUNDS_PER_LEDGER = 10
_MORTALS = partial(rigged, program=MORTAL)

Trial = Callable[[Rig, Load], Awaitable[object]]  # It returns what it has to say.


async def two_bad_disks(damages: Sequence[str], is_total: bool, rig: Rig, load: Load) -> str:
    """The leader's disk is one of them. Before a total stop the last writes are on just three
    disks, and the two that go bad are among those."""
    ledger, leader = rig.ledger, await rig.ledger.leader()
    second, _, *others = random.sample(sorted(set(ledger.everyone) - {leader}), 4)
    bad = dict(zip(random.sample((leader, second), 2), damages, strict=True))
    for index in (each for each in bad if bad[each] == "rewound"):
        rig.back_up(index)
    await rig.cut(*(others if is_total else ()))
    await progress(load)
    stopped = [each for each in bad if bad[each] not in ("database bit", "full")]
    ledger.kill(*(stopped := list(ledger.everyone) if is_total else stopped))
    await rig.cut()
    began_s = time.monotonic()
    with contextlib.ExitStack() as filled:
        for index, damage in bad.items():
            spoil(rig, load, index, damage, filled)
        ledger.start(*stopped)
        await progress(load)
        served_s = time.monotonic() - began_s
        rig.restart(*(each for each in bad if bad[each] == "full"))
        await progress(load)  # while the disks are still full
    await rig.whole()
    return f"served after {served_s:.1f} s, whole after {time.monotonic() - began_s:.1f} s"


async def three_bad_disks(rig: Rig, load: Load) -> str:
    """It stops and says why. Once one of them has room again, it goes on."""
    ledger = rig.ledger
    ledger.kill(*EVERYONE)
    rig.wipe(0)
    rig.disk(1).database.unlink()
    with rig.full(2):
        ledger.start(*EVERYONE)
        async with asyncio.timeout(PATIENCE_S), Store(ledger.settings) as store:
            while "wait_for_operator" not in ledger.said(4):  # noqa: ASYNC110
                await asyncio.sleep(0.1)
            with contextlib.suppress(Unavailable):
                raise AssertionError(f"it serves, at revision {await store.revision()}")
    assert all(f'"{flaw}"' in ledger.said(4) for flaw in ("empty", "damaged_database", "full"))
    await progress(load)
    await rig.whole()
    return "stopped, named all three, and went on when one had room"


async def storm(
    seed: int, rounds: int, rig: Rig, load: Load, damages: tuple[str, ...] = DAMAGES
) -> object:
    weather = Storm(rig, load, random.Random(seed))
    async with weather.checking():
        for number in range(rounds):
            try:
                await weather.blow(damages)
            except BaseException as error:
                error.add_note(f"in round {number}: {', '.join(weather.story)}")
                raise
    return dict(weather.tally, rounds=rounds)


async def leaders_deaths(count: int, rig: Rig, load: Load) -> list[float]:
    """The longest batch after each."""
    delays_s = []
    for _ in range(count):
        leader, batches = await rig.ledger.leader(), len(load.history.batches_s)
        rig.ledger.kill(leader)
        await progress(load)
        await progress(load)
        delays_s.append(round(max(load.history.batches_s[batches:]), 2))
        rig.ledger.start(leader)
        await rig.ledger.serving(*rig.ledger.everyone)
    return delays_s


async def _leader(count: int, rig: Rig, load: Load) -> str:
    delays_s = sorted(await leaders_deaths(count, rig, load))
    return f"a median of {statistics.median(delays_s):.2f} s, among {delays_s}"


async def idle_cores(ledger: LocalLedger, seconds: float) -> float:
    def used_s() -> float:
        supervisors = [Process.of(ledger.pid(index)) for index in ledger.everyone]
        every = [*supervisors, *(child for each in supervisors for child in each.descendants())]
        stats = (Path(f"/proc/{each.pid}/stat").read_text().rpartition(")")[2] for each in every)
        return sum(sum(map(int, each.split()[11:13])) for each in stats) / os.sysconf("SC_CLK_TCK")

    before_s = used_s()
    await asyncio.sleep(seconds)
    return round((used_s() - before_s) / seconds, 3)


@contextlib.asynccontextmanager
async def under_load(
    folder: Path, age: int = 0, rigging: Rigging = _MORTALS
) -> AsyncIterator[tuple[Rig, Load]]:
    """At the end, the ledger must hold every write that it confirmed, and no other."""
    async with rigging(folder) as rig:
        await rig.commit_many(age, 0)
        async with loaded(rig.ledger.settings, _RATE, _PERIOD_S) as load:
            await progress(load)
            yield rig, load
            findings = await load.finish()
    assert findings.violations == [], findings
    assert findings.respends_refused


async def _play(folder: Path, trial: Trial | None) -> str:
    if trial is None:
        with LocalLedger(folder, seats=len(EVERYONE)) as ledger:
            ledger.start(*EVERYONE)
            await ledger.serving(*EVERYONE)
            return f"{[await idle_cores(ledger, 10) for _ in range(3)]} cores"
    with small_disks(folder):
        async with under_load(folder, _OLD_ENOUGH) as (rig, load):
            said = await trial(rig, load)
    return f"{said}; all {load.history.writes} confirmed charges kept, none doubled"


def run_trial(name: str, play: Callable[[Path], Coroutine[object, object, object]]) -> bool:
    folder = Path(tempfile.mkdtemp(prefix="ledger-"))
    try:
        outcome, has_passed = asyncio.run(play(folder)), True
        shutil.rmtree(folder)
    except Exception as error:
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        outcome, has_passed = f"FAILED {error!r} {getattr(error, '__notes__', '')} {folder}", False
    sys.stdout.write(f"{time.strftime('%X')} {name}: {outcome}\n")
    sys.stdout.flush()
    return has_passed


def _trials(kind: str, count: int, first_seed: int) -> dict[str, Trial | None]:
    if kind == "table":
        cells = itertools.product(
            itertools.combinations_with_replacement(DAMAGES, 2), (False, True)
        )
        return {"three bad disks": three_bad_disks} | {
            f"{' + '.join(pair)}, {'after a total stop' if is_total else 'while the others run'}":
            partial(two_bad_disks, pair, is_total)
            for pair, is_total in cells
        }  # fmt: skip
    if kind == "storm":
        seeds = range(first_seed, first_seed + (count or 200) // _ROUNDS_PER_LEDGER)
        return {f"storm {seed}": partial(storm, seed, _ROUNDS_PER_LEDGER) for seed in seeds}
    others: dict[str, Trial | None] = {"leader": partial(_leader, count or 20), "idle": None}
    return {kind: others[kind]}


def _main(kinds: str = "idle,leader,table,storm", count: str = "0", first_seed: str = "0") -> int:
    passed: list[bool] = []
    for kind in kinds.split(","):
        trials = _trials(kind, int(count), int(first_seed))
        with ProcessPoolExecutor((len(os.sched_getaffinity(0)) + 1) // 2) as pool:
            plays = (partial(_play, trial=each) for each in trials.values())
            passed += pool.map(run_trial, trials, plays)
    sys.stdout.write(f"{sum(passed)} of {len(passed)} passed\n")
    return not all(passed)


if __name__ == "__main__":
    sys.exit(_main(*sys.argv[1:]))
