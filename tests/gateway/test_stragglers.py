"""A few pairs are far slower than the rest, though they would meet the deadline."""

import pytest

from blindpair.gateway.health import Pair, Volunteer
from blindpair.gateway.stragglers import Stragglers
from blindpair.protocol.dispatch import AdvertisedCapacity
from tests.support.rehearsal import Rehearsal

HOLDER = bytes(32)


def pair(token_s: float) -> Pair:
    advert = AdvertisedCapacity(bytes(8), 9, 9, token_us=(int(1e6 * token_s), 0))
    return Volunteer(advert, 0), Volunteer(advert, 0)


def passed(paces_s: list[float]) -> list[float]:
    stragglers = Stragglers()
    stragglers.weigh(list(map(pair, paces_s)))
    holders = (b"%d" % at for at in range(len(paces_s)))
    return [it for it in paces_s if stragglers.passes(next(holders), (b"a", b"b"), pair(it))]


def test_only_a_far_slower_pair_is_passed_over_and_only_in_a_large_network() -> None:
    assert passed([0.1] * 27 + [0.12, 0.14, 0.2]) == [0.14, 0.2]
    assert passed([0.2] * 30) == []
    assert passed([0.1] * 10 + [0.2]) == []


def test_however_many_boast_no_more_than_a_tenth_are_passed_over() -> None:
    assert len(passed([0.0] * 80 + [0.1 + at / 1000 for at in range(20)])) == 10


def test_a_question_passes_each_pair_once_and_never_its_last() -> None:
    stragglers, slow = Stragglers(), pair(1)
    stragglers.weigh([pair(0.1)] * 20)
    names = [(b"a", b"b"), (b"a", b"b"), (b"c", b"d"), (b"e", b"f"), (b"c", b"d")]
    passes = [stragglers.passes(HOLDER, hosts, slow) for hosts in names]
    assert passes == [True, False, True, False, False]


@pytest.mark.parametrize("is_on", [True, False])
def test_an_asker_passes_over_a_slow_pair_but_not_by_default(is_on: bool) -> None:
    world = Rehearsal(volunteers=100)
    if is_on:
        world.core.stragglers = Stragglers()
    world.set_pace(0.05)
    person = world.ask()
    first = person.request._shortlist.choose(0, world.now_s)
    assert first
    person.is_present = False
    for host in first.committee.hosts:
        world.volunteers[host].pace_s = 0.15
    world.run(4)
    person.is_present = True
    world.finish()
    assert person.is_answered
    [attempt] = person.attempts
    assert (attempt.committee.hosts != first.committee.hosts) == is_on
