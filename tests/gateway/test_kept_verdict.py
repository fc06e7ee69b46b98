"""A canary's verdict is put together at a gateway, which must not lose it."""

from pathlib import Path
from unittest import mock

import pytest

from blindpair.base.codec import encode
from blindpair.gateway.node import Gateway
from blindpair.net import follower
from blindpair.net.member import MemberSettings, make_member
from blindpair.protocol.config import Role
from tests.support.rehearsal import Rehearsal


@pytest.mark.parametrize("restarts", [False, True])
async def test_a_gateway_keeps_a_canarys_verdict_until_a_registry_is_back(
    restarts: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each of a canary's judges has only its own signature, so nobody else can tell it."""
    monkeypatch.setattr(follower, "REPORT_PAUSE_S", 0)
    world = Rehearsal()
    world.evict(next(iter(world.volunteers.values())))
    [verdict] = world.directory.verdicts.values()
    config, credential = tmp_path / "config", tmp_path / "credential"
    config.write_bytes(encode(world.federation.config))
    credential.write_bytes(encode(world.federation.credential("gate")))
    settings = MemberSettings(
        dir=str(tmp_path / "node"), config=str(config), credential=str(credential)
    )

    def start() -> Gateway:
        store = mock.Mock()
        store.name = bytes(32).hex()
        return Gateway(make_member(settings, Role.GATEWAY), store, mock.Mock())

    gateway = start()
    await gateway._report(verdict)
    if restarts:
        gateway = start()
    assert verdict in gateway._member.follower._untold.values(), "no verdict is left to tell"
