"""An amendment to or from an imported model changes what fits, and the usual length."""

import asyncio
from unittest import mock

import aiohttp
import pytest

import blindpair
from blindpair.client import agent_socket
from blindpair.client.agent import Agent
from blindpair.client.endpoint import Endpoint
from blindpair.client.vault import Vault
from blindpair.model.checkpoint import file
from blindpair.ops.models import install_in
from blindpair.protocol.config import with_model
from blindpair.protocol.roster import Roster
from tests.client.test_killed_agent import next_client
from tests.client.test_second_try import TINY
from tests.support.amending import amended, roster_under
from tests.support.checkpoints import checkpoint, imported
from tests.support.front import expected, signed_in
from tests.support.waiting import eventually

PROMPT = "w7 w300"


class Home:
    """A real agent, in this process, of an asker who has installed an imported model."""

    def __init__(self, front, client, folder):
        self.front, self.client, self.folder = front, client, folder
        self._config, self._chain = front.federation.config, None
        self.llama, client.mirror.folder = imported(checkpoint("llama")), folder
        (folder / "llama").write_bytes(file.save(checkpoint("llama")))
        install_in([folder], folder / "llama")

    async def amend(self, model):
        federation, self.front.honest.model = self.front.federation, model
        rules, groups = with_model(self._config.rules, model), federation.groups.values()
        self.front.honest.token_bytes = rules.token_bytes
        self._config, self._chain = amended(self._config, groups, self._chain, rules=rules)
        listing = self.front.listings[1]
        signed = roster_under(self._config, self._chain, listing, federation.registries)
        self.client.mirror._adopt(Roster(federation.config, signed))
        await self.client.mirror.fetch_model()

    async def ask(self, write=lambda _: None, **options):
        def ask():
            pieces = []
            with blindpair.connect(self.folder, lambda _: None) as network:
                network.deliver(
                    lambda it: pieces.append(it) or write(it), PROMPT, seed=1, **options
                )
            return "".join(pieces)

        return await asyncio.to_thread(ask)


@pytest.fixture
async def home(front, tmp_path):
    front.set_rules(deadline_s=90.0)
    front.honest.pace = 75
    signed_in(front, folder := tmp_path / "me")
    async with await front.client(tokens=3) as client:
        with agent_socket.listen(folder) as listener:
            async with Agent(client, is_local=True).listening(listener):
                yield Home(front, client, folder)
        client.hang_up()


def leave(_):
    raise BrokenPipeError


async def test_a_question_that_failed_under_an_imported_model_goes_on_with_its_credit(home):
    await home.amend(home.llama)
    home.front.honest.pace, asking = 0, asyncio.create_task(home.ask())
    await eventually(lambda: home.front.honest.charges)
    [submit] = home.front.honest.accepted.values()
    assert submit.ticket.length == 16
    home.client.hang_up()
    with pytest.raises(blindpair.BlindpairError, match="on this credit"):
        await asking

    await home.amend(TINY)
    home.front.honest.pace = 75
    assert await home.ask() == expected(PROMPT, max_tokens=300)
    assert home.front.honest.charges == 1


async def test_an_unread_answer_is_still_free_once_an_imported_model_is_in_force(home):
    with pytest.raises(BrokenPipeError):
        await home.ask(leave)
    await home.amend(home.llama)
    assert await home.ask() == expected(PROMPT, max_tokens=300)
    assert home.front.honest.charges == 1


async def test_to_name_the_usual_length_is_to_ask_the_same(home):
    with pytest.raises(BrokenPipeError):
        await home.ask(leave)
    assert await home.ask(max_tokens=300) == expected(PROMPT, max_tokens=300)
    assert home.front.honest.charges == 1


async def test_a_caller_of_serve_cuts_its_words_for_an_imported_model_after_a_kill(
    front, tmp_path, monkeypatch
):
    async def post(client, prompt, max_tokens):
        with agent_socket.listen(folder) as listener:
            async with (
                Agent(client, is_local=True).listening(listener),
                Endpoint(folder).listen(0) as url,
                aiohttp.ClientSession() as session,
            ):
                body = {"prompt": prompt, "seed": 1, "max_tokens": max_tokens}
                async with session.post(f"{url}/completions", json=body) as reply:
                    return await reply.text()

    async def cut_short(client, *question):
        accepted = len(front.honest.accepted)
        asking = asyncio.create_task(post(client, *question))
        await eventually(lambda: len(front.honest.accepted) > accepted)
        client.hang_up()
        assert "on this credit" in await asking

    entries = {}  # in place of the keyring
    store = mock.Mock(read=entries.copy, erase=lambda name: entries.pop(name, None))
    store.put = lambda name, data, _: entries.update({name: data})
    monkeypatch.setattr(Vault, "make", lambda _: store)
    front.set_rules(deadline_s=90.0)
    front.honest.pace = 0
    signed_in(front, folder := tmp_path / "me")
    await cut_short(await next_client(front, folder, 3), PROMPT, 100)

    home = Home(front, await next_client(front, folder), folder)
    await home.amend(home.llama)
    told = await post(home.client, PROMPT, 100)
    await cut_short(home.client, PROMPT, 16)
    assert (front.honest.charges, "goes on with that credit" in told) == (1, True)
