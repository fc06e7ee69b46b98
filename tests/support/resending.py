"""The operators' model, with gateways and issuers that keep copybooks.

A token may be used again while a restore has lost its ticket, keys retire before anything is sent
again, and attempts stop short. Once the copybooks are through, no fact may be lacking.
"""

import contextlib
import dataclasses
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path
from random import Random

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.ledger import calls, records, reentry, stubs
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.books import draws
from blindpair.ops.backups import Backup, writing
from blindpair.protocol import drawing
from blindpair.protocol.counts import filed, sign_count
from blindpair.protocol.tickets import (
    OPENS_AFTER_S,
    FinalCount,
    Record,
    Stub,
    Use,
    decode_record,
    propose,
)
from blindpair_lab.bench.books import LENGTH, Book
from tests.ledger.test_copybook import World
from tests.support.charges import issued
from tests.support.folds import fold_retired_epoch, raise_floor, through
from tests.support.operators import GROUPS, Draw, Model, Paper, Ticket

GATEWAYS = ("one", "two", "three")
MACHINES = {each.public: each for each in (Signer(bytes([at]) * 32) for at in range(9))}
_OPEN_AT_ONCE = OPENS_AFTER_S.count(0)
_STEPS = (
    *("draw", "charge", "restore", "use_again") * 2,
    *("charge", "order", "retry", "send_again", "retire_key", "fold", "back_up"),
)


class Resending(Model):
    def __init__(self, world, seed: int) -> None:
        super().__init__(world, seed)
        self._gateways: defaultdict[Book, set[str]] = defaultdict(set)  # that have seen each

    async def check(self) -> None:
        await super().check()
        audit = await take_audit(self.world.store)
        for name, group in audit.groups.items() if isinstance(self.world, OnBooks) else ():
            planted = {name: replace(group, drawn=group.drawn + max(0, group.balance) + 1)}
            found = dataclasses.replace(audit, groups=planted, excess=2**62).contradictions()
            assert "a group is overdrawn" in found, "the audit excuses a debt that nobody has"

    async def charge(self) -> None:
        await self._try(self.world.new_book(self.floor + self.random.randrange(2)))

    async def retry(self) -> None:
        if books := [it.book for it in self.ever if isinstance(it, Ticket) and it in self.facts]:
            await self._try(self.random.choice(books))

    async def use_again(self) -> None:
        """An asker goes on at another gateway, before the first has sent its record again."""
        if books := [it[0] for it in self.ever if isinstance(it, Ticket) and it not in self.facts]:
            await self._try(self.random.choice(books))

    async def _try(self, book: Book) -> None:
        random, own = self.random, {it for it in self.ever if it[0] is book}
        held = await _held(self.world.store, book)
        number = (held.stub if isinstance(held, Record) else held).number if held else 0
        has_lost = not own <= self.facts
        gateways = [it for it in GATEWAYS if not (has_lost and it in self._gateways[book])]
        # A stub cannot tell two later tickets apart. The books then make none, but paper does.
        is_hidden = "leave_stubs" in self.world.STEPS and any(it[1] == number > 0 for it in own)
        if book.id.epoch < self.floor or number >= _OPEN_AT_ONCE or not gateways or is_hidden:
            return
        paid = random.choice((LENGTH, LENGTH, 0, random.randrange(1, LENGTH)))
        a, b, c, d = random.sample(list(MACHINES), 4)
        fact, use = Ticket(book, number, paid, (a, b, c, d)), book.use(number, LENGTH, (a, b, c, d))
        signers = enumerate((MACHINES[a], MACHINES[b]))
        counts = [sign_count(each, at, use.entry.nonce, paid) for at, each in signers]
        self._gateways[book].add(gateway := random.choice(gateways))
        await self.world.enter(gateway, book, use, counts)
        self.ever.append(fact)
        self.facts.add(fact)

    async def draw(self) -> None:
        random = self.random
        epoch, group = self.floor + random.randrange(2), random.choice(GROUPS)
        fact = Draw(group, random.randint(1, 2000), random.randbytes(32), epoch)
        said = drawing.authorization(self.codes[group], epoch, *fact[1:3])
        with contextlib.suppress(records.NoCredit):
            await self.world.draw(fact, drawing.read_authorization(said)[1])
            self.ever.append(fact)
            self.facts.add(fact)

    async def send_again(self) -> None:
        await self.world.send_again(self.random)
        self.facts = set(self.ever)

    async def retire_key(self) -> None:
        self.floor += 1
        await self.world.retire(self.floor)

    async def fold(self) -> None:
        """That takes a month, so the copybooks are through."""
        await self.send_again()
        await self.world.fold(self.random)

    async def check_the_returns(self) -> None:
        await self.send_again()
        await self.check()
        await self.world.retire(floor := self.floor + 2)
        while (audit := await take_audit(self.world.store)).folded.folded_below < floor:
            await self.world.fold(self.random)
        tickets = [it for it in self.facts if isinstance(it, Ticket)]
        served = {it.book for it in tickets if it.length}
        # A token's record does not know what its rivals gave.
        rivals = {it[0] for it, count in Counter(it[:2] for it in tickets).items() if count > 1}
        assert len(served - rivals) <= audit.charged <= len(served), "a charge is wrong"
        assert audit.returned - audit.returns.unpaid == audit.drawn - audit.charged


async def _held(store, book: Book) -> Record | Stub | None:
    record, sheet = await store.get_together([records.token_key(book.id), stubs.sheet_key(book.id)])
    return decode_record(record.value) if record else stubs.find(sheet and sheet.value, book.id)


class OnBooks(Paper):
    """The real books, and the real shells of gateways and an issuer, with their files."""

    STEPS, new_book = _STEPS, staticmethod(issued)

    def __init__(self, root: Path) -> None:
        super().__init__(root, is_crowded=False)
        self._world = World(root)
        self._office.config.replicas = self._world.ledger.config.replicas

    async def start(self) -> None:
        await self._world.ledger.publish(0, 1)
        for group in GROUPS:
            await Accounts(self._world.ledger.office.store).open(group)
        self._meet_ledger()

    def _meet_ledger(self) -> None:
        self.store = self._world.ledger.office.store
        self._gateways = {name: self._world.gateway(name) for name in GATEWAYS}
        self._accounts, self._draws = self._world.issuer()

    def interrupted(self, _: Random):
        return contextlib.nullcontext()

    async def enter(self, gateway: str, book: Book, use: Use, counts: list[FinalCount]) -> None:
        await self._world.enter(self._gateways[gateway], book, use)
        await self._world.enter(self._gateways[gateway], book, counts=counts)

    async def draw(self, fact: Draw, signature: bytes) -> None:
        await self._accounts.draw(*fact, signature)

    async def send_again(self, random: Random) -> None:
        """A ticket may have to wait for one that a later copybook has."""
        books = [self._draws, *(each.copybook for each in self._gateways.values())]
        for each in random.sample(books, len(books)) * _OPEN_AT_ONCE:
            if each.may_owe:
                await each._send_all()

    async def retire(self, floor: int) -> None:
        await self._world.ledger.publish(floor, floor + 1)
        self._world.ledger.wait(self._world.ledger.config.rules.deadline_s)

    async def fold(self, _: Random) -> None:
        self._world.ledger.wait(self._world.ledger.config.rules.token_key_s)

    async def give_up(self, random: Random) -> list[Path]:
        """With a second salvage, in which two payouts cannot be read."""
        (sound,) = await super().give_up(random)
        rows = dict(Backup(sound).items())
        paid = sorted(key for key in rows if key.startswith(records.PAYOUTS))
        with writing(spoilt := sound.with_suffix(".spoilt")) as draft:
            draft.update(rows | dict.fromkeys(paid[:2], b"\xc1"))
        return [sound, spoilt]

    async def restore(self, files: list[Path], floor: int, random: Random) -> None:
        await super().restore(files, floor, random)
        await self._world.begin(self.store.values(), floor=floor)
        self._meet_ledger()


class OnPaper(Paper):
    """Folds stop at any write, and old records leave stubs."""

    new_book = staticmethod(Book.made_up)

    def __init__(self, root: Path, *, is_crowded: bool) -> None:
        super().__init__(root, is_crowded=False)
        self.STEPS = _STEPS + ("leave_stubs",) * is_crowded
        self._records: list[tuple[int, Record]] = []
        self._draws: dict[str, bytes] = {}

    async def enter(self, _: str, book: Book, use: Use, counts: list[FinalCount]) -> None:
        new = propose(await _held(self.store, book), use, now_s=len(self._records))
        assert isinstance(new, Record)
        record = filed(new, counts)
        self._records.append((book.id.epoch, record))
        await self.store.put(records.token_key(book.id), encode(record))

    async def draw(self, fact: Draw, signature: bytes) -> None:
        await Accounts(self.store).draw(*fact, signature)
        key = records.draw_key(fact.group, fact.name, fact.epoch)
        self._draws[key] = self.store.values()[key]

    async def send_again(self, _: Random) -> None:
        first = records.first_open_key(self.store.values().get)
        for key in (it for it in self._draws if records.TokenId.from_key(it).epoch >= first):
            await self.store.transact(partial(through, partial(self._vouch, key)))
        for kept in (it for it in self._records if it[0] >= first):
            await self.store.transact(partial(through, partial(reentry.enter, *kept)))

    def _vouch(self, key: str, rows) -> None:
        draw = calls.Draw(key, records.decode_transfer(self._draws[key]))
        if draws.debit(rows, draw, has_room=True, is_vouched=True) is calls.Verdict.PAID:
            rows.put({key: self._draws[key]})

    async def retire(self, floor: int) -> None:
        await raise_floor(self.store, floor)

    async def fold(self, random: Random) -> None:
        with self.interrupted(random):
            await fold_retired_epoch(self.store)
