"""Which writes a full ledger refuses. It refuses their batch, and a store sends the rest again."""

import contextlib

from blindpair.base.errors import PeerFault
from blindpair.ledger import layout, records
from blindpair.ledger.calls import Part, payload
from blindpair.protocol.tickets import decode_record


def needs_room(part: Part) -> bool:
    """A new charge, draw, grant or code does. A later ticket or a revocation never does."""
    new = (
        (key, payload(it)) for key, it in part.writes.items() if it and not part.versions.get(key)
    )
    return any(value and _is_unbounded(key) and not _follows_stub(key, value) for key, value in new)


def _is_unbounded(key: str) -> bool:
    kind = layout.kind_of(key)
    return kind is not None and kind.is_unbounded


def _follows_stub(key: str, value: bytes) -> bool:
    with contextlib.suppress(PeerFault):
        return key.startswith(records.TOKENS) and not decode_record(value).has_charge
    return False
