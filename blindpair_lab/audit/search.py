"""Finding any twelve bytes of a million needles, in gigabytes.

A window of twelve bytes holds a whole eight-byte word at some multiple of four. So only those words
are looked up, and only the few that pass are looked at closely.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from blindpair_lab.audit.readings import readings, without_zeros

WINDOW_BYTES = 12
_WORD_BYTES = 8
_STRIDE = WINDOW_BYTES - _WORD_BYTES
_VARIETY_MIN = 5
_BLOCK_BYTES = 2**18  # fits the processor's cache
_SIEVE_SPARE_BITS, _SIEVE_BITS_MAX = 6, 28
_ODD = np.uint64(0x9E3779B97F4A7C15)

Hashes = NDArray[np.uint64]


def windows(needle: bytes, *, varied_only: bool) -> Hashes:
    """Runs and ramps are not varied: any table of numbers has them."""
    data = without_zeros(needle)
    if len(data) < WINDOW_BYTES:
        return np.zeros(0, np.uint64)
    rows = np.lib.stride_tricks.sliding_window_view(np.frombuffer(data, np.uint8), WINDOW_BYTES)
    is_varied = np.minimum(_variety(rows), _variety(np.diff(rows))) >= _VARIETY_MIN
    return _hashes(_words(data), np.flatnonzero(is_varied | (not varied_only)))


class Index:
    def __init__(self, needles: Iterable[bytes]) -> None:
        data = without_zeros(b"".join(needles)).ljust(WINDOW_BYTES, b"\0")
        words = _words(data)
        self._hashes = np.unique(_hashes(words, np.arange(len(data) - WINDOW_BYTES + 1)))
        self._first_sieve, self._second_sieve = _Sieve(words), _Sieve(self._hashes)

    def search(self, data: bytes) -> set[int]:
        """The needles' windows that are in any reading of `data`."""
        found: set[int] = set()
        for reading in readings(data):
            for start in range(0, len(reading) - WINDOW_BYTES + 1, _BLOCK_BYTES):
                found.update(self._scan(reading[start : start + _BLOCK_BYTES + WINDOW_BYTES]))
        return found

    def _scan(self, block: bytes) -> list[int]:
        words = _words(block)
        likely = _STRIDE * np.flatnonzero(self._first_sieve.passes(words[::_STRIDE]))
        starts = (likely[:, None] - np.arange(_STRIDE)).ravel()
        hashes = _hashes(words, starts[(starts >= 0) & (starts <= len(block) - WINDOW_BYTES)])
        hashes = hashes[self._second_sieve.passes(hashes)]
        nearest = np.searchsorted(self._hashes, hashes) % len(self._hashes)
        return list(hashes[self._hashes[nearest] == hashes].tolist())


class _Sieve:
    """Passes all of its members, and about one in a hundred of the rest."""

    def __init__(self, members: Hashes) -> None:
        bits = min(len(members).bit_length() + _SIEVE_SPARE_BITS, _SIEVE_BITS_MAX)
        self._shift = np.uint64(64 - bits)
        self._holes = np.zeros(2**bits, bool)
        self._holes[self._places(members)] = True

    def passes(self, values: Hashes) -> NDArray[np.bool_]:
        return self._holes.take(self._places(values))

    def _places(self, values: Hashes) -> NDArray[np.int64]:
        return ((values * _ODD) >> self._shift).view(np.int64)


def _words(data: bytes) -> Hashes:
    """The word that starts at each byte."""
    return np.ndarray(len(data) - _WORD_BYTES + 1, np.uint64, data, strides=(1,))


def _hashes(words: Hashes, starts: NDArray[np.intp]) -> Hashes:
    mixed = words[starts] * _ODD
    hashes: Hashes = (mixed ^ (mixed >> np.uint64(32))) * _ODD + words[starts + _STRIDE]
    return hashes


def _variety(rows: NDArray[np.uint8]) -> NDArray[np.intp]:
    counts: NDArray[np.intp] = 1 + np.count_nonzero(np.diff(np.sort(rows)), axis=1)
    return counts
