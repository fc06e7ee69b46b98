"""What must have come back once nobody is asking. It looks inside the nodes, as no peer could."""

from collections.abc import Iterator

from blindpair.gateway.books import Books
from blindpair.gateway.node import Gateway
from blindpair.lab.simulation.world import World
from blindpair.ledger import records
from blindpair.volunteer.core import Volunteer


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
    for key in sorted(world.etcd.audit().hold_keys):
        if world.etcd.has(records.lease_key(records.hold_owner(key))):
            yield "the ledger", "a hold of a living gateway"


def _at_gateway(gateway: Gateway) -> dict[str, int]:
    desk, books = gateway.desk, gateway.books
    assert isinstance(books, Books)
    return {
        "unsettled tokens": len(books._till._held) + len(books._till._owed) + len(books._latest),
        "requests": desk.open_requests,
        "holders": len(desk._holders),
        "attempts": len(desk._shared.running),
        "slots": sum(each.hosted + each.dealt for each in desk.slots._tenancies.values()),
    }


def _at_volunteer(core: Volunteer) -> dict[str, int]:
    return {
        "requests": len(core._requests),
        "leased seats": core._leases._hosting._used.total() + core._leases._dealing._used.total(),
        "hosted requests": len(core._hosting._hosted),
        "seats in a pair": sum(len(pair._host) for pair in core._hosting._pairs.values()),
        "deals": len(core._dealing._deals),
    }
