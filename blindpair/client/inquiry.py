"""What OpenAI's three ways of asking have in common: a question of ours, and its answer. No I/O.

`completions.py` and `responses.py` say where each has its text, and what form its replies take.
"""

import secrets
from abc import ABC, abstractmethod
from pathlib import Path
from typing import ClassVar

from blindpair.client import chats
from blindpair.client.messages import Note, Text, Wish
from blindpair.client.parameters import (
    LENGTH_NAMES,
    Json,
    Parameters,
    TooMuchText,
    UnknownModel,
    bad,
    one_of,
)
from blindpair.model import tokenizer
from blindpair.model.checkpoint.text import Tokenizer
from blindpair.protocol.config import Rules, model_card
from blindpair.protocol.lengths import ANSWER_LENGTHS, USUAL_MAX_TOKENS, round_down

_MOST_STOPS = 64  # OpenAI takes four, but programs for local models send more.


class Inquiry(ABC):
    """One request to `serve`, read from its body, and the replies to it. Raises `BadInput`.

    An answer ends by its length, at the model's end token, or at a `stop`.
    """

    source: ClassVar[str]  # the parameter that holds the question

    def __init__(
        self,
        body: bytes,
        rules: Rules,
        now_s: float,
        *,
        trims: bool = False,
        in_parts: bool = False,
        folder: Path = Path(),
    ) -> None:
        """`folder` is where an imported model is installed."""
        self._alphabet = model_card(rules, folder).alphabet
        self._rules, self._id, self._created_at_s = rules, secrets.token_hex(12), int(now_s)
        self._parameters = it = Parameters(body)
        if it.take("model", str, rules.model_name) != rules.model_name:
            raise UnknownModel(rules.model_name)
        self._notes: Json = {}
        self.prompt, self.max_tokens = self._fit(self._read_turns(), trims)
        self._alphabet.encode(self.prompt, self.max_tokens, rules.longest_prompt)
        self.seed = it.require("seed", int) if "seed" in it.given else None
        self.temperature = it.take("temperature", float, 1) if rules.has_temperature else 1
        self.is_streamed = it.take("stream", bool, False)
        self._in_parts = it.take("in_parts", bool, in_parts)
        self._stops = _stops(it)
        self._streams_usage = it.take("stream_options", Json, {}).get("include_usage") is True

        self._speller, self._is_stopped = self._alphabet.speller(), False
        self._text = ""  # that has been given
        self._held = ""  # It may turn out to begin a stop.
        self._made = 0  # tokens, up to the end token or the end of a stop
        self._taken = 0  # the letters that they spell

    def wish(self, now: bool | None) -> Wish:
        return Wish(
            self.prompt,
            self.seed,
            self.max_tokens,
            self.temperature,
            in_parts=self._in_parts,
            now=now,
        )

    def note(self, note: Note) -> None:
        """Every later reply carries it, under `blindpair`."""
        self._notes |= note.facts
        if note.is_warning:
            self._notes["warnings"] = [*self._notes.get("warnings", ()), note.words.strip()]

    def read(self, piece: Text) -> str:
        """As `take`, and it counts the piece's tokens that are part of the reply."""
        was_stopped, taken = self._is_stopped, self._taken
        given, spelt = self.take(piece.text), ""
        for token in "" if was_stopped else piece.tokens:
            if self._speller.has_ended or (self._is_stopped and len(spelt) >= self._taken - taken):
                break
            spelt += self._speller.spell(token, is_last=False)
            self._made += 1
        return given

    def take(self, text: str) -> str:
        """Of the answer's next piece, and what was held back, the part that may now be given."""
        given = ""
        for letter in text:
            if self._is_stopped:
                break
            self._held += letter
            self._taken += 1
            if ended := [stop for stop in self._stops if self._held.endswith(stop)]:
                self._held = self._held.removesuffix(max(ended, key=len))
                self._is_stopped = True
            while self._held and not self._may_yet_stop():
                given, self._held = given + self._held[0], self._held[1:]
        self._text += given
        return given

    @abstractmethod
    def whole(self) -> Json:
        """The reply, once every piece has been taken."""

    # A stream is an opening, any number of pieces, and an ending. A failure can come at any point.

    @abstractmethod
    def opening(self, text: str) -> bytes: ...

    @abstractmethod
    def piece(self, text: str) -> bytes: ...

    @abstractmethod
    def ending(self) -> bytes: ...

    @abstractmethod
    def failure(self, error: Json) -> bytes: ...

    @abstractmethod
    def _read_turns(self) -> list[chats.Turn]: ...

    def _facts(self) -> Json:
        return {"ignored": self._parameters.ignored, **self._notes}

    @property
    def _is_cut_short(self) -> bool:
        return not (self._is_stopped or self._speller.has_ended)

    def _may_yet_stop(self) -> bool:
        return not self._is_stopped and any(s.startswith(self._held) for s in self._stops)

    def _count_tokens(self) -> tuple[int, int]:
        """The prompt's, and the answer's."""
        return self._alphabet.count(self.prompt), self._made

    def _fit(self, turns: list[chats.Turn], trims: bool) -> tuple[str, int]:
        """The prompt, and the answer's length."""
        it, longest, kept = self._parameters, self._rules.longest_prompt, turns
        wanted, usual = _wanted_tokens(it), self._rules.usual_max_tokens
        truncation = it.take("truncation", str, "auto" if trims else "disabled")
        if one_of(truncation, ("auto", "disabled"), "truncation") == "auto":
            kept = self._trim(turns, wanted or usual)
        self._notes["dropped_messages"] = len(turns) - len(kept)
        if not (prompt := chats.as_prompt(kept)):
            raise bad(self.source, "invalid_value", "is empty")
        # Or a chat's answers would grow shorter and shorter, with no word of why.
        least = usual if (can_trim := chats.has_history(kept)) else 1
        self._require_room(prompt, wanted or least, can_trim)
        if isinstance(self._alphabet, Tokenizer):
            return prompt, wanted or min(usual, self._alphabet.room(prompt))
        return prompt, wanted or _usual_max_tokens(prompt, longest)

    def _trim(self, turns: list[chats.Turn], max_tokens: int) -> list[chats.Turn]:
        longest = self._rules.longest_prompt
        kept = chats.trim(turns, tokenizer.prompt_room(max_tokens, longest))
        while not self._alphabet.fits(prompt := chats.as_prompt(kept), max_tokens, longest):
            if (fewer := chats.trim(kept, len(prompt.encode()) - 1)) == kept:
                break
            kept = fewer
        return kept

    def _require_room(self, prompt: str, max_tokens: int, can_trim: bool) -> None:
        longest, size = self._rules.longest_prompt, len(prompt.encode())
        room = tokenizer.prompt_room(max_tokens, longest)
        if isinstance(self._alphabet, Tokenizer):
            longest, size = None, self._alphabet.count(prompt)
            room = self._alphabet.prompt_room(max_tokens)
        if (excess := size - room) > 0:
            answer = "" if longest else f" and {max_tokens} for the answer"
            remedy = ', or send "truncation": "auto" to drop the oldest messages' * can_trim
            complaint = f"the request needs {size} for its text{answer}: cut at least {excess}"
            raise TooMuchText(self.source, self._rules, complaint + remedy)


def _stops(parameters: Parameters) -> list[str]:
    stops = parameters.texts("stop") if "stop" in parameters.given else []
    if len(stops) > _MOST_STOPS:
        raise bad("stop", "array_above_max_length", f"may hold at most {_MOST_STOPS} texts")
    return [stop for stop in stops if stop]


def _wanted_tokens(parameters: Parameters) -> int:
    """0 if the request does not say."""
    names = [name for name in LENGTH_NAMES if name in parameters.given]
    if len(wanted := {parameters.require(name, int) for name in names}) > 1:
        raise bad(names[0], "invalid_parameter_combination", f"differs from `{names[-1]}`")
    return max(wanted, default=0)


def _usual_max_tokens(prompt: str, longest: int | None) -> int:
    """Once padded, it follows from the prompt's padded length, and so tells no more than that."""
    if longest:
        return USUAL_MAX_TOKENS
    padded_room = tokenizer.CONTEXT_TOKENS - len(tokenizer.encode(prompt, 1))
    shortest = min(ANSWER_LENGTHS[0], tokenizer.CONTEXT_TOKENS - len(prompt.encode()))
    return round_down(min(USUAL_MAX_TOKENS, padded_room)) or shortest
