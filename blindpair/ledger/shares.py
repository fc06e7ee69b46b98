"""A limit on how fast each writer may write, so that none can fill the ledger for the others.

What stays in the ledger needs no limit here. A token's record or a draw costs a credit, and the
other roles have only so many keys. But the books also keep, for some minutes, every value that has
been replaced, and the blocks hold even the writes that failed.
"""

from collections import Counter
from collections.abc import Mapping

HISTORY_MINUTES = 5
_SHARES_IN_QUOTA = 4  # So no one writer's history can crowd the ledger.


def share_bytes(quota_bytes: int) -> int:
    return quota_bytes // _SHARES_IN_QUOTA


def minute(now_s: float) -> int:
    return int(now_s // 60)


def recent(written: Mapping[int, int], now_s: float) -> Counter[int]:
    """The part of a writer's bytes, by the minute, that still counts."""
    now = minute(now_s)
    return Counter({at: it for at, it in written.items() if abs(now - at) <= HISTORY_MINUTES})
