"""Every sealing key of a real network changes while it answers, and no answer fails."""

import asyncio
import contextlib
import itertools
import os

import pytest

from blindpair.base.errors import ClientFault, Refused, Unavailable
from blindpair.client import settings as client_settings
from blindpair.client.client import Client
from blindpair.client.mirror import follow
from blindpair.client.wallet import Wallet
from blindpair.model import catalogue, reference
from blindpair.net.calls import Caller, Rejected
from blindpair.net.folder import Folder
from blindpair.net.member import background
from blindpair.net.sealing_keys import ROLES, SealingKeys
from blindpair.protocol import ohttp, polls
from blindpair_lab.local import amending
from blindpair_lab.local.network import launch
from blindpair_lab.local.plan import Plan
from tests.support.waiting import eventually

PROMPT, TOKENS, PATIENCE_S = "Hello?", 20, 240


async def keep_asking(mirror, wallet, caller, answers):
    """One client, whose session outlasts the keys. A refusal is free, and a failure is raised."""
    async with Client(mirror, wallet, caller) as client:
        try:
            for seed in itertools.count():
                try:
                    pieces = client.ask(PROMPT, seed=seed, max_tokens=TOKENS)
                    answers[seed] = "".join([piece.text async for piece in pieces])
                except Refused:
                    await asyncio.sleep(1)
        finally:
            client.hang_up()


async def is_opened(caller, gateway, poll):
    url = gateway.url + ohttp.GATEWAY_PATH
    async with asyncio.timeout(PATIENCE_S):
        while True:
            with contextlib.suppress(Unavailable):
                try:
                    await caller.post(url, ohttp.REQUEST_TYPE, poll, timeout_s=30, max_bytes=9999)
                except Rejected:
                    return False
                return True
            await asyncio.sleep(0.2)


async def test_keys_change_under_load_and_a_recorded_poll_then_opens_nowhere(tmp_path):
    async with (
        launch(tmp_path, Plan(volunteers=4, workers=1)) as network,
        Caller() as caller,
        follow(network.office.config, caller) as mirror,
    ):
        wallet = Wallet(client_settings.load(network.layout.client_file).code, caller)
        answers = dict[int, str]()

        def listed_keys():
            return {each.sealing_key for role in ROLES for each in mirror.roster.listed(role)}

        async def answer_more():
            count = len(answers)
            await eventually(lambda: len(answers) >= count + 2, PATIENCE_S)

        async def reboot(node):
            folder = Folder(node.site.folder)
            old = mirror.roster[folder.signer().public]
            idle = polls.pack_poll(mirror.config.rules, None)
            poll, _ = ohttp.seal_request(ohttp.KeyConfig.decode(old.ohttp_config), idle)
            assert await is_opened(caller, old, poll)
            on_disk = (path.read_bytes() for path in folder.path.glob("*.key"))
            with pytest.raises(ClientFault):
                ohttp.GatewayKey(*on_disk).open_request(poll)
            await node.power_off()
            SealingKeys(folder).erase_file()
            (of_earlier_release := folder.path / "ohttp.key").write_bytes(os.urandom(32))
            await network.start(node)
            assert not await is_opened(caller, old, poll)
            assert not of_earlier_release.exists()
            await eventually(lambda: listed_keys() & SealingKeys(folder).secrets.keys(), PATIENCE_S)

        first = listed_keys()
        async with background(keep_asking(mirror, wallet, caller, answers)):
            await amending.amend(network.layout, ["epoch_s=5"])  # A key lasts for twelve.
            await eventually(lambda: first.isdisjoint(listed_keys()), PATIENCE_S)
            await answer_more()
            for node in network.of_role("gateway"):
                await reboot(node)
            await answer_more()
    model = catalogue.load("tiny")
    assert answers == {seed: reference.answer(model, PROMPT, seed, TOKENS) for seed in answers}
