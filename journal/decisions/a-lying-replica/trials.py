"""The books on real replicas, through the real `Accounts`, `write_batch` and audit.

    PYTHONPATH=.:journal/a-lying-replica python -m trials lies | forks | disks | migration | cost | faults

Each takes a folder for its scratch, and `cost` and `faults` then a number of seats.
"""

import asyncio
import contextlib
import json
import os
import random
import shutil
import signal
import sqlite3
import statistics
import sys
import tempfile
import time
from pathlib import Path

from caller import BookStore, running

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger import records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.charging import write_batch
from blindpair.ledger.replica.disk import Disk
from blindpair.ledger.restoring import Restore
from blindpair.ledger.store import Change, Store
from blindpair.ops.backups import Backup
from blindpair.protocol import roster
from blindpair.protocol.tickets import Record
from blindpair_lab.bench.books import LENGTH, MEMBERS
from blindpair_lab.local.processes import Process
from tests.ledger.test_old_accounts import VALUES
from tests.support.charges import issued, publication, publish_keys
from tests.support.ledger import _PROLOGUE, SUPERVISED, LocalLedger, _GROUPS

_GROUPS.update({"keeper-5": (), "keeper-6": ()})
HONEST = _PROLOGUE + "import seat; asyncio.run(seat.run(settings))"
LYING = _PROLOGUE + "import seat, liars; asyncio.run(seat.run(settings, liars.Liar))"


async def patiently(work, within_s=90):
    async with asyncio.timeout(within_s):
        while True:
            with contextlib.suppress(Unavailable):
                return await work()


async def show_roster(ledger, store, number, keys, at_s):
    listing = encode(roster.Listing(number, at_s, 0, bytes(32), publication(*keys), (), (), ()))
    version = roster.RosterVersion(number, 0, roster.listing_digest(listing))
    signed = ((0, roster.sign_version(ledger.config, ledger.signers["registry"], version)),)
    body = encode(roster.SignedRoster(listing, roster.Certificate(version, signed)))
    await patiently(lambda: store.quorum.submit("roster", body))


class World:
    """Two gateways race for every token, while the office grants and an issuer draws."""

    def __init__(self, ledger, stores):
        self.ledger, (self.office, self.issuer, *self.gateways) = ledger, stores
        self.won, self.twice, self.confirmed_at_s = {}, 0, []
        self.grants = self.draws = 0

    def lie(self, seat, how):
        Path(self.ledger.replicas[seat].folder, "lie").write_text(how)

    async def charge(self, gateway, books):
        uses = {book.id: book.use() for book in books}
        with contextlib.suppress(Unavailable):
            for token, found in (await write_batch(gateway, uses, int(time.time()))).items():
                if isinstance(found, Record):
                    self.twice += self.won.setdefault(token, found) != found
            self.confirmed_at_s.append(time.monotonic())
            return True
        return False

    async def _charges(self):
        while not self.is_over:
            books = [issued() for _ in range(5)]
            await asyncio.gather(asyncio.sleep(0.1), *(self.charge(it, books) for it in self.gateways))

    async def _transfers(self):
        while not self.is_over:
            name = os.urandom(8)
            await patiently(lambda: Accounts(self.office).grant("alder", 3, name))
            await patiently(lambda: Accounts(self.issuer).draw("alder", 2, name, 0))
            self.grants, self.draws = self.grants + 3, self.draws + 2
            await asyncio.sleep(0.2)

    @contextlib.asynccontextmanager
    async def loaded(self):
        self.is_over = False
        with running([self._charges(), self._transfers()]) as tasks:
            yield
            self.is_over = True
            await asyncio.gather(*tasks)

    async def wrongs(self):
        audit = await patiently(lambda: take_audit(self.office))
        found = audit.violations()
        found += ["a token was charged twice"] * bool(self.twice)
        found += ["a charge changed"] * any(audit.tokens.get(k) != it for k, it in self.won.items())
        is_right = audit.groups == {"alder": records.Group(self.grants, self.draws)}
        return found + ["a balance changed"] * (not is_right)


@contextlib.asynccontextmanager
async def world(program, seats=5):
    with tempfile.TemporaryDirectory(dir=sys.argv[2]) as folder:
        with LocalLedger(Path(folder), program, seats=seats) as ledger:
            ledger.start(*ledger.everyone)
            await ledger.serving(*ledger.everyone)
            kind = Store if program == SUPERVISED else BookStore
            async with contextlib.AsyncExitStack() as stack:
                roles = [("office",), ("issuer",), ("gateway", "1"), ("gateway", "2")]
                stores = [await stack.enter_async_context(kind(ledger.settings_of(*it))) for it in roles]
                made = World(ledger, stores)
                try:
                    if kind is Store:
                        await publish_keys(ledger)
                    else:
                        await show_roster(ledger, made.office, 1, (0, 1), int(time.time()))
                    made.grants = made.draws = 10**5
                    await Accounts(made.office).grant("alder", made.grants, b"")
                    await Accounts(made.issuer).draw("alder", made.draws, b"", 0)
                    yield made
                finally:
                    for said in map(ledger.said, ledger.everyone):
                        if "Traceback" in said:
                            print(said[said.index("Traceback") :][:3000])


async def lies():
    for place in ("leader", "follower"):
        async with world(LYING) as it:
            liar = (await it.ledger.leader() + (place == "follower")) % 5
            tally = Path(it.ledger.replicas[liar].folder, "lies")
            for how in ("forges", "forgets", "replays", "is two-faced"):
                tally.write_text("")
                it.lie(liar, how)
                before, it.gateways[0].quorum.first = len(it.won), liar
                async with it.loaded():
                    await asyncio.sleep(8)
                leads = await it.ledger.leader() == liar
                print(f"a {place} (leads: {leads}) {how}: {len(tally.read_text())} lies,", end=" ")
                print(f"{len(it.won) - before} charges, wrong: {await it.wrongs()}", flush=True)
            it.lie(liar, "forges")
            charged = (await patiently(lambda: take_audit(it.office))).charged
            await show_roster(it.ledger, it.office, 2, (1,), int(time.time()) + 10**7)
            while not (audit := await take_audit(it.office)).folded.folded_below:
                await it.office.quorum.submit("fold", b"")
            is_exact = audit.folded_payouts == dict.fromkeys(MEMBERS, charged * LENGTH)
            print(f"  folded {charged} while it forges: exact {is_exact}, wrong: {audit.violations()}")


def holders_of(it, token):
    def has(replica):
        with contextlib.closing(sqlite3.connect(Path(replica.folder, "books"))) as db:
            query = "select value from rows where key = ?"
            rows = db.execute(query, [records.token_key(token).encode()]).fetchall()
        return any(value[8:] == encode(it.won[token]) for (value,) in rows)

    return [each.index for each in it.ledger.replicas[:4] if token in it.won and has(each)]


async def forks():
    """Seats 0 and 1 see one log, and 2 and 3 another. Seat 4 agrees with both."""

    async def charge(side, within_s=2.0):
        gateway = it.gateways[side]

        async def propose(entry):  # The leader decides which side hears of a call.
            await caller.ask(gateway.replicas[2 * side], "Propose", entry, 1)

        gateway.quorum._propose = propose
        if side:
            _, head = await caller.ask(gateway.replicas[2], "Standing", 2**40, 5)
            await propose(encode(gateway.quorum._pen.call("resume", head)))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                return await it.charge(gateway, [book])
        return False

    import caller

    async def unopposed(*_):
        return True

    for case in ("a bare majority (control)", "none away", "one away", "two away in turn"):
        async with world(LYING) as it:
            book = issued()
            for each in it.gateways:
                await it.charge(each, [])
                if "control" in case:
                    each.quorum._is_unopposed = unopposed
            it.lie(4, "agrees with all")
            for seat in (2, 3):
                it.lie(seat, "is shown another log")
            await asyncio.sleep(0.5)
            if case == "two away in turn":
                it.ledger.send(signal.SIGSTOP, 2, 3)
            first = await charge(0)
            away = {"one away": [0], "two away in turn": [0, 1]}.get(case, [])
            it.ledger.send(signal.SIGSTOP, *away)
            for child in (c for seat in away for c in Process.of(it.ledger.pid(seat)).descendants()):
                os.kill(child.pid, signal.SIGCONT)  # A lying leader would need no election.
            it.ledger.send(signal.SIGCONT, 2, 3)
            if case == "two away in turn":
                await asyncio.sleep(2)
            second = await charge(1, 4)
            it.ledger.send(signal.SIGCONT, *away)
            await asyncio.sleep(1.5)
            print(f"{case}: confirmed {first} and {second}, charged twice: {bool(it.twice)},", end=" ")
            print(f"opposed {it.gateways[1].quorum.opposed}, the first is at {holders_of(it, book.id)},", end=" ")
            print(f"serves afterwards: {await charge(0)}", flush=True)


async def migration():
    stored = json.loads(Path("tests/ledger/backup_by_0.5.0.json").read_bytes())
    for source in ("0.4.0's values", "0.5.0's backup", "this commit's"):
        with tempfile.TemporaryDirectory(dir=sys.argv[2]) as folder, LocalLedger(Path(folder)) as ledger:
            ledger.start(0, 1, 2)
            await ledger.serving(0, 1, 2)
            async with Store(settings := ledger.settings_of("office")) as office:
                if source.startswith("0.4"):
                    await office.commit(Change({}, VALUES))
                elif source.startswith("0.5"):
                    (file := Path(folder, "backup")).write_bytes(bytes.fromhex(stored["backup"]))
                    await Restore([Backup(file)]).run(office)
                else:
                    await Accounts(office).grant("alder", 90, b"")
                    await Accounts(office).draw("alder", 60, b"", 0)
                    books = [issued() for _ in range(50)]
                    await write_batch(office, {it.id: it.use() for it in books}, int(time.time()))
                before = await office.list("accounts/") | await office.list("codes/")
            ledger.kill(0, 1, 2)
            ledger._program = HONEST
            ledger.start(0, 1, 2)
            async with BookStore(settings) as office:
                after = await patiently(lambda: office.list("accounts/")) | await office.list("codes/")
                wrong = (await take_audit(office)).violations()
            is_same = {k: it.value for k, it in before.items()} == {k: it.value for k, it in after.items()}
            print(f"{source}: {len(before)} keys, the same: {is_same}, wrong: {wrong}", flush=True)


async def disks():
    """K-6 and K-7. A bare majority confirms a charge. Then seat 0 goes bad, and the rest are rewound."""
    for seats, program, damage in (
        *((3, SUPERVISED, "log"), (3, HONEST, "log"), (3, HONEST, "disk")),
        *((5, SUPERVISED, "log"), (5, HONEST, "log")),
    ):
        async with world(program, seats) as it:
            ledger, book, half = it.ledger, issued(), seats // 2 + 1
            folders = [Path(each.folder) for each in ledger.replicas[:half]]
            ledger.kill(*range(half, seats))
            await ledger.serving(*range(half))
            ledger.send(signal.SIGSTOP, *range(half))
            for folder in folders[1:]:
                shutil.copytree(folder, f"{folder}-old", ignore=shutil.ignore_patterns("sockets", "*.tmp"))
            ledger.send(signal.SIGCONT, *range(half))
            while not await it.charge(it.gateways[0], [book]):
                pass
            ledger.kill(*range(half))
            for folder in folders[1:]:
                shutil.rmtree(folder)
                Path(f"{folder}-old").rename(folder)
            for file in Disk(folders[0]).data.glob("member/wal/*.wal"):
                file.unlink()
            for file in folders[0].glob("books*") if damage == "disk" else ():
                file.unlink()
            ledger.start(*ledger.everyone)
            await ledger.serving(*ledger.everyone)
            serves = await it.charge(it.gateways[1], [book])
            name = "books" if program == HONEST else "etcd"
            print(f"{seats} seats, {name}, a lost {damage}: serves {serves}, charged twice {bool(it.twice)}", flush=True)


def processor_s(ledger):
    supervisors = [Process.of(ledger.pid(each)) for each in ledger.everyone]
    pids = [it.pid for each in supervisors for it in (each, *each.descendants())]
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


async def cost():
    seats = int(sys.argv[3])
    batches = [{it.id: it.use() for it in (issued() for _ in range(100))} for _ in range(42)]

    async def median_ms(some):
        times = []
        for uses in some:
            began_s = time.monotonic()
            found = await patiently(lambda: write_batch(it.gateways[0], uses, int(time.time())))
            times.append(time.monotonic() - began_s)
            assert all(isinstance(each, Record) for each in found.values())
        return f"{1000 * statistics.median(times):.0f} ms"

    for name, program in (("etcd", SUPERVISED), ("books", HONEST)) * 2:
        async with world(program, seats) as it:
            await it.charge(it.gateways[0], [])
            began = processor_s(it.ledger), time.process_time()
            line = f"{seats} seats, {name}: a batch of 100 takes {await median_ms(batches[:30])};"
            used = processor_s(it.ledger) - began[0], time.process_time() - began[1]
            line += " a charge takes {:.0f} us in the seats and {:.0f} in the gateway;".format(*(s / 3e-3 for s in used))
            leader = await it.ledger.leader()
            a, b = (leader + 1) % seats, (leader + 2) % seats
            it.ledger.send(signal.SIGSTOP, a)
            line += f" one paused {await median_ms(batches[30:34])},"
            it.ledger.send(signal.SIGSTOP, b)
            line += f" two {await median_ms(batches[34:38])},"
            it.ledger.kill(a, b)
            print(f"{line} two dead {await median_ms(batches[38:])}", flush=True)


async def faults():
    """Each round kills, pauses or wipes one or two seats for two seconds, or kills all."""
    seats, rounds = map(int, sys.argv[3:5])
    for name, program in (("etcd", SUPERVISED), ("books", HONEST)):
        chance = random.Random(1)
        async with world(program, seats) as it:
            ledger, began_s = it.ledger, time.monotonic()
            async with it.loaded():
                for turn in range(rounds):
                    fault = ("kill", "pause", "wipe")[turn % 3]
                    hit = chance.sample(ledger.everyone, 1 + turn % 2)
                    hit = ledger.everyone if turn % 12 == 6 else hit
                    if fault == "pause":
                        ledger.send(signal.SIGSTOP, *hit)
                        await asyncio.sleep(2)
                        ledger.send(signal.SIGCONT, *hit)
                    else:
                        ledger.kill(*hit)
                        for folder in (ledger.replicas[each].folder for each in hit if fault == "wipe"):
                            shutil.rmtree(Disk(folder).root)
                            for file in Path(folder).glob("books*"):
                                file.unlink()
                        await asyncio.sleep(2)
                        ledger.start(*hit)
                    await ledger.serving(*ledger.everyone)
            times = sorted([began_s, *it.confirmed_at_s, time.monotonic()])
            gaps = [b - a for a, b in zip(times, times[1:]) if b - a > 1]
            print(f"{seats} seats, {name}: {rounds} rounds in {times[-1] - began_s:.0f} s, {len(it.won)} charges,", end=" ")
            print(f"{len(gaps)} gaps over 1 s, of {sum(gaps):.1f} s in all, wrong: {await it.wrongs()}", flush=True)


asyncio.run(globals()[sys.argv[1]]())
