"""How much of a prompt a model can take in. An asker must be told of what it cannot."""

from itertools import accumulate
from typing import NamedTuple

from blindpair.model.model import Model
from blindpair.model.tokenizer import CONTEXT_TOKENS, Alphabet


class Unseen(NamedTuple):
    """The parts of a prompt that could be anything else, and the answer would be the same."""

    first_bytes: int  # They lie too far back.
    characters: int  # No token spells them, so each is read as a blank.


def reach(model: Model) -> int:
    """How many of a prompt's last tokens can bear on the answer: each layer looks further back."""
    back = sum(layer.reach for layer in model.layers)
    return min(1 + back, model.longest_prompt or CONTEXT_TOKENS)


def unseen(alphabet: Alphabet, reach_tokens: int, prompt: str) -> Unseen:
    """A character counts as unspelt if any of its bytes is, wherever in the prompt it lies."""
    read = alphabet.plain(prompt)  # It has as many characters.
    pieces, spelt = alphabet.split(read.encode()), set(alphabet.spelling)
    character_at = [at for at, character in enumerate(read) for _ in character.encode()]
    ends = accumulate(map(len, pieces))
    unspelt = {
        character_at[end - 1] for it, end in zip(pieces, ends, strict=True) if it not in spelt
    }
    start = sum(map(len, pieces[:-reach_tokens]))
    before = character_at[start] if start else 0
    return Unseen(start + len(prompt[:before].encode()) - len(read[:before].encode()), len(unspelt))
