"""Plays several cases on one network:  together.py 3 3c full_disk 1,1c,2,2c,queue,retries

A number is a find, and with a `c` its control. A word is a case of `held.py`. Those that commas join
run side by side. Find 3 and `full_disk` pause the gateways, so they must run alone.
"""

import runpy
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import held
from member import Member, h


def scenario(folder):
    def play(word):
        me = Member(network, folder / f"case{next(numbers)}-{word.replace('_', '-')}")
        try:
            if script := next(Path(__file__).parent.glob(f"u-turns-{word.rstrip('c')}_*"), None):
                shown = runpy.run_path(str(script))["case"](me, word.endswith("c"))
            else:
                shown = getattr(held, word)(me)
        except Exception as error:
            return me.say("could not tell:", repr(error))
        finally:
            h.run("stop", "--dir", me.folder)
        me.say("showed" if shown else "passed")
        return shown

    network, numbers = h.Network(folder / "net", "--volunteers", 12), iter(range(100))
    with ThreadPoolExecutor(16) as pool:
        ends = [end for words in sys.argv[1:] for end in pool.map(play, words.split(","))]
    h.need(any(ends) or None not in ends, "a case could not tell")
    return any(ends)


h.main(scenario)
