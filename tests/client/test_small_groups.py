"""One wallet does not hold all the credit of a group that has little."""

import pytest

from blindpair.client.wallet import FIRST_BATCH, OutOfCredit, Wallet
from tests.client.test_lost_tokens import issuers
from tests.client.test_wallet import plead_poverty
from tests.support.issuers import GROUP, OPENING_CREDIT

__all__ = ["issuers"]


async def signed_in(issuers):
    await (wallet := Wallet(issuers.code, issuers.caller, None, 32, FIRST_BATCH)).top_up(
        issuers.roster
    )
    return wallet


async def ask(issuers, wallet):
    """As an agent does, which restocks some minutes after each question."""
    await wallet.take(issuers.roster)
    if await issuers.accounts.balance(GROUP):
        await wallet.top_up(issuers.roster)


async def leave(issuers, credit):
    await issuers.accounts.draw(GROUP, await issuers.accounts.balance(GROUP) - credit, b"", 0)


async def test_of_ten_credits_four_questions_leave_the_next_member_four(issuers):
    await leave(issuers, 10)
    first = await signed_in(issuers)
    for _ in range(4):
        await ask(issuers, first)
    second = await signed_in(issuers)
    for _ in range(4):
        await ask(issuers, second)
    with pytest.raises(OutOfCredit):
        await second.take(issuers.roster)
    assert await first.count() == 2


@pytest.mark.parametrize("credit", [1, 2, 3, 4, 10, 25, 70, OPENING_CREDIT - 1])
async def test_a_wallet_that_takes_a_groups_last_credit_holds_no_other(issuers, credit):
    await leave(issuers, credit)
    wallet = await signed_in(issuers)
    for _ in range(credit):
        for _ in range(3):  # Sessions that ask nothing
            await wallet.top_up(issuers.roster)
        assert await issuers.accounts.balance(GROUP) or await wallet.count() == 1
        await ask(issuers, wallet)
    assert (await wallet.count(), await issuers.paid()) == (0, OPENING_CREDIT)


async def test_one_issuer_cannot_make_a_wallet_draw_more_often(issuers):
    """It would then learn more of when that member asks."""
    wallet = await signed_in(issuers)
    await ask(issuers, wallet)
    issuers.tampers.append(plead_poverty)
    await ask(issuers, wallet)
    assert (await wallet.count(), issuers.tampers) == (8, [])
