"""What leaves on a batch boundary: the attempts that may start, and every write to the ledger.

Whoever reads the ledger must not be able to match a record to a client's link, nor mark one by
delaying that link. So writes leave only together, in shuffled order, and what is written follows
from what the committees have produced, never from what clients have fetched. That is only in the
receipts, which are sealed.

Each batch is worked out afresh from the attempts, and each write states a total. So a batch that
the ledger may or may not have saved needs no care: the next one says the same again.
"""

import math
from collections import Counter, deque
from dataclasses import dataclass
from random import Random

from blindpair.gateway.attempt import Attempt, Ending, State
from blindpair.ledger import meter
from blindpair.ledger.meter import Debit, Meter, Settle, Write
from blindpair.protocol.config import Rules
from blindpair.protocol.polls import BATCHES_COUNTED, coarse_size

_NO_LEDGER_AFTER_S = 3.0
# A gateway that has the ledger needs three batches to answer a recall. A dead one never does.
_RECALL_WITHIN_S = 9.0
# For so long after its last debit or reply, a client may find a wrong tag in the last output.
_OBJECTIONS_WITHIN_S = 9.0
_OWN_PAUSE_S = 1.0
_MOST_UNDER_WAY = 2  # batches, which last a ledger until it counts as lost
_POLL_JITTER_S = 0.05
_FEWEST_PLACES = 4  # for restarts, at each volunteer
_PLACES_IN_ALL = 512  # shared out in a small network, whose volunteers each have more to restart


@dataclass(frozen=True, repr=False)
class Save:
    """Take these writes to the ledger, and then call `Core.saved`, in the order of the saves."""

    writes: list[Write]
    recalls: list[tuple[bytes, int]]  # see `metering.Recall`


class Queue:
    """The attempts that wait for a boundary, and the cap on simultaneous restarts.

    To start an attempt costs a committee far more than to carry it on. If all who had lost a
    gateway started again at once, they would stall each other, and then start again
    (journal/a-collapse-of-retries.md). So a restart keeps one of a few places at each of its
    members until its first output, and the slower they become, the fewer are sent to them.
    """

    def __init__(self, random: Random, rules: Rules) -> None:
        self._random = random
        self.rules = rules
        self.gathered_at_s = 0.0
        self._stopped_at_s = -math.inf  # when we last were frozen, or had no ledger
        self._arrivals: list[tuple[Attempt, bool]] = []
        self._ready: list[Attempt] = []
        self._held_back: list[Attempt] = []
        self._restarting: list[Attempt] = []
        self._started = 0  # since the last boundary
        self._batch_sizes: list[int] = []
        self.is_jammed = False  # Restarts are waiting, and most places for them are taken.
        self.usual_size = 0
        self.longest_wait_s = 0.0

    def add(self, attempt: Attempt, *, is_restart: bool) -> None:
        self._arrivals.append((attempt, is_restart))

    def offers_from_s(self, lost_at_s: float) -> float:
        """When to tell clients of a loss, so that their retries all leave in one batch.

        Each client polls at its own fraction of the second, and the batch that its retry caught
        would give that away (journal/what-the-attacker-found.md). So all wait for the batch that
        the unluckiest can reach: it needs one poll to hear, and one to submit.
        """
        poll_s, batch_s = self.rules.poll_period_s, self.rules.batch_s
        reached_at_s = lost_at_s + 2 * poll_s + _POLL_JITTER_S
        batches = math.ceil((reached_at_s - self.gathered_at_s) / batch_s)
        return self.gathered_at_s + (batches - 1) * batch_s - poll_s

    def gather(self, now_s: float, *, lacks_ledger: bool = False) -> None:
        """On every boundary. Chance orders those of one batch, so that their arrival does not."""
        if lacks_ledger or self._was_frozen(now_s):
            self._stopped_at_s = now_s
        self.gathered_at_s = now_s
        self._random.shuffle(self._arrivals)
        for attempt, is_restart in self._arrivals:
            attempt.gathered_at_s = now_s
            (self._held_back if is_restart else self._ready).append(attempt)
        self._arrivals.clear()
        self._count(self._started)
        self._started = 0

    def count_start(self, attempt: Attempt, now_s: float) -> None:
        """Only an attempt that the ledger has counted is company. A spent token can queue too.

        Its wait lasts until its committee starts. One that met an outage says nothing of batches.
        """
        self._started += 1
        met_outage = attempt.queued_at_s < self._stopped_at_s or self._was_frozen(now_s)
        if not (met_outage or attempt.was_held_back):
            self.longest_wait_s = max(self.longest_wait_s, now_s - attempt.queued_at_s)

    def _was_frozen(self, now_s: float) -> bool:
        return now_s - self.gathered_at_s > self.rules.batch_s + _OWN_PAUSE_S

    def release(self, volunteers: int) -> list[Attempt]:
        """All that were gathered, except for the restarts that find no place."""
        places = max(_FEWEST_PLACES, _PLACES_IN_ALL // max(1, volunteers))
        self._restarting = [each for each in self._restarting if _awaits_output(each)]
        taken = Counter(key for each in self._restarting for key in each.committee.members)
        leaving = [each for each in self._ready if each.state is State.QUEUED]
        in_line = [each for each in self._held_back if each.state is State.QUEUED]
        self._ready, self._held_back = [], []
        for attempt in in_line:
            if any(taken[key] >= places for key in attempt.committee.members):
                attempt.was_held_back = True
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


class Accounts:
    """The attempts whose meters may need another write.

    While the ledger is slow, a batch does not wait for the answer to the one before, or an attempt
    would lose a second boundary too. A token is in one of those under way at most. When a prompt
    ledger falls silent, nothing follows, so that newcomers can still be refused for free.
    """

    def __init__(self, random: Random, batch_s: float, deadline_s: float) -> None:
        self._random = random
        self.batch_s, self.deadline_s = batch_s, deadline_s
        self.open: dict[Attempt, None] = {}  # oldest first
        self._renewing: dict[Attempt, None] = {}  # whose receipts may have to rise, even once ended
        self._under_way: deque[list[tuple[Attempt, Write]]] = deque()  # oldest first
        self._overdue = 0  # of those, which have outlasted a boundary
        self._is_slow = False  # The last batch was answered, and was overdue.
        # Counted in batches, so that a pause of our own is not taken for an outage.
        self._unanswered_s = -batch_s

    @property
    def lacks_ledger(self) -> bool:
        return self._unanswered_s >= _NO_LEDGER_AFTER_S

    @property
    def may_write(self) -> bool:
        return len(self._under_way) < (_MOST_UNDER_WAY if self._is_slow else 1)

    def tick(self) -> None:
        self._unanswered_s += self.batch_s
        self._overdue = len(self._under_way)

    def settle(self, attempt: Attempt, most: int) -> None:
        """It will never send more than `most`. If it is yet to be counted, it is open already."""
        attempt.limit = min(attempt.limit, most)
        attempt.is_settling = True
        if attempt.ordinal:
            self.open[attempt] = None

    def next_batch(self) -> Save:
        """An empty batch leaves too: it shows whether the ledger is there."""
        for attempt in list(self._renewing):
            attempt.handover.tick(self.batch_s, self.deadline_s)
            if attempt.is_settling or attempt.handover.is_over:
                del self._renewing[attempt]
        busy = {write.token for batch in self._under_way for _, write in batch}
        free = (each for each in self.open | self._renewing if each.token not in busy)
        writes = ((attempt, _next_write(attempt)) for attempt in free)
        due = [(attempt, _with_receipt(attempt, write)) for attempt, write in writes if write]
        # An attempt is settled before its successor is counted, which may need what it gives back.
        # Mere renewals go first, in the order of their tokens' hashes.
        ranks = {it.token: self._random.random() for it, _ in due if not _is_debited(it)}
        due.sort(key=lambda it: (ranks.get(it[0].token, 0), it[0].token, it[0].name.number))
        self._under_way.append(due)
        recalls = [(each.token.handle, each.name.number) for each in self.open if each.short_for_s]
        self._retire_the_ended()
        return Save([write for _, write in due], recalls)

    def saved(
        self, results: list[Meter | meter.Refusal] | None
    ) -> list[tuple[Attempt, meter.Refusal | None]]:
        """The attempts that were debited or refused. `None` if the ledger did not answer."""
        batch = self._under_way.popleft()
        self._is_slow = results is not None and self._overdue > 0
        self._overdue = max(0, self._overdue - 1)
        if results is None:
            return []
        self._unanswered_s = -self.batch_s
        decided: list[tuple[Attempt, meter.Refusal | None]] = []
        for (attempt, write), result in zip(batch, results, strict=True):
            if isinstance(write, Settle):
                is_current = write._replace(receipt=b"", kept=b"") == _next_write(attempt)
                if is_current:  # or else it has been forgotten meanwhile
                    del self.open[attempt]
            elif isinstance(result, Meter) and result.entries[-1].attempt != attempt.name:
                attempt.owed = meter.owed(result, write)
                decided.append((attempt, meter.Refusal.SHORT))
            elif isinstance(result, Meter):
                attempt.note_debit(result)
                self._renewing[attempt] = None
                attempt.short_for_s = 0.0
                decided.append((attempt, None))
            elif result is not meter.Refusal.SHORT or attempt.state is State.ENDED:
                decided.append((attempt, result))
            else:
                attempt.was_held_back = True
                attempt.short_for_s += self.batch_s
        for attempt, refusal in decided:
            if refusal:
                # Even a first debit may have been saved, unanswered, before a later attempt came.
                attempt.is_refused = True
                attempt.short_for_s = 0.0
                self.settle(attempt, attempt.sent)
        return decided

    def _retire_the_ended(self) -> None:
        """They need no write until a later attempt comes, or until they are forgotten."""
        for attempt in [it for it in self.open if it.state is State.ENDED and _is_debited(it)]:
            attempt.debited_for_s += self.batch_s
            if attempt.debited_for_s > _OBJECTIONS_WITHIN_S:
                del self.open[attempt]
                if not attempt.tokens_left:
                    attempt.output.drop_evidence()


def _is_debited(attempt: Attempt) -> bool:
    return _next_total(attempt) is None and not attempt.is_settling


def _next_total(attempt: Attempt) -> int | None:
    """If a debit is due."""
    total = meter.next_total(attempt.allowed, attempt.reach, attempt.limit)
    # The first debit is repeated whatever has happened, since only an answer tells if it charged.
    return total if total > attempt.allowed or not (attempt.ordinal or attempt.is_refused) else None


def _next_write(attempt: Attempt) -> Write | None:
    """Without its receipt and kept output."""
    token, name, output = attempt.token, attempt.name, attempt.output
    total = _next_total(attempt)
    if total is None and attempt.is_settling:
        is_whole = not attempt.tokens_left and attempt.ending is not Ending.OBJECTED
        closes = attempt.is_forgotten and is_whole
        made = (output.count, attempt.reach)
        settle = Settle(token, name, attempt.limit, closes, *made, attempt.was_declined)
        return settle._replace(setback=attempt.setback)
    if total is None and not attempt.handover.is_due:
        return None
    return Debit(
        token,
        name,
        attempt.length,
        attempt.allowed if total is None else total,
        attempt.is_retry,
        attempt.model,
        writes_off=attempt.short_for_s >= _RECALL_WITHIN_S and attempt.state is not State.ENDED,
        secret=attempt.handover.secret,
        has_seen_record=attempt.ordinal > 0,
        epoch=attempt.epoch,
        is_cornered=attempt.is_cornered,
        forgoes=attempt.forgoes,
        series=b"" if attempt.ordinal else attempt.series,
    )


def _with_receipt(attempt: Attempt, write: Write) -> Write:
    handover = attempt.handover
    if isinstance(write, Settle):
        receipt = handover.seal(attempt.sent)
        return write._replace(receipt=receipt, kept=attempt.kept(closes=write.closes))
    is_last = attempt.allowed < write.up_to == attempt.length
    receipt = handover.renew(attempt.sent, attempt.output.count, is_last)
    return write._replace(receipt=receipt, kept=attempt.kept())


def _awaits_output(attempt: Attempt) -> bool:
    return attempt.state is not State.ENDED and attempt.output.count == 0 and not attempt.is_stalled
