"""A lending machine follows its owner's limits and clock while it runs."""

import asyncio
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest

from blindpair.ops import shifts
from blindpair.ops.quota import QUOTA_FILE, Quota, Usage, save_usage
from blindpair.ops.sites import SETTINGS_FILE, write_settings
from blindpair.volunteer.node import Settings


@pytest.fixture(autouse=True)
def folder(tmp_path: Path) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(tmp_path)
        patch.setenv("TZ", "UTC0")
        patch.setattr(shifts, "_LOOK_EVERY_S", 0)
        patch.setattr(shifts, "traffic", mock.Mock(total_bytes=0))
        time.tzset()
        write_settings(Path(SETTINGS_FILE), Settings(dir=".", config="", credential=""))
        yield
    time.tzset()


def lender_with(quota: Quota) -> shifts._Lender:
    write_settings(Path(QUOTA_FILE), quota)
    save_usage(Path(), Usage(month=time.strftime("%Y-%m"), month_bytes=5 * 10**9))
    return shifts._Lender(mock.Mock())


def test_hours_follow_a_change_of_time_zone() -> None:
    hour = time.gmtime().tm_hour
    lender = lender_with(Quota(hours=f"{(hour - 1) % 24:02}-{(hour + 2) % 24:02}"))
    assert not lender._pause()
    with mock.patch.dict("os.environ", TZ="JST-9"):
        assert lender._pause().startswith("Paused until")


@pytest.mark.parametrize(
    ("cap_gb", "drain_s", "is_halted"), [(100, 95, False), (0, 95, False), (100, 0, True)]
)
async def test_work_in_hand_finishes_within_the_cap_under_which_it_was_taken(
    cap_gb: float, drain_s: float, is_halted: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A node drains when it is cancelled, and halts when it is cancelled again."""
    monkeypatch.setattr(shifts, "_DRAIN_S", drain_s)
    lender, cancellations = lender_with(Quota(cap_gb)), []

    async def run() -> None:
        write_settings(Path(QUOTA_FILE), Quota(1))
        for turn in range(50):  # of the loop, in which the lender looks many times
            try:
                await asyncio.sleep(0)
            except asyncio.CancelledError:
                cancellations.append(turn)

    node = mock.MagicMock(run=run, ready_at_s=0.0)
    node.member.follower.registries_linked = node.member.config.majority = 1
    node.core.finished, node.core.earned.return_value = Counter(), 0
    await lender._work(node)
    assert len(cancellations) == 1 + is_halted
