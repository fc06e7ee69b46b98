"""Logs that hold only declared fields, as JSON lines on standard error.

    class Removed(Event):
        machine: Key
        removal: Removal

    log(Removed(key, Removal.GONE))

There is no free-text call, so an auditor can list all that a node may ever write.
"""

import contextlib
import json
import sys
import time
import traceback
from enum import Enum
from pathlib import Path
from typing import dataclass_transform

import msgspec

Key = bytes  # a machine's public key; never a token, a manifest or a seed
_KEY_PREFIX_BYTES = 4


@dataclass_transform(frozen_default=True)
class Event(msgspec.Struct, frozen=True):
    """Base of everything logged. Fields are numbers, enums, machines' keys and fixed phrases."""


class Bug(Event):
    kind: str
    frames: list[str]


def log(event: Event) -> None:
    fields = {name: _plain(value) for name, value in msgspec.structs.asdict(event).items()}
    line = {"at": round(time.time(), 3), "event": type(event).__name__, **fields}
    with contextlib.suppress(OSError):  # a full disk costs the line, and not the node
        sys.stderr.write(json.dumps(line) + "\n")


def log_bug(error: BaseException) -> None:
    """Where it happened, without the message, which may quote the data."""
    if isinstance(error, BaseExceptionGroup):
        for inner in error.exceptions:
            log_bug(inner)
        return
    frames = traceback.extract_tb(error.__traceback__)
    log(Bug(type(error).__name__, [f"{Path(f.filename).name}:{f.lineno}" for f in frames]))


def _plain(value: object) -> object:
    if isinstance(value, tuple):
        return list(map(_plain, value))
    if isinstance(value, bytes):
        return value[:_KEY_PREFIX_BYTES].hex()
    return value.name.lower() if isinstance(value, Enum) else value
