"""What the fix of L4 left open. No replica runs."""

import hashlib
from collections.abc import Callable, Mapping
from typing import cast

import pytest

from blindpair.base.codec import encode
from blindpair.ledger import backup, records, spans
from blindpair.ledger.records import TokenId
from blindpair.ledger.store import Entry, Store
from blindpair_lab.bench.books import Book

CROWD = 12_000


class PaperStore:
    """As much of a `Store` as a backup uses."""

    def __init__(self) -> None:
        self.values: dict[str, bytes] = {}
        self.longest_range = self.walked = 0

    async def revision(self) -> int:
        return 1

    async def overwrite(self, values: Mapping[str, bytes]) -> None:
        self.values |= values

    async def count(self, first: bytes, end: bytes, _timeout_s: float) -> int:
        self.walked += (count := sum(first <= key.encode() < end for key in self.values))
        return count

    async def between(self, first: bytes, end: bytes, *_: float) -> dict[str, Entry]:
        low, high = first.decode("latin-1"), end.decode("latin-1")
        found = {k: Entry(value=v, version=1) for k, v in self.values.items() if low <= k < high}
        self.longest_range = max(self.longest_range, len(found))
        return found


@pytest.mark.parametrize("epoch", [0, 77])
async def test_a_backup_reads_short_ranges_wherever_a_gateway_has_written(epoch: int) -> None:
    """A replica can put a record under any key number. etcd walks all of a range for each page."""
    store, record = PaperStore(), encode(Book.made_up().record())
    tokens = [TokenId(epoch, hashlib.sha256(at.to_bytes(4)).digest()) for at in range(CROWD)]
    await store.overwrite(dict.fromkeys(map(records.token_key, tokens), record))
    assert (await backup.add_up(cast(Store, store))).charged == CROWD
    assert store.longest_range < CROWD / 20, f"one range held {store.longest_range} tokens"


@pytest.mark.parametrize(
    "name",
    [lambda at: f"0/{at:064x}", lambda at: f"{at + 9}/{0:064}"],
    ids=["one bucket", "an epoch each"],
)
async def test_a_backup_reads_no_long_range_whatever_the_keys_share(
    name: Callable[[int], str], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(spans, "_MOST_IN_A_BUCKET", 300)
    monkeypatch.setattr(spans, "_MOST_ELSEWHERE", 300)
    store, count = PaperStore(), 1500
    await store.overwrite({records.TOKENS + name(at): b"spoilt" for at in range(count)})
    assert (await backup.add_up(cast(Store, store))).charged == count
    assert store.longest_range <= 300
    assert store.walked < 70 * count


async def test_a_backup_reads_no_long_range_of_made_up_machines(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(spans, "_MOST_ELSEWHERE", 300)
    store, paid = PaperStore(), {at.to_bytes(32): 1 + at for at in range(1500)}
    await store.overwrite({records.payout_key(key): encode(each) for key, each in paid.items()})
    assert (await backup.add_up(cast(Store, store))).payouts == paid
    assert store.longest_range <= 300


async def test_a_few_records_cannot_make_a_backup_read_countless_ranges() -> None:
    """Sixteen in an epoch's first bucket make it look crowded, and have the next ones looked at."""
    store = PaperStore()
    names = (f"{epoch}/{at:064}" for epoch in range(0, 200, 2) for at in range(16))
    await store.overwrite({records.TOKENS + name: b"spoilt" for name in names})
    assert len(await backup._token_spans(cast(Store, store), {0})) <= 20 * len(records.BUCKETS)
