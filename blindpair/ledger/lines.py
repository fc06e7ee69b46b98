"""A ledger's rows while a restore works on them, and how further copies are added by name."""

import contextlib
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import cast

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import outvoting, records, reentry, stubs
from blindpair.ledger.audit import read_audit
from blindpair.ledger.copies import Contents, in_either, only
from blindpair.ledger.pile import Pile, Row
from blindpair.ledger.returning import MOST_KEYS_ALIVE, epoch_of
from blindpair.protocol import counts
from blindpair.protocol.tickets import Record, Rival, decode_record


class Line:
    """It begins as one copy. `values` has the few rows, and `rows` the `records.MANY`."""

    def __init__(self, furthest: Contents) -> None:
        self.furthest, self.reach = furthest, furthest.reach
        self.values, self.rows = dict(furthest.values), Pile(furthest.many())
        self.whole_keys = self._whole_keys()

    def _whole_keys(self) -> set[tuple[int, int]]:
        """Spans of token keys that began and retired in one ledger, which may have folded them
        without a trace. Whatever any ledger ever confirmed under them is in this one."""
        spans = set[tuple[int, int]]()
        with contextlib.suppress(PeerFault):
            spans |= records.decode_spans(self.values.get(records.WHOLE_KEYS, encode([])))
        first = self.number(records.TRACED_BELOW)
        end = min(self.totals.folded_below + 1, self.number(records.FLOOR))
        return spans | {(first, end)} if first < end else spans

    @property
    def totals(self) -> records.Totals:
        return read_audit(0, only(self.values, records.TOTALS)).folded

    @property
    def first_open_key(self) -> int:
        is_noted = records.OPEN_FROM in self.values
        return self.number(records.OPEN_FROM if is_noted else records.FLOOR)

    @property
    def first_floor(self) -> int:
        """The one that its restore gave it, or else 0."""
        return max(0, self.number(records.TRACED_BELOW) - MOST_KEYS_ALIVE)

    def number(self, key: str) -> int:
        with contextlib.suppress(PeerFault):
            return records.number(self.values.get(key))
        return 0

    def take_notes_of(self, other: "Line") -> None:
        """Once all its rows have been joined to ours."""
        self.values[records.EXCESS] = encode(max(it.number(records.EXCESS) for it in (self, other)))
        self.whole_keys |= other.whole_keys
        self.reach = in_either(self.reach, other.reach)

    def allow_for(self, charges: int) -> None:
        """That no draw in this ledger may stand behind."""
        self.values[records.EXCESS] = encode(self.number(records.EXCESS) + max(0, charges))

    def put(self, key: str, value: bytes | None) -> None:
        """A draw's account changes with it, even if that is left in debt: a group may have drawn
        the same credit before and after an earlier restore."""
        if key.startswith(records.DRAWS) and (old := self.rows.get(key), value).count(None) == 1:
            with contextlib.suppress(PeerFault):
                draw = records.decode_transfer(cast(bytes, old or value))
                self.debit(draw.group, draw.count if value else -draw.count)
        self.rows.put(key, value)

    def debit(self, name: str, count: int) -> None:
        stored = self.values.get(key := records.GROUPS + name, encode(records.Group()))
        group = records.decode_group(stored)
        self.values[key] = encode(replace(group, drawn=group.drawn + count))

    def take_earlier(self, copies: Sequence[Contents]) -> None:
        """Those that the furthest holds, by their marks. They outvote its damage, and add whatever
        a fork of the ledger gave to them alone."""
        ours = self.furthest
        peers = [it for it in copies if (it.ledger, it.folded) == (ours.ledger, ours.folded)]
        loses_ties = ours.is_unchecked and not all(it.is_unchecked for it in peers)
        self.values = outvoting.mended(self.values, [it.values for it in peers], loses_ties)
        is_live = self._is_live(max(it.accounts.floor for it in (ours, *copies)))

        def rows_of(copy: Contents) -> Iterator[Row]:
            if copy in peers:
                return copy.many()
            return (it for it in copy.many() if is_live(it[0]) and not self._has_placed(*it))

        unlike = {it.name: it for it in copies if it.name != ours.name}.values()
        rows = (row for each in unlike for row in rows_of(each))
        if not (disputed := {key for key, value in rows if self.rows.get(key) != value}):
            return
        twins = self.twins({key for key in disputed if self.rows.get(key) is None})
        held: dict[str, list[bytes]] = {key: [] for key in (*disputed, *twins)}
        for each in sorted((ours, *copies), key=lambda it: it.is_unchecked):
            for key, value in each.many() if each is ours else rows_of(each):
                if key in held:
                    held[key].append(value)
        for key, other in twins.items():
            if held.get(other) and len(held[key]) <= len(copies) + 1 - len(held[other]):
                is_outvoted = len(held[other]) + loses_ties > len(held[key])
                self.put(key, None if is_outvoted else self.rows.get(key))
                del held[key if is_outvoted else other]
        for key, values in held.items():
            self.put(key, best(key, values))

    def _has_placed(self, key: str, value: bytes) -> bool:
        """Of two rival entries, an earlier ledger may have had the other one in the record."""
        theirs, ours = record_at(key, value), record_at(key, self.rows.get(key))
        has_rival = theirs and ours and reentry.are_rivals(ours, theirs)
        return isinstance(theirs, Rival) or bool(has_rival and not self.furthest.is_unchecked)

    def _is_live(self, floor: int) -> Callable[[str], bool]:
        """Whether a draw or a record cannot be in our totals."""
        returns = self.totals.returns
        pooled_until = returns.pooled_until if returns else 0
        first = max(floor, self.totals.folded_below, pooled_until and pooled_until + 1)

        def is_live(key: str) -> bool:
            if self.furthest.is_summary or (epoch_of(key) or 0) < first:
                return False
            with contextlib.suppress(PeerFault, ValueError):
                token = records.TokenId.from_key(key)
                if key.startswith(records.TOKENS):
                    return not stubs.find(self.rows.get(stubs.sheet_key(token)), token)
            return key.startswith(records.DRAWS)

        return is_live

    def twins(self, lacking: Collection[str]) -> dict[str, str]:
        """Each of our draws that may be one of those, with one of the two names damaged."""
        by_half = {it: key for key in lacking for it in outvoting.halves(key, records.DRAWS)}
        ours = (key for key, _ in self.rows.under(records.DRAWS)) if by_half else ()
        halves = ((key, half) for key in ours for half in outvoting.halves(key, records.DRAWS))
        return {key: by_half[half] for key, half in halves if half in by_half}


def best(key: str, held: Sequence[bytes]) -> bytes:
    """The one with most tickets, and then the one that most copies hold, and then the first."""
    most = max(held, key=lambda value: (_next_ticket(key, value), held.count(value)))
    for other in held if key.startswith(records.TOKENS) else ():
        with contextlib.suppress(PeerFault):  # Counts are signed, so no copy can invent one.
            record = decode_record(most)
            counted = counts.filed(record, counts.counts_in(decode_record(other)))
            most = most if counted == record else encode(counted)
    return most


def record_at(key: str, value: bytes | None) -> Record | None:
    """None for any other row, and for one that cannot be read."""
    with contextlib.suppress(PeerFault):
        return decode_record(value) if value and key.startswith(records.TOKENS) else None
    return None


def _next_ticket(key: str, value: bytes) -> int:
    return record.stub.number if (record := record_at(key, value)) else 0
