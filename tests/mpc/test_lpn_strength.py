"""What the best attacks that we know of would cost on a round of the PCG, in bits of work.

These are estimates, not proofs; docs/protocol/engine.md names their sources. Each is held to the
figures that emp-ot publishes for its own parameters. The attacker is given every sample.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import pytest

from blindpair.mpc.kernel import plain
from blindpair.mpc.kernel.script import BLOCK_LEAVES, SEGMENT_NODES, TAPS
from blindpair.mpc.pcg import ROUND_BLOCKS

MOST_DEGREE = 12
FLOOR_BITS = 150
"""Well above 128, because the published costs of these attacks have kept falling."""


class Problem(NamedTuple):
    unknowns: int
    blocks: int
    block_size: int  # one sample of each block is noisy

    @property
    def samples(self) -> int:
        return self.blocks * self.block_size

    def kept(self, guessed: int) -> tuple[tuple[int, int], ...]:
        """So many blocks keep so many samples, if `guessed` are taken to be free of noise."""
        each, with_more = divmod(guessed, self.blocks)
        left = self.block_size - each
        return (with_more, left - 1), (self.blocks - with_more, left)

    def luck_bits(self, guessed: int) -> float:
        return -sum(count * math.log2(left / self.block_size) for count, left in self.kept(guessed))


def regular_decoding_bits(problem: Problem) -> float:
    """Information-set decoding, with some noise enumerated (Esser and Santini 2024)."""
    blocks, size = problem.blocks, problem.block_size
    unknowns = problem.unknowns - blocks  # each block's noise adds up to 1
    costs = []
    for half in range(15):
        ways = math.log2(math.comb(blocks // 2, half))
        for extra in range(400):
            width = (unknowns + extra) / blocks
            luck = 2 * ways + 2 * half * math.log2(width / size)
            luck += (blocks - 2 * half) * math.log2(1 - width / size)
            listed = ways + half * math.log2(width)
            work = max(2 * math.log2(problem.samples - unknowns), 1 + listed, 2 * listed - extra)
            costs.append(math.log2(problem.samples) + work - luck)
    return min(costs)


def hybrid_bits(problem: Problem) -> float:
    """Guess until the quadratic equations "one noisy sample in a block" can be linearised (Wang et
    al. 2025; Kim et al. 2026). To be safe, a guess costs only the square of the unknowns left.
    """
    costs = []
    for guessed in range(0, problem.unknowns - problem.blocks, problem.blocks // 16):
        left = problem.unknowns - problem.blocks - guessed
        equations = sum(count * math.comb(size - 1, 2) for count, size in problem.kept(guessed))
        if equations >= math.comb(left, 2):
            costs.append(problem.luck_bits(guessed) + 2 * math.log2(left))
    return min(costs)


def algebraic_bits(problem: Problem) -> float:
    """Guess, and then linearise at any degree (Briaud and Oygarden 2023; Furue and Aikawa 2026),
    with the short rows that a sparse matrix gives. Dense rows are charged as short ones.
    """
    costs = []
    for guessed in range(0, problem.unknowns - problem.blocks, problem.blocks // 16):
        monomials = math.comb(problem.unknowns, _degree(problem, guessed))
        costs.append(problem.luck_bits(guessed) + math.log2(3 * (TAPS + 1) ** 2 * monomials**2))
    return min(costs)


def _degree(problem: Problem, guessed: int) -> int:
    """Where the system's Hilbert series first stops being positive."""
    powers, series = range(MOST_DEGREE + 1), np.ones(MOST_DEGREE + 1, object)
    checks = problem.samples - problem.unknowns
    kept = problem.kept(guessed)
    factors = [[math.comb(count, n) * (left - 1) ** n for n in powers] for count, left in kept]
    for factor in (*factors, [(-1) ** n * math.comb(checks + n - 1, n) for n in powers]):
        series = np.convolve(series, np.array(factor, object))
    return next((n for n in powers if series[n] <= 0), MOST_DEGREE)


def sparse_decoding_bits(problem: Problem, rows: np.ndarray | None = None) -> float:
    """Find few unknowns that have as many samples to themselves, and hope that none is noisy
    (after Agrawal et al. 2026). `rows` is the matrix; by default, a small uniform one like it.
    """
    if rows is None:
        rng, small = np.random.default_rng(1), 2**12
        rows = rng.integers(small, size=(small * problem.samples // problem.unknowns, TAPS))
    kept = problem.unknowns * _share_kept(rows)
    return math.log2(3 * TAPS * kept**2) - kept * math.log2(1 - 1 / problem.block_size)


def _share_kept(rows: np.ndarray) -> float:
    """Drops the rarest unknown, and its samples, until there are fewer samples than unknowns."""
    counts = np.bincount(rows.ravel())
    rows_of = np.split(np.argsort(rows.ravel()) // TAPS, counts.cumsum())
    is_live, live, left = np.ones(len(rows), bool), len(rows), len(counts)
    while live >= left:
        rarest = counts.argmin()
        gone = np.unique(rows_of[rarest][is_live[rows_of[rarest]]])
        np.subtract.at(counts, rows[gone].ravel(), 1)
        counts[rarest], is_live[gone] = rows.size, False
        live -= len(gone)
        left -= 1
    return left / len(counts)


OURS = Problem(TAPS * SEGMENT_NODES, ROUND_BLOCKS, BLOCK_LEAVES)  # each twin's
FERRET_B9, FERRET_B12 = Problem(2**16, 2400, 2**9), Problem(2**19, 4200, 2**12)
Attack = Callable[[Problem], float]


@pytest.mark.parametrize("attack", [regular_decoding_bits, hybrid_bits, algebraic_bits])
def test_a_round_is_well_beyond_128_bits(attack: Attack) -> None:
    assert attack(OURS) > FLOOR_BITS


def test_a_tap_in_each_segment_is_as_good_as_uniform_taps() -> None:
    on_ours = sparse_decoding_bits(OURS, plain.taps(bytes(16), 0, ROUND_BLOCKS))
    assert on_ours > max(FLOOR_BITS, sparse_decoding_bits(OURS) - 1)


@pytest.mark.parametrize(
    ("attack", "published"),
    [
        (regular_decoding_bits, (215.3, 231.4)),
        (algebraic_bits, (144.2, 141.2)),
        (sparse_decoding_bits, (148.8, 146.6)),
    ],
)
def test_the_estimates_agree_with_published_ones(
    attack: Attack, published: tuple[float, float]
) -> None:
    assert (attack(FERRET_B9), attack(FERRET_B12)) == pytest.approx(published, abs=2)


def test_the_hybrid_estimate_is_below_the_best_published_one() -> None:
    assert 156.4 - 20 < hybrid_bits(FERRET_B9) < 156.4
    assert 147.0 - 20 < hybrid_bits(FERRET_B12) < 147.0


def test_a_base_that_served_four_rounds_would_be_weak() -> None:
    assert algebraic_bits(OURS._replace(blocks=4 * ROUND_BLOCKS)) < 128
