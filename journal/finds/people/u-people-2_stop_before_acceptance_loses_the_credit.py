"""Three questions are stopped at "sending", between a poll and its reply. A fourth is answered.

None of the three was accepted or charged, so the visit should cost one credit.
`--control`: the relays are held just as long, but Stop comes before the poll. `--firefox` works too.
"""

import asyncio
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "devices"))
import browsers as b
import harness as h

STOP = "[$('status-text').dataset.text, $('clear').click()][0]"
SENDING = """await new Promise((go) => new MutationObserver(
  () => $('status-text').dataset.text == 'sending' && go(true)
).observe($('status-text'), { attributes: true }) ?? $('ask').click())"""


async def scenario(folder):
    network, group = h.Network(folder / "net"), f"group{os.getpid()}"
    relays, polls = network.pids("relay"), b.watch_polls()
    async with b.visit(network, folder, network.new_group(group, 100)) as page:
        before = network.charged()
        for number in range(3):
            await b.write(page, f"A slip of the hand, number {number}", takes_time=False)
            if h.CONTROL:
                was = await page.evaluate(f"{SENDING} && {STOP}")
            else:
                await page.evaluate(SENDING)
            with h.paused(relays):
                ready_s = time.monotonic() + 0.33  # Each poll is made so far ahead.
                while polls[-1] < ready_s:
                    await asyncio.sleep(0.02)
                if not h.CONTROL:
                    was = await page.evaluate(STOP)
            h.need(was == "sending", f"the page said {was}")
            await asyncio.sleep(11)
            h.say(f"stopped while sending; credits drawn: {100 - network.balance(group)}")
        await b.write(page, "What I meant to ask", length=100, takes_time=False)
        await b.press(page, "ask")
        h.need(await b.follow(page) == "done", "no answer")
        drawn = 100 - network.balance(group)
        h.say(f"one answer, {network.charged() - before} charged, {drawn} credits drawn")
    return drawn > 2


h.main(lambda folder: asyncio.run(scenario(folder)))
