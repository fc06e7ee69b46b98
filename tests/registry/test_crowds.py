"""A registry calls nobody gone whom it had no time to hear, and no crowd keeps the dead listed."""

import asyncio
from pathlib import Path
from unittest import mock

import pytest

from blindpair.base.codec import encode
from blindpair.net import links
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import Machine
from blindpair.registry import findings
from blindpair.registry.attendance import QUIET_S, Attendance, Presence
from blindpair.registry.news import News
from blindpair.registry.outlook import Outlook
from blindpair.registry.rounds import Rounds
from blindpair.registry.votes import open_vote, vote_digest
from tests.support.federation import Federation, operator_of
from tests.support.paper import on_paper


class Hall:
    def __init__(self, volunteers: int) -> None:
        self.federation = Federation().populate(volunteers)
        self.machines = [it for it in self.federation.machines if it.role is Role.VOLUNTEER]
        directory = Directory(self.federation.config)
        directory.add_roster(self.federation.roster().signed)
        self.attendance, self._now_s = Attendance(directory, 0), 0

    def join(self, machine: Machine, source: str = "") -> Presence:
        return self.attendance.join(machine.key, self.federation.enrolment(machine), source)

    def pass_second(self, is_crowded: bool = False) -> None:
        if is_crowded:
            self.attendance.note_crowd()
        self._now_s += 1
        self.attendance.tick(self._now_s)
        for presence in self.attendance.presences.values():
            if presence.linked:
                self.attendance.hear(presence, draining=False)

    def gone(self) -> int:
        return sum(bool(self.attendance.absence(each)) for each in self.machines)


def test_a_registry_calls_nobody_gone_whom_its_own_door_turns_away() -> None:
    """K-25. A tenth of 10,000 lose their links together, and call again each second. Here the door
    is as slow for them as for strangers."""
    hall = Hall(1000)
    hall.attendance.has_heard_all = True  # It has been running for a while.
    waiting = dict(enumerate(hall.machines))
    for each in waiting.values():
        hall.join(each).linked = False

    async def serve(_, source):
        hall.join(waiting.pop(source))

    async def play():
        door = links._Door(mock.Mock(), mock.AsyncMock(), None, hall.attendance.note_crowd)
        door._serve, caller = serve, mock.Mock()
        for second in range(1, 12):
            for source in list(waiting):
                door._admit(caller, source)
            await asyncio.sleep(1)
            hall.pass_second()
            assert waiting or second > 6
            assert not hall.gone()

    on_paper(play())
    assert not waiting


@pytest.mark.parametrize(("dead", "is_crowded"), [(1, True), (20, True), (200, False)])
def test_the_dead_are_gone_in_time_though_strangers_fill_the_door(dead: int, is_crowded: bool):
    hall = Hall(200)
    hall.attendance.has_heard_all = True
    for presence in [hall.join(each) for each in hall.machines][:dead]:
        presence.linked = False
    for _ in range(int(hall.federation.config.rules.silence_s)):
        hall.pass_second(is_crowded)
    assert not hall.gone()
    hall.pass_second(is_crowded)
    assert hall.gone() == dead


def test_strangers_that_come_and_go_do_not_keep_the_dead_listed() -> None:
    hall = Hall(8)
    hall.attendance.has_heard_all = True
    dead, *_ = (hall.join(each) for each in hall.machines)
    dead.linked = False
    for number in range(200):
        hall.join(hall.federation.add(Role.VOLUNTEER, operator_of(100 + number))).linked = False
    for _ in range(int(hall.federation.config.rules.silence_s) + 1):
        hall.pass_second(is_crowded=True)
    assert hall.gone() == 1


@pytest.mark.parametrize("is_crowded", [True, False])
def test_only_a_crowd_waits_for_a_draw_and_that_wait_is_nobodys_silence(is_crowded: bool) -> None:
    hall = Hall(8)
    hall.attendance.has_heard_all = hall.attendance.is_drawing = True
    dropped, *_ = (hall.join(each) for each in hall.machines)
    dropped.linked = False
    for _ in range(20):
        hall.pass_second(is_crowded)
    assert (hall.attendance.holds_door, hall.gone()) == (is_crowded, not is_crowded)
    hall.attendance.is_drawing = False
    for _ in range(int(hall.federation.config.rules.silence_s) + 1):
        hall.pass_second(is_crowded)
    assert (hall.attendance.holds_door, hall.gone()) == (False, 1)


def test_a_door_that_is_held_still_lets_a_few_in() -> None:
    async def play():
        door = links._Door(mock.Mock(), mock.AsyncMock(), None, pause_s=lambda: 0.5)
        turns = await asyncio.gather(*(door._has_turn() for _ in range(100)))
        assert sum(turns) == 16, "four in each half second, for the two seconds that one may wait"

    on_paper(play())


def test_after_a_restart_it_waits_for_the_listed_at_its_door_and_not_for_newcomers() -> None:
    hall = Hall(8)
    for _ in range(30):
        hall.pass_second(is_crowded=True)
    assert not hall.attendance.has_heard_all
    hall.join(hall.machines[0])
    for second in range(int(QUIET_S) + 1):
        assert not hall.attendance.has_heard_all
        hall.join(hall.federation.add(Role.VOLUNTEER, operator_of(100 + second)))
        hall.pass_second()
    assert hall.attendance.has_heard_all


def test_a_welcome_caller_gives_its_turn_back_and_later_passes_a_crowd_of_strangers() -> None:
    async def play():
        door, ours = links._Door(mock.Mock(), mock.AsyncMock(), None), mock.Mock()
        door._serve = lambda *_: asyncio.sleep(0)
        for _ in range(10 * links.HANDSHAKE_BURST):
            door._admit(ours, 0)
            door._welcome(0)
        stranger = mock.Mock()
        for source in range(1, 10 * links.HANDSHAKE_BURST):
            door._admit(stranger, source)
        door._admit(ours, 0)
        assert stranger.close.call_count > 7 * links.HANDSHAKE_BURST
        assert not ours.close.called
        await door.dismiss_all()

    on_paper(play())


def test_findings_outlast_a_restart_for_those_that_have_not_moved(tmp_path: Path) -> None:
    hall = Hall(8)
    stays, moves, hidden, closed = hall.machines[:4]
    for machine in (stays, moves):
        hall.join(machine, "192.0.2.1").reachable = True
    home = hall.join(hidden, "192.0.2.2")
    home.reachable, home.outside = False, "192.0.2.2:1+2"
    hall.join(closed, "192.0.2.3").reachable = False
    (tmp_path / "findings").write_bytes(saved := encode(hall.attendance.findings()))
    assert b"192.0.2.3" not in saved

    hall.attendance = Attendance(hall.attendance.directory, 0)
    findings.load_findings(tmp_path, hall.attendance)
    for machine, last in ((stays, 1), (moves, 9), (hidden, 2), (closed, 3)):
        hall.join(machine, f"192.0.2.{last}")
    vote = Outlook(hall.attendance).vote(0)
    assert [each.machine for each in vote.enrolments] == [stays, hidden, closed]
    assert (vote.reachable, vote.outside) == ((stays.key,), ((hidden.key, home.outside),))

    (tmp_path / "findings").write_bytes(saved[:-9])
    findings.load_findings(tmp_path, damaged := Attendance(hall.attendance.directory, 0))
    assert not damaged.recalled


def test_while_a_crowd_comes_back_a_restarted_registry_votes_for_those_that_it_knew() -> None:
    hall = Hall(8)
    roster, (dead, *_) = hall.attendance.directory.newest, hall.machines
    for machine in hall.federation.machines:
        hall.join(machine).reachable = True
    before, saved = Outlook(hall.attendance).vote(0), hall.attendance.findings()
    hall.attendance = attendance = Attendance(hall.attendance.directory, 0)
    for _ in range(int(QUIET_S) + 1):
        hall.pass_second(is_crowded=True)
    assert not attendance.can_speak_for(roster), "with its disk lost"
    attendance.recalled = saved
    assert attendance.can_speak_for(roster)
    assert Outlook(attendance).vote(0) == before

    for machine in hall.federation.machines:
        if machine != dead:
            hall.join(machine)
    for _ in range(int(QUIET_S) + 1):
        hall.pass_second()
    assert [each for each in hall.machines if attendance.absence(each)] == [dead]
    assert len(Outlook(attendance).vote(0).enrolments) == len(before.enrolments) - 1


def test_a_judge_that_is_still_at_the_door_after_a_restart_is_in_the_vote_once() -> None:
    hall = Hall(8)
    for machine in hall.federation.machines:
        hall.join(machine).reachable = True
    before, saved = Outlook(hall.attendance).vote(0), hall.attendance.findings()
    restarted = Attendance(hall.attendance.directory, 0)
    restarted.recalled = saved
    restarted.recall_judges(before)
    assert restarted.presences
    vote = encode(Outlook(restarted).vote(0))
    opened = open_vote(restarted.config, vote, vote_digest(vote))
    assert set(opened.enrolments) == set(before.enrolments)


def test_thousands_hear_of_an_epoch_within_a_second_and_none_falls_quiet() -> None:
    async def play():
        news, clock = News(), asyncio.get_running_loop()
        rounds, posted_s, told_s = Rounds(news), {}, {}

        def visit(number: int, must_post: bool) -> bool:
            assert clock.time() - posted_s.setdefault(number, clock.time()) < 11
            told_s[number] = clock.time()
            if must_post:
                posted_s[number] = clock.time()
            return False

        rounds.visits = {at: (lambda must, at=at: visit(at, must)) for at in range(5000)}
        running = asyncio.create_task(rounds.run())
        await asyncio.sleep(31)
        news.announce(is_new_epoch=True)
        since_s = clock.time()
        await asyncio.sleep(1)
        assert not running.done()
        assert len(told_s) == 5000
        assert min(told_s.values()) >= since_s
        running.cancel()

    on_paper(play())


def test_without_a_crowd_it_waits_for_them_since_one_may_have_moved() -> None:
    hall = Hall(8)
    roster = hall.attendance.directory.newest
    for machine in hall.federation.machines:
        hall.join(machine).reachable = True
    saved = hall.attendance.findings()
    hall.attendance = attendance = Attendance(hall.attendance.directory, 0)
    attendance.recalled = saved
    for second in range(int(QUIET_S) + 2):
        if second == int(QUIET_S) // 2:
            hall.join(hall.machines[0])
        hall.pass_second()
    assert not attendance.can_speak_for(roster)
