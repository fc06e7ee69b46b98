"""N-check-18: a registry that restarts must not give out a handover as the newest roster."""

import asyncio
import contextlib
from pathlib import Path
from typing import Any

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.net.folder import Folder
from blindpair.net.newest import newest_at
from blindpair.protocol.config import Role
from blindpair.protocol.roster import decode_signed_roster
from blindpair.registry.amendments import CHAIN_FILE
from blindpair.registry.seat import Seat
from tests.support.amending import amended
from tests.support.ledger import LocalLedger
from tests.support.registries import Registries

ALL = (0, 1, 2)


@pytest.mark.parametrize("has_disk", [True, False])
async def test_a_machine_that_starts_with_the_registries_gets_no_earlier_roster(
    ledger: LocalLedger, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, has_disk: bool
) -> None:
    async with await ledger.empty_store():
        pass
    async with Registries(tmp_path, ledger.settings, epoch_s=2.0) as registries:
        federation = registries.federation
        directory = registries.join(Role.GATEWAY, "gate").follower.directory
        await registries.until(lambda: directory.rosters)
        later, chain = amended(federation.config, federation.groups.values())
        (Folder(tmp_path / "registry-0").path / CHAIN_FILE).write_bytes(encode(chain))
        await registries.until(lambda: directory.config == later)
        epoch = directory.newest.epoch + 3
        await registries.until(lambda: directory.newest.epoch >= epoch)
        await (registries.stop if has_disk else registries.wipe)(*ALL)

        # Their seats are late, as when they wait to hear from a registry that is still away.
        run, seated, may_sit = Seat.run, list[Seat](), asyncio.Event()

        async def run_late(seat: Seat, *arguments: Any) -> None:
            seated.append(seat)
            await may_sit.wait()
            await run(seat, *arguments)

        monkeypatch.setattr(Seat, "run", run_late)
        registries.start(*ALL)
        await registries.until(lambda: len(seated) == len(ALL))
        fresh = registries.join(Role.GATEWAY, "gate").follower
        await registries.until(lambda: fresh.registries_linked == len(ALL))
        await asyncio.sleep(1)
        assert max(fresh.directory.rosters, default=epoch) >= epoch
        with contextlib.suppress(Unavailable):
            told = decode_signed_roster(await newest_at(later.registries[0]))
            assert told.certificate.version.epoch >= epoch

        may_sit.set()
        await registries.until(lambda: max(fresh.directory.rosters, default=0) >= epoch)
