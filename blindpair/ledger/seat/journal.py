"""Decided blocks, the checkpoint that they follow, and what the agreement must remember.

One thread uses it. SQLite keeps its commits in order, so syncing one syncs all before it.
"""

import contextlib
import itertools
import zlib
from pathlib import Path
from typing import Any

from blindpair.base.codec import Decoder, encode
from blindpair.ledger.agreement.messages import Saved
from blindpair.ledger.calls import MAX_BLOCK_BYTES
from blindpair.ledger.database import Damaged, open_database, verdicts
from blindpair.ledger.succession import Checkpoint, Decision, Signed
from blindpair.ledger.wire import MOST_DECISIONS

_SAVED, _CHECKPOINT = -1, -2  # in place of a height
_SCHEMA = "create table entries (height integer primary key, sum, content);"
_SETTINGS = "pragma secure_delete = fast; pragma journal_size_limit = 16777216;"
_FEWEST_KEPT = 64
_DROPPED_AT_ONCE = 8  # blocks, so that no vote waits for gigabytes to be deleted
_WEIGHED_AT_ONCE = 256  # likewise
_KEPT_SHARE = 1 / 4  # of the checkpoint's size. A block takes longer to apply than rows to load.
_WEIGHTS = """
select height, length(content) from entries where height between 1 and ?
    order by height desc limit ?
"""
_DROP = """
delete from entries where height in
    (select height from entries where height between 1 and ? order by height limit ?)
"""

_decode_saved: Decoder[Saved] = Decoder(Saved, Damaged)
_decode_signed: Decoder[Signed] = Decoder(Signed, Damaged)
_decode_decision: Decoder[Decision] = Decoder(Decision, Damaged)


class Journal:
    """One that is empty stands at the ledger's `first` checkpoint. Another ledger's is damaged."""

    def __init__(self, folder: Path, first: Checkpoint) -> None:
        self._db = open_database(folder / "journal.db", _SCHEMA, _SETTINGS)
        self._ledger = first.hash
        self._unwanted = 0  # the height up to which blocks may go
        self._unweighed, self._spare_bytes = 0, 0.0  # the last such height, and the room for them
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(self.close)
            # A sync that failed may have left a hole in SQLite's log, which reads do not show.
            # After a power cut it would hide all later entries, so none may follow in that log.
            self._run("pragma wal_checkpoint(truncate)")
            base, saved = self._get(_CHECKPOINT), self._get(_SAVED)
            self.base = _decode_signed(base) if base else Signed(first, {})
            self.saved = _decode_saved(saved) if saved else None  # as it was at the start
            (last,) = self._run("select max(height) from entries")
            self.height: int = max(last or 0, self.base.height)
            on_failure.pop_all()

    def close(self) -> None:
        self._db.close()

    def save(self, saved: Saved) -> None:
        self._put(_SAVED, saved, is_synced=True)

    def append(self, decision: Decision) -> None:
        self._put(height := decision.certificate.height, decision, is_synced=False)
        self.height = max(self.height, height)
        self._weigh()
        self._run(_DROP, self._unwanted, _DROPPED_AT_ONCE)

    def rebase(self, base: Signed) -> None:
        """Blocks before it stay for as long as they are cheaper to fetch than it is."""
        self._put(_CHECKPOINT, base, is_synced=True)
        self.base, self.height = base, max(self.height, base.height)
        self._unweighed, self._spare_bytes = base.height, _KEPT_SHARE * base.checkpoint.size_bytes

    def since(self, height: int, most: int = MOST_DECISIONS) -> list[Decision]:
        """As many in a row as are quickly sent."""
        found, size_bytes = list[Decision](), 0
        for at in range(max(1, height), min(height + most, self.height + 1)):
            content = self._block(at)
            size_bytes += len(content or b"")
            if content is None or (found and size_bytes > MAX_BLOCK_BYTES // 4):
                break
            found.append(_decode_decision(content))
        return found

    def recent(self) -> list[Decision]:
        """Its last blocks. There are none if it has just skipped to a checkpoint."""
        heights = range(self.height, max(0, self.height - _FEWEST_KEPT), -1)
        found = itertools.takewhile(bool, (self.since(height, 1) for height in heights))
        return [each for (each,) in found][::-1]

    def _weigh(self) -> None:
        """Backwards from the checkpoint, until the blocks that stay have used up their room."""
        if not self._unweighed:
            return
        with verdicts():
            weights = self._db.execute(_WEIGHTS, (self._unweighed, _WEIGHED_AT_ONCE)).fetchall()
        self._unweighed = weights[-1][0] - 1 if weights else 0
        for height, size_bytes in weights:
            self._spare_bytes -= size_bytes or 0
            if self._spare_bytes < 0:
                self._unwanted, self._unweighed = min(height, self.base.height - _FEWEST_KEPT), 0
                return

    def _block(self, height: int) -> bytes | None:
        """One that the checkpoint has replaced is kept only for others, and is no loss."""
        if height <= self.base.height:
            with contextlib.suppress(Damaged):
                return self._get(height)
            return None
        if (content := self._get(height)) is None:
            raise Damaged("a block is missing")
        return content

    def _get(self, height: int) -> bytes | None:
        if (row := self._run("select sum, content from entries where height = ?", height)) is None:
            return None
        if not isinstance(row[1], bytes) or self._sum(height, row[1]) != row[0]:
            raise Damaged("an entry of the journal fails its checksum")
        return row[1]

    def _put(self, height: int, message: object, *, is_synced: bool) -> None:
        content = encode(message)
        self._run(f"pragma synchronous = {'full' if is_synced else 'normal'}")
        self._run(
            "replace into entries values (?, ?, ?)", height, self._sum(height, content), content
        )

    def _run(self, statement: str, *values: object) -> Any:
        """Returns the first row, if any."""
        with verdicts():
            return next(iter(self._db.execute(statement, values).fetchall()), None)

    def _sum(self, height: int, content: bytes) -> int:
        return zlib.crc32(content, zlib.crc32(b"%s %d" % (self._ledger, height)))
