"""Joins two crowded ledgers that have both made stubs of the same records.

That is usual after a restore, since gateways send the new ledger all that the lost one had. Totals
cannot be split, so `parting.py` cannot add them. But if one ledger has every ticket that the other
has made a stub of, it needs none of the other's totals, and takes the rest by name.
"""

from blindpair.ledger import records, reentry, stubs
from blindpair.ledger.lines import Line, record_at
from blindpair.ledger.pile import AsValues, Pile
from blindpair.ledger.returning import epoch_of
from blindpair.protocol.tickets import Stub


def can_absorb(ours: Line, theirs: Line, start: Line) -> bool:
    if ours.furthest.is_unchecked or theirs.furthest.is_unchecked:
        return False
    if not _has_only_made_stubs(theirs, start):
        return False
    rows = theirs.rows.under(records.TOKENS, records.STUBS, records.DRAWS)
    for key, value in (it for it in rows if start.rows.get(it[0]) != it[1]):
        is_unreadable = key.startswith(records.TOKENS) and not record_at(key, value)
        if is_unreadable or (epoch_of(key) or 0) < ours.first_open_key:
            return False
        if key.startswith(records.STUBS):
            held = _stubs_for(key, ours.rows)
            for name, stub in stubs.read(value).items():
                own = held.get(name)
                if not (own and own.number >= stub.number and own[1:] == stub[1:]):
                    return False
    return True


def absorb(ours: Line, theirs: Line, start: Line) -> None:
    for key, value in theirs.rows.under(records.TOKENS, records.DRAWS):
        if start.rows.get(key) == value:
            continue
        if record := record_at(key, value):
            reentry.enter(epoch_of(key) or 0, record, AsValues(ours.rows))
        elif ours.rows.get(key) is None:
            ours.put(key, value)
    ours.take_notes_of(theirs)


def _has_only_made_stubs(line: Line, start: Line) -> bool:
    """Since the start. Then its stubs name all that it has added to its totals."""
    now, then = line.totals, start.totals
    more = (now.charged - then.charged) - (_count_stubs(line) - _count_stubs(start))
    is_same_key = (now.folded_below, now.drawn) == (then.folded_below, then.drawn)
    has_sheets = all(line.rows.get(key) for key, _ in start.rows.under(records.STUBS))
    is_as_traced = all(start.rows.get(key) == it for key, it in line.rows.under(records.TRACES))
    return is_same_key and has_sheets and is_as_traced and more <= 0


def _count_stubs(line: Line) -> int:
    return sum(stubs.count(sheet) for _, sheet in line.rows.under(records.STUBS))


def _stubs_for(sheet: str, rows: Pile) -> dict[bytes, Stub]:
    """That sheet, as if all its tokens' records had left stubs."""
    found = stubs.read(rows.get(sheet))
    for key, value in rows.under(records.TOKENS + sheet.removeprefix(records.STUBS)):
        if record := record_at(key, value):
            found[stubs.name_of(records.TokenId.from_key(key))] = record.stub
    return found
