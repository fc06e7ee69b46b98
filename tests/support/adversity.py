"""A pytest plugin that brings about what a busy machine, or an unlucky draw, does now and then.

    LOTS=high STALLS=page,test,ledger,all SEED=1 python -m pytest -p tests.support.adversity FILE

`LOTS` is `low` or `high`: every `uniform()` of the page is then within 1 in 30,000 of that end.
`STALLS` names what may stand still for 3 s: the browser, the test's own process with its stage,
the ledger, or all that the test started. One begins after each 1 to `GAP_S` seconds of a test,
but never within 5 s of the last.
"""

import contextlib
import os
import signal
import threading
import time
from random import Random

import psutil
import pytest

STALL_S = float(os.environ.get("STALL_S", "3"))
GAP_S = float(os.environ.get("GAP_S", "8"))
BROWSERS = ("chrom", "firefox", "WebKit", "MiniBrowser")


def pytest_collection_finish():
    if not (lots := os.environ.get("LOTS")):
        return
    from tests.support import browser, drivers

    force = """(() => {
        const draw = crypto.getRandomValues.bind(crypto);
        crypto.getRandomValues = (bytes) => {
            draw(bytes);
            if (bytes.byteLength === 4) bytes.set(TOP, 2);
            return bytes;
        };
    })()""".replace("TOP", {"low": "[1, 0]", "high": "[255, 255]"}[lots])
    browser._RECORD_ANSWERS += force + ";"
    make = drivers.Driver.__init__

    def make_forced(self, go, *rest):
        async def go_and_force(url):
            await go(url)
            await self.evaluate(force)

        make(self, go_and_force, *rest)

    drivers.Driver.__init__ = make_forced


def is_of(kind, process):
    program = process.exe()
    is_browser = any(name in program for name in BROWSERS)
    is_ledger = any("ledger" in word for word in process.cmdline())
    return {"all": True, "test": False, "page": is_browser, "ledger": is_ledger}[kind]


def stall(kind):
    stopped = []
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            if is_of(kind, process) and process.status() != psutil.STATUS_STOPPED:
                process.suspend()
                stopped.append(process)
    if kind in ("test", "all"):
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR2)
    time.sleep(STALL_S)
    for process in stopped:
        with contextlib.suppress(psutil.Error):
            process.resume()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    if not (kinds := os.environ.get("STALLS")):
        return (yield)
    random, is_over = Random(os.environ.get("SEED", "") + item.nodeid), threading.Event()
    began_s, done = time.monotonic(), []

    def keep_stalling():
        while not is_over.wait(random.uniform(0, GAP_S) + (5 if done else 0)):
            kind = random.choice(kinds.split(","))
            done.append(f"{kind} at {time.monotonic() - began_s:.1f} s")
            stall(kind)

    signal.signal(signal.SIGUSR2, lambda *_: time.sleep(STALL_S))
    (thread := threading.Thread(target=keep_stalling)).start()
    try:
        return (yield)
    finally:
        is_over.set()
        thread.join()
        item.add_report_section("call", "stalls", ", ".join(done))


def pytest_runtest_logreport(report):
    """At once, since a run is long."""
    if report.failed:
        stalls = [text for name, text in report.sections if "stalls" in name]
        for line in (report.nodeid, *report.longreprtext.splitlines(), *stalls):
            print("\n>>", line, end="", flush=True)  # noqa: T201
