"""Hours of an ordinary day, as relays and a reader see them: `python -m tests.anonymity.days`.

Sessions are the client's own. Gateways and committees are only times here, since `town.py` shows
that they add nothing to a request's batch. How people behave is assumed: nobody has measured it.
"""

import csv
import math
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import cache, cached_property
from random import Random
from statistics import fmean, median
from typing import Annotated, Any, NamedTuple

import numpy as np
import typer
from scipy.sparse import coo_array, csr_array

from blindpair.client.agent import LEAVES_EVERY_S, STAYS_S
from blindpair.client.poller import HIDES_AFTER_S
from blindpair.client.session import Session
from blindpair.protocol.config import Rules
from blindpair.protocol.polls import coarse_size, next_multiple
from blindpair_lab.linking import reader
from blindpair_lab.linking.attacker import Score, suspects
from blindpair_lab.linking.view import Floats, Indices, Packet, Stint, View, Visit
from tests.support.rehearsal import Rehearsal

PAGE, SERVE, TYPED, ASK = KINDS = "page", "serve", "typed", "ask"  # `typed` is `ask -`

_PEOPLE = 40_000
_SERVERS = 60  # one for each group, all equally busy
_STANDING_SESSION_S = 3600.0
_PASTED_SHARE = 0.2
_TYPING_SPREAD = 0.8
_CLOSED_EARLY_SHARE = 0.05
_READING_SPREAD = 1.0
_ANSWER_S = (23, 39)  # for 220 to 380 tokens, at the pace of `blindpair bench days`
_SHOWN_BY_S = 85  # the page's, in `slow-reveal.ts`
_SETTING_OFF_S = 2
_FIRST_WORD_S = 2  # from a batch's leaving until a poll has fetched some of the answer
_REHEARSED_QUESTIONS = 60_000
_MARGIN_S = 600  # of askers who are not scored, at each end, since they have less company
_QUESTIONS_READ = (2, 3, 7)
_WEEKS = 300


class Tag(NamedTuple):
    """A relay lets each client's polls into one batch in `lanes`, holding none over `hold_s`."""

    lanes: int = 1
    hold_s: float = 0.0


_NO_TAG = Tag()


@dataclass(frozen=True)
class Day:
    rate: float = 0.3
    seconds: float = 3 * 3600
    shares: tuple[float, ...] = (0.8, 0.1, 0.05, 0.05)  # of the questions, by `KINDS`
    pasting_s: tuple[float, float] = (5, 30)  # from the first poll until Ask
    typing_median_s: float = 120.0
    reading_median_s: float = 20.0  # from the answer's end until a tab is closed
    left_open_share: float = 0.4  # of tabs, until their polls end
    hurried_share: float = 0.0  # of pages, which are told to show the answer as soon as it has come
    patient_share: float = 1.0  # of pages that count down, and are not told to send now
    gateways: int = 3  # that are open
    cover_floor: float = Rules("", bytes(32)).cover_floor
    knows_cover: bool = False  # as if it had read every question, and not only this one
    is_early: bool = True  # or sessions are the first design's, and only the page idles
    # The page's rules, as in `visit.ts`. Times count from its first poll, which follows its draw.
    takes_time: bool = True  # It shows the answer slowly.
    page_waits_s: tuple[float, float] = (0, 0)  # No question leaves until a time in this span.
    # Nor does one that was pasted before this span. For others, what is left prolongs the showing.
    page_owes_s: tuple[float, float] = (30, 150)
    relays_share: float = 1.0  # that are the attacker's
    tag: Tag = _NO_TAG
    # With a span, each run of `ask` starts an agent, which is the worst case, and waits so long.
    agent_waits_s: tuple[float, float] | None = None
    agent_leaves_every_s: float = LEAVES_EVERY_S
    agent_stays_s: float = STAYS_S


class Story:
    """One that `is_rehearsal` is only for an attacker to learn from, and lists no polls."""

    def __init__(self, day: Day, seed: int, is_rehearsal: bool = False) -> None:
        self._day, self._random, self._is_rehearsal = day, Random(seed), is_rehearsal
        world = Rehearsal(gateways=day.gateways, seats_per_gateway=1)
        self._roster, self._rules = world.roster, world.rules
        self._servers = [self._random.uniform(0, _STANDING_SESSION_S) for _ in range(_SERVERS)]
        self.view = View([], [], [])
        self.first_words_s: dict[str, list[float]] = {kind: [] for kind in KINDS}  # after Ask
        self.last_words_s: list[float] = []  # on the page
        self._authors: list[int] = []  # of each visit; the first numbers are the servers
        self._kinds: list[str] = []  # of the askers who are scored, seen or not
        self._scored: list[int] = []  # the visits of those who are seen
        for at_s in self._arrivals_s(day.rate):
            self._ask(self._random.choices(KINDS, day.shares)[0], at_s)
        for gateway in () if day.knows_cover else world.cores:
            for at_s in self._arrivals_s(day.cover_floor / self._rules.batch_s):
                self.view.stints.append(self._stint(gateway, at_s))

    @cached_property
    def _chances(self) -> csr_array:
        """For an attacker that learns from half of this day."""
        return self._by_author(suspects(self.view))

    @cached_property
    def _readers_guesses(self) -> list[Indices]:
        found = reader.suspects(self.view, _rehearsal(self._day))
        return [self._by_author(each).argmax(1) for each in found]

    def _by_author(self, by_visit: csr_array) -> csr_array:
        visits = np.arange(len(self._authors))
        return (by_visit @ coo_array((np.ones(len(visits)), (visits, self._authors)))).tocsr()

    def linked_by_reader(
        self, *kinds: str, by_text: bool = True, pasted: bool | None = None
    ) -> Score:
        """By the attacker of `reader.py`, among those whom it sees. `pasted` narrows those."""
        view, guesses = self.view, self._readers_guesses[by_text]
        visits = [own for kind in kinds for own in self._visits_of(kind)]
        visits = [own for own in visits if pasted in (None, view.stints[view.truth[own]].is_pasted)]
        return Score(int(sum(guesses[own] == self._authors[own] for own in visits)), len(visits))

    def linked(self, kind: str, among_servers: bool = False) -> Score:
        """`among_servers` is for a reader who can tell by the text that a program sent it."""
        guesses = (self._chances[:, :_SERVERS] if among_servers else self._chances).argmax(1)
        right = sum(guesses[own] == self._authors[own] for own in self._visits_of(kind))
        return Score(int(right), self._kinds.count(kind))

    def linked_in_a_week(self, kind: str, questions: int) -> Score:
        """It has read so many questions of one author, who keeps one address.

        Each is played by another of this day's requests. Those who were online beside them are
        drawn from all the people, but for the servers, which are the same every time.
        """
        priors = np.full(_SERVERS + _PEOPLE, (1 - self._day.shares[1]) / _PEOPLE)
        priors[:_SERVERS] = self._day.shares[1] / _SERVERS
        visits, right = self._visits_of(kind), 0
        for _ in range(_WEEKS):
            odds = priors.copy()
            author = self._random.randrange(_SERVERS) if kind == SERVE else _SERVERS
            for own in self._random.sample(visits, questions):
                odds *= self._chances_of_people(own, author) / priors
            right += int(odds.argmax() == author)
        return Score(right, _WEEKS)

    def polling_s(self, kind: str) -> float:
        visits = (self.view.visits[own] for own in self._visits_of(kind))
        return fmean(visit.sent[-1].at_s - visit.sent[0].at_s for visit in visits)

    def _chances_of_people(self, own: int, author: int) -> Floats:
        row = self._chances[[own]]
        drawn = _SERVERS + np.array(self._random.sample(range(1, _PEOPLE), row.nnz))
        turn = author - self._authors[own] if author < _SERVERS else 0
        people = np.where(row.indices < _SERVERS, (row.indices + turn) % _SERVERS, drawn)
        people[row.indices == self._authors[own]] = author
        chances = np.full(_SERVERS + _PEOPLE, 1e-12)
        chances[people] += row.data
        return chances

    def _visits_of(self, kind: str) -> list[int]:
        return [own for own in self._scored if self.view.visits[own].kind == kind]

    def _arrivals_s(self, rate: float) -> list[float]:
        seconds = self._day.seconds
        return [self._random.uniform(0, seconds) for _ in range(round(rate * seconds))]

    def _ask(self, kind: str, at_s: float) -> None:
        day, random = self._day, self._random
        author = random.randrange(_SERVERS) if kind == SERVE else _SERVERS + len(self._authors)
        waits_s = day.agent_waits_s if kind in (TYPED, ASK) else None
        is_early = day.is_early and kind != ASK
        is_pasted, waited_s, owed_s = random.random() < _PASTED_SHARE, 0.0, 0.0
        if is_early and kind == SERVE:
            opened_s = at_s - (at_s - self._servers[author]) % _STANDING_SESSION_S
        else:
            online_s = self._typing_s(is_pasted) if is_early or kind == PAGE else 0
            if kind == PAGE:
                waited_s = max(0, random.uniform(*day.page_waits_s) - online_s)
                owed_s = max(0, random.uniform(*day.page_owes_s) - online_s - waited_s)
                is_told = is_pasted and online_s < day.page_owes_s[0]
                if is_told and random.random() < day.patient_share:
                    waited_s, owed_s = waited_s + owed_s, 0
            elif waits_s:
                waited_s = max(0, random.uniform(*waits_s) - online_s)
            opened_s = at_s - online_s - waited_s
        own = Random(f"{author} {opened_s:.3f}")  # so that one session is the same for all it asks
        session = Session(self._roster, own, opened_s, is_early=is_early or bool(waits_s))
        session.prolong(opened_s + _STANDING_SESSION_S if is_early and kind == SERVE else at_s)
        crowd = (day.rate / day.gateways * self._rules.batch_s) + day.cover_floor
        session.place(self._roster, coarse_size(int(crowd)))
        if waits_s:
            needed_s = at_s - opened_s + max(_ANSWER_S) + day.agent_stays_s
            session.ends_at_s = opened_s + next_multiple(needed_s, day.agent_leaves_every_s)
        polls_s = np.arange(opened_s, session.ends_at_s, self._rules.poll_period_s)
        passed_s = self._tag(polls_s, own.randrange(day.tag.lanes))
        submit = np.searchsorted(polls_s, at_s) + 1  # a question goes in an ask's second poll
        self.view.stints.append(stint := self._stint(session.route.gateway.key, passed_s[submit]))
        stint.is_pasted = is_pasted
        self.first_words_s[kind].append(waited_s + stint.question.at_s - at_s + _FIRST_WORD_S)
        if is_scored := _MARGIN_S < at_s < day.seconds - _MARGIN_S:
            self._kinds.append(kind)
        closed_s = self._closed_at_s(stint, at_s - waited_s, owed_s) if kind == PAGE else math.inf
        kept = polls_s <= closed_s
        if own.random() < day.relays_share:
            kept[: submit + 1] = True
            ends = [Packet(polls_s[0], 0), Packet(polls_s[kept][-1], 0)]
            self._scored += [len(self._authors)] if is_scored else []
            self._authors.append(author)
            self.view.truth.append(len(self.view.stints) - 1)
            listed_s = [] if self._is_rehearsal else np.sort(passed_s[kept]).tolist()
            self.view.visits.append(Visit(stint.gateway, ends, kind=kind, passed_s=listed_s))

    def _tag(self, polls_s: Floats, lane: int) -> Floats:
        batch_s, (lanes, hold_s) = self._rules.batch_s, self._day.tag
        if not hold_s:
            return polls_s
        into_turn_s = (polls_s - lane * batch_s) % (lanes * batch_s)
        holds_s = lanes * batch_s - into_turn_s + 1e-3
        return polls_s + holds_s * ((into_turn_s > batch_s) & (holds_s <= hold_s))

    def _stint(self, gateway: bytes, submitted_at_s: float) -> Stint:
        at_s = next_multiple(submitted_at_s, self._rules.batch_s)
        last = Packet(at_s + self._random.uniform(*_ANSWER_S), 0)
        return Stint(b"", gateway, Packet(at_s, 0), tokens=[last])

    def _typing_s(self, is_pasted: bool) -> float:
        if is_pasted:
            return self._random.uniform(*self._day.pasting_s)
        return self._day.typing_median_s * self._random.lognormvariate(0, _TYPING_SPREAD)

    def _closed_at_s(self, stint: Stint, asked_s: float, owed_s: float) -> float:
        chance, day = self._random.random(), self._day
        started_s, shown_s = stint.question.at_s, stint.ended_at_s
        if day.takes_time and self._random.random() >= day.hurried_share:
            shown_s = self._random.uniform(shown_s, started_s + _SHOWN_BY_S - _SETTING_OFF_S)
            shown_s += owed_s
        self.last_words_s.append(shown_s - asked_s)
        if chance < _CLOSED_EARLY_SHARE:
            return self._random.uniform(started_s, shown_s)
        if chance > 1 - day.left_open_share:
            return math.inf
        reading_s = day.reading_median_s * self._random.lognormvariate(0, _READING_SPREAD)
        return shown_s + reading_s


@cache
def _rehearsal(day: Day) -> View:
    long_day = replace(day, seconds=_REHEARSED_QUESTIONS / day.rate, knows_cover=True)
    return Story(long_day, seed=2**32, is_rehearsal=True).view


NOW = Day()
TODAY = replace(NOW, agent_waits_s=HIDES_AFTER_S)
_HURRIED = replace(NOW, takes_time=False, page_owes_s=(0, 0))
_WAITS_FIRST = replace(TODAY, page_waits_s=(0, 120), page_owes_s=(0, 0))
BEFORE = replace(_HURRIED, is_early=False, cover_floor=12.0, seconds=2 * 3600)
_STRONG_TAG = Tag(3, 3.1)  # the reply still comes before the client gives it up
_UNNOTICED_TAG = Tag(2, 0.8)  # and this, before an early session changes relay
_HABITS: dict[str, dict[str, Any]] = {
    "": {},
    "-night": {"rate": 0.1, "seconds": 9 * 3600},
    "-tagged": {"tag": _STRONG_TAG},
    "-quick-typists": {"typing_median_s": 30},
    "-slow-pasters": {"pasting_s": (20, 90)},
    "-all-close-fast": {"left_open_share": 0, "reading_median_s": 5},
}
DAYS = {
    "before": BEFORE,
    "before-tagged": replace(BEFORE, tag=_STRONG_TAG),
    "before-no-cover": replace(BEFORE, cover_floor=0, seconds=NOW.seconds),
    "before-cover-at-one-gateway": replace(BEFORE, gateways=1),
    "before-one-gateway": replace(BEFORE, cover_floor=0.25, gateways=1, seconds=NOW.seconds),
    "now-in-a-hurry": _HURRIED,
    "now": NOW,
    "now-knowing-cover": replace(NOW, knows_cover=True),
    "now-unnoticed-tag": replace(NOW, tag=_UNNOTICED_TAG),
    "now-half-the-relays": replace(NOW, relays_share=0.5, tag=_UNNOTICED_TAG),
    "now-tagged": replace(NOW, tag=_STRONG_TAG),
    "now-all-close-fast-in-a-hurry": replace(_HURRIED, left_open_share=0, reading_median_s=5),
    "now-all-close": replace(NOW, left_open_share=0),
    "now-all-close-fast": replace(NOW, left_open_share=0, reading_median_s=5),
    "now-none-close": replace(NOW, left_open_share=0.95),
    **{f"floor-{floor}": replace(NOW, cover_floor=floor) for floor in (0, 1, 3)},
    **{f"before-floor-{floor}": replace(BEFORE, cover_floor=floor) for floor in (0.25, 1, 3)},
    "floor-12": replace(NOW, cover_floor=12, seconds=BEFORE.seconds),
    **{f"0.6.0{name}": replace(_WAITS_FIRST, **habit) for name, habit in _HABITS.items()},
    **{f"agent{name}": replace(TODAY, **habit) for name, habit in _HABITS.items()},
    "half-show-all": replace(TODAY, hurried_share=0.5),
    "half-send-now": replace(TODAY, patient_share=0.5),
    "all-send-now": replace(TODAY, patient_share=0),
    "agent-no-wait": replace(NOW, agent_waits_s=(0, 0)),
    "agent-short-wait": replace(NOW, agent_waits_s=(10, 40)),
    **{f"agent-waits-{s}": replace(NOW, agent_waits_s=(20, s)) for s in (120, 240)},
    "agent-leaves-on-the-hour": replace(NOW, agent_waits_s=HIDES_AFTER_S, agent_leaves_every_s=1),
    "agent-short-stay": replace(TODAY, agent_stays_s=900),
    "night": replace(NOW, rate=0.1, seconds=9 * 3600),
    "busy": replace(NOW, rate=1, seconds=5400),
}


def play(day: Day, seed: int) -> dict[str, Score | float]:
    story = Story(day, seed)
    figures: dict[str, Score | float] = {kind: story.linked(kind) for kind in KINDS}
    figures["serve_told"] = story.linked(SERVE, among_servers=True)
    for kind in (PAGE, SERVE):
        figures |= {f"{kind}_{n}_read": story.linked_in_a_week(kind, n) for n in _QUESTIONS_READ}
    figures |= {f"{kind}_best": story.linked_by_reader(kind) for kind in KINDS}
    figures["all_best"] = story.linked_by_reader(*KINDS)
    figures["page_best_by_timing"] = story.linked_by_reader(PAGE, by_text=False)
    figures["page_best_if_pasted"] = story.linked_by_reader(PAGE, pasted=True)
    figures["page_best_if_typed"] = story.linked_by_reader(PAGE, pasted=False)
    for kind in (PAGE, TYPED, ASK):
        figures[f"{kind}_first_word_s"] = fmean(story.first_words_s[kind])
        figures[f"{kind}_within_10_s"] = fmean(each <= 10 for each in story.first_words_s[kind])
    figures["page_last_word_s"] = median(story.last_words_s)
    return figures | {f"{kind}_polling_s": story.polling_s(kind) for kind in (PAGE, TYPED, ASK)}


def main(
    names: Annotated[list[str] | None, typer.Argument(help=", ".join(DAYS))] = None,
    seed: int = 0,
    runs: int = 3,
    cores: int = 2,
) -> None:
    """Prints a CSV file: the share of each kind's questions whose author the reader names."""
    names = names or list(DAYS)
    writer = csv.writer(sys.stdout, lineterminator="\n")
    with ProcessPoolExecutor(cores) as pool:
        days = [[pool.submit(play, DAYS[name], seed + n) for n in range(runs)] for name in names]
        for name, futures in zip(names, days, strict=True):
            outcomes = [future.result() for future in futures]
            if name == names[0]:
                writer.writerow(["day", "floor", *outcomes[0]])
            columns = zip(*(each.values() for each in outcomes), strict=True)
            writer.writerow([name, DAYS[name].cover_floor, *map(_pooled, columns)])
            sys.stdout.flush()


def _pooled(runs: tuple[Score | float, ...]) -> str:
    return f"{fmean(run.rate if isinstance(run, Score) else run for run in runs):.4g}"


if __name__ == "__main__":
    typer.run(main)
