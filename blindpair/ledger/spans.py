"""Cuts a range of tokens, draws or payouts into short ones, wherever a cheater has crowded them.

etcd walks all that is left of a range for each page, so a listing takes the square of its length.
Counting walks it once, and a range is counted again only for each digit that its crowd shares.
"""

import itertools

from blindpair.ledger import records
from blindpair.ledger.store import Store

Span = tuple[bytes, bytes]

WALK_TIMEOUT_S = 60.0
CROWDED_BUCKET = 16  # records; an epoch with fewer in its first bucket is taken as one range
_MOST_IN_A_BUCKET = 1 << 15  # An honest one holds this many once its epoch has eight million.
_MOST_ELSEWHERE = 1 << 12
_LONGEST_KEY_BYTES = 100  # that a gateway or an issuer can write
_SYMBOLS = [bytes([each]) for each in b"/0123456789abcdef"]
_BUCKETS = [each.encode() for each in records.BUCKETS]


async def short_spans(store: Store, first: bytes, end: bytes) -> list[Span]:
    """In order, and together the whole range."""
    is_in_bucket = first[: _shared(first, end)].count(b"/") > records.TOKENS.count("/")
    most = _MOST_IN_A_BUCKET if is_in_bucket else _MOST_ELSEWHERE
    is_short = await store.count(first, end, WALK_TIMEOUT_S) <= most
    if is_short or not (cuts := _cuts(first, end)):
        return [(first, end)]
    parts = itertools.pairwise([first, *cuts, end])
    return [span for part in parts for span in await short_spans(store, *part)]


def _shared(first: bytes, end: bytes) -> int:
    """The length of their common prefix."""
    return next((at for at, symbol in enumerate(first) if end[at] != symbol), len(first))


def _cuts(first: bytes, end: bytes) -> list[bytes]:
    """One digit further than either end, or a whole bucket further than an epoch's number."""
    shared = _shared(first, end)
    stems = {key[:length] for key in (first, end) for length in range(shared, len(key) + 1)}
    cuts = {stem + symbol for stem in stems for symbol in _SYMBOLS}
    if first.endswith(b"/") and first.count(b"/") > records.TOKENS.count("/"):
        cuts = {first + bucket for bucket in _BUCKETS} | {first[:-1] + b"0"}
    return sorted(cut for cut in cuts if first < cut < end and len(cut) <= _LONGEST_KEY_BYTES)
