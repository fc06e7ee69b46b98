"""A federation's health as text, and as one HTML file with no script and nothing fetched."""

from datetime import UTC, datetime
from html import escape

from blindpair.ops.health import TOO_FEW, UNKNOWN, Health, Section

_WELL = "Everything is working."
_HEAD = """<!doctype html><html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
:root { color-scheme: light dark; --ink: #1f2933; --soft: #52606d; --line: #d9dee3; --paper: #fff;
  --good: #17663f; --bad: #a52a1c }
@media (prefers-color-scheme: dark) { :root { --ink: #e8ecef; --soft: #a9b4be; --line: #39424b;
  --paper: #171c21; --good: #6fd3a0; --bad: #ff9d8f } }
body { font: 16px/1.5 system-ui, sans-serif; color: var(--ink); background: var(--paper);
  max-width: 62rem; margin: 2.5rem auto; padding: 0 1.2rem }
h1 { font-size: 1.7rem; margin: 0 } h2 { font-size: 1.05rem; margin: 2rem 0 0 }
p, dt, .unknown { color: var(--soft) } p { margin: 0; font-size: 0.9rem } dt { font-size: 0.85rem }
ul { list-style: none; margin: 1.4rem 0; padding: 0.5rem 1rem; border-left: 4px solid;
  font-size: 1.1rem } li + li { margin-top: 0.5rem }
.good { color: var(--good) } .bad { color: var(--bad) }
dl { display: grid; grid-template-columns: repeat(auto-fill, minmax(9.5rem, 1fr)); gap: 1rem;
  margin: 0.6rem 0 } dl div { border-top: 1px solid var(--line); padding-top: 0.4rem }
dd { margin: 0; font-size: 1.4rem }
</style>"""


def as_text(health: Health) -> str:
    lines = [f"{health.name}, at {_time(health)}", *(list(health.troubles()) or [_WELL])]
    for section in health.sections():
        lines += ["", f"{section.title}. {section.note}".strip()]
        lines += [f"  {name:26}{figure}" for name, figure in section.figures.items()]
    return "\n".join(lines)


def as_html(health: Health) -> str:
    name, troubles = escape(health.name), list(health.troubles())
    items = "".join(f"<li>{escape(line)}</li>" for line in troubles or [_WELL])
    return "\n".join(
        [
            _HEAD,
            f"<title>Status of {name}</title><main><h1>Status of {name}</h1>",
            f"<p>As it was at {_time(health)}.</p>",
            f'<ul class="{"bad" if troubles else "good"}">{items}</ul>',
            *map(_section, health.sections()),
            "</main></html>",
        ]
    )


def _section(section: Section) -> str:
    figures = "".join(_figure(name, figure) for name, figure in section.figures.items())
    return f"<h2>{section.title}</h2><p>{section.note}</p><dl>{figures}</dl>"


def _figure(name: str, figure: str) -> str:
    style = ' class="unknown"' if figure in (UNKNOWN, TOO_FEW) else ""
    return f"<div><dt>{name}</dt><dd{style}>{figure}</dd></div>"


def _time(health: Health) -> str:
    return f"{datetime.fromtimestamp(health.at_s, UTC):%H:%M UTC on %Y-%m-%d}"
