import gc
import os
import signal

import pytest

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # its idle threads spin
# Or gRPC restarts its threads in a child that is about to exec, and now and then aborts it.
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")

pytest_plugins = [
    "tests.support.agents",
    "tests.support.draws",
    "tests.support.earlier_release",
    "tests.support.ledger",
    "tests.support.issuers",
    "tests.support.network",
    "tests.support.front",
    "tests.support.scale",
    "tests.support.slow_syncs",
    "tests.support.stories",
    "tests.support.suite.runner",
    "tests.support.suite.skips",
    "tests.support.traps",
]


@pytest.fixture(autouse=True)
def _sigterm_as_it_was():
    """uvloop leaves its handler behind, and a later test's forked child could not be ended."""
    before = signal.getsignal(signal.SIGTERM)
    yield
    if signal.getsignal(signal.SIGTERM) != before:
        signal.signal(signal.SIGTERM, before)


@pytest.fixture(scope="module", autouse=True)
def _no_garbage_of_earlier_files():
    """A full collection stops a worker for 0.4 s or more, in whichever test it falls. And nodes
    that ran in this process have changed how often one comes."""
    before = gc.get_threshold()
    gc.collect()
    gc.freeze()
    yield
    gc.set_threshold(*before)


@pytest.fixture(scope="session", autouse=True)
def runtime_directory(tmp_path_factory: pytest.TempPathFactory) -> None:
    """Or each node that a test kills would leave its sealing keys in the machine's memory."""
    os.environ["RUNTIME_DIRECTORY"] = str(tmp_path_factory.mktemp("runtime"))
