"""`python tether.py PARENT_PID PROGRAM ARGUMENT...` becomes PROGRAM, which dies with its parent.

It is a script because the supervisor has threads, and so cannot run Python between fork and exec.
"""

import ctypes
import os
import signal
import sys

_PR_SET_PDEATHSIG = 1

if __name__ == "__main__":
    tethered = ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL) == 0
    if tethered and os.getppid() == int(sys.argv[1]):
        os.execv(sys.argv[2], sys.argv[2:])
    sys.exit(1)
