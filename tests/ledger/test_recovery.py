"""The supervisors' decisions, with no processes: each plan, then random schedules of faults."""

import contextlib
import random
from collections.abc import Iterator
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import records
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.meter import decode_meter
from blindpair.ledger.replica import recovery
from blindpair.ledger.replica.etcd import Disk, is_suitable
from blindpair.ledger.replica.recovery import Past, Report, Step
from blindpair.ledger.replica.wal import (
    Log,
    Reach,
    reach_past_damage,
    read_log,
    readable_end,
    written_reach,
)
from tests.support.known_bugs import known_bug
from tests.support.log_copy import encode_segments

RESUME, WAIT, STAND_IN, OPERATOR = Step.RESUME, Step.WAIT, Step.STAND_IN, Step.WAIT_FOR_OPERATOR
SCHEDULES = 500
STARTS = (Step.FOUND, RESUME, STAND_IN)
BLANK = Report(bytes(32), None, Past.UNKNOWN)
NEW = replace(BLANK, past=Past.FOUNDING)
JOINING = replace(BLANK, past=Past.HANDED_OVER)


def disk(member: int, term: int, index: int, voters: tuple[int, ...] = (1, 2, 3)) -> Report:
    return replace(BLANK, log=Log(member, term, index, frozenset(voters), frozenset()))


def steps(*given_reports: Report | None) -> list[Step]:
    reports = {index: each for index, each in enumerate(given_reports) if each}
    for index in reports:
        if recovery.next_step(index, reports) is Step.AGREE:
            reports[index] = replace(reports[index], agreed=recovery.tickets(reports))
    return [recovery.next_step(index, reports) for index in reports]


def snapshotted(report: Report) -> Report:
    assert report.log
    return replace(report, log=replace(report.log, snapshot_at=8, snapshot_term=2))


def without_first(report: Report) -> Report:
    return replace(report, written_off=0)


PLANS = {
    "founding": ((NEW, NEW, NEW), [Step.FOUND] * 3),
    "the furthest two": ((disk(1, 2, 5), disk(2, 2, 9), disk(3, 2, 7)), [WAIT, RESUME, RESUME]),
    "term first": ((disk(1, 3, 5), disk(2, 2, 9), disk(3, 2, 7)), [RESUME, RESUME, WAIT]),
    "one wiped": ((disk(1, 2, 9), BLANK, disk(3, 2, 7)), [RESUME, WAIT, RESUME]),
    "an ex-member's disk": ((disk(1, 2, 9), disk(8, 2, 8), disk(3, 2, 7)), [RESUME, WAIT, RESUME]),
    "a learner cannot lead": (
        (disk(1, 2, 9, (2, 3)), disk(2, 2, 8, (2, 3)), disk(3, 2, 8, (2, 3))),
        [WAIT, RESUME, RESUME],
    ),
    "wiped during a join": ((JOINING, BLANK, disk(3, 2, 8, (2, 3))), [WAIT, STAND_IN, RESUME]),
    "a helper that cannot start": (
        (disk(1, 2, 9), replace(disk(2, 2, 8), will_not_start=True), disk(3, 2, 7)),
        [RESUME, WAIT, RESUME],
    ),
    "an equal log that can start": (
        (replace(disk(1, 2, 9), will_not_start=True), disk(2, 2, 9), disk(3, 2, 7)),
        [WAIT, RESUME, RESUME],
    ),
    "the furthest log, though it will not start": (
        (replace(disk(1, 2, 9), will_not_start=True), disk(2, 2, 8), disk(3, 2, 7)),
        [RESUME, RESUME, WAIT],
    ),
    "no second disk is given up": (
        (disk(1, 2, 9), replace(disk(2, 2, 9), will_not_start=True), BLANK),
        [RESUME, WAIT, STAND_IN],
    ),
    "a helper that keeps its database, though it must wait for room": (
        (snapshotted(disk(1, 2, 9)), replace(disk(2, 2, 8), will_not_start=True), disk(3, 2, 7)),
        [RESUME, RESUME, WAIT],
    ),
    "and no copy in its place during a join": (
        (disk(1, 2, 9), replace(disk(2, 2, 8), will_not_start=True), JOINING),
        [RESUME, RESUME, WAIT],
    ),
    "a log that is damaged from its start, and went furthest": (
        (disk(1, 2, 9), replace(BLANK, past_damage=(2, 10)), disk(3, 2, 9)),
        [OPERATOR] * 3,
    ),
    "a damaged log that a later term has overtaken": (
        (disk(1, 3, 8), replace(disk(2, 2, 5), past_damage=(2, 10)), disk(3, 2, 7)),
        [RESUME, WAIT, RESUME],
    ),
    "a commit that the furthest log has": (
        (disk(1, 2, 9), replace(BLANK, committed=(2, 9)), disk(3, 2, 7)),
        [RESUME, WAIT, RESUME],
    ),
    "a commit that a deposed leader's longer log lacks": (
        (disk(1, 2, 7), replace(BLANK, committed=(3, 9)), disk(3, 2, 20)),
        [OPERATOR] * 3,
    ),
    "a commit that only a copy shared": (
        (disk(1, 2, 7), replace(BLANK, committed=(2, 9)), replace(JOINING, copied_at=6)),
        [RESUME, STAND_IN, WAIT],
    ),
    "two wiped": ((disk(1, 2, 9), BLANK, BLANK), [OPERATOR] * 3),
    "two back at founding": ((disk(1, 2, 9), NEW, NEW), [OPERATOR] * 3),
    "all wiped": ((BLANK, BLANK, BLANK), [OPERATOR] * 3),
    "founding with one absent": ((None, NEW, without_first(NEW)), [WAIT, WAIT]),
    "founding without one": ((None, without_first(NEW), without_first(NEW)), [Step.FOUND] * 2),
    "one absent": ((None, disk(2, 2, 8), disk(3, 2, 7)), [WAIT, WAIT]),
    "one consent": ((None, without_first(disk(2, 2, 8)), disk(3, 2, 7)), [WAIT, WAIT]),
    "two consents": (
        (None, without_first(disk(2, 2, 8)), without_first(BLANK)),
        [RESUME, STAND_IN],
    ),
}


@pytest.mark.parametrize("name", PLANS)
def test_plan(name: str) -> None:
    reports, expected = PLANS[name]
    assert steps(*reports) == expected


@pytest.mark.parametrize(
    ("third", "may_cut"),
    [(disk(3, 2, 5), True), (JOINING, True), (BLANK, False), (disk(8, 2, 5), False), (None, False)],
)
def test_a_log_is_cut_only_if_no_other_disk_is_lost(third: Report | None, may_cut: bool) -> None:
    reports = {0: disk(1, 2, 9), 1: disk(2, 2, 8)} | ({2: third} if third else {})
    assert recovery.may_cut_log(reports, (2, 9)) is may_cut


@pytest.mark.parametrize("written", [None, (2, 10), (3, 9)])
def test_a_log_is_not_cut_if_it_may_have_reached_furthest(written: Reach | None) -> None:
    reports = {0: disk(1, 2, 9), 1: disk(2, 2, 8), 2: JOINING}
    assert not recovery.may_cut_log(reports, written)


STARTS_WITHOUT = known_bug("N-ledger-10", "starts without a saved write")


@pytest.mark.parametrize(
    ("is_rewound", "damage"),
    [
        (True, None),
        (False, "a record"),
        (False, "its end is gone"),
        (False, "its end and its note"),
        (True, "a record"),
        (True, "its end is gone"),
        pytest.param(True, "its end and its note", marks=STARTS_WITHOUT),
        pytest.param(True, "its end, before a note", marks=STARTS_WITHOUT),
        pytest.param(True, "its end, beside a copy", marks=STARTS_WITHOUT),
    ],
)
def test_no_plan_starts_without_a_write_that_two_replicas_saved(
    is_rewound: bool, damage: str | None
) -> None:
    """Entry 9, while the third was away. A damaged log is reported as far as it can be read."""
    first = disk(1, 2, 7 if is_rewound else 9)
    second = replace(disk(2, 2, 5), will_not_start=True) if damage else disk(2, 2, 9)
    if damage == "a record":
        second = replace(second, past_damage=(2, 9))
    elif damage == "its end, before a note":
        second = replace(second, committed=(2, 7))
    elif damage != "its end and its note":
        second = replace(second, committed=(2, 9))
    third = replace(JOINING, copied_at=6) if damage == "its end, beside a copy" else disk(3, 2, 3)
    reports = (first, second, third)
    plan = zip(reports, steps(*reports), strict=True)
    ends = [each.log.index for each, step in plan if each.log and step is RESUME]
    assert ends or (is_rewound and damage), "one bad disk stops the ledger"
    assert not ends or max(ends) == 9, "it starts without a saved write"


def test_no_damage_to_its_note_invents_a_commit(tmp_path: Path) -> None:
    (authority := Credentials(tmp_path).trusted_replicas).write_bytes(b"one ledger")
    (own := Disk(tmp_path)).claim()
    assert own.noted_commit() is None
    own.note_commit((2, 9))
    assert own.noted_commit() == (2, 9)
    whole = (note := own.data / "committed").read_bytes()
    for at, old in enumerate(whole):
        flipped = (whole[:at] + bytes([old ^ 1 << bit]) + whole[at + 1 :] for bit in range(8))
        for spoilt in (whole[:at], *flipped):
            note.write_bytes(spoilt)
            assert own.noted_commit() is None
    note.write_bytes(whole)
    authority.write_bytes(b"the next ledger")
    assert own.noted_commit() is None
    own.note_commit((2, 10))  # Its etcd is still the former ledger's.
    assert own.noted_commit() is None


def entries(*indexes: int) -> list[tuple[int, bytes]]:
    return [(2, bytes([16, 2, 24, index, 34, 4]) + b"x%03d" % index) for index in indexes]


TWO_SEGMENTS = list(encode_segments([entries(1, 2), [(4, b""), *entries(3, 4, 5), (3, b"\x18\4")]]))


@pytest.mark.parametrize(("index", "reach"), [(1, (2, 5)), (2, (2, 5)), (4, (2, 5)), (5, None)])
def test_a_log_shows_how_far_it_reached_unless_its_last_entry_is_damaged(
    index: int, reach: Reach | None
) -> None:
    spoilt = [each.replace(b"x%03d" % index, b"oops") + bytes(64) for each in TWO_SEGMENTS]
    assert written_reach(spoilt) == reach


def test_no_flipped_bit_or_zeroed_word_makes_a_log_that_is_cut_seem_shorter() -> None:
    first, last = TWO_SEGMENTS[0], TWO_SEGMENTS[1] + bytes(64)
    end = readable_end([first, last])
    for at, old in enumerate(last):
        for new in (*(bytes([old ^ 1 << bit]) for bit in range(8)), bytes(8)):
            spoilt = [first, last[:at] + new + last[at + len(new) :]]
            assert written_reach(spoilt) in (None, (2, 5)) or readable_end(spoilt) == end


STATE = (3, b"\x18\1")


def long_entries(*indexes: int, payload: bytes = b"x" * 700) -> list[tuple[int, bytes]]:
    length = bytes([len(payload) % 128 | 128, len(payload) // 128])
    return [(2, bytes([16, 2, 24, index, 34]) + length + payload) for index in indexes]


def segment_of(*records: tuple[int, bytes]) -> bytes:
    return next(encode_segments([records]))


def test_no_flipped_bit_hides_the_last_entry_or_invents_a_later_one() -> None:
    """Except in that entry's own frame, or in a record's kind, which no checksum covers."""
    records = [(4, b""), *entries(1, 2), STATE, *entries(3, 4), STATE, *entries(5)]
    whole = segment_of(*records) + bytes(1024)
    starts = [len(segment_of(*records[:count])) for count in range(len(records))]
    last_data = whole.index(records[-1][1])
    assert reach_past_damage([whole]) is None
    for at in {*range(starts[-1]), *range(last_data, last_data + 10)} - {s + 9 for s in starts}:
        for bit in range(8):
            spoilt = [whole[:at] + bytes([whole[at] ^ 1 << bit]) + whole[at + 1 :]]
            is_readable = readable_end(spoilt) == readable_end([whole])
            found = reach_past_damage(spoilt)
            assert found == (2, 5) or (found is None and is_readable), (at, bit)


def test_entries_are_found_in_the_segments_after_a_damaged_one() -> None:
    first, last = TWO_SEGMENTS
    assert reach_past_damage([first, last]) is None
    assert reach_past_damage([first.replace(b"x001", b"oops"), last]) == (2, 5)
    assert reach_past_damage([first[: len(first) // 2], last]) == (2, 5)
    assert reach_past_damage([last]) is None


def test_no_torn_write_passes_for_damage() -> None:
    """Any of the sectors that were written since the last sync may be blank."""
    synced = [*long_entries(1), STATE]
    whole, start = segment_of(*synced, STATE, *long_entries(2, 3, 4), STATE), segment_of(*synced)
    sectors = range(512, len(whole), 512)
    for blanks in range(1 << len(sectors)):
        torn = bytearray(whole + bytes(1024))
        for number, at in enumerate(sectors):
            if blanks >> number & 1:
                torn[at : at + 512] = bytes(512)
        assert reach_past_damage([start + torn[len(start) :]]) is None
    assert not any(reach_past_damage([whole[:end]]) for end in sectors)


def test_a_blank_sector_is_damage_if_the_log_was_synced_after_it() -> None:
    whole = segment_of(*long_entries(1, 2, 3), STATE, *long_entries(4))
    assert reach_past_damage([whole[:512] + bytes(512) + whole[1024:]], applied=1) == (2, 4)
    whole = segment_of(*long_entries(1, 2, payload=b"x" * 1200), STATE, *entries(3))
    assert reach_past_damage([whole[:512] + bytes(512) + whole[1024:]]) == (2, 3)


@pytest.mark.parametrize("synced", [entries(1), [(5, b"\x08\1\x10\2")]], ids=["entry", "snapshot"])
def test_no_value_makes_a_torn_write_pass_for_damage(synced: list[tuple[int, bytes]]) -> None:
    """A writer's false records come to light if the sector with their entry's frame is lost."""
    forged = segment_of(*entries(100), STATE, *entries(101)) * 20
    start = segment_of(*synced, STATE)
    whole = segment_of(*synced, STATE, *long_entries(2, 3, payload=forged), STATE)
    sectors = range(0, len(whole), 512)
    for blanks in range(1 << len(sectors)):
        torn = bytearray(whole + bytes(1024))
        for number, at in enumerate(sectors):
            if blanks >> number & 1:
                torn[at : at + 512] = bytes(512)
        assert reach_past_damage([start + torn[len(start) :]], applied=1) is None


def test_a_false_index_past_the_damage_still_fits_in_a_report() -> None:
    highest = segment_of((2, b"\x10\2\x18" + b"\xff" * 9 + b"\1"))
    found = reach_past_damage([b"x" * 8 + highest + segment_of(*entries(1))])
    assert found
    assert recovery.decode_report(encode(replace(BLANK, past_damage=found))).past_damage == found


def test_records_inside_a_writers_value_are_not_taken_for_the_logs() -> None:
    forged = segment_of(*entries(100, 101), STATE, *entries(102)) + b"x" * 1024
    whole = segment_of(*entries(1), *long_entries(2, payload=forged), *entries(3))
    assert reach_past_damage([whole[:512]]) is None
    assert reach_past_damage([whole.replace(b"x001", b"oops")]) == (2, 3)


@pytest.mark.parametrize(
    ("spoilt", "kept"),
    [(b"none", None), (b"four", (4, 3)), (b"three", (4,)), (b"two", (3,))],
)
def test_a_log_is_cut_after_its_last_readable_entry(
    tmp_path: Path, spoilt: bytes, kept: tuple[int, ...] | None
) -> None:
    """`kept` counts each segment's records. One that would keep only its heading goes whole."""
    heading = [(4, b""), (1, b"member")]
    records = [[*heading, (2, b"one"), (2, b"two")], [*heading, (2, b"three"), (2, b"four")]]
    (folder := Disk(tmp_path).data / "member/wal").mkdir(parents=True)
    whole = [image + bytes(64) for image in encode_segments(records)]
    for number, image in enumerate(whole):
        (folder / f"{number}.wal").write_bytes(image.replace(spoilt, spoilt.upper()))
    assert Disk(tmp_path).cut_log() is (kept is not None)
    if kept:
        cut = list(encode_segments(each[:n] for each, n in zip(records, kept, strict=False)))
        whole = [*whole[: len(cut) - 1], cut[-1]]
    assert [file.read_bytes() for file in sorted(folder.iterdir())] == whole


class World:
    """Supervisors that crash, stall between any two reads, and have their logs move as they run."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.reach = [self.random.randrange(9) for _ in range(3)]
        self.saved = sorted(self.reach)[1]
        self.reports: dict[int, Report] = {}
        self.planned: set[bytes] = set()  # the tickets on which a replica started by a plan
        self.lives = [self._live(me) for me in range(3)]

    def advance(self, me: int) -> None:
        next(self.lives[me])

    def crash(self, me: int) -> None:
        """It loses its disk too, whenever that leaves one copy of what was saved."""
        if any(self.reach[other] >= self.saved for other in {0, 1, 2} - {me}):
            self.reach[me] = self.random.randint(0, self.reach[me])
        self.reports.pop(me, None)
        self.lives[me] = self._live(me)

    def running(self) -> list[int]:
        return [index for index, report in self.reports.items() if report.running]

    def _live(self, me: int) -> Iterator[None]:
        while True:
            ticket = self.random.randbytes(32)
            self.reports[me] = replace(disk(me + 1, 2, self.reach[me]), ticket=ticket)
            keeps_ticket = True
            while keeps_ticket:
                seen: dict[int, Report] = {}
                for other in {0, 1, 2} - {me}:
                    yield
                    seen |= {other: self.reports[other]} if other in self.reports else {}
                yield
                keeps_ticket = self._act(me, seen | {me: self.reports[me]})

    def _act(self, me: int, seen: dict[int, Report]) -> bool:
        if seen[me].running:
            return self._serve(me, seen)
        step = recovery.next_step(me, seen)
        if step is Step.AGREE:
            self.reports[me] = replace(seen[me], agreed=recovery.tickets(seen))
        if joins := step is Step.JOIN and len(self.running()) == 2:
            self._commit(*self.running())
            self.reach[me] = self.saved
        if step in STARTS:
            self.planned.add(seen[me].ticket)
        if joins or step in STARTS:
            self.reports[me] = replace(seen[me], running=True)
        return step is not Step.NEW_TICKET

    def _serve(self, me: int, seen: dict[int, Report]) -> bool:
        running = self.running()
        if len(running) == 1:
            return not recovery.should_stop(me, seen)
        self._check_plan([each for each in running if self.reports[each].ticket in self.planned])
        self._commit(me, self.random.choice([each for each in running if each != me]))
        return True

    def _check_plan(self, starters: list[int]) -> None:
        """A breach of these loses an entry only in rare schedules, so it is caught by itself."""
        assert len(starters) <= 2, "all three started from their own disks"
        if len(starters) == 2:
            first, second = (self.reports[each].agreed for each in starters)
            assert first == second, "two started on different plans"
        if len(starters) == len(self.running()):
            furthest = max(self.reach[each] for each in starters)
            assert furthest == max(self.reach), "the furthest log was left out"

    def _commit(self, *majority: int) -> None:
        furthest = max(self.reach[each] for each in majority)
        assert furthest >= self.saved, "a saved entry was lost"
        self.saved = furthest + 1
        for each in majority:
            self.reach[each] = self.saved


def play(seed: int) -> World:
    world = World(seed)
    for _ in range(8):
        stalled = world.random.randrange(4)  # 3 is nobody
        awake = [each for each in range(3) if each != stalled]
        for _ in range(world.random.randrange(60)):
            action = world.crash if world.random.random() < 0.04 else world.advance
            action(world.random.choice(awake))
    for _ in range(300):
        world.advance(world.random.randrange(3))
    return world


def test_no_schedule_loses_a_saved_entry_or_stops_recovery() -> None:
    for seed in range(SCHEDULES):
        assert len(play(seed).running()) == 3, f"seed {seed}"


def test_the_schedules_catch_supervisors_that_start_without_agreeing(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    careful = recovery.next_step

    def hasty(me: int, reports: recovery.Reports) -> Step:
        agreed = recovery.tickets(reports) if len(reports) == 3 else None
        return careful(me, {index: replace(each, agreed=agreed) for index, each in reports.items()})

    monkeypatch.setattr(recovery, "next_step", hasty)
    monkeypatch.setattr(World, "_check_plan", lambda *_: None)
    with pytest.raises(AssertionError, match="saved entry was lost"):
        list(map(play, range(SCHEDULES)))


def test_the_schedules_catch_supervisors_that_take_the_others_agreement_for_granted(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    careful = recovery.next_step

    def trusting(me: int, reports: recovery.Reports) -> Step:
        if (agreed := reports[me].agreed) == recovery.tickets(reports):
            reports = {index: replace(each, agreed=agreed) for index, each in reports.items()}
        return careful(me, reports)

    monkeypatch.setattr(recovery, "next_step", trusting)
    with pytest.raises(AssertionError, match="different plans"):
        list(map(play, range(SCHEDULES)))


@pytest.mark.parametrize(
    ("version", "suitable"),
    [("3.4.23", True), ("3.4.9", False), ("3.5.1", False), ("3.5.16", True), ("3.6.0", False)],
)
def test_only_sound_releases_of_etcd_are_used(version: str, suitable: bool) -> None:
    assert is_suitable(f"etcd Version: {version}\nGit SHA: none") is suitable


@given(st.binary())
def test_decoders_survive_noise(data: bytes) -> None:
    assert read_log([len(data).to_bytes(8, "little") + data, data], [data]) is None
    for decode in (
        recovery.decode_report,
        decode_meter,
        records.decode_group,
        records.decode_transfer,
        records.decode_totals,
        records.number,
    ):
        with contextlib.suppress(PeerFault):
            decode(data)
