"""Each writer has the quota to itself, so that none can fill the ledger for the others.

The three gates need agree on no count: each lets a third of the quota through for each writer, and
a writer that one gate refuses goes on at the next. etcd's own quota counts no nested put.

A write takes room in two ways. All of it stays in etcd's history for some minutes. What it adds to
the accounts stays until its token key is retired.
"""

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.ledger import layout, records
from blindpair.ledger.shapes import Part
from blindpair.net.folder import read_file, write_if_room

_ENTRY_BYTES = 64  # that etcd adds to a key and its value
_HISTORY_MINUTES = 5  # etcd keeps between two and four
_MOST_EPOCHS = 16  # Three token keys are good at a time.
_FOR_GOOD = 2**62  # in place of an epoch
_SAVE_EVERY_S = 5.0

_decode_added: Decoder[dict[str, dict[int, int]]] = Decoder(dict[str, dict[int, int]], BadInput)


class Cost(NamedTuple):
    written: Counter[int]  # by minute
    added: Counter[int]  # by epoch


class Shares:
    """One gate's count, by the name of each writer's certificate. If its file is lost, each writer
    has one more share, and nobody less."""

    def __init__(self, file: Path, share_bytes: int) -> None:
        self._file, self._share_bytes = file, share_bytes
        self._floor = 0
        self._written: defaultdict[str, Counter[int]] = defaultdict(Counter)  # by minute
        self._added: defaultdict[str, Counter[int]] = defaultdict(Counter)  # by epoch
        with contextlib.suppress(BadInput):
            for name, added in _decode_added(read_file(file)).items():
                self._added[name].update(added)

    def charge(self, name: str, parts: Sequence[Part], now_s: float) -> list[Cost]:
        """Before etcd has the batch, since a caller can hang up and never hear that it applied.

        Returns the cost of each part, or nothing if they only read.
        """
        steps = [part for part in parts if part.versions or part.writes]
        if not steps:
            return []
        written, added, minute = self._written[name], self._added[name], int(now_s // 60)
        for past in [each for each in written if each < minute - _HISTORY_MINUTES]:
            del written[past]
        taken_bytes = added.total()
        if not any(_is_unbounded(key) for part in steps for key in part.writes):
            # An issuer must still vote, since only a new token key gives anyone room again.
            taken_bytes = min(taken_bytes, self._share_bytes * 3 // 4)
        if written.total() + taken_bytes >= self._share_bytes:
            raise PeerFault("this writer has used up its share of the ledger")
        written[minute] += len(steps) * _ENTRY_BYTES  # Even one that fails leaves a trace.
        costs = [Cost(Counter(), Counter()) for _ in parts]
        for part, cost in zip(parts, costs, strict=True):
            for key, value in part.writes.items():
                size, growth = len(key) + len(value or b"") + _ENTRY_BYTES, 0
                if _is_unbounded(key):
                    before = part.values.get(key)
                    growth = size if before is None else max(0, len(value or b"") - len(before))
                    added[epoch := self._epoch_of(key, added)] += growth
                    cost.added[epoch] += growth
                cost.written[minute] += size - growth
            written.update(cost.written)
        return costs

    def refund(self, name: str, cost: Cost) -> None:
        """For a part that etcd did not apply. Another writer can bring that about at will."""
        self._written[name] -= cost.written
        self._added[name] -= cost.added

    def retire(self, floor: int) -> None:
        """The records below it are folded, which gives their writers the room back."""
        self._floor = floor
        for added in self._added.values():
            for epoch in [each for each in added if each < min(floor, _FOR_GOOD)]:
                del added[epoch]

    async def keep_saved(self) -> None:
        saved = encode(self._added)
        while True:
            await asyncio.sleep(_SAVE_EVERY_S)
            if saved != (saved := encode(self._added)):
                await asyncio.to_thread(write_if_room, self._file, saved)

    def _epoch_of(self, key: str, added: Counter[int]) -> int:
        """The fold never comes back to an epoch, so what is written behind the floor stays."""
        if not key.startswith(records.BY_EPOCH):
            return _FOR_GOOD
        epoch = int(key.split("/")[2])
        has_place = epoch in added or len(added) < _MOST_EPOCHS
        return epoch if has_place and epoch >= self._floor else _FOR_GOOD


def _is_unbounded(key: str) -> bool:
    kind = layout.kind_of(key)
    return kind is not None and kind.is_unbounded
