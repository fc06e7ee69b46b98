"""Blame. All that a host sends follows from its view, and its view is noise.

So a judge can run one host's view again, compare the result with what that host signed, and
learn nothing of the question.

Two who collude pass the check. Against them it takes a `rerun`, from all of an attempt's secrets.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cache
from itertools import accumulate
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from blindpair.base.codec import Message
from blindpair.base.errors import DealerFault, PeerFault
from blindpair.model.model import Model
from blindpair.model.tokenizer import PAD_MULTIPLE
from blindpair.mpc.attempt import Assignment, Attempt, Cohort, Outcome
from blindpair.mpc.check import SignedStatement, Statement
from blindpair.mpc.dealer import deal
from blindpair.mpc.job import MAX_STEPS, Job, Side, masked_input_bytes
from blindpair.mpc.kernel.script import Region
from blindpair.mpc.mac_check import COIN_BYTES, SUMS_BYTES
from blindpair.mpc.schedule import Engine, engine_for
from blindpair.mpc.seeds import host_seed


class Evidence(Message):
    """What the accused signed, and what it had received by then: each step's words, and then the
    coin and the sums of the last step's check.
    """

    signed: SignedStatement
    received: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=MAX_STEPS + 1)]


class Record:
    """What a host can show of its partner in one request. The shell may keep it past the end."""

    def __init__(self, sent: list[bytes]) -> None:
        self._sent = sent
        self._check_sent: list[bytes] = []  # by step, for those that the partner has signed
        self._latest: tuple[Sequence[Statement], int, bytes] | None = None

    def note(
        self, batch: Sequence[Statement], index: int, signature: bytes, check_sent: bytes
    ) -> None:
        self._latest = batch, index, signature
        self._check_sent.append(check_sent)

    def evidence(self) -> Evidence | None:
        """As of the last step that the partner signed, if there is one."""
        if self._latest is None:
            return None
        return self.evidence_for(SignedStatement.of(*self._latest))

    def evidence_for(self, signed: SignedStatement) -> Evidence:
        """As of a statement of the partner's, which may have come to us by way of others."""
        step = signed.statement.step
        return Evidence(signed, (*self._sent[: step + 1], *self._check_sent[step : step + 1]))


class SignedOutput(NamedTuple):
    """What a host signed for one token."""

    masked: int
    round_hashes: bytes | None = None  # unless only their digest was brought

    def differs_from(self, due: Outcome) -> bool:
        assert due.token
        return self.masked != due.token[1] or self.round_hashes not in (None, due.round_hashes)


class BadEvidence(PeerFault):
    """The accuser's transcript, or the dealer's chunks, are not the view that was signed."""


def deviated(
    model: Model,
    view: Assignment,
    preprocessing: Iterable[bytes],
    evidence: Evidence,
    host_key: bytes,
    released: Mapping[int, SignedOutput] | None = None,
) -> bool:
    """Whether the host signed for something that does not follow from its view.

    The caller must have checked `model`, `view` and `host_key` against the manifest, for the side
    that the evidence names. `preprocessing` and `evidence` may come from anyone. `released` holds
    tokens, by index, that the caller knows the host to have signed for as well.
    """
    claimed = evidence.signed.statement
    if claimed.manifest != view.manifest or not evidence.signed.is_from(host_key):
        raise BadEvidence("the accused did not sign this for this request")
    if len(evidence.received) != claimed.step + 2:
        raise BadEvidence("the transcript does not end at the signed step")
    *steps, check_received = evidence.received
    if len(check_received) != COIN_BYTES + SUMS_BYTES:
        raise BadEvidence("the transcript does not end with a check")

    engine, chunks = engine_for(model), iter(preprocessing)
    attempt = Attempt(engine, claimed.side, view)
    is_token_wrong = False
    for received in steps:
        _refill(attempt, chunks)
        outcome = _run_step(engine, attempt, received)
        if outcome.token and (signed := (released or {}).get(outcome.token[0])):
            is_token_wrong |= signed.differs_from(outcome)

    outcome.open_sums(check_received[:COIN_BYTES])
    outcome.commit(check_received[COIN_BYTES:])
    if (outcome.statement.preprocessing, outcome.statement.received) != (
        claimed.preprocessing,
        claimed.received,
    ):
        raise BadEvidence("this is not the view that the accused signed")
    return outcome.statement != claimed or is_token_wrong


def chunks_needed(model: Model, job: Job, signed: SignedStatement) -> int:
    """How many chunks of preprocessing the replay of that statement reads."""
    for count, steps in enumerate(accumulate(map(len, engine_for(model).chunks(job))), 1):
        if signed.statement.step < steps:
            return count
    raise BadEvidence("the job has no such step")


def _refill(attempt: Attempt, chunks: Iterator[bytes]) -> None:
    if attempt.waiting:
        return
    if attempt.chunks_fed == len(attempt.chunks) or (chunk := next(chunks, None)) is None:
        raise BadEvidence("the transcript is longer than the preprocessing")
    try:
        attempt.add_dealt(chunk)
    except DealerFault:
        raise BadEvidence("the preprocessing does not fit the job") from None


def _run_step(engine: Engine, attempt: Attempt, received: bytes) -> Outcome:
    step = attempt.waiting[0].step
    script = engine.host_script(attempt.side, step.form)
    if len(received) != 8 * step.rows * script.words[Region.RECEIVED]:
        raise BadEvidence("a step's transcript has the wrong length")
    theirs = np.frombuffer(received, np.uint64).reshape(step.rows, -1)
    cohort = Cohort([attempt])
    for opening in script.openings:
        outcomes = cohort.advance(theirs[:, opening])
    return outcomes[0]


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
            if (outcome := _run_together(hosts)).token:
                yield Due(outcome.token[1], outcome.round_hashes, chunk)


@cache
def warm_up(model: Model) -> None:
    """Run a blank job, so that no request has to wait while the engine records its scripts."""
    job, blank = Job(PAD_MULTIPLE, 2), bytes(32)
    list(rerun(model, job, blank, blank, bytes(masked_input_bytes(job)), blank))


def _run_together(hosts: list[Attempt]) -> Outcome:
    of_a, of_b = (Cohort([attempt]) for attempt in hosts)
    while True:
        from_a, from_b = of_a.outgoing, of_b.outgoing
        of_b.advance(from_a)
        if outcomes := of_a.advance(from_b):
            return outcomes[0]
