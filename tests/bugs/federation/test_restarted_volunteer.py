"""N-guides-1: a restarted host was told that nobody could reach it, and to forward its port."""

from types import SimpleNamespace
from typing import Any

import pytest
from msgspec.structs import replace

from blindpair.net.member import State
from blindpair.ops import volunteering
from blindpair.protocol.config import Role
from tests.support.federation import Federation


@pytest.mark.parametrize(
    ("listed", "own", "says"),
    [
        ("192.0.2.1:7440", "192.0.2.1:7440", "will host and deal"),
        ("", "192.0.2.1:7440", "will only deal"),
        ("192.0.2.1:7440", "192.0.2.2:7440", "will only deal"),
        ("", "", "will only deal"),
    ],
)
def test_until_a_registry_calls_a_volunteer_says_what_the_roster_has_it_do(
    listed: str, own: str, says: str
) -> None:
    """Registries that reached a machine before its restart call it again after 10 to 20 minutes."""
    machine = Federation().populate(4).roster().serving(Role.VOLUNTEER)[0]
    roster = {machine.key: replace(machine, address=listed)}
    member = SimpleNamespace(
        state=State.SERVING,
        enrolment=SimpleNamespace(machine=replace(machine, address=own)),
        follower=SimpleNamespace(directory=SimpleNamespace(newest=roster)),
    )
    node: Any = SimpleNamespace(member=member, was_reached=False)
    assert says in volunteering._duty(node)
