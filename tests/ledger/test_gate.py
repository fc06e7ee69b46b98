"""What one role can do to the ledger with changed code, and what honest writers can count on."""

import asyncio
import contextlib
import os
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger import layout, records, rights, stubs
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import read_audit, take_audit
from blindpair.ledger.calls import Batch, Part, Reason, Refusal
from blindpair.ledger.charging import Void, write_batch
from blindpair.ledger.codes import Codes
from blindpair.ledger.credentials import Holder
from blindpair.ledger.records import Group, Transfer
from blindpair.ledger.rights import Caller
from blindpair.ledger.seat.disk import Disk
from blindpair.ledger.seat.disk import Part as Kept
from blindpair.ledger.seat.journal import Journal
from blindpair.ledger.store import Change, Store, part_of
from blindpair.protocol.config import MAX_REGISTRIES
from blindpair.protocol.lengths import ANSWER_LENGTHS
from blindpair.protocol.rotation import BALLOTS
from blindpair.protocol.tickets import CLOCK_SLACK_S, OPENS_AFTER_S, TICKETS, Record
from blindpair_lab.bench.books import Book
from tests.support import changed_calls
from tests.support.backups import copy_of
from tests.support.charges import enter, issued, publish_keys, seat
from tests.support.folds import fold_retired_epoch, fold_settled_records, raise_floor
from tests.support.ledger import LocalLedger, held_bytes
from tests.support.ledger_fuzz import CLIENTS, fuzz

BOOK = issued()
RECORD, SHEET = records.token_key(BOOK.id), stubs.sheet_key(BOOK.id)
DRAW, ACCOUNT = f"{records.DRAWS}0/{0:064}", records.GROUPS + "a"
GRANT, AGENDA = f"{records.GRANTS}{0:064}", layout.AGENDAS + "alder:1"
MANDATE = records.MANDATES + "a"
OURS, THEIRS = "1" * 64, "2" * 64


def is_allowed(role: str, *parts: Any) -> bool:
    with contextlib.suppress(PeerFault):
        rights.check_batch(Caller(Holder(role, "alder"), OURS), parts, time.time())
        return True
    return False


def step(steps: dict[str, tuple[object, object]]) -> Any:
    """For each key, the old value or None, and the new, or None if it is only compared."""
    expect = {key: int(old is not None) for key, (old, _) in steps.items()}
    before = {key: bytes(8) + encode(old) for key, (old, _) in steps.items() if old is not None}
    writes = {key: encode(new) for key, (_, new) in steps.items() if new is not None}
    return part_of(Change(expect, writes, before), bytes(8))


def put(key: str, size: int = 0) -> Any:
    return part_of(Change({}, {key: bytes(size)}), bytes(8))


async def test_no_call_ends_a_replica_or_a_reader_or_takes_a_record_back(tmp_path: Path) -> None:
    with LocalLedger(tmp_path) as ledger:
        tally = await fuzz(ledger, seed=1, calls=1000)
    for role in CLIENTS:
        assert min(tally[f"{role} wrote"], tally[f"{role} refused"]) > 10, tally


@pytest.mark.parametrize(
    ("after", "draw", "may"),
    [
        (Group(10, 7), (None, Transfer("a", 5)), True),
        (Group(10, 7), (None, Transfer("a", 4)), False),
        (Group(10, 7), (None, Transfer("b", 5)), False),
        (Group(10, 7), (Transfer("a", 2), Transfer("a", 5)), False),
        (Group(11, 7), (None, Transfer("a", 5)), False),
        (Group(10, 11), (None, Transfer("a", 9)), False),
        (Group(10, 1), (None, Transfer("a", -1)), False),
        (Group(10, 7, 1), (None, Transfer("a", 5)), False),
    ],
)
def test_an_account_changes_only_by_new_draws(after: Group, draw: Any, may: bool) -> None:
    steps = {ACCOUNT: (Group(10, 2), after), DRAW: draw, MANDATE: (None, None)}
    assert is_allowed("issuer", step(steps | {records.FLOOR: (None, None)})) == may
    assert not is_allowed("issuer", step(steps | {records.FLOOR: (1, None)}))
    assert not is_allowed("issuer", step(steps))


def test_one_comparison_cannot_vouch_for_two_writes() -> None:
    charge = Change({RECORD: 0, SHEET: 0, records.FLOOR: 0}, {RECORD: encode(BOOK.record())})
    change = part_of(charge, bytes(8))
    assert is_allowed("gateway", change)
    assert not is_allowed("gateway", change, change)


@pytest.mark.parametrize(
    "expect",
    [{RECORD: 0}, {records.FLOOR: 0}, {RECORD: 5, records.FLOOR: 0}, {RECORD: 0, records.FLOOR: 5}],
)
def test_a_charge_must_compare_the_values_of_its_record_and_the_floor(
    expect: dict[str, int],
) -> None:
    charge = Change({**expect, SHEET: 0}, {RECORD: encode(BOOK.record())})
    assert not is_allowed("gateway", part_of(charge, bytes(8)))


def test_a_machine_has_one_key_of_its_own_and_a_registry_its_own_votes() -> None:
    owned = [("gateway", records.BATCHES), ("gateway", layout.REPORTS), ("issuer", BALLOTS)]
    for role, prefix in owned:
        assert is_allowed(role, put(prefix + OURS))
        assert not is_allowed(role, put(prefix + THEIRS))
        assert not is_allowed(role, put(prefix + OURS, 1 << 20))
    for group in ("alder", "birch", "alder/x"):
        tables = (f"{prefix}{group}:0" for prefix in (layout.AGENDAS, layout.STATEMENTS))
        for key in (f"{layout.VOTES}{group}:0/0", *tables):
            assert is_allowed("registry", put(key)) == (group == "alder")


def test_a_registry_has_only_so_many_keys_and_can_touch_no_others() -> None:
    for prefix in (layout.NOTICES, layout.UPHELD):
        assert is_allowed("registry", put(f"{prefix}{OURS}/{layout.PAGES - 1}"))
        assert not is_allowed("registry", put(f"{prefix}{OURS}/{layout.PAGES}"))
        assert not is_allowed("registry", put(f"{prefix}{THEIRS}/0"))
    for prefix in (layout.CHAINS, layout.HANDOVERS):
        assert is_allowed("registry", put(prefix + OURS))
        assert not is_allowed("registry", put(prefix + THEIRS))
    assert not is_allowed("registry", put(f"{layout.AGENDAS}alder:{layout.TABLES}"))
    assert not is_allowed("registry", put(f"{layout.VOTES}alder:{layout.VOTE_SLOTS}/0"))
    assert not is_allowed("registry", part_of(Change({}, {AGENDA: None}), bytes(8)))


@pytest.mark.parametrize(
    ("steps", "may"),
    [
        ({ACCOUNT: (None, Group())}, True),
        ({ACCOUNT: (Group(10, 2), Group(15, 2)), GRANT: (None, Transfer("a", 5))}, True),
        ({ACCOUNT: (Group(10, 2), Group(15, 0)), GRANT: (None, Transfer("a", 5))}, False),
        ({ACCOUNT: (Group(10, 2), Group(2, 2))}, False),
        ({ACCOUNT: (Group(10, 2), Group(10, 2, 1))}, False),
        ({ACCOUNT: (Group(10, 2, 1), Group(15, 2, 1)), GRANT: (None, Transfer("a", 5))}, True),
        ({ACCOUNT: (Group(10, 2, 1), Group(15, 2)), GRANT: (None, Transfer("a", 5))}, False),
        ({GRANT: (Transfer("a", 5), Transfer("a", 1))}, False),
        ({RECORD: (None, BOOK.record())}, False),
        ({records.FLOOR: (0, 7)}, False),
        ({records.TOTALS: (None, records.Totals())}, False),
        ({records.payout_key(bytes(32)): (48, 0)}, False),
        ({AGENDA: (None, b"")}, False),
    ],
)
def test_the_office_only_grants(steps: dict[str, tuple[object, object]], may: bool) -> None:
    assert is_allowed("office", step(steps)) == may


async def test_the_office_only_grants_even_in_a_ledger_that_no_registry_has_used(
    unshared: LocalLedger,
) -> None:
    async with Store(unshared.settings_of("office")) as office:
        with pytest.raises(Unavailable):
            await office.put(records.payout_key(bytes(32)), encode(9))
        await Accounts(office).grant("alder", 5, b"june")
        await Codes(office).put({"ab": "alder"})
        assert (await take_audit(office)).payouts == {}


def test_a_small_call_cannot_ask_for_a_huge_reply() -> None:
    """Every replica would build it in memory, and again at each replay."""
    read = layout.HANDOVERS + OURS
    assert is_allowed("registry", Part(reads=[read]))
    assert not is_allowed("registry", Part(reads=[read] * 1000))
    assert not is_allowed("registry", *[Part(reads=[read])] * 1000)
    prefixes = (layout.AGENDAS, layout.STATEMENTS)
    table = [f"{prefix}group-{at}:1" for prefix in prefixes for at in range(MAX_REGISTRIES)]
    assert is_allowed("registry", Part(reads=table))


@pytest.fixture
async def office(ledger: LocalLedger) -> AsyncIterator[Store]:
    async with await ledger.empty_store() as store:
        await publish_keys(ledger)
        yield store


async def test_an_honest_store_never_batches_more_than_the_gate_allows(ledger: LocalLedger) -> None:
    await ledger.leader()
    async with Store(ledger.settings_of("registry")) as registry:
        await asyncio.gather(*(registry.get(layout.HANDOVERS + OURS) for _ in range(100)))


@pytest.mark.usefixtures("office")
async def test_the_longest_record_passes(ledger: LocalLedger) -> None:
    began_s = int(time.time()) - OPENS_AFTER_S[-1]
    async with Store(ledger.settings_of("gateway")) as gateway, Store(ledger.settings) as keeper:
        for number, after_s in enumerate(OPENS_AFTER_S):
            use, writer = BOOK.use(number, ANSWER_LENGTHS[-1]), gateway if number else keeper
            last = (await write_batch(writer, {BOOK.id: use}, began_s + after_s))[BOOK.id]
    assert isinstance(last, Record)
    assert len(last.entries) == TICKETS


@pytest.mark.usefixtures("office")
async def test_a_token_that_the_gate_turns_down_holds_up_no_other(ledger: LocalLedger) -> None:
    """The last has a key that is not in the ledger yet, and is charged once it is."""
    books = [*(issued() for _ in range(20)), Book.made_up(), issued(2)]
    async with Store(ledger.settings_of("gateway")) as gateway:
        found = await enter(gateway, *books)
        assert list(map(type, found)) == [Record] * 20 + [type(None)] * 2
        await publish_keys(ledger, 1, 2)
        await ledger.serving(*ledger.everyone)
        assert list(map(type, await enter(gateway, *books[-2:]))) == [type(None), Record]


@pytest.mark.parametrize("error_s", [3600, -60])
async def test_a_gateway_whose_clock_is_wrong_charges_nobody(
    ledger: LocalLedger, office: Store, error_s: int
) -> None:
    async with Store(ledger.settings_of("gateway")) as gateway:
        with pytest.raises(Unavailable):
            await write_batch(gateway, {BOOK.id: BOOK.use()}, int(time.time()) + error_s)
        assert (await take_audit(office)).charged == 0
        await write_batch(gateway, {BOOK.id: BOOK.use()}, int(time.time()) + CLOCK_SLACK_S)
        assert (await take_audit(office)).charged == 1


@pytest.fixture
async def unshared(tmp_path: Path) -> AsyncIterator[LocalLedger]:
    """For a test that raises the floor. To empty a ledger takes the floor back, as nothing real
    does, and the books' fold for one test could then close the next test's epoch unread."""
    with LocalLedger(tmp_path) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        await publish_keys(ledger)
        yield ledger


@pytest.mark.parametrize(
    "value",
    [b"", b"junk", encode(Record(BOOK.token, BOOK.holder.public, 0, ()))],
    ids=["empty", "junk", "no entries"],
)
async def test_a_spoilt_record_is_spent_and_stops_nothing_else(
    unshared: LocalLedger, value: bytes
) -> None:
    """A replica could write it."""
    async with Store(unshared.settings) as office:
        await office.commit(Change({}, {RECORD: value, DRAW: b"junk", records.TOKENS + "x": value}))
        async with Store(unshared.settings_of("gateway")) as gateway:
            spoilt, other = await enter(gateway, BOOK, issued())
        assert (spoilt, type(other)) == (Void.SPENT, Record)
        assert "a record cannot be read" in (await take_audit(office)).violations()
        assert read_audit(0, await copy_of(office)).charged == 3
        await raise_floor(office, 1)
        await fold_retired_epoch(office)
        assert (await take_audit(office)).folded.charged == 2


async def test_a_record_that_nothing_can_follow_holds_up_no_other_token(
    ledger: LocalLedger, office: Store
) -> None:
    """A replica has given it another holder, so the gate takes no ticket for it."""
    await office.put(RECORD, encode(crafted := Book.made_up().record()))
    async with Store(ledger.settings_of("gateway")) as gateway:
        await enter(gateway, other := issued())
        stuck, retried = await enter(gateway, BOOK, other, number=1)
    assert isinstance(retried, Record)
    assert (stuck, len(retried.entries)) == (crafted, 2)


async def test_a_gateway_that_keeps_rewriting_a_record_holds_up_no_other_token(
    ledger: LocalLedger, office: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its accomplice shows the token to an honest gateway, whose every write it then overtakes."""
    async with (
        Store(ledger.settings_of("gateway")) as honest,
        Store(ledger.settings_of("gateway", "-rogue")) as rogue,
    ):
        theirs, commit = list[Any](), honest.commit

        async def overtaken(change: Change) -> bool:
            if RECORD in change.expect:
                theirs.extend(await enter(rogue, BOOK, number=len(theirs)))
            return await commit(change)

        monkeypatch.setattr(honest, "commit", overtaken)
        books = [issued(), issued()]
        for number in range(4):
            contested, *others = await enter(honest, BOOK, *books, number=number)
            assert contested == theirs[number]
            assert [len(it.entries) for it in others if isinstance(it, Record)] == [number + 1] * 2
    assert (await take_audit(office)).tokens[BOOK.id] == theirs[-1]


async def test_one_gateway_cannot_fill_the_ledger_for_the_others(tmp_path: Path) -> None:
    """It makes up tokens until it has used up its share."""
    with LocalLedger(tmp_path, quota_bytes=8 << 20) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        await publish_keys(ledger)
        async with Store(ledger.settings_of("gateway", "-rogue")) as rogue:
            with pytest.raises(Unavailable):  # noqa: PT012
                for _ in range(200):
                    await enter(rogue, *(Book.made_up() for _ in range(250)))
        async with Store(ledger.settings_of("gateway")) as honest, Store(ledger.settings) as keeper:
            await enter(honest, BOOK)
            assert list((await take_audit(keeper)).tokens) == [BOOK.id]
            assert await held_bytes(keeper) < 2 << 20


@pytest.mark.parametrize("where", ["written", "compared", "read"])
async def test_writes_that_fail_cannot_fill_the_log(tmp_path: Path, where: str) -> None:
    """The seats keep every call in their journals, whether or not it wrote."""
    large = b"x" * (128 << 10)
    with LocalLedger(tmp_path, quota_bytes=1 << 20) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        async with ledger.line(ledger.settings_of("registry")) as rogue:
            key = layout.CHAINS + rogue.name
            reads = [f"{layout.VOTES}{at}{'x' * 230}" for at in range(570)]
            part = {
                "written": part_of(Change({key: 1}, {key: large}), bytes(8)),
                "compared": part_of(Change({key: 1}, {key: b"x"}, {key: large}), bytes(8)),
                "read": Part(reads=reads),
            }[where]
            for _ in range(130):
                await changed_calls.in_a_block(rogue, Batch([part]))
        ledger.kill(*ledger.everyone)
        first = ledger.succession.first
        with contextlib.closing(Journal(Disk(ledger.folder(0)).path(Kept.JOURNAL), first)) as kept:
            blocks = (each for at in range(kept.height) for each in kept.since(at + 1, 1))
            logged_bytes = sum(each.block.count(b"x") for each in blocks)
    assert len(large) <= logged_bytes < 1 << 20


async def test_a_fold_leaves_nothing_of_made_up_committees(unshared: LocalLedger) -> None:
    """Their gateway has tokens of its own. Every later backup must read what is left."""
    await seat(unshared, listed := os.urandom(32))
    async with Store(unshared.settings_of("gateway")) as rogue, Store(unshared.settings) as keeper:
        uses = {}
        for book in (issued() for _ in range(100)):
            a, b, c, d = (os.urandom(32) for _ in range(4))
            uses[book.id] = book.use(members=(a, b, c, d))
        await write_batch(rogue, uses, int(time.time()))
        await raise_floor(keeper, 1)
        await fold_retired_epoch(keeper)
        left = len((await keeper.list(records.PAYOUTS)).keys() - {records.payout_key(listed)})
    assert not left, f"{left} made-up machines are on the books"


async def test_a_replica_cannot_erase_a_charge(tmp_path: Path) -> None:
    """Not under its own certificate. tests/seats has two that put such calls in their blocks."""
    with LocalLedger(tmp_path, is_for_tests=False) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        await publish_keys(ledger)
        async with Store(ledger.settings_of("gateway")) as gateway:
            assert await enter(gateway, BOOK) != [None]
            reply = await changed_calls.send(ledger.folder(0), changed_calls.put(RECORD, None))
            assert reply == Refusal(Reason.NO_RIGHT, "a replica writes nothing")
            assert await gateway.get(RECORD), "on one replica's word alone"


def test_an_issuer_cannot_spend_a_balance_on_a_draw_that_no_member_made() -> None:
    spent = step({ACCOUNT: (Group(10, 0), Group(10, 10)), DRAW: (None, Transfer("a", 10))})
    assert not is_allowed("issuer", spent), "on the issuer's word alone"
    mandate = records.Mandate((BOOK.holder.public,), has_short_codes=False)
    compared = step({MANDATE: (mandate, None), records.FLOOR: (None, None)})
    spent.versions.update(compared.versions)
    spent.values.update(compared.values)
    assert not is_allowed("issuer", spent), "on the issuer's word alone"


async def test_a_write_that_only_the_gate_of_0_5_0_allows_is_not_applied(unshared):
    """That gate knew of no stubs. Now every seat checks each call, whoever has passed it on."""
    async with Store(unshared.settings) as store:
        await enter(store, BOOK)
        await fold_settled_records(store, 2**32)
        assert ((await take_audit(store)).charged, await store.get(RECORD)) == (1, None)
        again = part_of(Change({RECORD: 0}, {RECORD: encode(BOOK.record())}), bytes(8))
        await changed_calls.send(unshared.settings_of("gateway").credentials, Batch([again]))
        assert (await take_audit(store)).charged == 1, "it is charged twice"
