"""What one role can do to the ledger with changed code, and what honest writers can count on."""

import asyncio
import contextlib
import itertools
import os
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import grpc
import pytest
from aetcd import rpc
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger import backup, layout, meter, records, rights, shapes, shares
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.codes import Codes
from blindpair.ledger.connection import call_once, through_log
from blindpair.ledger.credentials import Holder
from blindpair.ledger.folding import fold_retired_epoch
from blindpair.ledger.meter import Attempt, Debit, Entry, Meter, Refusal, Settle, Status
from blindpair.ledger.metering import read_recalls, write_batch
from blindpair.ledger.records import Group, TokenId, Transfer
from blindpair.ledger.replica.disk import Disk
from blindpair.ledger.replica.etcd import _FIXED_FLAGS, quota_bytes
from blindpair.ledger.rights import Caller
from blindpair.ledger.shares import Shares
from blindpair.ledger.store import Change, Store, _Overtaken, _read, _transaction
from blindpair.protocol.config import MAX_REGISTRIES
from blindpair.protocol.rotation import BALLOTS
from tests.support.known_bugs import known_bug
from tests.support.ledger import PATIENCE_S, SUPERVISED, LocalLedger
from tests.support.ledger_fuzz import CLIENTS, fuzz

COMMITTEE = (b"a" * 32, b"b" * 32, b"c" * 32, b"d" * 32)
TOKEN = TokenId(0, bytes(32))
RECORD, DRAW, ACCOUNT = records.token_key(TOKEN), f"{records.DRAWS}0/{0:064}", records.GROUPS + "a"
GRANT, AGENDA = f"{records.GRANTS}{0:064}", layout.AGENDAS + "alder:1"
OURS, THEIRS = "1" * 64, "2" * 64
MOST = 2**32 - 1


def attempt(name: str, number: int = 1) -> Attempt:
    return Attempt(number, meter.mark_of(name) + os.urandom(meter.NONCE_BYTES), COMMITTEE)


def is_allowed(role: str, *parts: Any) -> bool:
    with contextlib.suppress(PeerFault):
        rights.check_batch(Caller(Holder(role, "alder"), OURS), through_log(parts))
        return True
    return False


def step(steps: dict[str, tuple[object, object]]) -> Any:
    """For each key, the old value or None, and the new."""
    expect = {key: int(old is not None) for key, (old, _) in steps.items()}
    before = {key: bytes(8) + encode(old) for key, (old, _) in steps.items() if old is not None}
    writes = {key: encode(new) for key, (_, new) in steps.items()}
    return _transaction(Change(expect, writes, before), bytes(8))


def put(key: str, size: int = 0) -> Any:
    return _transaction(Change({}, {key: bytes(size)}), bytes(8))


async def test_no_call_ends_a_replica_or_a_reader_or_takes_a_record_back(tmp_path: Path) -> None:
    with LocalLedger(tmp_path) as ledger:
        tally = await fuzz(ledger, seed=1, calls=1000)
    for role in CLIENTS:
        assert min(tally[f"{role} wrote"], tally[f"{role} refused"]) > 10, tally


@pytest.mark.parametrize(("opener", "may"), [(OURS, True), (THEIRS, False)])
def test_only_its_own_gateway_settles_an_attempt(opener: str, may: bool) -> None:
    old = Meter(300, (Entry(first := attempt(opener), 48),))
    settled = meter.apply(old, Settle(TOKEN, first, 0))
    assert is_allowed("gateway", step({RECORD: (old, settled)})) == may
    assert not is_allowed("gateway", step({RECORD: (settled, old)}))
    moved = meter.apply(old, Debit(TOKEN, attempt(OURS, 2), 300, 48, model=b"m" * 32))
    assert isinstance(moved, Meter)
    assert moved.entries[0].status is Status.FORFEITED
    assert is_allowed("gateway", step({RECORD: (old, moved)}))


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
    ],
)
def test_an_account_changes_only_by_new_draws(after: Group, draw: Any, may: bool) -> None:
    assert is_allowed("issuer", step({ACCOUNT: (Group(10, 2), after), DRAW: draw})) == may


def test_one_comparison_cannot_vouch_for_two_writes() -> None:
    """etcd would test both before it applied either."""
    change = step({RECORD: (None, Meter(300, (Entry(attempt(OURS)),)))})
    assert is_allowed("gateway", change)
    assert not is_allowed("gateway", change, change)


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
    assert not is_allowed("registry", _transaction(Change({}, {AGENDA: None}), bytes(8)))


@pytest.mark.parametrize(
    ("steps", "may"),
    [
        ({ACCOUNT: (None, Group())}, True),
        ({ACCOUNT: (Group(10, 2), Group(15, 2)), GRANT: (None, Transfer("a", 5))}, True),
        ({ACCOUNT: (Group(10, 2), Group(15, 0)), GRANT: (None, Transfer("a", 5))}, False),
        ({ACCOUNT: (Group(10, 2), Group(2, 2))}, False),
        ({GRANT: (Transfer("a", 5), Transfer("a", 1))}, False),
        ({RECORD: (None, Meter(300, (Entry(attempt(OURS)),)))}, False),
        ({records.FLOOR: (0, 7)}, False),
        ({records.TOTALS: (None, records.Totals())}, False),
        ({records.payout_key(bytes(32)): (48, 0)}, False),
        ({AGENDA: (None, b"")}, False),
    ],
)
def test_the_office_only_grants(steps: dict[str, tuple[object, object]], may: bool) -> None:
    assert is_allowed("office", step(steps)) == may


async def test_the_office_restores_only_into_a_ledger_that_no_registry_has_used(
    unshared: LocalLedger,
) -> None:
    async with (
        Store(unshared.settings_of("office")) as office,
        Store(unshared.settings_of("registry")) as registry,
    ):
        copy = {records.TOTALS: encode(records.Totals()), records.payout_key(bytes(32)): encode(9)}
        await backup.restore(office, copy, [0])
        await registry.put(f"{layout.STATEMENTS}registry:1", b"")
        await unshared.serving(0, 1, 2)
        with pytest.raises(Unavailable):
            await office.put(records.payout_key(bytes(32)), encode(0))
        await Accounts(office).grant("alder", 5, b"june")
        await Codes(office).put({"ab": "alder"})
        assert (await take_audit(office)).payouts == {bytes(32): 9}


def test_a_small_call_cannot_ask_for_a_huge_reply() -> None:
    """Every replica would build it in memory, and again at each replay."""
    read = _read(layout.HANDOVERS + OURS)
    assert is_allowed("registry", rpc.TxnRequest(success=[read]))
    assert not is_allowed("registry", rpc.TxnRequest(success=[read] * 1000))
    assert not is_allowed("registry", *[rpc.TxnRequest(failure=[read])] * 1000)
    prefixes = (layout.AGENDAS, layout.STATEMENTS)
    table = [f"{prefix}group-{at}:1" for prefix in prefixes for at in range(MAX_REGISTRIES)]
    assert is_allowed("registry", rpc.TxnRequest(success=map(_read, table)))


@pytest.fixture
async def office(ledger: LocalLedger) -> AsyncIterator[Store]:
    async with await ledger.empty_store() as store:
        yield store


async def test_an_honest_store_never_batches_more_than_the_gate_allows(ledger: LocalLedger) -> None:
    await ledger.leader()
    async with Store(ledger.settings_of("registry")) as registry:
        await asyncio.gather(*(registry.get(layout.HANDOVERS + OURS) for _ in range(100)))


async def test_the_longest_record_and_the_most_recalls_pass(
    ledger: LocalLedger, office: Store
) -> None:
    async with Store(ledger.settings_of("gateway")) as gateway:
        for number in range(MOST - meter.MAX_ENTRIES, MOST):
            name, is_declined = attempt(gateway.name, number), number < MOST - meter.MAX_ATTEMPTS
            count = 0 if is_declined else 2**20
            settle = Settle(TOKEN, name, count, reach=2 * count, was_declined=is_declined)
            writes: list[meter.Write] = [Debit(TOKEN, name, 2**30 if is_declined else 1, count)]
            recalls = [(bytes(16), MOST)] * 10_000
            *_, last = await write_batch(gateway, [*writes, settle], recalls)
    assert isinstance(last, Meter)
    assert len(last.entries) == meter.MAX_ENTRIES


@pytest.fixture
async def unshared(tmp_path: Path) -> AsyncIterator[LocalLedger]:
    """For a test that raises the floor. To empty a ledger takes the floor back, as nothing real
    does, and the leader's fold for one test could then close the next test's epoch unread."""
    with LocalLedger(tmp_path) as ledger:
        ledger.start(0, 1, 2)
        await ledger.serving(0, 1, 2)
        yield ledger


@pytest.mark.parametrize(
    "value",
    [
        b"",
        b"junk",
        encode(Meter(300, ())),
        encode(Meter(300, (Entry(Attempt(1, bytes(4900), COMMITTEE)),))),
    ],
    ids=["empty", "junk", "no entries", "no room for another"],
)
async def test_a_spoilt_record_is_spent_and_stops_nothing_else(
    unshared: LocalLedger, value: bytes
) -> None:
    """A replica could write it."""
    async with Store(unshared.settings) as office:
        await office.commit(Change({}, {RECORD: value, DRAW: b"junk", records.TOKENS + "x": value}))
        async with Store(unshared.settings_of("gateway")) as gateway:
            debits = [Debit(TokenId(0, bytes([n]) * 32), attempt(OURS, 2), 300, 48) for n in (0, 1)]
            spoilt, other = await write_batch(gateway, debits)
        assert (spoilt, type(other)) == (Refusal.SPENT, Meter)
        assert "a record cannot be read" in (await take_audit(office)).violations()
        assert (
            records.decode_totals((await backup.copy_accounts(office))[records.TOTALS]).charged == 3
        )
        await Accounts(office).raise_floor(1)
        await fold_retired_epoch(office)
        assert (await take_audit(office)).folded.charged == 2


async def test_no_record_makes_an_honest_gateway_write_what_the_gate_refuses(
    ledger: LocalLedger, office: Store
) -> None:
    """This one is sound, but writing it off would make more waste than a record can state."""
    entry = Entry(attempt(THEIRS), MOST, Status.SETTLED, 100, MOST)
    crafted = Meter(MOST, (replace(entry, debited=100),))
    assert is_allowed("gateway", step({RECORD: (None, crafted)}))
    await office.put(RECORD, encode(crafted))
    async with Store(ledger.settings_of("gateway")) as gateway:
        debit = Debit(TOKEN, attempt(gateway.name, 2), 300, 48, model=b"m" * 32)
        assert await write_batch(gateway, [debit]) == [Refusal.SPENT]


async def test_a_gateway_that_keeps_rewriting_a_record_holds_up_no_other_token(
    ledger: LocalLedger, office: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its accomplice shows the token to an honest gateway, whose every write it then overtakes."""
    async with (
        Store(ledger.settings_of("gateway")) as honest,
        Store(ledger.settings_of("gateway", "-rogue")) as rogue,
    ):
        theirs, totals, commit = attempt(rogue.name), itertools.count(1), honest.commit

        async def overtaken(change: Change) -> bool:
            if RECORD in change.expect:
                await write_batch(rogue, [Debit(TOKEN, theirs, 1000, next(totals))])
            return await commit(change)

        monkeypatch.setattr(honest, "commit", overtaken)
        tokens = [TokenId(0, bytes([n]) * 32) for n in range(3)]
        debits = [Debit(each, attempt(honest.name, 2), 1, 1) for each in tokens]
        contested, *others = await write_batch(honest, debits, [(b"recall", 2)])
        assert (contested, [type(each) for each in others]) == (Refusal.SUPERSEDED, [Meter] * 2)
        assert await read_recalls(honest) == [(b"recall", 2)]
    assert (await take_audit(office)).meters[TOKEN].entries[-1].attempt == theirs


SMALL_QUOTA = SUPERVISED.replace(
    "asyncio.run(",
    "from blindpair.ledger.replica import etcd\n"
    "etcd._QUOTA_BYTES = 8 << 20\nasyncio.run(",
)


async def spend(gateway: Store, count: int, epoch: int = 0) -> None:
    tokens = [TokenId(epoch, os.urandom(32)) for _ in range(count)]
    await write_batch(gateway, [Debit(each, attempt(gateway.name), 300, 48) for each in tokens])


@pytest.fixture
async def filled(tmp_path: Path) -> AsyncIterator[LocalLedger]:
    """By one gateway, with tokens that it made up."""
    with LocalLedger(tmp_path, SMALL_QUOTA) as ledger:
        ledger.start(0, 1, 2)
        await ledger.serving(0, 1, 2)
        async with Store(ledger.settings_of("gateway", "-rogue")) as gateway:
            with contextlib.suppress(Unavailable):
                for _ in range(200):
                    await spend(gateway, 250)
                    await asyncio.sleep(0.05)
        yield ledger


async def test_a_full_ledger_takes_no_token_and_can_still_fold(filled: LocalLedger) -> None:
    async with Store(filled.settings) as office, Store(filled.settings_of("issuer")) as issuer:
        assert 8 << 20 <= await office.size_bytes() < 10 << 20
        await issuer.put(BALLOTS + issuer.name, b"for the next key")
        charged = (await take_audit(office)).charged
        await Accounts(office).raise_floor(1)
        await fold_retired_epoch(office)
        assert (await take_audit(office)).folded.charged == charged


async def test_one_gateway_cannot_fill_the_ledger_for_the_others(filled: LocalLedger) -> None:
    async with Store(filled.settings_of("gateway")) as honest:
        await spend(honest, 1)


async def test_a_writer_has_no_more_room_after_a_restart_and_has_again_after_a_fold(
    filled: LocalLedger,
) -> None:
    await asyncio.sleep(shares._SAVE_EVERY_S)
    filled.kill(0, 1, 2)
    filled.start(0, 1, 2)
    await filled.serving(0, 1, 2)
    async with Store(filled.settings_of("gateway", "-rogue")) as rogue:
        # A gate forgets only what it had counted for history, which is less than one such batch.
        batches = 0
        with contextlib.suppress(Unavailable):
            while batches < 10:
                await spend(rogue, 250, epoch=1)
                batches += 1
        assert batches <= 3
        async with Store(filled.settings) as keeper:
            await Accounts(keeper).raise_floor(1)
        await spend(rogue, 1000, epoch=1)


def room_at(count: Shares, name: str, part: Any, now_s: float) -> bool:
    with contextlib.suppress(PeerFault):
        count.charge(name, shapes.read_batch(through_log([part])), now_s)
        return True
    return False


def test_rewriting_takes_room_only_while_etcd_keeps_the_history(tmp_path: Path) -> None:
    count = Shares(tmp_path / "shares", 10_000)
    assert sum(room_at(count, OURS, put(AGENDA, 1000), 0) for _ in range(100)) == 9
    assert room_at(count, THEIRS, put(AGENDA, 1000), 0)
    assert not room_at(count, OURS, put(AGENDA, 1000), 240)
    assert all(room_at(count, OURS, put(AGENDA, 1000), 400 + 60 * at) for at in range(1000))


@pytest.mark.parametrize(("epoch", "is_folded"), [(4, False), (5, True), (10**9, False)])
def test_records_that_no_fold_reaches_count_against_their_writer_alone(
    tmp_path: Path, epoch: int, is_folded: bool
) -> None:
    count = Shares(tmp_path / "shares", 10_000)
    count.retire(5)
    draws = (put(f"{records.DRAWS}{epoch}/{at:064}", 900) for at in range(100))
    assert sum(room_at(count, OURS, each, 0) for each in draws) == 9
    count.retire(6)
    later = (put(f"{records.DRAWS}6/{at:064}", 900) for at in range(100))
    assert sum(room_at(count, OURS, each, 10**6) for each in later) == (9 if is_folded else 1)
    assert room_at(count, THEIRS, put(DRAW), 10**6)


def test_an_issuer_whose_draws_fill_its_share_can_still_vote(tmp_path: Path) -> None:
    """Only a new token key retires the old one, and so gives it room again."""
    count = Shares(tmp_path / "shares", 10_000)
    draws = ((put(f"{records.DRAWS}0/{at:064}", 900), 1000 * at) for at in range(99))
    assert not all(room_at(count, OURS, *each) for each in draws)
    assert sum(room_at(count, OURS, put(BALLOTS + OURS, 900), 10**6) for _ in range(99)) == 3
    assert not room_at(count, OURS, put(DRAW), 10**7)


async def test_a_write_that_another_has_spoilt_takes_no_room(tmp_path: Path) -> None:
    """Any gateway can spoil a slice of another's, by rewriting one record that it knows."""
    with LocalLedger(tmp_path, SMALL_QUOTA.replace("8 << 20", "1 << 20")) as ledger:
        ledger.start(0, 1, 2)
        await ledger.serving(0, 1, 2)
        async with (
            Store(ledger.settings_of("gateway")) as honest,
            Store(ledger.settings_of("gateway", "-rogue")) as rogue,
        ):
            await write_batch(rogue, [Debit(TOKEN, attempt(rogue.name), 300, 48)])
            record = encode(Meter(300, (Entry(attempt(honest.name)),)))
            keys = [RECORD, *(records.token_key(TokenId(0, os.urandom(32))) for _ in range(127))]
            change = Change(dict.fromkeys(keys, 0), dict.fromkeys(keys, record))
            for _ in range(40):
                with contextlib.suppress(_Overtaken):
                    assert not await honest.commit(change)
            await spend(honest, 1)


@known_bug("N-gate-2", "took 8 MiB of each replica's log")
@pytest.mark.parametrize("where", ["written", "compared"])
async def test_writes_that_fail_cannot_fill_the_log(tmp_path: Path, where: str) -> None:
    """etcd keeps thousands of entries, on disk and in memory, whether or not they applied."""
    large = b"x" * (128 << 10)
    with LocalLedger(tmp_path, SMALL_QUOTA.replace("8 << 20", "1 << 20")) as ledger:
        ledger.start(0, 1, 2)
        await ledger.serving(0, 1, 2)
        async with Store(ledger.settings_of("gateway")) as rogue:
            key = records.BATCHES + rogue.name
            change = Change({key: 1}, {key: large[:-100]})
            if where == "compared":
                change = Change({key: 1}, {key: b"x"}, {key: large})
            for _ in range(130):
                with contextlib.suppress(_Overtaken, Unavailable):
                    await rogue.commit(change)
        segments = Disk(ledger.replicas[0].folder).data.glob("member/wal/*.wal")
        logged_bytes = sum(each.read_bytes().count(b"x") for each in segments)
    assert logged_bytes < 8 << 20, "a writer with a share of 1 MiB took 8 MiB of each replica's log"


@pytest.mark.parametrize("where", ["written", "compared"])
async def test_the_log_keeps_to_a_mean_size_of_entry(unshared: LocalLedger, where: str) -> None:
    """etcd keeps the entries since its snapshot and 5,000 more, whether or not they applied. They
    must not take over half of one writer's quota. Only a fixed excess may await its padding."""
    large, kept = b"x" * (2 << 20), int(str(_FIXED_FLAGS["snapshot-count"])) + 5000
    async with Store(unshared.settings_of("registry")) as rogue, asyncio.timeout(2 * PATIENCE_S):
        key = layout.CHAINS + rogue.name
        change = Change({key: 1}, {key: large})
        if where == "compared":
            change = Change({key: 1}, {key: b"x"}, {key: large})
        batch, sent = through_log([_transaction(change, bytes(8))]), 0
        while sent < 40:
            with contextlib.suppress(Unavailable):
                await call_once(rogue.replicas[0].keys.Txn, batch, PATIENCE_S)
                sent += 1
    unshared.kill(0, 1, 2)
    disk = Disk(unshared.replicas[0].folder)
    segments = disk.data.glob("member/wal/*.wal")
    logged_bytes = sum(each.read_bytes().count(b"x") for each in segments)
    assert logged_bytes > 36 * len(large)
    log = disk.log()
    assert log
    most_bytes = log.index * quota_bytes() // 2 // kept + (20 << 20)
    assert logged_bytes < most_bytes, f"{log.index} entries took {logged_bytes >> 20} MiB"


@known_bug("N-gate-1", "400 made-up machines are on the books")
async def test_a_fold_leaves_nothing_of_made_up_committees(unshared: LocalLedger) -> None:
    """It gives their gateway its room back, and every later backup must read what is left."""
    async with Store(unshared.settings_of("gateway")) as rogue, Store(unshared.settings) as keeper:
        debits = []
        for _ in range(100):
            a, b, c, d, token = (os.urandom(32) for _ in range(5))
            name = replace(attempt(rogue.name), committee=(a, b, c, d))
            debits.append(Debit(TokenId(0, token), name, 300, 48))
        await write_batch(rogue, debits)
        await Accounts(keeper).raise_floor(1)
        await fold_retired_epoch(keeper)
        left = len(await keeper.list(records.PAYOUTS))
    assert not left, f"{left} made-up machines are on the books"


@known_bug("L3", "on one replica's word alone")
async def test_a_replica_cannot_erase_a_charge_through_its_own_etcd(unshared: LocalLedger) -> None:
    """No gate stands there, and the other two apply whatever a member puts in the log."""
    async with Store(unshared.settings_of("gateway")) as gateway:
        await write_batch(gateway, [Debit(TOKEN, attempt(gateway.name), 300, 48)])
        with Disk(unshared.replicas[0].folder).short_socket_path() as path:
            async with grpc.aio.insecure_channel(f"unix:{path}") as etcd:
                await rpc.KVStub(etcd).DeleteRange(rpc.DeleteRangeRequest(key=RECORD.encode()))
        assert await gateway.get(RECORD), "on one replica's word alone"


@known_bug("L3", "on the gateway's word alone")
def test_a_gateway_cannot_take_its_own_committees_pay_back() -> None:
    """Nothing in the step shows whether the hosts had signed the 48 output tokens."""
    old = Meter(300, (Entry(first := attempt(OURS), 48),))
    settled = meter.apply(old, Settle(TOKEN, first, 0))
    assert not is_allowed("gateway", step({RECORD: (old, settled)})), "on the gateway's word alone"


@known_bug("L3", "on the issuer's word alone")
def test_an_issuer_cannot_spend_a_balance_on_a_draw_that_no_member_made() -> None:
    spent = step({ACCOUNT: (Group(10, 0), Group(10, 10)), DRAW: (None, Transfer("a", 10))})
    assert not is_allowed("issuer", spent), "on the issuer's word alone"
