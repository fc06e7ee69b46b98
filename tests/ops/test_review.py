"""The office and a proposer may skip their own commands' checks. Each group makes them again."""

import hashlib
import math
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.base.signing import Signer
from blindpair.model import sight
from blindpair.net.files import Files
from blindpair.net.folder import Folder
from blindpair.ops import amendments, review
from blindpair.ops.group import GroupFolder
from blindpair.ops.office import Office
from blindpair.ops.sign_in import read_card
from blindpair.protocol.amendments import extend, open_chain
from blindpair.protocol.config import Config, Registry, Replica, Role, with_model
from blindpair.protocol.drawing import warranted
from blindpair.protocol.heartbeat import MAX_FILE_BYTES
from tests.support import models
from tests.support.amending import amended
from tests.support.apart import GROUPS, Apart, command

Edit = Callable[[Config], Config]


@pytest.fixture(scope="module")
def apart(tmp_path_factory: pytest.TempPathFactory) -> Apart:
    """Birch has accepted the bundle, and alder has not."""
    apart = Apart(tmp_path_factory.mktemp("review"))
    for group, roles in GROUPS.items():
        apart.apply(group, roles)
    apart.found()
    apart.accept("birch")
    return apart


def changed(**changes: Any) -> Edit:
    return lambda config: replace(config, **changes)


def rules(**changes: Any) -> Edit:
    return lambda config: replace(config, rules=replace(config.rules, **changes))


def group(name: str, /, **changes: Any) -> Edit:
    def edit(config: Config) -> Config:
        groups = (replace(g, **changes) if g.name == name else g for g in config.groups)
        return replace(config, groups=tuple(groups))

    return edit


def entry(field: str, operator_: str, **changes: Any) -> Edit:
    def edit(config: Config) -> Config:
        entries = getattr(config, field)
        edited = (replace(e, **changes) if e.operator == operator_ else e for e in entries)
        return replace(config, **{field: tuple(edited)})

    return edit


def both(first: Edit, second: Edit) -> Edit:
    return lambda config: second(first(config))


def with_strangers(config: Config) -> Config:
    added = (Registry(bytes([at]) * 32, f"r{at}.test:1", f"nobody{at}") for at in range(2))
    return replace(config, registries=(*config.registries, *added))


def seats_for(*names: str) -> Edit:
    seats = tuple(Replica(name, f"{name}.test:1", key=name.encode().ljust(32)) for name in names)
    return lambda config: replace(config, replicas=(*config.replicas, *seats))


ALWAYS_UNSOUND: dict[str, tuple[Edit, str]] = {
    "a batch that is too long": (rules(batch_s=5.0), "batch_s"),
    "a rule that is no number": (rules(epoch_s=math.nan), "epoch_s"),
    "a floor that none could follow": (rules(token_key_floor=2**32 - 2**16), "far too high"),
    "rules in conflict": (rules(silence_s=1.0), "do not fit"),
    "another engine": (rules(engine_version=999), "engine_version"),
    "a renamed model": (rules(model_name="tiny-2"), "misdescribe"),
    "a model's temperature": (rules(has_temperature=True), "misdescribe"),
    "a model's exchanges": (rules(exchanges_per_token=1), "misdescribe"),
    "a model's replay": (rules(is_replayed=False), "misdescribe"),
    "a model's reach": (rules(reach_tokens=5), "misdescribe"),
    "a model without its file": (rules(model_digest=bytes(32)), "lacks the file"),
    "no expiry": (changed(expires_at_s=2**32 - 1), "two years"),
    "three registries": (lambda c: replace(c, registries=c.registries[:3]), "fork"),
    "registries of no group": (with_strangers, "not a group"),
    "too few judges": (group("larch", roles=()), "role judge"),
    "two replicas": (lambda c: replace(c, replicas=c.replicas[:2]), "ledger"),
    "a seat without a key": (entry("replicas", "cedar", key=b""), "has no key"),
    "two replicas of one group": (entry("replicas", "cedar", operator="birch"), "two of the"),
    "a relay in the clear": (group("dunes", relay_url="http://dunes.test"), "https"),
    "a mirror with no URL": (group("holly", mirror_url=""), "https"),
    "a malformed address": (entry("registries", "gorse", address="[::1:7404"), "malformed"),
    "a relay on a registry's machine": (
        both(
            entry("registries", "gorse", address="one.test:7404"),
            group("dunes", relay_url="https://ONE.test"),
        ),
        "share the machine",
    ),
}
UNSOUND_AMENDMENTS = ALWAYS_UNSOUND | {
    "another size of poll": (rules(poll_request_bytes=8192), "fixed at founding"),
    "issuers without a token key": (group("dunes", key=bytes(32)), "token_key_after_s"),
    "replicas that change seats": (lambda c: replace(c, replicas=c.replicas[::-1]), "one of the"),
    "two new seats at once": (seats_for("olive", "pines"), "one of the"),
    "a new seat before the others": (
        both(seats_for("olive"), lambda c: replace(c, replicas=(c.replicas[-1], *c.replicas[:-1]))),
        "one of the",
    ),
    "new keys for two replicas' groups": (
        both(group("alder", key=bytes(32)), group("cedar", key=b"c" * 32)),
        "one of the",
    ),
    "a seat less": (lambda c: replace(c, replicas=c.replicas[:-1]), "one of the"),
    "a second seat for one group": (seats_for("alder"), "two of the"),
    "the last release's protocol": (rules(protocol_version=5), "protocol"),
    "the model as the page": (lambda c: replace(c, page=c.rules.model_digest), "lacks the file"),
}
UNSOUND_GENESES = ALWAYS_UNSOUND | {
    "a root of the office's before it": (changed(previous=(bytes(32),)), "claims a past"),
    "our key": (group("alder", key=bytes(32)), "other keys"),
    "our roles": (group("alder", roles=(Role.GATEWAY,)), "other keys"),
    "our registry's key": (entry("registries", "alder", key=bytes(32)), "other keys"),
    "our registry's address": (entry("registries", "alder", address="o.test:1"), "other keys"),
    "our registry, to another": (entry("registries", "alder", operator="hazel"), "other keys"),
    "our replica's address": (entry("replicas", "alder", client="o.test:1"), "other keys"),
}


def proposal(apart: Apart, *changes: str) -> amendments.Amendment:
    present = GroupFolder(apart.root / "birch").config
    return amendments.propose(present, extend(None, present, {}), changes)


def sign(apart: Apart, amendment: amendments.Amendment, folder: Path) -> None:
    amendments.write(file := folder / "amendment", amendment)
    try:
        command("amendment", "sign", file, "--dir", apart.root / "birch", "--yes")
    finally:
        (apart.root / "birch" / "signed" / "2").unlink(missing_ok=True)


def edited(apart: Apart, edit: Edit) -> amendments.Amendment:
    amendment = proposal(apart)
    present, config = GroupFolder(apart.root / "birch").config, edit(amendment.config)
    former = review.former_groups(present, config.groups)
    return replace(amendment, config=replace(config, former_groups=former))


def test_a_group_signs_a_sound_amendment(apart: Apart, tmp_path: Path) -> None:
    changes = ("batch_s=1", "model=small", "page=release", "relays=dunes=https://dunes.test")
    sign(apart, proposal(apart, *changes), tmp_path)


def test_a_group_signs_for_one_more_seat(apart: Apart, tmp_path: Path) -> None:
    sign(apart, edited(apart, seats_for("olive")), tmp_path)


@pytest.fixture
def upgrade(apart: Apart, tmp_path: Path) -> tuple[Config, amendments.Amendment]:
    """From protocol 5, with a model of the federation's own, of which 0.4.0 said less."""
    model, genesis = models.model("one layer"), GroupFolder(apart.root / "birch").config
    Files(tmp_path).add(model.file)
    unsaid = {"protocol_version": 5, "is_pilot": False, "reach_tokens": 1024}
    old = replace(genesis, rules=replace(with_model(genesis.rules, model), **unsaid), page=b"old")
    chain = extend(None, old, {})
    proposed = amendments.propose(old, chain, ["protocol_version=9"], tmp_path)
    return old, replace(proposed, config=keeping_keys(old, 1)(proposed.config))


def keeping_keys(old: Config, count: int) -> Edit:
    renewed = (replace(each, key=each.key[::-1]) for each in old.registries[count:])
    return changed(registries=(*old.registries[:count], *renewed))


@pytest.mark.parametrize(("kept", "complaint"), [(4, "2 more"), (3, "1 more"), (0, "must keep")])
def test_an_upgrade_replaces_most_registries_keys_but_not_all(upgrade, kept, complaint):
    old, amendment = upgrade
    amendments.examine(old, replace(amendment, config=keeping_keys(old, 2)(amendment.config)))
    unsound = replace(amendment, config=keeping_keys(old, kept)(amendment.config))
    with pytest.raises(BadInput, match=complaint):
        amendments.examine(old, unsound)


def test_no_later_amendment_brings_old_launchers_back(upgrade):
    old, first = upgrade
    signers = [Signer(bytes([at]) * 32) for at in range(len(old.groups))]
    groups = tuple(replace(it, key=by.public) for it, by in zip(old.groups, signers, strict=True))
    old = replace(old, groups=groups)
    new = {name: getattr(first.config, name) for name in ("registries", "rules", "page")}
    present, chain = amended(old, signers, retires_launchers=True, **new)
    renewal = amendments.propose(present, chain, [])
    amendments.examine(present, renewal)
    for edit in (keeping_keys(old, 3), changed(retires_launchers=False)):
        with pytest.raises(BadInput, match="launcher"):
            amendments.examine(present, replace(renewal, config=edit(renewal.config)))


def test_an_upgrade_describes_the_model_afresh_and_marks_a_pilot(
    upgrade: tuple[Config, amendments.Amendment],
) -> None:
    old, amendment = upgrade
    shown = "\n".join(amendments.examine(old, amendment))
    assert f"reach_tokens: 1024 -> {sight.reach(models.model('one layer'))}" in shown
    assert "is_pilot: False -> True" in shown
    assert "No launcher that members have saved" in shown


@pytest.mark.parametrize(
    ("edit", "complaint"),
    [
        (changed(page=b"old"), "must change too"),
        (rules(reach_tokens=1024), "misdescribe"),
        (rules(is_pilot=False), "pilot"),
        (changed(retires_launchers=False), "launchers are retired"),
        (rules(protocol_version=5), "protocol_version=9"),
    ],
)
def test_no_group_signs_an_unsound_upgrade(
    upgrade: tuple[Config, amendments.Amendment], edit: Edit, complaint: str
) -> None:
    old, amendment = upgrade
    with pytest.raises(BadInput, match=complaint):
        amendments.examine(old, replace(amendment, config=edit(amendment.config)))


@pytest.mark.parametrize("case", UNSOUND_AMENDMENTS)
def test_no_group_signs_what_propose_would_refuse(apart: Apart, tmp_path: Path, case: str) -> None:
    edit, complaint = UNSOUND_AMENDMENTS[case]
    with pytest.raises(BadInput, match=complaint):
        sign(apart, edited(apart, edit), tmp_path)


@pytest.mark.parametrize("case", UNSOUND_GENESES)
def test_no_founder_accepts_what_found_would_not_write(
    apart: Apart, tmp_path: Path, case: str
) -> None:
    edit, complaint = UNSOUND_GENESES[case]
    good, office = Office(apart.root / "office").bundle(), Folder(apart.root / "office").signer()
    bad = replace(good, genesis=edit(good.genesis))
    (path := tmp_path / "bundle").write_bytes(bad.signed_by(office))
    with pytest.raises(BadInput, match=complaint):
        apart.group("alder", "accept", path)
    assert not (apart.root / "alder" / "launcher.html").exists()


def test_no_group_signs_for_a_file_too_large_to_fetch(apart: Apart, tmp_path: Path) -> None:
    content = bytes(MAX_FILE_BYTES + 1)
    amendment = edited(apart, changed(page=hashlib.sha256(content).digest()))
    with pytest.raises(BadInput, match="could not fetch"):
        sign(apart, replace(amendment, files=(content,)), tmp_path)


def test_no_group_signs_away_the_record_of_sides(apart: Apart, tmp_path: Path) -> None:
    amendment = edited(
        apart, group("holly", roles=(Role.MIRROR, Role.RELAY), relay_url="https://h.test")
    )
    sign(apart, amendment, tmp_path)
    with pytest.raises(BadInput, match="misstates"):
        sign(
            apart, replace(amendment, config=replace(amendment.config, former_groups=())), tmp_path
        )


@pytest.mark.parametrize("disguise", [{}, {"name": "maple"}, {"key": bytes(32)}])
def test_a_group_never_moves_to_the_other_side(apart: Apart, disguise: dict[str, Any]) -> None:
    """Saved launchers go on calling its mirror. It does not help to leave first."""
    genesis = GroupFolder(apart.root / "birch").config
    holly = genesis.group("holly")
    assert holly
    moved = replace(holly, roles=(Role.GATEWAY,), mirror_url="", **disguise)
    others = tuple(each for each in genesis.groups if each != holly)
    for present in (genesis, amended(genesis, [], groups=others)[0]):
        with pytest.raises(BadInput, match="other side"):
            amended(present, [], groups=(*others, moved))


def test_no_machine_follows_a_signed_change_of_sides(
    apart: Apart, monkeypatch: pytest.MonkeyPatch
) -> None:
    genesis = GroupFolder(apart.root / "birch").config
    signers = [Folder(apart.root / each.name).signer() for each in genesis.groups]
    with monkeypatch.context() as patch:
        patch.setattr("blindpair.protocol.config._require_one_side_each", lambda _: None)
        groups = group("holly", roles=(Role.GATEWAY,), mirror_url="")(genesis).groups
        _, chain = amended(genesis, signers, groups=groups)
    with pytest.raises(PeerFault, match="other side"):
        open_chain(genesis, chain)


def test_a_former_mirrors_machine_handles_no_questions(apart: Apart) -> None:
    present = group("holly", mirror_url="https://old.test")(
        GroupFolder(apart.root / "birch").config
    )
    present = group("dunes", relay_url="https://dunes.test")(present)
    groups = group("holly", mirror_url="https://new.test")(present).groups
    later, _ = amended(present, [], groups=groups, expires_at_s=int(time.time()))
    review.check_amendment(present, later)
    with pytest.raises(BadInput, match="has seen who asks"):
        review.check_amendment(present, entry("registries", "gorse", address="old.test:1")(later))


def test_a_later_group_reads_out_the_founders_fingerprint(tmp_path: Path) -> None:
    apart = Apart(tmp_path)
    for name, roles in GROUPS.items():
        apart.apply(name, roles)
    apart.found()
    founders = apart.accept("alder")
    apart.apply("maple", "gateway")
    apart.office("admit", tmp_path / "maple" / "maple.application")
    newcomers = apart.accept("maple")
    (line,) = (each for each in founders.splitlines() if "fingerprint" in each)
    assert line in newcomers
    assert "does NOT hold this group" in newcomers
    assert "does NOT hold this group" not in founders
    other = replace(Office(tmp_path / "office").bundle(), office_key=Signer.generate().public)
    assert other.fingerprint() not in line


def test_the_card_and_the_launcher_follow_amendments(tmp_path: Path) -> None:
    apart = Apart(tmp_path)
    for name, roles in GROUPS.items():
        apart.apply(name, roles)
    apart.found()
    apart.accept("birch")
    birch = GroupFolder(tmp_path / "birch")
    (former,) = birch.config.mirrors
    later = proposal(apart, "mirrors=holly=https://m.test", "relays=dunes=https://r.test").config
    (birch.path / "config").write_bytes(encode(later))
    birch.renew_handouts()
    launcher = (birch.path / "launcher.html").read_text()
    assert "https://m.test" in launcher
    assert former not in launcher
    assert read_card(birch.path / "federation.card").config.relays == ("https://r.test",)


def test_no_group_signs_a_rival_to_the_configuration_that_it_has(apart: Apart) -> None:
    """Its record of what it has signed may be lost, or it may never have signed that version."""
    adopted, rival = proposal(apart, "batch_s=1"), proposal(apart, "batch_s=0.5")
    assert amendments.examine(adopted.config, adopted)
    with pytest.raises(BadInput, match="does not follow"):
        amendments.examine(adopted.config, rival)


def test_the_office_cannot_thin_the_cover_with_applications(tmp_path: Path) -> None:
    apart = Apart(tmp_path)
    for name, roles in GROUPS.items():
        apart.apply(name, roles)
    apart.found()
    apart.apply("maple", "cover")
    apart.office("admit", tmp_path / "maple" / "maple.application")
    apart.accept("dunes")
    assert "nodes = 1\n" in (tmp_path / "dunes" / "cover" / "settings.toml").read_text()


def test_a_cover_node_takes_over_the_share_of_one_that_has_left(tmp_path: Path) -> None:
    apart = Apart(tmp_path)
    for name, roles in (GROUPS | {"maple": "cover"}).items():
        apart.apply(name, roles)
    apart.found()
    for name in ("birch", "dunes"):
        apart.accept(name)
    dunes, settings = GroupFolder(tmp_path / "dunes"), tmp_path / "dunes/cover/settings.toml"
    assert "nodes = 2\n" in settings.read_text()
    (dunes.path / "config").write_bytes(encode(proposal(apart, "leave=maple").config))
    dunes.follow_cover()
    assert "nodes = 1\n" in settings.read_text()

    whole, short = settings.read_text(), (dunes.path / "cover/code.key").read_bytes().hex()
    code = warranted(short, Signer((dunes.path / "signing.key").read_bytes()))
    settings.write_text(whole.replace(code, short))  # as release 0.6.0 left it
    apart.accept("dunes")
    assert f'"{code}"' in settings.read_text()


@pytest.fixture(scope="module")
def joining(apart: Apart) -> amendments.Amendment:
    """Maple has been admitted, and would take the place of gorse."""
    apart.apply("maple", "ledger,registry,judge")
    apart.office("admit", application := apart.root / "maple" / "maple.application")
    apart.accept("maple")
    return proposal(apart, f"join={application}", "leave=gorse")


SWAPS: dict[str, Edit] = {
    "its key": group("maple", key=bytes(32)),
    "its registry's key": entry("registries", "maple", key=bytes(32)),
    "its name": both(
        group("maple", name="map1e"),
        both(
            entry("registries", "maple", operator="map1e", key=bytes(32)),
            entry("replicas", "maple", operator="map1e"),
        ),
    ),
}


@pytest.mark.parametrize("swap", SWAPS)
def test_a_proposer_cannot_put_its_own_keys_under_a_newcomers_name(
    apart: Apart, joining: amendments.Amendment, tmp_path: Path, swap: str
) -> None:
    """It would then be two groups. Only the newcomer can tell, so the others must hear from it."""
    file, maple = tmp_path / "amendment", apart.root / "maple"
    config = SWAPS[swap](joining.config)
    shutil.rmtree(maple / "signed", ignore_errors=True)
    amendments.write(file, forged := replace(joining, config=config))
    with pytest.raises(BadInput, match="tell the other groups"):
        command("amendment", "sign", file, "--dir", maple, "--yes")
    shown = amendments.examine(GroupFolder(apart.root / "birch").config, forged)
    assert any("by voice" in line and config.groups[-1].name in line for line in shown)

    amendments.write(file, joining)
    command("amendment", "sign", file, "--dir", maple, "--yes")


def test_no_group_signs_its_own_registry_away_to_another_key(apart: Apart, tmp_path: Path) -> None:
    with pytest.raises(BadInput, match="tell the other groups"):
        sign(apart, edited(apart, entry("registries", "birch", key=bytes(32))), tmp_path)


def test_no_founder_accepts_a_federation_of_look_alikes(apart: Apart, tmp_path: Path) -> None:
    """The office holds every key in it, and all who accepted would read out one fingerprint."""
    good, office = Office(apart.root / "office").bundle(), Folder(apart.root / "office").signer()
    genesis = good.genesis
    groups = (replace(g, name=g.name + ".", key=Signer.generate().public) for g in genesis.groups)
    keepers = (
        replace(each, operator=each.operator + ".", key=Signer.generate().public)
        for each in genesis.registries
    )
    replicas = (replace(each, operator=each.operator + ".") for each in genesis.replicas)
    theirs = replace(
        genesis, groups=tuple(groups), registries=tuple(keepers), replicas=tuple(replicas)
    )
    (path := tmp_path / "bundle").write_bytes(replace(good, genesis=theirs).signed_by(office))
    with pytest.raises(BadInput, match="founded without this group"):
        apart.group("cedar", "accept", path)
    assert not (apart.root / "cedar" / "launcher.html").exists()
