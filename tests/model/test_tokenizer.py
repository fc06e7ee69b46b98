"""Alphabets: pieces of words, UTF-8 across tokens, and the end token."""

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from blindpair.model import tokenizer
from blindpair.model.tokenizer import ASCII, PAD, Alphabet, Speller
from tests.support.models import PIECES

END = "\xfe"


def test_a_prompt_is_read_by_its_longest_pieces() -> None:
    assert PIECES.encode("the thaw", 1) == PAD * 59 + b"\x02 \x01aw"


def test_a_byte_whose_token_spells_something_else_becomes_padding() -> None:
    assert PIECES.read(b"a\x01b") == b"a" + PAD + b"b"


@given(st.text(min_size=1, max_size=200))
def test_a_prompts_length_shows_the_same_under_any_alphabet(prompt: str) -> None:
    """Otherwise a committee would learn how common its words are, and tell cover by that."""
    assert ASCII.encode(prompt, 1) == tokenizer.encode(prompt, 1)
    assert len(PIECES.encode(prompt, 1)) == len(tokenizer.encode(prompt, 1))


@given(st.text(st.characters(codec="utf-8", min_codepoint=3)), st.text(max_size=5).map(str.encode))
def test_text_survives_being_spelt_a_token_at_a_time_and_nothing_follows_its_end(
    text: str, more: bytes
) -> None:
    tokens = PIECES.read(text.encode()).decode("latin-1") + END + more.decode("latin-1")
    speller = Speller(PIECES)
    assert "".join(speller.spell(token, is_last=False) for token in tokens) == text
    assert speller.has_ended


@pytest.mark.parametrize(("tokens", "is_last"), [("a\xc3", True), ("a\xc3" + END, False)])
def test_half_a_character_at_the_end_is_marked(tokens: str, is_last: bool) -> None:
    assert Speller(PIECES).spell(tokens, is_last) == "a\ufffd"


@pytest.mark.parametrize(
    ("tokens", "spellings"),
    [(b"a", [b"a"]), (b"aab", [b"a"] * 3), (b"abc", [b"a"] * 4), (b"abc", [bytes(17)] * 3)],
)
def test_an_unsound_alphabet_is_refused(tokens: bytes, spellings: list[bytes]) -> None:
    with pytest.raises(msgspec.ValidationError, match="token"):
        msgspec.convert([tokens, spellings], Alphabet)
