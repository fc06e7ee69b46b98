"""One group holds both hosts of a pair, and so reads questions alone.

federation.md: the listing never pairs "two of one owner", and owners are groups once the *dealers*
span eight. The draw goes by the groups of the *hosts*. They are fewer whenever one group's
volunteers are all behind routers, "as is usual at home".
"""

from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.config import Role
from tests.support.federation import Federation
from tests.support.known_bugs import known_bug


@known_bug("D10", "")
def test_no_pair_has_two_hosts_of_one_owner() -> None:
    federation = Federation().populate(0)
    for index in range(6, 9):
        federation.add(Role.JUDGE, f"court{index}")
    hosting = ["front", "gate", *(f"court{index}" for index in range(5))]
    for group in (*hosting, "court5"):
        for index in range(20):
            address = "x:1" if group in hosting else ""
            federation.add(Role.VOLUNTEER, f"{group}/v{index}", address=address)
    roster = federation.roster()
    assert roster.has_many_groups

    committees = [draw_committee(roster, number.to_bytes(4)) for number in range(2000)]
    alone = sum(len(set(map(roster.owner, each.hosts))) == 1 for each in committees)
    assert not alone, f"both hosts are of one group in {alone / 20:.0f}% of questions"
