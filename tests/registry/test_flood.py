"""All that one registry can put in the ledger, through its gate, holds up no other's start."""

import asyncio
import contextlib
import itertools
import os
from pathlib import Path
from random import Random
from typing import cast

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer
from blindpair.ledger import layout
from blindpair.ledger.books import Terms
from blindpair.ledger.store import Store
from blindpair.protocol.directory import MAX_REVOCATIONS_PER_GROUP
from blindpair.protocol.notices import MAX_SPARED, revoke
from blindpair.registry import archive
from blindpair.registry.pages import Pages, items_of, read_all
from tests.registry.test_archive import Ledger, Town
from tests.support.known_bugs import known_bug
from tests.support.ledger import LocalLedger


async def test_a_flood_of_notices_is_bounded_and_hides_no_verdict(
    ledger: LocalLedger, tmp_path: Path
) -> None:
    town = Town(tmp_path)
    verdict = town.verdict()
    forged = (
        encode(replace(verdict, conviction=replace(verdict.conviction, key=os.urandom(32))))
        for _ in range(10_000)
    )
    async with (
        Store(ledger.settings_of("registry")) as honest,
        Store(ledger.settings_of("registry", "-liar")) as liar,
    ):
        await Pages(honest, layout.NOTICES, is_kept=bool).add([encode(verdict)])
        await Pages(liar, layout.NOTICES, is_kept=bool).add(forged)
        (key,) = await honest.list(layout.NOTICES + honest.name)
        for other in (key, f"{layout.NOTICES}{liar.name}/{layout.PAGES}"):
            with contextlib.suppress(Unavailable):
                await liar.put(other, encode([os.urandom(8)] * 256))
        assert len(await honest.list(layout.NOTICES)) == 1 + layout.PAGES
        assert len(await read_all(honest, layout.NOTICES)) <= 1 + 256 * layout.PAGES
        async with asyncio.timeout(30):
            directory = await town.read(cast(Ledger, honest))
    assert list(directory.verdicts.values()) == [verdict]


async def test_a_page_keeps_what_its_wiped_writer_has_forgotten_and_drops_what_has_lapsed() -> None:
    store, items = cast(Store, Ledger()), [b"%d" % number for number in range(200)]
    await Pages(store, layout.NOTICES, is_kept=bool).add(items)
    wiped = Pages(store, layout.NOTICES, is_kept=lambda item: item != b"7")
    await wiped.read()
    await wiped.add([b"new"])
    assert set(await wiped.read()) == {*items, b"new"} - {b"7"}


async def test_one_groups_withdrawals_keep_no_others_out_of_the_ledger() -> None:
    """It chooses names that fall on four pages. Only the ledger tells a wiped registry of any."""
    store, liar, honest = cast(Store, Ledger()), Signer.generate(), Signer.generate()
    made_up = (encode(revoke(liar, f"liar/{at}")) for at in itertools.count())
    aimed = (item for item in made_up if digest("ledger page", item)[0] % layout.PAGES < 4)
    items = list(itertools.islice(aimed, MAX_REVOCATIONS_PER_GROUP))
    items += [encode(revoke(honest, f"alder/{at}")) for at in range(200)]
    await Pages(store, layout.NOTICES, is_kept=bool).add(items)
    assert not len(set(items) - set(await read_all(store, layout.NOTICES)))


async def test_one_groups_convictions_keep_no_withdrawal_out_of_the_ledger(tmp_path: Path) -> None:
    """Nothing bounds them, and each grows with the machines that its operator has made up."""
    town, ledger = Town(tmp_path), Ledger()
    keeper, directory = town.start(ledger)
    verdict = town.verdict()
    for _ in range(256 * layout.PAGES):
        conviction = replace(verdict.conviction, key=os.urandom(32))
        directory.uphold(replace(verdict, conviction=conviction))
    directory.revocations["alder/ann"] = [withdrawal := revoke(Signer.generate(), "alder/ann")]
    await keeper._save()
    is_saved = encode(withdrawal) in await read_all(cast(Store, ledger), layout.NOTICES)
    assert is_saved


async def test_a_flood_of_complaints_leaves_a_registry_room_for_its_rosters(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Each rewrites a whole page, and a gate counts that for six minutes."""
    ledger, written_bytes, now_s = Ledger(), 0, 0.0
    save = ledger.compare_and_set

    async def counted(key: str, version: int, value: bytes) -> bool:
        nonlocal written_bytes
        written_bytes += len(value)
        return await save(key, version, value)

    async def sleep(for_s: float) -> None:
        nonlocal now_s
        now_s += for_s

    monkeypatch.setattr(ledger, "compare_and_set", counted)
    monkeypatch.setattr(asyncio, "sleep", sleep)
    pages, items = Pages(cast(Store, ledger), layout.NOTICES, is_kept=bool), list[bytes]()
    for count in (6000, *[50] * 20):
        items += [os.urandom(900) for _ in range(count)]
        await pages.add(items)
        now_s += archive.WRITE_S
    assert written_bytes / now_s * 360 < Terms(b"").quota_bytes / 10


async def test_a_notice_that_moves_to_another_page_is_always_on_one(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Its writer may be killed after any write, and a wiped registry may read after any."""
    ledger, missing = Ledger(), set[bytes]()
    store, save = cast(Store, ledger), ledger.compare_and_set
    made_up = (b"%d" % at for at in itertools.count())
    aimed = (item for item in made_up if digest("ledger page", item)[0] % layout.PAGES == 0)
    saved, *earlier = itertools.islice(aimed, 257)

    async def watched(key: str, version: int, value: bytes) -> bool:
        is_set = await save(key, version, value)
        missing.update({saved}.difference(await read_all(store, layout.NOTICES)))
        return is_set

    pages = Pages(store, layout.NOTICES, is_kept=bool)
    await pages.add([saved])
    monkeypatch.setattr(ledger, "compare_and_set", watched)
    await pages.add([*earlier, saved])
    assert not missing, "a saved notice is on no page"


class Lossy(Ledger):
    """Some writes go unanswered, whether or not they have applied."""

    def __init__(self, random: Random) -> None:
        super().__init__()
        self.random, self.history = random, [set[bytes]()]

    async def compare_and_set(self, key: str, version: int, value: bytes) -> bool:
        if self.random.random() < 0.05:
            raise Unavailable("the write is lost")
        assert len(value) <= layout.PAGE_BYTES
        is_set = await super().compare_and_set(key, version, value)
        self.history.append({item for page in self.values.values() for item in items_of(page)})
        if self.random.random() < 0.05:
            raise Unavailable("the reply is lost")
        return is_set


@pytest.mark.parametrize("seed", range(5))
async def test_no_order_of_notices_or_lost_reply_takes_one_off_pages_with_room(
    monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    """They come to fill 26 of the 32 pages, and a restart gives them another order."""
    monkeypatch.setattr(layout, "PAGE_BYTES", 1000)
    random, items = Random(seed), list[bytes]()
    ledger = Lossy(random)
    pages = Pages(cast(Store, ledger), layout.NOTICES, is_kept=bool)
    while sum(len(item) + 5 for item in items) < 26_000:
        items += [random.randbytes(random.randint(20, 150)) for _ in range(5)]
        random.shuffle(items)
        with contextlib.suppress(Unavailable):
            await pages.add(items)
            assert ledger.history[-1] == set(items)
    assert all(before <= after for before, after in itertools.pairwise(ledger.history))


async def test_small_notices_that_give_way_to_a_large_one_are_first_copied(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(layout, "PAGE_BYTES", 1000)
    random = Random(0)
    ledger, small = Lossy(random), [random.randbytes(95) for _ in range(200)]
    pages = Pages(cast(Store, ledger), layout.NOTICES, is_kept=bool)
    large = [random.randbytes(900) for _ in range(8)]
    for items in (small, large + small):
        while ledger.history[-1] != set(items):
            with contextlib.suppress(Unavailable):
                await pages.add(items)
                assert ledger.history[-1] == set(items)
    assert all(before <= after for before, after in itertools.pairwise(ledger.history))


@pytest.mark.parametrize("is_late", [False, True])
async def test_a_copy_stays_though_the_write_that_displaced_its_original_went_unanswered(
    monkeypatch: pytest.MonkeyPatch, is_late: bool
) -> None:
    """That write has applied, or applies after the next save. By then a page of complaints has
    expired, so that the large notice need displace nothing."""
    monkeypatch.setattr(layout, "PAGE_BYTES", 1000)
    ledger, large, small = Ledger(), bytes(900), [b"%95d" % at for at in range(8 * layout.PAGES)]
    keys = [f"{layout.NOTICES}{ledger.name}/{number}" for number in range(layout.PAGES)]
    ledger.values = {key: encode(small[8 * at : 8 * at + 8]) for at, key in enumerate(keys)}
    pages = Pages(cast(Store, ledger), layout.NOTICES, is_kept=small.__contains__)
    write, written, unanswered = ledger.compare_and_set, set[str](), dict[str, bytes]()

    async def lose_reply(key: str, version: int, value: bytes) -> bool:
        if large in value and not unanswered:
            unanswered[key] = value
            written.clear()
            raise Unavailable("no reply")
        written.add(key)
        return await write(key, version, value)

    monkeypatch.setattr(ledger, "compare_and_set", lose_reply)
    await pages.read()
    with pytest.raises(Unavailable):
        await pages.add([large, *small])
    if not is_late:
        ledger.values |= unanswered
    del small[80:88]
    await pages.add([large, *small])
    ledger.values |= {key: value for key, value in unanswered.items() if key not in written}
    assert set(await pages.read()) == {large, *small}


async def test_on_full_pages_the_last_notices_give_way(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(layout, "PAGE_BYTES", 1000)
    pages = Pages(cast(Store, Ledger()), layout.NOTICES, is_kept=bool)
    items = [b"%95d" % at for at in range(10 * layout.PAGES + 50)]
    await pages.add(items[50:])
    await pages.add(items)
    assert set(await pages.read()) == set(items[:-50])


@known_bug("N-gate-1", "verdicts are on no page")
async def test_a_registrys_pages_hold_every_verdict_of_the_largest_size(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each is on a machine of an operator that has made up some 1,500 others."""
    monkeypatch.setattr("blindpair.registry.pages._UNPACED_BYTES", 2 * layout.PAGE_BYTES)
    verdict, store = Town(tmp_path).verdict(), cast(Store, Ledger())
    spared = tuple(at.to_bytes(32) for at in range(MAX_SPARED))
    convictions = (replace(verdict.conviction, key=key, spared=spared) for key in spared[:200])
    items = [encode(replace(verdict, conviction=each)) for each in convictions]
    await Pages(store, layout.NOTICES, is_kept=bool).add(items)
    missing = len(items) - len(await read_all(store, layout.NOTICES))
    assert not missing, f"{missing} verdicts are on no page"
