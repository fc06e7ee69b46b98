"""Quarrels on paper: signed notices, and the real directory that reads them."""

import os
from collections.abc import Iterable

from msgspec.structs import replace

from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.notices import (
    Accusation,
    Complaint,
    Ground,
    Notice,
    Verdict,
    attest,
    complain,
    convict,
    deny,
    siblings,
)
from blindpair.protocol.roster import Listing, Machine, Roster
from tests.support.federation import JUDGES, Federation, operator_of


def verdict_on(federation: Federation, rosters: Iterable[Roster], key: bytes) -> Verdict:
    listing_it = [roster for roster in rosters if roster.machine(key)]
    spared = siblings(listing_it[-1][key], rosters)
    conviction = convict(listing_it[-1], key, bytes(32), spared)
    first, second = (
        attest(federation.signers[judge.key], federation.enrolment(judge), conviction)
        for judge in federation.machines[:2]
    )
    return Verdict(conviction, (first, second))


def with_seats(federation: Federation, listing: Listing) -> Listing:
    """Each volunteer hosts with the next, unless they are of one group, and all of them deal."""
    groups = [machine.group for machine in federation.machines]
    seats = range(JUDGES, len(groups))
    neighbours = zip(seats[::2], seats[1::2], strict=False)
    pairs = tuple((a, b) for a, b in neighbours if groups[a] != groups[b])
    return replace(listing, pairs=pairs, dealers=tuple(seats))


class Town:
    """Volunteers by number. 0 hosts with 1, 2 with 3, and so on, and all of them deal.

    Any forty in a row are of different groups.
    """

    def __init__(
        self, size: int = 40, federation: Federation | None = None, cap: int = 100
    ) -> None:
        self.cap = cap
        self.federation = (federation or Federation([""] * 4)).populate(0)
        self.volunteers: list[Machine] = []
        for number in range(size):
            self.add(operator_of(number))
        self.directory = Directory(self.federation.config)
        self._began_at_s = self.federation.listing().starts_at_s
        self.turn(after_s=0)

    @property
    def keys(self) -> list[bytes]:
        return [machine.key for machine in self.volunteers]

    def add(self, operator: str, address: str = "") -> int:
        """It is listed from the next turn."""
        address = address or f"v{len(self.volunteers)}:1"
        self.volunteers.append(self.federation.add(Role.VOLUNTEER, operator, address=address))
        return len(self.volunteers) - 1

    def leave(self, number: int) -> None:
        self.federation.machines.remove(self.volunteers[number])

    def turn(self, after_s: int, epoch: int = 0) -> "Town":
        """A new listing, dated so long after the first."""
        listing = self.federation.listing(epoch or max(self.directory.rosters, default=0) + 1)
        at_s, rules = self._began_at_s + after_s, self.federation.config.rules
        expires_at_s = at_s + int(rules.epoch_s + rules.roster_grace_s)
        listing = replace(listing, starts_at_s=at_s, expires_at_s=expires_at_s, group_cap=self.cap)
        self.directory.add_roster(self.federation.sign(with_seats(self.federation, listing)))
        self.directory.forget(at_s)
        return self

    def reader(self, *, has_rosters: bool = True) -> Directory:
        """Another machine's directory, which has heard no notice."""
        directory = Directory(self.federation.config)
        for roster in self.directory.rosters.values() if has_rosters else ():
            directory.add_roster(roster.signed)
        return directory

    def complaint(
        self, by: int, of: int, *dealers: int, ground: Ground = Ground.BREACH, epoch: int = 0
    ) -> Complaint:
        """With `dealers`, it is of a failed check, in a new attempt."""
        keys, epoch = self.keys, epoch or self.directory.newest.epoch
        accusation = Accusation(epoch, keys[by], keys[of], ground)
        if dealers:
            both, manifest = (keys[dealers[0]], keys[dealers[1]]), os.urandom(32)
            accusation = Accusation(epoch, keys[by], keys[of], Ground.FAILED_CHECK, manifest, both)
        return complain(self.federation.signers[keys[by]], accusation)

    def hear(self, notice: Notice) -> bool:
        return self.directory.add_notice(notice, 0)

    def accuse(self, *couples: tuple[int, int], ground: Ground = Ground.BREACH) -> "Town":
        for by, of in couples:
            self.hear(self.complaint(by, of, ground=ground))
        return self

    def fail_check(self, *members: int) -> Complaint:
        self.hear(complaint := self.complaint(*members))
        return complaint

    def deny(self, by: int, complaint: Complaint) -> bool:
        signer, manifest = self.federation.signers[self.keys[by]], complaint.accusation.manifest
        return self.hear(deny(signer, complaint.epoch, manifest or b""))

    def verdict(self, number: int) -> Verdict:
        return verdict_on(self.federation, self.directory.rosters.values(), self.keys[number])

    def evict(self, number: int) -> "Town":
        assert self.hear(self.verdict(number))
        return self

    def out(self, directory: Directory | None = None) -> set[int]:
        """All who get no work, but for the convicts."""
        directory = directory or self.directory
        unconvicted = (
            it for it in enumerate(self.volunteers) if it[1].key not in directory.verdicts
        )
        return {number for number, machine in unconvicted if directory.is_out(machine)}
