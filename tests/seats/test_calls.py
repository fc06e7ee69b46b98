"""What callers get from seven real seats, each under its own rights."""

import asyncio
import contextlib
import os
import time
from functools import partial
from pathlib import Path

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.base.signing import Signer
from blindpair.ledger import wire
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.calls import Batch, Denied, Part, Reason
from blindpair.ledger.credentials import Authority, Credentials, Holder, holder_in
from blindpair.ledger.dialling import NUMBER_BYTES
from blindpair.ledger.layout import HANDOVERS, REPORTS
from blindpair.ledger.records import GRANTS
from blindpair.ledger.seat import node
from blindpair.ledger.seat.status import read_status
from blindpair.ledger.store import Store
from blindpair.net.folder import Folder
from blindpair.net.links import Links
from blindpair.net.member import background
from blindpair.protocol.receipts import is_paid, sign_reply
from blindpair_lab.bench.books import MEMBERS
from blindpair_lab.cheating.seats import EMBEZZLES
from tests.support.backups import fetched_copy_of
from tests.support.charges import enter, issued, signed_roster
from tests.support.ledger import EVERYONE, PATIENCE_S, LocalLedger
from tests.support.seat_trials import LIARS, WITH_LIARS
from tests.support.waiting import eventually, patiently


@pytest.fixture(scope="module")
def seats(tmp_path_factory):
    with LocalLedger(tmp_path_factory.mktemp("seats"), WITH_LIARS, is_for_tests=False) as ledger:
        ledger.start(*EVERYONE)
        asyncio.run(ledger.serving(*EVERYONE))
        yield ledger
        for said in map(ledger.said, EVERYONE):
            assert not any(word in said for word in ("Traceback", "Bug", "BadDisk", "Forked")), said


@contextlib.contextmanager
def lying(seats, lie):
    files = [seats.folder(index) / "lie" for index in LIARS]
    for file in files:
        file.write_text(lie)
    yield
    for file in files:
        file.write_text("")


def has_lied(seats, how):
    return all(f'"{how}"' in seats.said(index) for index in LIARS)


@pytest.mark.parametrize("lie", ["forges", "forgets", "dawdles"])
async def test_a_backup_has_every_confirmed_write_though_two_seats_lie(seats, lie):
    async with Store(seats.settings_of("office")) as office:
        with lying(seats, lie):
            name, stored = await patiently(lambda: Accounts(office).grant(lie, 5, b""))
            assert (await patiently(lambda: fetched_copy_of(office)))[GRANTS + name] == stored


@pytest.mark.parametrize("role", ["gateway", "issuer", "registry", "office"])
async def test_only_those_who_may_read_everything_get_a_checkpoint(seats, role):
    async with seats.line() as keeper, seats.line(seats.settings_of(role)) as line:
        seat = line.seats.by_key[seats.config.replicas[1].key]
        while True:
            (before,) = await seats.standings(keeper, 1)
            asked = wire.AskPiece(before.checkpoints[0].checkpoint.hash, 1)
            piece = await seat.ask(asked, wire.decode_piece)
            if (await seats.standings(keeper, 1))[0].checkpoints == before.checkpoints[:1]:
                break
    assert bool(piece) == (role == "office")


async def test_a_gateway_has_a_receipt_for_a_ticket_that_it_wrote_or_read(seats):
    async with Store(seats.settings_of("registry")) as registry:
        roster = signed_roster(seats, 0, 1)
        await patiently(lambda: registry.put(HANDOVERS + registry.name, roster))
    books = [issued() for _ in range(3)]
    for machine in ("writes", "reads"):
        settings = seats.settings_of("gateway", machine)
        async with seats.line(settings) as line, Store(settings, line=line) as gateway:
            with lying(seats, "forges"):
                records = await patiently(lambda: enter(gateway, *books))
            for record in records:
                receipt = line.receipt(record.entries[-1])
                assert is_paid(seats.config, receipt, MEMBERS, time.time())
                assert not is_paid(seats.config, receipt, MEMBERS[::-1], time.time())
            assert line.receipt(books[0].use(1).entry) is None


async def test_a_watch_ends_with_a_change_and_not_on_the_word_of_two_liars(seats):
    settings = seats.settings_of("gateway")
    async with Store(settings) as watcher, Store(settings) as writer:
        key, revision = REPORTS + writer.name, await patiently(watcher.revision)
        with lying(seats, "forgets"):
            while not has_lied(seats, "forgets a reply"):
                assert not await watcher.watch(revision, [key], timeout_s=0.5)
            assert not await watcher.watch(revision, [key], timeout_s=0.5)
            watch = asyncio.create_task(watcher.watch(revision, [key], timeout_s=PATIENCE_S))
            await patiently(lambda: writer.put(key, b"news"))
            assert await watch


async def test_two_seats_with_every_credential_that_they_have_change_no_account(seats):
    async with Store(seats.settings_of("office")) as office:
        accounts, granted = Accounts(office), 0
        with lying(seats, EMBEZZLES):
            while not has_lied(seats, f"{EMBEZZLES} a block") or "writes nothing" not in seats.said(
                1
            ):
                await patiently(lambda: accounts.grant("alder", 1, bytes([granted])))  # noqa: B023
                granted += 1
        assert await patiently(lambda: accounts.balance("alder")) == granted


async def test_a_refusal_comes_with_its_reason(seats):
    async def refusal(store):
        with pytest.raises(Unavailable) as raised:
            await store.put("accounts/group/alder", b"")
        if not isinstance(raised.value, Denied):
            raise raised.value
        return raised.value.reason

    async with Store(seats.settings_of("gateway")) as gateway:
        assert await patiently(lambda: refusal(gateway)) is Reason.NO_RIGHT


async def is_let_in(seats, folder, first=None, greeted=1):
    """Whether seat 1 answers whoever has the certificate in that folder."""
    seat, papers, links = seats.config.replicas[1], Credentials(folder), Links(Signer.generate())
    key = seats.config.replicas[greeted].key
    greeting = wire.greeting(seats.succession.ledger, key, links.signer.public)
    hello = wire.Hello(papers.certificate.read_bytes(), papers.signer()(greeting))
    with await links.dial(seat.client, seat.key, PATIENCE_S) as link:
        try:
            for number, message in ((0, hello), (0, first or hello), (1, wire.AskChanges(0)))[
                :: 1 if first else 2
            ]:
                link.post(number.to_bytes(NUMBER_BYTES) + encode(message))
            return bool(await link.receive())
        except Unavailable:
            return False


async def test_a_link_needs_the_word_of_the_office_and_of_a_group(seats, tmp_path):
    holder = holder_in(seats.config, "gateway", "gateway")
    office, group = Authority(Path(seats.settings.credentials)), seats.signers["gateway"]
    office.admit_client(tmp_path / "both", holder, group)
    office.admit_client(tmp_path / "office", holder, Signer.generate())
    Authority(tmp_path).admit_client(tmp_path / "group", holder, group)
    assert await is_let_in(seats, tmp_path / "both")
    assert not await is_let_in(seats, tmp_path / "office")
    assert not await is_let_in(seats, tmp_path / "group")
    assert not await is_let_in(seats, tmp_path / "both", greeted=0)  # as seat 0 could replay it


async def test_a_seats_certificate_without_its_key_cannot_speak_as_that_seat(seats):
    assert await is_let_in(seats, seats.folder(0))
    for message in (wire.AskBlocks(1), wire.Gossip(b"")):
        assert not await is_let_in(seats, seats.folder(0), message)


async def test_no_message_of_a_caller_stops_a_seat(seats):
    """A proof of a rival block would, if it could say how many seats there are."""
    settings, liar = seats.settings_of("gateway"), Folder(seats.folder(0)).signer()
    async with seats.line(settings) as line, Store(settings, line=line) as gateway:
        await patiently(lambda: gateway.put(REPORTS + gateway.name, b""))
        for height in (line._confirmed.statement.height, 2**62):
            false = wire.Statement(height, bytes(32), bytes(32), bytes(32))
            signers = [liar, *(Signer.generate() for _ in range(6))]
            said = false.said(seats.succession.ledger)
            signatures = {each.public: sign_reply(each, said, b"") for each in signers}
            forged = dict.fromkeys(seats.succession.keys, signatures[liar.public])
            for seat in line.seats.by_key.values():
                for each in ({}, signatures, forged):
                    seat.tell(wire.Confirmed(false, b"", each))
                seat.tell(wire.Order(os.urandom(50)), 2**40)
        await patiently(lambda: gateway.put(REPORTS + gateway.name, b"later"))
    await seats.serving(*EVERYONE)


async def test_a_caller_that_floods_starves_no_other(seats):
    async def flood(line):
        request = wire.Read(bytes(32), Batch([Part(reads=["/"] * 2000)] * 20))
        while True:
            for seat in line.seats.by_key.values():
                seat.tell(request, 2**40)
                seat.tell(
                    wire.Confirmed(wire.Statement(1, bytes(32), bytes(32), bytes(32)), b"", forged)
                )
            await asyncio.sleep(0.01)

    forged = dict.fromkeys(seats.succession.keys, bytes(64))
    async with (
        seats.line(seats.settings_of("issuer")) as line,
        Store(seats.settings_of("gateway")) as gateway,
        background(flood(line)),
    ):
        for number in range(10):
            await patiently(lambda: gateway.put(REPORTS + gateway.name, bytes([number])))  # noqa: B023
        assert (await patiently(lambda: gateway.get(REPORTS + gateway.name))).value == bytes([9])


async def test_the_status_file_names_every_seat(seats):
    everyone = {each.client: "serving" for each in seats.config.replicas}
    await eventually(lambda: (it := read_status(seats.folder(1))) and it.seats == everyone)


async def test_a_second_process_cannot_take_a_running_seat(seats):
    with pytest.raises(BadInput, match="another seat is running"):
        await node.run(node.Settings(str(seats.folder(1)), "127.0.0.1:0"))


async def test_certificates_that_the_office_makes_up_have_one_share_between_them(seats, tmp_path):
    """A seat keeps 64 links for each share, and drops the oldest for a further one."""
    office, seat = Authority(Path(seats.settings.credentials)), seats.config.replicas[1]

    async def link_as(number):
        group, links = Signer.generate(), Links(Signer.generate())
        holder = Holder("gateway", f"made-up-{number}", group.public)
        office.admit_client(tmp_path / str(number), holder, group)
        papers = Credentials(tmp_path / str(number))
        greeting = wire.greeting(seats.succession.ledger, seat.key, links.signer.public)
        hello = wire.Hello(papers.certificate.read_bytes(), papers.signer()(greeting))
        link = held.enter_context(await links.dial(seat.client, seat.key, PATIENCE_S))
        link.post(bytes(NUMBER_BYTES) + encode(hello))
        link.post((1).to_bytes(NUMBER_BYTES) + encode(wire.AskChanges(0)))
        await link.receive()
        return link

    with contextlib.ExitStack() as held:
        first, *_ = [await patiently(partial(link_as, number)) for number in range(65)]
        with contextlib.suppress(Unavailable):
            first.post((2).to_bytes(NUMBER_BYTES) + encode(wire.AskChanges(0)))
        with pytest.raises(Unavailable):
            await first.receive()
