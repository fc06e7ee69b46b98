"""What each role may read and write in the ledger. `replica/gate.py` enforces it.

etcd has roles of its own, but 3.4.23 does not apply them inside a nested transaction, so any client
could still read everything (GHSA-rfx7-8w68-q57q).

A write to the accounts must compare the value that it replaces. So the gate sees both values, and
checks the step between them without reading: etcd applies it only if the old value is true.

A refusal fails a whole batch, which its sender repeats. So every rule here is one that the honest
writers keep, and the simulator holds them to it.
"""

from collections import Counter
from typing import Any, NamedTuple

from blindpair.base.errors import PeerFault
from blindpair.ledger import codes, layout, meter, records, shapes
from blindpair.ledger.credentials import Holder
from blindpair.ledger.layout import Kind
from blindpair.ledger.shapes import Part
from blindpair.ledger.store import ABSENT, NO_KEY, payload
from blindpair.protocol.rotation import BALLOTS

TRUSTED = frozenset({"office", "ledger"})  # They may make any call of a sound shape.

# Beside these, a role may read any one key that it may write. A gateway cannot scan the tokens, so
# it reads the records only of those that it was shown.
_GETS = {"gateway": (records.FLOOR,), "issuer": (records.FLOOR,), "registry": ()}
_SCANS = {
    "gateway": (records.BATCHES,),
    "issuer": (codes.ROOT, BALLOTS),
    "registry": (layout.NOTICES, layout.UPHELD, layout.VOTES, BALLOTS),
}
_GROWING = (records.TOKENS, records.DRAWS)
# Past the quota the issuers and registries go on, since only a new token key lets the ledger fold.
_FULL_FOR_ALL = 1.25


class Caller(NamedTuple):
    holder: Holder
    name: str  # of its certificate


def check_upkeep(caller: Caller, _request: object, _fullness: float) -> None:
    """Even the status is kept from the others, since the database's size follows the load."""
    _require(caller.holder.role in TRUSTED, "only the office and the replicas may look at etcd")


def check_reseating(caller: Caller, _request: object, _fullness: float) -> None:
    _require(caller.holder.role == "ledger", "only a replica may change etcd's members")


def check_listing(caller: Caller, request: Any, _fullness: float) -> None:
    """It lowers the page's limit to what is sure to fit in a reply."""
    shapes.check_listing(request)
    first: str = request.key.decode("latin-1")
    end: str = request.range_end.decode("latin-1")

    def is_within(prefix: str) -> bool:
        """If both ends of a range begin with a prefix, so does every key between them."""
        return first.startswith(prefix) and end.startswith(prefix)

    role = caller.holder.role
    _require(role in TRUSTED or any(map(is_within, _SCANS[role])), "this role may not scan those")
    if kind := next((kind for kind in layout.KINDS if is_within(kind.prefix)), None):
        most = layout.MOST_READ_BYTES // kind.most_bytes
        request.limit = request.limit if 0 < request.limit < most else most


def check_batch(caller: Caller, request: Any, fullness: float) -> None:
    """`fullness` is the share of the quota that is in use. etcd itself counts no nested put."""
    parts = shapes.read_batch(request)
    if caller.holder.role in TRUSTED:
        return
    # etcd loads the value to compare even a version.
    read_bytes = sum(layout.most_bytes({*part.reads, *part.versions}) for part in parts)
    _require(read_bytes <= layout.MOST_READ_BYTES, "a batch may read too much")
    for part in parts:
        _check_part(caller, part, fullness)


def _check_part(caller: Caller, part: Part, fullness: float) -> None:
    role = caller.holder.role
    _require(len(set(part.reads)) == len(part.reads), "a transaction reads one key twice")
    _require(part.values.keys() <= part.versions.keys(), "a value is compared with its version")
    for key in {*part.reads, *part.versions}.difference(part.writes):
        # Whether a comparison holds tells of its key too.
        kind = layout.kind_of(key)
        is_writer = kind is not None and kind.writer == role
        is_shown = key == NO_KEY or key in _GETS[role] or key.startswith(_SCANS[role])
        _require(is_writer or is_shown, "this role may not read that key")
    for key, value in part.writes.items():
        kind = layout.kind_of(key)
        if kind is None or kind.writer != role or not _is_callers(caller, kind, key):
            raise PeerFault("this caller may not write that key")
        if value is None:
            _require(role == "registry", "only a registry may delete")
            continue
        _require(len(value) <= kind.most_bytes, "the value is too large")
        _require(fullness < (1 if kind.prefix in _GROWING else _FULL_FOR_ALL), "the ledger is full")
        if kind.prefix == records.TOKENS:
            _check_meter(caller, _before(part, key), payload(value))
    if role == "issuer":
        _check_draws(part)


def _is_callers(caller: Caller, kind: Kind, key: str) -> bool:
    if kind.prefix == layout.VOTES:
        return key.rsplit("/", 2)[0] == kind.prefix + caller.holder.group
    return not kind.is_own or key == kind.prefix + caller.name


def _check_meter(caller: Caller, before: bytes | None, after: bytes) -> None:
    old, new = None if before is None else meter.decode_meter(before), meter.decode_meter(after)
    _require(meter.follows(old, new), "a token's record would go back")
    if old is not None:
        mark = meter.mark_of(caller.name)
        _require(meter.is_own_step(mark, old, new), "that attempt is another gateway's")


def _check_draws(part: Part) -> None:
    """Each is new, and each account changes by just the sum of those that name it."""
    counts, accounts = Counter[str](), {}
    for key, value in part.writes.items():
        if key.startswith(records.DRAWS):
            draw = records.decode_transfer(payload(value or b""))
            _require(_before(part, key) is None and draw.count > 0, "a draw is new, and positive")
            counts[records.GROUPS + draw.group] += draw.count
        elif key.startswith(records.GROUPS):
            accounts[key] = records.decode_group(payload(value or b""))
    _require(counts.keys() == accounts.keys(), "draws and accounts change together")
    for key, after in accounts.items():
        before = records.decode_group(_before(part, key) or b"")
        _require(after == before.less(counts[key]), "an account does not match its draws")


def _before(part: Part, key: str) -> bytes | None:
    """What the key holds if the transaction applies."""
    if key in part.values:
        return payload(part.values[key])
    _require(part.versions.get(key) == ABSENT, "a write to the accounts compares the old value")
    return None


def _require(holds: bool, complaint: str) -> None:
    if not holds:
        raise PeerFault(complaint)
