"""Debian's Chromium, Firefox and WebKit, each behind the same four commands.

Playwright drives only its own builds of the last two. So Firefox is driven by WebDriver BiDi, which
it has built in, and WebKit by classic WebDriver, on a virtual screen.
"""

import asyncio
import base64
import contextlib
import itertools
import json
import os
import signal
import subprocess
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import aiohttp
from playwright.async_api import async_playwright

from blindpair_lab.local.ports import Ports
from blindpair_lab.local.processes import die_with
from tests.support.browser import CHROMIUM, CHROMIUM_OPTIONS
from tests.support.mirrors import mirror_of
from tests.support.waiting import PATIENCE_S

SCREEN = {"width": 360, "height": 640}
_LOOK_EVERY_S = 0.05


@dataclass
class Driver:
    open: Callable[[str], Awaitable[object]]
    text_of: Callable[[str], Awaitable[Any]]  # the string to which a JavaScript expression resolves
    screenshot: Callable[[], Awaitable[bytes]]
    reload: Callable[[], Awaitable[object]]  # as by the browser's own button

    async def open_afresh(self, url: str) -> None:
        """As in a new tab. WebKit would hold a `data:` URL to the last page's security policy."""
        async with mirror_of(b"<p>", b"") as plain:
            await self.open(plain)
        await self.open(url)

    async def evaluate(self, expression: str) -> Any:
        """The expression may use `await`, and `$(id)` for an element."""
        body = f"const $ = (id) => document.getElementById(id); return ({expression}) ?? null;"
        return json.loads(await self.text_of(f"(async () => {{ {body} }})().then(JSON.stringify)"))

    async def until(self, expression: str) -> Any:
        async with asyncio.timeout(PATIENCE_S):
            while not (value := await self.evaluate(expression)):  # noqa: ASYNC110
                await asyncio.sleep(_LOOK_EVERY_S)
        return value

    async def ask(
        self, question: str, seed: int, length: int = 100, *, takes_time: bool = False
    ) -> None:
        """Ask on the page, and return once the question is past its random wait.

        The model's arrival draws that wait anew, so the clock is moved only after "preparing".
        """
        await self.until("!$('compose').hidden")
        await self.evaluate(
            f"$('question').value = {json.dumps(question)}, $('seed').value = {seed},"
            f"$('length').value = {length},"
            f"$('take-time').checked = {takes_time:d}, $('ask').click()"
        )
        await self.until("$('status-text').dataset.text !== 'preparing'")
        longest_ms = 120_000 if takes_time else 60_000
        await self.evaluate(f"Date.now = ((now) => () => now() + {longest_ms})(Date.now), null")

    async def answer(self) -> str:
        mood = await self.until("$('status').dataset.mood?.match(/done|failed/)")
        assert mood == ["done"], await self.evaluate("$('status').textContent")
        return str(await self.evaluate("$('answer').textContent"))


@contextlib.asynccontextmanager
async def chromium(_: Path) -> AsyncIterator[Driver]:
    async with (
        async_playwright() as playwright,
        await playwright.chromium.launch(
            executable_path=CHROMIUM, args=CHROMIUM_OPTIONS
        ) as browser,
    ):
        device: dict[str, Any] = {"viewport": SCREEN, "reduced_motion": "reduce"}
        page = await browser.new_page(**device)
        yield Driver(page.goto, page.evaluate, page.screenshot, page.reload)


@contextlib.asynccontextmanager
async def firefox(home: Path) -> AsyncIterator[Driver]:
    async with contextlib.AsyncExitStack() as stack:
        port = stack.enter_context(contextlib.closing(Ports())).reserve()
        # Automation would otherwise relax the rules for local files, which are what we test.
        (home / "user.js").write_text('user_pref("security.fileuri.strict_origin_policy", true);')
        options = ("--headless", f"--profile={home}", f"--remote-debugging-port={port}")
        await stack.enter_async_context(_running(home, "firefox-esr", *options))
        http = await stack.enter_async_context(aiohttp.ClientSession())
        url, numbers = f"ws://127.0.0.1:{port}/session", itertools.count()
        socket = await _once_listening(lambda: http.ws_connect(url))

        async def send(method: str, **params: object) -> Any:
            await socket.send_json({"id": next(numbers), "method": method, "params": params})
            reply = await socket.receive_json(timeout=PATIENCE_S)
            assert "result" in reply, reply
            return reply["result"]

        await send("session.new", capabilities={})
        tab = {"context": (await send("browsingContext.create", type="tab"))["context"]}
        await send("browsingContext.setViewport", viewport=SCREEN, **tab)

        async def text_of(expression: str) -> Any:
            ran = await send(
                "script.evaluate", expression=expression, target=tab, awaitPromise=True
            )
            assert "result" in ran, ran
            return ran["result"]["value"]

        async def screenshot() -> bytes:
            return base64.b64decode(
                (await send("browsingContext.captureScreenshot", **tab))["data"]
            )

        yield Driver(
            lambda url: send("browsingContext.navigate", url=url, wait="interactive", **tab),
            text_of,
            screenshot,
            lambda: send("browsingContext.reload", wait="interactive", **tab),
        )


@contextlib.asynccontextmanager
async def webkit(home: Path) -> AsyncIterator[Driver]:
    async with contextlib.AsyncExitStack() as stack:
        port = stack.enter_context(contextlib.closing(Ports())).reserve()
        screen = await stack.enter_async_context(_running(home, "Xvfb", "-displayfd", "1"))
        assert screen.stdout
        display = f"DISPLAY=:{int(await screen.stdout.readline())}"
        # Without a graphics card, WebKit's painting threads now and then crash in Mesa's stand-in.
        painting = "WEBKIT_SKIA_ENABLE_CPU_RENDERING=1"
        await stack.enter_async_context(
            _running(home, "env", display, painting, "WebKitWebDriver", f"--port={port}")
        )
        http = await stack.enter_async_context(aiohttp.ClientSession(f"http://127.0.0.1:{port}"))

        async def send(path: str, method: str = "POST", **body: object) -> Any:
            async with http.request(method, path, json=body if method == "POST" else None) as reply:
                assert reply.ok, await reply.text()
                return (await reply.json())["value"]

        session = await _once_listening(lambda: send("/session", capabilities={}))
        at = f"/session/{session['sessionId']}"
        await send(f"{at}/window/rect", "POST", **SCREEN)

        async def screenshot() -> bytes:
            return base64.b64decode(await send(f"{at}/screenshot", "GET"))

        yield Driver(
            lambda url: send(f"{at}/url", url=url),
            lambda expression: send(f"{at}/execute/sync", script=f"return {expression}", args=[]),
            screenshot,
            lambda: send(f"{at}/refresh"),
        )


DRIVERS = {"chromium": chromium, "firefox": firefox, "webkit": webkit}


@contextlib.asynccontextmanager
async def _running(home: Path, *command: str) -> AsyncIterator[asyncio.subprocess.Process]:
    tests_pid = os.getpid()
    process = await asyncio.create_subprocess_exec(
        *command,
        env={"PATH": os.environ["PATH"], "HOME": str(home), "LANG": "C.UTF-8"},
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
        preexec_fn=lambda: die_with(tests_pid),
    )
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGTERM)
        await process.wait()


async def _once_listening(connect: Callable[[], Awaitable[Any]]) -> Any:
    async with asyncio.timeout(PATIENCE_S):
        while True:
            with contextlib.suppress(aiohttp.ClientError):
                return await connect()
            await asyncio.sleep(_LOOK_EVERY_S)
