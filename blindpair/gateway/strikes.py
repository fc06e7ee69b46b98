"""Credit tokens whose submissions keep coming to nothing.

A spent token's signature stays good for weeks, and only the ledger can tell that it is spent. Until
that answers, a submission holds four seats and counts as load.
So once a token has a strike, its submissions hold no seats until the ledger has counted them, and
it may queue only so often.
"""

from collections import OrderedDict
from typing import NamedTuple

from blindpair.protocol.polls import Reason

MAX_TOKENS = 100_000
MOST_STRIKES = 8
BARRED_S = 600.0  # after each strike from then on


class _Record(NamedTuple):
    strikes: int
    reason: Reason
    at_s: float


class Strikes:
    def __init__(self) -> None:
        self._records: OrderedDict[bytes, _Record] = OrderedDict()  # by handle, oldest first

    def note(self, handle: bytes, reason: Reason, now_s: float) -> None:
        """Only for a refusal that is the doing of the token's holder."""
        earlier = self._records.pop(handle, None)
        self._records[handle] = _Record(earlier.strikes + 1 if earlier else 1, reason, now_s)
        if len(self._records) > MAX_TOKENS:
            self._records.popitem(last=False)

    def has_any(self, handle: bytes) -> bool:
        return handle in self._records

    def bar(self, handle: bytes, now_s: float) -> Reason | None:
        """The last reason for which it was refused, if it is not to be queued now."""
        record = self._records.get(handle)
        if record and record.strikes >= MOST_STRIKES and now_s < record.at_s + BARRED_S:
            return record.reason
        return None
