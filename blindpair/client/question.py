"""One answer, for all the times that it is asked for.

There is no I/O here. Each try calls `begin`, `next_piece` as replies come, and `stop`.
"""

import math
from collections.abc import Callable

from blindpair.client import events
from blindpair.client.book import Book
from blindpair.client.events import Piece
from blindpair.client.query import Query
from blindpair.client.replay import Replay
from blindpair.client.request import Request
from blindpair.client.shortlist import Shortlist
from blindpair.protocol import lengths
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.tickets import MARK_BYTES, open_by, own_mark


class Question:
    """`replay` is of this query."""

    def __init__(
        self, query: Query, shortlist: Shortlist, entropy: Callable[[int], bytes], replay: Replay
    ) -> None:
        self.query, self.shortlist = query, shortlist
        self._entropy, self._replay = entropy, replay
        self._rules = shortlist.roster.config.rules  # that its request was made under
        self._given = 0  # output tokens that the reader has had, in this try
        self._is_given_up = False
        self.is_answered = False
        self._request: Request | None = None

    @property
    def request(self) -> Request:
        """There is one from the first `begin` or `inherit` on."""
        assert self._request
        return self._request

    @property
    def book(self) -> Book | None:
        return self._request.book if self._request else None

    @property
    def needs_credit(self) -> bool:
        return not self._request or self._request.needs_credit

    @property
    def can_continue(self) -> bool:
        """Whether another try could use its credit token, or its output."""
        request = self._request
        is_of_use = request and (request.output or request.book.has_signed)
        return bool(is_of_use) and not self._is_given_up

    @property
    def part_exchanges(self) -> int:
        """What its longest part takes. Unlike a length, that means the same under any model."""
        longest, each = self.request.longest, self._rules.exchanges_per_token
        is_whole = longest == self.query.length
        return each * max(longest, lengths.always_whole(each) if is_whole else 0)

    def change_model(self, query: Query, shortlist: Shortlist, replay: Replay) -> None:
        """Between two tries. Another model gives another answer, on the next tickets."""
        part_exchanges = self.part_exchanges if self.book else 0
        self.query, self.shortlist, self._replay = query, shortlist, replay
        if self.book:
            self.inherit(self.book, part_exchanges, self.request.parts)

    def inherit(self, book: Book, part_exchanges: int = 0, parts: int = 1) -> None:
        """Before a try from the start.

        Admission takes a later ticket with no test of pace, so a part may take no more than the
        earlier try's did, while there are tickets enough.
        """
        self._request = Request(self.query, book, self.shortlist, self._entropy, self._replay)
        self._request.parts = parts
        rules = self._rules = self.shortlist.roster.config.rules
        length, each = self.query.length, rules.exchanges_per_token
        if part_exchanges and length > max(part_exchanges // each, lengths.always_whole(each)):
            least = lengths.round_up(math.ceil(length / open_by(rules.deadline_s)))
            self._request.longest = max(lengths.round_down(part_exchanges // each), least)

    def begin(
        self,
        credit: Credit | None,
        now_s: float,
        in_parts: bool = True,
        given: int = 0,
        most_parts: int = 0,
    ) -> None:
        """Give a `credit` if it `needs_credit`. Without `in_parts`, a long answer may be `TooLong`.

        `given` is where the last try's pieces stopped, if the same reader goes on with this one.
        """
        if not given:
            self._given, self._speller = 0, self.query.model.alphabet.speller()
        if credit:
            book = Book(credit, own_mark(credit, self._entropy(MARK_BYTES)))
            if self._request:
                self._request.book = book
            else:
                self.inherit(book)
        (request := self.request).begin(now_s, in_parts, most_parts)
        parts = lengths.count_parts(self.query.length - len(request.output), request.longest)
        if parts > request.parts:  # as `inherit` may have left it
            request.split(parts, request.longest)

    def take_events(self) -> list[events.Event]:
        return [events.in_tokens(it, self.query.token_bytes) for it in self.request.take_events()]

    def next_piece(self) -> Piece | None:
        """What has come since the last. Raises once there will be no more.

        The last token waits for the padding. Otherwise what the reader does next would show a
        gateway, which can hand over one token at a time, where the padding begins.
        """
        is_whole = len(self.request.output) == self.query.length
        stop = self.query.max_tokens if is_whole else self.query.max_tokens - 1
        if tokens := self.request.text[self._given : stop]:
            self._given += len(tokens)
            self.is_answered = is_whole
            text = self._speller.spell(tokens, self.is_answered)
            return Piece(
                self._given - len(tokens), self._given, text, self._speller.has_ended, tokens
            )
        if self.request.error:
            raise events.error_in_tokens(self.request.error, self.query.token_bytes)
        return None

    def stop(self, *, is_resumable: bool = False) -> Credit | None:
        """End this try. Returns its credit token, if that may be used for any other question.

        A reader that leaves gives the question up, unless it `is_resumable`.
        """
        if not (request := self._request):
            return None
        # If the reader left after the question did, the committee will finish and be paid.
        is_abandoned = request.has_left and not request.error and not is_resumable
        request.stop("the answer was abandoned")
        self._is_given_up = is_abandoned or self.is_answered
        return request.book.credit if request.book.is_free else None
