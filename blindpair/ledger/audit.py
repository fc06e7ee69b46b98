"""All the accounts at one revision, and whether they add up."""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import TypeVar

from blindpair.base.errors import PeerFault
from blindpair.ledger import records
from blindpair.ledger.meter import Meter, decode_meter, is_sound, payouts
from blindpair.ledger.records import Group, TokenId, Totals, Transfer
from blindpair.ledger.store import Store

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
    meters: Mapping[TokenId, Meter]
    folded: Totals
    folded_payouts: Mapping[bytes, int]
    spoilt: Mapping[str, bytes] = field(default_factory=dict)  # by key, and in none of the above

    @property
    def drawn(self) -> int:
        return sum(group.drawn for group in self.groups.values())

    @property
    def charged(self) -> int:
        spoilt = sum(key.startswith(records.TOKENS) for key in self.spoilt)
        return self.folded.charged + len(self.meters) + spoilt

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
        yield not self.spoilt, "a record cannot be read"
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
    """One spoilt record must not hide the others. Only a replica or the office can write one."""
    spoilt: dict[str, bytes] = {}

    def under(
        prefix: str, name: Callable[[str], K], decode: Callable[[bytes], V | None]
    ) -> dict[K, V]:
        found = {}
        for key, value in values.items():
            if key.startswith(prefix):
                with contextlib.suppress(PeerFault, ValueError):
                    if (record := decode(value)) is not None:
                        found[name(key.removeprefix(prefix))] = record
                        continue
                spoilt[key] = value
        return found

    totals = under(records.TOTALS, str, records.decode_totals)
    return Audit(
        revision=revision,
        floor=under(records.FLOOR, str, records.number).get("", 0),
        groups=under(records.GROUPS, str, records.decode_group),
        grants=list(under(records.GRANTS, str, records.decode_transfer).values()),
        draws=list(under(records.DRAWS, str, records.decode_transfer).values()),
        meters=under(records.TOKENS, TokenId.from_key, _read_meter),
        folded=totals.get("", Totals()),
        folded_payouts=under(records.PAYOUTS, bytes.fromhex, records.number),
        spoilt=spoilt,
    )


def _read_meter(stored: bytes) -> Meter | None:
    """One that breaks a limit is kept, for `violations` to name."""
    meter = decode_meter(stored)
    return meter if meter.entries else None
