"""A grant or a take-back happens whole and once, or not at all. These run on the books' rules."""

from unittest import mock

import pytest

from blindpair.base.errors import BadInput
from blindpair.ledger import grants, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ops.accounts import Treasurer, kept_grants
from tests.support.books import BareLedger

GROUPS = ("alder", "hazel", "olive")


@pytest.fixture
async def treasurer(tmp_path):
    office = mock.MagicMock(path=tmp_path)
    office.config.group.return_value = None
    made = Treasurer(office, BareLedger(tmp_path / "books").office.store)
    for group in GROUPS:
        await Accounts(made.store).open(group)
    return made


async def left(treasurer):
    assert (await take_audit(treasurer.store)).violations() == []
    return [await Accounts(treasurer.store).balance(group) for group in GROUPS]


async def test_a_grant_to_each_that_is_refused_pays_nobody(treasurer):
    await treasurer.grant("hazel", 500, "march")
    with pytest.raises(BadInput, match="500 credits, for hazel"):
        await treasurer.grant_each(1000, "march")
    assert await left(treasurer) == [0, 500, 0]
    await treasurer.grant_each(500, "march")
    assert await left(treasurer) == [500, 500, 500]


async def test_a_take_back_under_a_used_reference_must_be_for_the_same_amount(treasurer):
    await treasurer.grant("hazel", 500, "")
    await treasurer.take_back("hazel", 100, "slip")
    with pytest.raises(BadInput, match="another amount"):
        await treasurer.take_back("hazel", 200, "slip")
    assert await left(treasurer) == [0, 400, 0]


@pytest.mark.parametrize("had", [0, 30])
async def test_a_repeated_take_back_takes_no_later_credit(treasurer, had):
    if had:
        await treasurer.grant("hazel", had, "first")
    said = await treasurer.take_back_each(9000, "slip")
    await treasurer.grant_each(500, "later")
    assert await treasurer.take_back_each(9000, "slip") == said == (had, had > 0)
    assert await left(treasurer) == [500, 500, 500]


async def test_a_removed_group_gets_nothing_but_can_be_taken_from(treasurer):
    await treasurer.grant("hazel", 5, "first")
    treasurer.office.departed.return_value = {"hazel"}
    assert await treasurer.grant_each(500, "later") == 2
    with pytest.raises(BadInput, match="removed"):
        await treasurer.grant("hazel", 1, "by name")
    await treasurer.take_back_each(5, "slip")
    assert await left(treasurer) == [495, 0, 495]


async def test_the_office_keeps_a_command_whole_beside_the_files_of_earlier_releases(treasurer):
    await treasurer.grant_each(500, "march")
    (file,) = (folder := treasurer.office.path / "grants").iterdir()
    (folder / ("a" * 64)).write_bytes(b"of 0.7.0")
    kept = kept_grants(treasurer.office.path)
    assert (len(kept), kept[records.GRANTS + "a" * 64]) == (5, b"of 0.7.0")
    file.write_bytes(b"rot")
    with pytest.raises(BadInput, match="damaged"):
        kept_grants(treasurer.office.path)


async def test_one_write_reaches_a_thousand_groups(treasurer):
    names = [f"group-{at}" for at in range(1023)]
    assert (await grants.grant(treasurer.store, names, 2, b"")).order.moved == 2046
    with pytest.raises(BadInput, match="at most"):
        await grants.grant(treasurer.store, [*names, "alder"], 2, b"more")
