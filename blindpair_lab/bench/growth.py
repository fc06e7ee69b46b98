"""How the engine's cost grows with the prompt, the answer, the model and the batch."""

from collections.abc import Iterator
from typing import NamedTuple

from blindpair.base.errors import BlindpairError
from blindpair.model import catalogue
from blindpair_lab.bench import engine_bench
from blindpair_lab.bench.metered import Row


class Case(NamedTuple):
    varied: str
    model: str = "tiny"
    prompt_bytes: int = engine_bench.PROMPT_BYTES
    answer_tokens: int = engine_bench.ANSWER_TOKENS
    batch: int = 16


CASES = (
    *(Case("prompt", "tiny", size, 50) for size in (64, 256, 512, 768, 960)),
    *(Case("answer", "tiny", 64, tokens) for tokens in (16, 50, 150, 300, 600, 950)),
    *(Case("batch", batch=batch) for batch in (1, 2, 4, 8, 16, 32, 48)),
    *(Case("prompt", "small", size, 50, 1) for size in (64, 256, 512)),
    *(Case("answer", "small", 64, tokens, 1) for tokens in (16, 50, 150, 300)),
    *(Case("model", model, batch=1) for model in ("tiny", "small")),
)
_FIGURES = ("exchanges_per_token", "all_mb", "host_core_s", "dealer_core_s")


def measure(cases: tuple[Case, ...] = CASES) -> Iterator[Row]:
    for case in cases:
        lengths = case.prompt_bytes, case.answer_tokens
        found = engine_bench.measure(catalogue.load(case.model), case.batch, lengths=lengths)
        if not found["exact"]:
            raise BlindpairError(f"a shared answer differed from the reference: {case}")
        yield case._asdict() | {name: found[name] for name in _FIGURES}
