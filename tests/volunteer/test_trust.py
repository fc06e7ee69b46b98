"""What a gateway gets from a committee without the ledger's receipt. The test is the gateway."""

import pytest
from msgspec.structs import replace

from blindpair.base.signing import Signer
from blindpair.protocol.dispatch import Cancel, Outcome, Paid
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.receipts import GOOD_FOR_S
from blindpair.volunteer import trust
from blindpair.volunteer.trust import FORGIVEN_SHARE, TRUST_S
from tests.support.asking import KEEPERS, paid_run
from tests.support.rig import Rig

UNPAID = {(Outcome.UNPAID, None)}


@pytest.fixture
def rig():
    return Rig()


def on_trust(rig, seats=Seat, length=8, gateway=0):
    asking = rig.seal(length=length, gateway=gateway)
    for seat in seats:
        rig.tell(rig.member(seat).key, replace(asking.run(seat), receipt=None), gateway)
    return asking


def pay(rig, asking, seats=Seat):
    for seat in seats:
        rig.tell(rig.member(seat).key, Paid(asking.id, asking.run(seat).receipt))


def at_work(rig):
    return [rig.member(seat).core.open_requests for seat in Seat]


def has_said_nothing(asking):
    return not (any(asking.tokens) or asking.ended)


def blames_nobody(rig):
    return not any(each.notices or each.submissions for each in rig.machines.values())


def run_into_debt(rig, seats=Seat):
    for asking in [on_trust(rig, seats) for _ in range(int(TRUST_S) + 1)]:
        for seat in seats:
            rig.tell(rig.member(seat).key, Cancel(asking.id))
    rig.wait(0.5)


def test_a_gateway_cannot_have_others_opened_by_work_that_it_has_not_paid_for(rig):
    asking, host = on_trust(rig, length=64), rig.member(Seat.HOST_A).core
    rig.wait(0.25)
    assert (host.open_requests, host.count_hosted()) == (1, 0)
    pay(rig, asking)
    rig.wait(0.25)
    assert [rig.member(seat).core.count_hosted() for seat in Seat] == [1, 1, 0, 0]


def test_a_committee_gives_nothing_for_a_ticket_that_was_never_saved(rig):
    asking = on_trust(rig)
    rig.until(lambda: rig.member(Seat.HOST_A).core.finished)
    rig.wait(2 * TRUST_S)
    assert has_said_nothing(asking)
    pay(rig, asking)
    rig.until(asking.has_ended)
    assert set(map(asking.report, Seat)) == UNPAID
    assert not any(asking.tokens)
    assert blames_nobody(rig)


@pytest.mark.parametrize(("length", "after_s"), [(8, 0.25), (8, 7), (64, 1.5)])
def test_the_receipt_releases_what_was_computed_before_it(rig, length, after_s):
    asking = on_trust(rig, length=length)
    rig.wait(0.25)
    assert at_work(rig) == [1] * 4
    rig.wait(after_s)
    assert has_said_nothing(asking)
    pay(rig, asking)
    rig.until(asking.is_answered)


@pytest.mark.parametrize("ending", ["cancel", "time"])
def test_no_output_leaves_as_unpaid_work_ends(rig, ending, monkeypatch):
    monkeypatch.setattr(trust, "TRUST_S", 3.0)
    asking = on_trust(rig, length=300)
    rig.until(lambda: any(it._tokens_sent for it in hosted(rig)))
    for member in asking.committee.members if ending == "cancel" else ():
        rig.tell(member, Cancel(asking.id))
    rig.wait(4)
    assert at_work(rig) == [0] * 4
    assert has_said_nothing(asking)
    assert blames_nobody(rig)


def hosted(rig):
    return rig.member(Seat.HOST_A).core._hosting._hosted.values()


FORGERIES = {
    "two lying seats": lambda rig, part: paid_run(part, rig.gateways[0], signers=KEEPERS[:2]),
    "strangers": lambda rig, part: paid_run(
        part, rig.gateways[0], signers=[Signer.generate() for _ in KEEPERS]
    ),
    "too short": lambda rig, part: paid_run(part, rig.gateways[0], length=7),
    "too old": lambda rig, part: paid_run(part, rig.gateways[0], age_s=GOOD_FOR_S + 60),
    "another gateway's": lambda rig, part: paid_run(part, rig.gateways[1]),
    "another attempt's": lambda rig, part: replace(rig.seal().run(part.seat), part=part),
}


@pytest.mark.parametrize("is_later", [False, True])
@pytest.mark.parametrize("forgery", FORGERIES)
def test_no_other_receipt_will_do(rig, forgery, is_later):
    asking = on_trust(rig) if is_later else rig.seal()
    for seat in Seat:
        run = FORGERIES[forgery](rig, asking.run(seat).part)
        rig.tell(rig.member(seat).key, Paid(asking.id, run.receipt) if is_later else run)
    rig.until(asking.has_ended)
    assert set(map(asking.report, Seat)) == UNPAID
    assert (at_work(rig), asking.tokens) == ([0] * 4, ([], []))


def test_an_entry_runs_once_though_a_gateway_finds_two_attempts_with_one_nonce(rig, monkeypatch):
    for module in ("protocol.receipts", "protocol.dispatch"):
        monkeypatch.setattr(f"blindpair.{module}.nonce_for", lambda *_: bytes(8))
    first, second = rig.seal(), rig.seal()
    receipt = first.run(Seat.HOST_A).receipt
    for asking in (first, second):
        for seat in Seat:
            rig.tell(rig.member(seat).key, replace(asking.run(seat), receipt=receipt))
        rig.until(asking.has_ended)
    assert first.is_answered()
    assert set(map(second.report, Seat)) == UNPAID


def test_a_gateway_in_debt_gets_paid_work_only_and_another_keeps_its_trust(rig):
    run_into_debt(rig)
    asking = on_trust(rig, length=32)
    rig.wait(0.25)
    assert at_work(rig) == [0] * 4
    pay(rig, asking)
    rig.until(asking.is_answered)
    on_trust(rig, length=32, gateway=1)
    rig.wait(0.25)
    assert at_work(rig) == [1] * 4


@pytest.mark.parametrize("is_sound", [True, False])
def test_receipts_that_an_outage_held_up_pay_off_its_debt(rig, is_sound):
    dealer, held_up = [Seat.DEALER_A], []
    for _ in range(4):
        held_up.append(on_trust(rig, dealer))
    rig.wait(15)
    for asking in held_up:
        receipt = (asking if is_sound else rig.seal()).run(Seat.DEALER_A).receipt
        rig.tell(rig.member(Seat.DEALER_A).key, Paid(asking.id, receipt))
    on_trust(rig, dealer)
    rig.wait(0.25)
    assert rig.member(Seat.DEALER_A).core.open_requests == is_sound


def test_each_paid_start_makes_up_for_a_cancelled_one_but_earns_no_credit(rig):
    for _ in range(2):
        for _ in range(3):
            rig.until(on_trust_and_paid(rig).is_answered)
        asking = on_trust(rig, length=32)
        rig.wait(0.25)
        assert at_work(rig) == [1] * 4
        pay(rig, asking)
        rig.until(asking.is_answered)
        run_into_debt(rig)
        asking = on_trust(rig, length=32)
        rig.wait(0.25)
        assert at_work(rig) == [0] * 4


def on_trust_and_paid(rig):
    pay(rig, asking := on_trust(rig))
    return asking


def test_a_new_link_clears_no_debt(rig):
    for _ in range(int(TRUST_S) + 1):
        on_trust(rig, [Seat.DEALER_A])
    rig.tell(rig.member(Seat.DEALER_A).key, None)
    rig.wait(0.5)
    on_trust(rig, [Seat.DEALER_A])
    rig.wait(0.25)
    assert at_work(rig) == [0] * 4


def test_a_gateway_that_never_pays_gets_a_hundredth_of_one_seat(rig):
    """A dealer without its host does no sums, so ten minutes pass quickly."""
    dealer, worked_s, for_s = rig.member(Seat.DEALER_A), 0.0, 600
    for _ in range(for_s):
        on_trust(rig, [Seat.DEALER_A] * (not dealer.core.open_requests))
        rig.wait(1)
        worked_s += dealer.core.open_requests
    assert TRUST_S <= worked_s <= 2 * TRUST_S + FORGIVEN_SHARE * for_s


@pytest.mark.parametrize("after_s", [1, 3, 5, 7.5, 20])
@pytest.mark.parametrize("wary", Seat)
def test_a_member_that_waits_for_its_receipt_is_not_blamed(rig, wary, after_s):
    run_into_debt(rig, [wary])
    asking = on_trust(rig)
    rig.wait(after_s)
    assert has_said_nothing(asking)
    pay(rig, asking)
    rig.wait(20)
    assert asking.is_answered() or after_s > 4
    said = {each.outcome for each in asking.ended.values()}  # The gateway excuses these.
    assert said <= {Outcome.FINISHED, Outcome.UNPAID, Outcome.ABANDONED, Outcome.SILENT}
    assert blames_nobody(rig)
