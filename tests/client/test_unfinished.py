"""A question that failed in one process goes on in the next, on the same credit."""

import asyncio
import os
import re
from pathlib import Path

import pytest
import pytest_asyncio

from blindpair.client.attempt import Query
from blindpair.client.agent_socket import stop_in
from blindpair.client.question import Question
from blindpair.client.request import State
from blindpair.client.settings import WALLET_FILE
from blindpair.client.shortlist import Shortlist
from blindpair.client.unfinished import name_of, names_of, pack, unpack_into
from blindpair.client.wallet import Wallet
from blindpair.protocol.config import ModelCard
from blindpair.protocol.polls import Reply
from tests.client import test_client
from tests.client.test_client import ANSWER, Front, signed_in
from tests.gateway.test_new_model import begin
from tests.gateway.test_waste import change_the_model
from tests.support.network import COMMAND
from tests.support.rehearsal import Rehearsal
from tests.support.tokens import mint

front = pytest_asyncio.fixture(test_client.front.__wrapped__)  # type: ignore[attr-defined]


@pytest.mark.parametrize("gives_seed", [True, False])
async def test_a_second_run_of_ask_continues_on_its_credit(
    front: Front, tmp_path: Path, gives_seed: bool
) -> None:
    signed_in(front, tmp_path)
    wallet = Wallet("code", front.caller, tmp_path / WALLET_FILE)
    for _ in range(3):
        await wallet.give_back(mint(front.world.issuer_key))

    async def run(*options: str) -> tuple[int | None, str, str]:
        command = (*COMMAND, "ask", f"--dir={tmp_path}", "--max-tokens=100", *options, "why")
        pipe = asyncio.subprocess.PIPE
        asker = await asyncio.create_subprocess_exec(*command, stdout=pipe, stderr=pipe)
        said, notes = await asker.communicate()
        return asker.returncode, said.decode(), notes.decode()

    front.say = lambda poll: Reply() if poll.fetch and poll.fetch.index else front.honest.say(poll)
    try:
        code, _, notes = await run()
        assert code == 1
        front.say, seed = front.honest.say, re.findall(r"--seed (\d+)", notes)[-1]
        for charges in (1, 2):  # It is handed over once, so a third run is a new question.
            code, said, notes = await run(*(("--seed", seed) if gives_seed else ()))
            assert (code, said, front.honest.charges) == (0, ANSWER, charges)
            assert (seed in notes) == (not gives_seed and charges == 1)
    finally:
        stop_in(tmp_path)


def asked(world: Rehearsal, opinions: int = 1, seed: int = 1) -> Question:
    shortlist = Shortlist(world.roster, os.urandom(32))
    return Question(Query(world.model, "why", seed, 300), opinions, shortlist, os.urandom)


def fail(world: Rehearsal, opinions: int) -> Question:
    question = asked(world, opinions)
    people = begin(world, question, 0)
    world.run_until(lambda: all(len(each.text) > 150 for each in people))
    for each in people:
        each.is_cut_off = True
    world.run_until(lambda: all(each.request.is_over for each in people))
    question.stop()
    return question


@pytest.mark.parametrize("has_new_model", [False, True])
@pytest.mark.parametrize("opinions", [1, 2])
@pytest.mark.parametrize("gateway", range(2))
def test_real_gateways_take_it_as_a_retry(gateway: int, opinions: int, has_new_model: bool) -> None:
    world = Rehearsal(volunteers=40, gateways=2)
    first = fail(world, opinions)
    if has_new_model:
        change_the_model(world)
    unpack_into(second := asked(world, opinions), pack(first, name_of(first.query, opinions)))
    if not has_new_model:
        assert [it.progress() for it in second.requests] == [it.progress() for it in first.requests]
        assert all(it.progress().operators for it in second.requests)
    assert all(it.state is State.FAILED for it in second.requests)
    people = begin(world, second, gateway)
    world.finish()
    assert all(each.is_answered for each in people)
    assert len(world.ledger.meters) == opinions


def test_only_the_same_query_has_the_same_name() -> None:
    world = Rehearsal()
    first, *others = (asked(world), asked(world, seed=2), asked(world, opinions=2))
    change_the_model(world)
    names = [name_of(it.query, it.opinions) for it in (first, asked(world), *others)]
    assert [name == names[0] for name in names] == [True, True, False, False]


def test_another_temperature_finds_it_only_under_a_model_that_has_none() -> None:
    world = Rehearsal()
    warm, plain = (ModelCard(bytes([has]) * 32, world.model.alphabet, has) for has in (True, False))
    shortlist = Shortlist(world.roster, os.urandom(32))
    names = names_of(Question(Query(warm, "why", 1, 300, "", 0.8), 1, shortlist, os.urandom))
    tries = ((warm, 0.8), (warm, 1), (plain, 1))
    found = [name_of(Query(model, "why", 1, 300, "", at), 1) in names for model, at in tries]
    assert found == [True, False, True]
