"""Benchmarks of one part at a time. Those of a whole network's size are in `sizing.py`."""

import asyncio
import json
import sys
import tempfile
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from blindpair.base.errors import BadInput, BlindpairError
from blindpair.ops.commands.arguments import ModelName
from blindpair_lab.commands.seeds import WorkloadSeed, announce_seed

app = typer.Typer(no_args_is_help=True, help="Benchmarks.")

_FEWEST_STAND_INS = 30
_Stolen = Annotated[float, typer.Option(min=0, max=0.8, help="The share of the server's time.")]


def bench_engine(
    model: ModelName = "tiny",
    batch: Annotated[
        int | None, typer.Option(min=1, max=1024, help="Requests at once: 32 of tiny, or 1.")
    ] = None,
    # It shows the fixed cost of an exchange, much of which a run that never sleeps hides. No reason
    # is recorded for the default. Turn it on to judge a change to that cost. The figures, cold and
    # not, are in journal/decisions/cost-of-an-exchange.md.
    cold: Annotated[bool, typer.Option(help="Sleep, and lose the caches, at each frame.")] = False,
    round_trip_ms: Annotated[float, typer.Option(min=0, help="For reckoning the times.")] = 20,
    # Turn it on for a script to read. Off, the output is for a person. There is no gain to measure.
    # No journal entry treats it.
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Run 600 + 300 tokens through two dealers and two hosts, and count the cost."""
    from blindpair.model import catalogue
    from blindpair_lab.bench.engine_bench import measure

    batch = batch or (32 if model == "tiny" else 1)
    report = measure(catalogue.load(model), batch, cold, round_trip_ms=round_trip_ms)
    lines = "\n".join(f"{name:22} {value}" for name, value in report.items())
    typer.echo(json.dumps(report) if as_json else lines)
    if not report["exact"]:
        raise BlindpairError("a shared answer differed from the reference")


def bench_ledger(
    credentials: Annotated[Path, typer.Option(help="A folder with a replica's certificate.")],
    seconds: Annotated[float, typer.Option(min=1, max=3600)] = 30,
    rate: Annotated[float, typer.Option(min=10, max=5000, help="Tokens a second, at most.")] = 400,
    period: Annotated[float, typer.Option(min=0.01, help="Seconds between batches.")] = 1.5,
) -> None:
    """Spend made-up tokens on a test ledger, then check that none was lost or doubled."""
    from blindpair.ledger.store import StoreSettings
    from blindpair_lab.bench.ledger_load import run_load

    findings = asyncio.run(run_load(StoreSettings(str(credentials)), seconds, rate, period))
    typer.echo(msgspec.json.encode(findings))
    if findings.violations:
        raise BlindpairError("; ".join(findings.violations))


def bench_registry(
    machines: Annotated[int, typer.Option(min=10, max=10_000)] = 2500,
    operators: Annotated[int, typer.Option(min=4)] = 900,
    brief: Annotated[bool, typer.Option(help="Leave out the phases that take an epoch.")] = False,
) -> None:
    """Load four registries with stand-in volunteers, for 3 to 6 minutes. Prints JSON."""
    from blindpair_lab.bench.registry_bench import measure

    with tempfile.TemporaryDirectory() as folder:
        run = measure(Path(folder), machines, operators, is_brief=brief)
        typer.echo(json.dumps(asyncio.run(run)))


def bench_arrivals(
    rates: Annotated[list[int], typer.Argument(min=1, help="Newcomers a second.")],
    stolen: _Stolen = 0,
) -> None:
    """Offer one registry each rate in turn, for 15 s. Prints a line of JSON for each."""
    from blindpair_lab.bench.arrivals import measure

    with tempfile.TemporaryDirectory() as folder:
        for figures in asyncio.run(measure(Path(folder), rates, stolen)):
            typer.echo(json.dumps(figures))


def bench_front(
    role: Annotated[str, typer.Argument(help="relay, worker, issuer or mirror.")],
    rates: Annotated[list[int], typer.Argument(min=1, help="Polls, tokens or pages a second.")],
    flood: Annotated[int, typer.Option(min=0, help="More, from one address and group.")] = 0,
    batch: Annotated[int, typer.Option(min=1, max=32, help="In a call to worker or issuer.")] = 16,
    seconds: Annotated[int, typer.Option(min=11, help="Of each rate; the last 10 count.")] = 20,
    stolen: _Stolen = 0,
) -> None:
    """Offer one server each rate in turn. Prints a line of JSON for each."""
    from blindpair_lab.bench.front import ROLES, Load, measure

    if role not in ROLES:
        raise BadInput(f"the role is one of: {', '.join(ROLES)}")
    load = Load(rates, flood, batch, seconds, stolen)
    with tempfile.TemporaryDirectory() as folder:
        for figures in asyncio.run(measure(Path(folder), role, load)):
            typer.echo(json.dumps(figures))


def bench_gateway(
    rates: Annotated[list[int], typer.Argument(min=1, help="Questions a second.")],
    volunteers: Annotated[int, typer.Option(min=100, max=10_000)] = 2500,
    stolen: _Stolen = 0,
    orphans: Annotated[int, typer.Option(min=0, help="A dead gateway's answers, to adopt.")] = 0,
) -> None:
    """Offer a gateway's main process each rate in turn, for a minute. Prints JSON for each."""
    import uvloop

    from blindpair_lab.bench.gateway_core import measure

    with tempfile.TemporaryDirectory() as folder:
        for figures in uvloop.run(measure(Path(folder), rates, volunteers, stolen, orphans)):
            typer.echo(json.dumps(figures))


def bench_seats(
    rates: Annotated[list[int], typer.Argument(min=1, help="Questions a second.")],
    strangers: Annotated[int, typer.Option(min=0, help="Who keep dialling the first seat.")] = 0,
    stolen: _Stolen = 0,
    seat_cores: Annotated[int, typer.Option(min=0, help="For all the seats together.")] = 0,
    seconds: Annotated[int, typer.Option(min=1, help="That are counted, of each rate.")] = 15,
) -> None:
    """Offer the ledger a draw and a charge for each question. Prints JSON for each rate."""
    import uvloop

    from blindpair_lab.bench.seats import Load, measure

    load = Load(rates, seconds, strangers, stolen, seat_cores)
    with tempfile.TemporaryDirectory() as folder:
        for figures in uvloop.run(measure(Path(folder), load)):
            typer.echo(json.dumps(figures))


def bench_upgrade(
    out: Annotated[Path, typer.Option(help="A new folder, for the nodes' logs.")],
    model: Annotated[str, typer.Option(help="The one to change to: a name, or a file.")],
    volunteers: int = 24,
    rate: Annotated[float, typer.Option(help="Questions a second.")] = 2,
    # A delay makes the links more like real ones; there is no gain to measure. No reason is
    # recorded for the default. Set it to time an upgrade as people would meet it. See
    # journal/decisions/local-network.md.
    round_trip_ms: float = 0,
) -> None:
    """Amend a local network in every way and restart each node, under load. Prints JSON."""
    from blindpair_lab.bench.upgrade import Load, Upgrade
    from blindpair_lab.local.network import launch
    from blindpair_lab.local.plan import Plan, usual_cover_floor

    async def measure() -> dict[str, object]:
        plan = Plan(volunteers, round_trip_ms, cover_floor=usual_cover_floor(volunteers))
        async with launch(out, plan) as network:
            return await Upgrade(network, model, Load(rate), epoch_s=10).run()

    typer.echo(json.dumps(asyncio.run(measure())))


def bench_federation(
    out: Annotated[Path, typer.Option(help="A new folder, for the reports and the nodes' logs.")],
    real: Annotated[bool, typer.Option(help="With real volunteers, not stand-ins.")] = False,
    volunteers: Annotated[
        int | None,
        typer.Option(min=4, max=10_000, help="2,500 stand-ins, or what suits the cores."),
    ] = None,
    rate: Annotated[
        float | None, typer.Option(help="Questions a second: 100, or 4 with --real.")
    ] = None,
    seconds: Annotated[float, typer.Option(help="How long they keep coming.")] = 180,
    churn: Annotated[float, typer.Option(help="Share of volunteers replaced an hour.")] = 0.05,
    # With seven workers a gateway carried 100 questions a second, and without any it carries about
    # 12 (docs/guides/runbook.md). They are off because each needs a core. Set them above that rate.
    # See journal/decisions/a-gateway-of-many-cores.md.
    workers: Annotated[int, typer.Option(min=0, help="Of each gateway.")] = 0,
    # They count what idle askers cost. They are off because the peak's take 15 cores. Set them to
    # 120 for each question a second. See journal/decisions/cheaper-polls.md.
    idlers: Annotated[int, typer.Option(min=0, help="Askers with nothing under way.")] = 0,
    seed: WorkloadSeed = None,
    cheaters: Annotated[float, typer.Option(help="With --real: their share.")] = 0.03,
    round_trip_ms: Annotated[float, typer.Option(min=0, help="With --real.")] = 20,
    model: Annotated[str, typer.Option(help="With --real: a shipped model's name.")] = "tiny",
    program: Annotated[
        Path | None,
        typer.Option(exists=True, dir_okay=False, help="With --real: another release's blindpair."),
    ] = None,
) -> None:
    """Load a whole federation with 600 + 300 tokens a question. Prints the steady figures."""
    from blindpair_lab.bench import federation, real_federation
    from blindpair_lab.local.plan import usual_volunteers
    from blindpair_lab.workloads.traffic import Traffic

    count = volunteers or (usual_volunteers(round_trip_ms) if real else 2500)
    if not real and (program or count < _FEWEST_STAND_INS):
        raise BadInput(f"--program, or fewer than {_FEWEST_STAND_INS} volunteers, needs --real")
    if real and idlers:
        raise BadInput("--idlers needs stand-ins, or a fleet")
    rate = (4 if real else 100) if rate is None else rate
    shares = churn, cheaters if real else 0
    traffic = Traffic(rate, seconds, *shares, count, burst_share=0.05, lengths=(600, 300))
    out, seed = out.resolve(), announce_seed(seed)
    if real:
        command = _command_of(program)
        options = [f"--volunteers={count}", f"--round-trip-ms={round_trip_ms}"]
        options += [f"--model={model}"]
        options += [f"--workers={workers}"] if workers else []
        options += [] if program else ["--timed"]
        print_steady(
            out, asyncio.run(real_federation.measure(out, traffic, seed, command, options))
        )
    else:
        report, _ = asyncio.run(federation.measure(out, traffic, workers, seed, idlers))
        _print_results(out, out / "report.html" if report.broken else None)


def print_steady(out: Path, figures: dict[str, object]) -> None:
    from blindpair_lab.fleet.verdict import STEADY_FILE

    (out / STEADY_FILE).write_text(json.dumps(figures) + "\n")
    _print_results(out, out / "trial" / "report.html" if figures["violations"] else None)


def _print_results(out: Path, page_of_violations: Path | None) -> None:
    from blindpair_lab.fleet.times import TIMES_FILE
    from blindpair_lab.fleet.verdict import STEADY_FILE

    if (out / TIMES_FILE).exists():
        typer.echo((out / TIMES_FILE).read_text(), err=True)
    typer.echo((out / STEADY_FILE).read_text(), nl=False)
    if page_of_violations:
        raise BlindpairError(f"promises were broken; see {page_of_violations}")


def bench_failures(
    out: Annotated[Path, typer.Option(help="A new folder, for each trial's reports and nodes.")],
    failures: Annotated[
        list[str] | None,
        typer.Argument(
            help="gateway, frozen-gateway, host, silent, tenth, everything or power-cut."
        ),
    ] = None,
    volunteers: Annotated[int, typer.Option(min=8)] = 20,
    rate: Annotated[float, typer.Option(min=0.1, help="Questions a second.")] = 1.0,
    seconds: Annotated[float, typer.Option(min=40, help="How long they keep coming.")] = 90,
    round_trip_ms: Annotated[float, typer.Option(min=0)] = 20,
    seed: WorkloadSeed = None,
    program: Annotated[
        Path | None, typer.Option(exists=True, dir_okay=False, help="Another release's blindpair.")
    ] = None,
) -> None:
    """Kill real processes under load, and time what askers lose. Prints JSON for each failure."""
    from blindpair_lab.bench.failures import FAILURES, measure
    from blindpair_lab.workloads.traffic import Traffic

    if not FAILURES.keys() >= set(failures or ()):
        raise BadInput(f"the failures are: {', '.join(FAILURES)}")
    traffic = Traffic(rate, seconds, burst_share=0, lengths=(600, 300))
    options = [f"--volunteers={volunteers}", f"--round-trip-ms={round_trip_ms}"]
    seed, is_broken = announce_seed(seed), False
    for name in failures or FAILURES:
        run = measure(name, out.resolve() / name, traffic, seed, _command_of(program), options)
        figures = asyncio.run(run)
        typer.echo(json.dumps(figures))
        is_broken |= bool(figures["violations"])
    if is_broken:
        raise BlindpairError(f"promises were broken; see the reports under {out}")


def _command_of(program: Path | None) -> list[str]:
    return [str(program.absolute())] if program else [sys.executable, "-m", "blindpair"]


def bench_collusion(
    coalition: Annotated[str, typer.Argument(help="hosts, host-and-dealer or dealers.")],
    runs: Annotated[int, typer.Option(min=1, help="Each is on a new network.")] = 1,
    rate: Annotated[float, typer.Option(min=0, help="People's questions a second.")] = 6.0,
    cover_floor: float = 0.75,
    volunteers: int = 8,
) -> None:
    """Set two colluders loose until a canary convicts them. Prints a line of JSON for each run."""
    from blindpair_lab.bench.collusion import stage
    from blindpair_lab.cheating.colluders import Coalition

    if coalition not in (names := [each.value for each in Coalition]):
        raise BadInput(f"a coalition is one of: {', '.join(names)}")

    async def run(folder: Path) -> None:
        async with stage(folder, Coalition(coalition), volunteers, cover_floor) as scene:
            await scene.until_convicted(rate)
            typer.echo(msgspec.json.encode(scene.outcome))

    for _ in range(runs):
        with tempfile.TemporaryDirectory() as folder:
            asyncio.run(run(Path(folder)))


def bench_rests(
    seconds: Annotated[float, typer.Option(min=10, help="Of simulated time.")] = 3600,
    rate: Annotated[float, typer.Option(min=1, help="Questions a second.")] = 300,
    cheaters: Annotated[float, typer.Option(min=0, max=0.2, help="Lying in 1 of 40.")] = 0.03,
    seed: WorkloadSeed = None,
) -> None:
    """Count on paper the retries and the rests that steady cheating causes among 2,500 machines."""
    from random import Random

    from blindpair_lab.bench.rests import Load, Peak

    peak = Peak(Load(seconds, rate, cheaters=cheaters), Random(announce_seed(seed)))
    typer.echo(msgspec.json.encode(peak.play()))


def bench_exclusion(
    out: Annotated[Path, typer.Option(help="For each trial's reports and nodes.")],
    conditions: Annotated[
        list[str] | None,
        typer.Argument(help="plain, judge-down, registry-lying, registry-wiped or ledger-down."),
    ] = None,
    volunteers: Annotated[int, typer.Option(min=48)] = 64,
    rate: Annotated[float, typer.Option(min=0.1, help="Questions a second.")] = 4.0,
    seed: WorkloadSeed = None,
) -> None:
    """Time the exclusion of cheaters of every kind, on real processes. Prints JSON for each run."""
    from blindpair_lab.bench.exclusion import CONDITIONS, measure

    if not CONDITIONS.keys() >= set(conditions or ()):
        raise BadInput(f"the conditions are: {', '.join(CONDITIONS)}")
    seed, broken = announce_seed(seed), []
    for name in conditions or CONDITIONS:
        outcome = asyncio.run(measure(name, out.resolve() / name, volunteers, rate, seed))
        typer.echo(msgspec.json.encode(outcome))
        broken += outcome.violations
    if broken:
        raise BlindpairError(f"promises were broken; see the reports under {out}")
