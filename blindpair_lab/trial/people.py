"""Each of a trial's askers is somebody: it has an address and a member's code of its own."""

from dataclasses import dataclass

from blindpair.issuer.members import new_code
from blindpair_lab.local.plan import GROUP_NAMES
from blindpair_lab.workloads.workload import GROUPS, Ask

_LEAST_OCTET, _OCTETS = 100, 155  # three digits each, so that no address is the start of another
_STRIDE = 1_234_567  # coprime to their number


@dataclass(frozen=True)
class Person:
    address: str
    code: str
    group: str | None  # None for a stranger, whose code no issuer knows


def address_of(ask: int) -> str:
    """On loopback, all of which Linux lets us bind."""
    number = (ask + 1) * _STRIDE
    octets = (_LEAST_OCTET + number // _OCTETS**place % _OCTETS for place in range(3))
    return ".".join(map(str, (127, *octets)))


def person_for(number: int, ask: Ask) -> Person:
    group = GROUP_NAMES[ask.group] if 0 <= ask.group < GROUPS else None
    return Person(address_of(number), new_code(), group)
