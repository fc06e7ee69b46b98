"""What the federation's processes and machines used, before and after each blow to one of them."""

from collections.abc import Iterable, Mapping
from itertools import pairwise, zip_longest

import msgspec

from blindpair_lab.fleet.meter import Look, Metered, Window, role_of
from blindpair_lab.trial.history import Blow

_OUTSIDERS = ("volunteer", "crowd")
_POLLS_FILL_IN_S = 105.0  # a client goes on polling for this long, whenever its answer ends
_SURGE_S = 20.0  # a lost gateway's askers have all moved by then

Weighed = list[tuple[Look, float]]


class Phase(msgspec.Struct):
    from_s: float
    until_s: float
    after: list[str]  # the blows so far
    processes: dict[str, list[float]]  # by node, shares of a core: its own, then its children's
    machines: dict[str, float]  # shares of all their cores


def phases(window: Window, blows: Iterable[Blow], metered: Mapping[str, Metered]) -> list[Phase]:
    """The surge that follows a blow is a phase of its own."""
    struck = [b for b in blows if b.fault.machine_role != "volunteer" and window.holds(b.at)]
    cuts = {_POLLS_FILL_IN_S, *(b.at + later_s for b in struck for later_s in (0, _SURGE_S))}
    edges_s = sorted({window.from_s, window.until_s, *filter(window.holds, cuts)})
    return [_phase(Window(*edges), struck, metered) for edges in pairwise(edges_s)]


def _phase(window: Window, struck: list[Blow], metered: Mapping[str, Metered]) -> Phase:
    after = [f"{b.fault.do} {' '.join(b.victims)}" for b in struck if b.at <= window.from_s]
    phase = Phase(window.from_s, window.until_s, after, {}, {})
    for address, machine in sorted(metered.items()):
        looks = list(window.weighed(machine.looks))
        nodes = {node for look, _ in looks for node in look.use if role_of(node) not in _OUTSIDERS}
        phase.processes.update({node: _shares(node, looks, window) for node in sorted(nodes)})
        if nodes:
            busy_s = sum(look.busy_core_s * weight for look, weight in looks)
            phase.machines[address] = round(busy_s / machine.cores / window.span_s, 2)
    return phase


def _shares(node: str, looks: Weighed, window: Window) -> list[float]:
    uses = ((look.use[node], weight) for look, weight in looks if node in look.use)
    spent_s = ([each * weight for each in use.processes_core_s] for use, weight in uses)
    return [round(sum(own) / window.span_s, 2) for own in zip_longest(*spent_s, fillvalue=0.0)]
