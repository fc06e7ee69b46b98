"""The final counts of real members. The test is the gateway, and may lie."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.mpc.dealer import Dealer
from blindpair.mpc.host import CHUNKS_AHEAD
from blindpair.mpc.job import LONG_LOT_TOKENS, Job
from blindpair.net.folder import Folder
from blindpair.net.member import background
from blindpair.protocol import counts
from blindpair.protocol.dispatch import NONCE_LIFE_S, Cancel, Filed, Forgone, Outcome
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Seat
from blindpair.protocol.receipts import nonce_for
from blindpair.protocol.tickets import Entry, Record, Ticket
from blindpair.volunteer import tabs, unfiled
from blindpair.volunteer.channels import TICK_S
from blindpair.volunteer.node import Node
from blindpair.volunteer.trust import TRUST_S
from tests.support.asking import MODEL, paid_run
from tests.support.known_bugs import known_bug
from tests.support.rig import Rig
from tests.support.waiting import PATIENCE_S, eventually
from tests.volunteer.test_trust import at_work, on_trust, pay

LENGTH, SOON_S = 300, 10


@pytest.fixture
def rig(monkeypatch):
    monkeypatch.setattr(tabs, "COUNT_AFTER_S", SOON_S)
    return Rig()


def paid(rig, asking, length=LENGTH, gateway=0):
    """By the ledger's rule, on all that any gateway has been handed."""
    ticket = Ticket(0, length, asking.committee.members, bytes(8), bytes(64))
    entry = Entry(ticket, nonce_for(rig.gateways[gateway], asking.id, b""), ())
    record = Record(None, b"", 0, (entry,))
    return counts.filed(record, [it.count for _, it in rig.counts]).entries[0].paid


def given(asking):
    signed = (sum(len(it.sealed) for it in each) for each in asking.tokens)
    return min(signed) // SEALED_TOKEN_BYTES


def midway(rig):
    asking = rig.ask(length=LENGTH)
    rig.until(lambda: given(asking) > 20)
    return asking


def tell_all(rig, message, gateway=0):
    for seat in Seat:
        rig.tell(rig.member(seat).key, message, gateway)


def test_an_answer_that_finishes_has_no_count(rig):
    rig.until(rig.ask().is_answered)
    rig.wait(SOON_S + 1)
    assert not rig.counts


def test_a_cancelled_one_is_paid_for_what_its_hosts_signed_at_a_time_that_tells_nothing(rig):
    began_at_s, asking = rig.now_s, midway(rig)
    tell_all(rig, Cancel(asking.id))
    rig.until(lambda: rig.counts)
    assert rig.now_s - began_at_s == pytest.approx(SOON_S, abs=TICK_S)
    assert len(rig.counts) == 4
    assert given(asking) <= paid(rig, asking) <= given(asking) + LONG_LOT_TOKENS


@pytest.mark.parametrize("dead", [[Seat.HOST_A], [Seat.DEALER_B], [Seat.HOST_A, Seat.HOST_B]])
def test_so_is_one_whose_gateway_dies_with_some_members(rig, dead):
    asking = midway(rig)
    for machine in rig.machines.values():
        machine.unreachable |= {it for it in machine.ends if it.key == rig.gateways[0]}
    tell_all(rig, None)
    for key in [rig.member(seat).key for seat in dead]:
        rig.kill(key)
    rig.wait(SOON_S + 1)
    assert {gateway for gateway, _ in rig.counts} == {rig.gateways[1]}
    assert (
        given(asking) <= paid(rig, asking) <= given(asking) + (CHUNKS_AHEAD + 2) * LONG_LOT_TOKENS
    )


@pytest.mark.parametrize("held_s", [0, 4 * SOON_S])
def test_counts_that_die_with_their_gateway_are_handed_to_another_once(rig, held_s):
    rig.has_ledger = False
    tell_all(rig, Cancel((asking := midway(rig)).id))
    rig.until(lambda: len(rig.counts) == 4)
    rig.wait(held_s)
    rig.counts.clear()
    rig.has_ledger = True
    for machine in rig.machines.values():
        machine.unreachable |= {it for it in machine.ends if it.key == rig.gateways[0]}
    tell_all(rig, None)
    rig.wait(SOON_S + 3 * NONCE_LIFE_S)
    assert [gateway for gateway, _ in rig.counts] == [rig.gateways[1]] * 4
    assert given(asking) <= paid(rig, asking) <= given(asking) + LONG_LOT_TOKENS
    assert not any(any(it.core._tabs._tabs.values()) for it in rig.machines.values())


def test_a_count_is_handed_in_until_its_bearer_says_that_the_ledger_has_it(rig):
    rig.has_ledger = False
    tell_all(rig, Cancel(midway(rig).id))
    rig.until(lambda: len(rig.counts) == 4)
    tell_all(rig, Filed(rig.counts[0][1].count.nonce), gateway=1)
    rig.wait(20)
    rig.has_ledger = True
    rig.wait(240)
    assert [rig.gateways.index(gateway) for gateway, _ in rig.counts] == [0] * 8 + [1] * 4
    assert not any(it.core.unfiled for it in rig.machines.values())


def test_but_not_without_end(rig, monkeypatch):
    monkeypatch.setattr(unfiled, "_MOST_TRIES", 2)
    rig.has_ledger = False
    tell_all(rig, Cancel(midway(rig).id))
    rig.wait(120)
    assert len(rig.counts) == 2 * 4
    assert not any(it.core.unfiled for it in rig.machines.values())


async def test_counts_outlast_a_kill_of_every_member_before_they_were_due(rig, tmp_path):
    def node_of(key):
        folder = Folder(tmp_path / key.hex())
        return SimpleNamespace(core=rig.machines[key].core, member=SimpleNamespace(folder=folder))

    def saving():
        return background(*(Node._keep_counts(node_of(key)) for key in asking.committee.members))

    asking = midway(rig)
    async with saving():
        await asyncio.sleep(0)
        tell_all(rig, Cancel(asking.id))
        rig.wait(1)
        await eventually(lambda: len([*tmp_path.glob("*/counts")]) == 4, PATIENCE_S)
        for key in asking.committee.members:
            rig.restart(key)
    assert not rig.counts
    async with saving():
        await asyncio.sleep(0)
        rig.wait(1)
    assert given(asking) <= paid(rig, asking) <= given(asking) + LONG_LOT_TOKENS
    assert {it.read_bytes() for it in tmp_path.glob("*/counts")} == {encode([])}


@known_bug("U-pay-1", "it is paid for its whole ticket")
def test_an_attempt_whose_members_all_lose_power_is_paid_only_for_what_it_gave(rig):
    asking = midway(rig)
    for key in [rig.member(seat).key for seat in Seat]:
        rig.restart(key)
    rig.wait(SOON_S + 1)
    assert paid(rig, asking) < LENGTH, "it is paid for its whole ticket"


@pytest.mark.parametrize("length", [8, LENGTH])
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_output_that_never_had_its_receipt_counts_for_nothing(rig, length, is_cancelled):
    """X-money-2. The short answer is whole by then."""
    asking = on_trust(rig, length=length)
    rig.wait(2)
    if is_cancelled:
        tell_all(rig, Cancel(asking.id))
    rig.wait(TRUST_S + SOON_S)
    assert (given(asking), paid(rig, asking, length)) == (0, 0)


@pytest.mark.parametrize("seats", [list(Seat), [Seat.HOST_A, Seat.HOST_B]])
def test_what_a_late_receipt_releases_is_paid_though_the_dealers_get_none(rig, seats):
    asking = on_trust(rig)
    rig.until(lambda: not any(at_work(rig)))
    pay(rig, asking, seats)
    rig.wait(TRUST_S + SOON_S)
    assert (given(asking), paid(rig, asking, 8)) == (8, 8)


def test_so_is_what_a_receipt_in_a_second_envelope_lets_another_gateway_adopt(rig):
    asking = on_trust(rig)
    for seat in Seat:
        rig.tell(rig.member(seat).key, asking.run(seat))
    rig.wait(TRUST_S + SOON_S)
    assert paid(rig, asking, 8) == 8


def test_a_part_of_an_answer_is_paid_as_a_part(rig):
    asking = rig.seal(length=8)
    for seat in Seat:
        run = paid_run(asking.run(seat).part, rig.gateways[0], length=LENGTH)
        rig.tell(rig.member(seat).key, run)
    rig.wait(SOON_S + 1)
    assert asking.is_answered()
    assert [it.count.tokens for _, it in rig.counts] == [8] * 4


def test_no_repeat_gets_a_count_of_zero_for_work_that_was_done(rig):
    rig.until((asking := rig.ask()).is_answered)
    forgone = Forgone(asking.sealed.question.manifest, asking.run(Seat.HOST_A).voucher)
    for wait_s in (0, SOON_S + 1, *[NONCE_LIFE_S] * 3):
        rig.wait(wait_s)
        rig.release(asking, *Seat)
        tell_all(rig, forgone)
    rig.wait(SOON_S + 1)
    assert not rig.counts
    assert not any(any(it.core._tabs._tabs.values()) for it in rig.machines.values())


def test_nor_is_work_done_after_a_count(rig):
    asking = rig.seal()
    tell_all(rig, Forgone(asking.sealed.question.manifest, asking.run(Seat.HOST_A).voucher))
    rig.wait(SOON_S + 1)
    assert paid(rig, asking, 8) == 0
    rig.release(asking, *Seat)
    rig.until(asking.has_ended)
    assert set(map(asking.report, Seat)) == {(Outcome.STALE, None)}


def test_nor_does_another_salt_hide_the_work_from_the_count(rig):
    asking = rig.seal()
    voucher = asking.run(Seat.HOST_A).voucher
    tell_all(rig, Forgone(asking.sealed.question.manifest, replace(voucher, length=LENGTH)))
    rig.release(asking, *Seat)
    rig.wait(SOON_S + 1)
    assert asking.is_answered()
    assert paid(rig, asking) == 8


def test_no_other_gateway_honours_the_same_envelopes(rig):
    """So a client that repeats them there is refused, before any ticket is written."""
    assert set(rig.nonces(0).values()).isdisjoint(rig.nonces(1).values())


@pytest.mark.parametrize(
    "at_second", [(Seat.DEALER_A, Seat.DEALER_B), (Seat.HOST_B, Seat.DEALER_B)]
)
def test_two_gateways_get_no_zeros_by_sharing_one_committee_between_them(rig, at_second):
    """Each has two members work, and tells the other two that its attempt will never start."""
    sides = {rig.member(seat).key: int(seat in at_second) for seat in Seat}
    asking = rig.seal(nonces={key: rig.nonces(side)[key] for key, side in sides.items()})
    forgone = Forgone(asking.sealed.question.manifest, asking.run(Seat.HOST_A).voucher)
    for seat, (key, side) in zip(Seat, sides.items(), strict=True):
        rig.tell(key, forgone, 1 - side)
        rig.release(asking, seat, gateway=side)
    rig.wait(SOON_S + 1)
    assert asking.is_answered()
    assert max(paid(rig, asking, 8, gateway) for gateway in (0, 1)) == 8


def test_an_attempt_whose_nonces_died_on_its_way_earns_nothing(rig):
    """Its gateway had yet to hear of their successors, and a client can wait for that moment."""
    asking = rig.seal()
    rig.wait(2 * NONCE_LIFE_S + 1)
    rig.release(asking, *Seat)
    rig.wait(SOON_S + 1)
    assert set(map(asking.report, Seat)) == {(Outcome.STALE, None)}
    assert paid(rig, asking, 8) == 0


def test_a_member_that_leaves_hands_its_counts_in_first(rig, monkeypatch):
    monkeypatch.setattr(tabs, "COUNT_AFTER_S", 1000)
    tell_all(rig, Cancel(midway(rig).id))
    (core := rig.member(Seat.HOST_A).core).drain()
    rig.until(lambda: core.is_drained)
    assert [it.count.seat for _, it in rig.counts] == [Seat.HOST_A]


@pytest.mark.parametrize("job", [Job(64, 1), Job(64, 16), Job(640, 300), Job(64, 1000)])
def test_a_dealer_that_has_dealt_all_counts_the_whole_answer(job):
    dealer = Dealer(MODEL, job, bytes(32), bytes(32), Signer.generate())
    each = [dealer.tokens_in(chunks) for chunks in range(dealer.chunk_count + 2)]
    assert each == sorted(each)
    assert (each[0], each[-2], each[-1]) == (0, job.answer_length, job.answer_length)
