"""How tests are cut into pieces, and which may begin next
(journal/decisions/the-suite-in-cells.md).

Tests on real nodes fail if they must queue for the processor. So they book only a share of the
cores, by their recorded means, and the rest is left for their bursts. Tests that only compute take
some of that rest, at a low priority.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass

import pytest

from tests.support.suite.costs import Cost, Kind, unrecorded

TIMED_SHARE = 0.65
_COMPUTING_SHARE = 0.2  # while timed pieces wait
_CORES_PER_START = 8
_PIECES_PER_CORE = 4  # so that no piece is more than about a quarter of the run
_PIECE_MIN_S = 45.0
# Tests that share any other fixture may tell one story, and stay together in their order.
_DIVISIBLE = {"at_scale", "browser", "driver", "earlier", "runtime_directory"}
_DIVISIBLE |= {"event_loop_policy", "pytestconfig", "tmp_path_factory"}


@dataclass(eq=False)
class Piece:
    file: str
    items: list[pytest.Item]
    cost: Cost  # of the whole file
    wall_s: float
    name: str

    @property
    def is_timed(self) -> bool:
        return self.cost.kind is not Kind.COMPUTES


@dataclass(frozen=True)
class Machine:
    cores: int
    memory_mb: float  # that the run may use
    timed_share: float = TIMED_SHARE

    @property
    def starts(self) -> int:
        """Of federations, at once."""
        return max(1, self.cores // _CORES_PER_START)


def file_of(item: pytest.Item) -> str:
    return item.nodeid.partition("::")[0]


def cut(items: Sequence[pytest.Item], costs: Mapping[str, Cost], cores: int) -> list[Piece]:
    """Every item is in exactly one piece. The longest come first."""
    by_file = defaultdict(list)
    for item in items:
        by_file[file_of(item)].append(item)
    wholes = []
    for file, tests in by_file.items():
        cost = costs.get(file) or unrecorded(len(tests))
        wholes.append(Piece(file, tests, cost, cost.wall_s * len(tests) / cost.tests, file))
    run_s = sum(each.wall_s * each.cost.cores for each in wholes) / cores
    piece_s = max(_PIECE_MIN_S, run_s / _PIECES_PER_CORE)
    pieces = [
        piece
        for whole in wholes
        for piece in (_split(whole, piece_s) if whole.file in costs else [whole])
    ]
    return sorted(pieces, key=lambda each: -max(each.wall_s, each.cost.longest_s))


def _split(whole: Piece, piece_s: float) -> Iterator[Piece]:
    """The tests are dealt out in turn, since neighbours often cost alike."""
    count = max(1, math.ceil(whole.wall_s / piece_s))
    hands: list[list[pytest.Item]] = [[] for _ in range(count)]
    for item in filter(_shares_state, whole.items):
        hands[0].append(item)
    for item in whole.items:
        if not _shares_state(item):
            min(hands, key=len).append(item)
    hands = [sorted(hand, key=whole.items.index) for hand in hands if hand]
    for number, hand in enumerate(hands, 1):
        name = whole.file + (f" ({number} of {len(hands)})" if len(hands) > 1 else "")
        yield Piece(whole.file, hand, whole.cost, whole.wall_s * len(hand) / len(whole.items), name)


def _shares_state(item: pytest.Item) -> bool:
    return any(
        made[-1].scope != "function" and name not in _DIVISIBLE and not name.startswith("_")
        for name, made in item._fixtureinfo.name2fixturedefs.items()  # type: ignore[attr-defined]
    )


def next_piece(
    waiting: Sequence[Piece], running: Collection[Piece], starting: int, machine: Machine
) -> Piece | None:
    """`starting` counts the federations that are starting, or are about to."""
    timed = [each for each in waiting if each.is_timed]
    booked = sum(each.cost.cores for each in running if each.is_timed)
    computing = sum(each.cost.cores for each in running if not each.is_timed)
    timed_cores = machine.timed_share * machine.cores

    def fits(piece: Piece, used: float, cores: float) -> bool:
        """One of each sort always has the cores, and a lone piece always has the memory."""
        memory_mb = sum(each.cost.memory_mb for each in (*running, piece))
        has_memory = not running or memory_mb <= machine.memory_mb
        return has_memory and (not used or used + piece.cost.cores <= cores)

    # A piece that lacks room holds up the shorter ones, or it would never get any. One that only
    # awaits its turn to start lets them pass.
    for piece in timed:
        if not fits(piece, booked, timed_cores):
            break
        if piece.cost.kind is not Kind.FEDERATION or starting < machine.starts:
            return piece
    # The cores that timed pieces have booked are theirs, and so is the room for their bursts.
    spare = _COMPUTING_SHARE * machine.cores
    if not timed:
        spare = max(spare, machine.cores - booked / machine.timed_share)
    patient = next((each for each in waiting if not each.is_timed), None)
    return patient if patient and fits(patient, computing, spare) else None
