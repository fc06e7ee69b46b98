"""A model of a federation's accounts under its operators' commands, and two worlds to run it in.

The model knows each confirmed *fact*, and which of them each copy holds. After any restore the
accounts must be the sum of the facts in the copies that it was given, each once.
"""

import asyncio
import contextlib
import hashlib
import shutil
from collections import Counter
from datetime import date, timedelta
from pathlib import Path
from random import Random
from typing import NamedTuple
from unittest import mock

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.ledger import backup, records, stubs
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.store import Store, StoreSettings
from blindpair.net.folder import Folder
from blindpair.ops import accounts, daily_backups, new_ledger
from blindpair.ops.accounts import Treasurer
from blindpair.ops.backups import Backup, writing
from blindpair.ops.office import Office
from blindpair.protocol import drawing
from blindpair.protocol.privacy_pass import Credit, Token
from blindpair.protocol.tickets import Use, decode_record
from blindpair_lab.bench.books import Book
from tests.ledger.test_office import KEEPERS, start_replicas
from tests.support.backups import listed_rows
from tests.support.folds import fold_retired_epoch, fold_settled_records, raise_floor
from tests.support.paper_store import PaperStore
from tests.support.returns import retire

GROUPS = ("alder", "birch", "cedar")


class Draw(NamedTuple):
    group: str
    credits: int
    name: bytes
    epoch: int


class Ticket(NamedTuple):
    book: Book
    number: int
    length: int
    members: tuple[bytes, ...]


Fact = Draw | Ticket
Order = tuple[bool, str | None, int, str]


class Model:
    def __init__(self, world, seed: int) -> None:
        self.world, self.random = world, Random(seed)
        self.facts: set[Fact] = set()  # of the present ledger
        self.ever: list[Fact] = []
        self.backed_up: set[Fact] = set()
        self.held: dict[bytes, frozenset[Fact]] = {}  # by the hash of a file
        self.salvages: list[list[Path]] = []
        self.orders: list[Order] = []
        self.done: set[Order] = set()
        self.codes: dict[str, str] = {}
        self.uses: dict[Ticket, Use] = {}
        self.granted, self.floor = Counter[str](), 0
        self.merges = self.refusals = 0

    async def run(self, steps: int) -> None:
        async with self.world.treasurer() as treasurer:
            for group in GROUPS:
                self.codes[group] = (await treasurer.make_codes(group, 1))[0]
                self.granted[group] = await treasurer.grant(group, 5000, "opening")
        await self.back_up()
        for step in self.random.choices(self.world.STEPS, k=steps):
            await getattr(self, step)()
            await self.check()
        await self.restore(is_of_all=True)
        await self.check()

    async def check(self) -> None:
        async with self.world.treasurer() as treasurer:
            audit = await take_audit(treasurer.store)
        drawn, pay = Counter[str](), Counter[bytes]()
        for fact in self.facts:
            if isinstance(fact, Draw):
                drawn[fact.group] += fact.credits
            else:
                pay.update(dict.fromkeys(fact.members, fact.length))
        books = {fact.book for fact in self.facts if isinstance(fact, Ticket)}
        assert [audit.groups[it].granted for it in GROUPS] == [self.granted[it] for it in GROUPS]
        assert [audit.groups[it].drawn for it in GROUPS] == [drawn[it] for it in GROUPS]
        assert (audit.charged + audit.returns.cancelled, audit.payouts) == (len(books), +pay)
        assert audit.contradictions() == []
        for token in (book.id for book in books if book.id.epoch >= self.floor):
            stub = stubs.find(audit.sheets.get(stubs.sheet_key(token)), token)
            assert token in audit.tokens or stub, "a spent token is good again"

    async def order(self) -> None:
        """A grant or a take-back: a new one, or an earlier one again. It may be interrupted."""
        random = self.random
        if self.orders and random.random() < 0.4:
            is_grant, whom, count, reference = order = random.choice(self.orders)
        else:
            whom, reference = random.choice((*GROUPS, None, None)), str(len(self.orders))
            is_grant, count = random.random() < 0.5, random.choice((7, 900, 9000))
            self.orders.append(order := (is_grant, whom, count, reference))
        async with self.world.treasurer() as it:
            left = {name: max(0, group.balance) for name, group in (await it.balances()).items()}
            one, each = (it.grant, it.grant_each) if is_grant else (it.take_back, it.take_back_each)
            with self.world.interrupted(random), contextlib.suppress(records.NoCredit):
                await (one(whom, count, reference) if whom else each(count, reference))
                for name in () if order in self.done else [whom] if whom else GROUPS:
                    self.granted[name] += count if is_grant else -min(count, left[name])
                self.done.add(order)

    async def draw(self) -> None:
        random = self.random
        epoch = self.floor + random.randrange(2)
        count = random.randint(1, 900)
        await self._enter(Draw(random.choice(GROUPS), count, random.randbytes(32), epoch))

    async def charge(self) -> None:
        random = self.random
        token = Token(bytes(32), random.randbytes(32), random.randbytes(256))
        book = Book(Credit(token, random.randbytes(32)), self.floor + random.randrange(2))
        await self._enter(self._ticket(book, 0))

    async def retry(self) -> None:
        if tickets := [it for it in self.ever if it in self.facts and isinstance(it, Ticket)]:
            last = self.random.choice(tickets)
            await self._enter(self._ticket(last.book, last.number + 1))

    async def send_again(self) -> None:
        """As gateways, issuers and askers do with what a restore has lost."""
        for fact in [it for it in self.ever if it not in self.facts and self.random.random() < 0.7]:
            await self._enter(fact)

    def _ticket(self, book: Book, number: int) -> Ticket:
        members = tuple(bytes([it]) * 32 for it in self.random.sample(range(9), 4))
        earlier = (it for it in self.ever if isinstance(it, Ticket) and it[:2] == (book, number))
        return next(earlier, Ticket(book, number, self.random.randint(1, 300), members))

    async def _enter(self, fact) -> None:
        if (fact.epoch if isinstance(fact, Draw) else fact.book.id.epoch) < self.floor:
            return
        async with self.world.services() as store:
            if isinstance(fact, Draw):
                said = drawing.authorization(self.codes[fact.group], fact.epoch, *fact[1:3])
                try:
                    await Accounts(store).draw(*fact, drawing.read_authorization(said)[1])
                except records.NoCredit:
                    return
            else:
                book = fact.book
                if fact.number != sum(it[0] is book for it in self.facts):
                    return
                use = self.uses.setdefault(fact, book.use(*fact[1:]))
                old = await store.get(key := records.token_key(book.id))
                earlier = (
                    [mock.Mock(entry=it) for it in decode_record(old.value).entries] if old else []
                )
                await store.put(key, encode(book.record(*earlier, use)))
        self.ever += [fact] * (fact not in self.ever)
        self.facts.add(fact)

    async def retire_key(self) -> None:
        self.floor += 1
        await raise_floor(self.world.store, self.floor)

    async def fold(self) -> None:
        with self.world.interrupted(self.random):
            await fold_retired_epoch(self.world.store)

    async def leave_stubs(self) -> None:
        await fold_settled_records(self.world.store, 2**32)

    async def back_up(self) -> None:
        """No backup may take the last copy of a fact away."""
        self.held[_hash(await self.world.back_up(self.random))] = frozenset(self.facts)
        self.backed_up |= self.facts
        assert self._facts_in(self.world.backups()) == self.backed_up, "a last copy was erased"

    def _facts_in(self, files) -> set[Fact]:
        return set[Fact]().union(*(self.held[_hash(file)] for file in files))

    async def restore(self, *, is_of_all: bool = False) -> None:
        """Of any of the copies, in any order. If that is refused, of the ledger's last copy."""
        random, world = self.random, self.world
        own = await world.give_up(random)
        for file in own:
            self.held[_hash(file)] = frozenset(self.ever if world.KEEPS_DISKS else self.facts)
        self.salvages.append(own)
        backups = sorted(world.backups(), key=lambda it: list(self.held).index(_hash(it)))
        copies = [*([file] for file in backups), *self.salvages]
        count = len(copies) if is_of_all else min(len(copies), random.choice((1, 1, 2, 3)))
        files = [file for each in random.sample(copies, count) for file in each]
        try:
            await world.restore(files, self.floor, random)
            self.merges += 1
        except BadInput as refusal:
            assert "cannot be merged" in str(refusal)  # noqa: PT017
            self.refusals += 1
            await world.restore(files := own, self.floor, random)
        self.facts = self._facts_in(files)

    async def check_the_returns(self) -> None:
        """Once every key is folded, all that was drawn has been charged or has come back."""
        audit = await retire(self.world.store, self.floor + 4)
        assert audit.returned - audit.returns.unpaid == audit.drawn - audit.charged


def _hash(file: Path) -> bytes:
    return hashlib.sha256(file.read_bytes()).digest()


class Paper:
    """The office's own code and files, with a dictionary for the ledger."""

    STEPS: tuple[str, ...] = (
        *("order", "draw", "charge") * 3,
        *("retry", "send_again", "fold", "back_up", "restore") * 2,
        "retire_key",
    )
    KEEPS_DISKS = False

    def __init__(self, root: Path, *, is_crowded: bool) -> None:
        self.STEPS += ("leave_stubs",) * is_crowded
        self._root, self._day, self._ledgers = root, date(2027, 1, 4), 0
        self.store = PaperStore({records.GROUPS + it: encode(records.Group()) for it in GROUPS})
        self._office = mock.MagicMock(path=Folder(root / "office").path, gather=mock.AsyncMock())
        self._office.config.group.return_value = None
        self._office.keeper().progress.extent.floor = 0

    def treasurer(self):
        return contextlib.nullcontext(Treasurer(self._office, self.store))

    def services(self):
        return contextlib.nullcontext(self.store)

    @contextlib.contextmanager
    def interrupted(self, random: Random):
        self.store.writes_left = random.choice((0, 1, 2, 3, *[float("inf")] * 4))
        with contextlib.suppress(Unavailable):
            yield
        self.store.writes_left = float("inf")

    async def _save(self, file: Path) -> Path:
        with writing(file) as draft:
            backup.copy_rows(await listed_rows(self.store), draft)
        return file

    async def back_up(self, random: Random) -> Path:
        self._day += timedelta(random.choice((0, 0, 1)))
        file = await self._save(Folder(self._root / "backups").path / f"{self._day}.backup")
        daily_backups.thin_out(Backup(file))
        return file

    def backups(self) -> list[Path]:
        return list(self._root.glob("backups/*"))

    async def give_up(self, _: Random) -> list[Path]:
        self._ledgers += 1
        new_ledger.keep_start(self._office.path, self._ledgers)
        return [await self._save(self._root / f"{self._ledgers}.salvage")]

    async def restore(self, files: list[Path], floor: int, _: Random) -> None:
        self._office.bundle().token_key_floor = floor
        await accounts.restore(self._office, list(map(Backup, files)))
        self.store = PaperStore(Backup(self._office.path / "new-ledger/restored").items())


class Real:
    """Seven seats as processes, and the runbook's commands: repeated, early, or left out."""

    STEPS = ("order", "order", "draw", "draw", "draw", "send_again", "back_up", "restore")
    KEEPS_DISKS = True

    def __init__(self, apart) -> None:
        self._apart, self._tries = apart, 0
        apart.accept("dunes")

    @contextlib.asynccontextmanager
    async def treasurer(self):
        async with (office := Office(self._apart.root / "office")).store() as store:
            yield Treasurer(office, store)

    def services(self):
        return Store(StoreSettings(str(self._apart.root / "dunes/issuer")))

    def interrupted(self, _: Random):
        return contextlib.nullcontext()

    async def back_up(self, _: Random) -> Path:
        await asyncio.to_thread(self._apart.office, "backup")
        return daily_backups.todays_file(self._apart.root / "office")

    def backups(self) -> list[Path]:
        return list(self._apart.root.glob("office/backups/*.backup*"))

    async def give_up(self, random: Random) -> list[Path]:
        return await asyncio.to_thread(self._give_up, random.choice(list(SLIPS)))

    def _give_up(self, slip: str) -> list[Path]:
        self._tries += 1
        self._apart.stop(*self._apart.running)
        return give_up(self._apart, slip, Folder(self._apart.root / f"try-{self._tries}").path)

    async def restore(self, files: list[Path], _: int, random: Random) -> None:
        for _ in range(random.randint(1, 2)):
            await asyncio.to_thread(self._apart.office, "restore", *files)
        await asyncio.to_thread(start_replicas, self._apart)
        await asyncio.to_thread(self._apart.accept, "dunes")


SLIPS = {
    "none": "close accept salvage",
    "a repeated new-ledger": "close accept salvage close",
    "an early salvage": "salvage close accept",
    "a skipped bundle": "close restore accept close accept salvage",
    "a second try": "close accept restore accept close close accept accept salvage salvage",
}


def give_up(apart, slip: str, folder: Path) -> list[Path]:
    """The runbook's first two steps, with the seats stopped. Returns the salvages."""
    for step in SLIPS[slip].split():
        if step == "close":
            apart.office("new-ledger", "--yes")
        elif step == "restore":
            apart.office("restore", min(apart.root.glob("office/backups/*.backup")))
        elif step == "accept":
            for group in KEEPERS:
                apart.accept(group)
        else:
            shutil.rmtree(folder)
            for group in KEEPERS[:3]:  # A write is on five of the seven disks.
                apart.group(group, "salvage", Folder(folder).path / f"{group}.salvage")
    return sorted(folder.glob("*.salvage*"))
