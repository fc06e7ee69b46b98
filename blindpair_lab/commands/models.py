"""Commands that make models. `train` and `import` each need the lab's extra of that name."""

import enum
import hashlib
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from blindpair.base.errors import BadInput, ModelFault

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
    trainer = training.Trainer(seen, held_out, corpus.grouped(alphabet, seen), shape, seed, threads)
    with Progress(console=Console(stderr=True)) as bar:
        task = bar.add_task("Training", total=steps)
        for check in trainer.run(steps):
            bar.update(task, advance=1, description=f"{check.held_out:.2f} bits a character")
    model = trainer.network.export(out.stem)
    out.write_bytes(save(model))
    trainer.plot(out.stem, out.with_suffix(".png"))
    bits = corpus.bits_per_character(model, held_out[:_MOST_SCORED_PARAGRAPHS])
    typer.echo(f"{model.digest.hex()}\n{bits:.3f} bits a character on held-out text")


def import_checkpoint(
    checkpoint: Annotated[str, typer.Argument(help="A name at Hugging Face, or a folder.")],
    out: Annotated[Path, typer.Argument(help="The model file to write.")],
    temperature: Annotated[float, typer.Option(help="The only one that it will have.")] = 0.7,
    calibration: Annotated[
        Path | None, typer.Option(help="Text like your prompts, to help choose the scales.")
    ] = None,
    held_out: Annotated[
        Path | None, typer.Option(help="Other text, on which to measure the loss too.")
    ] = None,
    threads: Annotated[int, typer.Option(min=1, help="For the float model.")] = 1,
) -> None:
    """Convert a pretrained GPT-2 or Llama. Prints its hash, and its loss on held-out text."""
    if not 0.3 <= temperature <= 2:
        raise BadInput("the temperature must be from 0.3 to 2")
    if not out.parent.is_dir():
        raise BadInput(f"there is no folder {out.parent}")
    if out.exists():  # Calibration uses floats, so importing again may not give the same file.
        raise BadInput(f"{out} exists already")
    texts = _read_text(calibration), _read_text(held_out)
    try:
        from blindpair_lab.models.importing import importer, pretrained
    except ModuleNotFoundError as error:
        raise BadInput(f"{error.name} is missing: pip install './blindpair_lab[import]'") from None

    say = partial(typer.echo, err=True)
    try:
        source = pretrained.Pretrained(checkpoint, threads)
        data, found = importer.run(source, out.stem, temperature, *texts, say)
    except (BadInput, ModelFault) as reason:
        raise BadInput(f"cannot import {checkpoint}: {reason}") from None
    out.write_bytes(data)
    typer.echo(hashlib.sha256(data).hexdigest())
    for title, fidelity in found.items():
        typer.echo(f"Held out, {title}: {fidelity}")


def _read_text(path: Path | None) -> str | None:
    try:
        return path.read_text("utf-8") if path else None
    except UnicodeDecodeError:
        raise BadInput(f"{path} is not UTF-8") from None
