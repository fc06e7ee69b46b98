"""A store in one dictionary, with no replicas and no gate, to test the accounts' arithmetic."""

import asyncio
import contextlib
from types import SimpleNamespace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger.books.draws import debit
from blindpair.ledger.calls import Verdict
from blindpair.ledger.store import ABSENT, Change, Entry, Store


class PaperStore(Store):
    """Every call lets other tasks run. After `writes_left` more writes, each fails."""

    name = "0" * 64

    def __init__(self, values=()):
        self.entries = {key: Entry(value, 1) for key, value in dict(values).items()}
        self._revision, self.writes_left = 1, float("inf")

    def values(self):
        return {key: entry.value for key, entry in sorted(self.entries.items())}

    def lane(self, _timeout_s=0):
        return contextlib.nullcontext(self)

    async def revision(self):
        return self._revision

    async def get_together(self, keys):
        await asyncio.sleep(0)
        return list(map(self.entries.get, keys))

    async def glance(self, keys):
        return dict(zip(keys, await self.get_together(keys), strict=True))

    async def list(self, prefix, *_, **__):
        return {key: self.entries[key] for key in sorted(self.entries) if key.startswith(prefix)}

    async def count(self, prefix, _revision):
        return len(await self.list(prefix))

    def value(self, key):
        return self.entries[key].value if key in self.entries else None

    def put_now(self, values):
        self.entries |= {key: Entry(value, self._revision) for key, value in values.items()}

    async def draw(self, draws):
        """By the books' own rule."""
        await self.commit(Change({}, {}))
        rows, replies = SimpleNamespace(value=self.value, put=self.put_now), []
        for draw in draws:
            replies.append((verdict := debit(rows, draw, has_room=True, is_vouched=False), None))
            if verdict is Verdict.PAID:
                self.put_now({draw.key: encode(draw.transfer)})
        return replies

    async def commit(self, change):
        await asyncio.sleep(0)
        if self.writes_left <= 0:
            raise Unavailable("the ledger has no majority")
        self.writes_left -= 1
        for key, version in change.expect.items():
            if version != (self.entries[key].version if key in self.entries else ABSENT):
                return False
        self._revision += 1
        for key, value in change.write.items():
            self.entries.pop(key, None)
            if value is not None:
                self.entries[key] = Entry(value, self._revision)
        return True
