"""Lets issuers debit one account at the same time.

An issuer writes the account as its draws would leave the one that it read. If another has changed
it since, the same debit applies to what is there now. Otherwise all but one would try again.
"""

import contextlib

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import records
from blindpair.ledger.books.table import Draft
from blindpair.ledger.calls import ATTEMPT_ID_BYTES, Part, payload


def brought_up_to_date(draft: Draft, part: Part) -> Part:
    """Each draw still has a key that must be new, so no debit can apply twice."""
    if any(key.startswith(records.DRAWS) for key in part.writes):
        for key in [it for it in part.writes if it.startswith(records.GROUPS)]:
            with contextlib.suppress(PeerFault):
                part = _debiting(draft, part, key)
    return part


def _debiting(draft: Draft, part: Part, key: str) -> Part:
    row, read, written = draft.row(key), part.values.get(key), part.writes[key]
    if not (row and read and written) or row.version == part.versions.get(key):
        return part
    before, after, now = (records.decode_group(payload(it)) for it in (read, written, row.stored))
    count = after.drawn - before.drawn
    # Near the end of the credit the issuer must look again, since it spares some for other members.
    if count <= 0 or after != before.less(count) or now.balance < 2 * count:
        return part
    return replace(
        part,
        versions=part.versions | {key: row.version},
        values=part.values | {key: row.stored},
        writes=part.writes | {key: written[:ATTEMPT_ID_BYTES] + encode(now.less(count))},
    )
