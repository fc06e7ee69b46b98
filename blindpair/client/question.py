"""One answer, for all the times that it is asked for: a request for each opinion.

There is no I/O here. Each try calls `begin`, `next_piece` as replies come, and `stop`.
"""

import math
from collections.abc import Callable, Sequence
from itertools import takewhile

from msgspec.structs import replace

from blindpair.base.codec import Bytes32, Message
from blindpair.base.errors import BlindpairError, Refused
from blindpair.client.attempt import Query
from blindpair.client.events import Disagreed, Piece, Unconfirmed
from blindpair.client.request import Progress, Request, State
from blindpair.client.shortlist import Shortlist
from blindpair.model.tokenizer import Speller
from blindpair.protocol.privacy_pass import Credit


class Draft(Message):
    """An unfinished answer. It can go on only under the same model, at the same temperature."""

    model: Bytes32
    temperature: float | None
    progresses: tuple[Progress, ...]

    def is_for(self, query: Query) -> bool:
        return (self.model, self.temperature) == (query.model.digest, query.chosen_temperature)


class Question:
    def __init__(
        self, query: Query, opinions: int, shortlist: Shortlist, entropy: Callable[[int], bytes]
    ) -> None:
        self.query, self.opinions, self.shortlist = query, opinions, shortlist
        self._entropy = entropy
        self._given = 0  # output tokens that the reader has had, in this try
        self._is_given_up = False
        self.is_answered = False
        self.kept_until_s = math.inf  # between two tries
        self.requests: list[Request] = []
        self.set_aside: list[Draft] = []  # of earlier models

    @property
    def credits_needed(self) -> int:
        return self.opinions - sum(not request.needs_credit for request in self.requests)

    @property
    def can_continue(self) -> bool:
        """Whether it holds a credit token or some output that another try could use."""
        is_of_use = any(request.output or not request.needs_credit for request in self.requests)
        return is_of_use and not self._is_given_up

    def draft(self) -> Draft:
        """Between two tries."""
        progresses = tuple(request.progress() for request in self.requests)
        return Draft(self.query.model.digest, self.query.chosen_temperature, progresses)

    def restore(self, latest: Draft, set_aside: Sequence[Draft]) -> None:
        """Take a new question to where another process left it."""
        self.set_aside = list(set_aside)
        is_ours = latest.is_for(self.query)
        for each in latest.progresses:
            self._add_request(each.credit, 0).restore(each if is_ours else replace(each, keys=None))
        if not is_ours:
            self._turn_from(latest)

    def change_model(self, query: Query, shortlist: Shortlist) -> None:
        """Another model gives another answer, on the same credit tokens."""
        latest = self.draft()
        self.query, self.shortlist = query, shortlist
        self._turn_from(latest)

    def _turn_from(self, latest: Draft) -> None:
        """`latest` is kept, since its model may return before the ledger has counted any attempt
        under another. The tokens then pay only for the rest of it."""
        for request in self.requests:
            request.start_afresh(self.query, self.shortlist)
        if ours := next((each for each in self.set_aside if each.is_for(self.query)), None):
            self.set_aside.remove(ours)
            for request, progress in zip(self.requests, ours.progresses, strict=False):
                request.go_back(progress)
        self.set_aside.append(latest)

    def begin(self, taken: Sequence[Credit], now_s: float) -> None:
        self._given, self._speller = 0, Speller(self.query.model.alphabet)
        fresh = iter(taken)
        for request in self.requests:
            request.resume(next(fresh) if request.needs_credit else request.credit, now_s)
        for credit in fresh:
            self._add_request(credit, now_s)

    def next_piece(self) -> Piece | None:
        """What all opinions have added. Raises once there will be no more.

        The last token waits for the padding. Otherwise what the reader does next would show a
        gateway, which can hand over one token at a time, where the padding begins.
        """
        agreed = _common_start([request.output for request in self.requests])
        is_whole = len(agreed) == self.query.length
        stop = self.query.max_tokens if is_whole else self.query.max_tokens - 1
        if tokens := agreed[self._given : stop]:
            self._given += len(tokens)
            self.is_answered = is_whole
            text = self._speller.spell(tokens, self.is_answered)
            return Piece(
                self._given - len(tokens), self._given, text, self._speller.has_ended, tokens
            )
        if self._has_disagreed():
            raise Disagreed("the two committees disagree, so one of them is cheating")
        if error := self._error():
            raise error
        return None

    def stop(self, *, is_resumable: bool = False) -> list[Credit]:
        """End this try. Returns the credit tokens that may be used for any other question.

        A reader that leaves gives the question up, unless it `is_resumable`.
        """
        # If the reader left after the question did, the committee will finish and be paid.
        has_left = any(request.has_left for request in self.requests)
        has_failed = any(request.error for request in self.requests)
        is_abandoned = has_left and not has_failed and not is_resumable
        for request in self.requests:
            request.stop("the answer was abandoned")
        unspent = [request.credit for request in self.requests if request.state is State.REFUSED]
        self._is_given_up = is_abandoned or self.is_answered or self._has_disagreed()
        return unspent

    def _add_request(self, credit: Credit, now_s: float) -> Request:
        request = Request(self.query, credit, self.shortlist, now_s, self._entropy)
        for first in self.requests:
            first.other, request.other = request, first
        self.requests.append(request)
        return request

    def _has_disagreed(self) -> bool:
        outputs = [request.output for request in self.requests]
        return len(_common_start(outputs)) < min(map(len, outputs), default=0)

    def _error(self) -> BlindpairError | None:
        error = next((request.error for request in self.requests if request.error), None)
        if isinstance(error, Refused) and not all(request.is_free for request in self.requests):
            reason = "one of the two opinions could not be had, and the other may be charged"
            return Unconfirmed(reason, error.retry_after_s)
        return error


def _common_start(texts: Sequence[str]) -> str:
    shared = takewhile(lambda tokens: len(set(tokens)) == 1, zip(*texts, strict=False))
    return "".join(tokens[0] for tokens in shared)
