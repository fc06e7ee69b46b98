"""A whole attempt as an honest committee would have run it. It takes all of its secrets."""

from collections.abc import Iterator
from functools import cache
from typing import NamedTuple

from blindpair.model.model import Model
from blindpair.model.tokenizer import PAD_MULTIPLE
from blindpair.mpc.attempt import Assignment, Attempt, Cohort, Outcome
from blindpair.mpc.dealer import deal
from blindpair.mpc.job import Job, Side, masked_input_bytes
from blindpair.mpc.schedule import engine_for
from blindpair.mpc.seeds import host_seed


class Due(NamedTuple):
    """What both hosts should have released for one token, and the last chunk that it needed."""

    masked: int
    round_hashes: bytes
    chunk: int


def rerun(
    model: Model, job: Job, manifest: bytes, master: bytes, masked_input: bytes, blinder: bytes
) -> Iterator[Due]:
    engine, hosts = engine_for(model), []
    for side in Side:
        view = Assignment(manifest, job, host_seed(master, side), masked_input, blinder, (b"", b""))
        hosts.append(Attempt(engine, side, view))
    for chunk, preprocessing in enumerate(deal(model, job, master, manifest)):
        for attempt in hosts:
            attempt.add_dealt(preprocessing)
        while hosts[Side.A].waiting:
            if (outcome := _run_step(hosts)).token:
                yield Due(outcome.token[1], outcome.round_hashes, chunk)


@cache
def warm_up(model: Model) -> None:
    """Run a blank job, so that no request has to wait while the engine records its scripts."""
    job, blank = Job(PAD_MULTIPLE, 2), bytes(32)
    list(rerun(model, job, blank, blank, bytes(masked_input_bytes(job)), blank))


def _run_step(hosts: list[Attempt]) -> Outcome:
    of_a, of_b = (Cohort([attempt]) for attempt in hosts)
    while True:
        from_a, from_b = of_a.outgoing, of_b.outgoing
        of_b.advance(from_a)
        if outcomes := of_a.advance(from_b):
            return outcomes[0]
