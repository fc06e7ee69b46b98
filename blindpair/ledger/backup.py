"""A copy of the accounts that outlives all three replicas. It holds totals, and no token.

No copy can know which tokens were spent after it was taken. So a restored ledger honours no token
at all from before: its floor is above every key that there has been.
"""

from collections.abc import Mapping

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.ledger import records
from blindpair.ledger.audit import read_audit
from blindpair.ledger.records import Totals
from blindpair.ledger.store import ABSENT, Change, Store

_SLICE_KEYS = 100


async def copy_accounts(store: Store) -> dict[str, bytes]:
    """As they would be with every epoch folded."""
    values = {key: entry.value for key, entry in (await store.list(records.ROOT)).items()}
    audit, kept = read_audit(0, values), (records.GROUPS, records.GRANTS)
    return {
        **{key: value for key, value in values.items() if key.startswith(kept)},
        **{records.payout_key(key): encode(shares) for key, shares in audit.payouts.items()},
        records.TOTALS: encode(Totals(0, audit.drawn, audit.charged, audit.debited)),
    }


async def restore(store: Store, values: Mapping[str, bytes], floor: int) -> None:
    """Into a new ledger that nobody else can reach yet. If it is interrupted, repeat it."""
    if await store.list(records.TOKENS) or await store.list(records.DRAWS):
        raise BadInput("this ledger is in use, so nothing may be restored into it")
    totals = records.decode_totals(values[records.TOTALS])
    last = {
        records.TOTALS: encode(Totals(floor, totals.drawn, totals.charged, totals.debited)),
        records.FLOOR: encode(floor),
    }
    rest = [(key, value) for key, value in values.items() if key not in last]
    for start in range(0, len(rest), _SLICE_KEYS):
        await _overwrite(store, dict(rest[start : start + _SLICE_KEYS]))
    await _overwrite(store, last)


async def _overwrite(store: Store, values: Mapping[str, bytes]) -> None:
    entries = zip(values, await store.get_together(list(values)), strict=True)
    versions = {key: entry.version if entry else ABSENT for key, entry in entries}
    if not await store.commit(Change(versions, values)):
        raise Unavailable("somebody else is writing to the new ledger")
