"""A failed question's credit must reach the next run of `ask`. The socket is a stand-in."""

import asyncio
from pathlib import Path
from unittest import mock

import pytest

from blindpair.client import offered
from blindpair.client.client import Client
from blindpair.client.settings import WALLET_FILE
from blindpair.client.wallet import Wallet
from tests.client.test_unfinished import asked, fail
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Rehearsal

PAYS_AGAIN = known_bug("N-credit-3", "the second run takes a new credit token")


@pytest.mark.parametrize(
    "fate", ["well", *(pytest.param(each, marks=PAYS_AGAIN) for each in ("killed", "stuck"))]
)
async def test_a_second_run_pays_nothing_whatever_became_of_the_first(
    fate: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, caller = Rehearsal(volunteers=40), mock.Mock()
    wallets = (Wallet("code", caller, tmp_path / WALLET_FILE) for _ in range(2))
    first, second = (Client(mock.Mock(), wallet, caller) for wallet in wallets)
    first._unanswered.append(fail(world, opinions=1))
    folder = first.wallet.offered._folder
    assert folder
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "first").touch()
    calling, replying = mock.Mock(), mock.Mock()

    async def read() -> bytes:
        if fate == "stuck":
            await asyncio.Event().wait()
        call = mock.Mock(read=mock.AsyncMock(return_value=calling.write.call_args.args[0]))
        await first.wallet.offered._reply(call, replying)
        return bytes(replying.write.call_args.args[0])

    async def connect(link: Path) -> tuple[object, object]:
        if fate == "killed":
            raise FileNotFoundError(link)
        return mock.Mock(read=read), calling

    monkeypatch.setattr(offered, "_open", connect)
    monkeypatch.setattr(offered, "_REPLY_TIMEOUT_S", 0)  # Only a stuck process makes it wait.
    again = asked(world)
    await second._take_over(again.query, again.shortlist, 1)
    question = second._question_for(again.query, again.shortlist, 1)
    assert not question.credits_needed, "the second run takes a new credit token"
