"""The engine's core-seconds and MB for each job of RESULTS: python jobs.py [SUFFIX OF THE MODELS]

Run it from the root of any release since 0.6.0, and several releases side by side.
"""

import os
import sys

sys.path.insert(0, os.getcwd())
from blindpair.model import catalogue
from blindpair.mpc.kernel.native import NativeKernel
from blindpair_lab.bench.engine_bench import engine_for, measure

suffix = "".join(sys.argv[1:])
for label, name, batch, lengths, path in [
    ("main", "tiny" + suffix, 16, (600, 300), None),
    ("alone", "tiny" + suffix, 1, (600, 300), None),
    ("16 tokens", "tiny" + suffix, 4, (600, 16), None),
    ("1,000 tokens", "tiny" + suffix, 1, (20, 1000), None),
    ("longest prompt", "tiny" + suffix, 1, (6144, 300), None),
    ("without VAES", "tiny" + suffix, 4, (600, 300), "avx2"),
    ("dictionary", "dictionary" + suffix, 1, (600, 300), None),
    ("small", "small", 1, (64, 32), None),
]:
    model = catalogue.load(name)
    engine_for(model).kernel = NativeKernel(path)
    runs = [measure(model, batch, lengths=lengths) for _ in range(3)]
    assert all(run["exact"] for run in runs)
    core_s = sorted(round(2 * (run["host_core_s"] + run["dealer_core_s"]), 2) for run in runs)
    print(label, core_s, runs[0]["all_mb"], runs[0]["exchanges_per_token"], flush=True)
