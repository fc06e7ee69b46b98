"""What a home's router and line are like."""

import enum
import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass

from blindpair.base.errors import BadInput

ROUND_TRIP_MAX_MS = 10_000
STRICT_SHARE = 0.3  # of the routers that forward no port


class Router(enum.Enum):
    OPEN = "open"  # Its owner has forwarded every port.
    PUNCHABLE = "punchable"  # It keeps a caller's port, and silently drops what nobody asked for.
    STRICT = "strict"  # It drops that too, and gives each connection a random port.


@dataclass(frozen=True)
class Line:
    """All of this happens to what a home sends, and nothing to what it receives.

    So two such homes are `round_trip_ms` apart, and a packet between them is lost with chance
    `loss`. A server on the backbone is half as far.
    """

    round_trip_ms: float = 0.0
    loss: float = 0.0
    uplink_mbit_s: float = 0.0  # 0 for no limit
    queue_ms: float = 50.0  # The router drops what would wait longer for the uplink.

    def __post_init__(self) -> None:
        if not 0 <= self.round_trip_ms <= ROUND_TRIP_MAX_MS:
            raise BadInput(f"the round trip must be 0 to {ROUND_TRIP_MAX_MS} ms")
        if not 0 <= self.loss < 1:
            raise BadInput("the loss is a share from 0 to under 1, such as 0.005 for 0.5%")
        if not 0 <= self.uplink_mbit_s < math.inf:
            raise BadInput("the uplink must be a number of Mbit/s, or 0 for no limit")


def routers(behind_nat: float) -> Iterator[Router]:
    """For one home after another. However few are taken, each kind has as near its share as can be,
    so a small network is not easier or harder by luck."""
    if not 0 <= behind_nat <= 1:
        raise BadInput("the share behind NAT must be from 0 to 1")
    hidden = (Router.STRICT if each else Router.PUNCHABLE for each in _evenly(STRICT_SHARE))
    return (next(hidden) if each else Router.OPEN for each in _evenly(behind_nat))


def _evenly(share: float) -> Iterator[bool]:
    so_far = (math.floor(count * share + 0.5) for count in itertools.count())
    return (after > before for before, after in itertools.pairwise(so_far))
