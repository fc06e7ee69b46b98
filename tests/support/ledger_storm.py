"""Overlapping random faults, with up to two bad disks at a time, under a check of every reply.

Beside the load of charges, each writer counts up in a key of its own. So a
read must give a number between the last that was confirmed before it began and the last that was
tried when it ended.
"""

import asyncio
import contextlib
import random
import re
import signal
from collections import Counter
from collections.abc import AsyncIterator
from pathlib import Path

from blindpair.base.errors import Unavailable
from blindpair.ledger.store import Entry, Store, Transaction
from blindpair_lab.bench.ledger_load import Load
from tests.support.ledger_faults import Rig, progress

# A file of that name makes a seat die when it has fetched a block, or before it counts as whole.
COPIED, UNSEATED = "take_seat", "_promote"
DAMAGES = ("wiped", "rewound", "log bit", "database bit", "full")

_FAULTS = ("kill", "kill", "kill two", "kill all", "pause", "cut", "cut two", "heal", "join dies")
_VALUE = re.compile(rb"count=(\d{8})")


async def die_joining(rig: Rig, index: int, step: str, patience_s: float) -> bool:
    """Restarts it, and says whether it got to that step, which it cannot unless the others run."""
    mark = Path(rig.ledger.replicas[index].folder, step)
    rig.ledger.kill(*filter(rig.ledger.is_running, [index]))
    mark.touch()  # noqa: ASYNC240
    rig.ledger.start(index)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(patience_s):
            while rig.ledger.is_running(index):  # noqa: ASYNC110
                await asyncio.sleep(0.05)
    rig.ledger.kill(index)
    has_died = not mark.exists()  # noqa: ASYNC240
    mark.unlink(missing_ok=True)  # noqa: ASYNC240
    return has_died


def spoil(rig: Rig, load: Load, index: int, damage: str, filled: contextlib.ExitStack) -> None:
    """A disk that is to be rewound must have been backed up. The last two need no stop."""
    if damage == "database bit":  # in the key of the newest token that it has, to free that again
        tokens = reversed(load.history.closed)
        assert any(rig.misspell(index, token.digest.hex().encode()) for token in tokens)
    elif damage == "full":
        filled.enter_context(rig.full(index))
    else:
        {"wiped": rig.wipe, "rewound": rig.rewind, "log bit": rig.flip_log}[damage](index)


class Storm:
    def __init__(self, rig: Rig, load: Load, chance: random.Random) -> None:
        self._rig, self._load, self._chance = rig, load, chance
        self._everyone = rig.ledger.everyone
        self._keys = [f"counter/{seat}" for seat in self._everyone]
        self._confirmed, self._tried = Counter[str](), Counter[str]()
        self._down: set[int] = set()
        self.tally = Counter[str]()
        self.story: list[str] = []  # of the last round

    @contextlib.asynccontextmanager
    async def checking(self) -> AsyncIterator[None]:
        async with asyncio.TaskGroup() as tasks:
            users = [tasks.create_task(self._use(index)) for index in self._everyone]
            yield
            for user in users:
                user.cancel()

    async def _use(self, index: int) -> None:
        settings, key = self._rig.ledger.settings, self._keys[index]

        async def count(transaction: Transaction) -> None:
            least = self._confirmed[key]
            (value,) = await transaction.read(key)
            self._judge(key, value, least)
            self._tried[key] = self._confirmed[key] + 1
            transaction.write[key] = b"count=%08d" % self._tried[key]

        async with Store(settings) as store:
            while True:
                with contextlib.suppress(Unavailable):
                    await self._check(store)
                    await store.transact(count)
                    self._confirmed[key] = self._tried[key]
                    self.tally["counts confirmed"] += 1
                await asyncio.sleep(0.5)

    async def _check(self, store: Store) -> None:
        least = self._confirmed.copy()
        found: dict[str, Entry | None] = dict.fromkeys(self._keys)
        if random.random() < 0.5:
            found |= await store.list("counter/")
        else:
            found |= zip(self._keys, await store.get_together(self._keys), strict=True)
        for key, entry in found.items():
            self._judge(key, entry.value if entry else None, least[key])
        self.tally["reads checked"] += 1

    def _judge(self, key: str, value: bytes | None, least: int) -> None:
        match = _VALUE.fullmatch(b"count=00000000" if value is None else value)
        assert match, f"{key} is damaged: {value!r}"
        assert least <= int(match[1]) <= self._tried[key], f"{key} is {value!r}, after {least}"

    async def blow(self, damages: tuple[str, ...] = DAMAGES) -> None:
        """One round: faults that overlap, and then the ledger must become whole by itself."""
        rig, chance, self.story = self._rig, self._chance, []
        bad = {
            at: chance.choice(damages)
            for at in chance.sample(self._everyone, chance.choice((1, 2, 2)))
        }
        for index in (each for each, damage in bad.items() if damage == "rewound"):
            rig.back_up(index)
        await progress(self._load)
        acts: list[str | int] = [*chance.sample(_FAULTS, 4), *bad]
        chance.shuffle(acts)
        with contextlib.ExitStack() as filled:
            for act in acts:
                if isinstance(act, int):
                    self._spoil(act, bad[act], filled)
                else:
                    await self._strike(act)
                await asyncio.sleep(chance.uniform(0, 2.5))
            await self._strike("heal")
            await progress(self._load)
        await rig.whole()

    def _spoil(self, index: int, damage: str, filled: contextlib.ExitStack) -> None:
        self._note(damage, index)
        must_stop = damage not in ("database bit", "full") and index not in self._down
        if must_stop:
            self._rig.ledger.kill(index)
        try:
            spoil(self._rig, self._load, index, damage, filled)
        except (AssertionError, FileNotFoundError, ValueError):  # It has just begun to stand in.
            self.tally["nothing to damage"] += 1
        if must_stop:
            self._rig.ledger.start(index)

    async def _strike(self, fault: str) -> None:
        rig, ledger = self._rig, self._rig.ledger
        up = [each for each in self._everyone if each not in self._down]
        count = {"all": len(up), "two": 2, "heal": 0}.get(fault.split()[-1], 1)
        self._note(fault, *(victims := self._chance.sample(up, count)))
        if fault.startswith("kill"):
            rig.restart(*victims)
        elif fault == "pause":
            ledger.send(signal.SIGSTOP, *victims)
        elif fault == "join dies":
            step = self._chance.choice((COPIED, UNSEATED))
            self._down.update(victims)
            if await die_joining(rig, victims[0], step, patience_s=15):
                self._note("died with its copy" if step == COPIED else "died unseated", *victims)
        else:
            await rig.cut(*victims)
        if fault == "heal":
            ledger.send(signal.SIGCONT, *up)
            ledger.start(*self._down)
            self._down.clear()

    def _note(self, fault: str, *indexes: int) -> None:
        self.tally[fault] += 1
        self.story.append(" ".join((fault, *map(str, indexes))))
