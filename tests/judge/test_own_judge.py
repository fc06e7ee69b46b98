"""S5. The judge "larch" never sees the view of the partner of the host "larch/ana"."""

import os

import pytest

from blindpair.mpc.job import Side
from blindpair.protocol.assignment import HEARERS, View, draw_committee, has_committee, panel
from blindpair.protocol.config import Role
from tests.support.federation import LENDERS, Federation


@pytest.mark.parametrize(("judges", "other_lenders"), [(6, 4), (9, 4), (10, 0)])
def test_no_host_has_its_own_group_judge_its_partners_view(judges: int, other_lenders: int) -> None:
    federation = _all_judges_lend(judges)
    for at in range(30 * other_lenders):
        federation.add(Role.VOLUNTEER, f"{LENDERS[at % other_lenders]}/v{at}", address="x:1")
    roster, count = federation.roster(), 0
    for committee in (draw_committee(roster, os.urandom(32)) for _ in range(1000)):
        hearers = (panel(roster, committee, View(side.other))[:HEARERS] for side in Side)
        groups = ({roster[key].group for key in each} for each in hearers)
        count += any(
            roster[host].group in each for host, each in zip(committee.hosts, groups, strict=False)
        )
    assert not count, f"in {count} of 1000 committees one group has a host and its partner's judge"


@pytest.mark.parametrize("judges", [6, 9])
def test_too_few_judges_who_alone_lend_get_no_committee(judges: int) -> None:
    assert not has_committee(_all_judges_lend(judges).roster())


def _all_judges_lend(judges: int) -> Federation:
    federation = Federation(min_operators=100)
    for at in range(judges):
        federation.add(Role.JUDGE, f"court{at}")
    for at in range(120):
        federation.add(Role.VOLUNTEER, f"court{at % judges}/v{at}", address="x:1")
    return federation
