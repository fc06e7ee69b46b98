"""Which epochs and verdicts a machine keeps."""

import time

import pytest
from msgspec.structs import replace

from blindpair.base.signing import Signer
from blindpair.client.shortlist import MEMORY_S
from blindpair.protocol.directory import Directory
from blindpair.protocol.notices import Verdict, attest, convict
from tests.support.amending import amended, roster_under
from tests.support.federation import Federation
from tests.support.quarrels import Town


@pytest.mark.parametrize("skew_s", [-3600, 0, 200, 3600])
@pytest.mark.parametrize(("epoch_s", "kept"), [(1000, 3), (300, 4), (180, 6), (100, 9)])
def test_a_wrong_clock_keeps_the_same_epochs(skew_s: int, epoch_s: int, kept: int) -> None:
    """A volunteer declines the work of an epoch that it has dropped before the gateways."""
    town = Town(8, Federation(epoch_s=float(epoch_s)))
    for epoch in range(1, 12):
        town.turn(epoch * epoch_s)
        town.directory.forget(town.directory.newest.listing.starts_at_s + 1 + skew_s)
    assert list(town.directory.rosters) == list(range(1, 13))[-kept:]


def test_a_committees_epoch_is_kept_for_as_long_as_the_committee_counts() -> None:
    """It was named in the epoch's last second, and until it stops counting no other is drawn."""
    town = Town(8)
    for after_s in (300, 600, 300 + MEMORY_S - 1):
        assert town.turn(after_s).directory.is_honoured(1)
    assert not town.turn(300 + MEMORY_S).directory.is_honoured(1)


@pytest.mark.parametrize("suspension_s", [1, 3600])
@pytest.mark.parametrize("epoch_s", [60, 300, 1000])
def test_a_lie_in_the_last_attempt_of_an_epoch_can_lead_to_a_rest(
    epoch_s: int, suspension_s: int
) -> None:
    town, after_s = Town(8, Federation(epoch_s=float(epoch_s), suspension_s=float(suspension_s))), 0
    while town.directory.is_honoured(1):
        town.turn(after_s := after_s + epoch_s)
    town.turn(after_s + 2 * int(town.federation.config.rules.deadline_s) - 1)
    assert town.hear(town.complaint(0, 1, epoch=1))
    assert town.out() == {0, 1}


def test_however_short_the_epochs_one_takes_no_work_well_before_it_is_dropped() -> None:
    town, after_s = Town(8), 0
    while town.directory.is_honoured(1):
        town.turn(after_s := after_s + 1)
    for _ in range(6):  # as the registries then space them
        town.turn(after_s := after_s + 29)
    assert town.hear(town.complaint(0, 1, epoch=1))


def test_an_old_roster_that_is_replayed_is_not_honoured_again() -> None:
    town = Town(8)
    old = town.directory.newest.signed
    town.turn(2000).directory.add_roster(old)
    assert not town.directory.is_honoured(1)
    town.directory.forget(0)
    assert list(town.directory.rosters) == [2]


@pytest.mark.parametrize("change", ["gives up its judge", "changes its key", "leaves"])
def test_an_eviction_outlasts_a_change_in_a_judges_group(change: str) -> None:
    """Only the last is documented. Nobody is pardoned, and `amendment sign` shows no such
    effect.
    """
    federation = Federation().populate(8)
    config, cheater = federation.config, federation.machines[-1]
    directory = Directory(config)
    directory.add_roster((roster := federation.roster()).signed)
    conviction = convict(roster, cheater.key, bytes(32))
    first, second = (
        attest(federation.signers[judge.key], federation.enrolment(judge), conviction)
        for judge in federation.machines[:2]
    )
    assert directory.add_notice(Verdict(conviction, (first, second)), time.time())

    court = config.group("court0")
    after = {
        "gives up its judge": [replace(court, roles=())],  # type: ignore[type-var]
        "changes its key": [replace(court, key=Signer.generate().public)],  # type: ignore[type-var]
        "leaves": [],
    }[change]
    groups = (*(each for each in config.groups if each != court), *after)
    later, chain = amended(config, federation.groups.values(), groups=groups)
    directory.add_roster(roster_under(later, chain, federation.listing(), federation.registries))
    assert directory.is_serving(cheater.key) is False
