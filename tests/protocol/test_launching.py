"""Saved launchers are never updated, so what they read may gain fields but must not change."""

import hashlib

import msgspec

from blindpair.base.signing import Signer
from blindpair.protocol import launching
from blindpair.protocol.amendments import Quorum, Root, SignedRoot, root_hash


def test_a_proof_is_written_as_the_first_launchers_read_it() -> None:
    signer = Signer(bytes(32))
    quorum = Quorum((signer.public.hex(),), 1)
    first = {"previous": None, "charter": "", "groups": quorum, "registries": quorum}
    root = msgspec.json.encode(first | {"expires_at_s": None}).decode()
    assert {"previous", "groups", "registries", "expires_at_s"} <= set(Root.__struct_fields__)
    endorsement = launching.endorse(signer, root_hash(root), bytes(32), 1_800_000_000)
    proof = launching.Proof((SignedRoot(root, {}),), (endorsement,))
    assert launching.PROOF_PATH == "/proof.json"
    assert (
        hashlib.sha256(msgspec.json.encode(proof)).hexdigest()[:32]
        == "9c59d9174d43308ca99d3839e343de28"
    )
