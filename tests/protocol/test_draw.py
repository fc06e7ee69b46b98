"""D10. No group holds both hosts of a pair, however few groups can be reached."""

from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.config import Role
from tests.support.federation import LENDERS, Federation


def test_no_pair_has_two_hosts_of_one_owner() -> None:
    federation = Federation().populate(0)
    hosting = LENDERS[:7]
    for group in LENDERS[:8]:
        for index in range(20):
            address = "x:1" if group in hosting else ""
            federation.add(Role.VOLUNTEER, f"{group}/v{index}", address=address)
    roster = federation.roster()

    committees = [draw_committee(roster, number.to_bytes(4)) for number in range(2000)]
    alone = sum(len({roster[key].group for key in each.hosts}) == 1 for each in committees)
    assert not alone, f"both hosts are of one group in {alone / 20:.0f}% of questions"
