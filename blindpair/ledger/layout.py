"""The keys that each role writes, and how large their values may be."""

import functools
import re
from collections.abc import Iterable
from enum import Enum, auto
from typing import NamedTuple

from blindpair.ledger import records, stubs
from blindpair.ledger.calls import MAX_REPLY_BYTES
from blindpair.protocol import code_lists
from blindpair.protocol.roster import MAX_ROSTER_BYTES
from blindpair.protocol.rotation import BALLOTS

REPORTS = "status/gateway/"
COVER_DREW_AT = "status/cover"  # Unix time, written by the issuers
RESTORED_FROM = "status/restored-from"  # a hash of the copies that filled it, and its own name
UNCHECKED = RESTORED_FROM + "/unchecked"  # only in a salvage, if its rows had no checksums
CODES = "codes/"
CODE_HASHES = CODES + "hash/"
CODES_CHANGED = CODES + "changed"
CODE_LISTS = CODES + "list/"  # each signed by its group, and checked by `books/groups.py`
HALVES = CODES + "half/"  # what a group's codes share, sealed to that group
USAGE = "status/usage/"  # See `usage.py`.
PAY = "status/pay"
AGENDAS = "registry/agenda/"
STATEMENTS = "registry/statement/"
VOTES = "registry/vote/"
NOTICES = "registry/notice/"
ORDER = "registry/order/"
UPHELD = "registry/upheld/"
CHAINS = "registry/chain/"
HANDOVERS = "registry/handover/"

# A registry has only so many keys, and uses them again.
TABLES = 16  # each the agendas and statements of one configuration
VOTE_SLOTS = 4
VOTE_PAGES = 100
PAGES = 32  # of notices, and as many of upheld verdicts
PAGE_BYTES = 1 << 18
ORDER_SLOTS = 256
ORDER_NAMES = 32  # of the log's entries, in one slot
ORDER_HELD_S = 256

_KB = 1 << 10
_MB = 1 << 20
_DIGEST = "[0-9a-f]{64}"
_NUMBER = "(0|[1-9][0-9]{0,9})"
_NAME = "[a-z0-9][a-z0-9./_-]{0,63}"
_OTHER_BYTES = _KB  # Only the books or a restore write any other key.


class Owner(Enum):
    """Whose name follows the prefix. Nobody else may write that key."""

    CERTIFICATE = auto()
    GROUP = auto()


class Kind(NamedTuple):
    prefix: str
    rest: str  # a pattern, whose first group is the owner's name if there is one
    most_bytes: int
    writers: tuple[str, ...]
    owner: Owner | None = None
    is_unbounded: bool = False  # There is no limit to their number.
    held_s: int = 0  # If set, a value is dated (`dated.py`), and cannot be replaced for so long.


def _below(count: int) -> str:
    return f"(?:{'|'.join(map(str, range(count)))})"


_GATEWAY, _ISSUER, _REGISTRY, _OFFICE = ("gateway",), ("issuer",), ("registry",), ("office",)
_OWN = f"({_DIGEST})"
_VOTE = f"({_NAME}):{_below(VOTE_SLOTS)}(?:/{_below(VOTE_PAGES)})?"
_SHEET = f"{_NUMBER}/[0-9a-f]{{{stubs.KEY_DIGITS}}}"
_ORDER_SLOT = f"({_NAME}):{_below(ORDER_SLOTS)}"

KINDS = (
    # Sixteen tickets take under 4 KB, but a record of protocol 5 may be this large.
    Kind(records.TOKENS, f"{_NUMBER}/{_DIGEST}", 13 * _KB // 2, _GATEWAY, is_unbounded=True),
    Kind(records.STUBS, _SHEET, 4 * _KB, (), is_unbounded=True),
    Kind(records.BATCHES, _OWN, _KB, _GATEWAY, Owner.CERTIFICATE),
    Kind(REPORTS, _OWN, 4 * _KB, _GATEWAY, Owner.CERTIFICATE),
    Kind(records.GROUPS, _NAME, _KB, _ISSUER + _OFFICE, is_unbounded=True),
    Kind(records.DRAWS, f"{_NUMBER}/{_DIGEST}", _KB, _ISSUER, is_unbounded=True),
    Kind(BALLOTS, _OWN, _MB, _ISSUER, Owner.CERTIFICATE),
    Kind(COVER_DREW_AT, "", _KB, _ISSUER),
    Kind(AGENDAS, f"({_NAME}):{_below(TABLES)}", 2 * _MB, _REGISTRY, Owner.GROUP),
    Kind(STATEMENTS, f"({_NAME}):{_below(TABLES)}", 384 * _KB, _REGISTRY, Owner.GROUP),
    Kind(VOTES, _VOTE, PAGE_BYTES + _KB, _REGISTRY, Owner.GROUP),
    Kind(NOTICES, f"{_OWN}/{_below(PAGES)}", PAGE_BYTES + _KB, _REGISTRY, Owner.CERTIFICATE),
    Kind(ORDER, _ORDER_SLOT, 33 * ORDER_NAMES, _REGISTRY, Owner.GROUP, held_s=ORDER_HELD_S),
    Kind(UPHELD, f"{_OWN}/{_below(PAGES)}", PAGE_BYTES + _KB, _REGISTRY, Owner.CERTIFICATE),
    Kind(CHAINS, _OWN, MAX_ROSTER_BYTES + _KB, _REGISTRY, Owner.CERTIFICATE),
    Kind(HANDOVERS, _OWN, MAX_ROSTER_BYTES + _KB, _REGISTRY, Owner.CERTIFICATE),
    Kind(records.GRANTS, _DIGEST, _KB, _OFFICE, is_unbounded=True),
    Kind(records.ORDERS, _DIGEST, _KB, _OFFICE, is_unbounded=True),
    Kind(records.MANDATES, _NAME, 4 * _KB, _OFFICE, is_unbounded=True),
    Kind(CODE_HASHES, "(?s:.*)", _KB, _OFFICE, is_unbounded=True),
    Kind(CODES_CHANGED, "", _KB, _OFFICE),
    Kind(CODE_LISTS, _NAME, code_lists.MOST_BYTES + _KB, _ISSUER),
    Kind(HALVES, _NAME, _KB, _OFFICE),
    Kind(USAGE, _NAME, _KB, ()),
    Kind(PAY, "", _MB, _OFFICE),
)
_PATTERNS = [(re.compile(re.escape(kind.prefix) + kind.rest), kind) for kind in KINDS]

MOST_READ_BYTES = MAX_REPLY_BYTES * 7 // 8
"""What one call may read, were every value of the largest size. Each replica builds the reply to a
batch in memory, and again at each replay, so a larger one could end them all."""


@functools.lru_cache(maxsize=1 << 14)  # Each key of a batch is asked about several times.
def kind_of(key: str) -> Kind | None:
    for pattern, kind in _PATTERNS:
        if pattern.fullmatch(key):
            return kind
    return None


def owner_of(key: str) -> str:
    """For a key of a kind that has owners."""
    return next(found[1] for pattern, _ in _PATTERNS if (found := pattern.fullmatch(key)))


def most_call_bytes(role: str) -> int:
    """A batch of small writes, or one that replaces the role's largest value and shows the old."""
    largest = max((kind.most_bytes for kind in KINDS if role in kind.writers), default=0)
    return max(_MB, 2 * largest) + 128 * _KB


def most_bytes(keys: Iterable[str]) -> int:
    return sum(kind.most_bytes if (kind := kind_of(key)) else _OTHER_BYTES for key in keys)
