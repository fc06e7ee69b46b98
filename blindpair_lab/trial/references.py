"""The answers that the askers should have got."""

import contextlib
from itertools import islice

from blindpair.base.errors import BadInput
from blindpair.model import catalogue, reference, tokenizer
from blindpair_lab.local.network import MODEL
from blindpair_lab.workloads.workload import GROUPS, Ask


def is_valid(ask: Ask) -> bool:
    with contextlib.suppress(BadInput):
        return 0 <= ask.group < GROUPS and bool(tokenizer.encode(ask.prompt, ask.max_tokens))
    return False


def reference_answer(ask: Ask, tokens: int) -> str | None:
    """The reference's answer, to so many tokens. None if the ask is invalid."""
    if not is_valid(ask):
        return None
    answer = reference.generate(catalogue.load(MODEL), ask.prompt, ask.seed, ask.max_tokens)
    return "".join(islice(answer, tokens))
