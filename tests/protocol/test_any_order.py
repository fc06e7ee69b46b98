"""The rule's bounds hold for any part of any log, in any order. So the ledger need not be trusted.

Machines go by number. An honest one signs only what is true, and nothing is signed here: the rule
comes after the check of signatures.
"""

from collections import Counter
from itertools import takewhile
from random import Random
from typing import NamedTuple

from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from blindpair.protocol.config import group_of
from blindpair.protocol.log import Log, Word
from blindpair.protocol.notices import Accusation, Complaint, Denial, Forfeit, Ground, Logged
from blindpair.protocol.standing import HOST_PRICE, Entry, Standing

MACHINES, GROUPS = 16, 8
KEYS = [number.to_bytes(32) for number in range(MACHINES)]
OPERATORS = {key: f"g{number % GROUPS}/v{number}" for number, key in enumerate(KEYS)}
NO_CAP = 10**6

thorough = settings(
    max_examples=300, deadline=None, derandomize=True, suppress_health_check=list(HealthCheck)
)


class History(NamedTuple):
    entries: list[Entry]
    cheaters: set[bytes]
    convicts: set[bytes]


def entry(notice: Logged) -> Entry:
    return Entry(notice, tuple(OPERATORS[key] for key in notice.parties), until_s=100)


@st.composite
def histories(draw: st.DrawFn, has_checks: bool = True, is_one_group: bool = False) -> History:
    random = draw(st.randoms(use_true_random=True))
    cheaters = set(KEYS[::GROUPS] if is_one_group else random.sample(KEYS, random.randint(1, 6)))
    notices: list[Logged] = [Forfeit(1, key) for key in random.sample(KEYS, 4)]
    for _ in range(random.randint(1, 30)):
        a, b, c, d = (
            KEYS[at + GROUPS * random.randrange(2)] for at in random.sample(range(GROUPS), 4)
        )
        manifest, is_of_hosts = random.randbytes(32), not cheaters.isdisjoint((a, b))
        accusations = [Accusation(1, a, b, Ground.SILENT_PARTNER)]
        if is_of_hosts:
            accusations.append(Accusation(1, a, b, Ground.BREACH))
            notices.append(Denial(1, manifest, b, bytes(64)))
        if has_checks and (is_of_hosts or cheaters >= {c, d}):
            accusations.append(Accusation(1, a, b, Ground.FAILED_CHECK, manifest, (c, d)))
        notices += (Complaint(each, bytes(64)) for each in accusations)
    convicts = {key for key in sorted(cheaters) if random.random() < 0.2}
    return History(random.choices(list(map(entry, notices)), k=len(notices)), cheaters, convicts)


def honest_and_cheats(history: History, cap: int) -> tuple[int, int]:
    """How many of each rest. A convict pays for nobody."""
    resting = Standing(history.entries, cap, history.convicts).resting.keys() - history.convicts
    return len(resting - history.cheaters), len(resting & history.cheaters)


caps = st.sampled_from([1, 2, 4, NO_CAP])


@thorough
@given(histories(has_checks=False), caps)
def test_a_cheater_rests_for_each_honest_machine(history: History, cap: int) -> None:
    honest, cheats = honest_and_cheats(history, cap)
    assert honest <= cheats


@thorough
@given(histories(), caps)
def test_or_for_three_while_a_failed_check_has_no_verdict(history: History, cap: int) -> None:
    honest, cheats = honest_and_cheats(history, cap)
    assert honest <= 3 * cheats


@thorough
@given(histories(is_one_group=True), caps)
def test_a_group_gives_up_a_seat_for_each_honest_machine(history: History, cap: int) -> None:
    """No quarrel begins once its cap is spent. A convict forfeits its seat even then."""
    standing = Standing(history.entries, cap, history.convicts)
    assert honest_and_cheats(history, cap)[0] <= standing.spent["g0"]
    own = [rest for rest in standing.resting.values() if group_of(rest.operator) == "g0"]
    late = takewhile(lambda rest: isinstance(rest.entry.notice, Forfeit), reversed(own))
    assert standing.spent["g0"] - len(list(late)) < cap + HOST_PRICE


@thorough
@given(histories(), caps)
def test_no_quarrel_leaves_all_of_its_parties_in(history: History, cap: int) -> None:
    standing = Standing(history.entries, cap, history.convicts)
    for each in history.entries:
        if isinstance(each.notice, Complaint) and not each.is_stall:
            assert any(standing.holds(key, group_of(it)) for key, it in each.parties.items())


@thorough
@given(histories(), caps)
def test_a_group_is_charged_for_just_its_resting_machines(history: History, cap: int) -> None:
    standing, seats = Standing(history.entries, cap, history.convicts), Counter[str]()
    for key, rest in standing.resting.items():
        seats[group_of(OPERATORS[key])] += rest.seats
    assert +standing.spent == seats


@thorough
@given(histories(), caps, st.randoms(use_true_random=True))
def test_readers_agree_once_the_entries_have_their_places(
    history: History, cap: int, random: Random
) -> None:
    """And before that, what each has reckoned step by step is what its own order gives."""
    entries = list({each.name: each for each in history.entries}.values())
    log = Log(history.convicts)
    log.turn_to(epoch=1, date_s=0, cap=cap)
    words = [Word(each, place) for at, each in enumerate(entries) for place in (None, at)]
    for word in random.sample(words, len(words)):
        log.keep(word)
        so_far = (each.entry for each in log.in_order())
        assert log.standing.resting == Standing(so_far, cap, history.convicts).resting
    agreed = Standing(entries, cap, history.convicts)
    assert (log.standing.resting, log.standing.parted) == (agreed.resting, agreed.parted)
    log.turn_to(epoch=2, date_s=100, cap=cap)
    assert (log.words, log.standing.resting) == ({}, {})
