"""The lengths of answer that a committee is ever asked for. An odd one would mark whoever favours
it.
"""

from blindpair.model.tokenizer import CONTEXT_TOKENS

USUAL_MAX_TOKENS = 300

_STEP = 50
ANSWER_LENGTHS = (16, 32, *range(_STEP, CONTEXT_TOKENS, _STEP), CONTEXT_TOKENS - 1)


def round_up(tokens: int) -> int:
    return next(length for length in ANSWER_LENGTHS if length >= tokens)


def round_down(tokens: int) -> int:
    return max((length for length in ANSWER_LENGTHS if length <= tokens), default=0)
