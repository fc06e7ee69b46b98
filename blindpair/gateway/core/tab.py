"""Whose fault a failure is, and so whether the client pays for it.

A bad connection looks like a client that dawdles. So neither pays until it has had some tokens.
"""

from dataclasses import dataclass

from blindpair.gateway.core.stages import Mishap

# One mark may be a lying volunteer or a lost relay. A doubt has nobody's word but the client's.
_MARKS = {Mishap.BAD_ENVELOPE: 1, Mishap.DOUBTED: 2, Mishap.EXPOSED: 2}
_LAPSES = (Mishap.UNANSWERED, Mishap.DECLINED)
_MARKS_TO_FORFEIT = 2


@dataclass(slots=True)
class Tab:
    has_been_sent: bool = False  # tokens, here or perhaps by a gateway that died
    has_taken: bool = False  # by its own word
    _is_unsettled: bool = False  # we took its crew for the aim's sake, and it has no other yet
    _marks: int = 0
    _lapses: int = 0
    _delay_s: float = 0.0

    @property
    def is_forfeit(self) -> bool:
        return self._marks + self._lapses * self.has_taken >= _MARKS_TO_FORFEIT

    def note(self, mishap: Mishap) -> None:
        self._marks += _MARKS.get(mishap, 0)
        self._lapses += mishap in _LAPSES and not self._is_unsettled
        self._is_unsettled |= mishap is Mishap.BEHIND

    def note_question(self) -> None:
        self._is_unsettled = False

    def note_delay(self, delay_s: float) -> None:
        self._delay_s += max(0.0, delay_s)

    def note_hang_up(self) -> None:
        if self.has_been_sent and not self._is_unsettled:
            self.forfeit()

    def note_shortfall(self, shortfall_s: float) -> None:
        """The crew needed so much longer. Or a client could aim to run out of time near the end."""
        if self.has_taken and shortfall_s <= self._delay_s:
            self.forfeit()

    def forfeit(self) -> None:
        self._marks += _MARKS_TO_FORFEIT
