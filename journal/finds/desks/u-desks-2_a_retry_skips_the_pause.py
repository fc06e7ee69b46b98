"""Two workers ask `serve` at once. Each hangs up after 30 s, and sends the same again.

The one that has to queue is alone there, so its retry finds no queue, and leaves with no pause.
`--control`: they never hang up.
"""

import contextlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import openai

sys.path.insert(0, str(Path(__file__).parents[1] / "devices"))
import harness as h

LEAST_PAUSE_S = 40


def scenario(folder):
    me = h.Network(folder / "net").sign_in(folder / "me")
    server, url = h.serve(me)
    client = openai.OpenAI(base_url=url, api_key="any", max_retries=0)

    def work(number):
        while True:
            with contextlib.suppress(openai.APIConnectionError):
                asked = {"model": "tiny", "prompt": f"Question {number}", "max_tokens": 16}
                client.completions.create(**asked, timeout=600 if h.CONTROL else 30)
                h.say("answered", number)
                return time.monotonic()
            h.say("hung up", number)

    try:
        with ThreadPoolExecutor() as pool:
            first_s, second_s = sorted(pool.map(work, range(2)))
    finally:
        server.terminate()
        h.run("stop", "--dir", me)
    h.say(f"the second answer was whole {second_s - first_s:.0f} s after the first")
    return second_s - first_s < LEAST_PAUSE_S


h.main(scenario)
