"""A federation is private, or says that it is a pilot: when it is founded, and ever after."""

import contextlib
import re
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.cover import node as cover
from blindpair.net.folder import Folder
from blindpair.ops import amendments, review, sites
from blindpair.ops.office import Office
from blindpair.protocol.amendments import extend, lineage
from blindpair.protocol.config import Config
from tests.ops.test_apart import GUIDE, _ask, _follow_the_guide
from tests.support.apart import GROUPS, LENDERS, PHRASES, Apart, command
from tests.support.waiting import wait_until

GUIDES_LENDERS = re.findall(r"(?m)group apply (\w+) --dir \w+(?: .* ledger)?$", GUIDE.read_text())


def applied(root: Path, lenders: int, **changes: str) -> Apart:
    apart = Apart(root)
    for group, roles in (GROUPS | changes).items():
        apart.apply(group, roles)
    for group in GUIDES_LENDERS[len(LENDERS) : lenders]:
        apart.group(group, "apply", group)
    return apart


def config_of(apart: Apart) -> Config:
    return Office(apart.root / "office").config


def proposed(config: Config, *changes: str) -> amendments.Amendment:
    return amendments.propose(config, extend(None, config, {}), changes)


@pytest.fixture(scope="module")
def ten(tmp_path_factory: pytest.TempPathFactory) -> Apart:
    apart = applied(tmp_path_factory.mktemp("ten"), 10)
    apart.found(is_pilot=False)
    return apart


def test_nine_lending_groups_make_only_a_pilot(tmp_path: Path) -> None:
    apart = applied(tmp_path, 9)
    for options in ([], ["--rule=min_groups=4"]):
        with pytest.raises(BadInput, match="--pilot"):
            apart.found(*options, is_pilot=False)
    assert not (tmp_path / "office").exists()
    assert "This is a pilot" in apart.found()
    assert config_of(apart).rules.is_pilot
    assert "PILOT" in apart.accept("alder")


def test_six_replicas_are_too_few_even_for_a_pilot(tmp_path: Path) -> None:
    with pytest.raises(BadInput, match="at least 7 groups must run a ledger"):
        applied(tmp_path, 4, hazel="judge").found()


@pytest.mark.parametrize(("lenders", "percent"), [(4, 78), (10, 40)])
def test_founding_prints_the_odds_of_the_groups_at_hand(
    tmp_path: Path, lenders: int, percent: int
) -> None:
    said = applied(tmp_path, lenders).found(is_pilot=lenders < 10)
    [printed] = re.findall(rf"two groups, while all {lenders} lend +(\d+)%", said)
    assert int(printed) == pytest.approx(percent, abs=5)


def test_a_founder_refuses_an_office_that_hides_a_pilot(tmp_path: Path) -> None:
    apart = applied(tmp_path, 4)
    apart.found()
    bundle, office = Office(tmp_path / "office").bundle(), Folder(tmp_path / "office").signer()
    hidden = replace(bundle.genesis, rules=replace(bundle.genesis.rules, is_pilot=False))
    (path := tmp_path / "bundle").write_bytes(replace(bundle, genesis=hidden).signed_by(office))
    with pytest.raises(BadInput, match="min_groups must be 10"):
        apart.group("alder", "accept", path)


@pytest.mark.parametrize(
    "changes", [["leave=olive"], ["min_groups=9"], ["leave=olive", "min_groups=9"]]
)
def test_an_amendment_that_leaves_fewer_than_ten_must_make_a_pilot(
    ten: Apart, changes: list[str]
) -> None:
    present = config_of(ten)
    with pytest.raises(BadInput, match="is_pilot=1"):
        proposed(present, *changes)
    honest = proposed(present, *changes, "is_pilot=1", "min_groups=9")
    assert "  is_pilot: False -> True" in amendments.examine(present, honest)
    hidden = replace(honest.config, rules=replace(honest.config.rules, is_pilot=False))
    with pytest.raises(BadInput, match="is_pilot=1"):  # whatever program the proposer runs
        review.check_amendment(present, hidden)


def test_a_pilot_grows_up_with_ten_lenders_and_questions_of_its_own(tmp_path: Path) -> None:
    apart = applied(tmp_path, 10)
    apart.found()
    apart.accept("dunes")
    present = config_of(apart)
    with pytest.raises(BadInput, match="min_groups must be 10"):
        proposed(present, "is_pilot=0")
    [changes] = re.findall(r"`(is_pilot=0.*)`", GUIDE.read_text())
    grown = proposed(present, *changes.split())
    assert (grown.config.rules.is_pilot, grown.config.previous) == (False, lineage(present))
    amendments.write(file := tmp_path / "amendment", grown)
    sign = ("amendment", "sign", file, "--dir", tmp_path / "dunes", "--yes")
    with pytest.raises(BadInput, match="group phrases"):
        command(*sign)
    (tmp_path / "dunes" / "config").write_bytes(encode(grown.config))  # The others were enough.
    assert "phrases" in apart.status("dunes").problems
    apart.group("dunes", "phrases", apart.write_phrases())
    assert "phrases" not in apart.status("dunes").problems
    command(*sign)


def test_the_canaries_words_reach_the_cover_node_and_nobody_else(ten: Apart) -> None:
    with pytest.raises(BadInput, match="group phrases"):
        ten.accept("dunes")
    file = ten.write_phrases()
    with pytest.raises(BadInput, match="only a group that runs cover"):
        ten.group("alder", "phrases", file)
    ten.group("dunes", "phrases", file)
    file.write_text("A heading\n" + "\n".join(PHRASES[::-1]))
    with pytest.raises(BadInput, match="line 1"):  # and the earlier ones stay
        ten.group("dunes", "phrases", file)
    file.unlink()
    for group in GROUPS:
        ten.accept(group)
    folder = ten.root / "dunes" / "cover"
    texts = folder / sites.read_settings(folder / sites.SETTINGS_FILE, cover.Settings).texts
    assert texts.read_text().splitlines() == PHRASES
    files = (path for path in ten.root.rglob("*") if path.is_file())
    assert [path for path in files if b"rented flat" in path.read_bytes()] == [texts]


def test_the_guides_federation_serves_only_once_ten_groups_really_lend(tmp_path: Path) -> None:
    with contextlib.closing(Apart(tmp_path)) as apart:

        def join(group: str) -> None:
            apart.group(group, "invite", "ana")
            invitation, name = tmp_path / group / "invitations/ana.invitation", f"{group}-ana"
            options = "--dir", tmp_path / name, "--address", apart.new_host()
            apart.spawn(name, "join", invitation, *options)

        # With nine people enough, only the count of groups can hold it back.
        _follow_the_guide(apart, GUIDES_LENDERS, ["--rule=min_operators=9"])
        assert not config_of(apart).rules.is_pilot
        for group in GUIDES_LENDERS[:9]:
            join(group)
        wait_until(lambda: apart.status().figures.get("lending_groups") == 9)
        assert "10 groups" in apart.status().problems["volunteers"]
        join(GUIDES_LENDERS[9])
        wait_until(lambda: apart.status().figures["ledger_replicas"] == 7)
        apart.office("grant", "alder", 100)
        wait_until(lambda: not apart.status().problems)
        assert 0 < (apart.status().figures["percent_read_by_two_groups"] or 0) < 40
        _ask(apart)
