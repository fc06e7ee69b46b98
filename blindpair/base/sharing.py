"""Lets native work be shared among threads that belong to the caller's process, if it has any.

The result is the same with them or without, so the code that computes needs no threads of its own.
"""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from itertools import pairwise

Call = Callable[[], object]
RunAll = Callable[[Sequence[Call]], None]


def _run_in_turn(calls: Sequence[Call]) -> None:
    for call in calls:
        call()


_THREADS: ContextVar[tuple[int, RunAll]] = ContextVar("threads", default=(1, _run_in_turn))


def shares(count: int, least: int) -> list[range]:
    """`range(count)`, cut evenly. A share smaller than `least` is not worth waking a thread for."""
    cuts = max(1, min(_THREADS.get()[0], count // least))
    return [range(*ends) for ends in pairwise(count * cut // cuts for cut in range(cuts + 1))]


def run_all(calls: Sequence[Call]) -> None:
    """They may run at once, so none may write what another uses. It returns when all have ended."""
    _THREADS.get()[1](calls)


@contextlib.contextmanager
def sharing(threads: int, run: RunAll) -> Iterator[None]:
    """Within the block and the tasks that it starts, but not in other threads."""
    before = _THREADS.set((threads, run))
    try:
        yield
    finally:
        _THREADS.reset(before)
