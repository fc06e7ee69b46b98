"""The first roster after an upgrade has the token keys of the last one of protocol 5, or waits."""

import asyncio
import time
from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from msgspec.structs import astuple, replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger import layout
from blindpair.ledger.store import Store
from blindpair.net.folder import Folder
from blindpair.protocol.amendments import extend
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import (
    Certificate,
    Publication,
    RosterVersion,
    SignedRoster,
    listing_digest,
    sign_version,
)
from blindpair.registry.amendments import CHAIN_FILE
from tests.support.amending import amended
from tests.support.federation import operator_of
from tests.support.issuers import issuer_key
from tests.support.ledger import LocalLedger
from tests.support.registries import Registries

ALL = (0, 1, 2)


class Stopped:
    """Registries that have published the upgrade, and have yet to start."""

    def __init__(self, folder: Path, store: Store, registries: Registries) -> None:
        self.folder, self.store, self.registries = folder, store, registries
        federation = registries.federation
        rules = replace(federation.config.rules, protocol_version=9)
        upgraded, chain = amended(federation.config, federation.groups.values(), rules=rules)
        (folder / "config").write_bytes(encode(upgraded))
        for index in ALL:
            (Folder(folder / f"registry-{index}").path / CHAIN_FILE).write_bytes(encode(chain))

    def old_roster(self, epoch: int, keys: Publication) -> bytes:
        federation = self.registries.federation
        fields = astuple(replace(federation.listing(epoch), publication=astuple(keys)[:4]))
        listing, config = encode(fields[:8]), federation.config  # those that protocol 5 had
        version = RosterVersion(epoch, 0, listing_digest(listing))
        signatures = (sign_version(config, each, version) for each in federation.registries)
        certificate = Certificate(version, tuple(enumerate(signatures))[: config.majority])
        return encode(SignedRoster(listing, certificate, extend(None, config, {})))

    async def leave(self, *handovers: bytes) -> None:
        for number, data in enumerate(handovers):
            await self.store.put(layout.HANDOVERS + str(number) * 64, data)

    def put_on_disk(self, roster: bytes) -> None:
        for index in ALL:
            folder = Folder(self.folder / f"registry-{index}/rosters").path
            (folder / "1.roster").write_bytes(roster)

    def start(self) -> Directory:
        self.registries.start(*ALL)
        return self.registries.join(Role.GATEWAY, "gate").follower.directory

    async def first_keys(self, directory: Directory) -> Publication:
        await self.registries.until(lambda: directory.rosters)
        return next(iter(directory.rosters.values())).listing.publication


@pytest.fixture
async def stopped(ledger: LocalLedger, tmp_path: Path) -> AsyncIterator[Stopped]:
    async with await ledger.empty_store() as store:
        registries = Registries(tmp_path, ledger.settings, protocol_version=5)
        yield Stopped(tmp_path, store, registries)
        await registries.__aexit__()


def keys(floor: int) -> Publication:
    return Publication((issuer_key(floor).public.encoded,), b"", floor, int(time.time()))


async def test_the_newest_keys_go_on_and_a_liars_junk_is_logged(
    stopped: Stopped, capsys: pytest.CaptureFixture[str]
) -> None:
    await stopped.leave(
        stopped.old_roster(9, last := keys(4)), stopped.old_roster(8, keys(3)), b"?"
    )
    assert await stopped.first_keys(stopped.start()) == last
    assert capsys.readouterr().err.count('"HandoverUnreadable"') == len(ALL)


async def test_registries_cannot_claim_an_epoch_of_their_successors(stopped: Stopped) -> None:
    beyond = stopped.registries.federation.config.epochs.stop + 1
    await stopped.leave(stopped.old_roster(9, last := keys(4)), stopped.old_roster(beyond, keys(3)))
    assert await stopped.first_keys(stopped.start()) == last


async def test_a_liars_junk_alone_holds_nobody_up(stopped: Stopped) -> None:
    await stopped.leave(b"?")
    assert await stopped.first_keys(stopped.start()) == Publication()


async def test_no_roster_is_signed_until_a_handover_can_be_read(
    stopped: Stopped, capsys: pytest.CaptureFixture[str]
) -> None:
    """The guide's remedy is to put back the registries' own copies."""
    roster = stopped.old_roster(9, last := keys(4))
    await stopped.leave(*[roster[:-1]] * len(ALL))
    directory = stopped.start()
    await asyncio.sleep(8)
    assert not directory.rosters
    assert '"HandoverUnreadable"' in capsys.readouterr().err
    stopped.put_on_disk(roster)
    assert await stopped.first_keys(directory) == last


async def test_keys_that_a_restore_voided_stay_void(stopped: Stopped) -> None:
    stopped.put_on_disk(stopped.old_roster(9, keys(4)))
    stopped.registries.publish(restored := Publication(token_key_floor=5), *ALL)
    assert replace(await stopped.first_keys(stopped.start()), retired_keys=()) == restored


async def test_nobody_is_seated_before_the_ledger_has_seen_the_roster(
    ledger: LocalLedger, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Or a machine could work, and a fold would take it for a made-up one."""
    write, refused = Store.compare_and_set, list[str]()

    async def lose_handovers(store: Store, key: str, version: int, value: bytes) -> bool:
        if key.startswith(layout.HANDOVERS):
            refused.append(key)
            raise Unavailable("it was lost")
        return await write(store, key, version, value)

    def is_any_seated() -> bool:
        return any(each.seated for each in directory.rosters.values())

    monkeypatch.setattr(Store, "compare_and_set", lose_handovers)
    async with await ledger.empty_store(), Registries(tmp_path, ledger.settings) as registries:
        directory = registries.join(Role.GATEWAY, "gate").follower.directory
        for index in range(8):
            registries.join(Role.VOLUNTEER, operator_of(index))
        await registries.until(lambda: len(refused) > 30 or is_any_seated())
        assert not is_any_seated()
        monkeypatch.undo()
        await registries.until(is_any_seated)
