"""A node's folder: its keys and whatever else must survive a restart or a power cut."""

import contextlib
import errno
import fcntl
import hashlib
import os
import re
import shutil
import stat
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import BinaryIO

from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer

SECRET_BYTES = 32

_DRAFT = ".blindpair-draft-"
_EARLIER_DRAFT = re.compile("[.][a-z0-9_]{8}")  # up to release 0.6.0. A person's file may be too.


class Folder:
    def __init__(self, path: str | Path) -> None:
        self.path = Path(path)
        try:
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        except FileExistsError as error:
            if not (there := Path(error.filename)).is_symlink() or there.exists():
                raise NotADirectoryError(errno.ENOTDIR, "it is no folder", str(there)) from None
            cause = f"it is a link to {there.readlink()}, which is missing; is that disk away?"
            raise FileNotFoundError(errno.ENOENT, cause, str(there)) from None

    def signer(self, name: str = "signing") -> Signer:
        return Signer(self.secret(name))

    def secret(self, name: str) -> bytes:
        """32 random bytes, made on first use and the same ever after."""
        path = self.path / f"{name}.key"
        if not path.exists():
            write_atomically(path, os.urandom(SECRET_BYTES))
        secret = path.read_bytes()
        if len(secret) != SECRET_BYTES:
            raise BadInput(f"{path} is damaged")
        return secret


def write_atomically(path: Path, data: bytes, *, durable: bool = True) -> None:
    """A reader sees the old file or the new, never a part. Only the owner may read it.

    A kill leaves a draft, whose secrets must not outlive those of the file. So each write first
    removes its folder's dead drafts.
    """
    remove_drafts(path.parent)
    with _new_draft(path.parent) as (file, draft):
        file.write(data)
        file.flush()
        if durable:
            os.fsync(file.fileno())
        draft.replace(path)
    if durable:  # The new name is safe only once its folder is.
        sync_folder(path.parent)


@contextlib.contextmanager
def _new_draft(folder: Path) -> Iterator[tuple[BinaryIO, Path]]:
    """It is alive while it is locked. Until then another writer may remove it, and we make more."""
    while True:
        descriptor, name = tempfile.mkstemp(dir=folder, prefix=_DRAFT)
        try:
            with os.fdopen(descriptor, "wb") as file:
                if try_lock(descriptor) and os.path.lexists(name):
                    yield file, Path(name)
                    return
        except BaseException:
            Path(name).unlink(missing_ok=True)
            raise


def remove_drafts(folder: Path, earlier: Callable[[bytes], object] | None = None) -> None:
    """Those whose writers have died. It fails in no way, and others' files are left alone.

    An earlier release's are removed too, if `earlier` proves by their content that we wrote them,
    and that they are of no use to anybody. A wallet or a key may be a person's only copy.
    """
    with contextlib.suppress(OSError):
        for name in os.listdir(folder):  # noqa: PTH208 (it makes no object for each of many files)
            if name.startswith(_DRAFT):
                _remove_if_dead(folder / name)
            elif earlier and _EARLIER_DRAFT.fullmatch(name):
                _remove_if_dead(folder / name, earlier)


def _remove_if_dead(path: Path, knows: Callable[[bytes], object] | None = None) -> None:
    """In a shared folder, any user can put a link or a pipe under such a name."""
    flags = os.O_RDWR | os.O_NOFOLLOW | os.O_NONBLOCK
    with contextlib.suppress(OSError), os.fdopen(os.open(path, flags), "rb") as file:
        found = os.fstat(file.fileno())
        is_ours = stat.S_ISREG(found.st_mode) and found.st_uid == os.geteuid()
        if is_ours and try_lock(file.fileno()) and (not knows or knows(file.read())):
            path.unlink()


def try_lock(descriptor: int) -> bool:
    """The kernel frees it when its holder dies."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def scratch_folder(path: Path) -> Iterator[Path]:
    """Under one name, so that runs that are killed leave one such folder between them."""
    shutil.rmtree(path, ignore_errors=True)
    path.mkdir(mode=0o700)
    try:
        yield path
    finally:
        shutil.rmtree(path, ignore_errors=True)


def write_if_room(path: Path, data: bytes, *, durable: bool = True) -> None:
    """For a file that the node can do without. A full disk costs the file, and not the work."""
    with contextlib.suppress(OSError):
        path.parent.mkdir(mode=0o700, exist_ok=True)
        write_atomically(path, data, durable=durable)


def read_file(path: str | Path) -> bytes:
    """For a file that the settings name, whose absence is the fault of whoever wrote them."""
    try:
        return Path(path).read_bytes()
    except OSError as error:
        raise BadInput(f"cannot read {path}: {error.strerror}") from None


def decode_text(data: bytes, what: object) -> str:
    """For a file that a person has saved. Windows' editors begin one with a byte order mark."""
    try:
        return data.decode("utf-8-sig")
    except UnicodeDecodeError:
        raise BadInput(f"{what} is not valid UTF-8; save it in that encoding") from None


def add_page(folder: Path, page: bytes) -> None:
    path = Folder(folder / "pages").path / f"{hashlib.sha256(page).hexdigest()}.html"
    if not (path.exists() and path.read_bytes() == page):
        write_atomically(path, page)


class Pages:
    """The web pages that a mirror or a registry has been given, perhaps while it runs."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder / "pages"
        self._read: set[Path] = set()
        self._by_hash: dict[bytes, bytes] = {}

    def by_hash(self) -> dict[bytes, bytes]:
        """A file's name is not believed, so a damaged one is never taken for the real page."""
        for path in set(self._folder.glob("*.html")) - self._read:
            page = path.read_bytes()
            self._by_hash[hashlib.sha256(page).digest()] = page
            self._read.add(path)
        return self._by_hash
