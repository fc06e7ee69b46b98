"""What a rule is."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from tools.strict_check.run import Run

Cases = Iterator[tuple[object, str]]
"""For each case that a rule looks at: something true if it is broken, and what to say then."""


class Rule(NamedTuple):
    promises: str
    words: str
    cases: Callable[[Run], Cases]


def rule(promises: str, words: str) -> Callable[[Callable[[Run], Cases]], Rule]:
    return lambda cases: Rule(promises, words, cases)
