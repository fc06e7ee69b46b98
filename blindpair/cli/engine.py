"""Commands that need no network: the plaintext reference, and the engine's benchmark."""

import json
import sys
from typing import Annotated

import typer

from blindpair.base.errors import BlindpairError
from blindpair.cli.arguments import MaxTokens, ModelName, Prompt, Seed, read_prompt

bench = typer.Typer(no_args_is_help=True, help="Benchmarks.")


def reference(
    prompt: Prompt, seed: Seed = 0, max_tokens: MaxTokens = 300, model: ModelName = "tiny"
) -> None:
    """Print the plaintext answer, which the network's must equal."""
    from blindpair.model import catalogue
    from blindpair.model.reference import answer

    sys.stdout.write(answer(catalogue.load(model), read_prompt(prompt), seed, max_tokens))


@bench.command("engine")
def bench_engine(
    model: ModelName = "tiny",
    batch: Annotated[
        int | None, typer.Option(min=1, max=1024, help="Requests at once: 32 of tiny, or 1.")
    ] = None,
    cold: Annotated[bool, typer.Option(help="Sleep, and lose the caches, at each frame.")] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Run 600 + 300 tokens through two dealers and two hosts, and count the cost."""
    from blindpair.lab.bench.engine_bench import measure
    from blindpair.model import catalogue

    report = measure(catalogue.load(model), batch or (32 if model == "tiny" else 1), cold)
    lines = "\n".join(f"{name:20} {value}" for name, value in report.items())
    typer.echo(json.dumps(report) if as_json else lines)
    if not report["exact"]:
        raise BlindpairError("a shared answer differed from the reference")
