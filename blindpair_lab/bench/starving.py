"""Gives one server a core to itself, or only a part of one."""

import contextlib
import multiprocessing
import os
import signal
import time
from collections.abc import Iterator, Sequence

import psutil

from blindpair.base.errors import BadInput

_PERIOD_S = 0.02


@contextlib.contextmanager
def set_apart(server: psutil.Process, stolen: float) -> Iterator[None]:
    """It has the first core, less that share of the time. All else of ours gets the others.

    Only its main thread moves, so it may be this process.
    """
    first, *others = allowed = sorted(os.sched_getaffinity(0))
    if not others:
        raise BadInput("this benchmark needs two cores")
    _pin(_all_ours(), others)
    os.sched_setaffinity(server.pid, [first])
    thief = multiprocessing.get_context("spawn").Process(
        target=_steal, args=(server.pid, first, stolen)
    )
    with contextlib.ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, allowed)
        if stolen:
            thief.start()
            stack.callback(thief.join)
            stack.callback(thief.terminate)
        yield


@contextlib.contextmanager
def crowd(servers: Sequence[psutil.Process], count: int) -> Iterator[None]:
    """They share that many cores, and all else of ours gets the others."""
    if len(allowed := sorted(os.sched_getaffinity(0))) <= count:
        raise BadInput(f"this benchmark needs more than {count} cores")
    _pin(_all_ours(), allowed[count:])
    _pin(servers, allowed[:count])
    try:
        yield
    finally:
        _pin(_all_ours(), allowed)


def _all_ours() -> list[psutil.Process]:
    ours = psutil.Process()
    return [ours, *ours.children(recursive=True)]


def _pin(processes: Sequence[psutil.Process], cores: Sequence[int]) -> None:
    for process in processes:
        with contextlib.suppress(psutil.Error, OSError):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores)


def _steal(victim: int, core: int, share: float) -> None:
    """As a hypervisor does. A busy loop would take whatever the scheduler gave it."""
    os.sched_setaffinity(0, [core])
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt, ProcessLookupError):
        while True:
            time.sleep((1 - share) * _PERIOD_S)
            try:
                os.kill(victim, signal.SIGSTOP)
                time.sleep(share * _PERIOD_S)
            finally:
                os.kill(victim, signal.SIGCONT)
