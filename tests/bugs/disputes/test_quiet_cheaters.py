"""Cheaters that say too little: to the registries, or to their partners."""

import pytest

from blindpair.mpc.host import Host, Round
from blindpair.mpc.job import Side
from blindpair.protocol.dispatch import TokenConflict, Tokens
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.notices import ConflictNotice
from blindpair.volunteer.channels import Engine
from tests.support.rig import Rig


@pytest.mark.parametrize("tellers", [1, 2, 3])
@pytest.mark.parametrize("has_run", [False, True])
def test_members_tell_all_registries_of_a_rumour_and_open_no_view_for_it(
    tellers: int, has_run: bool
) -> None:
    """Two hosts can name dealers that never dealt. One lying registry must not keep those busy."""
    rig = Rig()
    asking = rig.ask(length=1) if has_run else rig.seal()
    rig.until(asking.is_answered if has_run else lambda: True)
    signers = [rig.federation.signers[host] for host in asking.committee.hosts]
    a, b = (Tokens.signed(signers[side], asking.id, 0, bytes([side]) * 6) for side in Side)
    notice = ConflictNotice(asking.sealed.question.manifest, TokenConflict((a, b)))
    members = [rig.member(seat) for seat in Seat]
    for registry in rig.directory.config.registries[:tellers]:
        rig.directory.add_rumour(notice, rig.now_s, registry.key)
        for member in members:
            member.core.read_directory()
    for seat, member in zip(Seat, members, strict=True):
        assert member.conflicts == ([notice] if seat.is_host or has_run or tellers > 1 else [])
        assert not member.submissions


@pytest.mark.parametrize("hangs_up", [False, True])
@pytest.mark.parametrize("moment", Round)
def test_a_host_says_whether_its_partner_fell_silent_when_the_opening_was_due(
    moment: Round, hangs_up: bool
) -> None:
    class Quiet(Host):
        is_quiet = False

        def send(self) -> bytes | None:
            frame = super().send()
            if frame and asking.text() and self._checking and self._round is moment:
                Quiet.is_quiet = True
            return None if Quiet.is_quiet else frame

        def receive(self, data: bytes) -> list:  # type: ignore[type-arg]
            return [] if Quiet.is_quiet else super().receive(data)

    rig = Rig()
    rig.restart(quiet := rig.member(Seat.HOST_B).key, Engine(Quiet))
    asking, honest = rig.ask(length=200), rig.member(Seat.HOST_A)
    rig.until(lambda: Quiet.is_quiet)
    if hangs_up:
        rig.kill(quiet)
    rig.until(lambda: honest.complaints)
    [accusation] = (complaint.accusation for complaint in honest.complaints)
    assert (accusation.accused, accusation.is_deliberate) == (quiet, False)
    assert accusation.is_withheld == (moment is Round.OPENINGS)
