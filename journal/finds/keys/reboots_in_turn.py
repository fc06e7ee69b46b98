"""Reboot every machine of a local network in turn, and then all at once, while people ask.

A reboot loses the sealing keys. With `--control` they are kept, as after a plain restart.
Exit 1 if an accepted ask fails before the total stop, or if any answer is wrong.
"""

import asyncio
import contextlib
import itertools
import os
import sys
import tempfile
import time
from pathlib import Path

from blindpair.base.errors import BlindpairError, Refused
from blindpair.client import settings
from blindpair.client.client import Client
from blindpair.client.mirror import follow
from blindpair.client.wallet import Wallet
from blindpair.model import catalogue, reference
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder
from blindpair.net.member import background
from blindpair.net.sealing_keys import ROLES, SealingKeys
from blindpair_lab.local.network import launch
from blindpair_lab.local.plan import Plan

PROMPT, TOKENS, PEOPLE, DOWN_S = "May my landlord change the locks?", 60, 5, 5
answers, failures, refusals, seeds = {}, [], [], itertools.count()


async def keep_asking(mirror, wallet, caller):
    async with Client(mirror, wallet, caller) as client:
        try:
            for seed in seeds:
                began_s = time.monotonic()
                try:
                    pieces = client.ask(PROMPT, seed=seed, max_tokens=TOKENS)
                    text = "".join([piece.text async for piece in pieces])
                    answers[seed] = text, time.monotonic() - began_s
                except BlindpairError as error:
                    (refusals if isinstance(error, Refused) else failures).append(error)
                    print(f"    {error!r}", flush=True)
                    await asyncio.sleep(1)
        finally:
            client.hang_up()


def is_in_service(roster, node):
    folder = Folder(node.site.folder)
    if not roster.is_serving(key := folder.signer().public):
        return False
    return roster[key].role not in ROLES or roster[key].sealing_key in SealingKeys(folder).secrets


async def reboot(network, mirror, nodes):
    await asyncio.gather(*(node.power_off() for node in nodes))
    listed = [node for node in nodes if node.role not in ("ledger", "registry")]
    for node in listed if "--control" not in sys.argv else ():
        SealingKeys(Folder(node.site.folder)).erase_file()
    await asyncio.sleep(DOWN_S if nodes[0].role != "volunteer" else 0)
    began_s = time.monotonic()
    for node in nodes:
        await network.start(node)
    with contextlib.suppress(TimeoutError):  # A volunteer may have to wait for the next draw.
        async with asyncio.timeout(15 if nodes[0].role == "volunteer" else 150):
            while not all(is_in_service(mirror.roster, node) for node in listed):  # noqa: ASYNC110
                await asyncio.sleep(0.2)
    name = nodes[0].name if len(nodes) == 1 else f"{len(nodes)} machines"
    is_back = all(is_in_service(mirror.roster, node) for node in listed)
    print(f"{name}: {'' if is_back else 'not '}in the client's roster after", end=" ")
    print(f"{time.monotonic() - began_s:.1f} s", flush=True)
    return began_s


async def answer_more():
    count = len(answers)
    async with asyncio.timeout(180):
        while len(answers) < count + PEOPLE:  # noqa: ASYNC110
            await asyncio.sleep(0.2)


async def main(folder):
    os.environ["RUNTIME_DIRECTORY"] = str(folder)
    async with (
        launch(folder / "network", Plan(volunteers=8)) as network,
        Caller() as caller,
        follow(network.office.config, caller) as mirror,
    ):
        wallet = Wallet(settings.load(network.layout.client_file).code, caller)
        await asyncio.sleep(60)  # In the registries' first minute, any newcomer brings a draw.
        async with background(*(keep_asking(mirror, wallet, caller) for _ in range(PEOPLE))):
            await answer_more()
            for role in ("gateway", "gateway", "judge", "volunteer"):
                for node in network.of_role(role)[:3]:
                    await reboot(network, mirror, [node])
            await answer_more()
            failed, longest_s = len(failures), max(each[1] for each in answers.values())
            print(f"{len(answers)} answers, {failed} failed, {len(refusals)} refused;", end=" ")
            print(f"the longest took {longest_s:.0f} s")
            began_s = await reboot(network, mirror, network.nodes)
            await answer_more()
            print(f"{PEOPLE} answers {time.monotonic() - began_s:.0f} s after the total stop")
    model = catalogue.load("tiny")
    wrong = [at for at, it in answers.items() if it[0] != reference.answer(model, PROMPT, at, TOKENS)]
    print(f"{len(wrong)} wrong")
    return bool(failed or wrong)


with tempfile.TemporaryDirectory() as scratch:
    sys.exit(asyncio.run(main(Path(scratch))))
