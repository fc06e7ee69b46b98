"""No group holds both hosts of a pair (D10), nor gains the seats that others lose."""

import pytest

from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.config import Role
from blindpair.protocol.draw import Past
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


def resting(groups: tuple[str, ...], each: int) -> Past:
    operators = [f"{group}/out{number}" for group in groups for number in range(each)]
    return Past(dict.fromkeys(groups, each), operators)


def test_the_groups_that_are_left_keep_their_machines_though_most_have_fallen() -> None:
    federation = Federation().populate(0)
    for number in range(40):
        federation.add(Role.VOLUNTEER, f"{LENDERS[number % 4]}/m{number}", address="x:1")
    listing = federation.listing(past=resting(LENDERS[4:12], 10))
    assert (len(listing.pairs), len(listing.dealers)) == (20, 40)


@pytest.mark.parametrize("complaints", [1, 2, 3])
def test_a_coalition_gains_none_of_the_seats_that_its_victims_groups_lose(complaints: int) -> None:
    """Most groups are small. It makes so many false complaints against each of seven large ones."""
    federation, large, theirs = Federation().populate(0), LENDERS[11:18], LENDERS[18:20]
    victims, accusers = resting(large, complaints), resting(theirs, 7 * complaints // 2)
    past = Past({**victims.spent, **accusers.spent}, [*victims.resting, *accusers.resting])
    for at, name in enumerate(LENDERS[:20]):
        for number in range(4 if at < 11 else 60 - past.spent[name]):
            federation.add(Role.VOLUNTEER, f"{name}/m{number}", address="x:1")
    listing = federation.listing(past=past)
    for seated in (listing.dealers, [host for pair in listing.pairs for host in pair]):
        groups = [listing.machines[at].group for at in seated]
        assert sum(group in theirs for group in groups) <= 0.2 * (len(groups) + 1)
