"""What the books let a gateway with changed code write in a token's record. No replica runs."""

from typing import Any

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import layout, records, rights
from blindpair.ledger.books import members
from blindpair.ledger.calls import Batch, Part
from blindpair.ledger.credentials import Holder
from blindpair.ledger.records import TokenId
from blindpair.ledger.store import Change, part_of
from blindpair.ledger.stubs import sheet_key
from blindpair.protocol.tickets import CLOCK_SLACK_S, Record
from blindpair_lab.bench.books import MEMBERS, Book
from tests.support.books import BareLedger
from tests.support.charges import is_vetted, issued, signed_roster

NOW_S = 10
ID = bytes(8)  # what a stored value begins with
BOOK, STRANGER = issued(), issued()
USES = list(map(BOOK.use, range(5)))
CHARGE, RETRY = BOOK.use(0), BOOK.use(1, 230)
CHARGED, RETRIED = BOOK.record(CHARGE), BOOK.record(CHARGE, RETRY)


class Gate:
    def __init__(self, ledger: BareLedger) -> None:
        self.ledger = ledger
        self.leave(signed_roster(ledger, 0, 1))

    def leave(self, roster: bytes, machine: str = "") -> None:
        registry = self.ledger.member("registry", machine)
        registry.ask(Batch([Part(writes={layout.HANDOVERS + registry.name: ID + roster})]))

    async def passes(self, *parts: Part, now_s: int = NOW_S) -> list[bool]:
        """Whether each would write, if the ledger held what it compares."""
        rights.check_batch(rights.Caller(Holder("gateway", "alder"), ""), parts, now_s)
        with self.ledger.books._reading() as draft:
            keys = members.token_keys(draft)
        return [is_vetted(part, keys, now_s) for part in parts]


@pytest.fixture
def gate(tmp_path) -> Gate:
    return Gate(BareLedger(tmp_path))


def write(token: TokenId, old: object, new: object, floor: int | None = None) -> Any:
    seen = {(key := records.token_key(token)): old, records.FLOOR: floor, sheet_key(token): None}
    versions = {name: int(each is not None) for name, each in seen.items()}
    values = {name: ID + encode(each) for name, each in seen.items() if each is not None}
    value = new if isinstance(new, bytes) else encode(new)
    return part_of(Change(versions, {key: value}, values), ID)


def charge(book: Book, floor: int | None = None) -> Any:
    return write(book.id, None, book.record(), floor)


def with_ticket(**changes: Any) -> Record:
    entry = replace(RETRY.entry, ticket=replace(RETRY.entry.ticket, **changes))
    return replace(RETRIED, entries=(CHARGE.entry, entry))


FORGED = replace(CHARGED, token=replace(BOOK.token, signature=STRANGER.token.signature))
STOLEN = replace(STRANGER.record(), token=BOOK.token)
BAD = {
    "a forged token": write(BOOK.id, None, FORGED),
    "another holder's token": write(BOOK.id, None, STOLEN),
    "a token under another name": write(STRANGER.id, None, CHARGED),
    "a token under another key's number": write(TokenId(1, BOOK.id.digest), None, CHARGED),
    "a token under no key's number": write(TokenId(7, BOOK.id.digest), None, CHARGED),
    "a key that nobody published": charge(issued(2)),
    "a key that is retired": charge(BOOK, floor=1),
    "a ticket before it opens": write(BOOK.id, BOOK.record(*USES[:4]), BOOK.record(*USES)),
    "a charge that another signed": write(BOOK.id, None, BOOK.record(STRANGER.use())),
    "a charge by a later ticket": write(BOOK.id, None, BOOK.record(RETRY)),
    "two tickets at once": write(BOOK.id, None, RETRIED),
    "a second charge": write(BOOK.id, CHARGED, BOOK.record(BOOK.use())),
    "a ticket twice": write(BOOK.id, CHARGED, BOOK.record(CHARGE, CHARGE)),
    "a ticket skipped": write(BOOK.id, CHARGED, BOOK.record(CHARGE, BOOK.use(2))),
    "a retry that another signed": write(BOOK.id, CHARGED, BOOK.record(CHARGE, STRANGER.use(1))),
    "a longer answer": write(BOOK.id, CHARGED, with_ticket(length=300)),
    "another committee": write(BOOK.id, CHARGED, with_ticket(members=MEMBERS[::-1])),
    "one machine twice": write(BOOK.id, None, BOOK.record(BOOK.use(0, 9, (MEMBERS[0],) * 4))),
    "an earlier time of charge": write(BOOK.id, replace(CHARGED, charged_at_s=9), RETRIED),
    "pay taken back": write(BOOK.id, RETRIED, CHARGED),
    "a charge over what cannot be read": write(BOOK.id, "junk", CHARGED),
    "junk": write(BOOK.id, None, b"junk"),
    "a padded record": write(BOOK.id, None, b"\xdc\0\4" + encode(CHARGED)[1:]),
}


async def test_what_an_honest_gateway_writes_passes(gate: Gate) -> None:
    latest = STRANGER.record(charged_at_s=NOW_S + CLOCK_SLACK_S)
    honest = (
        write(BOOK.id, CHARGED, RETRIED),
        write(STRANGER.id, None, latest),
        charge(issued(1), 1),
    )
    assert await gate.passes(*honest) == [True] * 3


async def test_a_record_of_protocol_6_takes_a_ticket_even_under_a_retired_key(gate: Gate) -> None:
    stored = msgpack.decode(encode(CHARGED))
    assert stored[3][0][0].pop() is None  # its receipt
    assert await gate.passes(write(BOOK.id, stored, RETRIED, floor=1)) == [True]


@pytest.mark.parametrize("name", BAD)
async def test_a_bad_record_fails_alone(gate: Gate, name: str) -> None:
    assert await gate.passes(charge(issued()), BAD[name], charge(issued())) == [True, False, True]


async def test_a_good_record_cannot_carry_a_bad_one(gate: Gate) -> None:
    writes = {records.token_key(it.id): encode(it.record()) for it in (BOOK, Book.made_up())}
    sheets = (sheet_key(TokenId.from_key(key)) for key in writes)
    both = Change(dict.fromkeys([*writes, *sheets, records.FLOOR], 0), writes)
    assert await gate.passes(part_of(both, ID)) == [False]


@pytest.mark.parametrize("sign", [1, -1])
async def test_a_misdated_charge_refuses_its_whole_batch(gate: Gate, sign: int) -> None:
    misdated = BOOK.record(charged_at_s=1000 + sign * (CLOCK_SLACK_S + 1))
    with pytest.raises(PeerFault, match="clock"):
        await gate.passes(write(BOOK.id, None, misdated), now_s=1000)


async def test_keys_are_learnt_only_from_rosters_that_the_registries_signed(gate: Gate) -> None:
    gate.leave(b"junk", "garbled")
    gate.leave(signed_roster(gate.ledger, 1, 2, signer="gateway"), "forged")
    assert await gate.passes(charge(issued(2)), charge(BOOK)) == [False, True]
    gate.leave(signed_roster(gate.ledger, 1, 2))
    assert await gate.passes(charge(issued(2))) == [True]
