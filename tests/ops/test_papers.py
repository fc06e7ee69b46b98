"""What founding refuses, and what never leaves a group's machine. No node runs here."""

import contextlib
import json
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, ModelFault
from blindpair.base.signing import Signer
from blindpair.net.folder import Folder
from blindpair.ops import papers
from blindpair.ops.office import Office
from blindpair.ops.welcomes import Welcomes
from tests.support.apart import GROUPS, Apart, command


def applied(root: Path, **changes: str) -> Apart:
    apart = Apart(root)
    for group, roles in (GROUPS | changes).items():
        apart.apply(group, roles)
    return apart


@pytest.fixture(scope="module")
def founded(tmp_path_factory: pytest.TempPathFactory) -> Apart:
    apart = applied(tmp_path_factory.mktemp("papers"), elms="cover")
    apart.found("--rule", "cover_floor=2")
    for group in (*GROUPS, "elms"):
        apart.accept(group)
    apart.group("birch", "invite", "ana")
    return apart


def welcome_of(apart: Apart, group: str) -> papers.Welcome:
    data = (apart.root / "office" / "welcomes" / f"{group}.welcome").read_bytes()
    return papers.open_welcome(data, Folder(apart.root / group).secret("sealing"))[1]


def test_no_private_key_of_a_group_is_anywhere_else(founded: Apart) -> None:
    files = {path: path.read_bytes() for path in founded.root.rglob("*") if path.is_file()}
    for group in GROUPS:
        home = founded.root / group
        keys = [files[path] for path in (*home.rglob("*.key"), *home.rglob("ledger-key.pem"))]
        elsewhere = [data for path, data in files.items() if not path.is_relative_to(home)]
        assert len(keys) >= (2 if GROUPS[group] in ("mirror", "judge") else 3)  # no ledger key
        assert not any(key in data for key in keys for data in elsewhere)
    assert [group for group in GROUPS if welcome_of(founded, group).token_keys] == ["dunes"]


def test_a_group_keeps_its_helpline_in_its_own_launcher(tmp_path: Path) -> None:
    founded = applied(tmp_path)
    founded.found()
    founded.accept("alder")
    welcome = founded.root / "office" / "welcomes" / "birch.welcome"
    founded.group("birch", "accept", welcome, "--helpline", "020 7946 0000")
    founded.accept("birch")
    launchers = founded.root.glob("*/launcher.html")
    assert [path.parent.name for path in launchers if "7946 0000" in path.read_text()] == ["birch"]


def test_every_group_reads_the_same_terms(founded: Apart) -> None:
    (said,) = {founded.accept(group).partition("To run")[0] for group in GROUPS}
    assert "cover_floor is 2.0, in place of 0.25" in said
    assert Welcomes(Office(founded.root / "office")).fingerprint() in said


@pytest.mark.parametrize(
    "roles", ["relay,gateway", "issuer,registry", "relay,ledger", "cover,judge"]
)
def test_one_group_on_both_sides_is_refused(tmp_path: Path, roles: str) -> None:
    with pytest.raises(BadInput, match="both sides"):
        Apart(tmp_path).apply("alder", roles)


def test_the_office_refuses_registries_that_one_liar_could_fork(tmp_path: Path) -> None:
    with pytest.raises(BadInput, match="fork"):
        applied(tmp_path, elms="registry").found()


def test_the_office_refuses_plain_http_off_loopback_unless_told(tmp_path: Path) -> None:
    apart = applied(tmp_path)
    apart.apply("elms", "issuer", host="elms.example.org")
    with pytest.raises(BadInput, match="--tls"):
        apart.found("--rule", "plain_http=0")
    apart.found("--rule", "plain_http=1")


def test_the_office_refuses_an_application_edited_onto_both_sides(tmp_path: Path) -> None:
    apart, path = applied(tmp_path), tmp_path / "birch" / "birch.application"
    application = json.loads(path.read_text())
    application["posts"].append({"role": "relay", "addresses": {"http": "elsewhere:1"}})
    path.write_text(json.dumps(application))
    with pytest.raises(BadInput, match="both sides"):
        apart.found()


def test_two_groups_on_one_machine_are_refused(tmp_path: Path) -> None:
    apart = applied(tmp_path)
    apart.apply("elms", "relay", "one.example.org")
    apart.apply("firs", "gateway", "ONE.example.org")
    with pytest.raises(BadInput, match="share the machine"):
        apart.found()


def test_too_few_judges_for_each_view_to_have_its_own_are_refused(tmp_path: Path) -> None:
    with pytest.raises(BadInput, match="role judge"):
        applied(tmp_path, gorse="registry").found()


def test_a_missing_role_is_named(tmp_path: Path) -> None:
    with pytest.raises(BadInput, match="role relay"):
        applied(tmp_path, dunes="issuer").found()


def test_the_side_that_sees_who_asks_invites_no_volunteer(founded: Apart) -> None:
    with pytest.raises(BadInput, match="both sides"):
        founded.group("dunes", "invite", "ana")


def test_a_group_refuses_a_welcome_that_is_not_right(founded: Apart, tmp_path: Path) -> None:
    good, office = welcome_of(founded, "alder"), Folder(founded.root / "office").signer()
    own_page = replace(good.publication, page_hash=bytes(32))
    sealing_key = papers.read_application(
        (founded.root / "alder" / "alder.application").read_bytes()
    ).sealing_key
    for welcome, signer, complaint in (
        (good, Signer.generate(), "another federation"),
        (replace(good, config=replace(good.config, name="other")), office, "another federation"),
        (replace(good, serial=good.serial - 1), office, "a later welcome"),
        (replace(good, publication=own_page), office, "web page"),
    ):
        (path := tmp_path / "welcome").write_bytes(
            papers.seal_welcome(welcome, signer, sealing_key)
        )
        with pytest.raises(BadInput, match=complaint):
            founded.group("alder", "accept", path)
    with pytest.raises(BadInput, match="not a welcome for this group"):
        founded.group("alder", "accept", founded.root / "office" / "welcomes" / "birch.welcome")


def test_accepting_again_spares_the_replica_and_edited_settings(founded: Apart) -> None:
    ledger = founded.root / "cedar" / "ledger"
    shutil.rmtree(ledger / "replica")
    (ledger / "settings.toml").write_text("edited")
    founded.accept("cedar")
    assert not (ledger / "replica").exists()  # and so it does not claim to be a founding one
    assert (ledger / "settings.toml").read_text() == "edited"


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ({"engine_version": 999}, "version 999 of the engine"),
        ({"model_digest": bytes(32)}, "model"),
    ],
)
def test_joining_explains_a_mismatch(
    founded: Apart, tmp_path: Path, change: dict[str, object], complaint: str
) -> None:
    good = papers.read_invitation((founded.root / "birch/invitations/ana.invitation").read_bytes())
    config = replace(good.config, rules=replace(good.config.rules, **change))
    (path := tmp_path / "invitation").write_bytes(encode(replace(good, config=config)))
    with pytest.raises(ModelFault, match=complaint):
        command("join", path, "--dir", tmp_path / "lend")


@given(st.floats(0, 1), st.integers(0, 4), st.binary(max_size=4))
def test_a_damaged_paper_is_read_or_refused(
    founded: Apart, place: float, cut: int, patch: bytes
) -> None:
    root = founded.root
    readers: dict[bytes, Callable[[bytes], object]] = {
        (root / "alder/alder.application").read_bytes(): papers.read_application,
        (root / "alder/federation.card").read_bytes(): papers.read_card,
        (root / "birch/invitations/ana.invitation").read_bytes(): papers.read_invitation,
        encode(welcome_of(founded, "alder")): papers._decode_welcome,
    }
    for sound, read in readers.items():
        at = int(place * len(sound))
        read(sound)
        with contextlib.suppress(BadInput):
            read(sound[:at] + patch + sound[at + cut :])


def test_an_issuers_group_may_not_serve_the_page(tmp_path: Path) -> None:
    with pytest.raises(BadInput, match="may not serve the page"):
        applied(tmp_path, dunes="issuer,relay,mirror").found()


def test_every_group_makes_the_same_launcher(founded: Apart) -> None:
    assert len({(founded.root / group / "launcher.html").read_bytes() for group in GROUPS}) == 1
