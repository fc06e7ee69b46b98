"""What is published never moves with one request."""

from collections import Counter

import prometheus_client as prometheus

from blindpair.gateway.attempt import Ending
from blindpair.gateway.core import Totals
from blindpair.gateway.metrics import LastHour
from blindpair.net.metrics import STEP, Coarsened, Snapshot
from blindpair.protocol.polls import Reason


def test_counters_show_in_tens_and_a_rare_label_not_at_all() -> None:
    exact = prometheus.CollectorRegistry()
    requests = prometheus.Counter("requests", "", ["ending"], registry=exact)
    requests.labels("done").inc(29)
    requests.labels("failed").inc()
    lines = prometheus.generate_latest(Coarsened(exact)).decode().splitlines()
    assert [each for each in lines if each[0] != "#"] == ['requests_total{ending="done"} 20.0']


def test_scraping_faster_shows_nothing_new() -> None:
    requests, snapshot = prometheus.Counter("scraped_requests", ""), Snapshot()
    before = snapshot.read()
    requests.inc(5 * STEP)
    assert snapshot.read() == before != Snapshot().read()


def test_a_report_covers_an_hour_in_tens() -> None:
    last_hour, answered = LastHour(), []
    for minute in range(1, 121):
        endings = Counter({Ending.FINISHED: 3 * minute})
        totals = Totals(endings, Counter({Reason.BUSY: 1}), Counter({20: 3 * minute}))
        report = last_hour.report(totals, 60 * minute)
        assert (report.refused, report.answered_within_s[20]) == (0, report.answered)
        answered.append(report.answered)
    assert answered[:4] == [0, 0, 0, 10]
    assert set(answered[60:]) == {180}
