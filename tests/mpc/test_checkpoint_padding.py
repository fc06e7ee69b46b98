"""An imported checkpoint answers as if its prompt had no padding."""

from dataclasses import replace
from functools import cache

import pytest

from blindpair.model import reference
from blindpair.model.checkpoint.reference import continuation
from blindpair.model.checkpoint.tables import OWN, PREVIOUS, Checkpoint
from blindpair.model.checkpoint.text import PAD, PAD_MULTIPLE
from blindpair.model.tokenizer import FIRST_WIDE
from blindpair.mpc.checkpoint.engine import CheckpointEngine
from blindpair.mpc.engines import engine_for
from tests.support.checkpoint_shares import Rehearsal
from tests.support.checkpoints import FORMS, TEMPLATE, checkpoint, draws, imported, texts

each_form = pytest.mark.parametrize("form", FORMS)


@cache
def looking_back(form: str) -> Checkpoint:
    """Every head anchors on the token before its own, which padding must not stand in for."""
    model = checkpoint(form)
    last = model.blocks[1]
    heads = tuple(replace(it, anchors=(OWN, PREVIOUS)) for it in last.attention.heads)
    block = replace(last, attention=replace(last.attention, heads=heads))
    return replace(model, blocks=(block, model.blocks[0]))


def on_shares(model: Checkpoint, tokens: list[int], first: int, count: int) -> Rehearsal:
    engine = engine_for(imported(model))
    assert isinstance(engine, CheckpointEngine)
    rehearsal = Rehearsal(engine, tokens, draws(1, first + count)[first:])
    rehearsal.run()
    return rehearsal


@each_form
@pytest.mark.parametrize("words", [1, 7, 14, 15])
def test_an_answer_continues_the_prompts_own_tokens_and_no_others(form: str, words: int) -> None:
    model, tokens = checkpoint(form), list(range(7, 7 + words))
    prompt = " ".join(f"w{token}" for token in tokens)
    assert len(imported(model).alphabet.read(prompt)) % PAD_MULTIPLE == 0
    answer = [ord(it) - FIRST_WIDE for it in reference.generate(imported(model), prompt, 1, 8)]
    assert answer == list(continuation(model, [*tokens, *TEMPLATE.suffix], draws(1, 8)))


@each_form
@pytest.mark.parametrize("pads", [0, 1, 9, PAD_MULTIPLE - 1])
def test_shares_give_the_same_integers_under_any_padding(form: str, pads: int) -> None:
    model, tokens = looking_back(form), texts(1, 1)[0][:3]
    rehearsal = on_shares(model, [PAD] * pads + tokens, 0, 3)
    assert rehearsal.answer() == list(continuation(model, tokens, draws(1, 3)))
    assert rehearsal.equals_reference()


@each_form
def test_a_retry_that_reads_the_answer_so_far_gives_the_rest(form: str) -> None:
    model, tokens = looking_back(form), texts(1, 1)[0][:5]
    whole = list(continuation(model, tokens, draws(1, 20)))
    assert on_shares(model, [PAD] * 11 + tokens + whole[:15], 15, 5).answer() == whole[15:]


@pytest.mark.parametrize("tokens", [[PAD], [PAD] * 17, [7, PAD, 8, PAD], [7] * 15 + [PAD, 8]])
def test_padding_out_of_place_is_read_alike_on_shares(tokens: list[int]) -> None:
    """Or a changed client's canary would have honest hosts rerun, or stop its judge."""
    assert on_shares(looking_back("llama"), tokens, 0, 2).equals_reference()
