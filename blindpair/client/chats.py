"""A chat's messages, in OpenAI's form, as one prompt. No I/O."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from blindpair.client.parameters import Json, bad, convert, one_of

_INSTRUCTING_ROLES = ("system", "developer")
_ROLES = (*_INSTRUCTING_ROLES, "user", "assistant", "tool", "function")
_LIKE_A_TURN = re.compile(rf"\n(?= *(?:{'|'.join(_ROLES)}):)")
_TEXT_PARTS = ("text", "input_text", "output_text", "refusal")


class Turn(NamedTuple):
    role: str
    text: str

    @property
    def line(self) -> str:
        """A line of its text that would read as another turn is indented, to keep it text."""
        text = _LIKE_A_TURN.sub("\n ", self.text)
        return f"{self.role}: {text}\n"


def read(messages: list[Json], name: str) -> list[Turn]:
    """Programs send our replies back with fields of their own, so others are passed over."""
    if not messages:
        raise bad(name, "empty_array", "must hold a message")
    return [_turn(message, f"{name}[{at}]") for at, message in enumerate(messages)]


def as_prompt(turns: Sequence[Turn]) -> str:
    """A lone question is the prompt as it stands, so that it gets the answer that `ask` would."""
    if len(turns) == 1 and turns[0].role == "user":
        return turns[0].text
    return "".join(turn.line for turn in turns) + "assistant: "


def trim(turns: Sequence[Turn], room_bytes: int) -> list[Turn]:
    """Drops the oldest until it fits. It keeps instructions, and all from the last question on."""
    surplus_bytes, kept = len(as_prompt(turns).encode()) - room_bytes, []
    last = max((at for at, turn in enumerate(turns) if turn.role == "user"), default=-1)
    for turn in turns[:last]:
        if surplus_bytes > 0 and turn.role not in _INSTRUCTING_ROLES:
            surplus_bytes -= len(turn.line.encode())
        else:
            kept.append(turn)
    return [*kept, *turns[last:]]


def has_history(turns: Sequence[Turn]) -> bool:
    return any(turn.role not in _INSTRUCTING_ROLES for turn in turns[:-1])


def _turn(message: Json, name: str) -> Turn:
    role, content = one_of(message.get("role"), _ROLES, f"{name}.role"), message.get("content")
    if content is None and role == "assistant":
        content = message.get("refusal") or ""
    if isinstance(content, str):
        return Turn(role, content)
    parts = enumerate(convert(content, list[Json], f"{name}.content"))
    return Turn(role, "".join(_text(part, f"{name}.content[{at}]") for at, part in parts))


def _text(part: Json, name: str) -> str:
    kind = one_of(part.get("type"), _TEXT_PARTS, f"{name}.type")
    field = "refusal" if kind == "refusal" else "text"
    return convert(part.get(field), str, f"{name}.{field}")
