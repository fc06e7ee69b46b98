"""Makes a new ledger's rows from every copy of the old one that survives.

`backup.py` and `salvage.py` make the copies.
"""

import contextlib
import hashlib
import heapq
import os
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import groupby, islice, permutations
from operator import ge, itemgetter
from typing import Protocol

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.ledger import codes, layout, outvoting, parting, records, stubs
from blindpair.ledger.audit import read_audit
from blindpair.ledger.backup import Sink, excess_after
from blindpair.ledger.records import Group
from blindpair.ledger.returning import Opening, epoch_of
from blindpair.protocol import counts
from blindpair.protocol.rotation import BALLOTS
from blindpair.protocol.tickets import decode_record

_HIGHEST_FLOOR = 2**32 - 2**15  # No rule reaches it, and there is room for more keys above it.
_LAST = {records.FLOOR, records.TOTALS, records.EXCESS}
_MANY = (records.TOKENS, records.STUBS)
_SIGNED_SETS = (layout.NOTICES, layout.UPHELD, BALLOTS)  # Their readers merge all that they find.
_TOKENS_AT_ONCE = 8000
_NAME_BYTES = 48  # of a restored ledger: a hash of its copies, and a random part


class Copy(Protocol):
    """It may be too large for memory, and is read more than once."""

    def items(self) -> Iterable[tuple[str, bytes]]: ...


class _Contents:
    """All of a copy but its tokens' records and stubs, of which there may be millions."""

    def __init__(self, copy: Copy) -> None:
        self.copy, self.values, hashed = copy, dict[str, bytes](), hashlib.sha256()
        self.records = Counter[int | None]()  # of tokens, by their epoch
        for key, value in copy.items():
            hashed.update(encode((key, value)))
            if key.startswith(records.TOKENS):
                self.records[epoch_of(key)] += 1
            if not key.startswith(_MANY):
                self.values[key] = value
        tokens = self.records.total()
        self.name, accounts = hashed.digest(), read_audit(0, self.values)
        self.ledger = self.values.pop(layout.RESTORED_FROM, b"")  # It tells one from the next.
        self.is_unchecked = self.values.pop(layout.UNCHECKED, None) is not None
        self.minted = accounts.minted
        self.has_records = bool(tokens or accounts.draws)
        self.folded_below = accounts.folded.folded_below
        self.folded = replace(accounts.folded, folded_below=0, returns=None)
        self._has_old_totals = accounts.folded.returns is None
        self.summary = encode((0, self.folded.drawn, self.folded.charged, self.folded.paid))
        # No write may lower this, or an older copy would pass for the furthest.
        self._moved = accounts.granted + 2 * accounts.taken_back.total() + accounts.drawn
        self.extent = self._moved + self.folded.charged + tokens, tokens
        self.sums = accounts.drawn, self.folded.charged + tokens
        self.has_accounts = not _LAST.isdisjoint(self.values)
        # Release 0.4.0 did not note how many of the charges had been folded.
        self.values.setdefault(records.EXCESS, encode(excess_after(accounts) + accounts.charged))
        self.excess = read_audit(0, {records.EXCESS: self.values[records.EXCESS]}).excess
        self.start: _Contents | None = None  # the rows that its ledger was restored with, if known
        self._is_left_out: Callable[[str], bool] = lambda _: False
        self._sums_below: dict[int, tuple[int, int, int]] = {}

    def meets(self, other: "_Contents") -> int | None:
        """An epoch such that, with all below it folded, the two would have the same totals.

        A key takes no draw or charge for a month before its fold. So two ledgers that parted in
        that month have the same under it, though only one of them may have folded it yet.
        """
        first = max(self.folded_below, other.folded_below)  # Its own fold may have begun.
        return next((it for it in (first, first + 1) if self._below(it) == other._below(it)), None)

    def has_folded_on_from(self, other: "_Contents") -> bool:
        """Whether this is a later copy of the same ledger, though a fold adds nothing to its
        extent. Totals of 0.6.0 or earlier may be damaged, so the other's records must explain them.
        """
        ours, theirs = ((it.drawn, it.charged, it.paid) for it in (self.folded, other.folded))
        is_ahead = ours != theirs and all(map(ge, (*ours, self._moved), (*theirs, other._moved)))
        if not (is_ahead and self.has_records and self.ledger == other.ledger):
            return False
        return not self._has_old_totals or self.meets(other) is not None

    def _below(self, epoch: int) -> tuple[int, int, int]:
        if epoch not in self._sums_below:
            drawn, charged, paid = self.folded.drawn, self.folded.charged, self.folded.paid
            kinds = (records.DRAWS, records.TOKENS)
            old = (it for it in self.copy.items() if _is_below(it[0], epoch, kinds))
            while values := dict(islice(old, _TOKENS_AT_ONCE)):
                part = read_audit(0, values)
                drawn += sum(draw.count for draw in part.draws)
                charged, paid = charged + part.charged, paid + part.paid
            self._sums_below[epoch] = drawn, charged, paid
        return self._sums_below[epoch]

    def leave_out(self, is_left_out: Callable[[str], bool]) -> None:
        self._is_left_out = is_left_out
        self.values = {key: it for key, it in self.values.items() if not is_left_out(key)}

    def began_with_totals_of(self, other: "_Contents") -> bool:
        """Then `has_folded` tells which of the other's draws and records it has counted."""
        return self.start is not None and self.start.folded == other.folded

    def has_folded(self) -> Callable[[str], bool]:
        """Of a key in a copy that it `began_with_totals_of`. That copy's sheets are its own too."""
        gone = {key for key, _ in self.start.copy.items()} if self.start else set()
        sheets = {}
        for key, value in self.copy.items():
            gone.discard(key)
            if key.startswith(records.STUBS):
                sheets[key] = value

        def is_counted(key: str) -> bool:
            with contextlib.suppress(PeerFault, ValueError):
                token = records.TokenId.from_key(key)
                if key.startswith(records.TOKENS) and stubs.find(
                    sheets.get(stubs.sheet_key(token)), token
                ):
                    return True
            return key.startswith(records.STUBS) or (
                key in gone and key.startswith(records.BY_EPOCH)
            )

        return is_counted

    def spells_out(self, later: "_Contents") -> bool:
        """Whether this has all that the later ledger's totals stand for.

        A backup of 0.5.0 had only totals. A ledger that began from one says so in its name, and
        all its records are its own. Only a ledger that was never restored here has no name.
        """
        began_so = later.ledger[_NAME_BYTES:] == later.summary
        drawn, charged = self.sums
        is_as_far = drawn >= later.folded.drawn and charged >= later.folded.charged
        return began_so and is_as_far and self.has_records and not self.ledger

    def overcounts(self, other: "_Contents") -> bool:
        """No sum checks the count of folded charges. But every fold of a charge adds to the pay,
        so a count that exceeds the draws is damage if another copy has that pay for fewer."""
        but_for_charges = replace(self.folded, charged=other.folded.charged)
        is_same_fold = (other.ledger, other.folded) == (self.ledger, but_for_charges)
        is_fewer = other.has_accounts and other.folded.charged < self.folded.charged
        return bool(self.minted) and is_same_fold and is_fewer

    def take_count_of(self, other: "_Contents") -> None:
        surplus, self.folded = self.folded.charged - other.folded.charged, other.folded
        self.extent = self.extent[0] - surplus, self.extent[1]
        self.sums = self.sums[0], self.sums[1] - surplus
        saved = records.totals(self.values[records.TOTALS])
        self.values[records.TOTALS] = encode(replace(saved, charged=other.folded.charged))

    def tokens(self) -> Iterator[tuple[str, bytes]]:
        many = (each for each in self.copy.items() if each[0].startswith(_MANY))
        return (each for each in many if not self._is_left_out(each[0]))


def _is_below(key: str, epoch: int, kinds: tuple[str, ...] = records.BY_EPOCH) -> bool:
    return key.startswith(kinds) and (found := epoch_of(key)) is not None and found < epoch


class Restore:
    """`members` are the codes that are known apart from the copies. `last_start` has the rows that
    the last restore made.

    `values` are all the rows but the tokens' records and stubs. Its caller may add to them.
    """

    def __init__(
        self,
        copies: Sequence[Copy],
        members: Mapping[str, str] | None = None,
        last_start: Copy | None = None,
    ) -> None:
        found = _with_their_start(list(map(_Contents, copies)), last_start)
        if not any(each.has_accounts for each in found):
            raise BadInput("none of those files holds the accounts: name the last backup too")
        self.name = hashlib.sha256(b"".join(sorted({each.name for each in found}))).digest()
        _mend_counts(found)

        def rank(copy: _Contents) -> tuple[bool, bool, tuple[int, int], bytes]:
            is_spelt_out = any(each.spells_out(copy) for each in found)
            return copy.has_accounts, not is_spelt_out, copy.extent, copy.name

        *others, furthest = _with_the_most_folded_last(sorted(found, key=rank))
        is_summary = not any(each.has_records or each.ledger for each in found)
        self._summary = furthest.summary if is_summary else b""
        parted = _parted(furthest, others)
        below, more = _take_sums(furthest, parted) if parted else (0, parting.Sums())
        self._floor = max(below, _agreed_floor(furthest, others))
        self._alike = _mergeable(furthest, others, parted)
        peers = [it for it in self._alike[1:] if it.has_accounts and it.ledger == furthest.ledger]
        loses_ties = furthest.is_unchecked and not all(it.is_unchecked for it in peers)
        values = outvoting.mended(furthest.values, [it.values for it in peers], loses_ties)
        for other in reversed(others):
            _add_transfers(values, other.values, records.GRANTS)
        values |= parting.added(values, more) if parted else {}
        for other in reversed(others):
            if other in self._alike:
                _add_transfers(values, other.values, records.DRAWS)
            if furthest.spells_out(other):
                values[records.EXCESS] = encode(max(furthest.excess, other.excess))
            for key in (key for key in other.values if key.startswith(records.GROUPS)):
                values.setdefault(key, encode(Group()))
            # Its records may pay machines that were first seated after the furthest was copied.
            for key in (key for key in other.values if key.startswith(records.PAYOUTS)):
                values.setdefault(key, encode(0))
            _add_mandates(values, other.values)
            _add_signed_sets(values, other.values)
            values |= codes.later_lists(values, other.values)
            values = codes.restored(values, codes.among(other.values))
        # A grant that the furthest lacks may have been drawn, with no copy to show it.
        if (granted := _granted(values) - _granted(furthest.values)) > 0:
            excess = read_audit(0, {records.EXCESS: values[records.EXCESS]}).excess
            values[records.EXCESS] = encode(excess + granted)
        self.values = values if members is None else codes.restored(values, members)
        self.values |= self._opened_pools()

    def _opened_pools(self) -> dict[str, bytes]:
        """The pools and the shares are the furthest copy's, as the groups' returns are. So each
        return has either happened there, or is still to come."""
        if not read_audit(0, _only(self.values, records.TOTALS)).folded.lacks_pools:
            return {}
        (opening := Opening()).update(self.values | {records.FLOOR: encode(self._floor)})
        for key, value in self._alike[0].tokens():
            if key.startswith(records.STUBS):
                opening.update({key: value})
        return opening.writes(is_restored=True)

    def _excess(self, floor: int) -> int:
        """The lost ledger may have folded any key below the floor, and the groups may have drawn
        what it returned, with no copy to show either."""
        accounts = read_audit(0, _only(self.values, records.EXCESS, records.TOTALS))
        unspent = Counter[int | None]({at: it.unspent for at, it in accounts.returns.pools.items()})
        for key, value in _only(self.values, records.DRAWS).items():
            with contextlib.suppress(PeerFault):
                unspent[epoch_of(key)] += records.decode_transfer(value).count
        unspent.subtract(self._alike[0].records)
        retired = (count for at, count in (+unspent).items() if at is not None and at < floor)
        # The furthest may have returned the credit of tokens that only a late copy knows as spent.
        furthest, *others = self._alike
        late = (
            it
            for it in others
            if furthest.folded != it.folded and furthest.began_with_totals_of(it)
        )
        spent = {key for it in late for key, _ in it.tokens() if _is_below(key, floor)}
        debts = read_audit(0, _only(self.values, records.GROUPS)).debts.total()
        return max(accounts.excess + sum(retired) + len(spent), debts)

    def floor(self, known: int) -> int:
        """No key that is `known` to be retired comes back."""
        return max(self._floor, known)

    def write(self, into: Sink, known_floor: int = 0) -> None:
        """All the rows, each once."""
        floor, saved = self.floor(known_floor), records.totals(self.values.get(records.TOTALS))
        # Another copy may have draws under a key that the furthest folded while it had none.
        first = min(floor, *(it.folded_below for it in self._alike if it.has_accounts))
        # The same copies may fill another ledger too.
        own_name = self.name + os.urandom(_NAME_BYTES - len(self.name)) + self._summary
        last = {
            layout.RESTORED_FROM: own_name,
            records.TOTALS: encode(replace(saved, folded_below=first)),
            records.EXCESS: encode(self._excess(floor)),
            records.FLOOR: encode(floor),
        }
        into.update(self.values | last)
        for part in _best_tokens(sorted(self._alike, key=lambda it: it.is_unchecked)):
            into.update(part)


def _parted(furthest: _Contents, others: Sequence[_Contents]) -> _Contents | None:
    """The furthest copy of another ledger, if only its sums can be merged."""
    other = next((it for it in reversed(others) if it.ledger != furthest.ledger), None)
    if not (other and (start := furthest.start or other.start)):
        return None
    has_more = other.has_records or other.sums > start.sums
    return other if has_more and not _can_join_by_name(furthest, other) else None


def _can_join_by_name(furthest: _Contents, other: _Contents) -> bool:
    is_alike = other.folded == furthest.folded or furthest.spells_out(other)
    return is_alike or furthest.meets(other) is not None or furthest.began_with_totals_of(other)


def _take_sums(furthest: _Contents, other: _Contents) -> tuple[int, parting.Sums]:
    """In place of its records under the keys that either has begun to fold. Those stay retired."""
    floors = (_noted_floor(each.values.get(records.FLOOR)) for each in (furthest, other))
    below = furthest.folded_below + (furthest.folded_below < max(floors))
    copies = (furthest.start or other.start or other, furthest, other)
    more = parting.beyond_start(*(parting.sums(each.copy.items(), below) for each in copies))
    other.leave_out(partial(_is_below, epoch=below))
    return below, more


def _mergeable(
    furthest: _Contents, others: Sequence[_Contents], parted: _Contents | None
) -> list[_Contents]:
    """The furthest, and the copies whose draws and records can be added to it.

    Unless two copies have folded the same, a record in one may be in the other's totals.
    """
    found = [furthest]
    for other in others:
        if parted and other.ledger == parted.ledger and other is not parted:
            continue  # Its records are in that one's sums.
        if other is parted or other.folded == furthest.folded or furthest.spells_out(other):
            found.append(other)
        elif other.has_records and other.ledger != furthest.ledger:
            if (epoch := furthest.meets(other)) is not None:
                other.leave_out(partial(_is_below, epoch=epoch))
            elif furthest.began_with_totals_of(other):
                other.leave_out(furthest.has_folded())
            else:
                raise BadInput(parting.CANNOT_MERGE)
            found.append(other)
    return found


def _with_the_most_folded_last(ranked: list[_Contents]) -> list[_Contents]:
    """In place of the furthest, if it is a later copy, or of another ledger and they can be merged.
    Its groups may have drawn what its fold returned, for which the furthest's have no room."""
    furthest = ranked[-1]
    for other in ranked:
        furthest = other if other.has_folded_on_from(furthest) else furthest
    ranked = [*(it for it in ranked if it is not furthest), furthest]
    ahead = [it for it in ranked if it.ledger != furthest.ledger and it.has_accounts]
    for other in reversed([it for it in ahead if it.folded.drawn > furthest.folded.drawn]):
        if not furthest.spells_out(other) and furthest.meets(other) is not None:
            return [*(it for it in ranked if it is not other), other]
    for other in reversed([it for it in ahead if it.folded != furthest.folded]):
        has_more = other.folded_below > furthest.folded_below and (other.start or furthest.start)
        if other.began_with_totals_of(furthest) or (
            has_more and not _can_join_by_name(furthest, other)
        ):
            return [*(it for it in ranked if it is not other), other]
    return ranked


def _with_their_start(copies: list[_Contents], rows: Copy | None) -> list[_Contents]:
    start = _Contents(rows) if rows is not None else None
    for each in copies:
        each.start = start if start and each.ledger == start.ledger != b"" else None
    return copies


def _mend_counts(copies: Sequence[_Contents]) -> None:
    for one, other in permutations(copies, 2):
        if one.overcounts(other):
            one.take_count_of(other)


def _best_tokens(copies: Sequence[_Contents]) -> Iterator[dict[str, bytes]]:
    """Of each record or sheet, the one with most tickets, and then the one that most copies hold.

    Every copy has its records in the order of their keys, and then its sheets.
    """

    def place(item: tuple[str, bytes]) -> tuple[bool, str]:
        return item[0].startswith(records.STUBS), item[0]

    def best(key: str, held: list[bytes]) -> bytes:
        if len(set(held)) == 1:
            return held[0]
        most = max(held, key=lambda value: (_tickets(key, value), held.count(value)))
        return _with_all_counts(most, held) if key.startswith(records.TOKENS) else most

    by_key = groupby(heapq.merge(*(each.tokens() for each in copies), key=place), itemgetter(0))
    while True:
        part: dict[str, list[bytes]] = {}
        for key, items in islice(by_key, _TOKENS_AT_ONCE):
            part.setdefault(key, []).extend(value for _, value in items)
        if not part:
            return
        yield {key: best(key, held) for key, held in part.items()}


def _with_all_counts(stored: bytes, copies: Sequence[bytes]) -> bytes:
    """Each is signed, so no copy can take pay away with one."""
    for other in copies:
        with contextlib.suppress(PeerFault):
            record = decode_record(stored)
            counted = counts.filed(record, counts.counts_in(decode_record(other)))
            stored = stored if counted == record else encode(counted)
    return stored


def _granted(values: Mapping[str, bytes]) -> int:
    return read_audit(0, _only(values, records.GROUPS)).granted


def _only(values: Mapping[str, bytes], *prefixes: str) -> dict[str, bytes]:
    return {key: value for key, value in values.items() if key.startswith(prefixes)}


def _tickets(key: str, value: bytes) -> int:
    with contextlib.suppress(PeerFault):
        return len(decode_record(value).entries) if key.startswith(records.TOKENS) else 0
    return 0


def _add_transfers(values: dict[str, bytes], other: Mapping[str, bytes], prefix: str) -> None:
    """The grants or the draws that only `other` has, each with its change to the account."""
    # A name is a hash, so two that share a half are one name, of which a disk has damaged one copy.
    ours = {half for key in values.keys() - other.keys() for half in _halves(key, prefix)}
    lacking = {}
    for key in sorted(key for key in other.keys() - values.keys() if key.startswith(prefix)):
        with contextlib.suppress(PeerFault):
            if ours.isdisjoint(_halves(key, prefix)):
                lacking[key] = records.transfer_at(key, other[key])
    for key, transfer in lacking.items():
        with contextlib.suppress(PeerFault):
            account = records.GROUPS + transfer.group
            group = records.decode_group(values.get(account, encode(Group())))
            # A group may have drawn the same credit before and after an earlier restore.
            move = group.more if prefix == records.GRANTS else group.less
            if (after := move(transfer.count)) is not None:
                values |= {key: other[key], account: encode(after)}


def _halves(key: str, prefix: str) -> tuple[str, ...]:
    return (key[-64:-32], key[-32:]) if key.startswith(prefix) and len(key) > 64 else ()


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


def _agreed_floor(furthest: _Contents, others: Sequence[_Contents]) -> int:
    """One damaged copy must not void every wallet. If it is right, a signed roster says so too."""
    copies = {each.name: each for each in (furthest, *others) if each.has_accounts}
    floors = [_noted_floor(each.values.get(records.FLOOR)) for each in copies.values()]
    folded_below = read_audit(0, furthest.values).folded.folded_below
    return max(min(sorted(floors)[-2:]), min(folded_below, floors[0]))


def _noted_floor(stored: bytes | None) -> int:
    """A replica could have written anything there, and a restore is the cure for that."""
    with contextlib.suppress(PeerFault):
        if (floor := records.number(stored)) <= _HIGHEST_FLOOR:
            return floor
    return 0
