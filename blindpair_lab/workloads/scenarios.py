"""Named schedules of faults, each fitted to the length of a workload."""

from collections.abc import Callable, Iterator, Sequence
from typing import get_args

from blindpair.base.errors import BadInput
from blindpair_lab.cheating.orders import Trick
from blindpair_lab.workloads.workload import TEMPORARY, Action, Event, Fault, Target

Step = tuple[Fault, ...]
"""Faults that come together, `_THEN_S` apart."""

Scenario = Callable[[float], Iterator[tuple[float, Fault]]]
"""From the seconds for which asks keep coming, to each fault and its time."""

_THEN_S = 1.0
_DEADLINE_S = 90.0
_HOST_LOSSES = 8
_OUTAGE_S = 10.0  # long enough for a volunteer to be removed
_NO_MAJORITY_S = 15.0
_LONG_OUTAGE_S = 30.0
_TABLE_OUTAGE_S = 5.0
_TABLE_CHEATS_ONE_IN = 10
_COST_A_DISK: tuple[Action, ...] = ("kill", "leave", "wipe", "rewind")
_SERVICES: tuple[Target, ...] = ("registry", "issuer", "relay", "judge")


def _alone(*faults: Fault) -> list[Step]:
    return [(fault,) for fault in faults]


def _table_step(do: Action, role: Target) -> Step:
    """Whoever goes for good is replaced, so that the next fault finds a whole network."""
    if do in TEMPORARY:
        return (Fault(do, role, for_s=_TABLE_OUTAGE_S),)
    one_in = _TABLE_CHEATS_ONE_IN if do == "cheat" else None
    is_replaced = do != "cheat" or Fault("join", role).machine_role == "volunteer"
    return (Fault(do, role, one_in=one_in), *[Fault("join", role)] * is_replaced)


def _table_roles(do: Action) -> list[Target]:
    """One replica must have caught up before another loses its disk, or the ledger is gone."""
    roles: list[Target] = [role for role in get_args(Target) if role != "node" or do == "starve"]
    if do in _COST_A_DISK:
        roles.remove("ledger")
        roles.insert(len(roles) // 2, "ledger")
    return roles


def _table() -> list[Step]:
    actions: list[Action] = [do for do in get_args(Action) if do != "join"]
    steps = (_table_step(do, role) for do in actions for role in _table_roles(do))
    return [step for step in steps if step[0].is_playable]


def _spread(steps: Sequence[Step]) -> Scenario:
    """Each step comes early in its share of the time, so that what follows from it can be seen."""

    def scenario(seconds: float) -> Iterator[tuple[float, Fault]]:
        for number, step in enumerate(steps):
            at = seconds * (number + 0.25) / len(steps)
            yield from ((at + order * _THEN_S, fault) for order, fault in enumerate(step))

    return scenario


def _once(fault: Fault) -> Scenario:
    return _spread([(fault,)])


def _starvation(share: float) -> Scenario:
    """It lasts until the last ask's deadline, so that no answer is saved by its end."""

    def scenario(seconds: float) -> Iterator[tuple[float, Fault]]:
        at = seconds / 4
        yield at, Fault("starve", "node", fraction=1, share=share, for_s=seconds - at + _DEADLINE_S)

    return scenario


def _host_waves(seconds: float) -> Iterator[tuple[float, Fault]]:
    for after_s in (0, 10, 20):
        yield seconds / 4 + after_s, Fault("kill", "host", fraction=0.04)


SCENARIOS: dict[str, Scenario] = {
    "kills": _spread([(Fault("kill", "host"), Fault("join", "volunteer"))] * _HOST_LOSSES),
    "freezes": _spread(_alone(Fault("pause", "host", for_s=_OUTAGE_S)) * _HOST_LOSSES),
    "waves": _host_waves,
    "quarter": _once(Fault("kill", "volunteer", fraction=0.25)),
    "quarter-cut": _once(Fault("cut", "volunteer", fraction=0.25, for_s=_LONG_OUTAGE_S)),
    "starve-half": _starvation(0.5),
    "starve-three-quarters": _starvation(0.75),
    "staller": _once(Fault("cheat", "host", one_in=1, trick=Trick.UNSIGNED)),
    "colluders": _once(Fault("collude", "volunteer", fraction=1 / 3)),
    "lying-registry": _spread(
        [
            (
                Fault("cheat", "registry", one_in=1),
                Fault("cheat", "volunteer", fraction=0.25, one_in=2),
            )
        ]
    ),
    "lying-ledger": _once(Fault("cheat", "ledger", count=2, one_in=1)),
    "gateway": _once(Fault("kill", "gateway")),
    "no-majority": _once(Fault("cut", "ledger", fraction=0.5, for_s=_NO_MAJORITY_S)),
    "ledger": _spread(
        [
            (Fault("kill", "ledger-leader"), Fault("join", "ledger")),
            *_alone(
                Fault("pause", "ledger-leader", for_s=_OUTAGE_S),
                Fault("cut", "ledger-leader", for_s=_OUTAGE_S),
                Fault("wipe", "ledger-leader", for_s=_OUTAGE_S),
                Fault("rewind", "ledger-leader", for_s=_OUTAGE_S),
                Fault("restart", "ledger", fraction=1, for_s=_OUTAGE_S),
                Fault("cut", "ledger", fraction=0.5, for_s=_LONG_OUTAGE_S),
            ),
        ]
    ),
    "services": _spread(_alone(*(Fault("kill", role) for role in _SERVICES))),
    "table": _spread(_table()),
}


def faults_of(scenario: str, seconds: float) -> Iterator[Event]:
    if scenario not in SCENARIOS:
        raise BadInput(f"the scenarios are: {', '.join(SCENARIOS)}")
    return (Event(round(at, 3), fault=fault) for at, fault in SCENARIOS[scenario](seconds))
