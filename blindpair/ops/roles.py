"""Running a node: what `blindpair ROLE SETTINGS.toml` does."""

import asyncio
import importlib
import os
import resource
import signal
from collections.abc import Callable, Coroutine
from pathlib import Path
from types import ModuleType
from typing import Any

import msgspec
import uvloop

from blindpair.base.errors import BadInput, BlindpairError
from blindpair.net.folder import read_file
from blindpair.net.logs import log_bug

Run = Callable[[Any], Coroutine[Any, Any, None]]


def module_of(role: str) -> ModuleType:
    """Each has a `Settings` struct and an `async def run(settings)`."""
    return importlib.import_module(f"blindpair.{role}.node")


def run_node(role: str, settings_file: Path, run: Run | None = None) -> None:
    """Serve until SIGTERM or SIGINT. Paths in the settings are relative to their file."""
    module = module_of(role)
    settings = enter_settings(settings_file, module.Settings)
    run_until_signalled(role, (run or module.run)(settings))


def run_until_signalled(role: str, work: Coroutine[Any, Any, None]) -> None:
    allow_many_files()
    try:
        uvloop.run(until_signalled(work))
    except BlindpairError:
        raise
    except OSError as error:
        raise BlindpairError(f"the {role} stopped: {error}") from None
    except Exception as error:
        log_bug(error)  # A traceback would print the message, which may quote a secret.
        raise BlindpairError(f"the {role} stopped on a bug; its place is in the log") from None


async def until_signalled(work: Coroutine[Any, Any, None]) -> None:
    """Each SIGTERM or SIGINT cancels `work`: the first lets it drain, and a second does not."""
    task = asyncio.create_task(work)
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, task.cancel)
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


def read_settings(path: Path, kind: type) -> Any:
    try:
        return msgspec.toml.decode(read_file(path), type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(f"{path}: {error}") from None
