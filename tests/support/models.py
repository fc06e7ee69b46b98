"""Models of other shapes than the shipped ones, to hold the circuit to the reference."""

import itertools
import math
from dataclasses import replace
from functools import cache

import safetensors.numpy

from blindpair.model import catalogue, reference
from blindpair.model.model import Model, Wire, parse
from blindpair.model.tokenizer import Alphabet
from blindpair.protocol.config import MOST_REPLAYED_BYTES
from blindpair_lab.models import quantise
from blindpair_lab.models.quantise import FirstWidths, LaterWidths, Recipe, Span
from blindpair_lab.models.weights import TINY_0_4 as TINY


def recipe(
    attention: tuple[tuple[int, int], ...],
    width: int = 8,
    heads: int = 2,
    neurons: int = 12,
    slope: float = 1 / 32,
    sharpness: float = 1,
    stream: Wire = Wire((4, 4, 3, 2), 6),  # noqa: B008
    is_lagged: bool = False,
) -> Recipe:
    """`attention` is each layer's stride and window. `sharpness` multiplies the logits."""
    narrower = math.sqrt(TINY.width / width)
    blocks = tuple(
        replace(
            TINY.blocks[0],
            stride=stride,
            window=window,
            slopes=tuple(slope / 2**head for head in range(heads)),
            score=TINY.blocks[0].score * narrower**3 * math.sqrt(heads / TINY.heads),
            attention=TINY.blocks[0].attention * narrower**2,
            hidden=TINY.blocks[0].hidden * narrower,
            mlp=TINY.blocks[0].mlp * math.sqrt(TINY.neurons / neurons),
        )
        for stride, window in attention
    )
    weights = replace(
        TINY,
        name="test",
        width=width,
        neurons=neurons,
        logit_scale=TINY.logit_scale * narrower * sharpness,
        blocks=blocks,
        is_lagged=is_lagged,
    )
    reach = Span(stream, 8)
    first = FirstWidths(reach, Wire((4, 3), 7), 2.6, 14, value_unit=6, decay_unit=8)
    score = Span(Wire((4, 3), 5), 10)
    later = LaterWidths(reach, Wire((2, 2), 6), 2.6, 14, 10, 4, score, Span(Wire((3,), 5), 6))
    return Recipe(weights, stream.bits + 40, first, (later,) * (len(blocks) - 1), Wire((3, 2), 6))


_SPELLINGS = {token: bytes([token]) for token in range(0xFE)} | {1: b"th", 2: b"the", 0xFE: b""}
PIECES = Alphabet(bytes(_SPELLINGS), tuple(_SPELLINGS.values()))
"""Nearly all bytes, two pieces of words, and an end token."""

RECIPES = {
    "one layer": recipe(((1, 5),)),
    "three layers": recipe(((3, 7), (2, 5), (1, 3)), width=12, heads=3, neurons=7),
    "one head, one slot": recipe(((1, 1), (1, 1)), width=5, heads=1, neurons=3),
    "steep biases": recipe(((1, 12), (3, 20)), slope=3 / 8),
    "peaked logits": recipe(((2, 4), (1, 4)), sharpness=3),
    "the widest ring": recipe(((5, 3), (1, 70)), heads=4, stream=Wire((4, 4, 4, 4, 1), 7)),
    "lagged, and deep": recipe(((3, 6), (2, 5), (1, 9)), width=12, heads=3, is_lagged=True),
    "lagged, with one slot": recipe(((1, 1), (1, 1)), is_lagged=True),
    "lagged, and sees position 0": recipe(((1, 70), (2, 70)), is_lagged=True),
}


@cache
def model(name: str) -> Model:
    return quantise.quantise(RECIPES[name])


@cache
def untallied() -> Model:
    """`tiny-0.6` with a decay that is not flat, so it opens and keeps every token of a prompt."""
    model = catalogue.load("tiny-0.6")
    decay = model.first.decay.copy()
    decay[:, -1] = 0
    return replace(model, first=replace(model.first, decay=decay))


@cache
def too_large() -> Model:
    """`tiny`, in a file that is too large for devices to replay."""
    tensors = safetensors.numpy.load(catalogue.load("tiny").file)
    return parse(safetensors.numpy.save(tensors, {"padding": " " * MOST_REPLAYED_BYTES}))


DEFINITION = "a person who pays rent for a house or an apartment"


def seed_that_ends(model: Model, places: range, temperature: float) -> int:
    """The first whose answer to `DEFINITION` has its end token at one of `places`."""
    for seed in itertools.count():
        tokens = reference.generate(model, DEFINITION, seed, places.stop, temperature)
        ends = (at for at, token in enumerate(tokens) if not model.alphabet.spelling[ord(token)])
        if next(ends, None) in places:
            return seed
    raise AssertionError
