"""Which of the ledger's keys each role may touch. `replica/gate.py` enforces it.

etcd has roles of its own, but 3.4.23 does not apply them inside a nested transaction, so any client
could still read everything (GHSA-rfx7-8w68-q57q).
"""

from typing import Any, NamedTuple

from blindpair.ledger import codes, records, reports, shapes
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
    "ledger": EVERYTHING,
}


def may_list(rights: Rights, request: Any) -> bool:
    """If both ends of a range begin with a prefix, so does every key between them."""
    shapes.check_listing(request)
    first, end = request.key.decode("latin-1"), request.range_end.decode("latin-1")
    return any(first.startswith(prefix) and end.startswith(prefix) for prefix in rights.scan)


def may_transact(rights: Rights, request: Any) -> bool:
    readable = (NO_KEY, *rights.get, *rights.scan, *rights.write)
    for part in shapes.read_batch(request):
        # Whether a comparison holds tells of its key too.
        if not all(key.startswith(readable) for key in (*part.reads, *part.versions, *part.values)):
            return False
        if not all(key.startswith(rights.write) for key in part.writes):
            return False
    return True
