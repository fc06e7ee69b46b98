"""Joining pages changes no byte, and never takes more memory than it is given."""

import mmap

import pytest

from blindpair.volunteer import heap

MB = 2**20


@pytest.mark.parametrize("room_mb", [-5, 0, 16])
def test_joining_pages_keeps_their_bytes_and_stays_within_its_room(room_mb):
    """One page in each 2 MB is in use, so to join them all would take 256 MB."""
    with mmap.mmap(-1, 256 * MB, mmap.MAP_PRIVATE) as sparse, heap._gauge() as resident_bytes:
        sparse[:: 2 * MB] = bytes(range(128))
        before = resident_bytes()
        assert len(list(heap._own_huge_pages())) >= 127
        heap.join_pages(room_mb * MB)
        assert resident_bytes() - before <= (max(room_mb, 0) + 2) * MB
        assert sparse[:: 2 * MB] == bytes(range(128))
