"""Who is reported when a hidden host and its dealer never link, and after a sleep."""

import pytest
from msgspec.structs import replace

from blindpair.protocol.dispatch import Cancel
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.notices import Ground
from blindpair.volunteer.channels import Channel, Peer
from tests.support.rig import Rig


@pytest.fixture
def rig() -> Rig:
    """In the next epoch the seats are the same, but host A cannot be dialled."""
    rig = Rig()
    listing, host = rig.roster.listing, rig.member(Seat.HOST_A).key
    machines = tuple(replace(it, address="") if it.key == host else it for it in listing.machines)
    rig.directory.add_roster(rig.federation.sign(replace(listing, epoch=2, machines=machines)))
    rig.roster = rig.directory.newest
    for machine in rig.machines.values():
        machine.core.read_directory()
    return rig


def stalls(rig: Rig) -> list[tuple[bytes, Ground]]:
    rig.wait(12)
    made = (it.accusation for machine in rig.machines.values() for it in machine.complaints)
    return [(each.accused, each.ground) for each in made]


@pytest.mark.parametrize("heals", [False, True])
def test_a_dealer_that_the_registries_have_told_to_link_has_stalled_unless_it_does(
    rig: Rig, heals: bool
) -> None:
    """It counts though the request is cancelled before its host gives up."""
    host, dealer = rig.member(Seat.HOST_A), rig.member(Seat.DEALER_A)
    rig.cut.add(frozenset((host.key, dealer.key)))
    asking = rig.ask()
    rig.wait(3)
    for member in asking.committee.members:
        rig.tell(member, Cancel(asking.id))
    rig.wait(3)
    if heals:
        rig.cut.clear()
    assert stalls(rig) == ([] if heals else [(dealer.key, Ground.SILENT_DEALER)])


@pytest.mark.parametrize("left_out", [Seat.HOST_A, Seat.DEALER_A])
def test_a_gateway_that_withholds_an_envelope_has_nobody_reported(rig: Rig, left_out: Seat) -> None:
    rig.release(rig.seal(), *(seat for seat in Seat if seat is not left_out))
    assert stalls(rig) == []


def test_one_registry_cannot_make_a_volunteer_dial_another(rig: Rig) -> None:
    host, dealer = rig.member(Seat.HOST_A).key, rig.member(Seat.DEALER_A).core
    liar, other, *_ = rig.directory.config.registries
    for _ in range(3):
        dealer.take_summons(host, liar.key)
    assert Channel(Peer.FED_HOST, host) not in dealer.sought()
    dealer.take_summons(host, other.key)
    assert Channel(Peer.FED_HOST, host) in dealer.sought()


def test_a_host_that_has_slept_reports_nobody_for_giving_up_on_it(rig: Rig) -> None:
    sleeper, asking = rig.member(Seat.HOST_A), rig.ask(length=200)
    rig.until(asking.text)
    sleeper.is_frozen = True
    rig.wait(30)
    sleeper.is_frozen = False
    rig.wait(12)
    assert sleeper.complaints == []
