"""`bench front relay`, before a gateway that opens nothing.

`python -m tests.relay.speed STOLEN SECONDS RATE...`
"""

import asyncio
import multiprocessing
import os
import subprocess
import sys
import tempfile
from functools import partial

import psutil
import uvloop

from blindpair.net import bursts, http
from blindpair.net.calls import Caller
from blindpair.ops.roles import allow_many_files
from blindpair.protocol import ohttp, polls
from blindpair.protocol.config import Role
from blindpair.relay.service import Relay
from blindpair_lab.bench import callers, front, starving
from tests.support.federation import Federation

FEDERATION = Federation()
GATEWAY = FEDERATION.add(Role.GATEWAY, "gate", url="http://127.0.0.1:7001").key


async def gateway():
    async def answer(request):
        await asyncio.sleep(0.15)
        return http.Reply(b"r" * (len(request.body) // 2176 * 1120), "a/b")

    paths = polls.BATCH_PATH, ohttp.GATEWAY_PATH
    routes = [http.Route("POST", path, answer, None, 2**20) for path in paths]
    async with http.serve("127.0.0.1", 7001, routes):
        await asyncio.Event().wait()


async def relay(pem):
    roster, tls = FEDERATION.roster(), http.server_tls(pem)
    async with Caller() as caller:
        routes = Relay(caller, lambda: roster).routes()
        async with http.serve("127.0.0.1", 7000, routes, tls):
            bursts.collect_seldom()
            await bursts.work_in_bursts()


def start(role):
    fork = multiprocessing.get_context("fork")
    (process := fork.Process(target=lambda: uvloop.run(role()), daemon=True)).start()
    return psutil.Process(process.pid)


if __name__ == "__main__":
    allow_many_files()
    load = front.Load(list(map(int, sys.argv[3:])), 0, 1, int(sys.argv[2]), float(sys.argv[1]))
    poll = callers.post(ohttp.relay_path(GATEWAY), ohttp.REQUEST_TYPE, os.urandom(2176))
    with tempfile.NamedTemporaryFile() as pem:
        certify = [*front._CERTIFY.split(), "-keyout", pem.name, "-out", pem.name]
        subprocess.run(certify, check=True, capture_output=True)
        server, _ = start(partial(relay, pem.name)), start(gateway)
        with starving.set_apart(server, load.stolen):
            offer = front._offer({"": [server]}, 7000, 2 * [partial(bytes, poll)], True, load)
            print(*asyncio.run(offer), sep="\n")  # noqa: T201
