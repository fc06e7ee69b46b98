"""Rival entries in a merge: two ledgers have used one ticket's number for different attempts.

Both committees worked, so the merged ledger pays each once, and charges the token once. Either
ledger may have either entry in the token's record, or beside it as a `Rival`. See `reentry.py`.
"""

from collections.abc import Callable, Iterable, Mapping

from blindpair.ledger import records, reentry
from blindpair.ledger.lines import record_at
from blindpair.ledger.pile import Pile, Row
from blindpair.ledger.records import TokenId
from blindpair.ledger.returning import epoch_of
from blindpair.protocol.tickets import Record, Rival

Tickets = Callable[[str], int]  # How many tickets of the token with that key?


def differ(key: str, one: bytes, other: bytes) -> bool:
    if one == other:
        return False
    first, second = record_at(key, one), record_at(key, other)
    return bool(first and second and reentry.are_rivals(first, second))


def place(rows: Pile, displaced: Iterable[Row]) -> None:
    """After the two ledgers' rows have been joined by name, which has `displaced` some records."""
    for key, value in rows.under(records.TOKENS):
        if isinstance(rival := record_at(key, value), Rival):
            own = records.token_key(_own(key, rival))
            held = record_at(own, rows.get(own))
            if held and rival.uncounted.entries[0] in held.uncounted.entries:
                rows.put(key, None)
                reentry.enter(_own(key, rival).epoch, rival, _Values(rows))  # for its counts
    for key, value in displaced:
        if record := record_at(key, value):
            reentry.enter(_own(key, record).epoch, record, _Values(rows))


def is_in_doubt(key: str, value: bytes, in_totals: Tickets, known: Tickets, began: Tickets) -> bool:
    """Whether the other ledger's totals may have an entry of this row, under the other name.

    It has so many tickets `in_totals`, has `known` so many in all, and both `began` with so many.
    """
    if not (record := record_at(key, value)):
        return False
    token, first = _own(key, record), record.entries[0].ticket.number
    if isinstance(record, Rival):
        own = records.token_key(token)
        return not known(key) and began(own) <= first < in_totals(own)
    aside = (
        (each.ticket.number, records.token_key(reentry.rival_id(token, each.nonce)))
        for each in record.entries
    )
    return any(known(it) and in_totals(key) <= number < in_totals(it) for number, it in aside)


def _own(key: str, record: Record) -> TokenId:
    return TokenId(epoch_of(key) or 0, record.token.id)


class _Values:
    def __init__(self, rows: Pile) -> None:
        self._rows = rows

    def value(self, key: str) -> bytes | None:
        return self._rows.get(key)

    def put(self, values: Mapping[str, bytes | None]) -> None:
        for key, value in values.items():
            self._rows.put(key, value)
