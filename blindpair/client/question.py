"""One question, for all the times that it is asked: its committees, and a request for each opinion.

There is no I/O here. Each try calls `prepare`, `begin`, `next_piece` as replies come, and `stop`.
"""

from collections.abc import Callable, Sequence
from itertools import takewhile

from blindpair.base.errors import BlindpairError, Refused
from blindpair.base.hashing import digest
from blindpair.client.attempt import Query
from blindpair.client.events import Disagreed, Failed, Piece
from blindpair.client.request import Request, State
from blindpair.client.shortlist import Shortlist
from blindpair.model.tokenizer import Speller
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.roster import Roster


class Question:
    def __init__(self, roster: Roster, entropy: Callable[[int], bytes]) -> None:
        self._roster = roster
        self._shortlist: Shortlist | None = None
        self._entropy = entropy
        self._query: Query | None = None
        self._opinions = 1
        self._given = 0  # output tokens that the reader has had, in this try
        self.is_answered = False
        self.requests: list[Request] = []

    @property
    def credits_needed(self) -> int:
        return self._opinions - sum(not request.needs_credit for request in self.requests)

    def prepare(self, query: Query, opinions: int) -> None:
        """With another seed or length it is another answer, and only the committees stay."""
        if (query, opinions) != (self._query, self._opinions):
            self.requests = []
        self._query, self._opinions, self._given = query, opinions, 0
        self._speller = Speller(query.model.alphabet)

    def begin(self, taken: Sequence[Credit], now_s: float) -> None:
        assert self._query
        if self._shortlist is None:
            # A refused token is the wallet's next. So a new process that asks again after a
            # refusal draws the same committees, although nothing of the question was kept.
            self._shortlist = Shortlist(self._roster, digest("shortlist", taken[0].holder_secret))
        fresh = iter(taken)
        for request in self.requests:
            request.resume(next(fresh) if request.needs_credit else request.credit, now_s)
        claims: dict[str, Request] = {}
        for credit in fresh:
            request = Request(self._query, credit, self._shortlist, now_s, self._entropy, claims)
            self.requests.append(request)

    def next_piece(self) -> Piece | None:
        """What all opinions have added. Raises once there will be no more."""
        assert self._query
        texts = [request.text[self._given :] for request in self.requests]
        if tokens := _common_start(texts):
            self._given += len(tokens)
            self.is_answered = self._given == self._query.max_tokens
            text = self._speller.spell(tokens, self.is_answered)
            return Piece(
                self._given - len(tokens), self._given, text, self._speller.has_ended, tokens
            )
        if all(texts):
            self._query = None  # neither answer is worth continuing
            raise Disagreed("the two committees disagree, so one of them is cheating")
        if error := self._error():
            raise error
        return None

    def stop(self) -> list[Credit]:
        """End this try. Returns the credit tokens that may be used for any other question."""
        if not any(request.error for request in self.requests):
            self._query = None  # if the reader left, the committee will finish and be paid
        for request in self.requests:
            if not request.is_whole:
                request.stop("the answer was abandoned")
        return [request.credit for request in self.requests if request.state is State.REFUSED]

    def _error(self) -> BlindpairError | None:
        error = next((request.error for request in self.requests if request.error), None)
        is_free = all(request.state in (State.UNSPENT, State.REFUSED) for request in self.requests)
        if isinstance(error, Refused) and not is_free:
            return Failed("one of the two opinions could not be had; the other may be charged")
        return error


def _common_start(texts: Sequence[str]) -> str:
    shared = takewhile(lambda tokens: len(set(tokens)) == 1, zip(*texts, strict=False))
    return "".join(tokens[0] for tokens in shared)
