"""A gateway's totals, read from its core when they are scraped."""

from collections.abc import Iterator, Mapping
from enum import Enum
from typing import Any

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from blindpair.gateway.core.desk import Desk


class DeskCollector(Collector):
    def __init__(self, desk: Desk) -> None:
        self._desk = desk

    def collect(self) -> Iterator[Metric]:
        desk = self._desk
        yield _counts("gateway_requests", "Requests that ended", "ending", desk.endings)
        yield _counts("gateway_mishaps", "Offers and attempts given up", "mishap", desk.mishaps)
        answers = CounterMetricFamily("gateway_answers", "By time taken", labels=["within_s"])
        for limit_s, count in desk.durations.items():
            answers.add_metric([str(limit_s)], count)
        yield answers
        yield GaugeMetricFamily("gateway_volunteers", "Volunteers with a lease", len(desk.slots))
        yield GaugeMetricFamily(
            "gateway_batch_wait_max_seconds", "Longest wait for a tick", desk.longest_batch_wait_s
        )


def _counts(name: str, about: str, label: str, counts: Mapping[Any, int]) -> Metric:
    family = CounterMetricFamily(name, about, labels=[label])
    for kind, count in counts.items():
        assert isinstance(kind, Enum)
        family.add_metric([kind.name.lower()], count)
    return family
