"""A gateway whose own process is short of time. `blindpair bench gateway` measures a real one."""

from random import Random

import pytest
from msgspec.structs import replace

from blindpair.gateway import intake
from blindpair.gateway.intake import Intake
from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.polls import Ask, Fetch, GatewayStatus, Offer, Poll, Reason, Refusal, Reply
from tests.support.rehearsal import Rehearsal

OFFER_S = 0.001
OFFERED = Reply(None, Offer((bytes(8),) * 4, bytes(8)))


class Desk:
    """A real core's intake, with made-up clocks. Whatever gets past it is made an offer."""

    def __init__(self) -> None:
        world, self.now_s, self.busy_s, self._random = Rehearsal(), 0.0, 0.0, Random(1)
        self.core = next(iter(world.cores.values()))
        self.intake = Intake(self.core, lambda: self.now_s, lambda: self.busy_s)
        committee = draw_committee(world.roster, bytes(32))
        self.ask = Ask(world.roster.epoch, 0, committee, 300, 88, 0, 608)

    def spend(self, time_s: float, busy_share: float = 1.0) -> Reply:
        self.now_s += time_s
        self.busy_s += time_s * busy_share
        return OFFERED

    def answer(self, poll: Poll) -> Reply:
        return self.intake.answer(self._random.randbytes(32), poll, lambda: self.spend(OFFER_S))

    def count_offers(self, asks: int) -> int:
        return sum(self.answer(Poll(step=self.ask)) is OFFERED for _ in range(asks))


@pytest.fixture
def desk(monkeypatch: pytest.MonkeyPatch) -> Desk:
    monkeypatch.setattr(intake, "_FEW_ATTEMPTS", 0)
    return Desk()


def test_a_process_with_no_time_refuses_newcomers_with_a_hint_and_nobody_else(desk: Desk) -> None:
    refused = 1000 - desk.count_offers(1000)
    desk.spend(60)
    refusal = desk.answer(Poll(step=desk.ask)).decision
    assert isinstance(refusal, Refusal)
    assert (refusal.reason, refusal.retry_after_s > 0) == (Reason.BUSY, True)
    assert desk.core.totals.refusals[Reason.BUSY] == refused + 1
    assert desk.answer(Poll(step=replace(desk.ask, number=1))) is OFFERED
    assert desk.answer(Poll(Fetch(bytes(32), 0), desk.ask)) is OFFERED


def test_newcomers_come_in_as_fast_as_time_is_spared_and_a_quiet_hour_saves_little(
    desk: Desk,
) -> None:
    desk.spend(3600, 0)
    assert 450 < desk.count_offers(1000) < 550
    offers = []
    for busy_share in (0.8, 0.9):
        desk.spend(1, busy_share)
        offers.append(desk.count_offers(1000))
    assert offers[0] == pytest.approx(2 * offers[1], abs=2)
    assert offers[1] > 20


def test_it_tells_every_session_that_it_is_full_until_a_whole_batch_has_got_in(desk: Desk) -> None:
    for asks, is_full in ((400, False), (400, True), (0, False)):
        desk.count_offers(asks)
        desk.core.tick(3, 3)
        assert GatewayStatus.read(desk.core.status.fields()).is_full == is_full


def test_a_gateway_with_few_answers_refuses_none_however_busy_its_machine_is() -> None:
    assert Desk().count_offers(1000) == 1000


@pytest.mark.parametrize(
    ("turned_away", "waiting", "longest_s"), [(50, 1, 1), (500, 1, 4), (3000, 0.2, 4)]
)
def test_a_small_crowd_is_told_to_wait_and_of_a_large_one_only_as_many(
    desk: Desk, turned_away: int, waiting: float, longest_s: int
) -> None:
    desk.core.bookings.seated = 3000
    for _ in range(turned_away):
        desk.core.turn_away()
    desk.core.tick(3, 3)
    refusals = (desk.core.turn_away().decision for _ in range(5000))
    hints_s = [it.retry_after_s for it in refusals if isinstance(it, Refusal) and it.may_pass]
    assert len(hints_s) / 5000 == pytest.approx(waiting, abs=0.04)
    assert (min(hints_s), max(hints_s)) == (1, longest_s)


@pytest.mark.parametrize(("busy_share", "is_full"), [(0.65, False), (0.75, True)])
def test_new_sessions_are_sent_away_before_those_that_it_has_are_refused(
    desk: Desk, busy_share: float, is_full: bool
) -> None:
    """J-48."""
    for _ in range(3):
        desk.spend(1.5, busy_share)
        desk.intake.tick()
        desk.core.tick(3, 3)
    assert (desk.core.status.is_full, desk.count_offers(100)) == (is_full, 100)
