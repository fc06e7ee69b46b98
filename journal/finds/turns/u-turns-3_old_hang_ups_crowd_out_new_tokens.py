"""Two dozen answers are hung up on. Then the agent is killed while three questions await offers.

The gateways are paused only to hold that moment open. `--control`: one answer is hung up on.
"""

import os
import signal
import time

from member import alone, h, until

import blindpair


class HangUp(Exception):
    pass


def hang_up(note):
    if note.startswith("Accepted"):
        raise HangUp


def case(me, is_control):
    def ask(prompt):
        return ["ask", "--dir", me.folder, "--now", "--max-tokens", 4, prompt]

    with blindpair.connect(me.folder, hang_up) as network:
        for number in range(1 if is_control else 24):
            try:
                network.ask(f"Question {number}", max_tokens=4, now=True)
            except (HangUp, blindpair.Refused) as end:
                me.say(number, repr(end))
    time.sleep(5)
    while (held := me.held()) < 3:
        h.must(*ask("Until the wallet draws"))
    used = me.used()
    with h.paused(me.network.pids("gateway")):
        asks = [h.start(*ask(f"New question {number}")) for number in range(3)]
        until(lambda: me.held() == held - 3, 20, "three tokens to be taken")
        time.sleep(0.5)
        os.kill(h.agent_of(me.folder), signal.SIGKILL)
    for each in asks:
        each.wait(30)
    blindpair.connect(me.folder).close()
    me.say(f"{(lost := me.used() - used)} of 3 unsigned tokens are lost")
    h.run("stop", "--dir", me.folder)
    return lost > 0


if __name__ == "__main__":
    alone(case)
