"""What one replica is told: where everyone is, and where it listens itself."""

from typing import Annotated

import msgspec

FEWEST_SEATS = 3  # as a federation of 0.4.0 has, until it has grown
FULL_SEATS = 5  # A confirmed write is then on three disks, so any two may be bad.


def majority(seats: int) -> int:
    return seats // 2 + 1


def bad_disks_survived(seats: int) -> int:
    """A confirmed write is on a majority's disks, and one of those must be sound."""
    return majority(seats) - 1


class Addresses(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Each is "host:port"."""

    client: str
    supervisor: str
    # A replica returns as a new member on its other port, where no message meant for the old
    # member can reach it: etcd's Raft does not check whom a message is addressed to.
    peers: tuple[str, str]

    def peer_urls(self) -> list[str]:
        return [f"https://{address}" for address in self.peers]


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    folder: str
    index: int  # this replica's position in `replicas`
    listen: Addresses  # IP addresses to bind
    # As others dial them. An amendment may replace one, or add one at the end.
    replicas: Annotated[tuple[Addresses, ...], msgspec.Meta(min_length=FEWEST_SEATS)]

    @property
    def advertised(self) -> Addresses:
        return self.replicas[self.index]
