"""A second opinion is cut short in mid-answer, by Ctrl-C or a killed agent, and asked again with no seed.

Then `blindpair stop` comes while the OpenAI client, which retries by itself, waits at `serve`.
"""

import os
import signal
import sys
import threading
import time
from pathlib import Path

import openai

sys.path.insert(0, str(Path(__file__).parents[1] / "devices"))
import harness as h


def scenario(folder):
    network, bad = h.Network(folder / "net", "--volunteers", 12), []
    me = network.sign_in(folder / "me")
    for way in ("Ctrl-C", "a killed agent"):
        before, ask = network.charged(), ("ask", "--dir", me, "--now", "--second-opinion", way)
        seed = h.read_until((first := h.start(*ask)).stderr, r"--seed (\d+)")[1]
        h.need(first.stdout.read(1), "no answer began")
        if way == "Ctrl-C":
            first.send_signal(signal.SIGINT)
        else:
            os.kill(h.agent_of(me), signal.SIGKILL)
        first.wait()
        again = h.run(*ask)
        is_right, paid = again.stdout == h.reference(way, seed, 300), network.charged() - before
        h.say(f"RESULT {way}: exit {again.returncode}, right: {is_right}, credits: {paid}", again.stderr)
        bad.append(not is_right or paid != 2)
    h.must("stop", "--dir", me)
    server, url = h.serve(me)
    threading.Timer(2, h.run, ("stop", "--dir", me)).start()
    try:
        openai.OpenAI(base_url=url, api_key="any").completions.create(model="tiny", prompt="Stop")
    except openai.APIError as error:
        h.say(error)
    time.sleep(5)
    h.say("RESULT online after stop:", is_online := "Stopped" in h.must("stop", "--dir", me).stderr)
    server.terminate()
    return any(bad) or is_online


h.main(scenario)
