"""Real volunteers, 20 ms apart through a tunnel, and where each exchange's time goes.

    cc -O2 -o line line.c      (here; the rest from the root of any release, as root)
    CORES=4 LABELS=1 unshare -n python exchanges.py BATCH SECONDS VOLUNTEERS

HOOK names variants in this folder, such as `phase,slice`. STALL stops the tunnel once a second, for
so many seconds on average. LOSS and MTU are the tunnel's. The last core is for it and the gateway.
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

import tempfile, timeline
HERE, OUT = os.path.dirname(os.path.abspath(__file__)), tempfile.mkdtemp()
*CORES, OURS = sorted(os.sched_getaffinity(0))
CORES = CORES[: int(os.environ.get("CORES", 99))]
timeline.tap()
if os.environ.get("LABELS") == "2": timeline.finer()
if before := os.environ.get("BEFORE"):
    exec(open(before).read(), {})
BATCH, SECONDS, FILLING_S, ONE_WAY_S = int(sys.argv[1]), int(sys.argv[2]), 7, 0.01
VOLUNTEERS, NAME = int((sys.argv[3:] or [4])[0]), (sys.argv[4:] or ["tiny"])[0]
MODEL = askings_module.MODEL = catalogue.load(NAME)
reference.answer = functools.cache(reference.answer)
PROMPT = os.urandom(300).hex()


import subprocess
subprocess.run(["ip", "-batch", "-"], text=True, check=True, input=f"link set lo up\ntuntap add line mode tun\naddr add 10.9.0.1/24 dev line\nlink set line up mtu {os.environ.get('MTU', 60000)} txqueuelen 10000\n")


def listener():
    socket = listen_on("10.9.0.1", 0)
    return socket, "10.9.0.2:%d" % socket.getsockname()[1]


federation = Federation(model_digest=MODEL.digest).populate(0)
gateway_socket, address = listener()
gateway = federation.add(Role.GATEWAY, "gate", address=address)
volunteers = {}
for number in range(VOLUNTEERS):
    secret, (own, address), delayed = os.urandom(32), listener(), None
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
    for hook in os.environ.get("HOOK", "").replace(",", " ").split():
        exec(open(f"{HERE}/{hook}.py").read(), {"board": board})
    timeline.keep(OUT, key, roster.partner(key))
    gc.set_threshold(20_000)
    await asyncio.sleep(random.random() / 4)
    async with member.links.serve(own, board.accept, board.slots):
        await board.run()


def forked(main):
    parent = os.getpid()
    if not (pid := os.fork()):
        die_with(parent)
        os.sched_setaffinity(0, CORES)
        if os.environ.get('SETSID'): os.setsid()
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

    async def seat(pair, length):
        await asyncio.sleep(3 * random.random())
        judges = tuple(judge.key for judge in roster.listed(Role.JUDGE)[:3])
        while True:
            dealers = tuple(random.sample([key for key in volunteers if key not in pair], 2))
            asking, began_s = Asking(roster, Committee(pair, dealers, judges), nonces, length, PROMPT), time.monotonic()
            length = 300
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
        seats = [asyncio.create_task(seat(pair, LENGTHS[n])) for pair in roster.pairs[: int(os.environ.get("PAIRS", 99))] for n in range(BATCH)]
        await asyncio.sleep(FILLING_S * bool(SECONDS))
        from_s = time.monotonic()
        first, _ = reading(), await (asyncio.sleep(SECONDS) if SECONDS else asyncio.gather(*seats))
        used_s, answers = (late - early for late, early in zip(reading(), first))
        print(os.path.basename(os.getcwd()), sys.version[:4], os.environ.get("NOTE", ""), NAME, BATCH, f"{used_s / answers:.3f} core-seconds an answer, {answers / (SECONDS or max(times)):.2f} a second, {max(times, default=0):.0f} s at most,", dict(counts))
        until_s = time.monotonic()
        for pid in pids:
            os.kill(pid, signal.SIGUSR1)
        time.sleep(0.7)
        timeline.tell(OUT, from_s, until_s, ONE_WAY_S)
        print("  ", *subprocess.run("nstat -asz TcpRetransSegs TcpOutSegs UdpOutDatagrams TcpExtTCPDSACKRecv TcpExtTCPLossProbes | awk 'NR>1{print $1,$2}'; echo detours; ss -uanH | wc -l", shell=True, capture_output=True, text=True).stdout.split())
        for task in seats:
            task.cancel()


warm_up(MODEL)
LENGTHS = [300 - 260 * n // BATCH for n in range(BATCH)]
for length in LENGTHS:
    reference.answer(MODEL, PROMPT, 7, length)
from blindpair_lab.bench.engine_bench import Job, _record_scripts
for length in LENGTHS:
    _record_scripts(MODEL, Job(640, length))
gc.freeze()
pids = [forked(functools.partial(volunteer, key)) for key in volunteers]
import subprocess
os.sched_setaffinity(0, [OURS])
pids.append((line := subprocess.Popen(["env", "-u", "LD_PRELOAD", "chrt", "-f", "5", f"{HERE}/line", str(ONE_WAY_S), os.environ.get("LOSS", "0")])).pid)
if os.environ.get("STALL"):
    import threading
    def stall():
        while True:
            time.sleep(random.expovariate(1))
            line.send_signal(signal.SIGSTOP); time.sleep(random.expovariate(1 / float(os.environ["STALL"]))); line.send_signal(signal.SIGCONT)
    threading.Thread(target=stall, daemon=True).start()
try:
    uvloop.run(play(pids[:-1]))
finally:
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
