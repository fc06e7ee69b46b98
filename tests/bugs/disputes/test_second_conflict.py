"""A host that signs a lie must answer for it, whatever its partner did before."""

from itertools import product
from pathlib import Path
from typing import cast

import pytest

from blindpair.ledger.store import Store
from blindpair.protocol.directory import MAX_LIES_PER_CONVICT, Directory
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.notices import ConflictNotice, Notice
from blindpair.registry.archive import Archive
from blindpair.registry.attendance import Attendance
from blindpair.registry.server import Feed
from blindpair.registry.suspension import VERDICT_DUE_S, Suspensions
from tests.registry.test_archive import Ledger, Town


@pytest.mark.parametrize("is_partner_evicted", [False, True])
async def test_a_liar_answers_for_its_pairs_second_conflict(
    tmp_path: Path, is_partner_evicted: bool
) -> None:
    """One host lies, then the other, and then the first is convicted."""
    town = Town(tmp_path)
    directory = Directory(town.federation.config)
    suspensions = Suspensions(directory)
    archive = Archive(town.folder, cast(Store, Ledger()), suspensions, lambda: None)
    directory.add_roster(town.roster.signed)
    first, second = town.conflict(), town.conflict()
    hosts = first.manifest.terms.committee.hosts
    town.host, liar = (town.roster[key] for key in hosts)
    for conflict in (first, second):
        for reporter in hosts:
            await archive.take(conflict, reporter)
    assert first.name in directory.conflicts
    if is_partner_evicted:
        await archive.take(town.verdict(first.name), b"")
    suspensions.tick(VERDICT_DUE_S, [town.host, liar])
    is_answerable = second.name in directory.conflicts or suspensions.holds(liar)
    assert is_answerable, "the second liar is neither judged nor suspended"


@pytest.mark.parametrize("is_late", [False, True])
async def test_a_liar_answers_for_a_lie_beside_a_partner_that_is_evicted_for_another(
    tmp_path: Path, is_late: bool
) -> None:
    """No view is opened once a host is evicted, since it would pay nothing more for that."""
    town = Town(tmp_path)
    archive, directory = town.start(Ledger())
    conflict = town.conflict()
    members = [town.roster[key] for key in conflict.manifest.terms.committee.members]
    town.host, liar = members[:2]
    if not is_late:
        await archive.take(conflict, town.host.key)
    await archive.take(town.verdict(), b"")
    await archive.take(conflict, town.host.key)
    assert town.suspensions.tick(VERDICT_DUE_S, members).keys() == {liar.key}
    assert bool(directory.conflicts) != is_late


class Pair:
    """Host A is convicted for the first of three conflicts, which both hosts have reported."""

    def __init__(self, folder: Path) -> None:
        self.town = town = Town(folder)
        self.archive, self.directory = town.start(Ledger())
        self.conflicts = [town.conflict() for _ in range(3)]
        self.members = self.conflicts[0].manifest.terms.committee.members
        town.host = town.roster[self.members[Seat.HOST_A]]
        attendance, signer = Attendance(self.directory, 0), town.folder.signer()
        self._feeds = [Feed(attendance, town.roster[key], signer) for key in self.members]

    async def report(self, *seats: Seat) -> None:
        for seat, conflict in product(seats, self.conflicts):
            await self.archive.take(conflict, self.members[seat])

    async def convict(self, number: int) -> Notice:
        await self.archive.take(verdict := self.town.verdict(self.conflicts[number].name), b"")
        return verdict

    def news(self) -> list[tuple[Notice, ...]]:
        """By seat."""
        return [update.notices if (update := feed.take()) else () for feed in self._feeds]

    def opened(self) -> dict[Seat, list[int]]:
        """The conflicts on which each member is newly told to speak."""
        told = ([each for each in news if isinstance(each, ConflictNotice)] for news in self.news())
        numbers = ([self.conflicts.index(each) for each in conflicts] for conflicts in told)
        return {seat: each for seat, each in zip(Seat, numbers, strict=True) if each}


async def test_a_convicts_other_conflicts_open_its_own_view_alone_and_one_at_a_time(
    tmp_path: Path,
) -> None:
    pair = Pair(tmp_path)
    await pair.report(Seat.HOST_A, Seat.HOST_B)
    assert pair.opened() == {seat: [0] for seat in Seat}
    for number in range(2):
        await pair.convict(number)
        await pair.report(Seat.HOST_A, Seat.DEALER_A, Seat.DEALER_B)
        assert pair.opened() == {}
        await pair.report(Seat.HOST_B, Seat.HOST_B)
        assert pair.opened() == {Seat.HOST_B: [number + 1], Seat.DEALER_B: [number + 1]}
    verdict = await pair.convict(2)
    assert pair.news() == [(), (verdict,), (), (verdict,)]
    assert pair.town.suspensions.tick(VERDICT_DUE_S, []) == {}


async def test_a_partner_that_told_the_second_lie_opens_one_more_view_and_is_suspended(
    tmp_path: Path,
) -> None:
    pair = Pair(tmp_path)
    await pair.report(Seat.HOST_B)
    await pair.convict(0)
    await pair.report(Seat.HOST_B)
    assert pair.town.suspensions.tick(VERDICT_DUE_S, []).keys() == {pair.members[Seat.HOST_B]}
    await pair.report(Seat.HOST_B)
    assert list(pair.directory.conflicts) == [each.name for each in pair.conflicts[:2]]


async def test_further_verdicts_outlast_a_restart_and_never_replace_the_first(
    tmp_path: Path,
) -> None:
    pair = Pair(tmp_path)
    verdicts = [await pair.convict(number) for number in range(3)]
    _, directory = pair.town.start(Ledger())
    assert list(directory.verdicts.values()) == verdicts[:1]
    assert set(directory.lies.values()) == set(verdicts)


async def test_a_host_that_was_evicted_for_another_lie_is_still_tried_for_its_conflict(
    tmp_path: Path,
) -> None:
    """It told that one as a dealer, or beside another partner."""
    pair = Pair(tmp_path)
    await pair.archive.take(pair.town.verdict(), b"")
    await pair.report(Seat.HOST_A, Seat.HOST_B)
    assert pair.opened() == {Seat.HOST_B: [0], Seat.DEALER_B: [0]}


async def test_a_convict_cannot_fill_a_registry_with_verdicts(tmp_path: Path) -> None:
    pair = Pair(tmp_path)
    for number in range(2 * MAX_LIES_PER_CONVICT):
        await pair.archive.take(pair.town.verdict(number.to_bytes(32)), b"")
    assert len(pair.directory.lies) == MAX_LIES_PER_CONVICT
    assert len(list((tmp_path / "verdicts").iterdir())) == MAX_LIES_PER_CONVICT
