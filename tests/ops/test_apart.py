"""The guides' commands, from the first application to a restored ledger.

The tests of a running federation share one, and follow its life in order.
"""

import asyncio
import contextlib
import re
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.ledger.audit import Audit, take_audit
from blindpair.ledger.meter import Attempt, Debit, Meter, Refusal
from blindpair.ledger.metering import write_batch
from blindpair.ledger.records import TokenId
from blindpair.ledger.store import ABSENT, Store, StoreSettings
from blindpair.model import catalogue, reference
from blindpair.net.folder import Folder
from blindpair.net.member import MemberSettings, make_member
from blindpair.ops.office import Office
from blindpair.ops.renewal import fetch_roster
from blindpair.protocol.config import Role
from blindpair.protocol.notices import Conviction, Verdict
from blindpair.registry import archive
from tests.support.apart import GROUPS, Apart, command
from tests.support.network import blindpair
from tests.support.waiting import wait_until

PEOPLE = ("ana", "ben", "cy", "di")
BEHIND_NAT = "di"
ANSWER = reference.answer(catalogue.load("tiny"), "Hello?", 1, 8)


@pytest.fixture(scope="module")
def apart(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Apart]:
    with contextlib.closing(Apart(tmp_path_factory.mktemp("apart"))) as apart:
        for group, roles in GROUPS.items():
            apart.apply(group, roles)
        apart.found("--rule", "epoch_s=5", "--rule", "min_operators=4")
        for group in GROUPS:
            apart.accept(group)
        apart.start(*apart.nodes())
        for person in PEOPLE:
            apart.join(person, "--address", apart.new_host())
            if person == BEHIND_NAT:
                _move_behind_nat(apart, person)
        wait_until(lambda: all("Serving." in apart.said(person) for person in PEOPLE))
        apart.office("grant", "alder", 100)
        _sign_in(apart, "member", apart.office("codes", "alder").strip())
        yield apart


def _move_behind_nat(apart: Apart, person: str) -> None:
    """It listens at one address, and is dialled at another."""
    wait_until(lambda: "Joining" in apart.said(person))
    apart.stop(person)
    settings = apart.root / person / "settings.toml"
    elsewhere = f'listen = "{apart.new_host()}:7440"'
    settings.write_text(re.sub(r"(?m)^listen = .*", elsewhere, settings.read_text()))
    apart.join(person)


def _sign_in(apart: Apart, member: str, code: str) -> None:
    wait_until(lambda: _can_sign_in(apart, member, code))


def _can_sign_in(apart: Apart, member: str, code: str) -> bool:
    card, folder = apart.root / "alder" / "federation.card", apart.root / member
    with contextlib.suppress(Unavailable):
        try:
            command("sign-in", card, "--dir", folder, "--code", code)
        except BadInput as error:
            assert "code is not known" in str(error)  # noqa: PT017
            return False
        return True
    return False


def _ask(apart: Apart) -> None:
    """Until the volunteers have reached the gateway, an ask is refused."""

    def is_answered() -> bool:
        folder = apart.root / "member"
        result = blindpair("ask", "--dir", folder, "--seed", 1, "--max-tokens", 8, "Hello?")
        assert result.returncode == 75 or result.stdout == ANSWER, result.stderr
        return result.returncode == 0

    charged = _audit(apart).charged
    wait_until(is_answered)
    assert _audit(apart).charged == charged + 1
    wait_until(lambda: not _audit(apart).open)


def _audit(apart: Apart) -> Audit:
    async def take() -> Audit:
        async with Office(apart.root / "office").store() as store:
            return await take_audit(store)

    return asyncio.run(take())


def _await_publication(apart: Apart) -> None:
    office = Office(apart.root / "office")

    def is_published() -> bool:
        with contextlib.suppress(Unavailable):
            return asyncio.run(fetch_roster(office)).listing.publication == office.publication
        return False

    wait_until(is_published)


def test_a_member_is_answered_and_the_volunteers_are_paid(apart: Apart) -> None:
    _ask(apart)
    assert re.search(r"alder +100 +16 +84", apart.office("balances"))
    payouts = apart.office("payouts")
    assert all(re.search(rf"birch/{person} +\w{{8}} +1\n", payouts) for person in PEOPLE)


def test_a_volunteer_is_told_what_it_does_and_drains_on_ctrl_c(apart: Apart) -> None:
    assert "so this machine will host and deal" in apart.said("ana")
    assert "so this machine will only deal" in apart.said(BEHIND_NAT)
    apart.stop(BEHIND_NAT)
    assert apart.said(BEHIND_NAT).endswith("Stopped. Hosted 0, dealt for 1. Credits earned: 1.\n")
    apart.join(BEHIND_NAT)


def test_a_later_group_gets_credit_once_and_a_revoked_code_draws_nothing(apart: Apart) -> None:
    with pytest.raises(BadInput, match="no group named elms"):
        apart.office("grant", "elms", 50)
    apart.office("add-group", "elms")
    for _ in range(2):
        assert apart.office("grant", "elms", 50, "--reference", "june") == "elms has 50 credits.\n"
    revoked, kept = apart.office("codes", "elms", "--count", 2).split()
    _sign_in(apart, "before", revoked)
    apart.office("revoke", revoked)
    _sign_in(apart, "marker", apart.office("codes", "alder").strip())  # so the issuer has heard
    assert not _can_sign_in(apart, "after", revoked)
    assert _can_sign_in(apart, "other", kept)


def test_a_wallet_outlives_one_rotation(apart: Apart) -> None:
    apart.office("rotate")
    with pytest.raises(BadInput, match="too soon"):
        apart.office("rotate")
    for group in reversed(GROUPS):
        apart.accept(group)
    _await_publication(apart)
    _ask(apart)
    assert {token.epoch for token in _audit(apart).meters} == {0}


def test_the_second_rotation_clears_the_first_keys_records(apart: Apart) -> None:
    """This is all that bounds the ledger."""
    before = _audit(apart)
    apart.office("rotate")
    for group in reversed(GROUPS):
        apart.accept(group)
    _await_publication(apart)
    wait_until(lambda: not _audit(apart).meters)
    after = _audit(apart)
    assert before.meters
    assert (after.charged, after.payouts) == (before.charged, before.payouts)
    assert after.violations() == []


def test_a_restored_ledger_honours_no_token_spent_since_the_backup(apart: Apart) -> None:
    apart.office("backup", copy := apart.root / "backup")
    before, balances = _audit(apart), apart.office("balances")
    _ask(apart)
    (spent,) = _audit(apart).meters.keys() - before.meters.keys()
    with pytest.raises(BadInput, match="only into a new ledger"):
        apart.office("restore", copy)

    _replace_ledger(apart)
    wait_until(lambda: _is_reachable(apart, "office"))
    assert not _is_reachable(apart, "alder/gateway")  # although its group has the latest welcome
    apart.office("restore", copy)
    after = _audit(apart)
    assert (after.charged, after.payouts) == (before.charged, before.payouts)
    assert (after.violations(), apart.office("balances")) == ([], balances)

    apart.stop(*(clients := apart.nodes("issuer", "gateway", "registry")))
    for group in GROUPS:
        apart.accept(group)
    assert asyncio.run(_admit(apart, spent)) == [Refusal.EXPIRED]
    apart.start(*clients)
    _await_publication(apart)
    _ask(apart)


def test_a_lost_replica_shows_in_the_status_until_it_is_replaced(apart: Apart) -> None:
    wait_until(lambda: "Everything is working" in apart.office("status"))
    apart.stop("cedar/ledger", "cedar/registry")
    shutil.rmtree(apart.root / "cedar" / "ledger" / "replica")
    wait_until(lambda: "2 of 3" in apart.office("status"))
    apart.office("status", "--page", page := apart.root / "status.html")
    assert "A ledger replica is missing" in page.read_text()
    assert "No registry answers at: cedar." in page.read_text()
    apart.start("cedar/ledger", "cedar/registry")
    wait_until(lambda: "Everything is working" in apart.office("status"))


def test_an_evicted_volunteer_is_told_and_can_be_reinstated(apart: Apart) -> None:
    apart.join("eve", "--address", apart.new_host())
    wait_until(lambda: "Serving." in apart.said("eve"))
    machine = asyncio.run(_convict(apart, "eve")).hex()[:8]
    wait_until(lambda: "Evicted" in apart.said("eve"))
    apart.stop("eve")
    assert re.search(rf"{machine} +birch/eve +alder +cedar\n", apart.office("evictions"))
    assert "birch/eve may join again" in apart.office("reinstate", machine)
    for group in GROUPS:
        assert f"{machine} is reinstated" in apart.accept(group)
    _await_publication(apart)
    shutil.rmtree(apart.root / "eve")
    apart.join("eve", "--address", apart.new_host())
    wait_until(lambda: "Serving." in apart.said("eve").rpartition("Stopped")[2])


async def _convict(apart: Apart, person: str) -> bytes:
    """With two judges' own keys, straight into the registries' archive."""
    office, key = Office(apart.root / "office"), Folder(apart.root / person).signer().public
    conviction, signed = Conviction(key, f"birch/{person}", (), bytes(32)), []
    for folder in (apart.root / "alder" / "judge", apart.root / "cedar" / "judge"):
        files = {name: str(folder / name) for name in ("config", "credential")}
        judge = make_member(MemberSettings(dir=str(folder), **files), Role.JUDGE)
        signed.append(judge.attest(conviction))
    async with office.store() as store:
        verdict = encode(Verdict(conviction, (signed[0], signed[1])))
        assert await store.compare_and_set(archive.PREFIX + "planted", ABSENT, verdict)
    return key


def _replace_ledger(apart: Apart) -> None:
    apart.office("new-ledger", "--yes")
    with pytest.raises(BadInput, match="stop it first"):
        apart.accept("alder")
    apart.stop(*apart.nodes("ledger"))
    for group in GROUPS:
        apart.accept(group)
    apart.start(*apart.nodes("ledger"))


def _store(apart: Apart, folder: str) -> Store:
    replicas = tuple(Office(apart.root / "office").replicas)
    return Store(StoreSettings(replicas, str(Path(apart.root, folder))))


def _is_reachable(apart: Apart, folder: str) -> bool:
    async def reach() -> bool:
        async with _store(apart, folder) as store:
            with contextlib.suppress(Unavailable):
                return bool(await store.revision())
        return False

    return asyncio.run(reach())


async def _admit(apart: Apart, token: TokenId) -> list[Meter | Refusal]:
    attempt = Attempt(1, b"", (bytes(32), bytes(32), bytes(32), bytes(32)))
    async with _store(apart, "alder/gateway") as store:
        return await write_batch(store, [Debit(token, attempt, 16, 16)])


def test_the_status_weighs_the_real_ledger(apart: Apart, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("blindpair.ops.health._LARGE_LEDGER_BYTES", 10_000)
    wait_until(lambda: "office rotate" in apart.office("status"))
