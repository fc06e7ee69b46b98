"""Four real registries on a real ledger, with thousands of stand-in volunteers."""

import asyncio
import contextlib
import gzip
import multiprocessing
import os
import random
import resource
import signal
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any

import msgspec
import psutil
import uvloop

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.ledger.credentials import Authority, holder_in
from blindpair.ledger.founding import found_seats
from blindpair.ledger.seat import node as ledger
from blindpair.ledger.seat.founding import seat_key
from blindpair.ledger.store import StoreSettings
from blindpair.ledger.succession import Succession
from blindpair.model import catalogue
from blindpair.net.bursts import collect_seldom
from blindpair.net.folder import Folder
from blindpair.net.member import MemberSettings, background, belong, make_member
from blindpair.protocol.assignment import FEWEST_JUDGES
from blindpair.protocol.config import (
    FEWEST_SEATS,
    Config,
    Group,
    Registry,
    Replica,
    Role,
    Rules,
    with_model,
)
from blindpair.protocol.enrolment import Credential, invite
from blindpair.protocol.roster import Publication, Roster
from blindpair.registry import node as registry
from blindpair_lab.bench.standins import Crowd, farewell
from blindpair_lab.local.plan import LENDING_GROUPS, volunteer_operator
from blindpair_lab.local.ports import LOOPBACK, Ports
from blindpair_lab.local.processes import die_with

CROWDS = 15  # processes of stand-ins. One of 2,000 has no time left for their heartbeats.
STEADY_S = 20
PEAK_S = 5
GOAL_S = 90
PATIENCE_S = 300
MEAN_STAY_S = 3600 / 0.3  # 30% leave in an hour, each for a new one
_JUDGING = [f"court{at}" for at in range(FEWEST_JUDGES)]  # With no committee, draws come early.
_KEEPERS = [f"keeper{at}" for at in range(FEWEST_SEATS)]  # of a seat; four run a registry too
_STARTS_PER_S = 1000  # in all, which is more than a door admits

Report = dict[str, float]


async def measure(folder: Path, machines: int, operators: int, *, is_brief: bool = False) -> Report:
    with contextlib.ExitStack() as stack:
        bench = Bench(folder, stack, epoch_s=2.25 * STEADY_S)
        async with belong(bench.watcher):
            await bench.gather(machines, operators)
            async with background(bench.watch_rosters()):
                await bench.restart_all()
                await bench.hold_steady()
                await bench.drop_links()
                if not is_brief:
                    async with background(bench.watch_peak("epoch_peak_core_share")):
                        await bench.pass_epoch()
                    await bench.restart_one()
            await bench.lose_crowd()
            bench.weigh_volunteer()
    return bench.report


class Bench:
    def __init__(self, folder: Path, stack: contextlib.ExitStack, epoch_s: float) -> None:
        self.report: Report = {}
        self._folder, self._stack = folder, stack
        self._ports = stack.enter_context(contextlib.closing(Ports()))
        self._groups = {name: Signer.generate() for name in (*LENDING_GROUPS, *_JUDGING, *_KEEPERS)}
        self.config = self._write_config(epoch_s)
        self._start_ledger()
        self._settings = [self._equip_registry(at) for at in range(len(self.config.registries))]
        self.registries = [self._start(registry.run, each) for each in self._settings]
        self._crowds: list[psutil.Process] = []
        (folder / "credential").write_bytes(encode(self.invite(LENDING_GROUPS[0], 1)))
        paths = {name: str(folder / name) for name in ("dir", "config", "credential")}
        self.watcher = make_member(MemberSettings(**paths), Role.GATEWAY)
        self._directory = self.watcher.follower.directory
        self._volunteer = self._start_volunteer()

    async def seat_judges(self) -> None:
        self._start(court, self.config, [self.invite(group, 1) for group in _JUDGING])
        await self._time(lambda: self._directory.rosters and self._directory.newest.judges_by_group)

    async def gather(self, machines: int, operators: int) -> None:
        invited = [self.invite(volunteer_operator(index), machines) for index in range(operators)]
        credentials = [invited[index % operators] for index in range(machines - 1)]
        await self.seat_judges()
        for number in range(CROWDS):
            self._crowds.append(self._start(crowd, self.config, credentials[number::CROWDS]))
        asyncio.get_running_loop().call_later(
            GOAL_S, lambda: self._note(listed_at_90_s=self._serving())
        )
        await self._time(lambda: self._serving() >= 0.99 * machines, "all_listed_s")
        download = encode(self._directory.newest.signed)
        self._note(roster_kb=len(download) / 1e3, roster_gzip_kb=len(gzip.compress(download)) / 1e3)

    async def restart_all(self) -> None:
        """They stay down until an epoch is due, so that the time is all theirs."""
        await asyncio.sleep(STEADY_S)  # until everyone has the listing
        for each in self.registries:
            each.kill()
        await asyncio.sleep(self._due_s(self._directory.newest) - time.time())
        self.registries = [self._start(registry.run, each) for each in self._settings]
        await self._next_epoch("epoch_after_restart_s")
        self._note(listed_after_restart=self._serving())

    async def hold_steady(self) -> None:
        await asyncio.sleep(PEAK_S)  # until everyone has the listing
        self._note(steady_core_share=await self._busiest_share(asyncio.sleep(2 * PEAK_S)))
        self._note(memory_mb=max(each.memory_info().rss for each in self.registries) / 1e6)

    async def drop_links(self) -> None:
        """A fifth lose theirs together, and call again. `watch_rosters` sees what that costs."""
        for each in self._crowds[-CROWDS // 5 :]:
            each.send_signal(signal.SIGUSR1)
        await asyncio.sleep(3 * PEAK_S)

    async def pass_epoch(self) -> None:
        """From one listing to the next: the downloads, the heartbeats and a draw."""
        await self._next_epoch()
        self._note(whole_epoch_core_share=await self._busiest_share(self._next_epoch()))
        *_, last, _ = self._directory.rosters.values()
        self._note(epoch_late_s=time.time() - self._due_s(last), listed_after_epoch=self._serving())

    async def watch_rosters(self) -> None:
        """Counts those that were removed, or left out of a listing, though they ran."""
        last, lost = self._directory.newest, set[bytes]()
        try:
            while True:
                await self.watcher.follower.changed()
                if (newest := self._directory.newest) is not last:
                    lost |= {it.key for it in last.listing.machines if not newest.machine(it.key)}
                lost |= (last := newest).removals.keys()
        finally:
            log = (self._folder / "log").read_text()
            self._note(living_removed=sum(farewell(key) not in log for key in lost))

    async def watch_peak(self, name: str) -> None:
        while True:
            share = await self._busiest_share(asyncio.sleep(PEAK_S))
            self.report[name] = round(max(share, self.report.get(name, 0)), 2)

    async def restart_one(self) -> None:
        self.registries[0].kill()
        self.registries[0] = self._start(registry.run, self._settings[0])
        await asyncio.sleep(2 * STEADY_S)

    async def lose_crowd(self) -> None:
        """Just after a draw, since no removal is signed during one."""
        if time.time() > self._due_s(self._directory.newest) - 2 * PEAK_S:
            await self._next_epoch()
            await asyncio.sleep(PEAK_S)
        survivors = self._serving() * 0.81
        for each in self._crowds[: CROWDS // 5]:
            each.kill()
        await self._time(lambda: self._serving() <= survivors, "fifth_removed_s")

    def weigh_volunteer(self) -> None:
        """It has had no work, and has read every roster since the start."""
        self._note(idle_volunteer_mb=self._volunteer.memory_info().rss / 1e6)

    def _note(self, **figures: float) -> None:
        """As they come, too, since registries that collapse end the run."""
        self.report |= (rounded := {name: round(value, 2) for name, value in figures.items()})
        sys.stderr.write(f"{rounded}\n")

    def _due_s(self, roster: Roster) -> float:
        return roster.listing.expires_at_s - self.config.rules.roster_grace_s

    def _serving(self) -> int:
        return len(self._directory.newest.serving(Role.VOLUNTEER))

    async def _next_epoch(self, name: str = "") -> None:
        epoch = self._directory.newest.epoch
        await self._time(lambda: self._directory.newest.epoch > epoch, name)

    async def _time(self, holds: Callable[[], object], name: str = "") -> None:
        started_s = time.monotonic()
        async with asyncio.timeout(PATIENCE_S):
            await self.watcher.follower.until(holds)
        if name:
            self._note(**{name: time.monotonic() - started_s})

    async def _busiest_share(self, during: Awaitable[None]) -> float:
        started_s, before = time.monotonic(), self.core_s()
        await during
        spent_s = max(late - early for early, late in zip(before, self.core_s(), strict=True))
        return spent_s / (time.monotonic() - started_s)

    def core_s(self) -> list[float]:
        return [sum(each.cpu_times()[:2]) for each in self.registries]

    def invite(self, operator: str, machine_limit: int) -> Credential:
        return invite(self._groups[operator.partition("/")[0]], operator, machine_limit)

    def _write_config(self, epoch_s: float) -> Config:
        keys = [Folder(self._folder / f"registry-{index}").signer().public for index in range(4)]
        roles = (Role.GATEWAY,), (Role.JUDGE,)
        config = Config(
            "bench",
            tuple(Registry(key, self._address(), _KEEPERS[at]) for at, key in enumerate(keys)),
            tuple(
                Group(name, key.public, roles[name in _JUDGING])
                for name, key in self._groups.items()
            ),
            with_model(Rules("", bytes(32), epoch_s=epoch_s), catalogue.load("tiny")),
            tuple(Replica(it, self._address(), key=seat_key(self._folder / it)) for it in _KEEPERS),
        )
        (self._folder / "config").write_bytes(encode(config))
        (self._folder / "publication").write_bytes(encode(Publication()))
        return config

    def _start_ledger(self) -> None:
        folders = [self._folder / name for name in _KEEPERS]
        found_seats(self._folder / "founder", folders, self.config, self._groups)
        for folder, seat in zip(folders, self.config.replicas, strict=True):
            self._start(ledger.run, ledger.Settings(str(folder), seat.client))

    def _equip_registry(self, at: int) -> registry.Settings:
        """With a certificate of its own, since a seat gives each holder a share of its time."""
        entry, folder = self.config.registries[at], self._folder / f"registry-{at}"
        holder = holder_in(self.config, "registry", entry.operator, entry.key)
        office = self._folder / "founder"
        Authority(office).admit_client(folder, holder, self._groups[entry.operator])
        Succession.read(office).save(folder)
        return registry.Settings(
            dir=str(folder),
            config=str(self._folder / "config"),
            listen=entry.address,
            publication=str(self._folder / "publication"),
            store=StoreSettings(str(folder)),
        )

    def _start_volunteer(self) -> psutil.Process:
        """A real one, by its own command, so that it holds nothing of this benchmark's."""
        (self._folder / "invited").write_bytes(encode(self.invite(f"{LENDING_GROUPS[0]}/real", 1)))
        settings = {"dir": "real", "config": "config", "credential": "invited"}
        (file := self._folder / "real.toml").write_bytes(msgspec.toml.encode(settings))
        command = [sys.executable, "-m", "blindpair", "volunteer", str(file)]
        child = self._stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        self._stack.callback(child.kill)
        return psutil.Process(child.pid)

    def _start(self, job: Callable[..., Coroutine[Any, Any, None]], *args: Any) -> psutil.Process:
        return self._stack.enter_context(process(self._folder / "log", job, args))

    def _address(self) -> str:
        return f"{LOOPBACK}:{self._ports.reserve()}"


async def crowd(config: Config, credentials: list[Credential]) -> None:
    many = Crowd(config)
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, many.drop_links)
    collect_seldom()
    async with asyncio.TaskGroup() as tasks:
        for credential in credentials:
            tasks.create_task(_come_and_go(many, credential))
            await asyncio.sleep(CROWDS / _STARTS_PER_S)


async def court(config: Config, credentials: list[Credential]) -> None:
    judges = Crowd(config)
    await asyncio.gather(*(judges.stand_in(each, Role.JUDGE) for each in credentials))


async def _come_and_go(many: Crowd, credential: Credential) -> None:
    while True:
        async with background(many.stand_in(credential)):
            await asyncio.sleep(random.expovariate(1 / MEAN_STAY_S))


@contextlib.contextmanager
def process(*arguments: Any) -> Iterator[psutil.Process]:
    child = multiprocessing.get_context("spawn").Process(target=_live, args=arguments)
    child.start()
    try:
        yield psutil.Process(child.pid)
    finally:
        child.kill()
        child.join()


def _live(log: Path, job: Callable[..., Coroutine[Any, Any, None]], arguments: Any) -> None:
    die_with(os.getppid())
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent ends us
    os.dup2(os.open(log, os.O_WRONLY | os.O_APPEND | os.O_CREAT), 2)
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    uvloop.run(job(*arguments))
