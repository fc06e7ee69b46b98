"""Arbitrary calls to a real ledger, under each role's certificate.

Run this module for a longer trial than the tests have time for:

    python -m tests.support.ledger_fuzz SEED CALLS_FOR_EACH_ROLE
"""

import asyncio
import contextlib
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from random import Random
from typing import Any

import msgspec

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.ledger import layout, records, stubs
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.calls import (
    Amend,
    Batch,
    Listing,
    Outcomes,
    Part,
    Refusal,
    WantCheckpoint,
    Watch,
    decode_request,
)
from blindpair.ledger.charging import write_batch
from blindpair.ledger.codes import Codes
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.quorum import Quorum
from blindpair.ledger.records import Group, TokenId, Transfer
from blindpair.ledger.reports import HourlyReport, post_report, read_reports
from blindpair.ledger.store import Change, Entry, Store, part_of
from blindpair.ops.accounts import verdicts
from blindpair.protocol.rotation import BALLOTS
from blindpair.protocol.tickets import TICKETS, Members, Record, decode_record
from blindpair.registry.pages import Pages
from blindpair_lab.bench.books import Book
from blindpair_lab.local.processes import Process
from tests.support.backups import copy_of
from tests.support.changed_calls import in_a_block
from tests.support.charges import issued, publish_keys, token_key
from tests.support.folds import fold_retired_epoch
from tests.support.ledger import LocalLedger

CLIENTS = ("gateway", "issuer", "registry")
_ROUND_CALLS = 100  # between two looks at the ledger
_TOKENS = 12  # of the honest gateway's at a time, which the fuzzer has been shown
_OTHERS = (f"{layout.STATEMENTS}other:0", f"{layout.VOTES}other:0/0")  # another registry's keys
_GROUPS = ("alder", "birch")
_NUMBERS = (0, 1, 2, 3, 4, 5, 48, 99, 300, -1, 2**31 - 1, 2**32 - 1, 2**62, 2**63 - 1, -(2**63))
State = dict[str, Entry]
Books = dict[str, Book]  # by their records' keys. The fuzzer has every holder as its accomplice.


class Fuzzer:
    """Most calls are nearly right, since one that is all wrong tests only the first rule."""

    def __init__(self, random: Random, role: str, name: str, books: Books) -> None:
        self._random, self._role, self._name, self._books = random, role, name, books
        self.state: State = {}

    def call(self) -> bytes:
        random, request = self._random, object()
        if random.random() < 0.15:
            watch = Watch(random.choice(_NUMBERS), *[(self._name_of_a_key(),)] * 2)
            request = random.choice((watch, Amend(), WantCheckpoint(), ["amend", self._bytes()]))
        elif random.random() < 0.1:
            first = self._key()[: random.randint(0, 20)]
            request = Listing(first, first + b"\xff")
        else:
            request = Batch([self._part() for _ in range(random.choice((1, 1, 1, 2, 3)))])
        encoded = encode(request)
        if random.random() < 0.4:
            with contextlib.suppress(OverflowError):
                encoded = encode(self._altered(msgspec.msgpack.decode(encoded)))
        return self._garbled(encoded) if random.random() < 0.05 else encoded

    def _name_of_a_key(self) -> str:
        return self._key().decode("latin-1")

    def _part(self) -> Any:
        random, writes = self._random, self._writes()
        if random.random() < 0.1:
            return Part(reads=[self._name_of_a_key() for _ in range(random.choice((1, 3, 200)))])
        keys_read = [*writes, records.FLOOR] if self._role == "gateway" else list(writes)
        tokens = (key for key in writes if key.startswith(records.TOKENS) and layout.kind_of(key))
        keys_read += [stubs.sheet_key(records.TokenId.from_key(key)) for key in tokens]
        if self._role == "issuer":
            accounts = (key for key in writes if key.startswith(records.GROUPS))
            keys_read += [key.replace(records.GROUPS, records.MANDATES) for key in accounts]
        found = {key: self.state.get(key) for key in keys_read if random.random() < 0.9}
        if self._role == "issuer":
            found.setdefault(records.FLOOR, self.state.get(records.FLOOR))
        expect = {key: entry.version if entry else 0 for key, entry in found.items()}
        before = {key: entry.stored for key, entry in found.items() if entry}
        if before and random.random() < 0.2:  # It lies about what it replaces.
            key = random.choice(sorted(before))
            before[key] = bytes(8) + (writes.get(key) or b"")
        if before and random.random() < 0.1:
            before.popitem()
        return part_of(Change(expect, writes, before), random.randbytes(8))

    def _writes(self) -> dict[str, bytes | None]:
        random, kind = self._random, self._kind()
        writes: dict[str, bytes] = {}
        if kind.prefix == records.TOKENS:
            tokens = [key for key in self.state if key.startswith(records.TOKENS)]
            made_up = records.token_key(TokenId(0, random.randbytes(32)))
            key = random.choice([*tokens, made_up, _new_book(self._books)])
            writes[key] = self._next_record(key)
        elif kind.prefix in (records.GROUPS, records.DRAWS):
            name, count = random.choice(_GROUPS), random.choice((1, 1, 2, 5, 0, -1, 10**13))
            account = records.GROUPS + name
            with contextlib.suppress(BlindpairError, KeyError, OverflowError):
                group = records.decode_group(self.state[account].value)
                writes[account] = encode(Group(group.granted, group.drawn + count, group.returned))
            draws = [key for key in self.state if key.startswith(records.DRAWS)][:1]
            key = random.choice([*draws, *[f"{records.DRAWS}0/{random.randbytes(32).hex()}"] * 4])
            writes[key] = encode(Transfer(name, count))
        else:
            key = self._key(kind).decode("latin-1")
            writes[key] = self.state[key].value if key in self.state else self._bytes()
        return {key: self._spoilt(value) for key, value in writes.items()}

    def _next_record(self, key: str) -> bytes:
        random, book = self._random, self._books.get(key) or issued()
        old = Record(book.token, book.holder.public, 0, ())
        with contextlib.suppress(BlindpairError, KeyError):
            old = decode_record(self.state[key].value)
        kept = old.entries[: -1 if random.random() < 0.2 else None]
        number = random.choice((*[len(kept)] * 4, random.randrange(TICKETS)))
        signer = book if random.random() < 0.8 else Book.made_up()
        use = signer.use(number, random.choice((1, 48, 300)), _committee(random))
        return encode(Record(old.token, old.holder, old.charged_at_s, (*kept, use.entry)))

    def _spoilt(self, value: bytes) -> bytes | None:
        kind = self._random.random()
        if kind < 0.3:
            with contextlib.suppress(ValueError, TypeError, OverflowError, RecursionError):
                return encode(self._altered(msgspec.msgpack.decode(value)))
        if kind < 0.4:
            return self._random.choice((None, None, self._bytes(), self._garbled(value)))
        return value

    def _altered(self, value: Any) -> Any:
        random = self._random
        if isinstance(value, list) and value:
            at = random.randrange(len(value))
            altered = [self._altered(value[at])]
            middle = random.choice((altered, altered, altered, [], [value[at]] * 2))
            return [*value[:at], *middle, *value[at + 1 :]]
        if isinstance(value, dict) and value:
            key = random.choice(sorted(value))
            return value | {random.choice((key, self._name_of_a_key())): self._altered(value[key])}
        if isinstance(value, bool):
            return not value
        if isinstance(value, int):
            return random.choice((value - 1, value + 1, 0, *random.sample(_NUMBERS, 2)))
        return random.choice((random.randbytes(random.choice((0, 32, 4800))), "birch", None, 0))

    def _kind(self) -> layout.Kind:
        """Mostly one that the role may write, and for a gateway mostly a token."""
        kinds = [layout.KINDS[0]] * 6 + list(layout.KINDS)
        own = [kind for kind in kinds if self._role in kind.writers]
        return self._random.choice(own if own and self._random.random() < 0.85 else kinds)

    def _key(self, kind: layout.Kind | None = None) -> bytes:
        random, kind = self._random, kind or self._kind()
        digest = random.randbytes(32).hex()
        rests = ("", self._name, digest, "1", "registry:1", "registry:1/0", f"{self._name}/0")
        shaped = [kind.prefix + rest for rest in rests]
        sound = [key for key in shaped if layout.kind_of(key) == kind] or shaped
        taken = [key for key in self.state if key.startswith(kind.prefix)] or sound
        others = [*self.state, "/", records.FLOOR, records.TOTALS, records.PAYOUTS + digest]
        key = random.choice(random.choice((sound, sound, sound, taken, shaped, others))).encode()
        return self._garbled(key) if random.random() < 0.15 else key

    def _bytes(self) -> bytes:
        random = self._random
        size = random.choice((0, 1, 9, 40, 900) * 20 + (5000, 200_000))
        return random.choice((random.randbytes(size), encode(random.choice(_NUMBERS))))

    def _garbled(self, data: bytes) -> bytes:
        at = self._random.randint(0, len(data))
        added = self._random.choice((b"", b"/", b"\n", b"\xfe", self._random.randbytes(1)))
        return data[:at] + added + data[at + self._random.choice((0, 1, 1000)) :]


def _committee(random: Random) -> Members:
    a, b, c, d = (bytes([each]) * 32 for each in random.sample(range(20), 4))
    return a, b, c, d


def _new_book(books: Books) -> str:
    book = issued()
    books[key := records.token_key(book.id)] = book
    return key


def check_nothing_went_back(
    role: str, before: State, after: State, honest: dict[str, Store]
) -> None:
    """In its own words, and not by the gate's rules. Only the fuzzer wrote between the two."""
    names = tuple(store.name for store in honest.values())
    for key in after.keys() - before.keys():
        if key.startswith(records.TOKENS):
            record = decode_record(after[key].value)
            token_key(0).public.verify(record.token, record.holder)
            assert key == records.token_key(TokenId(0, record.token.id)), f"{key} is made up"
    for key, entry in before.items():
        if after.get(key) == entry:
            continue
        assert key in after, f"{key} has gone"
        old, new = entry.value, after[key].value
        if key.startswith(records.TOKENS):
            was, now = decode_record(old), decode_record(new)
            assert (now.token, now.holder) == (was.token, was.holder), f"{key} changed hands"
            assert now.charged_at_s == was.charged_at_s, f"{key} was charged again"
            assert now.entries[: len(was.entries)] == was.entries, f"{key} lost a ticket"
        elif key.startswith(records.GROUPS):
            first, last = records.decode_group(old), records.decode_group(new)
            assert last.returned == first.returned, key
            if role == "office":
                assert (last.granted >= first.granted, last.drawn) == (True, first.drawn), key
            else:
                assert (last.granted, last.drawn >= first.drawn) == (first.granted, True), key
        elif key.startswith(layout.USAGE):
            account = records.GROUPS + key.removeprefix(layout.USAGE)
            drawn = [records.decode_group(it[account].value).drawn for it in (before, after)]
            noted = [sum(msgspec.msgpack.decode(it).values()) for it in (old, new)]
            assert 0 <= noted[1] - noted[0] <= drawn[1] - drawn[0], f"{key} is not its draws"
        elif role == "office":
            assert key.startswith((layout.CODES, layout.PAY)), f"{key} was overwritten"
        else:
            own = (records.BATCHES, layout.REPORTS, BALLOTS, layout.COVER_DREW_AT, "registry/")
            assert key.startswith(own), f"{key} was overwritten"
            assert not any(name in key for name in names), f"{key} is another machine's"
            assert not key.startswith(_OTHERS), f"{key} is another group's"


async def _write_honestly(
    random: Random, honest: dict[str, Store], state: State, books: Books
) -> None:
    """Also on what the fuzzer has left behind. A refusal by the gate raises `Unavailable`."""
    gateway, issuer = honest["gateway"], honest["issuer"]
    known = [key for key in state if key.startswith(records.TOKENS)]
    numbers = {key: len(decode_record(state[key].value).entries) % TICKETS for key in known}
    numbers |= {_new_book(books): 0 for _ in range(_TOKENS)}
    uses = {
        books[key].id: books[key].use(at, 100, _committee(random)) for key, at in numbers.items()
    }
    found = await write_batch(gateway, uses, int(time.time()))
    assert all(isinstance(each, Record) for each in found.values()), "an honest charge failed"
    await post_report(gateway, HourlyReport(0, 0, 0, 0, {}))
    await Accounts(issuer).draw(random.choice(_GROUPS), 2, random.randbytes(8), 0)
    await issuer.put(BALLOTS + issuer.name, b"ballot")
    registry = honest["registry"]
    await Pages(registry, layout.NOTICES, is_kept=bool).add([random.randbytes(8)])
    await registry.put(layout.CHAINS + registry.name, b"chain")


async def _read_everything(ledger: LocalLedger, honest: dict[str, Store]) -> None:
    office = honest["office"]
    await Codes(honest["issuer"]).list()
    for prefix in (BALLOTS, layout.NOTICES, layout.VOTES):
        await honest["registry"].list(prefix)
    await read_reports(office, time.time())
    await verdicts(office, ledger.config)
    await copy_of(office)


async def _attack(ledger: LocalLedger, role: str, fuzzer: Fuzzer, tally: Counter[str]) -> None:
    async def play(calls: list[bytes]) -> None:
        for request in calls:
            reply = await in_a_block(line, request)
            tally[f"{role} {'refused' if isinstance(reply, Refusal) else 'served'}"] += 1
            if isinstance(reply, Outcomes) and isinstance(batch := decode_request(request), Batch):
                parts = zip(batch.parts, reply.parts, strict=True)
                tally[f"{role} wrote"] += any(part.writes and it.holds for part, it in parts)

    line = Quorum(_papers(ledger, role).key.parent)
    calls = [fuzzer.call() for _ in range(_ROUND_CALLS)]
    await asyncio.gather(*(play(calls[first::10]) for first in range(10)))
    await line.close()


def _papers(ledger: LocalLedger, role: str) -> Credentials:
    if role == "ledger":
        return Credentials(ledger.replicas[0].folder)
    return Credentials(ledger.settings_of(role, "-rogue").credentials)


async def fuzz(ledger: LocalLedger, seed: int, calls: int) -> Counter[str]:
    random, tally, books = Random(seed), Counter[str](), Books()
    ledger.start(*ledger.everyone)
    await ledger.serving(*ledger.everyone)
    processes = [Process.of(ledger.pid(index)) for index in ledger.everyone]
    async with contextlib.AsyncExitStack() as stack:
        honest = {
            role: await stack.enter_async_context(Store(ledger.settings_of(role)))
            for role in (*CLIENTS, "office")
        }
        office, keeper = honest["office"], await stack.enter_async_context(Store(ledger.settings))
        await keeper.overwrite(dict.fromkeys(_OTHERS, b"signed"))
        for group in _GROUPS:
            await Accounts(office).grant(group, 10**12, b"")
        await Codes(office).put({"ab": "alder"})
        await publish_keys(ledger)
        for role in (*CLIENTS, "office", "ledger"):
            fuzzer = Fuzzer(random, role, _papers(ledger, role).name(), books)
            for _ in range(calls // _ROUND_CALLS):
                if role != "ledger":
                    state = _sample(random, await office.list(""))
                    await _write_honestly(random, honest, state, books)
                before = await office.list("")
                fuzzer.state = _sample(random, before)
                await _attack(ledger, role, fuzzer, tally)
                assert all(each.alive for each in processes), f"the {role} ended a replica"
                await _read_everything(ledger, honest)
                # A tester's replica may write anything, so only readers are held to it.
                if role != "ledger":
                    check_nothing_went_back(role, before, await office.list(""), honest)
                    audit = await take_audit(office)
                    assert set(audit.violations()) <= {"more tokens are charged than were drawn"}
        await keeper.commit(Change({}, {records.FLOOR: encode(1), records.TOTALS: None}))
        with contextlib.suppress(BlindpairError):
            await fold_retired_epoch(keeper)
    assert all(each.alive for each in processes)
    ledger.kill(*ledger.everyone)
    ledger.start(*ledger.everyone)
    await ledger.serving(*ledger.everyone)
    return tally


def _sample(random: Random, state: State) -> State:
    """Few tokens, so that each is attacked many times."""
    tokens = [key for key in state if key.startswith(records.TOKENS) and layout.kind_of(key)]
    left_out = set(tokens).difference(random.sample(tokens, min(len(tokens), 2 * _TOKENS)))
    return {key: entry for key, entry in state.items() if key not in left_out}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, LocalLedger(Path(folder)) as local:
        found = asyncio.run(fuzz(local, int(sys.argv[1]), int(sys.argv[2])))
        sys.stdout.write(f"{dict(sorted(found.items()))}\n")
