"""The engine's core-seconds and MB for each job of docs/RESULTS.md.

`python -m blindpair_lab.bench.engine_jobs [SUFFIX]`: the suffix `-0.6` takes the older models.
"""

import sys
from typing import Any

import typer

from blindpair.model import catalogue
from blindpair.mpc.engines import engine_for
from blindpair.mpc.kernel.native import NativeKernel
from blindpair_lab.bench.engine_bench import measure


def main(suffix: str = "") -> None:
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
        runs: list[dict[str, Any]] = [measure(model, batch, lengths=lengths) for _ in range(3)]
        assert all(run["exact"] for run in runs)
        core_s = sorted(round(2 * (run["host_core_s"] + run["dealer_core_s"]), 2) for run in runs)
        typer.echo(f"{label} {core_s} {runs[0]['all_mb']} {runs[0]['exchanges_per_token']}")


if __name__ == "__main__":
    main(*sys.argv[1:])
