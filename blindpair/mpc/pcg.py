"""The pseudorandom correlation generator (PCG): an attempt's shared bits, for 0.79 bytes each.

A pair of *nodes*, 16 bytes at each host, shares a bit: they are equal, or they differ by the secret
offset. Such sharings can be added, so a few make many. This is Ferret's expansion (Yang et al.
2020). Outputs come in *blocks*, and each block has a small point-function tree of its own:

    output i = leaf i of the block's tree  +  one node from each of the base's TAPS segments

The nodes are chosen in public. So the bits that the outputs share are samples of LPN, whose noise
is the tree's one marked leaf. They look random to each host, and the dealer may say in the clear
which to *flip*, to leave the bits that it wants. A tree's level costs 128 bits, and a flip one.

We run two such generators, *twins*, with their own bases and noise but the same public choices.
Their nodes lie side by side, so one load from memory serves both, and loads are what this costs.
A block has 256 outputs of each.

LPN is safe for only so many samples of one base. So blocks come in *rounds*, each with its own key,
and the end of a round, its *renewal*, makes what the next one needs:

    766 blocks   are handed out, flipped to the bits that the dealer wants
    128 blocks   are flipped to be level 5 of the next round's trees, which saves five levels
    130 blocks   are never flipped, so nobody sees their bits, and become the next round's base

A circuit with few outputs can afford a level more for each: its trees start at level 4, and 830
blocks are handed out. LPN is the same either way.

Round 0 is nothing but a renewal. Its base and all its trees' levels must be sent whole, so to save
bytes it has only the first twin, and twice the blocks. The kernel's second twin is thrown away.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from blindpair.base.hashing import Buffer, expand
from blindpair.mpc import seeds
from blindpair.mpc.job import Side
from blindpair.mpc.kernel.native import aligned
from blindpair.mpc.kernel.plain import Kernel
from blindpair.mpc.kernel.script import (
    BASE_NODES,
    BLOCK_BYTES,
    BLOCK_LEVELS,
    BLOCK_OUTPUTS,
    TWINS,
    Octets,
    Words,
)

ROUND_BLOCKS = 1024
_BASE_BLOCKS = BASE_NODES // BLOCK_OUTPUTS
_NODE_BYTES = 16
_NODE = np.dtype((np.void, _NODE_BYTES))  # NumPy copies these far faster than pairs of words
BASE_BYTES = BASE_NODES // TWINS * _NODE_BYTES


class Run(NamedTuple):
    """Consecutive blocks of one round. Its corrections are all their levels, then their flips."""

    round: int
    first: int
    end: int
    is_renewal: bool
    level_bytes: int
    size: int


class Rounds:
    """How they are cut, if their trees start at that level."""

    def __init__(self, start_level: int) -> None:
        self.start_level, self.start_nodes = start_level, 1 << start_level
        self.renewal = ROUND_BLOCKS * self.start_nodes * TWINS // BLOCK_OUTPUTS + _BASE_BLOCKS
        self.usable = ROUND_BLOCKS - self.renewal
        self.state_bytes = self.renewal * BLOCK_OUTPUTS * _NODE_BYTES  # a round's base and starts

    def runs(self, first_block: int, blocks: int) -> Iterator[Run]:
        """What makes the next `blocks` usable ones. A round is renewed only when more is wanted."""
        while blocks:
            number, first = divmod(first_block, self.usable)
            if not first:
                yield self._run(number, self.usable if number else 0, self.renewal, True)
            taken = min(blocks, self.usable - first)
            yield self._run(number + 1, first, taken, False)
            first_block += taken
            blocks -= taken

    def _run(self, number: int, first: int, blocks: int, is_renewal: bool) -> Run:
        level_bytes = (
            blocks * (BLOCK_LEVELS - self.start_level * bool(number)) * TWINS * _NODE_BYTES
        )
        size = level_bytes + (blocks - _BASE_BLOCKS * is_renewal) * BLOCK_BYTES
        return Run(number, first, first + blocks, is_renewal, level_bytes, size)

    def correction_bytes(self, first_block: int, blocks: int) -> int:
        """What each host is sent for `blocks` usable blocks, after `first_block` earlier ones."""
        return sum(run.size for run in self.runs(first_block, blocks))


class _Nodes:
    """One host's state in the current round. A dealer keeps host A's."""

    def __init__(
        self, kernel: Kernel, rounds: Rounds, side: Side, seed: bytes, manifest: bytes
    ) -> None:
        self._kernel, self.rounds, self._manifest = kernel, rounds, manifest
        self.offset = _offset_share(side, seed)
        self.key = _round_key(manifest, 0)
        self.base = _first_base(seed).repeat(TWINS, 0)
        self.starts = _roots(manifest, self.offset, rounds.renewal * TWINS)

    def expand(self, first: int, levels: Words, flips: Octets, out: Words) -> Words:
        """Writes those blocks' outputs at the start of `out`, and returns the rest of it."""
        starts, count = self.starts[first : first + len(levels)], len(levels) * BLOCK_OUTPUTS
        state = self.offset, self.base, starts
        self._kernel.expand(self.key, first, *state, levels, flips, out[:count])
        return out[count:]

    def renew(self, run: Run, levels: Words, flips: Octets) -> None:
        flips = np.concatenate([flips, np.zeros(_BASE_BLOCKS * BLOCK_BYTES, np.uint8)])
        outputs = empty_nodes(len(levels))
        if run.round:
            self.expand(run.first, levels, flips, outputs)
        else:
            levels = levels.reshape(len(levels) * TWINS, -1, 1, 2).repeat(TWINS, 2)
            flips = np.packbits(_unpacked(flips).repeat(TWINS), bitorder="little")
            self.expand(0, levels, flips, both := empty_nodes(len(levels)))
            outputs.view(_NODE)[:] = both.view(_NODE)[::TWINS]
        self.key = _round_key(self._manifest, run.round + 1)
        self.base = outputs[-BASE_NODES:]
        self.starts = outputs[:-BASE_NODES].reshape(ROUND_BLOCKS, -1, TWINS, 2)


class HostExpander:
    """No output is handed out twice."""

    def __init__(
        self, kernel: Kernel, rounds: Rounds, side: Side, seed: bytes, manifest: bytes
    ) -> None:
        self._nodes = _Nodes(kernel, rounds, side, seed, manifest)
        self._consumed = 0
        self.offset = self._nodes.offset

    def correct_base(self, correction: Buffer) -> None:
        """Host B must be given these `BASE_BYTES` before it expands anything."""
        self._nodes.base ^= _as_nodes(correction).repeat(TWINS, 0)

    def expand(self, corrections: Buffer, blocks: int) -> Words:
        """(blocks * BLOCK_OUTPUTS, 2). `corrections` has the size that `correction_bytes` gives."""
        unread = np.frombuffer(corrections, np.uint8)
        outputs = unwritten = empty_nodes(blocks)
        for run in self._nodes.rounds.runs(self._consumed, blocks):
            levels = unread[: run.level_bytes].view(np.uint64)
            levels = levels.reshape(run.end - run.first, -1, TWINS, 2)
            flips = unread[run.level_bytes : run.size]
            unread = unread[run.size :]
            if run.is_renewal:
                self._nodes.renew(run, levels, flips)
            else:
                unwritten = self._nodes.expand(run.first, levels, flips, unwritten)
        self._consumed += blocks
        return outputs


class DealerExpander:
    """Follows host A's nodes, and knows where host B's differ."""

    def __init__(self, kernel: Kernel, rounds: Rounds, master: bytes, manifest: bytes) -> None:
        seed_of_a, seed_of_b = (seeds.host_seed(master, side) for side in Side)
        self._kernel, self._master, self._consumed = kernel, master, 0
        self._of_a = _Nodes(kernel, rounds, Side.A, seed_of_a, manifest)
        self.offset: Words = self._of_a.offset ^ _offset_share(Side.B, seed_of_b)
        base_bits = _first_base_bits(master)
        self._deal_round(0, base_bits)
        apart = np.outer(self.offset, _unpacked(base_bits)[::TWINS]).T
        self.base_correction = (_first_base(seed_of_a) ^ _first_base(seed_of_b) ^ apart).tobytes()

    def program(self, bits: Octets, shown: Words) -> bytes:
        """The corrections that make the next outputs differ just where the packed `bits` are 1.

        Host A's first outputs go to `shown`, as many blocks as fill it. Mere bits cost far less.
        """
        blocks = len(bits) // BLOCK_BYTES
        corrections: list[Words | Octets] = []
        for run in self._of_a.rounds.runs(self._consumed, blocks):
            levels = self._levels[run.first : run.end]
            samples = self._samples[run.first * BLOCK_BYTES : run.end * BLOCK_BYTES]
            if run.is_renewal:
                flips = self._renew(run, levels, samples)
            else:
                flips = samples ^ bits[: len(samples)]
                bits = bits[len(samples) :]
                if count := min(len(shown) // BLOCK_OUTPUTS, len(levels)):
                    their_flips = flips[: count * BLOCK_BYTES]
                    shown = self._of_a.expand(run.first, levels[:count], their_flips, shown)
            corrections += [levels, flips]
        self._consumed += blocks
        return b"".join([np.ascontiguousarray(part).data for part in corrections])

    def _renew(self, run: Run, levels: Words, samples: Octets) -> Octets:
        noise, nodes = _noise(self._master, run.round + 1), self._of_a.rounds.start_nodes
        places = (noise & (nodes - 1)) * TWINS + np.arange(TWINS, dtype=np.uint64)
        one_hot = (np.uint64(1) << places).sum(1).astype(f"u{nodes * TWINS // 8}")  # by block
        flips: Octets = samples[: one_hot.nbytes] ^ one_hot.view(np.uint8)
        self._of_a.renew(run, levels, flips)
        self._deal_round(run.round + 1, samples[one_hot.nbytes :])
        return flips

    def _deal_round(self, number: int, base_bits: Octets) -> None:
        """All that does not depend on the wanted bits. It is cheapest in one piece."""
        key, noise = self._of_a.key, _noise(self._master, number)[: len(self._of_a.starts)]
        self._levels = self._kernel.deal_levels(key, self.offset, self._of_a.starts, noise)
        self._samples = self._kernel.samples(key, 0, base_bits, noise)
        if number == 0:  # only the first twin's are sent, packed as densely as two twins' would be
            self._levels = self._levels[:, :, 0].reshape(len(noise) // TWINS, -1, TWINS, 2)
            self._samples = _even_bits(self._samples)


def empty_nodes(blocks: int) -> Words:
    return aligned(2 * blocks * BLOCK_OUTPUTS).reshape(-1, 2)


def _unpacked(bits: Octets) -> Octets:
    """`np.unpackbits` would use each byte as an address, and LPN's first secret comes this way."""
    return (bits[:, None] >> np.arange(8, dtype=np.uint8) & 1).astype(np.uint8).ravel()


def _even_bits(bits: Octets) -> Octets:
    """By shifts and masks alone, since these bits are secret."""
    kept = bits.view(np.uint16) & 0x5555
    for shift, mask in ((1, 0x3333), (2, 0x0F0F), (4, 0x00FF)):
        kept = (kept | kept >> shift) & mask
    return kept.astype(np.uint8)


def _as_nodes(data: Buffer) -> Words:
    return np.frombuffer(data, np.uint64).reshape(-1, 2)


def _round_key(manifest: bytes, number: int) -> bytes:
    """Public. A guess at the offset can be tested against all the levels of one key at once."""
    return expand("pcg key", manifest, number.to_bytes(4, "little"), size=_NODE_BYTES)


def _offset_share(side: Side, seed: bytes) -> Words:
    """Host A's ends in 0 and host B's in 1, so exactly one of them applies each correction."""
    low, high = np.frombuffer(expand("pcg offset", seed, size=_NODE_BYTES), np.uint64).tolist()
    return np.array([low & ~1 | side, high], np.uint64)


def _roots(manifest: bytes, offset_share: Words, trees: int) -> Words:
    """Public salts keep them apart: two trees with one root would show the offset."""
    salts = expand("pcg roots", manifest, size=trees * _NODE_BYTES)
    return (_as_nodes(salts) ^ offset_share).reshape(-1, 1, 1, 2).repeat(TWINS, 2)


def _first_base(seed: bytes) -> Words:
    return seeds.RandomWords("pcg base", seed).draw(BASE_NODES // TWINS, 2)


def _first_base_bits(master: bytes) -> Octets:
    """LPN's first secret. A host that knew it could read the dealer's bits from the flips."""
    return np.frombuffer(expand("pcg base bits", master, size=BASE_NODES // 8), np.uint8)


def _noise(master: bytes, number: int) -> Octets:
    """Each tree's marked leaf. A host that knew them could solve for LPN's secret."""
    leaves = expand("pcg noise", master, number.to_bytes(4, "little"), size=ROUND_BLOCKS * TWINS)
    return np.frombuffer(leaves, np.uint8).reshape(ROUND_BLOCKS, TWINS)
