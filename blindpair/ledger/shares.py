"""A limit on how fast each writer may write, so that none can fill the ledger for the others.

What stays in the ledger needs no limit here. A token's record or a draw costs a credit, and the
other roles have only so many keys. But etcd also keeps, for some minutes, every value that has been
replaced, and its log holds even the writes that failed. So do the books and the blocks.

The gates need agree on no count. Each lets its part of a writer's share through, and a writer that
one gate refuses goes on at the next.
"""

from collections import Counter
from collections.abc import Mapping

from blindpair.base.errors import PeerFault

HISTORY_MINUTES = 5  # etcd keeps between two and four
_SHARES_IN_QUOTA = 4  # So no one writer's history can crowd the ledger.


def share_bytes(quota_bytes: int) -> int:
    return quota_bytes // _SHARES_IN_QUOTA


def minute(now_s: float) -> int:
    return int(now_s // 60)


def recent(written: Mapping[int, int], now_s: float) -> Counter[int]:
    """The part of a writer's bytes, by the minute, that still counts."""
    now = minute(now_s)
    return Counter({at: it for at, it in written.items() if abs(now - at) <= HISTORY_MINUTES})


class Shares:
    """One gate's count, by the name of each writer's certificate."""

    def __init__(self, quota_bytes: int, seats: int) -> None:
        self._share_bytes = share_bytes(quota_bytes) // seats
        self._written: dict[str, Counter[int]] = {}

    def charge(self, name: str, size_bytes: int, now_s: float) -> None:
        """Before etcd has the batch, since a caller can hang up and never hear that it applied."""
        written = self._written[name] = recent(self._written.get(name, {}), now_s)
        if written.total() >= self._share_bytes:
            raise PeerFault("this writer has used up its share of the ledger")
        written[minute(now_s)] += size_bytes
