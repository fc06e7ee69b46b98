"""The batched MAC check of one step's openings, after SPDZ2k (Cramer et al. 2018).

For each opening a host has logged its shares of an *error*: the masked value, less what was seen.
If nobody lied, every error is zero in the readable bits. The bits above depend on the data.

1. The hosts reveal coins, which choose 41 random subsets of the errors. One random combination
   would not do, since in this ring it misses an error in the top bit half of the time.
2. They open only the upper bits of each subset's sum, under fresh pads, and take the readable bits
   to be zero. So this message is noise, whatever a liar did before.
3. Each works out its share of the difference between that claim's MAC and the true one. The shares
   are never sent: `check.py` only tests whether they cancel.

A dealer knows the coins, and so can deal the MAC of each sum's pads, which have none of their own.
"""

import hmac
from collections.abc import Sequence
from functools import cache

import numpy as np

from blindpair.base.hashing import Buffer, digest, expand
from blindpair.mpc.job import Side
from blindpair.mpc.kernel.plain import Kernel
from blindpair.mpc.kernel.script import SUBSETS, Words
from blindpair.mpc.wires import LOGS, readable_bits

COIN_BYTES = 16
COIN_DIGESTS_BYTES = 2 * COIN_BYTES

# There is a sum for the words with one MAC key, and a sum for those with two. So there are 3 MACs.
_SUM_OF_MAC = np.array([0, 1, 1])
_KEY_OF_MAC = np.array([[0], [0], [1]])
_SUM_BYTES = 5  # no MAC has more than 40 bits above the readable ones

SUMS_BYTES = len(LOGS) * SUBSETS * _SUM_BYTES
CORRECTION_BYTES = 8 * len(_SUM_OF_MAC) * SUBSETS
RANDOM_WORDS = COIN_BYTES // 8 + (len(LOGS) + len(_SUM_OF_MAC)) * SUBSETS


class _Randomness:
    """What one host's seed gives for a check: `RANDOM_WORDS`, cut up."""

    def __init__(self, words: Words) -> None:
        self.coin = words[: COIN_BYTES // 8].tobytes()
        pads = words[COIN_BYTES // 8 :].reshape(-1, SUBSETS)
        self.sum_pads, self.mac_pads = pads[: len(LOGS)], pads[len(LOGS) :]


def deal(
    kernel: Kernel, ring: int, mac_keys: Words, logs: Sequence[Words], random: Sequence[Words]
) -> tuple[bytes, bytes]:
    """For one step: the digests of the coins, and the corrections for host B.

    `logs` has the pads of its openings, (rows, 1, words) for each number of keys. `random` has
    `RANDOM_WORDS` for each host.
    """
    of_a, of_b = map(_Randomness, random)
    pads = np.concatenate(_subset_sums(kernel, of_a.coin, of_b.coin, logs))
    sums = pads + (of_a.sum_pads + of_b.sum_pads << _readable(ring))
    macs = sums[_SUM_OF_MAC] * mac_keys[_KEY_OF_MAC]
    corrections = macs - of_a.mac_pads - of_b.mac_pads
    return _coin_digest(of_a.coin) + _coin_digest(of_b.coin), corrections.tobytes()


class MacCheck:
    """One host's. `logs` has (rows, words) for each number of keys: all the errors, then MACs."""

    def __init__(
        self,
        kernel: Kernel,
        ring: int,
        side: Side,
        mac_keys: Words,
        logs: Sequence[Words],
        random: Words,
        coin_digests: Buffer,
        corrections: Buffer,
    ) -> None:
        self._kernel, self._ring, self._side, self._mac_keys = kernel, ring, side, mac_keys
        self._logs = [
            log.reshape(len(log), 1 + keys, log.shape[1] // (1 + keys))
            for keys, log in zip(LOGS, logs, strict=True)
        ]
        self._random = _Randomness(random)
        self._their_coin_digest = coin_digests[side.other * COIN_BYTES :][:COIN_BYTES]
        self._corrections = corrections
        self.coin = self._random.coin

    def is_their_coin(self, coin: bytes) -> bool:
        """With a coin of its own choice, a liar could search for subsets that miss its lie."""
        return hmac.compare_digest(_coin_digest(coin), self._their_coin_digest)

    def open_sums(self, their_coin: bytes) -> bytes:
        coins = (their_coin, self.coin) if self._side is Side.B else (self.coin, their_coin)
        one_key, two_keys = _subset_sums(self._kernel, *coins, self._logs)
        self._macs = np.concatenate([one_key[1:], two_keys[1:]]) + self._random.mac_pads
        errors = np.concatenate([one_key[:1], two_keys[:1]])
        # The shares' readable bits add up to zero, so one host rounds down and the other up.
        if self._side is Side.B:
            self._macs += np.frombuffer(self._corrections, np.uint64).reshape(-1, SUBSETS)
            upper = -(-errors >> _readable(self._ring))
        else:
            upper = errors >> _readable(self._ring)
        self._upper = upper + self._random.sum_pads
        return bytes(self._upper.view(np.uint8).reshape(-1, 8)[:, :_SUM_BYTES].tobytes())

    def differences(self, their_sums: bytes) -> bytes:
        """Equal at the two hosts, unless one has lied. `their_sums` has `SUMS_BYTES`."""
        theirs = np.zeros((len(LOGS) * SUBSETS, 8), np.uint8)
        theirs[:, :_SUM_BYTES] = np.frombuffer(their_sums, np.uint8).reshape(-1, _SUM_BYTES)
        claimed = self._upper + theirs.view(np.uint64).reshape(-1, SUBSETS) << _readable(self._ring)
        shares = self._macs - claimed[_SUM_OF_MAC] * self._mac_keys[_KEY_OF_MAC]
        comparable: Words = (-shares if self._side is Side.B else shares) << 64 - self._ring
        return comparable.tobytes()


def _subset_sums(
    kernel: Kernel, coin_a: bytes, coin_b: bytes, logs: Sequence[Words]
) -> list[Words]:
    keys = digest("subsets", coin_a, coin_b)
    return [kernel.subset_sums(keys[:16], logs[0]), kernel.subset_sums(keys[16:], logs[1])]


def _coin_digest(coin: bytes) -> bytes:
    return expand("coin", coin, size=COIN_BYTES)


@cache
def _readable(ring: int) -> Words:
    return np.array([[readable_bits(ring, keys)] for keys in LOGS], np.uint64)
