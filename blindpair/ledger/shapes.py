"""The shapes of call that `store.py` makes, which are all that the gate passes on to etcd.

etcd checks little of a transaction before it is in the log. If applying it then panics, as an
unknown sort field does, every replica dies, and dies again at each replay.

So each is read into a request of `calls.py`, to which `rights.py` and `vetting.py` are applied.
"""

import contextlib
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from aetcd import rpc

from blindpair.base.errors import BlindpairError, ClientFault, PeerFault
from blindpair.ledger import layout, rights, vetting
from blindpair.ledger.calls import MAX_KEY_BYTES, NO_KEY, Listing, Part, payload
from blindpair.ledger.store import span_of
from blindpair.protocol.config import Config
from blindpair.protocol.privacy_pass import TokenKey
from blindpair.protocol.roster import Publication, Roster, decode_signed_roster

Look = Callable[[Any], Awaitable[Sequence[Any]]]
"""Takes a `RangeRequest` to this replica's own etcd, and returns the pairs found."""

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


class TokenKeys:
    """The token keys that the registries have published.

    A replica follows no roster. But each registry leaves one in the ledger whenever the keys
    change, and it is signed, so it does not matter who put it there.
    """

    def __init__(self, look: Look, config: Callable[[], Config]) -> None:
        self._look, self._config = look, config
        self.known: dict[tuple[int, bytes], TokenKey] = {}
        self._versions_read: dict[bytes, int] = {}

    def add(self, publication: Publication) -> None:
        self.known |= vetting.keys_in(publication)

    async def refresh(self) -> None:
        """Only rosters that have changed are read, since a gateway can make us look at will."""
        first, end = span_of(layout.HANDOVERS)
        for listed in await self._look(rpc.RangeRequest(key=first, range_end=end, keys_only=True)):
            if self._versions_read.get(listed.key) == listed.mod_revision:
                continue
            for pair in await self._look(rpc.RangeRequest(key=listed.key)):
                self._versions_read[pair.key] = pair.mod_revision
                with contextlib.suppress(BlindpairError):
                    roster = Roster(self._config(), decode_signed_roster(payload(pair.value)))
                    self.add(roster.listing.publication)


def check_range(caller: rights.Caller, request: Any) -> None:
    """It lowers the page's limit to what is sure to fit in a reply."""
    check_listing(request)
    listing = Listing(request.key, request.range_end, least_version=request.min_mod_revision)
    if most := rights.check_listing(caller, listing):
        request.limit = request.limit if 0 < request.limit < most else most


def check_batch(caller: rights.Caller, request: Any) -> list[Part]:
    """Returns its transactions, or none if the caller may do as it likes."""
    parts = read_batch(request)
    return parts if rights.check_batch(caller, parts, time.time()) else []


async def vet(batch: Any, parts: Sequence[Part], keys: TokenKeys, now_s: float) -> list[str]:
    """Disarm each transaction with a bad record, in `batch` and `parts`. Returns what was wrong.

    `parts` are what `check_batch` made of the batch.
    """
    complaints = []
    has_refreshed = False
    for operation, part in zip(batch.success, parts, strict=True):
        try:
            try:
                may_write = vetting.vet(part, keys.known, now_s)
            except vetting.UnknownKey:
                if has_refreshed:
                    raise
                await keys.refresh()
                has_refreshed = True
                may_write = vetting.vet(part, keys.known, now_s)
        except ClientFault as fault:
            complaints.append(str(fault))
            may_write = False
        if not may_write:
            _disarm(operation.request_txn, part)
    return complaints


def _disarm(transaction: Any, part: Part) -> None:
    """No key has a version below zero, so its caller hears that the comparison failed."""
    del transaction.success[:]
    del transaction.compare[:]
    transaction.compare.add(key=NO_KEY.encode(), target=rpc.Compare.MOD, mod_revision=-1)
    part.writes.clear()


def check_listing(request: Any) -> None:
    _require_only(request, _LISTING_FIELDS)


def read_batch(request: Any) -> list[Part]:
    """Raises `PeerFault` for any other shape. Unknown fields must have been discarded."""
    _require_only(request, _BATCH_FIELDS)
    if any(each.WhichOneof("request") != "request_txn" for each in request.success):
        raise PeerFault("a batch holds only transactions")
    return [_read_part(each.request_txn) for each in request.success]


def _read_part(transaction: Any) -> Part:
    part = Part()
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
