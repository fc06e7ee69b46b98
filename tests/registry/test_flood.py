"""All that one registry can put in the ledger, through its gate, holds up no other's start."""

import asyncio
import contextlib
import os
from pathlib import Path
from typing import cast

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger import layout
from blindpair.ledger.store import Store
from blindpair.registry.pages import Pages, read_all
from tests.registry.test_archive import Ledger, Town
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
