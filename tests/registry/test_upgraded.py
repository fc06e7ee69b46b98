"""Whom release 0.4.0 kept out stays out. Its own code writes the folders and the ledger's pages."""

import shutil
import time
from pathlib import Path
from typing import NamedTuple, cast

import pytest

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import layout
from blindpair.ledger.store import Store, StoreSettings
from blindpair.net.member import MemberSettings, background, make_member, read_config
from blindpair.ops import accounts
from blindpair.ops.evidence import describe_evidence
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import Machine
from blindpair.registry.node import Node, Settings
from blindpair.registry.server import Feed
from tests.registry.test_archive import Ledger
from tests.support.earlier_release import EarlierRelease, earlier_file
from tests.support.quarrels import Town

SCRIPT = Path(__file__).parents[1] / "support/exclusions_of_0_4_0.py.txt"


class Facts(NamedTuple):
    pages: dict[str, bytes]
    convict: bytes
    pardoned: bytes
    suspended: list[bytes]  # two for a complaint, and four for a conflict that was still open
    innocent: bytes


@pytest.fixture(scope="module")
def written(tmp_path_factory: pytest.TempPathFactory, earlier: EarlierRelease) -> Path:
    root = tmp_path_factory.mktemp("written")
    (root / "federation.py").write_bytes(earlier_file("tests/support/federation.py"))
    earlier.python(f"import sys; sys.path.append(sys.argv[1])\n{SCRIPT.read_text()}", root)
    return root


@pytest.fixture
def root(written: Path, tmp_path: Path) -> Path:
    return shutil.copytree(written, tmp_path / "copy")


@pytest.fixture
def facts(root: Path) -> Facts:
    return Decoder[Facts](Facts)((root / "facts").read_bytes())


async def started(root: Path, name: str, ledger: Ledger) -> Node:
    settings = Settings(
        dir=str(root / name),
        config=str(root / "config"),
        listen="",
        publication="",
        store=StoreSettings(""),
    )
    node = Node(settings, cast(Store, ledger))
    await node._sign_evictions()
    async with background(node._archive.keep_notices()):
        await node._archive.is_read.wait()
    await node._upholder.catch_up()
    return node


def assert_verdicts_hold(directory: Directory, facts: Facts) -> None:
    assert directory.verdicts.keys() == {facts.convict, facts.pardoned}
    for key, verdict in directory.verdicts.items():
        old, new = (
            Machine(k, k, verdict.conviction.operator, Role.VOLUNTEER) for k in (key, bytes(32))
        )
        assert directory.is_out(old)
        assert directory.is_out(new) == (key != facts.pardoned)
    assert not +directory.standing.spent


@pytest.mark.parametrize("source", ["disk", "ledger", "ledger restored from a backup"])
async def test_verdicts_revocations_and_pardons_carry_over(
    root: Path, facts: Facts, source: str
) -> None:
    ledger = Ledger()
    if source == "ledger":
        ledger.values = facts.pages
    else:  # A backup has only the accounts, so the registries write the rest again.
        node = await started(root, "registry-0", ledger)
    if source != "disk":
        node = await started(root, "wiped", ledger)
    assert_verdicts_hold(node._directory, facts)
    assert list(node._directory.revocations) == ["gate/gone"]
    assert len(await accounts.verdicts(cast(Store, ledger), node._directory.config)) == 2


async def test_the_registries_word_on_a_verdict_carries_over(root: Path, facts: Facts) -> None:
    ledger = Ledger()
    ledger.values = {key: it for key, it in facts.pages.items() if key.startswith(layout.UPHELD)}
    assert_verdicts_hold((await started(root, "wiped", ledger))._directory, facts)


async def test_a_judge_tells_its_verdicts_again_and_still_shows_their_evidence(
    root: Path, facts: Facts
) -> None:
    folder, config, credential = (str(root / name) for name in ("judge", "config", "credential"))
    judge = make_member(
        MemberSettings(dir=folder, config=config, credential=credential), Role.JUDGE
    )
    judge.publish_again()
    for verdict in judge.follower._untold.values():
        judge.follower.take_notice(verdict)
    assert_verdicts_hold(judge.follower.directory, facts)
    assert facts.convict.hex()[:8] in "".join(describe_evidence(read_config(config), Path(folder)))


async def test_a_mirrors_eviction_becomes_a_notice_that_a_majority_signs(root: Path) -> None:
    ledger = Ledger()
    for index in range(3):
        assert not (await started(root, f"wiped-{index}", ledger))._directory.evicted_mirrors
        await started(root, f"registry-{index}", ledger)
    assert list((await started(root, "wiped", ledger))._directory.evicted_mirrors) == ["front"]


async def test_a_suspension_is_served_to_its_end(
    root: Path, facts: Facts, monkeypatch: pytest.MonkeyPatch
) -> None:
    archive, later_s = (await started(root, "registry-0", Ledger()))._archive, time.time() + 3700
    archive.require_unsuspended(facts.innocent)
    for key in facts.suspended:
        with pytest.raises(PeerFault, match="suspended"):
            archive.require_unsuspended(key)
    monkeypatch.setattr(time, "time", lambda: later_s)
    for key in facts.suspended:
        archive.require_unsuspended(key)


@pytest.mark.parametrize("role", [Role.VOLUNTEER, Role.GATEWAY])
def test_each_release_can_read_the_others_first_messages_on_a_link(
    earlier: EarlierRelease, tmp_path: Path, role: Role
) -> None:
    town, file = Town().accuse((1, 2)), tmp_path / "update"
    machine = town.federation.add(role, "gate")
    join = encode(heartbeat.Join(town.federation.enrolment(machine)))
    file.write_bytes(encode(Feed(town.directory, machine, town.federation.registries[0]).take()))
    earlier.python(
        "import pathlib, sys; from blindpair.base.codec import encode;"
        "from blindpair.protocol.heartbeat import *; file = pathlib.Path(sys.argv[1]);"
        f"decode_request({join!r});"
        "file.write_bytes(encode(Update(chain=decode_reply(file.read_bytes()).chain)))",
        file,
    )
    assert heartbeat.decode_reply(file.read_bytes()) == heartbeat.Update(chain=town.directory.chain)
