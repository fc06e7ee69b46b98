"""An imported checkpoint's file is checked on reading, and only `reference` takes it."""

import json
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.numpy

from blindpair.base.errors import BadInput, ModelFault
from blindpair.model import catalogue
from blindpair.model.checkpoint import file
from blindpair.model.checkpoint.reference import continuation, draws
from blindpair.model.model import CHECKPOINT_HEADER
from tests.support.checkpoints import FORMS, TEMPLATE, TOKENS, checkpoint
from tests.support.network import blindpair


def opened(form: str) -> tuple[Any, dict[str, Any]]:
    tensors = safetensors.numpy.load(file.save(checkpoint(form)))
    return json.loads(tensors.pop(CHECKPOINT_HEADER).tobytes()), tensors


def closed(header: Any, tensors: dict[str, Any]) -> bytes:
    text = json.dumps(header, separators=(",", ":")).encode()
    return safetensors.numpy.save({CHECKPOINT_HEADER: np.frombuffer(text, np.uint8), **tensors})


def numbers(part: Any) -> Iterator[tuple[Any, Any]]:
    """The holder and the key of each integer."""
    for key, value in part.items() if isinstance(part, dict) else enumerate(part):
        if isinstance(value, dict | list):
            yield from numbers(value)
        elif isinstance(value, int):
            yield part, key


@pytest.mark.parametrize("form", FORMS)
def test_a_file_gives_back_the_same_model_and_the_same_bytes(form: str) -> None:
    data = file.save(checkpoint(form))
    again = file.parse(data)
    assert file.save(again) == data == closed(*opened(form))
    before, after = (list(continuation(it, [7], draws(1, 5))) for it in (checkpoint(form), again))
    assert before == after


@pytest.mark.parametrize("form", FORMS)
def test_any_table_that_is_missing_cut_or_of_another_type_is_refused(form: str) -> None:
    header, tensors = opened(form)
    for name, table in tensors.items():
        others = {key: each for key, each in tensors.items() if key != name}
        damaged = table[1:], table[..., 1:].copy(), table[None], table.astype(np.float32)
        for change in ({}, *({name: each} for each in damaged)):
            with pytest.raises(ModelFault):
                file.parse(closed(header, others | change))


@pytest.mark.parametrize("wrong", [-(2**70), 10**6, 2**70])
def test_any_number_that_is_far_out_is_refused(wrong: int) -> None:
    header, tensors = opened("llama")
    for holder, key in list(numbers(header)):
        right, holder[key] = holder[key], wrong
        with pytest.raises(ModelFault):
            file.parse(closed(header, tensors))
        holder[key] = right


def test_a_wire_that_the_macs_cannot_protect_is_named() -> None:
    header, tensors = opened("gpt2")
    header["model"]["blocks"][1]["feedforward"]["hidden"]["low"] = 36
    with pytest.raises(ModelFault, match=r"blocks\.1\.feedforward\.hidden needs words of 45 bits"):
        file.parse(closed(header, tensors))


def test_unknown_parts_and_other_files_are_refused() -> None:
    header, tensors = opened("gpt2")
    whole = closed(header, tensors)
    for data in (
        b"",
        whole[:-1],
        catalogue.read("tiny"),
        closed(header | {"more": 1}, tensors),
        closed(header, tensors | {"more": np.zeros(1)}),
        file.save(replace(checkpoint("gpt2"), template=replace(TEMPLATE, ends=(TOKENS,)))),
    ):
        with pytest.raises(ModelFault):
            file.parse(data)


def test_a_network_refuses_it_and_says_why(tmp_path: Path) -> None:
    path = tmp_path / "model.safetensors"
    path.write_bytes(file.save(checkpoint("gpt2")))
    assert file.is_checkpoint(path)
    assert not any(map(file.is_checkpoint, (tmp_path, tmp_path / "gone", Path(__file__))))
    with pytest.raises(BadInput, match="only `blindpair reference` can run"):
        catalogue.load(str(path))
    result = blindpair("up", "--dir", tmp_path / "net", "--model", path)
    assert result.returncode == 2
    assert "an imported checkpoint" in result.stderr
