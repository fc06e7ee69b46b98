"""How much of its time and data a machine lends, and how much of that it has used."""

import contextlib
import math
import time
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec.structs import replace

from blindpair.cover.costs import COVER_SHARE, USUAL_CAP_GB, Costs
from blindpair.net.folder import write_if_room
from blindpair.ops.hours import Hours
from blindpair.protocol.roster import UNLIMITED

QUOTA_FILE = "quota.toml"
# The first is written often, and so not synced: a power cut may leave it empty.
USAGE_FILE, SYNCED_USAGE_FILE = "usage.json", "usage-synced.json"


class Usage(msgspec.Struct, frozen=True):
    """By the machine's own count. It has only sums, so that it dates no question."""

    headline: str = ""
    is_well: bool = False  # serving, or paused as its owner asked
    month: str = ""
    month_bytes: int = 0  # sent and received
    hosted: int = 0
    dealt: int = 0
    earned: int = 0  # output tokens. The ledger's sum is the one that is paid.
    other_month: tuple[str, int] = ("", 0)  # the one before, in case the clock was only wrong

    def __str__(self) -> str:
        data = f"Data this month: {self.month_bytes / 1e9:.2f} GB."
        return f"{data} Hosted {self.hosted}, dealt for {self.dealt}, earned {self.earned:,}."

    def in_month(self, month: str) -> "Usage":
        if month == self.month:
            return self
        other, moved = self.other_month
        ending = self.month, self.month_bytes
        return replace(self, month=month, month_bytes=moved * (other == month), other_month=ending)


class Quota(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    monthly_gb: Annotated[float, msgspec.Meta(ge=0, le=10**9)] = USUAL_CAP_GB  # 0 for no cap
    hours: str = "0-24"
    # Whether the federation is told the cap, so that cover keeps within it. It is off for one that
    # was set before 0.7.0, so that an upgrade thins no cover. Giving `--monthly-gb` turns it on.
    # See journal/decisions/what-a-volunteer-gives.md.
    tells_cap: bool = False
    # Cover may take all of a cap that nobody chose, and not just half. Otherwise a few departures
    # would thin it, and so link more askers, by default.
    is_default_cap: bool = False

    def __post_init__(self) -> None:
        Hours.parse(self.hours)

    @property
    def cap_bytes(self) -> float:
        return self.monthly_gb * 1e9 or math.inf

    @property
    def told_gb(self) -> int:
        told_gb = self.monthly_gb / (COVER_SHARE if self.is_default_cap else 1)
        return math.ceil(told_gb) if told_gb and self.tells_cap else UNLIMITED

    def fitted_to(self, costs: Costs) -> "Quota":
        """For a machine that has never joined. A cap that its owner has chosen stays."""
        if self.tells_cap or self.monthly_gb != USUAL_CAP_GB:
            return self
        return replace(self, monthly_gb=costs.default_cap_gb, tells_cap=True, is_default_cap=True)

    def pause(self, usage: Usage, now: time.struct_time, in_hand_bytes: float = 0.0) -> str:
        """Why the machine may take no work now, or nothing if it may.

        It stops short of its cap by what the work in hand may yet move, but by a tenth at most.
        """
        if usage.month_bytes + min(in_hand_bytes, self.cap_bytes / 10) >= self.cap_bytes:
            return f"Paused until next month, to keep within {self.monthly_gb:,g} GB."
        hours = Hours.parse(self.hours)
        until = hours.closed_until(now)
        return until and f"Paused until {until}, since you lend it {hours.words}."


def read_usage(folder: Path) -> Usage:
    return _saved_usage(folder) or Usage()


def is_usage_lost(folder: Path) -> bool:
    return (folder / USAGE_FILE).exists() and not _saved_usage(folder)


def _saved_usage(folder: Path) -> Usage | None:
    for name in (USAGE_FILE, SYNCED_USAGE_FILE):
        with contextlib.suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode((folder / name).read_bytes(), type=Usage)
    return None


def save_usage(folder: Path, usage: Usage, *, is_synced: bool = False) -> None:
    name = SYNCED_USAGE_FILE if is_synced else USAGE_FILE
    write_if_room(folder / name, msgspec.json.encode(usage), durable=is_synced)
