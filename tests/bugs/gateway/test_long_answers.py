"""Without any fault, no accepted answer may fail. These did, after admission on a guessed pace."""

import pytest

from blindpair_lab.simulation.runs import simulate


@pytest.mark.parametrize("seed", [402209, 80347027])
def test_nothing_fails_without_a_fault(seed: int) -> None:
    [result] = simulate([seed], 1)
    assert not any(name.startswith("fault") for name in result.tally)
    assert not result.tally.get("failed"), [line for line in result.timeline if " ends: " in line]
