"""Each trick that corrupts something, on real processes, with no judge and with registries restarting.

Exit 1 if a cheater is offered an attempt over 30 s after its lie, and 2 if one never lied.
"""

import asyncio
import contextlib
import itertools
import os
import sys
import tempfile
from pathlib import Path

from blindpair.base.errors import BlindpairError
from blindpair.client import settings
from blindpair.client.client import Client
from blindpair.client.events import Attempting
from blindpair.client.mirror import follow
from blindpair.client.wallet import Wallet
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder
from blindpair.net.member import background
from blindpair_lab import clock
from blindpair_lab.cheating.orders import DEALERS_TRICKS, Orders, Trick
from blindpair_lab.local.network import launch
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.plan import Plan

TRICKS = list(map(Trick, sys.argv[1:])) or [it for it in Trick if it is not Trick.DESERTION]


async def main(folder):
    os.environ["RUNTIME_DIRECTORY"] = str(folder)
    async with (
        launch(folder / "network", Plan(volunteers=8 + 3 * len(TRICKS))) as network,
        Caller() as caller,
        follow(network.office.config, caller) as mirror,
    ):
        wallet = Wallet(settings.load(network.layout.client_file).code, caller)
        volunteers = network.of_role("volunteer")
        notes = {Folder(v.site.folder).signer().public: Notes(network.layout, v.name) for v in volunteers}
        seeds = itertools.count()
        committees, worked_at_s, cheaters = asyncio.LifoQueue(), {}, {}

        def note(event):
            if isinstance(event, Attempting):
                committees.put_nowait(event.committee)
                worked_at_s.update(dict.fromkeys(event.committee.members, clock.unix_s()))

        async def keep_asking(gateway):
            async with Client(mirror, wallet, caller, gateway) as client:
                try:
                    while True:
                        with contextlib.suppress(BlindpairError):
                            [_ async for _ in client.ask("Hello?", seed=next(seeds), max_tokens=16, on_progress=note)]
                        await asyncio.sleep(0.2)
                finally:
                    client.hang_up()

        async def restart_registries():
            for node in itertools.cycle(network.of_role("registry")):
                await node.power_off()
                await asyncio.sleep(3)
                await network.start(node)
                await asyncio.sleep(9)

        async def play(trick):
            """One at a time, since the second of two who wrong one machine stays in (D9)."""
            for _ in range(12):
                while not committees.empty():
                    committees.get_nowait()
                key = (await committees.get()).members[2 * (trick in DEALERS_TRICKS)]
                notes[key].orders = Orders(1, (trick,))
                await asyncio.sleep(6)
                notes[key].orders = Orders()
                if notes[key].corruptions():
                    cheaters[trick] = key
                    return await asyncio.sleep(22 if trick is Trick.WITHHELD else 2)

        await asyncio.gather(*(node.power_off() for node in network.of_role("judge")))
        gateways = [Folder(node.site.folder).signer().public for node in network.of_role("gateway")]
        async with background(restart_registries(), *map(keep_asking, 2 * gateways)):
            for trick in TRICKS:
                await play(trick)
            await asyncio.sleep(75)
        late = []
        for trick, key in cheaters.items():
            late.append(worked_at_s[key] - notes[key].corruptions()[0][0])
            print(f"{trick.value}: last offered work {late[-1]:.1f} s after its lie")
        recent = sum(at_s > clock.unix_s() - 40 for at_s in worked_at_s.values())
        print(f"{recent} of {len(notes)} volunteers had work in the last 40 s")
    return 2 if len(cheaters) < len(TRICKS) or not recent else max(late) > 30


with tempfile.TemporaryDirectory() as scratch:
    sys.exit(asyncio.run(main(Path(scratch))))
