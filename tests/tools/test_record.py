"""The recorder lists, for each try, the credit tokens that it carried."""

import json
from pathlib import Path
from random import Random

import pytest

from blindpair.base.errors import Refused
from blindpair.client.client import Client
from blindpair.client.question import Question
from blindpair.client.wallet import Wallet
from blindpair.protocol.polls import Poll, Reply, Submit
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.tickets import NotNow, Ticket
from tests.support.front import Front
from tests.support.tokens import mint
from tools import record


@pytest.mark.parametrize("on_sale", [1, 2])
async def test_a_try_lists_every_token_that_it_carried(
    front: Front,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capsys: pytest.CaptureFixture[str],
    on_sale: int,
) -> None:
    """Each turns out to have been spent by a copy of the wallet, so the try goes on to the next."""
    minted = [mint(front.world.issuer_key) for _ in range(on_sale)]
    unsold = minted[::-1]

    async def sell(*_: object) -> Credit:
        if not unsold:
            raise Refused("no token is on sale", 1)
        return unsold.pop()

    def offer_and_then_prove_it_spent(poll: Poll) -> Reply:
        if not isinstance(step := poll.step, Submit):
            return front.honest.say(poll)
        holder = next(it.holder for it in minted if it.token == step.token)
        return Reply(None, NotNow(1, 0, Ticket.signed(holder, 0, 1000, step.ticket.members)))

    monkeypatch.setattr(Wallet, "take", sell)
    monkeypatch.setattr(Question, "begin", Question.begin)  # so that it is put back afterwards
    monkeypatch.setattr(Question, "take_events", Question.take_events)
    asker = record._Asker("code", front.caller, tmp_path / "wallet", Random(0))
    record._note_credits(asker)
    record._mark_events()
    client = Client((await front.client(tokens=0)).mirror, asker, front.caller)
    front.say = offer_and_then_prove_it_spent
    await asker.ask(client)
    client.hang_up()

    lines = [json.loads(line) for line in capsys.readouterr().out.splitlines()]
    assert [line["outcome"] for line in lines if line["is"] == "end"] == ["failed", "refused"]
    listed = [line["token"] for line in lines if line["is"] == "token"]
    assert listed == [it.token.id.hex() for it in minted]
    assert [line["token"] for line in lines if line["is"] == "attempt"] == listed
