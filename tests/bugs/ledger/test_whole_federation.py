"""A federation of real processes under `blindpair run`, founded by the guide's commands."""

import asyncio
import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from blindpair.base.errors import Unavailable
from blindpair.ledger.store import Store, StoreSettings
from blindpair.ops.group import GroupFolder
from blindpair.ops.office import Office
from tests.support.apart import GROUPS, Apart
from tests.support.changed_calls import put, send
from tests.support.waiting import wait_until


@pytest.fixture
def apart(tmp_path: Path) -> Iterator[Apart]:
    with contextlib.closing(Apart(tmp_path)) as apart:
        for group, roles in GROUPS.items():
            apart.apply(group, roles)
        apart.found("--rule=min_operators=4", "--rule=epoch_s=5", "--rule=cover_floor=0")
        for group in GROUPS:
            apart.accept(group)
        apart.supervise(*GROUPS)
        wait_until(lambda: apart.status().problems.keys() == {"volunteers"})
        yield apart


async def longest_outage_s(apart: Apart, seconds: float) -> float:
    async with Store(StoreSettings(str(apart.root / "office"))) as store:
        began_s = last_s = time.monotonic()
        longest_s = 0.0
        while time.monotonic() < began_s + seconds:
            with contextlib.suppress(Unavailable):
                await store.revision()
                longest_s, last_s = max(longest_s, time.monotonic() - last_s), time.monotonic()
            await asyncio.sleep(0.1)
        return max(longest_s, time.monotonic() - last_s)


def test_the_ledger_serves_while_an_amendment_replaces_a_replica(apart: Apart) -> None:
    """The leaver stops before the newcomer has a vote, so neither survivor may restart."""
    apart.apply("maple", "ledger")
    apart.office("admit", application := apart.root / "maple/maple.application")
    apart.accept("maple")
    apart.supervise("maple")
    host = GroupFolder(apart.root / "birch").application.host
    apart.apply("birch", "registry,judge", host)  # It gives up its replica, and keeps the rest.
    apart.amend(f"join={apart.root / 'birch/birch.application'}", f"join={application}")
    outage_s = asyncio.run(longest_outage_s(apart, 100))
    assert "maple" in [
        each.operator
        for each in asyncio.run(Office(apart.root / "office").roster()).config.replicas
    ]
    assert outage_s < 5


@pytest.mark.parametrize(
    ("node", "key"),
    [
        ("alder/gateway", b"accounts/batch/\xfe"),
        ("dunes/issuer", b"token-keys/\xfe"),
        ("gorse/registry", b"registry/notice/\xfe"),
    ],
    ids=["gateway", "issuer", "registry"],
)
def test_one_key_does_not_end_every_process_of_a_role(apart: Apart, node: str, key: bytes) -> None:
    asyncio.run(send(apart.root / node, put(key)))
    time.sleep(50)
    exits = {group: apart.said(group).count("RoleExited") for group in GROUPS}
    assert not any(exits.values()), exits
