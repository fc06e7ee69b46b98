"""The names of what a restored ledger has folded, under the keys that were live at its restore.

A disk of the lost ledger may turn up at any time, with draws and tokens that were also used in the
new one. Totals cannot say which. So the fold leaves 9 bytes of each: its name, and how many of its
tickets are in the totals. Like stubs, they share *sheets*, which hold 16 MiB for a key at most.
"""

import contextlib
import struct
from collections.abc import Iterator, Mapping

from blindpair.base.errors import PeerFault
from blindpair.ledger import records, stubs
from blindpair.ledger.returning import Values, epoch_of
from blindpair.protocol.tickets import TICKETS, decode_record

_KEY_DIGITS = 3
_ROW = struct.Struct(">8sB")
_MOST_IN_A_SHEET = stubs.SHEET_BYTES // _ROW.size


def leave(epoch: int, folded: Mapping[str, bytes], rows: Values) -> None:
    if epoch >= records.number(rows.value(records.TRACED_BELOW)):
        return
    by_sheet: dict[str, dict[bytes, int]] = {}
    for key, value in folded.items():
        names = by_sheet.setdefault(sheet_key(key), {})
        names |= dict(names_in(key, value))
    for key, names in by_sheet.items():
        if names:
            rows.put({key: added(rows.value(key), names)})


def sheet_key(key: str) -> str:
    """For a draw, a record or a sheet of stubs."""
    return f"{records.TRACES}{epoch_of(key)}/{key.rpartition('/')[2][:_KEY_DIGITS]}"


def names_in(key: str, value: bytes) -> Iterator[tuple[bytes, int]]:
    """Each with the number of its next ticket. The row may be a sheet of either kind."""
    with contextlib.suppress(PeerFault, ValueError):
        if key.startswith(records.TRACES):
            yield from _ROW.iter_unpack(value[: len(value) - len(value) % _ROW.size])
        elif key.startswith(records.STUBS):
            yield from ((name, stub.number) for name, stub in stubs.read(value).items())
        elif key.startswith((records.TOKENS, records.DRAWS)):
            name = stubs.name_of(records.TokenId.from_key(key))
            yield name, tickets_in(key, value).stop


def tickets_in(key: str, value: bytes) -> range:
    """Their numbers. A draw has them all, and so has a record that takes no further ticket."""
    if key.startswith(records.TOKENS):
        with contextlib.suppress(PeerFault):
            record = decode_record(value)
            return range(record.entries[0].ticket.number, record.stub.number)
    return range(TICKETS)


def is_full(sheet: bytes | None) -> bool:
    """Then it may lack names."""
    return len(sheet or b"") >= _MOST_IN_A_SHEET * _ROW.size


def joined(ours: bytes | None, theirs: bytes) -> bytes:
    return added(ours, dict(names_in(records.TRACES, theirs)))


def added(sheet: bytes | None, more: Mapping[bytes, int]) -> bytes:
    names = dict(names_in(records.TRACES, sheet or b""))
    for name, number in more.items():
        if name in names or len(names) < _MOST_IN_A_SHEET:
            names[name] = max(number, names.get(name, 0))
    return b"".join(_ROW.pack(*each) for each in sorted(names.items()))
