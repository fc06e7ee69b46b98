"""Tries that broke nothing. Each returns whether something went wrong. Run them by `together.py`."""

import contextlib
import http.client
import json
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from member import h, until


def ask(me, number, *options):
    return h.start("ask", "--dir", me.folder, "--seed", number, "--max-tokens", 32, *options, f"Question {number}")


def is_right(asking, number):
    text, said = asking.communicate(timeout=400)
    h.need(asking.returncode == 0, said)
    return text == h.reference(f"Question {number}", number, 32)


def full_disk(me):
    """Two tokens are out when the disk fills. One comes back by Ctrl-C, and one after a kill."""
    me.folder.rename(old := me.folder.with_suffix(".old"))
    me.folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m,mode=700", "disk", me.folder], check=True)
    subprocess.run(["cp", "-a", f"{old}/.", me.folder], check=True)
    rights = [is_right(ask(me, number, "--now"), number) for number in range(3)]
    held = me.held()
    with h.paused(me.network.pids("gateway")):
        one, other = ask(me, 3, "--now"), ask(me, 4, "--now")
        until(lambda: me.held() == held - 2, 20, "two tokens to be taken")
        with contextlib.suppress(OSError):
            (me.folder / "filler").write_bytes(bytes(9 * 2**20))
        one.send_signal(signal.SIGINT)
        time.sleep(1)
        os.kill(h.agent_of(me.folder), signal.SIGKILL)
    other.wait()
    time.sleep(8)
    for number in range(5, 8):
        asking = ask(me, number, "--now")
        if asking.wait(100):
            me.say("on the full disk:", asking.stderr.read())
        else:
            rights.append(is_right(asking, number))
        me.say(me.held(), "held,", me.used(), "used,", len(rights), "answers")
        os.kill(h.agent_of(me.folder), signal.SIGKILL)
    (me.folder / "filler").unlink()
    rights += [is_right(ask(me, number, "--now"), number) for number in (8, 9)]
    me.say(rights, me.used(), "used")
    return not all(rights) or me.used() != len(rights)


def queue(me):
    """Three wait. The second gets Ctrl-C, and the agent is killed. The third comes again first."""
    h.read_until((first := ask(me, 0)).stderr, "Accepted")
    second, third = ask(me, 1), ask(me, 2)
    for each in (second, third):
        h.read_until(each.stderr, "earlier questions")
    second.send_signal(signal.SIGINT)
    second.wait()
    os.kill(h.agent_of(me.folder), signal.SIGKILL)
    again = [2, 0] if first.wait() else [2]
    rights = [is_right(ask(me, number, "--now"), number) for number in again]
    me.say(rights, me.used(), "used")
    return not all(rights) or me.used() != 2


def retries(me):
    """Three callers each resend three requests, up to a second before or after hanging up."""
    server, url = h.serve(me.folder, "--now")

    def send(number):
        line = http.client.HTTPConnection(url.split("/")[2], timeout=120)
        body = json.dumps({"prompt": f"Question {number % 2}", "seed": number, "max_tokens": 32})
        line.request("POST", "/v1/completions", body, {"Content-Type": "application/json"})
        return line

    def play(number):
        chance, first = random.Random(number), send(number)
        time.sleep(chance.uniform(2.5, 3))
        if number % 3 == 0:
            first.close()
        again = send(number)
        time.sleep(chance.uniform(0, 1))
        first.close()
        while (reply := again.getresponse()).status == 429:
            time.sleep(3)
            again = send(number)
        return json.load(reply)["choices"][0]["text"] == h.reference(f"Question {number % 2}", number, 32)

    with ThreadPoolExecutor(3) as pool:
        rights = list(pool.map(play, range(9)))
    server.terminate()
    me.say(rights, me.used(), "used")
    return not all(rights) or me.used() != 9


def taking_over(me):
    """With no seed. Another question and two retries queue. The first asker leaves, and then a retry."""

    def start(prompt, until_said):
        asking = h.start("ask", "--dir", me.folder, "--max-tokens", 300, prompt)
        h.read_until(asking.stderr, until_said)
        return asking

    first = start("Mine", "Accepted")
    first.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        other, *retries = pool.map(start, ["Another's", "Mine", "Mine"], ["earlier questions"] * 3)
    retries[0].send_signal(signal.SIGSTOP)
    for each in (first, retries[0]):
        each.kill()
        time.sleep(1)
    seed = h.read_until(retries[1].stderr, r"--seed (\d+)")[1]
    is_its_own = retries[1].stdout.read() == h.reference("Mine", seed, 300)
    other.kill()
    me.say(ends := (is_its_own, other.stdout.read(), me.used()))
    return ends != (True, "", 1)
