"""Runs a volunteer's node within its owner's limits, which may change meanwhile.

A *shift* is one node's life. It ends with the hours, at the data cap, or when a setting changes,
and the node first finishes its work. What it is doing goes to the screen in everyday words, and to
a file that `blindpair status` reads.
"""

import asyncio
import contextlib
import gc
import io
import math
import os
import time
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace
from rich.console import Console
from rich.live import Live

from blindpair.base.errors import BadInput, ModelFault, NotUpgraded, Unavailable
from blindpair.net.links import traffic
from blindpair.net.member import Member, State, background, read_config
from blindpair.ops import forecasts, roles
from blindpair.ops.quota import QUOTA_FILE, Quota, Usage, read_usage, save_usage
from blindpair.ops.sites import CONFIG_FILE, SETTINGS_FILE, write_settings
from blindpair.ops.volunteering import SAVE_EVERY_S, describe, give_way, read_limits
from blindpair.protocol.routes import Reach
from blindpair.volunteer.node import Node, Settings

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

_LOG_FILE = "node.log"
_LOOK_EVERY_S = 0.5
_PATIENCE_S = 10.0  # twice as long as a registry's probe may take
_ASK_AGAIN_S = 2.0
_SYNC_EVERY_S = 60.0
_SAVE_STEP_BYTES = 50_000  # so that an idle machine does not write twice a second
_DRAIN_S = 95.0
_DRAIN, _HALT = 1, 2  # how often a node is cancelled for each

_TROUBLES = {
    State.EVICTED: "Evicted: two judges found that a machine of yours signed wrong work, which "
    "faulty memory can also cause. Your group can ask for the evidence, and for reinstatement.",
    State.SUSPENDED: "Resting for about an hour, after a dispute that nobody could decide, or "
    "with the rest of your group after several. It does not mean that you are thought to cheat.",
    State.GONE: "The federation lost touch with this machine, and will take it back shortly. "
    "That follows a sleep or a new address. Otherwise check the connection, or lend less.",
}
_DUTIES = {
    None: "The federation is checking how others can reach this machine.",
    Reach.OPEN: "Others can call it, so this machine will host and deal.",
    Reach.PUNCHABLE: "Others can reach it through your router, so this machine will host and deal.",
    Reach.CLOSED: "Your router lets no call in, so this machine will make all the calls itself. "
    "It will deal, and host beside machines that take calls. --open-router may let it do more.",
}


class _Screen(io.FileIO):
    def write(self, data: "ReadableBuffer") -> int:
        """Its terminal or its reader may have gone, and we have yet to finish the work."""
        with contextlib.suppress(OSError):
            if (written := super().write(data)) is not None:
                return written
        return memoryview(data).nbytes


def lend(folder: Path) -> None:
    """Until Ctrl-C. The node's log goes to its folder, to leave the screen for people."""
    os.chdir(folder)
    roles.claim(Path())
    screen = io.TextIOWrapper(io.BufferedWriter(_Screen(1, "w", closefd=False)), errors="replace")
    console = Console(file=screen, highlight=False, markup=False, soft_wrap=True)
    with (
        Path(_LOG_FILE).open("w", buffering=1) as log,
        contextlib.redirect_stderr(log),
        Live(console=console, auto_refresh=False, transient=True, redirect_stderr=False) as live,
    ):
        roles.run_until_signalled("volunteer", _Lender(live).run())


class _Lender:
    def __init__(self, live: Live) -> None:
        self._live, self._say = live, live.console.print
        self._files = _limits_files()
        self._settings, self._quota = read_limits(Path())
        self._usage = replace(read_usage(Path()), headline="")
        self._counted_bytes, self._save_by_s = 0, 0.0
        self._stops = 0  # how often we were told to
        self._earlier_cap_bytes, self._earlier_until_s = 0.0, 0.0

    async def run(self) -> None:
        try:
            if not self._usage.month:  # It has never joined.
                await self._tell_costs()
            self._say(_introduction(Node(self._settings).member, self._settings, self._quota))
            async with background(self._keep_synced()):
                while not self._stops:
                    if reason := self._pause():
                        self._show(replace(self._usage, headline=reason, is_well=True))
                        await asyncio.sleep(_LOOK_EVERY_S)
                    else:
                        await self._work(Node(self._settings))
                        gc.collect()  # or the next shift would freeze this one's seeds
        finally:
            self._count_bytes(at_least=0)
            save_usage(Path(), self._usage, is_synced=True)
            self._say(f"Stopped. {self._usage}")

    async def _tell_costs(self) -> None:
        """It joins only once it can say what that will cost."""
        while True:
            try:
                costs = await forecasts.costs_in(read_config(CONFIG_FILE), Path())
                break
            except (Unavailable, NotUpgraded, ModelFault) as error:
                said = f"{str(error)[:1].upper()}{str(error)[1:]}. Still trying."
                self._show(replace(self._usage, headline=said, is_well=False))
                await asyncio.sleep(_ASK_AGAIN_S)
        self._follow_limits()
        self._quota = self._quota.fitted_to(costs)
        write_settings(Path(QUOTA_FILE), self._quota)
        self._say(forecasts.for_volunteer(costs, self._quota))

    async def _work(self, node: Node) -> None:
        """One shift. A Ctrl-C that comes while it is ending anyway does not cut it short."""
        settings, earlier = self._settings, self._usage
        shift, cancelled = asyncio.create_task(node.run()), 0
        while not shift.done():
            node.member.follower.lent_gb = self._quota.told_gb
            try:
                await asyncio.wait([shift], timeout=_LOOK_EVERY_S)
            except asyncio.CancelledError:
                self._stops += 1
            if "same address" in node.member.follower.objection and self._settings == settings:
                give_way(Path())
            is_over = bool(self._pause()) or self._settings != settings
            is_spent = self._usage.month_bytes >= self._cap_of_work_in_hand()
            if cancelled < max(self._stops, _DRAIN * is_over, _HALT * is_spent):
                cancelled += shift.cancel()
            headline, is_well = _headline(node, time.monotonic() - node.ready_at_s)
            usage = replace(self._usage, headline=headline, is_well=is_well)
            self._show(
                _with_work(usage, earlier, node), f"Working on {node.core.open_requests} now. "
            )
        if not shift.cancelled():
            shift.result()

    def _cap_of_work_in_hand(self) -> float:
        """It may finish within the cap under which it was taken."""
        earlier = self._earlier_cap_bytes if time.monotonic() < self._earlier_until_s else 0
        return max(earlier, self._quota.cap_bytes)

    def _pause(self) -> str:
        self._follow_limits()
        time.tzset()  # The machine may have travelled, and the C library would not notice.
        self._usage = self._usage.in_month(time.strftime("%Y-%m"))
        self._count_bytes(at_least=_SAVE_STEP_BYTES)
        in_hand_bytes = _DRAIN_S * (self._settings.upload_mbit_s + self._settings.download_mbit_s)
        return self._quota.pause(self._usage, time.localtime(), in_hand_bytes * 1e6 / 8)

    def _follow_limits(self) -> None:
        """Those that cannot be read stay as they were."""
        if (files := _limits_files()) == self._files:
            return
        self._files = files
        try:
            limits = read_limits(Path())
        except (BadInput, OSError) as damage:
            self._say(f"Your limits stay as they were, since {damage}.")
            return
        if limits != (self._settings, self._quota):
            self._earlier_cap_bytes = self._cap_of_work_in_hand()
            self._earlier_until_s = time.monotonic() + _DRAIN_S
            self._settings, self._quota = limits
            self._say(describe(*limits))

    def _count_bytes(self, at_least: int) -> None:
        if (moved := traffic.total_bytes - self._counted_bytes) >= at_least:
            self._counted_bytes += moved
            self._show(replace(self._usage, month_bytes=self._usage.month_bytes + moved))

    def _show(self, usage: Usage, activity: str = "") -> None:
        if usage.headline != self._usage.headline:
            self._say(usage.headline)
        if usage != self._usage or time.monotonic() > self._save_by_s:
            self._save_by_s = time.monotonic() + SAVE_EVERY_S
            save_usage(Path(), usage)
        self._usage = usage
        self._live.update(f"{activity}{usage}", refresh=True)

    async def _keep_synced(self) -> None:
        """On a thread, since a slow disk would stall the hosting."""
        while True:
            await asyncio.to_thread(save_usage, Path(), self._usage, is_synced=True)
            await asyncio.sleep(_SYNC_EVERY_S)


def _limits_files() -> list[tuple[int, int]]:
    found = []
    for name in (SETTINGS_FILE, QUOTA_FILE):
        with contextlib.suppress(OSError):
            found.append(((status := Path(name).stat()).st_ino, status.st_mtime_ns))
    return found


def _with_work(usage: Usage, earlier: Usage, node: Node) -> Usage:
    finished = node.core.finished
    hosted = sum(count for seat, count in finished.items() if seat.is_host)
    return replace(
        usage,
        hosted=earlier.hosted + hosted,
        dealt=earlier.dealt + finished.total() - hosted,
        earned=earlier.earned + node.core.earned(),
    )


def _introduction(member: Member, settings: Settings, quota: Quota) -> str:
    machine, capacity = member.enrolment.machine, settings.capacity()
    return (
        f"Joining {member.config.name!r} as {machine.operator}, "
        f"with machine {machine.key.hex()[:8]}.\n"
        "It will work on scrambled numbers. It never sees a question, an answer or who asked.\n"
        f"{describe(settings, quota)}\n"
        f"That is room to host {capacity.hosting} at once, and to deal for {capacity.dealing}.\n"
        "Ctrl-C finishes the work in hand, then stops."
    )


def _headline(node: Node, running_s: float) -> tuple[str, bool]:
    """What the machine is doing, and whether that is as it should be."""
    member, follower = node.member, node.member.follower
    is_linked = follower.registries_linked >= member.config.majority
    if follower.draining:
        return "Finishing the work in hand, for up to 90 s. Ctrl-C stops it sooner.", True
    if trouble := roles.disk_trouble(Path(), must_write=False):  # A write could stall the hosting.
        return f"{trouble.capitalize()}.", False
    if reason := member.declined.get(member.config.version):
        return f"This machine cannot take work: {reason}.", False
    if follower.objection and not is_linked:
        return f"The federation refused this machine: {follower.objection}.", False
    if running_s < 0:
        return "Getting the model ready...", False
    if running_s < _PATIENCE_S and not (is_linked and node.whereabouts.reach):
        return "Checking whether others can reach this machine...", False
    if not is_linked:
        return "Cannot reach the federation's registries. Still trying.", False
    if member.state is State.SERVING:
        return f"Serving. {_duty(node)}", True
    waiting = f"Work starts within {math.ceil(member.config.rules.epoch_s / 60)} min. {_duty(node)}"
    return _TROUBLES.get(member.state, waiting), False


def _duty(node: Node) -> str:
    return _DUTIES[node.whereabouts.reach]
