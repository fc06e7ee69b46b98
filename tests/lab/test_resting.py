"""What an operator sees of a machine that rests."""

from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from blindpair.net.folder import Folder
from blindpair.net.follower import Follower
from blindpair.net.member import Member, State, Status, write_status
from blindpair.protocol.roster import Removal
from blindpair_lab.local.network import Network
from tests.support.quarrels import Town


def test_a_machine_says_that_it_rests_until_it_is_listed_again(tmp_path: Path) -> None:
    town = Town()
    federation, machine = town.federation, town.volunteers[0]
    follower = Follower(federation.config, Mock(), enrolment := federation.enrolment(machine))
    member = Member(tmp_path, Folder(tmp_path), Mock(), Mock(), enrolment, Mock(), follower)
    removed = federation.sign(town.directory.newest.listing, {machine.key: Removal.SUSPENDED})
    follower._take_roster(removed)
    town.leave(0)
    states = [member.state]
    for after_s in (300, 3600, 3900):
        federation.machines += [machine] if after_s == 3900 else []
        follower._take_roster(town.turn(after_s).directory.newest.signed)
        states.append(member.state)
    assert states == [State.SUSPENDED] * 3 + [State.SERVING]


@pytest.mark.parametrize(("linked", "is_ready"), [(None, False), (3, False), (4, True), (6, True)])
async def test_a_network_is_ready_though_machines_that_are_out_have_linked_to_its_gateways(
    tmp_path: Path, linked: int | None, is_ready: bool
) -> None:
    write_status(Folder(tmp_path), Status("", State.SERVING, serving=4))
    network = Mock(nodes=[], of_role=lambda _: [Mock()], gauge=AsyncMock(return_value=linked))
    serving = [Mock(site=Mock(folder=tmp_path))] * 4
    assert await Network.is_served_by(network, serving) == is_ready
