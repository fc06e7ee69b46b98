"""Open bugs by which a federation stalls or stops. docs/KNOWN-ISSUES.md has each."""

import asyncio
from unittest import mock

from blindpair.net import links
from blindpair.protocol.config import PROTOCOLS
from blindpair.protocol.directory import Directory
from blindpair.registry.attendance import Attendance
from tests.issuer import test_rotation
from tests.support.federation import Federation
from tests.support.known_bugs import known_bug
from tests.support.paper import on_paper


@known_bug("K-39", "NotUpgraded: the federation is still on the protocol")
def test_a_release_serves_under_the_protocol_before_its_own():
    assert Federation(protocol_version=max(PROTOCOLS) - 1).populate(8).roster().pairs


@known_bug("K-24", "the key has not changed")
def test_the_token_key_changes_though_one_of_two_issuers_refuses(tmp_path, monkeypatch):
    monkeypatch.setattr(test_rotation, "GROUPS", test_rotation.GROUPS[:2])
    election = test_rotation.Election(tmp_path)
    [first] = election.run(*election.issuers).token_keys
    election.age()
    assert election.run(election.issuers[0]).token_keys != (first,), "the key has not changed"


@known_bug("K-24", "it was turned away every time")
def test_a_machine_gets_a_link_while_hundreds_of_addresses_call_that_port():
    """The callers are made up, and nothing is sent."""
    own = [mock.Mock() for _ in range(10)]

    async def play():
        door = links._Door(mock.Mock(), mock.AsyncMock(), None)
        door._serve, stranger = lambda *_: asyncio.sleep(0), mock.Mock()
        for call in own:
            for source in range(1, 301):
                door._admit(stranger, source)
            door._admit(call, 0)
            await asyncio.sleep(1)

    on_paper(play())
    assert not all(call.close.called for call in own), "it was turned away every time"


@known_bug("K-25", "living volunteers are called gone")
def test_a_registry_calls_nobody_gone_whom_its_own_door_turns_away():
    """A tenth of 10,000 lose their links together, and call again each second."""
    federation = Federation().populate(1000)
    attendance = Attendance(Directory(federation.config), 0)
    attendance.has_heard_all = True  # It has been running for a while.
    waiting = dict(enumerate(map(federation.enrolment, federation.machines)))
    for each in waiting.values():
        attendance.join(each.machine.key, each).linked = False

    async def serve(_, source):
        attendance.join(waiting[source].machine.key, waiting.pop(source))

    async def play():
        door, caller = links._Door(mock.Mock(), mock.AsyncMock(), None), mock.Mock()
        door._serve = serve
        for second in range(1, 7):
            for source in list(waiting):
                door._admit(caller, source)
            await asyncio.sleep(1)
            attendance.tick(second)
            for presence in attendance.presences.values():
                if presence.linked:
                    attendance.hear(presence, draining=False)

    on_paper(play())
    gone = sum(bool(attendance.absence(each)) for each in federation.machines)
    assert gone <= len(waiting) < 1000
    assert not gone, f"{gone} living volunteers are called gone"
