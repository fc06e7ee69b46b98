"""An honest gateway with its ledger and committees, as a client's core meets them."""

import os
from collections.abc import Callable, Mapping

from blindpair.model.tokenizer import PRINTABLE
from blindpair.mpc.seeds import output_masks
from blindpair.protocol import tickets
from blindpair.protocol.envelopes import (
    SEALED_TOKEN_BYTES,
    Question,
    Seat,
    open_as_dealer,
    open_as_host,
    reply_key,
    seal_tokens,
)
from blindpair.protocol.polls import Ask, Decision, Poll, Reason, Refusal, Reply, Stream, Submit
from blindpair.protocol.tickets import Entry, NotNow, Record, Use
from blindpair_lab.cheating.fisher import OFFER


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


class Gateway:
    """Its committees make `pace` output tokens of `answer` for each poll.

    `answer` includes the padding. An attempt whose manifest is put in `lost` makes no more, and one
    of over `fits` tokens is too long. Without a `clock`, a second passes with each poll.
    """

    def __init__(
        self,
        secrets: Mapping[bytes, bytes],
        answer: str,
        pace: int = 20,
        clock: Callable[[], float] | None = None,
    ) -> None:
        self._secrets, self.answer, self.pace = secrets, answer, pace
        self._polls = 0
        self._clock = clock or (lambda: self._polls)
        self.fits, self.token_bytes = 1023, 1
        self.accepted: dict[bytes, Submit] = {}  # by manifest
        self.records: dict[bytes, Record] = {}  # by token
        self.lost: set[bytes] = set()
        self.forgotten: set[bytes] = set()  # as another gateway would never have heard of them

    @property
    def charges(self) -> int:
        return len(self.records)

    def say(self, poll: Poll) -> Reply:
        self._polls += 1
        fetch, step = poll.fetch, poll.step
        decision: Decision | None = None
        if isinstance(step, Submit):
            decision = self._enter(step)
        elif isinstance(step, Ask):
            is_short = step.answer_length <= self.fits
            decision = OFFER if is_short else Refusal(Reason.TOO_LONG, 5, self.fits)
        submit = self.accepted.get(fetch.manifest) if fetch else None
        if not fetch or not submit or fetch.manifest in self.forgotten:
            return Reply(None, decision)
        is_lost = fetch.manifest in self.lost
        last = fetch.index if is_lost else fetch.index + self.pace
        stream = stream_of(submit.question, self._secrets, self._output(submit), fetch.index, last)
        return Reply(stream, decision if is_lost else None)

    def _output(self, submit: Submit) -> str:
        """It ends with the attempt's last token."""
        later = (
            self.token_bytes * submit.ticket.length
            - submit.question.manifest.terms.job.answer_length
        )
        return self.answer[: len(self.answer) - later]

    def _enter(self, submit: Submit) -> NotNow | None:
        manifest, token = submit.question.manifest, submit.token
        if manifest.id() in self.accepted:
            return None
        assert submit.ticket.members == manifest.terms.committee.members
        assert self.token_bytes * submit.ticket.length >= manifest.terms.job.answer_length
        use = Use(token, manifest.holder, Entry(submit.ticket, os.urandom(tickets.NONCE_BYTES), ()))
        old, now_s = self.records.get(token.id), int(self._clock())
        new = tickets.enter(old, use, now_s)
        if isinstance(new, NotNow):
            return new
        assert tickets.follows(old, new, now_s)
        self.records[token.id], self.accepted[manifest.id()] = new, submit
        return None
