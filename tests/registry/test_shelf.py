"""Votes and their copies, in a real ledger."""

import contextlib
import os
from collections.abc import AsyncIterator
from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger.store import Change, Store
from blindpair.registry.shelf import Copy, Shelf, copied, restored
from blindpair.registry.votes import Vote, vote_digest
from tests.support.federation import Federation
from tests.support.ledger import LocalLedger

FEDERATION = Federation().populate(40)
VOTE = Vote(tuple(map(FEDERATION.enrolment, FEDERATION.machines)), (), ())


@pytest.fixture
async def store(ledger: LocalLedger) -> AsyncIterator[Store]:
    async with await ledger.empty_store() as store:
        yield store


async def test_copies_come_back_whole_beside_a_vote_of_several_pages(store: Store) -> None:
    own, *others = (
        replace(VOTE, reachable=tuple(os.urandom(32) for _ in range(count)))
        for count in (9000, 1, 9000)
    )
    shelf, beside = Shelf(store, "keeper0"), vote_digest(encode(own))
    await shelf.put(encode(own), ())
    kept = {beside: own}
    for other in others:
        kept[vote_digest(encode(other))] = other
        await shelf.keep(kept, beside)
    await shelf.put(encode(VOTE), needed={beside})
    for digest, vote in kept.items():
        assert await Shelf(store, "keeper0").get(digest, beside) == encode(vote)
    assert await shelf.get(bytes(32), beside) == await shelf.get(bytes(32)) == b""


async def test_a_long_vote_is_found_whole_or_not_at_all_and_a_late_write_spoils_none(store: Store):
    first, second = (
        encode(replace(VOTE, reachable=tuple(bytes([fill]) * 32 for _ in range(40_000))))
        for fill in (1, 2)
    )
    shelf, reader, commit = Shelf(store, "keeper0"), Shelf(store, "keeper0"), store.commit
    held_up: list[Change] = []

    async def hold_up_the_second(change: Change) -> bool:
        held_up.append(change)
        if len(held_up) == 2:
            raise Unavailable("held up")
        return await commit(change)

    with mock.patch.object(store, "commit", hold_up_the_second), pytest.raises(Unavailable):
        await shelf.put(first, ())
    assert await reader.get(vote_digest(first)) == await shelf.get(vote_digest(first)) == b""
    await shelf.put(second, ())
    assert not await commit(held_up[1])
    assert await reader.get(vote_digest(second)) == second


def test_a_copy_of_a_like_vote_is_small() -> None:
    other = encode(replace(VOTE, enrolments=VOTE.enrolments[:0:-1]))
    assert len(encode(copied(other, encode(VOTE)))) < len(other) / 50


@given(st.lists(st.lists(st.integers(0, 60) | st.binary(max_size=4)), min_size=8, max_size=10))
def test_any_copy_is_restored_or_blamed_on_its_holder(fields: list[list[int | bytes]]) -> None:
    with contextlib.suppress(PeerFault):
        assert restored(Copy(bytes(32), tuple(map(tuple, fields))), encode(VOTE))
