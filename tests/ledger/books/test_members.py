"""What follows from signed rosters and amendments, and from the passing of the blocks' time."""

from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer
from blindpair.ledger import folding, informing, layout, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.books import Books, first_checkpoint, members
from blindpair.ledger.calls import Amend, Block, Denied, Proof, Refusal, Seats, Versions
from blindpair.ledger.charging import Void
from blindpair.protocol import amendments
from blindpair.protocol.config import Group, Registry, Role
from blindpair.protocol.roster import Listing, Roster
from blindpair.protocol.tickets import Record, Stub
from blindpair_lab.bench.books import LENGTH, MEMBERS
from tests.support.amending import amended, roster_under
from tests.support.books import BareLedger, seat_of
from tests.support.charges import issued, publication


@pytest.fixture
def ledger(tmp_path):
    return BareLedger(tmp_path)


def roster_of(ledger, config, chain, signer="registry"):
    listing = Listing(1, 0, 0, bytes(32), publication(0), (), (), ())
    return roster_under(config, chain, listing, [ledger.signers[signer]])


async def enforce(ledger, config, chain, signer="registry"):
    roster = encode(roster_of(ledger, config, chain, signer))
    await ledger.registry.store.put(layout.HANDOVERS + ledger.registry.name, roster)


def with_new_seat(config, at):
    seat = seat_of(f"keeper-{at}", Signer.generate().public)
    return (*config.replicas[:at], seat, *config.replicas[at + 1 :])


async def test_seats_change_only_once_a_block_has_shown_their_amendment_in_force(ledger):
    first = ledger.head.seats
    config, chain = amended(
        ledger.config, ledger.signers.values(), replicas=with_new_seat(ledger.config, 3)
    )
    assert ledger.registry.ask(Amend(Proof(chain, None))) == Versions(1, 2)
    await enforce(ledger, config, chain, signer="gateway")
    with pytest.raises(PeerFault, match="no signed amendment"):
        ledger.apply(seats=Seats.of(config))
    await enforce(ledger, config, chain)
    assert (ledger.head.seats, ledger.books.due_seats) == (first, Seats.of(config))
    assert ledger.apply(seats=Seats.of(config)).is_checkpoint_due
    with pytest.raises(PeerFault, match="no signed amendment"):
        ledger.apply(seats=first)


async def test_two_amendments_at_once_change_one_seat_after_the_other(ledger):
    signers = ledger.signers.values()
    second, chain = amended(ledger.config, signers, replicas=with_new_seat(ledger.config, 3))
    third, chain = amended(second, signers, chain, replicas=with_new_seat(second, 7))
    await enforce(ledger, third, chain)
    for config in (second, third, third):
        assert ledger.apply(seats=ledger.books.due_seats).head.seats == Seats.of(config)


async def test_the_seats_pass_through_every_version_so_that_no_change_can_be_hidden(ledger):
    signers, first = ledger.signers.values(), ledger.head.seats
    second, chain = amended(ledger.config, signers)
    third, chain = amended(second, signers, chain)
    await enforce(ledger, third, chain)
    seated = [ledger.apply(seats=ledger.books.due_seats).head.seats for _ in range(3)]
    assert seated == [Seats(version, first.members) for version in (2, 3, 3)]


async def test_an_amendment_that_changes_two_seats_is_carried_out_in_two_steps(ledger):
    one = replace(ledger.config, replicas=with_new_seat(ledger.config, 1))
    config, chain = amended(ledger.config, ledger.signers.values(), replicas=with_new_seat(one, 4))
    await enforce(ledger, config, chain)
    seated = [ledger.apply(seats=ledger.books.due_seats).head.seats for _ in range(3)]
    assert seated == [Seats(2, Seats.of(one).members), *[Seats(3, Seats.of(config).members)] * 2]


async def test_a_registry_tells_the_books_of_an_amendment_and_then_that_it_is_in_force(ledger):
    config, chain = amended(ledger.config, ledger.signers.values())
    directory, store = mock.Mock(latest=config, chain=chain), ledger.registry.store
    for roster, in_force in ((None, 1), (Roster(config, roster_of(ledger, config, chain)), 2)):
        await informing._inform(store, directory, roster, Versions(1, 1))
        assert await store.amend(None) == Versions(in_force, 2)
    head = ledger.head
    await informing._inform(store, directory, roster, Versions(1, 1))
    assert ledger.head == head


def test_an_amendment_needs_its_signatures_and_an_old_one_changes_nothing(ledger):
    ask, signers = ledger.registry.ask, ledger.signers.values()
    assert isinstance(ask(Amend(Proof(amended(ledger.config, [*signers][:2])[1], None))), Refusal)
    second, old = amended(ledger.config, signers)
    third, new = amended(second, signers, old)
    unsigned = roster_of(ledger, third, new, signer="gateway").certificate
    assert isinstance(ask(Amend(Proof(new, unsigned))), Refusal)
    for config, chain in ((third, new), (second, old)):
        certificate = roster_of(ledger, config, chain).certificate
        assert ask(Amend(Proof(chain, certificate))) == Versions(3, 3)
    assert ask(Amend()) == Versions(3, 3)


async def test_a_newcomer_may_bring_its_own_amendment_and_a_leaver_finishes_its_tickets(ledger):
    former, ledger.signers["gateway"] = ledger.signers["gateway"], Signer.generate()
    group = Group("gateway", ledger.signers["gateway"].public, (Role.GATEWAY,))
    signers, groups = [former, *ledger.signers.values()], ledger.config.groups
    groups = (group, *groups[2:])
    ledger.config, chain = amended(ledger.config, signers, groups=groups)
    newcomer = ledger.member("gateway", "new")

    async def admitted():
        found = []
        for member in (newcomer, ledger.gateway, ledger.issuer):
            try:
                found.append(bool(await member.store.revision()))
            except Denied:
                found.append(False)
        return found

    assert await admitted() == [False, True, True]
    newcomer.ask(Amend(Proof(chain, None)))
    assert await admitted() == [True, True, True]
    await enforce(ledger, ledger.config, chain)
    ledger.wait(2 * ledger.config.rules.deadline_s - 1)
    assert await admitted() == [True, True, False]
    ledger.wait(1)
    assert await admitted() == [True, False, False]


async def test_token_keys_come_only_from_signed_rosters_and_an_old_one_takes_none_away(ledger):
    await ledger.publish(0, 1, signer="gateway")
    assert await ledger.enter(issued(1)) == [None]
    await ledger.publish(0, 1)
    await ledger.publish(0)
    assert isinstance((await ledger.enter(issued(1)))[0], Record)


@pytest.mark.parametrize("is_joined", [False, True])
async def test_an_earlier_configurations_roster_counts_only_if_its_registries_still_decide(
    ledger, is_joined
):
    """Or a founding registry could publish its own token key, and void all others, for ever."""
    genesis, names = ledger.config, ("keeper-1", "keeper-2") * is_joined
    joined = (Registry(ledger.signers[name].public, f"{name}:1", name) for name in names)
    registries = (*genesis.registries, *joined)
    config, chain = amended(genesis, ledger.signers.values(), registries=registries)
    listing = Listing(1, 0, 0, bytes(32), publication(0), (), (), ())
    signers = [ledger.signers[name] for name in ("registry", *names)]
    key, store = layout.HANDOVERS + ledger.registry.name, ledger.registry.store
    await store.put(key, encode(roster_under(config, chain, listing, signers)))
    own, chain = replace(listing, publication=publication(1)), amendments.extend(None, genesis, {})
    await store.put(key, encode(roster_under(genesis, chain, own, signers[:1])))
    ledger.wait(genesis.rules.deadline_s)
    is_charged = [isinstance(each, Record) for each in await ledger.enter(issued(0), issued(1))]
    assert is_charged == [is_joined, not is_joined]


async def test_the_floor_rises_once_charges_under_way_have_had_their_time(ledger):
    await ledger.publish(0, 1)
    await ledger.publish(1)
    ledger.wait(ledger.config.rules.deadline_s - 1)
    assert isinstance((await ledger.enter(book := issued()))[0], Record)
    await ledger.publish(0, 1)
    ledger.wait(1)
    assert await ledger.enter(issued()) == [Void.EXPIRED]
    assert len((await ledger.enter(book, number=1))[0].entries) == 2


async def charged(ledger, count):
    await Accounts(ledger.office.store).grant("alder", 1000, b"")
    await ledger.publish(0, 1, seated=MEMBERS[:3])
    await Accounts(ledger.issuer.store).draw("alder", count, b"", 0)
    await ledger.enter(*(books := [issued() for _ in range(count)]))
    return books


async def test_a_retired_key_is_folded_in_slices_when_its_tickets_have_had_their_time(ledger):
    await charged(ledger, 250)
    await ledger.publish(1)
    ledger.wait(ledger.config.rules.token_key_s - 1)
    assert len((await take_audit(ledger.office.store)).tokens) == 250
    ledger.now_s += 1
    left = []
    while ledger.apply().is_folding:
        audit = await take_audit(ledger.office.store)
        assert (audit.violations(), audit.charged) == ([], 250)
        left.append(len(audit.tokens))
    assert left[:3] == [150, 50, 0]
    assert (audit.folded.folded_below, audit.draws) == (1, [])
    assert audit.payouts == dict.fromkeys(MEMBERS[:3], 250 * LENGTH)
    assert audit.unlisted == 250 * LENGTH


async def test_a_restored_record_that_is_dated_years_ahead_hides_no_young_one(tmp_path):
    ledger = BareLedger(tmp_path, is_for_tests=True)
    await charged(ledger, 1)
    book, rules = issued(), ledger.config.rules
    record = encode(book.record(charged_at_s=2**32 - 1))
    await ledger.replica.store.put(records.token_key(book.id), record)
    await ledger.publish(1)
    for wait_s, left in ((rules.deadline_s, 2), (rules.token_key_s, 0)):
        ledger.wait(wait_s)
        assert len((await take_audit(ledger.office.store)).tokens) == left


async def test_a_floor_that_rises_by_billions_takes_few_blocks(ledger):
    await charged(ledger, 2)
    roster = Listing(1, 0, 0, bytes(32), replace(publication(1), token_key_floor=2**31), (), (), ())
    signed = encode(roster_under(ledger.config, None, roster, [ledger.signers["registry"]]))
    await ledger.registry.store.put(layout.HANDOVERS + ledger.registry.name, signed)
    ledger.wait(ledger.config.rules.token_key_s)
    assert (await take_audit(ledger.office.store)).folded.folded_below == 2**31
    assert ledger.head.height < 20


async def test_a_crowded_ledger_keeps_stubs_of_old_records_and_voids_no_token(tmp_path):
    ledger = BareLedger(tmp_path, is_for_tests=True, quota_bytes=2_000_000)
    book, *_ = await charged(ledger, 20)
    ledger.wait(folding.SETTLED_AFTER_S)
    await ledger.enter(young := issued())
    assert len((await take_audit(ledger.office.store)).tokens) == 21
    await ledger.replica.store.put("ballast", bytes(1_000_000))
    ledger.wait(0)
    audit = await take_audit(ledger.office.store)
    assert (list(audit.tokens), audit.charged, audit.contradictions()) == ([young.id], 21, [])
    assert isinstance((await ledger.enter(book))[0], Stub)
    assert isinstance((await ledger.enter(book, number=1))[0], Record)


async def test_a_fold_that_cannot_go_on_stops_no_block(tmp_path):
    ledger = BareLedger(tmp_path, is_for_tests=True)
    await charged(ledger, 1)
    await ledger.replica.store.put(records.TOTALS, b"junk")
    applied = ledger.apply()
    assert (len(applied.complaints), applied.is_folding) == (1, False)
    await ledger.publish(1, 2)
    assert isinstance((await ledger.enter(issued(2)))[0], Record)


async def test_the_first_checkpoint_knows_the_keys_and_charges_of_an_earlier_ledger(ledger):
    await charged(ledger, 3)
    entries, revision = await ledger.office.store.list(""), ledger.head.revision
    rows = [(key, each.version, each.stored) for key, each in entries.items()]
    arguments = ledger.config, ledger.terms
    ledger.name = first_checkpoint(ledger.first, *arguments, rows, revision, ledger.now_s)
    other = ledger.folder / "other"
    assert first_checkpoint(other, *arguments, rows[::-1], revision, ledger.now_s) == ledger.name
    ledger.books = Books(":memory:", ledger.name)
    ledger.books.load(other, ledger.name)
    assert await ledger.office.store.list("") == entries
    assert isinstance((await ledger.enter(issued(1)))[0], Record)
    await ledger.publish(1)
    for wait_s, left in ((ledger.config.rules.token_key_s - 1, 4), (1, 1)):
        ledger.wait(wait_s)
        assert len((await take_audit(ledger.office.store)).tokens) == left


async def test_what_an_earlier_release_has_folded_is_returned_with_the_next_fold(tmp_path):
    old = {records.TOTALS: (1, 10, 4, 0), records.FLOOR: 1, records.GROUPS + "alder": (20, 10)}
    ledger = BareLedger(tmp_path, [(key, 1, bytes(8) + encode(old[key])) for key in old], 1)
    await ledger.publish(2)
    ledger.wait(ledger.config.rules.deadline_s)
    assert await Accounts(ledger.office.store).balance("alder") == 16


@pytest.mark.parametrize("is_swap", [False, True])
async def test_a_seat_that_moves_to_an_earlier_place_is_never_named_twice(ledger, is_swap):
    """V-books-4."""
    signers, first = ledger.signers.values(), ledger.config.replicas
    second, chain = amended(ledger.config, signers, replicas=with_new_seat(ledger.config, 5))
    moved = (*first[:4], first[5], first[4] if is_swap else second.replicas[5], first[6])
    third, chain = amended(second, signers, chain, replicas=moved)
    await enforce(ledger, third, chain)
    seated = [ledger.apply(seats=ledger.books.due_seats).head.seats for _ in range(2)]
    assert seated == [Seats(version, Seats.of(third).members) for version in (2, 3)]


@pytest.mark.parametrize("is_earlier_protocol", [False, True])
async def test_a_floor_rises_although_later_ones_keep_coming(
    ledger, monkeypatch, is_earlier_protocol
):
    """V-books-6. Blocks of an earlier protocol must give the same books as they did."""
    if is_earlier_protocol:
        later = ledger.config.rules.protocol_version + 1
        monkeypatch.setattr("blindpair.ledger.books.members._KEEPS_EARLIER_FLOOR", later)
    for epoch in range(1, 10):
        await ledger.publish(epoch)
        ledger.wait(ledger.config.rules.deadline_s / 3)
    assert (await take_audit(ledger.office.store)).floor in ({0} if is_earlier_protocol else {6, 7})


async def test_a_block_of_an_earlier_protocol_reads_no_row_more_than_it_did(ledger, monkeypatch):
    """W-seats-2. What a call reads is written down, in its caller's share."""
    later, read = ledger.config.rules.protocol_version + 1, []
    take = members._take_publication

    def watched(draft, publication):
        before = draft.loaded_bytes
        take(draft, publication)
        read.append(draft.loaded_bytes - before)

    monkeypatch.setattr(members, "_KEEPS_EARLIER_FLOOR", later)
    monkeypatch.setattr(members, "_take_publication", watched)
    for epoch in (1, 2, 3):
        await ledger.publish(epoch)
        ledger.wait(2 * ledger.config.rules.deadline_s)
    assert (await take_audit(ledger.office.store)).floor == 3
    assert read == [0, 0, 0]


async def test_a_light_block_folds_few_records(ledger):
    """V-limits-1."""
    await charged(ledger, 250)
    await ledger.publish(1)
    ledger.wait(ledger.config.rules.deadline_s)
    at_s = ledger.now_s + int(ledger.config.rules.token_key_s)
    for is_light, left in ((True, 242), (False, 142)):
        head = ledger.head
        ledger.books.apply(
            encode(Block(head.height + 1, head.name, at_s, head.seats, [], is_light))
        )
        assert len((await take_audit(ledger.office.store)).tokens) == left
