"""What each gateway says of its last hour, for the status page. Every count is rounded."""

import contextlib

from blindpair.base.codec import Count, Decoder, Message, encode
from blindpair.base.errors import PeerFault
from blindpair.ledger.layout import REPORTS
from blindpair.ledger.store import Store

PERIOD_S = 60


class HourlyReport(Message):
    at_s: Count  # Unix time
    answered: Count
    refused: Count
    failed: Count
    answered_within_s: dict[Count, Count]  # for each of a few times, how many took no longer


_decode_report: Decoder[HourlyReport] = Decoder(HourlyReport)


async def post_report(store: Store, report: HourlyReport) -> None:
    await store.overwrite({REPORTS + store.name: encode(report)})


async def read_reports(store: Store, now_s: float) -> list[HourlyReport]:
    """Of the gateways that are still posting."""
    found = []
    for entry in (await store.list(REPORTS)).values():
        with contextlib.suppress(PeerFault):
            found.append(_decode_report(entry.value))
    return [report for report in found if now_s - report.at_s < 3 * PERIOD_S]
