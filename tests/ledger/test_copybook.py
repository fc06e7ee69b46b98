"""What gateways and issuers saw confirmed outlives a restore from a backup alone (J-5)."""

import asyncio
import contextlib
import sqlite3
import threading
from functools import partial
from unittest import mock

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.base.signing import Signer
from blindpair.gateway.batch import Save
from blindpair.gateway.node import Gateway
from blindpair.ledger import backup, copybook, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.copybook import Copybook
from blindpair.ledger.restoring import Restore
from blindpair.net.folder import Folder
from blindpair.net.member import background
from blindpair.protocol.counts import sign_count
from blindpair.protocol.roster import Publication
from blindpair.protocol.tickets import OPENS_AFTER_S, Entry, Ticket, Use
from tests.support.books import BareLedger
from tests.support.charges import issued
from tests.support.rehearsal import Rehearsal
from tests.support.waiting import PATIENCE_S, eventually

SIGNERS = [Signer(bytes([at]) * 32) for at in range(4)]
MEMBERS = tuple(each.public for each in SIGNERS)
OTHERS = tuple(bytes([at]) * 32 for at in range(4))
GROUP = "alder"


def roster_with(floor=0, key_age_s=15):
    publication = Publication((b"a key",), token_key_floor=floor)
    listing = mock.Mock(publication=publication, starts_at_s=key_age_s)
    return mock.Mock(listing=listing, **{"config.rules.token_key_s": 30})


class World:
    """Real books, and the real shell of a gateway, whose core the test plays."""

    def __init__(self, root):
        self.root, self.ledger, self.restores = root, BareLedger(root / "first"), 0
        self.terms = {}  # of the next ledger

    def store(self, role, machine=""):
        return self.ledger.member(role, machine).store

    def gateway(self, machine="one"):
        """Each is a new process, in that machine's folder."""
        member = mock.Mock(folder=Folder(self.root / machine))
        member.follower.directory = Rehearsal().directory
        gateway = Gateway(member, self.store("gateway", machine), mock.Mock())
        gateway.core = mock.Mock(take_effects=list)
        return gateway

    def issuer(self):
        folder, store = Folder(self.root / "issuer").path, self.store("issuer", "one")
        book = Copybook(folder, store.line.ledger, Accounts(store).resend)
        return Accounts(store, book), book

    async def enter(self, gateway, book, use=None, counts=()):
        uses = {} if counts else {book.id: use or book.use(members=MEMBERS)}
        await gateway._save(Save(uses, self.ledger.now_s, {book.id: counts} if counts else {}))
        return gateway.core.saved.call_args.args[1][book.id]

    def copy(self):
        name = self.ledger.books.snapshot().write(path := self.root / "checkpoint")
        backup.copy_rows(lambda: backup.read_checkpoint(path, name), values := {})
        return values

    async def restore(self, *copies, floor=0, **how):
        Restore(copies).write(values := {}, floor)
        await self.begin(values, floor=floor, **how)

    async def begin(self, values, publishes=True, signers=None, floor=0):
        rows = [(key, 1, bytes(8) + value) for key, value in sorted(values.items())]
        now_s, self.restores = self.ledger.now_s, self.restores + 1
        folder = self.root / f"after-{self.restores}"
        self.ledger = BareLedger(folder, rows, 1, signers or self.ledger.signers, **self.terms)
        self.ledger.now_s = now_s + 3600
        if publishes:
            await self.ledger.publish(floor, floor + 1)

    async def accounts(self):
        found = await take_audit(self.ledger.office.store)
        assert found.violations() == []
        return found.drawn, found.charged, found.payouts


@pytest.fixture
async def world(tmp_path, monkeypatch):
    monkeypatch.setattr(copybook, "_PAUSE_S", 0)
    monkeypatch.setattr(copybook, "_AGAIN_S", (0.01, 0.01))
    monkeypatch.setattr(copybook, "_ROWS_AT_ONCE", 3)
    monkeypatch.setattr(copybook, "_DISK_PATIENCE_S", PATIENCE_S)
    world = World(tmp_path)
    await world.ledger.publish(0, 1)
    await Accounts(world.ledger.office.store).grant(GROUP, 100, b"")
    return world


async def resend(*books):
    async with background(*(each.run(roster_with) for each in books)):
        await eventually(lambda: not any(each.may_owe for each in books), PATIENCE_S)


async def a_days_work(world):
    """Draws, whole answers, and one that a second gateway takes on, and files the counts of."""
    (accounts, _), one, two = world.issuer(), world.gateway(), world.gateway("two")
    await asyncio.gather(*(accounts.draw(GROUP, 2, bytes([at]), 0) for at in range(5)))
    books = [issued() for _ in range(8)]
    found = [await world.enter(one, book) for book in books]
    await world.enter(two, books[0], books[0].use(1, 280, MEMBERS))
    nonce = found[0].entries[0].nonce
    await world.enter(
        two, books[0], counts=[sign_count(SIGNERS[at], at, nonce, 20) for at in (0, 1)]
    )
    assert await world.accounts() == (10, 8, dict.fromkeys(MEMBERS, 8 * 300))
    return books


def all_copybooks(world):
    return world.issuer()[1], world.gateway().copybook, world.gateway("two").copybook


@pytest.mark.parametrize("order", [1, -1])
async def test_draws_charges_and_pay_after_the_backup_outlive_every_seats_disk(world, order):
    saved = world.copy()
    await a_days_work(world)
    before = await world.accounts()
    for _ in range(2):  # The second restore is from that same backup.
        await world.restore(saved)
        assert await world.accounts() == (0, 0, {})
        for each in all_copybooks(world)[::order]:
            await resend(each)
        assert await world.accounts() == before


async def test_nothing_counts_twice_if_the_backup_has_it_or_a_salvage_comes_later(world):
    saved = world.copy()
    await a_days_work(world)
    before, salvage = await world.accounts(), world.copy()
    await world.restore(saved)
    await resend(*all_copybooks(world))
    await world.restore(world.copy(), salvage)
    assert await world.accounts() == before
    await resend(*all_copybooks(world))
    assert await world.accounts() == before


def other_question(book):
    ticket = Ticket.signed(book.holder, 0, 300, MEMBERS, b"another!")
    return Use(book.token, book.holder.public, Entry(ticket, bytes(16), ()))


async def test_a_spent_token_that_is_shown_before_the_resend_is_known_as_spent(world):
    saved = world.copy()
    first = await world.enter(world.gateway(), book := issued())
    await world.restore(saved)
    found = await world.enter(gateway := world.gateway(), book, other_question(book))
    assert found.entries == first.entries
    assert gateway.core.read.call_args.args[1][book.id] == found  # So no committee starts.


async def test_one_that_another_gateway_has_taken_meanwhile_is_charged_once(world):
    saved = world.copy()
    book = (await a_days_work(world))[-1]
    await world.restore(saved)
    await world.enter(world.gateway("two"), book, other_question(book))
    await resend(*all_copybooks(world))
    assert (await world.accounts())[:2] == (10, 8)


async def test_and_both_of_its_committees_are_paid(world):
    saved = world.copy()
    await world.enter(world.gateway(), book := issued())
    await world.restore(saved)
    await world.enter(world.gateway("two"), book, book.use(members=OTHERS))
    await resend(*all_copybooks(world))
    paid = (await take_audit(world.ledger.office.store)).payouts
    assert paid == dict.fromkeys(MEMBERS + OTHERS, 300), "its first committee is unpaid"


async def test_a_draw_is_entered_though_the_group_has_drawn_that_credit_again(world):
    saved = world.copy()
    await world.issuer()[0].draw(GROUP, 100, b"first", 0)
    await world.restore(saved)
    await Accounts(world.store("issuer", "two")).draw(GROUP, 100, b"second", 0)
    await world.issuer()[1]._send_all()
    found = await take_audit(world.ledger.office.store)
    assert found.drawn == 200, "the first draw is not entered"
    assert (found.groups[GROUP].balance, found.violations()) == (-100, [])


async def test_work_is_entered_though_its_key_retired_after_the_backup(world):
    saved = world.copy()
    await a_days_work(world)
    before = await world.accounts()
    await world.restore(saved, floor=1)
    await resend(*all_copybooks(world))
    assert await world.accounts() == before, "the day's work is lost"


async def test_what_the_new_ledger_cannot_take_yet_is_sent_until_it_can(world):
    """It can check no receipt, lacks the token key and the group's credit, and the fifth ticket has
    yet to open."""
    saved, book, gateway = world.copy(), issued(), world.gateway()
    await Accounts(world.ledger.office.store).grant(GROUP, 50, b"later")
    await world.issuer()[0].draw(GROUP, 120, b"", 0)
    for number in range(5):
        world.ledger.wait(OPENS_AFTER_S[number])
        await world.enter(gateway, book, book.use(number, members=MEMBERS))
    before = await world.accounts()
    await world.restore(saved, publishes=False, signers={"gateway": Signer.generate()})
    books = all_copybooks(world)
    for step in (
        partial(world.ledger.publish, 0, 1),
        partial(Accounts(world.ledger.office.store).grant, GROUP, 50, b"later"),
    ):
        await asyncio.gather(*(each._send_all() for each in books))
        assert [each.may_owe for each in books] == [True, True, False]
        await step()
    await books[1]._send_all()
    assert (await world.accounts())[2] == dict.fromkeys(MEMBERS, 4 * 300)
    world.ledger.wait(OPENS_AFTER_S[4])
    await resend(*books)
    assert await world.accounts() == before


async def test_an_outage_in_a_resend_loses_nothing(world):
    saved = world.copy()
    await a_days_work(world)
    before = await world.accounts()
    await world.restore(saved)
    apply, calls = world.ledger.apply, iter(range(10**6))

    def lose_every_third_reply(*entries):
        applied = apply(*entries)
        if next(calls) % 3 == 0:
            raise Unavailable("no majority")
        return applied

    with (
        mock.patch.object(world.ledger, "apply", lose_every_third_reply),
        mock.patch("blindpair.ledger.store.PATIENCE_S", 0.2),
    ):
        await resend(*all_copybooks(world))
    assert await world.accounts() == before


async def test_a_restart_on_the_same_ledger_sends_nothing(world):
    await a_days_work(world)
    with mock.patch.object(Copybook, "_send", side_effect=AssertionError):
        await resend(*all_copybooks(world))


@contextlib.contextmanager
def hung_disk():
    """Yields what is set once a write waits."""
    put, is_waiting, may_go = copybook._File.put, threading.Event(), threading.Event()

    def late(*arguments):
        is_waiting.set()
        may_go.wait()
        put(*arguments)

    with mock.patch.object(copybook._File, "put", late):
        try:
            yield is_waiting
        finally:
            may_go.set()


async def test_a_start_waits_for_no_sync_but_a_receipt_and_a_signature_do(world):
    gateway = world.gateway()
    for work in (world.enter(gateway, issued()), world.issuer()[0].draw(GROUP, 1, b"", 0)):
        with hung_disk() as is_waiting:
            task = asyncio.create_task(work)
            await eventually(is_waiting.is_set, PATIENCE_S)
            assert gateway.core.read.called
            assert not task.done()
        await task


async def test_a_disk_that_hangs_stops_no_work(world, monkeypatch):
    monkeypatch.setattr(copybook, "_DISK_PATIENCE_S", 0.01)
    with hung_disk():
        assert await world.enter(world.gateway(), issued())


async def test_what_a_full_disk_refused_is_saved_once_it_has_room(world, capsys):
    saved, (accounts, book) = world.copy(), world.issuer()
    with mock.patch.object(copybook, "open_database", side_effect=OSError):
        await accounts.draw(GROUP, 1, b"first", 0)
    assert "NoCopybook" in capsys.readouterr().err
    await resend(book)
    await book._saving
    await world.restore(saved)
    await resend(world.issuer()[1])
    assert (await world.accounts())[0] == 1


async def test_a_damaged_file_is_begun_anew(world):
    (Folder(world.root / "issuer").path / copybook.FILE).write_bytes(b"damaged" * 999)
    saved, (accounts, _) = world.copy(), world.issuer()
    for name in (b"first", b"second"):
        await accounts.draw(GROUP, 1, name, 0)
    await world.restore(saved)
    await resend(world.issuer()[1])
    assert (await world.accounts())[0] == 2


@pytest.mark.parametrize(
    "damage",
    [
        "key = substr(key, 1, length(key) - 1) || iif(substr(key, -1) = '0', '1', '0')",
        "key = null",
        "value = 7",
        "value = substr(value, 1, length(value) - 1) || x'00'",
    ],
)
async def test_a_damaged_row_is_left_out_and_costs_no_other(world, damage):
    """W-gate-1. Under another key it would be debited again."""
    accounts, book = world.issuer()
    await accounts.draw(GROUP, 1, b"in the backup", 0)
    saved = world.copy()
    await accounts.draw(GROUP, 2, b"after it", 0)
    book._file.close()
    with contextlib.closing(sqlite3.connect(world.root / "issuer" / copybook.FILE)) as database:
        database.executescript(f"update kept set {damage} where rowid = 1")
    await world.restore(saved)
    await resend(world.issuer()[1])
    assert (await world.accounts())[0] == 3


async def test_the_file_is_bounded_and_forgets_keys_that_can_take_no_write(tmp_path, monkeypatch):
    def kept():
        with contextlib.closing(sqlite3.connect(tmp_path / copybook.FILE)) as database:
            return [key for (key,) in database.execute("select key from kept order by rowid")]

    monkeypatch.setattr(copybook, "MOST_ROWS", 4)
    book, keys = (
        Copybook(tmp_path, b"", None),
        [records.draw_key(GROUP, b"", at) for at in range(6)],
    )
    for key in keys:
        await book.keep({key: encode(records.Transfer(GROUP, 1))})
    assert kept() == keys[2:]
    async with background(book.run(partial(roster_with, 5))):
        await eventually(lambda: kept() == keys[4:], PATIENCE_S)
    assert not any(key.encode() in it.read_bytes() for key in keys[:4] for it in tmp_path.iterdir())


async def test_a_gateway_learns_that_the_ledger_is_full_with_no_question_at_stake(tmp_path):
    """V-books-1."""
    for quota_bytes, is_full in ((1 << 30, False), (1 << 16, True)):
        world = World(tmp_path)
        world.ledger = BareLedger(
            tmp_path / str(is_full), quota_bytes=quota_bytes, is_for_tests=True
        )
        await world.ledger.replica.store.put("ballast", bytes(1 << 16))
        await (gateway := world.gateway())._save(Save({}, world.ledger.now_s))
        assert gateway.core.saved.call_args.args[1] == {}
        assert gateway.core.note_full_ledger.called == is_full
        assert not await world.ledger.office.store.list(records.TOKENS)
