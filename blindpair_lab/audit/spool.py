"""What the audit's taps write down, each process in a file of its own."""

import os
from collections.abc import Iterator
from pathlib import Path

import msgspec

from blindpair.mpc.job import Job
from blindpair_lab import clock
from blindpair_lab.audit.facts import Secret
from blindpair_lab.local.layout import Layout

_LENGTH_BYTES = 4


class _Entry(msgspec.Struct, array_like=True, tag=True):
    pass


class Sent(_Entry):
    """A frame on a link, as it is inside TLS."""

    peer: bytes
    data: bytes


class Dealt(_Entry):
    """Stands for a chunk of preprocessing, which the audit makes again from the master seed."""

    peer: bytes
    manifest: bytes
    digest: bytes


class OwnKey(_Entry):
    secret: bytes


class Sealed(_Entry):
    """What a client encrypted to a public key."""

    recipient: bytes
    data: bytes


class Attempted(_Entry):
    ask: int
    manifest: bytes
    job: Job
    master: bytes
    members: tuple[bytes, ...]
    judges: tuple[bytes, ...]  # for each view, the one that hears a charge and its seconder
    substitutes: tuple[bytes, ...]


class Missed(_Entry):
    """Somebody could not finish with this judge, or had been told that it was gone."""

    judge: bytes


class Known(_Entry):
    """A secret of an attempt, or the next part of one."""

    manifest: bytes
    secret: Secret
    data: bytes


Traffic = Sent | Sealed
Truth = Dealt | OwnKey | Attempted | Missed | Known
_decoder = msgspec.msgpack.Decoder(tuple[float, Traffic | Truth])


class Spool:
    """Unbuffered, so that SIGKILL loses nothing."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._file = (folder / str(os.getpid())).open("ab", buffering=0)

    def write(self, entry: Traffic | Truth) -> None:
        data = msgspec.msgpack.encode((clock.unix_s(), entry))
        self._file.write(len(data).to_bytes(_LENGTH_BYTES) + data)


def read(path: Path) -> Iterator[tuple[float, Traffic | Truth]]:
    """With each one's Unix time. A write that a kill cut short ends it."""
    with path.open("rb") as file:
        while size := int.from_bytes(file.read(_LENGTH_BYTES)):
            if len(data := file.read(size)) == size:
                yield _decoder.decode(data)


def traffic_folder(layout: Layout) -> Path:
    """This and the next have a folder for each node, and one for the clients."""
    return layout.evidence / "traffic"


def truth_folder(layout: Layout) -> Path:
    return layout.evidence / "truth"


def askers_folder(layout: Layout) -> Path:
    """An empty file for each attempt that is not cover, named by its manifest."""
    return layout.evidence / "askers"
