"""A test that skips for want of root, a tool or the history has shown nothing. CI may have none."""

import re
from collections.abc import Generator

import pytest

_MAY_SKIP = re.compile(r"on ARM|only a thorough run")


def pytest_addoption(parser: pytest.Parser) -> None:
    # It is off because the suite must also run without root. `.ci/run` turns it on. See
    # journal/bugs/bug-e-17-tests-skipped-in-silence.md.
    parser.addoption("--no-skips", action="store_true", help="fail a test that cannot run here")


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(
    item: pytest.Item,
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if item.config.option.no_skips and report.skipped and isinstance(report.longrepr, tuple):
        *_, reason = report.longrepr
        if not (hasattr(report, "wasxfail") or _MAY_SKIP.search(reason)):
            report.outcome, report.longrepr = "failed", f"This test may not be skipped. {reason}"
    return report
