"""What the real release 0.7.0 founded is used, and upgraded by the guide. Its ledger goes on."""

import asyncio
import contextlib
import json
import shutil

import pytest

from blindpair.base.errors import BadInput
from blindpair.model import catalogue, reference
from blindpair.ops.group import GroupFolder
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.ports import Ports
from tests.lab.test_restart import output, status, stop_and_keep, tokens_in
from tests.ops.test_upgrade import (
    ACCEPT,
    BACKUP,
    EXPORT,
    INSTALL,
    PEOPLE,
    QUESTION,
    SIGN,
    UPGRADE,
    commits,
    join,
    proposal,
    run_here,
    step,
)
from tests.ops.test_upgrade_from_protocol_6 import KEEPERS, LATE, Life
from tests.support.apart import GROUPS, LENDERS, Apart
from tests.support.earlier_release import EarlierRelease
from tests.support.network import COMMAND
from tests.support.waiting import PATIENCE_S, wait_until


@pytest.fixture(scope="module")
def old(tmp_path_factory):
    return EarlierRelease(tmp_path_factory.mktemp("old"), "0.7.0")


def test_an_upgrade_under_the_unit_loses_nothing(tmp_path_factory, old):
    with contextlib.closing(Apart(tmp_path_factory.mktemp("eight"), is_confined=True)) as apart:
        life = LifeOnSeats(apart, old)
        life.found()
        life.use()
        life.upgrade()
        life.check_the_accounts()
        life.check_old_programs()
        life.check_the_wallet(life.member)
        asyncio.run(life.check_the_launcher("launcher.html"))
        life.check_the_late_seats_books()
        life.note_the_accounts()
        life.restore_the_old_backup()


class LifeOnSeats(Life):
    def found(self):
        apart = self.apart
        apart.program = self.old.command
        for group, roles in GROUPS.items():
            options = ("--run", roles, "--host", apart.new_host())
            self.run("group", "apply", group, "--dir", group, *options)
        for group in {*LENDERS} - {*GROUPS}:
            self.run("group", "apply", group, "--dir", group)
        rules = ("min_operators=4", "epoch_s=5", "cover_floor=0")
        options = ("--pilot", "--model=tiny-0.6", *(f"--rule={each}" for each in rules))
        applications = apart.root.glob("*/*.application")
        self.run("office", "found", "old", "--dir=office", *options, *applications)
        for group in {*GROUPS, *LENDERS}:
            self.run("group", "accept", "office/federation.bundle", "--dir", group)
        for person in PEOPLE:
            self.run("group", "invite", person, "--dir", apart.inviter(person))
        for name in ("federation.card", "launcher.html"):
            shutil.copy(apart.root / "alder" / name, apart.root)
        apart.supervise(*GROUPS)
        for person in PEOPLE:
            join(apart, person)

    def amend_with_the_old_release(self):
        self.run("amendment", "propose", "--dir=alder", "--out=v2.amendment", "epoch_s=6")
        for group in GROUPS:
            self.run("amendment", "sign", "v2.amendment", "--dir", group, "--yes")
        self.run("amendment", "publish", "v2.amendment", "--dir=alder")
        wait_until(lambda: GroupFolder(self.apart.root / "birch").config.version == 2)

    def upgrade(self):
        """One seat misses an amendment and a grant. It gets their blocks from this release."""
        apart, punctual = self.apart, [group for group in GROUPS if group != LATE]
        apart.stop(LATE)
        self.amend_with_the_old_release()
        self.insist("office", "grant", "birch", 7, "--reference=last", "--dir=office")
        self.accounts[0] = self.run("office", "balances", "--dir=office")
        self.run(*BACKUP)
        apart.stop(*punctual)
        apart.program = COMMAND
        with pytest.raises(BadInput, match="only a group with a replica of"):
            run_here(apart, EXPORT)
        assert "protocol_version: 8 -> 9" in run_here(apart, proposal([]))
        step(apart, SIGN, {*punctual, *LENDERS})
        step(apart, [it for it in UPGRADE if "*" not in it], ["office"], killed=["office"])
        step(apart, ACCEPT, {*punctual, *LENDERS}, killed=["birch"])
        apart.supervise(*punctual)
        for person in PEOPLE:
            assert apart.running.pop(person).wait(PATIENCE_S) == 1
            assert INSTALL in apart.said(person)
            apart.spawn(person, "join", "--dir", apart.root / person)
        wait_until(lambda: asyncio.run(commits(apart, "alder")))
        self.check_that_releases_share_no_block()
        step(apart, ACCEPT, [LATE])
        apart.supervise(LATE)
        wait_until(self.is_well)

    def check_that_releases_share_no_block(self):
        """The old one would refuse the upgrade's amendment in it, so its books would differ."""
        apart = self.apart

        def said(group):
            file = apart.root / group / "ledger/status.json"
            return json.loads(file.read_text()) if file.exists() else {"height": 0}

        (apart.root / LATE / "ledger/status.json").unlink()
        apart.program, height = self.old.command, said("alder")["height"]
        apart.supervise(LATE)
        wait_until(lambda: said(LATE)["height"])
        for _ in range(3):
            apart.office("backup", apart.root / "meanwhile.backup")  # It takes a block or more.
        assert said(LATE)["height"] < height
        assert said(LATE)["state"] == "catching_up"
        apart.stop(LATE)
        apart.program = COMMAND

    def check_the_late_seats_books(self):
        """With two others away, a backup needs its signature on the very same checkpoint."""
        self.apart.stop(*KEEPERS[-2:])
        self.apart.office("backup", self.apart.root / "later.backup")
        self.apart.supervise(*KEEPERS[-2:])
        wait_until(self.is_well)


def test_up_upgrades_a_local_network(tmp_path, old):
    layout, answer = Layout(tmp_path), reference.answer(catalogue.load("tiny"), "Hello?", 1, 8)
    with contextlib.closing(Ports()) as ports, contextlib.ExitStack() as stack:
        old.output("up", "--dir", tmp_path, "--volunteers=4", "--cover-floor=0", "--detach")
        stack.callback(output, "down", "--dir", tmp_path)
        assert old.output("ask", "--dir", tmp_path, *QUESTION) == answer
        before = json.loads(old.output("status", "--json", "--dir", tmp_path))
        stop_and_keep(layout, ports, lambda: old.output("down", "--dir", tmp_path))
        tokens = tokens_in(layout)

        output("up", "--dir", tmp_path, "--detach")
        after = status(tmp_path)
        assert (after["config_version"], after["accounts"]) == (2, before["accounts"])
        assert output("ask", "--dir", tmp_path, *QUESTION) == answer
        assert status(tmp_path)["accounts"] == before["accounts"] | {"charged": 2}
        assert len(tokens - tokens_in(layout)) == 1
