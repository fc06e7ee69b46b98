"""An import from start to end: read, calibrate, convert, and measure what was lost."""

from collections.abc import Callable

from blindpair.base.errors import BadInput
from blindpair.model.checkpoint import file
from blindpair.model.checkpoint.text import Tokenizer, text_file
from blindpair_lab.models.importing import fidelity, prompts
from blindpair_lab.models.importing.convert import convert
from blindpair_lab.models.importing.pretrained import Pretrained

_ANSWER_TOKENS = 160  # with the prompt
_UNUSUAL_TOKENS = 100
_MOST_WINDOWS = 6  # of a text that the user gives
_MOST_LOSS = 0.1  # A sound conversion loses about a hundredth.


def run(
    source: Pretrained,
    name: str,
    temperature: float,
    calibration: str | None,
    held_out: str | None,
    say: Callable[[str], None],
) -> tuple[bytes, dict[str, fidelity.Fidelity]]:
    """The file, and its fidelity on each set of texts that calibration never saw."""
    template = source.template
    room = source.floats.positions - len(template.prefix)
    if room < len(template.suffix) + 2:
        raise BadInput("its template leaves no room for a prompt")
    texts = _windows(source.encode(calibration), room) if calibration is not None else []
    tests = {} if held_out is None else {"your text": _windows(source.encode(held_out), room)}

    say("Sampling the float model's answers")
    answers = source.answered(prompts.CALIBRATING + prompts.HELD_OUT, min(_ANSWER_TOKENS, room))
    seen = answers[: len(prompts.CALIBRATING)]
    # One text is as long as can be, so that calibration sees every position.
    texts += [*seen, [token for text in seen for token in text][:room]]
    for prompt in prompts.unusual():
        texts.append([*source.encode(prompt)[:_UNUSUAL_TOKENS], *template.suffix][:room])

    say(f"Calibrating on {sum(map(len, texts)):,} tokens")
    data = file.save(convert(source.floats, name, template, texts, temperature))

    say("Measuring the loss")
    model = file.parse(data)
    found = {title: fidelity.measure(model, source.logits, it) for title, it in tests.items()}
    own, tokenizer = answers[len(seen) :], Tokenizer(text_file(model))
    served = [
        [*tokenizer.read(prompt), *text[len(source.asked(prompt)) :]]
        for prompt, text in zip(prompts.HELD_OUT, own, strict=True)
    ]
    found["its own answers"] = fidelity.measure(model, source.logits, own, served)
    for title, each in found.items():
        if not each.loss <= _MOST_LOSS:
            raise BadInput(f"integers lose over {_MOST_LOSS:.0%}. On {title}, {each}")
    return data, found


def _windows(tokens: list[int], length: int) -> list[list[int]]:
    """Spread over the whole text, and never overlapping."""
    if len(tokens) < 2:
        raise BadInput("a text needs at least two tokens")
    starts = range(0, len(tokens) - 1, max(length, len(tokens) // _MOST_WINDOWS))
    return [tokens[start : start + length] for start in starts[:_MOST_WINDOWS]]
