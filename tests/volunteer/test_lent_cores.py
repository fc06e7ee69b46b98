"""Neither the limit on the processor nor a pending model may stall a volunteer's answers."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from blindpair.model import catalogue
from blindpair.protocol.committee_messages import SILENCE_S
from blindpair.protocol.config import with_model
from blindpair.protocol.dispatch import ADVERTISE_EVERY_S, Outcome
from blindpair.protocol.envelopes import Seat
from blindpair.volunteer.capacity import Capacity, seats_for
from blindpair.volunteer.channels import TICK_S, Peer
from blindpair.volunteer.host import PREPROCESSING_S
from blindpair.volunteer.limits import Throttle
from blindpair.volunteer.node import Node, Settings
from tests.support.amending import amended, roster_under
from tests.support.rig import SEATS, Rig


def throttle_after(wall_s: float, processor_s: float, cores: float) -> Throttle:
    clock = SimpleNamespace(wall_s=1000.0, processor_s=0.0)
    throttle = Throttle(lambda: clock.wall_s, lambda: clock.processor_s, cores, 500, 100)
    clock.wall_s += wall_s
    clock.processor_s += processor_s
    return throttle


def test_a_dealer_that_idled_within_its_limit_deals_at_once() -> None:
    """It has no partner, so nothing reads the meter. An hour's 1% was paid as it went."""
    assert throttle_after(3600, 36, cores=0.5).rest_before_dealing() < PREPROCESSING_S


def test_a_restarted_host_does_not_rest_until_it_calls_its_partner_silent() -> None:
    """It recorded the model's scripts 10 s before its first message."""
    assert throttle_after(13, 3, cores=0.4).rest_after_reading(Peer.HOST_A, 20) < SILENCE_S


@pytest.mark.parametrize("is_in_force", [False, True])
def test_a_model_that_is_not_in_force_takes_no_seats(is_in_force: bool) -> None:
    """Nor does it once it is, from the questions that keep the earlier model."""
    rig, model = Rig(), catalogue.load("dictionary")
    host, federation = rig.member(Seat.HOST_A), rig.federation
    rules = with_model(federation.config.rules, model)
    later, chain = amended(federation.config, federation.groups.values(), rules=rules)
    node = object.__new__(Node)
    node._settings = Settings(dir="", config="", credential="", cores=0.1)
    node._models, node.core = {}, host.core
    node.member = mock.Mock(config=federation.config, follower=mock.Mock(ready_version=0))
    node.member.files.model = mock.AsyncMock(return_value=model)
    with mock.patch("blindpair.volunteer.node.warm_up"):
        asyncio.run(node._prepare(later))
    if is_in_force:
        signed = roster_under(later, chain, rig.roster.listing, federation.registries)
        rig.directory.add_roster(signed)
    rig.wait(ADVERTISE_EVERY_S)
    assert rig.adverts[rig.gateways[0], host.key].hosting == (1 if is_in_force else SEATS)

    for _ in range(seats_for(SEATS) + 1):
        rig.release(asking := rig.seal(length=300), Seat.HOST_A)
    rig.wait(TICK_S)
    assert len(host.core.hosting()) == seats_for(SEATS)
    assert asking.report(Seat.HOST_A) == (Outcome.FULL, None)


def test_a_volunteer_that_is_full_of_a_dearer_models_answers_offers_no_seats() -> None:
    """The model in force is the cheaper one."""
    rig, model = Rig(), catalogue.load("dictionary")
    host, federation = rig.member(Seat.HOST_A), rig.federation
    host.core.limit_to(federation.config.rules.model_digest, Capacity(1, 1))
    rules = with_model(federation.config.rules, model)
    later, chain = amended(federation.config, federation.groups.values(), rules=rules)
    rig.directory.add_roster(roster_under(later, chain, rig.roster.listing, federation.registries))
    for _ in range(seats_for(1) + 1):
        rig.release(asking := rig.seal(length=300), Seat.HOST_A)
    rig.wait(ADVERTISE_EVERY_S)
    assert asking.report(Seat.HOST_A) == (Outcome.FULL, None)
    free = rig.adverts[rig.gateways[0], host.key].hosting - len(host.core.hosting())
    assert free <= 0, f"it turns requests away, and offers {free} more seats"
