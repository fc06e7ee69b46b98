"""A local network that serves an imported checkpoint, as its users meet it."""

import contextlib
import shutil
from collections.abc import Iterator

import openai
import pytest

from blindpair.client.endpoint import Endpoint
from blindpair.model import catalogue, reference
from blindpair.model.checkpoint import file
from tests.support.checkpoints import checkpoint, imported
from tests.support.network import LocalNetwork, blindpair

PROMPT = "w7 w300 <end> w599"


def due(max_tokens: int = 16, seed: int = 1) -> str:
    return reference.answer(imported(checkpoint("llama")), PROMPT, seed, max_tokens)


@pytest.fixture(scope="module")
def llama(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalNetwork]:
    folder = tmp_path_factory.mktemp("imported")
    (folder / "llama").write_bytes(file.save(checkpoint("llama")))
    options = "--volunteers=12", f"--model={folder / 'llama'}"
    with contextlib.closing(LocalNetwork(folder / "net", *options)) as running:
        yield running


async def test_an_asker_is_told_to_install_it_and_then_gets_the_reference(
    llama: LocalNetwork,
) -> None:
    shutil.rmtree(llama.layout.wallet / catalogue.FILES)
    refused = blindpair("ask", f"--dir={llama.root}", "--seed=1", PROMPT)
    assert refused.returncode
    assert "blindpair install-model" in refused.stderr
    assert not (await llama.audit()).tokens

    folder = refused.stderr.partition("--dir ")[2].partition("`")[0]
    installed = blindpair("install-model", str(llama.root.parent / "llama"), f"--dir={folder}")
    assert installed.stdout.strip() == llama.config().rules.model_digest.hex(), installed.stderr
    asked = blindpair("ask", f"--dir={llama.root}", "--seed=1", PROMPT)
    assert asked.stdout == due(), asked.stderr
    tickets = [
        it.ticket for record in (await llama.audit()).tokens.values() for it in record.entries
    ]
    assert {it.length for it in tickets if not it.number} == {16}, "a share for each token"

    refused = blindpair("ask", f"--dir={llama.root}", "--max-tokens=31", PROMPT)
    assert (refused.returncode, "room for 1 to 30 tokens" in refused.stderr) == (2, True)


async def test_serve_counts_the_models_own_tokens(llama: LocalNetwork) -> None:
    async with (
        Endpoint(llama.root).listen(0) as url,
        openai.AsyncOpenAI(base_url=url, api_key="unused") as api,
    ):
        reply = await api.completions.create(model="llama", prompt=PROMPT, seed=1, max_tokens=3)
        with pytest.raises(openai.BadRequestError, match="context_length_exceeded"):
            await api.completions.create(model="llama", prompt="w7 " * 31)
    assert reply.choices[0].text == due(3)
    assert reply.usage
    assert (reply.usage.prompt_tokens, reply.usage.completion_tokens) == (6, 3)


def test_the_groups_can_amend_to_a_model_that_ships(llama: LocalNetwork) -> None:
    assert blindpair("amend", f"--dir={llama.root}", "model=tiny").returncode == 0
    asked = blindpair("ask", f"--dir={llama.root}", "--seed=1", PROMPT)
    assert asked.stdout == reference.answer(catalogue.load("tiny"), PROMPT, 1, 300), asked.stderr
