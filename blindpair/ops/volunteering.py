"""A volunteer's one command: from an invitation to a node that works within its owner's limits.

The node is started and drained here, by the hours and the monthly data cap. What it is doing goes
to the screen in everyday words, and to a file that `blindpair status` reads.
"""

import asyncio
import contextlib
import gc
import math
import socket
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec.structs import replace
from rich.console import Console
from rich.live import Live

from blindpair.base.codec import Decoder, Message, encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.mpc.job import ENGINE_VERSION
from blindpair.net.folder import Folder, read_file, write_atomically, write_if_room
from blindpair.net.links import split_address, traffic
from blindpair.net.member import State, background, read_config
from blindpair.ops import roles, sites
from blindpair.ops.sites import CONFIG_FILE, CREDENTIAL_FILE, SETTINGS_FILE
from blindpair.protocol.amendments import lineage
from blindpair.protocol.assignment import open_count
from blindpair.protocol.config import (
    Config,
    Role,
    decode_config,
    require_engine,
    require_followable,
)
from blindpair.protocol.enrolment import Credential, decode_credential
from blindpair.protocol.roster import Roster
from blindpair.protocol.routes import Reach
from blindpair.volunteer.node import Node, Settings

QUOTA_FILE = "quota.toml"
_USAGE_FILE = "usage.json"
_LOG_FILE = "node.log"
_USUAL_PORT = 7440
_LOOK_EVERY_S = 0.5
_PATIENCE_S = 10.0  # twice as long as a registry's probe may take
_SAVE_EVERY_S = 5.0  # at least, which shows `status` that we run
_SAVE_STEP_BYTES = 50_000  # so that an idle machine does not write twice a second
# Measured, with the model `tiny`. Each byte of an answer leaves one volunteer and reaches another.
_IDLE_GB_A_MONTH = 28
_ANSWER_GB = 2 * 0.0224
_MONTH_S = 30 * 86400

_TROUBLES = {
    State.EVICTED: "Evicted: two judges found that a machine of yours signed wrong work, which "
    "faulty memory can also cause. Your group can ask for the evidence, and for reinstatement.",
    State.SUSPENDED: "Resting for about an hour, after a dispute that nobody could decide, or "
    "with the rest of your group after several. It does not mean that you are thought to cheat.",
    State.GONE: "The federation lost touch with this machine, and will take it back shortly. "
    "If it happens often, check the connection or lend less.",
}
_DUTIES = {
    None: "The federation is checking how others can reach this machine.",
    Reach.OPEN: "Others can call it, so this machine will host and deal.",
    Reach.PUNCHABLE: "Others can reach it through your router, so this machine will host and deal.",
    Reach.CLOSED: "Your router lets no call in, so this machine will make all the calls itself. "
    "It will deal, and host beside machines that take calls. --open-router may let it do more.",
}

Hours = Annotated[str, msgspec.Meta(pattern=r"\A([01]?[0-9]|2[0-3])-([01]?[0-9]|2[0-4])\Z")]


class InvitationFile(Message):
    config: Config
    credential: Credential


class Usage(msgspec.Struct, frozen=True):
    """By the machine's own count. The ledger's is the one that is paid."""

    headline: str = ""
    is_well: bool = False  # serving, or paused as its owner asked
    month: str = ""
    month_bytes: int = 0  # sent and received
    hosted: int = 0
    dealt: int = 0

    def __str__(self) -> str:
        data = f"Data this month: {self.month_bytes / 1e9:.2f} GB."
        return f"{data} Hosted {self.hosted}, dealt for {self.dealt}."


class Quota(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # It caps the data, which is reckoned at about 70 GB a month among 2,500 volunteers and 220 GB
    # among 100 (docs/guides/volunteering.md). It is off, since at the cap the machine stops until
    # next month. Set it on a metered line. No journal entry treats it.
    monthly_gb: Annotated[float, msgspec.Meta(ge=0)] = 0.0  # 0 for no cap
    # Fewer hours leave the machine and its line free at other times; the gain was not measured. No
    # reason is recorded for the default of all day. Set them if you need the machine. No journal
    # entry treats it; see docs/guides/volunteering.md.
    hours: Hours = "0-24"  # by the local clock; "22-7" runs through midnight

    def pause(self, usage: Usage, hour: int) -> str:
        """Why the machine may not work now, or nothing if it may."""
        if self.monthly_gb and usage.month_bytes >= self.monthly_gb * 1e9:
            return f"Paused until next month: this month's {self.monthly_gb:g} GB are used."
        start, end = map(int, self.hours.split("-"))
        if (hour - start) % 24 >= ((end - start) % 24 or 24):
            return f"Paused until {start}:00, since you lend it from {start}:00 to {end}:00."
        return ""


_decode_invitation: Decoder[InvitationFile] = Decoder(InvitationFile, BadInput)


def read_invitation(path: Path) -> InvitationFile:
    return sites.read_message(path, _decode_invitation, "an invitation")


def read_usage(folder: Path) -> Usage:
    with contextlib.suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode((folder / _USAGE_FILE).read_bytes(), type=Usage)
    return Usage()


def is_frozen(folder: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return time.time() - (folder / _USAGE_FILE).stat().st_mtime > 4 * _SAVE_EVERY_S
    return False


def set_up(
    folder: Path, invitation: Path | None, address: str, port: int, limits: Mapping[str, object]
) -> None:
    """`limits` are fields of `Settings` and `Quota`. What is not given stays as it was."""
    if invitation:
        given = read_invitation(invitation)
        _require_same_name(folder, given.credential)
        if given.config.rules.engine_version > ENGINE_VERSION:  # an earlier may be amended by now
            require_engine(given.config.rules)
        require_followable(given.config.rules.protocol_version, given.config.release)
        if not _has_followed(Folder(folder).path, given.config):
            write_atomically(folder / CONFIG_FILE, encode(given.config))
        write_atomically(folder / CREDENTIAL_FILE, encode(given.credential))
    if not (folder / CREDENTIAL_FILE).exists():
        raise BadInput("the first time, name the invitation that your group gave you")
    changes = {"dir": ".", "config": CONFIG_FILE, "credential": CREDENTIAL_FILE, **limits}
    if address or port or not (folder / SETTINGS_FILE).exists():
        saved_host, saved_port = _saved_address(folder)
        host = sites.check_host(address) or saved_host or _own_address(folder)
        bound = sites.loopback_or(host, sites.EVERYWHERE)
        changes["listen"] = sites.with_port(bound, port or saved_port)
        changes["address"] = sites.with_port(host, port or saved_port)
    settings = sites.changed_settings(folder / SETTINGS_FILE, Settings, changes)
    settings.capacity()
    quota = sites.changed_settings(folder / QUOTA_FILE, Quota, changes)
    sites.write_settings(folder / SETTINGS_FILE, settings)
    sites.write_settings(folder / QUOTA_FILE, quota)


def _require_same_name(folder: Path, credential: Credential) -> None:
    """A new name may follow the theft of this folder, whose keys the thief then has."""
    former = credential
    with contextlib.suppress(BadInput):
        former = decode_credential(read_file(folder / CREDENTIAL_FILE))
    if (name := former.invitation.terms.operator) != credential.invitation.terms.operator:
        raise BadInput(f"this folder has the keys of {name}: give another name a new --dir")


def _saved_address(folder: Path) -> tuple[str, int]:
    file = folder / SETTINGS_FILE
    address = sites.read_settings(file, Settings).address if file.exists() else ""
    return split_address(address) if address else ("", _USUAL_PORT)


def _has_followed(folder: Path, config: Config) -> bool:
    """Whether it has an amendment of that configuration, whose registries may all have left."""
    with contextlib.suppress(BadInput):
        return lineage(config)[-1] in read_config(folder / CONFIG_FILE).previous
    return False


class _Screen(Console):
    def on_broken_pipe(self) -> None:
        """Ctrl-C also ends whatever reads our output, and we have yet to finish the work."""
        with contextlib.suppress(SystemExit):
            super().on_broken_pipe()


def volunteer(folder: Path) -> None:
    """Until Ctrl-C. The node's log goes to its folder, to leave the screen for people."""
    settings = roles.enter_settings(folder / SETTINGS_FILE, Settings)
    roles.claim(Path())
    console = _Screen(highlight=False, markup=False, soft_wrap=True)
    with (
        Path(_LOG_FILE).open("w", buffering=1) as log,
        contextlib.redirect_stderr(log),
        Live(console=console, auto_refresh=False, transient=True, redirect_stderr=False) as live,
    ):
        lender = _Lender(settings, sites.read_settings(Path(QUOTA_FILE), Quota), live)
        roles.run_until_signalled("volunteer", lender.run())


def monthly_gb(roster: Roster) -> float:
    """What an average volunteer moves if nobody asks: its idle links, and its share of cover."""
    rules = roster.config.rules
    questions = rules.cover_floor * open_count(roster) * _MONTH_S / rules.batch_s
    return _IDLE_GB_A_MONTH + questions * _ANSWER_GB / max(1, len(roster.serving(Role.VOLUNTEER)))


def _own_address(folder: Path) -> str:
    """The one from which we would call a registry. Behind NAT, registries find the public one."""
    for registry in decode_config(read_file(folder / CONFIG_FILE)).registries:
        with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.connect(split_address(registry.address))  # which sends nothing
            return str(probe.getsockname()[0])
    raise Unavailable("there is no route to the federation; is this machine online?")


class _Lender:
    def __init__(self, settings: Settings, quota: Quota, live: Live) -> None:
        self._settings, self._quota, self._live = settings, quota, live
        self._usage = replace(read_usage(Path()), headline="")
        self._counted_bytes, self._save_by_s = 0, 0.0

    async def run(self) -> None:
        self._live.console.print(_introduction(Node(self._settings), self._settings, self._quota))
        try:
            while True:
                if reason := self._pause():
                    self._show(replace(self._usage, headline=reason, is_well=True))
                    await asyncio.sleep(_LOOK_EVERY_S)
                else:
                    await self._work(Node(self._settings))
                    gc.collect()  # or the next shift would freeze this one's seeds
        finally:
            self._count_bytes(at_least=0)
            self._live.console.print(f"Stopped. {self._usage}")

    async def _work(self, node: Node) -> None:
        """Until it is time to pause. The timeout then cancels the node once, so it drains."""
        earlier = self._usage
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None) as shift:
                    async with background(self._watch(node, earlier, shift)):
                        await node.run()
        finally:
            self._show(_with_work(self._usage, earlier, node))

    async def _watch(self, node: Node, earlier: Usage, shift: asyncio.Timeout) -> None:
        started_at_s, has_told_cost = time.monotonic(), False
        while True:
            if self._pause() and shift.when() is None:
                shift.reschedule(0)
            headline, is_well = _headline(node, time.monotonic() - started_at_s)
            usage = replace(
                _with_work(self._usage, earlier, node), headline=headline, is_well=is_well
            )
            self._show(usage, f"Working on {node.core.open_requests} now. ")
            if node.member.state is State.SERVING and not has_told_cost:
                self._live.console.print(_cost(node.member.follower.roster))
                has_told_cost = True
            await asyncio.sleep(_LOOK_EVERY_S)

    def _pause(self) -> str:
        if self._usage.month != (month := time.strftime("%Y-%m")):
            self._show(replace(self._usage, month=month, month_bytes=0))
        self._count_bytes(at_least=_SAVE_STEP_BYTES)
        return self._quota.pause(self._usage, time.localtime().tm_hour)

    def _count_bytes(self, at_least: int) -> None:
        if (moved := traffic.total_bytes - self._counted_bytes) >= at_least:
            self._counted_bytes += moved
            self._show(replace(self._usage, month_bytes=self._usage.month_bytes + moved))

    def _show(self, usage: Usage, activity: str = "") -> None:
        if usage.headline != self._usage.headline:
            self._live.console.print(usage.headline)
        if usage != self._usage or time.monotonic() > self._save_by_s:
            self._save_by_s = time.monotonic() + _SAVE_EVERY_S
            write_if_room(Path(_USAGE_FILE), msgspec.json.encode(usage), durable=False)
        self._usage = usage
        self._live.update(f"{activity}{usage}", refresh=True)


def _with_work(usage: Usage, earlier: Usage, node: Node) -> Usage:
    finished = node.core.finished
    hosted = sum(count for seat, count in finished.items() if seat.is_host)
    dealt = sum(finished.values()) - hosted
    return replace(usage, hosted=earlier.hosted + hosted, dealt=earlier.dealt + dealt)


def _introduction(node: Node, settings: Settings, quota: Quota) -> str:
    machine, capacity = node.member.enrolment.machine, settings.capacity()
    cores = settings.usable_cores
    cap = f"{quota.monthly_gb:g} GB a month" if quota.monthly_gb else "none (see --monthly-gb)"
    return (
        f"Joining {node.member.config.name!r} as {machine.operator}, "
        f"with machine {machine.key.hex()[:8]}.\n"
        "It will work on scrambled numbers. It never sees a question, an answer or who asked.\n"
        f"Limits: {cores:g} core{'s' * (cores > 1)}, {settings.memory_mb} MB of memory, "
        f"{settings.download_mbit_s:g} Mbit/s down and {settings.upload_mbit_s:g} up.\n"
        f"That is room to host {capacity.hosting} at once, and to deal for {capacity.dealing}.\n"
        f"Hours: {quota.hours}. Data cap: {cap}.\n"
        "Ctrl-C finishes the work in hand, then stops."
    )


def _cost(roster: Roster) -> str:
    count = len(roster.serving(Role.VOLUNTEER))
    return (
        f"Data: with {count} volunteers, expect about {monthly_gb(roster):,.0f} GB a month, and "
        f"{1000 * _ANSWER_GB / count:.2g} GB more for each 1,000 questions that people ask. "
        "A model larger than `tiny` costs more."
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
