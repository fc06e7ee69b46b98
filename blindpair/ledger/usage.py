"""How fast a group draws: the books add up each of its last days, for `blindpair status`."""

import contextlib
import math

from blindpair.base.codec import Count, Decoder, encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import layout, records
from blindpair.ledger.store import Store
from blindpair.protocol.affairs import Credit

_DAY_S = 86400
_DAYS = 7  # before today

_decode_days: Decoder[dict[int, int]] = Decoder(dict[Count, records.Amount])


def with_draw(stored: bytes | None, count: int, now_s: int) -> bytes:
    """The last day before the week stays, to show that the group is not new."""
    days, today = _read(stored), now_s // _DAY_S
    days[today] = min(days.get(today, 0) + count, records.MAX_TRANSFER)
    return encode(dict(sorted(days.items())[-_DAYS - 2 :]))


def drawn_a_day(stored: bytes | None, now_s: int) -> int:
    """Over the last week, or since the first draw, but over one day at the least."""
    days = _read(stored)
    first = max(min(days, default=0), now_s // _DAY_S - _DAYS)
    drawn = sum(count for day, count in days.items() if day >= first)
    return math.ceil(drawn / max(1, now_s / _DAY_S - first))


async def read_credit(store: Store, group: str, now_s: int) -> Credit:
    stored, days = await store.get_together([records.GROUPS + group, layout.USAGE + group])
    account = records.decode_group(stored.value) if stored else records.Group()
    rate = drawn_a_day(days.value if days else None, now_s)
    return Credit(now_s, max(0, account.granted), max(0, account.balance), rate)


def _read(stored: bytes | None) -> dict[int, int]:
    with contextlib.suppress(PeerFault):
        return _decode_days(stored or b"")
    return {}
