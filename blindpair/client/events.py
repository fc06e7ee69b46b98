"""What an ask gives its caller: pieces of the answer, news of its progress, or an error."""

from msgspec.structs import replace

from blindpair.base.codec import Message
from blindpair.base.errors import BlindpairError, Refused
from blindpair.protocol import lengths
from blindpair.protocol.assignment import Committee
from blindpair.protocol.polls import Reason, Refusal


class Piece(Message):
    """What the output tokens from `index` up to `stop` spell, which may be nothing."""

    index: int
    stop: int
    text: str
    has_ended: bool = False  # at an end token, here or before
    tokens: str = ""  # a character for each, for those who check an answer against the reference


class InParts(Message):
    """The answer could not finish within one deadline, so it comes in `count` parts.

    Each has up to `length` tokens, and all are on one credit. This is said before the charge.
    """

    count: int
    length: int


class Accepted(Message):
    """The deadline starts for the tokens from `start` up to `stop`. One for each part.

    The first comes with the gateway's offer. From here on the ask ends in an answer or in `Failed`.
    """

    start: int
    stop: int


class Charged(Message):
    """By a gateway's word, the ledger has saved a ticket of this token. Said once for each."""


class PartEnded(Message):
    """The accepted part has come, up to `stop`. The answer is finished only by its last piece."""

    stop: int


class Attempting(Message):
    """The question is sealed for a committee. Any `number` above 1 is a retry."""

    number: int
    committee: Committee
    manifest: bytes
    gateway: bytes
    start: int  # the index of the first output token that it is to give
    ticket: int


class Stopped(Message):
    """Both hosts vouched for a token at `index` that is not the reference's. It is never shown.

    One cheater cannot get past the MACs, so two of this committee collude.
    """

    committee: Committee
    index: int


class Reconnecting(Message):
    """The gateway fell silent or cannot serve, and the request moves to another."""


class AnonymitySet(Message):
    """By the gateway's word, about `size` questions now set off together, cover included.

    `is_waiting` says that this is fewer than the asker wants, and nothing has been sent yet.
    """

    size: int
    is_waiting: bool = False


class Waiting(Message):
    """The session has only just begun, or the wallet has just drawn. Nothing has been sent yet."""

    wait_s: float
    is_queued: bool = False  # Instead, it waits for earlier questions, for at most so long.


Event = (
    Accepted
    | AnonymitySet
    | Attempting
    | Charged
    | InParts
    | PartEnded
    | Reconnecting
    | Stopped
    | Waiting
)


class Failed(BlindpairError):
    """The ask is over, without its whole answer. The pieces already given are right."""


class BadToken(Failed):
    """The roster has retired the token's key, or a copy of the wallet has spent the token.

    The same question goes on with another.
    """


class Paused(Failed):
    """The question keeps its credit and its answer so far, and goes on if it is asked again."""

    def __init__(self, reason: str, retry_after_s: float) -> None:
        super().__init__(f"{reason}; ask the same again in {retry_after_s:.0f} s, on this credit")
        self.reason = reason
        self.retry_after_s = retry_after_s


class TooLong(Refused):
    """`fits` tokens would finish in time. The whole could come in so many `parts`, unless 0.

    Where none would, a prompt of `prompt_fits` bytes could be answered, unless that is 0 too.
    It `may_pass` if only the present load, or the time that this try has lost, is in the way.
    """

    def __init__(
        self,
        fits: int,
        retry_after_s: float,
        parts: int = 0,
        prompt_fits: int = 0,
        may_pass: bool = False,
    ) -> None:
        what = (
            f"a prompt of up to {prompt_fits} bytes"
            if prompt_fits
            else f"an answer of up to {fits} tokens"
        )
        super().__init__(f"only {what} would finish in time", retry_after_s)
        self.fits, self.parts, self.prompt_fits = fits, parts, prompt_fits
        self.may_pass = may_pass


_LONGEST_HINT_S = 3600
_COMPLAINTS = {
    Reason.BUSY: "the network is busy",
    Reason.OLD_EPOCH: "the gateway has another roster",
    Reason.MALFORMED: "the gateway could not read the request",
    Reason.TOKEN_FORGED: "the gateway would not take the credit token",
    Reason.TOKEN_EXPIRED: "the gateway has other token keys",
    Reason.UNAVAILABLE: "none of this question's committees is free",
}


def error_for(refusal: Refusal, parts: int = 0) -> Refused:
    """What a refusal means to a question that cannot have been charged."""
    retry_after_s = min(max(refusal.retry_after_s, 1), _LONGEST_HINT_S)
    if refusal.reason is Reason.TOO_LONG:
        fits = lengths.round_down(refusal.fits)
        return TooLong(fits, retry_after_s, parts, refusal.prompt_fits, refusal.may_pass)
    return Refused(_COMPLAINTS[refusal.reason], retry_after_s)


def pause_for(parts: int, allows_some: bool) -> Paused:
    """A paid question would need more parts than its asker has allowed."""
    slowed = f"the network has slowed, so the answer would come in {parts} parts"
    return Paused(slowed, 1) if allows_some else Paused(f"{slowed} if you allow parts", 60)


def in_tokens(event: Event, token_bytes: int) -> Event:
    """A request counts bytes, and an imported model's token has two."""
    places = {"start", "stop", "index", "length"}.intersection(event.__struct_fields__)
    return replace(event, **{name: getattr(event, name) // token_bytes for name in places})


def error_in_tokens(error: BlindpairError, token_bytes: int) -> BlindpairError:
    if token_bytes == 1 or not isinstance(error, TooLong):
        return error
    if error.fits:
        fits = error.fits // token_bytes
        return TooLong(fits, error.retry_after_s, error.parts, may_pass=error.may_pass)
    most = error.prompt_fits // token_bytes
    what = f"only a prompt of up to {most} tokens" if most else "no answer to this prompt"
    return Refused(f"{what} would finish in time", error.retry_after_s)
