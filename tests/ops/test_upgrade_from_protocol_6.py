"""A federation that the real release 0.5.0 or 0.6.0 founded is used, and upgraded by the guide."""

import asyncio
import contextlib
import shutil
import sys
import time

import pytest

from blindpair.base.errors import BadInput, NotUpgraded
from blindpair.client.purse import Purse
from blindpair.ledger.charging import write_batch
from blindpair.ledger.etcd import exports
from blindpair.ledger.store import Store, StoreSettings
from blindpair.model import catalogue, reference
from blindpair.net.folder import Folder
from blindpair.ops.amendments import stored_chain
from blindpair.ops.group import GroupFolder
from blindpair.protocol.amendments import roots_of
from blindpair.protocol.launching import Proof
from blindpair.protocol.tickets import Entry, Ticket, Use, pay
from blindpair_lab.bench.books import MEMBERS
from tests.ops.test_upgrade import (
    ACCEPT,
    APPLY,
    BACKUP,
    EXPORT,
    INSTALL,
    PEOPLE,
    QUESTION,
    RENEW,
    SIGN,
    Accounts,
    apply_for_seat,
    audit,
    commits,
    join,
    proposal,
    run_here,
    step,
    upgrade_at_the_office,
)
from tests.support.apart import GROUPS, LENDERS, Apart, command
from tests.support.drivers import chromium
from tests.support.earlier_release import EarlierRelease, earlier_file
from tests.support.mirrors import endorsements, mirror_of
from tests.support.network import COMMAND, blindpair
from tests.support.waiting import PATIENCE_S, wait_until

ANSWER = reference.answer(catalogue.load("tiny-0.6"), "Hello?", 1, 8)  # An upgrade keeps it.
KEEPERS = [group for group, roles in GROUPS.items() if "ledger" in roles]
REGISTRIES = [group for group, roles in GROUPS.items() if "registry" in roles]
CHANGED_PAGE = b"<body><script>document.body.dataset.state = 'ran'</script>"
LATE = "hazel"  # It stops first, and takes the last step once the others serve.
NEW_SEATS = KEEPERS[5:]


@pytest.mark.parametrize("release", ["0.5.0", "0.5.0+fixes", "0.6.0"])
def test_an_upgrade_loses_nothing(tmp_path_factory, at_scale, release):
    if release.endswith("+fixes") and not at_scale(0, 1):
        pytest.skip("it was never released, so only a thorough run upgrades it")
    old = EarlierRelease(tmp_path_factory.mktemp("old"), release)
    with contextlib.closing(Apart(tmp_path_factory.mktemp("six"))) as apart:
        life = Life(apart, old)
        life.found()
        life.use()
        life.upgrade()
        life.check_the_accounts()
        life.check_old_programs()
        life.check_the_wallet(life.member)
        if release == "0.6.0":
            asyncio.run(life.check_the_launcher("launcher.html"))
        else:
            asyncio.run(life.check_the_launcher("alder/launcher.html"))
            asyncio.run(life.check_the_old_launcher_is_retired())
        life.note_the_accounts()
        asyncio.run(life.go_on_with_the_charged_token())  # by no gateway, so the restore loses it
        life.clean_up()
        life.restore_the_old_backup()


class Life:
    def __init__(self, apart, old):
        self.apart, self.old, self.member = apart, old, apart.root / "member"
        self.idle = apart.root / "idle"  # It first asks after the restore.

    def run(self, *arguments):
        return self.old.output(*arguments, within=self.apart.root)

    def insist(self, *arguments):
        def succeeds():
            done = self.old.run(*arguments, within=self.apart.root)
            sys.stderr.write(done.stderr)
            return done.returncode == 0

        wait_until(succeeds)

    def is_well(self):
        problems = self.apart.status().problems
        sys.stderr.write(f"{problems}\n")
        return not problems

    def found(self):
        apart = self.apart
        apart.program = self.old.command
        for group, roles in GROUPS.items():
            if group not in NEW_SEATS:
                options = ("--run", roles, "--host", apart.new_host())
                self.run("group", "apply", group, "--dir", group, *options)
        for group in LENDERS:
            self.run("group", "apply", group, "--dir", group)
        # No release ships this file, so after the upgrade only the folders have it.
        tiny = earlier_file("blindpair/model/tiny.safetensors", "0.6.0")
        (model := apart.root / "ours.safetensors").write_bytes(tiny.replace(b'"tiny"', b'"ours"'))
        assert model.read_bytes() != tiny
        rules = (
            "--pilot",
            "--rule=min_operators=4",
            "--rule=epoch_s=5",
            "--rule=cover_floor=0",
            f"--model={model}",
        )
        self.run(
            "office", "found", "old", "--dir=office", *rules, *apart.root.glob("*/*.application")
        )
        model.unlink()
        for group in (*GROUPS, *LENDERS):
            self.run("group", "accept", "office/federation.bundle", "--dir", group)
        for person in PEOPLE:
            self.run("group", "invite", person, "--dir", apart.inviter(person))
        for name in ("federation.card", "launcher.html"):
            shutil.copy(apart.root / "alder" / name, apart.root)
        apart.supervise(*(group for group in GROUPS if group not in NEW_SEATS))
        for person in PEOPLE:
            join(apart, person)

    def use(self):
        self.insist("office", "grant", "alder", 1000, "--reference=1", "--dir=office")
        self.code, self.revoked = self.run(
            "office", "codes", "alder", "--count=2", "--dir=office"
        ).split()
        self.run("office", "revoke", self.revoked, "--dir=office")
        self.credits = {}
        for folder in (self.member, self.idle):  # 0.6.0 draws only two tokens for each.
            self.insist("sign-in", "federation.card", "--dir", folder, "--code", self.code)
            self.credits |= {it.token.id: it for it in Purse(folder / "wallet").read().credits}
        try:
            self.insist("ask", "--dir=member", "--now", *QUESTION)
        finally:
            self.run("stop", "--dir=member")
        self.accounts = [self.run("office", it, "--dir=office") for it in ("balances", "payouts")]
        with pytest.raises(NotUpgraded, match="protocol_version=9"):
            self.sign_in("early", self.code)

    def sign_in(self, name, code):
        root = self.apart.root
        command("sign-in", root / "federation.card", "--dir", root / name, "--code", code)

    def upgrade(self):
        apart, punctual = self.apart, [group for group in GROUPS if group != LATE]
        apart.stop(LATE, "cedar")
        self.insist("office", "grant", "birch", 7, "--reference=last", "--dir=office")
        self.accounts[0] = self.run("office", "balances", "--dir=office")
        self.run(*BACKUP)
        apart.stop("alder")
        apart.stop(*(group for group in GROUPS if group in apart.running))
        apart.program = COMMAND
        self.old_keys = self.registries_keys()
        if self.old.protocol == 6:
            step(apart, RENEW, REGISTRIES[1:])
        else:
            with pytest.raises(BadInput, match="only for upgrading"):
                run_here(apart, RENEW)
        step(apart, EXPORT, KEEPERS[:5])
        self.withhold_the_last_grant("gorse")
        for group in NEW_SEATS:
            apply_for_seat(apart, APPLY, group)
        assert f"protocol_version: {self.old.protocol} -> 9" in run_here(apart, proposal(KEEPERS))
        step(apart, SIGN, (*punctual, *LENDERS))
        self.refuse_a_ledger_of_stale_exports((LATE, "cedar", "gorse"))
        upgrade_at_the_office(apart)
        step(apart, ACCEPT, (*punctual, *LENDERS))
        apart.supervise(*punctual)
        for person in PEOPLE:
            assert apart.running.pop(person).wait(PATIENCE_S) == 1
            assert INSTALL in apart.said(person)
            apart.spawn(person, "join", "--dir", apart.root / person)
        wait_until(lambda: asyncio.run(commits(apart, "alder")))
        apart.supervise(LATE)
        step(apart, ACCEPT, [LATE])
        wait_until(self.is_well)

    def withhold_the_last_grant(self, liar):
        """Only three replicas have it. One signs an export that ends where an early one does."""
        root = self.apart.root
        config, file = GroupFolder(root / liar).config, root / liar / f"{liar}.export"
        early = exports.Export(root / LATE / f"{LATE}.export", config)
        assert early.extent.last < exports.Export(file, config).extent.committed
        exports.write(
            file, config, liar, Folder(root / liar).signer(), early.extent, early.writes()
        )

    def refuse_a_ledger_of_stale_exports(self, behind):
        """They lack the last grant. A replica that has it can tell, with its export sent away."""
        root = self.apart.root
        office = shutil.copytree(root / "office", root / "mistaken/office")
        stale = (root / group / f"{group}.export" for group in behind)
        files = (root / "upgrade.amendment", *root.glob("*/*.application"), *stale)
        command("office", "upgrade", *files, "--dir", office)
        (root / "birch/birch.export").rename(root / "office/birch.export")
        with pytest.raises(BadInput, match="lacks writes that this group's replica had confirmed"):
            self.apart.group("birch", "accept", office / "federation.bundle")

    def registries_keys(self):
        """All that are in their folders."""
        folders = (self.apart.root / group / "registry" for group in REGISTRIES)
        files = (file for each in folders for file in each.glob("*.key"))
        return [Folder(it.parent).signer(it.stem) for it in files if it.stat().st_size == 32]

    def note_the_accounts(self):
        """The old backup lacks what came after it, which the gateway and the issuer send again."""
        command("stop", "--dir", self.member)
        self.last = Accounts.of(self.apart)
        assert [self.last.balances, self.last.payouts] != self.accounts

    def check_the_accounts(self):
        assert [self.apart.office(it) for it in ("balances", "payouts")] == self.accounts
        assert "/ana" in self.accounts[1]
        self.check_the_revoked_code()

    def check_the_revoked_code(self):
        with pytest.raises(BadInput, match="code is not known"):
            self.sign_in("thief", self.revoked)

    def check_old_programs(self):
        refused = self.old.run("ask", "--dir", self.member, "--now", *QUESTION)
        self.run("stop", "--dir=member")
        assert (refused.returncode, INSTALL in refused.stderr) == (1, True), refused.stderr
        assert "HandoverUnreadable" not in "".join(map(self.apart.said, GROUPS))

    def check_the_wallet(self, member):
        before = asyncio.run(audit(self.apart)).tokens.keys()
        wait_until(lambda: blindpair("ask", "--dir", member, "--now", *QUESTION).stdout == ANSWER)
        (spent,) = asyncio.run(audit(self.apart)).tokens.keys() - before
        assert spent.digest in self.credits

    async def check_the_launcher(self, file):
        async with chromium(self.apart.root) as driver:
            await driver.open((self.apart.root / file).as_uri())
            await driver.until("$('welcome')?.hidden === false")
            await driver.evaluate(f"$('code').value = '{self.code}', $('enter').click()")
            await driver.until("!$('compose').hidden")

    async def check_the_old_launcher_is_retired(self):
        """Every registry endorses a changed page, and a mirror ends the chain where it likes."""
        roots = roots_of(stored_chain(self.apart.root / "alder/registry"))
        ended = "document.body?.dataset.state?.replace('opening', '')"

        async def outcome(chain, keys):
            proof = Proof(chain, endorsements(CHANGED_PAGE, chain[-1], keys))
            async with mirror_of(CHANGED_PAGE, proof) as url:
                await driver.evaluate(f"$('address').value = '{url}', $('retry').click()")
                return await driver.until(ended)

        async with chromium(self.apart.root) as driver:
            await driver.open((self.apart.root / "launcher.html").as_uri())
            assert await driver.until(ended) == "changed"
            for chain in (roots[:1], roots):
                assert await outcome(chain, self.registries_keys()) == "changed"
            assert await outcome(roots[:1], self.old_keys) == "ran"

    async def go_on_with_the_charged_token(self):
        charged = (await audit(self.apart)).tokens.items()
        token, record = min(charged, key=lambda each: each[1].charged_at_s)
        holder, first = self.credits[token.digest].holder, record.entries[0].ticket
        last = record.entries[-1].ticket
        ticket = Ticket.signed(holder, last.number + 1, 16, MEMBERS, first.mark)
        use = Use(record.token, record.holder, Entry(ticket, bytes(8), ()))
        async with Store(StoreSettings(str(self.apart.root / "alder/gateway"))) as store:
            found = await write_batch(store, {token: use}, int(time.time()))
        assert pay(found[token]) == dict(pay(record)) | dict.fromkeys(MEMBERS, 16)
        assert (await audit(self.apart)).violations() == []

    def clean_up(self):
        root = self.apart.root
        for each in root.glob("*/*.export"):
            each.unlink()
        for group in KEEPERS[:5]:
            shutil.rmtree(root / group / "ledger/replica-before-upgrade")

    def restore_the_old_backup(self):
        apart = self.apart
        apart.office("new-ledger", "--yes")
        apart.stop(*KEEPERS)
        for group in KEEPERS:
            apart.accept(group)
        apart.supervise(*KEEPERS)
        apart.office("restore", apart.root / "accounts.backup")
        for group in GROUPS:
            apart.accept(group)
        wait_until(self.is_well)
        wait_until(lambda: Accounts.of(apart).keeps(self.last))
        self.check_the_revoked_code()
        self.check_the_wallet(self.idle)
