"""What a model is said not to see must really have no bearing on its answer."""

import pytest

from blindpair.model import catalogue, reference, sight
from blindpair.model.reference import Transformer

LETTER = ("My landlord says that he will change the locks on Friday, and keep my things. " * 8)[
    :600
]


def unseen(name: str, prompt: str) -> sight.Unseen:
    model = catalogue.load(name)
    return sight.unseen(model.alphabet, sight.reach(model), prompt)


@pytest.mark.parametrize("name", ["tiny", "small"])
def test_a_model_of_bytes_with_a_long_reach_sees_everything(name: str) -> None:
    assert unseen(name, LETTER + "房东\t\u2019") == (0, 0)


def test_tiny_sees_all_of_its_longest_prompt() -> None:
    assert unseen("tiny", "x" * 6144) == (0, 0)


@pytest.mark.parametrize(("name", "due"), [("dictionary", 71), ("dictionary-0.4", 70)])
def test_the_tokens_beyond_the_reach_change_no_logit(name: str, due: int) -> None:
    model = catalogue.load(name)
    tokens, reach = model.alphabet.read(LETTER.encode()), sight.reach(model)

    def logits(kept: int) -> list[int]:
        changed = tokens[-kept:].rjust(len(tokens), b"x")
        return list(Transformer(model, changed).logits(len(tokens) - 1))

    assert reach == due
    assert logits(reach) == logits(len(tokens)) != logits(reach // 2)
    seen = b"".join(model.alphabet.spelling[token] for token in tokens[-reach:])
    assert unseen(name, LETTER) == (len(LETTER) - len(seen), 0)


def test_characters_that_no_token_spells_are_counted_once_each() -> None:
    model, one, other = catalogue.load("dictionary"), "房东能换锁吗", "今天天气很好"
    assert reference.answer(model, one, 1, 16) == reference.answer(model, other, 1, 16)
    assert unseen("dictionary", one) == (0, 6)
    assert unseen("dictionary", "the landlord\u00b4s key") == (0, 1)
    assert unseen("dictionary", "the landlord's key") == (0, 0)


def test_a_phones_quotes_and_dashes_are_read_as_plain_ones() -> None:
    model, plain = catalogue.load("dictionary"), "the landlord's \"key\" - it's mine"
    typed = "the landlord\u2019s \u201ckey\u201d\u00a0\u2013 it\u2019s mine"
    assert unseen("dictionary", typed) == (0, 0)
    assert reference.answer(model, typed, 1, 16) == reference.answer(model, plain, 1, 16)
    hidden = (typed * 9).encode()[: unseen("dictionary", typed * 9).first_bytes].decode()
    assert len(hidden) == unseen("dictionary", plain * 9).first_bytes > 0
    assert catalogue.load("tiny").alphabet.plain(typed) == typed
