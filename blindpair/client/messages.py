"""What an agent and its callers say to each other. Each message is a line of JSON.

A caller names its release, and hears `Ready` or a `Result`. Then it may send one `Order`, so every
question has a socket of its own. It hears any number of `Text` and `Note`, and then `Whole`, or a
`Result` that says why not. To hang up before the question has left takes it back.
What was only sent may never reach a person, so the agent keeps the answer until it has a `RECEIPT`.
The first line each way must keep its form, since it is how two releases tell that they differ.
"""

from importlib.metadata import version
from typing import Self

import msgspec

from blindpair.base.codec import Message
from blindpair.base.errors import BadInput, BlindpairError, Refused, Unavailable
from blindpair.base.hashing import digest
from blindpair.client.events import Paused, TooLong
from blindpair.client.purse import BadFolder
from blindpair.client.wallet import OutOfCredit, UnknownCode
from blindpair.model import tokenizer
from blindpair.model.reference import check_temperature
from blindpair.protocol.config import Rules
from blindpair.protocol.lengths import USUAL_MAX_TOKENS

RELEASE = f"{version('blindpair')}, messages 5"

BEAT_S = 5.0
"""An agent that owes a result sends an empty line so often, to show that it is not stuck."""


class OtherModel(BadInput):
    """The question was for a model that the federation no longer runs."""


class Wish(Message):
    """A question, and the options of `Connection.ask`."""

    prompt: str
    # It makes an answer repeatable. A dealer can rehearse a guessed prompt with a guessable seed,
    # so give one for tests, and not for a real question.
    seed: int | None
    max_tokens: int | None = None  # By default, the usual length of whichever model answers.
    temperature: float = 1  # A lower one makes the answer more predictable, if the model has one.
    min_crowd: int = 0  # Ask only once so many questions set off together.
    patience_s: float = 300  # for them
    in_parts: bool = False  # Without it, an answer that needs parts is refused, free, as `TooLong`.
    most_parts: int = 0  # that the asker was offered and agreed to; 0 for any number
    now: bool | None = None  # Do not wait to hide the question. The default on a local network.

    def check(self) -> None:
        """Raises `BadInput` if no model could answer it, or if JSON could not carry it."""
        if not isinstance(self.prompt, str):  # JSON would make other text of it, such as base64.
            raise BadInput(f"the prompt must be a str, and not {type(self.prompt).__name__}")
        try:
            tokenizer.encode(self.prompt, self._named_length, tokenizer.MOST_PROMPT_BYTES)
            check_temperature(self.temperature, is_on_offer=True)
            carried = msgspec.json.decode(msgspec.json.encode(self), type=Wish)
        except (TypeError, ValueError, msgspec.MsgspecError) as error:
            raise BadInput(f"an option is of the wrong kind: {error}") from None
        if carried != self:
            raise BadInput("an option is of the wrong kind: use plain numbers and booleans")

    def length(self, rules: Rules) -> int:
        return rules.usual_max_tokens if self.max_tokens is None else self.max_tokens

    @property
    def _named_length(self) -> int:
        return USUAL_MAX_TOKENS if self.max_tokens is None else self.max_tokens

    @property
    def question(self) -> tuple[str, int, float]:
        """No amendment changes these, or the same command would pay again after one."""
        return self.prompt, self._named_length, float(self.temperature)

    def seal(self, text: str) -> bytes:
        return digest("an answer for a caller", as_line(self.question), text.encode())


class Order(Message):
    wish: Wish
    # A caller's question waits until its earlier answers have ended. Or the time at which it
    # leaves would tell how much of them had been read.
    caller: str | None = None
    model: bytes | None = None  # the digest of the only one that may answer
    request: bytes = b""  # the digest of what `serve` made the wish of, by that model's rules
    in_place_of: int = 0  # the length that was asked for, if the asker chose a shorter answer

    @property
    def sent(self) -> object:
        """The same for the same request or command, whatever the model and the volunteers' pace."""
        prompt, length, temperature = self.wish.question
        return self.request or (prompt, self.in_place_of or length, temperature)


class Ready(Message, tag="ready"):
    rules: Rules
    wait_s: float  # before a question could leave, since the session has only just begun
    # By `Order.request`, the rules of each question that left under an earlier model.
    kept: dict[bytes, Rules]  # Its answer can be had again.
    failed: dict[bytes, Rules]  # It may go on with its credit.
    inherited: frozenset[bytes] = frozenset()  # what a killed agent had paid for, by `name_of_sent`
    folder: str = ""  # where an imported model is installed


class Text(Message, tag="text"):
    text: str
    tokens: str  # that spell it, a character for each


class Whole(Message, tag="whole"):
    """The answer has ended. This says what it was the answer to."""

    seal: bytes
    seed: int | None
    model: bytes

    def check(self, order: Order, text: str) -> None:
        """Raises unless `text` is all of the answer to that very order."""
        is_as_asked = order.wish.seed in (None, self.seed) and order.model in (None, self.model)
        if not (is_as_asked and self.seal == order.wish.seal(text)):
            raise BlindpairError("the text is not the whole answer to this question; do not use it")


class Note(Message, tag="note"):
    """Progress, in `words` for a person. `facts` say the same to a program."""

    words: str
    is_warning: bool = False  # The asker must be told, even one who wants no progress.
    facts: dict[str, int] = {}  # noqa: RUF012 (msgspec copies it)


class Result(Message, tag="result"):
    """Why some work failed, in a form that can pass between processes."""

    complaint: str
    kind: str = ""
    retry_after_s: float = 0
    fits: int = 0
    parts: int = 0
    prompt_fits: int = 0
    may_pass: bool = False

    @classmethod
    def of(cls, error: BlindpairError | OSError) -> Self:
        if isinstance(error, OSError):
            return cls(f"the client's folder cannot be used: {error}")
        if isinstance(error, TooLong):
            return cls(
                error.reason,
                "TooLong",
                error.retry_after_s,
                error.fits,
                error.parts,
                error.prompt_fits,
                error.may_pass,
            )
        if isinstance(error, Refused | Paused):
            kind = "Refused" if isinstance(error, Refused) else "Paused"
            return cls(error.reason, kind, error.retry_after_s)
        return cls(str(error), next(name for name, it in _PLAIN.items() if isinstance(error, it)))

    def error(self) -> BlindpairError:
        if self.kind == "TooLong":
            return TooLong(
                self.fits, self.retry_after_s, self.parts, self.prompt_fits, self.may_pass
            )
        if self.kind in ("Refused", "Paused"):
            kind = Refused if self.kind == "Refused" else Paused
            return kind(self.complaint, self.retry_after_s)
        return _PLAIN.get(self.kind, BlindpairError)(self.complaint)


_KINDS = (OtherModel, UnknownCode, BadFolder, BadInput, OutOfCredit, Unavailable, BlindpairError)
_PLAIN = {kind.__name__: kind for kind in _KINDS}

Said = Text | Note | Whole | Result

GONE = Result("the client's agent has stopped")
STUCK = Result("the client's agent does not answer; end it with `blindpair stop`")

RECEIPT = b'"read"\n'
"""All of the answer has reached whoever asked, so the agent may forget it."""
TAKEN = b'"taken"\n'
"""A program's library has all of it. It is kept as after `ENOUGH`, while its model is in force."""
ENOUGH = b'"enough"\n'
"""The caller wants no more of the answer. It is kept only for one who asks for it by its seed."""

CHECK = b'"check"\n'
"""In place of an `Order`: could a question be asked? The agent says this back, or a `Result`."""

WIDEN = b'"widen"\n'
"""Before any `Order`: keep lanes for several questions at once. The agent says `Ready` again."""

decode_greeting = msgspec.json.Decoder(Ready | Result).decode
decode_order = msgspec.json.Decoder(Order).decode
_decode_said = msgspec.json.Decoder(Said).decode


def as_line(message: object) -> bytes:
    return msgspec.json.encode(message) + b"\n"


def hear_check(line: bytes) -> None:
    """Raises what a question would meet."""
    if line != CHECK:
        raise (msgspec.json.decode(line, type=Result) if line else GONE).error()


class Hearing:
    """What a caller makes of the agent's lines. Every interface checks its answer by this."""

    def __init__(self, order: Order) -> None:
        self._order, self.text = order, ""

    def hear(self, line: bytes) -> Text | Note | None:
        """None once `text` is the whole answer. Any other end raises. No `line` is a hang-up."""
        said: Said = _decode_said(line) if line else GONE
        if isinstance(said, Result):
            raise said.error()
        if isinstance(said, Whole):
            said.check(self._order, self.text)
            return None
        if isinstance(said, Text):
            self.text += said.text
        return said
