"""Votes and their copies, in a real ledger."""

import contextlib
import os
from collections.abc import AsyncIterator

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger.store import Store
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


def test_a_copy_of_a_like_vote_is_small() -> None:
    other = encode(replace(VOTE, enrolments=VOTE.enrolments[:0:-1]))
    assert len(encode(copied(other, encode(VOTE)))) < len(other) / 50


@given(st.lists(st.lists(st.integers(0, 60) | st.binary(max_size=4)), min_size=8, max_size=10))
def test_any_copy_is_restored_or_blamed_on_its_holder(fields: list[list[int | bytes]]) -> None:
    with contextlib.suppress(PeerFault):
        assert restored(Copy(bytes(32), tuple(map(tuple, fields))), encode(VOTE))
