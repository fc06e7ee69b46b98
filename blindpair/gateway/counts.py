"""Members' final counts, on their way to the ledger. They may be of any gateway's attempts."""

from collections import deque
from collections.abc import Container, Iterable, Mapping

from blindpair.ledger.charging import Found
from blindpair.ledger.records import TokenId
from blindpair.protocol.counts import filed
from blindpair.protocol.dispatch import Counted
from blindpair.protocol.tickets import FinalCount, Record

# Only the record can tell a sound count, so each may cost a reading.
_TOKENS_PER_BATCH = 128
_AT_A_TURN = 16
_MOST_WAITING = 1024  # of one volunteer

Counts = Mapping[TokenId, Mapping[FinalCount, bytes]]
"""By token, each with the volunteer that handed it in."""


class Postbag:
    """Volunteers take turns, so that none can crowd out the others' counts."""

    def __init__(self) -> None:
        self._waiting: dict[bytes, deque[tuple[TokenId, FinalCount]]] = {}  # in the order of turns

    def __len__(self) -> int:
        return sum(map(len, self._waiting.values()))

    def add(self, volunteer: bytes, counted: Counted, epochs: Iterable[int]) -> None:
        """Its token is under one of those keys. The others have no such record."""
        for epoch in epochs:
            self._add(volunteer, TokenId(epoch, counted.token), counted.count)

    def take(self, busy: Container[TokenId]) -> Counts:
        """For one batch, which has tickets for the `busy` tokens. Their counts wait."""
        taken = dict[TokenId, dict[FinalCount, bytes]]()
        for volunteer in list(self._waiting):
            if len(taken) >= _TOKENS_PER_BATCH:
                break
            line = self._waiting.pop(volunteer)
            for token, count in [line.popleft() for _ in range(min(len(line), _AT_A_TURN))]:
                if token in busy:
                    line.append((token, count))
                else:
                    taken.setdefault(token, {})[count] = volunteer
            if line:
                self._waiting[volunteer] = line
        return taken

    def take_back(self, taken: Counts, found: Mapping[TokenId, Found] | None) -> None:
        """Those that the ledger would take, and has not, go again."""
        for token, counts in taken.items():
            record = found and found[token]
            for count, volunteer in counts.items():
                if found is None or (
                    isinstance(record, Record) and filed(record, [count]) != record
                ):
                    self._add(volunteer, token, count)

    def _add(self, volunteer: bytes, token: TokenId, count: FinalCount) -> None:
        self._waiting.setdefault(volunteer, deque(maxlen=_MOST_WAITING)).append((token, count))
