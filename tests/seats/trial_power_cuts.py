import asyncio, contextlib, random, os, time
import pytest
from blindpair.base.errors import Unavailable
from blindpair.ledger.store import Store
from blindpair.ledger.succession import Succession
from blindpair.net.member import background
from tests.support.one_write import patiently
from tests.support.seats import *

POWER = """
import random, time
from blindpair.ledger.seat import journal, checkpoints
from blindpair.ledger import succession
mark = folder / "synced"
put, init = journal.Journal._put, journal.Journal.__init__
def _put(self, height, message, *, is_synced):
    time.sleep(random.random() ** 8 * 0.05)
    put(self, height, message, is_synced=is_synced)
    if is_synced:
        (folder / "s").write_text(str(self.height)); os.rename(folder / "s", mark)
def _init(self, path, first):
    init(self, path, first)
    self._run("delete from entries where height > ?", int(mark.read_text()) if mark.exists() else 0)
    self.close(); init(self, path, first)
journal.Journal._put, journal.Journal.__init__ = _put, _init
def slow(owner, name):
    step = getattr(owner, name)
    def it(*a):
        r = step(*a); time.sleep(random.random() * 0.4); return r
    setattr(owner, name, it)
slow(succession.Succession, "save"); slow(checkpoints, "shelve"); slow(journal.Journal, "rebase")
"""

async def test_power(tmp_path):
    r = random.Random(int(os.environ["SEED"])); end = time.time() + int(os.environ["FOR"])
    with LocalSeats(tmp_path, patched(POWER), checkpoint_bytes=100_000) as l:
        done = [0]
        async def count(store):
            e = await store.get("n"); n = int(e.value.split()[0]) if e else 0
            assert done[0] <= n, (done, n)
            done[0] = n
            if await store.compare_and_set("n", e.version if e else 0, b"%d " % (n + 1) + bytes(9000)):
                done[0] = n + 1
        async def load(store):
            while True:
                with contextlib.suppress(Unavailable):
                    await count(store)
        leaver, rounds, amendment, at = None, 0, None, -1
        while time.time() < end:
            rounds += 1
            away = r.sample([i for i in EVERYONE if i != at], 2)
            up = [i for i in EVERYONE if i not in away]
            change = leaver is None and r.random() < 0.6
            if change: up = list(EVERYONE)
            def start_leaver():
                l.replicas.append(leaver); l.start(7); l.replicas.pop()
            l.start(*up)
            if leaver: start_leaver()
            async with Store(l.settings) as store:
                t = time.time()
                for _ in range(3): await patiently(lambda: count(store))
                print(rounds, "away", [] if change else away, "at", at, "took", round(time.time() - t, 1), done, flush=True)
                if leaver and all(Succession.read(l.folder(i)).seats.version == l.config.version for i in up):
                    await l.serving(at)
                    for _ in range(3): await patiently(lambda: count(store))
                    leaver, at = None, -1
                elif leaver and (at not in away):
                    l.start(*away); await l.serving(at)
                async with background(load(store)):
                    if change:
                        at = r.randrange(6); leaver = l.replicas[at]
                        amendment = l.amend_seat(at)
                        l._running[7] = l._running.pop(at); l.start(at)
                        async with l.line() as line:
                            await patiently(lambda: line.call(amendment, 1.0))
                        await asyncio.sleep(r.random() * 0.5)
                    else:
                        await asyncio.sleep(r.random() * 1.5)
                    l.kill(*list(l._running))
            for log in tmp_path.glob("*/log"):
                said = log.read_text()
                assert not any(w in said for w in ("Traceback", "Bug", "BadDisk", "Forked")), said[-2000:]
        print("version", l.config.version)
