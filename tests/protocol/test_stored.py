"""What release 0.4.0 signed keeps its bytes and its name, and so will what this one signs.

That release wrote the vectors. Their groups' secret keys are 32 bytes of 0, 1 and 2.
"""

import hashlib
import json
from pathlib import Path
from typing import Any

import msgspec
import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, NotUpgraded, Outdated, PeerFault
from blindpair.base.signing import Signer
from blindpair.model import catalogue, model
from blindpair.ops.founding import read_bundle
from blindpair.protocol.amendments import extend, lineage, open_chain, open_to_amend, sign
from blindpair.protocol.config import Config, Rules, decode_config
from blindpair.protocol.roster import Publication, Roster, decode_signed_roster
from blindpair.protocol5.rosters import token_keys_in
from tests.support.amending import amended

VECTORS = json.loads(Path(__file__).with_name("protocol5_vectors.json").read_text())
STORED, ROSTER = (bytes.fromhex(VECTORS[name]) for name in ("genesis", "roster"))
GROUPS = [Signer(bytes([number]) * 32) for number in range(3)]
GENESIS, SIGNED = decode_config(STORED), decode_signed_roster(ROSTER)
assert SIGNED.chain
SECOND = open_to_amend(GENESIS, SIGNED.chain)
UPGRADED, CHAIN = amended(
    SECOND, GROUPS, SIGNED.chain, rules=replace(SECOND.rules, protocol_version=9, reach_tokens=70)
)


def test_a_configuration_keeps_its_bytes_however_it_was_carried() -> None:
    for config in (GENESIS, decode_config(encode(GENESIS)), replace(GENESIS)):
        assert config.stored == STORED
        assert config.digest().hex() == VECTORS["digest"]
        assert lineage(config)[0].hex() == VECTORS["root"]


def test_a_bundle_keeps_its_signature_and_its_fingerprint(tmp_path: Path) -> None:
    (file := tmp_path / "bundle").write_bytes(bytes.fromhex(VECTORS["bundle"]))
    assert read_bundle(file).fingerprint() == VECTORS["fingerprint"]


def test_the_defaults_of_added_rules_never_change() -> None:
    """A stored configuration leaves them out. Append to this list when a release adds a rule."""
    added = [(each.name, each.default) for each in msgspec.structs.fields(Rules)[30:]]
    assert added == [
        ("is_replayed", True),
        ("is_pilot", False),
        ("reach_tokens", 1024),
        ("longest_prompt", None),
        ("imported", None),
        ("slow_share", 0.02),
    ]


def test_an_added_rule_is_stored_once_it_is_used() -> None:
    pilot = replace(GENESIS, rules=replace(GENESIS.rules, is_pilot=True))
    assert msgspec.msgpack.decode(pilot.stored)[3][30:] == [True, True]
    assert decode_config(pilot.stored) == pilot


def test_a_rule_of_a_later_release_is_never_ignored() -> None:
    later = replace(UPGRADED, previous=lineage(UPGRADED), release="0.6.0")
    fields = msgspec.msgpack.decode(later.stored)
    fields[3] += [None, "a rule to come"]
    vars(later)["stored"] = encode(fields)
    signatures = {key: each for group in GROUPS for key, each in sign(group, later).items()}
    with pytest.raises(Outdated, match=r"install blindpair 0\.6\.0"):
        open_chain(UPGRADED, extend(CHAIN, later, signatures))


def test_a_model_is_named_by_its_file_however_it_would_be_saved_now(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    file = catalogue.load("tiny").file
    monkeypatch.setattr(model, "save", lambda _: b"a later release's encoding")
    assert model.parse(file).digest == hashlib.sha256(file).digest()


def test_the_upgrade_follows_from_any_configuration_of_protocol_5() -> None:
    assert [open_chain(known, CHAIN) for known in (GENESIS, SECOND)] == [UPGRADED, UPGRADED]


def test_no_roster_of_protocol_5_is_used() -> None:
    for known, signed in ((GENESIS, SIGNED), (SECOND, replace(SIGNED, chain=None))):
        with pytest.raises(NotUpgraded, match="protocol_version=9"):
            Roster(known, signed)
    with pytest.raises(PeerFault, match="earlier"):  # A replay must not stop an upgraded machine.
        Roster(UPGRADED, SIGNED)


@pytest.mark.parametrize(
    "stored",
    [
        replace(GENESIS, rules=replace(GENESIS.rules, protocol_version=4)).stored,
        encode(["a configuration", "of another shape"]),
    ],
)
def test_a_federation_before_protocol_5_is_refused(stored: bytes) -> None:
    with pytest.raises(BlindpairError, match="must be founded again"):
        decode_config(stored)


def test_the_token_keys_of_an_old_roster_are_read() -> None:
    keys = Publication((b"first key", b"second key"), b"", 7, 1_690_000_000)
    assert token_keys_in(UPGRADED, ROSTER) == (SECOND.epochs.start, keys)


def forgeries() -> dict[str, tuple[Config, bytes]]:
    certificate, (first, _) = SIGNED.certificate, SIGNED.certificate.signatures
    changes: dict[str, dict[str, Any]] = {
        "another key": {"listing": SIGNED.listing.replace(b"second key", b"forged key")},
        "one signature": {"certificate": replace(certificate, signatures=(first,))},
        "one signature twice": {"certificate": replace(certificate, signatures=(first, first))},
        "a later epoch": {
            "certificate": replace(certificate, version=replace(certificate.version, epoch=2**21))
        },
        "no chain": {"chain": None},
        "the chain of the upgrade": {"chain": CHAIN},
    }
    forged = {name: (UPGRADED, encode(replace(SIGNED, **each))) for name, each in changes.items()}
    return forged | {"another federation": (replace(GENESIS, name="other"), ROSTER)}


@pytest.mark.parametrize("name", forgeries())
def test_a_forged_old_roster_gives_no_keys(name: str) -> None:
    with pytest.raises(PeerFault):
        token_keys_in(*forgeries()[name])
