"""`office admit` is only the step before an amendment: "The group serves once an amendment lets
it." But cards, launchers and the ledger's certificates follow the bundle's applications, and not
the configuration. So one group crosses to the other side with an amendment that nobody ever
signs.
"""

import asyncio
import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindpair.base.errors import BadInput, BlindpairError
from blindpair.ledger.audit import take_audit
from blindpair.ledger.store import Store, StoreSettings
from blindpair.ops.group import GroupFolder
from blindpair.ops.office import Office
from blindpair.ops.sign_in import read_card
from tests.ops.test_apart import _ask, _follow_the_guide
from tests.support.apart import GROUPS, Apart
from tests.support.waiting import wait_until


@pytest.fixture
def apart(tmp_path: Path) -> Iterator[Apart]:
    with contextlib.closing(Apart(tmp_path)) as apart:
        yield apart


def found(apart: Apart) -> dict[str, str]:
    for group, roles in GROUPS.items():
        apart.apply(group, roles)
    apart.found()
    return {group: apart.accept(group) for group in GROUPS}


def named_by(apart: Apart, group: str, host: str) -> list[str]:
    card = read_card(apart.root / group / "federation.card")
    launcher = (apart.root / group / "launcher.html").read_text()
    return ["card"] * any(host in url for url in card.config.relays) + ["launcher"] * (
        host in launcher
    )


def apply_again(apart: Apart, group: str, roles: str) -> Path:
    """From a second folder with the group's key. The first goes on running its old roles."""
    (second := apart.root / "second").mkdir()
    shutil.copy(apart.root / group / "signing.key", second)
    host = GroupFolder(apart.root / group).application.host
    apart.group("second", "apply", group, "--run", roles, "--host", host, "--rejoin")
    apart.office("admit", second / f"{group}.application")
    return second


def test_no_member_is_sent_to_the_gateways_server(apart: Apart) -> None:
    """The office is honest. Any later bundle that a group accepts has the same effect."""
    found(apart)
    apply_again(apart, "alder", "relay,mirror")
    apart.accept("birch")
    assert "gateway" in GroupFolder(apart.root / "alder").duties()
    assert not named_by(apart, "birch", GroupFolder(apart.root / "alder").application.host)


def test_no_member_is_sent_to_the_offices_server(apart: Apart) -> None:
    """It reads every token's committee and time. The genesis is honest, and no group sees a
    change.
    """
    before = found(apart)["birch"]
    bundle = (office := Office(apart.root / "office")).bundle()
    moved = tuple(
        replace(each, host="office.example.org") if each.name in ("dunes", "holly") else each
        for each in bundle.applications
    )
    office.issue(replace(bundle, applications=moved))
    with contextlib.suppress(BadInput):
        after = apart.accept("birch")
        assert after.partition("Check by voice")[0] == before.partition("Check by voice")[0]
    assert not named_by(apart, "birch", "office.example.org")


def test_the_relays_group_cannot_read_a_token_and_its_committee(apart: Apart) -> None:
    _follow_the_guide(apart)
    for person in ("ana", "ben", "cy", "di"):
        apart.join(person, "--address", apart.new_host())
    wait_until(lambda: all("Serving." in apart.said(each) for each in ("ana", "ben", "cy", "di")))
    apart.office("grant", "alder", 100)
    wait_until(lambda: not apart.status().problems)
    second = apply_again(apart, "dunes", "ledger")  # It runs the issuer and the only relay.
    with contextlib.suppress(BlindpairError):
        apart.accept("second")
    token = _ask(apart)

    async def read() -> list[object]:
        with contextlib.suppress(BlindpairError, OSError):
            async with Store(StoreSettings(str(second / "ledger"))) as store:
                return [(await take_audit(store)).tokens[token].entries[0].ticket.members]
        return []

    assert asyncio.run(Office(apart.root / "office").roster()).config.version == 1
    assert not len(asyncio.run(read())), "the group that relayed the question read its committee"
