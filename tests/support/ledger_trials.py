"""Trials of a ledger under load. `seat_trials.py` runs them at length."""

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
from functools import partial
from pathlib import Path

from blindpair_lab.bench.ledger_load import Load, loaded
from tests.support.ledger import LocalLedger
from tests.support.ledger_faults import Rig, Rigging, progress, seated
from tests.support.ledger_storm import DAMAGES, Storm, spoil

_RATE, _PERIOD_S = 40, 0.3
_ROUNDS_PER_LEDGER = 10
_LATE_S = 3.0

Trial = Callable[[Rig, Load], Awaitable[object]]  # It returns what it has to say.


async def two_bad_disks(damages: Sequence[str], is_total: bool, rig: Rig, load: Load) -> str:
    """The leader's disk is one of them. Before a total stop the last writes are on just five
    disks, and the two that go bad are among those. One sound holder then comes back late, and the
    other two only once it has had its chance to serve with those that lack the writes."""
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
        holders = sorted(set(stopped) - {*bad, *others})
        ledger.start(*(each for each in stopped if each not in holders))
        if holders:
            await _return_late(holders, rig, load, must_serve=set(damages) == {"rewound"})
        await progress(load)
        served_s = time.monotonic() - began_s
        rig.restart(*(each for each in bad if bad[each] == "full"))
        await progress(load)  # while the disks are still full
    await rig.whole()
    return f"served after {served_s:.1f} s, whole after {time.monotonic() - began_s:.1f} s"


async def _return_late(holders: list[int], rig: Rig, load: Load, *, must_serve: bool) -> None:
    """Rewound disks look sound, so with two of those the first holder makes a quorum."""
    await asyncio.sleep(_LATE_S)
    rig.ledger.start(holders[0])
    await (progress(load) if must_serve else asyncio.sleep(_LATE_S))
    rig.ledger.start(*holders[1:])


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
        pids = map(ledger.pid, ledger.everyone)
        stats = (Path(f"/proc/{each}/stat").read_text().rpartition(")")[2] for each in pids)
        return sum(sum(map(int, each.split()[11:13])) for each in stats) / os.sysconf("SC_CLK_TCK")

    before_s = used_s()
    await asyncio.sleep(seconds)
    return round((used_s() - before_s) / seconds, 3)


@contextlib.asynccontextmanager
async def under_load(
    folder: Path, age: int = 0, rigging: Rigging = seated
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


def _trials(kind: str, count: int, first_seed: int) -> dict[str, Trial]:
    if kind == "table":
        cells = itertools.product(
            itertools.combinations_with_replacement(DAMAGES, 2), (False, True)
        )
        return {
            f"{' + '.join(pair)}, {'after a total stop' if is_total else 'while the others run'}":
            partial(two_bad_disks, pair, is_total)
            for pair, is_total in cells
        }  # fmt: skip
    if kind == "storm":
        seeds = range(first_seed, first_seed + (count or 200) // _ROUNDS_PER_LEDGER)
        return {f"storm {seed}": partial(storm, seed, _ROUNDS_PER_LEDGER) for seed in seeds}
    others: dict[str, Trial] = {"leader": partial(_leader, count or 20)}
    return {kind: others[kind]}
