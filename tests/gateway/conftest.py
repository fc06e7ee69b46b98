import pytest

from tests.support.rehearsal import Rehearsal


@pytest.fixture(params=[True, False], ids=["adopted", "retried"])
def adopted_or_retried(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> bool:
    """For a test that loses a gateway, where adoption alone would hide a fault of the retry."""
    monkeypatch.setattr(Rehearsal, "hands_over", request.param)
    return Rehearsal.hands_over
