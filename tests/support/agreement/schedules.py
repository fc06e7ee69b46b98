"""Seeded runs of the agreement. Each raises `Broken` if a promise is.

python -m tests.support.agreement.schedules storm 0 1000 [a planted fault]
"""

import sys
from collections import Counter

from blindpair.base.signing import Signer
from blindpair.ledger.agreement.algorithm import Agreement
from blindpair.ledger.agreement.messages import Step
from tests.support.agreement.liars import Liar, Staller, TwoFaced, Vandal
from tests.support.agreement.world import Broken, Disk, Seat, World, cheap_signatures

FAULTS = 2  # liars and bad disks together
MOST_ROUNDS = 7  # at one height, once the network has settled
MOST_BYTES = 40_000  # that a seat holds, when no block has over 2,500


def weight(thing, seen):
    """Roughly the bytes that can be reached from `thing`."""
    if id(thing) in seen or isinstance(thing, Seat):
        return 0
    seen[id(thing)] = thing
    if isinstance(thing, dict):
        parts = [*thing, *thing.values()]
    elif isinstance(thing, list | tuple | set):
        parts = thing
    else:
        names = getattr(thing, "__struct_fields__", None) or getattr(
            thing, "__dataclass_fields__", ()
        )
        parts = [getattr(thing, name) for name in names]
    return (len(thing) if isinstance(thing, bytes) else 1) + sum(weight(it, seen) for it in parts)


def check_memory(world):
    for seat in world.running():
        if (found := weight(vars(seat.agreement), {})) > MOST_BYTES:
            raise Broken(f"bounded memory: a seat holds {found} bytes")


def present_seats(world):
    return max(world.record.heads.values(), key=lambda it: it.height).seats


def calm(world, least_s=0.005):
    world.cut.clear()
    world.least_s, world.most_s, world.loss, world.echo = least_s, 0.03, 0.0, 0.0
    world.block_s, world.on_vote = 0.0, lambda seat, step: None
    for seat in world.seats.values():
        seat.sync_s, seat.effects_left = 0.002, None
    world.start()


def settle(world, writes=3, least_s=0.005):
    """The network behaves from now on, but the liars go on. Every write must then be confirmed."""
    calm(world, least_s)
    rounds = [(it.agreement._round, it.agreement._voted_round + 1) for it in world.running()]
    most = MOST_ROUNDS + max(map(max, rounds))
    for _ in range(writes):
        call, end_s = world.call(), world.now_s + 300
        while not world.run(1, lambda: call in world.record.calls):  # noqa: B023
            if world.now_s > end_s or any(it.agreement._round > most for it in world.running()):
                raise Broken(f"progress: a write waits at height {world.record.confirmed + 1}")
            world.call(call)
            follow(world)
    check_memory(world)


def follow(world):
    """A seat whose own books do not name today's seats fetches from those that the office names."""
    seats = [it for it in present_seats(world) if it in world.seats]
    for seat in world.running():
        if seat.agreement.head.seats != present_seats(world) or seat.public not in seats:
            seat.fetch(world.draws.choice(seats), seat.agreement.head.height + 1)


def check_silence(world):
    """With no liar and no work, every seat catches up, and then nothing is sent."""
    for _ in range(20):
        for seat in world.running():
            if seat.public not in present_seats(world):
                seat.crash()
        follow(world)
        before = len(world.sent)
        world.run(3)
        if len(world.sent) == before and all(it.agreement.is_caught_up for it in world.running()):
            return
    raise Broken("silence: idle seats go on sending")


def with_liars(seed, kind, count, kinds=(TwoFaced, TwoFaced, Vandal, Staller, Liar)):
    world = World(seed, kind)
    liar = world.draws.choice(kinds)
    for key in world.draws.sample(world.first.seats, count):
        liar(world, key)
    world.start()
    return world


class Mishaps:
    """Each method is one thing that can go wrong."""

    def __init__(self, world):
        self.world, self.draws = world, world.draws

    def any_seat(self):
        return self.draws.choice([*self.world.seats.values()])

    def weather(self):
        world, choose = self.world, self.draws.choice
        world.most_s = choose((0.005, 0.03, 0.03, 0.15, 0.5))
        world.loss, world.echo = choose((0, 0, 0.05, 0.3)), choose((0, 0.1))
        world.block_s = choose((0, 0, 0, 0.3))

    def partition(self):
        side = self.draws.sample([*self.world.seats], self.draws.randint(1, 3))
        self.world.isolate(side, self.draws.expovariate(1.5))

    def one_way(self):
        senders, receivers = (self.draws.sample([*self.world.seats], 3) for _ in range(2))
        self.world.separate(senders, receivers, self.draws.expovariate(1.5))

    def pause(self):
        self.any_seat().paused_until_s = self.world.now_s + self.draws.expovariate(2)

    def slow_disk(self):
        self.any_seat().sync_s = self.draws.choice((0.002, 0.002, 0.05, 0.4))

    def crash(self):
        self.any_seat().effects_left = self.draws.randrange(12)

    def total_stop(self):
        is_worst = self.draws.random() < 0.5
        for seat in self.world.seats.values():
            seat.crash(is_worst)
            self.world.at(self.draws.expovariate(5), seat.start)

    def bad_disk(self, seat=None):
        """A disk counts as a fault until it holds the block of every height at which it signed."""
        seat = seat or self.any_seat()
        bad = [it for it in self.world.seats.values() if it.forgot_until is not None]
        if len({*bad, seat}) + len(self.world.liars) <= FAULTS:
            recent, old = self.draws.choice(seat.copies[-4:]), self.draws.choice(seat.copies)
            seat.spoil(self.draws.choice((Disk(), recent, old)))
            self.world.at(self.draws.expovariate(10), seat.start)
            self.replay(seat)

    def replay(self, seat):
        """What was sent long before a seat's start reaches it afterwards."""
        for sender, data in self.draws.choices(self.world.sent, k=20) if self.world.sent else ():
            self.world.deliver(sender, seat.public, data, self.draws.expovariate(10))

    def change_seat(self):
        """The office changes a seat only when the last new one has caught up."""
        world, seats = self.world, present_seats(self.world)
        honest = [world.seats[it] for it in seats if it in world.seats]
        if seats in world.changes or not all(it.disk.saved for it in honest):
            return
        new = Seat(world, Signer(self.draws.randbytes(32)), None)
        gone = self.draws.choice(seats)
        kept = tuple(it for it in seats if it != gone)
        wanted = kept if len(seats) > 7 else (*self.draws.choice((seats, kept, kept)), new.public)
        if wanted not in world.changes:
            world.changes[seats] = wanted
            if new.public in wanted:
                world.seats[new.public] = new
                new.start()
            for seat in world.running():
                seat.later(world.delay_s(), seat.do, "wake")

    def aim(self, seat, step):
        """It strikes just as a seat signs, when that does most harm."""
        world, draw = self.world, self.draws.random()
        if draw < 0.12:
            seat.effects_left = self.draws.randrange(4)
        elif draw < 0.3 and step == Step.PRECOMMIT:
            others = self.draws.sample([*world.seats], 4)
            world.separate([seat.public], others, self.draws.expovariate(2))
        elif draw < 0.35:
            world.at(self.draws.expovariate(100), self.bad_disk, seat)


def storm(seed, kind=Agreement):
    """Everything at once, under load, with two faults in all."""
    world = with_liars(seed, kind, seed % 3)
    it, draws = Mishaps(world), world.draws
    menu = [it.weather, it.partition, it.one_way, it.pause, it.slow_disk, it.crash, it.crash]
    menu += [it.total_stop, it.bad_disk, it.bad_disk, it.change_seat]
    menu = draws.sample(menu, draws.randint(3, len(menu)))
    for _ in range(60):
        world.call()
        if draws.random() < 0.5:
            draws.choice(menu)()
        follow(world)
        world.run(draws.expovariate(5))
    check_memory(world)
    settle(world)
    if not world.liars:
        check_silence(world)
    return world


def duel(seed, kind=Agreement):
    """Liars who equivocate, and faults that are aimed at the moment of signing."""
    world = with_liars(seed, kind, 1 + (seed % 4 > 0), (TwoFaced, TwoFaced, Vandal))
    it = Mishaps(world)
    world.most_s = world.draws.choice((0.01, 0.1, 0.3))
    for seat in world.seats.values():
        seat.sync_s = world.draws.choice((0.002, 0.03))
    world.on_vote = it.aim
    for _ in range(40):
        world.call()
        if world.draws.random() < 0.3:
            it.one_way()
        world.run(0.3)
    settle(world)
    return world


def stall(seed, kind=Agreement):
    """A sound network, on which liars try to keep any block from being decided."""
    world = with_liars(seed, kind, 2, [(Staller, Staller, TwoFaced, Vandal)[seed % 4]])
    settle(world, writes=10, least_s=0.005 if seed % 4 else 0.03)
    return world


def _forget(world, disks):
    """Two seats miss some writes. Then disks that have them go bad, and the rest are late."""
    it, draws = Mishaps(world), world.draws
    settle(world, writes=2)
    world.run(0.5)
    keys = draws.sample([*world.seats], len(world.seats))
    lagging, bad, holders = keys[:2], keys[2 : 2 + len(disks)], keys[2 + len(disks) :]
    old = {key: world.seats[key].disk.copy() for key in bad}
    world.isolate(lagging, 1e6)
    for _ in range(draws.choice((1, 1, 3))):
        world.write(5)
    if draws.random() < 0.5:
        is_worst = draws.random() < 0.7
        for seat in world.running():
            seat.crash(is_worst)
        world.run(0.1)
    for key, disk in zip(bad, disks, strict=True):
        world.seats[key].spoil(old[key] if disk == "old" else Disk())
        it.replay(world.seats[key])
    world.cut.clear()
    if draws.random() < 0.8:
        world.isolate(holders, 1e6)
    world.start()
    for _ in range(2):
        world.write(2)


def amnesia(seed, kind=Agreement):
    """The worst moment for two bad disks, for one beside a liar, or for three that are empty."""
    liars, *disks = (
        (0, "old", "old"),
        (0, "old", "empty"),
        (1, "old"),
        (1, "empty"),
        (0, "empty", "empty", "empty"),
    )[seed % 5]
    world = with_liars(seed, kind, liars, (TwoFaced,))
    _forget(world, disks)
    settle(world)
    return world


def three_bad_disks(seed, kind=Agreement):
    """More than the ledger bears. `world.outcome` says who noticed, if a write was lost."""
    world = with_liars(seed, kind, 0)
    record, disks = world.record, ["empty"] * (seed % 3) + ["old"] * (3 - seed % 3)
    record.excused = {"agreement", "nothing lost", "no stop", "caught up", "fresh reads"}
    _forget(world, disks)
    calm(world)
    world.write(5)
    world.run(2)
    by_seats = set(record.stopped)
    for seat in world.running():
        for head in record.chain.values():
            seat.later(0, seat.do, "confirmed", head.height, head.name)
    world.run(1)
    if "agreement" not in record.noted:
        settle(world)
    elif world.write(5) is not None:
        raise Broken("loud: the ledger goes on after a fork")
    noticed = "seats stopped" if by_seats else "a caller stopped it"
    world.outcome = f"{disks.count('old')} old: {noticed if record.stopped else 'nothing lost'}"
    return world


SCHEDULES = {it.__name__: it for it in (storm, duel, stall, amnesia, three_bad_disks)}


def main(schedule, first, end, planted=None):
    from tests.support.agreement.planted import PLANTED

    counts = Counter()
    with cheap_signatures():
        for seed in range(int(first), int(end)):
            try:
                world = SCHEDULES[schedule](seed, PLANTED[planted] if planted else Agreement)
                counts[getattr(world, "outcome", "passed")] += 1
                counts["blocks"] += world.record.confirmed
                counts["restarts"] += sum(it.life for it in world.seats.values())
                counts["changes of seats"] += len(world.changes)
            except Broken as broken:
                counts["broken"] += 1
                sys.stdout.write(f"{schedule} {seed}: {broken}\n")
    sys.stdout.write(f"{schedule} {first} to {end}: {dict(counts)}\n")


if __name__ == "__main__":
    main(*sys.argv[1:])
