"""No ledger that serves with two seats away can always notice three rewound disks."""

from tests.seats.test_disks import get, stop_with_the_write_on_five
from tests.support.known_bugs import known_bug
from tests.support.ledger_faults import seated
from tests.support.one_write import VALUE

_LOST = "the write is gone without a warning"


@known_bug("K-7", _LOST)
async def test_three_rewound_disks_lose_no_write_silently(tmp_path):
    """The other two that have it are away, and so is its writer."""
    async with seated(tmp_path) as rig:
        await stop_with_the_write_on_five(rig, 0, 1, 2)
        rig.ledger.start(0, 1, 2, 5, 6)
        assert await get(rig) == VALUE, _LOST
