"""Copying the memory of one of the lab's own processes."""

import contextlib
import mmap
import os
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from blindpair_lab.local.processes import Process

_PAGES_AT_ONCE = 4096
_MAP_PAGES_AT_ONCE = 2**18
# Bits of an entry in /proc/PID/pagemap.
_PRESENT, _SWAPPED, _OF_A_FILE, _EXCLUSIVE = (np.uint64(1 << bit) for bit in (63, 62, 61, 56))


def written_pages(process: Process, *, inherited_too: bool = False) -> Iterator[bytes]:
    """Freed memory included. A page that it still shares with the fork server predates every
    secret."""
    folder = Path(f"/proc/{process.pid}")
    with (
        contextlib.suppress(FileNotFoundError, ProcessLookupError),
        (folder / "mem").open("rb", buffering=0) as memory,
        (folder / "pagemap").open("rb", buffering=0) as page_map,
    ):
        for pages in _regions(folder) if process.alive else ():
            for start, count in _runs(page_map.fileno(), pages, inherited_too):
                with contextlib.suppress(OSError):  # It was unmapped meanwhile.
                    yield os.pread(memory.fileno(), count * mmap.PAGESIZE, start * mmap.PAGESIZE)


def _regions(folder: Path) -> Iterator[range]:
    for line in (folder / "maps").read_text(errors="replace").splitlines():
        span, permissions, *_ = line.split()
        start, stop = (int(edge, 16) // mmap.PAGESIZE for edge in span.split("-"))
        if permissions.startswith("rw"):
            for first in range(start, stop, _MAP_PAGES_AT_ONCE):
                yield range(first, min(stop, first + _MAP_PAGES_AT_ONCE))


def _runs(page_map: int, pages: range, inherited_too: bool) -> Iterator[tuple[int, int]]:
    entries = np.frombuffer(os.pread(page_map, 8 * len(pages), 8 * pages.start), np.uint64)
    wanted = (_PRESENT if inherited_too else _EXCLUSIVE) | _SWAPPED
    is_written = (entries & wanted != 0) & (entries & _OF_A_FILE == 0)
    edges = np.flatnonzero(np.diff(is_written, prepend=False, append=False)).tolist()
    for start, stop in zip(edges[::2], edges[1::2], strict=True):
        for first in range(start, stop, _PAGES_AT_ONCE):
            yield pages.start + first, min(_PAGES_AT_ONCE, stop - first)
