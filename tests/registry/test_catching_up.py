"""What a registry with an old or empty disk learns from the others, before it votes."""

import asyncio
import contextlib
import math
import shutil
import time
from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.base.signing import Signer
from blindpair.ledger import layout
from blindpair.ledger.store import Store
from blindpair.net.links import Link, Links
from blindpair.net.member import background
from blindpair.protocol import heartbeat
from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.directory import Directory
from blindpair.registry import catching_up
from blindpair.registry.amendments import CHAIN_FILE
from blindpair.registry.catching_up import CatchingUp, Exclusions, agreed
from blindpair.registry.suspension import VERDICT_DUE_S, Cause, Part, Suspension, Suspensions
from blindpair.registry.watcher import Watcher
from tests.registry.test_registries import World, key, startup
from tests.support.amending import amended
from tests.support.federation import Federation
from tests.support.ledger import LocalLedger, ledger
from tests.support.registries import Registries

__all__ = ["ledger", "startup"]

NOBODY_THERE = [f"127.0.0.1:{port}" for port in range(1, 5)]


@pytest.fixture
async def world(ledger: LocalLedger, tmp_path: Path, startup: None) -> AsyncIterator[World]:
    async with await ledger.empty_store():
        pass
    registries = Registries(tmp_path, ledger.settings, 4, heartbeat_s=0.5, silence_s=3.0)
    async with registries:
        world = World(registries)
        await world.until_serving(world.gateway, *world.judges, *world.volunteers)
        yield world


async def test_a_wiped_and_a_rewound_registry_list_nobody_that_was_out(
    world: World, tmp_path: Path
) -> None:
    registries, accuser = world.registries, world.volunteers[0]
    await registries.stop(2)
    shutil.copytree(tmp_path / "registry-2", tmp_path / "old")
    registries.start(2)
    await world.until_later_epoch()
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


async def test_a_suspension_that_no_roster_shows_is_marked_by_the_next_epochs_votes(
    world: World, monkeypatch: pytest.MonkeyPatch
) -> None:
    marked: set[bytes] = set()
    signed = Suspensions.signed

    def watch(suspensions: Suspensions) -> tuple[bytes, ...]:
        marked.update(keys := signed(suspensions))
        return keys

    monkeypatch.setattr(Suspensions, "_note_signed", lambda _: None)
    monkeypatch.setattr(Suspensions, "signed", watch)
    accuser = world.volunteers[0]
    cheater = world.volunteer(world.roster.partner(key(accuser)) or b"")
    await world.complain(accuser, cheater)
    await world.until(lambda: not world.roster.machine(key(cheater)))
    await world.until_later_epoch()
    await world.until(lambda: key(cheater) in marked)


async def test_registries_that_were_wiped_in_turn_pass_on_a_conflict_of_an_earlier_epoch(
    world: World,
) -> None:
    """A question keeps its epoch. Unless its members hear a majority, no judge hears them."""
    committee = draw_committee(world.roster, bytes(32))
    notice, host = world.conflict(committee), world.volunteer(committee.hosts[0]).follower
    await world.until_later_epoch()
    for index in (1, 2):
        await world.registries.wipe(index)
        world.registries.start(index)
        await world.until_later_epoch()
    await world.until(lambda: host.registries_linked == 4)

    def is_confirmed() -> bool:
        return notice.name in world.confirmed(committee.hosts[0])

    due_s = time.monotonic() + VERDICT_DUE_S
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
        asked.append(request := heartbeat.decode_request(await link.receive()))
        if isinstance(request, heartbeat.Fetch):
            await link.send(encode(heartbeat.Fetched(rosters[last - 2].signed)))

    federation = registries.federation
    async with Links(federation.registries[3]).serve(federation.config.registries[3].address, lie):
        registries.start(0)
        await world.until(lambda: heartbeat.Excluding() in asked)  # It has read the handover.
        await asyncio.sleep(5)
    assert (folder / f"{last}.roster").exists()


async def test_a_wiped_registry_regains_a_mirrors_eviction(world: World, tmp_path: Path) -> None:
    await world.registries.stop(0, 2, 3)
    await world.registries.wipe(1)
    for index in (0, 2, 3):
        (tmp_path / f"registry-{index}/caught/front").write_bytes(b"<script>")
    world.registries.start(0, 1, 2, 3)
    await world.until((tmp_path / "registry-1/caught/front").exists)


def test_one_registrys_word_neither_makes_nor_lifts_nor_lengthens_a_suspension() -> None:
    federation = Federation(NOBODY_THERE).populate(8)
    config, (cheater, honest, *rest) = federation.config, federation.machines[-6:]
    true = Exclusions((Suspension(cheater, Cause.QUARREL, 100),), ((tuple(rest), bytes(32)),))
    framed = Suspension(honest, Cause.QUARREL, 100)
    lie = Exclusions((framed, framed), (((honest,) * 4, bytes(32)),) * 2, ("gate", "gate"))
    assert agreed(config, [lie, true]) == Exclusions()
    assert agreed(config, [lie, true, true]) == true
    caught = Exclusions(mirrors=("front", "front"))
    assert agreed(config, [caught] * 2) == Exclusions()
    assert agreed(config, [caught] * 3).mirrors == ("front",)
    evicted = Exclusions(evicted_mirrors=("front", "front"))
    assert agreed(config, [evicted, caught]) == Exclusions()
    assert agreed(config, [evicted] * 2).mirrors == ("front",)
    for until_s in (0, 1e9, math.nan):
        skewed = Exclusions((replace(true.suspensions[0], until_s=until_s),))
        assert agreed(config, [true, skewed, true]) == true
    silenced = Exclusions((replace(true.suspensions[0], parts=tuple(Part)),))
    assert agreed(config, [silenced, true]).suspensions == true.suspensions
    signed = Exclusions((replace(true.suspensions[0], is_signed=True),))
    assert agreed(config, [signed, true]).suspensions == true.suspensions
    assert agreed(config, [signed, true, signed]).suspensions == signed.suspensions
    assert agreed(Federation(NOBODY_THERE[:2]).config, [lie]) == Exclusions()

    suspensions = Suspensions(Directory(config))
    suspensions.adopt(framed)
    suspensions.adopt(replace(framed, until_s=1))
    assert suspensions.record().suspensions == (framed,)


def test_no_answer_is_long_enough_to_keep_a_registry_from_its_heartbeats(tmp_path: Path) -> None:
    """A frame has room for millions of entries, and one that ends badly is asked for again."""
    federation = Federation(NOBODY_THERE).populate(8)
    machine, many = federation.machines[-1], 10_000
    decode: Decoder[Exclusions] = Decoder(Exclusions)
    suspension = Suspension(machine, Cause.QUARREL, 100)
    for lie in (
        Exclusions((suspension,) * many),
        Exclusions((replace(suspension, parts=(Part.HOST,) * many),)),
        Exclusions(conflicts=(((machine,) * 4, bytes(32)),) * many),
        Exclusions(conflicts=(((machine,) * many, bytes(32)),)),
        Exclusions(mirrors=("ab",) * many),
    ):
        with pytest.raises(PeerFault):
            decode(encode(lie))

    directory = Directory(federation.config)
    suspensions = Suspensions(directory)
    suspensions.adopt(suspension)
    for number in range(many):  # Nor can a cheater's conflicts spoil an honest answer.
        suspensions.note_conflict(federation.machines[-4:], number.to_bytes(32))
    honest = CatchingUp(Signer.generate(), suspensions, Watcher(tmp_path, directory))
    assert decode(encode(honest.answer())).suspensions == (suspension,)


async def test_a_registry_that_reaches_no_other_waits_but_not_for_ever(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(catching_up, "PATIENCE_S", 1.0)
    directory, began_s = Directory(Federation(NOBODY_THERE).config), time.monotonic()
    starting = CatchingUp(Signer.generate(), Suspensions(directory), Watcher(tmp_path, directory))
    async with asyncio.timeout(30), background(starting.run(directory.config)):
        await starting.may_vote.wait()
    assert time.monotonic() - began_s >= 1.0
