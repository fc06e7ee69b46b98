"""A sketch of the engine, for schedules with long answers or many of them.

It keeps the engine's manners (lock step, preprocessing on request, drops that both hosts hear of)
and none of its secrets: a dealer's preprocessing is the master seed itself.
"""

import math
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple

from blindpair.base.codec import Decoder, Message, encode
from blindpair.base.signing import SIGNATURE_BYTES
from blindpair.client.query import Query
from blindpair.client.replay import Replay
from blindpair.model.tokenizer import ASCII, PRINTABLE
from blindpair.model.tokenizer import encode as encode_prompt
from blindpair.mpc import seeds
from blindpair.mpc.attempt import Assignment
from blindpair.mpc.dealer import Chunk, Dealer
from blindpair.mpc.host import Dropped, Event, Finished, Host, Released
from blindpair.mpc.job import Job, Side
from blindpair.mpc.replay import Record
from blindpair.mpc.transcript import Transcript
from blindpair.volunteer.channels import TICK_S, Engine
from blindpair.volunteer.pace import MARGIN, Pace, Promise, Window

EXCHANGE_S = 0.25
_TOKENS_PER_CHUNK = 24
_CHUNKS_AHEAD = 2


def continuation(tokens: bytes, count: int) -> bytes:
    """The stand-in model. Each token depends on all before it, so a bad resumption shows."""
    state, answer = 0, bytearray()
    for position in range(len(tokens) + count):
        if position >= len(tokens):
            answer.append(PRINTABLE[state % len(PRINTABLE)])
        state = (state * 31 + (tokens[position] if position < len(tokens) else answer[-1])) % 65521
    return bytes(answer)


async def replay(_model_file: bytes | Path, query: Query) -> Replay:
    """For a client's `replay_by`."""
    prompt = encode_prompt(query.prompt, query.max_tokens)
    return Replay(continuation(prompt, query.length).decode())


def _masked_answer(job: Job, masked_input: bytes, master: bytes, forged_at: int | None) -> bytes:
    tokens, _ = seeds.unmask_input(masked_input, master, job)
    answer = bytearray(continuation(tokens, job.answer_length))
    if forged_at is not None:
        at = forged_at % len(answer)
        answer[at] = PRINTABLE[PRINTABLE.index(answer[at]) - 1]
    return seeds.mask_output(ASCII, answer, master, job)


class Likeness(NamedTuple):
    """To a real host, for those who measure what it costs others."""

    exchange_s: float = EXCHANGE_S
    catch_up_s: float = 0.0  # of an exchange's lateness, since only some event can set one off
    transcript_of: Callable[[bytes, int], Transcript] = lambda _manifest, _index: Transcript()
    each_s: float = 0.0  # that each request in the batch adds to an exchange


def sketch_engine(
    tokens_per_exchange: int,
    likeness: Likeness | None = None,
    is_forged: Callable[[bytes], bool] = lambda _manifest: False,
) -> Engine:
    """If both hosts find that an attempt `is_forged`, they agree on one wrong token."""
    likeness = likeness or Likeness()
    late_s = max(0.0, TICK_S / 2 - likeness.catch_up_s)  # It waits for either host's next tick.
    times_s = likeness.exchange_s + late_s, MARGIN * likeness.each_s
    pace = partial(_Pace, Promise(*(each / tokens_per_exchange for each in times_s)))
    return Engine(partial(_Host, tokens_per_exchange, likeness, is_forged), _Dealer, pace)


class _Pace(Pace):
    """One exchange here stands for many, so the real meter would misread them."""

    def __init__(self, promised: Promise, now_s: float) -> None:
        super().__init__(now_s)
        self._promised = promised

    def promise(self, undisturbed: Promise, per_token: int, hosted: int, now_s: float) -> Promise:
        return self._promised

    def window(self, undisturbed: Promise, per_token: int, hosted: int, now_s: float) -> Window:
        return Window(hosted, math.inf)


class _Frame(Message):
    chunks_fed: dict[bytes, int]
    dropped: list[bytes]


_decode_frame: Decoder[_Frame] = Decoder(_Frame)


@dataclass
class _Run:
    assignment: Assignment
    answer: bytes = b""
    chunks_fed: int = 0
    released: int = 0


def _chunk_count(job: Job) -> int:
    return math.ceil(job.answer_length / _TOKENS_PER_CHUNK)


class _Dealer(Dealer):
    def __init__(self, _: object, job: Job, master: bytes, *__: object) -> None:
        self._master, self._job, self.chunk_count = master, job, _chunk_count(job)

    def tokens_in(self, chunks: int) -> int:
        return min(chunks * _TOKENS_PER_CHUNK, self._job.answer_length)

    def chunks(self, side: Side) -> Iterator[Chunk]:
        return (Chunk(i, self._master, bytes(SIGNATURE_BYTES)) for i in range(self.chunk_count))


class _Host(Host):
    def __init__(
        self, stride: int, likeness: Likeness, is_forged: Callable[[bytes], bool], *_: object
    ) -> None:
        self._stride, self._likeness, self._is_forged = stride, likeness, is_forged
        self._runs: dict[bytes, _Run] = {}
        self._drops, self.exchanges = [], 0
        self._mine: _Frame | None = None
        self._due_at_s, self._is_woken = 0.0, False

    def __len__(self) -> int:
        return len(self._runs)

    def admit(self, model: object, assignment: Assignment) -> Record:
        self._runs[assignment.manifest] = _Run(assignment)
        return Record([])

    def wanted(self, manifest: bytes) -> int:
        if (run := self._runs.get(manifest)) is None:
            return 0
        ahead = run.released // _TOKENS_PER_CHUNK + _CHUNKS_AHEAD
        return min(ahead, _chunk_count(run.assignment.job))

    def feed(self, manifest: bytes, chunk: Chunk) -> None:
        if run := self._runs.get(manifest):
            job, masked_input = run.assignment.job, run.assignment.masked_input
            if not run.answer:
                forged_at = int.from_bytes(manifest[-2:]) if self._is_forged(manifest) else None
                run.answer = _masked_answer(job, masked_input, chunk.preprocessing, forged_at)
            run.chunks_fed += 1

    def drop(self, manifest: bytes) -> None:
        if manifest in self._runs:
            self._drops.append(manifest)

    def wake(self) -> None:
        self._is_woken = True

    def send(self) -> bytes | None:
        is_due = self._is_woken or (self._runs and time.monotonic() >= self._due_at_s)
        if self._mine or not is_due:
            return None
        fed = {manifest: run.chunks_fed for manifest, run in self._runs.items()}
        self._mine, self._drops = _Frame(fed, self._drops), []
        return encode(self._mine)

    def answer(self, data: bytes) -> None:
        """Every exchange here releases tokens."""

    def idle(self) -> None:
        pass

    def receive(self, data: bytes) -> list[Event]:
        mine, theirs = self._mine, _decode_frame(data)
        assert mine
        self.exchanges += 1
        now_s, self._mine, self._is_woken = time.monotonic(), None, False
        began_at_s = min(now_s, max(self._due_at_s, now_s - self._likeness.catch_up_s))
        self._due_at_s = began_at_s + self._likeness.exchange_s + len(self) * self._likeness.each_s
        dropped = (each for each in mine.dropped + theirs.dropped if self._runs.pop(each, None))
        events: list[Event] = [Dropped(manifest) for manifest in dropped]
        self.begun = [manifest for manifest in self._runs if theirs.chunks_fed.get(manifest)]
        for manifest in self.begun:
            chunks = min(frame.chunks_fed.get(manifest, 0) for frame in (mine, theirs))
            events += self._release(manifest, chunks * _TOKENS_PER_CHUNK)
        return events

    def _release(self, manifest: bytes, limit: int) -> Iterator[Event]:
        run = self._runs[manifest]
        length = run.assignment.job.answer_length
        for index in range(run.released, min(run.released + self._stride, limit, length)):
            run.released += 1
            transcript = self._likeness.transcript_of(manifest, index)
            yield Released(manifest, index, run.answer[index], transcript)
        if run.released == length:
            del self._runs[manifest]
            yield Finished(manifest)
