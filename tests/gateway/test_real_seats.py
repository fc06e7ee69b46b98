"""A gateway writes no ticket for a seat that a real volunteer has not got."""

import pytest
from msgspec.structs import replace

from blindpair.protocol.dispatch import ADVERTISE_EVERY_S, AdvertisedCapacity
from blindpair.protocol.envelopes import Seat
from blindpair.volunteer.capacity import Capacity
from blindpair.volunteer.channels import TICK_S
from tests.support.rehearsal import Rehearsal
from tests.support.rig import SEATS, Rig


def advert_and_seats(capacity: int, seat: Seat) -> tuple[AdvertisedCapacity, int]:
    """What a volunteer's real core advertises under a dearer model, and how many it then takes."""
    rig = Rig()
    member = rig.member(seat)
    member.core.limit_to(rig.federation.config.rules.model_digest, Capacity(capacity, capacity))
    rig.wait(ADVERTISE_EVERY_S)
    advert = rig.adverts[rig.gateways[0], member.key]
    for _ in range(3 * SEATS):
        rig.release(rig.seal(length=300), seat)
    rig.wait(TICK_S)
    return replace(advert, nonce=bytes(8)), member.core.open_requests


@pytest.mark.parametrize("seat", [Seat.HOST_A, Seat.DEALER_B])
@pytest.mark.parametrize("capacity", [1, 3])
def test_retries_after_a_change_of_model_fill_the_real_seats_and_no_more(
    capacity: int, seat: Seat, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The roster still has the capacity of the cheaper model, and the gateway went by that."""
    advert, seats = advert_and_seats(capacity, seat)
    world = Rehearsal(seats=20)
    world.set_pace(0.1)
    committee = world.draw_committee()
    people = [world.ask(committee=committee) for _ in range(12)]
    world.run_until(lambda: all(person.text for person in people))
    member = world.volunteers[committee.members[seat]]
    monkeypatch.setattr(member, "advertise", lambda: advert)
    world.core.lose(member.key, world.now_s)
    world.run(15)
    assert world.ledger.writes - len(people) == seats
