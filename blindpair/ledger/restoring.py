"""Makes a new ledger's rows from every copy of the old ones that survives.

Of each ledger the furthest copy leads, and `lines.py` adds the others to it. A ledger that another
descends from needs no more. `parting.py` joins those that are left. What is never folded, such as
grants and codes, is merged by name. `backup.py` and `salvage.py` make the copies.
"""

import contextlib
import hashlib
import os
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import permutations

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.ledger import codes, layout, parting, records
from blindpair.ledger.audit import read_audit
from blindpair.ledger.backup import Sink
from blindpair.ledger.copies import DESCENT, NAME_BYTES, Contents, Copy, covers, only
from blindpair.ledger.lines import Line
from blindpair.ledger.outvoting import halves
from blindpair.ledger.pile import in_parts
from blindpair.ledger.records import Group
from blindpair.ledger.returning import MOST_KEYS_ALIVE, Opening, epoch_of
from blindpair.protocol.rotation import BALLOTS

_HIGHEST_FLOOR = 2**32 - 2**15  # No rule reaches it, and there is room for more keys above it.
_SIGNED_SETS = (layout.NOTICES, layout.UPHELD, BALLOTS)  # Their readers merge all that they find.


class Restore:
    """`members` are the codes that are known apart from the copies. The starts have the rows that
    earlier restores made, oldest first. Raises `BadInput` if it cannot keep all of every copy.

    `values` are all the rows but the `records.MANY`. Its caller may add to them. Those that are
    `estimated` could be read in no copy.
    """

    def __init__(
        self,
        copies: Sequence[Copy],
        members: Mapping[str, str] | None = None,
        last_start: Copy | None = None,
        *more_starts: Copy,
    ) -> None:
        found = list(map(Contents, copies))
        for one, other in permutations(found, 2):
            one.take_rows_of(other)
            if one.overcounts(other):
                one.take_count_of(other)
        found.sort(key=_rank, reverse=True)
        if not (accounts := [each for each in found if each.has_accounts]):
            raise BadInput("none of those files holds the accounts: name the last backup too")
        self.name = hashlib.sha256(b"".join(sorted({each.name for each in found}))).digest()
        is_summary = not any(each.has_records or each.ledger for each in accounts)
        self._summary = accounts[0].summary if is_summary else b""
        _tell_federations_apart([each for each in accounts if not each.ledger])
        lines = _lines(accounts)
        # Another may have draws under a key that the first has folded, which is then folded again.
        self._first_key = min(each.totals.folded_below for each in lines)
        self.estimated = sorted({key for each in lines for key in each.furthest.estimated})
        self._open_from = max(each.first_open_key for each in lines)
        starts = [each for each in (last_start, *more_starts) if each is not None]
        self._line = line = parting.joined(lines, starts, accounts)
        self._floor = _agreed_floor(line, accounts)
        values = _with_lasting(line, [each for each in found if each is not line.furthest])
        self.values = values if members is None else codes.restored(values, members)
        self.values |= self._opened_pools()
        self._require_all_of(accounts)

    def _opened_pools(self) -> dict[str, bytes]:
        """The pools and the shares are one copy's, as the groups' returns are. So each return has
        either happened there, or is still to come."""
        if not self._line.totals.lacks_pools:
            return {}
        (opening := Opening()).update(self.values | {records.FLOOR: encode(self._floor)})
        for part in in_parts(self._line.rows.under(records.DRAWS, records.STUBS)):
            opening.update(part)
        return opening.writes(is_restored=True)

    def _require_all_of(self, copies: Sequence[Contents]) -> None:
        """Copies that pass for one ledger's may be of a fork."""
        merged = read_audit(0, only(self.values, records.GROUPS))
        tokens = sum(1 for _ in self._line.rows.under(records.TOKENS))
        for each in copies:
            # Without a checksum, one group's count may be damage that the others have outvoted.
            groups = {} if each.is_unchecked else each.accounts.groups
            drew_more = each.accounts.drawn > merged.drawn or any(
                it.drawn > merged.groups.get(name, it).drawn for name, it in groups.items()
            )
            if drew_more or each.charged > self._line.totals.charged + tokens:
                raise parting.refusal(self._line.furthest, each)

    def _excess(self, floor: int) -> int:
        """The lost ledger may have folded any key below the floor, and the groups may have drawn
        what it returned, with no copy to show either."""
        accounts = read_audit(0, self.values)
        unspent = Counter[int | None]({at: it.unspent for at, it in accounts.returns.pools.items()})
        for key, value in self._line.rows.under(records.DRAWS):
            with contextlib.suppress(PeerFault):
                unspent[epoch_of(key)] += records.decode_transfer(value).count
        unspent.subtract(epoch_of(key) for key, _ in self._line.rows.under(records.TOKENS))
        retired = (count for at, count in (+unspent).items() if at is not None and at < floor)
        return max(accounts.excess + sum(retired), accounts.debts.total())

    def floor(self, known: int) -> int:
        """No key that is `known` to be retired comes back."""
        return max(self._floor, known)

    def write(self, into: Sink, known_floor: int = 0) -> None:
        """All the rows, each once."""
        floor, saved = self.floor(known_floor), records.totals(self.values.get(records.TOTALS))
        # The same copies may fill another ledger too.
        own_name = self.name + os.urandom(NAME_BYTES - len(self.name)) + self._summary
        accounts = read_audit(0, self.values)
        last = {
            layout.RESTORED_FROM: own_name,
            DESCENT: encode(self._line.reach),
            records.TOTALS: encode(replace(saved, folded_below=min(floor, self._first_key))),
            records.EXCESS: encode(self._excess(floor)),
            records.OVERDRAWN: encode(dict(sorted(accounts.debts.items()))),
            records.TRACED_BELOW: encode(floor + MOST_KEYS_ALIVE),
            records.WHOLE_KEYS: encode(sorted(self._line.whole_keys)),
            records.OPEN_FROM: encode(min(floor, self._open_from)),
            records.FLOOR: encode(floor),
        }
        into.update(self.values | last)
        for part in in_parts(self._line.rows.under(*records.MANY)):
            into.update(part)


def _rank(copy: Contents) -> tuple[object, ...]:
    accounts = copy.accounts
    moved = sum(abs(grant.count) for grant in accounts.grants) + accounts.returned
    return copy.has_accounts, copy.mark, moved, accounts.folded.folded_below, copy.name


def _tell_federations_apart(unnamed: Sequence[Contents]) -> None:
    """A ledger that was never restored has no name, and after a theft the groups found a second."""
    names: dict[Contents, bytes] = {}
    for each in unnamed:
        kin = (it for it in names if it.has_grants_of(each) or each.has_grants_of(it))
        # One with no grant fits any, and so must not link two.
        own = (names[it] for it in kin if it.grants and not it.is_stranger_to(each))
        names[each] = next(own, each.name)
    if len({name for each, name in names.items() if each.grants}) > 1:
        for each, name in names.items():
            each.ledger = name


def _was_told_apart(copy: Contents, later: Contents) -> bool:
    """Whether an earlier restore took it in, under a name that the copy itself does not have."""
    marks = (mark for name, mark in later.descent.items() if 0 < len(name) < NAME_BYTES)
    return len(copy.ledger) < NAME_BYTES and copy.mark in marks and later.has_grants_of(copy)


def _lines(ranked: Sequence[Contents]) -> list[Line]:
    """One for each ledger that has something which no other holds."""
    furthest = {each.ledger: each for each in reversed(ranked)}.values()

    def holds(one: Contents, other: Contents) -> bool:
        is_same_federation = one.has_grants_of(other) and not one.is_stranger_to(other)
        is_kin = one.ledger == other.ledger or bool(other.ledger) or is_same_federation
        is_covered = is_kin and covers(one.reach, {other.ledger: other.mark})
        return is_covered or _was_told_apart(other, one)

    leads = [it for it in furthest if not any(by is not it and holds(by, it) for by in furthest)]
    lines = list(map(Line, leads))
    for line in lines:
        ours = line.furthest
        line.take_earlier([each for each in ranked if each is not ours and holds(ours, each)])
    return lines


def _with_lasting(line: Line, others: Sequence[Contents]) -> dict[str, bytes]:
    values, granted = line.values, _granted(line.values)
    for other in others:
        _add_grants(values, other.values)
        for key in only(other.values, records.GROUPS):
            values.setdefault(key, encode(Group()))
        # Its records may pay machines that were first seated after the furthest was copied.
        for key in only(other.values, records.PAYOUTS):
            values.setdefault(key, encode(0))
        for key, value in only(other.values, records.ORDERS, records.OWNERS).items():
            values.setdefault(key, value)
        _add_mandates(values, other.values)
        _add_signed_sets(values, other.values)
        values |= codes.later_lists(values, other.values)
        values |= codes.restored(values, codes.among(other.values))
    # A grant that the furthest lacks may have been drawn, with no copy to show it.
    line.allow_for(_granted(values) - granted)
    return values


def _granted(values: Mapping[str, bytes]) -> int:
    return read_audit(0, only(values, records.GROUPS)).granted


def _add_grants(values: dict[str, bytes], other: Mapping[str, bytes]) -> None:
    """Those that only `other` has, each with its change to the account."""
    ours = {it for key in values.keys() - other.keys() for it in halves(key, records.GRANTS)}
    for key in sorted(only(other, records.GRANTS).keys() - values.keys()):
        with contextlib.suppress(PeerFault):
            if ours.isdisjoint(halves(key, records.GRANTS)):
                grant = records.decode_grant(other[key])
                stored = values.get(account := records.GROUPS + grant.group, encode(Group()))
                after = records.decode_group(stored).more(grant.count)
                values |= {key: other[key], account: encode(after)}


def _add_mandates(values: dict[str, bytes], other: Mapping[str, bytes]) -> None:
    for key in (key for key in other if key.startswith(records.MANDATES)):
        values[key] = encode(records.joined_mandate(values.get(key), other[key]))


def _add_signed_sets(values: dict[str, bytes], other: Mapping[str, bytes]) -> None:
    for prefix in _SIGNED_SETS:
        held = {value for key, value in values.items() if key.startswith(prefix)}
        for key, value in other.items():
            if key.startswith(prefix) and value not in held:
                _, slash, page = key.removeprefix(prefix).partition("/")
                spare = prefix + hashlib.sha256(value).hexdigest() + slash + page
                values[spare if key in values else key] = value


def _agreed_floor(line: Line, accounts: Sequence[Contents]) -> int:
    """One damaged copy must not void every wallet. If it is right, a signed roster says so too.

    But a key whose fold has begun must stay retired. Books that keep pools have checksums as well.
    """
    copies = {each.name: each for each in accounts}.values()
    floors = {each: _noted_floor(each.values.get(records.FLOOR)) for each in copies}
    checked = (floors[each] for each in copies if each.accounts.folded.returns)
    folded_below = min(line.totals.folded_below, _noted_floor(line.values.get(records.FLOOR)))
    return max(min(sorted(floors.values())[-2:]), folded_below, *checked)


def _noted_floor(stored: bytes | None) -> int:
    """A replica could have written anything there, and a restore is the cure for that."""
    with contextlib.suppress(PeerFault):
        if (floor := records.number(stored)) <= _HIGHEST_FLOOR:
            return floor
    return 0
