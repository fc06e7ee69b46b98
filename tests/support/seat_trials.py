"""The seats' long trials, on seven real processes under load. The suite has a few of each.

    python -m tests.support.seat_trials              # all of them
    python -m tests.support.seat_trials table        # every pair of disk faults, and three at once
    python -m tests.support.seat_trials storm 200    # so many rounds of random faults
    python -m tests.support.seat_trials faults       # kills, pauses and cuts, one after another
    python -m tests.support.seat_trials lies         # two seats that lie, in each way
    python -m tests.support.seat_trials changes      # six of the seats replaced, one by one
    python -m tests.support.seat_trials handovers    # the same beside liars, and in power cuts

The faults, the load and the seeds are those of `ledger_trials.py`, and it too needs root.
"""

import asyncio
import contextlib
import itertools
import os
import signal
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from blindpair.ledger.seat.disk import Part
from blindpair.ledger.store import Store
from blindpair_lab.bench.ledger_load import Load
from blindpair_lab.cheating.seats import LIES
from tests.support import ledger_trials, seat_changes
from tests.support.ledger import EVERYONE, HONEST, LYING, SEATS, patched
from tests.support.ledger_faults import FAULTS, Rig, endure, progress, seated, small_disks
from tests.support.ledger_storm import Storm
from tests.support.ledger_trials import Trial, run_trial, under_load
from tests.support.one_write import logged

LIARS = (0, 4)
HONEST_ONES = tuple(each for each in EVERYONE if each not in LIARS)
WITH_LIARS = patched(f"if given['index'] in {LIARS}: {LYING}")
_CORES_A_LEDGER = 2
_ONE_WAY_S = 0.015  # Without distance, one half hears of the other before a liar can split them.


def tell_lies(rig: Rig, lie: str, *liars: int) -> None:
    for index in LIARS:
        (rig.ledger.folder(index) / "lie").write_text(lie if index in (liars or LIARS) else "")


def assert_unharmed(rig: Rig, *indexes: int) -> None:
    """No message may count as damage, or stop a seat."""
    for said in map(rig.ledger.said, indexes):
        assert '"BadDisk"' not in said
        assert '"Forked"' not in said


async def lie_for(
    blocks: int, lie: str, rig: Rig, load: Load, liars: tuple[int, ...] = LIARS
) -> None:
    """They are counted from when each liar has told its first lie of that kind."""
    tell_lies(rig, lie, *liars)
    for index in liars:
        await logged(rig, index, f'"{lie} ')
    async with rig.ledger.line() as line:
        first = None
        while True:
            (standing,) = await rig.ledger.standings(line, HONEST_ONES[-1])
            if standing and standing.height >= (first := first or standing.height) + blocks:
                return
            await progress(load)


async def two_liars(lie: str, rig: Rig, load: Load, blocks: int = 3 * SEATS) -> str:
    """Then one of them lies on while a wiped seat refills, and last both do while another must."""
    ledger, before = rig.ledger, len(load.history.batches_s)

    async with Storm(rig, load, None).checking():  # type: ignore[arg-type]
        await lie_for(blocks, lie, rig, load)
        slowest_s = max(load.history.batches_s[before:])
        ledger.kill(wiped := HONEST_ONES[0])
        rig.wipe(wiped)
        await lie_for(blocks, lie, rig, load, LIARS[:1])
        ledger.start(wiped)
        tell_lies(rig, lie)
        await rig.whole(*HONEST_ONES)
    assert_unharmed(rig, *HONEST_ONES)
    tell_lies(rig, "")
    ledger.kill(*HONEST_ONES)
    assert rig.forks(*HONEST_ONES) == []
    ledger.start(*HONEST_ONES)
    await progress(load)
    return f"the slowest batch beside two liars took {slowest_s:.2f} s"


async def replace_seats(places: tuple[int, ...], rig: Rig, load: Load) -> str:
    """Every other one is dead first. The rest run on after they have been replaced."""
    ledger, before = rig.ledger, len(load.history.batches_s)
    with contextlib.ExitStack() as former:
        for turn, index in enumerate(places):
            if turn % 2:
                ledger.kill(index)
            else:
                process = former.enter_context(ledger._running.pop(index))
                former.callback(process.kill)
            await rig.replace_seat(index)
            await rig.whole()
            await progress(load)
    slowest_s = max(load.history.batches_s[before:])
    ledger.kill(*ledger.everyone)
    rig.wipe(places[0])
    ledger.start(*ledger.everyone[:-1])
    await progress(load)
    return f"the slowest batch took {slowest_s:.2f} s"


async def assert_stopped(rig: Rig, why: str, *indexes: int) -> None:
    for index in indexes:
        await logged(rig, index, why)
    async with Store(rig.ledger.settings) as store:
        found = await asyncio.gather(store.revision(), store.put("k", b""), return_exceptions=True)
    assert [str(each) for each in found] == ["the ledger has no majority"] * 2


async def three_bad_disks(rig: Rig, load: Load) -> str:
    """With a fourth seat away, it stops and says why. Once one has room again, it goes on."""
    ledger = rig.ledger
    ledger.kill(*EVERYONE)
    rig.wipe(0)
    rig.file(1, Part.JOURNAL).write_bytes(os.urandom(4096))
    rig.file(1, Part.JOURNAL).with_suffix(".db-wal").unlink(missing_ok=True)
    with rig.full(2):
        ledger.start(*EVERYONE[:-1])
        seats = '["refilling", "refilling", "full", ' + '"catching_up", ' * 3 + '"away"]'
        await assert_stopped(rig, seats, 3, 4, 5)
    await progress(load)
    ledger.start(EVERYONE[-1])
    await rig.whole()
    return "stopped, named all three, and went on when one had room"


async def three_full_disks(rig: Rig, load: Load) -> str:
    with rig.full(0, 1):
        with rig.full(2):
            await assert_stopped(rig, '["full", "full", "full", ' + '"no_quorum", ' * 3, 4)
        await progress(load)
    await rig.whole()
    return "stopped, named all three, and went on when one had room"


async def rot_everywhere(rig: Rig, load: Load) -> str:
    """Books and checkpoints are repaired apart from the journal, so it bears more than two."""
    await rig.whole()
    token = [*load.history.closed][-1].digest.hex().encode()
    await rig.whole()
    rig.ledger.kill(*EVERYONE)
    assert all(rig.misspell(index, token) for index in EVERYONE)
    assert all(rig.misspell(index, token, Part.CHECKPOINTS) for index in EVERYONE[:2])
    rig.ledger.start(*EVERYONE)
    await rig.whole()
    return "seven rotten books and two rotten checkpoints were repaired"


async def paused_pairs(rig: Rig, load: Load) -> str:
    """Two pause while the liars flood, and then two others while they equivocate."""
    for lie, pair in itertools.product(
        ("floods", "equivocates"), (HONEST_ONES[:2], HONEST_ONES[2:4])
    ):
        tell_lies(rig, lie)
        rig.ledger.send(signal.SIGSTOP, *pair)
        await asyncio.sleep(3)
        rig.ledger.send(signal.SIGCONT, *pair)
    await progress(load)
    assert_unharmed(rig, *HONEST_ONES)
    rig.ledger.kill(*HONEST_ONES)
    assert rig.forks(*HONEST_ONES) == []
    rig.ledger.start(*HONEST_ONES)
    return "no fork"


async def _play(folder: Path, trial: Trial, program: str = HONEST, one_way_s: float = 0.0) -> str:
    with small_disks(folder, SEATS):
        rigging = partial(seated, program=program, one_way_s=one_way_s)
        async with under_load(folder, 100, rigging) as (rig, load):
            said = await trial(rig, load)
    return f"{said}; all {load.history.writes} confirmed charges kept, none doubled"


async def _faults(folder: Path) -> object:
    findings = await endure(folder, FAULTS, rate=100, rigging=seated)
    assert findings.violations == []
    assert findings.respends_refused
    return findings


def _plays(kind: str, count: int, first_seed: int) -> dict[str, Any]:
    trials: dict[str, Any]
    if kind == "faults":
        return {"faults": _faults}
    if kind == "handovers":
        seeds = range(first_seed, first_seed + 3)
        cuts = {
            f"power cuts {it}": partial(seat_changes.power_cuts, it, count or 15) for it in seeds
        }
        return cuts | {"liars at each change": seat_changes.liars_at_each_change}
    if kind == "lies":
        trials = {lie: partial(two_liars, lie) for lie in LIES} | {"paused pairs": paused_pairs}
        lying = partial(_play, program=WITH_LIARS, one_way_s=_ONE_WAY_S)
        return {name: partial(lying, trial=trial) for name, trial in trials.items()}
    if kind == "changes":
        trials = {
            "six seats replaced": partial(replace_seats, EVERYONE[:-1])
        }  # The load is the last.
    else:
        trials = {**ledger_trials._trials(kind, count, first_seed)}
    if kind == "table":
        trials |= {"three bad disks": three_bad_disks, "three full disks": three_full_disks}
        trials |= {"rot everywhere": rot_everywhere}
    return {name: partial(_play, trial=trial) for name, trial in trials.items()}


def _main(
    kinds="faults,changes,handovers,lies,table,storm", count="0", first_seed="0", only=""
) -> int:
    passed: list[bool] = []
    plays: dict[str, Any] = {}
    for kind in kinds.split(","):
        plays |= _plays(kind, int(count), int(first_seed))
    plays = {name: play for name, play in plays.items() if only in name}
    with ProcessPoolExecutor(max(1, len(os.sched_getaffinity(0)) // _CORES_A_LEDGER)) as pool:
        passed += pool.map(run_trial, plays, plays.values())
    sys.stdout.write(f"{sum(passed)} of {len(passed)} passed\n")
    return not all(passed)


if __name__ == "__main__":
    sys.exit(_main(*sys.argv[1:]))
