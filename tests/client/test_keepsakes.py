"""What an agent leaves to the next, through long waits and failed writes. On a made-up clock."""

import asyncio
import errno
from unittest import mock

import pytest

from blindpair.base.codec import encode
from blindpair.client.agent import Agent
from blindpair.client.events import Paused
from blindpair.client.keepsakes import Keepsakes, _brief
from blindpair.client.pocket import Pocket
from blindpair.client.purse import Contents
from blindpair.client.unanswered import PAID_KEPT_S, Unanswered
from blindpair.client.wallet import Wallet
from blindpair.net import clock
from blindpair.net.member import background
from tests.client.test_leaving import Line, ask_at
from tests.support.rehearsal import Rehearsal, issuer_key
from tests.support.tokens import mint

OUTAGE_S = (100, 300)
FULL = OSError(errno.ENOSPC, "full")


class Keyring:
    """In place of a `Vault`."""

    def __init__(self):
        self.entries, self.is_full = {}, False

    def put(self, name, data, for_s):
        if self.is_full:
            raise FULL
        self.entries[name] = data, clock.now_s() + for_s

    def read(self):
        return {
            name: data for name, (data, until_s) in self.entries.items() if until_s > clock.now_s()
        }

    def erase(self, name):
        self.entries.pop(name, None)


def start_anew(client, keyring):
    client.unanswered, client.keepsakes = Unanswered(), Keepsakes(keyring)


async def cut_short(client, keyring):
    start_anew(client, keyring)
    with pytest.raises(Paused):
        await ask_at(client, OUTAGE_S[0] - 10)


def test_an_inherited_question_keeps_its_credit_through_a_wait_of_over_an_hour():
    async def scene(client):
        await cut_short(client, keyring := Keyring())
        start_anew(client, keyring)
        client.wallet.held_back_until_s = 600 + PAID_KEPT_S  # as long as behind fifty others
        await ask_at(client, 400)

    assert Line(OUTAGE_S).play(scene).gateway.charges == 1


@pytest.mark.parametrize("is_inherited", [False, True])
def test_so_does_one_whose_agent_is_killed_after_such_a_wait_but_not_for_ever(is_inherited):
    async def scene(client):
        await cut_short(client, keyring := Keyring())
        if is_inherited:
            start_anew(client, keyring)
        client.wallet.held_back_until_s = 3 * PAID_KEPT_S
        async with background(Agent(client).stay()):
            async with background(ask_at(client, 400)):
                await asyncio.sleep(500 + PAID_KEPT_S)
                assert Keepsakes(keyring).paid(("why", 300, 1), 1)
            await asyncio.sleep(70 + PAID_KEPT_S)
            assert not keyring.read()

    Line(OUTAGE_S).play(scene)


@pytest.mark.parametrize("full_from_s", [0, OUTAGE_S[0] - 3])
def test_a_write_that_the_keyring_refused_is_made_once_it_has_room(full_from_s):
    async def scene(client):
        asyncio.get_running_loop().call_at(full_from_s, setattr, keyring, "is_full", True)
        await cut_short(client, keyring)
        keyring.is_full = False
        async with background(Agent(client).stay()):
            await asyncio.sleep(2)
        request = client.unanswered.paid(("why", 300, 1), 1).request
        left = Keepsakes(keyring).paid(("why", 300, 1), 1)
        assert left
        assert left.book == _brief(request.book)

    keyring = Keyring()
    Line(OUTAGE_S).play(scene)


async def test_a_token_outlives_its_agent_though_the_disk_takes_no_write_at_all(tmp_path):
    """As a full disk does if it copies on every write."""
    path, keyring = tmp_path / "wallet", Keyring()
    path.write_bytes(encode(Contents((mint(issuer_key()),))))
    credit = await (wallet := Wallet("code", mock.Mock(), path)).take(Rehearsal().roster)
    with (
        mock.patch("tempfile.mkstemp", side_effect=FULL),
        mock.patch.object(Pocket, "add", side_effect=FULL),
    ):
        await Keepsakes(keyring).give_back(wallet, credit)
        await Keepsakes(keyring).refill(Wallet("code", mock.Mock(), path))
    await Keepsakes(keyring).refill(Wallet("code", mock.Mock(), path))
    assert await Wallet("code", mock.Mock(), path).count() == 1, "the token is lost"
    assert not keyring.entries
