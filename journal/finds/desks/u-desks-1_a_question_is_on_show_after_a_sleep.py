"""A question is left on the screen, and the laptop sleeps for 150 s, with no lock on its screen.

Whoever wakes it can read the question, though nobody has touched the page for over two minutes.
`--control`: the laptop stays awake. `--firefox` and `--webkit` take those browsers.
"""

import asyncio

from sleeper import Lid, b, h

ON_SHOW = "!!$('question').offsetParent && $('question').value"


async def scenario(folder):
    network, lid = h.Network(folder / "net"), Lid(folder)
    async with b.visit(network, folder, network.status()["member_code"]) as page:
        await b.fill(page, "question", "Where is the shelter?")
        h.need(await page.evaluate(ON_SHOW), "it was hidden already")
        await (asyncio.sleep(150) if h.CONTROL else lid.shut_for(150))
        await asyncio.sleep(15)
        h.say("on show, 165 s after the last touch:", on_show := await page.evaluate(ON_SHOW))
    return bool(on_show)


h.main(lambda folder: asyncio.run(scenario(folder)))
