"""The page's reference equals Python's, for any model that Python accepts.

These models' files are too large to commit as vectors, so their vectors are made afresh.
"""

import json
import random
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path
from typing import TypeVar

import numpy as np
import pytest
import safetensors.numpy

from blindpair.model import catalogue
from blindpair.model.model import Layer, Model, parse, save
from tests.support import models
from tests.support.engine import random_text
from tests.support.odd_models import accepted, lagged, linear, with_alphabet_and_pivot, with_tree
from tests.web.node import node
from tests.web.vectors import continuation

_Owner = TypeVar("_Owner", bound=Model | Layer)

_REPLAY = """
import { readFileSync } from "node:fs";
import { toHex } from "./src/base/bytes.ts";
import { replay } from "./src/client/replay.ts";
import { parseModel } from "./src/model/model.ts";
const cases = JSON.parse(readFileSync(process.argv[1], "utf8"));
const run = ({ file, seed, ...query }) =>
  toHex(replay(parseModel(readFileSync(file)), { ...query, seed: BigInt(seed) }));
console.log(JSON.stringify(cases.map(run)));
"""

# The parser asks nothing of these but that they fit in 32 bits.
_UNBOUNDED = {
    *("value", "base", "query", "normed", "residual", "key_matrix", "value_matrix", "up_matrix"),
    *("own_key", "bias", "gelu", "down", "unembedding"),
}


def check(files: Iterable[bytes], folder: Path) -> None:
    rng, cases = random.Random(1), []
    for number, file in enumerate(files):
        (path := folder / str(number)).write_bytes(file)
        model = parse(file)
        for cooling in rng.sample(range(8), 2):
            temperature = 8 / (8 + cooling) if model.has_temperature else 1
            prompt = random_text(rng, rng.randint(1, 128)) + "ñ €"
            case = continuation(model, prompt, rng.getrandbits(64), 30, temperature)
            cases.append({"file": str(path), **case})
    (folder / "cases").write_text(json.dumps(cases, default=bytes.hex))
    found = json.loads(node("--input-type=module", "-e", _REPLAY, folder / "cases"))
    assert found == [case["result"].hex() for case in cases]
    assert sum(len(set(case["result"])) > 1 for case in cases) > len(cases) / 2


def at_the_limits(model: Model, seed: int) -> Model:
    """Its products have up to 62 bits, and its sums wrap in 64."""
    rng = np.random.default_rng(seed)

    def widened(owner: _Owner) -> _Owner:
        tables = {}
        for name in sorted(_UNBOUNDED & vars(owner).keys()):
            shape = getattr(owner, name).shape
            extremes = rng.choice([-(2**31), 2**31 - 1], shape)
            ordinary = rng.integers(-(2**31), 2**31, shape)
            tables[name] = np.where(rng.random(shape) < 0.1, extremes, ordinary)
        return replace(owner, **tables)

    return replace(
        widened(model),
        ring=64,
        first=widened(model.first),
        later=tuple(map(widened, model.later)),
        final=8 * rng.integers(-(2**28), 2**28, model.final.shape),
        pivot=8 * int(rng.integers(-(2**28), 2**28)),
        margin=(5, 5, 5, 5, 5, 4),  # the widest that this ring allows
        exponential=rng.integers(2**29 // len(model.alphabet), size=2**model.logit.top),
    )


def test_models_of_other_shapes(tmp_path: Path) -> None:
    check((save(models.model(name)) for name in models.RECIPES), tmp_path)


def test_random_wires(tmp_path: Path) -> None:
    check((save(draw(seed)) for draw in (accepted, lagged, linear) for seed in range(30)), tmp_path)


@pytest.mark.parametrize("size", [2, 77, 256])
def test_any_alphabet_at_any_temperature(size: int, tmp_path: Path) -> None:
    seeds = range(size, size + 5)
    odd = (with_alphabet_and_pivot(accepted(seed), size, random.Random(seed)) for seed in seeds)
    check(map(save, odd), tmp_path)


@pytest.mark.parametrize("size", [2, 3, 77, 255, 256])
def test_any_tree_at_any_temperature(size: int, tmp_path: Path) -> None:
    check((save(with_tree(seed, size)) for seed in range(size, size + 5)), tmp_path)


def test_tables_that_fill_32_bits(tmp_path: Path) -> None:
    check((save(at_the_limits(accepted(seed), seed)) for seed in range(30)), tmp_path)


def test_a_file_whose_tables_are_stored_in_64_bits(tmp_path: Path) -> None:
    tensors = safetensors.numpy.load(catalogue.load("tiny").file)
    wide = {name: x if name == "header" else x.astype(np.int64) for name, x in tensors.items()}
    check([safetensors.numpy.save(wide, {"made by": "another program"})], tmp_path)
