"""A copy of the accounts that outlives all three replicas. It holds totals, and no token.

No copy can know which tokens were spent after it was taken. So a restored ledger honours no token
at all from before: its floor is above every key that there has been.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.ledger import records
from blindpair.ledger.audit import read_audit
from blindpair.ledger.records import Totals
from blindpair.ledger.store import Store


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
        records.TOTALS: encode(replace(totals, folded_below=floor)),
        records.FLOOR: encode(floor),
    }
    await store.overwrite({key: value for key, value in values.items() if key not in last})
    await store.overwrite(last)
