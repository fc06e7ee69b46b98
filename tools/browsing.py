"""The page in Chromium, as one of the outside check's clients: record.py browse MEMBER LAUNCHER

Only what a reader sees is recorded. Use it where the model does not change.
"""

import asyncio
import time
from pathlib import Path
from random import Random

from playwright.async_api import Browser, Page, async_playwright

from tools.fault_schedule import MARK
from tools.notes import note

_CHROMIUM = Path(__file__).resolve().parents[1] / ".tools" / "chromium"
_VISITORS = 3
_LENGTH = 100
_PAUSE_S = 3
_PATIENCE_MS = 300_000  # a busy network can keep the page trying for minutes
_RECORD_ANSWERS = """
    window.shown = new Set();
    new MutationObserver(() => shown.add(document.getElementById("answer")?.textContent ?? ""))
        .observe(document, { subtree: true, childList: true, characterData: true });
"""


async def browse(launcher: Path, code: str, model: str, seconds: float) -> None:
    ends_at_s = time.monotonic() + seconds

    async def visit(browser: Browser, random: Random) -> None:
        context = await browser.new_context(reduced_motion="reduce")
        await context.add_init_script(_RECORD_ANSWERS)
        page = await context.new_page()
        page.set_default_timeout(_PATIENCE_MS)
        page.on("pageerror", lambda error: note("bug", node="page", said=error.message))
        await page.goto(launcher.as_uri())
        await page.fill("#code", code)
        await page.click("#enter")
        while time.monotonic() < ends_at_s:
            await _ask(page, model, random)

    async with async_playwright() as playwright:
        chromium = playwright.chromium
        async with await chromium.launch(executable_path=_CHROMIUM, args=["--disable-gpu"]) as it:
            await asyncio.gather(*(visit(it, Random(seed)) for seed in range(_VISITORS)))


async def _ask(page: Page, model: str, random: Random) -> None:
    prompt, seed = f"{MARK} {random.randbytes(20).hex()}", random.randrange(1 << 30)
    await page.fill("#question", prompt)
    if not await page.is_visible("#seed"):
        await page.click("#options summary")
    await page.fill("#seed", str(seed))
    await page.select_option("#length", str(_LENGTH))
    await page.uncheck("#take-time")
    await page.evaluate("shown.clear()")
    await page.click("#ask")
    await page.wait_for_selector("[data-mood=done], [data-mood=failed]")
    status = await page.get_attribute("#status-text", "data-text")
    note(
        "page",
        question=[model, prompt, seed, _LENGTH, 1],
        status=status,
        text=await page.text_content("#answer"),
        shown=await page.evaluate("[...shown]"),
    )
    note("attack", name="browser", tried=f"a question: {status}")
    await page.click("#clear" if status in ("done", "cut") else "#back")
    await asyncio.sleep(_PAUSE_S)
