"""A seat's parts, without processes."""

import asyncio
import contextlib
import random
import threading
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer
from blindpair.ledger.agreement.interface import Head as Place
from blindpair.ledger.agreement.messages import VOTE, Certificate, Saved, Step, ballot
from blindpair.ledger.books import Damaged
from blindpair.ledger.calls import Block, Head, Seats, block_name, decode_block
from blindpair.ledger.credentials import Holder
from blindpair.ledger.seat import node
from blindpair.ledger.seat.disk import Disk, DiskFault, Part, Worker
from blindpair.ledger.seat.founding import found_seat
from blindpair.ledger.seat.guests import Guest
from blindpair.ledger.seat.journal import Journal
from blindpair.ledger.seat.pool import CLOCK_SLACK_S, Pool
from blindpair.ledger.seat.status import read_status
from blindpair.ledger.succession import (
    SEATS_FILE,
    Checkpoint,
    Decision,
    Signed,
    Succession,
    keys_of,
)
from blindpair.net.member import background
from tests.support.ledger import LocalLedger
from tests.support.ledger_faults import flip
from tests.support.waiting import eventually

SIGNERS = [Signer(bytes([each]) * 32) for each in range(14)]
LEDGER = bytes(32)


def seats(version):
    """Each version replaces the oldest seat."""
    return Seats(version, tuple(("a:1", each.public) for each in SIGNERS[version - 1 :][:7]))


FIRST = Checkpoint(Head(0, b"", 0, seats(1)), LEDGER, 1000, bytes(32))


def decision(height, version=1, by=range(5), calls=()):
    block = encode(Block(height, bytes(32), 0, seats(version), [*calls]))
    subject = height, bytes(32), 0, block_name(block)
    content = ballot(LEDGER, Step.PRECOMMIT, *subject)
    signatures = {SIGNERS[at].public: SIGNERS[at].sign(VOTE, content) for at in by}
    return Decision(block, Certificate(*subject, signatures))


def signed(succession, height, version, by):
    checkpoint = replace(FIRST, head=Head(height, bytes(32), 0, seats(version)))
    each = (succession.sign(SIGNERS[at], checkpoint).signatures for at in by)
    return Signed(checkpoint, {key: it for one in each for key, it in one.items()})


def test_a_change_of_seats_needs_a_quorum_of_the_seats_before_it(tmp_path):
    succession = Succession(FIRST)
    other = replace(decision(5, 2), block=decision(5, 3).block)
    for false in (decision(5, 2, range(4)), decision(5, 2, range(3, 8)), other):
        assert not succession.learn([false])
    assert succession.learn([decision(5, 2), decision(9, 3, range(1, 6)), decision(12, 4)])
    assert succession.seats == seats(3)  # Two of the last one's signers had left.
    assert not succession.learn([decision(5, 2, range(2, 7))])
    succession.save(tmp_path)
    assert Succession.read(tmp_path).seats == seats(3)
    flip(tmp_path / SEATS_FILE, 60)
    with pytest.raises(BadInput, match="is damaged"):
        Succession.read(tmp_path)


def test_no_change_of_seats_can_be_left_out():
    """Or its learner would trust no checkpoint from that term."""
    succession, first, second = Succession(FIRST), decision(5, 2), decision(9, 3, range(1, 6))
    assert not succession.learn([second])
    assert succession.learn([first, second])
    assert succession.is_certified(succession.sift(signed(succession, 7, 2, range(1, 6))))


def test_a_checkpoint_counts_only_by_the_seats_of_its_height():
    succession = Succession(FIRST, [decision(5, 2)])

    def counts(*terms):
        return succession.is_certified(succession.sift(signed(succession, *terms)))

    assert counts(4, 1, range(5))
    assert counts(5, 2, range(3, 8))
    assert not counts(4, 1, range(4))
    assert not counts(5, 1, range(7))
    assert not counts(5, 2, range(5))
    assert not counts(5, 7, range(6, 13))


def test_no_flipped_bit_makes_the_journal_give_other_content(tmp_path):
    """It may give less, as an older disk would."""
    blocks, saved = [decision(at, calls=[bytes(900)]) for at in range(1, 9)], Saved(True, 9, 3)
    with contextlib.closing(Journal(tmp_path, FIRST)) as journal:
        for each in blocks:
            journal.append(each)
        journal.save(saved)
    image, found_damaged = (file := tmp_path / "journal.db").read_bytes(), 0
    places = [*range(108), *(at for at, byte in enumerate(image) if byte and at % 7 == 0)]
    for place in places:
        for each in tmp_path.iterdir():
            each.unlink()
        file.write_bytes(image)
        flip(file, place, 1 << random.randrange(8))
        try:
            with contextlib.closing(Journal(tmp_path, FIRST)) as journal:
                assert journal.saved in (saved, None)
                assert (found := journal.since(1)) == blocks[: len(found)]
                journal.since(journal.height)
                journal.append(decision(9))
        except Damaged:
            found_damaged += 1
    assert found_damaged > len(places) / 2


def test_the_journal_of_another_ledger_is_damaged(tmp_path):
    with contextlib.closing(Journal(tmp_path, FIRST)) as journal:
        journal.save(Saved(True))
    with pytest.raises(Damaged):
        Journal(tmp_path, replace(FIRST, hash=b"1" * 32))


def test_the_journal_drops_only_blocks_well_before_its_checkpoint(tmp_path):
    with contextlib.closing(Journal(tmp_path, FIRST)) as journal:
        for height in range(1, 131):
            journal.append(decision(height, by=()))
            if height == 110:
                journal.rebase(signed(Succession(FIRST), 100, 1, ()))
        assert journal.since(36) == []
        assert len(journal.since(37)) == 130 - 36


def test_a_seat_is_founded_once(tmp_path):
    """Or a founder that had lost its disk would count as whole again."""
    with LocalLedger(tmp_path) as ledger:
        disk = Disk(ledger.folder(0))
        first = (
            disk.path(Part.CHECKPOINTS).rename(tmp_path / "kept") / ledger.succession.ledger.hex()
        )
        with pytest.raises(BadInput, match="founded already"):
            found_seat(disk.folder, first)
        (disk.folder / SEATS_FILE).unlink()  # as after a kill before its last step
        found_seat(disk.folder, first)
        with contextlib.closing(Journal(disk.path(Part.JOURNAL), ledger.succession.first)) as it:
            assert it.saved == Saved(True)
        assert len([*disk.folder.glob("former-disk-*")]) == 1


@pytest.mark.parametrize(
    ("error", "damaged"),
    [(Damaged(), (Part.JOURNAL,)), (OSError(5, ""), (Part.JOURNAL,)), (OSError(28, ""), ())],
)
async def test_after_a_fault_a_worker_does_nothing_more(error, damaged):
    """Or a vote could be synced without the block before it."""

    def fail():
        raise error

    ended, done = asyncio.Future[DiskFault](), []
    worker = Worker(ended.set_result, Part.JOURNAL)
    failed, later = worker.begin(fail), worker.begin(done.append, "a vote")
    assert (await ended).damaged == damaged
    await worker.close()
    assert (done, failed.done(), later.done()) == ([], False, False)


async def test_a_guest_that_gives_up_on_its_jobs_still_has_one_at_a_time():
    guest, worker, may_end, begun = Guest(1, 8), Worker(None, Part.BOOKS), threading.Event(), []

    def job():
        begun.append(1)
        may_end.wait()

    for _ in range(5):
        waiting = asyncio.create_task(guest.work(worker, job))
        await eventually(lambda: begun)
        await asyncio.sleep(0.01)
        waiting.cancel()
    may_end.set()
    await worker.begin(begun.append, "another's")
    assert begun == [1, "another's"]


def pool_at(height, applied, due=1, away=0):
    keeper = SimpleNamespace(height=applied, due_seats=seats(due), is_folding=False, bytes_per_s=0)
    voters = set(keys_of(seats(1))[: 7 - away])
    pool = Pool(keeper, SimpleNamespace(clock_s=lambda: 1000.0, voters=lambda: voters))
    pool.stand_at(height, bytes(32), seats(1))
    return pool, Place(height, bytes(32), keys_of(seats(1)))


def test_a_holder_with_many_calls_keeps_no_other_out_of_a_block():
    pool, place = pool_at(3, 3)
    with contextlib.ExitStack() as held:
        for number in range(300):
            held.enter_context(pool.holding(Holder("issuer"), number.to_bytes(2) * 100))
        for number in range(3):
            held.enter_context(
                pool.holding(Holder("registry", str(number)), bytes([number]) * (5 << 20))
            )
        held.enter_context(pool.holding(Holder("gateway"), b"a charge"))
        calls = decode_block(block := pool.propose(place)).calls
        assert calls[0] == b"a charge"
        assert pool.is_valid(place, block)
        pool.decided(block)
        with pool.holding(Holder("gateway"), b"a charge"):  # It reaches us again, late.
            assert b"a charge" not in decode_block(pool.propose(place)).calls
    assert not pool.has_work()


def test_a_block_needs_our_time_and_seats_that_our_present_books_call_due():
    pool, place = pool_at(3, 3, due=2)
    block = decode_block(pool.propose(place))
    assert pool.has_work()
    assert block.seats == seats(2)
    assert pool.is_valid(place, encode(block))
    assert not pool_at(3, 2, due=2)[0].is_valid(place, encode(block))
    late = {"at_s": 999 - CLOCK_SLACK_S}
    for wrong in (late, {"seats": seats(3)}, {"calls": [b""]}, {"height": 5}, {"previous": b""}):
        assert not pool.is_valid(place, encode(replace(block, **wrong)))
    assert not pool.is_valid(place, b"no block")


@pytest.mark.parametrize(("due", "away"), [(3, 0), (2, 2)])
def test_a_change_of_two_seats_or_one_that_leaves_no_quorum_waits(due, away):
    pool, place = pool_at(3, 3, due, away)
    assert not pool.has_work()
    assert decode_block(pool.propose(place)).seats == seats(1)


async def test_a_seat_that_is_alone_says_why_it_does_not_serve_and_stops_when_told(tmp_path):
    with LocalLedger(tmp_path) as ledger, mock.patch("sys.setswitchinterval"):
        settings = node.Settings(str(folder := ledger.folder(0)), ledger.replicas[0].listen)
        for _ in range(2):
            (folder / "status.json").unlink(missing_ok=True)
            async with background(node.run(settings)):
                await eventually(lambda: (it := read_status(folder)) and it.state == "catching_up")
        status = read_status(folder)
        assert [*status.seats.values()][1:] == ["away"] * 6


async def test_a_worker_that_has_closed_does_no_work_and_raises_nothing():
    done, worker = [], Worker(pytest.fail, Part.BOOKS)
    await worker.close()
    assert not worker.begin(done.append, 1).done()
    assert done == []
