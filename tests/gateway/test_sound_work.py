"""A gateway's own trouble ends no work that its committee can finish, and it takes no other."""

from unittest import mock

import pytest

from blindpair.client.events import TooLong
from blindpair.gateway import messages
from blindpair.gateway.node import Gateway
from blindpair.protocol.dispatch import Cancel
from blindpair.protocol.envelopes import Seat
from tests.support.known_bugs import known_bug
from tests.support.metered import SharedProcessor
from tests.support.rehearsal import Rehearsal, midway
from tests.support.stand_ins import round_trip_ms_for


@pytest.mark.parametrize("seat", Seat)
@pytest.mark.parametrize(
    "has_died", [True, pytest.param(False, marks=known_bug("R-4", "sound work was cancelled"))]
)
def test_a_link_that_is_lost_with_its_worker_or_reset_restarts_nothing(
    seat: Seat, has_died: bool
) -> None:
    """V-record-5."""
    world = Rehearsal()
    world.set_pace(0.08)
    person = midway(world)
    gateway, worker = Gateway(mock.MagicMock(), mock.Mock(), mock.Mock()), mock.Mock()
    key = world.committee_of(person)[seat].key
    gateway.take(worker, [messages.Linked(1, key)])
    gateway.core, gateway._carry_out = world.core, lambda: None  # type: ignore[method-assign]
    with mock.patch("blindpair.gateway.node.time.monotonic", return_value=world.now_s):
        if has_died:
            gateway.close(worker)
        else:
            gateway.take(worker, [messages.Unlinked(1)])
    assert key not in world.core.health.volunteers
    world.finish()
    assert person.is_answered
    cancels = [send for _, send in world.sent if isinstance(send.message, Cancel)]
    assert (cancels, world.ledger.writes) == ([], 1), "sound work was cancelled"


def test_a_gateway_that_hears_nobody_says_so_though_the_roster_has_lost_them_too() -> None:
    """V-answers-4. Another gateway may still hear them."""
    world = Rehearsal()
    world.remove(*world.volunteers.values())
    world.run(8)
    assert world.core.status.can_serve(world.roster.epoch)
    for volunteer in world.volunteers.values():
        volunteer.is_awake = False
    world.run(8)
    assert not world.core.status.can_serve(world.roster.epoch)


@pytest.mark.parametrize(("pace_s", "fits"), [(0.46, True), (0.5, False), (0.52, False)])
def test_parts_that_would_outlast_their_client_are_refused_for_free(
    pace_s: float, fits: bool
) -> None:
    """W-record-3. Each of the seven would meet its own deadline."""
    world = Rehearsal()
    world.set_pace(pace_s, round_trip_ms_for(pace_s))
    person = world.ask(1023)
    world.finish()
    assert person.is_answered == fits
    if not fits:
        assert isinstance(error := person.request.error, TooLong)
        assert (error.fits, error.parts, world.ledger.charges) == (150, 0, 0)


@pytest.mark.parametrize(
    "start_s", [0, pytest.param(20, marks=known_bug("W-record-4", "did not finish within"))]
)
def test_an_answer_that_would_be_in_time_is_not_lost_by_a_move(start_s: float) -> None:
    """On busy lines a move takes long to its first token, and no forecast shows that."""
    world = Rehearsal()
    world.set_pace(0.24, promised_s=0.15)
    person = midway(world)
    for volunteer in world.volunteers.values():
        volunteer.first_token_s = start_s
    world.finish()
    assert person.is_answered, person.request.error


@known_bug("V-load-1", "accepted asks failed")
def test_machines_that_overrate_themselves_take_no_more_than_they_can_finish() -> None:
    """They share a processor, so each pace that was measured before the load is far too good."""
    world = SharedProcessor(volunteers=24, seats=30)
    world.tokens_per_s /= 8
    people = [world.ask() for _ in range(60)]
    world.finish()
    assert all(it.is_answered or it.is_refused for it in people), "accepted asks failed"
