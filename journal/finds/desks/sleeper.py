"""A browser on a laptop whose lid is shut: every process stops, and so does the monotonic clock.

It adds to `../devices/laptop.py` the kernel's own timeouts, which browsers set by that clock.
"""

import asyncio
import contextlib
import contextvars
import os
import signal
import struct
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "devices"))
import browsers as b
import harness as h
import laptop

_TIMEOUTS = r"""
#include <dlfcn.h>
#include <pthread.h>
#include <sys/timerfd.h>
static struct timespec by_kernel(struct timespec at) {
    struct timespec ours, real;
    clock_gettime(CLOCK_MONOTONIC, &ours);
    syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &real);
    double behind_s = real.tv_sec - ours.tv_sec + (real.tv_nsec - ours.tv_nsec) / 1e9;
    if (at.tv_sec && at.tv_sec < 1000000000) at.tv_sec += (long)(behind_s + 0.5);
    return at;
}
#define NEXT(name) static typeof(name) *next; if (!next) next = dlsym(RTLD_NEXT, #name)
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *at) {
    NEXT(pthread_cond_timedwait);
    struct timespec then = by_kernel(*at);
    return next(c, m, &then);
}
int timerfd_settime(int fd, int flags, const struct itimerspec *at, struct itimerspec *old) {
    NEXT(timerfd_settime);
    struct itimerspec then = *at;
    if (flags & TFD_TIMER_ABSTIME) then.it_value = by_kernel(then.it_value);
    return next(fd, flags, &then, old);
}
"""
_LID = contextvars.ContextVar("lid")
_running = b.drivers._running


def _on_the_laptop(home, *command):
    if command[0] == "env" and (lid := _LID.get(None)):
        command = ("env", *lid.settings, *command[1:])
    return _running(home, *command)


b.drivers._running = _on_the_laptop


class Lid:
    """Make it in the task that then opens the browser."""

    def __init__(self, folder):
        self._clocks, library = folder / "clocks", folder / "clocks.so"
        self._clocks.write_bytes(bytes(24))
        compiler = ["cc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-o", library, "-xc", "-"]
        subprocess.run(compiler, input=laptop._CLOCK + _TIMEOUTS, text=True, check=True)
        self.settings = [f"LD_PRELOAD={library}", f"CLOCKS={self._clocks}"]
        # Or its sandbox would keep the library from the file.
        self.settings += ["MOZ_DISABLE_CONTENT_SANDBOX=1"]
        _LID.set(self)

    def _signal(self, number):
        for path in Path("/proc").glob("[0-9]*/maps"):
            with contextlib.suppress(OSError):
                if str(self._clocks) in path.read_text():
                    os.kill(int(path.parent.name), number)

    async def shut_for(self, time_s):
        self._signal(signal.SIGSTOP)
        await asyncio.sleep(time_s + 0.1)
        *others, added_s = struct.unpack("3l", self._clocks.read_bytes())
        with self._clocks.open("r+b") as file:
            file.write(struct.pack("3l", *others, added_s - time_s))
        self._signal(signal.SIGCONT)
        h.say(f"awake, after {time_s} s")
