"""Which epochs a machine keeps."""

import pytest
from msgspec.structs import replace

from blindpair.client.shortlist import MEMORY_S
from blindpair.protocol.directory import Directory
from tests.support.federation import Federation
from tests.support.known_bugs import known_bug


@pytest.mark.parametrize("skew_s", [-3600, 0, 200, 3600])
@pytest.mark.parametrize(("epoch_s", "kept"), [(300, [4, 5]), (180, [4, 5]), (100, [3, 4, 5])])
def test_a_wrong_clock_keeps_the_same_epochs(skew_s: int, epoch_s: int, kept: list[int]) -> None:
    """A volunteer declines the work of an epoch that it has dropped before the gateways."""
    federation = Federation().populate(8)
    directory, first = Directory(federation.config), federation.listing()
    for epoch in range(1, 6):
        starts_at_s = first.starts_at_s + epoch * epoch_s
        directory.add_roster(federation.sign(replace(first, epoch=epoch, starts_at_s=starts_at_s)))
        directory.forget(starts_at_s + 1 + skew_s)
    assert list(directory.rosters) == kept


@known_bug("N-parts-2", r"assert 1 in")
def test_a_committees_epoch_is_kept_for_as_long_as_the_committee_counts() -> None:
    """It was named in the epoch's last second, and until it stops counting no other is drawn."""
    federation = Federation().populate(8)
    directory, first = Directory(federation.config), federation.listing()
    epoch_s = int(federation.config.rules.epoch_s)
    for epoch, after_s in enumerate(range(-epoch_s, MEMORY_S - 1, epoch_s), 1):
        starts_at_s = first.starts_at_s + after_s
        directory.add_roster(federation.sign(replace(first, epoch=epoch, starts_at_s=starts_at_s)))
        directory.forget(starts_at_s + 1)
    assert 1 in directory.rosters
