"""The keys that gateways, issuers and registries write, and how large their values may be."""

import re
from collections.abc import Iterable
from typing import NamedTuple

from blindpair.ledger import records
from blindpair.ledger.connection import MAX_REPLY_BYTES, MAX_REQUEST_BYTES
from blindpair.protocol.heartbeat import MAX_REQUEST_BYTES as MAX_REPORT_BYTES
from blindpair.protocol.rotation import BALLOTS

REPORTS = "status/gateway/"
COVER_DREW_AT = "status/cover"  # Unix time, written by the issuers
NOTICES = "registry/notice/"
UPHELD = "registry/upheld/"
VOTES = "registry/vote/"

_KB = 1 << 10
_MB = 1 << 20
_DIGEST = "[0-9a-f]{64}"
_NUMBER = "(0|[1-9][0-9]{0,9})"
_NAME = "[a-z0-9][a-z0-9./_-]{0,63}"
_OTHER_BYTES = _KB  # Only the office and the replicas write any other key.


class Kind(NamedTuple):
    prefix: str
    rest: str  # a pattern
    most_bytes: int
    writer: str
    is_own: bool = False  # The rest is the name of the writer's certificate, so each has one.


KINDS = (
    Kind(records.TOKENS, f"{_NUMBER}/{_DIGEST}", 5 * _KB, "gateway"),
    Kind(records.BATCHES, _DIGEST, 128 * _KB, "gateway", is_own=True),
    Kind(REPORTS, _DIGEST, 4 * _KB, "gateway", is_own=True),
    Kind(records.GROUPS, _NAME, _KB, "issuer"),
    Kind(records.DRAWS, f"{_NUMBER}/{_DIGEST}", _KB, "issuer"),
    Kind(BALLOTS, _DIGEST, _MB, "issuer", is_own=True),
    Kind(COVER_DREW_AT, "", _KB, "issuer"),
    Kind("registry/table/", f"{_NUMBER}/{_NUMBER}", 384 * _KB, "registry"),
    Kind("registry/table/", f"{_NUMBER}/agenda", 6 * _MB, "registry"),
    Kind(VOTES, f"{_NAME}/{_DIGEST}/[0-9]{{10}}", 257 * _KB, "registry"),
    Kind(NOTICES, _DIGEST, MAX_REPORT_BYTES + _KB, "registry"),
    Kind(UPHELD, _DIGEST, 2 * MAX_REPORT_BYTES, "registry"),
    Kind("registry/", "(chain|handover)", MAX_REQUEST_BYTES, "registry"),
)
_PATTERNS = [(re.compile(re.escape(kind.prefix) + kind.rest), kind) for kind in KINDS]

MOST_READ_BYTES = MAX_REPLY_BYTES * 7 // 8
"""What one call may read, were every value of the largest size. Each replica builds the reply to a
batch in memory, and again at each replay, so a larger one could end them all."""


def kind_of(key: str) -> Kind | None:
    for pattern, kind in _PATTERNS:
        if pattern.fullmatch(key):
            return kind
    return None


def most_bytes(keys: Iterable[str]) -> int:
    return sum(kind.most_bytes if (kind := kind_of(key)) else _OTHER_BYTES for key in keys)
