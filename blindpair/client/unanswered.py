"""The questions that have no answer yet, with their credit tokens and their committees.

They are kept in memory alone. Whatever tells the same words from others can also test a guess at
them, so no form of them is safe on a disk that may be searched. There is no I/O here.
"""

import contextlib
import math
from collections.abc import Hashable, Iterator
from dataclasses import replace

from blindpair.client.query import Query
from blindpair.client.question import Question
from blindpair.client.shortlist import MEMORY_S, Shortlist

PAID_KEPT_S = 3600.0
"""For so long after it could go on, a question that may have been charged waits for its asker."""

_UNDER_WAY = math.inf
_KEPT_MAX = 1024


class Unanswered:
    """A question is under way from `take` or `add` until `put_down`, and nobody else gets it.

    `sent` names what a caller sent, but for its seed. No model has any say in that, though another
    model may make another query of it.
    `now_s` is of a clock that cannot be set, and goes on while a device sleeps.
    """

    def __init__(self) -> None:
        self._kept_until_s: dict[Question, float] = {}
        self._sent: dict[Question, set[Hashable]] = {}
        self._awaited: list[str] = []

    @property
    def holds_credit(self) -> bool:
        return any(map(_is_paid, self._kept_until_s))

    @contextlib.contextmanager
    def awaiting(self, prompt: str) -> Iterator[None]:
        """Nothing of these words is forgotten while a new try at them waits to leave."""
        self._awaited.append(prompt)
        try:
            yield
        finally:
            self._awaited.remove(prompt)

    def renew(self, prompt: str, sent: Hashable, now_s: float) -> None:
        """Its asker has tried again, so the hour begins anew, however early that try failed."""
        for it in filter(_is_paid, self._resting()):
            if it.query.prompt == prompt or sent in self._sent.get(it, ()):
                self._kept_until_s[it] = max(self._kept_until_s[it], now_s + PAID_KEPT_S)
        self.forget_old(now_s)

    def paid(self, sent: Hashable, seed: int | None) -> Question | None:
        """An earlier try at just what was `sent`, which may have been charged."""
        for it in self._resting():
            is_alike = seed in (None, it.query.seed)
            if is_alike and sent in self._sent.get(it, ()) and _is_paid(it):
                return it
        return None

    def has_paid_for(self, prompt: str, seed: int) -> bool:
        return any(it.query.seed == seed and _is_paid(it) for it in self._resting(prompt))

    def take(self, query: Query, *, any_seed: bool, sent: Hashable = None) -> Question | None:
        """An earlier try at the same question."""

        def fits(earlier: Question) -> bool:
            is_same_model = earlier.query.model.digest == query.model.digest
            if is_same_model and earlier.query.prompt != query.prompt:
                return False
            asked = replace(query, seed=earlier.query.seed) if any_seed else query
            return earlier.can_continue and asked.may_follow(earlier.query)

        found = list(filter(fits, self._resting()))
        question = max(found, key=lambda it: (_is_paid(it), it.query == query), default=None)
        if question := self.paid(sent, None if any_seed else query.seed) or question:
            self.add(question, sent)
        return question

    def shortlist(self, prompt: str) -> Shortlist | None:
        """With another seed, length or model, the same words still get no more committees."""
        return next((it.shortlist for it in self._kept_until_s if it.query.prompt == prompt), None)

    def add(self, question: Question, sent: Hashable = None) -> None:
        self._kept_until_s[question] = _UNDER_WAY
        if sent:
            self._sent.setdefault(question, set()).add(sent)

    def put_down(self, question: Question, now_s: float, ticket_wait_s: float) -> None:
        # They were kept only for their shortlist, which this one has or has finished with.
        for other in self._resting(question.query.prompt):
            if not other.can_continue:
                del self._kept_until_s[other]
        self._kept_until_s[question] = now_s + _worth_keeping_s(question, ticket_wait_s)
        self.forget_old(now_s)

    def forget_old(self, now_s: float) -> None:
        kept = {
            it: until_s
            for it, until_s in self._kept_until_s.items()
            if until_s > now_s or it.query.prompt in self._awaited
        }
        if len(kept) > _KEPT_MAX:  # A paid one is kept for longer, so it goes last.
            del kept[min(kept, key=kept.__getitem__)]
        self._kept_until_s = kept
        self._sent = {it: sent for it, sent in self._sent.items() if it in kept}

    def _resting(self, prompt: str | None = None) -> list[Question]:
        kept = self._kept_until_s.items()
        return [
            it
            for it, until_s in kept
            if until_s != _UNDER_WAY and prompt in (None, it.query.prompt)
        ]


def _is_paid(question: Question) -> bool:
    return question.can_continue and not question.needs_credit


def _worth_keeping_s(question: Question, ticket_wait_s: float) -> float:
    if _is_paid(question):
        return PAID_KEPT_S + ticket_wait_s
    is_of_use = question.shortlist.named or question.can_continue
    return MEMORY_S if is_of_use and not question.is_answered else 0
