"""Two fixes for N-wallet-3, beside today's wallet. Run it from the repository's root.

A backup of 16 tokens is put back twice, or once. Each history is how many tokens were spent before
each time. Afterwards the wallet is used up. A set of spent tokens stands for the ledger.
"""

import asyncio
from itertools import product
from unittest import mock

from msgspec.structs import replace

from blindpair.client.purse import Contents
from blindpair.client.wallet import Wallet
from tests.support.rehearsal import Rehearsal, issuer_key
from tests.support.tokens import mint

COUNT = 16


class TriesEach(Wallet):
    async def note_spent(self, credit):
        """It drops no token that it has not offered."""


class TriesTheMiddle(Wallet):
    """Once both ends are spent it offers the middle one. Only if that is spent too do all go."""

    middle, is_sparing = None, False

    async def note_spent(self, credit):
        held = await self._purse.look()
        if self.is_sparing and credit != self.middle:
            return
        if credit == self.middle:
            await self._purse.edit(lambda it: it.without(it.credits))
        elif held.copied and held.credits:
            self.middle, self.is_sparing = held.credits[len(held.credits) // 2], True
            await self._purse.edit(lambda it: replace(it, copied=frozenset()))
            await self.give_back(self.middle)
        else:
            await super().note_spent(credit)


async def play(kind, roster, backup, history):
    """How many unspent tokens were dropped, and how many spent ones the last copy showed."""
    spent = set()
    for questions in (*history, COUNT):
        wallet, shown = kind("code", mock.Mock()), 0
        await wallet._purse.edit(lambda _: backup)
        until = len(spent) + questions
        while len(spent) < until and await wallet.count():
            if (credit := await wallet.take(roster)) in spent:
                shown += 1
                await wallet.note_spent(credit)
            spent.add(credit)
    return COUNT - len(spent), shown


async def main():
    roster = Rehearsal().roster
    backup = Contents(tuple(mint(issuer_key()) for _ in range(COUNT)))
    some = range(1, COUNT + 1)
    cases = {
        "once": [(each,) for each in some],
        "twice": [each for each in product(some, some) if sum(each) <= COUNT],
    }
    for kind, (name, histories) in product((Wallet, TriesEach, TriesTheMiddle), cases.items()):
        lost, shown = zip(*[await play(kind, roster, backup, it) for it in histories], strict=True)
        print(
            f"{kind.__name__}, {name}: {sum(map(bool, lost))} of {len(lost)} histories lose up to "
            f"{max(lost)}; {sum(shown) / len(shown):.1f} spent are shown, at most {max(shown)}"
        )


asyncio.run(main())
