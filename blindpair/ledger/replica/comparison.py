"""Whether running replicas hold the same data.

etcd's log has checksums and its database has none. So a damaged database shows only beside another.
"""

from collections.abc import Mapping

from blindpair.base.errors import Unavailable
from blindpair.ledger.connection import Replica

Fingerprint = tuple[int, int]  # a revision, and the hash of the database as of it


async def fingerprints(replicas: Mapping[int, Replica]) -> dict[int, Fingerprint]:
    """Those of sound replicas are equal, also under load. A replica applies no write while it
    hashes, so they take turns, in the same order whoever asks."""
    common = max([await each.commit_nothing() for each in replicas.values()])
    # At a second try, one falls short only if it has made something else of the same log.
    revisions = {
        index: min(common, await each.commit_nothing()) for index, each in replicas.items()
    }
    replies = {index: await replicas[index].hash_at(revisions[index]) for index in sorted(replicas)}
    if len({reply.compact_revision for reply in replies.values()}) > 1:
        raise Unavailable("the ledger dropped its history during a comparison")
    return {index: (revisions[index], reply.hash) for index, reply in replies.items()}


async def are_in_step(one: Replica, other: Replica) -> bool:
    """Sound replicas always are, and this is far cheaper to ask than a hash.

    A write compares the old value. So a replica where that has rotted makes something else of the
    log, and from then on numbers its revisions differently.
    """
    revisions = [await each.commit_nothing() for each in (one, other, one)]
    return revisions == sorted(revisions)
