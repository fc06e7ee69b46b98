"""A visit of SECONDS in Chromium, at 2,500 volunteers: `python -m tests.web.visit SECONDS`.

The page and its polls are real, and the servers are the tests' stage. It meets two new epochs, and
asks one question. It always makes 600 polls, but a shorter run fetches fewer certificates.
Bytes are counted at the server's socket, without TLS or TCP.
"""

import asyncio
import collections
import functools
import sys
import tempfile
from pathlib import Path

import pytest
from msgspec.structs import replace
from playwright.async_api import async_playwright

from blindpair.net import http
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Removal
from tests.support.browser import CHROMIUM, new_tab
from tests.web import stage as staged
from tests.web.world import World

SECONDS, total = float(sys.argv[1]), [0]
bodies = collections.Counter[str]()
serve, signed = staged.Stage.serve, staged.Stage.signed
received, send = http._Connection.data_received, http._Connection.send


def counted_in(self, data):
    total[0] += len(data)
    received(self, data)


def counted_out(self, reply, is_last=False):
    total[0] += len(http._head_of(reply, is_last) + reply.body)
    send(self, reply, is_last)


async def compressing(self, request):
    reply, kind = await serve(self, request), request.path.split("/")[1] or "page"
    reply = reply.compressed_for(request) if kind in ("page", "roster", "model") else reply
    bodies[kind] += len(request.body) + len(reply.body)
    bodies["calls for " + kind] += 1
    return reply


def home(machine):
    address = ".".join(map(str, machine.key[:4])) + ":7400"
    return replace(machine, url="", ohttp_config=b"", address=address)


@functools.cache
def lifelike(self, epoch):
    """Volunteers have addresses of their own, and twenty have left."""
    signed(self)
    listing = self.listings[epoch]
    machines = tuple(home(m) if m.role is Role.VOLUNTEER else m for m in listing.machines)
    gone = [m.key for m in machines if m.role is Role.VOLUNTEER][:20]
    self.listings[epoch] = replace(listing, machines=machines)
    return self.federation.sign(self.listings[epoch], dict.fromkeys(gone, Removal.GONE))


async def main(folder):
    async with staged.staging(folder) as stage, async_playwright() as playwright:
        stage.set_rules(poll_period_s=SECONDS / 600, deadline_s=90.0, poll_boundary_s=3600.0)
        stage.name_relays(stage.url, stage.url.replace("127.0.0.1", "localhost"))
        async with (
            await playwright.chromium.launch(
                executable_path=CHROMIUM, args=["--disable-gpu"]
            ) as browser,
            new_tab(browser) as tab,
        ):
            await staged.enter(tab, stage.launcher())
            await staged.prepare_to_ask(tab, "x" * 600, 300)
            asking = asyncio.create_task(staged.press(tab, "#ask"))
            for share in (0.25, 0.5, 0.25):
                await asyncio.sleep(share * SECONDS)
                print(total[0], dict(bodies), asking.done() and asking.result(), flush=True)  # noqa: T201
                stage.epoch += 1


with tempfile.TemporaryDirectory() as folder, pytest.MonkeyPatch.context() as patch:
    patch.setattr(staged, "World", lambda **_: World(volunteers=2500, operators=900))
    patch.setattr(http._Connection, "data_received", counted_in)
    patch.setattr(http._Connection, "send", counted_out)
    patch.setattr(staged.Stage, "serve", compressing)
    patch.setattr(staged.Stage, "signed", lambda self: lifelike(self, self.epoch))
    asyncio.run(main(Path(folder)))
