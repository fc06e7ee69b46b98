"""What an ask gives its caller: pieces of the answer, news of its progress, or an error."""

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


class Accepted(Message):
    """The deadline starts, and the ask ends in an answer or in `Failed`. One for each opinion."""


class Attempting(Message):
    """The question is sealed for a committee. Any `number` above 1 is a retry."""

    number: int
    committee: Committee
    manifest: bytes
    gateway: bytes
    start: int  # the index of the first output token that it is to give


class Reconnecting(Message):
    """The gateway fell silent or cannot serve, and the request moves to another."""


class AnonymitySet(Message):
    """By the gateway's word, about `size` questions now set off together, cover included.

    `is_waiting` says that this is fewer than the asker wants, and nothing has been sent yet.
    """

    size: int
    is_waiting: bool = False


Event = Accepted | AnonymitySet | Attempting | Reconnecting


class Failed(BlindpairError):
    """The ask is over, without its whole answer. The pieces already given are right."""


class Disagreed(Failed):
    """The two committees of a second opinion gave different output."""


class BadToken(Failed):
    """The gateway says that the token is forged or spent."""


class Unconfirmed(Failed):
    """It was not accepted. Unlike a refusal it may have been charged, so ask the same again."""

    def __init__(self, reason: str, retry_after_s: float) -> None:
        super().__init__(f"{reason}; ask the same again in {retry_after_s:.0f} s")
        self.retry_after_s = retry_after_s


class TooLong(Refused):
    def __init__(self, fits: int, retry_after_s: float) -> None:
        super().__init__(
            f"only an answer of up to {fits} tokens would finish in time", retry_after_s
        )
        self.fits = fits


_LONGEST_HINT_S = 3600
_COMPLAINTS = {
    Reason.BUSY: "the network is busy",
    Reason.OLD_EPOCH: "the gateway has another roster",
    Reason.UNAVAILABLE: "none of this question's committees is free",
    Reason.MALFORMED: "the gateway could not read the request",
    Reason.TOKEN_FORGED: "the token is forged",
    Reason.TOKEN_SPENT: "the token has been spent",
}


def error_for(refusal: Refusal) -> BlindpairError:
    """What a refusal means to a request that no gateway has accepted."""
    retry_after_s = min(max(refusal.retry_after_s, 1), _LONGEST_HINT_S)
    if refusal.reason is Reason.TOO_LONG:
        return TooLong(lengths.round_down(refusal.fits), retry_after_s)
    complaint = _COMPLAINTS[refusal.reason]
    if refusal.reason < Reason.MALFORMED:
        return Refused(complaint, retry_after_s)
    return Failed(complaint) if refusal.reason is Reason.MALFORMED else BadToken(complaint)
