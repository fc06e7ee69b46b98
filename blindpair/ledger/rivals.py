"""Rival entries in a merge: two ledgers have used one ticket's number for different attempts.

Both committees worked, so the merged ledger pays each once, and charges the token once. Either
ledger may have either entry in the token's record, or beside it as a `Rival`. See `reentry.py`.
"""

import contextlib
from collections.abc import Iterable, Sequence
from typing import Protocol

from blindpair.base.errors import PeerFault
from blindpair.ledger import records, reentry, stubs
from blindpair.ledger.lines import Line, record_at
from blindpair.ledger.pile import AsValues, Pile, Row
from blindpair.ledger.records import TokenId
from blindpair.ledger.returning import epoch_of
from blindpair.protocol.tickets import Record, Rival, Stub


class Counted(Protocol):
    """How many tickets a ledger has of the token with some key: in its totals, or by name."""

    def tickets(self, key: str) -> int: ...

    def named(self, key: str) -> int: ...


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
                reentry.enter(_own(key, rival).epoch, rival, AsValues(rows))  # for its counts
    for key, value in displaced:
        if record := record_at(key, value):
            reentry.enter(_own(key, record).epoch, record, AsValues(rows))


def is_in_doubt(key: str, value: bytes, other: Counted, start: Line | None) -> bool:
    """Whether the other ledger's totals may have an entry of this row, under its other name."""
    if not (record := record_at(key, value)):
        return False
    token, first = _own(key, record), record.entries[0]
    if isinstance(record, Rival):
        own = records.token_key(token)
        if other.named(key) or first.ticket.number >= other.tickets(own):
            return False
        # What they have folded is another entry if the start had one.
        began = record_at(own, start.rows.get(own)) if start else None
        stub = _stub(token, start)
        is_another = (began and reentry.are_rivals(began, record)) or (
            stub and first.ticket.number < stub.number
        )
        return not is_another
    for entry in record.entries:
        aside = records.token_key(reentry.rival_id(token, entry.nonce))
        if other.named(aside) and other.tickets(key) <= entry.ticket.number < other.tickets(aside):
            return True
    return False


def has_moved_unseen(key: str, value: bytes, both: Sequence[Counted]) -> bool:
    """For a row of the start. Whether a merge has since given one of its entries the other name,
    and either ledger has folded that ticket. Its sums are then no longer the start's."""
    if not (record := record_at(key, value)):
        return False
    token = _own(key, record)
    for entry in record.entries:
        aside = records.token_key(reentry.rival_id(token, entry.nonce))
        if any(bool(each.named(aside)) != isinstance(record, Rival) for each in both):
            places = (records.token_key(token), aside)
            if any(each.tickets(it) > entry.ticket.number for each in both for it in places):
                return True
    return False


def differs_from_stub(key: str, value: bytes, other: Line) -> bool:
    """Whether it has a charge, and the other's stub is of another, with all its rivals in sight."""
    record = record_at(key, value)
    if not (record and record.has_charge) or _own(key, record).epoch < other.first_open_key:
        return False
    stub = _stub(_own(key, record), other)
    return bool(stub and stub[1:] != record.stub[1:])


def _stub(token: TokenId, line: Line | None) -> Stub | None:
    with contextlib.suppress(PeerFault):
        return stubs.find(line.rows.get(stubs.sheet_key(token)), token) if line else None
    return None


def _own(key: str, record: Record) -> TokenId:
    return TokenId(epoch_of(key) or 0, record.token.id)
