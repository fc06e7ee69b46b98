"""What leaves on a batch boundary: the attempts that may start, and their tickets.

Whoever reads the ledger must not be able to match a record to a client's link, nor mark one by
delaying that link. So tickets leave only together, and carry the boundary's time.
"""

import math
from collections import Counter, deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import chain
from random import Random

from blindpair.gateway.attempt import Attempt, State, Submitted
from blindpair.gateway.room import Room
from blindpair.ledger.records import TokenId
from blindpair.protocol.config import Rules
from blindpair.protocol.polls import BATCHES_COUNTED, coarse_size
from blindpair.protocol.tickets import FinalCount, Use

READING_S = 0.25
"""How long after its boundary a batch's starts wait for the ledger. That is half of what a batch
leaves of the promised 2 s. The rest is for our own process being late."""

_NO_LEDGER_AFTER_S = 3.0
_OWN_PAUSE_S = 1.0
_MOST_UNDER_WAY = 2  # batches, which last a ledger until it counts as lost
_POLL_JITTER_S = 0.05
POLLS_BETWEEN_PARTS = 15  # to fetch, ask and submit, if each is held for as long as a client bears
_DEADLINES_ALIKE_S = 10  # Any finer, and their order would show who had asked first in a batch.
_FEWEST_PLACES = 4  # for restarts, at each volunteer
_PLACES_IN_ALL = 512  # shared out in a small network, whose volunteers each have more to restart


@dataclass(frozen=True, eq=False, repr=False)
class Save:
    """Take these to the ledger, and call `Core.read`. Then call `Core.saved` in any case."""

    uses: dict[TokenId, Use]
    at_s: int  # the boundary, in Unix time
    counts: dict[TokenId, Mapping[FinalCount, tuple[bytes, int]]] = field(default_factory=dict)
    left_at_s: float = 0.0  # by the steady clock


class Queue:
    """The attempts that wait for a boundary, and the cap on simultaneous restarts.

    To start an attempt costs a committee far more than to carry it on. If all started again at
    once after a power cut, they would stall each other, and then start again
    (journal/decisions/a-collapse-of-retries.md). So a restart keeps one of a few places at each of
    its members until its first output, and the slower they become, the fewer are sent to them.
    """

    def __init__(self, random: Random, rules: Rules) -> None:
        self._random = random
        self.rules = rules
        self._gathered_at_s = 0.0
        self.was_frozen = False  # Our own process stood still before the last boundary.
        self._arrivals: list[tuple[Submitted, bool]] = []
        self._ready: list[Submitted] = []
        self._held_back: list[Submitted] = []
        self._restarting: list[Submitted] = []
        self.arrived = 0  # since the last boundary
        self._started = 0  # since the last boundary
        self._batch_sizes: list[int] = []
        self.is_jammed = False  # Restarts are waiting, and most places for them are taken.
        self.usual_size = 0
        self.longest_wait_s = 0.0  # for a boundary, which a restart may have to let pass

    def add(self, attempt: Submitted, *, is_restart: bool) -> None:
        self._arrivals.append((attempt, is_restart))
        self.arrived += 1

    def add_next_part(self, attempt: Submitted, earlier: Attempt) -> None:
        """It leaves a fixed time after the part before, which no deadline counts.

        Otherwise a relay could hold one client's polls, and a host or a replica would see whose
        next ticket came a batch late.
        """
        attempt.hold_until(earlier.ended_at_s + POLLS_BETWEEN_PARTS * self.rules.poll_period_s)
        self.add(attempt, is_restart=False)

    def offers_from_s(self, lost_at_s: float) -> float:
        """When to tell clients of a loss, so that their retries all leave in one batch.

        Each client polls at its own fraction of the second, and the batch that its retry caught
        would give that away (journal/decisions/what-the-attacker-found.md). So all wait for the
        batch that the unluckiest can reach: it needs one poll to hear, and one to submit.
        """
        poll_s, batch_s = self.rules.poll_period_s, self.rules.batch_s
        reached_at_s = lost_at_s + 2 * poll_s + _POLL_JITTER_S
        batches = math.ceil((reached_at_s - self._gathered_at_s) / batch_s)
        return self._gathered_at_s + (batches - 1) * batch_s - poll_s

    def all_polled_since_s(self, now_s: float) -> float:
        return now_s - self.rules.poll_period_s - _POLL_JITTER_S

    def gather(self, now_s: float) -> None:
        """On every boundary. Chance orders those of one batch, so that their arrival does not."""
        self.was_frozen = now_s - self._gathered_at_s > self.rules.batch_s + _OWN_PAUSE_S
        self._gathered_at_s = now_s
        due = [each for each in self._arrivals if each[0].due_at_s <= now_s]
        self._arrivals = [each for each in self._arrivals if each[0].due_at_s > now_s]
        self._random.shuffle(due)
        for attempt, is_restart in due:
            (self._held_back if is_restart else self._ready).append(attempt)
            if not self.was_frozen:
                self.longest_wait_s = max(self.longest_wait_s, now_s - attempt.due_at_s)
        self._count(self._started)
        self._started = self.arrived = 0

    def count_start(self) -> None:
        """Only an attempt whose ticket is saved is company. A spent token can queue too."""
        self._started += 1

    def release(self, volunteers: int) -> list[Submitted]:
        """All that were gathered, but for restarts with no place. The nearest deadline is first."""
        places = max(_FEWEST_PLACES, _PLACES_IN_ALL // max(1, volunteers))
        self._restarting = [each for each in self._restarting if _awaits_output(each)]
        taken = Counter(key for each in self._restarting for key in each.committee.members)
        leaving = [each for each in self._ready if each.state is State.QUEUED]
        in_line = [each for each in self._held_back if each.state is State.QUEUED]
        self._ready, self._held_back = [], []
        for attempt in sorted(in_line, key=lambda each: each.deadline_s // _DEADLINES_ALIKE_S):
            if any(taken[key] >= places for key in attempt.committee.members):
                self._held_back.append(attempt)
            else:
                taken.update(attempt.committee.members)
                self._restarting.append(attempt)
                leaving.append(attempt)
        # A few machines that sit on restarts can hold those back, but cannot fill most places.
        self.is_jammed = bool(self._held_back) and 2 * taken.total() > places * volunteers
        return leaving

    def _count(self, size: int) -> None:
        """Anyone may read `usual_size`, so no one arrival may show in it.

        It is the lower quartile, since a burst gives no company to whoever asks between bursts.
        """
        self._batch_sizes.append(size)
        if len(self._batch_sizes) == BATCHES_COUNTED:
            self.usual_size = coarse_size(sorted(self._batch_sizes)[BATCHES_COUNTED // 4])
            self._batch_sizes.clear()


class Writer:
    """The attempts that are `WRITING`, and the batches that the ledger has yet to answer.

    A batch does not wait for the answer to the one before, or a slow ledger would cost each attempt
    a second boundary. A token is in one of them at most. To write a ticket again changes nothing,
    so one that is still undecided after its batch just goes in the next.
    """

    def __init__(self) -> None:
        self.waiting: list[Submitted] = []  # for the next batch
        self._under_way: dict[Save, list[Submitted]] = {}
        self._unread = deque[Save](maxlen=2)  # the newest, since the ledger last read one
        # Counted in batches, so that a pause of our own is not taken for an outage.
        self._unanswered_s = self._next_s = 0.0
        self.room = Room()
        self._passings = 0  # empty batches in a row that were answered while a ticket was not

    @property
    def lacks_ledger(self) -> bool:
        return self._unanswered_s >= _NO_LEDGER_AFTER_S

    @property
    def is_overdue(self) -> bool:
        """The ledger may be lost. That is no cause to move clients, but none to accept more."""
        return self._unanswered_s >= _NO_LEDGER_AFTER_S / 2

    def has_room(self, queued: int) -> bool:
        """For a newcomer, beside so many that have yet to be added."""
        return queued + len(self.waiting) < self.room.tickets

    def add(self, attempt: Submitted) -> None:
        self.waiting.append(attempt)

    def next_batch(self, batch_s: float, at_s: int, now_s: float) -> Save | None:
        """On every boundary. An empty batch leaves too, or a quiet network's questions would show.

        It also tells whether the ledger is there.
        """
        self._unanswered_s, self._next_s = self._next_s, self._next_s + batch_s
        self.waiting = [each for each in self.waiting if each.state is State.WRITING]
        if len(self._under_way) >= _MOST_UNDER_WAY:
            return None
        busy = {token for save in self._under_way for token in save.uses}
        leaving = [each for each in self.waiting if each.token not in busy]
        del leaving[self.room.take(len(leaving)) :]
        save = Save({each.token: each.use for each in leaving}, at_s, left_at_s=now_s)
        self.waiting = [each for each in self.waiting if each.token not in save.uses]
        self._under_way[save] = leaving
        self._unread.append(save)
        return save

    def note_reading(self, save: Save) -> None:
        while save in self._unread:
            self._unread.popleft()

    def may_start_unread(self) -> list[Submitted]:
        """The newest batch's, if the one before was read. So an outage wastes no second one."""
        batch = self._under_way.get(self._unread[0], []) if len(self._unread) == 1 else []
        return [each for each in batch if each.state is State.WRITING]

    def take_back(self, save: Save, now_s: float, *, is_answered: bool) -> list[Submitted]:
        """Those of its attempts that are still to be decided."""
        if not is_answered:
            self.room.note_failure()
        else:
            self.room.note_answer(len(save.uses), now_s - save.left_at_s)
            self.note_reading(save)
            # Seats refuse a wrong clock's charges, and take its empty batches. One empty batch may
            # pass the tickets by chance, as when an outage ends.
            owed = chain(self.waiting, *self._under_way.values())
            has_passed = not save.uses and any(each.state is State.WRITING for each in owed)
            self._passings = self._passings + 1 if has_passed else 0
            if self._passings <= 1:
                self._unanswered_s = self._next_s = 0.0
        return [each for each in self._under_way.pop(save) if each.state is State.WRITING]


def _awaits_output(attempt: Submitted) -> bool:
    return attempt.state is not State.ENDED and attempt.output.count == 0 and not attempt.is_stalled
