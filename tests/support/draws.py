"""A test draws the same keys and examples in every run, so that one run foretells the next.

With `--new-draws` it draws others. See journal/decisions/the-same-draws-in-every-run.md.
"""

import os
import random
from collections.abc import Generator
from unittest import mock

import pytest
from hypothesis import HealthCheck, settings
from hypothesis.internal.conjecture import providers
from hypothesis.internal.constants_ast import Constants

_patches = pytest.MonkeyPatch()
os.register_at_fork(after_in_child=_patches.undo)  # or parent and child would draw alike


def pytest_addoption(parser: pytest.Parser) -> None:
    # It may find a case that the usual draws miss. It is off because a run may then fail where the
    # one before passed. `make thorough` turns it on; do so whenever you repeat a test.
    parser.addoption("--new-draws", action="store_true", help="draw new keys and examples")


def pytest_configure(config: pytest.Config) -> None:
    # No property here is about speed, and a busy core can stall any example.
    # A failure prints the decorator that replays its example.
    settings.register_profile(
        "untimed",
        deadline=None,
        suppress_health_check=[HealthCheck.too_slow],
        print_blob=True,
        derandomize=not config.getoption("new_draws"),
    )
    settings.load_profile("untimed")
    if not config.getoption("new_draws"):
        # It mixes in the constants of whatever has been imported, which differs between workers.
        mock.patch.object(providers, "_get_local_constants", Constants).start()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item: pytest.Function) -> Generator[None, object, object]:
    """It spans the set-up of the test's fixtures too, whatever their scope."""
    if not (item.config.getoption("new_draws") or _needs_new_keys(item)):
        random.seed(f"jitter {item.nodeid}")
        entropy = random.Random(f"entropy {item.nodeid}").randbytes
        _patches.setattr(os, "urandom", entropy)
        _patches.setattr(random, "_urandom", entropy)  # which `secrets` reads
    try:
        return (yield)
    finally:
        _patches.undo()


def _needs_new_keys(item: pytest.Function) -> bool:
    """A folder's key names its entries in the kernel's keyring, which outlive a run. The ledger's
    tests of faults draw, and print, their own seeds."""
    return "tmp_path" in item.fixturenames or item.nodeid.startswith("tests/ledger/")
