"""Visits side by side in Chromium, each losing its line at another step. Answers and credits are checked."""

import asyncio
import os
import sys
import time
from pathlib import Path

from playwright.async_api import async_playwright

sys.path.insert(0, str(Path(__file__).parents[1] / "devices"))
import browsers as b
import harness as h

# The step at which the line goes, for how long, and what the asker does meanwhile.
VISITS = [
    ("typing", 30, "retry"),
    ("sending", 40, "retry"),
    ("accepted", 100, "longer"),
    ("accepted", 100, "retry"),
    ("answering", 100, "clear"),
    ("answering", 150, "retry"),
]


async def visit(browser, network, launcher, number, step, time_s, deed):
    group, prompt = f"group{os.getpid()}x{number}", f"¿Puede él entrar? “{number}”\n"
    code = await asyncio.to_thread(network.new_group, group, 100)
    tab = await (context := await browser.new_context()).new_page()
    tab.on("pageerror", lambda error: h.say(number, "ERROR", error))
    page = b.drivers.Driver(tab.goto, tab.evaluate, None)
    await page.open(launcher)
    await tab.fill("#code", code, timeout=120_000)
    await page.evaluate("$('enter').click()")
    await page.until("!$('compose').hidden")
    await context.set_offline(step == "typing")
    seed, length = ("", 100) if deed == "longer" else (7, 300)
    await b.write(page, prompt, seed, length, takes_time=False)
    await b.press(page, "ask")
    if step != "typing":
        await page.until(f"$('status-text').dataset.text == '{step}'")
        await context.set_offline(True)
    h.say(number, "offline at", step)
    if deed == "clear":
        await b.press(page, "clear")
    until_s = time.monotonic() + time_s
    while time.monotonic() < until_s:
        if deed == "retry" and await page.evaluate("!$('retry').hidden"):
            h.say(number, await page.evaluate("$('status').textContent"))
            await b.press(page, "retry")
        await asyncio.sleep(8)
    await context.set_offline(False)
    if deed == "longer":
        await b.press(page, "back")
    if deed != "retry":
        await b.write(page, prompt, seed, 300, takes_time=False)
        await b.press(page, "ask")
    for _ in range(3):
        await tab.wait_for_selector("[data-mood=done], [data-mood=failed]", state="attached", timeout=200_000)
        h.say(number, await page.evaluate("$('status').textContent"))
        if await b.state(page) == "done":
            break
        await b.press(page, "retry")
    answer, reference = await b.answer(page), await asyncio.to_thread(h.reference, prompt, 7, 300)
    is_right = answer == reference if seed else len(answer) == len(reference)
    drawn = 100 - await asyncio.to_thread(network.balance, group)
    h.say(f"RESULT {number} {step}, {deed}: right: {is_right}, credits: {drawn}")
    await context.close()
    return not is_right or drawn != 1


async def scenario(folder):
    network = h.Network(folder / "net")
    launcher = Path(network.status()["launcher"]).as_uri()
    async with async_playwright() as driver:
        browser = await driver.chromium.launch(executable_path=b.drivers.CHROMIUM)
        visits = (visit(browser, network, launcher, at, *it) for at, it in enumerate(VISITS))
        ends = await asyncio.gather(*visits, return_exceptions=True)
    h.need(all(isinstance(it, bool) for it in ends), ends)
    return any(ends)


h.main(lambda folder: asyncio.run(scenario(folder)))
