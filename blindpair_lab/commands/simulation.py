"""Playing seeded fault schedules on a simulated federation."""

import json
import re
from collections import Counter
from typing import Annotated

import typer

from blindpair.base.errors import BadInput, BlindpairError


def simulate(
    seeds: Annotated[str, typer.Option(help="A..B, both included. One seed shows its timeline.")],
    workers: Annotated[int | None, typer.Option(min=1, help="Seeds at once.")] = None,
    routers: Annotated[bool, typer.Option("--routers", help="Hide half the volunteers.")] = False,
    gateways: Annotated[bool, typer.Option("--gateways", help="Lose more gateways.")] = False,
) -> None:
    """Play fault schedules on a made-up clock and network, and check every promise."""
    from blindpair_lab.local.plan import cores
    from blindpair_lab.simulation import runs

    wanted, tally, failed = _parse_seeds(seeds), Counter[str](), list[int]()
    if routers and gateways:
        raise BadInput("give --routers or --gateways, not both")
    alteration = "blindpair_lab.simulation.routers:behind_routers" if routers else ""
    alteration = "blindpair_lab.simulation.adoptions:with_lost_gateways" if gateways else alteration
    for result in runs.simulate(wanted, workers or cores(), alteration):
        broken = result.violations + result.known_bugs
        for line in (result.timeline if len(wanted) == 1 else []) + broken:
            typer.echo(f"seed {result.seed}: {line}", err=True)
        tally.update(result.tally)
        failed += [result.seed] if broken else []
    summary = {"schedules": len(wanted), "failed_seeds": sorted(failed)}
    typer.echo(json.dumps(summary | {"tally": dict(sorted(tally.items()))}, indent=2))
    if failed:
        options = f"--seeds {min(failed)}" + " --routers" * routers + " --gateways" * gateways
        raise BlindpairError(f"promises were broken; replay with {options}")


def _parse_seeds(text: str) -> range:
    found = re.fullmatch(r"([0-9]{1,9})(?:\.\.([0-9]{1,9}))?", text)
    if not found or not (seeds := range(int(found[1]), int(found[2] or found[1]) + 1)):
        raise BadInput("give one seed, or a range such as 1..500")
    return seeds
