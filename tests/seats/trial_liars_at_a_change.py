import asyncio, contextlib, time
from blindpair.base.errors import Unavailable
from blindpair.ledger.store import Store
from blindpair.net.member import background
from blindpair_lab.cheating.seats import LIES
from tests.support.one_write import patiently
from tests.support.seats import *
from tests.support.seat_trials import LIARS

# "hides": no votes; says that it serves to all but one honest seat that is not about to propose;
# gives no block or piece, only the last change, and no signature of a checkpoint.
HIDES = """
if given["index"] in %r:
    from msgspec.structs import replace
    from blindpair.ledger import wire
    from blindpair_lab.cheating.seats import LyingSeat
    class Seat(LyingSeat):
        def _tell(self, message, seats=None):
            if self.lie != "hides" or self._idle:
                return super()._tell(message, seats)
            it, keys = self.voting.agreement, self.succession.keys
            near = {keys[(it._height + max(0, it._round) + k) %% 7] for k in (-1, 0, 1)}
            victim = next(k for i, k in enumerate(keys) if k not in near and i not in %r and i > 2)  if any(k not in near and i not in %r and i > 2 for i, k in enumerate(keys)) else None
            for seat in self.peers.diallers:
                state = wire.State.FULL if seat == victim else wire.State.SERVING
                ours = self.standing()
                self._tell_truly(replace(ours, state=state, checkpoints=ours.checkpoints[:1]), (seat,))
        async def _answer(self, seat, request):
            found = await super()._answer(seat, request)
            if self.lie != "hides":
                return found
            return found[-1:] if isinstance(request, wire.AskChanges) and found else None
""" % ((tuple(LIARS),) * 3)

async def test_liars(tmp_path):
    with LocalSeats(tmp_path, patched(HIDES), checkpoint_bytes=50_000) as l:
        done = [0]
        async def count(store):
            e = await store.get("n"); n = int(e.value.split()[0]) if e else 0
            assert done[0] <= n, (done, n)
            done[0] = n
            if await store.compare_and_set("n", e.version if e else 0, b"%d " % (n + 1) + bytes(3000)):
                done[0] = n + 1
        async def load(store):
            while True:
                with contextlib.suppress(Unavailable):
                    await count(store)
                await asyncio.sleep(0.1)
        l.start(*EVERYONE); await l.serving(*EVERYONE)
        honest = [i for i in range(6) if i not in LIARS]
        async with Store(l.settings) as store, background(load(store)):
            for n, lie in enumerate(("hides", *LIES, "hides", "hides")):
                for i in LIARS: (l.folder(i) / "lie").write_text(lie)
                t, at = time.time(), honest[n % len(honest)]
                amendment = l.amend_seat(at)
                l._running[7] = l._running.pop(at); l.start(at)
                async with l.line() as line:
                    await patiently(lambda: line.call(amendment, 1.0))
                try:
                    await l.serving(at)
                except TimeoutError:
                    for i in EVERYONE: print(i, (l.folder(i) / "status.json").read_text()[:130])
                    raise
                l.kill(7)
                goal = done[0] + 5
                async with asyncio.timeout(60):
                    while done[0] < goal: await asyncio.sleep(0.1)
                print(lie, "at", at, round(time.time() - t, 1), done, flush=True)
                for log in tmp_path.glob("*/log"):
                    said = log.read_text()
                    assert not any(w in said for w in ("Traceback", "Bug", "BadDisk", "Forked")), (log, said[-2000:])
