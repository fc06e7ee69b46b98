"""Each role tries every way into the ledger that its certificate might open, on real replicas."""

import os
import time
from collections.abc import Iterator
from typing import Any

import pytest

from blindpair.base.codec import encode
from blindpair.ledger import records, stubs, wire
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.calls import Batch, Denied, Listing, Part, Reason, Refusal, Watch, needs_block
from blindpair.ledger.codes import Codes
from blindpair.ledger.quorum import Quorum
from blindpair.ledger.store import ABSENT, Change, Store, part_of
from blindpair.ops.sites import LEDGER_CLIENTS
from blindpair_lab.bench.books import Book
from tests.seats.test_calls import is_let_in
from tests.support.changed_calls import in_a_block
from tests.support.ledger import PATIENCE_S, LocalLedger
from tests.support.waiting import patiently

RECORD = records.token_key(records.TokenId(0, bytes(32)))
SHEET = stubs.sheet_key(records.TokenId.from_key(RECORD))
ACCOUNT, DRAW = "accounts/group/alder", f"accounts/draw/0/{0:064}"
OWN_PREFIX = {"issuer": b"codes/", "registry": b"registry/", "gateway": b"status/gateway/"}


def dial(ledger: LocalLedger, role: str) -> Any:
    return ledger.line(ledger.settings_of(role))


async def is_refused(line: Quorum, request: Any) -> bool:
    """A read must be, both at each seat's desk and in a block."""

    async def is_denied() -> bool:
        try:
            await line.call(request, 1.0)
        except Denied as denial:
            return denial.reason is Reason.NO_RIGHT
        return False

    reply = await in_a_block(line, request)
    is_refused = isinstance(reply, Refusal) and reply.reason is Reason.NO_RIGHT
    assert needs_block(request) or await patiently(is_denied) == is_refused
    return is_refused


def ways_to_read(key: bytes, end: bytes) -> Iterator[Any]:
    yield from (Listing(key, end), Listing(key, end, is_count=True))
    if (name := key.decode()) == RECORD:
        for part in (Part(reads=[name]), Part({name: 1}), Part({name: 1}, {name: b""})):
            yield Batch([part])
        yield Batch([Part(reads=[name], writes={name: None})])


def put(key: str) -> Any:
    """A step that the key's own writer may take, so that only the role can be at fault."""
    values: dict[str, object] = {key: 0}
    before = {}
    if key == RECORD:
        values[key] = Book.made_up().record(charged_at_s=int(time.time()))
    if key in (ACCOUNT, DRAW):
        values = {ACCOUNT: records.Group(1, 1), DRAW: records.Transfer("alder", 1)}
        before[ACCOUNT] = bytes(8) + encode(records.Group(1, 0))
    writes = {each: encode(value) for each, value in values.items()}
    expect = dict.fromkeys([RECORD, SHEET, records.FLOOR] if key == RECORD else values, ABSENT)
    if key in (ACCOUNT, DRAW):
        expect |= {records.MANDATES + "alder": ABSENT, records.FLOOR: ABSENT}
    return Batch([part_of(Change(expect, writes, before), bytes(8))])


@pytest.mark.parametrize("role", sorted(LEDGER_CLIENTS))
async def test_no_client_finds_a_token_that_it_was_not_shown(
    ledger: LocalLedger, role: str
) -> None:
    own = OWN_PREFIX[role]
    ranges = [
        (b"accounts/token/", b"accounts/token0"),
        (b"accounts/token/0", b"accounts/token/9"),
        (b"accounts/floor", b"accounts/z"),
        (b"accounts/draw/", own + b"x"),
        (b"\0", b"\xff"),
        (b"/", b"\xff"),
        (own, b"\xff"),
    ]
    if role != "gateway":
        ranges.append((RECORD.encode(), RECORD.encode() + b"\0"))
    async with dial(ledger, role) as line, dial(ledger, "office") as office:
        for key, end in ranges:
            assert not await is_refused(office, Listing(key, end))
            for request in ways_to_read(key, end):
                assert await is_refused(line, request), encode(request)


@pytest.mark.parametrize(
    ("key", "writer"),
    [
        (RECORD, "gateway"),
        ("accounts/batch/{name}", "gateway"),
        ("status/gateway/{name}", "gateway"),
        (ACCOUNT, "issuer"),
        (DRAW, "issuer"),
        ("registry/agenda/registry:1", "registry"),
        ("registry/agenda/another:1", None),
        ("registry/statement/registry:1", "registry"),
        ("registry/statement/another:1", None),
        ("registry/notice/{name}/0", "registry"),
        (f"registry/notice/{0:064}/0", None),
        ("accounts/floor", None),
        ("accounts/totals", None),
        ("accounts/excess", None),
        (f"accounts/bar/0/{0:064}", None),
        ("status/shed-below", None),
        ("accounts/grant/ab", None),
        ("accounts/payout/ab", None),
        ("codes/hash/ab", None),
    ],
)
async def test_a_key_has_one_writer(ledger: LocalLedger, key: str, writer: str | None) -> None:
    for role in LEDGER_CLIENTS:
        async with dial(ledger, role) as line:
            assert await is_refused(line, put(key.format(name=line.name))) == (role != writer)
    async with await ledger.empty_store():
        pass


async def test_a_relay_gets_no_link(ledger: LocalLedger) -> None:
    assert await is_let_in(ledger, ledger.settings_of("issuer").credentials)
    assert not await is_let_in(ledger, ledger.settings_of("relay").credentials)


@pytest.mark.parametrize("role", sorted(LEDGER_CLIENTS))
async def test_a_client_can_neither_watch_the_tokens_nor_copy_the_books(
    ledger: LocalLedger, role: str
) -> None:
    watches = [Watch(0, prefixes=(it,)) for it in (records.TOKENS, records.ROOT, "a")]
    watches += [Watch(0, (RECORD,))] * (role != "gateway")
    async with dial(ledger, role) as line:
        for watch in watches:
            with pytest.raises(Denied):
                await line.call(watch, PATIENCE_S)
        seat = line.seats.by_key[ledger.config.replicas[0].key]
        piece = wire.AskPiece(ledger.succession.ledger, 1)
        for request in (wire.AskStanding(), wire.AskBlocks(1), piece):
            assert await seat.ask(request, bytes) in (None, encode(None))


async def test_an_issuer_can_do_its_own_work(ledger: LocalLedger) -> None:
    async with await ledger.empty_store() as office, Store(ledger.settings_of("issuer")) as issuer:
        await office.commit(Change({}, {"registry/other": b""}))
        await Accounts(office).grant("alder", 10, b"")
        await Codes(office).put({"ab": "alder"})
        await Accounts(issuer).draw("alder", 4, os.urandom(8), 0)
        assert await Codes(issuer).list() == {"ab": "alder"}
        assert await Accounts(office).balance("alder") == 6
