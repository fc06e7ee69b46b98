"""A file that is marked `story` follows one federation's life, so each test needs those before it.

Whoever selects one of them, by its name or with `-k`, therefore gets the earlier ones too.
"""

from collections.abc import Generator

import pytest

_WHOLE = pytest.StashKey[list[pytest.Item]]()


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "story: each test of the file needs those before it")


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report(
    collector: pytest.Collector,
) -> Generator[None, pytest.CollectReport, pytest.CollectReport]:
    report = yield
    collector.stash[_WHOLE] = [each for each in report.result if isinstance(each, pytest.Item)]
    return report


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    for file in {each.parent for each in items if each.get_closest_marker("story")}:
        assert file
        whole, chosen = file.stash[_WHOLE], [each for each in items if each.parent is file]
        first = items.index(chosen[0])
        items[:] = [each for each in items if each.parent is not file]
        items[first:first] = whole[: 1 + max(map(whole.index, chosen))]
