"""Nobody chooses a model that devices cannot replay, and no device asks under one."""

import asyncio
import os
import signal

import pytest
from msgspec.structs import replace

from blindpair.base.errors import BadInput, ModelFault
from blindpair.client import replays
from blindpair.client.query import Query
from blindpair.model import catalogue
from blindpair.ops import review
from blindpair.ops.rules import amend_rules, make_rules
from blindpair.protocol.config import decode_config, model_card, model_to_run, with_model
from tests.client.test_models import amend_to
from tests.support.federation import Federation
from tests.support.front import ANSWER, answer
from tests.support.models import too_large
from tests.support.waiting import PATIENCE_S

TINY = catalogue.load("tiny")


def on_a_large_model(config):
    """As release 0.5.0 would have signed it."""
    return replace(config, rules=with_model(config.rules, too_large()))


async def test_no_forgery_is_shown_under_a_large_model(front, monkeypatch):
    """An amendment is the cure."""
    monkeypatch.setattr("blindpair.client.mirror._LEAST_GAP_S", 0)
    front.federation.config, front.honest.forgeries = on_a_large_model(front.federation.config), 2
    client = await front.client(tokens=2)
    with pytest.raises(ModelFault, match="choose a smaller"):
        assert await answer(client, []) == ANSWER
    assert (front.honest.charges, await front.wallet.count()) == (0, 2)

    front.honest.forgeries = 0
    amend_to(front, TINY, monkeypatch)
    await client.mirror.refresh()
    assert await answer(client, []) == ANSWER
    assert front.honest.charges == 1
    client.hang_up()


def test_no_command_chooses_one(tmp_path):
    (file := tmp_path / "large").write_bytes(too_large().file)
    with pytest.raises(BadInput, match="4 MiB"):
        make_rules(str(file), {})
    with pytest.raises(BadInput, match="4 MiB"):
        amend_rules(make_rules("tiny", {}), {"model": str(file)})


def test_no_group_signs_for_one():
    present = Federation().config
    with pytest.raises(BadInput, match="4 MiB"):
        review.check_files(present, on_a_large_model(present), [too_large().file])


def test_a_federation_that_has_one_opens_and_can_be_amended(tmp_path):
    config = decode_config(on_a_large_model(Federation().config).stored)
    assert model_to_run(config.rules, tmp_path, too_large().file)
    review.check_files(config, config, [])
    later = replace(config, rules=amend_rules(config.rules, {"model": "tiny"}))
    review.check_files(config, later, [])
    assert later.rules.is_replayed


async def test_a_frozen_replayer_is_replaced(monkeypatch):
    started, start = [], replays._start

    def note_start():
        started.append(start())
        return started[-1]

    monkeypatch.setattr(replays, "_start", note_start)
    query = Query(model_card(make_rules("tiny", {})), "why", 1, 100)
    with replays.Worker() as worker:
        os.kill(started[0].pid, signal.SIGSTOP)
        try:
            async with asyncio.timeout(PATIENCE_S):
                replay = await worker(TINY.file, query)
        finally:
            started[0].kill()
    assert all(replay.accepts(index, token) for index, token in enumerate(ANSWER))
