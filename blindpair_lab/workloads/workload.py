"""Workloads: who asks what and when, and which machines fail. One JSON object a line."""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from blindpair.base.errors import BadInput
from blindpair.net.folder import read_file
from blindpair_lab.cheating.orders import DELIVERY_TRICKS, Trick

GROUPS = 60
LONGEST_S = 7 * 24 * 3600

Seconds = Annotated[float, msgspec.Meta(ge=0, le=LONGEST_S)]
Action = Literal[
    "kill",
    "restart",
    "wipe",
    "rewind",
    "pause",
    "cut",
    "starve",
    "leave",
    "join",
    "cheat",
    "collude",
]
Target = Literal[
    "volunteer",
    "host",
    "operator",
    "relay",
    "gateway",
    "judge",
    "issuer",
    "registry",
    "ledger",
    "ledger-leader",
    "node",
]
TEMPORARY: frozenset[Action] = frozenset({"restart", "wipe", "rewind", "pause", "cut", "starve"})
_ROLE_OF: dict[Target, str] = {
    "host": "volunteer",
    "operator": "volunteer",
    "ledger-leader": "ledger",
}
_ABLE_TO_CHEAT = ("volunteer", "relay", "gateway", "registry", "ledger")


class _Line(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class Ask(_Line, frozen=True):
    """The first four fields are unchecked here: rejecting bad ones is the network's job."""

    prompt: str
    max_tokens: int
    seed: int
    group: int
    hang_up_after: Annotated[int, msgspec.Meta(ge=0)] | None = None
    read_delay_s: Seconds = 0.0
    asks_again: bool = False  # after the hint, if its question had left and was not answered
    replay: bool = False  # whether it then takes all that its token will give, for 90 s in all
    replay_early: bool = False  # already during its answer, which may then fail by its own doing


class Fault(_Line, frozen=True):
    do: Action
    role: Target
    count: Annotated[int, msgspec.Meta(ge=1)] | None = None
    fraction: Annotated[float, msgspec.Meta(gt=0, le=1)] | None = None
    for_s: Seconds | None = None
    one_in: Annotated[int, msgspec.Meta(ge=1)] | None = None
    share: Annotated[float, msgspec.Meta(gt=0, lt=1)] = 0.5  # of the processor, that `starve` takes
    # These three choose one trick, keep up the number of cheaters, and aim a fault at honest
    # machines; there is no gain to measure. No reason is recorded for their being off. Set them
    # when a test needs that case. No journal entry treats them.
    trick: Trick | None = None  # of a cheating volunteer; otherwise every other one never signs
    replaced: bool = False  # whether each evicted cheater is followed by another
    honest: bool = False  # whether to pass over those that have been told to cheat
    # With `restart`: the whole machine boots, and so loses its sealing keys. It is off because a
    # process that crashes keeps them. See journal/decisions/coming-back-sooner.md.
    reboots: bool = False

    def __post_init__(self) -> None:
        if self.count is not None and self.fraction is not None:
            raise ValueError("give `count` or `fraction`, not both")
        if self.do in TEMPORARY and self.for_s is None:
            raise ValueError(f"`{self.do}` needs `for_s`")
        if self.do == "cheat" and self.one_in is None:
            raise ValueError("`cheat` needs `one_in`")
        if self.trick in DELIVERY_TRICKS:
            raise ValueError("a trial's checker cannot judge that trick")

    @property
    def machine_role(self) -> str:
        return _ROLE_OF.get(self.role, self.role)

    @property
    def is_playable(self) -> bool:
        if self.role == "node":
            return self.do == "starve"
        if self.do == "collude":
            return self.machine_role == "volunteer"
        return self.do != "cheat" or self.machine_role in _ABLE_TO_CHEAT

    def victims(self, machines: int) -> int:
        """How many it strikes, out of so many: a fraction is rounded up, to one at least."""
        if self.fraction is None:
            return self.count or 1
        # In millionths, so that 0.07 of 100 is 7 and not the ceiling of 7.000000000000001.
        return max(1, -(-round(self.fraction * 10**6) * machines // 10**6))


class Event(_Line, frozen=True):
    at: Seconds
    ask: Ask | None = None
    fault: Fault | None = None

    def __post_init__(self) -> None:
        if (self.ask is None) == (self.fault is None):
            raise ValueError("a line holds either an `ask` or a `fault`")


@dataclass(frozen=True)
class Workload:
    events: list[Event]

    @property
    def asks(self) -> list[tuple[float, Ask]]:
        return [(event.at, event.ask) for event in self.events if event.ask]

    @property
    def faults(self) -> list[tuple[float, Fault]]:
        return [(event.at, event.fault) for event in self.events if event.fault]


def load(file: Path) -> Workload:
    try:
        return parse(read_file(file).decode().split("\n"))
    except UnicodeDecodeError:
        raise BadInput(f"{file} is not UTF-8 text") from None


def parse(lines: Iterable[str]) -> Workload:
    events: list[Event] = []
    for number, line in enumerate(lines, start=1):
        if not line.strip():
            continue
        event = _parse_line(number, line)
        if events and event.at < events[-1].at:
            raise BadInput(f"workload line {number}: lines must be sorted by `at`")
        events.append(event)
    return Workload(events)


def _parse_line(number: int, line: str) -> Event:
    # The standard parser lets half a surrogate pair through, which makes a fine invalid prompt.
    try:
        return msgspec.convert(json.loads(line), Event)
    except json.JSONDecodeError as error:
        problem = f"not JSON at column {error.colno}"
    except (ValueError, RecursionError) as error:
        problem = str(error)
    raise BadInput(f"workload line {number}: {problem}")


def render(event: Event) -> bytes:
    return msgspec.json.encode(event) + b"\n"
