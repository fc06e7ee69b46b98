"""A federation that the real release 0.4.0 founded is used, upgraded and grown, by the guides.

The tests share that federation, and follow its life in order.
"""

import asyncio
import contextlib
import itertools
import re
import shutil
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from importlib.metadata import version
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, NotUpgraded, Refused
from blindpair.client.agent_socket import stop_in
from blindpair.client.client import Client
from blindpair.client.mirror import follow
from blindpair.client.purse import Purse
from blindpair.client.wallet import Wallet
from blindpair.ledger.audit import Audit, take_audit
from blindpair.ledger.records import TokenId
from blindpair.ledger.survey import serves
from blindpair.model import catalogue, reference
from blindpair.net.calls import Caller
from blindpair.net.member import State, background, read_status
from blindpair.ops.group import GroupFolder
from blindpair.ops.office import Office
from blindpair.ops.sign_in import read_card
from blindpair.ops.status import own_standing
from blindpair.protocol.counts import counts_in
from blindpair.protocol.roster import Publication
from blindpair.protocol.tickets import Record, pay
from tests.support.apart import LENDERS, Apart, command
from tests.support.drivers import chromium
from tests.support.earlier_release import EarlierRelease
from tests.support.kills import despite_kills
from tests.support.network import COMMAND, blindpair
from tests.support.waiting import PATIENCE_S, eventually, wait_until

pytestmark = pytest.mark.story

GUIDE = (Path(__file__).parents[2] / "docs/guides/upgrading.md").read_text()
INSTALL = f"install blindpair {version('blindpair')}"
SERVERS = ("alder", "birch", "cedar", "dunes", "gorse", "hazel", "larch", "holly")
KEEPERS = ("alder", "birch", "cedar", "gorse", "hazel", "larch", "reeds")  # At first, three.
PEOPLE = ("ana", "ben", "cy", "di")
RULES = ("--rule=epoch_s=5", "--rule=cover_floor=0")  # Cover would spoil the counts of answers.
TINY = catalogue.load("tiny-0.4")  # An upgrade leaves the model as it is.
QUESTION = ("--seed=1", "--max-tokens=8", "Hello?")
ANSWER = reference.answer(TINY, "Hello?", 1, 8)


@dataclass
class Before:
    """What the federation held when it last ran 0.4.0. `saved` has what members were given."""

    saved: Path
    unused_code: str
    revoked_code: str
    publication: Publication
    unspent: set[bytes]  # the tokens in the member's wallet
    balances: str
    payouts: str
    fingerprint: str


@dataclass
class Accounts:
    balances: str
    payouts: str
    records: Mapping[TokenId, Record]
    shares: Counter[bytes]

    @classmethod
    def of(cls, apart: Apart) -> "Accounts":
        balances, payouts = map(apart.office, ("balances", "payouts"))
        found = asyncio.run(audit(apart))
        return cls(balances, payouts, found.tokens, Counter(found.payouts))

    def keeps(self, earlier: "Accounts") -> bool:
        """Exactly, but for the counts of attempts that stopped short, which come two minutes late.

        A backup of 0.5.0 has only the totals of its records.
        """
        shares = earlier.shares.copy()
        for token, record in self.records.items():
            then = earlier.records.get(token)
            if not (then and _has_only_gained_counts(record, then)):
                return False
            shares.subtract(pay(then))
            shares.update(pay(record))
        is_told_alike = self.payouts == earlier.payouts or shares != earlier.shares
        return is_told_alike and (self.balances, self.shares) == (earlier.balances, shares)


def _has_only_gained_counts(now: Record, then: Record) -> bool:
    tickets = [[it.ticket for it in each.entries] for each in (now, then)]
    counts = [set(map(encode, counts_in(each))) for each in (now, then)]
    return tickets[0] == tickets[1] and counts[0] >= counts[1]


def commands_in(guide: str, first: str, last: str) -> list[list[str]]:
    text = guide.partition(first)[2].partition(last)[0]
    return [line.split()[1:] for line in text.splitlines() if line.startswith("    blindpair ")]


def for_group(words: list[str], group: str) -> list[str]:
    return [group if word == "alder" else word for word in words]


def run_here(apart: Apart, words: list[str]) -> str:
    with contextlib.chdir(apart.root):
        return command(*words, *["--yes"] * (words[1] == "sign"))


BACKUP, EXPORT, APPLY, PROPOSE, SIGN, UPGRADE, ACCEPT, RUN, REJOIN, STATUS = commands_in(
    GUIDE, "## Upgrade to", "## Retire"
)
GROW = commands_in(GUIDE, "## Grow", "## Upgrade to")
(RENEW,) = commands_in(GUIDE, "## Retire", "## If the exports")


def step(
    apart: Apart, words: list[str], groups: Sequence[str], *, killed: Sequence[str] = ()
) -> None:
    """The `killed` groups' command is killed at each of its writes in turn, and run again."""
    for group in groups:
        own = [group if word in ("alder", "birch") else word for word in words]
        if group in killed:
            with contextlib.chdir(apart.root):
                assert despite_kills(*own) > 3
        else:
            run_here(apart, own)


def apply_for_seat(apart: Apart, words: list[str], group: str) -> None:
    before = GroupFolder(apart.root / group).application
    own = {
        words[2]: group,
        words[words.index("--host") + 1]: before.host or apart.new_host(),
        words[-1]: ",".join(("ledger", *before.roles)),
    }
    run_here(apart, [own.get(word, word) for word in words])


def proposal(groups: Sequence[str]) -> list[str]:
    return [*PROPOSE[:-1], *(PROPOSE[-1].replace("alder", group) for group in groups)]


def upgrade_at_the_office(apart: Apart) -> None:
    files = (sorted(apart.root.glob(word)) if "*" in word else [word] for word in UPGRADE)
    step(apart, [str(each) for some in files for each in some], ["office"], killed=["office"])


@pytest.fixture(scope="module")
def apart(tmp_path_factory: pytest.TempPathFactory, earlier: EarlierRelease) -> Iterator[Apart]:
    """Founded by the commands of 0.4.0's own guide, and running that release."""
    with contextlib.closing(Apart(tmp_path_factory.mktemp("upgrade"))) as apart:
        apart.program = earlier.command
        *applying, found, accept, _run = commands_in(
            (earlier.guides / "founding.md").read_text(), "## 2.", "## 5."
        )
        for words in applying:
            hosted = (apart.new_host() if each.endswith(".org") else each for each in words)
            earlier.output(*hosted, within=apart.root)
        earlier.output(*found[:-1], *sorted(apart.root.glob(found[-1])), *RULES, within=apart.root)
        for group in (*SERVERS, *LENDERS):
            earlier.output(*for_group(accept, group), within=apart.root)
        apart.supervise(*SERVERS)
        yield apart


@pytest.fixture(scope="module")
def before(apart: Apart, earlier: EarlierRelease) -> Before:
    def run(*arguments: object) -> str:
        return earlier.output(*arguments, within=apart.root)

    def succeeds(*arguments: object) -> bool:
        return earlier.run(*arguments, within=apart.root).returncode == 0

    for person in (*PEOPLE, "late", "gone"):
        run("group", "invite", person, "--dir", apart.inviter(person))
    for person in PEOPLE:
        join(apart, person)
    wait_until(lambda: succeeds("office", "grant", "alder", 1000, "--reference=1", "--dir=office"))
    wait_until(lambda: succeeds("status", "--dir=office"))
    code, unused, revoked = run("office", "codes", "alder", "--count=3", "--dir=office").split()
    run("group", "withdraw", "gone", "--dir", apart.inviter("gone"))
    run("office", "revoke", revoked, "--dir=office")
    wait_until(lambda: succeeds("sign-in", "alder/federation.card", "--dir=member", "--code", code))
    wait_until(
        lambda: earlier.run("ask", "--dir", apart.root / "member", *QUESTION).stdout == ANSWER
    )
    earlier.end_session(apart.root / "member")
    (saved := apart.root / "saved").mkdir()
    for name in ("federation.card", "launcher.html"):
        shutil.copy(apart.root / "alder" / name, saved)
    said = run("group", "accept", "office/federation.bundle", "--dir", LENDERS[0])
    (fingerprint,) = re.findall("fingerprint: (.*)", said)
    # Only 0.4.0 can open the roster, but the registry's newest copy of it is easy to decode.
    newest = max(
        apart.root.glob("alder/registry/rosters/*.roster"), key=lambda path: int(path.stem)
    )
    listing = msgspec.msgpack.decode(msgspec.msgpack.decode(newest.read_bytes())[0])
    return Before(
        saved,
        unused,
        revoked,
        Publication(tuple(listing[4][0]), *listing[4][1:]),
        tokens_in(apart.root / "member"),
        run("office", "balances", "--dir=office"),
        run("office", "payouts", "--dir=office"),
        fingerprint,
    )


def join(apart: Apart, person: str) -> None:
    invitation = apart.root / apart.inviter(person) / "invitations" / f"{person}.invitation"
    options = ("--dir", apart.root / person, "--address", apart.new_host())
    apart.spawn(person, "join", invitation, *options)


def is_serving(folder: Path) -> bool:
    status = read_status(folder)
    return status is not None and status.state is State.SERVING


def tokens_in(member: Path) -> set[bytes]:
    return {credit.token.id for credit in Purse(member / "wallet").read().credits}


async def audit(apart: Apart) -> Audit:
    async with Office(apart.root / "office").store() as store:
        return await take_audit(store)


def ask(member: Path) -> None:
    """Until the volunteers have reached the gateway, an ask is refused."""

    def is_answered() -> bool:
        result = blindpair("ask", "--dir", member, "--now", *QUESTION)
        assert result.returncode == 75 or result.stdout == ANSWER, result.stderr
        return result.returncode == 0

    wait_until(is_answered)


def test_before_the_upgrade_the_new_release_says_what_to_do(apart: Apart, before: Before) -> None:
    advice = "protocol_version=9"
    with pytest.raises(NotUpgraded, match=advice):
        command("sign-in", before.saved / "federation.card", "--dir", apart.root / "early",
                "--code", before.unused_code)  # fmt: skip
    with pytest.raises(BadInput, match=advice):
        run_here(apart, ["amendment", "propose", "--dir=alder", "--out=unused", "epoch_s=6"])
    assert advice in str(apart.status().problems)
    shutil.copytree(apart.root / "alder/gateway", apart.root / "copy")
    refused = blindpair("gateway", apart.root / "copy/settings.toml")
    assert (refused.returncode, advice in refused.stderr) == (1, True)

    apart.stop("di")
    apart.program = COMMAND
    apart.spawn("di", "join", "--dir", apart.root / "di")
    wait_until(lambda: advice in apart.said("di"))


def test_the_guides_steps_upgrade_it(apart: Apart, before: Before, earlier: EarlierRelease) -> None:
    earlier.output(*BACKUP, within=apart.root)
    with pytest.raises(BadInput, match="stop it first"):
        run_here(apart, EXPORT)
    apart.stop("alder")
    apart.stop(*SERVERS[1:])
    step(apart, EXPORT, KEEPERS[:3], killed=["cedar"])
    with pytest.raises(BadInput, match="at least 7 groups"):
        run_here(apart, proposal(KEEPERS[:3]))
    for group in KEEPERS[3:]:
        apply_for_seat(apart, APPLY, group)
    with pytest.raises(BadInput, match="2 more run `blindpair group renew-registry`"):
        run_here(apart, proposal(KEEPERS))
    step(apart, RENEW, ["birch", "cedar", "gorse"], killed=["cedar"])
    no_sockets = shutil.ignore_patterns("sockets")
    shutil.copytree(apart.root / "birch", before.saved / "birch", ignore=no_sockets)

    apart.program = COMMAND
    apart.supervise("holly")  # too early, and it will never accept the bundle
    wait_until(lambda: "AwaitingUpgrade" in apart.said("holly"))
    shown = run_here(apart, proposal(KEEPERS))
    assert "engine_version: 15 -> 18" in shown
    assert "protocol_version: 5 -> 9" in shown
    assert "The page is the one in your release" in shown
    assert "pilot" in shown
    with pytest.raises(BadInput, match="groups must sign"):
        apart.office("upgrade", apart.root / "upgrade.amendment")
    step(apart, SIGN, (*SERVERS, *LENDERS)[-7:])
    files = (
        Path("upgrade.amendment"),
        Path("alder/alder.export"),
        *apart.root.glob("*/*.application"),
    )
    with pytest.raises(BadInput, match="2 of the 3 old replicas must agree"):
        apart.office("upgrade", *(apart.root / each for each in files))
    upgrade_at_the_office(apart)
    step(apart, ACCEPT, (*SERVERS[:-1], *LENDERS), killed=["cedar", "gorse"])
    for group in (*SERVERS[:-1], "reeds"):
        apart.spawn(group, *RUN[:-1], apart.root / group)
    assert not [*apart.root.glob("*/ledger/former-*"), *apart.root.glob("*/.*/")]
    assert list(apart.root.glob("cedar/ledger/replica-before-upgrade/*/member/wal/*.wal"))

    for person in ("ana", "ben", "cy"):
        assert apart.running.pop(person).wait(PATIENCE_S) == 1
        assert INSTALL in apart.said(person)
        apart.spawn(person, *REJOIN[:-1], apart.root / person)
    wait_until(lambda: not apart.status(STATUS[-1]).problems)


def test_the_accounts_and_token_keys_are_as_they_were(apart: Apart, before: Before) -> None:
    assert apart.office("balances") == before.balances
    assert apart.office("payouts") == before.payouts
    assert re.search(r"/ana +\w{8} +[1-9]", before.payouts)
    assert before.fingerprint in apart.accept(LENDERS[0])
    now = asyncio.run(Office(apart.root / "office").roster()).listing.publication
    assert now.page_hash != before.publication.page_hash
    assert replace(now, page_hash=b"") == replace(before.publication, page_hash=b"")
    assert "HandoverUnreadable" not in "".join(map(apart.said, SERVERS))


def test_an_old_client_says_what_to_install(apart: Apart, earlier: EarlierRelease) -> None:
    refused = earlier.run("ask", "--dir", apart.root / "member", *QUESTION)
    assert (refused.returncode, INSTALL in refused.stderr) == (1, True)


def test_old_cards_codes_and_invitations_work(apart: Apart, before: Before) -> None:
    card = before.saved / "federation.card"
    command("sign-in", card, "--dir", apart.root / "newcomer", "--code", before.unused_code)
    ask(apart.root / "newcomer")
    with pytest.raises(BadInput, match="code is not known"):
        command("sign-in", card, "--dir", apart.root / "thief", "--code", before.revoked_code)
    for person in ("late", "gone"):
        join(apart, person)
    wait_until(lambda: is_serving(apart.root / "late"))
    wait_until(lambda: "withdrawn" in apart.said("gone"))
    apart.stop("gone")


async def test_a_saved_launcher_is_retired_for_a_new_one(apart: Apart, before: Before) -> None:
    async with chromium(before.saved) as driver:
        await driver.open((apart.root / "alder/launcher.html").as_uri())
        await driver.until("$('welcome')?.hidden === false")
        await driver.evaluate(f"$('code').value = '{before.unused_code}', $('enter').click()")
        await driver.ask("Hello?", 1, 300)
        assert await driver.answer() == reference.answer(TINY, "Hello?", 1, 300)
        await driver.open((before.saved / "launcher.html").as_uri())
        await driver.until("document.body.dataset.state === 'changed'")


async def test_it_grows_under_load(apart: Apart, before: Before) -> None:
    charged, gateway = (await audit(apart)).charged, apart.pid("alder/gateway")
    answers, refusals = list[bool](), list[Refused]()
    config = read_card(before.saved / "federation.card").config
    async with Caller() as caller, follow(config, caller) as mirror, asyncio.TaskGroup() as asks:
        wallet = Wallet(before.unused_code, caller)

        async def ask_once(seed: int) -> None:
            async with Client(mirror, wallet, caller) as client:
                try:
                    pieces = client.ask("Why?", seed=seed, max_tokens=30)
                    text = "".join([piece.text async for piece in pieces])
                    answers.append(text == reference.answer(TINY, "Why?", seed, 30))
                except Refused as refusal:
                    refusals.append(refusal)
                client.hang_up()

        async def arrive() -> None:
            for seed in itertools.count():
                asks.create_task(ask_once(seed))
                await asyncio.sleep(1)

        async with background(arrive()):
            for group in ("sedge", "pines"):
                so_far = len(answers)
                apply_for_seat(apart, GROW[0], group)
                apart.supervise(group)
                await asyncio.to_thread(add_seat, apart, group)
                await eventually(lambda: len(answers) > so_far + 3)  # noqa: B023
    found = await audit(apart)
    assert all(answers)
    assert len(refusals) <= len(answers) / 10, refusals
    assert apart.pid("alder/gateway") == gateway
    assert (found.charged, list(found.violations())) == (charged + len(answers), [])


def add_seat(apart: Apart, group: str) -> None:
    for words in ([word.replace("sedge", group) for word in line] for line in GROW[1:]):
        signers = dict.fromkeys((group, *LENDERS, "alder", "birch", "cedar"))
        for each in signers if words[1] == "sign" else ("alder",):
            run_here(apart, for_group(words, each))
    # The office dials and believes a seat only once it has heard of it, as by `status`.
    wait_until(lambda: apart.status() and asyncio.run(commits(apart, group)))


async def commits(apart: Apart, group: str) -> bool:
    return serves(await own_standing(GroupFolder(apart.root / group)))


def test_a_token_from_before_is_spent_without_two_of_the_first_replicas(
    apart: Apart, before: Before
) -> None:
    wait_until(lambda: not apart.status().problems)
    earlier = asyncio.run(audit(apart))
    apart.stop("birch", "cedar")
    ask(apart.root / "member")
    now = asyncio.run(audit(apart))
    (spent,) = now.tokens.keys() - earlier.tokens.keys()
    assert spent.digest in before.unspent
    assert (now.charged, len(now.old_tokens)) == (earlier.charged + 1, 1)
    apart.supervise("birch", "cedar")
    wait_until(lambda: not apart.status().problems)


def test_a_total_stop_is_survived_by_a_folder_that_knows_only_three_seats(
    apart: Apart, before: Before
) -> None:
    """It is the copy that was made for the upgrade, and no registry has a roster to give out."""
    wait_until(lambda: not apart.status().problems)
    tokens = asyncio.run(audit(apart)).tokens
    apart.stop("alder")
    apart.stop(*(others := [*SERVERS[1:], "reeds", "sedge", "pines"]))
    shutil.rmtree(apart.root / "birch")
    shutil.copytree(before.saved / "birch", apart.root / "birch")
    apart.accept("birch")
    apart.supervise("alder", *others)
    wait_until(lambda: not apart.status().problems)
    assert asyncio.run(audit(apart)).tokens == tokens


def test_the_backup_that_was_made_before_can_be_restored(apart: Apart, before: Before) -> None:
    """It alone has what came before the upgrade. The gateway and the issuer have the rest."""
    keepers = [each.operator for each in Office(apart.root / "office").config.replicas]
    for wallet in apart.root.glob("**/polling"):
        stop_in(wallet.parent)
    last = Accounts.of(apart)
    assert (last.balances, last.payouts) != (before.balances, before.payouts)
    apart.office("new-ledger", "--yes")
    apart.stop(*keepers)
    for group in keepers:
        apart.accept(group)
    apart.supervise(*keepers)
    apart.office("restore", apart.root / "accounts.backup")
    for group in {*SERVERS, *keepers}:
        apart.accept(group)
    wait_until(lambda: not apart.status().problems)
    wait_until(lambda: Accounts.of(apart).keeps(last))
    ask(apart.root / "member")


def test_a_group_that_joins_later_starts_from_the_old_genesis(apart: Apart) -> None:
    apart.apply("maple", "judge")
    apart.office("admit", apart.root / "maple/maple.application")
    apart.accept("maple")
    apart.supervise("maple")
    apart.amend(f"join={apart.root / 'maple/maple.application'}")
    wait_until(lambda: is_serving(apart.root / "maple/judge"))
