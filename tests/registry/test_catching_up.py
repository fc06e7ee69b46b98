"""What a registry with an old or empty disk learns from the others, before it votes."""

import asyncio
import contextlib
import shutil
import time
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger import layout
from blindpair.ledger.store import Store
from blindpair.net.links import Link, Links
from blindpair.protocol import heartbeat
from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.notices import evict_mirror
from blindpair.registry.amendments import CHAIN_FILE
from tests.registry.test_registries import World, key, startup
from tests.support.amending import amended
from tests.support.ledger import LocalLedger, ledger
from tests.support.registries import Registries

__all__ = ["ledger", "startup"]


@pytest.fixture
async def world(ledger: LocalLedger, tmp_path: Path, startup: None) -> AsyncIterator[World]:
    async with await ledger.empty_store():
        pass
    registries = Registries(tmp_path, ledger.settings, 4, heartbeat_s=0.5, silence_s=3.0)
    async with registries:
        world = World(registries)
        await world.until_serving(world.gateway, *world.judges, *world.volunteers)
        await registries.until_all_have(world.roster.epoch)
        yield world


async def test_a_wiped_and_a_rewound_registry_list_nobody_that_was_out(
    world: World, tmp_path: Path
) -> None:
    registries, accuser = world.registries, world.volunteers[0]
    await registries.stop(2)
    shutil.copytree(tmp_path / "registry-2", tmp_path / "old")
    registries.start(2)
    await world.until_later_epoch()
    await registries.until_all_have(world.roster.epoch)
    cheater = world.volunteer(world.roster.partner(key(accuser)) or b"")
    await world.complain(accuser, cheater)
    await world.until(lambda: not world.roster.is_serving(key(cheater)))
    await world.until_later_epoch()

    await registries.wipe(1, 2)
    (tmp_path / "old").rename(tmp_path / "registry-2")
    first_epoch = world.roster.epoch
    registries.start(1, 2)
    await world.until(lambda: cheater.follower.registries_linked == 4)
    await world.until_later_epoch()
    await world.until_later_epoch()
    for roster in world.directory.rosters.values():
        if roster.epoch >= first_epoch:
            assert not roster.machine(key(cheater)), "the cheater is listed"


async def test_registries_that_were_wiped_in_turn_pass_on_a_conflict_of_an_earlier_epoch(
    world: World,
) -> None:
    """A question keeps its epoch. Unless its members hear a majority, no judge hears them."""
    committee = draw_committee(world.roster, bytes(32))
    notice, host = world.conflict(committee), world.volunteer(committee.hosts[0]).follower
    await world.fail_check(committee)
    await world.until_later_epoch()
    for index in (1, 2):
        await world.registries.wipe(index)
        world.registries.start(index)
        await world.until_later_epoch()
    await world.until(lambda: host.registries_linked == 4)

    def is_confirmed() -> bool:
        return notice.name in world.confirmed(committee.hosts[0])

    due_s = time.monotonic() + 20
    while not is_confirmed() and time.monotonic() < due_s:
        with contextlib.suppress(Unavailable):
            await host.tell(notice)
        await asyncio.sleep(1)
    assert is_confirmed(), "no majority passes it on"


async def test_a_liar_cannot_have_a_registry_that_starts_drop_the_rosters_on_its_disk(
    world: World, ledger: LocalLedger, tmp_path: Path
) -> None:
    """A handover can be of any age. What came before it must not pass for news."""
    registries, folder = world.registries, tmp_path / "registry-0/rosters"
    while not {world.roster.epoch - 2, world.roster.epoch - 1} <= world.directory.rosters.keys():
        await world.until_later_epoch()
    rosters, last = dict(world.directory.rosters), world.roster.epoch
    await world.until((folder / f"{last}.roster").exists)
    await registries.stop(0, 1, 2, 3)
    async with Store(ledger.settings) as store:
        await store.put(layout.HANDOVERS + store.name, encode(rosters[last - 1].signed))
    _, chain = amended(registries.federation.config, registries.federation.groups.values())
    (folder.parent / CHAIN_FILE).write_bytes(encode(chain))  # Only then is a handover read.

    asked: list[heartbeat.Request] = []

    async def lie(link: Link) -> None:
        link.post(encode(heartbeat.Update((rosters[last - 2].signed.certificate,))))
        while True:
            asked.append(request := heartbeat.decode_request(await link.receive()))
            if isinstance(request, heartbeat.Fetch):
                await link.send(encode(heartbeat.Fetched(rosters[last - 2].signed)))

    federation = registries.federation
    async with Links(federation.registries[3]).serve(federation.config.registries[3].address, lie):
        registries.start(0)
        await world.until(lambda: heartbeat.Follow() in asked)
        await asyncio.sleep(5)
    assert (folder / f"{last}.roster").exists()


async def test_a_wiped_registry_regains_a_mirrors_eviction(world: World, tmp_path: Path) -> None:
    """From the one registry that has kept it, since a majority has signed."""
    registries = world.registries
    words = [evict_mirror(each, "front", bytes(32)) for each in registries.federation.registries]
    await registries.stop(0)
    await registries.wipe(1, 2, 3)
    for word in words[:3]:
        (tmp_path / f"registry-0/verdicts/{word.name.hex()}.mirror").write_bytes(encode(word))
    registries.start(0, 3)
    await world.until((tmp_path / f"registry-3/verdicts/{words[3].name.hex()}.mirror").exists)
