"""What `serve` says while a question waits, and when it calls itself healthy."""

import asyncio
import json
import os
import urllib.request
from urllib.parse import urlsplit

import aiohttp
import openai
import psutil
import pytest

from blindpair.base.errors import BlindpairError, Refused
from blindpair.client import keeping_alive
from blindpair.client.endpoint import SOCKET_FILE
from blindpair.client.events import Paused
from blindpair.client.wallet import OutOfCredit
from blindpair.net.member import background
from blindpair.protocol.polls import GatewayStatus
from blindpair.protocol.roster import Removal
from tests.client.test_endpoint import script as script
from tests.client.test_openai import CHAT, PLAIN, QUESTIONS, RESPONSES
from tests.client.test_shared_computer import running
from tests.support import agents
from tests.support.network import COMMAND
from tests.support.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")


@pytest.fixture
def go(monkeypatch):
    """It is set once three keep-alives have been sent."""

    async def write(writer, data, *, send=aiohttp.http.StreamWriter.write, **options):
        await send(writer, data, **options)
        if bytes(data).startswith((b": ", b"HTTP/1.1 10")):
            sent.append(data)
        if len(sent) == 3:
            event.set()

    sent, event = [], asyncio.Event()
    monkeypatch.setattr(keeping_alive, "EVERY_S", 0.01)
    monkeypatch.setattr(aiohttp.http.StreamWriter, "write", write)
    return event


async def ask(script, path, stream):
    api = script.api
    kind = {CHAT: api.chat.completions, PLAIN: api.completions, RESPONSES: api.responses}[path]
    reply = await kind.create(model="tiny", stream=stream, **QUESTIONS[path])
    return "".join([it.to_json() async for it in reply]) if stream else reply.to_json()


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("path", QUESTIONS)
async def test_the_official_client_reads_past_keep_alives(script, go, path, stream):
    script.steps = [go, "xyz"]
    assert '"xyz"' in await ask(script, path, stream)


@pytest.mark.parametrize("path", QUESTIONS)
@pytest.mark.parametrize(
    ("error", "status"),
    [(Refused("late", 7), 429), (Paused("late", 7), 502), (OutOfCredit("late"), 402)],
)
async def test_a_late_error_keeps_its_status(script, go, path, error, status):
    script.steps = [go, error]
    with pytest.raises(openai.APIStatusError, match="late") as failure:
        await ask(script, path, stream=False)
    assert failure.value.status_code == status


@pytest.mark.parametrize("path", QUESTIONS)
async def test_a_streams_late_refusal_is_an_error_with_its_code_and_hint(script, go, path):
    script.steps = [go, Refused("late", 7)]
    with pytest.raises(openai.APIError, match="late") as failure:
        await ask(script, path, stream=True)
    assert (failure.value.code, failure.value.body["retry_after_s"]) == ("rate_limit_exceeded", 7)


async def test_pythons_own_client_reads_past_them_too(script, go):
    script.steps, headers = [go, "xyz"], {"Content-Type": "application/json"}
    call = urllib.request.Request(f"{script.url}/{PLAIN}", b'{"prompt": "Hi"}', headers)
    with await asyncio.to_thread(urllib.request.build_opener().open, call) as reply:
        assert json.load(reply)["choices"][0]["text"] == "xyz"


@pytest.mark.parametrize(
    ("version", "caller", "status"),
    [(1, b"curl/8", 100), (1, b"OpenAI/JS 6", 102), (0, b"curl/8", 200), (1, b"okhttp/4", 200)],
)
async def test_a_caller_gets_only_what_it_is_known_to_bear(script, go, version, caller, status):
    script.steps = [go, "xyz"]
    reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(script.url).port)
    writer.write(b"POST /v1/completions HTTP/1.%d\r\nUser-Agent: %b\r\n" % (version, caller))
    writer.write(b"Host: localhost\r\nContent-Type: application/json\r\nContent-Length: 16\r\n\r\n")
    writer.write(b'{"prompt": "Hi"}')
    if status == 200:
        await eventually(lambda: script.asked)
        await asyncio.sleep(5 * keeping_alive.EVERY_S)
        go.set()
    assert int((await reader.readline()).split()[1]) == status
    writer.close()


async def test_without_a_port_it_listens_only_on_its_socket(oracle, tmp_path):
    async with running(*COMMAND, "serve", "--dir", tmp_path) as server:
        assert SOCKET_FILE.encode() in await server.stderr.readline()
        assert not psutil.Process(server.pid).net_connections("inet")
        assert oracle.widen.called  # since its questions wait
        connector = aiohttp.UnixConnector(os.fspath(tmp_path / SOCKET_FILE))
        async with aiohttp.ClientSession(connector=connector) as web:
            assert (await web.get("http://localhost/v1/models")).status == 200


async def test_health_follows_whether_a_question_could_be_asked(front, tmp_path, monkeypatch):
    async def becomes(status, words):
        while True:
            async with web.get(url.removesuffix("/v1") + "/health") as reply:
                if (reply.status, words in await reply.text()) == (status, True):
                    return
            await asyncio.sleep(0.05)

    async def refuse(*_):
        raise OutOfCredit("your group has no credit left")

    client = await front.client(tokens=1)
    async with (
        asyncio.timeout(120),
        agents.served(client, tmp_path) as url,
        aiohttp.ClientSession() as web,
    ):
        await becomes(503, "no gateway")
        async with background(client.stay_online()):
            await becomes(200, "ok")
            front.status = GatewayStatus(lacks_pairs=True)
            await becomes(503, "cut off")
            front.status = GatewayStatus()

            credit = await front.wallet.take(client.mirror.roster)
            monkeypatch.setattr(front.wallet, "_draw", refuse)
            with pytest.raises(BlindpairError):
                await front.wallet.top_up(client.mirror.roster)
            await becomes(503, "no credit left")
            await front.wallet.give_back(credit)
            await becomes(200, "ok")

            monkeypatch.setattr("blindpair.client.mirror._LEAST_GAP_S", 0)
            front.removals = dict.fromkeys(client.mirror.roster.dealers, Removal.GONE)
            await client.mirror.refresh()
            await becomes(503, "too few volunteers")
    client.hang_up()
    assert (front.honest.charges, front.draws) == (0, set())
