"""One service for all of a group's roles: `blindpair run`.

Each role is a child process. It runs while the configuration in force gives it to the group, and is
started again if it exits, or if its settings or certificates change. The supervisor never reads the
group's signing key, so the service can be denied that file.

Only a signal or an amendment stops a role. Whatever else the supervisor does is a chore, which
fails by itself, and is tried again.
"""

import asyncio
import contextlib
import os
import shutil
import sys
import time
from collections.abc import Iterator
from itertools import zip_longest
from pathlib import Path

from prometheus_client import Gauge

from blindpair.base.errors import BadInput, BlindpairError, Unavailable
from blindpair.client.mirror import Mirror
from blindpair.cover.phrases import PHRASES_FILE
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.seat.founding import is_seated
from blindpair.ledger.succession import SEATS_FILE
from blindpair.net.calls import Caller
from blindpair.net.logs import Event, log, log_bug
from blindpair.net.member import background
from blindpair.net.metrics import serve_metrics
from blindpair.ops import founding, status, tether
from blindpair.ops.expiries import note_expiries
from blindpair.ops.group import GroupFolder
from blindpair.ops.sites import CONFIG_FILE, LEDGER_USERS, PORTS, SETTINGS_FILE
from blindpair.protocol.config import HOW_TO_UPGRADE
from blindpair.protocol.progress import Proofs
from blindpair.protocol.rotation import due_key_epoch

_LOOK_EVERY_S = 1.0
_ROSTER_EVERY_S = 3.0
_ASK_REGISTRIES_EVERY_S = 15.0
_EXPIRIES_EVERY_S = 30.0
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


class ChoreFailed(Event):
    chore: str
    reason: str


class Supervisor:
    def __init__(self, path: Path) -> None:
        self._group = GroupFolder(path)
        self._reasons: dict[str, str] = {}  # for which each chore last failed
        self._checked_config: bytes | None = None
        with self._chore("keeping the bundle"):
            self._group.migrate()
        self._mend()
        self._duties = _duties_now(self._group)

    async def run(self) -> None:
        """Until cancelled, and then until every role has drained."""
        if self._group.config.awaits_upgrade:
            log(AwaitingUpgrade(HOW_TO_UPGRADE))
        async with Caller() as caller:
            mirror = Mirror(self._group.config, caller, str(self._group.path / CONFIG_FILE))
            with self._chore("reading the bundle's relays"):
                mirror = self._group.mirror(caller)
            keepers = map(self._keep, founding.ROLES)
            chores = self._outlast_relays(mirror), self._watch_expiries(mirror), self._meter()
            async with background(*keepers, *chores):
                await self._follow(mirror)

    @contextlib.contextmanager
    def _chore(self, name: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            is_bug = not isinstance(error, BlindpairError | OSError)
            reason = "a bug" if is_bug else str(error)  # A bug's message may quote a secret.
            if self._reasons.get(name) != reason:
                log(ChoreFailed(name, reason))
                if is_bug:
                    log_bug(error)
            self._reasons[name] = reason
        else:
            self._reasons.pop(name, None)

    def _mend(self) -> None:
        with self._chore("checking the configuration"):
            content = _content(self._group.path / CONFIG_FILE)
            if content is None or content != self._checked_config:
                self._group.mend()
                self._checked_config = _content(self._group.path / CONFIG_FILE)

    async def _follow(self, mirror: Mirror) -> None:
        proven_version = 1
        while True:
            with self._chore("following the roster"), contextlib.suppress(BlindpairError):
                roster = await mirror.refresh()
                _ROSTER_EXPIRY.set(roster.listing.expires_at_s)
                _KEY_DUE.set(due_key_epoch(roster) is not None)
                if roster.config.version > proven_version:
                    self._group.take([Proofs(rosters=(roster.signed,))])
                    proven_version = roster.config.version
            self._mend()
            with self._chore("reading the group's duties"):
                self._group = GroupFolder(self._group.path)  # It may have applied again.
                self._duties = _duties_now(self._group)
            with self._chore("renewing the handouts"):
                self._group.renew_handouts()
            with self._chore("sharing out the cover"):
                self._group.follow_cover()
            with self._chore("measuring the disk"):
                _DISK_FREE.set(shutil.disk_usage(self._group.path).free)
                if "ledger" in self._duties:
                    _LEDGER.labels("ledger").set(await _own_ledger_bytes(self._group))
                else:
                    _LEDGER.clear()
            await asyncio.sleep(_ROSTER_EVERY_S)

    async def _meter(self) -> None:
        while True:
            with self._chore("serving the metrics"):
                async with serve_metrics(self._group.metrics_listen("supervisor")):
                    await asyncio.Future()
            await asyncio.sleep(_LONGEST_PAUSE_S)

    async def _watch_expiries(self, mirror: Mirror) -> None:
        while True:
            with self._chore("watching what expires"):
                await note_expiries(self._group, mirror)
            await asyncio.sleep(_EXPIRIES_EVERY_S)

    async def _outlast_relays(self, mirror: Mirror) -> None:
        """A relay starts only once its group hears of its amendment, perhaps from no relay."""
        while True:
            await asyncio.sleep(_ASK_REGISTRIES_EVERY_S)
            with self._chore("asking the registries"), contextlib.suppress(BlindpairError):
                if _is_overdue(mirror):
                    await self._group.ask_registries()
                    mirror.config = max(mirror.config, self._group.config, key=lambda c: c.version)

    async def _keep(self, role: str) -> None:
        pause_s = _LOOK_EVERY_S
        while True:
            started_at_s = time.monotonic()
            if is_wanted := role in self._duties:
                self._mend()
                with self._chore(f"preparing the {role}"):
                    self._group.prepare(role)
                with self._chore(f"starting the {role}"):
                    await self._run(role, self._inputs(role))
            else:
                _ROLE_UP.remove(role)
            is_failing = is_wanted and time.monotonic() - started_at_s < _LONGEST_PAUSE_S
            pause_s = min(2 * pause_s, _LONGEST_PAUSE_S) if is_failing else _LOOK_EVERY_S
            await asyncio.sleep(pause_s)

    async def _run(self, role: str, inputs: list[bytes | None]) -> None:
        # The tether kills the role if we are killed. Its own session keeps a terminal's Ctrl-C
        # from reaching it as well as ours, since a second signal would cut its drain short.
        tethered = (sys.executable, "-I", "-S", tether.__file__, str(os.getpid()))
        command = (sys.executable, "-m", "blindpair", role, self._group.path / role / SETTINGS_FILE)
        child = await asyncio.create_subprocess_exec(*tethered, *command, start_new_session=True)
        log(RoleStarted(role, child.pid))
        _ROLE_UP.labels(role).set(1)
        try:
            while role in self._duties and not _has_changed(inputs, self._inputs(role)):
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

    def _inputs(self, role: str) -> list[bytes | None]:
        """What the role reads only as it starts."""
        folder, tls = self._group.path / role, self._group.record.tls
        files = [folder / SETTINGS_FILE, Credentials(folder).certificate, folder / PHRASES_FILE]
        if tls and "http" in PORTS[role]:
            files.append(Path(tls))
        return list(map(_content, files))


async def _own_ledger_bytes(group: GroupFolder) -> int:
    with contextlib.suppress(BadInput):
        return status.ledger_bytes(await status.own_standing(group))
    return 0


def _duties_now(group: GroupFolder) -> list[str]:
    """A role of the ledger's has none from `office new-ledger`, or the upgrade, to its bundle.

    A seat that an amendment has replaced votes until the ledger can do without it.
    """
    if group.config.awaits_upgrade:
        return []
    duties = group.duties()
    if "ledger" not in duties and is_seated(group.path / "ledger"):
        duties.append("ledger")
    # A role whose folder cannot be read is still a duty, and fails by itself.
    lacking = {it for it in LEDGER_USERS if _content(group.path / it / SEATS_FILE) == b""}
    return [it for it in duties if it not in lacking]


def _content(file: Path) -> bytes | None:
    """Empty for a file that is missing, and None for one that cannot be read."""
    try:
        return file.read_bytes()
    except FileNotFoundError:
        return b""
    except OSError:
        return None


def _has_changed(before: list[bytes | None], now: list[bytes | None]) -> bool:
    """A file that cannot be read is no reason to stop a role, which could not start again."""
    return any(new not in (old, None) for old, new in zip_longest(before, now))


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
