"""Keeps a process small in memory when it has little to do, and quick when it has much."""

import asyncio
import contextlib
import ctypes
import math
import os
from collections.abc import Callable, Iterator
from pathlib import Path

from blindpair.mpc.kernel.native import gnu_function
from blindpair.volunteer.channels import TICK_S

_TRIM_AT_SHARE = 0.85
_BUSY_REQUESTS = 8
_GROWTH_BYTES = 2**23  # for less, it is not worth looking at the mappings again
_HUGE_PAGE_BYTES = 2**21
_MADV_COLLAPSE = 25  # Linux has it from 6.1 on, and Python has no name for it


async def tend(open_requests: Callable[[], int], lent_bytes: float = math.inf) -> None:
    """The GNU C library keeps freed preprocessing for itself, unless it is told to give it back.
    Those pages are dear to take again, so we tell it only when the load has halved, or when the
    gaps between what is in use bring us near the limit.
    """
    if not (trim := gnu_function("malloc_trim")):
        return
    most_requests, joined_at_bytes = 1, 0  # The one is the blank that warmed the engine up.
    near_limit_bytes = _TRIM_AT_SHARE * lent_bytes
    with _gauge() as resident_bytes:
        while True:
            await asyncio.sleep(TICK_S)
            most_requests = max(most_requests, requests := open_requests())
            if (held_bytes := resident_bytes()) > near_limit_bytes or 2 * requests < most_requests:
                trim(0)
                most_requests, joined_at_bytes = requests, 0
            elif requests >= _BUSY_REQUESTS and held_bytes > joined_at_bytes + _GROWTH_BYTES:
                await asyncio.to_thread(join_pages, near_limit_bytes / 2 - held_bytes)
                joined_at_bytes = resident_bytes()


def join_pages(room_bytes: float) -> None:
    """Into huge ones, where the system can. A host wakes to find its page tables gone cold too, and
    this saves it a twentieth of its time (journal/decisions/a-quarter-less.md).

    It fills the gaps between pages, so it stops once it has taken `room_bytes` more.
    """
    with contextlib.suppress(OSError), _gauge() as resident_bytes:
        advise, most_bytes = gnu_function("madvise"), resident_bytes() + room_bytes
        for start in _own_huge_pages():
            if not advise or resident_bytes() + _HUGE_PAGE_BYTES > most_bytes:
                return
            advise(ctypes.c_void_p(start), ctypes.c_size_t(_HUGE_PAGE_BYTES), _MADV_COLLAPSE)


def _own_huge_pages() -> Iterator[int]:
    """Where one would fit, in the C library's heap and the interpreter's. One that has been
    unmapped since is refused, and any other keeps its contents.
    """
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        span, rights, _, _, _, *name = line.split()
        if rights == b"rw-p" and name in ([], [b"[heap]"]):
            start, end = (int(each, 16) for each in span.split(b"-"))
            first = start + -start % _HUGE_PAGE_BYTES
            yield from range(first, end - _HUGE_PAGE_BYTES + 1, _HUGE_PAGE_BYTES)


@contextlib.contextmanager
def _gauge() -> Iterator[Callable[[], int]]:
    """Of resident bytes. Its file stays open, since callers can use up all descriptors."""
    page_bytes = os.sysconf("SC_PAGE_SIZE")
    with Path("/proc/self/statm").open("rb") as sizes:
        yield lambda: int(os.pread(sizes.fileno(), page_bytes, 0).split()[1]) * page_bytes
