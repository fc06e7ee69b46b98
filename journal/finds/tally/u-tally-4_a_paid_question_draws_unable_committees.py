"""A third of the volunteers lend 200 MB. Long questions are charged, and one member pauses for 10 s.

The bug shows if a paid question then fails twice, while a new one of its size is answered. With
--control the prompts are short enough for every volunteer.
"""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from people import Person, books, found_mixed

from harness import CONTROL, main, need, say, send, until  # isort: skip


def case(net, name="me", group="olive", is_control=CONTROL):
    before = net.read_ledger(books).keys()
    net.member(name, group, 200)
    me = Person(net, name)

    def ask(number):
        outcome, _, _, notes = me.by_library(f"{number} ".ljust(600 if is_control else 1200, "a"), {"seed": 1, "max_tokens": 300})
        if outcome != "refused":
            say(number, outcome, notes[-1][:70])
        return outcome

    def seats():
        charged = (it for key, it in net.read_ledger(books).items() if key not in before)
        return Counter(member for it in charged for member in it.entries[0].ticket.members)

    with ThreadPoolExecutor(20) as pool:
        first = pool.map(ask, range(4 if is_control else 10))
        until(seats, 40, "a charge", 0.2)
        time.sleep(1.5)
        key, count = seats().most_common(1)[0]
        operator = next(it.operator for it in net.listing().machines if it.key == key)
        victim = next(it for it in net.having("volunteer") if operator.endswith(it))
        say(victim, f"pauses, with {count} questions in hand")
        send(signal.SIGSTOP, net.pids(victim))
        time.sleep(10)
        send(signal.SIGCONT, net.pids(victim))
        again = pool.map(ask, failed := [at for at, it in enumerate(first) if it == "failed"])
        need(not failed or any(ask(it) == "answered" for it in range(100, 120)), "no new question is answered either")
        return "failed" in list(again)


if __name__ == "__main__":
    main(lambda net: found_mixed(net) or case(net))
