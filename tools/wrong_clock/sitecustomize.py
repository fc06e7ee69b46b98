"""Sets `time.time` wrong by the number in a shared file, in place of a machine's own clock.

rehearsal.py puts this folder on its nodes' PYTHONPATH, so every interpreter runs it at its start.
"""

import mmap
import os
import time
from pathlib import Path

# It tests wrong clocks without setting the machine's; there is no gain to measure. It is off
# because it makes the time false. Only rehearsal.py should set it. No journal entry treats it.
if path := os.environ.get("CLOCK_OFFSET_FILE"):
    with Path(path).open("r+b") as file:
        _offset_s = memoryview(mmap.mmap(file.fileno(), 8)).cast("d")
    _true_s = time.time
    time.time = lambda: _true_s() + _offset_s[0]
