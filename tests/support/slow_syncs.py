"""Slows the syncs of a test's seats, and nothing else.

`strace` would stop them at every call to the kernel, which on busy cores takes seconds by itself.
"""

import contextlib
import subprocess
from pathlib import Path

import pytest


@pytest.fixture
def slow_syncs(tmp_path_factory, monkeypatch):
    """`with slow_syncs(ledger, delay_s, *indexes)`, for seats that the test starts."""
    folder, source = tmp_path_factory.mktemp("slow"), Path(__file__).with_suffix(".c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "slow.so", source], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(folder / "slow.so"))
    monkeypatch.setenv("SLOW_SYNCS", str(folder))

    @contextlib.contextmanager
    def slowed(ledger, delay_s, *indexes):
        files = [folder / str(ledger.pid(index)) for index in indexes]
        for file in files:
            file.write_text(str(round(delay_s * 10**6)))
        try:
            yield
        finally:
            for file in files:
                file.unlink()

    return slowed
