"""Explains a rehearsal, by the notes of tracing.py. From the repository's root:

python -m tools.why OUT             lists the asks that failed
python -m tools.why OUT ASK ...     tells their stories; eight digits name an ask
python -m tools.why OUT FROM-TO     tells the faults and the gateways' states between those seconds
"""

import json
import sys
from collections import Counter, defaultdict
from itertools import groupby
from pathlib import Path

from tools.outside_check import Line, read_lines

_HIDDEN = ("is", "at", "ask", "prompt", "text", "holder", "manifest", "seed")
_REPETITIVE = ("piece", "g_refusal", "c_no_committee", "g_ledger")
_CAUSES = ("g_end", "g_ledger", "c_refusal", "c_no_committee")


class _Stories:
    def __init__(self, out: Path) -> None:
        start = json.loads((out / "0" / "start.json").read_text())[0]
        self._lines = read_lines(out.glob("*/*.jsonl"))
        self._by_ask: dict[str, list[Line]] = defaultdict(list)
        self._by_holder: dict[str, list[Line]] = defaultdict(list)
        self._holders: dict[str, set[str]] = defaultdict(set)  # by prompt
        for line in self._lines:
            line["at"] -= start
            if "ask" in line:
                self._by_ask[line["ask"][:8]].append(line)
            elif "holder" in line:
                self._by_holder[line["holder"]].append(line)
                self._holders[line.get("prompt", "")].add(line["holder"])

    def list_failures(self) -> None:
        for ask, own in self._by_ask.items():
            sent, end = own[0], next((line for line in own if line["is"] == "end"), {})
            if end.get("outcome") != "failed" or any(line.get("replay") for line in own):
                continue
            got = max((line["stop"] for line in own if line["is"] == "piece"), default=0)
            accepted = next((f"{it['at']:.0f}" for it in own if it["is"] == "accepted"), "never")
            causes = Counter(
                line.get("ending") or line.get("result") or line.get("reason") or "no committee"
                for line in self._story(ask)
                if line["is"] in _CAUSES
            )
            kinds = ["again"] if sent["again"] else []
            times = f"sent {sent['at']:.0f} accepted {accepted} ended {end['at']:.0f}"
            _say(ask, *kinds, times, f"got {got}/{sent['max_tokens']}", end["said"], dict(causes))

    def tell_ask(self, ask: str) -> None:
        _say("==", ask)
        lines = (line for line in self._story(ask) if line["is"] != "c_refusal")
        for (kind, *_), group in groupby(lines, _likeness):
            *earlier, last = group
            for line in earlier[:2] if kind in _REPETITIVE else earlier:
                _show(line)
            _show(last, f"({len(earlier) + 1} like it)" if earlier else "")

    def tell_span(self, since_s: float, until_s: float) -> None:
        kinds = ("g_tick", "fault", "amended", "died")
        for line in self._lines:
            if since_s <= line["at"] <= until_s and line["is"] in kinds:
                _show(line)

    def _story(self, ask: str) -> list[Line]:
        own = self._by_ask[ask]
        others = (it for each in self._holders[own[0]["prompt"]] for it in self._by_holder[each])
        during = [line for line in others if own[0]["at"] <= line["at"] <= own[-1]["at"]]
        return sorted(own + during, key=lambda line: line["at"])


def _likeness(line: Line) -> list[object]:
    return [line.get(field) for field in ("is", "reason", "run", "result")]


def _brief(value: object) -> str:
    if isinstance(value, list):
        return "[" + " ".join(map(_brief, value)) + "]"
    return value[:8] if isinstance(value, str) and len(value) == 64 else str(value)


def _show(line: Line, remark: str = "") -> None:
    fields = (f"{key}={_brief(value)}" for key, value in line.items() if key not in _HIDDEN)
    _say(f"{line['at']:7.1f}", line["is"], *fields, remark)


def _say(*words: object) -> None:
    sys.stdout.write(" ".join(map(str, words)) + "\n")


def main(out: str, *wanted: str) -> None:
    stories = _Stories(Path(out))
    if not wanted:
        stories.list_failures()
    for word in wanted:
        if "-" in word:
            stories.tell_span(*map(float, word.split("-")))
        else:
            stories.tell_ask(word)


if __name__ == "__main__":
    main(*sys.argv[1:])
