"""report.html: one file, with no script and nothing fetched."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from html import escape

from blindpair_lab.trial.history import Blow, Record
from blindpair_lab.trial.report import Privacy, Report

_WIDTH, _HEIGHT = 960, 280
_LEFT, _RIGHT, _TOP, _BOTTOM = 44, 16, 26, 28
_BUCKETS = 40
_DOTS_MAX = 4000  # of each colour
_VIOLATIONS_SHOWN = 100
_STYLE = """
body { font: 16px/1.5 system-ui, sans-serif; color: #1f2933; background: #fff;
  max-width: 60rem; margin: 2.5rem auto; padding: 0 1rem }
h1 { font-size: 1.7rem; margin: 0 } h2 { font-size: 1.1rem; margin: 2.2rem 0 0.2rem }
p { margin: 0.2rem 0; color: #52606d } .held { color: #1b7a4b } .broken { color: #b42318 }
dl { display: grid; grid-template-columns: repeat(auto-fill, minmax(10.5rem, 1fr));
  gap: 1rem; margin: 1.6rem 0 } dl div { border-top: 1px solid #d9dee3; padding-top: 0.4rem }
dt { font-size: 0.82rem; color: #52606d } dd { margin: 0; font-size: 1.35rem }
table { border-collapse: collapse; width: 100% } th { font-weight: 600 }
td, th { text-align: left; padding: 0.25rem 1rem 0.25rem 0; border-bottom: 1px solid #e9ecef }
svg { width: 100%; height: auto } text { font-size: 12px; fill: #52606d; text-anchor: middle }
.grid { stroke: #e9ecef } .fault { fill: #b42318; opacity: 0.1 } text.mark { fill: #b42318 }
.key { font-size: 0.85rem } .key span { margin-right: 1.2rem; white-space: nowrap }
"""
_BLUE, _GREEN, _RED, _AMBER, _GREY = "#1f6feb", "#1b9e77", "#b42318", "#d98a00", "#9aa5b1"

Points = list[tuple[float, float]]


def render(report: Report, records: list[Record]) -> str:
    ends = [r.ended_at or r.sent_at for r in records] + [blow.at for blow in report.faults]
    span_s = max([1.0, *ends])
    return "\n".join(
        [
            '<!doctype html><html lang="en"><meta charset="utf-8">',
            '<meta name="viewport" content="width=device-width, initial-scale=1">',
            f"<title>Blindpair trial</title><style>{_STYLE}</style>",
            *_heading(report),
            _figures(report),
            *_condition_table(report),
            "<h2>Latency</h2><p>Seconds that each ask took, by when it was sent.</p>",
            _plot(_latencies(records), report.faults, span_s, as_lines=False),
            "<h2>Throughput</h2><p>Asks a second.</p>",
            _plot(_rates(records, span_s), report.faults, span_s, as_lines=True),
            *_fault_table(report.faults),
            *_audit_table(report.audit),
            "</html>",
        ]
    )


def _heading(report: Report) -> Iterator[str]:
    if report.broken:
        yield f'<h1 class="broken">Promises broken: {len(report.broken)}</h1>'
    else:
        yield '<h1 class="held">Every promise held</h1>'
    if missed := report.missed_conditions:
        yield f'<h1 class="broken">Conditions of service missed: {len(missed)}</h1>'
    delay = "" if (ms := report.round_trip_ms) is None else f", with a {ms:g} ms round trip"
    yield (
        f"<p>A Blindpair trial of {report.asks} asks, on {report.cores} cores: {report.volunteers} "
        f"volunteers of {report.seats} seats{delay}.</p>"
    )
    if not report.ledger_checked:
        yield '<p class="broken">The ledger had no majority, so its last charges are unchecked.</p>'
    for violation in report.broken[:_VIOLATIONS_SHOWN]:
        yield f'<p class="broken">{escape(violation)}</p>'


def _figures(report: Report) -> str:
    figures = {
        "Finished": report.finished,
        "Failed": report.failed,
        "Refused": report.refused,
        "Invalid / hung up": f"{report.invalid} / {report.hung_up}",
        "Wrong": report.wrong,
        "Answers a second": _amount(report.answers_per_s),
        "Finish, median": _amount(report.finish_p50_s, "s"),
        "Finish, p99": _amount(report.finish_p99_s, "s"),
        "First token, p99": _amount(report.first_token_p99_s, "s"),
        "Longest batch wait": _amount(report.batch_wait_max_s, "s"),
        "Longest ledger wait": _amount(report.ledger_wait_max_s, "s"),
        "Ledger writes, an answer": _amount(report.ledger_writes_per_answer),
        "Processor, an answer": _amount(report.core_s_per_answer, "core-s"),
        "Traffic, an answer": _amount(report.mb_per_answer, "MB"),
        "A client's traffic, an answer": _amount(report.client_mb_per_answer, "MB"),
        "Retries": report.retries,
        "Corruptions / evicted": f"{report.corruptions} / {report.cheaters_evicted}",
        "Forged / stopped by the device": f"{report.forgeries} / {report.stopped_by_device}",
        "Charges doubled / lost": f"{report.double_charges} / {report.lost_charges}",
    }
    if report.link_rate is not None:
        figures["Linked / by guessing"] = f"{report.link_rate:.2%} / {report.link_chance:.2%}"
    cells = (f"<div><dt>{name}</dt><dd>{value}</dd></div>" for name, value in figures.items())
    return f"<dl>{''.join(cells)}</dl>"


def _condition_table(report: Report) -> Iterator[str]:
    yield "<h2>Conditions of service</h2><p>The rate of answers counts only if all hold.</p>"
    yield "<table><tr><th>Figure<th>Measured<th>Limit<th>Verdict"
    for name, condition in report.conditions.items():
        verdict = '<td class="held">held' if condition.held else '<td class="broken">missed'
        yield f"<tr><td>{name}<td>{_amount(condition.figure)}<td>{condition.limit:g}{verdict}"
    yield "</table>"


def _audit_table(audit: Privacy | None) -> Iterator[str]:
    if audit is None:
        return
    searched = ", ".join(f"{place} {size:,.1f} MB" for place, size in audit.searched_mb.items())
    yield (
        f"<h2>Who held what</h2><p>{audit.machines} machines of {audit.operators} operators were "
        f"searched: {searched}. Prompts too short or common to seek: {audit.prompts_unsought}.</p>"
    )
    yield "<table><tr><th>Role</th><th>Found on some machine, of some question</th></tr>"
    for role, held in audit.held.items():
        yield f"<tr><td>{role}</td><td>{', '.join(held) or 'nothing'}</td></tr>"
    yield "</table>"


def _amount(value: float | None, unit: str = "") -> str:
    return "none" if value is None else f"{value:.3g} {unit}".strip()


def _latencies(records: list[Record]) -> dict[tuple[str, str], Points]:
    def took(*outcomes: str) -> Points:
        ended = (record for record in records if record.outcome in outcomes)
        return [(r.sent_at, (r.ended_at or r.sent_at) - r.sent_at) for r in ended]

    firsts = [(r.sent_at, r.pieces[0].at - r.sent_at) for r in records if r.pieces]
    return {
        ("first token", _GREEN): firsts,
        ("finished", _BLUE): took("finished"),
        ("refused", _AMBER): took("refused"),
        ("failed", _RED): took("failed", "dropped"),
    }


def _rates(records: list[Record], span_s: float) -> dict[tuple[str, str], Points]:
    bucket_s = max(2, math.ceil(span_s / _BUCKETS))

    def rate(times: Iterable[float | None]) -> Points:
        counts = Counter(int((at or 0) // bucket_s) for at in times)
        return [
            (min(span_s, (bucket + edge) * bucket_s), counts[bucket] / bucket_s)
            for bucket in range(int(span_s // bucket_s) + 1)
            for edge in (0, 1)
        ]

    return {
        ("sent", _GREY): rate(record.sent_at for record in records),
        ("refused", _AMBER): rate(r.ended_at for r in records if r.outcome == "refused"),
        ("finished", _BLUE): rate(r.ended_at for r in records if r.outcome == "finished"),
    }


class _Axes:
    def __init__(self, span_s: float, highest: float) -> None:
        self._span_s, self._step = span_s, _round_step(highest / 4)
        self._top = self._step * math.ceil(highest / self._step)

    def x(self, at: float) -> float:
        return round(_LEFT + min(at / self._span_s, 1) * (_WIDTH - _LEFT - _RIGHT), 1)

    def y(self, value: float) -> float:
        return round(_HEIGHT - _BOTTOM - value / self._top * (_HEIGHT - _TOP - _BOTTOM), 1)

    def grid(self) -> Iterator[str]:
        for line in range(round(self._top / self._step) + 1):
            y = self.y(line * self._step)
            yield f'<path class="grid" d="M{_LEFT} {y}H{_WIDTH - _RIGHT}"/>'
            yield f'<text x="{_LEFT / 2}" y="{y + 4}">{line * self._step:g}</text>'
        step_s = _round_step(self._span_s / 10)
        for at in (mark * step_s for mark in range(int(self._span_s / step_s) + 1)):
            yield f'<text x="{self.x(at)}" y="{_HEIGHT - 8}">{at:g} s</text>'


def _round_step(least: float) -> float:
    power = 10.0 ** math.floor(math.log10(least))
    return next(factor * power for factor in (1, 2, 5, 10) if factor * power >= least)


def _plot(
    series: dict[tuple[str, str], Points], blows: list[Blow], span_s: float, as_lines: bool
) -> str:
    axes = _Axes(span_s, max([1.0, *(value for points in series.values() for _, value in points)]))
    shown = {name: points for name, points in series.items() if any(v for _, v in points)}
    draw = _line if as_lines else _dots
    marks = (draw(axes, colour, points) for (_, colour), points in shown.items())
    key = (f'<span><b style="color:{colour}">●</b> {name}</span>' for name, colour in shown)
    drawing = "".join([*axes.grid(), *_fault_marks(axes, blows), *marks])
    return f'<svg viewBox="0 0 {_WIDTH} {_HEIGHT}">{drawing}</svg><p class="key">{"".join(key)}</p>'


def _line(axes: _Axes, colour: str, points: Points) -> str:
    path = " ".join(f"{axes.x(at)},{axes.y(value)}" for at, value in points)
    return f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="2"/>'


def _dots(axes: _Axes, colour: str, points: Points) -> str:
    shown = points[:: math.ceil(len(points) / _DOTS_MAX)]
    dots = "".join(f'<circle cx="{axes.x(at)}" cy="{axes.y(v)}" r="2.5"/>' for at, v in shown)
    return f'<g fill="{colour}" fill-opacity="0.65">{dots}</g>'


def _fault_marks(axes: _Axes, blows: list[Blow]) -> Iterator[str]:
    labelled_x = -math.inf
    for number, blow in enumerate(blows, start=1):
        x, until = axes.x(blow.at), axes.x(blow.at + (blow.fault.for_s or 0))
        size = f'width="{until - x:.1f}" height="{_HEIGHT - _TOP - _BOTTOM}"'
        yield f'<rect class="fault" x="{x}" y="{_TOP}" {size}/>'
        yield f'<path d="M{x} {_TOP - 4}V{_HEIGHT - _BOTTOM}" stroke="{_RED}" opacity="0.5"/>'
        if x - labelled_x > 18:
            labelled_x = x
            yield f'<text class="mark" x="{x}" y="{_TOP - 10}">{number}</text>'


def _fault_table(blows: list[Blow]) -> Iterator[str]:
    if not blows:
        return
    yield "<h2>Faults</h2><table><tr><th>Mark<th>At<th>Fault<th>Struck"
    for number, blow in enumerate(blows, start=1):
        fault = blow.fault
        lasting = f", for {fault.for_s:g} s" if fault.for_s else ""
        struck = ", ".join(blow.victims) or "nobody: there was no such machine"
        yield f"<tr><td>{number}<td>{blow.at:.1f} s<td>{fault.do} {fault.role}{lasting}<td>{struck}"
    yield "</table>"
