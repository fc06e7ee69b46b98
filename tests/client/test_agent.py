"""A folder's one agent, as a real process: how it starts and ends, and what it leaves behind."""

import asyncio
import contextlib
import os
import shlex
import shutil
import socket
import stat
import time
from pathlib import Path
from subprocess import PIPE
from unittest import mock

import psutil
import pytest

import blindpair
from blindpair.base.codec import encode
from blindpair.client import agent, agent_socket
from blindpair.client.agent_socket import LOG_FILE, SOCKET_FILE, open_line
from blindpair.client.messages import Order, Wish, as_line
from blindpair.client.settings import SETTINGS_FILE, WALLET_FILE
from blindpair.net import clock
from blindpair.ops.sign_in import Card
from blindpair.protocol.config import Role
from blindpair.protocol.polls import Poll, Reply
from tests.support.agents import agent_for, process_of, processes_of
from tests.support.front import ANSWER, Front, expected, run, signed_in, stock, withhold
from tests.support.network import COMMAND
from tests.support.waiting import eventually


@pytest.fixture
async def home(front: Front, tmp_path: Path) -> Path:
    signed_in(front, tmp_path / "me")
    await stock(front, tmp_path / "me", 8)
    return tmp_path / "me"


async def ask(folder: Path, prompt: str = "why", **options: object) -> str:
    def ask_once() -> str:
        with blindpair.connect(folder) as network:
            return network.ask(prompt, seed=1, max_tokens=100, **options)

    return await asyncio.to_thread(ask_once)


async def start(folder: Path) -> psutil.Process:
    (await asyncio.to_thread(blindpair.connect, folder)).close()
    return process_of(folder)


def has_ended(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


async def test_first_runs_that_race_share_one_agent_and_each_gets_its_own_answer(
    front: Front, home: Path
) -> None:
    prompts = [f"why {number}" for number in range(5)]
    answers = await asyncio.gather(*(ask(home, prompt) for prompt in prompts))
    assert list(answers) == list(map(expected, prompts))
    assert (len(processes_of(home)), front.honest.charges) == (1, 5)
    assert not (home / LOG_FILE).exists()


async def test_a_killed_agent_locks_nobody_out_and_leaves_no_process(
    front: Front, home: Path
) -> None:
    put_off = withhold(front, from_index=20)
    with await asyncio.to_thread(blindpair.connect, home) as network:
        asking = asyncio.create_task(asyncio.to_thread(network.ask, "why", seed=1))
        await eventually(put_off.__len__)
        [replayer] = (killed := process_of(home)).children()
        killed.kill()
        with pytest.raises(blindpair.BlindpairError, match="has stopped"):
            await asking
        await eventually(lambda: has_ended(replayer))
        front.say = front.honest.say
        assert await asyncio.to_thread(network.ask, "why", seed=1, max_tokens=100) == ANSWER


async def test_a_connection_outlives_an_agent_that_is_stopped_between_its_questions(
    home: Path,
) -> None:
    with await asyncio.to_thread(blindpair.connect, home) as network:
        assert await asyncio.to_thread(blindpair.stop, home)
        assert await asyncio.to_thread(network.ask, "why", seed=1, max_tokens=100) == ANSWER


async def test_a_killed_replayer_is_replaced(home: Path) -> None:
    [replayer] = (await start(home)).children()
    replayer.kill()
    await eventually(lambda: has_ended(replayer))
    assert await ask(home) == ANSWER


async def test_stop_ends_the_polls_and_says_whether_there_were_any(
    front: Front, home: Path
) -> None:
    running = await start(home)
    [replayer] = running.children()
    stopped = await run("stop", "--dir", home)
    assert (stopped.returncode, stopped.stderr) == (0, "Stopped.\n")
    assert has_ended(running)
    assert has_ended(replayer)
    assert not (home / SOCKET_FILE).exists()
    assert (await run("stop", "--dir", home)).stderr == "Nothing was running.\n"
    assert (await run("stop", "--dir", home / "mistyped")).returncode == 2


async def test_a_stuck_agent_is_named_and_can_be_stopped(
    home: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (stuck := await start(home)).suspend()
    with (
        mock.patch.object(agent_socket, "PATIENCE_S", 0.5),
        pytest.raises(blindpair.Refused, match="blindpair stop"),
    ):
        await ask(home)
    monkeypatch.setattr(agent_socket, "_GRACE_S", 1.0)
    assert await asyncio.to_thread(blindpair.stop, home)
    await eventually(lambda: has_ended(stuck))
    assert await ask(home) == ANSWER


async def test_a_folders_path_may_be_too_long_for_a_socket(front: Front, tmp_path: Path) -> None:
    signed_in(front, deep := tmp_path / ("long " * 40) / ("name " * 40))
    await stock(front, deep, 1)
    assert await ask(deep) == ANSWER
    assert await asyncio.to_thread(blindpair.stop, deep)


async def test_the_agent_follows_a_folder_that_is_moved(front: Front, home: Path) -> None:
    first = await start(home)
    moved = home.rename(home.with_name("moved"))  # noqa: ASYNC240
    assert await ask(moved) == ANSWER
    assert process_of(moved) == first
    await asyncio.to_thread(blindpair.stop, moved)
    assert await ask(moved) == ANSWER
    assert (await (await stock(front, moved, 0)).count(), home.exists()) == (6, False)  # noqa: ASYNC240


async def test_a_copy_has_its_own_agent_and_passes_over_the_tokens_that_are_spent(
    front: Front, home: Path
) -> None:
    await start(home)
    copying = await asyncio.create_subprocess_exec("cp", "-a", home, copy := home.with_name("copy"))
    assert await copying.wait() == 0
    assert await ask(home) == ANSWER
    assert await ask(copy, "why not") == expected("why not")
    assert process_of(home) != process_of(copy)
    assert front.honest.charges == 2


async def test_the_agent_ends_when_its_folder_is_deleted(home: Path) -> None:
    running = await start(home)
    shutil.rmtree(home)
    await eventually(lambda: has_ended(running))
    assert not home.exists()  # noqa: ASYNC240


async def test_an_agent_that_cannot_start_says_why(front: Front, home: Path) -> None:
    front.registries = (0, 0)
    with pytest.raises(blindpair.Refused, match="no relay has a signed"):
        await ask(home)
    (home / "config").write_bytes(b"damaged")
    with pytest.raises(blindpair.BadInput, match="damaged"):
        await ask(home)
    await eventually(lambda: not processes_of(home))


async def test_another_release_replaces_an_agent_unless_that_holds_a_paid_question(
    front: Front, home: Path
) -> None:
    def call_as_another_release() -> bytes:
        with socket.socket(socket.AF_UNIX) as line, agent_socket._short_path(home) as path:
            line.connect(str(path))
            line.sendall(as_line("99.0"))
            return line.makefile("rb").readline()

    front.set_rules(deadline_s=6.0)
    signed_in(front, home)
    withhold(front, from_index=20)
    with pytest.raises(blindpair.Paused):
        await ask(home)
    old = process_of(home)
    assert b"blindpair stop" in await asyncio.to_thread(call_as_another_release)
    front.say = front.honest.say
    assert (await ask(home), front.honest.charges) == (ANSWER, 1)
    assert await asyncio.to_thread(call_as_another_release) == b""
    await eventually(lambda: has_ended(old))


async def test_nothing_of_a_question_reaches_the_disk(front: Front, home: Path) -> None:
    """Nor does a credit token that a gateway has seen, not even when the agent is stopped."""

    def files() -> dict[str, bytes]:
        return {it.name: it.read_bytes() for it in home.rglob("*") if it.is_file()}

    front.set_rules(deadline_s=3.0)
    signed_in(front, home)
    running, before = await start(home), files()
    withhold(front, from_index=20)
    with pytest.raises(blindpair.Paused):
        await ask(home)
    assert running.rlimit(psutil.RLIMIT_CORE) == (0, 0)
    await asyncio.to_thread(blindpair.stop, home)
    assert {name for name, data in files().items() if data != before.get(name)} == {WALLET_FILE}
    [record] = front.honest.records.values()
    assert encode(record.token) in before[WALLET_FILE]
    assert encode(record.token) not in files()[WALLET_FILE]


async def test_sign_in_begins_the_session_and_no_code_begins_it_again(
    front: Front, tmp_path: Path
) -> None:
    front.federation.add(Role.ISSUER, "front")
    (card := tmp_path / "card").write_bytes(encode(Card(front.federation.config)))
    agents = []
    for code in ("code", "code", " CO-DE", "another"):
        signing = await run("sign-in", card, "--dir", tmp_path / "me", "--code", code)
        assert (signing.returncode, "blindpair stop" in signing.stderr) == (0, True)
        agents.append(process_of(tmp_path / "me"))
    assert agents[0] == agents[1] == agents[2] == agents[3]
    polled = len(front.seen)
    await eventually(lambda: len(front.seen) > polled + 3)


async def test_only_its_user_can_open_the_socket_and_each_end_checks_the_other(
    front: Front, tmp_path: Path
) -> None:
    client = await front.client(tokens=1)
    stranger = agent_socket._Peer(1, os.geteuid() + 1, 0)
    async with agent_for(client, tmp_path):
        assert stat.S_IMODE((tmp_path / SOCKET_FILE).stat().st_mode) == 0o600
        with mock.patch.object(agent_socket, "_peer", return_value=stranger):
            with pytest.raises(blindpair.BadInput, match="another user listens"):
                await asyncio.to_thread(open_line, tmp_path)
            with agent_socket._short_path(tmp_path) as path:
                reader, writer = await asyncio.open_unix_connection(path)
            with contextlib.closing(writer):
                assert await reader.read() == b""
        with (
            mock.patch("os.geteuid", return_value=stranger.uid),
            pytest.raises(blindpair.BadInput, match="belongs to another user"),
        ):
            await asyncio.to_thread(open_line, tmp_path)


@pytest.mark.parametrize(
    "nonsense", [b"\n", b"[1]\n", b"\xff\n", b"x" * 200_000, b"[" * 5000 + b"\n"], ids=len
)
async def test_nonsense_ends_only_its_own_line(front: Front, home: Path, nonsense: bytes) -> None:
    line, _ = await asyncio.to_thread(open_line, home)
    running = process_of(home)
    with line, contextlib.suppress(ConnectionError):
        await asyncio.to_thread(line.socket.sendall, nonsense)
        assert await asyncio.to_thread(line.socket.recv, 1) == b""
    assert await ask(home) == ANSWER
    assert (process_of(home), (home / LOG_FILE).exists()) == (running, False)


async def test_a_caller_that_does_not_read_holds_up_neither_its_answer_nor_another(
    front: Front, home: Path
) -> None:
    front.set_rules(deadline_s=30.0)
    signed_in(front, home)
    front.honest.pace, fetched = 75, set[int]()

    def say(poll: Poll) -> Reply:
        fetched.add(poll.fetch.index if poll.fetch else 0)
        return front.honest.say(poll)

    front.say = say
    with await asyncio.to_thread(blindpair.connect, home) as slow:
        pieces = slow.stream("why", seed=2, max_tokens=1000)
        assert await ask(home) == ANSWER
        await eventually(lambda: 975 in fetched)  # the last fetch
        assert await asyncio.to_thread("".join, pieces) == expected("why", 2, 1000)


@pytest.mark.parametrize(("seed", "charges"), [(1, 1), (None, 2)])
async def test_an_answer_whose_reader_left_is_kept_for_one_who_asks_for_that_very_answer(
    front: Front, home: Path, seed: int | None, charges: int
) -> None:
    """With no seed, one who has read some of it wants another."""

    def read_and_leave() -> str:
        with blindpair.connect(home) as network:
            next(network.stream("why", seed=1, max_tokens=100))
        with blindpair.connect(home) as network:
            return network.ask("why", seed=seed, max_tokens=100)

    text = await asyncio.to_thread(read_and_leave)
    assert (text == ANSWER, len(text), front.honest.charges) == (seed == 1, 100, charges)


@pytest.mark.parametrize("holds", ["nothing", "a caller", "a paid question"])
async def test_it_stays_for_an_hour_and_leaves_only_by_the_clock(
    front: Front, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, holds: str
) -> None:
    """Its hour and its quarters are scaled down. A paid question is kept by the real one."""
    monkeypatch.setattr(agent, "STAYS_S", 2.0)
    monkeypatch.setattr(agent, "LEAVES_EVERY_S", 1.5)
    front.set_rules(deadline_s=2.0)
    client = await front.client(tokens=1)
    async with agent_for(client, tmp_path) as running:
        began_at_s, staying = time.monotonic(), asyncio.create_task(running.stay())
        line, _ = await asyncio.to_thread(open_line, tmp_path)
        if holds == "a paid question":
            withhold(front, from_index=20)
            line.send(as_line(Order(Wish("why", 1, 100))))
            await eventually(lambda: front.honest.charges and not running._fetching)
        if holds != "a caller":
            line.close()
        if holds != "nothing":
            assert not (await asyncio.wait([staying], timeout=5))[0]
            line.close()
            client.unanswered.forget_old(clock.now_s() + 3590)
            assert client.unanswered.holds_credit == (holds == "a paid question")
            client.unanswered.forget_old(clock.now_s() + 3610)
        used_at_s = time.monotonic()
        await staying
        assert holds == "a paid question" or time.monotonic() - used_at_s >= 2.0
        assert (time.monotonic() - began_at_s) % 1.5 < 0.5
    client.hang_up()


@pytest.mark.parametrize(("reads_to_the_end", "charges"), [(False, 1), (True, 2)])
async def test_an_answer_that_was_sent_whole_is_kept_until_it_has_been_read(
    front: Front, home: Path, reads_to_the_end: bool, charges: int
) -> None:
    """A slow reader may leave long after the agent has sent it the last piece."""
    with await asyncio.to_thread(blindpair.connect, home) as network:
        pieces = network.stream("why", seed=1, max_tokens=100)
        await asyncio.to_thread(next, pieces)
        front.honest.pace = 100
        await ask(home, "why not")  # by when the first has long been fetched
        if reads_to_the_end:
            await asyncio.to_thread(list, pieces)
    assert (await ask(home), front.honest.charges - 1) == (ANSWER, charges)


async def test_stop_needs_no_settings(home: Path) -> None:
    running = await start(home)
    (home / SETTINGS_FILE).write_text("damaged")
    assert (await run("stop", "--dir", home)).returncode == 0
    assert has_ended(running)


@pytest.mark.parametrize("mode", [0o770, 0o707], ids=oct)
async def test_a_folder_that_others_can_change_is_not_used(
    front: Front, home: Path, tmp_path: Path, mode: int
) -> None:
    """They could put in the configuration of a federation of their own, and read every question."""
    front.federation.add(Role.ISSUER, "front")
    (card := tmp_path / "card").write_bytes(encode(Card(front.federation.config)))
    home.chmod(mode)  # noqa: ASYNC240
    for command in (("ask", "why"), ("sign-in", card, "--code", "code")):
        result = await run(*command, "--dir", home)
        assert (result.returncode, "chmod 700" in result.stderr) == (2, True)
    assert (front.draws, front.honest.charges) == (set(), 0)


async def test_no_other_user_can_open_a_file_of_the_folder(home: Path) -> None:
    """Whoever can open a lock can hold it."""
    assert await ask(home) == ANSWER
    made = set(home.iterdir()) - {home / "config", home / SETTINGS_FILE}  # noqa: ASYNC240
    assert {stat.S_IMODE(path.stat().st_mode) for path in made} == {0o600}


@pytest.mark.parametrize("closing", ["<&-", ">&-", "2>&-"])
async def test_ask_can_be_run_with_a_standard_stream_closed(home: Path, closing: str) -> None:
    output = "" if closing == ">&-" else ANSWER
    command = shlex.join([*COMMAND, "ask", f"--dir={home}", "--seed=1", "--max-tokens=100", "why"])
    asker = await asyncio.create_subprocess_shell(f"{command} {closing}", stdout=PIPE)
    assert ((await asker.communicate())[0].decode(), asker.returncode) == (output, 0)
