"""How fast an attempt's output leaves, so that no one mishap can use up its credit token.

Output can count against a token although its client never had it: what follows a wrong tag in a
reply, a reply that is lost, and all that a receipt allowed when the gateway died. The token's spare
pays for that. So a gateway stakes only a part of the *slack*, which is what is left of the spare.
It stakes more only when the deadline needs it: to miss that is certain failure, and a death is not.

A receipt can rise only with a write, and no write may follow a poll. So writes keep a timetable,
until the client's time is up, whether or not it has had everything long ago.
"""

import math

from blindpair.ledger import meter, receipts
from blindpair.protocol.polls import TOKENS_PER_REPLY

_RENEW_EVERY = 3  # batches
_AWAY_AFTER = 3  # batches without a fetch
_LEAST_STAKE = 15  # for a batch; just what two deaths at the worst moments leave of the slack
_SHORTEST_TIME_S = 32  # With less, the least reply could be more than a wrong tag has left.
_LAST_CALL_S = 8.0  # before the deadline: time for a renewal, a slow write and some replies
_HURRIED_TOKENS_PER_S = 48
_SPARE_POLLS = 5
# In seconds before the rule's deadline. The sparse renewals pay for the dense ones.
_SPARSE_S = (12.0, 50.0)
_DENSE_S = (4.0, 8.0)


class Handover:
    def __init__(self, secret: bytes, nonce: bytes, length: int, left_s: int) -> None:
        self.secret, self._nonce, self._length = secret, nonce, length
        self.cap = 0  # No receipt that the ledger may hold says less.
        self._age_s, self._rule_left_s = 0.0, math.inf
        self._left_s = float(left_s)  # the client's own, which may show only in sealed counts
        # However little the slack, short replies may take only half of the client's time.
        self._least_reply = math.ceil(2 * length / max(_SHORTEST_TIME_S, left_s))
        self._slack = self._spare = meter.SPARE_TOKENS
        self._is_covered = False  # Its saved receipt will do for the whole answer.
        self._serial = 0
        self._due_in = _RENEW_EVERY
        self._unfetched_for = 0

    @property
    def is_over(self) -> bool:
        """The cap will rise no further. A client that wants more must make another attempt."""
        return self._rule_left_s < 0 and self._due_in <= 0

    @property
    def is_due(self) -> bool:
        return self._due_in <= 0 and not (self._is_covered or self.is_over)

    def stop(self, index: int) -> int:
        """How far a reply may go, for a client that has checked all before `index`."""
        stake = max(min(self._slack, self._spare) // 2, self._least_reply)
        if self._can_finish(index):
            replies = max(1, self._left_s - _SPARE_POLLS)
            # A host can choose this moment for a wrong tag, so a part of the spare stays safe.
            needed = math.ceil((self._length - index) / replies)
            stake = max(stake, min(needed, 3 * self._spare // 4))
        return min(self.cap, index + min(stake, TOKENS_PER_REPLY))

    def note_fetch(self) -> None:
        self._unfetched_for = 0

    def tick(self, batch_s: float, deadline_s: float, left_s: float) -> None:
        """Writes keep to `deadline_s`, the rule's, since `left_s` would date one of the polls."""
        self._left_s = left_s
        self._age_s += batch_s
        self._rule_left_s = deadline_s - self._age_s
        self._due_in = 0 if self._is_within(_DENSE_S) else self._due_in - 1
        self._unfetched_for += 1

    def renew(self, sent: int, reach: int, is_last_debit: bool) -> bytes:
        """The receipt for a debit. It may be saved unanswered, so a lower one binds at once."""
        cap = max(sent + _stake_of(self._slack), min(self._overdue(sent), reach))
        if self._is_careful:
            cap = sent if self._unfetched_for >= _AWAY_AFTER else min(cap, reach)
        self.cap = min(self.cap, cap)
        every = _RENEW_EVERY + self._is_within(_SPARSE_S)
        self._due_in = 1 if is_last_debit or self._is_careful else every
        return self.seal(cap)

    def seal(self, count: int) -> bytes:
        self._serial += 1
        return receipts.seal(self.secret, self._nonce, self._serial, count)

    def saved(self, record: meter.Meter) -> None:
        """The ledger's answer to a debit."""
        *earlier, ours = record.entries
        self.cap = ours.most_sent(self.secret)
        yielded = sum(each.most_sent(self.secret) for each in earlier)
        spent = sum(each.spent for each in earlier if not each.is_open)
        was_careful, given = self._is_careful, record.length - self._length
        self._slack = meter.SPARE_TOKENS - max(0, yielded - given)
        self._spare = record.allowance - record.length - max(0, spent - given)
        is_short_of_stake = was_careful or self._is_careful or not ours.receipt
        self._is_covered = not is_short_of_stake and self._length <= _stake_of(self._slack)
        if is_short_of_stake:
            self._due_in = 1

    def _is_within(self, span_s: tuple[float, float]) -> bool:
        return span_s[0] < self._rule_left_s <= span_s[1]

    def _overdue(self, sent: int) -> int:
        """What must be free to leave by now. It waits till late, so that the risk is brief."""
        if not self._can_finish(sent):
            return 0
        if self._unfetched_for >= _AWAY_AFTER:  # It may never be back, so no more than it can lose.
            return sent + self._slack if self._left_s <= _LAST_CALL_S else 0
        return self._length - int(_HURRIED_TOKENS_PER_S * max(0, self._left_s - _LAST_CALL_S))

    def _can_finish(self, had: int) -> bool:
        """With a full reply every second. If not, its client needs the token for a second try."""
        return self._length - had <= TOKENS_PER_REPLY * self._left_s

    @property
    def _is_careful(self) -> bool:
        """A token that has lost something gets a receipt every batch, for no more than exists."""
        return self._slack < meter.SPARE_TOKENS


def _stake_of(slack: int) -> int:
    """By which a receipt may be ahead of what has been sent."""
    return max(2 * slack // 3, _LEAST_STAKE)
