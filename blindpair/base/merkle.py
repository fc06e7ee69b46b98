"""Merkle trees, so that one signature serves many claims, and each can be shown without the rest.

Leaves must be digests of another purpose than their tree's.
"""

from collections.abc import Iterable

from blindpair.base.hashing import digest

_FILLER = bytes(32)


class Tree:
    def __init__(self, purpose: str, leaves: Iterable[bytes]) -> None:
        self._levels = [list(leaves)]
        while len(level := self._levels[-1]) > 1:
            level += [_FILLER] * (len(level) % 2)
            couples = zip(level[::2], level[1::2], strict=True)
            self._levels.append([_parent(purpose, one, other) for one, other in couples])

    @property
    def root(self) -> bytes:
        return self._levels[-1][0]

    def siblings(self, index: int) -> tuple[bytes, ...]:
        """From that leaf upwards."""
        return tuple(level[index >> height ^ 1] for height, level in enumerate(self._levels[:-1]))


def root_above(purpose: str, leaf: bytes, siblings: Iterable[bytes]) -> bytes:
    node = leaf
    for sibling in siblings:
        node = _parent(purpose, node, sibling)
    return node


def _parent(purpose: str, one: bytes, other: bytes) -> bytes:
    """Sorted, so that a proof needs no directions: only membership matters."""
    return digest(purpose, *sorted((one, other)))
