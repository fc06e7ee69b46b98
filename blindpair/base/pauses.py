"""Lets a long computation be slowed or stopped from outside, at points that it chooses.

A profiling hook could do so anywhere, but would more than double the work.
"""

import contextlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar

_PAUSE: ContextVar[Callable[[], None]] = ContextVar("pause", default=lambda: None)


def pause() -> None:
    """Call it every millisecond or so, where an exception would leave nothing half changed."""
    _PAUSE.get()()


@contextlib.contextmanager
def pausing(rest: Callable[[], None]) -> Iterator[None]:
    """Within the block, and in this thread only, each `pause` calls `rest`."""
    before = _PAUSE.set(rest)
    try:
        yield
    finally:
        _PAUSE.reset(before)
