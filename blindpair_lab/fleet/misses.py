"""The tables of `times.md` that say why asks were refused, and why starts were late."""

from collections import Counter
from collections.abc import Iterable, Iterator

from blindpair_lab.fleet.meter import Window
from blindpair_lab.local.timing import Timings
from blindpair_lab.trial.history import Record
from blindpair_lab.trial.service import percentile

_LATE_S = 2.0

Row = dict[str, object]


def refused_asks(records: Iterable[Record]) -> Iterator[Row]:
    """Without the hints, which are random."""
    errors = (each.error or "" for each in records if each.outcome == "refused")
    told = Counter(error.partition(";")[0] for error in errors)
    return ({"The asker was told": error, "Asks": count} for error, count in told.most_common())


def refused_polls(window: Window, timings: Timings) -> Iterator[Row]:
    polls = Counter[tuple[str, str]]()
    for gateway, its in timings.refused.items():
        for it in (it for it in its if window.holds(it.at)):
            polls[gateway, it.cause] += it.polls
    for (gateway, cause), count in sorted(polls.items()):
        yield {"": gateway, "Cause": cause, "Polls": count}


def starts(window: Window, timings: Timings) -> Iterator[Row]:
    """A late start is put down to whichever of its two waits was further over the typical.

    Unlike the checker, this counts the waits for a ticket to open and for a committee's room.
    """
    for gateway, its in sorted(timings.gateways.items()):
        waits = [
            (it.left_at - it.queued_at, it.sent_at - it.left_at)
            for it in its
            if it.left_at is not None and it.sent_at is not None and window.holds(it.queued_at)
        ]
        if not waits:
            continue
        readings_s = [reading_s for _, reading_s in waits]
        longest_s = percentile([batch_s for batch_s, _ in waits], 99) or 0.0
        usual_s = percentile(readings_s, 50) or 0.0
        late = [(a - longest_s, b - usual_s) for a, b in waits if a + b > _LATE_S]
        yield {
            "": gateway,
            "Starts": len(waits),
            "From the boundary: typical, s": usual_s,
            "Last": max(readings_s),
            "Over 2 s: for the batch": sum(batch_s > reading_s for batch_s, reading_s in late),
            "For the reading": sum(batch_s <= reading_s for batch_s, reading_s in late),
        }
