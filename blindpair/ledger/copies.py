"""One copy of a ledger, and what proves that it holds all of another.

Copies of one ledger are ordered by their *marks*, which no write lowers. A restored ledger notes
its *descent*: the mark of the furthest copy of each ledger that has gone into it.
"""

import contextlib
import hashlib
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import layout, outvoting, records
from blindpair.ledger.accounts import COVER_ACCOUNT
from blindpair.ledger.audit import read_audit
from blindpair.ledger.backup import excess_after
from blindpair.ledger.pile import Row
from blindpair.protocol.tickets import decode_record, paid_output

DESCENT = layout.RESTORED_FROM + "/descent"
NAME_BYTES = 48  # of a restored ledger: a hash of its copies, and a random part
_LAST = {records.FLOOR, records.TOTALS, records.EXCESS}


class Copy(Protocol):
    """It may be too large for memory, and is read more than once."""

    def items(self) -> Iterable[Row]: ...


class Mark(NamedTuple):
    """Each part moves one way only, for as long as those before it stand still.

    Grants have no part in it. They are never folded, and so are always merged by name.
    """

    used: int  # draws and charges, in credits
    is_spelt_out: int  # A backup of 0.5.0 had only totals.
    folded: int
    tickets: int
    less_output: int  # Final counts lower the pay.


Reach = dict[bytes, Mark]  # by the ledger's name, which is empty if it was never restored
_decode_descent: Decoder[Reach] = Decoder(Reach)


def covers(ours: Reach, theirs: Reach) -> bool:
    return all(name in ours and ours[name] >= mark for name, mark in theirs.items())


def in_both(one: Reach, other: Reach) -> Reach:
    return {name: min(one[name], other[name]) for name in one.keys() & other.keys()}


def in_either(one: Reach, other: Reach) -> Reach:
    return dict(sorted((*one.items(), *other.items())))


def only(values: Mapping[str, bytes], *prefixes: str) -> dict[str, bytes]:
    return {key: value for key, value in values.items() if key.startswith(prefixes)}


class Contents:
    """All of a copy but its `records.MANY`."""

    def __init__(self, copy: Copy) -> None:
        self.copy, self.values, hashed = copy, dict[str, bytes](), hashlib.sha256()
        self.has_records, self._charges, self._tickets, self._output = False, 0, 0, 0
        for key, value in copy.items():
            hashed.update(encode((key, value)))
            self.has_records |= key.startswith((records.TOKENS, records.DRAWS))
            if key.startswith(records.TOKENS):
                self._count(value)
            elif not key.startswith(records.MANY):
                self.values[key] = value
        self.name, self.accounts = hashed.digest(), read_audit(0, self.values)
        kinds = [outvoting.spoilt(self.accounts, it) for it in (records.GROUPS, records.PAYOUTS)]
        self.estimated = {key for keys in kinds if len(keys) > 1 for key in keys}
        if any(kinds):
            self.values |= outvoting.remade(self.values, self.many())
            self.accounts = read_audit(0, self.values)
        self.ledger = self.values.pop(layout.RESTORED_FROM, b"")  # It tells one from the next.
        self.is_unchecked = self.values.pop(layout.UNCHECKED, None) is not None
        self.descent: Reach = {}  # Releases up to 0.7.0 noted none.
        with contextlib.suppress(PeerFault):
            self.descent = _decode_descent(self.values.pop(DESCENT, b""))
        self.folded = replace(self.accounts.folded, folded_below=0, returns=None)
        self.has_accounts = not _LAST.isdisjoint(self.values)
        # Release 0.4.0 did not note how many of the charges had been folded.
        excess = excess_after(self.accounts) + self.accounts.charged
        self.values.setdefault(records.EXCESS, encode(excess))

    def _count(self, stored: bytes) -> None:
        try:
            record = decode_record(stored)
        except PeerFault:
            self._charges += 1
        else:
            self._charges += record.has_charge
            self._tickets += len(record.entries)
            self._output += sum(paid_output(record))

    @property
    def charged(self) -> int:
        return self.folded.charged + self._charges

    @property
    def is_summary(self) -> bool:
        return not (self.accounts.folded.returns or self.has_records) and self.folded.lacks_pools

    @property
    def mark(self) -> Mark:
        used, folded = self.accounts.drawn + self.charged, self.folded
        in_totals = folded.drawn + folded.charged + folded.paid
        return Mark(used, int(not self.is_summary), in_totals, self._tickets, -self._output)

    @property
    def reach(self) -> Reach:
        return self.descent | {self.ledger: self.mark}

    @property
    def summary(self) -> bytes:
        return encode((0, self.folded.drawn, self.folded.charged, self.folded.paid))

    @cached_property
    def grants(self) -> list[set[str]]:
        """Each by the halves of its name, of which a disk may have damaged one."""
        keys = only(self.values, records.GRANTS)
        return [{*outvoting.halves(key, records.GRANTS)} or {key} for key in keys]

    def _has_each_grant_of(self, other: "Contents") -> Iterator[bool]:
        ours = set[str]().union(*self.grants)
        return (not ours.isdisjoint(each) for each in other.grants)

    def has_grants_of(self, other: "Contents") -> bool:
        """No ledger forgets one. That tells two apart which have no name."""
        return all(self._has_each_grant_of(other))

    def shares_grants_with(self, other: "Contents") -> bool:
        return any(self._has_each_grant_of(other))

    @cached_property
    def _code_keys(self) -> set[bytes]:
        mandates = only(self.values, records.MANDATES)
        mandates.pop(records.MANDATES + COVER_ACCOUNT, None)  # That one is replaced.
        return set() if self.is_unchecked else {*records.joined_mandate(*mandates.values()).keys}

    def is_stranger_to(self, other: "Contents") -> bool:
        """Two offices may give their grants the same names, but each makes keys of its own for the
        groups' codes. No ledger forgets one of those either."""
        ours, theirs = self._code_keys, other._code_keys
        return bool(ours - theirs and theirs - ours)

    def holds(self, other: "Contents") -> bool:
        """Whether all the other's accounts are in this one, beyond doubt."""
        has_grants = only(other.values, records.GRANTS).keys() <= self.values.keys()
        is_as_far = other.accounts.drawn <= self.accounts.drawn and other.charged <= self.charged
        return has_grants and is_as_far and covers(self.reach, {other.ledger: other.mark})

    def many(self) -> Iterator[Row]:
        return (row for row in self.copy.items() if row[0].startswith(records.MANY))

    def spells_out(self, later: "Contents") -> bool:
        """Whether this has all that the later ledger's totals stand for.

        A ledger that began from mere totals says so in its name, and all its records are its own.
        """
        began_so = later.ledger[NAME_BYTES:] == later.summary
        drawn, charged = self.accounts.drawn, self.charged
        is_as_far = drawn >= later.folded.drawn and charged >= later.folded.charged
        return began_so and is_as_far and self.has_records and not self.ledger

    def take_rows_of(self, other: "Contents") -> None:
        """In place of estimates, if the other has folded just the same, and has them all."""
        is_alike = (other.ledger, other.accounts.folded) == (self.ledger, self.accounts.folded)
        known = other.values.keys() - other.estimated - other.accounts.spoilt.keys()
        if self.estimated and is_alike and self.estimated <= known:
            ours, theirs = (outvoting.unfolded_draws(it.many()) for it in (self, other))
            for key in self.estimated - self.accounts.spoilt.keys():
                value = other.values[key]
                if key.startswith(records.GROUPS):
                    own, sound = (records.decode_group(it) for it in (self.values[key], value))
                    drawn = sound.drawn - theirs[key] + ours[key]
                    value = encode(records.Group(own.granted, drawn, sound.returned))
                self.values[key] = value
            self.accounts, self.estimated = read_audit(0, self.values), set()

    def overcounts(self, other: "Contents") -> bool:
        """No sum checks the count of folded charges. But a folded charge is cancelled, or adds
        to the pay, so a count beyond the draws is damage if another has that pay for fewer."""
        but_for_charges = replace(self.folded, charged=other.folded.charged)
        is_same_fold = (other.ledger, other.folded) == (self.ledger, but_for_charges)
        is_same_fold &= other.accounts.returns.cancelled == self.accounts.returns.cancelled
        is_fewer = other.has_accounts and other.folded.charged < self.folded.charged
        return bool(self.accounts.minted) and is_same_fold and is_fewer

    def take_count_of(self, other: "Contents") -> None:
        self.folded, saved = other.folded, records.totals(self.values[records.TOTALS])
        self.values[records.TOTALS] = encode(replace(saved, charged=other.folded.charged))
