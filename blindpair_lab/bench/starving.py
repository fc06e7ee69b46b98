"""Gives one server a core to itself, or only a part of one."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator

import psutil

from blindpair.base.errors import BadInput

_SPIN = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: sum(range(10**5))"


@contextlib.contextmanager
def set_apart(server: psutil.Process, hogs: int) -> Iterator[None]:
    """It shares the first core with so many busy programs. All else of ours gets the others.

    Only its main thread moves, so it may be this process.
    """
    first, *others = allowed = sorted(os.sched_getaffinity(0))
    if not others:
        raise BadInput("this benchmark needs two cores")
    for process in (ours := psutil.Process(), *ours.children(recursive=True)):
        with contextlib.suppress(psutil.Error, OSError):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, others)
    os.sched_setaffinity(server.pid, [first])
    with contextlib.ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, allowed)
        for _ in range(hogs):
            hog = stack.enter_context(subprocess.Popen([sys.executable, "-c", _SPIN]))
            stack.callback(hog.kill)
            os.sched_setaffinity(hog.pid, [first])
        yield
