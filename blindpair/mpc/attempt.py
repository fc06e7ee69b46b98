"""One host's state for one attempt, and the cohorts in which attempts run together."""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import takewhile
from typing import NamedTuple

import numpy as np

from blindpair.base.errors import DealerFault
from blindpair.base.hashing import digest
from blindpair.mpc import check, mac_check, seeds, transcript
from blindpair.mpc.dealer import SignedDigest, chunk_digest
from blindpair.mpc.job import Job, Side
from blindpair.mpc.kernel.script import BLOCK_OUTPUTS, Region, Rows, Words
from blindpair.mpc.pcg import BASE_BYTES, HostExpander
from blindpair.mpc.schedule import Engine, Step, cut_rows, inputs_by_position
from blindpair.mpc.wires import LOGS, RANDOM

_RESULTS = (Region.SENT, Region.RECEIVED, Region.PATH, Region.OUTPUT, *LOGS.values())


@dataclass(frozen=True, repr=False)
class Assignment:
    """A host's part of a question. Whoever builds one has checked it against the manifest."""

    manifest: bytes
    job: Job
    seed: bytes
    masked_input: bytes
    blinder: bytes  # a secret of the two hosts that no dealer has
    dealer_keys: tuple[bytes, bytes]  # by side


class Dealt(NamedTuple):
    """A step, with its preprocessing."""

    step: Step
    chunk: int
    chunk_digest: bytes
    pcg_corrections: memoryview
    coin_digests: memoryview
    given: dict[Region, Words]  # what its script reads; `prepare` adds the PCG's outputs
    mac_corrections: memoryview  # host A has none
    check_pads: Words


class _Exchanged(NamedTuple):
    """The words of one step."""

    number: int
    openings: Sequence[slice]
    by_side: tuple[Words, ...]  # (rows, words) each

    def round_hashes(self, manifest: bytes) -> bytes:
        word_bytes, sides = 8 * len(self.by_side[0]), [words.T.tobytes() for words in self.by_side]
        cuts = [slice(word_bytes * at.start, word_bytes * at.stop) for at in self.openings]
        halves = [side[cut] for cut in cuts for side in sides]
        return transcript.hash_rounds(halves, manifest, self.number)


@dataclass(repr=False)
class Outcome:
    """A step that has run, and its check. The check's methods are listed in their order."""

    attempt: "Attempt"
    number: int
    chains: tuple[bytes, bytes, bytes]  # of the preprocessing, what was sent, and what was received
    path: bytes  # the digest of the keys on the borrows' paths
    macs: mac_check.MacCheck
    token: tuple[int, int] | None  # its index in the answer, and its masked place in the alphabet
    exchanged: Sequence[_Exchanged | bytes]  # with a token: the steps since the one before

    def open_sums(self, their_coin: bytes) -> None:
        self._their_coin = their_coin
        self.sums = self.macs.open_sums(their_coin)

    def commit(self, their_sums: bytes) -> None:
        """The paths' keys and the MAC differences are compared as one digest.

        A liar cannot compute the key of a false edge, so then the digest tells it nothing. The
        blinder keeps a dealer, who knows all the rest, from testing guesses against it.

        A false coin may be the dealers' doing. So it too ends in a conflict, for a replay to judge.
        """
        view, side = self.attempt.assignment, self.attempt.side
        if self.macs.is_their_coin(self._their_coin):
            result = digest("check", view.blinder, self.path, self.macs.differences(their_sums))
        else:
            result = _failing_digest(view, self.number)
        self.opening = check.Opening(result, seeds.check_salt(view.seed, view.blinder, self.number))
        # The statement covers the check's own messages too, or a judge could be given other ones.
        self.check_sent = self.macs.coin + self.sums
        preprocessing, sent, received = self.chains
        self.statement = check.Statement(
            view.manifest,
            side,
            self.number,
            preprocessing,
            check.chain(sent, self.check_sent),
            check.chain(received, self._their_coin + their_sums),
            check.commit(view.manifest, side, self.number, self.opening),
        )

    @property
    def is_last(self) -> bool:
        return bool(self.token and self.token[0] + 1 == self.attempt.assignment.job.answer_length)

    @cached_property
    def round_hashes(self) -> bytes:
        """The token's part of the transcript. No frame needs it, so it can wait until one is
        flying.
        """
        if not self.token:
            return b""
        view = self.attempt.assignment
        round_hashes = _hashed(self.exchanged, view.manifest)
        return transcript.blind(round_hashes, view.blinder, view.manifest, self.token[0])


def _hashed(steps: Sequence[_Exchanged | bytes], manifest: bytes) -> bytes:
    return b"".join([s if isinstance(s, bytes) else s.round_hashes(manifest) for s in steps])


def _failing_digest(view: Assignment, step: int) -> bytes:
    """It comes from our own seed, or the partner could commit to it too, and pass the check."""
    return digest("false coin", view.blinder, view.seed, step.to_bytes(4, "little"))


class Attempt:
    def __init__(self, engine: Engine, side: Side, assignment: Assignment) -> None:
        self.assignment, self.manifest, self.side = assignment, assignment.manifest, side
        self.chunks = engine.chunks(assignment.job)
        self.chunks_fed = 0
        self.waiting: deque[Dealt] = deque()
        self.sent: list[bytes] = []  # by step: what a judge needs to replay the partner
        self.signed_digests: list[SignedDigest] = []  # that have not yet gone into the transcript
        self.is_over = False
        self.engine = engine
        self._expander = HostExpander(engine.kernel, side, assignment.seed, self.manifest)
        self._inputs = inputs_by_position(
            assignment.job,
            self.manifest,
            assignment.masked_input,
            [assignment.seed],
            self._expander.offset,
        )
        self._mac_keys = seeds.mac_key_shares(assignment.seed)
        self._pads = seeds.pads(assignment.seed)
        self._check_pads = seeds.check_pads(assignment.seed)
        intake = engine.host_script(side, engine.intake(assignment.job))
        self._memory = np.zeros(intake.words[Region.MEMORY], np.uint64)
        self._exchanged: list[_Exchanged | bytes] = []  # since the last token; or their hashes
        # A dealer knows every mask, so it could test guesses at the prompt against a bare hash.
        self._chains = (check.EMPTY, assignment.blinder, assignment.blinder)

    @property
    def chunks_spent(self) -> int:
        return self.waiting[0].chunk if self.waiting else self.chunks_fed

    def add_chunk(self, preprocessing: bytes, corrections: bytes, of_chunk: bytes) -> None:
        for_both = memoryview(bytearray(preprocessing))  # the kernel finds writable arrays sooner
        for_b = memoryview(corrections if self.side is Side.B else b"")
        steps = self.chunks[self.chunks_fed]
        base_bytes, mac_bytes = self._correction_bytes()
        if (len(preprocessing), len(for_b)) != (_size(steps), base_bytes + mac_bytes * len(steps)):
            raise DealerFault("a chunk of preprocessing has the wrong length")
        if base_bytes:
            self._expander.correct_base(for_b[:base_bytes])
        check_pads = self._check_pads.draw(len(steps), mac_check.RANDOM_WORDS)
        for number, step in enumerate(steps):
            own, for_both = for_both[: step.size], for_both[step.size :]
            keys_at = step.pcg_bytes + mac_check.COIN_DIGESTS_BYTES
            parts = (
                own[: step.pcg_bytes],
                own[step.pcg_bytes : keys_at],
                self._given(step, own[keys_at:]),
                for_b[base_bytes + number * mac_bytes :][:mac_bytes],
                check_pads[number],
            )
            self.waiting.append(Dealt(step, self.chunks_fed, of_chunk, *parts))
        self.chunks_fed += 1

    def _given(self, step: Step, dpf_keys: memoryview) -> dict[Region, Words]:
        """Made for a whole chunk at once, since between two steps the caches go cold."""
        random = RANDOM[self.side]
        pad_words = self.engine.host_script(self.side, step.form).words[random]
        return {
            Region.INPUT: self._inputs[step.positions],
            Region.MEMORY: self._memory,
            Region.DPF_KEYS: np.frombuffer(dpf_keys, np.uint64).reshape(step.rows, -1),
            random: self._pads.draw(step.rows, pad_words),
        }

    def add_dealt(self, dealt: bytes) -> None:
        """A chunk as `dealer.deal` gives it."""
        cut = _size(self.chunks[self.chunks_fed])
        preprocessing, corrections = dealt[:cut], dealt[cut:]
        self.add_chunk(preprocessing, corrections, chunk_digest(preprocessing, corrections))

    def _correction_bytes(self) -> tuple[int, int]:
        """What this host applies of the next chunk: for the PCG's first base, and for each step."""
        if self.side is Side.A:
            return 0, 0
        return 0 if self.chunks_fed else BASE_BYTES, mac_check.CORRECTION_BYTES

    def prepare(self) -> None:
        """If the next step begins a lot, gives each step of it the PCG's outputs, but only once."""
        first, step = self.waiting[0], self.waiting[0].step
        if not step.blocks or Region.ROOT_NODES in first.given:
            return
        lot = [first, *takewhile(lambda dealt: not dealt.step.blocks, [*self.waiting][1:])]
        words = self.engine.host_script(self.side, step.form).words
        nodes = self._expander.expand(first.pcg_corrections, step.blocks)
        for region, block in ((Region.ROOT_NODES, 0), (Region.TABLE_NODES, step.root_blocks)):
            rows = cut_rows(nodes[block * BLOCK_OUTPUTS :], len(lot) * step.rows, words[region])
            for dealt, own in zip(lot, np.split(rows, len(lot)), strict=True):
                dealt.given[region] = own

    def forget_words(self) -> None:
        """A replay accuses nobody, so it needs only their hashes."""
        self.sent[:] = [b""] * len(self.sent)
        self._exchanged = [_hashed(self._exchanged, self.manifest)]

    def end_step(self, dealt: Dealt, openings: Sequence[slice], results: Rows) -> Outcome:
        number, engine = len(self.sent), self.engine
        sent, received = results[Region.SENT], results[Region.RECEIVED]
        self.sent.append(sent.tobytes())
        latest = dealt.chunk_digest, self.sent[-1], received.tobytes()
        preprocessing, sent_chain, received_chain = map(check.chain, self._chains, latest)
        self._chains = preprocessing, sent_chain, received_chain

        by_side = (sent, received) if self.side is Side.A else (received, sent)
        self._exchanged.append(_Exchanged(number, openings, by_side))
        token, exchanged = None, []
        if engine.samples(dealt.step.form):
            index = dealt.step.start + 1 - self.assignment.job.input_length
            token = index, results[Region.OUTPUT].tobytes()[0]
            exchanged, self._exchanged = self._exchanged, []

        logs = [results[region] for region in LOGS.values()]
        macs = mac_check.MacCheck(
            *(engine.kernel, engine.model.ring, self.side, self._mac_keys),
            *(logs, dealt.check_pads, dealt.coin_digests, dealt.mac_corrections),
        )
        path = digest("path", results[Region.PATH].tobytes())
        return Outcome(self, number, self._chains, path, macs, token, exchanged)


def _size(steps: Sequence[Step]) -> int:
    return sum(step.size for step in steps)


class _Member(NamedTuple):
    attempt: Attempt
    dealt: Dealt
    rows: slice


class Cohort:
    """The next step of several attempts, all of one model and form, as one run of its script."""

    def __init__(self, attempts: Sequence[Attempt]) -> None:
        first, engine = attempts[0], attempts[0].engine
        self._script = engine.host_script(first.side, first.waiting[0].step.form)
        self.members: list[_Member] = []
        given, end = [], 0
        for attempt in attempts:
            attempt.prepare()
            dealt = attempt.waiting.popleft()
            start, end = end, end + dealt.step.rows
            self.members.append(_Member(attempt, dealt, slice(start, end)))
            given.append(dealt.given)
        self._run = engine.kernel.start(self._script, given)
        self._run.advance()
        self._openings = deque(self._script.openings)

    @property
    def outgoing(self) -> Words:
        """This exchange's words: (rows, words)."""
        return self._run.made[Region.SENT][:, self._openings[0]]

    def frame(self) -> bytes:
        """An attempt that is over keeps its place to the end of the step, but sends only zeros."""
        outgoing = self.outgoing
        for member in self.members:
            if member.attempt.is_over:
                outgoing[member.rows] = 0
        return outgoing.tobytes()

    def advance(self, theirs: Words) -> list[Outcome]:
        """Take the partner's answer to `outgoing`. Returns nothing until the step is over."""
        made = self._run.made
        made[Region.RECEIVED][:, self._openings.popleft()] = theirs
        self._run.advance()
        if self._openings:
            return []
        return [
            attempt.end_step(
                dealt, self._script.openings, {part: made[part][rows] for part in _RESULTS}
            )
            for attempt, dealt, rows in self.members
        ]
