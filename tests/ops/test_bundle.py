"""What founding refuses, and what never leaves a group's machine. No node runs here."""

import base64
import contextlib
import json
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path
from unittest.mock import ANY

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, ModelFault, Outdated
from blindpair.base.signing import Signer
from blindpair.ledger.books import Terms, first_checkpoint
from blindpair.ledger.calls import Seats
from blindpair.ledger.credentials import Authority
from blindpair.ledger.seat.founding import succession_from
from blindpair.ledger.succession import Succession
from blindpair.net.folder import Folder
from blindpair.ops import amendments, founding, sign_in, volunteering
from blindpair.ops.group import GroupFolder
from blindpair.ops.office import Office
from blindpair.protocol.amendments import extend
from blindpair.protocol.config import Group, Role
from tests.support.apart import GROUPS, LENDERS, Apart, command


def applied(root: Path, **changes: str) -> Apart:
    apart = Apart(root)
    for group, roles in (GROUPS | changes).items():
        apart.apply(group, roles)
    return apart


@pytest.fixture(scope="module")
def founded(tmp_path_factory: pytest.TempPathFactory) -> Apart:
    apart = applied(tmp_path_factory.mktemp("bundle"), elms="cover")
    apart.found("--rule", "cover_floor=2")
    for group in (*GROUPS, "elms"):
        apart.accept(group)
    apart.invite("ana")
    return apart


def test_no_private_key_of_a_group_is_anywhere_else(founded: Apart) -> None:
    files = {path: path.read_bytes() for path in founded.root.rglob("*") if path.is_file()}
    for group in GROUPS:
        home = founded.root / group
        keys = [files[path] for path in (*home.rglob("*.key"), *home.rglob("ledger-key.pem"))]
        elsewhere = [data for path, data in files.items() if not path.is_relative_to(home)]
        assert len(keys) >= (1 if GROUPS[group] in ("mirror", "judge") else 3)
        forms = [form for key in keys for form in (key, key.hex().encode(), base64.b64encode(key))]
        assert not any(form in data for form in forms for data in elsewhere)
    assert b"PRIVATE KEY" not in files[founded.root / "office" / "federation.bundle"]
    assert not list(founded.root.rglob("token-key-*"))


def test_a_group_keeps_its_helpline_in_its_own_launcher(tmp_path: Path) -> None:
    founded = applied(tmp_path)
    founded.found()
    founded.accept("alder")
    bundle = founded.root / "office" / "federation.bundle"
    founded.group("birch", "accept", bundle, "--helpline", "020 7946 0000")
    founded.accept("birch")
    launchers = founded.root.glob("*/launcher.html")
    assert [path.parent.name for path in launchers if "7946 0000" in path.read_text()] == ["birch"]


def test_every_group_reads_the_same_terms(founded: Apart) -> None:
    (said,) = {founded.accept(group).partition("To run")[0] for group in GROUPS}
    assert "cover_floor is 2.0, in place of 0.25" in said
    assert said.count("the rule ") == 1
    assert Office(founded.root / "office").bundle().fingerprint() in said


def test_a_group_with_no_role_is_not_told_to_run(founded: Apart) -> None:
    assert "blindpair run" in founded.accept("alder")
    assert "blindpair run" not in founded.accept("olive")


def test_groups_sign_side_by_side_and_see_who_has(founded: Apart, tmp_path: Path) -> None:
    def amendment(group: str, *arguments: object) -> str:
        return command("amendment", *arguments, "--dir", tmp_path / group)

    names = sorted({*GROUPS, *LENDERS, "elms"})
    for name in names:
        shutil.copytree(founded.root / name, tmp_path / name)
    ours = GroupFolder(tmp_path / "alder")
    amendments.hand_to(ours.path / "registry", extend(None, ours.config, {}), ())
    (desk := tmp_path / "desk").mkdir()
    said = amendment("alder", "propose", "--sign", "--yes", "--out", file := desk / "v2.amendment")
    assert "Signed (1): alder\n" in said
    proposed, lines = file.read_bytes(), []
    for name in names[1 : ours.config.threshold]:
        (copy := tmp_path / name / file.name).write_bytes(proposed)
        assert f"Signed (2): alder, {name}\n" in amendment(name, "sign", copy, "--yes")
        lines.append((tmp_path / name / f"v2.{name}.signature").read_text())
    forged = lines[0][:-9] + "00000000\n"
    lines[0] = f"{lines[0][:72]}\r\n> {lines[0][72:]}"  # wrapped
    (desk / "v2.from-mail.signature").write_text("> ".join([*lines[:-1], forged]))
    said = amendment("alder", "show", file)
    assert f"Not signed (6): {', '.join(names[-6:])}\nIt needs 1 more." in said
    with pytest.raises(BadInput, match="must sign"):
        amendment("alder", "publish", file)
    (last := tmp_path / "last.signature").write_text(forged)
    with pytest.raises(BadInput, match="holds no signature"):
        amendment("alder", "publish", file, last)
    last.write_text(lines[-1])
    assert "enough to publish it.\nVersion 2 takes" in amendment("alder", "publish", file, last)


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
    for rule in ("plain_http=0", "plain_http=1"):  # Without TLS, a name could lead anywhere.
        with pytest.raises(BadInput, match="--tls"):
            apart.found("--rule", rule)
    apart.apply("elms", "issuer", host="192.0.2.1")
    with pytest.raises(BadInput, match="--tls"):
        apart.found("--rule", "plain_http=0")
    apart.found("--rule", "plain_http=1")


def test_the_office_refuses_an_application_edited_onto_both_sides(tmp_path: Path) -> None:
    apart, path = applied(tmp_path), tmp_path / "birch" / "birch.application"
    application = json.loads(path.read_text())
    application["roles"].append("relay")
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
        applied(tmp_path, gorse="ledger,registry").found()


def test_a_missing_role_is_named(tmp_path: Path) -> None:
    with pytest.raises(BadInput, match="role relay"):
        applied(tmp_path, dunes="issuer").found()


def test_the_side_that_sees_who_asks_invites_no_volunteer(founded: Apart) -> None:
    with pytest.raises(BadInput, match="both sides"):
        founded.group("dunes", "invite", "ana")


def test_a_group_refuses_a_bundle_that_is_not_right(founded: Apart, tmp_path: Path) -> None:
    good, office = (
        Office(founded.root / "office").bundle(),
        Folder(founded.root / "office").signer(),
    )
    stranger = Signer.generate()
    moved = tuple(replace(each, host="elsewhere.example.org") for each in good.applications)
    for bundle, signer, complaint in (
        (good, stranger, "not properly signed"),
        (replace(good, office_key=stranger.public), stranger, "another federation"),
        (replace(good, genesis=replace(good.genesis, name="other")), office, "another federation"),
        (replace(good, serial=good.serial - 1), office, "a later bundle"),
        (replace(good, applications=moved), office, "this group's application"),
    ):
        (path := tmp_path / "bundle").write_bytes(bundle.signed_by(signer))
        with pytest.raises(BadInput, match=complaint):
            founded.group("alder", "accept", path)


def test_a_founding_group_refuses_a_page_of_the_offices_own(tmp_path: Path) -> None:
    apart = applied(tmp_path)
    apart.found()
    good, office = Office(tmp_path / "office").bundle(), Folder(tmp_path / "office").signer()
    own_page = replace(good, genesis=replace(good.genesis, page=bytes(32)))
    (path := tmp_path / "bundle").write_bytes(own_page.signed_by(office))
    with pytest.raises(BadInput, match="web page"):
        apart.group("alder", "accept", path)


def test_a_later_group_makes_the_same_exchange_and_disturbs_nobody(tmp_path: Path) -> None:
    apart = applied(tmp_path)
    apart.found()
    before = Office(tmp_path / "office").bundle()
    apart.apply("elms", "gateway")
    with pytest.raises(BadInput, match="this group's application"):
        apart.accept("elms")
    apart.office("admit", tmp_path / "elms" / "elms.application")
    apart.accept("elms")
    after, elms = Office(tmp_path / "office").bundle(), GroupFolder(tmp_path / "elms")
    assert after.certificates == before.certificates | {"elms/gateway": ANY}
    assert elms.duties() == []
    ours = Group("elms", elms.application.key, (Role.GATEWAY,))
    amended = replace(before.genesis, groups=(*before.genesis.groups, ours))
    (elms.path / "config").write_bytes(encode(amended))
    assert elms.duties() == ["gateway"]


def test_a_replica_that_joins_starts_empty_and_knows_the_founders(tmp_path: Path) -> None:
    apart = applied(tmp_path)
    apart.found()
    apart.apply("elms", "ledger")
    apart.office("admit", tmp_path / "elms" / "elms.application")
    alder, cedar, elms = folders = [GroupFolder(tmp_path / n) for n in ("alder", "cedar", "elms")]
    genesis = Office(tmp_path / "office").config
    joining = founding.config_of("", [alder.application, elms.application], genesis.rules)
    replicas = (*genesis.replicas[:2], joining.replicas[1], *genesis.replicas[3:])
    amended = replace(genesis, groups=(*genesis.groups, joining.groups[1]), replicas=replicas)
    for group in folders:
        apart.accept(group.path.name)
        (group.path / "config").write_bytes(encode(amended))
    elms.prepare("ledger")
    assert ("ledger" in cedar.duties(), elms.duties()) == (False, ["ledger"])
    assert not (elms.path / "ledger" / "disk").exists()
    assert Succession.read(elms.path / "ledger").seats == Seats.of(genesis)


def test_a_founder_refuses_a_ledger_that_the_office_has_filled_or_seated(tmp_path: Path) -> None:
    apart = applied(tmp_path)
    apart.found()
    office = Office(tmp_path / "office")
    genesis, terms = office.config, Terms(Authority(office.path).pem)
    first, *others = genesis.replicas
    usurped = replace(genesis, replicas=(replace(first, key=bytes(32)), *others))
    for group, arguments in (
        ("alder", (genesis, terms, [("accounts/group/thief", 1, bytes(9))])),
        ("alder", (genesis, replace(terms, is_for_tests=True), [])),
        ("dunes", (usurped, terms, [])),
    ):
        first_checkpoint(tmp_path / "first", *arguments, revision=1)
        succession_from(tmp_path / "first").save(office.path)
        office.issue(office.bundle())
        with pytest.raises(BadInput, match="not the one that the federation's seats"):
            apart.accept(group)
        assert not list((tmp_path / group).glob("*/ledger-seats"))


def test_accepting_again_spares_the_replica_and_edited_settings(founded: Apart) -> None:
    ledger = founded.root / "cedar" / "ledger"
    shutil.rmtree(ledger / "disk")
    (ledger / "settings.toml").write_text("edited")
    founded.accept("cedar")
    assert not (ledger / "disk").exists()  # and so it does not claim to be a founding one
    assert (ledger / "settings.toml").read_text() == "edited"


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ({"engine_version": 999}, "version 999 of the engine"),
        ({"protocol_version": 999}, "protocol 999.* install blindpair"),
    ],
)
def test_joining_explains_a_mismatch(
    founded: Apart, tmp_path: Path, change: dict[str, object], complaint: str
) -> None:
    good = volunteering.read_invitation(founded.root / "olive/invitations/ana.invitation")
    config = replace(good.config, rules=replace(good.config.rules, **change))
    (path := tmp_path / "invitation").write_bytes(encode(replace(good, config=config)))
    with pytest.raises((ModelFault, Outdated), match=complaint):
        command("join", path, "--dir", tmp_path / "lend")


@given(st.floats(0, 1), st.integers(0, 4), st.binary(max_size=4))
def test_a_damaged_file_is_read_or_refused(
    founded: Apart, place: float, cut: int, patch: bytes
) -> None:
    readers: dict[str, Callable[[Path], object]] = {
        "alder/alder.application": founding.read_application,
        "alder/federation.card": sign_in.read_card,
        "olive/invitations/ana.invitation": volunteering.read_invitation,
        "office/federation.bundle": founding.read_bundle,
    }
    for name, read in readers.items():
        read(founded.root / name)
        sound = (founded.root / name).read_bytes()
        at = int(place * len(sound))
        with tempfile.NamedTemporaryFile() as damaged, contextlib.suppress(BadInput):
            Path(damaged.name).write_bytes(sound[:at] + patch + sound[at + cut :])
            read(Path(damaged.name))


def test_an_issuers_group_may_not_serve_the_page(tmp_path: Path) -> None:
    with pytest.raises(BadInput, match="may not serve the page"):
        applied(tmp_path, dunes="issuer,relay,mirror").found()


def test_every_group_makes_the_same_launcher(founded: Apart) -> None:
    assert len({(founded.root / group / "launcher.html").read_bytes() for group in GROUPS}) == 1


def test_a_federation_that_could_never_seat_four_groups_is_not_founded(tmp_path: Path) -> None:
    apart = applied(tmp_path)
    for group in set(LENDERS[1:]).difference(GROUPS):
        apart.group(group, "apply", group)
    with pytest.raises(BadInput, match="at least 4 groups must be able to invite volunteers"):
        apart.office("found", "test", *tmp_path.glob("*/*.application"), "--pilot")


def test_min_groups_is_half_of_those_that_may_lend_unless_it_is_given(tmp_path: Path) -> None:
    apart = applied(tmp_path, **{f"court{number}": "judge" for number in range(4)})
    apart.found()
    assert "people of 7 groups" in apart.accept("alder")
    apart.group("alder", "invite", "ana")  # since ten groups run a judge


@pytest.mark.parametrize(("group", "reason"), [("birch", "runs a judge"), ("elms", "both sides")])
def test_a_group_whose_volunteers_would_get_no_seat_is_told(
    founded: Apart, group: str, reason: str
) -> None:
    with pytest.raises(BadInput, match=reason):
        founded.group(group, "invite", "ben")
