"""Decided blocks, the checkpoint that they follow, and what the agreement must remember.

One thread uses it. SQLite keeps its commits in order, so syncing one syncs all before it.
"""

import contextlib
import zlib
from pathlib import Path

from blindpair.base.codec import Decoder, encode
from blindpair.ledger.agreement.messages import Saved, decode_saved
from blindpair.ledger.books import Damaged
from blindpair.ledger.books.database import Database
from blindpair.ledger.calls import MAX_BLOCK_BYTES
from blindpair.ledger.succession import Checkpoint, Decision, Signed
from blindpair.ledger.wire import MOST_DECISIONS

_SAVED, _CHECKPOINT = -1, -2  # in place of a height
_SCHEMA = "create table if not exists entries (height integer primary key, sum, content);"
_FEWEST_KEPT = 64
_DROPPED_AT_ONCE = 8  # blocks, so that no vote waits for gigabytes to be deleted
_LAST_UNWANTED = """
select max(height) from (
    select height, sum(length(content)) over (order by height desc) as later_bytes
    from entries where height between 1 and :height
) where later_bytes > :size_bytes and height <= :height - :fewest
"""
_DROP = """
delete from entries where height in
    (select height from entries where height between 1 and ? order by height limit ?)
"""

_decode_signed: Decoder[Signed] = Decoder(Signed, Damaged)
_decode_decision: Decoder[Decision] = Decoder(Decision, Damaged)


class Journal:
    """One that is empty stands at the ledger's `first` checkpoint. Another ledger's is damaged."""

    def __init__(self, folder: Path, first: Checkpoint) -> None:
        self._database, self._ledger = Database(folder / "journal.db", _SCHEMA), first.hash
        self._unwanted = 0  # the height up to which blocks may go
        with self._database.held() as db:
            stored, saved = self._get(_CHECKPOINT), self._get(_SAVED)
            self.base = _decode_signed(stored) if stored else Signed(first)
            self.saved = decode_saved(saved) if saved else None
            (last,) = db.execute("select max(height) from entries").fetchone()
            self.height = max(last or 0, self.base.height)

    def close(self) -> None:
        self._database.close()

    def save(self, saved: Saved) -> None:
        self._put(_SAVED, saved, is_synced=True)

    def append(self, decision: Decision) -> None:
        self._put(height := decision.certificate.height, decision, is_synced=False)
        self.height = max(self.height, height)

    def rebase(self, base: Signed) -> None:
        """Blocks before it stay for as long as they are cheaper to fetch than it is."""
        self._put(_CHECKPOINT, base, is_synced=True)
        self.base, height = base, base.height
        self.height = max(self.height, height)
        terms = {"height": height, "size_bytes": base.checkpoint.size_bytes, "fewest": _FEWEST_KEPT}
        with self._database.held() as db:
            self._unwanted = db.execute(_LAST_UNWANTED, terms).fetchone()[0] or 0

    def since(self, height: int, most: int = MOST_DECISIONS) -> list[Decision]:
        """As many in a row as one message takes."""
        found, size_bytes = list[Decision](), 0
        for at in range(max(1, height), min(height + most, self.height + 1)):
            if (content := self._get(at)) is None and at > self.base.height:
                raise Damaged("a block is missing")
            size_bytes += len(content or b"")
            if content is None or (found and size_bytes > MAX_BLOCK_BYTES // 4):
                break
            found.append(_decode_decision(content))
        return found

    def _get(self, height: int) -> bytes | None:
        with self._database.held() as db:
            row = db.execute(
                "select sum, content from entries where height = ?", [height]
            ).fetchone()
        if row is None:
            return None
        with contextlib.suppress(TypeError):  # Damage can change a field's type.
            if self._sum(height, row[1]) == row[0]:
                return bytes(row[1])
        raise Damaged("an entry of the journal fails its checksum")

    def _put(self, height: int, message: object, *, is_synced: bool) -> None:
        row = height, self._sum(height, content := encode(message)), content
        with self._database.held() as db:
            db.execute(f"pragma synchronous = {'full' if is_synced else 'normal'}")
            db.execute("replace into entries values (?, ?, ?)", row)
            if not is_synced:
                db.execute(_DROP, (self._unwanted, _DROPPED_AT_ONCE))

    def _sum(self, height: int, content: bytes) -> int:
        return zlib.crc32(content, zlib.crc32(b"%s %d" % (self._ledger, height)))
