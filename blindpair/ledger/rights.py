"""Which of the ledger's keys each role may touch. `replica/gate.py` enforces it.

etcd has roles of its own, but 3.4.23 does not apply them inside a nested transaction, so any client
could still read everything (GHSA-rfx7-8w68-q57q).
"""

from typing import Any, NamedTuple

from blindpair.ledger import codes, records, reports
from blindpair.ledger.store import NO_KEY
from blindpair.protocol.rotation import BALLOTS

_REGISTRIES = "registry/"


class Rights(NamedTuple):
    """Each holds prefixes of keys."""

    get: tuple[str, ...] = ()  # read a key whose whole name the caller knows
    scan: tuple[str, ...] = ()  # read a range of keys
    write: tuple[str, ...] = ()  # put, delete or get one key


EVERYTHING = Rights(scan=("",), write=("",))

BY_ROLE = {
    # It cannot scan the tokens, so it reads the records only of those that it was shown.
    "gateway": Rights(
        get=(records.FLOOR,),
        scan=(records.BATCHES,),
        write=(records.TOKENS, records.BATCHES, reports.PREFIX),
    ),
    "issuer": Rights(
        get=(records.FLOOR,),
        scan=(codes.ROOT, BALLOTS),
        write=(records.GROUPS, records.DRAWS, BALLOTS, reports.COVER_DREW_AT),
    ),
    "registry": Rights(scan=(_REGISTRIES, BALLOTS), write=(_REGISTRIES,)),
    "office": EVERYTHING,
}


def may_read(rights: Rights, request: Any) -> bool:
    """`request` is a range or a comparison: whether a comparison holds tells of the key too."""
    if request.range_end:
        return _is_within(request, rights.scan)
    return _is_within(request, (NO_KEY, *rights.get, *rights.scan, *rights.write))


def may_transact(rights: Rights, transaction: Any) -> bool:
    """Both branches are checked, at every depth."""
    operations = (*transaction.success, *transaction.failure)
    return all(may_read(rights, each) for each in transaction.compare) and all(
        _may_operate(rights, each) for each in operations
    )


def _may_operate(rights: Rights, operation: Any) -> bool:
    match operation.WhichOneof("request"):
        case "request_range":
            return may_read(rights, operation.request_range)
        case "request_put":
            return _may_write(rights, operation.request_put.key)
        case "request_delete_range":
            request = operation.request_delete_range
            return not request.range_end and _may_write(rights, request.key)
        case "request_txn":
            return may_transact(rights, operation.request_txn)
    return False


def _may_write(rights: Rights, key: bytes) -> bool:
    return key.decode("latin-1").startswith(rights.write)


def _is_within(request: Any, prefixes: tuple[str, ...]) -> bool:
    """If both ends of a range begin with a prefix, so does every key between them."""
    first = request.key.decode("latin-1")
    if not request.range_end:
        return bool(first.startswith(prefixes))
    end = request.range_end.decode("latin-1")
    return any(first.startswith(prefix) and end.startswith(prefix) for prefix in prefixes)
