"""A patch gives exactly the next listing, in few bytes, and a false one gives nothing."""

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer
from blindpair.protocol.config import Role
from blindpair.protocol.patches import make_patch, patched
from tests.support.federation import Federation


def test_a_patch_has_little_but_the_newcomers_the_new_keys_and_the_draw() -> None:
    federation = Federation().populate(200)
    old, machines = federation.roster(1), federation.machines
    for at in range(20, 200, 10):
        machines[at] = replace(machines[at], sealing_key=Signer.generate().public)
    machines[55] = replace(machines[55], address="elsewhere:1")
    del machines[101:106]
    for number in range(5):
        federation.add(Role.VOLUNTEER, f"newcomers/v{number}")
    new = federation.roster(2)
    patch = make_patch(old, new)
    assert patched(old.signed, patch, new.signed.certificate) == new.signed
    assert len(patch) < 0.15 * len(new.signed.listing)


@pytest.mark.parametrize(
    "steps", [[], [(b"", 1, 2**31)], [(b"", 0, 2**16)] * 2**18, [(b"", -1, 1)], "no patch"]
)
def test_a_false_patch_neither_passes_nor_fills_the_memory(steps: object) -> None:
    federation = Federation().populate(200)
    old, new = federation.roster(1).signed, federation.roster(2).signed
    with pytest.raises(PeerFault):
        patched(old, encode(steps), new.certificate)
