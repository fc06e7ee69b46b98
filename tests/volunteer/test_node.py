import asyncio
import os
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.base.signing import Signer
from blindpair.model import catalogue
from blindpair.net.links import Links, split_address
from blindpair.protocol.committee_messages import Frame, Hello
from blindpair.protocol.dispatch import Outcome
from blindpair.protocol.envelopes import Seat
from blindpair.volunteer.capacity import Capacity, capacity_for, dearness
from tests.support.committee import LiveCommittee
from tests.support.waiting import eventually


@pytest.fixture
async def live(tmp_path: Path) -> AsyncIterator[LiveCommittee]:
    async with LiveCommittee(tmp_path).running() as committee:
        yield committee


async def test_two_pairs_answer_while_dealing_for_each_other(live: LiveCommittee) -> None:
    askings = [live.ask(pair=number % 2, length=30) for number in range(6)]
    await eventually(lambda: all(asking.has_ended() for asking in askings))
    assert all(asking.is_answered() for asking in askings)


async def test_hostile_callers_are_shut_out_and_disturb_nobody(live: LiveCommittee) -> None:
    asking = live.ask(length=100)
    await eventually(asking.text)
    host = live.roster[asking.committee.hosts[1]]
    _, writer = await asyncio.open_connection(*split_address(host.address))
    writer.write(os.urandom(1000))

    async def pose_as_partner(signer: Signer) -> None:
        with await Links(signer).dial(host.address, host.key) as link:
            link.post(encode(Hello(is_partner=True)))
            link.post(encode(Frame(b"nonsense")))
            with pytest.raises(Unavailable):
                await link.receive()

    own_dealer = live.nodes[asking.committee.dealers[1]].member.signer
    await asyncio.gather(pose_as_partner(Signer.generate()), pose_as_partner(own_dealer))
    writer.close()
    await eventually(asking.has_ended)
    assert asking.is_answered()


@pytest.mark.parametrize("seat", [Seat.HOST_A, Seat.DEALER_B])
async def test_a_member_that_leaves_finishes_its_work_first(
    live: LiveCommittee, seat: Seat
) -> None:
    asking = live.ask(length=100)
    await eventually(asking.text)
    leaver = asking.committee.members[seat]
    live.tasks[leaver].cancel()
    await eventually(live.tasks[leaver].done)
    await eventually(asking.has_ended)
    assert asking.is_answered()
    assert (live.adverts[leaver].hosting, live.adverts[leaver].dealing) == (0, 0)


async def test_a_vanished_partner_is_reported(live: LiveCommittee) -> None:
    asking = live.ask(length=900)
    await eventually(asking.text)
    await live.kill(asking.committee.hosts[0])
    await eventually(lambda: Seat.HOST_B in asking.ended)
    assert asking.report(Seat.HOST_B) == (Outcome.SILENT, Seat.HOST_A)


def test_each_limit_bounds_the_capacity() -> None:
    ample = capacity_for(1, 1500, 1000, 1000)
    assert capacity_for(0.25, 1500, 1000, 1000).hosting < ample.hosting
    assert capacity_for(1, 300, 1000, 1000).hosting < ample.hosting
    assert capacity_for(1, 1500, 40, 1000).hosting < ample.hosting
    assert capacity_for(2, 9000, 1000, 1000).hosting > capacity_for(1, 9000, 1000, 1000).hosting
    assert capacity_for(1, 1500, 1000, 20).dealing == 14
    with pytest.raises(BadInput):
        capacity_for(1, 100, 1000, 1000)


def test_a_dealer_takes_no_more_than_its_line_can_start_in_time() -> None:
    assert [capacity_for(1, 1500, 500, up).dealing for up in (2, 18, 100)] == [1, 12, 54]
    with pytest.raises(BadInput):
        capacity_for(1, 1000, 500, 1.3)


def test_a_dearer_model_takes_more_of_each_limit() -> None:
    assert dearness(catalogue.load("tiny")) == 1
    assert 8 < dearness(catalogue.load("dictionary-0.6")) < 12
    for each in [(0.25, 9000, 1000, 1000), (1, 1500, 1000, 1000)]:
        assert 1 < capacity_for(*each, 4).hosting <= capacity_for(*each).hosting / 4
    # A seat's line would carry `tiny-0.6`.
    older = dearness(catalogue.load("tiny-0.6"))
    assert capacity_for(1, 9000, 1000, 20, older).hosting == 14
    assert 1 < capacity_for(1, 9000, 1000, 20, 4 * older).hosting <= 14 / 4
    assert capacity_for(1, 1500, 500, 2, 4).hosting == 1


def test_the_roster_is_told_of_usual_answers_not_of_short_ones() -> None:
    assert Capacity(24, 24, tokens=1800).usual_answers == 6
    assert Capacity(24, 24).usual_answers == 24
