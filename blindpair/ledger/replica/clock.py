"""The time by which a gate dates charges and opens tickets: its own, unless the seats outvote it.

One server may run both a gateway and a replica. With a wrong clock the two would agree, and a
charge's false date stays in its record for good.
"""

import asyncio
import contextlib
import math
import statistics
import time
from collections.abc import Callable, Sequence

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger.connection import Replica, call_once
from blindpair.ledger.records import Amount
from blindpair.ledger.replica.settings import majority

_ALIKE_S = 5.0  # more than a call may take, and far less than the slack for a gateway's clock
_AGREED_FOR_S, _DOUBTED_FOR_S = 60.0, 2.0
_FEWEST_TO_OUTVOTE = 3  # Of two clocks, either may be the wrong one.
_decode_time: Decoder[int] = Decoder(Amount)


class Clock:
    def __init__(self, others: Callable[[], Sequence[Replica]]) -> None:
        self._others = others
        self._correction_s, self._until_s, self._booted_at_s = 0.0, -math.inf, math.inf
        self._asking: set[asyncio.Task[float | None]] = set()

    async def now_s(self) -> float:
        """Unix time. It asks the others once a minute, and at once if our clock has been set."""
        booted_at_s = time.time() - time.monotonic()
        if time.monotonic() >= self._until_s or abs(booted_at_s - self._booted_at_s) > _ALIKE_S:
            self._correction_s, for_s = await self._compare()
            self._until_s, self._booted_at_s = time.monotonic() + for_s, booted_at_s
        return time.time() + self._correction_s

    async def _compare(self) -> tuple[float, float]:
        """What to add to our clock, and for how long."""
        asking = [asyncio.create_task(_ahead_s(other)) for other in self._others()]
        for task in asking:  # The slower ones are left to finish.
            self._asking.add(task)
            task.add_done_callback(self._asking.discard)
        found = [0.0]
        for answer in asyncio.as_completed(asking):
            if (ahead_s := await answer) is not None:
                found.append(ahead_s)
            if sum(abs(each) <= _ALIKE_S for each in found) >= majority(1 + len(asking)):
                return 0.0, _AGREED_FOR_S
        middle_s = min(statistics.median_low(found), statistics.median_high(found), key=abs)
        return (middle_s if len(found) >= _FEWEST_TO_OUTVOTE else 0.0), _DOUBTED_FOR_S


async def tell_time(_request: bytes) -> bytes:
    return encode(int(time.time()))


async def _ahead_s(other: Replica) -> float | None:
    with contextlib.suppress(Unavailable, PeerFault):
        return _decode_time(await call_once(other.time, b"")) - time.time()
    return None
