"""What an observer of the wires has: who called whom, and the time and size of every read.

Local HTTP is not encrypted, so its bytes are kept as well. All else is TLS.
"""

import itertools
import os
import struct
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from blindpair_lab import clock
from blindpair_lab.local.layout import Layout

_PLAIN_PORT = "http"
_PACKET = struct.Struct("<Idi")
_PACKETS = np.dtype([("flow", "<u4"), ("at_s", "<f8"), ("size", "<i4")])
_PARTS = ("ends", "packets", "bytes")


class Ends(msgspec.Struct, frozen=True):
    caller: str  # a node's name, or empty for a client or anything else that is no node
    address: str  # the caller's, as the callee sees it
    callee: str
    port: str  # as `federation.sites.PORTS` names it


@dataclass(frozen=True)
class Flow:
    """One connection. Times are Unix times, taken as the bytes leave their sender."""

    ends: Ends
    times_s: NDArray[np.float64]
    sizes: NDArray[np.int32]  # positive toward the callee, and negative on the way back
    payloads: list[bytes]  # one for each size, or none if the connection is encrypted


class Capture:
    """The writer, in a forwarder's process."""

    def __init__(self, layout: Layout) -> None:
        self.layout = layout
        folder = _folder(layout) / str(os.getpid())
        folder.mkdir(parents=True)
        self._ends, self._packets, self._bytes = ((folder / part).open("wb") for part in _PARTS)
        self._numbers = itertools.count()
        self._plain: set[int] = set()

    def open(self, ends: Ends) -> int:
        self._ends.write(msgspec.json.encode(ends) + b"\n")
        flow = next(self._numbers)
        if ends.port == _PLAIN_PORT:
            self._plain.add(flow)
        return flow

    def note(self, flow: int, data: bytes, is_from_caller: bool) -> None:
        size = len(data) if is_from_caller else -len(data)
        self._packets.write(_PACKET.pack(flow, clock.unix_s(), size))
        if flow in self._plain:
            self._bytes.write(data)

    def close(self) -> None:
        for file in (self._ends, self._packets, self._bytes):
            file.close()


def read_flows(layout: Layout) -> Iterator[Flow]:
    """Once the capture has ended."""
    for folder in sorted(_folder(layout).iterdir()):
        lines, packed, data = ((folder / part).read_bytes() for part in _PARTS)
        all_ends = msgspec.json.Decoder(Ends).decode_lines(lines)
        yield from _flows(all_ends, np.frombuffer(packed, _PACKETS), data)


def _flows(all_ends: list[Ends], packets: NDArray[np.void], data: bytes) -> Iterator[Flow]:
    is_plain = np.array([ends.port == _PLAIN_PORT for ends in all_ends], bool)
    kept = np.abs(packets["size"]) * is_plain[packets["flow"]]
    stops = np.cumsum(kept)
    order = np.argsort(packets["flow"], kind="stable")
    edges = np.searchsorted(packets["flow"][order], np.arange(len(all_ends) + 1))
    for flow, ends in enumerate(all_ends):
        own = order[edges[flow] : edges[flow + 1]]
        payloads = [data[stops[at] - kept[at] : stops[at]] for at in own if is_plain[flow]]
        yield Flow(ends, packets["at_s"][own], packets["size"][own], payloads)


def _folder(layout: Layout) -> Path:
    return layout.evidence / "wires"
