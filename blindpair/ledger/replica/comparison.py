"""Whether running replicas hold the same data.

etcd's log has checksums and its database has none. So a damaged database shows only beside another.
"""

from collections.abc import Callable, Mapping

from blindpair.base.errors import Unavailable
from blindpair.ledger.connection import Replica

Fingerprint = tuple[int, int]  # a revision, and the hash of the database as of it


class Standing:
    """What a replica's supervisor and its gate tell each other about its database."""

    def __init__(self, database_file: Callable[[], int | None]) -> None:
        self._database_file = database_file
        self.reset()

    def reset(self) -> None:
        self.is_open = False  # Another's matches it, so it may answer clients and be a witness.
        self.is_outvoted = False
        self._own_file: int | None = None

    def pin(self) -> None:
        self._own_file = self._database_file()

    @property
    def is_pinned(self) -> bool:
        return self._own_file is not None

    @property
    def is_replaced(self) -> bool:
        """The leader sends its database to a replica that has fallen far behind. That copy is no
        second opinion: were it damaged, it would have two votes against the only sound one."""
        return self.is_pinned and self._own_file != self._database_file()

    def outvote(self) -> None:
        self.is_open, self.is_outvoted = False, True


async def fingerprints(replicas: Mapping[int, Replica]) -> dict[int, Fingerprint]:
    """Those of sound replicas are equal, also under load. A replica applies no write while it
    hashes, so they take turns, in the same order whoever asks."""
    common = max([await each.commit_nothing() for each in replicas.values()])
    # At a second try, one falls short only if its database has lost its latest revisions.
    revisions = {
        index: min(common, await each.commit_nothing()) for index, each in replicas.items()
    }
    replies = {index: await replicas[index].hash_at(revisions[index]) for index in sorted(replicas)}
    if len({reply.compact_revision for reply in replies.values()}) > 1:
        raise Unavailable("the ledger dropped its history during a comparison")
    return {index: (revisions[index], reply.hash) for index, reply in replies.items()}
