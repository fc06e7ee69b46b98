"""The agreement keeps its promises under seeded faults, and the schedules catch planted ones."""

import pytest

from tests.support.agreement.planted import PLANTED
from tests.support.agreement.schedules import SCHEDULES, three_bad_disks
from tests.support.agreement.world import Broken, Disk, World, cheap_signatures


@pytest.fixture(autouse=True)
def _cheap_signatures():
    with cheap_signatures():
        yield


@pytest.mark.parametrize("first", range(3))
@pytest.mark.parametrize(
    ("schedule", "seeds"), [("storm", 30), ("duel", 24), ("stall", 12), ("amnesia", 30)]
)
def test_no_promise_is_broken_by_two_faults(schedule, seeds, first):
    for seed in range(first, seeds, 3):
        assert SCHEDULES[schedule](seed).record.confirmed >= 3


def test_three_bad_disks_lose_nothing_or_stop_the_ledger_once_anyone_can_know():
    outcomes = {three_bad_disks(seed).outcome for seed in range(24)}
    assert {"3 old: seats stopped", "3 old: a caller stopped it"} <= outcomes
    assert {it for it in outcomes if it.startswith("1 old")} == {"1 old: nothing lost"}


CAUGHT_BY = {
    "SmallerQuorum": ("duel", "agreement"),
    "SilenceShrinksTheQuorum": ("duel", "agreement"),
    "CountsSeatsFromTheMessage": ("duel", "agreement"),
    "TakesPrevotesForPrecommits": ("duel", "agreement"),
    "StopsOnABareWord": ("duel", "no stop"),
    "NoLock": ("duel", "agreement"),
    "UnlocksWithoutProof": ("duel", "agreement"),
    "UnlocksForOlderPrevotes": ("duel", "agreement"),
    "LocksOnLateVotes": ("stall", "progress"),
    "ProposesWithoutItsValidBlock": ("duel", "progress"),
    "VotesForInvalidBlocks": ("duel", "validity"),
    "SignsBeforeTheSync": ("duel", "one vote"),
    "RestartsInTheSameRound": ("duel", "one vote"),
    "ForgetsItsLock": ("amnesia", "caught up"),
    "CountsAnEmptyDiskAsWhole": ("amnesia", "caught up"),
    "VotesBeforeCatchingUp": ("amnesia", "caught up"),
    "CatchesUpWithThree": ("amnesia", "caught up"),
    "CatchesUpInHeightOnly": ("amnesia", "caught up"),
    "BelievesReplayedStatuses": ("amnesia", "caught up"),
    "ReadsPastItsLock": ("amnesia", "caught up"),
    "FollowsOneSeatToItsRound": ("stall", "progress"),
    "NeverResends": ("amnesia", "progress"),
    "NeverIdle": ("storm", "silence"),
    "KeepsEveryBlock": ("duel", "bounded memory"),
    "IgnoresForks": ("three_bad_disks", "loud|validity"),
}
# These save time, where few seeds catch a fault.
FIRST_SEEDS = {"TakesPrevotesForPrecommits": 20, "UnlocksForOlderPrevotes": 20}


@pytest.mark.parametrize("fault", PLANTED)
def test_a_planted_fault_is_caught(fault):
    schedule, promise = CAUGHT_BY[fault]

    def play():
        for seed in range(200):
            SCHEDULES[schedule](FIRST_SEEDS.get(fault, 0) + seed, PLANTED[fault])

    with pytest.raises(Broken, match=f"^({promise}):"):
        play()


@pytest.mark.parametrize("disks", [("old", "old"), ("old", "empty"), ("empty", "old")])
def test_three_seats_lose_nothing_to_two_bad_disks_while_the_third_is_late(disks):
    world = World(0, seats=3)
    world.start()
    assert world.write(5)
    *bad, sound = world.seats.values()
    old = [it.disk.copy() for it in bad]
    assert world.write(5)
    for seat, disk, copy in zip(bad, disks, old, strict=True):
        seat.spoil(copy if disk == "old" else Disk())
    world.isolate([sound.public], 10)
    world.start()
    assert world.write(10) is None
    assert world.write(5)
    assert all(it.head_at(2) == world.record.chain[2] for it in bad)


@pytest.mark.parametrize("fault", ["killed", "paused", "slow disk"])
@pytest.mark.parametrize("pair", [(0, 1), (1, 2), (2, 3), (3, 4), (2, 4)])
def test_no_write_waits_a_second_for_two_seats_that_are_50_ms_away(pair, fault):
    """In the world's own time, so a busy machine cannot fail it."""
    world = World(0)
    world.start()
    world.least_s = world.most_s = 0.025
    for seat in world.seats.values():
        seat.sync_s = 0.01
    assert world.write(5)
    for seat in (world.seats[world.first.seats[at]] for at in pair):
        match fault:
            case "killed":
                seat.crash()
            case "paused":
                seat.paused_until_s = 1e6
            case _:
                seat.sync_s = 2
    for _ in range(25):
        world.call()
        world.run(0.09)
    world.run(1)
    assert max(world.record.calls[call] - at_s for call, at_s in world.calls.items()) < 1


@pytest.mark.parametrize("killed", [0, 2])
def test_copies_of_a_large_block_do_not_crowd_narrow_links(killed):
    """Each link takes a second for a block, which is four times the first timeout."""
    world = World(0)
    world.block_s = 1
    world.start()
    for seat in world.running()[:killed]:
        seat.crash()
    assert all(world.write(5) for _ in range(7))


@pytest.mark.parametrize("seats", [1, 3, 4, 6, 7, 16])
def test_a_ledger_of_any_size_serves_with_a_quorum_and_never_with_less(seats):
    world = World(0, seats=seats)
    *present, last = [*world.seats.values()][: 2 * seats // 3 + 1]
    for seat in (*present, last):
        seat.start()
    assert world.write(10)
    last.crash()
    assert world.write(10) is None
    last.start()
    assert world.write(10)
