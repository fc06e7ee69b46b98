"""The office's commands, as the guides give them, on seven real replicas."""

import asyncio
import contextlib
import re
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.issuer.folder import IssuerFolder, amend_members
from blindpair.issuer.members import code_hash
from blindpair.ledger import records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.books import Terms
from blindpair.ledger.codes import Codes
from blindpair.ledger.credentials import Authority
from blindpair.ledger.seat.founding import succession_from
from blindpair.ledger.store import ABSENT
from blindpair.ledger.survey import serves
from blindpair.ops import amendments, new_ledger
from blindpair.ops.backups import Backup, writing
from blindpair.ops.group import GroupFolder, _cover_code
from blindpair.ops.office import Office
from blindpair.ops.status import own_standing
from blindpair.protocol.amendments import extend
from tests.support.apart import GROUPS, Apart
from tests.support.kills import despite_kills
from tests.support.waiting import wait_until

KEEPERS = tuple(group for group, roles in GROUPS.items() if "ledger" in roles)
REPLICAS = tuple(f"{group}/ledger" for group in KEEPERS)


@pytest.fixture
def apart(tmp_path: Path) -> Iterator[Apart]:
    with contextlib.closing(Apart(tmp_path)) as apart:
        for group, roles in GROUPS.items():
            apart.apply(group, roles)
        apart.found()
        start_replicas(apart)
        apart.office("grant", "alder", 1000)
        yield apart


def start_replicas(apart: Apart, keepers: Sequence[str] = KEEPERS) -> None:
    def all_serve() -> bool:
        own = (own_standing(GroupFolder(apart.root / group)) for group in keepers)
        return all(serves(asyncio.run(each)) for each in own)

    for group in keepers:
        apart.accept(group)
    apart.start(*(f"{group}/ledger" for group in keepers))
    wait_until(all_serve)


def begin_restoring(apart: Apart) -> None:
    """The runbook's steps 1 and 2. They need seven groups, so step 3 may be a day later."""
    apart.office("new-ledger", "--yes")
    apart.stop(*apart.running)
    for group in KEEPERS:
        apart.accept(group)


def restore(apart: Apart, *files: Path) -> None:
    """Its steps 3 and 4."""
    apart.office("restore", *files)
    start_replicas(apart)


def left(apart: Apart) -> int:
    return int(re.search(r"alder +-?\d+ +\d+ +(-?\d+)", apart.office("balances"))[1])  # type: ignore[index]


def test_the_daily_backup_does_not_destroy_the_one_that_is_being_restored(apart: Apart) -> None:
    apart.office("backup", file := apart.root / "accounts.backup")
    begin_restoring(apart)
    with contextlib.suppress(BlindpairError):
        apart.office("backup", file)  # "Saved", of an empty ledger, over the only copy
    restore(apart, file)
    assert left(apart) == 1000


def test_the_last_backup_of_another_ledger_outlasts_the_daily_ones(apart: Apart) -> None:
    """As after founding anew, or after restoring an older backup than the latest."""
    apart.office("backup", older := apart.root / "older")
    apart.office("grant", "alder", 500)
    apart.office("backup", file := apart.root / "accounts.backup")
    latest = file.read_bytes()
    shutil.rmtree(apart.root / "office/grants")
    begin_restoring(apart)
    restore(apart, older)
    for _ in range(3):
        apart.office("backup", file)
    kept = [each.read_bytes() for each in apart.root.glob("accounts.backup.*")]
    assert len(kept) == 2
    assert latest in kept


def test_a_grant_made_just_before_the_restore_is_refused_or_kept(apart: Apart) -> None:
    """A restore overwrites the balance, and a repeat adds nothing to a grant that is on record."""
    apart.office("backup", file := apart.root / "accounts.backup")
    begin_restoring(apart)
    with contextlib.suppress(BlindpairError):
        apart.office("grant", "alder", 500, "--reference", "june")
    restore(apart, file)
    apart.office("grant", "alder", 500, "--reference", "june")  # as the runbook says
    assert left(apart) == 1500


def test_the_daily_backup_restores_and_the_status_knows_its_age(apart: Apart) -> None:
    assert apart.status().figures["backup_age_hours"] is None
    apart.office("backup")
    (file,) = (apart.root / "office/backups").iterdir()
    assert apart.status().figures["backup_age_hours"] == 0
    begin_restoring(apart)
    restore(apart, file)
    assert left(apart) == 1000


def test_a_code_revoked_just_before_the_restore_stays_revoked(apart: Apart) -> None:
    """The issuers cannot reach the new ledger yet, so they never hear of it either."""
    code = apart.office("codes", "alder").strip()
    apart.office("backup", file := apart.root / "accounts.backup")
    begin_restoring(apart)
    try:
        apart.office("revoke", code)
    except BlindpairError as error:
        if "barred now" not in str(error):
            return
    restore(apart, file)

    async def payer() -> str:
        async with Office(apart.root / "office").store() as store:
            return (await Codes(store).list())[code_hash(code)]

    assert asyncio.run(payer()) == ""


def payers_at_a_new_issuer(apart: Apart) -> dict[str, str]:
    """It has only what the ledger holds, and copies that when the codes' version changes."""

    async def copy() -> dict[str, str]:
        async with Office(apart.root / "office").store() as store:
            return await Codes(store).list() if await Codes(store).version() != ABSENT else {}

    return asyncio.run(copy())


def test_a_restore_keeps_the_codes_made_and_revoked_since_the_backup(apart: Apart) -> None:
    apart.office("backup", before_any := apart.root / "before-any")
    stolen = apart.office("codes", "alder").strip()
    apart.office("backup", file := apart.root / "accounts.backup")
    later = apart.office("codes", "alder").strip()
    apart.office("revoke", stolen)
    for each in (file, before_any):
        begin_restoring(apart)
        restore(apart, each)
        assert payers_at_a_new_issuer(apart) == {code_hash(stolen): "", code_hash(later): "alder"}


def test_an_old_copy_of_the_offices_folder_revives_no_code(apart: Apart) -> None:
    stolen = apart.office("codes", "alder").strip()
    shutil.copytree(apart.root / "office", copy := apart.root / "copy")
    apart.office("revoke", stolen)
    apart.office("backup", file := apart.root / "accounts.backup")
    shutil.rmtree(apart.root / "office")
    copy.rename(apart.root / "office")
    begin_restoring(apart)
    restore(apart, file)
    assert payers_at_a_new_issuer(apart) == {code_hash(stolen): ""}


def test_a_grant_for_cover_does_not_revive_its_revoked_code(apart: Apart) -> None:
    apart.office("grant", "federation/cover", 1000)
    apart.office("revoke", stolen := _cover_code(apart.root / "dunes"))
    apart.office("grant", "federation/cover", 1000)
    assert payers_at_a_new_issuer(apart) == {code_hash(stolen): ""}


def test_a_mistyped_code_is_never_reported_as_revoked(apart: Apart) -> None:
    code = apart.office("codes", "alder").strip()
    for _ in range(2):
        with pytest.raises(BlindpairError, match="check for a mistake"):
            apart.office("revoke", code + "2")
    assert "Revoked" in apart.office("revoke", f"Code: \u200e{code}")


def test_a_restore_brings_no_retired_key_back_and_voids_no_other(apart: Apart) -> None:
    """A key's number can be above the clock: `token_key_floor` may be amended up to 2^32."""
    office, floor = Office(apart.root / "office"), 2_000_000_000
    apart.office("backup", file := apart.root / "accounts.backup")
    rows = dict(Backup(file).items())
    with writing(file) as draft:
        draft.update(rows | {records.FLOOR: encode(floor)})
    begin_restoring(apart)
    restore(apart, file)
    apart.office("backup", file)
    begin_restoring(apart)
    restore(apart, file)

    async def stored_floor() -> int:
        async with office.store() as store:
            return (await take_audit(store)).floor

    assert asyncio.run(stored_floor()) == floor
    assert office.bundle().token_key_floor == floor


def test_a_grant_that_was_reported_as_failed_is_not_doubled(
    apart: Apart, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The ledger goes away just after it has saved a grant that was given no reference."""

    async def no_majority(*_: object) -> int:
        raise Unavailable("the ledger has no majority")

    with monkeypatch.context() as patch:
        patch.setattr(Accounts, "balance", no_majority)
        try:
            apart.office("grant", "alder", 500)
        except Unavailable as error:
            reference = re.search(r"--reference (\S+)", str(error))
            patch.undo()
            apart.office("grant", "alder", 500, *(reference[0].split() if reference else ()))
    assert left(apart) == 1500


def test_a_restore_does_not_certify_a_replica_that_an_amendment_took_away(tmp_path: Path) -> None:
    """If its group stayed, by `join=` with a new application, the office still has the old one."""
    apart = Apart(tmp_path)
    for group, roles in GROUPS.items():
        apart.apply(group, roles)
    apart.found()
    office = Office(tmp_path / "office")
    alder, birch, cedar, *others = office.config.replicas
    seats = (alder, birch, replace(cedar, operator="larch"), *others)
    amended = replace(office.config, replicas=seats)
    (office.path / "config").write_bytes(encode(amended))
    assert "in force for: larch." in apart.office("new-ledger", "--yes")
    assert "cedar/ledger" not in office.bundle().certificates


def test_a_backup_can_be_restored_while_two_groups_are_away(apart: Apart) -> None:
    """One of them then comes back, and never hears that the last ledger was given up."""
    apart.office("backup", file := apart.root / "accounts.backup")
    apart.office("new-ledger", "--yes")
    apart.stop(*REPLICAS)
    for group in KEEPERS[2:]:
        apart.accept(group)
    apart.office("restore", file)
    start_replicas(apart, KEEPERS[2:])
    assert left(apart) == 1000
    start_replicas(apart, KEEPERS[:1])
    apart.stop(REPLICAS[-1])
    apart.office("grant", "alder", 1)
    assert left(apart) == 1001


def test_a_restore_seats_the_successors_of_three_that_are_gone_for_good(apart: Apart) -> None:
    apart.office("backup", file := apart.root / "accounts.backup")
    apart.stop(*REPLICAS)
    for group in GROUPS:
        apart.accept(group)
    genesis = Office(apart.root / "office").config
    amendments.hand_to(apart.root / "alder/registry", extend(None, genesis, {}), ())  # as if it ran
    successors = {"hazel": "maple", "reeds": "nettle", "sedge": "osier"}
    for gone, new in successors.items():
        apart.apply(new, GROUPS[gone])
        apart.office("admit", application := apart.root / new / f"{new}.application")
        apart.accept(new)
        shutil.rmtree(apart.root / gone)
        apart.amend(f"leave={gone}", f"join={application}")
    apart.group("alder", "salvage", salvage := apart.root / "alder.salvage")
    apart.office("new-ledger", "--yes")
    keepers = [successors.get(group, group) for group in KEEPERS]
    for group in keepers:
        apart.accept(group)
    apart.office("restore", file, salvage)
    start_replicas(apart, keepers)
    assert left(apart) == 1000


def test_a_restore_that_is_killed_at_any_write_can_be_repeated(apart: Apart) -> None:
    apart.office("backup", file := apart.root / "accounts.backup")
    apart.office("grant", "alder", 500)
    shutil.rmtree(apart.root / "office/grants")
    bundle, salvage = apart.root / "office/federation.bundle", apart.root / "alder.salvage"
    apart.stop(*REPLICAS)
    kills = despite_kills("office", "new-ledger", "--yes", "--dir", apart.root / "office")
    for group in KEEPERS:
        kills += despite_kills("group", "accept", bundle, "--dir", apart.root / group)
    kills += despite_kills("group", "salvage", salvage, "--dir", apart.root / "alder")
    kills += despite_kills("office", "restore", file, salvage, "--dir", apart.root / "office")
    for group in KEEPERS:
        kills += despite_kills("group", "accept", bundle, "--dir", apart.root / group)
    start_replicas(apart)
    assert (left(apart), kills > 100) == (1500, True)


def test_a_seat_checks_the_ledger_that_a_restore_gives_it(apart: Apart) -> None:
    apart.office("backup", file := apart.root / "accounts.backup")
    begin_restoring(apart)
    apart.office("restore", file)
    office, sent = Office(apart.root / "office"), apart.root / "office/new-ledger"
    honest = office.bundle()
    sent.rename(elsewhere := apart.root / "elsewhere")
    with pytest.raises(BlindpairError, match="also needs the office's folder"):
        apart.accept("alder")
    elsewhere.rename(sent)

    first, *others = (config := office.config).replicas
    terms = Terms(Authority(office.path).pem)
    for group, forged in (
        ("alder", (config, replace(terms, is_for_tests=True))),
        ("alder", (replace(config, groups=config.groups[:-1]), terms)),
        ("dunes", (replace(config, replicas=(replace(first, key=bytes(32)), *others)), terms)),
    ):
        with new_ledger.restored(sent / "restored", apart.root, *forged) as checkpoint:
            succession_from(checkpoint).save(office.path)
        office.issue(honest)
        with pytest.raises(BlindpairError, match="not the one that the federation's seats"):
            apart.accept(group)


def test_a_group_that_has_left_can_no_longer_draw_on_the_cover_account(apart: Apart) -> None:
    """The office has only the code's hash, and no grant to the cover account may renew it."""
    office = Office(apart.root / "office")
    apart.office("grant", "federation/cover", 1000)
    assert payer_of_cover(apart) == "federation/cover"
    groups = tuple(each for each in office.config.groups if each.name != "dunes")
    (office.path / "config").write_bytes(encode(replace(office.config, groups=groups)))
    apart.office("grant", "federation/cover", 1000)

    assert payer_of_cover(apart) is None


def test_a_group_that_takes_cover_up_again_can_draw_again(apart: Apart) -> None:
    office = Office(apart.root / "office")
    before = office.config
    apart.office("grant", "federation/cover", 1000)
    apart.office("backup", file := apart.root / "accounts.backup")
    groups = tuple(each for each in before.groups if each.name != "dunes")
    (office.path / "config").write_bytes(encode(replace(before, groups=groups)))
    apart.office("balances")
    assert payer_of_cover(apart) is None

    (office.path / "config").write_bytes(encode(before))
    apart.office("grant", "federation/cover", 1000)
    assert payer_of_cover(apart) == "federation/cover"

    (office.path / "config").write_bytes(encode(replace(before, groups=groups)))
    apart.office("balances")  # The office bars it again, and the backup is from before that.
    begin_restoring(apart)
    restore(apart, file)
    assert payer_of_cover(apart) is None


def test_a_new_cover_group_can_draw_from_the_moment_of_its_amendment(apart: Apart) -> None:
    apart.office("grant", "federation/cover", 1000)
    apart.apply("maple", "cover")
    apart.office("admit", apart.root / "maple/maple.application")
    amend_members(folder := apart.root / "an issuer", payers_at_a_new_issuer(apart))
    code, key = _cover_code(apart.root / "maple"), GroupFolder(apart.root / "maple").application.key
    assert IssuerFolder(folder).group_of(code, [bytes(32)]) is None
    assert IssuerFolder(folder).group_of(code, [key]) == "federation/cover"


def test_what_came_after_the_backup_is_restored_from_a_replicas_disk(apart: Apart) -> None:
    apart.office("backup", file := apart.root / "accounts.backup")
    apart.office("grant", "alder", 500)
    shutil.rmtree(apart.root / "office/grants")
    begin_restoring(apart)
    for group in KEEPERS[:3]:  # A write is on five of the seven disks.
        apart.group(group, "salvage", apart.root / f"{group}.salvage")
    apart.office("restore", file, *apart.root.glob("*.salvage"))  # as if killed at its very end
    restore(apart, file, *apart.root.glob("*.salvage"))
    assert left(apart) == 1500


def test_a_later_grant_needs_no_repeat_and_a_late_salvage_does_not_double_it(apart: Apart) -> None:
    apart.office("backup", file := apart.root / "accounts.backup")
    apart.office("grant", "alder", 7)
    begin_restoring(apart)
    for group in KEEPERS[:3]:
        apart.group(group, "salvage", apart.root / f"{group}.salvage")
    restore(apart, file)
    assert left(apart) == 1007
    apart.office("backup", file)
    begin_restoring(apart)
    restore(apart, file, *apart.root.glob("*.salvage"))
    assert left(apart) == 1007


def test_a_group_that_a_restore_leaves_in_debt_can_be_granted_and_restored_again(
    apart: Apart,
) -> None:
    apart.office("backup", file := apart.root / "accounts.backup")
    apart.office("grant", "alder", 500, "--reference", "june")
    grants = set((apart.root / "office/grants").iterdir())
    apart.office("take-back", "alder", 1400)
    for each in grants:
        each.unlink()
    begin_restoring(apart)
    restore(apart, file)
    assert left(apart) == -400
    apart.office("grant", "alder", 7)
    assert left(apart) == -393
    apart.office("backup", file)
    begin_restoring(apart)
    for group in KEEPERS[:3]:
        apart.group(group, "salvage", apart.root / f"{group}.salvage")
    restore(apart, file, *apart.root.glob("*.salvage"))
    assert left(apart) == 107, "the disks still hold the first ledger, and so the grant"
    apart.office("grant", "alder", 500, "--reference", "june")
    assert left(apart) == 107


def payer_of_cover(apart: Apart) -> str | None:
    """At an issuer that keeps its folder, and has just copied the codes."""
    amend_members(folder := apart.root / "an issuer", payers_at_a_new_issuer(apart))
    return IssuerFolder(folder).group_of(_cover_code(apart.root / "dunes"))
