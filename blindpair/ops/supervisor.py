"""One service for all of a group's roles: `blindpair run`.

Each role is a child process. It runs while the configuration in force gives it to the group, and is
started again if it exits, or if its settings or certificates change. The supervisor never reads the
group's signing key, so the service can be denied that file.
"""

import asyncio
import contextlib
import os
import shutil
import sys
import time
from pathlib import Path

from prometheus_client import Gauge

from blindpair.base.errors import BadInput, BlindpairError, Unavailable
from blindpair.client.mirror import Mirror
from blindpair.cover.phrases import PHRASES_FILE
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.succession import SEATS_FILE
from blindpair.net.calls import Caller
from blindpair.net.logs import Event, log
from blindpair.net.member import background
from blindpair.net.metrics import serve_metrics
from blindpair.ops import founding, status, tether
from blindpair.ops.expiries import watch_expiries
from blindpair.ops.group import GroupFolder
from blindpair.ops.sites import LEDGER_USERS, PORTS, SETTINGS_FILE
from blindpair.protocol.config import HOW_TO_UPGRADE
from blindpair.protocol.progress import Proofs
from blindpair.protocol.rotation import due_key_epoch

_LOOK_EVERY_S = 1.0
_ROSTER_EVERY_S = 3.0
_ASK_REGISTRIES_EVERY_S = 15.0
_LONGEST_PAUSE_S = 10.0  # before a role that keeps exiting is started again
_DRAIN_S = 95.0  # a role may finish the answers in hand, which have 90 s

_ROLE_UP = Gauge("blindpair_role_up", "Whether a role's process runs", ["role"])
_ROLE_EXITS = Gauge("blindpair_role_exits", "How often it has exited unasked", ["role"])
_DISK_FREE = Gauge("blindpair_disk_free_bytes", "On the disk of the group's folder")
_ROSTER_EXPIRY = Gauge("blindpair_roster_expiry_seconds", "Unix time; 0 without a roster")
_KEY_DUE = Gauge("blindpair_token_key_due", "Whether the issuers owe a new token key")
_LEDGER = Gauge("blindpair_ledger_bytes", "This replica's size; 0 unless it serves", ["role"])


class RoleStarted(Event):
    role: str
    pid: int


class RoleExited(Event):
    role: str
    code: int  # negative for a signal


class AwaitingUpgrade(Event):
    """No role starts until this group has accepted the upgrade, or has heard of it."""

    advice: str


class Supervisor:
    def __init__(self, path: Path) -> None:
        self._group = GroupFolder(path)
        self._group.migrate()
        self._duties = _duties_now(self._group)

    async def run(self) -> None:
        """Until cancelled, and then until every role has drained."""
        if self._group.config.awaits_upgrade:
            log(AwaitingUpgrade(HOW_TO_UPGRADE))
        async with serve_metrics(self._group.metrics_listen("supervisor")), Caller() as caller:
            mirror = self._group.mirror(caller)
            keepers = map(self._keep, founding.ROLES)
            expiries = watch_expiries(lambda: self._group, mirror)
            async with background(*keepers, self._outlast_relays(mirror), expiries):
                await self._follow(mirror)

    async def _follow(self, mirror: Mirror) -> None:
        while True:
            with contextlib.suppress(BlindpairError, OSError):
                roster = await mirror.refresh()
                _ROSTER_EXPIRY.set(roster.listing.expires_at_s)
                _KEY_DUE.set(due_key_epoch(roster) is not None)
                if roster.config.version > self._group.config.version:  # The disk had refused it.
                    self._group.take([Proofs(rosters=(roster.signed,))])
            self._group = group = GroupFolder(self._group.path)  # It may have applied again.
            self._duties = _duties_now(group)
            group.renew_handouts()
            with contextlib.suppress(BadInput, OSError):  # The role itself will say what is wrong.
                group.follow_cover()
            _DISK_FREE.set(shutil.disk_usage(group.path).free)
            if "ledger" in self._duties:
                _LEDGER.labels("ledger").set(await _own_ledger_bytes(group))
            else:
                _LEDGER.clear()
            await asyncio.sleep(_ROSTER_EVERY_S)

    async def _outlast_relays(self, mirror: Mirror) -> None:
        """A relay starts only once its group hears of its amendment, perhaps from no relay."""
        while True:
            await asyncio.sleep(_ASK_REGISTRIES_EVERY_S)
            with contextlib.suppress(BlindpairError):
                if _is_overdue(mirror):
                    await self._group.ask_registries()
                    mirror.config = max(mirror.config, self._group.config, key=lambda c: c.version)

    async def _keep(self, role: str) -> None:
        pause_s = _LOOK_EVERY_S
        while True:
            started_at_s = time.monotonic()
            if is_wanted := role in self._duties:
                with contextlib.suppress(BadInput, OSError):  # The role will say what is missing.
                    self._group.prepare(role)
                await self._run(role, self._inputs(role))
            else:
                _ROLE_UP.remove(role)
            is_failing = is_wanted and time.monotonic() - started_at_s < _LONGEST_PAUSE_S
            pause_s = min(2 * pause_s, _LONGEST_PAUSE_S) if is_failing else _LOOK_EVERY_S
            await asyncio.sleep(pause_s)

    async def _run(self, role: str, inputs: list[bytes]) -> None:
        # The tether kills the role if we are killed. Its own session keeps a terminal's Ctrl-C
        # from reaching it as well as ours, since a second signal would cut its drain short.
        tethered = (sys.executable, "-I", "-S", tether.__file__, str(os.getpid()))
        command = (sys.executable, "-m", "blindpair", role, self._group.path / role / SETTINGS_FILE)
        child = await asyncio.create_subprocess_exec(*tethered, *command, start_new_session=True)
        log(RoleStarted(role, child.pid))
        _ROLE_UP.labels(role).set(1)
        try:
            while role in self._duties and self._inputs(role) == inputs:
                if await _has_exited(child, _LOOK_EVERY_S):
                    _ROLE_EXITS.labels(role).inc()
                    return
        finally:
            with contextlib.suppress(ProcessLookupError):
                child.terminate()
                if not await _has_exited(child, _DRAIN_S):
                    child.kill()
            log(RoleExited(role, await child.wait()))
            _ROLE_UP.labels(role).set(0)

    def _inputs(self, role: str) -> list[bytes]:
        """What the role reads only as it starts."""
        folder, tls = self._group.path / role, self._group.record.tls
        files = [folder / SETTINGS_FILE, Credentials(folder).certificate, folder / PHRASES_FILE]
        if tls and "http" in PORTS[role]:
            files.append(Path(tls))
        return list(map(_content, files))


async def _own_ledger_bytes(group: GroupFolder) -> int:
    """A replica that lacks its files must not take the group's other roles down with it."""
    with contextlib.suppress(BadInput):
        return status.ledger_bytes(await status.own_standing(group))
    return 0


def _duties_now(group: GroupFolder) -> list[str]:
    """A role of the ledger's has none from `office new-ledger`, or the upgrade, to its bundle."""
    duties = [] if group.config.awaits_upgrade else group.duties()
    return [
        it for it in duties if it not in LEDGER_USERS or (group.path / it / SEATS_FILE).exists()
    ]


def _content(file: Path) -> bytes:
    """Empty for a file that cannot be read. The role that needs it will say so."""
    try:
        return file.read_bytes()
    except OSError:
        return b""


def _is_overdue(mirror: Mirror) -> bool:
    try:
        listing, rules = mirror.roster.listing, mirror.config.rules
    except Unavailable:
        return True
    return time.time() > listing.starts_at_s + rules.epoch_s + _ROSTER_EVERY_S


async def _has_exited(child: asyncio.subprocess.Process, within_s: float) -> bool:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(within_s):
            await child.wait()
    return child.returncode is not None
