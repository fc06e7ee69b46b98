"""The parameters of a request to OpenAI's API: which we honour, pass over, or refuse. No I/O.

One that OpenAI would call invalid is refused, with OpenAI's code for that. So is one whose program
would rely on something that our reply lacks, such as a tool's call. Any other is harmless, even if
we have never heard of it, and the reply names it as ignored.
"""

from collections.abc import Mapping
from typing import Annotated, Any, TypeVar

import msgspec

from blindpair.base.errors import BadInput
from blindpair.model.tokenizer import CONTEXT_TOKENS
from blindpair.protocol.config import Rules

T = TypeVar("T")
Json = dict[str, Any]

LENGTH_NAMES = ("max_tokens", "max_completion_tokens", "max_output_tokens")

_MOST_LABELS = 16
_KINDS: Mapping[str, Any] = {
    **dict.fromkeys(("user", "safety_identifier", "prompt_cache_key", "service_tier"), str),
    **dict.fromkeys(("store", "parallel_tool_calls", "background"), bool),
    "metadata": Annotated[dict[str, str], msgspec.Meta(max_length=_MOST_LABELS)],
    "include": list[str],
    "text": Json,
}
_RANGES: Mapping[str, tuple[type[float], float, float]] = {
    **dict.fromkeys(LENGTH_NAMES, (int, 1, float("inf"))),
    **dict.fromkeys(("frequency_penalty", "presence_penalty"), (float, -2, 2)),
    "n": (int, 1, 128),
    "temperature": (float, 0, 2),
    "top_logprobs": (int, 0, 20),
    "top_p": (float, 0, 1),
}
_PLAIN_TEXT = {"type": "text"}
# The values that ask for nothing more than one text.
_ONLY: Mapping[str, tuple[object, ...]] = {
    **dict.fromkeys(("audio", "moderation", "web_search_options"), ()),
    **dict.fromkeys(("tool_choice", "function_call"), ("none", "auto")),
    **dict.fromkeys(("n", "best_of"), (1,)),
    **dict.fromkeys(("logprobs", "background", "echo"), (False,)),
    "logit_bias": ({},),
    "modalities": (["text"],),
    "response_format": (_PLAIN_TEXT,),
    "suffix": ("",),
    "top_logprobs": (0,),
}


class BadParameter(BadInput):
    def __init__(self, name: str, code: str, message: str) -> None:
        super().__init__(message)
        self.name, self.code = name, code


class UnknownModel(BadParameter):
    def __init__(self, ours: str) -> None:
        message = f"That model does not exist: `model` must be {ours}, the federation's only one"
        super().__init__("model", "model_not_found", message)


class TooMuchText(BadParameter):
    """Libraries know it by its message alone: LiteLLM by the start, and LangChain by the end."""

    def __init__(self, name: str, rules: Rules, complaint: str) -> None:
        own = rules.imported.context if rules.imported else rules.longest_prompt
        most_tokens = own or CONTEXT_TOKENS
        message = f"This model's maximum context length is {most_tokens} tokens, and {complaint}"
        code = "context_length_exceeded"
        super().__init__(name, code, f"{message} ({code})")


def bad(name: str, code: str, complaint: str) -> BadParameter:
    return BadParameter(name, code, f"`{name}` {complaint}")


def convert(value: object, kind: type[T], name: str) -> T:
    """A null counts as absent, as it does for OpenAI."""
    if value is None:
        raise bad(name, "missing_required_parameter", "is required")
    try:
        return msgspec.convert(value, kind)
    except msgspec.ValidationError as error:
        raise bad(name, "invalid_type", f"is of the wrong type: {error}") from None


def one_of(value: object, choices: tuple[str, ...], name: str) -> str:
    if (word := convert(value, str, name)) not in choices:
        raise bad(name, "invalid_value", f"must be one of: {', '.join(choices)}")
    return word


class Parameters:
    """A request's body. Whatever nobody takes from it is `ignored`. Raises `BadInput`."""

    def __init__(self, body: bytes) -> None:
        try:
            fields = msgspec.json.decode(body, type=Json)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            raise BadInput("the body is not a JSON object") from None
        self.given = {name: value for name, value in fields.items() if value is not None}
        self._taken = set(_ONLY)
        self._refuse_the_invalid()
        self._refuse_the_impossible()

    @property
    def ignored(self) -> list[str]:
        return sorted(self.given.keys() - self._taken)

    def require(self, name: str, kind: type[T]) -> T:
        self._taken.add(name)
        return convert(self.given.get(name), kind, name)

    def take(self, name: str, kind: type[T], usual: T) -> T:
        return self.require(name, kind) if name in self.given else usual

    def texts(self, name: str) -> list[str]:
        """One may stand for a list of one."""
        value = self.require(name, object)
        return convert([value] if isinstance(value, str) else value, list[str], name)

    def _refuse_the_invalid(self) -> None:
        for name, value in self.given.items():
            if name in _KINDS:
                convert(value, _KINDS[name], name)
            if name in _RANGES:
                kind, least, most = _RANGES[name]
                word = "integer" if kind is int else "decimal"
                if convert(value, kind, name) < least:
                    raise bad(name, f"{word}_below_min_value", f"must be at least {least}")
                if value > most:
                    raise bad(name, f"{word}_above_max_value", f"must be at most {most}")

    def _refuse_the_impossible(self) -> None:
        given = self.given
        for name in sorted(given.keys() & _ONLY.keys()):
            # As JSON, since Python takes 0 for false, and `"logprobs": 0` asks for some.
            value, *allowed = (msgspec.json.encode(it) for it in (given[name], *_ONLY[name]))
            if not allowed:
                raise bad(name, "unsupported_parameter", "cannot be honoured; leave it out")
            if value not in allowed:
                only = b" or ".join(allowed).decode()
                raise bad(name, "unsupported_value", f"cannot be honoured, unless it is {only}")
        for name, choice in (("tools", "tool_choice"), ("functions", "function_call")):
            if given.get(name, []) != [] and given.get(choice) != "none":
                raise bad(name, "unsupported_parameter", "cannot be called by this model")
        if (given.get("text", {}).get("format") or _PLAIN_TEXT) != _PLAIN_TEXT:
            raise bad("text.format", "unsupported_value", "can only be plain text")
        if "message.output_text.logprobs" in given.get("include", ()):
            raise bad("include", "unsupported_value", "cannot add logprobs")
