"""Cover keeps within what is lent, and no default thins it."""

from random import Random

import pytest

from blindpair.cover.costs import MONTH_S, Costs
from blindpair.cover.pacing import Pacer, Quota, share_with_cover
from blindpair.ops import forecasts, quota
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.polls import GatewayStatus
from blindpair.protocol.roster import UNLIMITED
from blindpair.registry.attendance import Attendance
from blindpair.registry.outlook import Outlook
from tests.support.federation import Federation, operator_of

RULES = Federation().config.rules
BATCHES = 100_000


def counts(floor: float, allowed: float) -> list[int]:
    pacer = Pacer(1, Random(1))
    return [pacer.count(GatewayStatus(), Quota(floor, allowed)) for _ in range(BATCHES)]


def test_a_small_federation_is_told_that_cover_is_dear() -> None:
    few, many = (Costs.of(Federation().populate(count).roster(), 1) for count in (4, 400))
    assert [forecasts.monthly_gb(each) for each in (few, many)] == [4353, 72]


def test_a_groups_only_volunteer_is_told_that_it_sits_on_every_committee() -> None:
    federation = Federation().populate(4)
    alone = Costs.of(federation.roster(), 1)
    for _ in range(3):
        federation.add(Role.VOLUNTEER, operator_of(0), address="x:1")
    assert len(federation.roster().seated) > 4
    assert Costs.of(federation.roster(), 1).question_gb == alone.question_gb


def test_a_listing_has_what_the_median_seated_volunteer_lends() -> None:
    federation = Federation().populate(8)
    directory = Directory(federation.config)
    directory.add_roster(federation.sign(federation.listing()))
    made_up = [federation.add(Role.VOLUNTEER, f"gate/x{n}", address=f"x:{n}") for n in range(1, 20)]
    outlook, caps = Outlook(Attendance(directory, 0)), iter([1, 1, 1, 50, 60, 70, 80, UNLIMITED])
    for machine in (each for each in federation.machines if each.role is Role.VOLUNTEER):
        presence = outlook.attendance.join(machine.key, federation.enrolment(machine))
        presence.reachable, presence.lent_gb = True, 1 if machine in made_up else next(caps)
    assert outlook.vote(0).lent_gb == (60,)


@pytest.mark.parametrize("dearer", [1, 7.5])
def test_cover_takes_half_of_a_small_cap(dearer: float) -> None:
    costs = Costs(RULES, dearer, 30, lent_gb=200)
    a_month = sum(counts(RULES.cover_floor, costs.affordable)) / BATCHES * MONTH_S / RULES.batch_s
    assert a_month * costs.question_gb == pytest.approx(100, rel=0.1)
    assert "thinned to fit 200 GB" in forecasts.for_status(costs)


@pytest.mark.parametrize("volunteers", [4, 5, 12, 100, 2500])
@pytest.mark.parametrize("dearer", [1, 119])
def test_the_default_cap_thins_no_cover_and_is_not_reached(volunteers: int, dearer: float) -> None:
    costs = Costs(RULES, dearer, volunteers, standby_gateways=1)
    cap = quota.Quota().fitted_to(costs)
    assert costs._replace(lent_gb=cap.told_gb).sent == costs.wanted
    assert forecasts.monthly_gb(costs) < cap.monthly_gb


@pytest.mark.parametrize("gb", [0.0, 100.0])
def test_an_upgraded_volunteer_keeps_its_cap_and_thins_no_cover(gb: float) -> None:
    old = quota.Quota(gb).fitted_to(Costs(RULES, 1, 4))
    assert (old.monthly_gb, old.told_gb) == (gb, UNLIMITED)


@pytest.mark.parametrize("floor", [0.02, 0.25, 1, 3])
def test_founders_are_told_the_true_share_of_batches_with_cover(floor: float) -> None:
    share = sum(map(bool, counts(floor, floor))) / BATCHES
    assert share_with_cover(floor) == pytest.approx(share, abs=0.005)


@pytest.mark.parametrize("volunteers", [8, 30, 100])
def test_nor_does_the_default_cap_thin_it_once_some_have_left_or_a_gateway_has_come(volunteers):
    cap = quota.Quota().fitted_to(joined := Costs(RULES, 1, volunteers))
    for later in (joined._replace(volunteers=volunteers // 2), joined._replace(open_gateways=2)):
        assert later._replace(lent_gb=cap.told_gb).sent == later.wanted
    few = joined._replace(dearer=10, lent_gb=cap.told_gb)
    assert few.cover_gb == pytest.approx(cap.monthly_gb)
