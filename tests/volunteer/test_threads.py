"""A volunteer computes on several threads, with the same results."""

import asyncio
import contextlib
import threading
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import pytest

from blindpair.mpc.dealer import Chunk, Dealer
from blindpair.mpc.job import Side
from blindpair.protocol.envelopes import Seat
from blindpair.volunteer.channels import Channel, Peer
from blindpair.volunteer.node import Settings
from blindpair.volunteer.threads import Threads
from tests.support.committee import LiveCommittee
from tests.support.rig import Rig
from tests.support.waiting import eventually

PATIENCE_S = 60


def _threads(cores: float) -> Threads:
    return Threads(cores, Settings(dir="", config="", credential="", seats=1).throttle())


async def test_no_chunk_is_computed_on_the_thread_that_hosts(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    chunks, dealt_on = Dealer.chunks, set[threading.Thread]()

    def noting(dealer: Dealer, side: Side) -> Iterator[Chunk]:
        for chunk in chunks(dealer, side):
            dealt_on.add(threading.current_thread())
            yield chunk

    monkeypatch.setattr(Dealer, "chunks", noting)
    async with LiveCommittee(tmp_path).running() as live:
        asking = live.ask()
        await eventually(asking.has_ended)
    assert asking.is_answered()
    assert dealt_on
    assert threading.current_thread() not in dealt_on
    assert not any(thread.is_alive() for thread in dealt_on)


@pytest.mark.parametrize(("cores", "at_once"), [(0.5, 1), (1, 1), (2.5, 3)])
async def test_as_many_chunks_are_computed_at_once_as_cores_are_lent(
    cores: float, at_once: int
) -> None:
    threads, all_are_at_work = _threads(cores), threading.Barrier(at_once)

    def compute() -> int:
        all_are_at_work.wait(PATIENCE_S)
        return threading.get_ident()

    with contextlib.closing(threads):
        used = await asyncio.gather(*(threads.deal(compute) for _ in range(4 * at_once)))
    assert len(set(used)) == at_once


def test_a_chunk_is_dropped_if_its_request_ended_while_it_was_computed() -> None:
    rig = Rig()
    dealer, host = rig.member(Seat.DEALER_A), Channel(Peer.FED_HOST, rig.member(Seat.HOST_A).key)
    dealer.deals = False
    rig.ask()
    rig.until(lambda: dealer.core.next_order(host) is not None)
    order = dealer.core.next_order(host)
    assert order
    dealer.core.disconnect(host)
    order.compute()
    assert order.chunk
    assert dealer.core.deliver(order) is None
    assert dealer.core.next_order(host) is None


async def test_a_first_chunk_and_a_later_one_each_wait_for_no_crowd_of_the_other_kind() -> None:
    threads, order = _threads(1), list[bool]()
    kinds = [False] * 6 + [True] * 6
    with contextlib.closing(threads):
        await asyncio.gather(
            *(threads.deal(partial(order.append, it), is_urgent=it) for it in kinds)
        )
    assert order == [False, True] * 6
