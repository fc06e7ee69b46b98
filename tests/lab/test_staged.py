"""FaultPlayer at the worst moment, which random schedules seldom hit."""

from collections import Counter
from collections.abc import Callable

import pytest

from blindpair_lab.simulation.runs import simulate
from blindpair_lab.simulation.schedule import Schedule
from tests.support import staged

WORKERS = 2


def play(
    stage: Callable[[Schedule], Schedule], count: int, first: int = 1, step: int = 1
) -> Counter[str]:
    seeds = range(first, first + count * step, step)
    results = list(simulate(seeds, WORKERS, f"{staged.__name__}:{stage.__name__}"))
    assert {result.seed: result.violations for result in results if result.violations} == {}
    return sum((Counter(result.tally) for result in results), Counter[str]())


@pytest.mark.parametrize(
    "stage",
    [
        staged.a_judge_is_away,
        staged.a_judge_is_lost_as_it_convicts,
        staged.a_gateway_is_lost_as_it_hears_of_a_dispute,
        staged.a_liar_quits_before_it_is_reported,
        staged.a_host_sends_a_wrong_token_and_dies,
        staged.a_host_sends_a_wrong_tag_and_dies,
    ],
)
def test_a_cheater_is_out_in_time(
    stage: Callable[[Schedule], Schedule], at_scale: Callable[[int, int], int]
) -> None:
    count = at_scale(16, 200)
    tally = play(stage, count)
    assert tally["evictions"] == tally["corruptions"] > count / 2


def test_a_host_that_signs_several_lies_takes_no_partner_with_it() -> None:
    tally = play(staged.a_host_signs_three_lies_before_its_verdict, 6)
    assert tally["corruptions"] > tally["evictions"] == 6
    assert tally["suspensions"] == 0


def test_nor_does_it_with_an_unchanged_gateway() -> None:
    tally = play(staged.a_host_would_sign_three_lies, 6)
    assert (tally["evictions"], tally["suspensions"]) == (6, 0)


def test_a_liar_and_its_victim_are_kept_apart_without_the_ledger() -> None:
    assert play(staged.a_host_signs_no_lie_while_the_roster_cannot_change, 20)["unsigned lies"] > 0


def test_a_gateway_acts_on_a_hosts_own_word_while_no_registry_answers() -> None:
    stage = staged.a_host_signs_no_lie_while_no_registry_answers
    [result] = simulate([1], 1, f"{staged.__name__}:{stage.__name__}")
    [at] = [at for at, line in enumerate(result.timeline) if line.endswith(" lies")]
    liar = result.timeline[at].split()[1]
    later = [line.split() for line in result.timeline[at:] if " seals " in line]
    assert len(later) > 3
    assert not any(liar in words for words in later)


def test_a_wrong_token_convicts_though_its_asker_has_hung_up() -> None:
    tally = play(staged.a_host_sends_a_wrong_token_that_nobody_reads, 4)
    assert tally["evictions"] == tally["corruptions"] == tally["hung_up"] == 4


def test_no_answer_is_free_for_want_of_a_ledger() -> None:
    """A paid attempt needs no ledger. Nor does its adoption, if its gateway dies."""
    stage = staged.the_ledger_goes_as_the_charge_is_saved
    waited, restarted = play(stage, 2, first=2, step=2), play(stage, 2, first=1, step=2)
    assert (waited["finished"], waited["retries"]) == (2, 0)
    assert (restarted["finished"], restarted["retries"], restarted["adoptions"]) == (2, 0, 2)
    assert (waited["ledger writes"], restarted["attempts started"]) == (2, 2)


def test_a_short_outage_of_the_ledger_fails_nothing() -> None:
    tally = play(staged.the_ledger_has_no_majority_for_15_s, 12)
    assert tally["finished"] + tally["refused"] == 12
    assert tally["finished"] >= 8


def test_a_standby_that_has_just_been_out_can_still_take_over() -> None:
    tally = play(staged.the_standby_suffers_first, 8)
    assert sum(count for name, count in tally.items() if name.startswith("fault")) == 16
    assert tally["finished"] == 8
    assert (tally["adoptions"], tally["ledger writes"]) == (8, 8)


def test_clients_leave_a_gateway_without_the_ledger_only_for_one_that_has_it() -> None:
    """On even seeds all three finish, one after it moves. On odd ones the first is left alone."""
    tally = play(staged.the_open_gateway_loses_the_ledger, 20)
    assert (tally["finished"], tally["retries"], tally["refused"]) == (10 * 3 + 10, 0, 10 * 2)
    assert tally["adoptions"] == 10


def test_answers_go_on_after_everything_has_lost_power() -> None:
    assert play(staged.everything_loses_power, 4)["finished"] == 4


def test_an_ask_that_the_outage_outlasts_fails_in_time() -> None:
    assert play(staged.everything_loses_power_until_after_the_deadline, 2)["failed"] == 2


def test_they_go_on_even_if_the_next_roster_was_half_made() -> None:
    assert play(staged.everything_loses_power_as_an_epoch_is_drawn, 4)["finished"] == 4
