"""A few pairs are far slower than the rest, though they would meet the deadline."""

from collections import Counter

import msgspec
import pytest

from blindpair.gateway.health import Pair, Volunteer
from blindpair.gateway.node import Settings
from blindpair.gateway.stragglers import Stragglers
from blindpair.protocol.config import Rules
from blindpair.protocol.dispatch import AdvertisedCapacity
from blindpair.volunteer.pace import Promise
from tests.support.rehearsal import Person, Rehearsal

HOLDER = bytes(32)
_DEFAULT = Rules("", bytes(32)).slow_share
_USUAL_S = 0.09  # a token


def pair(token_s: float) -> Pair:
    advert = AdvertisedCapacity(bytes(8), 9, 9, token_us=(int(1e6 * token_s), 0))
    return Volunteer(advert, 0), Volunteer(advert, 0)


def passed(paces_s: list[float], slow_share: float = 0.1) -> list[float]:
    stragglers = Stragglers()
    stragglers.weigh(list(map(pair, paces_s)), slow_share)
    holders = (b"%d" % at for at in range(len(paces_s)))
    return [it for it in paces_s if stragglers.passes(next(holders), (b"a", b"b"), pair(it))]


def test_only_a_far_slower_pair_is_passed_over_and_only_in_a_large_network() -> None:
    assert passed([0.1] * 27 + [0.11, 0.14, 0.2]) == [0.14, 0.2]
    assert passed([0.2] * 30) == []
    assert passed([0.1] * 10 + [0.2]) == []


@pytest.mark.parametrize("slow_share", [0, 0.05, 0.1, 0.25])
def test_however_many_boast_no_more_than_the_rule_allows_are_passed_over(slow_share: float) -> None:
    paces_s = [0.0] * 60 + [0.1 + at / 1000 for at in range(40)]
    assert len(passed(paces_s, slow_share)) == round(100 * slow_share)


@pytest.mark.parametrize("lie_s", [0.0, 9.0])
def test_liars_cannot_make_stragglers_of_pairs_that_are_alike(lie_s: float) -> None:
    """So the published odds hold: their honest machines differ only by their loads."""
    honest_s = [0.08 + at / 2000 for at in range(77)]
    assert not set(passed(honest_s + [lie_s] * 23, _DEFAULT)) & set(honest_s)


def test_a_question_passes_each_pair_once_and_never_its_last() -> None:
    stragglers, slow = Stragglers(), pair(1)
    stragglers.weigh([pair(0.1)] * 20, 0.1)
    names = [(b"a", b"b"), (b"a", b"b"), (b"c", b"d"), (b"e", b"f"), (b"c", b"d")]
    passes = [stragglers.passes(HOLDER, hosts, slow) for hosts in names]
    assert passes == [True, False, True, False, False]


def ask_of_a_slow_pair(world: Rehearsal, pace_s: float) -> tuple[Person, tuple[bytes, bytes]]:
    """The hosts of its first committee own to that pace."""
    world.set_pace(_USUAL_S, promised_s=_USUAL_S)
    person = world.ask()
    first = person.request._shortlist.choose(0, world.now_s)
    assert first
    person.is_present = False
    for host in map(world.volunteers.__getitem__, first.committee.hosts):
        host.pace_s, host.promise = pace_s, Promise(pace_s)
    world.run(4)
    person.is_present = True
    return person, first.committee.hosts


@pytest.mark.parametrize(("slow_share", "is_passed"), [(_DEFAULT, True), (0.0, False)])
def test_a_slow_pair_is_not_shown_the_question(slow_share: float, is_passed: bool) -> None:
    world = Rehearsal(volunteers=100, slow_share=slow_share)
    person, slow = ask_of_a_slow_pair(world, 0.19)
    world.finish()
    assert person.is_answered
    [attempt] = person.attempts
    assert (attempt.committee.hosts != slow) == is_passed


@pytest.mark.parametrize(("pace_s", "is_moved"), [(0.22, True), (0.16, False)])
def test_an_answer_that_would_miss_the_aim_leaves_a_pair_that_told_the_truth(
    pace_s: float, is_moved: bool
) -> None:
    """It came there as a retry, which passes over nothing."""
    world = Rehearsal(volunteers=100, slow_share=0.05)
    world.set_pace(_USUAL_S, promised_s=_USUAL_S)
    person = world.ask()
    world.run_until(lambda: world.core.attempts)
    second = person.request._shortlist.choose(1, world.now_s)
    assert second
    for host in map(world.volunteers.__getitem__, second.committee.hosts):
        host.pace_s, host.promise = pace_s, Promise(pace_s)
    world.run(1)
    world.kill(world.committee_of(person)[0])
    world.finish()
    assert person.is_answered
    assert person.attempts[1].committee == second.committee
    assert len(person.attempts) == 2 + is_moved
    assert person.took_s < 60


def test_a_boast_attracts_no_more_questions_than_a_usual_pace() -> None:
    def hosted(promised_s: float) -> int:
        world = Rehearsal(volunteers=40, seats=40, slow_share=0.05)
        world.set_pace(_USUAL_S, promised_s=_USUAL_S)
        liars, slow = world.roster.pairs[:2]
        for hosts, said_s in ((liars, promised_s), (slow, 0.2)):
            for host in hosts:
                world.volunteers[host].promise = Promise(said_s)
        world.run(4)
        people = [world.ask(16) for _ in range(100)]
        world.finish()
        counts = Counter(it.committee.hosts for each in people for it in each.attempts)
        assert not counts[slow]
        return counts[liars]

    assert hosted(0.001) == hosted(_USUAL_S) > 0


def test_a_settings_file_of_an_earlier_release_still_opens() -> None:
    names = ("dir", "config", "credential", "listen", "address", "http_listen", "url")
    fields = {**dict.fromkeys(names, "x:1"), "store": {"credentials": "x"}}
    old = msgspec.convert(fields | {"pass_over_slow_pairs": False}, Settings)
    assert old.url == "x:1"
    new = msgspec.convert(fields, Settings)
    assert "pass_over_slow_pairs" not in msgspec.to_builtins(new, enc_hook=str)
