"""Whether running replicas hold the same data.

etcd's log has checksums and its database has none. So a damaged database shows only beside others,
and a replica answers nobody until a majority of the seats hold the same as it does.

A leader sends its database to a replica that joins, or has fallen far behind. That copy is no
second opinion: were the leader's damaged, two copies would make it a majority. So a copy *counts*
only once a majority that count already have matched it.
"""

import asyncio
import contextlib
import enum
import statistics
from collections import Counter
from collections.abc import Callable, Collection, Mapping

from blindpair.base.errors import Unavailable
from blindpair.ledger.connection import Services
from blindpair.ledger.replica.recovery import Database
from blindpair.ledger.replica.settings import bad_disks_survived, majority

Fingerprint = tuple[int, int]  # a revision, and the hash of the database as of it


class Standing:
    """What a replica's supervisor and its gates tell each other."""

    def __init__(self, database_file: Callable[[], int | None]) -> None:
        self._database_file = database_file
        self.reset()

    def reset(self) -> None:
        self.counted_file: int | None = None
        self.is_matched = False
        self.is_in_doubt = False  # Another replica has contradicted it, so it is time to compare.
        # Until the first commit in a recovery, the client address of the only replica whose Raft
        # may reach ours. So no other can collect the votes of those who are behind it.
        self.sole_peer: str | None = None

    @property
    def counts(self) -> bool:
        """It ends by itself, the moment that the leader's database takes the place of ours."""
        return self.counted_file is not None and self.counted_file == self._database_file()

    @property
    def is_open(self) -> bool:
        """Whether it may answer clients, and be a witness."""
        return self.is_matched and self.counts

    def doubt(self) -> None:
        self.is_in_doubt = True


class Verdict(enum.Enum):
    SOUND = enum.auto()
    DAMAGED = enum.auto()
    SPLIT = enum.auto()  # So many differ from ours that the rest are no majority.
    UNKNOWN = enum.auto()  # Too few have answered.


def matches_for_copy(seats: int, databases: Collection[Database]) -> int:
    """How many that count must match a copy. `databases` lacks seats that are long absent.

    A majority is sure to include a sound one, and so are fewer once some bad disks are known to
    be elsewhere. If even fewer are there, two will do, since two disks hardly ever rot alike. To
    wait for good would stop the ledger, while copies took the place of more disks.
    """
    own, lost = (sum(each is kind for each in databases) for kind in (Database.OWN, Database.LOST))
    absent = seats - len(databases)
    if own + absent <= 1 and lost >= bad_disks_survived(seats):
        return 1
    return max(2, min(majority(seats) - lost, own))


def judge(
    ours: Fingerprint, theirs: Collection[Fingerprint], seats: int, for_copy: int | None = None
) -> Verdict:
    """`theirs` are of databases that count. If ours does not, it needs `for_copy` of them."""
    dissent = Counter(each for each in theirs if each != ours)
    # No more than the bad disks can differ from a sound database. A copy is cheap to give up.
    is_suspect = dissent.total() > bad_disks_survived(seats) or for_copy is not None
    if is_suspect and max(dissent.values(), default=0) >= min(2, for_copy or 2):
        return Verdict.DAMAGED
    if len(theirs) - dissent.total() >= (for_copy or majority(seats) - 1):
        return Verdict.SOUND
    return Verdict.SPLIT if dissent.total() > seats - majority(seats) else Verdict.UNKNOWN


async def fingerprints(replicas: Mapping[int, Services]) -> dict[int, Fingerprint]:
    """Of those that answer. Sound ones are equal, also under load. A replica applies no write
    while it hashes, so they take turns, in the same order whoever asks."""
    if not (first := await _revisions(replicas)):
        return {}
    common = statistics.median_high(first.values())
    # At a second try, one falls short only if its database has lost its latest revisions.
    second = await _revisions({seat: replicas[seat] for seat in first})
    found, compacted_at = {}, {}
    for seat in sorted(second):
        with contextlib.suppress(Unavailable):
            reply = await replicas[seat].hash_at(revision := min(common, second[seat]))
            found[seat], compacted_at[seat] = (revision, reply.hash), reply.compact_revision
    # A hash covers the history that is kept, and the ledger may have dropped some meanwhile.
    usual = statistics.mode(compacted_at.values()) if found else None
    return {seat: each for seat, each in found.items() if compacted_at[seat] == usual}


async def _revisions(replicas: Mapping[int, Services]) -> dict[int, int]:
    revisions = await asyncio.gather(*(each.probe() for each in replicas.values()))
    return {seat: each for seat, each in zip(replicas, revisions, strict=True) if each}
