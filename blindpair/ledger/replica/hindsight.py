"""A replica that fell far behind is still a third opinion on all that has not changed since.

Two databases that agree may both be bad, so they cannot outvote a third. But if a copy that they
match has an old record just as its own last checked database does, and the third has it otherwise,
that is three against one. The third is then a bad disk, so at most one of the two can be.
"""

import asyncio
import contextlib
from collections.abc import Mapping

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger import records
from blindpair.ledger.connection import Replica, call_once
from blindpair.ledger.replica import bolt
from blindpair.ledger.replica.disk import Disk

_READING_S = 600.0  # A whole database is read, without etcd.
_DIGEST_BYTES = 32


async def proven_bad(disk: Disk, differing: Mapping[int, Replica]) -> set[int]:
    """Those of them that have as many old records as our copy, but not the same."""
    if not (original := disk.last_checked_database()):
        return set()
    revision = await asyncio.to_thread(bolt.agreed_up_to, original, disk.database)
    if not revision or not (ours := await old_records_of(disk, request := encode(revision))):
        return set()
    found = set()
    for seat, other in differing.items():
        with contextlib.suppress(Unavailable):
            theirs = await call_once(other.old_records, request, _READING_S)
            if theirs != ours and theirs[_DIGEST_BYTES:] == ours[_DIGEST_BYTES:]:
                found.add(seat)
    return found


async def old_records_of(disk: Disk, request: bytes) -> bytes:
    return await asyncio.to_thread(bolt.summary_up_to, disk.database, records.number(request))
