"""One party must not become two groups, even if nobody makes the calls that the guide asks for.

A signer has nothing to compare another group's keys with, so a fix must give it something.
"""

from pathlib import Path

import pytest
from msgspec.structs import replace

from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer
from blindpair.ledger.books import Terms
from blindpair.ledger.credentials import Authority
from blindpair.ledger.founding import empty_ledger
from blindpair.ledger.seat.founding import succession_from
from blindpair.ledger.succession import SEATS_FILE
from blindpair.net.folder import Folder
from blindpair.ops import amendments
from blindpair.ops.group import GroupFolder
from blindpair.ops.office import Office
from blindpair.protocol.amendments import extend
from blindpair.protocol.config import Config
from tests.support.apart import GROUPS, Apart, command
from tests.support.known_bugs import known_bug

THIEF, THIEFS_REGISTRY = Signer(b"1" * 32), Signer(b"2" * 32)


@pytest.fixture
def apart(tmp_path: Path) -> Apart:
    apart = Apart(tmp_path)
    for group, roles in GROUPS.items():
        apart.apply(group, roles)
    apart.found()
    return apart


def seized(config: Config, name: str) -> Config:
    groups = (replace(g, key=THIEF.public) if g.name == name else g for g in config.groups)
    registries = (
        replace(each, key=THIEFS_REGISTRY.public) if each.operator == name else each
        for each in config.registries
    )
    return replace(config, groups=tuple(groups), registries=tuple(registries))


@known_bug("F2", "DID NOT RAISE")
def test_no_founder_accepts_the_offices_keys_under_another_founders_name(apart: Apart) -> None:
    good, office = Office(apart.root / "office").bundle(), Folder(apart.root / "office").signer()
    forged = replace(good, genesis=seized(good.genesis, "gorse"))
    terms = Terms(Authority(apart.root / "office").pem)
    with empty_ledger(apart.root, forged.genesis, terms) as first:
        succession_from(first).save(apart.root)
    forged = replace(forged, ledger_seats=(apart.root / SEATS_FILE).read_bytes())
    (file := apart.root / "forged").write_bytes(forged.signed_by(office))
    with pytest.raises(BadInput):
        apart.group("alder", "accept", file)


@known_bug("N-trust-1", "DID NOT RAISE")
def test_no_member_signs_for_the_proposers_keys_under_a_newcomers_name(apart: Apart) -> None:
    apart.accept("birch")
    apart.apply("maple", GROUPS["gorse"])
    present, application = GroupFolder(apart.root / "birch").config, "maple/maple.application"
    changes = (f"join={apart.root / application}", "leave=gorse")
    honest = amendments.propose(present, extend(None, present, {}), changes)
    forged = replace(honest, config=seized(honest.config, "maple"))
    amendments.write(file := apart.root / "amendment", forged)
    with pytest.raises(BadInput):
        command("amendment", "sign", file, "--dir", apart.root / "birch", "--yes")
