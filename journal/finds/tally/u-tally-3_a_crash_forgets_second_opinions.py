"""A dozen second opinions are paid for and left unread. The agent is killed, and they are asked again.

With --control they are a dozen ordinary questions.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from people import Person, books

from harness import CONTROL, main, say, until  # isort: skip

import blindpair


def case(net, name="me", group="olive", is_control=CONTROL):
    before = len(net.read_ledger(books))
    net.member(name, group, 100)
    me = Person(net, name)
    options, each = ({"max_tokens": 16}, 1) if is_control else ({"max_tokens": 16, "second_opinion": True}, 2)

    def charges():
        return len(net.read_ledger(books)) - before

    def leave(_):
        raise KeyboardInterrupt

    def is_left(number):
        try:
            with blindpair.connect(me.folder, lambda _: None) as network:
                network.deliver(leave, f"Question {number}", seed=number, now=True, **options)
        except (KeyboardInterrupt, blindpair.Refused) as error:
            return isinstance(error, KeyboardInterrupt)

    def is_answered(number):
        return me.by_library(f"Question {number}", options | {"seed": number})[0] == "answered"

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda it: until(lambda: is_left(it), 60, "a charge"), range(12)))
        time.sleep(3)
        say(f"12 questions: {charges()} charges")
        me.kill_agent()
        time.sleep(1)
        list(pool.map(lambda it: until(lambda: is_answered(it), 60, "an answer"), range(12)))
    say(f"after the crash, all are answered: {charges()} charges")
    return charges() > 12 * each


if __name__ == "__main__":
    main(lambda net: net.found(12) or case(net))
