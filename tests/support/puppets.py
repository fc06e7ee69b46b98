"""Gateways for testing clients against. They hold their committees' keys, and compute nothing."""

from collections.abc import Callable, Mapping
from random import Random

from blindpair.model.tokenizer import PRINTABLE
from blindpair.mpc.seeds import output_masks
from blindpair.protocol.assignment import Committee
from blindpair.protocol.envelopes import (
    SEALED_TOKEN_BYTES,
    Question,
    Seat,
    open_as_dealer,
    open_as_host,
    reply_key,
    seal_tokens,
)
from blindpair.protocol.polls import (
    Ask,
    Offer,
    PackedRemovals,
    Poll,
    Reason,
    Refusal,
    Reply,
    Stream,
    Submit,
)

OFFER = Offer((bytes([1] * 8), bytes(8), bytes(8), bytes(range(8))))


def stream_of(
    question: Question, secrets: Mapping[bytes, bytes], answer: str, first: int, last: int
) -> Stream:
    """Output `first` to `last` of an attempt at the end of `answer`, as its hosts would seal it.

    `secrets` are the members' sealing secrets, by key.
    """
    manifest, terms = question.manifest.id(), question.manifest.terms
    keys = [secrets[member] for member in terms.committee.members]
    master = open_as_dealer(question.part(Seat.DEALER_A), keys[Seat.DEALER_A])
    places = map(PRINTABLE.find, answer.encode()[-terms.job.answer_length :])  # -1 is in no answer
    pairs = zip(places, output_masks(master, terms.job), strict=False)
    masked = bytes((place + mask) % 256 for place, mask in pairs)

    def sealed_by(seat: Seat) -> bytes:
        host = open_as_host(question.part(seat), keys[seat])
        sealed = seal_tokens(reply_key(manifest, host.seed, host.input_key), 0, masked)
        return sealed[SEALED_TOKEN_BYTES * first : SEALED_TOKEN_BYTES * last]

    return Stream(manifest, first, (sealed_by(Seat.HOST_A), sealed_by(Seat.HOST_B)))


class Puppet:
    """An honest gateway, whose committees make `pace` output tokens of `answer` for each poll.

    `answer` includes the padding. An attempt whose manifest is put in `lost` makes no more.
    """

    def __init__(self, secrets: Mapping[bytes, bytes], answer: str, pace: int = 20) -> None:
        self._secrets, self.answer, self.pace = secrets, answer, pace
        self.accepted: dict[bytes, Submit] = {}  # by manifest
        self.lost: set[bytes] = set()

    @property
    def charges(self) -> int:
        return len({submit.token for submit in self.accepted.values()})

    def say(self, poll: Poll) -> Reply:
        if isinstance(poll.step, Submit):
            self.accepted[poll.step.question.manifest.id()] = poll.step
        fetch = poll.fetch
        offer = OFFER if isinstance(poll.step, Ask) else None
        if fetch is None or fetch.manifest not in self.accepted:
            return Reply(None, offer)
        is_lost = fetch.manifest in self.lost
        last = fetch.index if is_lost else fetch.index + self.pace
        question = self.accepted[fetch.manifest].question
        stream = stream_of(question, self._secrets, self.answer, fetch.index, last)
        return Reply(stream, offer if is_lost else None)


def _made_up_stream(poll: Poll, tokens: int) -> Stream | None:
    sealed = bytes(SEALED_TOKEN_BYTES * tokens)
    return Stream(poll.fetch.manifest, poll.fetch.index, (sealed, sealed)) if poll.fetch else None


def _saying(reason: Reason) -> Callable[[Poll], Reply]:
    return lambda _: Reply(None, Refusal(reason, 0, 50))


_UNSIGNED_REMOVALS = PackedRemovals(99, b"\x11" * 8, ((0, bytes(64)), (1, bytes(64))))
TRICKS: dict[str, Callable[[Poll], Reply]] = {
    "stalls": lambda _: Reply(),
    "offers": lambda _: Reply(None, OFFER),
    "forces retries": lambda poll: Reply(_made_up_stream(poll, 0), OFFER),
    "forges output": lambda poll: Reply(_made_up_stream(poll, 3), OFFER),
    "forges removals": lambda _: Reply(None, Refusal(Reason.UNAVAILABLE, 0, 0, _UNSIGNED_REMOVALS)),
    **{f"says {reason.name}": _saying(reason) for reason in Reason},
}


class Fisher:
    """A gateway that wants a question to go to as many committees as possible.

    It is `offered` each one that a poll names, and a committee is `shown` what is sealed for it.
    """

    def __init__(self, seed: int = 0, tricks: tuple[str, ...] = (*TRICKS,)) -> None:
        self._random, self.tricks = Random(seed), tricks
        self.offered: set[Committee] = set()
        self.shown: set[Committee] = set()
        self.holders: set[bytes] = set()  # of the tokens that it was given

    def say(self, poll: Poll) -> Reply:
        if isinstance(poll.step, Ask):
            self.offered.add(poll.step.committee)
        elif isinstance(poll.step, Submit):
            manifest = poll.step.question.manifest
            self.offered.add(manifest.terms.committee)
            self.shown.add(manifest.terms.committee)
            self.holders.add(manifest.holder)
        return TRICKS[self._random.choice(self.tricks)](poll)
