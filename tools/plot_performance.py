"""Draws a plot beside each CSV file of measurements in a folder.

.venv/bin/python tools/plot_performance.py journal/runs/earlier-results
"""

import csv
import re
import sys
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter, NullFormatter

Rows = list[dict[str, str]]

_DEADLINE_S = 90
_SCALING_GOAL = 0.85
_OTHER_ROLES = ("ledger", "gateway", "registry", "issuer", "judge", "cover", "relay")


def draw_soak(figure: Figure, rows: Rows) -> None:
    busy, quiet = (_where(rows, network=name) for name in ("busy", "quiet"))
    volunteers, others = figure.subplots(1, 2)
    volunteers.plot(*_series(busy, "minute", "volunteer_mb"), label="kept busy")
    volunteers.plot(*_series(quiet, "minute", "volunteer_mb"), label="every seat taken, then idle")
    for limit_mb in (100, 1000):
        _guide(volunteers, limit_mb)
    _label(volunteers, "The largest volunteer", "minutes", "resident MB")
    for role in _OTHER_ROLES:
        others.plot(*_series(busy, "minute", f"{role}_mb"), label=role)
    _label(others, "The busy network's other roles", "minutes", "resident MB", columns=3)


def draw_homes(figure: Figure, rows: Rows) -> None:
    times, counts = figure.subplots(1, 2)
    for name, label in (("finish_p99_s", "p99"), ("finish_p50_s", "median")):
        times.plot(*_series(rows, "tokens", name), "o-", label=label)
    _guide(times, _DEADLINE_S)
    _label(times, "Finish, with every seat taken", "answer tokens", "seconds")
    below = [0.0] * len(rows)
    for outcome, colour in (("finished", "C0"), ("failed", "C3"), ("refused", "lightgrey")):
        tokens, asks = _series(rows, "tokens", outcome)
        counts.bar(tokens, asks, 30, below, label=outcome, color=colour)
        below = [low + more for low, more in zip(below, asks, strict=True)]
    counts.set_ylim(top=1.1 * max(below))
    _label(counts, "What became of the asks", "answer tokens", "asks", columns=3)


def draw_growth(figure: Figure, rows: Rows) -> None:
    top, bottom = figure.subplots(2, 3)
    columns = {"prompt": "prompt_bytes", "answer": "answer_tokens", "batch": "batch"}
    titles = ("Prompt, with 50 tokens of answer", "Answer, after 64 bytes", "Batch, of 600 + 300")
    for (varied, x), title, sent, work in zip(columns.items(), titles, top, bottom, strict=True):
        for model in ("tiny", "small"):
            if own := _where(rows, varied=varied, model=model):
                sent.plot(*_series(own, x, "all_mb"), "o-", label=model)
                work.plot(
                    _series(own, x, x)[0], list(map(_committee_core_s, own)), "o-", label=model
                )
        for axes, heading, unit in (
            (sent, title, "MB"),
            (work, "", "core-seconds of the committee"),
        ):
            _make_logarithmic(axes, is_y_too=varied != "batch")
            _label(axes, heading, x.replace("_", " "), unit)


def draw_scaling(figure: Figure, rows: Rows) -> None:
    """Against whatever the first column counts: cores, or machines."""
    axes, unit = figure.subplots(), next(iter(rows[0]))
    sizes, rates = _series(rows, unit, "answers_per_s")
    in_proportion = [rates[0] * size / sizes[0] for size in sizes]
    axes.plot(sizes, rates, "o-", label="measured")
    axes.plot(sizes, in_proportion, "--", color="grey", label="in proportion to the smallest")
    goal = [_SCALING_GOAL * rate for rate in in_proportion]
    axes.plot(sizes, goal, ":", color="grey", label=f"{_SCALING_GOAL} of that")
    axes.set_xlim(left=0)
    _label(axes, "", unit, "answers a second")


def draw_linking(figure: Figure, rows: Rows) -> None:
    """From `tests/anonymity/days.py`: what more cover buys, and what better sessions do."""
    axes = figure.subplots()
    before = [row for row in rows if re.fullmatch(r"before(-floor.*|-no-cover)?", row["day"])]
    now = [row for row in rows if re.fullmatch(r"now|floor.*", row["day"])]
    for own, kind, label in (
        (before, "serve", "serve, first design"),
        (before, "page", "the page, first design"),
        (now, "page", "the page, as built"),
        (now, "serve_told", "serve, as built"),
    ):
        points = sorted((_month_gb(float(row["floor"])), 100 * float(row[kind])) for row in own)
        axes.plot(*zip(*points, strict=True), "o-", label=label)
    _guide(axes, 10)
    axes.axvline(100, color="grey", linewidth=1, linestyle="--")
    _make_logarithmic(axes, is_y_too=False)
    _label(
        axes, "More dummy questions hardly hide an asker", "GB a month for a volunteer", "% linked"
    )
    axes.legend(loc=(0.55, 0.5))


def _month_gb(floor: float) -> float:
    """What a volunteer moves while idle, and then for each question a second of the network."""
    return 28 + 46.4 * (0.3 + 3.25 * floor / 1.5)


def _committee_core_s(row: dict[str, str]) -> float:
    return 2 * (float(row["host_core_s"]) + float(row["dealer_core_s"]))


def _where(rows: Rows, **wanted: str) -> Rows:
    return [row for row in rows if wanted.items() <= row.items()]


def _series(rows: Rows, x: str, y: str) -> tuple[list[float], list[float]]:
    known = [row for row in rows if row[y]]
    return [float(row[x]) for row in known], [float(row[y]) for row in known]


def _guide(axes: Axes, level: float) -> None:
    axes.axhline(level, color="grey", linewidth=1, linestyle="--")


def _make_logarithmic(axes: Axes, is_y_too: bool) -> None:
    axes.set_xscale("log", base=2)
    axes.set_yscale("log" if is_y_too else "linear")
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:g}"))
        axis.set_minor_formatter(NullFormatter())


def _label(axes: Axes, title: str, x: str, y: str, columns: int = 1) -> None:
    axes.set(title=title, xlabel=x, ylabel=y)
    if axes.get_yscale() == "linear":
        axes.set_ylim(0, 1.08 * axes.get_ylim()[1])
    axes.grid(alpha=0.25)
    axes.legend(ncols=columns)


PLOTS = {
    "soak": (draw_soak, (10, 3.6)),
    "homes": (draw_homes, (10, 3.6)),
    "growth": (draw_growth, (11, 6)),
    "linking": (draw_linking, (6.5, 3.8)),
    "cores": (draw_scaling, (5.5, 3.6)),
    "machines": (draw_scaling, (5.5, 3.6)),
}


def main(folder: Path) -> None:
    for name, (draw, inches) in PLOTS.items():
        table = folder / f"{name}.csv"
        if table.exists():
            rows = list(csv.DictReader(table.read_text().splitlines()))
            figure = Figure(inches, layout="constrained")
            draw(figure, rows)
            figure.savefig(folder / f"{name}.png", dpi=90)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
