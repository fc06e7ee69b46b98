"""A host that signs a lie must answer for it, whatever its partner did before."""

import pytest

from tests.support.known_bugs import known_bug
from tests.support.quarrels import Town

FIRST_LIAR, SECOND_LIAR = 0, 1
STAYS_IN = known_bug("D9", "the second liar is neither judged nor at rest")


@pytest.mark.parametrize("is_partner_evicted", [False, pytest.param(True, marks=STAYS_IN)])
def test_a_liar_answers_for_its_pairs_second_conflict(is_partner_evicted: bool) -> None:
    """One host lies, then the other, and then the first is convicted."""
    town = Town()
    town.fail_check(SECOND_LIAR, FIRST_LIAR, 2, 3)
    second = town.fail_check(FIRST_LIAR, SECOND_LIAR, 4, 5)
    if is_partner_evicted:
        town.evict(FIRST_LIAR).hear(second)
    assert SECOND_LIAR in town.out(), "the second liar is neither judged nor at rest"


@STAYS_IN
@pytest.mark.parametrize("is_late", [False, True])
def test_a_liar_answers_for_a_lie_beside_a_partner_that_is_evicted_for_another(
    is_late: bool,
) -> None:
    """Only the convict can say so, and its word would rest an honest partner just as well."""
    town = Town()
    complaint = town.complaint(FIRST_LIAR, SECOND_LIAR, 2, 3)
    if not is_late:
        town.hear(complaint)
    town.evict(FIRST_LIAR).hear(complaint)
    assert SECOND_LIAR in town.out(), "the second liar is neither judged nor at rest"


def test_a_convicts_other_conflicts_rest_nobody() -> None:
    town = Town()
    complaints = [town.fail_check(1, 0, dealer, dealer + 1) for dealer in (2, 4, 6)]
    assert town.out() == {0, 1, 2, 3}
    town.evict(0)
    assert not any(map(town.hear, complaints))
    assert town.out() == set()


@pytest.mark.parametrize("is_evicted_first", [False, True])
def test_a_liar_answers_for_a_lie_beside_a_dealer_that_is_evicted_for_another(
    is_evicted_first: bool,
) -> None:
    town = Town().evict(2) if is_evicted_first else Town()
    town.fail_check(0, 1, 2, 3)
    assert (town if is_evicted_first else town.evict(2)).out() == {0, 1, 3}


def test_but_a_convict_pays_for_only_one_failed_check_and_two_free_the_hosts() -> None:
    town = Town().evict(2)
    town.fail_check(0, 1, 2, 3)
    town.fail_check(4, 5, 2, 6)
    assert town.out() == {0, 1, 3}
    assert town.evict(3).out() == set()
