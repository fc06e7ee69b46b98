"""The lab's commands. Each module parses arguments and calls down."""

import typer

from blindpair_lab.commands import network

_PANEL = "A network on this machine"


def register_network(app: typer.Typer) -> None:
    """Every copy of `blindpair` has these. No attacker's code is loaded until one of them runs."""
    for command in (network.demo, network.up, network.down, network.status, network.amend):
        app.command(rich_help_panel=_PANEL)(command)


def register(app: typer.Typer) -> None:
    """Add them to `blindpair`, which finds this function through an entry point."""
    from blindpair_lab.commands import bench, fleet, models, odds, simulation, sizing, trial

    app.command()(models.quantise)
    app.command()(models.train)
    app.command("import")(models.import_checkpoint)
    app.command()(odds.odds)
    bench.app.command("engine")(bench.bench_engine)
    bench.app.command("front")(bench.bench_front)
    bench.app.command("seats")(bench.bench_seats)
    bench.app.command("gateway")(bench.bench_gateway)
    bench.app.command("collusion")(bench.bench_collusion)
    bench.app.command("exclusion")(bench.bench_exclusion)
    bench.app.command("failures")(bench.bench_failures)
    bench.app.command("rests")(bench.bench_rests)
    bench.app.command("federation")(bench.bench_federation)
    bench.app.command("ledger")(bench.bench_ledger)
    bench.app.command("registry")(bench.bench_registry)
    bench.app.command("arrivals")(bench.bench_arrivals)
    bench.app.command("upgrade")(bench.bench_upgrade)
    bench.app.command("cores")(sizing.bench_cores)
    bench.app.command("days")(sizing.bench_days)
    bench.app.command("growth")(sizing.bench_growth)
    bench.app.command("homes")(sizing.bench_homes)
    bench.app.command("idle")(sizing.bench_idle)
    bench.app.command("overload")(sizing.bench_overload)
    bench.app.command("soak")(sizing.bench_soak)
    app.add_typer(bench.app, name="bench")
    app.add_typer(fleet.app, name="fleet")
    for command in (trial.workload, trial.trial, simulation.simulate):
        app.command(rich_help_panel=_PANEL)(command)
