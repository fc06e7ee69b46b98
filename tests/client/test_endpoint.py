"""`serve`, through the official package: against a real network, and against a scripted client."""

import asyncio
import contextlib
import os
import socket
import subprocess
from collections.abc import AsyncIterator, Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any, cast
from unittest.mock import Mock
from urllib.parse import urlsplit

import aiohttp
import msgspec
import openai
import psutil
import pytest
from hypothesis import given
from hypothesis import strategies as st

from blindpair.base.errors import BadInput, BlindpairError, Refused
from blindpair.client import loopback
from blindpair.client.agent import ASKS_AT_ONCE
from blindpair.client.client import Client, Listener
from blindpair.client.completions import ChatCompletion, Completion
from blindpair.client.endpoint import Endpoint
from blindpair.client.events import Failed, InParts, Paused, Piece, TooLong
from blindpair.client.inquiry import Inquiry
from blindpair.client.keepsakes import Keepsakes
from blindpair.client.notes import PILOT
from blindpair.client.responses import Response
from blindpair.client.unanswered import Unanswered
from blindpair.client.wallet import OutOfCredit
from blindpair.model import catalogue, reference
from blindpair.protocol.config import Rules, with_model
from blindpair_lab.local.processes import die_with
from tests.support import agents
from tests.support.network import COMMAND, LocalNetwork
from tests.support.waiting import eventually

# The package warns that plain completions are old, and we offer them all the same.
pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")

RULES = Rules("tiny", bytes(32))
PROMPT = "¿Puede mi casero cambiar la cerradura?"
CHAT: Any = [{"role": "user", "content": PROMPT}]


def expected(seed: int, max_tokens: int, prompt: str = PROMPT) -> str:
    return reference.answer(catalogue.load("tiny"), prompt, seed, max_tokens)


@pytest.fixture(scope="module")
def served(network: LocalNetwork) -> Iterator[openai.OpenAI]:
    command, tests_pid = [*COMMAND, "serve", f"--dir={network.root}", "--port=0"], os.getpid()
    with subprocess.Popen(
        command, stderr=subprocess.PIPE, text=True, preexec_fn=lambda: die_with(tests_pid)
    ) as server:
        assert server.stderr
        url = server.stderr.readline().split()[2].rstrip(".")
        assert "their own log" in server.stderr.readline()
        assert "pilot" in server.stderr.readline()
        listening = [c for c in psutil.Process(server.pid).net_connections() if not c.raddr]
        assert [each.laddr[0] for each in listening] == ["127.0.0.1"]
        yield openai.OpenAI(base_url=url, api_key="unused")
        server.terminate()
        assert (server.stderr.read(), server.wait()) == ("", 0)


def test_a_completion_equals_the_reference_and_counts_bytes(served: openai.OpenAI) -> None:
    assert [model.id for model in served.models.list()] == [served.models.retrieve("tiny").id]
    reply = served.completions.create(model="tiny", prompt=PROMPT, seed=3, max_tokens=12)
    assert (reply.choices[0].text, reply.choices[0].finish_reason) == (expected(3, 12), "length")
    assert reply.usage
    assert (reply.usage.prompt_tokens, reply.usage.total_tokens) == (39, 51)


def test_a_streamed_chat_equals_the_reference(served: openai.OpenAI) -> None:
    with served.chat.completions.stream(
        model="tiny",
        messages=CHAT,
        seed=4,
        max_completion_tokens=20,
        stream_options={"include_usage": True},
    ) as stream:
        stream.until_done()
        whole = stream.current_completion_snapshot
    assert (whole.choices[0].message.content, whole.choices[0].message.role) == (
        expected(4, 20),
        "assistant",
    )
    assert whole.usage
    assert whole.usage.completion_tokens == 20


def test_a_stop_cuts_the_reference_and_what_is_ignored_is_named(served: openai.OpenAI) -> None:
    whole = expected(5, 32)
    reply = served.chat.completions.create(
        model="tiny",
        messages=CHAT,
        seed=5,
        max_tokens=32,
        stop=whole[9:13],
        temperature=0,
        user="a",
    )
    assert reply.choices[0].message.content == whole.partition(whole[9:13])[0]
    assert reply.choices[0].finish_reason == "stop"
    assert reply.to_dict()["blindpair"] == {
        "ignored": ["temperature", "user"],
        "dropped_messages": 0,
        "pilot": 1,
        "warnings": [PILOT.words],
    }


class Script:
    """In place of a client: each ask yields these pieces, or raises, or waits for these events."""

    def __init__(self) -> None:
        self.steps: list[str | BlindpairError | asyncio.Event | InParts] = ["ab", "c"]
        self.asked: list[tuple[str, int | None, int]] = []
        self.url = ""
        self.mirror, self.unanswered = Mock(config=Mock(rules=RULES)), Unanswered()
        self.in_parts, self.hides_in_s, self.keepsakes = True, 0, Keepsakes()
        self.ends: list[str] = []

    @property
    def api(self) -> openai.AsyncOpenAI:
        return openai.AsyncOpenAI(base_url=self.url, api_key="unused", max_retries=0)

    async def ask(
        self,
        prompt: str,
        *,
        seed: int | None,
        max_tokens: int,
        temperature: float,
        in_parts: bool,
        on_progress: Listener,
        on_rules: Callable[[Rules], None],
        **_: object,
    ) -> AsyncIterator[Piece]:
        on_rules(self.mirror.config.rules)
        assert temperature == 1
        self.in_parts = in_parts
        self.asked.append((prompt, seed, max_tokens))
        try:
            for step in self.steps:
                if isinstance(step, BlindpairError):
                    raise step
                if isinstance(step, asyncio.Event):
                    await step.wait()
                elif isinstance(step, InParts):
                    on_progress(step)
                else:
                    yield Piece(0, len(step), step, tokens=step)
        except (asyncio.CancelledError, GeneratorExit):
            self.ends.append("dropped")
            raise
        self.ends.append("fetched")


@pytest.fixture
async def script(tmp_path: Path) -> AsyncIterator[Script]:
    script = Script()
    async with agents.served(cast(Client, script), tmp_path) as script.url:
        yield script


async def test_a_longer_chat_is_one_prompt_and_usual_values_are_taken(script: Script) -> None:
    turns: Any = [
        {"role": "system", "content": "Be kind."},
        {"role": "user", "content": [{"type": "text", "text": "Hi"}]},
    ]
    reply = await script.api.chat.completions.create(
        model="tiny", seed=0, messages=turns, temperature=1.0, n=1, stop=None, logprobs=False
    )
    assert reply.choices[0].message.content == "abc"
    assert script.asked == [("system: Be kind.\nuser: Hi\nassistant: ", 0, 300)]


@pytest.mark.parametrize("max_tokens", [None, 300])
async def test_a_chat_that_does_not_fit_is_refused_and_loses_no_message(
    script: Script, max_tokens: int | None
) -> None:
    sizes = (("user", 600), ("assistant", 300), ("user", 20))
    turns: Any = [{"role": role, "content": "x" * size} for role, size in sizes]
    with pytest.raises(openai.BadRequestError, match="truncation") as refusal:
        await script.api.chat.completions.create(
            model="tiny", messages=turns, max_tokens=max_tokens
        )
    assert (refusal.value.code, script.asked) == ("context_length_exceeded", [])
    await script.api.chat.completions.create(model="tiny", messages=turns, max_tokens=50)
    assert script.asked[0][0].count("x") == 920


def test_an_endpoint_that_trims_does_so_unless_a_request_forbids_it() -> None:
    chat = {"messages": [{"role": "user", "content": "x" * 600}] * 2}
    trimmed = ChatCompletion(msgspec.json.encode(chat), RULES, 0, trims=True)
    assert trimmed.prompt == "x" * 600
    body = msgspec.json.encode({**chat, "truncation": "disabled"})
    with pytest.raises(BadInput, match="context length"):
        ChatCompletion(body, RULES, 0, trims=True)


async def test_a_long_chat_loses_its_oldest_messages_and_says_so(script: Script) -> None:
    """If it asks for that."""
    create = partial(script.api.chat.completions.create, extra_body={"truncation": "auto"})
    turns: Any = [{"role": "user", "content": f"{n:0293}", "name": "a"} for n in range(500)]
    turns.insert(0, {"role": "system", "content": "Be kind."})
    reply = await create(model="tiny", messages=turns)
    assert reply.to_dict()["blindpair"] == {"ignored": [], "dropped_messages": 498}
    assert (
        script.asked[0][0] == f"system: Be kind.\nuser: {498:0293}\nuser: {499:0293}\nassistant: "
    )
    with pytest.raises(openai.BadRequestError):
        await create(model="tiny", messages=turns, max_tokens=900)


async def test_the_answer_is_fetched_past_a_stop_and_may_then_fail(script: Script) -> None:
    fetched = asyncio.Event()
    script.steps = ["a.", ".b", fetched, Failed("lost")]
    stream = await script.api.completions.create(
        model="tiny", prompt=["Hi"], stop="..", stream=True
    )
    assert [(await anext(stream)).choices[0].text for _ in range(2)] == ["a", ""]
    rest = asyncio.ensure_future(anext(stream))
    assert not (await asyncio.wait([rest], timeout=0.2))[0]
    fetched.set()
    with pytest.raises(openai.APIError, match="lost"):  # just as it would before the stop
        await rest


@pytest.mark.parametrize("text", ["a..b", "a.b."])
async def test_a_failure_is_reported_alike_before_and_after_a_stop(
    script: Script, text: str
) -> None:
    """Otherwise a gateway would learn from the program's retry whether the stop had come."""
    script.steps = [text, Failed("lost")]
    with pytest.raises(openai.InternalServerError, match="lost"):
        await script.api.completions.create(model="tiny", prompt="Hi", stop="..")


@pytest.mark.parametrize(("shown", "end"), [("", "dropped"), ("a.", "fetched")])
async def test_a_program_that_hangs_up_shows_nobody_how_far_it_had_read(
    script: Script, shown: str, end: str
) -> None:
    """One that has read nothing has nothing to give away, and its question must not set off."""
    script.steps = [*shown, more := asyncio.Event(), "b", "c", "d"]
    address = urlsplit(script.url)
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    body = b'{"prompt": "Hi", "stream": true}'
    writer.write(b"POST /v1/completions HTTP/1.1\r\nHost: localhost\r\n")
    writer.write(b"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n" % len(body) + body)
    await (reader.readuntil(b'"text":"."') if shown else eventually(lambda: script.asked))
    writer.write_eof()
    await reader.read()  # The endpoint has noticed.
    writer.close()
    await (asyncio.sleep(0.05) if shown else eventually(lambda: script.ends))
    more.set()
    await eventually(lambda: script.ends)
    assert script.ends == [end]


_TEXTS = st.text("ab", max_size=4)


@given(st.lists(_TEXTS), st.lists(_TEXTS, max_size=3))
def test_a_stop_is_found_however_the_answer_is_cut_up(pieces: list[str], stops: list[str]) -> None:
    body = msgspec.json.encode({"prompt": "Hi", "stop": stops})
    completion = Completion(body, RULES, 0)
    given = "".join(map(completion.take, pieces))
    [choice] = completion.whole()["choices"]
    assert choice["text"].startswith(given)
    text = "".join(pieces)
    found = [(text.index(s) + len(s), text.index(s)) for s in stops if s and s in text]
    wanted = (text[: min(found)[1]], "stop") if found else (text, "length")
    assert (choice["text"], choice["finish_reason"]) == wanted


async def test_an_answer_that_could_never_finish_is_400(script: Script) -> None:
    script.steps = [TooLong(450, 10)]
    with pytest.raises(openai.BadRequestError, match="up to 450 tokens") as refusal:
        await script.api.completions.create(model="tiny", prompt="Hi", max_tokens=1000)
    assert "Retry-After" not in refusal.value.response.headers


async def test_a_reply_says_that_it_came_in_parts_and_a_program_must_choose_those(
    script: Script,
) -> None:
    script.steps = [InParts(2, 450), "ab", "c"]
    stream = await script.api.completions.create(model="tiny", prompt="Hi", stream=True)
    chunks: Any = [chunk.to_dict() async for chunk in stream]
    assert {chunk["blindpair"]["parts"] for chunk in chunks} == {2}
    assert [chunk["choices"][0]["finish_reason"] for chunk in chunks] == [None, None, "length"]
    assert not script.in_parts
    await script.api.completions.create(model="tiny", prompt="Hi", extra_body={"in_parts": True})
    assert script.in_parts


async def test_a_reply_says_what_the_model_could_not_see(script: Script) -> None:
    script.mirror.config.rules = with_model(RULES, catalogue.load("dictionary-0.4"))
    reply: Any = await script.api.completions.create(model="dictionary", prompt="房东" + "1" * 80)
    assert (reply.blindpair["unseen_bytes"], reply.blindpair["unread_characters"]) == (16, 2)
    assert len(reply.blindpair["warnings"]) == 2


async def test_a_paused_answer_says_when_to_ask_again(script: Script) -> None:
    script.steps = ["ab", Paused("it did not finish", 31.5)]
    with pytest.raises(openai.InternalServerError, match="on this credit") as failure:
        await script.api.completions.create(model="tiny", prompt="Hi")
    assert failure.value.response.headers["Retry-After"] == "32"


async def test_a_completion_streams(script: Script) -> None:
    stream = await script.api.completions.create(model="tiny", prompt="Hi", stream=True)
    seen = [(chunk.choices[0].text, chunk.choices[0].finish_reason) async for chunk in stream]
    assert seen == [("ab", None), ("c", None), ("", "length")]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("echo", True),
        ("n", 2),
        ("stop", 1),
        ("logprobs", 0),
        ("seed", "1"),
        ("prompt", ["a", "b"]),
    ],
)
async def test_a_parameter_that_cannot_be_honoured_is_named(
    script: Script, name: str, value: object
) -> None:
    with pytest.raises(openai.BadRequestError, match=name) as refusal:
        await script.api.completions.create(model="tiny", prompt="Hi", extra_body={name: value})
    assert (refusal.value.param, script.asked) == (name, [])


async def test_another_model_and_too_long_a_question_are_refused(script: Script) -> None:
    with pytest.raises(openai.NotFoundError, match="must be tiny"):
        await script.api.completions.create(model="large", prompt="Hi")
    for length in (1024, 2_000_000):
        with pytest.raises(openai.BadRequestError) as refusal:
            await script.api.completions.create(model="tiny", prompt="x" * length)
        assert refusal.value.code == "context_length_exceeded"
    assert not script.asked


@pytest.mark.parametrize("stream", [False, True])
async def test_overload_is_429_with_a_hint(script: Script, stream: bool) -> None:
    script.steps = [Refused("the network is busy", 11.2)]
    with pytest.raises(openai.RateLimitError) as refusal:
        await script.api.chat.completions.create(model="tiny", messages=CHAT, stream=stream)
    assert refusal.value.response.headers["Retry-After"] == "12"


async def test_too_many_at_once_are_refused(script: Script) -> None:
    script.steps, api = [go := asyncio.Event(), "a"], script.api
    calls = [api.completions.create(model="tiny", prompt="Hi") for _ in range(ASKS_AT_ONCE + 1)]
    done, waiting = await asyncio.wait(
        map(asyncio.create_task, calls), return_when="FIRST_COMPLETED"
    )
    assert [type(task.exception()) for task in done] == [openai.RateLimitError]
    go.set()
    assert len(await asyncio.gather(*waiting)) == ASKS_AT_ONCE


@pytest.mark.parametrize(("error", "status"), [(Failed("no"), 502), (OutOfCredit("no"), 402)])
async def test_a_failure_is_not_tried_again_at_the_groups_expense(
    script: Script, error: BlindpairError, status: int
) -> None:
    script.steps = ["ab", error]
    with pytest.raises(openai.APIStatusError) as failure:
        await script.api.with_options(max_retries=2).completions.create(model="tiny", prompt="Hi")
    assert (failure.value.status_code, len(script.asked)) == (status, 1)


async def test_a_stream_that_fails_does_not_look_finished(script: Script) -> None:
    script.steps = ["ab", Failed("the committee was lost")]
    stream = await script.api.completions.create(model="tiny", prompt="Hi", stream=True)
    with pytest.raises(openai.APIError, match="the committee was lost"):
        _ = [chunk async for chunk in stream]


@pytest.mark.parametrize(
    ("headers", "status"),
    [
        ({}, 200),
        ({"Origin": "https://example.org"}, 403),
        ({"Origin": "null"}, 403),
        ({"Sec-Fetch-Site": "cross-site"}, 403),
        ({"Host": "rebound.example.org:80"}, 403),
        ({"Content-Type": "text/plain"}, 400),
    ],
)
async def test_a_web_page_cannot_ask(script: Script, headers: dict[str, str], status: int) -> None:
    url, body = f"{script.url}/completions", {"prompt": "Hi"}
    async with aiohttp.ClientSession() as web, web.post(url, json=body, headers=headers) as reply:
        assert (reply.status, bool(script.asked)) == (status, status == 200)
        assert "Access-Control-Allow-Origin" not in reply.headers


@pytest.mark.parametrize("is_ours", [True, False])
async def test_only_the_owners_programs_can_ask_and_any_key_will_do(
    script: Script, monkeypatch: pytest.MonkeyPatch, is_ours: bool
) -> None:
    if not is_ours:
        monkeypatch.setattr("blindpair.client.endpoint.os", Mock(geteuid=lambda: os.geteuid() + 1))
    with contextlib.nullcontext() if is_ours else pytest.raises(openai.PermissionDeniedError):
        await script.api.completions.create(model="tiny", prompt="Hi")
    assert bool(script.asked) == is_ours


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a program as another user")
@pytest.mark.parametrize(("user", "status"), [(0, b"200"), (65534, b"403")])
async def test_the_kernel_tells_the_owner_from_another_user(
    script: Script, user: int, status: bytes
) -> None:
    request = r"GET /v1/models HTTP/1.0\r\nHost: localhost\r\n\r\n"
    line = (
        f"exec 3<>/dev/tcp/127.0.0.1/{urlsplit(script.url).port}; printf '{request}' >&3; cat <&3"
    )
    reply = await asyncio.to_thread(
        subprocess.check_output, ["bash", "-c", line], user=user, cwd="/"
    )
    assert reply.split()[1] == status


@pytest.mark.parametrize("host", ["127.0.0.1", "::ffff:127.0.0.1"])
def test_the_caller_is_known_only_while_a_process_holds_its_end(host: str) -> None:
    """The kernel calls a closed one root's, so anybody could pass for an owner who is root."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        try:
            caller = socket.create_connection((host, server.getsockname()[1]))
        except OSError:
            pytest.skip("this machine has no IPv6")
        with caller, server.accept()[0] as ours:
            ends = (ours.getpeername(), ours.getsockname())
            assert loopback.user_at(*ends) == os.geteuid()
            caller.close()
            assert loopback.user_at(*ends) is None


async def test_no_other_program_can_pose_as_localhost(script: Script, tmp_path: Path) -> None:
    """On most machines that name leads first to ::1, where it would be sent the questions."""
    try:
        squatter = socket.create_server(("::1", 0), family=socket.AF_INET6)
    except OSError:
        pytest.skip("this machine has no IPv6")
    with squatter, pytest.raises(BadInput, match="in use"):
        await Endpoint(tmp_path).listen(squatter.getsockname()[1]).__aenter__()
    with pytest.raises(OSError, match="in use"):
        socket.create_server(("::1", urlsplit(script.url).port), family=socket.AF_INET6)


async def test_a_port_in_use_is_explained(script: Script, tmp_path: Path) -> None:
    port = urlsplit(script.url).port
    assert port
    with pytest.raises(BadInput, match="in use"):
        await Endpoint(tmp_path).listen(port).__aenter__()


_KINDS = st.sampled_from([Completion, ChatCompletion, Response])
_NAMES = st.sampled_from(
    ["prompt", "input", "messages", "role", "content", "max_tokens", "stream_options"]
)
_VALUES = st.recursive(
    st.none() | st.integers() | st.text(max_size=5),
    lambda inner: st.lists(inner, max_size=2) | st.dictionaries(_NAMES, inner),
)


@given(st.dictionaries(_NAMES, _VALUES).map(msgspec.json.encode) | st.binary(), _KINDS)
def test_any_body_is_an_order_or_bad_input(body: bytes, kind: type[Inquiry]) -> None:
    with contextlib.suppress(BadInput):
        assert kind(body, RULES, 0).max_tokens > 0


async def test_a_request_without_a_seed_takes_that_of_a_failed_one(script: Script) -> None:
    """The client knows of those, so it chooses. With a new seed, a repeat would pay again."""
    await script.api.completions.create(model="tiny", prompt="it failed", max_tokens=8)
    assert script.asked == [("it failed", None, 8)]
