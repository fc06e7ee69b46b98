"""A host frees the dealers by denying a failed check, but only if none failed for it."""

import os

import pytest

from blindpair.base.codec import encode
from blindpair.protocol.dispatch import Tell
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.notices import Accusation, Ground, complain
from blindpair.volunteer.channels import Engine
from tests.mpc.test_false_coin import FalseCoins
from tests.support.rig import Rig
from tests.volunteer.test_quiet_cheaters import Silence


def claim_a_failed_check(rig: Rig, manifest: bytes, dealers: int = 1) -> None:
    honest, liar = rig.committee().hosts
    claim = Accusation(1, liar, honest, Ground.FAILED_CHECK, manifest, rig.roster.pairs[dealers])
    rig.log(complain(rig.federation.signers[liar], claim))
    assert len(rig.directory.standing.resting) == len(Seat)


def resting_after(rig: Rig, wait_s: float) -> set[bytes]:
    rig.wait(wait_s)
    for notice in rig.member(Seat.HOST_A).notices:
        rig.log(notice)
    return set(rig.directory.standing.resting)


def fail_by_dealers(rig: Rig) -> bytes:
    for dealer in rig.committee().dealers:
        rig.restart(dealer, Engine(make_dealer=FalseCoins))
    asking = rig.ask()
    rig.until(lambda: Seat.HOST_A in asking.ended)
    return asking.id


@pytest.mark.parametrize("attempt", ["passed", "forgotten", "made up"])
def test_a_false_word_of_a_failed_check_rests_only_one_honest_machine(attempt: str) -> None:
    rig = Rig()
    asking = rig.ask()
    rig.until(asking.is_answered)
    rig.wait(200 if attempt == "forgotten" else 0)
    claim_a_failed_check(rig, os.urandom(32) if attempt == "made up" else asking.id)
    assert resting_after(rig, 1) == set(rig.committee().hosts)
    host = rig.member(Seat.HOST_A)
    [denial] = host.notices
    assert [to.key for to, it in host.sent if it == Tell(encode(denial))].count(
        rig.gateways[1]
    ) == 1


@pytest.mark.parametrize("late_s", [0, 200])
def test_a_check_that_two_dealers_made_fail_is_never_denied(late_s: int) -> None:
    rig = Rig()
    manifest = fail_by_dealers(rig)
    rig.wait(late_s)
    claim_a_failed_check(rig, manifest)
    assert resting_after(rig, 40) == set(rig.committee().members)


def test_nor_after_a_restart() -> None:
    rig = Rig()
    claim_a_failed_check(rig, fail_by_dealers(rig))
    rig.now_s = rig.roster.listing.starts_at_s + 60
    rig.restart(rig.member(Seat.HOST_A).key)
    assert resting_after(rig, 5) == set(rig.committee().members)


def test_a_true_failure_cannot_be_laid_on_other_dealers() -> None:
    rig = Rig()
    claim_a_failed_check(rig, fail_by_dealers(rig), dealers=2)
    assert resting_after(rig, 1) == set(rig.committee().hosts)


def test_a_check_is_denied_only_once_its_opening_has_been_asked_for_in_vain() -> None:
    (silence := Silence(has_lied=True)).ignore_letters()
    rig = silence.rig
    claim_a_failed_check(rig, silence.asking.id)
    assert resting_after(rig, 10) == set(rig.committee().members)
    assert resting_after(rig, 10) == set(rig.committee().hosts)
