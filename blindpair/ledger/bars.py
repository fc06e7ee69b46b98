"""How a request that lost its gateway before the decision learns that it is, and stays, uncharged.

The lost gateway may only be frozen, or a relay may hold a copy of the submission. So that the token
has no record now says nothing of later. A client therefore names its undecided submissions as one
*series*. When a retry of that series finds no record, the same transaction *bars* the series, and
no debit of it is ever counted. The token itself is untouched, and can pay in any other series.

A token's bar is a key of its own, since its record would be a charge. It holds the series end to
end. Whatever else another gateway may write there bars nothing.
"""

from blindpair.ledger import meter
from blindpair.ledger.meter import Debit, Meter, Refusal, Write
from blindpair.protocol.polls import SERIES_BYTES

# The latest. Each costs an honest client the loss of a gateway, and nobody else can add one.
MOST_SERIES = 32


def series_of(write: Write) -> bytes:
    return write.series if isinstance(write, Debit) else b""


def apply(record: Meter | None, bar: bytes, write: Write) -> tuple[Meter | Refusal, bytes]:
    """Like `meter.apply`, with the token's bar before and after."""
    series = series_of(write)
    if series in (bar[at : at + SERIES_BYTES] for at in range(0, len(bar), SERIES_BYTES)):
        return Refusal.UNCHARGED, bar
    result = meter.apply(record, write)
    if series and result is Refusal.UNCHARGED:
        bar = (series + bar)[: MOST_SERIES * SERIES_BYTES]
    return result, bar
