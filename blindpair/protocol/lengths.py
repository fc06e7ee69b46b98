"""The lengths of answer that a committee is ever asked for. An odd one would mark whoever favours
it.
"""

import math
from functools import cache

from blindpair.model.tokenizer import LONGEST_ANSWER

USUAL_MAX_TOKENS = 300

_STEP = 50
ANSWER_LENGTHS = (16, 32, *range(_STEP, LONGEST_ANSWER, _STEP), LONGEST_ANSWER)

_WHOLE_EXCHANGES = 2700  # at a round trip of 50 ms they take 68 s, which meets the deadline


def round_up(tokens: int) -> int:
    return next(length for length in ANSWER_LENGTHS if length >= tokens)


def round_down(tokens: int) -> int:
    return max((length for length in ANSWER_LENGTHS if length <= tokens), default=0)


@cache
def always_whole(exchanges_per_token: int) -> int:
    """An answer of up to this length is never split: the usual one, or less on a deep model.

    No part is shorter than the shortest length, however deep the model is.
    """
    fitting = round_down(min(USUAL_MAX_TOKENS, _WHOLE_EXCHANGES // exchanges_per_token))
    return max(fitting, ANSWER_LENGTHS[0])


def count_parts(tokens: int, longest: int) -> int:
    return math.ceil(tokens / longest)


def first_part(tokens: int, longest: int) -> int:
    """Parts are about equal, so that each has time for a retry. `longest` is a round length."""
    return min(tokens, round_up(math.ceil(tokens / count_parts(tokens, longest))))
