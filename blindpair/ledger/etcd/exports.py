"""For the upgrade, each old replica's group signs an *export*: a file of all that it holds.

Replicas stop one after another, so their exports end at different writes. `vouched` finds the last
state that loses no confirmed write, and that no one group can have made up.

The file is a series of frames, each with its length in front: a `_Head`, pages of writes in order,
an empty page, and the group's signature on the hash of those.
"""

import contextlib
import hashlib
import heapq
import os
from collections.abc import Iterator, Sequence
from itertools import combinations, groupby, islice, zip_longest
from operator import itemgetter
from pathlib import Path

from blindpair.base.codec import Bytes32, Decoder, Message
from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer, is_signed
from blindpair.ledger.books import checkpoint
from blindpair.ledger.calls import MAX_KEY_BYTES
from blindpair.ledger.database import Damaged
from blindpair.ledger.etcd import replica
from blindpair.ledger.etcd.replica import Extent, Replica, Write, rows_at
from blindpair.net.folder import scratch_folder, sync_folder
from blindpair.protocol.amendments import lineage
from blindpair.protocol.config import Config

SUFFIX = ".export"
ADVICE = "See docs/guides/upgrading.md, under 'If the exports do not agree'"

_PURPOSE = "export of a replica"
_WRITES_IN_A_PAGE = 32  # A roster may have 4 MiB.
_MOST_FRAME_BYTES = 1 << 28
_WITNESSES = 2  # so that one of them is honest


class _Head(Message):
    federation: Bytes32  # the hash of its first root
    group: str
    extent: Extent


_decode_head: Decoder[_Head] = Decoder(_Head, BadInput)
_decode_page: Decoder[list[Write]] = Decoder(list[Write], BadInput)


def export(folder: Path, path: Path, config: Config, group: str, signer: Signer) -> None:
    """Of the stopped replica in `folder`. Raises `Damaged` if it has no sound data."""
    replica.require_stopped(folder)
    members, fault = replica.furthest_first(folder / replica.ROOT)
    if not members:
        raise Damaged(fault or "it holds no data")
    with (
        scratch_folder(path.with_name(f".{path.name}.scratch")) as scratch,
        contextlib.closing(Replica(members[0], scratch / "writes")) as found,
    ):
        write(draft := scratch / "draft", config, group, signer, found.extent, found.writes())
        draft.replace(path)
    sync_folder(path.parent)


def write(
    path: Path, config: Config, group: str, signer: Signer, extent: Extent, writes: Iterator[Write]
) -> None:
    pages = iter(lambda: list(islice(writes, _WRITES_IN_A_PAGE)), [])
    name = checkpoint.write(path, _Head(lineage(config)[0], group, extent), pages)
    with path.open("ab") as file:
        file.write(signer.sign(_PURPOSE, name))
        file.flush()
        os.fsync(file.fileno())


def committed_in(path: Path) -> int:
    """Of one's own export."""
    with path.open("rb") as file:
        return _decode_head(file.read(int.from_bytes(file.read(4)))).extent.committed


class Export:
    """Making one reads it through. `BadInput` unless a replica's group in `config` signed it."""

    def __init__(self, path: Path, config: Config) -> None:
        self.path, self._config = path, config
        last = ("", 0)
        for key, revision, _ in self.writes():
            is_key = key.isascii() and 0 < len(key) <= MAX_KEY_BYTES
            if not (is_key and last < (key, revision) and 0 < revision <= self.extent.last):
                raise BadInput(f"{path} has a write that no replica can hold: leave it out")
            last = key, revision

    def writes(self) -> Iterator[Write]:
        try:
            yield from self._read()
        except BadInput:
            raise BadInput(
                f"{self.path} is damaged, or is no export of one of this federation's replicas"
            ) from None
        except OSError as error:
            raise BadInput(f"cannot read {self.path}: {error.strerror}") from None

    def _read(self) -> Iterator[Write]:
        hashed, config = hashlib.sha256(), self._config

        def frame() -> bytes:
            content = file.read(min(int.from_bytes(length := file.read(4)), _MOST_FRAME_BYTES))
            hashed.update(length + content)
            return content

        with self.path.open("rb") as file:
            head = _decode_head(frame())
            self.group, self.extent = head.group, head.extent
            while page := _decode_page(frame()):
                yield from page
            signature = file.read(65)
        group = config.group(head.group)
        is_seated = any(each.operator == head.group for each in config.replicas)
        is_ours = group and is_seated and head.federation == lineage(config)[0]
        if not (group and is_ours and is_signed(group.key, signature, _PURPOSE, hashed.digest())):
            raise BadInput("it is not signed")


def first_rows(
    exports: Sequence[Export], seats: int
) -> tuple[Iterator[tuple[str, int, bytes]], int]:
    """Those of the new ledger, and their revision. An upgrade cannot be undone, so whoever makes
    it must first leave out any export that says that this would lose something."""
    found, revision = vouched(exports, seats)
    if ahead := [each.group for each in exports if each.extent.committed > revision]:
        raise BadInput(
            f"the export of {' and '.join(ahead)} has confirmed writes that no other bears out. "
            + ADVICE
        )
    return rows_at(found.writes(), revision), revision


def vouched(exports: Sequence[Export], seats: int) -> tuple[Export, int]:
    """The export, and the revision in it, from which the new ledger starts.

    A majority of the old `seats` must hold that history, each as far as it had got. A confirmed
    write is in a majority's logs, so it is in two exports of five even if a liar withholds it, and
    a write that only one holds is left out. But if so many are missing or damaged that a confirmed
    write may be in only one, then one is enough.
    """
    majority = seats // 2 + 1
    if len({each.group for each in exports}) < len(exports):
        raise BadInput("two of those exports are of one group: name only its latest")
    shared = {(each, each): each.extent.last for each in exports}
    for one, other in combinations(exports, 2):
        shared[one, other] = shared[other, one] = _shared(one, other)

    def is_outvoted(one: Export) -> bool:
        """A liar or a damaged disk can contradict an honest replica, but not two that agree."""
        against = (other for other in exports if other is not one and shared[one, other] == 0)
        return any(shared[pair] != 0 for pair in combinations(against, 2))

    sound = [each for each in exports if not is_outvoted(each)]
    needed = max(1, min(_WITNESSES, majority - (seats - len(sound))))
    ends = []
    for one in sound:
        holders = [other for other in sound if shared[one, other] > 0]
        if len(holders) >= majority:
            holders.sort(key=lambda it: (shared[one, it], it.extent.term), reverse=True)
            term = min(each.extent.term for each in holders[:needed])
            ends.append((term, shared[one, holders[needed - 1]], one.group, one))
    if not ends:
        raise BadInput(
            f"{majority} of the {seats} old replicas must agree, and those exports show no such "
            f"majority. {ADVICE}"
        )
    # Where logs have parted, the later leader's has all that was confirmed. A liar may claim a late
    # leader for a short log, so any further writes that follow from it are taken too.
    _, revision, _, leading = max(ends)
    revision, _, found = max(it[1:] for it in ends if shared[leading, it[-1]] >= revision)
    rivals = [it for it in sound if 0 < shared[found, it] < min(it.extent.committed, revision)]
    if rivals and sum(shared[found, each] >= revision for each in sound) < _WITNESSES:
        names = " and ".join(sorted(each.group for each in (found, *rivals)))
        raise BadInput(f"the exports of {names} differ on a confirmed write. {ADVICE}")
    return found, revision


def _shared(one: Export, other: Export) -> int:
    """The last revision up to which they agree. It is 0 if they contradict each other from the
    start, and -1 if one ends before the other begins."""
    first = max(one.extent.first, other.extent.first)
    last = min(one.extent.last, other.extent.last)
    if last < first:
        return -1
    pairs = zip_longest(rows_at(one.writes(), first), rows_at(other.writes(), first))
    if any(ours != theirs for ours, theirs in pairs):
        return 0
    later = ((it for it in each.writes() if it.revision > first) for each in (one, other))
    place = itemgetter(0, 1)
    for (_, revision), same in groupby(heapq.merge(*later, key=place), place):
        if len(both := list(same)) == 1 or both[0] != both[1]:
            last = min(last, revision - 1)
    return last
