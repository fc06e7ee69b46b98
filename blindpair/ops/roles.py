"""Running a node: what `blindpair ROLE SETTINGS.toml` does."""

import asyncio
import contextlib
import errno
import os
import resource
import shutil
import signal
import tempfile
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

import uvloop

from blindpair.base.errors import BadInput, BlindpairError
from blindpair.net.logs import Event, log, log_bug
from blindpair.net.member import background, read_config
from blindpair.ops.sites import CONFIG_FILE, module_of, read_settings
from blindpair.protocol.config import require_protocol

Run = Callable[[Any], Coroutine[Any, Any, None]]

DISK_FULL = "the disk is full, so nothing can be saved; free some space"
_FULL_BELOW_BYTES = 16 * 2**20
_DISK_EVERY_S = 10.0
_PID_FILE = "pid"


class DiskFull(Event):
    advice: str


class DiskFailing(Event):
    reason: str


def run_node(role: str, settings_file: Path, run: Run | None = None) -> None:
    """Serve until SIGTERM or SIGINT. Paths in the settings are relative to their file."""
    module = module_of(role)
    settings = enter_settings(settings_file, module.Settings)
    if role != "volunteer":  # which hears of the upgrade from the registries, and waits for it
        config = read_config(getattr(settings, "config", None) or Path(settings.dir, CONFIG_FILE))
        require_protocol(config.rules.protocol_version, config.release)
    run_until_signalled(role, (run or module.run)(settings))


def run_until_signalled(role: str, work: Coroutine[Any, Any, None], folder: Path = Path()) -> None:
    allow_many_files()
    try:
        uvloop.run(_with_disk_warnings(folder, work))
    except Exception as error:
        raise _explain(role, error) from None


def _explain(role: str, error: Exception) -> BlindpairError:
    if isinstance(error, ExceptionGroup):  # The first task to fail brought the others down.
        return _explain(role, error.exceptions[0])
    if isinstance(error, BlindpairError):
        return error
    if isinstance(error, OSError):
        reason = DISK_FULL if error.errno == errno.ENOSPC else error
        return BlindpairError(f"the {role} stopped: {reason}")
    log_bug(error)  # A traceback would print the message, which may quote a secret.
    return BlindpairError(f"the {role} stopped on a bug; its place is in the log")


async def until_signalled(work: Coroutine[Any, Any, None]) -> None:
    """Each SIGTERM or SIGINT cancels `work`: the first lets it drain, and a second does not.

    A terminal that closes sends SIGHUP, often twice. That only ever lets it drain.
    """
    task, heard = asyncio.create_task(work), list[int]()

    def cancellations() -> int:
        return max(bool(heard), len(heard) - heard.count(signal.SIGHUP))

    def hear(number: int) -> None:
        before = cancellations()
        heard.append(number)
        if cancellations() > before:
            task.cancel()

    is_under_nohup = signal.getsignal(signal.SIGHUP) is signal.SIG_IGN
    for number in (signal.SIGTERM, signal.SIGINT, *[signal.SIGHUP] * (not is_under_nohup)):
        asyncio.get_running_loop().add_signal_handler(number, hear, number)
    await asyncio.wait([task])
    if not task.cancelled():
        task.result()


def allow_many_files() -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def enter_settings(path: Path, kind: type) -> Any:
    """Read the settings, and move to their folder, where their relative paths start."""
    settings = read_settings(path, kind)
    os.chdir(path.parent)
    return settings


def claim(folder: Path) -> None:
    """Hold the folder until this process ends. The lock, unlike the file, is never stale."""
    if os.statvfs(folder).f_flag & os.ST_RDONLY:  # A replica must still report to the others.
        require_free(folder)
        return
    descriptor = os.open(folder / _PID_FILE, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        os.lockf(descriptor, os.F_TLOCK, 0)
    except OSError:
        raise _taken(folder) from None
    with contextlib.suppress(OSError):  # A full disk costs the number, and not the node.
        os.ftruncate(descriptor, 0)
        os.write(descriptor, b"%d\n" % os.getpid())


def require_free(folder: Path) -> None:
    if is_running(folder):
        raise _taken(folder)


def _taken(folder: Path) -> BadInput:
    return BadInput(f"something is already running in {folder.absolute()}")


def is_running(folder: Path) -> bool:
    """Never call it from the process that holds the folder: closing the file drops its lock."""
    with contextlib.suppress(FileNotFoundError), (folder / _PID_FILE).open() as file:
        try:
            os.lockf(file.fileno(), os.F_TEST, 0)
        except OSError:
            return True
    return False


def disk_trouble(folder: Path, *, must_write: bool = True) -> str:
    """Why nothing can be saved there, if so. A disk with room may be read-only, or over a quota."""
    try:
        if shutil.disk_usage(folder).free < _FULL_BELOW_BYTES:
            return DISK_FULL
        if must_write:
            with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
                file.write(b"?")
    except OSError as error:
        return f"nothing can be saved on the disk: {error.strerror}"
    return ""


async def _with_disk_warnings(folder: Path, work: Coroutine[Any, Any, None]) -> None:
    """A node does without many of its files, so no error need ever say that the disk is failing."""

    async def look() -> None:
        if trouble := await asyncio.to_thread(disk_trouble, folder):
            log((DiskFull if trouble == DISK_FULL else DiskFailing)(trouble))

    async def keep_looking() -> None:
        while True:
            await asyncio.sleep(_DISK_EVERY_S)
            await look()

    await look()  # before the work, which a full disk may end at once
    async with background(keep_looking()):
        await until_signalled(work)
