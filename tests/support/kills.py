"""Runs a command again and again, and kills it one write later each time."""

import itertools
import os
import signal
import sys
import traceback

from tests.support.apart import command

_WRITES = ("replace", "rename", "fsync", "unlink", "rmdir")


def despite_kills(*words: object) -> int:
    """Until a run ends well. Returns how many were killed."""
    for writes in itertools.count():
        if not (child := os.fork()):
            _run_until(writes, words)
        if (code := os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])) != -signal.SIGKILL:
            assert code == 0, f"{words} failed after {writes} kills"
            return writes
    raise AssertionError


def _run_until(writes: int, words: tuple[object, ...]) -> None:
    """Tidying away a scratch folder counts as no write, or earlier runs' would add to them."""
    left = itertools.count(writes, -1)

    def mortal(write):
        def counted(*arguments, **options):
            if not options.get("dir_fd") and not next(left):
                os.kill(os.getpid(), signal.SIGKILL)
            return write(*arguments, **options)

        return counted

    try:
        for name in _WRITES:
            setattr(os, name, mortal(getattr(os, name)))
        command(*words)
        os._exit(0)
    except BaseException:
        traceback.print_exc(file=sys.__stderr__)
    os._exit(1)
