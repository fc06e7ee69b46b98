import asyncio
import contextlib

import pytest

from blindpair.base.errors import Unavailable
from blindpair.judge.waiting import (
    HEARINGS_AT_ONCE,
    SAFE_S,
    WAITING_PER_OPERATOR,
    DisputeQueue,
    Turn,
)
from blindpair.net.member import background
from blindpair.protocol.evidence import HEARING_S
from tests.support.paper import now_s, on_paper


def being_heard(turns: list[Turn]) -> list[Turn]:
    return [turn for turn in turns if turn.has_come.is_set()]


def test_one_operator_gets_one_hearing_and_a_short_line() -> None:
    queue = DisputeQueue()
    turns = [queue.join("swamper") for _ in range(1 + WAITING_PER_OPERATOR)]
    with pytest.raises(Unavailable):
        queue.join("swamper")
    turns.append(queue.join("honest"))
    assert being_heard(turns) == [turns[0], turns[-1]]


def test_many_false_accusers_delay_an_honest_one_by_one_hearing() -> None:
    queue = DisputeQueue()
    liars = [f"liar-{number}" for number in range(75)]
    for liar in liars:
        turn = queue.join(liar)
        assert turn.has_come.is_set()
        queue.leave(turn)
    turns = [queue.join(liar) for liar in liars]
    for _ in range(2):  # a charge that is upheld costs its bringer nothing
        assert len(being_heard(turns)) == HEARINGS_AT_ONCE
        honest = queue.join("honest")
        assert not honest.has_come.is_set()
        queue.leave(turns.pop(0))
        assert honest.has_come.is_set()
        honest.was_upheld = True
        queue.leave(honest)


def test_a_groups_false_charges_count_against_every_name_that_it_makes_up() -> None:
    queue = DisputeQueue()
    queue.leave(queue.join("liars/first"))
    others = [queue.join(f"group{number}/host") for number in range(HEARINGS_AT_ONCE)]
    made_up, honest = queue.join("liars/second"), queue.join("honest/host")
    queue.leave(others[0])
    assert being_heard([made_up, honest]) == [honest]


@pytest.mark.parametrize(
    "liars",
    [
        [f"honest/liar{number}" for number in range(4)],
        [f"group{number % 6}/liar{number}" for number in range(24)],
    ],
    ids=["of the honest host's group", "of six groups"],
)
def test_accusers_that_trickle_their_exhibits_keep_no_long_hearing_out(liars: list[str]) -> None:
    """They come again whenever they are put out. The honest case needs five minutes on end."""
    queue, waits = DisputeQueue(), list[float]()

    async def trickle(operator: str) -> None:
        while True:
            with contextlib.suppress(Unavailable):
                async with queue.take_turn(operator):
                    await asyncio.sleep(HEARING_S)
            await asyncio.sleep(1)

    async def play() -> None:
        async with background(*map(trickle, liars)):
            await asyncio.sleep(1)
            for _ in range(2):  # A member brings its case again, at least once.
                came_at_s = now_s()
                with contextlib.suppress(Unavailable):
                    async with queue.take_turn("honest/host"):
                        waits.append(now_s() - came_at_s)
                        await asyncio.sleep(300)
                    return
            raise AssertionError("the honest case was never heard to its end")

    on_paper(play())
    assert max(waits) <= 2 * SAFE_S
