import pytest

from blindpair.base.errors import Unavailable
from blindpair.judge.waiting import HEARINGS_AT_ONCE, WAITING_PER_OPERATOR, DisputeQueue, Turn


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
