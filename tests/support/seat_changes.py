"""Two long trials of the seats around a change of seats. `seat_trials.py` runs them.

Their load is one counter, each of whose readings must have every step that was confirmed.
"""

import asyncio
import contextlib
import random
from pathlib import Path

from blindpair.base.errors import Unavailable
from blindpair.ledger.store import ABSENT, Store
from blindpair.ledger.succession import Succession
from blindpair.net.member import background
from blindpair_lab.cheating.seats import LIES
from tests.support.ledger import EVERYONE, SEATS, LocalLedger, patched
from tests.support.waiting import eventually, patiently

_LIARS = (0, 4)
_LEAVER = SEATS  # where the process of a seat that is being replaced is kept

# A start takes away the blocks that were not synced. Each step that must last is followed by a
# pause, so that kills fall between them.
_POWER_CUTS = """
import random, time
from blindpair.ledger import succession
from blindpair.ledger.seat import checkpoints, journal
mark, put, begin = folder / "synced", journal.Journal._put, journal.Journal.__init__
def noting(self, height, message, *, is_synced):
    time.sleep(random.random() ** 8 * 0.05)
    put(self, height, message, is_synced=is_synced)
    if is_synced:
        (draft := folder / "syncing").write_text(str(self.height))
        draft.rename(mark)
def forgetting(self, *arguments):
    begin(self, *arguments)
    self._run("delete from entries where height > ?", int(mark.read_text()) if mark.exists() else 0)
    self.close()
    begin(self, *arguments)
journal.Journal._put, journal.Journal.__init__ = noting, forgetting
def pause_after(owner, name):
    step = getattr(owner, name)
    setattr(owner, name, lambda *it: (step(*it), time.sleep(random.random() * 0.4))[0])
pause_after(succession.Succession, "save")
pause_after(checkpoints, "shelve")
pause_after(journal.Journal, "rebase")
"""

# One more lie, "hides": it never votes, and tells one honest seat that it is full and the others
# that it serves. It gives no block, piece or signature of a checkpoint, and only the last change.
_HIDING = f"""
from msgspec.structs import replace
from blindpair.ledger import wire
from blindpair_lab.cheating.seats import LyingSeat
class Hiding(LyingSeat):
    def _tell(self, message, seats=None):
        if self.lie != "hides" or self._idle:
            return super()._tell(message, seats)
        it, keys, ours = self.voting.agreement, self.succession.keys, self.standing()
        near = [(it._height + max(0, it._round) + step) % 7 for step in (-1, 0, 1)]
        victims = [keys[at] for at in range(3, 7) if at not in (*near, *{_LIARS})][:1]
        for seat in self.peers.diallers:
            state = wire.State.FULL if seat in victims else wire.State.SERVING
            self._tell_truly(replace(ours, state=state, checkpoints=ours.checkpoints[:1]), (seat,))
    async def _answer(self, seat, request):
        found = await super()._answer(seat, request)
        if self.lie != "hides":
            return found
        return found[-1:] if isinstance(request, wire.AskChanges) and found else None
if given["index"] in {_LIARS}:
    Seat = Hiding
"""


class _Counter:
    def __init__(self, padding_bytes: int) -> None:
        self.confirmed, self._padding = 0, bytes(padding_bytes)

    async def step(self, store: Store) -> None:
        entry = await store.get("counter")
        count = int(entry.value.split()[0]) if entry else 0
        assert count >= self.confirmed, "a confirmed step is lost"
        self.confirmed, value = count, b"%d %s" % (count + 1, self._padding)
        self.confirmed += await store.compare_and_set(
            "counter", entry.version if entry else ABSENT, value
        )

    async def run(self, store: Store, pause_s: float = 0.0) -> None:
        while True:
            with contextlib.suppress(Unavailable):
                await self.step(store)
            await asyncio.sleep(pause_s)

    async def three_steps(self, store: Store) -> None:
        for _ in range(3):
            await patiently(lambda: self.step(store))


async def _replace(ledger: LocalLedger, index: int) -> None:
    amendment = ledger.amend_seat(index)
    ledger._running[_LEAVER] = ledger._running.pop(index)
    ledger.start(index)
    async with ledger.line() as line:
        await patiently(lambda: line.call(amendment, 1.0))


def _assert_unharmed(folder: Path) -> None:
    for said in (log.read_text() for log in folder.glob("*/log")):
        assert not any(it in said for it in ("Traceback", "Bug", "BadDisk", "Forked")), said[-2000:]


async def liars_at_each_change(folder: Path) -> str:
    counter, lies = _Counter(3000), ("hides", *LIES, "hides", "hides")
    honest = [each for each in EVERYONE[:-1] if each not in _LIARS]
    with LocalLedger(folder, patched(_HIDING), checkpoint_bytes=50_000) as ledger:
        ledger.start(*EVERYONE)
        await ledger.serving(*EVERYONE)
        async with Store(ledger.settings) as store, background(counter.run(store, 0.1)):
            for turn, lie in enumerate(lies):
                for index in _LIARS:
                    (ledger.folder(index) / "lie").write_text(lie)
                await _replace(ledger, index := honest[turn % len(honest)])
                await ledger.serving(index)
                ledger.kill(_LEAVER)
                goal = counter.confirmed + 5
                await eventually(lambda: counter.confirmed >= goal)  # noqa: B023
                _assert_unharmed(folder)
    return f"{len(lies)} seats replaced; all {counter.confirmed} confirmed steps kept"


async def power_cuts(seed: int, rounds: int, folder: Path) -> str:
    """All seven lose power in each round, often just after an amendment. Then two stay away."""
    draws, counter, leaver, index = random.Random(seed), _Counter(9000), None, -1
    with LocalLedger(folder, patched(_POWER_CUTS), checkpoint_bytes=100_000) as ledger:
        for _ in range(rounds):
            away = draws.sample([each for each in EVERYONE if each != index], 2)
            is_change = leaver is None and draws.random() < 0.6
            ledger.start(*(up := [each for each in EVERYONE if is_change or each not in away]))
            if leaver:
                ledger.replicas.append(leaver)
                ledger.start(_LEAVER)
                ledger.replicas.pop()
            async with Store(ledger.settings) as store:
                await counter.three_steps(store)
                known = {Succession.read(ledger.folder(each)).seats.version for each in up}
                if leaver and known == {ledger.config.version}:
                    await ledger.serving(index)
                    await counter.three_steps(store)
                    leaver, index = None, -1
                elif leaver:
                    ledger.start(*away)
                    await ledger.serving(index)
                async with background(counter.run(store)):
                    if is_change:
                        leaver = ledger.replicas[index := draws.randrange(SEATS - 1)]
                        await _replace(ledger, index)
                    await asyncio.sleep(draws.random() * (0.5 if is_change else 1.5))
                    ledger.kill(*list(ledger._running))
            _assert_unharmed(folder)
    changes = ledger.config.version - 1
    return f"{rounds} cuts, {changes} changes; all {counter.confirmed} confirmed steps kept"
