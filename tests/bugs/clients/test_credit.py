"""Credit that the installed client loses, or misreports."""

import asyncio
from pathlib import Path

import openai
import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import Refused
from blindpair.client import settings
from blindpair.client.detach import stop_detached
from blindpair.client.endpoint import Endpoint
from blindpair.client.wallet import Purse, Wallet
from blindpair.ops.sign_in import Card
from blindpair.protocol.polls import Poll, Reason, Refusal, Reply
from blindpair_lab.cheating.fisher import TRICKS
from tests.bugs.clients.conftest import Stage
from tests.client.test_client import signed_in
from tests.support.known_bugs import known_bug
from tests.support.network import COMMAND, LocalNetwork, blindpair
from tests.support.tokens import mint


@known_bug("C12", "")
async def test_a_run_that_costs_a_credit_does_not_exit_as_bad_input(
    stage: Stage, tmp_path: Path
) -> None:
    """`BadToken` is a `BadInput`, which the library calls free. The guide warns only of code 1."""
    signed_in(stage, tmp_path)
    wallet = tmp_path / settings.WALLET_FILE
    await Wallet("code", stage.caller, wallet).give_back(mint(stage.world.issuer_key))
    stage.say = TRICKS["says TOKEN_SPENT"]  # to the very first poll, which holds no token
    asker = await asyncio.create_subprocess_exec(*COMMAND, "ask", f"--dir={tmp_path}", "why")
    code = await asker.wait()
    stop_detached(tmp_path)
    left = len(Purse(wallet).read().credits)
    assert code == 1 or left == 1, f"exit code {code}, and {left} of 1 tokens left"


@known_bug("C11", "")
async def test_each_failed_request_continues_on_its_credit(stage: Stage) -> None:
    """The guide: "The same request with the same seed continues on the same credit."

    Unanswered questions are kept by prompt alone, so one sample of a prompt evicts another.
    """
    stage.set_rules(deadline_s=4.0)
    client = await stage.client(tokens=4)
    async with Endpoint(client, lambda: client.mirror.config.rules).listen(0) as url:
        api = openai.AsyncOpenAI(base_url=url, api_key="unused", max_retries=0)

        async def sample(seed: int) -> None:
            chat = [{"role": "user", "content": "why"}]
            await api.chat.completions.create(
                model="tiny",
                messages=chat,  # type: ignore[arg-type]
                seed=seed,
                max_tokens=100,
            )

        stage.say = lambda poll: (
            Reply() if poll.fetch and poll.fetch.index else stage.honest.say(poll)
        )
        failures = await asyncio.gather(sample(1), sample(2), return_exceptions=True)
        assert [each.status_code for each in failures] == [502, 502]  # type: ignore[union-attr]
        stage.say, stage.honest.lost = stage.honest.say, {*stage.honest.accepted}
        await sample(1)
        await sample(2)
        client.hang_up()
    assert stage.honest.charges == 2


@known_bug("C14", "")
def test_signing_in_again_tries_the_code(network: LocalNetwork, tmp_path: Path) -> None:
    """With tokens in the wallet nothing is drawn, so a typing error replaces the only good code."""
    known, home = settings.load(network.layout.client_file), tmp_path / "me"
    (card := tmp_path / "card").write_bytes(encode(Card(network.config(), tuple(known.mirrors))))
    assert blindpair("sign-in", card, "--dir", home, "--code", known.code).returncode == 0
    again = blindpair("sign-in", card, "--dir", home, "--code", "AAAA-BBBB")
    saved = settings.load(home / settings.SETTINGS_FILE).code
    assert (bool(again.returncode), saved == known.code) == (True, True), again.stderr


@known_bug("C13", "")
async def test_asking_again_after_a_free_refusal_names_three_committees_in_ten_minutes(
    stage: Stage,
) -> None:
    """Each client is one run of `ask` that ends in code 75. A new epoch draws three more."""
    stage.set_rules(poll_period_s=0.05)
    offered = set()

    def refuse(poll: Poll) -> Reply:
        offered.add(poll.step.committee)  # type: ignore[union-attr]
        return Reply(None, Refusal(Reason.UNAVAILABLE, 5))

    stage.say = refuse
    for stage.epoch in (1, 1, 2, 3):  # Ten minutes touch three epochs.
        client = await stage.client(tokens=int(not offered))
        with pytest.raises(Refused):
            await anext(client.ask("why", seed=1, max_tokens=100))
        client.hang_up()
    assert len(offered) <= 3, len(offered)
