"""Loads the compiled kernel, says which of its paths this processor can run, and checks arrays."""

import ctypes
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np

from blindpair.mpc.kernel.script import Words

LINE_WORDS = 8  # a vector that straddles two cache lines takes twice as long
WORD, OCTET = np.dtype(np.uint64), np.dtype(np.uint8)

_no_bytes_at: Callable[[Any], Any] = (ctypes.c_char * 0).from_buffer
_BUILT = min(Path(__file__).parents[1].glob("_kernel.*.so"), default="_kernel.abi3.so")


@cache
def library(file: Path | None = None) -> ctypes.CDLL:
    """`file` names another build than the installed one."""
    loaded = ctypes.CDLL(str(file or _BUILT))
    loaded.supported_paths.restype = ctypes.c_char_p
    return loaded


def supported_paths() -> list[str]:
    """The instruction sets that this processor can use, fastest first."""
    return str(library().supported_paths().decode()).split()


def choose_path(path: str | None = None) -> str:
    """The fastest path, or the one that is named if the processor can run it."""
    if path is not None and path not in supported_paths():
        raise ValueError(f"this processor cannot run the {path} kernel")
    return path or supported_paths()[0]


def address(array: np.ndarray, shape: tuple[int, ...], kind: np.dtype = WORD) -> int:
    """Raises `ValueError` unless the kernel may take the array to be of that shape and kind."""
    flags = array.flags
    if not (flags.aligned and flags.c_contiguous and array.shape == shape and array.dtype == kind):
        raise ValueError(f"expected aligned words of {kind}, of shape {shape}, end to end")
    if flags.writeable:  # a third of the cost of `ctypes.data`
        return ctypes.addressof(_no_bytes_at(array))
    return array.ctypes.data


def aligned(words: int) -> tuple[Words, int]:
    """An empty array that starts a cache line, and its address."""
    whole = np.empty(words + LINE_WORDS, WORD)
    start = ctypes.addressof(_no_bytes_at(whole))
    skipped = -start // 8 % LINE_WORDS
    return whole[skipped : skipped + words], start + 8 * skipped
