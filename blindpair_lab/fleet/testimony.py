"""What each machine of a fleet leaves behind: about 500 bytes for each ask, all told."""

import dataclasses
import lzma
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from blindpair.net.folder import write_atomically
from blindpair_lab.fleet.idlers import Spell
from blindpair_lab.fleet.meter import Look
from blindpair_lab.linking.passages import Passage
from blindpair_lab.local.timing import Timings
from blindpair_lab.trial.history import (
    Attempt,
    Blow,
    Books,
    Charge,
    Conduct,
    Piece,
    Record,
    Removal,
    Wait,
)
from blindpair_lab.trial.rests import Line
from blindpair_lab.trial.violations import Violation

T = TypeVar("T")


class OfNodes(msgspec.Struct):
    machine: str
    at: float
    cores: int
    looks: list[Look]
    volunteers: list[Conduct]
    evictions: list[tuple[float, str]]
    registries_lines: list[Line]
    removals: list[Removal]
    blows: list[Blow]
    node_violations: list[Violation]
    waits: list[Wait]
    tamperings: int
    misreported: frozenset[str]
    cover_tokens: frozenset[str]
    cover_attempts: list[Attempt]
    reference_digests: dict[int, bytes]
    passages: dict[str, list[Passage]]  # by gateway
    timings: Timings


class Packed(msgspec.Struct, array_like=True):
    """A record whose pieces are in columns, which takes a third of the room."""

    record: Record
    text: str
    waits_ms: list[int]
    skips: list[int]  # from where the piece before ended, so 0 unless a promise was broken
    sizes: list[int]

    @classmethod
    def of(cls, record: Record) -> "Packed":
        packed, at_ms, due = cls(replace(record, pieces=[]), record.text, [], [], []), 0, 0
        for piece in record.pieces:
            packed.waits_ms.append(round(1000 * piece.at) - at_ms)
            packed.skips.append(piece.index - due)
            packed.sizes.append(len(piece.text))
            at_ms, due = round(1000 * piece.at), piece.index + len(piece.text)
        return packed

    def unpack(self) -> Record:
        pieces, at_ms, due, read = [], 0, 0, 0
        for wait_ms, skip, size in zip(self.waits_ms, self.skips, self.sizes, strict=True):
            at_ms += wait_ms
            pieces.append(Piece(at_ms / 1000, due + skip, self.text[read : read + size]))
            due, read = due + skip + size, read + size
        return replace(self.record, pieces=pieces)


class Revision(msgspec.Struct):
    """Books that hold only the charges that differ from the last reading's."""

    books: Books
    vanished: list[str]


def revisions(readings: Iterable[Books]) -> Iterator[Revision]:
    last: dict[str, Charge] = {}
    for books in readings:
        news = {token: it for token, it in books.charges.items() if last.get(token) != it}
        vanished = list(last.keys() - books.charges.keys())
        yield Revision(dataclasses.replace(books, charges=news), vanished)
        last = books.charges


def readings(revised: Iterable[Revision]) -> Iterator[Books]:
    charges: dict[str, Charge] = {}
    for revision in revised:
        charges = charges | revision.books.charges
        for token in revision.vanished:
            del charges[token]
        yield dataclasses.replace(revision.books, charges=charges)


class OfAskers(msgspec.Struct):
    machine: str
    records: list[Packed]
    books: list[Revision]
    is_settled: bool
    idle: list[Spell]


def path_of(folder: Path, machine: str, kind: type) -> Path:
    return folder / f"{machine}.{kind.__name__}.xz"


def write(out: Path, testimony: OfNodes | OfAskers) -> None:
    data = lzma.compress(msgspec.msgpack.encode(testimony), preset=1)
    write_atomically(path_of(out, testimony.machine, type(testimony)), data)


def read(folder: Path, kind: type[T], machines: Iterable[str]) -> dict[str, T]:
    """Of those of `machines` whose file is anywhere under `folder`."""
    files = {path.name: path for path in folder.rglob("*.xz")}
    wanted = {machine: files.get(path_of(folder, machine, kind).name) for machine in machines}
    return {
        machine: msgspec.msgpack.decode(lzma.decompress(path.read_bytes()), type=kind)
        for machine, path in wanted.items()
        if path
    }
