"""What a frightened asker sees and can do, on a small screen, in Chromium, Firefox and WebKit.

With `SCREENSHOTS=FOLDER` in the environment, each state is saved there as a picture.
"""

import asyncio
import json
import os
from itertools import pairwise
from pathlib import Path

import pytest
import pytest_asyncio

from blindpair.model import catalogue, reference
from blindpair.ops.page import render_launcher
from blindpair.protocol import ohttp
from blindpair.protocol.privacy_pass import BATCH_PREFIX
from blindpair.protocol.roster import CERTIFICATE_PATH
from blindpair_lab.local import control
from tests.support.browser import SEED, SKEWED_CLOCK, STOPWATCH
from tests.support.drivers import Driver
from tests.support.network import LocalNetwork
from tests.support.waiting import PATIENCE_S
from tests.web.stage import Stage

pytestmark = pytest.mark.asyncio(loop_scope="module")

LONG_QUESTION = ("My landlord says that he will change the locks tomorrow. " * 11)[:600]
ARABIC = "هل يحق للمالك تغيير الأقفال؟"
# Every call goes on record, and fails while `isDown`. A worker makes the polls, when it is told to.
_WATCH_CALLS = """(() => {
    Object.assign(window, { calls: [], swapped: [], answered: [], hasModel: false, isDown: false });
    const shapeOf = (it) => ({ size: it.body?.length, headers: JSON.stringify(it.headers ?? {}) });
    const note = (url, options, inS = 0) => {
        calls.push({ url, ...shapeOf(options), atMs: performance.now() + 1000 * inS });
    };
    window.fetch = ((fetch) => async (url, options) => {
        note(url, options);
        if (isDown) throw new TypeError();
        const sinceMs = performance.now(), response = await fetch(url, options);
        await response.clone().arrayBuffer();
        if (performance.now() - sinceMs > 1000) stalls.push([sinceMs, performance.now()]);
        if (isDown) throw new TypeError();
        if (response.ok) answered.push(url);
        return response;
    })(fetch);
    Worker.prototype.postMessage = ((post) => function (task) {
        if (task.call && !this.hear) {
            this.hear = this.onmessage;
            this.onmessage = ({ data }) =>
                this.hear({ data: isDown ? { ...data, reply: null } : data });
        }
        hasModel ||= Boolean(task.file);
        if (task.call) note(task.url, task.call, task.inS);
        if (isDown) (task.instead ?? task).url = "http://127.0.0.1:1";
        if (task.instead) swapped.push(shapeOf(task.instead.call));
        post.call(this, task);
    })(Worker.prototype.postMessage);
})()"""

_IS_WHOLE = """(part) => {
    const { left, right, top, bottom } = part.getBoundingClientRect();
    return [left + 8, right - 8].every((x) =>
        [top + 4, bottom - 4].every((y) => part.contains(document.elementFromPoint(x, y))));
}"""


class Phone:
    def __init__(self, driver: Driver, name: str, code: str) -> None:
        self.evaluate, self.until, self.answer = driver.evaluate, driver.until, driver.answer
        self._driver, self._name, self.code = driver, name, code

    async def press(self, button: str) -> None:
        await self.sees(button)
        await self.evaluate(f"$('{button}').click()")

    async def sees(self, *parts: str) -> None:
        """Each is whole on the screen with no scrolling, and nothing covers its corners."""
        for part in parts:
            # At one moment, since a new status can move it.
            assert await self.evaluate(f"({_IS_WHOLE})($('{part}'))"), part

    async def open(self, launcher: str) -> "Phone":
        await self._driver.open("about:blank")
        await self._driver.open(launcher)
        await self.until("$('welcome')?.hidden === false")
        await self.evaluate(f"{STOPWATCH}, {_WATCH_CALLS}, (() => {{ {SKEWED_CLOCK} }})()")
        return self

    async def picture(self, state: str) -> None:
        # Pictures show what no test checks: the first showed that Stop moved
        # (journal/decisions/stop-and-hide.md). The gain was not measured. They are off because they
        # need a folder, and a person to look. Set it after a change to the page's layout.
        if folder := os.environ.get("SCREENSHOTS"):
            picture = await self._driver.screenshot()
            await asyncio.to_thread(Path(folder, f"{state}-{self._name}.png").write_bytes, picture)

    async def enter(self) -> None:
        await self.evaluate(f"$('code').value = '{self.code}', $('enter').click()")

    async def type(self, text: str) -> None:
        await self.until("!$('compose').hidden")
        await self.evaluate(
            f"$('question').value = {json.dumps(text)}, $('seed').value = {SEED},"
            "$('take-time').checked = false,"
            "$('question').dispatchEvent(new Event('input', { bubbles: true }))"
        )

    async def ask(self, text: str) -> None:
        await self.type(text)
        await self.press("ask")
        await self.until("$('status-text').dataset.text !== 'preparing'")
        await self.evaluate("skewMs += 120_000")  # past the wait that follows a draw

    async def is_blank(self) -> bool:
        return bool(
            await self.evaluate("document.body.innerText.replace(/\\s/g, '')") == "ShowClose"
        )


@pytest_asyncio.fixture(loop_scope="module")
async def phone(
    driver: Driver, network: LocalNetwork, request: pytest.FixtureRequest, tmp_path: Path
) -> Phone:
    found, launcher = control.status(network.layout), tmp_path / "launcher.html"
    mirror = str(found.page_url).rstrip("/")
    launcher.write_bytes(render_launcher(network.config(), [mirror], "020-7946-0000"))
    phone = Phone(driver, request.node.callspec.id, found.member_code or "")
    return await phone.open(launcher.as_uri())


def expected(prompt: str) -> str:
    return reference.answer(catalogue.load("tiny"), prompt, SEED, 300)


async def test_a_long_question_and_its_follow_up_fit_the_screen(phone: Phone) -> None:
    await phone.picture("1-welcome")
    await phone.sees("helpline", "exit", "hide", "code", "enter")
    assert await phone.evaluate("document.title") == "\u200e"
    await phone.enter()
    await phone.type(LONG_QUESTION)
    await phone.until("$('crowd').dataset.text === 'alone'")
    await phone.picture("2-question")
    await phone.sees("helpline", "crowd", "history", "question", "ask")
    await phone.ask(LONG_QUESTION)
    await phone.until("$('progress').value > 0")
    await phone.picture("3-answering")
    answer = await phone.answer()
    await phone.picture("4-answer")
    assert answer == expected(LONG_QUESTION)
    await phone.sees("helpline", "asked", "status", "answer", "clear")

    await phone.press("follow-up")
    filler = " ." * 2710  # It leaves 724 bytes.
    await phone.type(filler + ARABIC * 20)
    assert "about 340 letters" in await phone.evaluate("$('question-problem').textContent")
    await phone.type(ARABIC + filler)
    await phone.picture("5-follow-up")
    await phone.sees("follows", "ask")
    assert "Only the end" in await phone.evaluate("$('follows').textContent")
    await phone.ask(ARABIC + filler)
    chat = f"user: {LONG_QUESTION}\nassistant: {answer}\nuser: {ARABIC}{filler}\nassistant: "
    assert await phone.answer() == expected(chat.encode()[-6144:].decode())
    await phone.picture("6-right-to-left")
    assert await phone.evaluate("getComputedStyle($('asked')).direction") == "rtl"
    assert await phone.evaluate("document.title") == "\u200e"


async def test_hiding_and_stopping_change_nothing_that_the_relay_sees(
    driver: Driver, stage: Stage, request: pytest.FixtureRequest
) -> None:
    """On the stage, since a real gateway whose ledger is late makes the page probe another."""
    stage.set_rules(poll_period_s=1.0)
    stage.honest.pace = 30
    phone = await Phone(driver, request.node.callspec.id, "code").open(stage.launcher())

    async def gaps_s(path: str) -> set[int]:
        """Between each two such calls, unless the machine stalled then."""
        calls, stalls = await phone.evaluate("[calls, stalls]")
        return {
            round((later - earlier) / 1000)
            for earlier, later in pairwise(call["atMs"] for call in calls if path in call["url"])
            if not any(since < later and earlier < until for since, until in stalls)
        }

    async def poll_on() -> None:
        await phone.until(f"calls.length > {await phone.evaluate('calls.length')}")

    async def await_a_refresh() -> None:
        count = f"calls.filter((call) => call.url.endsWith('{CERTIFICATE_PATH}')).length"
        await phone.until(f"{count} > {await phone.evaluate(count)}")

    await phone.enter()
    await phone.ask(LONG_QUESTION)
    await phone.until("$('status-text').dataset.text.match(/accepted|answering/)")
    await phone.evaluate("calls.length = 0")
    await await_a_refresh()  # One before and one after, so that no change of rhythm goes unseen.
    await phone.picture("7-waiting")
    await phone.press("clear")
    assert not await phone.evaluate("$('question').value + $('asked').textContent")
    await phone.evaluate("$('question').value = 'a draft'")
    for way in (
        "$('hide').click()",
        "dispatchEvent(new KeyboardEvent('keydown', { key: 'Escape' }))",
        "dispatchEvent(new Event('blur'))",
        "Object.defineProperty(document, 'hidden', { value: true })"
        ".dispatchEvent(new Event('visibilitychange'))",
    ):
        await phone.evaluate(way)
        await poll_on()
        assert await phone.is_blank()
        await phone.picture("8-hidden")
        await phone.press("show")
    await poll_on()
    await await_a_refresh()
    async with asyncio.timeout(PATIENCE_S):
        while not (await gaps_s(CERTIFICATE_PATH) and await gaps_s(ohttp.RELAY_PREFIX)):
            await await_a_refresh()
    assert await phone.evaluate("$('question').value + $('answer').textContent") == "a draft"

    calls, rules = await phone.evaluate("calls"), stage.federation.config.rules
    # The roster is refreshed every 3 s by the clock. That too must go on unmoved, with none missed.
    assert await gaps_s(CERTIFICATE_PATH) == {3}
    calls = [call for call in calls if not call["url"].endswith(CERTIFICATE_PATH)]
    assert all(ohttp.RELAY_PREFIX in call["url"] for call in calls)
    shapes = {(call["size"], call["headers"]) for call in calls + await phone.evaluate("swapped")}
    assert [size for size, _ in shapes] == [rules.poll_request_bytes]
    assert await gaps_s(ohttp.RELAY_PREFIX) == {rules.poll_period_s}


async def test_undo_brings_back_neither_a_cleared_question_nor_the_code(phone: Phone) -> None:
    insert = "$('{}').focus(), document.execCommand('insertText', false, '{}')".format
    await phone.evaluate(insert("code", phone.code))
    await phone.press("enter")
    await phone.until("!$('compose').hidden")
    await phone.evaluate(insert("question", "He hits me"))
    assert await phone.evaluate("$('question').value") == "He hits me"
    await phone.press("ask")
    await phone.press("clear")
    for command in ("undo", "redo", "undo", "undo", "redo", "redo"):
        await phone.evaluate(f"document.execCommand('{command}')")
        assert not await phone.evaluate("$('question').value + $('code').value")


async def test_a_lost_connection_is_said_within_10_s(phone: Phone) -> None:
    await phone.enter()
    is_ready = f"hasModel && answered.some((url) => url.includes('{BATCH_PREFIX}'))"
    async with asyncio.timeout(PATIENCE_S):
        while not await phone.evaluate(is_ready):
            await phone.type("Hello")
            await asyncio.sleep(0.2)
    await phone.evaluate("isDown = true, untoldMs = 0")
    await phone.ask("Hello")
    await phone.until("$('connection').textContent")
    assert 0 < await phone.evaluate("untoldMs") < 10_000
    await phone.picture("9-offline")
    await phone.sees("connection", "clear")
    await phone.evaluate("steadySkewMs += 30_000")  # past the time for admission
    assert await phone.until("$('status').dataset.mood === 'failed'")
    assert "reach the network" in await phone.evaluate("$('status').textContent")
    await phone.picture("10-failed")
    await phone.evaluate("isDown = false")
    await phone.until("!$('connection').textContent")
