"""Making up questions. Every committee sees their lengths, and colluders can read their words."""

import re
import tomllib
from collections.abc import Sequence
from pathlib import Path
from random import Random

from blindpair.client.query import Query
from blindpair.cover.phrases import sentences_of
from blindpair.model import reference
from blindpair.model.checkpoint import text as imported
from blindpair.model.forms import AnyModel
from blindpair.model.tokenizer import (
    CONTEXT_TOKENS,
    LONGEST_ANSWER,
    PROMPT_LENGTHS,
    padded_length,
    prompt_room,
)

Lengths = tuple[int, int]
"""A prompt's bytes, and its answer's tokens."""

_USUAL_ANSWER_TOKENS = 300
_SHORT_ANSWER_TOKENS = 100  # the page's other choice
_ODD_PROMPT_SHARE = 0.3
_LONG_PROMPT_SHARE = 0.03  # a guess, kept low since each takes the memory of four usual ones
_COOLED_SHARE = 0.5
_PAGES_TEMPERATURE = 2 / 3  # its only choice other than 1
_SHORT_BYTES, _MOST_IMPORTED_TOKENS = 80, 50  # guesses, of what people ask an imported model
_DRAFTS = 32
_TEXTS_MIXED = 40  # enough, even if they are short, to fill 1,024 bytes
_PHRASES = tomllib.loads(Path(__file__).with_name("phrases.toml").read_text())
_CHOICE = re.compile(r"\{([^{}]*)\}")


class Composer:
    """The federation's own `lengths` and `texts` are used in place of the built-in ones, if any."""

    def __init__(
        self, model: AnyModel, lengths: Sequence[Lengths], texts: Sequence[str], random: Random
    ) -> None:
        self._model, self._lengths, self._texts, self._random = model, lengths, texts, random

    def compose(self) -> Query:
        random = self._random
        if isinstance(tokenizer := self._model.alphabet, imported.Tokenizer):
            prompt, tokens = self._short_question(tokenizer)
            return Query(self._model, prompt, random.getrandbits(reference.SEED_BITS), tokens)
        size_bytes, tokens = random.choice(self._lengths) if self._lengths else self._guess()
        seed = random.getrandbits(reference.SEED_BITS)
        is_cooled = self._model.has_temperature and random.random() < _COOLED_SHARE
        temperature = (
            random.choice([_PAGES_TEMPERATURE, random.uniform(0.5, 1)]) if is_cooled else 1
        )
        return Query(
            self._model, self._write(size_bytes, tokens), seed, tokens, temperature=temperature
        )

    def _short_question(self, tokenizer: imported.Tokenizer) -> tuple[str, int]:
        """An imported model has time for a sentence or two. What does not fit loses its start."""
        random, usual = self._random, imported.USUAL_MAX_TOKENS
        any_length = random.randint(1, _MOST_IMPORTED_TOKENS)
        guess = 1 + round(random.expovariate(1 / _SHORT_BYTES)), random.choice([usual, any_length])
        size_bytes, tokens = random.choice(self._lengths) if self._lengths else guess
        prompt = self._draft(min(size_bytes, CONTEXT_TOKENS)) or self._sentences()[-1]
        prompt = prompt.translate(dict.fromkeys(map(ord, tokenizer.unread(prompt)), "a"))
        while (room := tokenizer.room(prompt)) < 1 and prompt[1:]:
            prompt = prompt.partition(" ")[2] or prompt[1:]
        return prompt, min(tokens, room)

    def _guess(self) -> Lengths:
        """Mostly about 600 and 300, but no job is so odd that it must be a real one."""
        random = self._random
        is_odd = random.random() < _ODD_PROMPT_SHARE
        size_bytes = (
            random.uniform(1, CONTEXT_TOKENS - 1) if is_odd else random.triangular(450, 750)
        )
        if (longest := self._model.longest_prompt) and random.random() < _LONG_PROMPT_SHARE:
            size_bytes = random.triangular(CONTEXT_TOKENS + 1, longest, CONTEXT_TOKENS + 1)
        near, any_length = random.triangular(220, 380), random.uniform(1, CONTEXT_TOKENS)
        choices = [_USUAL_ANSWER_TOKENS, _SHORT_ANSWER_TOKENS, near, any_length]
        [tokens] = random.choices(choices, weights=[5, 2, 2, 1])
        most_tokens = LONGEST_ANSWER if longest else CONTEXT_TOKENS - round(size_bytes)
        return round(size_bytes), min(round(tokens), most_tokens)

    def _write(self, size_bytes: int, tokens: int) -> str:
        """A prompt that is padded to the same length as one of `size_bytes`."""
        room = prompt_room(tokens, self._model.longest_prompt)
        size_bytes = min(size_bytes, room)  # The sample may have been taken under another model.
        least_bytes = 1 + max((each for each in PROMPT_LENGTHS if each < size_bytes), default=0)
        most_bytes = min(padded_length(size_bytes), room)
        # Whole sentences may not come to that very size, and then any that is padded alike will do.
        drafts = (self._draft(size) for size in (size_bytes, most_bytes) for _ in range(_DRAFTS))
        fitting = (draft for draft in drafts if len(draft.encode()) >= least_bytes)
        return next(fitting, None) or self._cut(size_bytes)

    def _draft(self, size_bytes: int) -> str:
        """As many whole sentences as fit, with the last kept."""
        *earlier, last = self._sentences()
        # No stock of sentences need fill a long prompt, so there they may come again.
        while size_bytes > CONTEXT_TOKENS and len(" ".join(earlier).encode()) < size_bytes:
            earlier += self._sentences()
        kept, room = [], size_bytes - len(last.encode())
        for sentence in earlier:
            if (size := len(sentence.encode()) + 1) <= room:
                kept.append(sentence)
                room -= size
        return " ".join([*kept, last]) if room >= 0 else ""

    def _cut(self, size_bytes: int) -> str:
        text = b""
        while len(text) < size_bytes:
            text += " ".join([*self._sentences(), ""]).encode()
        whole = text[:size_bytes].decode(errors="ignore")
        return whole + "." * (size_bytes - len(whole.encode()))

    def _sentences(self) -> list[str]:
        """About as many as 1,024 bytes hold. The last is the question."""
        random, common = self._random, _PHRASES["circumstances"]
        if self._texts:
            # The others only lengthen the first. A prompt cut in mid-word would be a sure canary.
            texts = random.sample(self._texts, min(len(self._texts), _TEXTS_MIXED))
            (*own, last), *others = map(sentences_of, texts)
            borrowed = (sentence for each in others for sentence in each)
            return [*dict.fromkeys(each for each in (*own, *borrowed) if each != last), last]
        topic = _PHRASES[random.choice(["housing", "abuse"])]
        body = [*random.sample(topic, 6), *random.sample(common, 4)]
        body += [each for each in (*topic, *common) if each not in body]
        patterns = [
            random.choice(_PHRASES["openings"]),
            *body,
            random.choice(_PHRASES["questions"]),
        ]
        return [_CHOICE.sub(lambda found: random.choice(found[1].split("|")), p) for p in patterns]
