"""Without any fault, no accepted answer may fail. The simulator excuses these as too long.

A gateway that has measured nothing admits any length on the pace that round trips suggest.
"""

import pytest

from blindpair_lab.simulation.runs import simulate
from tests.support.known_bugs import known_bug


@pytest.mark.parametrize("seed", [402209, 80347027])
@known_bug("H7", r"ends: failed \(the answer did not finish")
def test_nothing_fails_without_a_fault(seed: int) -> None:
    [result] = simulate([seed], 1)
    assert not any(name.startswith("fault") for name in result.tally)
    assert not result.tally.get("failed"), [line for line in result.timeline if " ends: " in line]
