"""Members' final counts, on their way to the ledger. They may be of any gateway's attempts.

A member hands its count in until it is told that the ledger has it. So we may drop any.
"""

from collections.abc import Container, Iterable, Iterator, Mapping
from itertools import islice

from blindpair.ledger.charging import Found
from blindpair.ledger.records import TokenId
from blindpair.ledger.reentry import rival_id
from blindpair.protocol.counts import filed
from blindpair.protocol.dispatch import Counted, Filed
from blindpair.protocol.tickets import FinalCount, Record, Rival, Stub

# Only the record can tell a sound count, so each may cost a reading.
_TOKENS_PER_BATCH = 128
_AT_A_TURN = 16
_MOST_WAITING = 1024  # of one volunteer
_TRIES = 5

Counts = Mapping[TokenId, Mapping[FinalCount, tuple[bytes, int]]]
"""By token, each with the volunteer that handed it in, and the tries that it has had."""


class Postbag:
    """Volunteers take turns, so that none can crowd out the others' counts."""

    def __init__(self) -> None:
        self._waiting: dict[bytes, dict[tuple[TokenId, FinalCount], int]] = {}  # in turn

    def __len__(self) -> int:
        return sum(map(len, self._waiting.values()))

    def add(self, volunteer: bytes, counted: Counted, epochs: Iterable[int]) -> None:
        """Its token is under one of those keys. The others have no such record."""
        for epoch in epochs:
            self._add(volunteer, TokenId(epoch, counted.token), counted.count, 0)

    def take(self, busy: Container[TokenId]) -> Counts:
        """For one batch, which has tickets for the `busy` tokens. Their counts wait."""
        taken = dict[TokenId, dict[FinalCount, tuple[bytes, int]]]()
        for volunteer in list(self._waiting):
            if len(taken) >= _TOKENS_PER_BATCH:
                break
            line = self._waiting.pop(volunteer)
            for token, count in list(islice(line, _AT_A_TURN)):
                tries = line.pop((token, count))
                if token in busy:
                    line[token, count] = tries
                else:
                    taken.setdefault(token, {})[count] = volunteer, tries + 1
            if line:
                self._waiting[volunteer] = line
        return taken

    def take_back(
        self, taken: Counts, found: Mapping[TokenId, Found] | None
    ) -> list[tuple[bytes, Filed]]:
        """What to tell whom. Those that the ledger would take, and has not, go again."""
        return [told for token in taken for told in self._take_back(token, taken, found)]

    def _take_back(
        self, token: TokenId, taken: Counts, found: Mapping[TokenId, Found] | None
    ) -> Iterator[tuple[bytes, Filed]]:
        """If there is no such entry, a restore may have lost it. It may have come back as a rival,
        or may yet be sent again."""
        record = None if found is None else found[token]
        entries = [each.nonce for each in record.entries] if isinstance(record, Record) else []
        for count, (volunteer, tries) in taken[token].items():
            if found is None or (isinstance(record, Record) and filed(record, [count]) != record):
                if tries < _TRIES:
                    self._add(volunteer, token, count, tries)
            elif count.nonce in entries or isinstance(record, Stub):
                yield volunteer, Filed(count.nonce)
            elif isinstance(record, Record) and not isinstance(record, Rival):
                self._add(volunteer, rival_id(token, count.nonce), count, tries)

    def _add(self, volunteer: bytes, token: TokenId, count: FinalCount, tries: int) -> None:
        (line := self._waiting.setdefault(volunteer, {}))[token, count] = tries
        if len(line) > _MOST_WAITING:
            del line[next(iter(line))]
