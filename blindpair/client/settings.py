"""A client's file of settings, in TOML, and the check that nobody else could have written it.

Whoever can change a client's files can name a federation of their own, and read the questions.
A path may lead elsewhere a moment later, so each file is checked once it is open.
"""

import contextlib
import os
import shlex
import stat
from collections.abc import Iterator
from pathlib import Path

import msgspec

from blindpair.base.errors import BadInput
from blindpair.net.folder import decode_text, read_file, try_lock

SETTINGS_FILE = "client.toml"
WALLET_FILE = "wallet"


class Settings(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    config: str  # a file
    code: str  # the member's
    dir: str  # where the wallet is kept
    is_local: bool = False  # The whole network is on this machine, so there is nobody to hide from.

    def __repr__(self) -> str:
        return "<Settings>"


def load(path: Path) -> Settings:
    """Unchecked, so no question may go by them."""
    return _decode(read_file(path), path)


@contextlib.contextmanager
def open_home(folder: Path) -> Iterator[tuple[Settings, Path]]:
    """The settings in `folder`, and the very folder of their wallet that was checked."""
    path = folder / SETTINGS_FILE
    with private(folder) as checked:
        with private(checked / SETTINGS_FILE, called=path) as file:
            loaded = _decode(file.read_bytes(), path)
        if (home := Path(loaded.dir)) == folder.absolute():
            yield loaded, checked
            return
    home.mkdir(mode=0o700, parents=True, exist_ok=True)
    with private(home) as checked:
        yield loaded, checked


@contextlib.contextmanager
def private(path: Path, called: Path | None = None) -> Iterator[Path]:
    """A path that leads to this very file or folder. Raises `BadInput` if others can change it."""
    called = called or path
    with contextlib.ExitStack() as stack:
        try:
            found = (checked := stack.enter_context(pinned(path))).stat()
        except (FileNotFoundError, NotADirectoryError, PermissionError) as error:
            raise BadInput(f"cannot read {called}: {error.strerror}") from None
        if found.st_uid != os.geteuid():
            raise BadInput(f"{called} belongs to another user; sign in to a folder of your own")
        if found.st_mode & (stat.S_IWGRP | stat.S_IWOTH):
            remedy = f"chmod {700 if checked.is_dir() else 600} {shlex.quote(str(called))}"
            raise BadInput(
                f"other users can change {called}; choose a new folder, or run: {remedy}"
            )
        yield checked


@contextlib.contextmanager
def pinned(path: Path) -> Iterator[Path]:
    """A short path to what `path` is now, whatever is renamed or put in its place."""
    descriptor = os.open(path, os.O_PATH)
    short = Path(f"/proc/self/fd/{descriptor}")
    try:
        yield short
    except OSError as error:  # That path would mean nothing to the person who reads the error.
        if isinstance(error.filename, str | Path) and Path(error.filename).is_relative_to(short):
            error.filename = str(short.readlink() / Path(error.filename).relative_to(short))
        raise
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def lock(path: Path) -> Iterator[bool]:
    """Says whether we are its one holder. The kernel frees it if we die."""
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        yield try_lock(file.fileno())


def _decode(content: bytes, path: Path) -> Settings:
    """A folder that holds its own configuration is complete, even if it was moved or copied."""
    try:
        loaded = msgspec.toml.decode(decode_text(content, path), type=Settings)
    except msgspec.DecodeError as error:
        raise BadInput(f"{path}: {error}") from None
    config, folder = Path(loaded.config), path.parent.absolute()
    if config.parent == Path(loaded.dir) and (folder / config.name).is_file():
        loaded.config, loaded.dir = str(folder / config.name), str(folder)
    return loaded
