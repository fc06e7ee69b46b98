"""What a volunteer does before and after an amendment brings another model."""

import asyncio
import threading
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.pauses import pause, pausing
from blindpair.model import catalogue
from blindpair.model.model import parse
from blindpair.mpc.replay import warm_up
from blindpair.protocol.config import Rules, with_model
from blindpair.protocol.dispatch import ADVERTISE_EVERY_S, Outcome
from blindpair.protocol.envelopes import Seat
from blindpair.volunteer.capacity import Capacity
from blindpair.volunteer.node import Node, Settings
from blindpair.volunteer.preparing import Unwanted
from tests.support.amending import amended, roster_under
from tests.support.rig import SEATS, Rig
from tests.support.waiting import eventually


def test_recording_pauses_often_and_survives_being_stopped() -> None:
    model, calls = parse(catalogue.load("tiny").file), 0

    def stop_now_and_then() -> None:
        nonlocal calls
        if (calls := calls + 1) in (100, 3000, 10_000):
            raise Unwanted

    with pausing(stop_now_and_then):
        for _ in range(3):
            with pytest.raises(Unwanted):
                warm_up(model)
        warm_up(model)


async def test_a_preparation_that_is_given_up_stops() -> None:
    """Or it would hold up the next amendment's, and the exit of a volunteer that restarts."""
    node = object.__new__(Node)
    node._settings, node.core = Settings(dir="", config="", credential=""), mock.MagicMock()
    node.member = mock.Mock(
        config=mock.Mock(version=1, rules=Rules("", bytes(32))), follower=mock.Mock(ready_version=1)
    )
    node.member.files.model, node._models = mock.AsyncMock(), {}
    began, ended, over = threading.Event(), threading.Event(), threading.Event()

    def endless(_: object) -> None:
        began.set()
        try:
            while not over.is_set():
                time.sleep(0.01)
                pause()
        finally:
            ended.set()

    with mock.patch("blindpair.volunteer.node.warm_up", endless):
        preparing = asyncio.create_task(
            node._prepare(mock.Mock(version=2, rules=Rules("", bytes(32))))
        )
        try:
            await eventually(began.is_set)
            preparing.cancel()
            await eventually(ended.is_set, 10)
        finally:
            over.set()


def test_while_it_prepares_it_offers_fewer_seats_and_takes_every_retry() -> None:
    rig = Rig()
    host = rig.member(Seat.HOST_A)
    with host.core.preparing():
        rig.wait(ADVERTISE_EVERY_S)
        assert rig.adverts[rig.gateways[0], host.key].hosting == SEATS - 1
        for _ in range(2 * SEATS):
            rig.release(rig.seal(length=300), Seat.HOST_A)
        rig.wait(ADVERTISE_EVERY_S)
        assert len(host.core.hosting()) == 2 * SEATS


def test_only_what_was_under_way_comes_before_preparing() -> None:
    rig = Rig()
    earlier = rig.ask()
    rig.until(rig.member(Seat.HOST_A).core.hosting)
    with rig.member(Seat.HOST_A).core.preparing() as has_earlier_work:
        later = rig.ask(length=300)
        assert has_earlier_work()
        rig.until(earlier.has_ended)
        assert not later.has_ended()
        assert not has_earlier_work()


@pytest.mark.parametrize(("held", "free"), [(1, 1), (SEATS - 1, 0)])
def test_a_cheaper_models_answers_count_for_less_in_the_advert(held: int, free: int) -> None:
    rig, model = Rig(), catalogue.load("dictionary")
    host, federation = rig.member(Seat.HOST_A), rig.federation
    host.core.limit_to(model.digest, Capacity(1, 1))
    rules = with_model(federation.config.rules, model)
    later, chain = amended(federation.config, federation.groups.values(), rules=rules)
    rig.directory.add_roster(roster_under(later, chain, rig.roster.listing, federation.registries))
    for _ in range(held):
        rig.release(rig.seal(length=300), Seat.HOST_A)
    rig.wait(ADVERTISE_EVERY_S)
    assert rig.adverts[rig.gateways[0], host.key].hosting == held + free


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_a_later_epoch_runs_the_earlier_model_while_one_of_its_own_is_kept(
    is_forgotten: bool,
) -> None:
    rig = Rig()
    federation, earlier = rig.federation, rig.roster
    rules = with_model(federation.config.rules, catalogue.load("small"))
    later, chain = amended(federation.config, federation.groups.values(), rules=rules)
    rig.directory.add_roster(roster_under(later, chain, earlier.listing, federation.registries))
    rig.roster = rig.directory.newest
    if is_forgotten:
        del rig.directory.rosters[earlier.epoch]
    rig.until((asking := rig.ask()).has_ended)
    if is_forgotten:
        assert asking.report(Seat.HOST_A) == (Outcome.DECLINED, None)
    else:
        assert asking.is_answered()


def test_an_earlier_epoch_runs_the_later_model() -> None:
    """Here the rig's own model is the later one."""
    rig = Rig()
    federation, roster = rig.federation, rig.roster
    rules = federation.config.rules
    later, chain = amended(federation.config, federation.groups.values(), rules=rules)
    rig.directory.add_roster(roster_under(later, chain, roster.listing, federation.registries))
    other = with_model(rules, catalogue.load("small"))
    rig.directory.rosters[roster.epoch].config = replace(federation.config, rules=other)
    rig.until((asking := rig.ask()).has_ended)
    assert asking.is_answered()
