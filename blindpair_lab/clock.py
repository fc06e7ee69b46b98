"""The one clock by which the lab dates what it sees, in every process that it starts.

It reads Unix time, but never steps: the first process sets it by the wall clock, and hands that
setting down to its children. A checker compares times from many processes, so a step between two
of them would look like a broken promise. The nodes' own decisions still go by the wall clock.
"""

import os
import time

BOOTED_AT_UNIX_S = float(
    os.environ.setdefault("BLINDPAIR_LAB_BOOTED_AT", repr(time.time() - time.monotonic()))
)


def unix_s() -> float:
    return BOOTED_AT_UNIX_S + time.monotonic()
