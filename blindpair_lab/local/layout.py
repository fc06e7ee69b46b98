"""The folder of a local network, and what other processes can learn from it."""

from dataclasses import dataclass
from pathlib import Path

import msgspec

from blindpair.base.errors import BadInput
from blindpair_lab.local.processes import Process


class NodeEntry(msgspec.Struct):
    name: str
    role: str
    operator: str
    process: Process


class Census(msgspec.Struct):
    """Rewritten by the launcher whenever it starts a process."""

    launcher: Process
    helpers: list[Process]
    nodes: list[NodeEntry]
    is_ready: bool
    was_ready: bool = False  # in an earlier run
    round_trip_ms: float = 0.0
    uplink_mbit_s: float = 0.0
    loss: float = 0.0
    behind_nat: float = 0.0


@dataclass(frozen=True)
class Layout:
    root: Path

    @property
    def census_file(self) -> Path:
        return self.root / "network.json"

    @property
    def client_file(self) -> Path:
        return self.root / "client.toml"

    @property
    def wallet(self) -> Path:
        return self.root / "client"

    @property
    def office(self) -> Path:
        return self.root / "office"

    @property
    def nodes(self) -> Path:
        return self.root / "nodes"

    @property
    def notes(self) -> Path:
        """What the lab knows about nodes. It is kept apart from what they know themselves."""
        return self.root / "lab"

    @property
    def evidence(self) -> Path:
        """What an audit gathers."""
        return self.notes / "evidence"

    @property
    def ring(self) -> Path:
        """The colluders' side channel."""
        return self.notes / "ring"

    def log(self, node: str) -> Path:
        return self.nodes / node / "node.log"

    @property
    def is_founded(self) -> bool:
        """Whether its network has ever been ready, and so may hold what somebody wants kept."""
        census = self.census() if self.census_file.exists() else None
        return census is not None and (census.is_ready or census.was_ready)

    def census(self) -> Census:
        try:
            return msgspec.json.decode(self.census_file.read_bytes(), type=Census)
        except (OSError, msgspec.DecodeError):
            raise BadInput(f"no local network was started in {self.root}") from None
