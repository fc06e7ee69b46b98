"""What each test file costs, as `costs.tsv` records it. `pytest --cells --record` writes that."""

import csv
import enum
from collections.abc import Mapping
from pathlib import Path

import msgspec

TABLE = Path("tests/support/suite/costs.tsv")


class Kind(enum.StrEnum):
    FEDERATION = "federation"  # It starts a whole network.
    LEDGER = "ledger"  # It starts the ledger's replicas.
    OTHER = "other"
    # It meets no real clock but its time limit, so it may queue for the processor. No run can tell
    # that, so this kind is given by hand, and a new record keeps it.
    COMPUTES = "computes"


class Cost(msgspec.Struct, frozen=True):
    kind: Kind
    tests: int
    wall_s: float
    core_s: float
    longest_s: float  # of one test
    memory_mb: int  # with its temporary files

    @property
    def cores(self) -> float:
        """On average. Even a file that mostly waits wants a core at once when it wakes."""
        return max(0.5, self.core_s / max(1.0, self.wall_s))


def unrecorded(tests: int) -> Cost:
    """As for a busy federation, which few files exceed."""
    return Cost(Kind.FEDERATION, tests, wall_s=150, core_s=450, longest_s=60, memory_mb=4000)


def read(table: Path) -> dict[str, Cost]:
    lines = table.read_text().splitlines() if table.exists() else []
    rows = csv.DictReader(lines, delimiter="\t")
    return {row["file"]: msgspec.convert(row, Cost, strict=False) for row in rows}


def write(table: Path, costs: Mapping[str, Cost]) -> None:
    rows = [("file", *Cost.__struct_fields__)]
    rows += [(file, *msgspec.structs.astuple(costs[file])) for file in sorted(costs)]
    table.write_text("".join("\t".join(map(_shown, row)) + "\n" for row in rows))


def _shown(value: object) -> str:
    return f"{value:.1f}" if isinstance(value, float) else str(value)


def of_whole(pieces: list[Cost], before: Cost | None) -> Cost:
    """A file's, from those of the pieces in which it ran."""
    kinds = {each.kind for each in pieces}
    kind = next(each for each in Kind if each in kinds)
    return Cost(
        Kind.COMPUTES if kind is Kind.OTHER and before and before.kind is Kind.COMPUTES else kind,
        tests=sum(each.tests for each in pieces),
        wall_s=sum(each.wall_s for each in pieces),
        core_s=sum(each.core_s for each in pieces),
        longest_s=max(each.longest_s for each in pieces),
        memory_mb=max(each.memory_mb for each in pieces),
    )
