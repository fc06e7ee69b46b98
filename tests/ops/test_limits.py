"""A volunteer's hours and data cap, and what anyone is told of a full disk."""

import asyncio
import contextlib
import math
import signal
import time
from pathlib import Path

import pytest

from blindpair.base.errors import BadInput, BlindpairError
from blindpair.ops import roles
from blindpair.ops.hours import Hours
from blindpair.ops.quota import QUOTA_FILE, Quota, Usage
from blindpair.ops.sites import write_settings
from blindpair.ops.volunteering import changed_quota
from tests.support.apart import Apart


def at(day: int, hour: int, minute: int = 0) -> time.struct_time:
    """Day 0 is a Monday."""
    return time.gmtime(((4 + day) * 24 + hour) * 3600 + minute * 60)


@pytest.mark.parametrize(
    ("hours", "working"),
    [
        ("0-24", range(24)),
        ("9-17", range(9, 17)),
        ("22-3", (0, 1, 2, 22, 23)),
        ("23-24", (23,)),
        ("9-9", range(24)),
        ("9am-5pm", range(9, 17)),
        ("11 PM to 12am", (23,)),
        ("9-12,14-17", (9, 10, 11, 14, 15, 16)),
        ("09.00 - 11.00 and 1400-1500", (9, 10, 14)),
    ],
)
def test_a_machine_works_only_in_its_hours(hours: str, working: tuple[int, ...]) -> None:
    quota = Quota(hours=hours)
    assert [hour for hour in range(24) if not quota.pause(Usage(), at(2, hour))] == list(working)


@pytest.mark.parametrize(
    ("hours", "at_ten", "at_twenty"),
    [
        ("weekdays", "01234", "01234"),
        ("Mon-Fri 9-17", "01234", ""),
        ("9-17 on mon, wed", "02", ""),
        ("fri to mon 18-23", "", "0456"),
        ("tues,thurs 9-12,19-21", "13", "13"),
        ("weekdays 18-23, weekends", "56", "0123456"),
        ("18-23; sundays", "6", "0123456"),
        ("sat 9-12 sun 19-21", "5", "6"),
    ],
)
def test_and_only_on_its_days(hours: str, at_ten: str, at_twenty: str) -> None:
    for hour, days in ((10, at_ten), (20, at_twenty)):
        working = (d for d in range(7) if not Quota(hours=hours).pause(Usage(), at(d, hour)))
        assert "".join(map(str, working)) == days


def test_a_night_belongs_to_the_day_of_its_start_to_the_minute() -> None:
    hours = Hours.parse("sun 22:30-07:00")
    times = (at(6, 22, 29), at(6, 22, 30), at(0, 6, 59), at(0, 7), at(6, 6))
    assert [not hours.closed_until(each) for each in times] == [False, True, True, False, False]
    assert hours.closed_until(at(0, 7)) == "Sunday at 22:30"


@pytest.mark.parametrize(
    "hours",
    ["", " ; ", "9", "9-25", "9:60-10", "13pm-2pm", "9-5pm", "9-", "s 9-17", "nights", "1-2-3"],
)
def test_unclear_hours_are_refused_with_an_example(tmp_path: Path, hours: str) -> None:
    with pytest.raises(BadInput, match="as in 22:30-07:00"):
        changed_quota(tmp_path, {"hours": hours})


@pytest.mark.parametrize("gb", [-1, math.nan, math.inf])
def test_a_senseless_cap_is_refused(tmp_path: Path, gb: float) -> None:
    with pytest.raises(BadInput, match="--monthly-gb"):
        changed_quota(tmp_path, {"monthly_gb": gb})


def test_work_ends_early_enough_to_finish_within_the_cap() -> None:
    def is_paused(used_gb: float, in_hand_gb: float) -> bool:
        usage = Usage(month_bytes=int(used_gb * 1e9))
        return bool(Quota(100).pause(usage, at(0, 0), in_hand_gb * 1e9))

    assert [is_paused(*it) for it in ((97, 2), (98, 2), (89, 50), (90, 50))] == [False, True] * 2


def test_a_wrong_clock_does_not_forget_the_months_data() -> None:
    used = Usage(month="2027-01", month_bytes=5)
    assert used.in_month("1970-01").in_month("2027-01").month_bytes == 5
    assert used.in_month("2027-02").month_bytes == 0


@pytest.mark.parametrize(
    ("signals", "cancellations"),
    [("HUP HUP HUP", 1), ("INT HUP", 1), ("HUP TERM", 1), ("HUP INT INT", 2), ("TERM TERM", 2)],
)
def test_a_terminal_that_closes_never_cuts_the_work_short(signals: str, cancellations: int) -> None:
    async def work() -> None:
        for name in signals.split():
            signal.raise_signal(signal.Signals[f"SIG{name}"])
            with contextlib.suppress(asyncio.CancelledError):
                for _ in range(10):  # turns of the loop, in which it is heard
                    await asyncio.sleep(0)
        counted.append(asyncio.current_task().cancelling())  # type: ignore[union-attr]

    counted: list[int] = []
    earlier = signal.signal(signal.SIGHUP, signal.SIG_DFL)  # The tests may run under nohup.
    try:
        asyncio.run(roles.until_signalled(work()))
    finally:
        signal.signal(signal.SIGHUP, earlier)
    assert counted == [cancellations]


def test_a_full_disk_is_named_in_the_log_the_last_words_and_the_status(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    async def write() -> None:
        async with asyncio.TaskGroup(), asyncio.TaskGroup():  # as in the ledger's supervisor
            Path("/dev/full").write_text("anything")  # noqa: ASYNC240

    def slow_look(folder, look=roles.disk_trouble, **options):
        time.sleep(0.1)
        return look(folder, **options)

    monkeypatch.setattr(roles, "_FULL_BELOW_BYTES", 2**60)
    monkeypatch.setattr(roles, "disk_trouble", slow_look)
    with pytest.raises(BlindpairError, match="the relay stopped: the disk is full"):
        roles.run_until_signalled("relay", write(), tmp_path)
    assert "the disk is full" in capsys.readouterr().err
    (tmp_path / QUOTA_FILE).touch()
    assert "disk is full" in Apart(tmp_path).status(".").problems["disk"]


@pytest.mark.parametrize(
    "typed",
    [
        *("9-5", "mon-fri 8:30 to 4:30", "sat 1-3;sun 11-7"),
        *("8-8", "8:30-8:00", "12-12", "10:00 to 10:00", "08:30-5:00"),
    ],
)
def test_hours_that_may_be_a_day_or_a_night_are_asked_for_again(tmp_path, typed):
    with pytest.raises(BadInput, match="a day or a night"):
        changed_quota(tmp_path, {"hours": typed})
    assert Hours.parse(typed).minutes, "an earlier release may have saved them"
    for clear in ("9am-5pm", "22-7", "09:00-05:00", "9-12", "11pm-7am"):
        assert changed_quota(tmp_path, {"hours": clear}).hours == clear


@pytest.mark.parametrize(
    ("typed", "cause"),
    [
        ("weekends, 22-7 weekdays", "semicolon"),
        ("sat, sun and 6pm-11pm mon-fri", "semicolon"),
        ("weekends and 22-7 on weekdays", "semicolon"),
        ("mon 9-12 and wed", "semicolon"),
        ("sun, 22-7 weekdays, 12-13", "semicolon"),
        ("mon-fri; 18-23", "each span its days"),
        ("daily; 22:00-07:00", "each span its days"),
        ("daily; sat 9-17", "every day"),
        ("mon-fri 9-12, 2-6", "a day or a night"),
        ("always on weekends", "every day"),
        ("daily mon-fri 9-17", "every day"),
    ],
)
def test_so_are_hours_whose_days_are_in_doubt(tmp_path, typed, cause):
    with pytest.raises(BadInput, match=cause):
        changed_quota(tmp_path, {"hours": typed})
    assert Hours.parse(typed).minutes, "an earlier release may have saved them"


def test_hours_can_be_typed_as_they_were_said_back(tmp_path):
    spans = [f"{start}:30-{end}:00" for start in range(24) for end in range(25)]
    others = ["0-24", "weekends; 22-7 weekdays", "mon,wed 9-12,14-17", "sat 9-12 sun 19-21"]
    for hours in map(Hours.parse, (*(f"sat {it}" for it in spans), *spans[:25], *others)):
        again = changed_quota(tmp_path, {"hours": f"{hours.words}."}).hours
        assert Hours.parse(again).minutes == hours.minutes
    assert Hours.parse("weekends all day").minutes == Hours.parse("weekends").minutes


def test_a_cap_that_its_owner_gives_is_told_as_it_is(tmp_path):
    write_settings(tmp_path / QUOTA_FILE, Quota(700, tells_cap=True, is_default_cap=True))
    assert changed_quota(tmp_path, {"hours": "0-24"}).told_gb == 1400
    assert changed_quota(tmp_path, {"monthly_gb": 700}).told_gb == 700
