"""A record, sorted by ask, by question, by token and by machine. Times count from its start."""

import json
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple, Self

Line = dict[str, Any]

RIVAL = "rival"  # the tag of an entry that a restore lost, and whose number was used again
_NO_LIFE = -1
_DESTROYED_WITHIN_S = 3  # the old ledger, once a restore has begun


class Ticket(NamedTuple):
    number: int
    length: int
    committee: tuple[str, ...]


class Charge(NamedTuple):
    """A restore begins a new life of the ledger, in which a token may be charged once more."""

    token: str
    life: int


class Start(NamedTuple):
    """An attempt that a gateway put in a batch, and whose committee then began."""

    queued: Line
    began_at: float
    saved_at: float  # or infinity


def rounded(tokens: int) -> int:
    return 16 if tokens <= 16 else 32 if tokens <= 32 else min(1023, 50 * math.ceil(tokens / 50))


def paid_on(entry: list[Any]) -> int:
    """An entry pays its ticket's length, or the higher count once two members have given one."""
    ticket, _nonce, counts = entry
    said = {seat: tokens for seat, tokens, _signature in counts}
    return int(min(ticket[1], max(said.values())) if len(said) > 1 else ticket[1])


class Try:
    """One call of a client. A question has a second try if its first has failed."""

    def __init__(self, lines: Iterable[Line]) -> None:
        self.of: dict[str, list[Line]] = defaultdict(list)
        for line in lines:
            self.of[line["is"]].append(line)
        self.sent = self.of["sent"][0]
        self.end: Line = (self.of["end"] or [{}])[0]
        self.outcome: str = self.end.get("outcome", "unended")
        self.ended_at: float = self.end.get("at", math.inf)
        self.is_accepted = bool(self.of["accepted"])
        self.accepted_at: float = self.of["accepted"][0]["at"] if self.is_accepted else math.inf
        self.is_stolen = any(line["replay"] for line in self.of["token"])
        self.text = "".join(line["text"] for line in self.of["piece"])
        self.models: set[str] = set()

    def __str__(self) -> str:
        again = " (again)" * self.sent["again"]
        return f"ask {self.sent['ask'][:8]}{again}, sent at {self.sent['at']:.0f} s,"


class Run:
    def __init__(self, lines: Iterable[Line]) -> None:
        self.of: dict[str, list[Line]] = defaultdict(list)
        by_ask: dict[str, list[Line]] = defaultdict(list)
        for line in sorted(lines, key=lambda line: line["at"]):
            self.of[line["is"]].append(line)
            if "ask" in line:
                by_ask[line["ask"]].append(line)
        self.by_id = {name: Try(own) for name, own in by_ask.items()}
        self.tries = list(self.by_id.values())
        self.honest = [each for each in self.tries if not each.is_stolen]
        self.questions: dict[tuple[str, int], list[Try]] = defaultdict(list)
        for each in self.honest:
            self.questions[each.sent["prompt"], each.sent["seed"]].append(each)
        self.attempts = {line["manifest"]: line for line in self.of["attempt"]}
        self.reads: dict[str, list[Line]] = defaultdict(list)  # by manifest
        for line in self.of["read"]:
            self.reads[line["manifest"]].append(line)
            self.by_id[self.attempts[line["manifest"]]["ask"]].models.add(line["model"])
        for first, *later in self.questions.values():
            for each in later:  # One that read nothing new only repeats what the first had.
                each.models = each.models or first.models
        self.machines = {k: v for line in self.of["listing"] for k, v in line["machines"].items()}

        self.books: dict[Charge, dict[Ticket, int]] = {}  # with what each ticket pays
        self.charged_at: dict[Charge, float] = {}  # when the recorder first read it
        self.seen: dict[tuple[str, Ticket], float] = {}  # likewise
        self.key_of: dict[str, int] = {}  # by token, the number of its token key
        self._read_books()

        self.starts = list(self._starts())
        self._last_work: dict[str, float] = defaultdict(lambda: -math.inf)
        for start in self.starts:
            for member in start.queued["members"]:
                self._last_work[member] = max(self._last_work[member], start.queued["at"])

    @classmethod
    def read(cls, folder: Path) -> Self:
        """Each machine has a folder, and a file's last line counts only once it is whole."""
        start = json.loads((folder / "0" / "start.json").read_text())[0]
        lines = []
        for path in folder.glob("*/*.jsonl"):
            for line in map(json.loads, path.read_text().split("\n")[:-1]):
                times = {field: line[field] - start for field in {"at", "until", "began"} & {*line}}
                lines.append(line | times | {"noted_on": path.parent.name})
        return cls(lines)

    def _read_books(self) -> None:
        lives: dict[tuple[str, str], int] = {}  # A restore carries a charge over, with any date.
        tokens: dict[str, str] = {}  # by holder
        for line in self.of["ledger"]:
            rows = (it for it in line["changed"].items() if it[0].startswith("token/") and it[1])
            for key, value in sorted(rows, key=lambda row: row[1][0] == RIVAL):
                _, number, token = key.split("/")
                *_, holder, _dated, entries = value
                book = {Ticket(it[0][0], it[0][1], tuple(it[0][2])): paid_on(it) for it in entries}
                # After a restore it keeps its pay, but is no charge any more.
                if value[0] == RIVAL and self.life(line["at"]):
                    token = tokens[holder]
                    if (token, entries[0][1]) in lives:
                        self.books.pop(Charge(token, lives[token, entries[0][1]]), None)
                    self.books.setdefault(Charge(token, _NO_LIFE), {}).update(book)
                else:
                    life = lives.setdefault((token, entries[0][1]), self.life(line["at"]))
                    tokens[holder], self.key_of[token] = token, int(number)
                    self.books[Charge(token, life)] = book
                    self.charged_at.setdefault(Charge(token, life), line["at"])
                for ticket in book:
                    self.seen.setdefault((token, ticket), line["at"])

    def _starts(self) -> Iterator[Start]:
        """A committee begins when it is sent its envelopes, which is often before the saving."""
        events: dict[tuple[str, int, str], list[Line]] = defaultdict(list)
        for line in sorted(
            self.of["g_queued"] + self.of["g_sent"] + self.of["g_ledger"], key=lambda it: it["at"]
        ):
            events[line["holder"], line["number"], line["noted_on"]].append(line)
        for lines in events.values():
            places = [at for at, line in enumerate(lines) if line["is"] == "g_queued"]
            for first, following in zip(places, [*places[1:], None], strict=False):
                own = lines[first:following]
                sent = [it["at"] for it in own if it["is"] == "g_sent"]
                saved = [it["at"] for it in own if it.get("result") == "saved"]
                if sent or saved:
                    yield Start(own[0], min(sent + saved), min(saved, default=math.inf))

    def life(self, at: float) -> int:
        return sum(at > line["at"] + _DESTROYED_WITHIN_S for line in self.of["restored"])

    def ticket(self, attempt: Line) -> Ticket:
        """What its client must have signed: all the output that was still to come."""
        length = rounded(self.by_id[attempt["ask"]].sent["max_tokens"]) - attempt["start"]
        return Ticket(attempt["ticket"], length, tuple(attempt["committee"]))

    def tries_of(self, one: Try) -> list[Try]:
        return self.questions.get((one.sent["prompt"], one.sent["seed"]), [one])

    def charges(self, tries: Iterable[Try]) -> set[Charge]:
        """Those whose ticket 0 one of these tries signed."""
        return {
            charge
            for each in tries
            for attempt in each.of["attempt"]
            for life in range(len(self.of["restored"]) + 1)
            if (book := self.books.get(charge := Charge(attempt["token"], life)))
            and min(book) == self.ticket(attempt)
        }

    def last_work(self, machine: str) -> float:
        """When a gateway last queued work for it that then began."""
        return self._last_work[machine[:8]]

    def name(self, machine: str) -> str:
        return str(self.machines.get(machine, [machine[:8]])[0])
