"""What an asker must be told, through `ask` and the library, and the choice of a shorter answer."""

import asyncio
import os
from pathlib import Path
from subprocess import PIPE, STDOUT

import pytest

import blindpair
from blindpair.client import notes
from blindpair.client.messages import Wish
from blindpair.model import catalogue
from blindpair.protocol.config import Rules, with_model
from blindpair.protocol.polls import Poll, Reply
from tests.support.agents import agent_for
from tests.support.front import ANSWER, Front, expected, run, signed_in, stock, withhold
from tests.support.network import COMMAND
from tests.support.waiting import eventually

LONG = ("--seed=1", "--max-tokens=500", "why")


@pytest.fixture
async def home(front: Front, tmp_path: Path) -> Path:
    """Its gateway has time for 300 tokens."""
    front.honest.fits, front.honest.pace = 300, 100
    signed_in(front, tmp_path)
    await stock(front, tmp_path, 2)
    return tmp_path


async def test_parts_are_announced_before_the_charge_and_make_one_answer(
    front: Front, home: Path
) -> None:
    charges_when_told = list[int]()

    def hear(words: str) -> None:
        if "2 parts of up to 250 tokens" in words:
            charges_when_told.append(front.honest.charges)

    def ask() -> str:
        with blindpair.connect(home, hear) as network:
            with pytest.raises(blindpair.TooLong) as offer:
                network.ask("why", seed=1, max_tokens=500)
            assert (offer.value.fits, offer.value.parts, front.honest.charges) == (300, 2, 0)
            return network.ask("why", seed=1, max_tokens=500, in_parts=True)

    assert await asyncio.to_thread(ask) == expected(max_tokens=500)
    assert (charges_when_told, front.honest.charges) == ([0], 1)


async def test_ask_goes_on_in_parts_only_if_it_is_told_to(front: Front, home: Path) -> None:
    refused = await run("ask", "--dir", home, *LONG)
    assert (refused.returncode, refused.stdout, front.honest.charges) == (75, "", 0)
    assert "up to 300 tokens" in refused.stderr
    assert "--parts" in refused.stderr
    whole = await run("ask", "--dir", home, "--parts", *LONG)
    assert (whole.returncode, whole.stdout) == (0, expected(max_tokens=500))
    assert "2 parts" in whole.stderr
    assert "interrupted" not in whole.stderr


async def test_a_part_is_never_called_the_finished_answer(front: Front, tmp_path: Path) -> None:
    def give_one_part(poll: Poll) -> Reply:
        reply = front.honest.say(poll)
        return reply if len(front.honest.accepted) < 2 else Reply()

    front.set_rules(deadline_s=6.0)
    signed_in(front, tmp_path)
    await stock(front, tmp_path, 2)
    front.honest.fits, front.honest.pace, front.say = 300, 100, give_one_part
    cut = await run("ask", "--dir", tmp_path, "--parts", *LONG)
    assert (cut.returncode, cut.stdout) == (1, expected(max_tokens=250))
    front.say = front.honest.say
    front.honest.lost, front.honest.fits = {*front.honest.accepted}, 150
    again = await run("ask", "--dir", tmp_path, "--no-parts", *LONG)  # as a terminal first asks
    assert (again.returncode, again.stdout) == (0, expected(max_tokens=500))
    assert front.honest.charges == 1


@pytest.mark.parametrize(("choice", "length"), [(b"\n", 500), (b"n\n", 300)])
async def test_at_a_terminal_the_asker_chooses(
    front: Front, home: Path, choice: bytes, length: int
) -> None:
    keyboard, terminal = os.openpty()
    shown, loop = bytearray(), asyncio.get_running_loop()
    loop.add_reader(keyboard, lambda: shown.extend(os.read(keyboard, 9999)))
    command = (*COMMAND, "ask", f"--dir={home}", *LONG)
    asker = await asyncio.create_subprocess_exec(
        *command, stdin=terminal, stdout=terminal, stderr=terminal
    )
    try:
        await eventually(lambda: b"a shorter one of 300 tokens" in shown)
        assert not front.honest.charges
        os.write(keyboard, choice)
        assert await asker.wait() == 0
    finally:
        loop.remove_reader(keyboard)
        os.close(keyboard)
        os.close(terminal)
    [record] = front.honest.records.values()
    assert record.entries[0].ticket.length == length


async def test_on_one_screen_no_other_words_run_on_from_the_answer(
    front: Front, tmp_path: Path
) -> None:
    """Neither an error, nor the notes of a second try, nor the shell's prompt."""

    async def screen() -> str:
        command = (*COMMAND, "ask", f"--dir={tmp_path}", "--seed=1", "--max-tokens=100", "why")
        asker = await asyncio.create_subprocess_exec(*command, stdout=PIPE, stderr=STDOUT)
        return (await asker.communicate())[0].decode()

    front.set_rules(deadline_s=6.0)
    signed_in(front, tmp_path)
    await stock(front, tmp_path, 1)
    put_off = withhold(front, from_index=20)
    cut = await screen()
    assert put_off[0].fetch
    start = ANSWER[: put_off[0].fetch.index]
    assert f"{start}\nblindpair: " in cut
    front.say, front.honest.pace = front.honest.say, 100
    again = await screen()
    assert again.startswith(f"{start}\n")
    assert again.endswith(f"{ANSWER[len(start) :]}\n")


async def test_a_program_that_listens_to_no_notes_is_still_warned(
    front: Front, tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    """Of a pilot, once and before any question, and of what the device stops."""
    front.set_rules(is_pilot=True)
    front.honest.forgeries = 2
    client = await front.client(tokens=1)
    async with agent_for(client, tmp_path):
        with await asyncio.to_thread(blindpair.connect, tmp_path) as network:
            assert capsys.readouterr().err == f"blindpair: {notes.PILOT.words}\n"
            assert await asyncio.to_thread(network.ask, "why", seed=1, max_tokens=100) == ANSWER
    client.hang_up()
    first, second = capsys.readouterr().err.splitlines()
    assert first.endswith("showed none of it. Stopped so far: 1.]")
    assert second.endswith("Stopped so far: 2.]")


@pytest.mark.parametrize(
    ("model", "prompt", "warning"),
    [
        ("tiny", "房东" * 100, ""),
        ("dictionary", "a person who rents", ""),
        ("dictionary-0.4", "1" * 600, "it ignores the first 530 of 600 bytes"),
        ("dictionary", "房东能换锁吗", "cannot read 6 of your question's characters"),
    ],
)
def test_the_asker_hears_of_what_the_model_cannot_take_in(
    model: str, prompt: str, warning: str
) -> None:
    rules = with_model(Rules("", bytes(32)), catalogue.load(model))
    said = notes.before_asking(Wish(prompt, None), rules)
    assert [warning in note.words and note.is_warning for note in said] == [True] * bool(warning)


def test_a_question_that_is_too_long_is_not_first_said_to_be_cut() -> None:
    rules = with_model(Rules("", bytes(32)), catalogue.load("dictionary"))
    with pytest.raises(blindpair.BadInput, match="cut at least"):
        notes.before_asking(Wish("x" * 1500, None), rules)
