"""Reruns the figures of docs/RESULTS.md: `python -m tests.anonymity.study --help`."""

import itertools
import json
from collections.abc import Iterable
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from statistics import fmean
from typing import Annotated

import numpy as np
import typer

from blindpair_lab.linking.attacker import (
    AFTER_A_DEATH,
    ATTACKS,
    INFORMED,
    Hits,
    Linking,
    assess,
    attack,
    best,
)
from blindpair_lab.linking.hosts import read_stints
from blindpair_lab.linking.view import Indices, Stint, View
from blindpair_lab.local.layout import Layout
from tests.anonymity import deaths
from tests.anonymity.committees import TIMINGS_FILE
from tests.anonymity.deaths import Death, Rescue
from tests.anonymity.town import Scenario, Town

# At the peak more than half of all seats are taken, and so no cover is sent.
PEAK = Scenario(300, 18, cover=False)
TENTH = Scenario(30, 36, cover=False)
QUIET = Scenario(0.3, 1200, gateways=1)
# One ask in eight comes in two parts, and only those are scored. Every session outlasts them.
IN_PARTS = replace(PEAK, long_share=0.125, stays_s=100)
_STRIKE_EVERY_S = 30
_ANSWERS_RECORDED = 24


def undefended(scenario: Scenario) -> Scenario:
    return replace(scenario, tick=False, equal_polls=False, rounding=False, cover=False)


def struck(scenario: Scenario) -> Scenario:
    return replace(scenario, strike_every_s=_STRIKE_EVERY_S)


STUDIES = {  # with the number of runs
    "peak": (PEAK, 4),
    "peak-one-gateway": (replace(PEAK, gateways=1), 2),
    "peak-four-gateways": (replace(PEAK, gateways=4), 2),
    "peak-four-gateways-longer-batch": (replace(PEAK, gateways=4, batch_s=1.75), 4),
    "peak-struck": (struck(PEAK), 2),
    "parts": (IN_PARTS, 2),
    "parts-unmarked": (replace(IN_PARTS, marks=False), 2),
    "parts-short-sessions": (replace(IN_PARTS, marks=False, stays_s=0), 2),
    "peak-unshuffled": (replace(PEAK, shuffled=False), 1),
    "peak-polled-writes": (replace(PEAK, steady_writes=False), 1),
    "peak-no-tick": (replace(PEAK, tick=False), 1),
    "peak-undefended": (undefended(PEAK), 1),
    "tenth": (TENTH, 2),
    "tenth-slower-polls": (replace(TENTH, poll_period_s=1.5), 2),
    "tenth-half-the-polls": (replace(TENTH, poll_period_s=2.0), 2),
    "quiet": (QUIET, 3),
    "quiet-typed": (replace(QUIET, is_typed=True), 3),
    "quiet-cover-unknown": (replace(QUIET, knows_cover=False, cover_floor=12.0), 3),
}

# One gateway's share of the peak, among 2,500 volunteers.
_ONE_GATEWAY = Scenario(125, 18, pairs=1250, gateways=2, cover=False, marks=False)
DEATHS = {
    "killed": (_ONE_GATEWAY, Death()),
    "frozen": (_ONE_GATEWAY, Death(is_frozen=True)),
    "scattered": (replace(_ONE_GATEWAY, gateways=4), Death()),
    "crowded": (replace(_ONE_GATEWAY, gateways=4), Death(missed_share=0.5)),
}

app = typer.Typer(add_completion=False, no_args_is_help=True)


@dataclass(frozen=True)
class Outcome:
    hits: Hits
    linking: Linking
    unanswered: int
    cover_per_s: float
    wait_s: float


def scored(scenario: Scenario, view: View) -> Indices:
    """Those whose answers come in parts, if there are any. Otherwise everybody."""
    is_long = [visit.habit == scenario.long_tokens for visit in view.visits]
    return np.flatnonzero(is_long) if scenario.long_share else np.arange(len(is_long))


def play(scenario: Scenario, seed: int) -> Outcome:
    view = (town := Town(scenario, seed)).run()
    among = scored(scenario, view)
    hits = attack(view, ATTACKS | INFORMED, among)
    linking = assess(replace(view, truth=[view.truth[at] for at in among]), hits=hits)
    cover_per_s = town.cover_questions / scenario.seconds
    return Outcome(hits, linking, town.unanswered, cover_per_s, town.longest_batch_wait_s)


@app.command(help=f"Link rates, for any of {', '.join(STUDIES)}; or for all.")
def rates(names: Annotated[list[str] | None, typer.Argument()] = None, cores: int = 2) -> None:
    with ProcessPoolExecutor(cores, max_tasks_per_child=1) as pool:
        runs: dict[str, list[Future[Outcome]]] = {}
        for name in names or STUDIES:
            scenario, count = STUDIES[name]
            runs[name] = [pool.submit(play, scenario, seed) for seed in range(count)]
        for name, futures in runs.items():
            typer.echo(f"{name}: {_describe([future.result() for future in futures])}")


def _describe(outcomes: list[Outcome]) -> str:
    hits, askers = Hits(), sum(each.linking.request.askers for each in outcomes)
    for each in outcomes:
        hits.update(each.hits)
    by_attack = (f"{name} {best(hits, askers, [name]).rate:.2%}" for name in ATTACKS | INFORMED)
    pair = best(hits, askers, named="pair")
    return (
        f"{best(hits, askers)} of {askers} askers; to their pair {pair}\n"
        f"  batches of {fmean(each.linking.batch_size for each in outcomes):.1f}, "
        f"in which guessing links {fmean(each.linking.chance for each in outcomes):.2%}\n"
        f"  by attack: {', '.join(by_attack)}\n"
        f"  {sum(each.unanswered for each in outcomes)} unanswered, "
        f"{sum(each.cover_per_s for each in outcomes) / len(outcomes):.1f} cover a second, "
        f"longest batch wait {max(each.wait_s for each in outcomes):.2f} s"
    )


@app.command(help=f"Link rates after a gateway's death, for one of {', '.join(DEATHS)}.")
def death(name: str, rescue: str = "adopted", cores: int = 2) -> None:
    scenario, blow = DEATHS[name]
    blows = [replace(blow, rescue=Rescue[rescue.upper()], later_s=at / 2) for at in range(3)]
    with ProcessPoolExecutor(cores, max_tasks_per_child=1) as pool:
        runs = list(pool.map(deaths.play, itertools.repeat(scenario), blows, itertools.count()))
    hits, askers = sum((each.hits for each in runs), Hits()), sum(each.askers for each in runs)
    typer.echo(f"{askers} askers; guessing links {sum(it.guessed for it in runs) / askers:.2%}")
    for way in AFTER_A_DEATH:
        typer.echo(f"  {way}: {best(hits, askers, [way])}")
    typer.echo(f"  groups, counted: {sum(each.groups for each in runs) / askers:.2%}")


@app.command()
def record(folder: Path) -> None:
    """Keep the hosts' timings from the folder of a `trial --audit`, for the stand-ins to replay."""
    whole = [
        each for each in read_stints(Layout(folder)).values() if each.tokens and not each.retry
    ]
    chosen = whole[:: max(1, len(whole) // _ANSWERS_RECORDED)][:_ANSWERS_RECORDED]
    lines = (json.dumps(list(_gaps(stint)), separators=(",", ":")) for stint in chosen)
    TIMINGS_FILE.write_text("[\n" + ",\n".join(lines) + "\n]\n")


def _gaps(stint: Stint) -> Iterable[tuple[int, int]]:
    for before, packet in itertools.pairwise([stint.question, *stint.tokens]):
        yield round(1000 * (packet.at_s - before.at_s)), packet.size


if __name__ == "__main__":
    app()
