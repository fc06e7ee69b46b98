"""The reference's answers to a whole workload, which would take one machine many minutes.

The volunteers' machines share the work while they wait for the start, and leave only digests.
"""

import asyncio
import multiprocessing
import os
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor

from blindpair.base.hashing import digest
from blindpair_lab.local.plan import cores
from blindpair_lab.local.processes import die_with
from blindpair_lab.trial.history import Record
from blindpair_lab.workloads.workload import Ask

Reference = Callable[[Ask, int], str | None]

_DIGEST_BYTES = 16
_ASKS_PER_PROCESS = 50
_NICEST = 19


async def digest_answers(reference: Reference, asks: Mapping[int, Ask]) -> dict[int, bytes]:
    pool, loop = _pool(len(asks)), asyncio.get_running_loop()
    try:
        jobs = (loop.run_in_executor(pool, reference, ask, ask.max_tokens) for ask in asks.values())
        answers = zip(asks, await asyncio.gather(*jobs), strict=True)
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
    return {number: _digest(answer) for number, answer in answers if answer is not None}


def references(
    reference: Reference,
    asks: Sequence[Ask],
    records: Sequence[Record],
    digests: Mapping[int, bytes],
) -> list[str | None]:
    """An answer with the reference's digest is the reference's. Any other is computed here."""
    texts = {record.ask: record.text for record in records}
    known: dict[int, str | None] = {
        number: text for number, text in texts.items() if digests.get(number) == _digest(text)
    }
    rest = [record for record in records if record.ask not in known]
    with _pool(len(rest)) as pool:
        wanted = [asks[record.ask] for record in rest], [record.reach for record in rest]
        answers = pool.map(reference, *wanted, chunksize=_ASKS_PER_PROCESS)
        known.update(zip((record.ask for record in rest), answers, strict=True))
    return [known.get(number) for number in range(len(asks))]


def _digest(answer: str) -> bytes:
    return digest("reference's answer", answer.encode())[:_DIGEST_BYTES]


def _pool(asks: int) -> ProcessPoolExecutor:
    processes = min(cores(), 1 + asks // _ASKS_PER_PROCESS)
    spawn = multiprocessing.get_context("spawn")
    return ProcessPoolExecutor(processes, spawn, _give_way, (os.getpid(),))


def _give_way(parent_pid: int) -> None:
    die_with(parent_pid)
    os.nice(_NICEST)
