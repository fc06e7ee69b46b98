"""Credit returns by average. So a lost token is free only if all groups lose alike."""

import os

import pytest

from blindpair.ledger.accounts import Accounts
from tests.support.paper_store import PaperStore
from tests.support.returns import charge, retire

GRANT = 100


@pytest.mark.parametrize(
    ("drawn", "spent", "costs"),
    [
        pytest.param((10, 10), (5, 5), (5, 5), id="both lose half"),
        pytest.param((10, 10), (0, 10), (5, 5), id="one loses all"),
        pytest.param((10, 90), (0, 90), (9, 81), id="the smaller loses all"),
        pytest.param((10, 90), (10, 0), (1, 9), id="the larger loses all"),
    ],
)
async def test_each_of_two_groups_pays_for_its_part_of_all_that_was_spent(
    drawn: tuple[int, int], spent: tuple[int, int], costs: tuple[int, int]
) -> None:
    store, groups = PaperStore(), ("alder", "birch")
    for group, count, used in zip(groups, drawn, spent, strict=True):
        await Accounts(store).grant(group, GRANT, b"")
        await Accounts(store).draw(group, count, b"draw", 0)
        await charge(store, 0, *(os.urandom(32) for _ in range(used)))
    audit = await retire(store, 1)
    assert tuple(GRANT - audit.groups[group].balance for group in groups) == costs
    assert sum(costs) == sum(spent)
