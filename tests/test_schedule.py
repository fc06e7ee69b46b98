import pytest

from tests.support.schedule import LONG, PATIENT, next_file

SHORT = "tests/net/test_links.py"


def order_of(files: list[str], is_filler: bool) -> list[str]:
    waiting, taken = list(files), []
    while file := next_file(waiting, is_filler):
        waiting.remove(file)
        taken.append(file)
    return taken


def test_a_worker_takes_every_file_and_the_filler_only_patient_ones() -> None:
    files = [PATIENT[1], SHORT, LONG[1], PATIENT[0], LONG[0]]
    assert order_of(files, is_filler=False) == [*LONG[:2], SHORT, *PATIENT[:2]]
    assert order_of(files, is_filler=True) == [*PATIENT[:2]]


def test_the_lists_name_tests_that_exist(pytestconfig: pytest.Config) -> None:
    assert [name for name in (*LONG, *PATIENT) if not (pytestconfig.rootpath / name).exists()] == []
