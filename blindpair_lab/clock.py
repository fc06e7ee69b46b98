"""The one clock by which the lab dates what it sees, in every process that it starts.

It reads Unix time, but never steps: the first process sets it by the wall clock, and hands that
setting down to its children. A checker compares times from many processes, so a step between two
of them would look like a broken promise. The nodes' own decisions still go by the wall clock.
"""

import os
import time

_VARIABLE = "BLINDPAIR_LAB_BOOTED_AT"
BOOTED_AT_UNIX_S = 0.0


def set_by_the_wall_clock() -> None:
    """For a process that begins a record of its own, and has dated nothing yet."""
    global BOOTED_AT_UNIX_S
    BOOTED_AT_UNIX_S = time.time() - time.monotonic()
    os.environ[_VARIABLE] = repr(BOOTED_AT_UNIX_S)


def unix_s() -> float:
    return BOOTED_AT_UNIX_S + time.monotonic()


if _VARIABLE in os.environ:
    BOOTED_AT_UNIX_S = float(os.environ[_VARIABLE])
else:
    set_by_the_wall_clock()
