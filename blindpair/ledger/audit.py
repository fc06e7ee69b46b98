"""All the accounts at one revision, and whether they add up."""

from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from blindpair.ledger import records
from blindpair.ledger.meter import Meter, decode_meter, is_sound, payouts
from blindpair.ledger.records import Group, TokenId, Totals, Transfer
from blindpair.ledger.store import Store

COMMITTEE_SIZE = 4


@dataclass(frozen=True, repr=False)
class Audit:
    revision: int
    floor: int
    groups: Mapping[str, Group]
    grants: list[Transfer]
    draws: list[Transfer]
    meters: Mapping[TokenId, Meter]
    folded: Totals
    folded_payouts: Mapping[bytes, int]

    @property
    def drawn(self) -> int:
        return sum(group.drawn for group in self.groups.values())

    @property
    def charged(self) -> int:
        return self.folded.charged + len(self.meters)

    @property
    def debited(self) -> int:
        """Output tokens, for each of which a committee has been paid."""
        return self.folded.debited + sum(meter.debited for meter in self.meters.values())

    @property
    def unspent(self) -> int:
        """What should be in wallets, or expired there. Only their owners can confirm it."""
        return self.drawn - self.charged

    @property
    def payouts(self) -> Counter[bytes]:
        """Shares earned by each machine's key."""
        return Counter(self.folded_payouts) + payouts(self.meters.values())

    def violations(self) -> list[str]:
        return [complaint for holds, complaint in self._rules() if not holds]

    def _rules(self) -> Iterator[tuple[bool, str]]:
        groups = self.groups.values()
        granted = sum(grant.count for grant in self.grants)
        drawn = self.folded.drawn + sum(draw.count for draw in self.draws)
        yield all(group.balance >= 0 for group in groups), "a group is overdrawn"
        yield granted == sum(group.granted for group in groups), "grants do not match balances"
        yield drawn == self.drawn, "draws do not match balances"
        yield self.unspent >= 0, "more tokens are charged than were drawn"
        yield self.payouts.total() == COMMITTEE_SIZE * self.debited, "payouts do not match debits"
        yield all(map(is_sound, self.meters.values())), "a token has more than it bought"


async def take_audit(store: Store) -> Audit:
    revision = await store.revision()
    entries = await store.list(records.ROOT, revision)
    return read_audit(revision, {key: entry.value for key, entry in entries.items()})


def read_audit(revision: int, values: Mapping[str, bytes]) -> Audit:
    def under(prefix: str) -> list[tuple[str, bytes]]:
        size = len(prefix)
        return [(key[size:], value) for key, value in values.items() if key.startswith(prefix)]

    return Audit(
        revision=revision,
        floor=records.number(values.get(records.FLOOR)),
        groups={name: records.decode_group(value) for name, value in under(records.GROUPS)},
        grants=[records.decode_transfer(value) for _, value in under(records.GRANTS)],
        draws=[records.decode_transfer(value) for _, value in under(records.DRAWS)],
        meters={
            TokenId.from_key(name): decode_meter(value) for name, value in under(records.TOKENS)
        },
        folded=records.totals(values.get(records.TOTALS)),
        folded_payouts={
            bytes.fromhex(name): records.number(value) for name, value in under(records.PAYOUTS)
        },
    )
