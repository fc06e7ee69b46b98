"""Which judges may see which view. Both attacks here read questions before they were closed."""

from random import Random

import pytest
from msgspec.structs import replace

from blindpair.base.errors import Unavailable
from blindpair.base.signing import Signer
from blindpair.ops.status import Status, assess_roster
from blindpair.protocol.assignment import Committee, View, draw_committee, judges_needed, panel
from blindpair.protocol.config import Group, Role
from blindpair.protocol.roster import Roster
from tests.support.federation import Federation


def roster_with(courts: int, lending: int = 0, lenders: int = 12) -> Roster:
    """Each court has two judges. The first `lending` of them have volunteers too."""
    federation = Federation()
    names = [f"court{n}" for n in range(courts)], [f"lender{n}" for n in range(lenders - lending)]
    groups = (
        Group(name, Signer.generate().public, (Role.JUDGE,)) for name in [*names[0], *names[1]]
    )
    federation.config = replace(federation.config, groups=tuple(groups))
    for court in names[0] * 2:
        federation.add(Role.JUDGE, court)
    for group in [*names[0][:lending], *names[1]]:
        for alias in range(4):
            federation.add(Role.VOLUNTEER, f"{group}/v{alias}", address="x:1")
    return federation.roster()


def committees(roster: Roster) -> list[Committee]:
    random = Random(0)
    return [draw_committee(roster, random.randbytes(32)) for _ in range(200)]


def test_ten_groups_with_three_judges_have_no_committee_rather_than_a_related_judge() -> None:
    """A group whose host meets its own judge on the other side reads the question alone."""
    with pytest.raises(Unavailable):
        committees(roster_with(courts=3, lending=3, lenders=10))


@pytest.mark.parametrize(("courts", "lending"), [(6, 0), (6, 6), (7, 4), (10, 10), (12, 12)])
def test_no_group_gets_two_views_of_an_attempt_in_any_role(courts: int, lending: int) -> None:
    """A member has a view as well. The dealers' view and either host's give away the question."""
    roster = roster_with(courts, lending)
    for committee in committees(roster):
        panels = [panel(roster, committee, view) for view in View]
        holders = [*committee.members, *(judge for each in panels for judge in each)]
        assert len({roster[key].group for key in holders}) == len(holders)
        assert min(map(len, panels)) >= 2


@pytest.mark.parametrize(("courts", "lending"), [(9, 0), (11, 2), (13, 12)])
def test_two_judges_are_left_for_every_view_whichever_is_lost(courts: int, lending: int) -> None:
    roster = roster_with(courts, lending)
    assert judges_needed(roster) == courts
    for committee in committees(roster):
        assert all(len(panel(roster, committee, view)) >= 3 for view in View)


@pytest.mark.parametrize(
    ("courts", "lending", "warns"), [(8, 0, True), (9, 0, False), (10, 2, True)]
)
def test_a_federation_with_too_few_judges_says_so(courts: int, lending: int, warns: bool) -> None:
    assess_roster(status := Status("test"), roster_with(courts, lending))
    assert any("Too few groups run a judge" in note for note in status.notes) == warns
