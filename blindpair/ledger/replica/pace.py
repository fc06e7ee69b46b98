"""A leader whose disk is far slower than the others' lets another lead.

Every commit waits for the leader's disk, and its heartbeats still prevent an election. It goes by
etcd's own count of its syncs, since a commit's time would include the network's.
"""

import asyncio
import contextlib
import itertools
import re
from collections.abc import Callable, Sequence

from blindpair.base.errors import Unavailable
from blindpair.ledger.connection import CALL_TIMEOUT_S, Replica, Services, call_once
from blindpair.ledger.replica.disk import Disk
from blindpair.ledger.replica.settings import majority
from blindpair.net.logs import Event, log

_SLOW_SYNC_S = 0.1  # A batch waits for about four, and has half a second.
_TIMES_SLOWER = 4
_SPAN_S = 4.0  # Even an idle ledger syncs several times in it.
_SYNCS = re.compile(rb"^etcd_disk_wal_fsync_duration_seconds_(?:sum|count) (\S+)$", re.MULTILINE)


class LeadGivenUp(Event):
    """We led, and our disk was slow, or we could not commit in time."""


async def lead_only_if_quick(
    disk: Disk, own: Services, others: Callable[[], Sequence[Replica]]
) -> None:
    turns = itertools.count()
    while True:
        await asyncio.sleep(_SPAN_S)
        with contextlib.suppress(Unavailable):
            if await own.claims_lead() and _is_slow(*await _mean_syncs_s(disk, ())):
                is_due = is_outpaced(*await _mean_syncs_s(disk, others()))
                if is_due and await own.claims_lead():
                    log(LeadGivenUp())
                    await own.pass_lead(next(turns))


def is_outpaced(ours_s: float | None, *theirs_s: float | None) -> bool:
    """Only by a majority, or the lead would go round and round, and gain nothing."""
    quick = sum(each is not None and each * _TIMES_SLOWER < (ours_s or 0) for each in theirs_s)
    return _is_slow(ours_s) and quick >= majority(1 + len(theirs_s))


async def syncs_of(disk: Disk, _request: bytes = b"") -> bytes:
    """Their seconds and their number since etcd started, as it spells them."""
    with contextlib.suppress(OSError), disk.short_socket_path() as path:
        async with asyncio.timeout(CALL_TIMEOUT_S):
            reader, writer = await asyncio.open_unix_connection(path)
            with contextlib.closing(writer):
                writer.write(b"GET /metrics HTTP/1.0\r\n\r\n")
                return b" ".join(_SYNCS.findall(await reader.read()))
    return b""


def _is_slow(mean_s: float | None) -> bool:
    return mean_s is not None and mean_s > _SLOW_SYNC_S


async def _mean_syncs_s(disk: Disk, others: Sequence[Replica]) -> list[float | None]:
    """Over one span, and ours first."""
    before = await asyncio.gather(syncs_of(disk), *map(_syncs_at, others))
    await asyncio.sleep(_SPAN_S)
    after = await asyncio.gather(syncs_of(disk), *map(_syncs_at, others))
    return list(map(_mean_s, before, after))


async def _syncs_at(other: Replica) -> bytes:
    with contextlib.suppress(Unavailable):
        return bytes(await call_once(other.syncs, b""))
    return b""


def _mean_s(before: bytes, after: bytes) -> float | None:
    with contextlib.suppress(ValueError, ZeroDivisionError):
        pairs = zip(before.split(), after.split(), strict=True)
        seconds, number = (float(later) - float(earlier) for earlier, later in pairs)
        return seconds / number
    return None
