"""Every seat computes the same books, they equal a plain model, and damage does not pass unseen."""

import contextlib
import os
import shutil
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger import folding, layout, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.books import Books, Damaged, Terms, first_checkpoint, hash_of, head_of, table
from blindpair.ledger.calls import (
    Amend,
    Batch,
    Listing,
    Outcome,
    Part,
    Proof,
    Refusal,
    Row,
    WantCheckpoint,
    Watch,
    decode_block,
    decode_call,
    decode_reply,
)
from blindpair.ledger.store import span_of
from blindpair.protocol.config import Config, Registry, Rules
from blindpair_lab.bench.books import MEMBERS
from tests.support.amending import amended
from tests.support.books import BareLedger, charge
from tests.support.charges import issued

REPLAY = """
import pathlib, sys
from msgspec import msgpack
from blindpair.ledger.books import Books, hash_of
folder = pathlib.Path(sys.argv[1])
books = Books(":memory:", name := hash_of(folder / "first"))
books.load(folder / "first", name)
for body in msgpack.decode((folder / "blocks").read_bytes()):
    books.apply(body)
print(books.snapshot().write(folder / "elsewhere").hex())
"""


async def eventful(folder, seed):
    """Grants, draws, charges, retries, an amendment, stubs and a fold."""
    ledger, random, books = (
        BareLedger(folder, is_for_tests=True, quota_bytes=2_000_000),
        Random(seed),
        [],
    )
    await Accounts(ledger.office.store).grant("alder", 1000, b"")
    await ledger.replica.store.put("ballast", bytes(980_000))
    await ledger.registry.store.put(layout.STATEMENTS + "registry:1", b"")
    await ledger.publish(0, 1, seated=MEMBERS[:3])
    for step in range(30):
        epoch = int(step >= 15)
        await Accounts(ledger.issuer.store).draw("alder", 5, bytes([step]), epoch)
        await ledger.enter(*(new := [issued(epoch) for _ in range(random.randrange(5))]))
        await ledger.enter(*random.sample(books, min(2, len(books))), number=1)
        books += new
        ledger.apply(*decode_block(random.choice(ledger.blocks)).calls)
        ledger.wait(random.choice([0, 2, folding.SETTLED_AFTER_S]))
        if step == 20:
            await ledger.publish(1, seated=MEMBERS)
            ledger.wait(ledger.config.rules.token_key_s)
    ledger.registry.ask(Amend(Proof(amended(ledger.config, ledger.signers.values())[1], None)))
    audit = await take_audit(ledger.office.store)
    assert (audit.violations(), audit.charged, audit.folded.folded_below) == ([], len(books), 1)
    assert audit.sheets
    return ledger


@pytest.mark.parametrize("seed", [1, 2])
async def test_the_same_blocks_give_the_same_replies_and_checkpoint(tmp_path, seed):
    ledger, random = await eventful(tmp_path, seed), Random(seed)
    steady, troubled, file = ledger.copy("steady"), ledger.copy("troubled"), tmp_path / "file"
    for body in ledger.blocks:
        assert troubled.apply(body) == steady.apply(body)
        if (lot := random.random()) < 0.1:
            troubled.close()
            troubled = Books(tmp_path / "troubled.db", ledger.name)
        elif lot < 0.2:
            troubled.load(file, steady.snapshot().write(file))
            assert (troubled.head, troubled.used_bytes) == (head_of(file), steady.used_bytes)
    name = ledger.books.snapshot().write(file)
    assert {name} == {hash_of(file), *(it.snapshot().write(file) for it in (steady, troubled))}
    (tmp_path / "blocks").write_bytes(encode(ledger.blocks))
    command, other_sets = [sys.executable, "-c", REPLAY, tmp_path], {"PYTHONHASHSEED": str(seed)}
    printed = subprocess.check_output(command, env=os.environ | other_sets)  # noqa: ASYNC221
    assert printed.decode().strip() == name.hex()


def random_batch(random, keys, model):
    parts = []
    for key in random.sample(keys, random.randint(1, 4)):
        other = random.choice(keys)
        row = model.get(other) if random.random() < 0.8 else Row(random.randrange(9), b"?")
        values = {other: row.stored} if row and random.random() < 0.5 else {}
        writes = random.choice([{}, {key: None}, *[{key: random.randbytes(9)}] * 4])
        parts.append(Part({other: row.version if row else 0}, values, [key], writes))
    return Batch(parts)


def carry_out(model, batch, version):
    """The plain model."""
    for part in batch.parts:
        holds = all(model.get(key, Row(0, b"")).version == it for key, it in part.versions.items())
        holds &= all(key in model and model[key].stored == it for key, it in part.values.items())
        for key, stored in part.writes.items() if holds else ():
            model.pop(key, None)
            model |= {key: Row(version, stored)} if stored else {}
        yield Outcome(holds, [] if holds and part.writes else [model.get(it) for it in part.reads])


def listed(member, listing):
    rows = {}
    while listing.first is not None:
        rows |= (page := member.ask(listing)).rows
        listing = replace(listing, first=page.rest)
    return rows


@pytest.mark.parametrize("seed", range(3))
def test_the_books_equal_a_plain_model_now_and_at_earlier_revisions(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(table, "_PAGE_KEYS", 3)
    ledger, random = BareLedger(tmp_path, is_for_tests=True), Random(seed)
    keys, model, history = [f"key/{at}" for at in range(30)], {}, {}
    ledger.apply()
    for _ in range(120):
        revision, calls, expected = ledger.head.revision, [], []
        for at in range(random.randrange(4)):
            calls.append(ledger.replica.signed(batch := random_batch(random, keys, model)))
            expected.append(list(carry_out(model, batch, revision + at + 1)))
            history[revision + at + 1] = dict(model)
        assert [each.parts for each in ledger.apply(*calls).replies.values()] == expected
        for at in random.sample(sorted(history), min(2, len(history))):
            listing = Listing(*span_of(random.choice(["", "key/1"])), at, random.randint(1, 9))
            due = {key: it for key, it in history[at].items() if key.encode() >= listing.first}
            due = {key: it for key, it in due.items() if key.encode() < listing.end}
            assert listed(ledger.replica, listing) == due


def test_a_checkpoint_is_of_one_height_however_many_blocks_come_meanwhile(tmp_path, monkeypatch):
    monkeypatch.setattr(table, "_PAGE_KEYS", 2)
    ledger, random = BareLedger(tmp_path, is_for_tests=True), Random(1)
    keys = [f"key/{at}" for at in range(100)]
    ledger.replica.ask(Batch([Part(writes=dict.fromkeys(keys[::2], b"first"))]))
    name, write = ledger.books.snapshot().write(tmp_path / "at once"), table.checkpoint.write

    def among_blocks(pages):
        for page in pages:
            ledger.now_s += table.PAST_S
            batch = random_batch(random, keys, {})
            seat.submit(ledger.replica.ask, batch).result()  # It would wait for ever for a lock.
            yield page

    monkeypatch.setattr(table.checkpoint, "write", lambda *it: write(*it[:2], among_blocks(it[2])))
    with ThreadPoolExecutor(1) as seat:
        assert ledger.books.snapshot().write(tmp_path / "slowly") == name
    assert ledger.head.height > 20


def test_a_snapshot_is_not_written_from_books_that_were_loaded_since(tmp_path):
    ledger = BareLedger(tmp_path)
    snapshot = ledger.books.snapshot()
    ledger.books.load(ledger.first, ledger.name)
    with pytest.raises(Unavailable):
        snapshot.write(tmp_path / "file")


@pytest.mark.parametrize(
    "harm",
    [
        "update rows set stored = x'00' where key = ?",
        "update rows set stored = 'text' where key = ?",
        "update rows set version = version + 1 where key = ?",
        "update rows set version = null where key = ?",
        "update rows set at_s = 0 where key = ?",
        "update rows set key = x'7a' where key = ?",
        "delete from rows where key = ?",
        "update state set sum = length(?)",
        "update state set state = ?",
    ],
)
async def test_a_damaged_row_reaches_no_checkpoint(tmp_path, harm):
    ledger = BareLedger(tmp_path)
    await ledger.registry.store.put(key := layout.VOTES + "registry:0", b"vote")
    ledger.books.close()
    with contextlib.closing(sqlite3.connect(tmp_path / "books.db")) as database, database:
        database.execute(harm, [key.encode()])
    with pytest.raises(Damaged):
        Books(tmp_path / "books.db", ledger.name).snapshot().write(tmp_path / "file")


async def test_a_damaged_row_stops_its_block_and_is_not_taken_for_a_bad_call(tmp_path):
    ledger = BareLedger(tmp_path)
    await ledger.registry.store.put(key := layout.VOTES + "registry:0", b"vote")
    ledger.books._table._db.execute("update rows set at_s = 0 where key = ?", [key.encode()])
    head = ledger.head
    for part in (Part(reads=[key]), Part(writes={key: bytes(9)})):
        with pytest.raises(Damaged):
            ledger.registry.ask(Batch([part]))
    assert ledger.head == head


def test_books_that_lack_their_members_or_cannot_be_written_are_damaged(tmp_path):
    ledger = BareLedger(tmp_path)
    ledger.books._table._db.execute("delete from rows where key = ?", [b"\xfemembers"])
    with pytest.raises(Damaged):
        ledger.apply()
    ledger.books.close()
    with (tmp_path / "books.db").open("r+b") as file:
        os.pwrite(file.fileno(), b"\x82", 18)  # the version of SQLite's format that may write
    with pytest.raises(Damaged):
        Books(tmp_path / "books.db", ledger.name)


def test_a_flipped_bit_in_either_file_is_noticed_or_harmless(tmp_path):
    random, first = Random(1), tmp_path / "first"
    config = Config("test", (Registry(bytes(32), "", "registry"),), (), Rules("tiny", bytes(32)))
    rows = [(f"key/{at}", 1, random.randbytes(at * at)) for at in range(80)]
    name = first_checkpoint(first, config, Terms(b""), rows, 1)
    with contextlib.closing(Books(tmp_path / "books.db", name)) as books:
        books.load(first, name)

    def flipped(path, at):
        shutil.rmtree(folder := tmp_path / "rotten", ignore_errors=True)
        folder.mkdir()
        data = bytearray(path.read_bytes())
        data[at % len(data)] ^= 1 << random.randrange(8)
        (folder / "file").write_bytes(data)
        return folder / "file"

    noticed = 0
    for at in (*range(120), *range(3600, 4096, 8), *random.sample(range(2**20), 100)):
        try:
            with contextlib.closing(Books(flipped(tmp_path / "books.db", at), b"")) as books:
                assert books.head is None or books.snapshot().write(tmp_path / "out") == name
        except Damaged:
            noticed += 1
    assert noticed > 50
    books = Books(":memory:", name)
    for at in (*range(12), -1, -5, *random.sample(range(2**20), 40)):
        with pytest.raises(Damaged):
            books.load(flipped(first, at), name)
        assert books.head is None


def mangled(random, value):
    """One field of a decoded message, at any depth, is changed."""
    if isinstance(value, list | dict) and value and random.random() < 0.95:
        place = random.choice(range(len(value)) if isinstance(value, list) else list(value))
        value[place] = mangled(random, value[place])
        return value
    if isinstance(value, bytes) and value and random.random() < 0.8:
        at = random.randrange(len(value))
        return value[:at] + random.randbytes(random.randrange(3)) + value[at + 1 :]
    odd = [None, -1, 0, 2**62, 2**64 - 1, 1.5, True, b"", b"\xff" * 257, "", "/", "\xfeterms"]
    return random.choice([*odd, [], {}, [value] * 2, {records.TOKENS: value}, records.FLOOR])


async def test_no_call_raises_or_spoils_the_accounts(tmp_path):
    ledger, random = await eventful(tmp_path, 3), Random(3)
    members = ledger.office, ledger.gateway, ledger.issuer, ledger.registry, ledger.replica
    senders = {each.certificate: each for each in members}
    calls = [decode_call(it) for body in ledger.blocks for it in decode_block(body).calls]
    calls = [each for each in calls if len(each.request) < 10_000]
    reads = Listing(*span_of(layout.VOTES), 1), Watch(1, (records.FLOOR,)), WantCheckpoint()
    calls += [member.signed(each) for member in members for each in reads]
    floor = await ledger.office.store.get(records.FLOOR)
    replies, charged = [], (await take_audit(ledger.office.store)).charged
    for _ in range(150):
        ledger.now_s += 60  # so that no share is used up
        entries = []
        for call in random.sample(calls, 10):
            member = random.choice([senders[call.certificate]] * 9 + [random.choice(members)])
            signed = member.signed(mangled(random, msgpack.decode(call.request)))
            entries += [signed, encode(mangled(random, msgpack.decode(encode(call))))]
        part = charge(book := issued(1), book.use(), ledger.now_s, floor)
        key = records.token_key(book.id)
        record = mangled(random, msgpack.decode(part.writes[key][8:]))
        forged = replace(part, writes={key: bytes(8) + encode(record)})
        entries.append(ledger.gateway.signed(Batch([forged])))
        applied = ledger.apply(*entries)
        assert "a bug" not in str(applied.complaints)
        replies += (decode_reply(encode(each)) for each in applied.replies.values())
    assert 300 < sum(isinstance(each, Refusal) for each in replies) < len(replies) - 100
    audit = await take_audit(ledger.office.store)
    assert audit.contradictions() == []
    assert audit.charged < charged + 50  # No signature covers a record's nonce.
