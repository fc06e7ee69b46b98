"""The office is trusted only with the accounts, so it cannot seat its own keys as registries."""

import contextlib
import time
from pathlib import Path

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer
from blindpair.ops import founding, office
from blindpair.ops.rules import make_rules
from blindpair.ops.sign_in import read_card
from blindpair.protocol import roster as rosters
from blindpair.protocol.config import Registry
from tests.support.apart import GROUPS, LENDERS, Apart


def test_a_group_refuses_a_bundle_whose_registries_are_not_those_that_applied(
    tmp_path: Path,
) -> None:
    apart = Apart(tmp_path)
    for group, roles in GROUPS.items():
        apart.apply(group, roles)
    for group in set(LENDERS).difference(GROUPS):
        apart.group(group, "apply", group)
    groups = [founding.read_application(p) for p in sorted(tmp_path.glob("*/*.application"))]
    honest = founding.config_of("test", groups, make_rules("tiny", {"is_pilot": "1"}))
    keys = [Signer.generate() for _ in honest.registries]  # the office's own
    seized = tuple(
        Registry(key.public, f"office.example.org:{7500 + at}", each.operator)
        for at, (key, each) in enumerate(zip(keys, honest.registries, strict=True))
    )
    office.found(tmp_path / "office", replace(honest, registries=seized), groups, [])

    shown = {}
    for group in GROUPS:
        with contextlib.suppress(BadInput):
            shown[group] = apart.accept(group).partition("To run")[0]
    if "alder" not in shown:
        return
    # A member's client, with the card that its own group made, takes a roster of the office alone.
    config, now_s = read_card(tmp_path / "alder" / "federation.card").config, int(time.time())
    listing = encode(
        rosters.Listing(1, now_s, now_s + 900, bytes(32), rosters.Publication(), (), (), ())
    )
    version = rosters.RosterVersion(1, 0, rosters.listing_digest(listing))
    signatures = tuple((at, rosters.sign_version(config, k, version)) for at, k in enumerate(keys))
    forged = rosters.SignedRoster(listing, rosters.Certificate(version, signatures))
    rosters.open_roster(config, encode(forged), now_s)
    raise AssertionError(
        f"{len(shown)} groups accepted, saw {len(set(shown.values()))} text, and their card "
        f"takes a roster that only the office signed. They were shown:\n{shown['alder']}"
    )
