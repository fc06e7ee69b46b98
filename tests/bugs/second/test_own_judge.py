"""With under eight dealing groups, the judge "larch" counts as unrelated to the host "larch/ana".
In the founding guide every group that invites also judges. So a group needs no made-up name, and
only one host: when that signs a lie, its own group may be shown the partner's view."""

import os

from blindpair.mpc.job import Side
from blindpair.protocol.assignment import HEARERS, View, draw_committee, panel
from blindpair.protocol.config import Role
from tests.support.federation import Federation
from tests.support.known_bugs import known_bug


@known_bug("S5", "")
def test_no_host_has_its_own_group_judge_its_partners_view() -> None:
    federation = Federation(min_operators=100).populate(0)  # with six judges, as in the guide
    for at in range(120):
        federation.add(Role.VOLUNTEER, f"court{at % 6}/v{at}", address="x:1")
    roster, count = federation.roster(), 0
    for committee in (draw_committee(roster, os.urandom(32)) for _ in range(1000)):
        hearers = (panel(roster, committee, View(side.other))[:HEARERS] for side in Side)
        groups = ({roster[key].group for key in each} for each in hearers)
        count += any(
            roster[host].group in each for host, each in zip(committee.hosts, groups, strict=False)
        )
    assert not count, f"in {count} of 1000 committees one group has a host and its partner's judge"
