"""The test of an open bug is expected to fail, and only for its bug's own reason."""

import re

import pytest


def known_bug(name: str, shows: str, *, is_race: bool = False) -> pytest.MarkDecorator:
    """`name` is the bug's in docs/KNOWN-ISSUES.md, and `shows` a pattern in its failure.

    Any other failure fails the suite. So does a pass, unless the bug is a race.
    """

    def is_its_own(error: BaseException) -> bool:
        return any(re.search(shows, text) for text in _texts(error))

    raises = pytest.RaisesExc(BaseException, check=is_its_own)
    return pytest.mark.xfail(reason=name, raises=raises, strict=not is_race)


def _texts(error: BaseException) -> list[str]:
    """A task group wraps what was raised inside it."""
    if isinstance(error, BaseExceptionGroup):
        return [text for inner in error.exceptions for text in _texts(inner)]
    return [f"{type(error).__name__}: {error}"]
