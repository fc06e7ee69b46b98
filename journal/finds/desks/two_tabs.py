"""Two tabs of Chromium ask at once, so one is in the background. That one then asks again, after
some minutes out of view, and the other takes Quick exit in mid-answer.

The next site is a stand-in on this script's own loopback, which takes the call and says nothing.
"""

import asyncio
import os
from pathlib import Path

import aiohttp
from sleeper import b, h

running = b.drivers._running


def with_the_stand_in(home, *command):
    rule = ["--host-resolver-rules=MAP en.wikipedia.org 127.0.0.1"] if "chromium" in command else []
    return running(home, *command, *rule)


async def second_tab(http, launcher, code):
    tab = await (await http.put(f"http://127.0.0.1:{b.PORT}/json/new")).json()
    send = await b._commands(http, tab["webSocketDebuggerUrl"])

    async def text_of(expression):
        ran = await send("Runtime.evaluate", expression=expression, awaitPromise=True)
        return ran["result"]["value"]

    page = b.drivers.Driver(None, text_of, None)
    await send("Page.navigate", url=Path(launcher).as_uri())
    await asyncio.sleep(2)
    await page.until("$('code') && !$('welcome').hidden")
    await b.fill(page, "code", code)
    await page.evaluate("$('enter').click()")
    await page.until("!$('compose').hidden")
    return page


async def is_answered(page, prompt, takes_time=False):
    await b.write(page, prompt, length=100, takes_time=takes_time)
    await b.press(page, "ask")
    for _ in range(5):
        if await b.follow(page) == "done":
            break
        await b.press(page, "retry")
    is_right = await b.answer(page) == await asyncio.to_thread(h.reference, prompt, 7, 100)
    await b.press(page, "clear")
    return is_right


async def scenario(folder):
    b.drivers._running, calls = with_the_stand_in, []
    await asyncio.start_server(lambda _, writer: calls.append(writer), "127.0.0.1", 443)
    network, group = h.Network(folder / "net"), f"group{os.getpid()}"
    code, launcher = network.new_group(group, 100), network.status()["launcher"]
    async with b.visit(network, folder, code) as back, aiohttp.ClientSession() as http:
        front = await second_tab(http, launcher, code)
        h.need(await back.evaluate("document.hidden"), "the first tab is in view")
        rights = await asyncio.gather(is_answered(back, "One tab"), is_answered(front, "Another"))
        await b.write(front, "A last one", takes_time=False)
        await b.press(front, "ask")
        await b.follow(front, "answering")
        left = await front.evaluate("[$('exit').click(), document.body.innerHTML][1]")
        await asyncio.sleep(240)
        rights.append(await is_answered(back, "From the background", takes_time=True))
        drawn = 100 - network.balance(group)
        h.say(f"RESULT right: {rights}, left after the exit: {left!r}, credits: {drawn} of 4")
    return not all(rights) or bool(left) or drawn != 4


h.main(lambda folder: asyncio.run(scenario(folder)))
