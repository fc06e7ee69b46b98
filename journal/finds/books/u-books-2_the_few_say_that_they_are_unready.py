"""As U-books-1, but the four that stay run changed code: their heartbeats say that they are not ready.

They still get questions 30 s later. Then, as a control, they tell the truth, and the questions must stop.
"""

import runpy
import sys
import time
from pathlib import Path

from blindpair.net.folder import Folder
from blindpair.net.follower import Follower

sys.path.append(str(Path(__file__).parent.parent / "record"))
from harness import PROGRAM, main, need, say, until


def case(net):
    def start(*names, start=net.start):
        start(*(it for it in names if it not in net.having("volunteer")))
        PROGRAM[1:] = [__file__]
        start(*(it for it in names if it in net.having("volunteer")))
        PROGRAM[1:] = "-m", "blindpair"

    def is_answered_late(words):
        began = time.monotonic()
        time.sleep(31)
        dones = [net.ask("probe", f"{words} {n}") for n in range(2)]
        said = [it.stderr.splitlines()[-1] if it.returncode else "answered" for it in dones]
        say(words, f"31 to {time.monotonic() - began:.0f} s later, in epoch {net.listing().epoch}:", said)
        return "answered" in said

    net.start = start
    net.found(8, (), ["min_groups=7", "min_operators=7"])
    keys = {Folder(net.dir / name).signer().public: name for name in net.having("volunteer")}
    listing = until(net.listing, 20, "a roster")
    staying = {keys[listing.machines[at].key] for pair in listing.pairs[:2] for at in pair}
    for name in staying:
        (net.dir / name / "lie").touch()
    time.sleep(3)
    net.power_off(*set(keys.values()) - staying)
    say("epoch", listing.epoch, "has", len(listing.pairs), "pairs; only these stay:", staying)
    showed = is_answered_late("They lie.")
    for name in staying:
        (net.dir / name / "lie").unlink()
    need(not is_answered_late("They tell the truth."), "the control failed: see U-books-1")
    return showed


if sys.argv[1:2] == ["join"]:
    LIE = Path(sys.argv[sys.argv.index("--dir") + 1], "lie")
    Follower.ready_version = property(lambda it: 0 if LIE.exists() else it.truth, lambda it, value: setattr(it, "truth", value))
    runpy.run_module("blindpair", run_name="__main__")
else:
    main(case)
