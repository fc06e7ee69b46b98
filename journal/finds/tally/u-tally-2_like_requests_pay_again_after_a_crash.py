"""A program wants three samples: it sends `serve` one request three times at once, with no seed.

The agent is killed once all are charged, and the program sends the three again at once. With
--control it sends them again one after another.
"""

from concurrent.futures import ThreadPoolExecutor

from people import Person, books

from harness import CONTROL, main, need, say, until  # isort: skip


def case(net, name="me", group="olive", is_control=CONTROL):
    before = len(net.read_ledger(books))
    net.member(name, group, 100)
    me = Person(net, name)

    def ask(_):
        return me.by_serve("May my landlord change the locks?", {"max_tokens": 599})[:2]

    def charges():
        return len(net.read_ledger(books)) - before

    with ThreadPoolExecutor() as pool:
        first = pool.map(ask, range(3))
        until(lambda: charges() == 3, 60, "three charges", 0.1)
        me.kill_agent()
    need([it[0] for it in first] == ["failed"] * 3, "the kill came too late")
    with ThreadPoolExecutor(1 if is_control else 3) as pool:
        again = list(pool.map(ask, range(3)))
    need([it[0] for it in again] == ["answered"] * 3, f"they were not answered: {again}")
    say(f"3 requests: {charges()} charges, and {len(set(again))} different answers")
    return charges() > 3


if __name__ == "__main__":
    main(lambda net: net.found(12) or case(net))
