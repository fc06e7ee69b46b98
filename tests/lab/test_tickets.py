"""Whole simulated federations against each kind of liar: thieves, swindlers and lone cheaters."""

import dataclasses
from collections import Counter
from collections.abc import Callable

import pytest

from blindpair_lab.cheating.orders import ENGINE_TRICKS, Trick
from blindpair_lab.cheating.swindler import Swindle
from blindpair_lab.simulation.runs import simulate
from blindpair_lab.simulation.schedule import Harm, Schedule, ScheduledFault
from blindpair_lab.simulation.seams import substitute
from blindpair_lab.workloads.workload import Ask

WORKERS = 2


def play(stage: Callable[[Schedule], Schedule], seeds: range) -> Counter[str]:
    results = list(simulate(seeds, WORKERS, f"{__name__}:{stage.__name__}"))
    broken = {result.seed: result.violations for result in results if result.violations}
    assert not broken, broken
    return sum((Counter(result.tally) for result in results), Counter[str]())


def staged(schedule: Schedule, asks: list[Ask], *faults: ScheduledFault) -> Schedule:
    timed = [(1.0 + 4 * number, ask) for number, ask in enumerate(asks)]
    return Schedule(schedule.seed, False, 2, 8, 4, 1, 300.0, 0.01, timed, list(faults))


def a_thief(schedule: Schedule) -> Schedule:
    return staged(schedule, [Ask("?", 16, schedule.seed, 0, replay=True)])


def test_a_thief_gets_exactly_seven_answers_in_90_s_at_one_write_each() -> None:
    tally = play(a_thief, range(4))
    assert (tally["finished"], tally["replayed tokens"]) == (4, 4 * 6 * 16)
    assert tally["attempts started"] == tally["ledger writes"] == 4 * 7


def swindlers(schedule: Schedule) -> Schedule:
    """For 30 s both gateways lie about three submissions in four."""
    swindle = list(Swindle)[schedule.seed % len(Swindle)]
    asks = [Ask("?", 32, schedule.seed, 0, asks_again=True)]
    return staged(schedule, asks, ScheduledFault(0, Harm.SWINDLE, "gateway", 30, swindle=swindle))


@pytest.mark.parametrize("swindle", Swindle)
def test_no_swindle_costs_an_answer_or_a_second_token(swindle: Swindle) -> None:
    kinds = len(Swindle)
    tally = play(swindlers, range(list(Swindle).index(swindle), 8 * kinds, kinds))
    assert tally["swindles"] >= 8
    assert tally["finished"] + tally["asked again: finished"] == 8


def a_false_refusal(schedule: Schedule) -> Schedule:
    """Of every submission, or the one ask might get through by luck."""
    substitute("blindpair_lab.simulation.faults", _SWINDLES_IN=2**64)
    lying = ScheduledFault(0, Harm.SWINDLE, "gateway", 30, swindle=Swindle.REFUSAL_AND_CHARGE)
    return staged(schedule, [Ask("?", 32, schedule.seed, 0)], lying)


def test_nor_does_a_false_refusal_cost_the_credit_of_one_who_never_asks_again() -> None:
    play(a_false_refusal, range(4))


def one_cheater(schedule: Schedule) -> Schedule:
    trick = ENGINE_TRICKS[schedule.seed % len(ENGINE_TRICKS)]
    asks = [Ask("?", 16, schedule.seed + number, 0) for number in range(4)]
    plain = staged(schedule, asks, ScheduledFault(0, Harm.CHEAT, "committee", 0, trick=trick))
    return dataclasses.replace(plain, is_engine_real=True, volunteers=6)


@pytest.mark.parametrize("trick", ENGINE_TRICKS)
def test_the_device_stops_nothing_of_one_cheaters_because_the_macs_already_have(
    trick: Trick,
) -> None:
    """Three seeds, and three more whenever the cheater has drawn no seat that fits its trick."""
    seeds = range(ENGINE_TRICKS.index(trick), 12 * len(ENGINE_TRICKS), len(ENGINE_TRICKS))
    for at in range(0, len(seeds), 3):
        tally = play(one_cheater, seeds[at : at + 3])
        assert (tally["finished"], tally["stopped by the device"]) == (3 * 4, 0)
        if lies := tally["corruptions"] + tally["unsigned lies"]:
            break
    assert lies > 0


def a_long_answer(schedule: Schedule) -> Schedule:
    """It takes 125 s. A host is lost on the way."""
    loss = ScheduledFault(20 + 20 * schedule.seed, Harm.KILL, "committee", 0)
    return staged(schedule, [Ask("?", 1000, schedule.seed, 0)], loss)


def test_a_long_answer_comes_in_parts_on_one_token() -> None:
    tally = play(a_long_answer, range(4))
    assert tally["finished"] == tally["in parts"] == 4


def _away_past_the_deadline(schedule: Schedule, harm: Harm, role: str, machines: int) -> Schedule:
    """From the middle of the answer until just before it is asked again."""
    faults = [ScheduledFault(12, harm, role, 85)] * machines
    return staged(schedule, [Ask("?", 200, schedule.seed, 0, asks_again=True)], *faults)


def the_asker_is_away(schedule: Schedule) -> Schedule:
    return _away_past_the_deadline(schedule, Harm.CUT, "client", 1)


def both_gateways_are_away(schedule: Schedule) -> Schedule:
    return _away_past_the_deadline(schedule, Harm.RESTART, "gateway", 2)


@pytest.mark.parametrize("stage", [the_asker_is_away, both_gateways_are_away])
def test_an_ask_that_failed_finishes_on_the_same_token_when_asked_again(
    stage: Callable[[Schedule], Schedule],
) -> None:
    """The checker counts a second token, or a wrong answer, as a violation."""
    tally = play(stage, range(1, 4))
    assert tally["failed"] == tally["asked again: finished"] == 3
