"""The ledger takes a charge only if it is dated by the ledger's clock."""

import asyncio
import time
from pathlib import Path
from unittest import mock

import pytest

from blindpair.base.codec import encode
from blindpair.gateway import node
from blindpair.ledger.store import Store
from blindpair.net.member import MemberSettings, background, make_member
from blindpair.protocol.config import Role
from blindpair.protocol.tickets import CLOCK_SLACK_S
from tests.support.ledger_faults import seated
from tests.support.rehearsal import Rehearsal
from tests.support.waiting import patiently


async def test_a_gateway_whose_clock_is_set_wrong_dates_its_batches_by_the_ledgers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    federation, true_s = Rehearsal().federation, time.time
    config, credential = tmp_path / "config", tmp_path / "credential"
    config.write_bytes(encode(federation.config))
    credential.write_bytes(encode(federation.credential("gate")))
    settings = MemberSettings(
        dir=str(tmp_path / "node"), config=str(config), credential=str(credential)
    )
    async with seated(tmp_path / "seats") as rig, Store(rig.ledger.settings) as store:
        await patiently(lambda: store.get("key"))
        gateway = node.Gateway(make_member(settings, Role.GATEWAY), store, mock.Mock())
        errors_s = asyncio.Queue[float]()
        monkeypatch.setattr(
            gateway.core, "tick", lambda _, at_s: errors_s.put_nowait(at_s - true_s())
        )
        async with background(gateway.keep_ticking()):
            for wrong_s in (-3600, 3600, 0):
                monkeypatch.setattr(time, "time", lambda wrong_s=wrong_s: true_s() + wrong_s)
                assert abs(await errors_s.get()) < CLOCK_SLACK_S
