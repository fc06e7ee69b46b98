"""Lets issuers debit one account at the same time.

An issuer writes the account as its draws would leave the one that it read. If another has changed
it since, the same debit applies to what is there now. Otherwise all but one would try again.
The same goes for the office, which a busy group's draws could keep out for good.
"""

import contextlib

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import records
from blindpair.ledger.books.table import Draft
from blindpair.ledger.calls import ATTEMPT_ID_BYTES, Part, payload


def brought_up_to_date(draft: Draft, part: Part) -> Part:
    """Each draw or grant still has a key that must be new, so none can apply twice."""
    if any(key.startswith((records.DRAWS, records.GRANTS)) for key in part.writes):
        for key in [it for it in part.writes if it.startswith(records.GROUPS)]:
            with contextlib.suppress(PeerFault):
                part = _as_of_now(draft, part, key)
    return part


def _as_of_now(draft: Draft, part: Part, key: str) -> Part:
    row, read, written = draft.row(key), part.values.get(key), part.writes[key]
    if not (row and read and written) or row.version == part.versions.get(key):
        return part
    before, after, now = (records.decode_group(payload(it)) for it in (read, written, row.stored))
    drawn, granted = after.drawn - before.drawn, after.granted - before.granted
    is_one_step = after == (before.less(drawn) if drawn > 0 else before.more(granted))
    # Near the end of the credit its writer must look again, as an issuer spares some for others.
    if not is_one_step or now.balance < 2 * max(drawn, -granted):
        return part
    now = replace(now, drawn=now.drawn + drawn, granted=now.granted + granted)
    records.decode_group(encode(now))  # It raises if a sum is out of range.
    return replace(
        part,
        versions=part.versions | {key: row.version},
        values=part.values | {key: row.stored},
        writes=part.writes | {key: written[:ATTEMPT_ID_BYTES] + encode(now)},
    )
