"""Only the group that invited a volunteer can withdraw the invitation."""

import pytest
from msgspec.structs import replace

from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer
from blindpair.protocol import directory
from blindpair.protocol.notices import revoke
from tests.support.amending import amended, roster_under
from tests.support.federation import Federation


@pytest.mark.parametrize(
    ("signer", "operator"), [("court0", "gate/ana"), ("gate", "gate"), ("gate", "nobody/ana")]
)
def test_a_group_can_withdraw_nobody_but_its_own_volunteers(signer: str, operator: str) -> None:
    federation = Federation()
    with pytest.raises(PeerFault, match="only the group"):
        directory.Directory(federation.config).add_notice(
            revoke(federation.groups[signer], operator), 0
        )


def test_one_group_cannot_fill_a_registry(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(directory, "MAX_REVOCATIONS_PER_GROUP", 1)
    federation = Federation()
    known = directory.Directory(federation.config)
    assert known.add_notice(revoke(federation.groups["gate"], "gate/ana"), 0)
    with pytest.raises(PeerFault, match="too many"):
        known.add_notice(revoke(federation.groups["gate"], "gate/ben"), 0)
    assert known.add_notice(revoke(federation.groups["court0"], "court0/ben"), 0)


def test_a_withdrawal_counts_under_the_key_that_signed_it() -> None:
    """The group has lost its folder, and uses a name that the old one had withdrawn."""
    federation, new = Federation().populate(4), Signer.generate()
    config, old = federation.config, federation.groups["gate"]
    groups = tuple(replace(it, key=new.public) if it.name == "gate" else it for it in config.groups)
    later, chain = amended(config, [*federation.groups.values(), new], groups=groups)
    known, listing = directory.Directory(config), federation.roster().listing
    for name in ("gate/eve", "gate/ana"):
        assert known.add_notice(revoke(old, name), 0)
    known.add_chain(chain)
    assert known.add_notice(again := revoke(new, "gate/eve"), 0)
    assert again in known.lasting
    with pytest.raises(PeerFault, match="only the group"):
        known.add_notice(revoke(Signer.generate(), "gate/eve"), 0)
    known.add_roster(roster_under(later, chain, listing, federation.registries))
    assert known.lasting == [again]


def test_a_withdrawal_stands_while_its_group_is_out_of_the_federation() -> None:
    federation = Federation().populate(4)
    config, signers = federation.config, [*federation.groups.values(), new := Signer.generate()]
    maple = replace(config.groups[0], name="maple", key=new.public, roles=(), relay_url="")
    joined, chain = amended(config, signers, groups=(*config.groups, maple))
    left, later_chain = amended(joined, signers, chain, groups=config.groups)
    known, listing = directory.Directory(config), federation.roster().listing
    known.add_roster(roster_under(joined, chain, listing, federation.registries))
    assert known.add_notice(notice := revoke(new, "maple/eve"), 0)
    known.add_roster(roster_under(left, later_chain, listing, federation.registries))
    assert known.lasting == [notice]
