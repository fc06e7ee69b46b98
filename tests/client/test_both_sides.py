"""C3. The group that runs the relay gets no seat, though it signs invitations for itself."""

import contextlib
import os
from pathlib import Path

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.net.folder import Folder
from blindpair.ops.group import GroupFolder
from blindpair.ops.volunteering import InvitationFile
from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.config import Role
from blindpair.protocol.enrolment import check_enrolment, invite
from tests.ops.test_apart import _ask, _audit, _follow_the_guide
from tests.support.apart import Apart
from tests.support.federation import Federation
from tests.support.waiting import wait_until


def test_a_registry_refuses_a_volunteer_that_a_relays_group_invited() -> None:
    federation = Federation()
    machine = federation.add(Role.VOLUNTEER, "front/made-up")  # "front" runs the issuer and relay
    with pytest.raises(PeerFault):
        check_enrolment(federation.config, federation.enrolment(machine))


@pytest.mark.parametrize("groups", [6, 9])
def test_a_client_never_draws_a_committee_with_the_relays_group_in_it(groups: int) -> None:
    federation = Federation().populate(0)
    federation.add(Role.RELAY, "front")
    for number in range(240):
        federation.add(Role.VOLUNTEER, f"group{number % groups}/v{number}", address="x:1")
    for number in range(100):
        federation.add(Role.VOLUNTEER, f"front/v{number}", address="x:1")
    try:
        roster = federation.roster()
    except PeerFault:
        return
    drawn = [draw_committee(roster, os.urandom(32)).members for _ in range(2000)]
    seats = [[roster[key].group == "front" for key in members] for members in drawn]
    sits, reads = sum(map(any, seats)), sum(any(each[:2]) and sum(each) > 1 for each in seats)
    assert not sits, f"the relay's group sits in {sits} of 2000 committees, and alone reads {reads}"


def test_a_federation_founded_by_the_guide_gives_the_relays_group_no_question(
    tmp_path: Path,
) -> None:
    with contextlib.closing(Apart(tmp_path)) as apart:
        _follow_the_guide(apart)
        with pytest.raises(BadInput, match="both sides"):
            apart.group("dunes", "invite", "ana")
        for person in ("ana", "ben", "cy", "di"):
            apart.join(person, "--address", apart.new_host())
        dunes, made_up = tmp_path / "dunes", [f"x{number}" for number in range(6)]
        for name in made_up:  # what `invite` does after its check
            credential = invite(Folder(dunes).signer(), f"dunes/{name}", 1)
            (file := dunes / name).write_bytes(
                encode(InvitationFile(GroupFolder(dunes).config, credential))
            )
            apart.spawn(name, "join", file, "--dir", tmp_path / name, "--address", apart.new_host())
        wait_until(
            lambda: all("Serving." in apart.said(each) for each in ("ana", "ben", "cy", "di"))
        )
        apart.office("grant", "alder", 100)
        wait_until(lambda: not apart.status().problems)
        ours = {Folder(tmp_path / name).signer().public for name in made_up}
        wait_until(lambda: all(_has_heard_back(apart.said(name)) for name in made_up))
        seats = []
        for _ in range(4):
            token = _ask(apart)
            committee = _audit(apart).tokens[token].entries[-1].ticket.members
            seats.append([key in ours for key in committee])
    assert not any(map(any, seats)), f"dunes held these seats (hosts, dealers): {seats}"


def _has_heard_back(said: str) -> bool:
    return "Serving." in said or "does not let this operator run a volunteer" in said
