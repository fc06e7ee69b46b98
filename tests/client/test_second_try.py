"""A second try must go on with the credit token that the first was charged on.

Its models are only names, so nothing is replayed.
"""

from typing import Any

import pytest
from msgspec.structs import replace

from blindpair.base.errors import BadInput, BlindpairError, Refused
from blindpair.client.client import Client
from blindpair.client.events import Failed
from blindpair.protocol.config import Role
from blindpair.protocol.polls import Reply
from blindpair.protocol.roster import Roster
from blindpair_lab.cheating.fisher import Fisher
from tests.support.amending import amended, roster_under
from tests.support.front import ANSWER, Front, answer


def amend(front: Front, client: Client, **changes: Any) -> None:
    federation = front.federation
    rules = replace(federation.config.rules, model_digest=bytes(32), is_replayed=False, **changes)
    later = amended(federation.config, federation.groups.values(), rules=rules)
    signed = roster_under(*later, front.listings[1], federation.registries)
    client.mirror._adopt(Roster(federation.config, signed))


async def answer_at(client: Client, temperature: float) -> str:
    pieces = client.ask(
        "why", seed=1, max_tokens=100, temperature=temperature, second_opinion=False
    )
    return "".join([piece.text async for piece in pieces])


async def fail_once(front: Front, temperature: float = 1) -> Any:
    front.set_rules(deadline_s=4.0, is_replayed=False, has_temperature=temperature != 1)
    front.say = lambda poll: Reply() if poll.fetch and poll.fetch.index else front.honest.say(poll)
    client = await front.client(tokens=2)
    with pytest.raises(Failed, match="did not finish"):
        await answer_at(client, temperature)
    front.say, front.honest.lost = front.honest.say, {*front.honest.accepted}
    return client


async def test_after_a_change_of_model(front: Front) -> None:
    async with await fail_once(front) as client:
        amend(front, client)
        await answer(client, [], second_opinion=False)
        client.hang_up()
    assert front.honest.charges == 1


async def test_a_change_of_model_buys_a_gateway_no_more_committees(front: Front) -> None:
    front.say = (fisher := Fisher(tricks=("says UNAVAILABLE",))).say
    async with await front.client(tokens=1) as client:
        for is_amended in (False, True):
            if is_amended:
                amend(front, client)
            with pytest.raises(Refused):
                await answer(client, [], second_opinion=False)
        client.hang_up()
    assert len(fisher.offered) == 3


async def test_after_a_change_to_a_model_without_its_temperature(front: Front) -> None:
    async with await fail_once(front, 0.8) as client:
        amend(front, client, has_temperature=False)
        with pytest.raises(BadInput, match="only at a temperature of 1"):
            await answer_at(client, 0.8)
        await answer_at(client, 1)
        client.hang_up()
    assert front.honest.charges == 1


async def test_after_a_change_to_a_model_with_a_temperature(front: Front) -> None:
    """`serve` ignores a program's temperature until then."""
    async with await fail_once(front) as client:
        amend(front, client, has_temperature=True)
        await answer_at(client, 0.8)
        client.hang_up()
    assert front.honest.charges == 1


async def test_after_a_try_that_found_no_gateway_on_the_roster(front: Front) -> None:
    """That try keeps the charged token, and does not call this a free refusal."""
    async with await fail_once(front) as client:
        for poller in client._pollers:
            await poller.task
        relay_url = next(each.relay_url for each in client.mirror.config.groups if each.relay_url)
        whole = front.listings[1]
        others = tuple(each for each in whole.machines if each.role is not Role.GATEWAY)
        front.listings[2] = replace(whole, epoch=2, machines=others, pairs=(), dealers=())
        front.epoch = 2
        await client.mirror._fetch_from(relay_url)
        with pytest.raises(BlindpairError, match="no gateway is online") as told:
            await answer(client, [], second_opinion=False)
        front.epoch = 3
        await client.mirror._fetch_from(relay_url)
        assert await answer(client, [], second_opinion=False) == ANSWER
        client.hang_up()
    assert (front.honest.charges, isinstance(told.value, Refused)) == (1, False)
