"""When a machine is lent, as its owner would type it: `22:30-07:00`, or `mon-fri 9-12,14-17; sun`.

Times are by the local clock. A span that runs through midnight belongs to the day of its start.
"""

import re
import time
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from itertools import chain, groupby, pairwise
from typing import Self

from blindpair.base.errors import BadInput

_DAY_MIN, _WEEK_MIN = 24 * 60, 7 * 24 * 60
_DAYS = ("monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday")
_EVERY_DAY = dict.fromkeys(("daily", "always"), range(7))
_SETS = {"weekday": range(5), "weekend": range(5, 7), **_EVERY_DAY}
_PHRASES = {"every day": "daily", "at any time": "0-24", "all day": "0-24"}
_FILLERS = ("and", "on", "from", "every")
_TIME = r"(\d\d?)(?:[:.]?(\d\d))?(?: ?([ap])m)?"
_TO = r" ?(?:-|\u2013|\bto\b) ?"
_WORD = re.compile(rf"(?P<span>{_TIME}{_TO}{_TIME})|(?P<days>[a-z]+(?:{_TO}[a-z]+)?)|[^ ,]+")
_EXAMPLES = "Write them as in 22:30-07:00, or 9-12,14-17, or 'mon-fri 18-23; weekends'"
_USE_SEMICOLONS = "put a semicolon between the hours of different days"

_Run = list[re.Match[str]]  # words in a row that are all days, or all spans
_Span = tuple[int, int]  # minutes from midnight to its start, and to its end


@dataclass(frozen=True)
class Hours:
    minutes: frozenset[int]  # of the week, from Monday's first
    words: str  # how they were understood

    @classmethod
    @lru_cache(maxsize=4)
    def parse(cls, text: str) -> Self:
        try:
            rules = [rule for part in text.split(";") for rule in _rules(part)]
        except ValueError as fault:
            raise BadInput(f"the hours are not clear: {fault}. {_EXAMPLES}") from None
        if not rules:
            raise BadInput(f"no hours are given. {_EXAMPLES}")
        minutes = frozenset(
            (day * _DAY_MIN + minute) % _WEEK_MIN
            for days, spans in rules
            for day in days
            for span in spans
            for minute in range(*span)
        )
        words = "; ".join(_in_words(*rule) for rule in rules)
        return cls(minutes, "at any time" if len(minutes) == _WEEK_MIN else words)

    @property
    def share(self) -> float:
        return len(self.minutes) / _WEEK_MIN

    def closed_until(self, now: time.struct_time) -> str:
        """When they next begin, or nothing while they last."""
        minute = now.tm_wday * _DAY_MIN + now.tm_hour * 60 + now.tm_min
        if minute in self.minutes:
            return ""
        day, start = divmod(min(self.minutes, key=lambda it: (it - minute) % _WEEK_MIN), _DAY_MIN)
        return f"{_DAYS[day].title()} at {_clock(start)}"


def check_typed(text: str) -> None:
    """Refuses what could be read as more than its owner meant. Saved hours keep their meaning."""
    parts = [runs for runs in map(_runs, text.split(";")) if runs]
    for doubt in chain(*map(_doubts, parts), _doubts_between(parts)):
        raise BadInput(f"the hours are not clear: {doubt}")


def _doubts_between(parts: list[list[_Run]]) -> Iterator[str]:
    """`mon-fri; 18-23` would be all of five days, and every evening."""
    alone = [runs[0] for runs in parts if len(runs) == 1]
    if len({bool(run[0]["span"]) for run in alone}) > 1:
        yield f"give each span its days, with no semicolon between them. {_EXAMPLES}"
    if len(parts) > 1 and any(word[0] in _EVERY_DAY for run in alone for word in run):
        yield f"they name all of every day, and also some hours. {_EXAMPLES}"


def _doubts(runs: list[_Run]) -> Iterator[str]:
    pairs = zip(runs[::2], runs[1::2], strict=False)
    gaps = (first[-1].string[first[-1].end() : second[0].start()] for first, second in pairs)
    if len(runs) > 2 and (len(runs) % 2 or any(re.search(",|and", gap) for gap in gaps)):
        yield f"{_USE_SEMICOLONS}. {_EXAMPLES}"
    for run in runs:
        if len(run) > 1 and any(word[0] in _EVERY_DAY for word in run):
            yield f"they name every day, and also some days. {_EXAMPLES}"
        later = (second for first, second in pairwise(run) if _may_be_afternoon(first, second))
        for word in (*filter(_may_be_day_or_night, run), *later):
            yield (
                f"{word[0]!r} may be a day or a night. Give am and pm, "
                "or go by the 24-hour clock, as in 9am-5pm or 23-07"
            )


def _may_be_day_or_night(word: re.Match[str]) -> bool:
    """`9-5` would be twenty hours, where most mean eight."""
    if not word["span"] or word[4] or word[7] or word[5].startswith("0"):
        return False
    start, end = ((int(word[at]), int(word[at + 1] or 0)) for at in (2, 5))
    return end <= start < (13, 0)


def _may_be_afternoon(first: re.Match[str], second: re.Match[str]) -> bool:
    """In `9-12, 2-6`, most mean 14-18."""
    if not second["span"] or second[4] or second[2].startswith("0"):
        return False
    return int(second[2]) < int(first[2]) and int(second[5]) <= 12


def _runs(part: str) -> list[_Run]:
    text = " ".join(part.lower().split()).removesuffix(".")
    for phrase, plain in _PHRASES.items():
        text = text.replace(phrase, plain)
    words = [word for word in _WORD.finditer(text) if word[0] not in _FILLERS]
    return [list(run) for _, run in groupby(words, key=lambda word: bool(word["span"]))]


def _rules(part: str) -> Iterator[tuple[list[int], list[_Span]]]:
    """Days and their spans."""
    runs = _runs(part)
    if len(runs) > 2 and runs[0][0]["span"] and len(runs) % 2:
        raise ValueError(_USE_SEMICOLONS)
    for first in range(0, len(runs), 2):
        rule = [word for run in runs[first : first + 2] for word in run]
        days = {day for word in rule if not word["span"] for day in _days(word[0])}
        spans = [_span(word) for word in rule if word["span"]]
        yield sorted(days or range(7)), spans or [(0, _DAY_MIN)]


def _days(word: str) -> list[int]:
    if named := _SETS.get(word) or _SETS.get(word.removesuffix("s")):
        return list(named)
    ends = [_day(name) for name in re.split(_TO, word)]
    if None in ends or ends[0] is None or ends[-1] is None:
        raise ValueError(f"{word!r} is neither a day nor a span of time")
    return [(ends[0] + step) % 7 for step in range((ends[-1] - ends[0]) % 7 + 1)]


def _day(name: str) -> int | None:
    stem = name.removesuffix("s")
    return next(
        (at for at, day in enumerate(_DAYS) if len(stem) > 1 and day.startswith(stem)), None
    )


def _span(word: re.Match[str]) -> _Span:
    start, end = word.group(2, 3, 4), word.group(5, 6, 7)
    if bool(start[2]) != bool(end[2]):
        raise ValueError(f"in {word[0]!r}, give am or pm for both ends")
    first, last = _minute(*start) % _DAY_MIN, _minute(*end)
    return first, first + ((last - first) % _DAY_MIN or _DAY_MIN)


def _minute(hours: str, minutes: str | None, half: str | None) -> int:
    hour, minute = int(hours), int(minutes or 0)
    if minute > 59 or (hour, minute) > (24, 0) or (half and not 1 <= hour <= 12):
        raise ValueError(f"{hour}:{minute:02}{half + 'm' if half else ''} is no time of day")
    return 60 * (hour % 12 + 12 * (half == "p") if half else hour) + minute


def _in_words(days: list[int], spans: list[_Span]) -> str:
    names = ", ".join(_DAYS[day][:3].title() for day in days) if len(days) < 7 else "every day"
    return f"{names} {' and '.join(map(_span_in_words, spans))}"


def _span_in_words(span: _Span) -> str:
    """They can be typed again."""
    ends = list(map(_clock, span))
    if any(map(_may_be_day_or_night, _WORD.finditer("-".join(ends)))):
        ends = [end + ("pm" if end.startswith("12") else "am") for end in ends]
    return f"from {ends[0]} to {ends[1]}"


def _clock(minute: int) -> str:
    hour, minute = divmod(minute - _DAY_MIN if minute > _DAY_MIN else minute, 60)
    return f"{hour:02}:{minute:02}"
