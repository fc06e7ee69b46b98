"""Commands that make models. `train` needs the lab's extra of that name, which is PyTorch."""

import enum
from pathlib import Path
from typing import Annotated

import typer

from blindpair.base.errors import BadInput

_MOST_SCORED_PARAGRAPHS = 400


class Tokens(enum.Enum):
    PIECES = "pieces"
    BYTES = "bytes"


def quantise(
    name: Annotated[str, typer.Argument(help="tiny or small.")],
    out: Annotated[Path, typer.Argument(help="The model file to write.")],
) -> None:
    """Make a shipped model's file from its random weights, and print its hash."""
    from blindpair.model.model import save
    from blindpair_lab.models import quantise as quantiser

    if name not in quantiser.RECIPES:
        raise BadInput(f"no such recipe; choose from {', '.join(quantiser.RECIPES)}")
    model = quantiser.quantise(quantiser.RECIPES[name])
    out.write_bytes(save(model))
    typer.echo(model.digest.hex())


def train(
    text: Annotated[
        Path,
        typer.Argument(help="UTF-8, with blank lines between paragraphs; or WordNet's folder."),
    ],
    out: Annotated[Path, typer.Argument(help="The model file to write. A plot goes beside it.")],
    # With `bytes` a model reads and writes any UTF-8; the gain was not measured. It is off because
    # a piece spells about 1.9 characters. Choose it if prompts may have letters that the training
    # text lacks. No journal entry treats it; see docs/guides/models.md.
    tokens: Annotated[Tokens, typer.Option(help="Pieces of words, or all bytes.")] = Tokens.PIECES,
    width: Annotated[int, typer.Option(min=1)] = 64,
    layers: Annotated[int, typer.Option(min=1)] = 3,
    heads: Annotated[int, typer.Option(min=1)] = 2,
    neurons: Annotated[int, typer.Option(min=1, help="In each later layer's MLP.")] = 256,
    steps: Annotated[int, typer.Option(min=1, help="Each takes 4,096 tokens.")] = 2000,
    seed: int = 0,
    threads: Annotated[int, typer.Option(min=1)] = 1,
) -> None:
    """Train a model on a text. Prints its hash, and its bits a character on held-out text."""
    from rich.console import Console
    from rich.progress import Progress

    from blindpair.model.model import save
    from blindpair_lab.models import corpus

    try:
        from blindpair_lab.models import network, training
    except ModuleNotFoundError as error:
        raise BadInput(f"{error.name} is missing: pip install './blindpair_lab[train]'") from None

    if not out.parent.is_dir():
        raise BadInput(f"there is no folder {out.parent}")
    seen, held_out = corpus.split(corpus.read(text))
    alphabet = corpus.word_pieces(seen) if tokens is Tokens.PIECES else corpus.all_bytes()
    shape = network.Shape(width, layers, heads, neurons)
    trainer = training.Trainer(seen, held_out, alphabet, shape, seed, threads)
    with Progress(console=Console(stderr=True)) as bar:
        task = bar.add_task("Training", total=steps)
        for check in trainer.run(steps):
            bar.update(task, advance=1, description=f"{check.held_out:.2f} bits a character")
    model = trainer.network.export(out.stem)
    out.write_bytes(save(model))
    trainer.plot(out.stem, out.with_suffix(".png"))
    bits = corpus.bits_per_character(model, held_out[:_MOST_SCORED_PARAGRAPHS])
    typer.echo(f"{model.digest.hex()}\n{bits:.3f} bits a character on held-out text")
