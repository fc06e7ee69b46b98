"""Twenty people ask through one gateway, while faults are played: restarts.py CASE...

It shows a bug if an answer is wrong, a log holds a `Bug` or a traceback, or a case says so.
"""

import json
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "record"))
from harness import CONTROL, ip, main, say, send, until

from blindpair.net.folder import Folder


def asks(net):
    return [json.loads(line) for line in (net.dir / "crowd.jsonl").read_text().splitlines()]


def report(net, name, began, ends):
    mine = [it for it in asks(net) if began <= it["ended"] < ends]
    accepted = Counter(int((it["accepted"] - began) // 2) for it in asks(net) if began <= it.get("accepted", 0) < ends)
    say(name, dict(Counter(it["outcome"] for it in mine)), "accepted in each 2 s:", [accepted[n] for n in range(int(ends - began) // 2)])
    say("   ", dict(Counter(it["said"][:110] for it in mine if "said" in it)))


def calm(net):
    time.sleep(20)


def kill_gateway(net):
    send(signal.SIGKILL, net.pids("larch", "gateway"))


def restart(net):
    kill_gateway(net)
    time.sleep(40)


def flap(net):
    """The gateway's line to the ledger is out for 5 s of every 10."""
    rule = f"from {net.hosts['larch']} ipproto tcp dport 7400 blackhole pref 50"
    for _ in range(7):
        ip(f"rule add {rule}")
        time.sleep(5)
        ip(f"rule del {rule}")
        time.sleep(5)


def restart_and_flap(net):
    """U-gates-1: for 30 s or more it takes at most four newcomers whenever its ledger is back."""
    began = time.monotonic()
    if not CONTROL:
        kill_gateway(net)
    flap(net)
    return sum(began + 7 < it.get("accepted", 0) < began + 37 for it in asks(net)) <= 16


def total_stop(net):
    net.power_off(*net.hosts)
    net.start(*net.hosts)
    began = time.monotonic()
    send(signal.SIGSTOP, until(lambda: net.pids("hazel", "gateway"), 60, "the other gateway"))
    until(lambda: any(it["outcome"] == "answered" and it["ended"] > began + 3 for it in asks(net)), 150, "an answer")
    time.sleep(25)


def few_left(net):
    """All volunteers lose power but for two pairs, and return after 30 s."""
    keys = {Folder(net.dir / name).signer().public: name for name in net.having("volunteer")}
    listing = until(net.listing, 20, "a roster")
    away = set(keys.values()) - {keys[listing.machines[at].key] for pair in listing.pairs[:2] for at in pair}
    net.power_off(*away)
    began = time.monotonic()
    time.sleep(30)
    net.start(*away)
    time.sleep(30)
    return any(began + 20 < it.get("accepted", 0) < began + 30 for it in asks(net))


def case(net):
    net.found(8, (), ["min_groups=7", "min_operators=7"])
    send(signal.SIGSTOP, net.pids("hazel", "gateway"))
    subprocess.Popen([sys.executable, Path(__file__).with_name("crowd.py"), net.dir, net.code("olive", 20000), "20"], env=net.env())
    time.sleep(15)
    showed = False
    for name in (it for it in sys.argv[1:] if it != "--control"):
        began = time.monotonic()
        showed |= bool(globals()[name](net))
        report(net, name, began, time.monotonic())
    bugs = [(log.name, line) for log in net.dir.glob("*.log") for line in log.read_text(errors="replace").splitlines() if '"Bug"' in line or "Traceback" in line]
    say("in the logs:", bugs)
    return showed or bugs or any(it["outcome"] == "wrong" for it in asks(net))


main(case)
