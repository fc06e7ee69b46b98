"""A command that is given a second time, in another way, takes nothing back."""

import contextlib
import os
import subprocess
import sys
import tomllib

import msgspec
import pytest
from typer.testing import CliRunner

from blindpair.base.errors import BadInput
from blindpair.net.folder import Folder
from blindpair.ops import quota, roles, shifts, volunteering
from blindpair.ops.commands.main import app
from blindpair.ops.sites import CREDENTIAL_FILE
from tests.support.apart import GROUPS, Apart
from tests.support.network import COMMAND


@pytest.fixture
def apart(tmp_path):
    apart = Apart(tmp_path)
    for group, runs in GROUPS.items():
        apart.apply(group, runs)
    apart.found()
    return apart


@pytest.fixture
def ana(apart):
    volunteering.set_up(folder := apart.root / "ana", apart.invite("ana"), apart.new_host(), 0, {})
    return folder


def test_a_router_is_opened_only_while_the_last_word_on_it_was_yes(ana, monkeypatch):
    monkeypatch.setattr(shifts, "lend", lambda _: None)

    def opens_after(*options):
        assert CliRunner().invoke(app, ["join", "--dir", str(ana), *options]).exit_code == 0
        return tomllib.loads((ana / "settings.toml").read_text()).get("open_router", False)

    said = [[], ["--open-router"], [], ["--no-open-router"]]
    assert [opens_after(*each) for each in said] == [False, True, True, False]


@contextlib.contextmanager
def held_by_a_frozen_process(folder):
    code = f"from {roles.__name__} import *; claim(Path()); print(flush=True); open(0).read()"
    pipe = subprocess.PIPE
    with subprocess.Popen([sys.executable, "-c", code], cwd=folder, stdin=pipe, stdout=pipe) as it:
        assert it.stdout
        assert it.stdout.readline()
        yield


def test_a_new_name_neither_takes_over_a_machines_keys_nor_deletes_them(apart, ana):
    Folder(ana).signer()
    before = {each: each.read_bytes() for each in ana.iterdir()}
    with pytest.raises(BadInput, match="a new --dir"):
        volunteering.set_up(ana, apart.invite("ana-two"), "", 0, {})
    assert {each: each.read_bytes() for each in ana.iterdir()} == before


def test_a_join_that_is_refused_changes_nothing(apart, ana):
    before, invitation = (ana / CREDENTIAL_FILE).read_bytes(), apart.invite("ben")
    with held_by_a_frozen_process(ana):
        refused = subprocess.run([*COMMAND, "join", invitation, "--dir", ana], check=False)
    assert refused.returncode == 2
    assert (ana / CREDENTIAL_FILE).read_bytes() == before, "the credential was replaced"


def test_a_frozen_volunteer_is_not_called_well(apart, ana):
    usage = ana / "usage.json"
    usage.write_bytes(msgspec.json.encode(quota.Usage("Serving.", is_well=True)))
    os.utime(usage, (0, 0))
    with held_by_a_frozen_process(ana):
        assert apart.status("ana").problems, "it is called well"


def test_a_lost_limit_is_never_taken_for_its_default(apart, ana):
    """Nor is a lost count of the month's data taken for none."""
    limits = {"cores": 0.5, "memory_mb": 400, "download_mbit_s": 9, "upload_mbit_s": 8}
    limits |= {"monthly_gb": 7, "hours": "22-6"}
    volunteering.set_up(ana, None, "", 0, limits)
    kept, used = volunteering.read_limits(ana)[1], quota.Usage(month="2027-01", month_bytes=5)
    quota.save_usage(ana, used)
    for name in ("settings.toml", "quota.toml", "usage.json"):
        whole = (ana / name).read_bytes()
        for damage in (b"", bytes(len(whole))):
            (ana / name).write_bytes(damage)
            with pytest.raises(BadInput, match=f"{name}.*again"):
                volunteering.set_up(ana, None, "", 0, {})
            assert (ana / name).read_bytes() == damage
        volunteering.set_up(ana, None, "", 0, limits)
        settings, found = volunteering.read_limits(ana)
        assert (settings.cores, settings.upload_mbit_s, found) == (0.5, 8, kept)
    quota.save_usage(ana, used, is_synced=True)
    volunteering.set_up(ana, None, "", 0, {})
    assert quota.read_usage(ana) == used
