"""Issuers refuse a capped code without asking the ledger, so that proves no draw to be unpaid."""

from http import HTTPStatus
from pathlib import Path
from unittest import mock

import pytest

from blindpair.base.errors import BlindpairError, Refused, Unavailable
from blindpair.client.purse import Contents, Purse
from blindpair.client.wallet import OutOfCredit, Wallet
from blindpair.net.calls import Rejected
from blindpair.protocol.config import Role
from blindpair.protocol.privacy_pass import AT_ITS_CAP
from tests.web.world import World

CAPPED = Rejected(HTTPStatus.PAYMENT_REQUIRED, AT_ITS_CAP)


class Sellers:
    """They charge for each draw once. While there are `troubles`, each call meets the next."""

    def __init__(self, count: int, path: Path) -> None:
        self._world, self.paid = World(), dict[bytes, int]()
        for number in range(count):
            self._world.federation.add(Role.ISSUER, "front", url=f"http://issuer{number}")
        self.roster, self.troubles = self._world.federation.roster(), list[BlindpairError]()
        self.wallet = Wallet("code", mock.Mock(post=self._post), path, batch=4)

    async def _post(self, _: str, __: str, body: bytes, **___: object) -> bytes:
        key, trouble = self._world.issuer_key, self.troubles.pop(0) if self.troubles else None
        messages = key.public.blinded_messages(body)
        if trouble is not CAPPED:
            self.paid[body] = len(messages)
        if trouble:
            raise trouble
        return b"".join(map(key.sign, messages))


async def test_a_draw_whose_reply_was_lost_comes_once_the_cap_is_lifted(tmp_path: Path) -> None:
    sellers = Sellers(2, tmp_path / "wallet")
    sellers.troubles = [Unavailable("the reply is lost")] * 2
    with pytest.raises(Refused):
        await sellers.wallet.take(sellers.roster)
    sellers.troubles = [CAPPED] * 99
    for _ in range(3):
        with pytest.raises(OutOfCredit, match="capped"):
            await sellers.wallet.take(sellers.roster)
    assert len(Purse(tmp_path / "wallet").read().set_aside) == 1
    sellers.troubles = []
    await sellers.wallet.top_up(sellers.roster)
    assert await sellers.wallet.count() == sum(sellers.paid.values()) == 4
    assert Purse(tmp_path / "wallet").read().set_aside == Contents().set_aside


async def test_the_last_issuer_with_some_of_the_cap_left_is_found(tmp_path: Path) -> None:
    sellers = Sellers(7, tmp_path / "wallet")
    sellers.troubles = [CAPPED] * 6
    await sellers.wallet.top_up(sellers.roster)
    assert await sellers.wallet.count() == 4
