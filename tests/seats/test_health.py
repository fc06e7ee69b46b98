"""A seat is judged by what the others have seen, and no two can have an honest one blamed."""

import asyncio
import os
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.ledger import cover_draws, health
from blindpair.ledger.calls import Seats, WantCheckpoint, decode_block
from blindpair.ledger.layout import COVER_DREW_AT
from blindpair.ledger.seat import peers as peers_module
from blindpair.ledger.seat.peers import Peers
from blindpair.ledger.seat.pool import Pool
from blindpair.ledger.store import Store
from blindpair.ledger.succession import Signed, Succession, keys_of
from blindpair.ledger.survey import survey
from blindpair.ledger.wire import Standing, State
from blindpair.net.member import background
from blindpair.ops.status import Status, assess_clocks, assess_cover, assess_ledger
from tests.seats.test_disks import put
from tests.seats.test_parts import FIRST, pool_at, seats
from tests.support.books import BareLedger
from tests.support.federation import Federation
from tests.support.ledger import PATIENCE_S, patched
from tests.support.ledger_faults import seated
from tests.support.one_write import logged

KEYS = keys_of(seats(1))
WELL = Standing(State.SERVING, 9, 1, 1000, (), used_bytes=1, applied=9)


def verdict(*standings: Standing | None) -> Status:
    by_group = dict(
        zip("abcdefg", health.judged(dict(zip(KEYS, standings, strict=True))), strict=True)
    )
    assess_ledger(status := Status("test"), by_group)
    assess_clocks(status, by_group, 1000)
    return status


def writing(name: int) -> Standing:
    checkpoint = replace(FIRST, head=replace(FIRST.head, height=9), hash=bytes([name]) * 32)
    return replace(WELL, checkpoints=(Signed(FIRST, {}), Signed(checkpoint, {})))


@pytest.mark.parametrize("honest", [WELL, writing(0)])
def test_two_liars_have_nobody_else_blamed(honest):
    faults = dict.fromkeys(KEYS, State.AWAY)
    status = verdict(*(replace(writing(it), faults=faults) for it in (1, 2)), *[honest] * 5)
    assert (status.problems, status.notes) == ({}, [])


def test_a_seat_that_others_do_not_hear_is_named_whatever_it_says():
    """V-ledger-1. Those that merely lack a quorum are not named."""
    witness = replace(WELL, state=State.NO_QUORUM, faults={KEYS[0]: State.AWAY})
    status = verdict(WELL, None, None, *[witness] * 4)
    assert "down" in status.problems["ledger"]
    assert [note.split()[3] for note in status.notes] == ["a", "b", "c"]


def test_a_ledger_that_a_leaving_seat_keeps_going_is_not_called_down():
    """W-record-1."""
    status = verdict(replace(WELL, state=State.UNSEATED), None, None, *[WELL] * 4)
    assert status.problems["ledger"].endswith("must stay up.")


def test_a_wrong_clock_is_named_and_not_the_right_ones():
    """V-books-5."""
    status = verdict(replace(WELL, clock_s=1060), replace(WELL, clock_s=1010), *[WELL] * 5)
    assert status.problems == {
        "clock": "The clock of the server of a is 60 s fast. Have it follow a time server."
    }
    assert (
        "this machine is 99 s slow" in verdict(*[replace(WELL, clock_s=1099)] * 7).problems["clock"]
    )


@pytest.fixture
async def peers(monkeypatch):
    """Of the first seat, with a clock that the test moves."""
    clock = SimpleNamespace(now_s=100.0, time=lambda: 1000.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(peers_module, "time", clock)
    links = SimpleNamespace(
        signer=SimpleNamespace(public=KEYS[0]), dial=lambda *_: asyncio.Future()
    )
    found = Peers(links, Succession(FIRST), print)
    found.clock = clock
    yield found
    found.close()


async def test_books_that_stand_still_are_seen_and_those_that_follow_late_are_not(peers):
    for height in range(10, 40):
        peers.clock.now_s += 1
        for key, applied in zip(KEYS[1:], (10, height - 9, *[height] * 4), strict=True):
            peers.hear(key, replace(WELL, applied=applied), height)
    assert peers.faults() == {KEYS[1]: State.LAGGING}


@pytest.mark.parametrize(
    ("witnesses", "seconds", "fault"), [(2, 9, None), (6, 2, None), (3, 9, State.UNHEARD)]
)
async def test_a_seat_believes_only_a_lasting_word_of_three(peers, witnesses, seconds, fault):
    for _ in range(seconds):
        peers.clock.now_s += 1
        for key in KEYS[1 : 1 + witnesses]:
            peers.hear(key, replace(WELL, faults={KEYS[0]: State.AWAY}), 9)
    assert peers.own_fault() is fault


@pytest.mark.parametrize(("slowest", "is_spared"), [(9, False), (7, False), (6, True)])
async def test_chores_wait_for_the_slowest_books_but_not_for_a_seat_that_is_away(
    peers, slowest, is_spared
):
    """V-limits-1."""
    pool, place = (
        Pool(SimpleNamespace(height=9, due_seats=None, is_folding=True, bytes_per_s=0), peers),
        pool_at(9, 9)[1],
    )
    pool.stand_at(9, bytes(32), seats(1))
    for key in KEYS[1:]:
        peers.hear(key, replace(WELL, applied=slowest if key == KEYS[1] else 9), 9)
    assert (pool.has_work(), decode_block(pool.propose(place)).is_light) == (
        not is_spared,
        is_spared,
    )
    peers.clock.now_s += 6
    assert pool.has_work()


@pytest.mark.parametrize("is_moving", [True, False])
async def test_chores_do_not_wait_for_books_that_stand_still(peers, is_moving):
    """W-seats-1. Such a seat is heard, as when only its own port is closed."""
    for second in range(25):
        peers.clock.now_s += 1
        behind = replace(WELL, state=State.CATCHING_UP, applied=second * is_moving)
        peers.hear(KEYS[1], behind, 99)
    assert peers.is_any_behind(99) == is_moving


# Each is switched on by a file of its name.
FAULTS = """
import time
from blindpair.ledger.books import table
from blindpair.ledger.seat import journal, peers
def save(self, saved, save=journal.Journal.save):
    while (folder / "hung").exists():
        time.sleep(0.05)
    save(self, saved)
def tell(self, *arguments, tell=peers.Peers.tell):
    if not (folder / "mute").exists():
        tell(self, *arguments)
def sealed(row, sealed=table._sealed):
    return sealed(row._replace(at_s=1) if row.key == b"odd" and (folder / "odd").exists() else row)
journal.Journal.save, peers.Peers.tell, table._sealed = save, tell, sealed
"""


async def until_status(rig, holds) -> None:
    """As the office would judge."""
    members = Seats.of(rig.ledger.config).members
    async with asyncio.timeout(PATIENCE_S):
        while True:
            said = await survey(rig.ledger.settings.credentials, members)
            status = verdict(*health.judged(dict(zip(dict(members).values(), said, strict=True))))
            status.problems.pop("clock", None)
            if holds(status):
                return
            await asyncio.sleep(0.5)


def names(state: State, *groups: str):
    notes = [f"The replica of {name} does not serve: {state.value}." for name in groups]
    return lambda status: status.notes == notes and "ledger" in status.problems


async def test_the_status_names_mute_seats_hung_disks_and_books_that_differ(tmp_path):
    """V-ledger-1, V-ledger-7 and S-3."""
    async with seated(tmp_path, patched(FAULTS)) as rig, Store(rig.ledger.settings) as store:

        def switch(fault: str, *indexes: int) -> None:
            for index in rig.ledger.everyone:
                mark = rig.ledger.folder(index) / fault
                mark.touch() if index in indexes else mark.unlink(missing_ok=True)

        async def write() -> None:
            while True:
                await asyncio.gather(store.put("key", os.urandom(1)), return_exceptions=True)

        await put(rig)  # A checkpoint can be wanted only some seconds after the first block.
        switch("mute", 6)
        await until_status(rig, names(State.UNHEARD, "g"))
        await logged(rig, 6, State.UNHEARD.value)
        switch("mute"), switch("hung", 0, 1, 2)
        async with background(write()):
            await until_status(rig, names(State.STALLED, "a", "b", "c"))
        switch("hung"), switch("odd", 0, 1, 2)
        await until_status(rig, lambda status: not status.problems)
        await put(rig, "odd")
        await store.line.call(WantCheckpoint(), PATIENCE_S)
        await until_status(rig, lambda it: "a, b, c against d, e, f, g" in str(it.problems))
        await logged(rig, 0, "BooksDiffer")


async def test_a_cover_node_that_has_stopped_is_named_although_another_draws(tmp_path):
    """V-operators-4. Each issuer notes its own, beside what an earlier release has left."""
    store, status = BareLedger(tmp_path).issuer.store, Status("test")
    await store.put(COVER_DREW_AT, encode(5))
    assert cover_draws.times_in((await store.get(COVER_DREW_AT)).value) == {cover_draws.ANY_NODE: 5}
    await cover_draws.note(store, [f"{it:064x}" for it in range(99)], status.at_s - 9999)
    await cover_draws.note(store, [f"{1:064x}"], status.at_s)
    times = cover_draws.times_in((await store.get(COVER_DREW_AT)).value)
    by_node = {name: times[cover_draws.name_of(f"{at:064x}")] for at, name in enumerate("ab")}
    assess_cover(status, Federation().config, 2, 9, status.at_s, None, by_node)
    assert status.problems["cover"].endswith("by the node of a.")
