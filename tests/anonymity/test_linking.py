"""The attacker is strong, the defences hold it off, and batching keeps to its time."""

import functools
from collections import Counter
from dataclasses import replace
from random import Random

import pytest

from blindpair_lab.linking.attacker import ATTACKS, Hits, Score, attack, best
from blindpair_lab.linking.view import Packet, Stint, View, Visit
from tests.anonymity import deaths
from tests.anonymity.study import IN_PARTS, PEAK, QUIET, play, struck, undefended
from tests.anonymity.town import Scenario, Town
from tests.support.known_bugs import known_bug
from tests.support.scale import AtScale

# These only compute, at a low priority, for up to five minutes each. The limit is for a hang.
pytestmark = pytest.mark.timeout(3600)

# A tenth of the peak, on a tenth of its pairs. docs/RESULTS.md has the full size.
SMALL = replace(PEAK, rate=30, pairs=20, seconds=9)
LONGER = replace(SMALL, seconds=30)  # so that the luck of the best of many ways counts for little
CROWDED = replace(SMALL, gateways=2)  # more askers in each tick, which is harder for the attacker


@functools.cache
def played(scenario: Scenario) -> tuple[View, Hits]:
    view = Town(scenario, seed=0).run()
    return view, attack(view)


def rate(scenario: Scenario, *attacks: str) -> float:
    view, hits = played(scenario)
    return best(hits, len(view.visits), attacks or ATTACKS).rate


def test_without_defences_nearly_all_are_linked_and_most_by_arrival_alone() -> None:
    assert rate(undefended(CROWDED), "start") > 0.7
    assert rate(undefended(CROWDED), "all") > 0.95


@pytest.mark.parametrize("clue", ["length", "end", "stall", "failover"])
def test_without_equal_polls_each_clue_defeats_the_tick(clue: str) -> None:
    scenario = struck(replace(CROWDED, equal_polls=False))
    assert rate(scenario, clue) > 1.5 * rate(scenario, "start")


def test_a_batch_that_keeps_its_order_gives_askers_away() -> None:
    assert rate(replace(LONGER, shuffled=False), "order") > 2 * rate(LONGER)


def test_a_relay_can_mark_a_record_whose_writes_follow_polls() -> None:
    assert rate(replace(LONGER, steady_writes=False), "mark") > 2 * rate(LONGER)


@pytest.mark.parametrize("scenario", [LONGER, struck(LONGER)])
def test_with_defences_the_attacker_does_little_better_than_guessing(scenario: Scenario) -> None:
    """The batch that a retry leaves in has a test of its own, below."""
    view, hits = played(scenario)
    if scenario.strike_every_s:
        ways = {name: used for name, used in ATTACKS.items() if name != "ticket"}
        ways["all"] = tuple(clue for clue in ways["all"] if clue != "ticket")
        hits = attack(view, ways)
    assert best(hits, len(view.visits)).interval[0] < 2 / scenario.pairs
    # Nobody chooses committees, so some pair gets several of a batch. Naming it needs no clue.
    # The bound is what that would get from fair dice, so a lopsided draw cannot raise it.
    stints, dice = (view.stints[own] for own in view.truth), Random(0)
    batches = Counter((it.gateway, round(it.question.at_s / scenario.batch_s)) for it in stints)
    draws = (dice.choices(range(scenario.pairs), k=size) for size in 100 * [*batches.values()])
    busiest = sum(max(Counter(draw).values()) for draw in draws) / 100 / len(view.visits)
    assert best(hits, len(view.visits), named="pair").interval[0] < busiest


@known_bug("N-link-1", "marked by their retries")
def test_a_relay_cannot_mark_an_answer_whose_pair_is_lost() -> None:
    """It holds a poll up, so that the retry leaves a batch later. Runs differ widely."""
    for seed in range(3):
        linked = play(struck(LONGER), seed).linking.request
        assert linked.interval[0] < 2 / LONGER.pairs, f"{linked} were marked by their retries"


@known_bug("U-link-2", "linked by their move")
def test_a_gateways_death_does_not_tell_its_askers_apart() -> None:
    """No relay holds a poll up. The three other gateways miss half of them while they are busy."""
    scenario = replace(SMALL, seconds=12, gateways=4, marks=False)
    after = deaths.play(scenario, deaths.Death(missed_share=0.5), seed=0)
    assert after.adoptions >= after.askers > 200
    before, linked = (best(after.hits, after.askers, [way]) for way in ("start", "move"))
    limit = 2 * after.guessed / after.askers
    assert before.interval[0] < limit
    assert linked.interval[0] < limit, f"{linked} were linked by their move"


@pytest.mark.parametrize("marks", [False, True])
def test_a_relay_cannot_mark_an_answer_in_parts(marks: bool) -> None:
    outcome = play(replace(LONGER, long_share=1, stays_s=IN_PARTS.stays_s, marks=marks), seed=0)
    linked = outcome.linking.request
    assert outcome.unanswered < linked.askers / 100
    assert linked.interval[0] < 2 / LONGER.pairs, f"{linked} were marked by their parts"


def test_only_a_session_that_outlasts_every_part_hides_whose_answer_is_long() -> None:
    """The agent's and the page's do. One that went on only for a second part would stand out."""
    scenario = replace(LONGER, seconds=60, long_share=IN_PARTS.long_share, marks=False)
    prolonged = play(scenario, seed=0).linking.request
    standing = play(replace(scenario, stays_s=IN_PARTS.stays_s), seed=0).linking.request
    assert standing.interval[0] < 2 / scenario.pairs < prolonged.interval[0]


@pytest.mark.parametrize("rate_per_s", [0.3, 30, 300])
def test_batching_adds_at_most_two_seconds_with_clocks_half_a_second_apart(
    rate_per_s: float, at_scale: AtScale
) -> None:
    lone = replace(QUIET, gateways=3, seconds=at_scale(100, 1200), pairs=20, cover=False)
    rush = replace(PEAK, seconds=at_scale(4, 18), pairs=20)
    town = Town({0.3: lone, 30: SMALL, 300: rush}[rate_per_s], seed=0)
    view, waits_s = town.run(), town.batch_waits_s
    assert len({visit.gateway for visit in view.visits}) == 3
    assert 0 < min(waits_s) < 1 < max(waits_s) <= 2
    # So too from an asker's second poll, unless it had to step down its list of committees.
    couples = zip(view.visits, view.truth, strict=True)
    late = [
        own for visit, own in couples if view.stints[own].question.at_s > visit.sent[1].at_s + 2
    ]
    assert len(late) <= len(town.turned_down)


def test_naming_the_busiest_pair_beats_any_assignment() -> None:
    view = View([], [], [])
    for tick in range(200):
        for pair in (b"a", b"a", b"a", b"b", b"c", b"d"):
            view.visits.append(Visit(b"", [Packet(tick * 10, 1)]))
            view.truth.append(len(view.stints))
            view.stints.append(Stint(pair, b"", Packet(tick * 10 + 2, 1)))
    hits = attack(view)
    assert hits["pair", "all", "likeliest"] == 600
    assert hits["pair", "all", "assignment"] < 500


def test_a_lone_asker_is_linked() -> None:
    view = View([Visit(b"", [Packet(0, 1)])], [Stint(b"a", b"", Packet(2, 1))], [0])
    assert best(attack(view), 1).rate == 1


def test_the_interval_is_wilsons() -> None:
    assert Score(81, 263).interval == pytest.approx((0.2553, 0.3662), abs=1e-4)  # Newcombe, 1998


def test_where_there_is_nothing_to_find_it_does_no_better_than_guessing() -> None:
    """Few askers in small batches, where it could learn the examples by heart."""
    random, view = Random(0), View([], [], [])
    for batch in range(60):
        for own in random.sample(range(3), 3):
            view.visits.append(Visit(b"", [Packet(1.5 * batch + random.uniform(0, 1.5), 1)]))
            view.truth.append(3 * batch + own)
            view.stints.append(Stint(b"", b"", Packet(1.5 * batch + random.uniform(1.5, 1.6), 1)))
    assert best(attack(view), len(view.visits)).interval[0] < 1 / 3
