"""What must have come back once nobody is asking. It looks inside the nodes, as no peer could."""

from collections.abc import Iterator

from blindpair.gateway.core import Core
from blindpair.volunteer.core import Volunteer
from blindpair_lab.simulation.world import World


def leaks(world: World) -> Iterator[tuple[str, str]]:
    """Each is a machine, and what it still holds."""
    for machine in world.living("gateway"):
        counts = _at_gateway(machine.gateway) if machine.gateway else {}
        yield from ((machine.name, f"{n} {what}") for what, n in counts.items() if n)
    for machine in world.living("volunteer"):
        counts = _at_volunteer(machine.node.core) if machine.node else {}
        yield from ((machine.name, f"{n} {what}") for what, n in counts.items() if n)
        if machine.stopped_at_s is not None:
            yield machine.name, "its process, although it was told to leave"


def memories(world: World) -> Iterator[tuple[str, str]]:
    """Gateways keep ended attempts for two minutes, and must then forget them."""
    for machine in world.living("gateway"):
        if (core := machine.gateway) and (
            core.attempts or core._latest or core._pending or core.bookings.by_holder
        ):
            yield machine.name, "attempts that it should have forgotten"


def unfiled_counts(world: World) -> Iterator[tuple[str, str]]:
    """Two minutes after the last start, if no machine has been stopped since."""
    for machine in world.living("volunteer"):
        if machine.node and machine.node.core._tabs.owed:
            yield machine.name, "final counts to hand in"
        if machine.node and len(machine.node.core._custody):
            yield machine.name, "output whose deadline has passed"
    for machine in world.living("gateway"):
        if machine.gateway and machine.gateway.postbag:
            yield machine.name, "final counts to file"


def _at_gateway(core: Core) -> dict[str, int]:
    volunteers = core.health.volunteers.values()
    return {
        "attempts in flight": len(core.in_flight),
        "claims": len(core.adoptions),
        "tickets to write": len(core._pending),
        "bookings": len(core.bookings.by_holder) + core.bookings.seated,
        "seats booked": sum(len(each.hosting | each.dealing) for each in volunteers),
    }


def _at_volunteer(core: Volunteer) -> dict[str, int]:
    return {
        "requests": len(core._requests),
        "requests without a receipt": core._trust.awaited,
        "hosted requests": len(core._hosting._hosted),
        "seats in a pair": sum(map(len, core._hosting.engines.values())),
        "deals": len(core._dealing._deals),
    }
