"""A patch gives exactly the next listing, in few bytes, and a false one gives nothing."""

import msgspec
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


def test_a_patch_of_very_many_steps_is_refused_unread_though_it_is_true() -> None:
    """A relay's 6 kB could otherwise hold a client's polls up, at a time of its choosing."""
    signed = Federation().populate(200).roster(1).signed
    steps = [(signed.listing, 0, 0), *[(b"", 0, 0)] * 2**15]
    assert patched(signed, encode(steps[:-1]), signed.certificate) == signed
    with pytest.raises(PeerFault):
        patched(signed, encode(steps), signed.certificate)


def test_an_honest_patch_never_has_too_many_steps(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("blindpair.protocol.patches.MAX_STEPS", 5)
    federation = Federation().populate(200)
    old, machines = federation.roster(1), federation.machines
    machines[20:] = [replace(it, sealing_key=Signer.generate().public) for it in machines[20:]]
    patch = make_patch(old, new := federation.roster(2))
    assert len(msgspec.msgpack.decode(patch)) <= 5
    assert patched(old.signed, patch, new.signed.certificate) == new.signed
