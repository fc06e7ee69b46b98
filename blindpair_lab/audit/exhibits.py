"""The evidence, as sources that can be searched side by side. Each gives its bytes in pieces."""

import enum
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from blindpair.model import catalogue
from blindpair.mpc.dealer import chunk_digest, deal_in_parts
from blindpair_lab.audit import spool
from blindpair_lab.audit.spool import Attempted, Sealed, Sent
from blindpair_lab.local.capture import read_flows
from blindpair_lab.local.layout import Layout

_PIECE_BYTES = 2**24
_OVERLAP_BYTES = 2**16


class Place(enum.Enum):
    TRAFFIC = "traffic"
    PREPROCESSING = "preprocessing"
    SEALED = "what its keys open"
    LOG = "log"
    DISK = "disk"
    METRICS = "metrics"
    MEMORY = "memory"


class Exhibit(NamedTuple):
    holders: tuple[str, ...]  # none for a control, which predates every question
    place: Place
    data: bytes


@dataclass(frozen=True)
class Copy:
    holders: tuple[str, ...]
    place: Place
    path: Path

    def __iter__(self) -> Iterator[Exhibit]:
        with self.path.open("rb") as file:
            data = b""
            while more := file.read(_PIECE_BYTES):
                data = data[-_OVERLAP_BYTES:] + more
                yield Exhibit(self.holders, self.place, data)


@dataclass(frozen=True)
class Tapped:
    """One process's spool of traffic."""

    path: Path
    owners: Mapping[bytes, str]
    first_ask_at_s: float

    def __iter__(self) -> Iterator[Exhibit]:
        return _gathered(self._entries())

    def _entries(self) -> Iterator[Exhibit]:
        node = self.path.parent.name
        for at_s, entry in spool.read(self.path):
            match entry:
                case Sent(peer, data):  # A seat also answers the office, which is no node.
                    holders = (node, self.owners[peer]) if peer in self.owners else (node,)
                    exhibit = Exhibit(holders, Place.TRAFFIC, data)
                case Sealed(recipient, data):  # It counts even if it never arrived.
                    exhibit = Exhibit((self.owners[recipient],), Place.SEALED, data)
            yield exhibit
            if at_s < self.first_ask_at_s and exhibit.place is Place.TRAFFIC:
                yield exhibit._replace(holders=())


@dataclass(frozen=True)
class Wires:
    """Every caller's address, and all of HTTP with its headers."""

    layout: Layout
    first_ask_at_s: float

    def __iter__(self) -> Iterator[Exhibit]:
        return _gathered(self._flows())

    def _flows(self) -> Iterator[Exhibit]:
        for flow in read_flows(self.layout):
            holders = tuple(filter(None, (flow.ends.caller, flow.ends.callee)))
            yield Exhibit(holders, Place.TRAFFIC, flow.ends.address.encode())
            for at_s, payload in zip(flow.times_s, flow.payloads, strict=False):
                yield Exhibit(holders, Place.TRAFFIC, payload)
                if at_s < self.first_ask_at_s:
                    yield Exhibit((), Place.TRAFFIC, payload)


@dataclass(frozen=True)
class Preprocessing:
    """Made again. A chunk that comes out with the digest that was noted is the one that went."""

    model: str
    attempt: Attempted
    holders_by_digest: Mapping[bytes, set[str]]

    def __iter__(self) -> Iterator[Exhibit]:
        attempt = self.attempt
        chunks = deal_in_parts(
            catalogue.load(self.model), attempt.job, attempt.master, attempt.manifest
        )
        for _, parts in zip(self.holders_by_digest, chunks, strict=False):
            if holders := self.holders_by_digest.get(chunk_digest(*parts)):
                yield Exhibit(tuple(sorted(holders)), Place.PREPROCESSING, b"".join(parts))


Source = Copy | Tapped | Wires | Preprocessing


def _gathered(exhibits: Iterator[Exhibit]) -> Iterator[Exhibit]:
    """Small ones, joined into pieces that are worth a search."""
    piles: dict[tuple[tuple[str, ...], Place], bytearray] = defaultdict(bytearray)
    for holders, place, data in exhibits:
        piles[holders, place] += data
        if len(piles[holders, place]) >= _PIECE_BYTES:
            yield Exhibit(holders, place, bytes(piles.pop((holders, place))))
    yield from (Exhibit(*name, bytes(pile)) for name, pile in piles.items())
