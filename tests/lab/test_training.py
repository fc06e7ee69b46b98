"""Training a model. All but the first tests need the lab's extra, `train`."""

import importlib.util
import random
from pathlib import Path

import numpy as np
import pytest

from blindpair.base.errors import BadInput
from blindpair.model import catalogue, reference
from blindpair.model.tokenizer import Speller
from blindpair_lab.bench.committee import Committee
from blindpair_lab.models import corpus
from tests.support.network import blindpair

needs_torch = pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="needs PyTorch")
PARAGRAPH = "El señor pagó 5 € mañana."


def test_pieces_pack_a_text_and_spell_it_again() -> None:
    alphabet = corpus.word_pieces([PARAGRAPH] * 3)
    tokens = alphabet.read(PARAGRAPH.encode())
    assert len(tokens) < len(PARAGRAPH) / 2
    assert Speller(alphabet).spell(tokens.decode("latin-1"), is_last=True) == PARAGRAPH


def test_no_held_out_paragraph_is_trained_on() -> None:
    seen, held_out = corpus.split("\n\n".join(map(str, range(120))))
    assert held_out == ["0", "50", "100"]
    assert sorted(map(int, seen + held_out)) == list(range(120))
    with pytest.raises(BadInput, match="two or more paragraphs"):
        corpus.split("One\nparagraph")


@needs_torch
@pytest.mark.parametrize("layers", [1, 3])
@pytest.mark.parametrize("spread", [1, 6], ids=["as it starts", "so large that wires wrap"])
def test_the_forward_pass_equals_the_reference(layers: int, spread: int) -> None:
    import torch

    from blindpair_lab.models.network import Network, Shape

    torch.manual_seed(0)
    network = Network(Shape(24, layers, 3, 40), corpus.all_bytes())
    tokens = random.Random(0).randbytes(80)
    with torch.no_grad():
        for parameter in network.parameters():
            parameter *= spread
        # Sums of 32-bit floats are exact up to 2^24, which only a wire that wraps can pass.
        exact = network if spread == 1 else network.double()
        [logits], _ = exact(torch.tensor([list(tokens)]))
    transformer = reference.Transformer(network.export("test"), tokens)
    assert np.array_equal(logits, [transformer.logits(at) for at in range(len(tokens))])


@needs_torch
def test_a_text_is_learnt_and_then_said_on_shares(tmp_path: Path) -> None:
    text, out = tmp_path / "text.txt", tmp_path / "parrot.safetensors"
    text.write_text("\n\n".join([PARAGRAPH] * 100))
    size = ("--width=16", "--layers=2", "--neurons=16", "--steps=400")
    result = blindpair("train", text, out, "--tokens=bytes", *size)
    assert result.returncode == 0, result.stderr
    model = catalogue.load(str(out))
    assert result.stdout.startswith(model.digest.hex())
    assert out.with_suffix(".png").read_bytes().startswith(b"\x89PNG")

    committee = Committee(model, 1)
    request = committee.ask("El se", 1, 40, temperature=0)
    committee.run()
    assert "El se" + Speller(model.alphabet).spell(request.answer(), is_last=True) == PARAGRAPH
