"""The asker's commands."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from blindpair.base.errors import BadInput, BlindpairError, Refused
from blindpair.ops.commands.arguments import MaxTokens, ModelName, Prompt, Seed, read_prompt

Folder = Annotated[Path, typer.Option("--dir", help="The folder that holds client.toml.")]
# A lower one makes the answer more predictable; the gain was not measured. No reason is recorded
# for the default of 1. Lower it if the model has a temperature and its answers are too random. See
# journal/an-end-that-nobody-sees.md.
Temperature = Annotated[
    float, typer.Option(help="From 1 down to 0.53, in eight steps, if the model has them.")
]
ON_THE_SAME_CREDIT = "To use what is left of its credit, ask the same within ten minutes."
LOG_WARNING = (
    "Some programs keep their own log of your questions, or send it away. "
    "With llm, run `llm logs off`; with LangChain, leave tracing off."
)


def ask(
    prompt: Prompt,
    folder: Folder,
    # A seed makes an answer repeatable; there is no gain to measure. It is off because a dealer can
    # rehearse a guessed prompt with a guessable seed. Give one for tests, and not for a real
    # question. No journal entry treats it; see docs/SECURITY.md.
    seed: Annotated[
        int | None, typer.Option(help="Repeats an answer. By default a new one, which is safer.")
    ] = None,
    max_tokens: MaxTokens = 300,
    temperature: Temperature = 1,
    # With 3% of machines colluding, it lets 1 wrong answer in 40,000 through, not 1 in 200 (by
    # arithmetic). It is off because it costs two credits, and doubles the questions that colluders
    # read. Turn it on when a wrong answer is worse than a read question. See
    # journal/bug-x1-two-colluders.md.
    second_opinion: Annotated[
        bool, typer.Option(help="Have two separate committees answer, for two tokens.")
    ] = False,
    # It hides the question in a larger batch; the gain was not measured. Off, a question does not
    # wait for others, who may never come. Turn it on when hiding matters more than time. No journal
    # entry treats it; see docs/guides/asking.md.
    min_crowd: Annotated[
        int, typer.Option(min=0, help="Ask only once this many questions set off together.")
    ] = 0,
    patience_s: Annotated[
        float, typer.Option(min=0, max=10**6, help="How long to wait for them.")
    ] = 300,
) -> None:
    """Stream an answer through the network."""
    from blindpair.client.library import connect
    from blindpair.model import tokenizer

    is_typed = prompt == "-" and sys.stdin.isatty()
    if not is_typed:
        prompt = read_prompt(prompt)
        tokenizer.encode(prompt, max_tokens)  # Bad input needs no network.
    with connect(folder, on_note=lambda words: typer.echo(words, err=True)) as network:
        if is_typed:
            network.idle()
            prompt = read_prompt(prompt)
        pieces = network.stream(
            prompt,
            seed=seed,
            max_tokens=max_tokens,
            temperature=temperature,
            second_opinion=second_opinion,
            min_crowd=min_crowd,
            patience_s=patience_s,
        )
        try:
            for text in pieces:
                sys.stdout.write(text)
                sys.stdout.flush()
        except BlindpairError as error:
            if not isinstance(error, Refused | BadInput):
                typer.echo(f"\n{ON_THE_SAME_CREDIT}", err=True)
            raise


def serve(
    folder: Folder,
    port: Annotated[int, typer.Option(min=0, max=65535, help="0 picks a free one.")] = 8741,
) -> None:
    """Offer an OpenAI-compatible endpoint at /v1, to programs on this machine only."""
    import asyncio

    from blindpair.client import endpoint, settings
    from blindpair.ops.roles import until_signalled

    def say_ready(url: str) -> None:
        typer.echo(f"Serving at {url}. Any API key will do.", err=True)
        typer.echo(LOG_WARNING, err=True)

    loaded = settings.load(folder / settings.SETTINGS_FILE)
    asyncio.run(until_signalled(endpoint.serve(loaded, port, say_ready)))


def sign_in(
    card: Annotated[Path, typer.Argument(help="The federation's card, from your group.")],
    folder: Folder,
    code: Annotated[str, typer.Option(prompt="Your member's code", hide_input=True)],
) -> None:
    """Prepare a folder for `ask` and `serve`. Whoever can read it can ask in your group's name."""
    import asyncio

    from blindpair.ops.sign_in import sign_in

    name = asyncio.run(sign_in(card, code, folder))
    typer.echo(f"Signed in to {name!r}. Try: blindpair ask --dir {folder} -", err=True)


def reference(
    prompt: Prompt,
    seed: Seed = 0,
    max_tokens: MaxTokens = 300,
    model: ModelName = "tiny",
    temperature: Temperature = 1,
) -> None:
    """Print the plaintext answer, which the network's must equal."""
    from blindpair.model import catalogue
    from blindpair.model.reference import answer

    sys.stdout.write(
        answer(catalogue.load(model), read_prompt(prompt), seed, max_tokens, temperature)
    )
