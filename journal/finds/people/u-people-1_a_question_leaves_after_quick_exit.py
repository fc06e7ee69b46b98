"""Quick exit is pressed while a question waits, and the next site is slow. The question leaves.

The site is a stand-in on this script's own loopback, which takes the call and says nothing.
`--control`: it hangs up at once. `--firefox` takes that browser.
"""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "devices"))
import browsers as b
import harness as h

SITE = "en.wikipedia.org"
running = b.drivers._running


def with_the_stand_in(home, *command):
    if "chromium" in command:
        command += (f"--host-resolver-rules=MAP {SITE} 127.0.0.1",)
    elif "firefox-esr" in command:
        with (home / "user.js").open("a") as settings:
            settings.write(f'user_pref("network.dns.localDomains", "{SITE}");')
    return running(home, *command)


async def scenario(folder):
    b.drivers._running, calls = with_the_stand_in, []

    def site(_, writer):
        calls.append(writer)
        if h.CONTROL:
            writer.close()

    await asyncio.start_server(site, "127.0.0.1", 443)
    network = h.Network(folder / "net")
    async with b.visit(network, folder, network.status()["member_code"]) as page:
        before = network.charged()
        await b.write(page, "Can he find me?", takes_time=False)
        await b.press(page, "ask")
        h.need(await b.follow(page, "waitingAfterDraw", "sending") != "sending", "it did not wait")
        leave = "[$('status-text').dataset.text, $('exit').click()][0]"
        h.need(await page.evaluate(leave) == "waitingAfterDraw", "it had left")
        h.say("Quick exit was pressed, while the question waited")
        for _ in range(8):
            await asyncio.sleep(5)
            if charged := await asyncio.to_thread(network.charged) - before:
                break
        h.need(calls, "the stand-in was not called")
        h.say(f"questions charged since: {charged}")
    return charged > 0


h.main(lambda folder: asyncio.run(scenario(folder)))
