"""All the accounts at one revision, and whether they add up."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import TypeVar

from blindpair.base.errors import PeerFault
from blindpair.ledger import records, stubs
from blindpair.ledger.records import Group, TokenId, Totals, Transfer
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

    @property
    def granted(self) -> int:
        return sum(group.granted for group in self.groups.values())

    @property
    def drawn(self) -> int:
        return sum(group.drawn for group in self.groups.values())

    @property
    def charged(self) -> int:
        spoilt = sum(key.startswith(records.TOKENS) for key in self.spoilt)
        return self.folded.charged + len(self._charges) + len(self.old_tokens) + spoilt

    @property
    def _charges(self) -> list[Record]:
        """A record that follows a stub is in the totals already."""
        return [record for record in self.tokens.values() if record.has_charge]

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
        """What should be in wallets, or expired there. Only their owners can confirm it."""
        return self.drawn - self.charged

    @property
    def minted(self) -> int:
        """The least that issuers have signed unpaid. Tokens are blind, so each that lies unspent
        in a wallet hides one more."""
        return max(0, -self.unspent - self.excess)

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
        groups = self.groups.values()
        granted = sum(grant.count for grant in self.grants)
        drawn = self.folded.drawn + sum(draw.count for draw in self.draws)
        yield not self.spoilt, "a record cannot be read"
        yield all(group.balance >= 0 for group in groups), "a group is overdrawn"
        yield granted == self.granted, "grants do not match balances"
        yield drawn == self.drawn, "draws do not match balances"
        shares = self.payouts.total() + self.unlisted
        yield shares == COMMITTEE_SIZE * self.paid, "payouts do not match the output"
        yield all(map(self._is_signed, self.tokens)), "a ticket is not its holder's"

    def _is_signed(self, token: TokenId) -> bool:
        """The gates have checked it, but a replica could have gone round them."""
        record = self.tokens[token]
        stub = stubs.find(self.sheets.get(stubs.sheet_key(token)), token)
        signed = [entry.ticket for entry in record.entries]
        # A retired key's stubs are folded before its records.
        first = stub.number if stub else signed[0].number if token.epoch < self.floor else 0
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
    return Audit(
        revision=revision,
        floor=under(records.FLOOR, str, records.number).get("", 0),
        groups=under(records.GROUPS, str, records.decode_group),
        grants=list(under(records.GRANTS, str, records.decode_transfer).values()),
        draws=list(under(records.DRAWS, str, records.decode_transfer).values()),
        tokens={token: each for token, each in tokens.items() if isinstance(each, Record)},
        folded=totals.get("", Totals()),
        folded_payouts=under(records.PAYOUTS, bytes.fromhex, records.number),
        old_tokens={token: each for token, each in tokens.items() if isinstance(each, Counter)},
        excess=under(records.EXCESS, str, records.number).get("", 0),
        sheets=under(records.STUBS, lambda rest: records.STUBS + rest, stubs.checked),
        unlisted=sum(each.shares for each in unlisted.values()),
        spoilt=spoilt,
    )


def _read_token(stored: bytes) -> Record | Counter[bytes]:
    try:
        return decode_record(stored)
    except PeerFault:
        return protocol5.pay(stored)
