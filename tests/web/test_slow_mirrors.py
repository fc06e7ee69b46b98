"""What the launcher and the bookmark do while a mirror hangs, and in a browser that is too old."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import pytest
from playwright.async_api import Page, expect

from tests.web.stage import Stage
from tests.web.test_bookmark import other_mirror
from tests.web.test_former_mirror import save

pytestmark = pytest.mark.asyncio(loop_scope="module")

# The launcher's timers ring only when the test says that their time has passed.
_HOLD_TIMERS = """(() => {
    const [timers, set, clear] = [new Map(), setTimeout, clearTimeout];
    let nowMs = 0;
    window.setTimeout = (act, ms) => {
        if (!(ms >= 5000)) return set(act, ms);
        const id = set(() => {});
        timers.set(id, { act, atMs: nowMs + ms });
        return id;
    };
    window.clearTimeout = (id) => (timers.delete(id), clear(id));
    AbortSignal.timeout = () => new AbortController().signal;
    window.pass = (seconds) => {
        nowMs += 1000 * seconds;
        for (const [id, { act, atMs }] of [...timers]) if (atMs <= nowMs) timers.delete(id), act();
    };
    const { read } = ReadableStreamDefaultReader.prototype;
    window.awaited = 0;
    ReadableStreamDefaultReader.prototype.read = function () {
        document.documentElement.dataset.reads = ++awaited;
        return read.call(this);
    };
})()"""
_HEAD = b"HTTP/1.1 200 OK\r\nAccess-Control-Allow-Origin: *\r\nContent-Type: text/html\r\n\r\n"


@contextlib.asynccontextmanager
async def mirror_by_hand() -> AsyncIterator[tuple[str, asyncio.Queue[asyncio.StreamWriter]]]:
    callers, lines = asyncio.Queue[asyncio.StreamWriter](), list[asyncio.StreamWriter]()

    async def note(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        lines.append(writer)
        if await reader.readline():
            callers.put_nowait(writer)

    async with await asyncio.start_server(note, "127.0.0.1", 0) as server:
        try:
            yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", callers
        finally:
            for line in lines:
                line.close()


@pytest.mark.parametrize("pieces", [0, 4])
async def test_a_mirror_is_left_after_10_s_of_silence_and_not_while_it_sends(
    stage: Stage, tab: Page, tmp_path: Path, pieces: int
) -> None:
    await tab.add_init_script(_HOLD_TIMERS)
    async with mirror_by_hand() as (slow, callers):
        await tab.goto(save(stage, tmp_path, slow, stage.url))
        line = await callers.get()
        for piece in range(pieces):
            line.write(b" " if piece else _HEAD + b" ")
            await tab.wait_for_selector(f'html[data-reads="{piece + 2}"]')
            await tab.evaluate("pass(9)")
        assert not stage.calls
        await tab.evaluate("pass(10)")
        await expect(tab.locator("#code")).to_be_visible()


async def test_a_bookmark_says_that_it_is_opening(stage: Stage, tab: Page) -> None:
    await tab.add_init_script(_HOLD_TIMERS)
    async with other_mirror(None) as (silent, _):
        await tab.goto(stage.bookmark(silent))
        assert (await tab.inner_text("body")).split() == ["Opening...", "Abriendo..."]


@pytest.mark.parametrize("way", [Stage.bookmark, Stage.launcher])
async def test_an_old_browser_is_told_which_it_needs(
    stage: Stage, tab: Page, way: Callable[[Stage], str]
) -> None:
    await tab.add_init_script("delete AbortSignal.timeout")
    await tab.goto(way(stage))
    await tab.wait_for_selector("body[data-state]:not([data-state=opening]), h3:has-text('tell')")
    assert "Safari 16" in await tab.inner_text("body")
