"""A real relay before a made-up gateway: `PYTHONPATH=. python curb.py stall|flood GROWTH`.

In a stall, 2,000 people share an address, and the gateway refuses all for 0.4 s. In a flood, the
gateway serves 1,500 polls a second, one address offers 3,500, and 300 people have their own.
Each answered poll raises the curb by GROWTH, which is 0 in the relay as it is.
"""
import asyncio, collections, multiprocessing, random, resource, sys, time
import uvloop
from blindpair.base.errors import Unavailable
from blindpair.net import http
from blindpair.net.calls import Caller
from blindpair.net.links import listen_on
from blindpair.protocol import ohttp, polls
from blindpair.relay.service import Relay
from tests.relay.test_relay import Federation, add_gateway, raw_post

IS_FLOOD, GROWTH, BEGAN_S = sys.argv[1] == "flood", float(sys.argv[2]), time.time()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
at_gateway, at_relay, federation = listen_on("127.0.0.1", 0), listen_on("127.0.0.1", 0), Federation()
path = ohttp.relay_path(add_gateway(federation, at_gateway.getsockname()[1]))
poll = raw_post(path, ohttp.REQUEST_TYPE, bytes(2176)).replace(b"Connection: close\r\n", b"")
roster, lost, moved = federation.roster(), collections.Counter(), set()

class Growing(Relay):
    async def _relay(self, request):
        reply = await super()._relay(request)
        for url in self._curbs:
            self._curbs[url] += GROWTH * (reply.status == 200)
        return reply

async def answer(request):
    count = len(request.body) // 2176
    if IS_FLOOD:
        time.sleep(count / 1500)
    elif 6 < time.time() - BEGAN_S < 6.4:
        raise Unavailable("stalled")
    await asyncio.sleep(0.15)
    return http.Reply(b"x" * 1120 * count, "a/b")

async def gateway():
    routes = [http.Route("POST", it, answer, None, 99999) for it in (polls.BATCH_PATH, ohttp.GATEWAY_PATH)]
    async with http.serve_on(at_gateway, routes):
        await asyncio.sleep(60)

async def relay():
    async with Caller() as caller, http.serve_on(at_relay, Growing(caller, lambda: roster).routes()):
        await asyncio.sleep(60)

async def person(address, is_counted):
    await asyncio.sleep(phase_s := random.random())
    in_a_row, writer = 0, None
    for second in range(2, 18):
        await asyncio.sleep(BEGAN_S + second + phase_s - time.time())
        try:
            if not writer or reader.at_eof():
                reader, writer = await asyncio.open_connection(*at_relay.getsockname(), local_addr=(address, 0))
            writer.write(poll)
            head = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(head.split()[-1]))
        except (OSError, EOFError):
            head, writer = b"", None
        in_a_row = in_a_row + 1 if is_counted and head[9:12] != b"200" else 0
        lost[second] += bool(in_a_row)
        moved.update([phase_s] if in_a_row == 2 else [])

async def main():
    crowd = [person("127.0.0.1", not IS_FLOOD) for _ in range(3500 if IS_FLOOD else 2000)]
    await asyncio.gather(*crowd, *(person(f"127.1.{n // 200}.{n % 200 + 1}", True) for n in range(300 * IS_FLOOD)))
    print(sys.argv[1:], "lost", lost.total(), list(lost.values()), "lost two in a row", len(moved))

servers = [multiprocessing.Process(target=lambda it=it: uvloop.run(it()), daemon=True) for it in (gateway, relay)]
for server in servers:
    server.start()
uvloop.run(main())
