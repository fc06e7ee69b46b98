"""How fast an attempt's output leaves, so that no one mishap can use up its credit token.

Output can count against a token although its client never had it: what follows a wrong tag in a
reply, a reply that is lost, and all that a receipt allowed when the gateway died. The token's spare
pays for that. So a gateway stakes only a part of the *slack*, which is what is left of the spare.

Once a token has lost anything, its gateways are *careful*: each write keeps the next output in
the record (`ledger/kept.py`). No further death can then take the last of the slack.

A receipt can rise only with a write, and no write may follow a poll. So writes keep a timetable,
until the client's time is up, whether or not it has had everything long ago.
"""

import math
from collections.abc import Callable

from blindpair.ledger import kept, meter, receipts
from blindpair.protocol.polls import TOKENS_PER_REPLY, Stream

_RENEW_EVERY = 3  # batches
_LAST_STRETCH_S = 18.0  # in which a client that comes back can least afford to wait
_AWAY_AFTER = 3  # batches without a fetch
_STAKE = 2 * meter.SPARE_TOKENS // 3  # by which a receipt may be ahead of what has been sent
# Nobody confirms an answer's last reply, so every closed record keeps it, and it must be short.
_LAST_REPLY = 8
_REPLIES_PER_RISE = 4  # Half a second opinion takes as many seconds to fetch and confirm one.
_SHORTEST_TIME_S = 32  # With less, the least reply could be more than a wrong tag has left.


class Handover:
    def __init__(self, secret: bytes, nonce: bytes, length: int, left_s: int) -> None:
        self.secret, self._nonce, self._length = secret, nonce, length
        self.cap = 0  # No receipt that the ledger may hold says less.
        self._age_s, self._left_s = 0.0, math.inf
        # However little the slack, short replies may take only half of the client's time.
        self._least_reply = math.ceil(2 * length / max(_SHORTEST_TIME_S, left_s))
        self._slack = self._reply_slack = meter.SPARE_TOKENS
        self._is_covered = False  # Its saved receipt will do for the whole answer.
        self._serial = self._sealed_count = 0  # of the latest receipt
        self._due_in = _RENEW_EVERY
        self._unfetched_for = 0
        self._is_known = False  # to its client, as accepted
        self._received = 0  # by the client's own word

    @property
    def is_over(self) -> bool:
        """The cap will rise no further. A client that wants more must make another attempt."""
        return self._left_s < 0 and self._due_in <= 0

    @property
    def is_due(self) -> bool:
        return self._due_in <= 0 and not (self._is_covered or self.is_over)

    def stop(self, index: int) -> int:
        """How far a reply may go, for a client that has checked all before `index`."""
        stake = max(self._reply_slack // 2, self._least_reply)
        if stake > self._reply_slack:
            stake = TOKENS_PER_REPLY  # To hold back could no longer save it from a wrong tag.
        end = self._length if self._length - index <= _LAST_REPLY else self._length - 1
        return min(self.cap, index + min(stake, TOKENS_PER_REPLY), end)

    def note_fetch(self, index: int, *, is_known: bool) -> None:
        self._is_known |= is_known
        self._unfetched_for = 0
        self._received = max(self._received, index)

    def tick(self, batch_s: float, deadline_s: float) -> None:
        """`deadline_s` is the rule's, since the client's own would date one of its polls."""
        self._age_s += batch_s
        self._left_s = deadline_s - self._age_s
        self._due_in -= 1
        self._unfetched_for += 1

    def renew(self, sent: int, made: int, is_last_debit: bool) -> bytes:
        """The receipt for a debit. It may be saved unanswered, so a lower one binds at once."""
        if not self._is_careful:
            # The last reply may have gone astray, and the spare must be able to pay for that too.
            cap = min(sent + _STAKE, self._received + meter.SPARE_TOKENS)
        elif self._unfetched_for < _AWAY_AFTER:
            # Until a client knows that it was accepted, it may drop the keys to what is kept.
            safe = self._received + (kept.MOST_TOKENS if self._is_known else 0)
            cap = safe + max(0, self._slack - meter.RESERVE_TOKENS)
            if self._slack >= _REPLIES_PER_RISE * self._least_reply:
                # What is kept after a wrong tag is of no use, so the slack must cover that too.
                cap = min(cap, self._received + self._slack)
            cap = max(sent, min(made, cap))
        else:
            cap = sent
        self.cap = min(self.cap, cap)
        every = _RENEW_EVERY - 1 if self._left_s <= _LAST_STRETCH_S else _RENEW_EVERY
        self._due_in = 1 if is_last_debit or self._is_careful else every
        return self.seal(cap)

    def seal(self, count: int) -> bytes:
        self._serial += 1
        self._sealed_count = count
        return receipts.seal(self.secret, self._nonce, self._serial, count)

    def keep(self, stream_between: Callable[[int, int], Stream], closes: bool) -> bytes:
        """Once for each receipt: what it allows, from what the client says that it has."""
        if not (self._is_careful or closes):
            return b""
        room = kept.MOST_TOKENS if self._is_careful else _LAST_REPLY
        start = min(self._received, self._sealed_count)
        stream = stream_between(start, min(self._sealed_count, start + room))
        output = kept.Kept(self._length, stream)
        return kept.seal(self.secret, self._nonce, self._serial, output, room)

    def saved(self, record: meter.Meter) -> None:
        """The ledger's answer to a debit."""
        *earlier, ours = record.entries
        self.cap = ours.most_sent(self.secret)
        yielded = sum(each.most_sent(self.secret) for each in earlier)
        spent = sum(each.spent for each in earlier if not each.is_open)
        was_careful, given = self._is_careful, record.length - self._length
        self._slack = meter.SPARE_TOKENS - max(0, yielded - given)
        spare = record.allowance - record.length
        self._reply_slack = min(self._slack, spare - max(0, spent - given))
        is_short_of_stake = was_careful or self._is_careful or not ours.receipt
        self._is_covered = not is_short_of_stake and self._length <= _STAKE
        if is_short_of_stake:
            self._due_in = 1

    @property
    def _is_careful(self) -> bool:
        return self._slack < meter.SPARE_TOKENS
