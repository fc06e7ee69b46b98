"""Calls as etcd's gate gets them."""

from typing import Any

from blindpair.ledger.etcd_line import transaction_of
from blindpair.ledger.store import Change, part_of


def transaction(change: Change, attempt_id: bytes) -> Any:
    return transaction_of(part_of(change, attempt_id))
