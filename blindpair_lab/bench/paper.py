"""A large federation on paper: the real draw and the real rule of rests, with no process or link.

Its registries agree, so there is one. Notices are unsigned, but must fit their epoch's seats.
"""

from collections.abc import Iterable
from random import Random
from typing import cast

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.ops.odds import signed_roster
from blindpair.protocol.config import Config, Registry, Role, Rules
from blindpair.protocol.directory import Directory
from blindpair.protocol.draw import Past
from blindpair.protocol.notices import (
    Accusation,
    Attestation,
    Complaint,
    Conviction,
    Forfeit,
    Ground,
    Logged,
    Verdict,
    check_seats,
)
from blindpair.protocol.roster import (
    Certificate,
    Listing,
    Machine,
    Removal,
    Roster,
    RosterVersion,
    SignedRoster,
    listing_digest,
    sign_version,
)
from blindpair.protocol.standing import Entry

_JUDGES = 9
_MACHINES_PER_OPERATOR = 3


class Paper:
    """`groups` lend about `machines` in all. Their sizes differ, as real groups' would."""

    def __init__(self, groups: int, machines: int, random: Random) -> None:
        self._random, self._registry = random, Signer.generate()
        self.rules = Rules("", bytes(32))
        registry = Registry(self._registry.public, "", "registry")
        self.directory = Directory(Config("paper", (registry,), (), self.rules))
        self.volunteers: dict[bytes, Machine] = {}
        self._judges = [self._machine(f"court{number}", Role.JUDGE) for number in range(_JUDGES)]
        weights = [random.lognormvariate(0, 0.5) for _ in range(groups)]
        for group, weight in enumerate(weights):
            for number in range(max(2, round(machines * weight / sum(weights)))):
                self.join(f"g{group}/v{number // _MACHINES_PER_OPERATOR}")

    @property
    def roster(self) -> Roster:
        return self.directory.newest

    def join(self, operator: str) -> bytes:
        """It is listed from the next draw."""
        machine = self._machine(operator, Role.VOLUNTEER)
        self.volunteers[machine.key] = machine
        return machine.key

    def is_out(self, key: bytes) -> bool:
        return self.directory.is_out(self.volunteers[key])

    def seated(self) -> list[bytes]:
        """Those that the draw has given a seat, and that are not out."""
        hosts = (host for pair in self.roster.pairs for host in pair)
        return [
            key for key in dict.fromkeys((*hosts, *self.roster.dealers)) if not self.is_out(key)
        ]

    def draw(self) -> None:
        """Begin the next epoch."""
        standing, convicts = self.directory.standing, self.directory.verdicts
        free = [
            it
            for key, it in self.volunteers.items()
            if key not in standing.resting and key not in convicts
        ]
        newcomers = [
            each.key
            for each in free
            if self.directory.rosters and not self.roster.is_seated(each.key)
        ]
        resting = [rest.operator for rest in standing.resting.values()]
        past, randomness = (
            Past(standing.spent, resting, (), set(newcomers)),
            self._random.randbytes(32),
        )
        listing = signed_roster((*free, *self._judges), randomness, past, self.rules).listing
        epoch, epoch_s = max(self.directory.rosters, default=0) + 1, int(self.rules.epoch_s)
        dates = {"starts_at_s": epoch * epoch_s, "expires_at_s": (epoch + 1) * epoch_s}
        self._sign(replace(listing, epoch=epoch, **dates), ())
        self.directory.forget(0)

    def remove(self, keys: Iterable[bytes]) -> None:
        """As the registries do in mid-epoch, which brings pairs in from the reserve."""
        gone, listing = {*self.roster.removals, *keys}, self.roster.listing
        self._sign(listing, [at for at, it in enumerate(listing.machines) if it.key in gone])

    def complain(self, epoch: int, host: bytes, accused: bytes, *dealers: bytes) -> bool:
        """Whether it counts. With `dealers`, it is of a failed check."""
        claim = Accusation(epoch, host, accused, Ground.BREACH)
        if dealers:
            claim = replace(claim, ground=Ground.FAILED_CHECK, manifest=bytes(32), dealers=dealers)
        check_seats(self.directory.rosters[epoch], complaint := Complaint(claim, bytes(64)))
        return self._append(complaint)

    def contradict(self, epoch: int, one: bytes, other: bytes) -> bool:
        """Two have signed different things. The rule treats two dealers just as two hosts."""
        return self._append(Complaint(Accusation(epoch, one, other, Ground.CONFLICT), bytes(64)))

    def evict(self, key: bytes) -> None:
        operator = self.volunteers[key].operator
        spared = tuple(it.key for it in self.volunteers.values() if it.operator == operator)
        judge = cast(Attestation, None)
        self.directory.uphold(Verdict(Conviction(key, operator, spared, bytes(32)), (judge, judge)))
        self._append(Forfeit(self.roster.epoch, key))

    def _append(self, notice: Logged) -> bool:
        operators = tuple(self.volunteers[key].operator for key in notice.parties)
        until_s = self.roster.listing.expires_at_s + int(self.rules.suspension_s)
        return self.directory.log.append(Entry(notice, operators, until_s))

    def _sign(self, listing: Listing, removed: Iterable[int]) -> None:
        removals, encoded = tuple((at, Removal.SUSPENDED) for at in removed), encode(listing)
        version = RosterVersion(listing.epoch, len(removals), listing_digest(encoded), removals)
        signature = sign_version(self.directory.config, self._registry, version)
        self.directory.add_roster(SignedRoster(encoded, Certificate(version, ((0, signature),))))

    def _machine(self, operator: str, role: Role) -> Machine:
        return Machine(self._random.randbytes(32), bytes(32), operator, role, "x:1", capacity=10)
