"""How two volunteers link, when either may be behind a router."""

from collections import Counter
from collections.abc import Mapping, Sequence
from enum import Enum
from typing import NamedTuple

HOLES = 2
"""A punchable machine's ports. Two ports can have only one connection, and two machines may need
four: each may deal for the other, and be its host A in some recent epoch."""


class Reach(Enum):
    """A volunteer's class. One that can be dialled can pass for any, so no rule trusts it."""

    OPEN = "open"  # It can be dialled.
    PUNCHABLE = "punchable"  # Its router shows everyone the same outside address.
    CLOSED = "closed"  # It can only dial out.


class Route(Enum):
    DIAL = "dial"  # The caller dials.
    DIAL_BACK = "dial back"  # The caller is dialled.
    PUNCH = "punch"  # Each dials the other's outside address, at once.
    FORWARD = "forward"  # Both dial the host's forwarder. That is too slow for a pair of hosts.


class Spot(NamedTuple):
    """All that decides how a machine links."""

    reach: Reach
    shared_ip: str = ""  # its router's, if other punchable volunteers are behind that too


OPEN, CLOSED = Spot(Reach.OPEN), Spot(Reach.CLOSED)


def punchable_spots(outside: Mapping[bytes, str]) -> dict[bytes, Spot]:
    """From each one's outside address."""
    ips = {key: address.rpartition(":")[0] for key, address in outside.items()}
    behind = Counter(ips.values())
    return {key: Spot(Reach.PUNCHABLE, ip if behind[ip] > 1 else "") for key, ip in ips.items()}


def route(caller: Spot, called: Spot) -> Route:
    """Host A calls host B, and a dealer calls its host."""
    if called.reach is Reach.OPEN:
        return Route.DIAL
    if caller.reach is Reach.OPEN:
        return Route.DIAL_BACK
    # Few routers send a packet for their own outside address back in.
    share_a_router = caller.shared_ip and caller.shared_ip == called.shared_ip
    return Route.FORWARD if CLOSED in (caller, called) or share_a_router else Route.PUNCH


def outside_address(holes: Sequence[tuple[str, int]]) -> str:
    """Such as "192.0.2.7:40001+40002". It is empty unless they share one IP address."""
    host, *others = {host for host, _ in holes}
    return "" if others else f"{host}:{'+'.join(str(port) for _, port in holes)}"


def hole_address(outside: str, hole: int) -> str:
    host, _, ports = outside.rpartition(":")
    first, _, second = ports.partition("+")
    return f"{host}:{second if hole else first}"
