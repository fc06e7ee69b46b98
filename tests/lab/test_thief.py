"""The fault `starve` leaves its victims only their share of the processor, and then lets go."""

import subprocess
import sys
import time

from blindpair_lab.local.helper import Helper
from blindpair_lab.local.processes import Process
from blindpair_lab.local.thief import Theft


async def test_a_busy_process_gets_no_more_than_what_is_left() -> None:
    spin = [sys.executable, "-c", "while True: pass"]
    with subprocess.Popen(spin, process_group=0) as child:  # noqa: ASYNC220
        victim, thief = Process.of(child.pid), await Helper.start("blindpair_lab.local.thief")
        try:
            await thief.call(Theft([], 0.5, for_s=0))  # so that it has finished starting
            before_core_s, before_s = victim.core_s(), time.monotonic()
            await thief.call(Theft([victim], 0.75, for_s=3))
            share = (victim.core_s() - before_core_s) / (time.monotonic() - before_s)
            assert 0 < share < 0.3
            assert victim.state == "running"
        finally:
            child.kill()
            await thief.stop()
