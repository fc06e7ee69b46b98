"""A lost ledger's receipt gets a record into the next one, and buys nothing else."""

import dataclasses
import itertools

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.gateway.batch import Save
from blindpair.gateway.counts import Postbag
from blindpair.ledger import layout, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.calls import Batch, Proved, Reenter, Refusal
from blindpair.ledger.charging import Void, write_batch
from blindpair.ledger.copybook import _first_needed
from blindpair.ledger.folding import COUNTED_AFTER_S
from blindpair.protocol.counts import sign_count
from blindpair.protocol.dispatch import Counted, Filed
from blindpair.protocol.tickets import Rival, decode_record
from tests.ledger.test_copybook import (
    GROUP,
    MEMBERS,
    OTHERS,
    SIGNERS,
    all_copybooks,
    other_question,
    resend,
    roster_with,
    world,
)
from tests.support.books import KEEPERS, BareLedger, charge
from tests.support.charges import issued
from tests.support.known_bugs import known_bug

__all__ = ["world"]


async def proved(world, book):
    gateway = world.gateway()
    record = await world.enter(gateway, book)
    return Proved(book.id.epoch, encode(record), gateway._store.receipt(record.entries[-1]))


def are_taken(world, *proofs):
    return world.ledger.gateway.ask(Reenter(list(proofs))).are_in


def a_keys_life_s(world):
    return world.ledger.config.rules.token_key_s


async def test_a_retired_key_takes_what_was_confirmed_and_no_new_charge(world):
    await Accounts(world.store("issuer")).draw(GROUP, 5, b"", 0)
    saved, spent, unspent = world.copy(), issued(), issued()
    await world.enter(world.gateway(), spent)
    await world.restore(saved, floor=1)
    for book in (spent, unspent):
        assert await world.enter(world.gateway("two"), book, other_question(book)) is Void.EXPIRED
    world.ledger.wait(a_keys_life_s(world) - 1)
    await resend(*all_copybooks(world))
    found = await world.enter(world.gateway("two"), spent, other_question(spent))
    assert [each.ticket.members for each in found.entries] == [MEMBERS]
    world.ledger.wait(1)
    audit = await take_audit(world.ledger.office.store)
    assert (audit.folded.charged, audit.returned, audit.violations()) == (1, 4, [])
    assert audit.payouts == dict.fromkeys(MEMBERS, 300)


async def test_no_changed_record_and_no_other_key_is_taken(world):
    saved, good = world.copy(), await proved(world, book := issued())
    await world.restore(saved, floor=1)
    record, signatures = book.record(), good.receipt.signatures
    entries = decode_record(good.record).entries
    bad = [
        replace(good, epoch=1),
        replace(good, record=b"?"),
        replace(good, record=encode(record)),
        replace(good, record=encode(replace(record, entries=entries))),  # at another date
        replace(good, record=encode(replace(issued().record(), entries=entries))),
        replace(good, receipt=replace(good.receipt, signatures=dict([*signatures.items()][:2]))),
    ]
    assert are_taken(world, *bad) == [False] * len(bad)
    assert isinstance(world.ledger.issuer.ask(Reenter([good])), Refusal)
    assert not await world.ledger.office.store.list(records.TOKENS)
    assert are_taken(world, good, good) == [True, True]
    assert (await world.accounts())[1:] == (1, dict.fromkeys(MEMBERS, 300))


@pytest.mark.parametrize("is_in_the_backup", [False, True])
async def test_a_record_that_has_been_folded_is_not_taken_again(world, is_in_the_backup):
    saved, proof = world.copy(), await proved(world, issued())
    if not is_in_the_backup:
        await world.restore(saved, floor=1)
        assert are_taken(world, proof) == [True]
    await world.ledger.publish(1, 2)
    world.ledger.wait(a_keys_life_s(world))
    for _ in range(2):
        assert not await world.ledger.office.store.list(records.TOKENS)
        assert are_taken(world, proof) == [False]
        await world.restore(world.copy(), floor=1)
    assert (await world.accounts())[1] == 1


async def test_a_backup_of_the_restored_ledger_still_takes_it(world):
    saved, proof = world.copy(), await proved(world, issued())
    await world.restore(saved, floor=1)
    world.ledger.wait(60)
    await world.restore(world.copy(), floor=2)
    assert are_taken(world, proof) == [True]


@pytest.mark.parametrize(("count", "is_taken"), [(5, True), (4, False)])
async def test_it_takes_a_quorum_of_seats_that_have_been_replaced(world, count, is_taken):
    saved, proof = world.copy(), await proved(world, issued())
    saved[records.FORMER_SEATS] = encode([[world.ledger.signers[it].public for it in KEEPERS]])
    await world.restore(saved, floor=1, signers={"gateway": Signer.generate()})
    signatures = dict([*proof.receipt.signatures.items()][:count])
    proof = replace(proof, receipt=replace(proof.receipt, signatures=signatures))
    assert are_taken(world, proof) == [is_taken]


async def test_no_gateway_can_write_a_rival(world):
    book = issued()
    part = charge(book, use := book.use(), world.ledger.now_s)
    rival = Rival(book.token, book.holder.public, world.ledger.now_s, (use.entry,))
    part = replace(part, writes=dict.fromkeys(part.writes, bytes(8) + encode(rival)))
    assert not world.ledger.gateway.ask(Batch([part])).parts[0].holds


@known_bug("U-record-5", "it buys a second answer")
async def test_a_spent_token_is_refused_everywhere_before_its_gateway_is_back(world):
    saved, book = world.copy(), issued()
    await world.enter(world.gateway(), book)
    await world.restore(saved)
    found = await world.enter(world.gateway("two"), book, use := other_question(book))
    assert use.entry not in found.entries, "it buys a second answer"


async def finished_elsewhere(world):
    """An attempt was under way as the ledger was lost. Its asker goes on at another gateway."""
    saved, book = world.copy(), issued()
    first = await world.enter(world.gateway(), book)
    await world.restore(saved)
    await world.enter(world.gateway("two"), book, book.use(members=OTHERS))
    await resend(*all_copybooks(world))
    return saved, book, first.entries[0].nonce


async def test_a_rivals_counts_find_it_and_outlast_another_restore(world):
    saved, book, nonce = await finished_elsewhere(world)
    bag, told, gateway = Postbag(), [], world.gateway("two")
    for at in (0, 1):
        bag.add(MEMBERS[at], Counted(book.id.digest, sign_count(SIGNERS[at], at, nonce, 20)), [0])
    while taken := bag.take(()):
        await gateway._save(Save({}, world.ledger.now_s, taken))
        told += bag.take_back(taken, gateway.core.saved.call_args.args[1])
    assert told == [(MEMBERS[at], Filed(nonce)) for at in (0, 1)]
    due = (0, 1, dict.fromkeys(MEMBERS, 20) | dict.fromkeys(OTHERS, 300))
    assert await world.accounts() == due
    copies = [world.copy()]
    for order in (1, -1):
        await world.restore(saved)
        for each in all_copybooks(world)[::order]:
            await resend(each)
        assert await world.accounts() == due
        copies.append(world.copy())
    for pair in itertools.permutations(copies, 2):
        await world.restore(*pair)
        assert await world.accounts() == due


async def test_a_merge_pays_both_committees_without_any_copybook(world):
    saved, book = world.copy(), issued()
    await world.enter(world.gateway(), book)
    late = world.copy()
    await world.restore(saved)
    await world.enter(world.gateway("two"), book, book.use(members=OTHERS))
    await world.restore(world.copy(), late)
    for _ in range(2):
        assert await world.accounts() == (0, 1, dict.fromkeys(MEMBERS + OTHERS, 300))
        await world.restore(world.copy(), late, late | {"codes/changed": b""})


async def test_a_machine_that_only_the_lost_ledger_saw_seated_is_paid(world):
    await world.ledger.publish(0, 1, seated=OTHERS)
    saved = world.copy()
    await world.ledger.publish(0, 1, seated=MEMBERS)
    await world.enter(world.gateway(), issued())
    await world.restore(saved)
    await resend(*all_copybooks(world))
    await world.ledger.publish(1, 2)
    world.ledger.wait(a_keys_life_s(world))
    audit = await take_audit(world.ledger.office.store)
    assert (audit.folded.charged, audit.payouts) == (1, dict.fromkeys(MEMBERS, 300))


def test_a_copybook_keeps_the_keys_that_an_amendment_has_just_retired():
    assert [_first_needed(roster_with(7, age_s)) for age_s in (0, 14, 15)] == [0, 0, 6]


async def restore_crowded(world, copy):
    world.terms = {"quota_bytes": 1 << 20}
    await world.restore(copy | {"codes/ballast": bytes(1 << 19)})


async def records_left(world, after_s):
    for seconds in (after_s, 0, 0):  # The sweep may stand anywhere, and must go round.
        world.ledger.wait(seconds)
    return list((await take_audit(world.ledger.office.store)).tokens)


async def test_an_old_record_that_has_just_come_back_waits_for_its_counts(world):
    saved, book = world.copy(), issued()
    await world.enter(world.gateway(), book)
    await restore_crowded(world, saved)
    world.ledger.wait(3600)
    await resend(*all_copybooks(world))
    assert await records_left(world, COUNTED_AFTER_S - 1) == [book.id]
    assert await records_left(world, 1) == []


@pytest.mark.parametrize("is_charge_in_the_backup", [False, True])
async def test_all_committees_are_paid_though_the_ledger_is_crowded(world, is_charge_in_the_backup):
    """Two gateways have lost a ticket each, and a third has had the answer finished an hour ago."""
    copies, book = [world.copy()], issued()
    for number, name in enumerate(("one", "two")):
        await world.enter(world.gateway(name), book, book.use(number, members=MEMBERS))
        copies.append(world.copy())
    await restore_crowded(world, copies[is_charge_in_the_backup])
    for number in (numbers := range(is_charge_in_the_backup, 2)):
        await world.enter(world.gateway("three"), book, book.use(number, members=OTHERS))
    assert await records_left(world, 3600) == [book.id] * is_charge_in_the_backup
    for each in all_copybooks(world):
        await resend(each)
    due = dict.fromkeys(MEMBERS, 600) | dict.fromkeys(OTHERS, 300 * len(numbers))
    assert await world.accounts() == (0, 1, due)


@pytest.mark.parametrize("goes_on", [False, True])
async def test_a_charge_that_bought_no_output_comes_back(world, goes_on):
    """V-ledger-8. The ledger is crowded, and a stub could not say what the token has bought."""
    await Accounts(world.store("issuer")).draw(GROUP, 5, b"", 0)
    await restore_crowded(world, world.copy())
    gateway, book = world.gateway(), issued()
    await world.enter(gateway, issued())
    nonce = (await world.enter(gateway, book)).entries[0].nonce
    await world.enter(
        gateway, book, counts=[sign_count(SIGNERS[it], it, nonce, 0) for it in (0, 1)]
    )
    assert await records_left(world, 3600) == [book.id]
    if goes_on:
        await write_batch(gateway._store, {book.id: book.use(1)}, world.ledger.now_s)
    await world.ledger.publish(1, 2)
    world.ledger.wait(a_keys_life_s(world))
    audit = await take_audit(world.ledger.office.store)
    assert (audit.charged, audit.returned, audit.violations()) == (1 + goes_on, 4 - goes_on, [])


async def test_a_debt_that_has_been_paid_excuses_no_other(world):
    await Accounts(world.store("issuer")).draw(GROUP, 60, b"first", 0)
    taken = {records.GRANTS + "a" * 64: encode(records.TakenBack(GROUP, -70))}
    await world.restore(world.copy(), taken)
    for count, left in ((0, 30), (10, 20), (50, 0)):
        if count:
            await Accounts(world.ledger.office.store).grant(GROUP, count, bytes([count]))
        audit = await take_audit(world.ledger.office.store)
        assert (audit.debts[GROUP], audit.violations()) == (left, [])
        account = audit.groups[GROUP]
        planted = replace(account, drawn=account.drawn + account.balance + left + 1)
        found = dataclasses.replace(audit, groups={GROUP: planted}).violations()
        assert "a group is overdrawn" in found


async def test_a_ledger_that_an_earlier_release_restored_leaves_traces_from_now_on(tmp_path):
    """V-leads-8."""
    ledger = BareLedger(tmp_path, [(layout.RESTORED_FROM, 1, bytes(40))], 1)
    await ledger.publish(0, 1)
    await ledger.enter(issued())
    await ledger.publish(1, 2)
    ledger.wait(ledger.config.rules.token_key_s)
    assert len(await ledger.office.store.list(records.TRACES)) == 1
