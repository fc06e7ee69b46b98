"""A text to train on: its paragraphs, an alphabet for it, and how well a model predicts it."""

import math
import random
import re
from collections import Counter
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path

import numpy as np

from blindpair.base.errors import BadInput
from blindpair.model import tree
from blindpair.model.model import Model
from blindpair.model.reference import Transformer
from blindpair.model.tokenizer import (
    INPUT_TOKENS,
    MOST_SPELLING_BYTES,
    PAD,
    PAD_MULTIPLE,
    PRINTABLE,
    Alphabet,
)
from blindpair_lab.models.twin import ideal_logs

END = b"\xfe"  # never part of UTF-8
HELD_OUT_ONE_IN = 50

_WORDNET_PARAGRAPH_LINES = 10


def read(path: Path) -> str:
    try:
        return _wordnet_text(path) if path.is_dir() else path.read_text(encoding="utf-8")
    except (OSError, UnicodeDecodeError) as error:
        raise BadInput(f"cannot read the text {path}: {error}") from None


def _wordnet_text(folder: Path) -> str:
    """WordNet's definitions and their examples, one entry to a line and ten to a paragraph."""
    entries = [
        line.partition(" | ")[2].strip() + "\n"
        for kind in ("noun", "verb", "adj", "adv")
        for line in (folder / f"data.{kind}").read_text().splitlines()
        if not line.startswith(" ")  # as the licence's lines do
    ]
    starts = range(0, len(entries), _WORDNET_PARAGRAPH_LINES)
    return "\n".join("".join(entries[at : at + _WORDNET_PARAGRAPH_LINES]) for at in starts)


def split(text: str) -> tuple[list[str], list[str]]:
    """The paragraphs to train on, and those held out. An answer ends where a paragraph does."""
    paragraphs = [each.strip("\n") for each in re.split(r"\n\s*\n", text) if each.strip()]
    if len(paragraphs) < 2:
        raise BadInput("the text needs two or more paragraphs, with a blank line between them")
    held_out = paragraphs[::HELD_OUT_ONE_IN]
    del paragraphs[::HELD_OUT_ONE_IN]
    return paragraphs, held_out


def all_bytes() -> Alphabet:
    """Any UTF-8, a byte at a time."""
    return _alphabet({token: bytes([token]) for token in range(END[0])})


def word_pieces(paragraphs: Sequence[str]) -> Alphabet:
    """ASCII and the text's own bytes. Byte-pair encoding finds a piece for each token left over."""
    text = "\n".join(paragraphs).encode()
    spelling = {token: bytes([token]) for token in {*text, *PRINTABLE}}
    counts = Counter(re.findall(rb" ?[A-Za-z\x80-\xff]+|[^A-Za-z\x80-\xff\n]{1,3}(?![a-z])", text))
    words = dict(counts.most_common(20_000))  # each becomes tokens as its pairs are joined
    for token in sorted(set(range(END[0])) - spelling.keys()):
        pairs: Counter[bytes] = Counter()
        for word, count in words.items():
            for left, right in pairwise(word):
                if len(spelling[left] + spelling[right]) <= MOST_SPELLING_BYTES:
                    pairs[bytes([left, right])] += count
        if not pairs:
            break
        [(pair, _)] = pairs.most_common(1)
        spelling[token] = spelling[pair[0]] + spelling[pair[1]]
        words = {word.replace(pair, bytes([token])): count for word, count in words.items()}
    return _alphabet(spelling)


def _alphabet(spelling: dict[int, bytes]) -> Alphabet:
    tokens = bytes(sorted(spelling))
    return Alphabet(tokens + END, (*(spelling[token] for token in tokens), b""))


def grouped(alphabet: Alphabet, paragraphs: Sequence[str]) -> Alphabet:
    """In another order: tokens that follow like tokens lie under one fork of the sampler's tree.

    Each fork splits its tokens along the main axis of their log odds after each other token.
    """
    text = np.frombuffer(as_tokens(alphabet, paragraphs, random.Random(0)), np.uint8)
    follows = np.full((INPUT_TOKENS, INPUT_TOKENS), 0.5)
    np.add.at(follows, (text[:-1], text[1:]), 1)
    order = np.array(list(alphabet.tokens))
    for _, first, _, end in tree.forks(0, len(alphabet)):
        counts = follows[:, order[first:end]]
        odds, weight = np.log(counts / counts.sum(0)), np.sqrt(counts.sum(0))
        odds -= np.average(odds, 1, weight)[:, None]
        odds *= np.sqrt(counts.sum(1))[:, None]
        axis = np.linalg.svd(odds * weight, full_matrices=False)[0][:, 0]
        order[first:end] = order[first:end][np.argsort(axis @ odds)]
    return Alphabet(bytes(order.tolist()), tuple(alphabet.spelling[token] for token in order))


def as_tokens(alphabet: Alphabet, paragraphs: Sequence[str], rng: random.Random) -> bytes:
    """End to end. Each has some padding before it, as a prompt has."""
    return b"".join(
        PAD * rng.randrange(1, PAD_MULTIPLE // 2) + alphabet.read(paragraph.encode()) + END
        for paragraph in paragraphs
    )


def bits_per_character(model: Model, paragraphs: Sequence[str]) -> float:
    """By the reference's logits. The end token's bits are counted too."""
    nats = 0.0
    for paragraph in paragraphs:
        tokens = PAD * PAD_MULTIPLE + model.alphabet.read(paragraph.encode()) + END
        transformer = Transformer(model, tokens)
        for position in range(PAD_MULTIPLE, len(tokens)):
            if (place := model.alphabet.tokens.find(tokens[position])) < 0:
                nats += math.log(len(model.alphabet))  # a byte that the alphabet lacks
            else:
                nats -= ideal_logs(model, transformer.logits(position - 1))[place]
    return nats / math.log(2) / sum(map(len, paragraphs))
