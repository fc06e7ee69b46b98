"""Plays several finds on one federation, each with a new member:  together.py 1 1c 2 2c

A `c` after a number is that find's control.
"""

import runpy
import sys
from pathlib import Path

from people import Person, found_mixed

from harness import LENDERS, SERVERS, Broken, main, say  # isort: skip


def case(net):
    found_mixed(net)
    results = []
    for word, group in zip(sys.argv[1:], (*SERVERS, *LENDERS[:-1])):
        play = runpy.run_path(str(next(Path(__file__).parent.glob(f"u-tally-{word.rstrip('c')}_*"))))["case"]
        try:
            results.append(play(net, f"p-{group}", group, word.endswith("c")))
            say(word, "showed" if results[-1] else "passed")
        except Broken as error:
            say(word, "could not tell:", error)
        net.run("stop", "--dir", Person(net, f"p-{group}").folder)
    return any(results)


main(case)
