"""A credit token in its holder's hands: which ticket to sign, and whether it may have been charged.

Gateways may lie about both, so nothing here depends on their word for longer than one poll.
"""

from typing import Self

from blindpair.client.kept import KeptBook
from blindpair.protocol import tickets
from blindpair.protocol.polls import Acceptance
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.tickets import Members, NotNow, Ticket


class Book:
    """It serves one question, and `mark` is drawn for that. `now_s` is any steady clock."""

    def __init__(self, credit: Credit, mark: bytes) -> None:
        self.credit, self.holder, self._mark = credit, credit.holder, mark
        self.acceptance: Acceptance | None = None  # the latest, for other gateways to honour
        self.is_charged = False  # A gateway has said so.
        self.is_void = False  # It can buy nothing for this question.
        self.is_spent = False  # It is void because it has paid for another.
        self.is_called_expired = False  # by a gateway, which alone proves nothing
        self._next = 0  # by the last word of any gateway
        self._first_signed_at_s: float | None = None

    @classmethod
    def of(cls, kept: KeptBook) -> Self:
        book = cls(kept.credit, kept.mark)
        book.acceptance, book.is_charged, book._next = kept.acceptance, kept.is_charged, kept.next
        book._first_signed_at_s = kept.first_signed_at_s
        return book

    def kept(self) -> KeptBook:
        signed = self._next, self._first_signed_at_s
        return KeptBook(self.credit, self._mark, self.acceptance, self.is_charged, *signed)

    @property
    def is_free(self) -> bool:
        """Whether it can pay for another question. Whoever has one of its tickets can charge it."""
        return not (self.has_signed or self.is_void)

    @property
    def has_signed(self) -> bool:
        return self._first_signed_at_s is not None

    def number(self, now_s: float) -> int:
        """Never one that has yet to open, or a lying gateway could collect the whole book.

        If the next is not open we offer the highest that is, since we may have been misinformed.
        """
        return min(self._next, tickets.open_by(self._age_s(now_s)) - 1)

    def wait_s(self, now_s: float) -> float:
        """For the next ticket, if the last gateway was truthful. It is only ever a hint.

        We have signed none that has yet to open, so no lie makes it longer than the wait for those.
        """
        number = min(self._next, tickets.open_by(self._age_s(now_s)), tickets.TICKETS - 1)
        return max(0.0, tickets.opens_after_s(number) - self._age_s(now_s))

    def sign(self, length: int, members: Members, now_s: float) -> Ticket:
        if self._first_signed_at_s is None:
            self._first_signed_at_s = now_s
        return Ticket.signed(self.holder, self.number(now_s), length, members, self._mark)

    def note_saved(self, ticket: Ticket) -> None:
        self.is_charged, self._next = True, ticket.number + 1

    def note_not_now(self, not_now: NotNow) -> None:
        """A ticket that our key signed for another question shows that the token is spent.

        A gateway could have kept a copy's ticket unsaved. So it counts only until ours is saved,
        after which it would have us pay twice.
        """
        self._next, first = not_now.number, not_now.first
        if first and first.mark != self._mark and not self.is_charged:
            self.is_void = self.is_spent = first.is_signed_by(self.holder.public)
        elif (mark := not_now.mark) and mark != self._mark and not self.is_charged:
            self.is_void = self.is_spent = mark == tickets.own_mark(self.credit, mark)

    def _age_s(self, now_s: float) -> float:
        return 0.0 if self._first_signed_at_s is None else now_s - self._first_signed_at_s
