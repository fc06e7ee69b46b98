"""Statistical tests run a share of their cases in `make test`, and all in `make thorough`."""

from collections.abc import Callable

import pytest

AtScale = Callable[[int, int], int]


def pytest_addoption(parser: pytest.Parser) -> None:
    # It runs the statistics that a short run cannot, such as the attack of
    # journal/decisions/a-dealers-clock.md. What more it catches was not measured. It is off because
    # it takes about an hour of one core (see the Makefile). Turn it on, by `make thorough`, after a
    # change to what those tests measure.
    parser.addoption("--thorough", action="store_true", help="run statistical tests in full")


@pytest.fixture(scope="session")
def at_scale(pytestconfig: pytest.Config) -> AtScale:
    return lambda quick, full: full if pytestconfig.getoption("thorough") else quick
