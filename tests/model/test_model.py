from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given
from hypothesis import strategies as st

from blindpair.base.errors import BadInput, ModelFault
from blindpair.base.hashing import digest
from blindpair.model import catalogue, reference
from blindpair.model.model import Wire, parse, save
from blindpair.net.files import Files
from blindpair_lab.models import quantise
from tests.support import models

TINY = catalogue.load("tiny")
FLAT = catalogue.load("tiny-0.6")
FILE = save(TINY)


@pytest.mark.parametrize("name", quantise.RECIPES)
def test_the_shipped_files_are_what_the_quantiser_makes(name: str) -> None:
    assert quantise.quantise(quantise.RECIPES[name]).digest == catalogue.load(name).digest


@pytest.mark.parametrize(
    ("name", "bits", "expected"),
    [
        ("tiny", 3, "4949d76895be7521"),
        ("tiny-0.6", 3, "47aff24890d1fd4a"),
        ("small", 8, "4de8e94fea5e475f"),
    ],
)
def test_the_weights_are_the_first_engines_and_fill_their_bits(
    name: str, bits: int, expected: str
) -> None:
    weights = quantise.RECIPES[name].weights
    kinds = (weights.projection, weights.output, weights.up, weights.down)
    matrices = [kind(n) for n in range(len(weights.blocks)) for kind in kinds]
    matrices += [weights.embedding(), weights.unembedding()]
    assert all(int(np.ptp(matrix)).bit_length() >= bits for matrix in matrices)
    assert digest("weights", *(matrix.tobytes() for matrix in matrices)).hex()[:16] == expected


@pytest.mark.parametrize("name", models.RECIPES)
def test_any_model_loads_from_a_file(name: str, tmp_path: Path) -> None:
    made, file = models.model(name), tmp_path / "other.safetensors"
    file.write_bytes(save(made))
    loaded = catalogue.load(str(file))
    assert reference.answer(loaded, "Why?", 1, 20) == reference.answer(made, "Why?", 1, 20)


def test_a_federations_model_is_found_by_its_hash_alone(tmp_path: Path) -> None:
    other = replace(TINY, name="other")
    assert catalogue.find(TINY.digest, tmp_path) is TINY
    with pytest.raises(ModelFault, match="not installed"):
        catalogue.find(other.digest, tmp_path)
    Files(tmp_path).add(save(other))
    assert catalogue.find(other.digest, tmp_path).name == "other"
    [kept] = (tmp_path / catalogue.FILES).iterdir()
    kept.write_bytes(FILE)
    with pytest.raises(ModelFault, match="its hash differs"):
        catalogue.find(other.digest, tmp_path)


def test_a_file_that_is_no_model_is_bad_input(tmp_path: Path) -> None:
    (file := tmp_path / "notes.txt").write_text("Not a model.")
    with pytest.raises(BadInput, match=r"notes\.txt: the model file is not safetensors"):
        catalogue.load(str(file))


@pytest.mark.parametrize("name", ["huge", "missing.safetensors"])
def test_an_unknown_model_is_bad_input(name: str) -> None:
    with pytest.raises(BadInput):
        catalogue.load(name)


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ({"ring": 56}, "0.stream has 17 bits, which a MAC protects only in a ring of 57"),
        ({"pivot": 80}, "multiples of 8"),
        ({"ring": 65}, "at most 64"),
        ({"margin": (3,) * 8}, "two MACs do not protect"),
        ({"margin": (3,) * 6}, "could outgrow the margin"),
        ({"logit": Wire((6,), 5)}, "digits of 1 to 5 bits"),
        ({"logit": Wire((4,), 12)}, "a top of 4 to 11"),
        ({"first": replace(FLAT.first, stream=Wire((3,), 4))}, "at least 8 bits"),
        ({"logit": Wire((4,), 6)}, r"exponential is \(32,\), not \(64,\)"),
        ({"first": replace(FLAT.first, gain=2 * FLAT.first.gain)}, "layer 0's .* could outgrow"),
        ({"first": replace(FLAT.first, stride=0)}, "needs a stride"),
        ({"first": replace(FLAT.first, stream=Wire((4, 4), 6))}, "not the stream before it"),
        ({"later": (replace(FLAT.later[0], weight=-FLAT.later[0].weight),)}, "negative"),
        # On shares, four such strides would wrap to the position itself.
        ({"first": replace(FLAT.first, stride=2**62)}, "0.stride must fit in 32 bits"),
        ({"pivot": 2**70}, "pivot must fit in 32 bits"),
        ({"final": FLAT.final << 32}, "final must fit in 32 bits"),
        ({"later": (replace(FLAT.later[0], down=FLAT.later[0].down[:0]),)}, "1.down is empty"),
    ],
)
def test_an_unsound_model_is_refused(change: dict[str, Any], complaint: str) -> None:
    with pytest.raises(ModelFault, match=complaint):
        replace(FLAT, **change)


def _second(**change: Any) -> dict[str, Any]:
    return {"later": (replace(TINY.later[0], **change),)}


def _tree(**change: Any) -> dict[str, Any]:
    assert TINY.tree
    return {"tree": replace(TINY.tree, **change)}


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ({"tree": None}, "either an exponential or a tree"),
        ({"exponential": np.ones(64, int)}, "either an exponential or a tree"),
        ({"unembedding": FLAT.unembedding}, r"unembedding is \(32, 96\), not \(32, 95\)"),
        ({"margin": (3, 3, 2)}, "cover all of a logit"),
        # A tree has no second MAC key, so it can have no wide word.
        ({"logit": Wire((4, 4, 4), 6), "margin": (4, 4, 4, 5)}, "logit has 18 bits"),
        ({"final": 2 * TINY.final}, "could outgrow their wire"),
        ({"logit": Wire((4,), 5), "margin": (3, 3, 2)}, "could outgrow their wire"),
        (_tree(bias=np.full(95, 30)), "could outgrow their wire"),
        (_tree(entries=np.full(144, -80)), "could outgrow their wire"),
        ({"pivot": 0}, "multiples of 8"),
        ({"pivot": 8, "final": 0 * TINY.final}, "pivot must be 0"),
        ({"pivot": 0, "final": np.full(64, 8), "unembedding": np.ones((32, 95), int)}, "outgrow"),
        (_tree(word_bits=(8, 6, 4)), "words of 1 to 7 bits"),
        (_tree(word_bits=(6, 6, 5)), r"entries is \(144,\), not \(160,\)"),
        (_tree(word_bits=(5, 5, 5, 5, 4), mixing=np.ones((7, 5, 4), int)), "at most 32 words"),
        ({"first": replace(TINY.first, is_lagged=False)}, "take the token apart"),
        (_second(source=Wire((4, 4, 3, 2), 5)), "a MAC protects"),
        ({"ring": 58, **_second(score=Wire((5, 5, 4), 4))}, "no wire wider than the stream"),
        ({"ring": 58, **_second(source=Wire((4, 4, 3, 2), 5))}, "no wider than the stream before"),
        ({"ring": 58, **_second(stream=Wire((4, 4, 2, 2), 6))}, "no wider than the stream before"),
    ],
)
def test_an_unsound_tree_or_linear_layer_is_refused(change: dict[str, Any], complaint: str) -> None:
    with pytest.raises(ModelFault, match=complaint):
        replace(TINY, **change)


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ({"extra": np.zeros(1, np.int16)}, "unknown parts: extra"),
        ({"0.base": np.zeros((256, 31), np.int16)}, r"0.base is \(256, 31\)"),
        ({"0.base": np.zeros((256, 32), np.float32)}, "integers"),
        ({"ring": np.zeros(1, np.int16)}, "ring is wrong"),
        ({"header": np.frombuffer(b"{}", np.uint8)}, "lacks 0.stride"),
    ],
)
def test_the_wrong_tensors_blame_the_file(change: dict[str, np.ndarray], complaint: str) -> None:
    with pytest.raises(ModelFault, match=complaint):
        parse(safetensors.numpy.save(safetensors.numpy.load(FILE) | change))


@given(
    st.integers(0, 2000) | st.integers(len(FILE) - 600, len(FILE)) | st.integers(0, len(FILE)),
    st.binary(max_size=8) | st.text("0123456789-", max_size=3).map(str.encode),
    st.booleans(),
)
def test_any_damage_is_refused_or_changes_the_hash(at: int, junk: bytes, truncate: bool) -> None:
    damaged = FILE[:at] + junk + (b"" if truncate else FILE[at + len(junk) :])
    try:
        model = parse(damaged)
    except ModelFault:
        return
    assert model.digest != TINY.digest or damaged[2000:] == FILE[2000:]


def test_damage_to_the_spare_bits_of_base64_is_refused() -> None:
    with pytest.raises(ModelFault, match="canonical"):
        parse(FILE.replace(b'"bw=="', b'"b/=="'))
