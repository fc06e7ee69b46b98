"""Open bugs by which a federation stalls or stops. docs/KNOWN-ISSUES.md has each."""

import asyncio
from unittest import mock

from blindpair.base.codec import encode
from blindpair.net import links
from blindpair.protocol.config import PROTOCOLS
from blindpair.protocol.directory import Directory
from blindpair.registry.attendance import Attendance
from blindpair.registry.outlook import Outlook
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


@known_bug("K-25", "the vote repeats every enrolment")
def test_a_vote_for_machines_that_are_all_listed_is_no_larger_than_their_listing():
    federation = Federation().populate(100)
    directory = Directory(federation.config)
    directory.add_roster(signed := federation.roster().signed)
    attendance = Attendance(directory, 0)
    for machine in federation.machines:
        attendance.join(machine.key, federation.enrolment(machine)).reachable = True
    vote = encode(Outlook(attendance).vote(0))
    assert len(vote) <= len(signed.listing), "the vote repeats every enrolment"
