"""People who use the real client and ask short questions without a pause: crowd.py FOLDER CODE PEOPLE"""

import asyncio
import itertools
import json
import sys
import time
from pathlib import Path

from blindpair.base.errors import BlindpairError, Refused
from blindpair.client import events
from blindpair.client.client import Client
from blindpair.client.mirror import follow
from blindpair.client.wallet import Wallet
from blindpair.model import catalogue, reference
from blindpair.net.calls import Caller
from blindpair.ops.office import Office

FOLDER, CODE, PEOPLE = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
RECORD = (FOLDER / "crowd.jsonl").open("a", buffering=1)
PROMPT, TOKENS = "May I stay?", 4


async def person(client, expected):
    for seed in itertools.cycle(expected):
        ask, text = {"sent": time.monotonic()}, ""

        def on_progress(event):
            if isinstance(event, events.Accepted):
                ask.setdefault("accepted", time.monotonic())

        try:
            async for piece in client.ask(PROMPT, on_progress=on_progress, seed=seed, max_tokens=TOKENS):
                text += piece.text
            outcome = "answered" if text == expected[seed] else "wrong"
        except BlindpairError as error:
            outcome, ask["said"] = "refused" if isinstance(error, Refused) else "failed", repr(error)
        RECORD.write(json.dumps(ask | {"ended": time.monotonic(), "outcome": outcome}) + "\n")
        await asyncio.sleep(0 if outcome == "answered" else 3)


async def run():
    expected = {seed: reference.answer(catalogue.load("tiny"), PROMPT, seed, TOKENS) for seed in range(8)}
    async with Caller() as caller, follow(Office(FOLDER / "office").config, caller) as mirror:
        await asyncio.gather(*(person(Client(mirror, Wallet(CODE, caller, None, 10), caller), expected) for _ in range(PEOPLE)))


asyncio.run(run())
