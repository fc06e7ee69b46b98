"""A ledger that has lost a confirmed write should stop, if any disk could have shown the loss."""

import contextlib

import pytest

from blindpair.base.errors import Unavailable
from tests.ledger.test_bad_disks import ruin
from tests.support.known_bugs import known_bug
from tests.support.ledger_faults import rigged
from tests.support.one_write import VALUE, A, B, read, save

_LOST = "the write is gone without a warning"


@pytest.mark.parametrize(
    "seats",
    [
        pytest.param(3, marks=known_bug("K-6", _LOST)),
        pytest.param(5, marks=known_bug("K-7", _LOST)),
    ],
)
async def test_rewound_disks_beside_a_lost_log_lose_no_write_silently(tmp_path, seats):
    """A bare majority saved it, and A's database still has it."""
    rewound, behind = range(1, seats // 2 + 1), range(seats // 2 + 1, seats)
    async with rigged(tmp_path, seats=seats) as rig:
        rig.ledger.kill(*behind)
        for index in rewound:
            rig.back_up(index)
        await save(rig)
        rig.ledger.kill(A, *rewound)
        for index in rewound:
            rig.rewind(index)
        ruin(rig, A, "no log", VALUE)
        rig.ledger.start(*rig.ledger.everyone)
        with contextlib.suppress(TimeoutError):  # It has stopped, as it should.
            while True:
                await rig.ledger.serving(*rig.ledger.everyone)
                with contextlib.suppress(Unavailable):  # One slow read is no stop.
                    assert await read(rig, B) == VALUE, _LOST
                    return
