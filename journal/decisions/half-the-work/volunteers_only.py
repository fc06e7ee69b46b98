"""Real volunteers, 20 ms apart over TLS, with no server but a played gateway.

    python volunteers_only.py BATCH SECONDS [VOLUNTEERS [MODEL]]     (from the root of any release)

Each pair always holds BATCH answers of 600 + 300 tokens, so no admission rule can change the load.
With SECONDS 0 it asks each seat once, and counts all the work, whenever that is done.
It is light enough for several variants to run at once, which is how to compare them.
"""

import asyncio
import functools
import gc
import os
import random
import signal
import sys
import time
from collections import Counter
from types import SimpleNamespace

import uvloop
from nacl.bindings import crypto_scalarmult_base

sys.path.insert(0, os.getcwd())
from blindpair.base.codec import encode
from blindpair.model import catalogue, reference
from blindpair.mpc.replay import warm_up
from blindpair.net.links import Links, listen_on
from blindpair.protocol.assignment import Committee
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.dispatch import AdvertisedCapacity, Ended, Tokens, decode_from_volunteer
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Seat
from blindpair.volunteer.capacity import Capacity
from blindpair.volunteer.channels import Engine
from blindpair.volunteer.core import Equipment
from blindpair.volunteer.limits import Throttle
from blindpair.volunteer.switchboard import Switchboard
from blindpair.volunteer.threads import Threads
from blindpair_lab.local.processes import die_with
from tests.support import asking as askings_module
from tests.support.asking import Asking
from tests.support.federation import Federation, operator_of

if before := os.environ.get("BEFORE"):
    exec(open(before).read(), {})
BATCH, SECONDS, FILLING_S, ONE_WAY_S = int(sys.argv[1]), int(sys.argv[2]), 30, 0.01
VOLUNTEERS, NAME = int((sys.argv[3:] or [4])[0]), (sys.argv[4:] or ["tiny"])[0]
MODEL = askings_module.MODEL = catalogue.load(NAME)
reference.answer = functools.cache(reference.answer)
PROMPT = os.urandom(300).hex()


def listener():
    socket = listen_on("127.0.0.1", 0)
    return socket, "%s:%d" % socket.getsockname()


federation = Federation(model_digest=MODEL.digest).populate(0)
gateway_socket, address = listener()
gateway = federation.add(Role.GATEWAY, "gate", address=address)
volunteers = {}
for number in range(VOLUNTEERS):
    secret, (own, _), (delayed, address) = os.urandom(32), listener(), listener()
    entry = {"sealing_key": crypto_scalarmult_base(secret), "address": address}
    volunteers[federation.add(Role.VOLUNTEER, operator_of(number), None, **entry).key] = secret, own, delayed
if hasattr(askings_module, "with_seats"):
    federation.config = askings_module.with_seats(federation.config)
directory = Directory(federation.config)
directory.add_roster(federation.roster().signed)
roster = directory.newest


async def volunteer(key):
    async def identify(peer):
        return roster[peer]

    (secret, own, _), signer = volunteers[key], federation.signers[key]
    follower = SimpleNamespace(directory=directory, identify=identify, letters=asyncio.Queue(), changed=asyncio.Event().wait, is_replaced=False)
    member = SimpleNamespace(follower=follower, links=Links(signer), signer=signer)
    secrets, clocks = {crypto_scalarmult_base(secret): secret}, (time.monotonic, time.time)
    equipment = Equipment(signer, secrets, {MODEL.digest: MODEL}, Capacity(99, 99), Engine(), *clocks, os.urandom)
    throttle = Throttle(time.monotonic, time.process_time, *[float("inf")] * 3)

    async def look_up(address):
        return address

    later = [SimpleNamespace(addresses=SimpleNamespace(look_up=look_up), own_port=0)] * ("whereabouts" in Switchboard.__init__.__annotations__)
    board = Switchboard(member, equipment, throttle, Threads(1, throttle), *later)
    if hook := os.environ.get("HOOK"):
        exec(open(hook).read(), {})
    gc.set_threshold(20_000)
    async with member.links.serve(own, board.accept, board.slots):
        await board.run()


async def wires():
    loop = asyncio.get_running_loop()

    async def carry(reader, writer):
        line = asyncio.Queue()

        async def deliver():
            while (item := await line.get())[1]:
                await asyncio.sleep(item[0] - loop.time())
                writer.write(item[1])
            writer.close()

        delivering = asyncio.create_task(deliver())
        while data := await reader.read(2**20):
            line.put_nowait((loop.time() + ONE_WAY_S, data))
        line.put_nowait((0, b""))
        await delivering

    async def connect(own, reader, writer):
        far_reader, far_writer = await asyncio.open_connection(*own.getsockname(), limit=2**20)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer), return_exceptions=True)

    for _, own, delayed in volunteers.values():
        await asyncio.start_server(functools.partial(connect, own), sock=delayed, limit=2**20)
    await asyncio.Event().wait()


def forked(main):
    parent = os.getpid()
    if not (pid := os.fork()):
        die_with(parent)
        uvloop.run(main())
        os._exit(1)
    return pid


async def play(pids):
    links, nonces, askings, counts, times = {}, {}, {}, Counter(), []

    async def hear(link):
        links[link.peer] = link
        while True:
            for message in decode_from_volunteer(await link.receive()):
                if isinstance(message, AdvertisedCapacity):
                    nonces[link.peer] = message.nonce
                elif isinstance(message, Tokens | Ended):
                    askings[message.manifest].hear(link.peer, message)

    async def seat(pair, delay_s):
        await asyncio.sleep(delay_s)
        judges = tuple(judge.key for judge in roster.listed(Role.JUDGE)[:3])
        while True:
            dealers = tuple(random.sample([key for key in volunteers if key not in pair], 2))
            asking, began_s = Asking(roster, Committee(pair, dealers, judges), nonces, 300, PROMPT), time.monotonic()
            askings[asking.id] = asking
            for place in Seat:
                links[asking.committee.members[place]].post(encode(asking.run(place)))
            while not asking.has_ended():
                await asyncio.sleep(0.25)
            counts["exact" if asking.is_answered() else "failed"] += 1
            times.append(time.monotonic() - began_s)
            if not SECONDS:
                return

    def reading():
        used_s = sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)  # each process's own clock
        sealed = sum(len(it.sealed) for asking in askings.values() for it in asking.tokens[0])
        return used_s, sealed / SEALED_TOKEN_BYTES / 300

    async with Links(federation.signers[gateway.key]).serve(gateway_socket, hear):
        while len(nonces) < len(volunteers):
            await asyncio.sleep(0.1)
        seats = [asyncio.create_task(seat(pair, (25 if SECONDS else 3) * n / BATCH)) for pair in roster.pairs[: int(os.environ.get("PAIRS", 99))] for n in range(BATCH)]
        await asyncio.sleep(FILLING_S * bool(SECONDS))
        first, _ = reading(), await (asyncio.sleep(SECONDS) if SECONDS else asyncio.gather(*seats))
        used_s, answers = (late - early for late, early in zip(reading(), first))
        print(os.path.basename(os.getcwd()), sys.version[:4], os.environ.get("NOTE", ""), NAME, BATCH, f"{used_s / answers:.3f} core-seconds an answer, {answers / (SECONDS or max(times)):.2f} a second, {max(times, default=0):.0f} s at most,", dict(counts))
        for task in seats:
            task.cancel()


warm_up(MODEL)
reference.answer(MODEL, PROMPT, 7, 300)
from blindpair_lab.bench.engine_bench import Job, _record_scripts
_record_scripts(MODEL, Job(640, 300))
gc.freeze()
pids = [forked(functools.partial(volunteer, key)) for key in volunteers] + [forked(wires)]
try:
    uvloop.run(play(pids[:-1]))
finally:
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
