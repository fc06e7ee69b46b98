"""A file from before a change must not take a folder back to before it."""

import contextlib
import errno
import itertools
import os
import re
import shlex
import shutil
import stat
import tomllib
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.net.folder import Folder
from blindpair.net.keeper import Keeper
from blindpair.net.member import read_config
from blindpair.ops import volunteering
from blindpair.ops.group import GroupFolder
from blindpair.ops.office import Office
from blindpair.ops.sites import CONFIG_FILE
from blindpair.protocol.amendments import lineage
from blindpair.protocol.progress import Proofs
from tests.support.amending import amended, roster_under
from tests.support.apart import GROUPS, LENDERS, Apart, command
from tests.support.federation import Federation


@pytest.fixture
def apart(tmp_path: Path) -> Apart:
    made = Apart(tmp_path)
    for group, roles in GROUPS.items():
        made.apply(group, roles)
    made.found()
    made.accept("alder")
    return made


def test_a_bundle_from_an_old_copy_of_the_office_is_refused_after_a_restore(apart: Apart) -> None:
    """Or the true office's next bundle would seem to begin yet another ledger."""
    shutil.copytree(apart.root / "office", apart.root / "copy")
    Office(apart.root / "office").close_ledger()
    apart.accept("alder")
    copy = Office(apart.root / "copy")
    copy.issue(copy.bundle())
    with pytest.raises(BadInput, match="earlier ledger"):
        apart.group("alder", "accept", apart.root / "copy/federation.bundle")


@pytest.mark.parametrize("saved", ["amended", "of another federation", "damaged"])
def test_joining_again_keeps_the_amendments_that_were_followed(apart: Apart, saved: str) -> None:
    invitation, folder = apart.invite("ana"), apart.root / "ana"
    volunteering.set_up(folder, invitation, "", 0, {})
    genesis = read_config(folder / CONFIG_FILE)
    later = replace(genesis, previous=lineage(genesis) if saved == "amended" else (bytes(32),))
    (folder / CONFIG_FILE).write_bytes(b"" if saved == "damaged" else encode(later))
    volunteering.set_up(folder, invitation, "", 0, {})
    assert read_config(folder / CONFIG_FILE) == (later if saved == "amended" else genesis)


def test_a_copy_from_before_a_new_role_is_told_how_to_get_it_back(apart: Apart) -> None:
    larch, file = apart.root / "larch", apart.root / "larch/larch.application"
    apart.accept("larch")
    shutil.copytree(larch, apart.root / "copy")
    apart.apply("larch", "ledger,judge", GroupFolder(larch).application.host)
    apart.office("admit", file)
    shutil.rmtree(larch)
    (apart.root / "copy").rename(larch)
    with pytest.raises(BadInput, match="old copy") as refusal:
        apart.accept("larch")
    command(*shlex.split(re.findall("`blindpair (.*?)`", str(refusal.value))[0]))
    apart.office("admit", file)
    apart.accept("larch")
    assert (larch / "ledger/ledger-certificate.pem").exists()


def test_a_founding_that_a_full_disk_cut_short_can_be_run_again(tmp_path, monkeypatch) -> None:
    apart, sync, room = Apart(tmp_path), os.fsync, [0]
    for group, roles in GROUPS.items():
        apart.apply(group, roles)
    for group in set(LENDERS).difference(GROUPS):
        apart.group(group, "apply", group)
    words = ("found", "test", *sorted(tmp_path.glob("*/*.application")), "--pilot")

    def fsync(descriptor: int) -> None:
        is_file = stat.S_ISREG(os.fstat(descriptor).st_mode)  # A folder's sync needs no room.
        room[0] -= is_file
        if is_file and room[0] == -1:
            raise OSError(errno.ENOSPC, "No space left on device")
        sync(descriptor)

    monkeypatch.setattr(os, "fsync", fsync)
    for syncs in itertools.count():
        room[0] = syncs
        with contextlib.suppress(OSError):
            apart.office(*words)
        if room[0] >= 0:
            break
        apart.office(*words)
        assert Office(tmp_path / "office").bundle().serial == 1
        shutil.rmtree(tmp_path / "office")
    room[0] = -1
    with pytest.raises(BadInput, match="already founded"):
        apart.office(*words)
    with pytest.raises(BadInput, match="in use"):
        command("office", *words, "--dir", tmp_path / "alder")


def test_the_bundle_of_a_restore_brings_an_old_copy_up_to_date(apart: Apart) -> None:
    office = Office(apart.root / "office")
    groups = (Folder(apart.root / each.name).signer() for each in office.config.groups)
    later, chain = amended(office.config, groups)
    signers = [Folder(apart.root / it.operator / "registry").signer() for it in later.registries]
    roster = roster_under(later, chain, Federation().listing(), signers)
    office.take([Proofs(rosters=(roster,))])
    office.close_ledger()
    apart.accept("alder")
    assert read_config(apart.root / "alder/ledger" / CONFIG_FILE) == later
    assert Keeper(apart.root / "alder/registry", later).progress.proofs == Proofs(chain, (roster,))


def test_giving_cover_its_questions_adds_no_other_setting(apart: Apart) -> None:
    apart.accept("dunes")
    file = apart.root / "dunes/cover/settings.toml"
    file.write_text(re.sub(r"is_local = .*\n", "", file.read_text()))
    before = tomllib.loads(file.read_text())
    apart.group("dunes", "phrases", apart.write_phrases())
    assert tomllib.loads(file.read_text()).keys() == before.keys()


@pytest.mark.parametrize("name", ["ledger-replica-authority.pem", "ledger-client-authority.pem"])
def test_a_damaged_key_of_the_office_is_named(apart: Apart, name: str) -> None:
    (apart.root / "office" / name).write_bytes(b"rot")
    with pytest.raises(BadInput, match=f"{name} is damaged"):
        apart.office("admit", apart.root / "alder/alder.application")
