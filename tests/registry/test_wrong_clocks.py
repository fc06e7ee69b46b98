"""Most registries' clocks were a day ahead for one epoch, and have been put right."""

import time

from msgspec.structs import replace

from blindpair.protocol.directory import Directory
from blindpair.registry.attendance import Attendance
from blindpair.registry.outlook import Outlook
from tests.support.federation import Federation


def test_an_epoch_dated_tomorrow_does_not_last_until_then() -> None:
    """Meanwhile machines are removed, and none is ever added."""
    federation, now_s = Federation().populate(8), int(time.time())
    listing = replace(federation.listing(), starts_at_s=now_s + 86400, expires_at_s=now_s + 87300)
    directory = Directory(federation.config)
    directory.add_roster(federation.sign(listing))
    is_wanted = Outlook(Attendance(directory, 0)).wants_new_epoch(now_s + 3600)
    assert is_wanted, "the epoch lasts on"
