"""How large a local network is, who operates what, and how much work it takes on."""

import math
import os
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from typing import Any

from blindpair.base.errors import BadInput
from blindpair.cover.pacing import useful_floor
from blindpair.model import catalogue
from blindpair.model.forms import Imported
from blindpair.protocol.config import FEWEST_SEATS, IDENTITY_SIDE, Role, Rules
from blindpair.volunteer.capacity import USUAL_ANSWER_TOKENS, capacity_for
from blindpair_lab.internet.conditions import Line, routers
from blindpair_lab.workloads.workload import GROUPS

GROUP_NAMES = [f"group-{number:02}" for number in range(GROUPS)]
FEDERATION = {
    "ledger": FEWEST_SEATS,
    "registry": 4,
    "gateway": 2,
    "issuer": 2,
    "relay": 2,
    "judge": 9,
    "mirror": 2,
}
COMMITTEE_SIZE = 4
# Enough to lose a quarter of them and still have a choice of committees.
USUAL_VOLUNTEERS_MIN = 8
VOLUNTEERS_MAX = 1000
USUAL_COVER_FLOOR = Rules("", bytes(32)).cover_floor
FULL_COVER_FLOOR = 12.0  # enough to hide a lone asker from whoever only watches the links
COVER_FLOOR_MAX = 30

# The runs behind these are in journal/decisions/a-volunteers-overhead.md and
# journal/runs/the-other-half.md.
_VOLUNTEERS_PER_CORE = 1.0  # with no delay; the federation and the clients fill their waits
_VOLUNTEERS_PER_CORE_AND_MS = 0.09  # a host that waits for its frames leaves its core to others
_VOLUNTEERS_PER_CORE_MAX = 2.75
_ANSWERS_PER_CORE = 70  # usual ones, at once
_IDLE_CORES = 0.6  # what the federation's own nodes take
_IDLE_CORES_WITH_DELAY = 1.0  # the wire takes half the deadline, so a small machine needs a margin
_ANSWER_BYTES = 32 * 2**20  # in its four volunteers, with a margin
_COVER_FLOOR_PER_CORE = 0.01  # which keeps cover to a few percent of the machine
_COVER_FLOOR_PER_NODE = 3
_SEATS_MIN, _SEATS_MAX = 2, 96
_SHORT_ANSWERS_PER_SEAT = 4
_LENT_SHARE = 0.9  # of a home's uplink, since the guide says to lend less than there is
_HOME = {"cores": 1, "memory_mb": 1500, "download_mbit_s": 100}
_SESSIONS_PER_WORKER = 1200
_LINES_PER_CORE = 50  # when the volunteers are as busy as they can be
_CORES_PER_WORKER = 4


def cores() -> int:
    return len(os.sched_getaffinity(0))


@cache
def is_imported(model: str) -> bool:
    return model not in catalogue.SHIPPED and isinstance(catalogue.load_any(model), Imported)


def answers_at_once(round_trip_ms: float) -> float:
    """How many this machine can hold, and finish well within their deadline."""
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    idle_cores = _IDLE_CORES_WITH_DELAY if round_trip_ms else _IDLE_CORES
    return min((cores() - idle_cores) * _ANSWERS_PER_CORE, memory_bytes / _ANSWER_BYTES)


def usual_volunteers(round_trip_ms: float) -> int:
    per_core = _VOLUNTEERS_PER_CORE + round_trip_ms * _VOLUNTEERS_PER_CORE_AND_MS
    count = int(cores() * min(_VOLUNTEERS_PER_CORE_MAX, per_core)) // 2 * 2
    return min(VOLUNTEERS_MAX, max(USUAL_VOLUNTEERS_MIN, count))


def usual_cover_floor(volunteers: int) -> float:
    return round(_COVER_FLOOR_PER_CORE * min(cores(), volunteers), 2)


def workers_for(sessions: int) -> int:
    """For a gateway at which so many clients poll at once. One process can serve some."""
    workers = min(math.ceil(sessions / _SESSIONS_PER_WORKER), cores() // _CORES_PER_WORKER)
    return workers if workers > 1 else 0


def usual_workers() -> int:
    return workers_for(cores() * _LINES_PER_CORE)


@dataclass(frozen=True)
class Plan:
    volunteers: int
    round_trip_ms: float = 0.0
    seats: int | None = None  # for each volunteer; usually scaled to the machine
    uplink_mbit_s: float = 0.0  # of each volunteer, who then takes the seats that suit it
    loss: float = 0.0  # the share of each volunteer's packets that its line drops
    behind_nat: float = 0.0  # the share of volunteers whose routers forward no port
    workers: int = 0  # for each gateway
    # These five are off because each serves one kind of run, which turns it on: the demo
    # (`tapped`), the audit (`audited`, `curious`) and its own test (`leaky`), and `up`
    # (`signed_in`). Curious nodes showed that relays and issuers once linked 108 of 112 askers
    # (journal/runs/curious-nodes.md). For the audit, see journal/decisions/auditing.md.
    # The others have no measured gain, and no entry.
    tapped: bool = False  # whether to note what each node sees
    audited: bool = False  # whether to gather all that each node could know
    curious: bool = False  # whether nodes pry, with all their credentials and clocks
    leaky: bool = False  # whether to plant leaks, for the audit to find
    signed_in: bool = False  # whether the client's wallet starts with tokens
    # It notes when each attempt reached each stage. It is off because it costs hosts a little in
    # each exchange. Fleets and benchmarks turn it on, for journal/runs/where-the-time-goes.md.
    timed: bool = False
    model: str = "tiny"  # a shipped one's name, or the absolute path of a file
    cover_floor: float = 0.0
    cover_lengths: tuple[tuple[int, int], ...] = ()  # for cover to imitate, if they are known

    def __post_init__(self) -> None:
        if not COMMITTEE_SIZE <= self.volunteers <= VOLUNTEERS_MAX:
            raise BadInput(f"a local network has {COMMITTEE_SIZE} to {VOLUNTEERS_MAX} volunteers")
        _ = self.line, routers(self.behind_nat)  # Each refuses what is out of range.
        if not 0 <= self.cover_floor <= COVER_FLOOR_MAX:
            raise BadInput(f"the cover floor must be 0 to {COVER_FLOOR_MAX}")

    def __str__(self) -> str:
        return (
            f"{self.volunteers} volunteers of {self.volunteer_seats()} seats each, and a cover "
            f"floor of {self.cover_floor:g} questions a batch (a real federation's is "
            f"{USUAL_COVER_FLOOR:g})"
        )

    @property
    def line(self) -> Line:
        return Line(self.round_trip_ms, self.loss, self.uplink_mbit_s)

    @property
    def has_homes(self) -> bool:
        """A forwarder can imitate delay and a slow uplink. These need real packets, and root."""
        return bool(self.loss or self.behind_nat)

    def cover_nodes(self) -> int:
        return math.ceil(
            useful_floor(self.cover_floor, self.volunteers // 2) / _COVER_FLOOR_PER_NODE
        )

    def volunteer_seats(self) -> int:
        """Volunteers share this machine, so each pair may promise only its part of it."""
        if is_imported(self.model):  # One answer fills a core.
            return self.seats or 1
        if self.uplink_mbit_s and not self.seats:
            return capacity_for(**self._home_limits()).hosting
        share = int(answers_at_once(self.round_trip_ms) / (self.volunteers // 2))
        return self.seats or min(_SEATS_MAX, max(_SEATS_MIN, share))

    def volunteer_limits(self) -> dict[str, object]:
        """Unless the seats were chosen, several short answers may share one."""
        if self.seats or is_imported(self.model):
            return {"seats": self.volunteer_seats()}
        if self.uplink_mbit_s:
            return self._home_limits()
        seats = self.volunteer_seats()
        most = min(_SEATS_MAX, seats * _SHORT_ANSWERS_PER_SEAT)
        return {"seats": most, "tokens": seats * USUAL_ANSWER_TOKENS}

    def _home_limits(self) -> dict[str, Any]:
        return {**_HOME, "upload_mbit_s": _LENT_SHARE * self.uplink_mbit_s}

    def machines(self) -> Iterator[tuple[str, str]]:
        """Each one's role and operator. No group runs two of the federation's machines."""
        yield from _services(self.cover_nodes())
        operators = min(self.volunteers, max(USUAL_VOLUNTEERS_MIN, self.volunteers * 2 // 3))
        for number in range(self.volunteers):
            yield "volunteer", volunteer_operator(number % operators)


def _services(cover_nodes: int) -> list[tuple[str, str]]:
    roles = [role for role, count in FEDERATION.items() for _ in range(count)]
    roles += ["cover"] * cover_nodes
    first, last = iter(GROUP_NAMES), reversed(GROUP_NAMES)
    return [(role, next(last if role == "judge" else first)) for role in roles]


def _lending_groups() -> list[str]:
    """All but the identity side's, and the judges', who are too few to spare any."""
    services = _services(math.ceil(COVER_FLOOR_MAX / _COVER_FLOOR_PER_NODE))
    roles = {role.value for role in (*IDENTITY_SIDE, Role.JUDGE)}
    barred = {group for role, group in services if role in roles}
    return [group for group in GROUP_NAMES if group not in barred]


LENDING_GROUPS = _lending_groups()


def volunteer_operator(number: int) -> str:
    return f"{LENDING_GROUPS[number % len(LENDING_GROUPS)]}/operator-{number}"
