"""An agent is killed while three questions wait for an offer. Their tokens are nowhere afterwards.

The gateways are paused for a few seconds, only to hold the moment open. --control kills nobody.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from people import Person, books, wallet

from harness import CONTROL, main, need, say, send, until  # isort: skip


def case(net, name="me", group="olive", is_control=CONTROL):
    before = len(net.read_ledger(books))
    net.member(name, group, 100)
    me = Person(net, name)

    def ask(number):
        return me.by_command(f"Question {number}", {"seed": number, "max_tokens": 16})[0]

    need(all(ask(it) == "answered" for it in range(10, 13)), "no answers")
    held = len(wallet(net, name).credits)
    gateways = [pid for name in net.having("gateway") for pid in net.pids(name, "gateway")]
    send(signal.SIGSTOP, gateways)
    with ThreadPoolExecutor() as pool:
        outcomes = pool.map(ask, range(3))
        until(lambda: len(wallet(net, name).credits) == held - 3, 20, "three tokens to be taken", 0.05)
        if not is_control:
            me.kill_agent()
        send(signal.SIGCONT, gateways)
    say("the three asks:", outcomes := list(outcomes))
    for number in (it for it in range(3) if outcomes[it] != "answered"):
        until(lambda: ask(number) == "answered", 90, "an answer")
    time.sleep(2)
    drawn, held, charged = net.drawn(group), len(wallet(net, name).credits), len(net.read_ledger(books)) - before
    say(f"6 questions: {drawn} drawn, {charged} charged, {held} in the wallet, {drawn - charged - held} lost")
    return drawn != charged + held


if __name__ == "__main__":
    main(lambda net: net.found(12) or case(net))
