"""What part of the engine's processor time goes to catching cheats, by sampling its stack.

    python -m blindpair_lab.bench.checking_share BATCH

That is every hash, signature and comparison. The MAC's half of each share is not counted, since it
is computed in one pass with the value's half, and neither is the second dealer's preprocessing.
"""

import json
import signal
import sys
import traceback
from collections import Counter
from pathlib import Path
from types import FrameType

from blindpair.model import catalogue
from blindpair_lab.bench.engine_bench import measure

_SAMPLE_EVERY_S = 0.002
_CHECKING = {"check", "agreement", "transcript", "signing", "sign_chunk", "_outcomes", "digest"}


def checking_share(batch: int) -> dict[str, float]:
    samples: Counter[bool] = Counter()

    def sample(_: int, frame: FrameType | None) -> None:
        codes = [each.f_code for each, _ in traceback.walk_stack(frame)]
        names = {name for code in codes for name in (code.co_name, Path(code.co_filename).stem)}
        if "exchange" in names:
            samples[not names.isdisjoint(_CHECKING)] += 1
        signal.setitimer(signal.ITIMER_REAL, _SAMPLE_EVERY_S)

    signal.signal(signal.SIGALRM, sample)
    signal.setitimer(signal.ITIMER_REAL, _SAMPLE_EVERY_S)
    measure(catalogue.load("tiny"), batch)
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
    share = round(samples[True] / samples.total(), 3)
    return {"batch": batch, "samples": samples.total(), "checking_share": share}


if __name__ == "__main__":
    sys.stdout.write(json.dumps(checking_share(int(sys.argv[1]))) + "\n")
