"""Only the group that invited a volunteer can withdraw the invitation."""

import pytest

from blindpair.base.errors import PeerFault
from blindpair.protocol import directory
from blindpair.protocol.notices import revoke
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
