"""The shapes of call that `store.py` makes, which are all that the gate passes on to etcd.

etcd checks little of a transaction before it is in the log. If applying it then panics, as an
unknown sort field does, every replica dies, and dies again at each replay.
"""

from typing import Any, NamedTuple

from aetcd import rpc

from blindpair.base.errors import PeerFault

MAX_KEY_BYTES = 256

_LISTING_FIELDS = frozenset(
    {"key", "range_end", "limit", "revision", "serializable", "keys_only", "count_only"}
    | {"min_mod_revision"}
)
_BATCH_FIELDS = frozenset({"success"})
_KEY_FIELDS = frozenset({"key"})
_PUT_FIELDS = frozenset({"key", "value"})
# Neither has `result`, which is EQUAL when it is left out. etcd takes an unknown one for true.
_VERSION_FIELDS = frozenset({"key", "target", "mod_revision"})
_VALUE_FIELDS = frozenset({"key", "target", "value"})


class Part(NamedTuple):
    """One of a batch's transactions. It writes only if all its comparisons hold."""

    versions: dict[str, int]  # compared
    values: dict[str, bytes]  # compared
    reads: list[str]
    writes: dict[str, bytes | None]  # None deletes


def check_listing(request: Any) -> None:
    _require_only(request, _LISTING_FIELDS)


def read_batch(request: Any) -> list[Part]:
    """Raises `PeerFault` for any other shape. Unknown fields must have been discarded."""
    _require_only(request, _BATCH_FIELDS)
    if any(each.WhichOneof("request") != "request_txn" for each in request.success):
        raise PeerFault("a batch holds only transactions")
    parts = [_read_part(each.request_txn) for each in request.success]
    # etcd tests all of a batch's comparisons first, so they say nothing of a second write.
    written = [key for part in parts for key in part.writes]
    if len(set(written)) != len(written):
        raise PeerFault("a batch writes one key twice")
    return parts


def _read_part(transaction: Any) -> Part:
    part = Part({}, {}, [], {})
    for compare in transaction.compare:
        if compare.target == rpc.Compare.MOD:
            _add(part.versions, _key(compare, _VERSION_FIELDS), compare.mod_revision)
        elif compare.target == rpc.Compare.VALUE:
            _add(part.values, _key(compare, _VALUE_FIELDS), compare.value)
        else:
            raise PeerFault("a comparison is of a version or a value")
    for operation in transaction.success:
        match operation.WhichOneof("request"):
            case "request_put":
                put = operation.request_put
                _add(part.writes, _key(put, _PUT_FIELDS), put.value)
            case "request_delete_range":
                _add(part.writes, _key(operation.request_delete_range, _KEY_FIELDS), None)
            case _:
                part.reads.append(_read_key(operation))
    part.reads.extend(map(_read_key, transaction.failure))
    return part


def _read_key(operation: Any) -> str:
    if operation.WhichOneof("request") != "request_range":
        raise PeerFault("only a read may stand here")
    return _key(operation.request_range, _KEY_FIELDS)


def _key(message: Any, fields: frozenset[str]) -> str:
    _require_only(message, fields)
    key: bytes = message.key
    if not 0 < len(key) <= MAX_KEY_BYTES or not key.isascii():
        raise PeerFault("a key is short, and in ASCII")
    return key.decode()


def _add(found: dict[str, Any], key: str, value: object) -> None:
    if key in found:
        raise PeerFault("a transaction repeats a key")
    found[key] = value


def _require_only(message: Any, fields: frozenset[str]) -> None:
    for field, _ in message.ListFields():
        if field.name not in fields:
            raise PeerFault("a call has a field that the store never sets")
