"""Eight groups lend, and `min_groups` is 7. All volunteers lose power, but for four of four groups.

Questions still go to those four 30 s later. With --control a gateway restarts too, which brings a listing.
"""

import signal
import sys
import time
from itertools import combinations
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "record"))
from harness import CONTROL, main, need, say, send, until

from blindpair.net.folder import Folder


def case(net):
    net.found(8, (), ["min_groups=7", "min_operators=7"])
    keys = {Folder(net.dir / name).signer().public: name for name in net.having("volunteer")}
    time.sleep(60)  # In a registry's first minute, any newcomer brings a draw.
    listing = until(net.listing, 20, "a roster")
    first, second = next(combinations(listing.pairs, 2))
    staying = {keys[listing.machines[at].key] for at in (*first, *second)}
    need(not net.ask("probe", "And now?").returncode, "nothing is answered before the fault")
    net.power_off(*set(keys.values()) - staying)
    began, last_s = time.monotonic(), 0
    say("epoch", listing.epoch, "has", len(listing.pairs), "pairs; only these stay:", staying)
    if CONTROL:
        time.sleep(8)
        send(signal.SIGKILL, net.pids("larch", "gateway"))
    while (asked_s := time.monotonic() - began) < 75:
        done = net.ask("probe", f"A question at {asked_s}")
        last_s = last_s if done.returncode else asked_s
        say(f"asked after {asked_s:.0f} s, in epoch {net.listing().epoch}:", done.stderr.splitlines()[-1] if done.returncode else "answered")
        time.sleep(5)
    return last_s > 30


main(case)
