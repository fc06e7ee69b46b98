"""All the accounts at one revision, and whether they add up."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from typing import NamedTuple, TypeVar

from blindpair.base.errors import PeerFault
from blindpair.ledger import records, stubs
from blindpair.ledger.pile import Row, in_parts
from blindpair.ledger.records import Group, Returns, TokenId, Totals, Transfer
from blindpair.ledger.store import Store
from blindpair.protocol import tickets
from blindpair.protocol.tickets import Record, decode_record
from blindpair.protocol5 import records as protocol5

K = TypeVar("K")
V = TypeVar("V")

COMMITTEE_SIZE = 4


@dataclass(frozen=True, repr=False)
class Audit:
    revision: int
    floor: int
    groups: Mapping[str, Group]
    grants: list[Transfer]
    draws: list[Transfer]
    tokens: Mapping[TokenId, Record]
    folded: Totals
    folded_payouts: Mapping[bytes, int]
    old_tokens: Mapping[TokenId, Counter[bytes]] = field(default_factory=dict)  # protocol 5's pay
    excess: int = 0  # the most charges without a draw that restores can account for
    spoilt: Mapping[str, bytes] = field(default_factory=dict)  # by key, and in none of the above
    sheets: Mapping[str, bytes] = field(default_factory=dict)  # of stubs, by key
    unlisted: int = 0  # folded shares of machines that no roster seated
    shares: list[Transfer] = field(default_factory=list)  # folded draws that await their return
    cut_short: int = 0  # of the old tokens. Their charges are cancelled as they are folded.
    overdrawn: Mapping[str, int] = field(default_factory=dict)  # See `records.OVERDRAWN`.

    @property
    def granted(self) -> int:
        return sum(group.granted for group in self.groups.values())

    @property
    def debts(self) -> Counter[str]:
        """By group. See `Group`."""
        return -Counter({name: group.balance for name, group in self.groups.items()})

    @property
    def drawn(self) -> int:
        return sum(group.drawn for group in self.groups.values())

    @property
    def returned(self) -> int:
        return sum(group.returned for group in self.groups.values())

    @property
    def balances(self) -> int:
        return sum(group.balance for group in self.groups.values())

    @property
    def returns(self) -> Returns:
        """What an earlier release has folded counts as one pool."""
        folded = self.folded
        pool = records.Pool(folded.drawn, folded.charged)
        return folded.returns or Returns({folded.folded_below: pool})

    @property
    def charged(self) -> int:
        return self.folded.charged - self.returns.cancelled + self._unfolded_charges

    @property
    def _unfolded_charges(self) -> int:
        """A record that follows a stub is in the totals already."""
        spoilt = sum(key.startswith(records.TOKENS) for key in self.spoilt)
        charges = sum(record.has_charge for record in self.tokens.values())
        return charges + len(self.old_tokens) + spoilt

    @property
    def in_vain(self) -> int:
        """Of the charges that are not folded yet. They too are cancelled as they are folded."""
        return sum(record.is_in_vain for record in self.tokens.values())

    @property
    def paid(self) -> int:
        """Output tokens, for each of which a committee has been paid."""
        old = sum(shares.total() for shares in self.old_tokens.values()) // COMMITTEE_SIZE
        live = sum(sum(tickets.paid_output(record)) for record in self.tokens.values())
        return self.folded.paid + old + live

    @property
    def writes(self) -> int:
        """Of tokens' records that are not folded yet: one for each attempt."""
        return sum(len(record.entries) for record in self.tokens.values())

    @property
    def unspent(self) -> int:
        """Drawn and not charged, under the keys that are not folded yet. It is in wallets, or was
        lost from them, and only their owners can tell which."""
        folded = sum(pool.unspent for pool in self.returns.pools.values())
        return folded + sum(draw.count for draw in self.draws) - self._unfolded_charges

    @property
    def minted(self) -> int:
        """The least that issuers have signed unpaid. Tokens are blind, so each that lies unspent
        in a wallet hides one more."""
        beyond_draws = self.charged + self.returned - self.drawn
        return max(0, max(self.returns.unpaid, beyond_draws) - self.excess)

    @property
    def payouts(self) -> Counter[bytes]:
        """Shares earned by each machine's key."""
        shares = Counter(self.folded_payouts)
        for each in (*map(tickets.pay, self.tokens.values()), *self.old_tokens.values()):
            shares.update(each)
        return +shares

    def violations(self) -> list[str]:
        unpaid = ["more tokens are charged than were drawn"] if self.minted else []
        return self.contradictions() + unpaid

    def contradictions(self) -> list[str]:
        """No sound ledger has any, whatever its issuers and its office have done."""
        return [complaint for holds, complaint in self._rules() if not holds]

    def _rules(self) -> Iterator[tuple[bool, str]]:
        granted = sum(grant.count for grant in self.grants)
        drawn = self.folded.drawn + sum(draw.count for draw in self.draws)
        yield not self.spoilt, "a record cannot be read"
        is_explained = self.debts <= Counter(self.overdrawn)
        yield is_explained and self.debts.total() <= self.excess, "a group is overdrawn"
        yield granted == self.granted, "grants do not match balances"
        yield drawn == self.drawn, "draws do not match balances"
        accounted = self.balances + self.charged + self.unspent
        yield granted + self.returns.unpaid == accounted, "credit has vanished or appeared"
        pools, waiting = self.returns.pools, sum(share.count for share in self.shares)
        due = sum(pool.drawn - pool.shared for pool in pools.values())
        is_open = all(epoch >= self.folded.folded_below for epoch in pools)
        yield not self.folded.returns or (is_open and waiting == due), "returns do not match draws"
        shares = self.payouts.total() + self.unlisted
        yield shares == COMMITTEE_SIZE * self.paid, "payouts do not match the output"
        yield all(map(self._is_signed, self.tokens)), "a ticket is not its holder's"

    def _is_signed(self, token: TokenId) -> bool:
        """The books have checked it, unless it came from an earlier ledger."""
        record = self.tokens[token]
        stub = stubs.find(self.sheets.get(stubs.sheet_key(token)), token)
        signed = [entry.ticket for entry in record.entries]
        # A retired key's stubs are folded before its records, and a merge may bring one back.
        may_skip = token.epoch < self.floor or isinstance(record, tickets.Rival)
        first = max(stub.number if stub else 0, signed[0].number * may_skip)
        used = enumerate(signed, first)
        return all(it.number == at and it.is_signed_by(record.holder) for at, it in used)


async def take_audit(store: Store) -> Audit:
    revision = await store.revision()
    entries = await store.list(records.ROOT, revision)
    return read_audit(revision, {key: entry.value for key, entry in entries.items()})


def read_audit(revision: int, values: Mapping[str, bytes]) -> Audit:
    """One spoilt record must not hide the others. Only a replica or the office can write one."""
    spoilt: dict[str, bytes] = {}

    def under(prefix: str, name: Callable[[str], K], decode: Callable[[bytes], V]) -> dict[K, V]:
        found = {}
        for key, value in values.items():
            if key.startswith(prefix):
                try:
                    found[name(key.removeprefix(prefix))] = decode(value)
                except (PeerFault, ValueError):
                    spoilt[key] = value
        return found

    totals = under(records.TOTALS, str, records.decode_totals)
    unlisted = under(records.UNLISTED, str, records.decode_unlisted)
    tokens = under(records.TOKENS, TokenId.from_key, _read_token)
    old = {token: each for token, each in tokens.items() if isinstance(each, _Old)}
    return Audit(
        revision=revision,
        floor=under(records.FLOOR, str, records.number).get("", 0),
        groups=under(records.GROUPS, str, records.decode_group),
        grants=list(under(records.GRANTS, str, records.decode_grant).values()),
        draws=list(under(records.DRAWS, str, records.decode_transfer).values()),
        tokens={token: each for token, each in tokens.items() if isinstance(each, Record)},
        folded=totals.get("", Totals()),
        folded_payouts=under(records.PAYOUTS, bytes.fromhex, records.number),
        old_tokens={token: each.pay for token, each in old.items()},
        excess=under(records.EXCESS, str, records.number).get("", 0),
        sheets=under(records.STUBS, lambda rest: records.STUBS + rest, stubs.checked),
        unlisted=sum(each.shares for each in unlisted.values()),
        shares=list(under(records.SHARES, str, records.decode_transfer).values()),
        cut_short=sum(each.is_cut_short for each in old.values()),
        overdrawn=under(records.OVERDRAWN, str, records.decode_overdrawn).get("", {}),
        spoilt=spoilt,
    )


class Running:
    """Audits a ledger that is too large for memory. Give `update` all its rows, in any parts.

    Tokens' records are only read, and draws are kept as one sum.
    """

    def __init__(self) -> None:
        self._few, self._drawn, self._spoilt = dict[str, bytes](), 0, dict[str, bytes]()

    def update(self, values: Mapping[str, bytes]) -> Audit:
        """Returns the audit of just those of them that are `records.MANY`."""
        many = {key: it for key, it in values.items() if key.startswith(records.MANY)}
        self._few |= {key: it for key, it in values.items() if key not in many}
        part = read_audit(0, many)
        self._drawn += sum(draw.count for draw in part.draws)
        self._spoilt = self._spoilt or dict(part.spoilt)
        return part

    def audit(self) -> Audit:
        few = read_audit(0, self._few)
        return replace(
            few, draws=[Transfer("", self._drawn)], spoilt={**few.spoilt, **self._spoilt}
        )


def contradictions_in(rows: Iterable[Row]) -> list[str]:
    accounts = Running()
    for part in in_parts(rows):
        accounts.update(part)
    return accounts.audit().contradictions()


class _Old(NamedTuple):
    pay: Counter[bytes]
    is_cut_short: bool


def _read_token(stored: bytes) -> Record | _Old:
    try:
        return decode_record(stored)
    except PeerFault:
        return _Old(protocol5.pay(stored), protocol5.is_cut_short(stored))
