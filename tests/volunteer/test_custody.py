"""Real volunteers' side of an adoption. The test plays both gateways."""

import pytest
from msgspec.structs import replace

from blindpair.base.signing import Signer
from blindpair.protocol.dispatch import Adopt, Adopted, Cancel, Ended, Outcome, Tokens
from blindpair.protocol.envelopes import Seat
from blindpair.volunteer import custody
from blindpair.volunteer.custody import MOST_ADOPTIONS
from blindpair.volunteer.tabs import COUNT_AFTER_S
from tests.support.asking import Asking
from tests.support.rig import SEATS, Rig

LONG = 150


@pytest.fixture
def rig() -> Rig:
    return Rig()


def tell_all(rig, message, gateway=0):
    for member in rig.committee().members:
        rig.tell(member, message, gateway)


def under_way(rig: Rig) -> Asking:
    rig.until((asking := rig.ask(length=LONG)).text)
    return asking


def finished(rig: Rig) -> Asking:
    rig.until((asking := rig.ask()).is_answered)
    return asking


def answers_to(rig, adopt, gateway=1):
    rig.heard.clear()
    tell_all(rig, adopt, gateway)
    rig.wait(0.25)
    return [said for to, _, said in rig.heard if to == gateway]


def is_denied(rig, adopt, gateway=1):
    return answers_to(rig, adopt, gateway) == [Adopted(adopt.manifest, adopt.name, None)] * 4


def open_requests(rig):
    return sum(machine.core.open_requests for machine in rig.machines.values())


@pytest.mark.parametrize("link_breaks", [False, True])
@pytest.mark.parametrize("gateway", [0, 1])
def test_a_committee_goes_on_for_the_gateway_that_its_asker_names(rig, link_breaks, gateway):
    asking = under_way(rig)
    if link_breaks:
        tell_all(rig, None)
        rig.wait(0.5)
    assert open_requests(rig) == 4
    tell_all(rig, asking.adopt(rig.gateways[gateway], turn=gateway), gateway)
    rig.until(asking.is_answered)
    assert all(side[0].index == 0 and side[0].round_hashes()[0] for side in asking.tokens)
    moved = [to for to, _, said in rig.heard if said == Ended(asking.id, Outcome.ADOPTED)]
    assert moved == [0] * 4 * (gateway and not link_breaks)
    rig.wait(COUNT_AFTER_S + 1)
    assert not rig.counts  # so its ticket is paid in full
    assert not any(machine.notices for machine in rig.machines.values())


def test_an_orphan_holds_its_seats_against_every_gateway_until_it_has_finished(rig):
    asking, host = under_way(rig), rig.committee().hosts[0]
    tell_all(rig, None)
    rig.wait(0.75)
    assert rig.adverts[rig.gateways[0], host].hosting == SEATS - 1
    rig.until(lambda: not open_requests(rig))
    rig.wait(1)
    assert rig.adverts[rig.gateways[0], host].hosting == SEATS
    assert len(asking.text()) < LONG
    answers_to(rig, asking.adopt(rig.gateways[1]))
    assert asking.text() == asking.expected


def test_a_whole_answer_is_kept_until_its_deadline_and_no_longer(rig):
    asking, custody = finished(rig), rig.member(Seat.HOST_A).core._custody
    rig.wait(80)
    assert custody.kept_bytes()
    assert not is_denied(rig, asking.adopt(rig.gateways[1]))
    rig.wait(11)
    assert is_denied(rig, asking.adopt(rig.gateways[1]))
    assert (len(custody), custody.kept_bytes()) == (0, 0)


def test_the_oldest_answers_make_room(rig):
    first, kept = finished(rig), rig.member(Seat.HOST_A).core._custody
    for seat in (Seat.HOST_A, Seat.HOST_B):
        rig.member(seat).core._custody._room_bytes = 3 * kept.kept_bytes() // 2
    second = finished(rig)
    assert is_denied(rig, first.adopt(rig.gateways[1]))
    assert not is_denied(rig, second.adopt(rig.gateways[1]))


def test_without_the_askers_word_a_gateway_gets_what_it_would_for_no_attempt(rig):
    asking, stranger = under_way(rig), Signer.generate()
    sound, ours = asking.adopt(rig.gateways[1]), rig.gateways[1]
    for false in (
        asking.adopt(rig.gateways[0]),
        replace(sound, turn=2),
        replace(sound, holder=stranger.public, signature=Adopt.sign(stranger, ours, asking.id, 1)),
        rig.seal().adopt(ours),
    ):
        assert is_denied(rig, false)
        tell_all(rig, Cancel(false.manifest), 1)
    rig.until(asking.is_answered)
    assert {to for to, _, said in rig.heard if isinstance(said, Tokens)} == {0}


def test_a_gateway_that_was_left_can_neither_take_an_attempt_back_nor_stop_it(rig):
    asking = under_way(rig)
    answers_to(rig, asking.adopt(rig.gateways[1]))
    assert is_denied(rig, asking.adopt(rig.gateways[0], turn=0), 0)
    tell_all(rig, Cancel(asking.id))
    tell_all(rig, None)
    rig.until(asking.is_answered)


def test_the_adopter_can_cancel_and_the_counts_then_name_the_first_entry(rig):
    asking = under_way(rig)
    answers_to(rig, asking.adopt(rig.gateways[1]))
    tell_all(rig, Cancel(asking.id), 1)
    rig.wait(COUNT_AFTER_S + 1)
    receipt, given = asking.run(Seat.HOST_A).receipt, len(asking.text())
    counts = {said.count.seat: said.count for _, said in rig.counts}
    assert {each.nonce for each in counts.values()} == {receipt.nonce}
    assert 0 < given <= counts[Seat.HOST_A].tokens < LONG


@pytest.mark.parametrize("link_breaks", [False, True])
def test_no_output_leaves_by_adoption_before_the_ledgers_receipt(rig, link_breaks):
    asking = rig.seal()
    for seat, member in zip(Seat, asking.committee.members, strict=True):
        rig.tell(member, replace(asking.run(seat), receipt=None))
    rig.until(lambda: rig.member(Seat.HOST_A).core.finished)
    if link_breaks:
        tell_all(rig, None)
    for _ in range(2):  # within the time of trust, and after it
        assert is_denied(rig, asking.adopt(rig.gateways[1]))
        rig.wait(9)
    assert asking.text() == ""


def test_an_attempt_that_lost_a_member_is_denied(rig):
    asking = under_way(rig)
    tell_all(rig, None)
    rig.restart(rig.committee().dealers[0])
    rig.wait(1)
    assert is_denied(rig, asking.adopt(rig.gateways[1]))
    assert not open_requests(rig)


def test_an_asker_and_a_gateway_can_have_the_output_sent_only_so_often(rig):
    asking = finished(rig)
    denials = [is_denied(rig, asking.adopt(rig.gateways[1], turn)) for turn in range(20)]
    assert denials == [turn >= MOST_ADOPTIONS for turn in range(20)]


def test_many_answers_are_handed_over_a_few_at_a_time(rig, monkeypatch):
    askings = [finished(rig) for _ in range(3)]
    monkeypatch.setattr(
        custody, "_BYTES_PER_TICK", rig.member(Seat.HOST_A).core._custody.kept_bytes() // 4
    )
    rig.heard.clear()
    for asking in askings:
        rig.tell(rig.committee().hosts[0], asking.adopt(rig.gateways[1]), 1)
    rig.wait(0.25)
    assert 0 < sum(isinstance(said, Tokens) for *_, said in rig.heard) < 3
    rig.wait(2)
    assert sum(isinstance(said, Tokens) for *_, said in rig.heard) == 3
