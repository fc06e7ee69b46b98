"""An opening that does not come is asked for again, so silence cannot hide a failed check."""

import itertools
import os
from collections.abc import Callable

import pytest
from msgspec.structs import replace

from blindpair.mpc import check
from blindpair.mpc.host import Event, Host, Round
from blindpair.protocol import envelopes, hpke
from blindpair.protocol.dispatch import Cancel
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.notices import Ground
from blindpair.protocol.roster import Removal
from blindpair.volunteer.channels import TICK_S, Engine
from blindpair.volunteer.openings import _SEALED_AS, GIVE_UP_S
from blindpair_lab.cheating.cheaters import flipped, miscount
from blindpair_lab.trial.exclusion import EXCLUSION_S
from tests.judge.test_rulings import culprits
from tests.support.known_bugs import known_bug
from tests.support.rig import Machine, Rig


class Silence:
    """Host B falls silent on its link at one round of a check, in mid-answer."""

    def __init__(self, moment: Round = Round.OPENINGS, *, has_lied: bool = False) -> None:
        class Quiet(Host):
            is_quiet = is_plotting = False

            def send(self) -> bytes | None:
                is_fresh = self._checking and not self._sent
                if is_fresh and self._round is Round.COINS and asking.text():
                    Quiet.is_plotting = True
                if is_fresh and Quiet.is_plotting and has_lied and self._round is Round.COMMITMENTS:
                    miscount(self._checking[0], os.urandom(32))
                frame = super().send()
                if frame and Quiet.is_plotting and self._checking and self._round is moment:
                    Quiet.is_quiet = True
                return None if Quiet.is_quiet else frame

            def receive(self, data: bytes) -> list[Event]:
                return [] if Quiet.is_quiet else super().receive(data)

        self.rig = rig = Rig()
        rig.restart(rig.member(Seat.HOST_B).key, Engine(Quiet))
        self.honest, self.quiet = rig.member(Seat.HOST_A), rig.member(Seat.HOST_B)
        self.asking = asking = rig.ask(length=200)
        rig.until(lambda: Quiet.is_quiet)

    def ignore_letters(self) -> None:
        self.quiet.pass_on = lambda partner, letter, then: None  # type: ignore[method-assign]

    def quarrels(self, host: Machine | None = None) -> list[Ground]:
        made = (each.accusation for each in (host or self.honest).complaints)
        return [each.ground for each in made if not each.is_stall]


@pytest.mark.parametrize("hangs_up", [False, True])
@pytest.mark.parametrize("moment", Round)
def test_a_host_says_whether_its_partner_fell_silent_when_the_opening_was_due(
    moment: Round, hangs_up: bool
) -> None:
    """Only then is it a quarrel, and only if the partner stays on the roster."""
    (silence := Silence(moment)).ignore_letters()
    if hangs_up:
        silence.rig.kill(silence.quiet.key)
    silence.rig.wait(EXCLUSION_S - 10)
    is_withheld = moment is Round.OPENINGS and not hangs_up
    assert silence.quarrels() == [Ground.BREACH] * is_withheld
    silence.rig.wait(GIVE_UP_S)
    made = [each.accusation for each in silence.honest.complaints]
    assert [each.accused for each in made] == [silence.quiet.key] * (1 + is_withheld)


def test_a_liar_cannot_escape_by_having_the_attempt_cancelled() -> None:
    (silence := Silence(has_lied=True)).ignore_letters()
    silence.rig.tell(silence.honest.key, Cancel(silence.asking.id))
    silence.rig.wait(EXCLUSION_S - 10)
    assert silence.quarrels() == [Ground.BREACH]
    assert not silence.honest.core._hosting.engines


@pytest.mark.parametrize("moment", [Round.COMMITMENTS, Round.OPENINGS])
@pytest.mark.parametrize("frozen_s", [0, 12, 25, 200])
@pytest.mark.parametrize("frozen", [Seat.HOST_A, Seat.HOST_B])
def test_a_link_that_is_cut_in_mid_check_makes_no_quarrel(
    moment: Round, frozen_s: int, frozen: Seat
) -> None:
    silence = Silence(moment)
    silence.rig.member(frozen).is_frozen = True
    silence.rig.wait(frozen_s)
    silence.rig.member(frozen).is_frozen = False
    silence.rig.wait(GIVE_UP_S + 1)
    assert silence.quarrels() == silence.quarrels(silence.quiet) == []
    assert silence.honest.away_until_s == silence.quiet.away_until_s == 0


def test_a_host_whose_own_letters_cannot_leave_complains_of_nobody() -> None:
    def lose(partner: bytes, letter: bytes, then: Callable[[bool], None]) -> None:
        then(False)

    (silence := Silence()).ignore_letters()
    silence.honest.pass_on = lose  # type: ignore[method-assign]
    silence.rig.wait(GIVE_UP_S + 1)
    assert silence.quarrels() == []


@known_bug("W-answers-1", "it was never complained of")
def test_a_liar_cannot_escape_by_leaving_the_registries_for_one_letter() -> None:
    def pass_on(partner: bytes, letter: bytes, then: Callable[[bool], None]) -> None:
        then(next(numbers) != 4)

    (silence := Silence(has_lied=True)).ignore_letters()
    numbers = itertools.count(1)
    silence.honest.pass_on = pass_on  # type: ignore[method-assign]
    silence.rig.wait(2 * GIVE_UP_S)
    assert next(numbers) > 5
    assert silence.quarrels() == [Ground.BREACH], "it was never complained of"


def test_a_host_that_has_lost_its_opening_in_a_restart_leaves_the_roster() -> None:
    silence = Silence()
    silence.rig.restart(silence.quiet.key)
    silence.rig.wait(2 * GIVE_UP_S)
    assert silence.rig.member(Seat.HOST_B).away_until_s > 0
    assert silence.quarrels() == []


@pytest.mark.parametrize("paused_s", [20, 40, 70])
def test_a_host_that_wakes_to_the_commitment_of_a_partner_since_restarted_rests_nobody(
    paused_s: int,
) -> None:
    """V-answers-1. It ticks once before it reads, and takes a while to find the registries."""
    silence = Silence()
    rig, honest = silence.rig, silence.honest
    part = honest.core._disputes.hosted_part(silence.asking.id)
    assert part
    assert part.last_check.is_awaited
    part.last_check.is_awaited, honest.is_frozen = False, True  # The frame is in its socket.
    honest.core._openings.awaited.clear()
    rig.restart(silence.quiet.key)
    rig.wait(paused_s)
    honest.is_frozen = False
    honest.pass_on = lambda partner, letter, then: then(False)  # type: ignore[method-assign]
    rig.wait(TICK_S)
    part.last_check.is_awaited = True
    rig.wait(10)
    del honest.pass_on
    rig.wait(GIVE_UP_S)
    assert silence.quarrels() == []


@pytest.mark.parametrize("gone", [Seat.HOST_A, Seat.HOST_B])
@pytest.mark.parametrize("is_news", [True, False])
def test_no_opening_is_owed_across_a_removal_of_either_host(gone: Seat, is_news: bool) -> None:
    """The asker's clocks may all have stood still, or the partner's copy have taken its place."""
    (silence := Silence()).ignore_letters()
    rig, openings = silence.rig, silence.honest.core._openings
    removals = {rig.member(gone).key: Removal.GONE}
    rig.directory.add_roster(rig.federation.sign(rig.roster.listing, removals))
    if not is_news:  # Or else a cheater could choose a partner that has just been removed.
        openings._moments.clear()
        openings.awaited.clear()
    rig.wait(GIVE_UP_S)
    assert silence.quarrels() == [Ground.BREACH] * (not is_news)


def test_a_partner_cannot_make_a_host_leave_by_asking_for_what_it_has_forgotten() -> None:
    silence = Silence()
    silence.rig.until(lambda: silence.honest.letters)
    stale = silence.honest.letters[0]
    silence.rig.wait(200)
    silence.honest.core.take_letter(*stale)
    assert (silence.honest.away_until_s, silence.quarrels()) == (0, [])


def test_a_lie_that_is_opened_by_letter_convicts_its_teller() -> None:
    silence = Silence(has_lied=True)
    silence.rig.until(silence.quarrels)
    silence.rig.wait(1)
    assert silence.quarrels() == [Ground.FAILED_CHECK]
    assert culprits(silence.rig, silence.asking) == {silence.quiet.key, None}


def test_a_liar_cannot_commit_afresh_once_it_has_seen_the_true_digest() -> None:
    silence = Silence(has_lied=True)
    theirs, ours = (
        host.core._disputes.hosted_part(silence.asking.id)
        for host in (silence.honest, silence.quiet)
    )
    assert theirs
    assert ours
    true, false = theirs.last_check.own(), ours.last_check.own()
    assert true
    assert false
    old = false.signed.statement
    new = [replace(old, commitment=check.commit(old.manifest, old.side, old.step, true.opening))]
    signature = check.sign_batch(silence.rig.federation.signers[silence.quiet.key], new)
    ours.last_check.note_own(new, 0, signature, true.opening)
    silence.rig.wait(EXCLUSION_S - 10)
    assert silence.quarrels() == [Ground.BREACH]


def test_a_letter_shows_the_registries_no_attempt_and_a_spoilt_one_changes_nothing() -> None:
    silence = Silence()
    silence.rig.until(lambda: silence.honest.letters)
    sender, letter = silence.honest.letters.popleft()
    assert silence.asking.id not in letter
    for spoilt in (b"", letter[:-1], os.urandom(len(letter))):
        silence.honest.core.take_letter(sender, spoilt)
    silence.honest.core.take_letter(silence.rig.member(Seat.DEALER_A).key, letter)
    silence.honest.core.tick()
    assert silence.asking.id in silence.honest.core._openings.awaited


def test_nothing_that_a_partner_seals_fails_a_sound_check_or_is_taken_for_our_bug(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("blindpair.volunteer.core.log_bug", pytest.fail)
    silence = Silence()
    rig, honest = silence.rig, silence.honest
    rig.until(lambda: honest.letters)
    sender, sealed = honest.letters.popleft()
    true, _ = hpke.Recipient(rig.sealing_secrets[honest.key]).open(_SEALED_AS, sealed)
    key = rig.roster[honest.key].sealing_key
    for at in range(len(true)):
        for mangled in (true[:at], flipped(true, at), true[:at] + b"\xff" + true[at + 1 :]):
            honest.core.take_letter(sender, envelopes.seal(key, _SEALED_AS, mangled))
    assert (honest.notices, honest.conflicts, honest.away_until_s) == ([], [], 0)
