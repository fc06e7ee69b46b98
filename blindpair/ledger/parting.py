"""Joins ledgers that have each gone on since they parted.

Draws and records are joined by name. Totals have no names, but both ledgers have all the rows of
their common *start*. So what one has folded beyond that start is missing from the other's totals.
Say that the start had folded 3 charges, one ledger 7 and the other 53: together they have 57.
A ticket that either has in its totals is then left out of the records: stubs and `traces.py` say
which those are.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cache
from itertools import permutations

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.ledger import absorbing, records, returning, rivals, stubs, traces
from blindpair.ledger.audit import read_audit
from blindpair.ledger.copies import NAME_BYTES, Contents, Copy, in_both
from blindpair.ledger.lines import Line, best, record_at
from blindpair.ledger.pile import Pile, Row, in_parts
from blindpair.ledger.records import Pool, Transfer
from blindpair.ledger.returning import epoch_of
from blindpair.protocol.tickets import TICKETS, Rival, decode_record

_CHARGED, _PAID, _UNLISTED, _CANCELLED = range(4)
_NAMED = (records.DRAWS, records.TOKENS)
_SHEETS = (records.STUBS, records.TRACES)

Sums = Counter[str | bytes | int]  # draws by group, pay by machine, and those four


class _Inexact(Exception):
    """The copies do not say what the two ledgers have in common."""


def refusal(kept: Contents, other: Contents) -> BadInput:
    def told(each: Contents) -> str:
        name = getattr(each.copy, "path", "a copy")
        return f"{name} ({each.accounts.drawn} credits drawn, {each.charged} charged)"

    return BadInput(
        f"{told(kept)} and {told(other)} have added up different records, so their draws and pay "
        "cannot be merged. Nothing was changed. Leave out all the files of one of those two "
        "ledgers: whatever only they hold is then lost"
    )


def joined(lines: Sequence[Line], starts: Sequence[Copy], copies: Sequence[Contents]) -> Line:
    """The one that has folded most takes in the others, and its returns are those that stand.

    The starts come oldest first.
    """

    def rank(line: Line) -> tuple[object, ...]:
        ours, totals = line.furthest, line.totals
        is_spelt_out = any(each.furthest.spells_out(ours) for each in lines)
        return not is_spelt_out, totals.folded_below, totals.drawn, totals.charged, ours.name

    @cache
    def read_starts() -> list[Contents]:
        return list(map(Contents, starts))

    def common_start(other: Line) -> Contents | None:
        common = in_both(ours.reach, other.reach)
        fitting = (it for it in read_starts() if it.descent == common != {})
        exact = (it for it in (*read_starts(), *copies) if it.reach == common)
        both = ours.furthest, other.furthest
        known = (it for it in exact if not any(map(it.is_stranger_to, both)))
        return next(fitting, None) or next(known, None)

    ours, *others = sorted(lines, key=rank, reverse=True)
    taken = [ours.furthest]
    while others:
        turns = {b"": -1} | {it.ledger: at for at, it in enumerate(read_starts())}
        theirs = max(
            others, key=lambda it: (bool(common_start(it)), turns.get(it.furthest.ledger, -0.5))
        )
        others.remove(theirs)
        # A restore by 0.7.0 or earlier noted no descent, but kept its rows too.
        undated = (
            it for it in read_starts() if not it.descent and _parted_at(it, ours, theirs, turns)
        )
        # With no grant in common, they are of two federations, or parted before any was drawn.
        is_kin = any(it.shares_grants_with(theirs.furthest) for it in taken)
        tries = (*filter(None, [common_start(theirs)]), None, *undated)
        tries = tries if is_kin or not theirs.furthest.grants else (Contents({}),)
        try:
            ours = _one_of(ours, theirs, tries, common_start(theirs))
        except _Inexact:
            raise refusal(ours.furthest, theirs.furthest) from None
        taken.append(theirs.furthest)
    return ours


def _one_of(
    ours: Line, theirs: Line, tries: Iterable[Contents | None], common: Contents | None
) -> Line:
    """Either of the two, which now has all of both."""
    for start in tries:
        try:
            join = _Join(ours, theirs, Line(start) if start else None)
        except _Inexact:
            continue
        join.carry_out()
        return ours
    if began := common and Line(common):
        for one, other in permutations((ours, theirs)):
            if absorbing.can_absorb(one, other, began):
                absorbing.absorb(one, other, began)
                return one
    raise _Inexact


def _parted_at(start: Contents, one: Line, other: Line, turns: Mapping[bytes, int]) -> bool:
    """Whether it began one of the two, and the other came before it.

    A later ledger may have any of the first one's work too, which no name then shows. One whose
    turn is unknown may be later, unless it has nothing beyond the start.
    """
    if (start.ledger in one.reach) == (start.ledger in other.reach):
        return False
    rest = other.reach if start.ledger in one.reach else one.reach
    return all(
        turns[name] < turns[start.ledger] if name in turns else mark <= start.mark
        for name, mark in rest.items()
    )


class _Counted:
    """What a ledger has in its totals, as far as that is known by name."""

    def __init__(self, line: Line, start: Line | None, *also: str, closed_below: int = 0) -> None:
        """The other ledger began with the keys that are `closed_below` retired. Under those it has
        only what earlier ledgers confirmed, and so nothing beyond this one's `whole_keys`."""
        self._line, self._start, self.names = line, start, Pile()
        self._whole = [range(first, min(end, closed_below)) for first, end in line.whole_keys]
        for key, value in line.rows.under(*_SHEETS, *also):
            for name, number in _names_in(key, value):
                self.names.put(name, max(bytes([number]), self.names.get(name) or b""))

    def of(self, name: str) -> int:
        return int.from_bytes(self.names.get(name) or b"")

    def has_all_under(self, epoch: int) -> bool:
        return any(epoch in each for each in self._whole)

    def tickets(self, key: str) -> int:
        """How many, of that token. Not 0 for a draw that is in the totals."""
        if (own := self._line.rows.get(key)) is not None:
            return traces.tickets_in(key, own).start
        if not (noted := self.named(key)) and self.has_all_under(_epoch(key)):
            return TICKETS
        began = self._start.rows.get(key) if self._start else None
        if isinstance(record_at(key, began), Rival):  # It has a trace, unless it has only moved.
            began = None
        if not (most := max(noted, 0 if began is None else traces.tickets_in(key, began).stop)):
            _require(not traces.is_full(self._line.rows.get(traces.sheet_key(key))))
        return most

    def named(self, key: str) -> int:
        """By its row, its stub or its trace."""
        if (own := self._line.rows.get(key)) is not None:
            return traces.tickets_in(key, own).stop
        return max((self.of(name) for name, _ in _names_in(key, b"")), default=0)


class _Join:
    """Making one changes nothing. With no `start`, our totals must stand for all of theirs."""

    def __init__(self, ours: Line, theirs: Line, start: Line | None) -> None:
        self._ours, self._theirs, self._start = ours, theirs, start
        self._by_us = _Counted(ours, start, closed_below=theirs.first_floor)
        self._by_them = _Counted(theirs, start, closed_below=ours.first_floor)
        self._first_key = 0 if start else self._meeting()  # We have all that is below it.
        # The totals in a backup of 0.5.0 stand for records that the old ledger's disk still has.
        self._is_from_totals = bool(
            start and start.furthest.ledger[NAME_BYTES:] and start.totals.drawn
        )
        self._more = self._beyond(start) if start else Sums()
        for line, other in ((ours, self._by_them), (theirs, self._by_us)):
            for row in _from(line.rows.under(records.TOKENS), self._first_key):
                _require(not rivals.is_in_doubt(*row, other, start))
        for row in start.rows.under(records.TOKENS) if start else ():
            _require(not rivals.has_moved_unseen(*row, (self._by_us, self._by_them)))

    def _meeting(self) -> int:
        """A key such that, with all below it folded, the two would have the same totals.

        A key takes no draw or charge for a month before its fold. So two ledgers that parted in
        that month have the same under it, though only one of them may have folded it yet.
        """
        both = self._ours, self._theirs
        if self._ours.furthest.spells_out(self._theirs.furthest):
            return 0
        first = max(each.totals.folded_below for each in both)  # Its own fold may have begun.
        for epoch in (0, first, first + 1):
            ours, theirs = (_totals_below(each, epoch) for each in both)
            sheets = (_from(each.rows.under(records.STUBS), max(epoch, first)) for each in both)
            with contextlib.suppress(ValueError):
                if ours == theirs and all(_same_stubs(*it) for it in zip(*sheets, strict=True)):
                    return epoch
        raise _Inexact

    def _beyond(self, start: Line) -> Sums:
        """What their totals have, and ours lack."""

        def gone(*by: _Counted) -> Sums:
            """Of the start's rows, the part that all those have in their totals."""
            rows = (
                (min(it.tickets(row[0]) for it in by), row) for row in start.rows.under(*_NAMED)
            )
            parts = ((row[0], _tickets(slice(None, count), *row)) for count, row in rows)
            return _sums((key, part) for key, part in parts if part)

        began, in_totals = _folded(start), _Counted(start, None)
        for line, counted in ((self._ours, self._by_us), (self._theirs, self._by_them)):
            # After a join with no start, it may have by name what the start has in its totals.
            for key, value in line.rows.under(*_NAMED):
                summed = 0 if start.rows.get(key) else in_totals.named(key)
                _require(traces.tickets_in(key, value).start >= summed)
            own = _folded(line)
            if self._is_from_totals:
                own.update(_sums(line.rows.under(*_NAMED)))
            own.subtract(began + gone(counted))
            # Final counts lower the pay, but draws and charges only rise.
            _require(all(own[it] >= 0 for it in own if isinstance(it, str) or it == _CHARGED))
        # If both have folded a later ticket, nothing says whom either paid for it.
        at_start = _Counted(start, None, *_NAMED)
        for name, number in self._by_them.names.under(""):
            _require(min(number[0], self._by_us.of(name)) <= at_start.of(name))
        for one, other in permutations((self._by_us, self._by_them)):
            for name, number in one.names.under(""):
                is_in_both = other.has_all_under(int(name.partition("/")[0]))
                _require(not is_in_both or number[0] <= at_start.of(name))
        more = _folded(self._theirs)
        more.subtract(began + gone(self._by_us, self._by_them))
        return more

    def carry_out(self) -> None:
        ours, theirs = self._ours, self._theirs
        charges = Counter[int](map(_epoch, self._new_stubs()))
        displaced = Pile()
        for line, other in permutations((ours, theirs)):
            for key, value in line.rows.under(records.TOKENS):
                if rivals.differs_from_stub(key, value, other):
                    displaced.put(key, value)
                    line.put(key, None)
        returned = self._join_by_name(displaced)
        for key, sheet in _from(theirs.rows.under(*_SHEETS), self._first_key):
            with contextlib.suppress(PeerFault):
                join = stubs.joined if key.startswith(records.STUBS) else traces.joined
                ours.rows.put(key, join(ours.rows.get(key), sheet))
        rivals.place(ours.rows, displaced.under(records.TOKENS))
        ours.take_notes_of(theirs)
        ours.allow_for(returned + self._more[_CHARGED] - charges.total())
        if any(self._more.values()):
            _add_to_totals(ours, self._more, charges)

    def _join_by_name(self, displaced: Pile) -> int:
        """Returns how many tokens only they know as spent, whose credit we may have given back.

        A record that has a rival in the one that is kept goes to `displaced`.
        """
        ours, theirs, returned = self._ours, self._theirs, 0
        folded_below, floor = ours.totals.folded_below, ours.number(records.FLOOR)
        is_twin = self._twins()
        has_no_checksums = ours.furthest.is_unchecked or theirs.furthest.is_unchecked
        for key, value in _from(ours.rows.under(*_NAMED), self._first_key):
            if theirs.rows.get(key) is None and (first := self._by_them.tickets(key)):
                ours.put(key, _tickets(slice(first, None), key, value))
        for key, value in _from(theirs.rows.under(*_NAMED), self._first_key):
            first = max(self._by_us.tickets(key), self._by_them.tickets(key))
            held = [each for each in (ours.rows.get(key), value) if each is not None]
            if (kept := _tickets(slice(first, None), key, best(key, held))) and not is_twin(key):
                for each in () if has_no_checksums else held:
                    if rivals.differ(key, kept, each):
                        displaced.put(key, _tickets(slice(first, None), key, each))
                is_new_charge = len(held) == 1 and not first and key.startswith(records.TOKENS)
                returned += is_new_charge and _epoch(key) < floor
                if self._is_from_totals and len(held) == 1 and _epoch(key) < folded_below:
                    self._more.update(_sums([(key, kept)]))
                    place, names = traces.sheet_key(key), dict(traces.names_in(key, kept))
                    ours.rows.put(place, traces.added(ours.rows.get(place), names))
                else:
                    ours.put(key, kept)
            elif len(held) > 1:
                ours.put(key, kept)
        return returned

    def _twins(self) -> Callable[[str], bool]:
        """A start shows a damaged name up as a row that is lacking, and so is never used then."""
        ours, theirs = self._ours, self._theirs
        draws = () if self._start else theirs.rows.under(records.DRAWS)
        twins = ours.twins({key for key, _ in draws if ours.rows.get(key) is None})
        return {it for key, it in twins.items() if theirs.rows.get(key) is None}.__contains__

    def _new_stubs(self) -> Iterator[str]:
        """The key of its sheet, for each charge that must be pooled under a later token key."""
        first = self._ours.totals.folded_below + 1
        for key, sheet in _from(self._theirs.rows.under(records.STUBS), first):
            yield from (key for name, _ in _names_in(key, sheet) if not self._by_us.of(name))


def _add_to_totals(line: Line, more: Sums, later_charges: Counter[int]) -> None:
    """As if it had been folded. Its unspent credit goes back with the next key's."""
    values, totals, drawn = line.values, line.totals, Counter[str]()
    unlisted = more[_UNLISTED]
    for name, count in more.items():
        if isinstance(name, str) and count:
            drawn[name] = count
            line.debit(name, count)
        elif isinstance(name, bytes) and count:
            # A fold takes the pay of machines that no roster seated into one sum.
            shares = line.number(key := records.payout_key(name)) + count
            values[key], unlisted = encode(max(0, shares)), unlisted + min(0, shares)
    if unlisted:
        old = records.decode_unlisted(values.get(records.UNLISTED, encode((0,))))
        values[records.UNLISTED] = encode(replace(old, shares=_sum(old.shares, unlisted)))
    if not totals.lacks_pools:
        returns = totals.returns or records.Returns()
        first = max(totals.folded_below, returns.pooled_until)
        for name, count in drawn.items():
            stored = values.get(key := returning.share_key(name, first))
            earlier = records.decode_transfer(stored).count if stored else 0
            values[key] = encode(Transfer(name, _sum(earlier, count)))
        later = {epoch: count for epoch, count in later_charges.items() if epoch > first}
        folded = more[_CHARGED] - sum(later.values())
        cancelled = max(0, min(folded, more[_CANCELLED]))
        returns = replace(returns, cancelled=returns.cancelled + cancelled)
        for epoch, count in {**later, first: folded - cancelled}.items():
            pool = returns.pools.get(epoch, Pool())
            pool = replace(pool, drawn=_sum(pool.drawn, drawn.total() * (epoch == first)))
            pool = replace(pool, charged=_sum(pool.charged, count))
            returns = returning.with_pool(returns, epoch, pool)
        totals = replace(totals, returns=returns)
    totals = replace(totals, drawn=totals.drawn + drawn.total(), paid=totals.paid + more[_PAID])
    values[records.TOTALS] = encode(replace(totals, charged=totals.charged + more[_CHARGED]))


def _sums(rows: Iterable[Row]) -> Sums:
    """Of draws and records."""
    found = Sums()
    for audit in (read_audit(0, part) for part in in_parts(rows)):
        found.update(audit.payouts)
        found.update({_CHARGED: audit.charged, _PAID: audit.paid, _CANCELLED: audit.in_vain})
        for draw in audit.draws:
            found[draw.group] += draw.count
    return found


def _folded(line: Line) -> Sums:
    audit = read_audit(0, line.values)
    found = Sums({_CHARGED: audit.folded.charged, _PAID: audit.folded.paid})
    found.update({_UNLISTED: audit.unlisted, _CANCELLED: audit.returns.cancelled})
    found.update(Counter(audit.folded_payouts))
    found.update({name: group.drawn for name, group in audit.groups.items()})
    found.subtract(_sums(line.rows.under(records.DRAWS)))
    return found


def _totals_below(line: Line, epoch: int) -> tuple[int, int, int]:
    more = _sums(row for row in line.rows.under(*_NAMED) if _epoch(row[0]) < epoch)
    drawn, totals = sum(more[name] for name in more if isinstance(name, str)), line.totals
    return totals.drawn + drawn, totals.charged + more[_CHARGED], totals.paid + more[_PAID]


def _tickets(numbers: slice, key: str, value: bytes) -> bytes | None:
    """The row with only those. Nothing but a record can be split."""
    held = traces.tickets_in(key, value)
    kept = [number for number in range(TICKETS)[numbers] if number in held]
    with contextlib.suppress(PeerFault):
        if key.startswith(records.TOKENS) and 0 < len(kept) < len(held):
            record = decode_record(value)
            entries = tuple(record.entries[number - held.start] for number in kept)
            return encode(replace(record, entries=entries))
    return value if held.start in kept else None


def _same_stubs(one: Row, other: Row) -> bool:
    return list(_names_in(*one)) == list(_names_in(*other))


def _names_in(key: str, value: bytes) -> Iterator[tuple[str, int]]:
    return ((f"{_epoch(key)}/{name.hex()}", it) for name, it in traces.names_in(key, value))


def _from(rows: Iterable[Row], epoch: int) -> Iterator[Row]:
    return (row for row in rows if _epoch(row[0]) >= epoch)


def _epoch(key: str) -> int:
    return epoch_of(key) or 0


def _sum(count: int, more: int) -> int:
    _require(count + more >= 0)
    return count + more


def _require(holds: bool) -> None:
    if not holds:
        raise _Inexact
