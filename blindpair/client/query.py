"""What is asked: everything that decides an answer."""

from dataclasses import dataclass, field
from functools import cached_property

from blindpair.model import reference, tokenizer
from blindpair.model.forms import AnyModel
from blindpair.mpc.asker import Asker
from blindpair.protocol import lengths
from blindpair.protocol.config import ModelCard


@dataclass(frozen=True, repr=False)
class Query:
    """Making one raises `BadInput` if the model could not answer it.

    A committee that forges a canary's output is exposed to the judges, and so is the canary.
    No person's question is one.
    """

    model: AnyModel | ModelCard = field(compare=False)
    prompt: str
    seed: int
    max_tokens: int
    temperature: float = 1
    is_canary: bool = False

    def __post_init__(self) -> None:
        _ = self.length
        own = self.model.alphabet.temperature
        reference.check_temperature(self.temperature, self.model.has_temperature, own)

    def may_follow(self, earlier: "Query") -> bool:
        """Whether this is the same question as `earlier`, so that its credit token goes on.

        Under another model the answer starts afresh. Its length and temperature may have had to
        change, and words that no longer fit may have lost their start or their end.
        """
        if self.model.digest == earlier.model.digest:
            return self == earlier
        is_alike = self.is_fitted_from(earlier.prompt, earlier.max_tokens)
        return is_alike and (self.seed, self.is_canary) == (earlier.seed, earlier.is_canary)

    def is_fitted_from(self, prompt: str, max_tokens: int) -> bool:
        if not self.model.alphabet.fits(prompt, max_tokens, self.model.longest_prompt):
            whole, part = prompt.strip(), self.prompt.strip()
            return bool(part) and (whole.startswith(part) or whole.endswith(part))
        return (self.prompt, self.max_tokens) == (prompt, max_tokens)

    def has_answer_of(self, other: "Query") -> bool:
        return self == other and self.model.digest == other.model.digest

    @property
    def token_bytes(self) -> int:
        """`max_tokens` and tickets count the model's own tokens. Other lengths count bytes."""
        return self.model.alphabet.token_bytes

    @cached_property
    def length(self) -> int:
        """What the network is asked for. Only the client knows how much of it is padding."""
        longest = self.model.alphabet.longest_answer(self._prompt_length)
        return min(lengths.round_up(self.token_bytes * self.max_tokens), longest)

    @cached_property
    def _prompt_length(self) -> int:
        model = self.model
        return len(model.alphabet.encode(self.prompt, self.max_tokens, model.longest_prompt))

    def tokens_in(self, output: str) -> str:
        """A character for each of the model's own, without the padding."""
        return tokenizer.whole_tokens(output, self.token_bytes)[: self.max_tokens]

    def tokens_after(self, given_bytes: int) -> int:
        """What a ticket pays for: the model's own tokens that the network has yet to make."""
        return (self.length - given_bytes) // self.token_bytes

    def input_length(self, given: str) -> int:
        return self._prompt_length + len(given)

    def asker(self, given: str, stop: int, master: bytes) -> Asker:
        alphabet, most = self.model.alphabet, self.max_tokens
        spare = stop - self.token_bytes * most
        return Asker(alphabet, self.prompt, self.seed, most, given, master, spare, self.temperature)
