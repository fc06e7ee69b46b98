"""A volunteer's hours and data cap, and what anyone is told of a full disk."""

import asyncio
import time
from pathlib import Path

import pytest

from blindpair.base.errors import BadInput, BlindpairError
from blindpair.ops import roles, sites
from blindpair.ops.volunteering import QUOTA_FILE, Quota, Usage, monthly_gb
from tests.support.apart import Apart
from tests.support.federation import Federation


@pytest.mark.parametrize(
    ("hours", "working"),
    [("0-24", range(24)), ("9-17", range(9, 17)), ("22-3", (0, 1, 2, 22, 23)), ("23-24", (23,))],
)
def test_a_machine_works_only_in_its_hours(hours: str, working: tuple[int, ...]) -> None:
    quota = Quota(hours=hours)
    assert [hour for hour in range(24) if not quota.pause(Usage(), hour)] == list(working)


@pytest.mark.parametrize("limit", [{"hours": "9am-5pm"}, {"hours": "9-25"}, {"monthly_gb": -1}])
def test_a_senseless_limit_is_refused(tmp_path: Path, limit: dict[str, object]) -> None:
    with pytest.raises(BadInput):
        sites.changed_settings(tmp_path / QUOTA_FILE, Quota, limit)


def test_a_small_federation_is_told_that_cover_is_dear() -> None:
    few, many = (monthly_gb(Federation().populate(count).roster()) for count in (4, 400))
    assert (round(few, -2), round(many)) == (4900, 76)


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
