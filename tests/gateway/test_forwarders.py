"""A forwarder's streams are booked as a member's seats are."""

from msgspec.structs import replace

from blindpair.protocol.assignment import Committee
from blindpair.protocol.config import Role
from tests.support.rehearsal import Rehearsal
from tests.support.stand_ins import Volunteer


class HalfClosed(Rehearsal):
    def _enrol(self, gateways: int) -> None:
        super()._enrol(gateways)
        self.federation.machines = [
            replace(each, address="") if each.role is Role.VOLUNTEER and at % 2 else each
            for at, each in enumerate(self.federation.machines)
        ]

    def forwarded(self) -> tuple[Committee, Volunteer]:
        """A committee with one forwarded stream, and who carries that."""
        return next(
            (committee, self.volunteers[key])
            for committee in (self.draw_committee() for _ in range(100))
            for stream in committee.couples[1:]
            if (key := self.directory.forwarder_between(*stream, self.roster.epoch))
        )


def test_newcomers_get_only_the_streams_that_a_forwarder_offers() -> None:
    world = HalfClosed(volunteers=24, seats=8)
    committee, forwarder = world.forwarded()
    forwarder.forwarding = 2
    world.run(1)
    for _ in range(2):  # The second time shows that they were given back.
        people = [world.ask(committee=committee) for _ in range(5)]
        world.finish()
        assert sum(person.is_answered for person in people) == 2
        assert sum(person.is_refused for person in people) == 3
    assert world.ledger.charges == 4
