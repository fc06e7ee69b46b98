import hashlib
import random
import subprocess
import sys
from collections import Counter
from collections.abc import Sequence
from itertools import product
from pathlib import Path

import numpy as np
import pytest

from blindpair.base.errors import BadInput
from blindpair.model import catalogue, reference, tokenizer
from blindpair.model.model import Integers, Model, Wire
from blindpair_lab.models import quantise, twin
from blindpair_lab.models.weights import Reals, whole
from tests.support import models
from tests.support.scale import AtScale

QUESTION = "Can my landlord keep my deposit?"
PROSE = " ".join((Path(__file__).parents[2] / "LICENSE").read_text().split())
TINY = catalogue.load("tiny")
FLAT = catalogue.load("tiny-0.6")
OLD_TINY = catalogue.load("tiny-0.4")


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("tiny", "iH$?\\jP+Vhj8U#=EI yOdU ,"),
        ("tiny-0.6", 'L"QTTw_LSwVN}kp[I!Za!,Nc'),
        ("tiny-0.4", "H#^1jSLJ\\w;c}pcpL!wT\n)Ic"),
        ("small", "N#H4]c4E_|)f}vh\\N#c:\n'_h"),
    ],
)
def test_the_models_are_frozen(name: str, expected: str) -> None:
    assert reference.answer(catalogue.load(name), QUESTION, 7, 24) == expected


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("tiny-0.4", "f53699a7ccc28b1d"),
        ("small", "6e998ccc44b44772"),
        ("dictionary-0.4", "e1e6bc3ea1a01f44"),
        ("tiny-0.6", "697a58d336e209b4"),
        ("dictionary-0.6", "1de7e6e9d212b023"),
    ],
)
def test_the_files_of_older_releases_answer_as_those_did(name: str, expected: str) -> None:
    """These hashes were printed by the releases themselves."""
    model = catalogue.load(name)
    temperature = 0.7 if model.has_temperature else 1
    prompts = ("x", " ".join(map(str, range(200)))[:600])
    answers = ("".join(reference.generate(model, it, 7, 300, temperature)) for it in prompts)
    assert hashlib.sha256("".join(answers).encode()).hexdigest()[:16] == expected


def test_prompts_are_padded_on_the_left_to_a_multiple_of_64() -> None:
    assert tokenizer.encode("é", 1) == b"\xff" * 62 + "é".encode()
    assert [len(tokenizer.encode("x" * n, 1)) for n in (64, 65, 1023)] == [64, 128, 1024]


def test_long_prompts_have_only_three_lengths() -> None:
    padded = [len(tokenizer.encode("x" * n, 1023, 6144)) for n in range(1024, 6145)]
    assert Counter(padded) == {1024: 1, 2048: 1024, 4096: 2048, 6144: 2048}


@pytest.mark.parametrize(
    ("prompt", "max_tokens"), [("", 1), ("x", 0), ("x" * 1024, 1), ("é" * 400, 225), ("\ud800", 1)]
)
def test_bad_questions_are_refused(prompt: str, max_tokens: int) -> None:
    with pytest.raises(BadInput):
        reference.answer(OLD_TINY, prompt, 0, max_tokens)


@pytest.mark.parametrize(
    ("name", "letters", "max_tokens", "told"),
    [
        ("tiny", 3073, 1, "has 6146 bytes, .* may not pass 6144: cut at least 2$"),
        ("tiny", 1, 1024, "tokens may not pass 1023"),
        ("small", 400, 300, "has 800 bytes, .* may not pass 1024: cut at least 76$"),
    ],
)
def test_an_asker_is_told_how_much_to_cut(
    name: str, letters: int, max_tokens: int, told: str
) -> None:
    with pytest.raises(BadInput, match=told):
        reference.answer(catalogue.load(name), "é" * letters, 0, max_tokens)


def test_different_seeds_give_different_answers() -> None:
    assert len({reference.answer(TINY, QUESTION, seed, 16) for seed in range(50)}) == 50


def _logits(chances: Sequence[float] | Reals, octaves_under: int = 0) -> Integers:
    """For `tiny-0.6`, in a shuffled order, with the likeliest token so far under the ceiling."""
    shuffled = np.random.default_rng(0).permutation(chances)
    octaves = (
        np.log2(shuffled / shuffled.max() + 2**-20) + quantise.TINY_0_6.ceiling - octaves_under
    )
    return whole(octaves * 2**FLAT.logit.low)


ZIPF = np.arange(1.0, 97) ** -1.5


@pytest.mark.parametrize(
    "logits",
    [
        _logits([0.99] + [0.01 / 95] * 95),
        _logits([0.99, 0.01] + [0] * 94),
        _logits([1] + [0] * 95),
        _logits(ZIPF),
        _logits(2 ** np.linspace(0, 10, 96)),
        _logits(2 ** np.linspace(0, 10, 96), octaves_under=4),
        _logits([1] * 96, octaves_under=14),
    ],
)
def test_the_flat_sampler_is_within_one_percent_of_softmax(logits: Integers) -> None:
    assert twin.distance_from_ideal(FLAT, logits) < 0.01


def test_it_drops_what_lies_under_its_window_of_14_octaves() -> None:
    """No maximum is subtracted, so a model must keep its likeliest token near the ceiling."""
    chances = twin.chances(FLAT, _logits([0.99] + [0.01 / 95] * 95, octaves_under=4))
    assert chances.max() == 1


def test_the_closed_form_of_its_chances_is_what_the_sampler_does() -> None:
    """Over every fraction, and each dither that `tiny-0.6` can tell apart."""
    dithers = range(0, 128, 128 >> FLAT.logit.low)
    logits = _logits(ZIPF)
    counts = Counter(
        reference.sample(FLAT, logits, int.from_bytes(pieces, "little"))
        for pieces in product(range(128), range(128), dithers)
    )
    shares = [counts[token] / counts.total() for token in tokenizer.PRINTABLE]
    assert np.array_equal(shares, twin.chances(FLAT, logits))


def test_draws_fill_seven_bits_of_each_byte() -> None:
    keys, pieces = zip(*(divmod(draw, 2**24) for draw in reference.draws(1, 100)), strict=True)
    assert np.bitwise_or.reduce(pieces) == 0x7F7F7F
    assert len(set(keys)) == 1
    assert keys[0] != reference.draws(2, 1)[0] >> 24


@pytest.mark.parametrize("model", [TINY, FLAT], ids=["tiny", "tiny-0.6"])
def test_one_byte_anywhere_in_the_prompt_changes_the_answer(
    model: Model, at_scale: AtScale
) -> None:
    rng = random.Random(1)
    places = range(0, 600, at_scale(7, 1))
    changed = [twin.edit_changes_answer(model, PROSE[9 * at :][:600], at, rng) for at in places]
    assert sum(changed) >= 0.95 * len(places)


def test_so_does_one_byte_at_the_start_of_the_longest_prompt() -> None:
    """These places are in each of the 32 classes that the first layer's stride makes, twice."""
    rng = random.Random(1)
    assert all(twin.edit_changes_answer(TINY, PROSE[9 * at :][:6144], at, rng) for at in range(64))


def test_one_byte_anywhere_in_the_prompt_changes_the_logits_too() -> None:
    """Not only the variates, which the least change of the stream moves."""
    tokens = PROSE[:940].encode()

    def logits(read: bytes) -> Integers:
        return np.array(list(map(reference.Transformer(TINY, read).logits, range(639, 940))))

    before = logits(tokens)
    for at in range(0, 640, 21):
        assert (logits(tokens[:at] + b"#" + tokens[at + 1 :]) != before).any()


def test_its_longer_reach_makes_no_more_wires_wrap(monkeypatch: pytest.MonkeyPatch) -> None:
    top = reference._top

    def count_wraps(model: Model, prompt_bytes: int) -> int:
        counts, unsigned = [], [layer.sums for layer in model.layers]

        def counting_top(wire: Wire, x: Integers) -> Integers:
            least = 0 if wire in unsigned else -(2 ** (wire.bits - 1))
            counts.append(int(np.count_nonzero((x - least) >> wire.bits)))
            return top(wire, x)

        monkeypatch.setattr(reference, "_top", counting_top)
        for n in range(8):
            reference.answer(model, PROSE[600 * n :][:prompt_bytes], n, 300)
        return sum(counts)

    counts = [count_wraps(model, size) for model in (TINY, FLAT) for size in (600, 6144)]
    assert max(counts) < count_wraps(OLD_TINY, 600)


@pytest.mark.parametrize(
    ("name", "prompts"), [("tiny", 8), ("tiny-0.6", 8), ("tiny-0.4", 8), ("small", 1)]
)
def test_on_prose_the_model_follows_its_floating_point_twin(name: str, prompts: int) -> None:
    model, weights = catalogue.load(name), quantise.RECIPES[name].weights
    pairs = [
        twin.both_logits(weights, model, PROSE[600 * n :][:600], n, 300) for n in range(prompts)
    ]
    assert np.mean([twin.correlation(*pair) for pair in pairs]) >= 0.95
    assert np.mean([twin.distance_from_ideal(model, row) for row in pairs[0][0]]) < 0.01


@pytest.mark.parametrize("name", models.RECIPES)
def test_so_do_models_of_other_shapes(name: str) -> None:
    weights = models.RECIPES[name].weights
    assert twin.correlation(*twin.both_logits(weights, models.model(name), QUESTION, 1, 100)) >= 0.9


def _command(*arguments: str, stdin: bytes = b"") -> tuple[int, bytes]:
    command = [sys.executable, "-m", "blindpair", "reference", "--seed", "7", *arguments]
    done = subprocess.run(command, input=stdin, capture_output=True, check=False)
    return done.returncode, done.stdout


def test_the_command_prints_the_answer_and_nothing_else() -> None:
    expected = (0, reference.answer(TINY, "¿Qué?", 7, 20).encode())
    assert _command("--max-tokens", "20", "¿Qué?") == expected
    assert _command("--max-tokens", "20", "-", stdin="¿Qué?".encode()) == expected
    assert _command("--max-tokens", "20", "-", stdin=b"\xff") == (2, b"")
    assert _command("--model", "huge", "x") == (2, b"")
