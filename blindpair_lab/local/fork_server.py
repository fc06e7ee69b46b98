"""The parent of every node of a local network, as a helper process.

It imports every role and warms the engine up once, and then forks a node in a few milliseconds,
where a fresh interpreter would take seconds. It holds no secret, so a node inherits none.
"""

import contextlib
import gc
import math
import os
import signal
import sys
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

from blindpair.model import catalogue
from blindpair.mpc.replay import warm_up
from blindpair.volunteer.means import means_for
from blindpair.volunteer.pace import time_a_token
from blindpair_lab.internet.namespace import Namespace
from blindpair_lab.local import helper
from blindpair_lab.local.processes import Process, adopt_orphans, die_with


@dataclass(frozen=True)
class Birth:
    """`program` is a module's function. Unpickling it is what imports that module here, once."""

    program: Callable[[], None]
    output: Path
    model: str | None = None  # that the node will run
    namespace: Namespace | None = None  # that it will live in


def main() -> None:
    adopt_orphans()
    signal.signal(signal.SIGCHLD, lambda *_: _reap())
    try:
        while (birth := helper.receive()) is not None:
            helper.reply(_fork(birth))
    finally:
        _end_family()


def _fork(birth: Birth) -> Process:
    if birth.model:
        warm_up(model := catalogue.load_any(birth.model))
        means_for(model, None, math.inf, math.inf)
        time_a_token(model)
    gc.freeze()  # Otherwise each child's collector would touch, and so copy, every shared page.
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCHLD})
    try:
        parent_pid = os.getpid()
        pid = os.fork() or _live(birth, parent_pid)
        os.setpgid(pid, pid)  # As the child does too, whichever of us runs first.
        return Process.of(pid)
    finally:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGCHLD})


def _live(birth: Birth, parent_pid: int) -> NoReturn:
    code = 1
    try:
        die_with(parent_pid)
        _leave_home(birth.output)
        if birth.namespace:
            birth.namespace.move_in()
        birth.program()
        code = 0
    except BaseException:
        traceback.print_exc()
    finally:
        sys.stderr.flush()
        os._exit(code)


def _leave_home(output: Path) -> None:
    os.setpgid(0, 0)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGCHLD})
    with Path(os.devnull).open("rb") as nothing, output.open("ab") as log:
        os.dup2(nothing.fileno(), 0)
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)


def _reap() -> None:
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG) != (0, 0):
            pass


def _end_family() -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    while family := Process.this().descendants():
        for member in family:
            member.send(signal.SIGKILL)
        with contextlib.suppress(ChildProcessError):
            os.wait()
        _reap()
