"""A node's folder: its keys and whatever else must survive a restart or a power cut."""

import contextlib
import hashlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer

SECRET_BYTES = 32


class Folder:
    def __init__(self, path: str | Path) -> None:
        self.path = Path(path)
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)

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
    """A reader sees the old file or the new, never a part. Only the owner may read it."""
    descriptor, draft = tempfile.mkstemp(dir=path.parent, prefix=".")
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.write(data)
            file.flush()
            if durable:
                os.fsync(file.fileno())
        Path(draft).replace(path)
    except OSError:
        Path(draft).unlink(missing_ok=True)
        raise
    if durable:  # The new name is safe only once its folder is.
        sync_folder(path.parent)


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
