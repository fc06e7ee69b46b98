"""A gateway's totals: for its operator to scrape, and made coarse enough to publish."""

from collections import Counter, deque
from collections.abc import Iterator, Mapping

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from blindpair.gateway.attempt import Ending
from blindpair.gateway.core import Core, Totals
from blindpair.ledger.reports import PERIOD_S, HourlyReport
from blindpair.net.metrics import coarse
from blindpair.protocol.polls import Reason

_DURATIONS_S = (5, 10, 20, 30, 45, 60, 90)
_WINDOW_S = 3600
_TURNED_AWAY = (Reason.BUSY, Reason.TOO_LONG, Reason.OLD_EPOCH)


class CoreCollector(Collector):
    def __init__(self, core: Core) -> None:
        self._core = core

    def collect(self) -> Iterator[Metric]:
        core, totals = self._core, self._core.totals
        endings = {ending.name: count for ending, count in totals.endings.items()}
        refusals = {reason.name: count for reason, count in totals.refusals.items()}
        answers = {str(limit_s): _answered_within(totals, limit_s) for limit_s in _DURATIONS_S}
        yield _counts("gateway_attempts", "Attempts that ended", "ending", endings)
        yield _counts("gateway_refusals", "Refusals of newcomers", "reason", refusals)
        yield _counts("gateway_answers", "By time taken", "within_s", answers)
        yield CounterMetricFamily("gateway_adoptions", "Begun elsewhere", totals.adoptions)
        yield GaugeMetricFamily("gateway_volunteers", "Linked to us", len(core.health.volunteers))
        yield GaugeMetricFamily(
            "gateway_batch_wait_max_seconds", "Longest wait for a batch", core.queue.longest_wait_s
        )
        yield GaugeMetricFamily(
            "gateway_ledger_wait_max_seconds",
            "Longest wait for the ledger, after the batch",
            totals.longest_ledger_wait_s,
        )


class LastHour:
    """Totals are rounded before they are subtracted, so no two reports differ by one request."""

    def __init__(self) -> None:
        self._history: deque[Counter[str | int]] = deque([Counter()], _WINDOW_S // PERIOD_S + 1)

    def report(self, totals: Totals, now_s: float) -> HourlyReport:
        """Call it once a period, with the totals since the start."""
        counts: dict[str | int, int] = {
            "answered": totals.endings[Ending.FINISHED],
            "refused": sum(totals.refusals[reason] for reason in _TURNED_AWAY),
            "failed": totals.endings[Ending.LATE],
            **{limit_s: _answered_within(totals, limit_s) for limit_s in _DURATIONS_S},
        }
        self._history.append(Counter({name: coarse(count) for name, count in counts.items()}))
        hour = self._history[-1] - self._history[0]
        within = {limit_s: hour[limit_s] for limit_s in _DURATIONS_S}
        return HourlyReport(int(now_s), hour["answered"], hour["refused"], hour["failed"], within)


def _answered_within(totals: Totals, limit_s: int) -> int:
    """Classes are summed before they are rounded, or a thin tail of slow answers would vanish."""
    return sum(count for took_s, count in totals.durations.items() if took_s <= limit_s)


def _counts(name: str, about: str, label: str, counts: Mapping[str, int]) -> Metric:
    family = CounterMetricFamily(name, about, labels=[label])
    for kind, count in counts.items():
        family.add_metric([kind.lower()], count)
    return family
