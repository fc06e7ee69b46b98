"""The guides' commands, from the first application to a restored ledger.

The tests share one federation, and follow its life in order. Its token key changes throughout.
"""

import asyncio
import contextlib
import os
import re
import shutil
import signal
import time
import urllib.request
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, Refused, Unavailable
from blindpair.client.purse import Purse
from blindpair.ledger.audit import Audit, take_audit
from blindpair.ledger.records import TokenId
from blindpair.ledger.store import Store, StoreSettings
from blindpair.model import catalogue, reference
from blindpair.net.folder import Folder
from blindpair.net.member import MemberSettings, make_member
from blindpair.ops.group import GroupFolder
from blindpair.ops.office import Office
from blindpair.protocol import lengths
from blindpair.protocol.config import Role
from blindpair.protocol.notices import Conviction, Verdict
from blindpair.protocol.privacy_pass import keyring
from blindpair.protocol.roster import Publication
from blindpair.registry import archive
from blindpair.registry.pages import Pages
from tests.support.apart import GROUPS, LENDERS, Apart, command
from tests.support.monitoring import metrics_in_use
from tests.support.network import blindpair
from tests.support.waiting import wait_until

pytestmark = pytest.mark.story

PEOPLE = ("ana", "ben", "cy", "di")
BEHIND_NAT = "di"
ANSWER = reference.answer(catalogue.load("tiny"), "Hello?", 1, 8)


GUIDE = Path(__file__).parents[2] / "docs/guides/founding.md"
# Cover would spoil the counts of answers.
RULES = {"epoch_s": 5, "token_key_s": 30, "deadline_s": 30, "aim_s": 30, "cover_floor": 0}
AS_PILOT = ("--pilot", "--rule=min_operators=4")  # so that four volunteers are enough


def founding_commands(lenders: Sequence[str] = LENDERS) -> list[list[str]]:
    """The guide's, up to the first invitation. Those shown for one group are made for each.

    Of its groups with no server, only `lenders` apply.
    """
    text = GUIDE.read_text().partition("## 5.")[0]
    shown = [line.split()[1:] for line in text.splitlines() if line.startswith("    blindpair ")]
    shown = [words for words in shown if words[1] != "apply" or words[2] in (*GROUPS, *lenders)]
    groups_that: dict[str, Iterable[str]]
    groups_that = {"accept": dict.fromkeys((*GROUPS, *lenders)), "--dir": GROUPS}  # `run --dir`
    return [
        [group if word == "alder" else word for word in words]
        for words in shown
        for group in groups_that.get(words[1], ["alder"])
    ]


def _follow_the_guide(
    apart: Apart, lenders: Sequence[str] = LENDERS, options: Sequence[str] = AS_PILOT
) -> None:
    apart.write_phrases()
    for words in founding_commands(lenders):
        if words[0] == "run":
            apart.supervise(words[-1])
            continue
        if words[1] == "found":
            words[-1:] = map(str, sorted(apart.root.glob(words[-1])))
            words += [*(f"--rule={name}={value}" for name, value in RULES.items()), *options]
        with contextlib.chdir(apart.root):
            command(*(apart.new_host() if each.endswith(".org") else each for each in words))


@pytest.fixture(scope="module")
def apart(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Apart]:
    with contextlib.closing(Apart(tmp_path_factory.mktemp("apart"))) as apart:
        _follow_the_guide(apart)
        for person in PEOPLE:
            apart.join(person, "--address", apart.new_host())
            if person == BEHIND_NAT:
                _move_behind_nat(apart, person)
        wait_until(lambda: all("Serving." in apart.said(person) for person in PEOPLE))
        apart.office("grant", "alder", 100)
        wait_until(lambda: not apart.status().problems)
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
    with contextlib.suppress(Unavailable, Refused):
        try:
            command("sign-in", card, "--dir", folder, "--code", code)
        except BadInput as error:
            assert "code is not known" in str(error)  # noqa: PT017
            return False
        return True
    return False


def _new_member(apart: Apart) -> Path:
    name = f"member-{len(list(apart.root.glob('member-*')))}"
    _sign_in(apart, name, apart.office("codes", "alder").strip())
    return apart.root / name


def _ask(apart: Apart, member: Path | None = None) -> TokenId:
    """Until the volunteers have reached the gateway, an ask is refused."""
    folder = member or _new_member(apart)

    def is_answered() -> bool:
        result = blindpair("ask", "--dir", folder, "--now", "--seed=1", "--max-tokens=8", "Hello?")
        assert result.returncode == 75 or result.stdout == ANSWER, result.stderr
        return result.returncode == 0

    before = _audit(apart)
    wait_until(is_answered)
    after = _audit(apart)
    assert after.charged == before.charged + 1
    (spent,) = after.tokens.keys() - before.tokens.keys()
    return spent


def _audit(apart: Apart) -> Audit:
    async def take() -> Audit:
        async with Office(apart.root / "office").store() as store:
            return await take_audit(store)

    return asyncio.run(take())


def _publication(apart: Apart) -> Publication:
    with contextlib.suppress(Unavailable):
        return asyncio.run(Office(apart.root / "office").roster()).listing.publication
    return Publication()


def test_each_group_gives_three_commands_and_makes_one_exchange(apart: Apart) -> None:
    commands = founding_commands()
    by_folder = Counter(words[words.index("--dir") + 1] for words in commands)
    usual = {"office": 1} | dict.fromkeys(LENDERS, 2) | dict.fromkeys(GROUPS, 3)
    assert by_folder == usual | {"dunes": 4}  # which also writes the questions for its cover
    carried = {word for words in commands for word in words if "/" in word}
    assert carried == {"*/*.application", "office/federation.bundle"}
    assert all(not apart.status(group).problems for group in GROUPS)


def test_no_role_makes_a_key_that_a_copy_from_founding_would_lack(apart: Apart) -> None:
    keys = [key for group in GROUPS for key in (apart.root / group).rglob("*.key")]
    late = [key for key in keys if key.stat().st_mtime > (key.parent / "pid").stat().st_mtime]
    assert (len(keys) > len(GROUPS), late) == (True, [])


def test_a_member_is_answered_and_the_volunteers_are_paid(apart: Apart) -> None:
    _ask(apart)
    assert re.search(r"alder +100 +2 +98", apart.office("balances"))
    payouts, paid = apart.office("payouts"), _audit(apart).paid
    assert paid >= len(ANSWER)
    for person in PEOPLE:
        assert re.search(rf"{apart.inviter(person)}/{person} +\w{{8}} +{paid}\n", payouts)
    wait_until(lambda: apart.status("ana").figures["earned"] == paid)
    wait_until(lambda: apart.status("ana").figures["earned_in_ledger"] == paid // 1000 * 1000)


def test_a_volunteer_is_told_what_it_does_and_drains_on_ctrl_c(apart: Apart) -> None:
    assert "can call it, so this machine will host and deal" in apart.said("ana")
    assert "through your router, so this machine will host and deal" in apart.said(BEHIND_NAT)
    told = r"expect up to \d+ GB a month.*never move more than 300 GB.*Joining"
    assert re.search(told, apart.said("ana"), re.DOTALL)
    assert not apart.status(BEHIND_NAT).problems
    apart.stop(BEHIND_NAT)
    assert "not running" in apart.status(BEHIND_NAT).problems["volunteer"]
    earned = f", earned {_audit(apart).paid}.\n"
    assert apart.said(BEHIND_NAT).endswith(
        (f" Hosted 0, dealt for 1{earned}", f" Hosted 1, dealt for 0{earned}")
    )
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
    member = _new_member(apart)
    # The tokens' own key: a draw that began before a rotation ends under the earlier one.
    credit, first_ring = Purse(member / "wallet").read().credits[0], keyring(_publication(apart))
    drawn_under = first_ring.verify(credit.token, credit.holder.public)

    def has_rotated() -> bool:
        ring = keyring(_publication(apart))
        return bool(ring.keys) and ring.key_epoch(ring.current) > drawn_under

    wait_until(has_rotated)
    assert _ask(apart, member).epoch == drawn_under


def test_a_lost_replica_shows_in_the_status_until_it_is_replaced(apart: Apart) -> None:
    wait_until(lambda: not apart.status().problems)
    apart.stop("cedar")
    shutil.rmtree(apart.root / "cedar" / "ledger" / "disk")
    wait_until(lambda: apart.status().figures["ledger_replicas"] == 6)
    apart.status("office", "--page", page := apart.root / "status.html")
    assert "Only 6 of the ledger" in page.read_text()
    assert "No registry answers at: cedar." in page.read_text()
    assert apart.status("cedar").problems.keys() == {"ledger", "registry", "judge"}
    apart.supervise("cedar")
    wait_until(lambda: not apart.status().problems)


def test_a_replica_without_its_certificate_stops_no_other_role(apart: Apart) -> None:
    """As when an amendment gives a group a seat, and the group has forgotten `group accept`."""
    judge, seat = apart.pid("hazel/judge"), apart.pid("hazel/ledger")
    (apart.root / "hazel/ledger/ledger-certificate.pem").unlink()
    assert "group accept" in apart.status("hazel").problems["certificate"]
    wait_until(lambda: apart.pid("hazel/ledger") != seat)  # It votes without one.
    time.sleep(4)  # The supervisor looks at its replica every three seconds.
    assert (apart.running["hazel"].poll(), apart.pid("hazel/judge")) == (None, judge)
    apart.accept("hazel")
    wait_until(lambda: not apart.status("hazel").problems)


def test_a_role_that_dies_is_missed_at_once_and_started_again(apart: Apart) -> None:
    """Its supervisor is held still meanwhile. The roster would list a gateway for a minute more."""
    for node, problem in (("alder/gateway", "gateway"), ("dunes/relay", "roster")):
        supervisor, pid = apart.running[node.partition("/")[0]], apart.pid(node)
        supervisor.send_signal(signal.SIGSTOP)
        os.kill(pid, signal.SIGKILL)
        assert problem in apart.status().problems
        supervisor.send_signal(signal.SIGCONT)
        wait_until(lambda: not apart.status().problems)
        assert apart.pid(node) != pid


def test_a_withdrawn_invitation_stays_out_though_every_registry_restarts(apart: Apart) -> None:
    apart.join("fay", "--address", apart.new_host())
    wait_until(lambda: "Serving." in apart.said("fay"))
    apart.group(apart.inviter("fay"), "withdraw", "fay")
    wait_until(lambda: "withdrawn" in apart.status("fay").problems.get("volunteer", ""))
    wait_until(lambda: apart.status().figures.get("operators") == len(PEOPLE))
    apart.stop("fay")
    for node in apart.nodes("registry"):
        os.kill(apart.pid(node), signal.SIGKILL)
    shutil.rmtree(folder := apart.root / "fay")
    with pytest.raises(BadInput, match="withdrawn for good"):
        apart.invite("fay")
    invitation = apart.root / apart.inviter("fay") / "invitations/fay.invitation"
    apart.spawn("fay", "join", invitation, "--dir", folder, "--address", apart.new_host())
    wait_until(lambda: "withdrawn" in apart.said("fay").rpartition("Stopped")[2])
    wait_until(lambda: not apart.status().problems)
    assert apart.status().figures["operators"] == len(PEOPLE)
    apart.stop("fay")


def test_a_volunteer_leaves_at_its_data_cap_and_remembers_why(apart: Apart) -> None:
    apart.join("gus", "--address", apart.new_host(), "--monthly-gb", 0.00005)
    wait_until(lambda: "Paused until next month" in apart.said("gus"))
    assert not apart.status("gus").problems
    apart.stop("gus")
    apart.join("gus")
    wait_until(lambda: "Paused" in apart.said("gus").rpartition("Stopped")[2])
    assert "Checking" not in apart.said("gus").rpartition("Stopped")[2]
    apart.stop("gus")


def test_limits_change_while_it_lends_and_the_roster_hears_of_its_cap(apart: Apart) -> None:
    def change(person: str, *limits: object) -> str:
        return command("join", "--dir", apart.root / person, *limits)

    def lent_gb() -> int:
        return asyncio.run(Office(apart.root / "office").roster()).listing.lent_gb

    assert lent_gb() == 2 * 300, "a default cap is told double"
    for person in PEOPLE[:3]:
        assert "120 GB a month" in change(person, "--monthly-gb", 120)
    wait_until(lambda: lent_gb() == 120)
    assert "Finishing" not in apart.said("ana"), "a new cap ended its shift"
    change("ana", "--hours", time.strftime("%A", time.localtime(time.time() + 3 * 86400)))
    wait_until(lambda: "Paused until" in apart.said("ana").partition("Finishing")[2])
    change("ana", "--hours", "0-24", "--upload-mbit-s", 20)
    wait_until(lambda: "Serving." in apart.said("ana").partition("Paused until")[2])
    assert "down and 20 up, 120 GB" in " ".join(apart.status("ana").notes)
    wait_until(lambda: not apart.status().problems)


def test_later_rotations_clear_the_first_keys_records(apart: Apart) -> None:
    """This is all that bounds the ledger."""
    before = _audit(apart)
    wait_until(lambda: not _audit(apart).tokens)
    after = _audit(apart)
    assert (after.charged, after.payouts) == (2, before.payouts)
    # The first records may have gone before this test began, so the totals are stated outright.
    assert list(after.payouts.values()) == [2 * lengths.round_up(len(ANSWER))] * len(PEOPLE)
    assert after.violations() == []


def test_an_amendment_voids_a_stolen_token_key_at_once(apart: Apart) -> None:
    stolen = set(_publication(apart).token_keys)
    apart.amend("token_key_floor=100", "token_key_s=86400")
    wait_until(lambda: _publication(apart).token_key_floor == 100)
    assert stolen
    assert stolen.isdisjoint(_publication(apart).token_keys)


def _credit(audit: Audit) -> object:
    """The voided keys may be folded at any moment, which returns what was unspent under them."""
    groups = {name: (group.granted, group.drawn) for name, group in audit.groups.items()}
    return groups, audit.returned + audit.unspent


def test_a_restored_ledger_has_the_latest_accounts_and_honours_old_wallets(apart: Apart) -> None:
    """The backup lacks a draw and a charge, which the issuer and the gateway send again."""

    def accounts() -> object:
        return (audit := _audit(apart)).charged, audit.payouts, _credit(audit)

    member = _new_member(apart)
    apart.office("backup", copy := apart.root / "backup")
    spent, keys = _ask(apart, member), _publication(apart).token_keys
    before = accounts()
    with pytest.raises(BadInput, match="only into a new ledger"):
        apart.office("restore", copy)

    _replace_ledger(apart)
    assert not _is_reachable(apart, "alder/gateway")  # although its group has the latest bundle
    apart.office("restore", copy)
    for group in GROUPS:
        apart.accept(group)
    wait_until(lambda: _is_reachable(apart, "office"))
    wait_until(lambda: accounts() == before)
    assert _audit(apart).violations() == []

    wait_until(lambda: not apart.status().problems)
    assert _ask(apart, member).epoch == spent.epoch
    assert _publication(apart).token_keys == keys
    assert _audit(apart).violations() == []


def test_an_evicted_volunteer_is_told_and_can_be_reinstated(apart: Apart) -> None:
    apart.join("eve", "--address", apart.new_host())
    wait_until(lambda: "Serving." in apart.said("eve"))
    machine = asyncio.run(_convict(apart, "eve")).hex()
    wait_until(lambda: "Evicted" in apart.said("eve"))
    apart.stop("eve")
    row = rf"{machine} +{apart.inviter('eve')}/eve +alder +cedar\n"
    assert re.search(row, apart.office("evictions"))
    assert f"+ pardons: {machine}" in apart.amend(f"pardon={machine}")
    wait_until(lambda: "yes" in apart.office("evictions"))
    shutil.rmtree(apart.root / "eve")
    apart.join("eve", "--address", apart.new_host())
    wait_until(lambda: "Serving." in apart.said("eve").rpartition("Stopped")[2])


async def _convict(apart: Apart, person: str) -> bytes:
    """With two judges' own keys, straight into the registries' archive."""
    key = Folder(apart.root / person).signer().public
    conviction, signed = Conviction(key, f"{apart.inviter(person)}/{person}", (), bytes(32)), []
    for folder in (apart.root / "alder" / "judge", apart.root / "cedar" / "judge"):
        files = {name: str(folder / name) for name in ("config", "credential")}
        judge = make_member(MemberSettings(dir=str(folder), **files), Role.JUDGE)
        signed.append(judge.attest(conviction))
    async with _store(apart, "alder/registry") as store:
        verdict = encode(Verdict(conviction, (signed[0], signed[1])))
        await Pages(store, archive.PREFIX, is_kept=bool).add([verdict])
    return key


def _replace_ledger(apart: Apart) -> None:
    apart.office("new-ledger", "--yes")
    with pytest.raises(BadInput, match="stop it first"):
        apart.accept("alder")
    apart.stop(*(keepers := [node.partition("/")[0] for node in apart.nodes("ledger")]))
    for group in GROUPS:
        apart.accept(group)
    apart.supervise(*keepers)


def _store(apart: Apart, folder: str) -> Store:
    return Store(StoreSettings(str(Path(apart.root, folder))))


def _is_reachable(apart: Apart, folder: str) -> bool:
    async def reach() -> bool:
        async with _store(apart, folder) as store:
            with contextlib.suppress(Unavailable):
                return bool(await store.revision())
        return False

    return asyncio.run(reach())


def test_the_status_weighs_the_real_ledger(apart: Apart, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("blindpair.ops.status._LARGE_LEDGER_BYTES", 10_000)
    wait_until(lambda: "ledger_size" in apart.status().problems)


def test_the_alerts_and_the_dashboard_use_only_metrics_that_nodes_export(apart: Apart) -> None:
    exported, roles = set(), ("supervisor", "registry", "gateway", "ledger")
    for group, role in [("alder", r) for r in roles] + [("dunes", "cover")]:
        address = GroupFolder(apart.root / group).metrics_listen(role)
        with urllib.request.urlopen(f"http://{address}/metrics") as reply:
            exported |= set(re.findall(r"# TYPE (\w+)", reply.read().decode()))
    assert len(metrics_in_use()) > 10
    assert metrics_in_use() <= exported


async def _may_use_ledger(apart: Apart, node: str) -> bool:
    async with Store(StoreSettings(str(apart.root / node))) as store:
        with contextlib.suppress(Unavailable):
            return bool(await store.revision())
    return False


def test_a_new_group_takes_over_a_registry_and_a_replica(apart: Apart) -> None:
    apart.apply("maple", GROUPS["cedar"])
    application, amendment = apart.root / "maple/maple.application", apart.root / "amendment"
    apart.office("admit", application)
    apart.accept("maple")
    keys = _publication(apart).token_key_floor
    shown = apart.amend("leave=cedar", f"join={application}")
    assert "- registries: " in shown
    assert "+ replicas: 'maple'" in shown
    command("amendment", "publish", amendment, "--dir", apart.root / "maple")
    apart.supervise("maple")
    wait_until(lambda: "it serves" in apart.said("maple"))  # Only a seated replica says so.
    wait_until(lambda: apart.said("cedar").rpartition("RoleStarted")[2].count("RoleExited") >= 3)
    roster = asyncio.run(Office(apart.root / "office").roster())
    seats = [each.operator for each in roster.config.replicas]
    assert seats == ["alder", "birch", "maple", "gorse", "hazel", "reeds", "sedge"]
    assert roster.listing.publication.token_key_floor >= keys > 0
    for role in ("ledger", "registry"):
        assert asyncio.run(_may_use_ledger(apart, f"maple/{role}"))
        assert not asyncio.run(_may_use_ledger(apart, f"cedar/{role}"))
    wait_until(lambda: not apart.status().problems)
    _ask(apart)
