"""Three workers ask `serve` one question each. Each hangs up after 30 s, and sends the same again.

One is answered. The other two then queue behind each other for ever, on an idle network.
`--control`: they never hang up.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import openai
from member import alone, h, until

ENOUGH_S = 130  # for the longest pause, and an answer


def case(me, is_control):
    server, url = h.serve(me.folder)
    client = openai.OpenAI(base_url=url, api_key="any", timeout=600 if is_control else 30, max_retries=0)
    answered_s = []

    def work(number):
        time.sleep(3 * number)
        while server.poll() is None:
            with contextlib.suppress(openai.APIConnectionError):
                client.completions.create(model="tiny", prompt=f"Question {number}", max_tokens=16)
                answered_s.append(time.monotonic())
                return me.say("answered", number)
            me.say("hung up", number)

    with ThreadPoolExecutor() as pool:
        ends = pool.map(work, range(3))
        try:
            until(lambda: answered_s, 300, "a first answer")
            until(lambda: answered_s[1:] or time.monotonic() > answered_s[0] + ENOUGH_S, 300, "time")
        finally:
            server.terminate()
    list(ends)
    return len(answered_s) == 1


if __name__ == "__main__":
    alone(case)
