"""Operators' commands that once broke on running nodes (journal/runs/finds-operators.md)."""

import contextlib
import shutil

import pytest

from blindpair.base.errors import BadInput, BlindpairError
from blindpair.ops import amendments
from blindpair.ops.group import GroupFolder
from blindpair.protocol.amendments import extend
from tests.support.apart import GROUPS, LENDERS, Apart, command


@pytest.fixture
def apart(tmp_path):
    apart = Apart(tmp_path)
    for group, roles in GROUPS.items():
        apart.apply(group, roles)
    apart.found()
    return apart


def test_another_offices_bundle_is_refused_wherever_it_was_saved(apart):
    apart.accept("dunes")
    stranger, applications = apart.root / "stranger", sorted(apart.root.glob("*/*.application"))
    command("office", "found", "other", *applications, "--pilot", "--dir", stranger)
    saved = shutil.copy(stranger / "federation.bundle", apart.root / "dunes")
    with pytest.raises(BadInput):
        apart.group("dunes", "accept", saved)


def test_a_group_that_has_only_applied_for_a_registry_cannot_publish(apart):
    for group in GROUPS:
        apart.accept(group)
    file, larch = apart.root / "amendment", apart.root / "larch"
    apart.apply("larch", "registry,judge", GroupFolder(larch).application.host)
    apart.office("admit", larch / "larch.application")
    apart.accept("larch")
    present = GroupFolder(larch).config
    amendments.write(file, amendments.propose(present, extend(None, present, {}), ["aim_s=50"]))
    for group in (*LENDERS, "alder", "birch", "cedar", "gorse"):
        command("amendment", "sign", file, "--dir", apart.root / group, "--yes")
    with contextlib.suppress(BlindpairError):
        command("amendment", "publish", file, "--dir", larch)
        pytest.fail("it is said to take effect, and no registry has it")
