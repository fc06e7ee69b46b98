"""Plays several scripts on one small federation, whose judges can leave:  together.py load verdict crashes

`load` is ../record/load.py with ten people, for 200 s. The others are beside this file.
To have the cheater lie under load, run `load` in a thread, and give `verdict`'s case its `is_alive`.
"""

import runpy
import sys
from pathlib import Path

HERE = Path(__file__).parent
sys.path += [str(HERE.parent / "record"), str(HERE.parent / "tally")]
import harness
from harness import SERVERS, say

JUDGES = [f"judge{letter}" for letter in "abcdefgh"]
LOAD = ["11", "200", "10", "keys,gateways,ledger,services,volunteers,cuts"]


def found(net):
    for name in SERVERS:
        SERVERS[name] = SERVERS[name].replace(",judge", "").replace("judge,", "")
    SERVERS.update(dict.fromkeys(JUDGES, "judge"))
    net.found(10, (), ["epoch_s=60", "token_key_s=150"])
    net.found = lambda *_, **__: None


def play(net, word, load=LOAD):
    harness.main, sys.argv[1:] = lambda _: None, load
    file = HERE.parent / "record/load.py" if word == "load" else HERE / f"{word}.py"
    say(word, "showed" if (showed := runpy.run_path(str(file))["case"](net)) else "passed")
    return showed


if __name__ == "__main__":
    words = sys.argv[1:]
    harness.main(lambda net: found(net) or any([play(net, word) for word in words]))
