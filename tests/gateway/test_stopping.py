"""A gateway that is told to stop finishes what it has accepted, and accepts nothing more."""

import signal

import pytest

from blindpair.client import settings as client_settings
from blindpair.client.client import Client
from blindpair.client.mirror import follow
from blindpair.client.wallet import Wallet
from blindpair.model import catalogue, reference
from blindpair.net.calls import Caller
from blindpair.net.folder import read_file
from blindpair.protocol.config import decode_config
from blindpair_lab.local.network import launch
from blindpair_lab.local.plan import Plan
from tests.support.mishaps import begin, question_of
from tests.support.rehearsal import Rehearsal
from tests.support.waiting import eventually


@pytest.mark.parametrize("gateways", [1, 2])
@pytest.mark.parametrize("after_s", [0.25, 1, 2, 6])
def test_it_is_needed_until_what_it_accepted_is_answered(after_s, gateways):
    world = Rehearsal(gateways=gateways)
    world.set_pace(0.1)
    person = world.ask(100)
    world.run(after_s)
    (core := world.core_of(person)).is_draining = True
    world.run_until(lambda: not core.is_needed(world.now_s))
    world.down.add(core)
    assert world.now_s < 25
    world.finish()
    assert (person.is_answered, world.ledger.charges) == (True, 1)


@pytest.mark.parametrize("gateways", [1, 2])
def test_a_newcomer_goes_to_another_gateway_or_is_refused(gateways):
    world = Rehearsal(gateways=gateways)
    person = begin(world, question_of(world, tokens=16), 0)
    (core := world.core_of(person)).is_draining = True
    world.run(2)
    assert not core.is_needed(world.now_s)
    world.finish()
    assert person.is_refused if gateways == 1 else person.is_answered


async def test_real_gateways_finish_the_answer_in_hand_and_then_end(tmp_path):
    async with launch(tmp_path, Plan(volunteers=6)) as network:
        settings, text = client_settings.load(network.layout.client_file), ""
        gateways = network.of_role("gateway")
        async with (
            Caller() as line,
            follow(decode_config(read_file(settings.config)), line) as mirror,
            Client(mirror, Wallet(settings.code, line, batch=1), line) as client,
        ):
            async for piece in client.ask("Why?", seed=1, max_tokens=100):
                for node in () if piece.index else gateways:  # No reply holds all 100.
                    node.process.send(signal.SIGTERM)
                text += piece.text
            client.hang_up()
        await eventually(lambda: not any(node.alive for node in gateways))
    assert text == reference.answer(catalogue.load("tiny"), "Why?", 1, 100)
