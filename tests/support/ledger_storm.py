"""Overlapping random faults, with one bad disk at a time, under a check of every reply.

    python -m tests.support.ledger_storm SECONDS [SEED]

Each writer counts up in a key of its own, through one replica. So a read must give a number
between the last that was confirmed before it began and the last that was tried when it ended.
"""

import asyncio
import contextlib
import random
import re
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from blindpair.base.errors import Unavailable
from blindpair.ledger.founding import write_off
from blindpair.ledger.store import Entry, Store, StoreSettings, Transaction
from tests.ledger.test_comparison import OFTEN_SNAPSHOTS
from tests.support.ledger_faults import EVERYONE, Rig, rigged

_KEYS = [f"counter/{number}" for number in range(9)]
_VALUE = re.compile(rb"count=(\d{8})")


class Storm:
    def __init__(self, rig: Rig, chance: random.Random) -> None:
        self._rig, self._chance = rig, chance
        self._confirmed, self._tried = Counter[str](), Counter[str]()
        self.tally = Counter[str]()

    async def use(self, index: int) -> None:
        """Until cancelled. It follows the seat to a successor's address."""
        while True:
            settings = self._rig.ledger.settings
            one = StoreSettings((settings.replicas[index],), settings.credentials)
            async with Store(one) as store, asyncio.TaskGroup() as tasks:
                jobs = [tasks.create_task(self._count(store, key)) for key in _KEYS[index::3]]
                while self._rig.ledger.settings is settings:
                    with contextlib.suppress(Unavailable):
                        await self.check(store)
                    await asyncio.sleep(0.05)
                for job in jobs:
                    job.cancel()

    async def _count(self, store: Store, key: str) -> None:
        async def body(transaction: Transaction) -> None:
            least = self._confirmed[key]
            (value,) = await transaction.read(key)
            self._judge(key, value, least)
            self._tried[key] = self._confirmed[key] + 1
            transaction.write[key] = b"count=%08d" % self._tried[key]

        while True:
            with contextlib.suppress(Unavailable):
                await store.transact(body)
                self._confirmed[key] = max(self._confirmed[key], self._tried[key])
                self.tally["writes"] += 1
            await asyncio.sleep(0.1)

    async def check(self, store: Store) -> None:
        least = self._confirmed.copy()
        found: dict[str, Entry | None] = dict.fromkeys(_KEYS)
        if self._chance.random() < 0.5:
            found |= await store.list("counter/")
        else:
            found |= zip(_KEYS, await store.get_together(_KEYS), strict=True)
        for key, entry in found.items():
            self._judge(key, entry.value if entry else None, least[key])
        self.tally["reads"] += 1

    def _judge(self, key: str, value: bytes | None, least: int) -> None:
        match = _VALUE.fullmatch(b"count=00000000" if value is None else value)
        assert match, f"{key} is damaged: {value!r}"
        assert least <= int(match[1]) <= self._tried[key], f"{key} is {value!r}, after {least}"

    async def blow(self) -> None:
        """Faults that overlap, and then all is healed."""
        rig, ledger, chance = self._rig, self._rig.ledger, self._chance
        bad = chance.choice(EVERYONE)
        damage = chance.choice(("wipe", "rewind", "tear", "rot", "rot", "replace"))
        with contextlib.suppress(shutil.Error):  # Its etcd may be moving a file.
            rig.back_up(bad)
        faults = chance.sample(("kill", "kill", "kill all", "pause", "cut", "heal"), 5)
        for fault in (*faults, ""):
            ledger.send(signal.SIGCONT, *EVERYONE)
            victim = chance.choice(EVERYONE)
            if damage and (not fault or chance.random() < 0.3):
                self._say(damage, bad)
                self._spoil(damage, bad)
                damage = ""
            self._say(fault, victim)
            if fault.startswith("kill"):
                ledger.kill(*(victims := EVERYONE if fault == "kill all" else (victim,)))
                ledger.start(*victims)
            elif fault == "pause":
                ledger.send(signal.SIGSTOP, victim)
            else:
                await rig.cut(*([victim] if fault == "cut" else []))
            await asyncio.sleep(chance.uniform(0.2, 5))
        await self._recover(bad)
        ledger.kill(bad)  # Rot that nobody has read goes with its copy.
        ledger.start(bad)
        await self._recover(bad)

    async def _recover(self, bad: int) -> None:
        """If a replica asks for its operators, they do as the runbook says."""
        ledger = self._rig.ledger
        try:
            await ledger.serving(*EVERYONE)
        except TimeoutError:
            logs = (Path(each.folder, "log").read_text() for each in ledger.replicas)  # noqa: ASYNC240
            if not any("wait_for_operator" in log.rpartition("Serving")[2] for log in logs):
                raise
            self._say("write off", bad)
            ledger.kill(bad)
            for index in (others := set(EVERYONE) - {bad}):
                write_off(ledger.replicas[index], bad)
            await ledger.serving(*others)
            self._rig.wipe(bad)
            ledger.start(bad)
            await ledger.serving(*EVERYONE)

    def _spoil(self, damage: str, index: int) -> None:
        rig = self._rig
        if damage == "rot":
            path = rig.disk(index).data / "member/snap/db"
            with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
                for found in _VALUE.finditer(file.read()):
                    file.seek(found.start(1))
                    file.write(b"00000000")
            return
        rig.ledger.kill(index)
        with contextlib.suppress(ValueError):  # It may have no log to tear.
            acts = {"wipe": rig.wipe, "rewind": rig.rewind, "tear": rig.tear_log}
            acts.get(damage, rig.ledger.replace)(index)
        rig.ledger.start(index)

    def _say(self, fault: str, index: int) -> None:
        if fault:
            self.tally[fault] += 1
            sys.stdout.write(f"{time.strftime('%X')} {fault} {index}\n")
            sys.stdout.flush()


async def _main(seconds: str, seed: str = "0") -> None:
    folder = Path(tempfile.mkdtemp(prefix="storm-"))  # It stays if the trial raises.
    async with rigged(folder, OFTEN_SNAPSHOTS) as rig:
        storm, deadline = Storm(rig, random.Random(seed)), time.monotonic() + float(seconds)
        try:
            async with asyncio.TaskGroup() as tasks:
                users = [tasks.create_task(storm.use(index)) for index in EVERYONE]
                while time.monotonic() < deadline:
                    await storm.blow()
                for user in users:
                    user.cancel()
            async with Store(rig.ledger.settings) as store:
                await storm.check(store)
        finally:
            sys.stdout.write(f"{folder} {dict(storm.tally)}\n")
    shutil.rmtree(folder)


if __name__ == "__main__":
    asyncio.run(_main(*sys.argv[1:]))
