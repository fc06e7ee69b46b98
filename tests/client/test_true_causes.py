"""What an asker is told names the true cause, and says rightly whether to try again."""

import asyncio
import codecs
import contextlib
import errno
import socket
import sys
from pathlib import Path
from typing import Any
from unittest import mock

import aiohttp
import openai
import pytest

from blindpair.base.errors import BadInput, BlindpairError, Refused
from blindpair.client import agent_process, agent_socket, keeping_alive, settings
from blindpair.client.endpoint import SOCKET_FILE, Endpoint
from blindpair.client.events import error_for
from blindpair.client.messages import decode_greeting
from blindpair.client.replay import Replay
from blindpair.client.wallet import UnknownCode
from blindpair.net.member import background
from blindpair.ops import sites
from blindpair.ops.commands import main
from blindpair.ops.commands.arguments import read_prompt
from blindpair.protocol.polls import Reason, Refusal
from tests.client.test_endpoint import Script
from tests.client.test_endpoint import script as script
from tests.client.test_leaving import Line, ask_at
from tests.support import agents
from tests.support.front import Front, signed_in, stock
from tests.support.person import ANSWER

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")
SETTINGS = 'config = "config"\r\ncode = "code"\r\ndir = "me"\r\n'


@pytest.mark.parametrize(
    ("error", "status", "hint"),
    [
        (error_for(Refusal(Reason.TOO_LONG, 7, 300, may_pass=True)), 429, "7"),
        (error_for(Refusal(Reason.TOO_LONG, 7, 300)), 400, None),
        (UnknownCode("the member's code is not known"), 401, None),
    ],
)
async def test_only_the_impossible_gets_400(
    script: Script, error: BlindpairError, status: int, hint: str | None
) -> None:
    script.steps = [error]
    with pytest.raises(openai.APIStatusError) as failure:
        await script.api.completions.create(model="tiny", prompt="Hi", max_tokens=400)
    reply = failure.value.response
    assert (reply.status_code, reply.headers.get("Retry-After")) == (status, hint)


async def test_damaged_settings_are_no_fault_of_the_request(script: Script, tmp_path: Path) -> None:
    (tmp_path / settings.SETTINGS_FILE).write_text("[")
    with pytest.raises(openai.InternalServerError, match=r"503.*client\.toml"):
        await script.api.completions.create(model="tiny", prompt="Hi")


@pytest.mark.parametrize("fault", ["damaged", "No space"])
async def test_health_fails_with_the_wallet(front: Front, tmp_path: Path, fault: str) -> None:
    async def health() -> tuple[int, str]:
        async with web.get(url.removesuffix("/v1") + "/health") as reply:
            return reply.status, await reply.text()

    client = await front.client(tokens=0)
    client.wallet = await stock(front, tmp_path, 2)
    async with (
        agents.served(client, tmp_path) as url,
        aiohttp.ClientSession() as web,
        background(client.stay_online()),
        asyncio.timeout(120),
    ):
        while (await health())[0] != 200:  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        with contextlib.ExitStack() as stack:
            if fault == "damaged":
                (tmp_path / "wallet").write_bytes(b"")
                async with web.post(f"{url}/completions", json={"prompt": "Hi"}) as reply:
                    assert (reply.status, str(tmp_path) in await reply.text()) == (503, True)
            else:
                full = OSError(errno.ENOSPC, "No space left on device")
                stack.enter_context(mock.patch("tempfile.TemporaryFile", side_effect=full))
            status, words = await health()
    client.hang_up()
    assert (status, fault in words) == (503, True)


async def test_an_agent_that_cannot_get_online_tells_all_who_wait_for_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def fail(*_: object) -> None:
        for caller in callers:
            caller.connect(agent_socket.SOCKET_FILE)
        raise Refused("no relay gave us a roster", 10)

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(agent_process, "_serve", fail)
    monkeypatch.setattr(asyncio.get_running_loop(), "add_signal_handler", mock.Mock())
    with contextlib.ExitStack() as stack:
        callers = [stack.enter_context(socket.socket(socket.AF_UNIX)) for _ in range(7)]
        with pytest.raises(Refused):
            await agent_process._run(mock.Mock(), agent_socket.stop_mark(Path()), mock.Mock())
        said: list[Any] = [decode_greeting(it.recv(999)) for it in callers]
    assert [type(it.error()) for it in said] == [Refused] * 7


def test_a_slow_replay_is_no_part_of_the_time_to_be_accepted() -> None:
    async def slowly(*_: object) -> Replay:
        await asyncio.sleep(100)
        return Replay(ANSWER)

    async def scene(client: Any) -> None:
        client._replay_by = slowly
        await ask_at(client, 50, now=True)

    assert Line().play(scene).gateway.charges == 1


async def test_a_second_serve_leaves_the_first_its_socket(script: Script, tmp_path: Path) -> None:
    async with Endpoint(tmp_path).listen_in_folder():
        with pytest.raises(BadInput, match="another `serve` listens"):
            async with Endpoint(tmp_path).listen_in_folder():
                pass
        connector = aiohttp.UnixConnector(str(tmp_path / SOCKET_FILE))
        async with aiohttp.ClientSession(connector=connector) as web:
            assert (await web.get("http://localhost/v1/models")).status == 200
    async with Endpoint(tmp_path).listen_in_folder():
        pass


@pytest.mark.parametrize(
    ("caller", "is_bounded"),
    [("python-requests/2", True), ("", True), ("AsyncOpenAI/Python 2", False)],
)
async def test_pythons_own_client_gets_under_a_hundred_interim_responses(
    caller: str, is_bounded: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(keeping_alive, "EVERY_S", 0)
    write = mock.AsyncMock(side_effect=[None] * 200 + [ConnectionError])
    request = mock.Mock(headers={"User-Agent": caller}, version=aiohttp.HttpVersion11)
    request.writer.write = write
    await keeping_alive.send_interim_responses(request)
    assert write.call_count == (90 if is_bounded else 201)


@pytest.mark.parametrize(
    "load", [settings.load, lambda it: sites.read_settings(it, settings.Settings)]
)
def test_settings_may_begin_with_a_byte_order_mark(tmp_path: Path, load: Any) -> None:
    (file := tmp_path / settings.SETTINGS_FILE).write_bytes(SETTINGS.encode("utf-8-sig"))
    assert load(file).code == "code"
    file.write_bytes(SETTINGS.encode("utf-16"))
    with pytest.raises(BadInput, match="not valid UTF-8"):
        load(file)


def test_nor_is_one_part_of_a_question(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (file := tmp_path / "question").write_bytes(codecs.BOM_UTF8 + b"why")
    with file.open() as piped:
        monkeypatch.setattr(sys, "stdin", piped)
        assert read_prompt("-") == "why"


@pytest.mark.parametrize(
    "error", [OSError(errno.ELOOP, "a loop of links", "me"), OSError(errno.EROFS, "read-only")]
)
def test_a_file_that_cannot_be_used_gets_a_sentence(
    error: OSError, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(main, "app", mock.Mock(side_effect=error))
    monkeypatch.setattr(main, "traces", mock.Mock())
    with pytest.raises(SystemExit, match=f"cannot use .*{error.strerror}"):
        main.main()


def test_and_it_is_named_as_its_owner_knows_it(tmp_path: Path) -> None:
    (tmp_path / settings.SETTINGS_FILE).mkdir(0o700)
    with pytest.raises(BlindpairError, match=f"{tmp_path / settings.SETTINGS_FILE}"):
        agent_socket.open_line(tmp_path)


async def test_an_agent_that_loses_the_race_hangs_up_though_a_fork_holds_its_line(
    front: Front, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    signed_in(front, tmp_path)
    ours, theirs = socket.socketpair()
    monkeypatch.setattr(socket, "socketpair", lambda: (ours, theirs))
    with ours, theirs.dup(), settings.lock(tmp_path / agent_socket.LOCK_FILE):
        agent_socket._start(tmp_path, agent_socket.stop_mark(tmp_path)).settimeout(60)
        assert ours.recv(1) == b""
