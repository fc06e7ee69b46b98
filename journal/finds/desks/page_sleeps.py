"""The laptop sleeps at a step of the page:  page_sleeps.py [--firefox|--webkit] answering:130 ...

Each answer must equal the reference, on one credit.
"""

import asyncio
import os
import sys

from sleeper import Lid, b, h


async def scenario(folder):
    network, group, bad = h.Network(folder / "net"), f"group{os.getpid()}", False
    lid, steps = Lid(folder), [it.split(":") for it in sys.argv[1:] if ":" in it]
    async with b.visit(network, folder, network.new_group(group, 100)) as page:
        for number, (step, time_s) in enumerate(steps, 1):
            await b.write(page, prompt := f"May he come in, {group}, {number}?", takes_time=False)
            await b.press(page, "ask")
            while await b.follow(page, step, "answering") not in (step, "answering"):
                await asyncio.sleep(5)
                await b.press(page, "retry")
            await lid.shut_for(int(time_s))
            h.say("slept by its clocks:", await page.evaluate(
                "Math.round((Date.now() - performance.timeOrigin - performance.now()) / 1000)"))
            for tries in range(1, 7):
                if await b.follow(page) == "done":
                    break
                await asyncio.sleep(10)
                await b.press(page, "retry")
            is_right = await b.answer(page) == h.reference(prompt, 7, 300)
            used = 100 - network.balance(group)
            h.say(f"RESULT {step}: right: {is_right}, tries: {tries}, credits: {used} of {number}")
            bad |= not is_right or used != number
            await b.press(page, "clear")
    return bad


h.main(lambda folder: asyncio.run(scenario(folder)))
