"""The recorder lists, for each try, the credit tokens that it carried."""

import json
from pathlib import Path
from random import Random

import pytest

from blindpair.base.errors import Refused
from blindpair.client.client import Client
from blindpair.client.question import Question
from blindpair.client.wallet import Wallet
from blindpair.protocol.privacy_pass import Credit
from tests.support.front import Front
from tests.client.test_question import offers_then_says_spent
from tests.support.tokens import mint
from tools import record


@pytest.mark.parametrize("on_sale", [1, 2])
async def test_a_second_try_lists_a_token_only_if_it_had_one(
    front: Front,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capsys: pytest.CaptureFixture[str],
    on_sale: int,
) -> None:
    """The first try's token turns out to be void, as after a restore."""
    minted = [mint(front.world.issuer_key) for _ in range(on_sale)]
    unsold = minted[::-1]

    async def sell(*_: object) -> Credit:
        if not unsold:
            raise Refused("no token is on sale", 1)
        return unsold.pop()

    monkeypatch.setattr(Wallet, "take", sell)
    monkeypatch.setattr(Question, "begin", Question.begin)  # so that it is put back afterwards
    asker = record._Asker("code", front.caller, tmp_path / "wallet", Random(0), twice=False)
    record._note_credits(asker)
    client = Client((await front.client(tokens=0)).mirror, asker, front.caller)
    front.say = offers_then_says_spent
    await asker.ask(client)
    client.hang_up()

    lines = [json.loads(line) for line in capsys.readouterr().out.splitlines()]
    first, second = (line["ask"] for line in lines if line["is"] == "sent")
    listed = [(line["ask"], line["token"]) for line in lines if line["is"] == "token"]
    assert listed == list(zip((first, second), (it.token.id.hex() for it in minted), strict=False))
