"""J-29: a gateway accepts no more than the ledger has lately been able to save."""

from collections import deque
from types import SimpleNamespace

import pytest

from blindpair.gateway.attempt import State
from blindpair.gateway.batch import Writer
from blindpair.ledger.calls import PATIENCE_S
from blindpair.protocol.polls import Reason
from tests.support.rehearsal import STEP_S, Rehearsal

BATCH_S = 1.5


class Gateway:
    """Its ledger takes each batch in turn, and saves none whose sender has given up."""

    def __init__(self, saves_per_s, delay_s=0.25):
        self.writer, self.now_s, self._free_at_s = Writer(), 0.0, 0.0
        self._saves_per_s, self._delay_s, self._replies = saves_per_s, delay_s, deque()

    def offer(self, per_s, seconds):
        """Returns how many a second were saved, and refused."""
        saved = refused = 0
        for _ in range(round(seconds / STEP_S)):
            self.now_s += STEP_S
            for _ in range(round(per_s * STEP_S)):
                if self.writer.is_overdue or not self.writer.has_room(0):
                    refused += 1
                else:
                    self.add()
            saved += self._step()
        return saved / seconds, refused / seconds

    def add(self):
        self.writer.add(SimpleNamespace(token=object(), use=None, state=State.WRITING))

    def _step(self):
        now_s, writer, saved = self.now_s, self.writer, 0
        while self._replies and self._replies[0][0] <= now_s:
            _, save, is_answered = self._replies.popleft()
            attempts = writer.take_back(save, now_s, is_answered=is_answered)
            saved += len(attempts) * is_answered
            for attempt in () if is_answered else attempts:
                writer.add(attempt)
        if now_s % BATCH_S == 0 and (save := writer.next_batch(BATCH_S, 0, now_s)):
            done_s = max(self._free_at_s, now_s) + len(save.uses) / self._saves_per_s
            self._free_at_s = min(done_s, now_s + PATIENCE_S)
            at_s = self._free_at_s + self._delay_s
            self._replies.append((at_s, save, done_s <= now_s + PATIENCE_S))
        return saved


@pytest.mark.parametrize("capacity", [60, 100, 400, 2000])
def test_at_five_times_its_capacity_the_ledger_is_kept_busy_and_soon_takes_all_again(capacity):
    gateway = Gateway(capacity)
    gateway.offer(capacity / 2, 15)
    gateway.offer(5 * capacity, 15)
    assert gateway.offer(5 * capacity, 60)[0] >= 0.9 * capacity
    gateway.offer(capacity / 2, 10)
    assert gateway.offer(capacity / 2, 30)[1] == 0


@pytest.mark.parametrize("usual", [0, 80])
def test_a_quick_ledger_refuses_no_burst(usual):
    gateway = Gateway(1000)
    gateway.offer(usual, 15)
    assert gateway.offer(320, 15)[1] == 0


def test_slow_seats_cannot_make_a_batch_smaller_than_hides_an_asker():
    gateway = Gateway(10**6, delay_s=2.5)
    gateway.offer(200, 15)
    assert gateway.offer(200, 60)[0] * BATCH_S >= 128


def test_more_retries_than_one_batch_can_save_are_all_saved():
    gateway = Gateway(100)
    for _ in range(1000):
        gateway.add()
    assert gateway.offer(0, 25)[0] * 25 == 1000


def test_a_newcomer_for_whom_the_ledger_has_no_time_is_told_to_come_back():
    world = Rehearsal(seats=20)
    world.run(0.5)
    world.core.writer.room.tickets = 2
    world._save = world.read
    world.ask(16), world.ask(16)
    world.run_until(lambda: len(world.core.in_flight) == 2)
    assert not world.core.writer.is_overdue
    third = world.ask(16)
    world.run_until(lambda: third.replies and third.replies[-1].decision)
    assert third.replies[-1].decision.reason is Reason.BUSY
