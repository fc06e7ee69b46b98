"""What a registry takes from reporters, and believes of the ledger, where the others write too."""

import asyncio
import contextlib
from pathlib import Path
from typing import cast

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger.store import ABSENT, Entry, Store
from blindpair.mpc.job import Side
from blindpair.net.folder import Folder
from blindpair.net.member import background
from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.config import Role
from blindpair.protocol.directory import MAX_MAIL_PER_SENDER, Directory
from blindpair.protocol.dispatch import TokenConflict, Tokens
from blindpair.protocol.notices import (
    Accusation,
    Complaint,
    ConflictNotice,
    Ground,
    Notice,
    Verdict,
    complain,
    write_letter,
)
from blindpair.protocol.roster import Machine
from blindpair.registry.archive import PREFIX, Archive
from blindpair.registry.news import News
from blindpair.registry.server import Feed
from tests.support.asking import Asking
from tests.support.federation import Federation
from tests.support.known_bugs import known_bug
from tests.support.quarrels import verdict_on
from tests.support.waiting import eventually


class Ledger:
    """With `notices` on another registry's page."""

    name = "ours"

    def __init__(self, *notices: Notice) -> None:
        page = encode([encode(each) for each in notices])
        self.values = {f"{PREFIX}theirs/0": page} if notices else {}

    async def list(self, prefix: str, page_timeout_s: float) -> dict[str, Entry]:
        return {
            key: Entry(value, 1) for key, value in self.values.items() if key.startswith(prefix)
        }

    async def get(self, key: str) -> Entry | None:
        return Entry(self.values[key], 1) if key in self.values else None

    async def compare_and_set(self, key: str, version: int, value: bytes) -> bool:
        if holds := (version == ABSENT) == (key not in self.values):
            self.values[key] = value
        return holds


class Town:
    def __init__(self, folder: Path) -> None:
        self.folder, self.federation = Folder(folder), Federation().populate(8)
        self.roster = self.federation.roster()
        self.committee = draw_committee(self.roster, bytes(32))
        self.host, self.partner, *self.dealers = (
            self.roster[key] for key in self.committee.members
        )

    def start(self, ledger: Ledger) -> tuple[Archive, Directory]:
        directory = Directory(self.federation.config)
        archive = Archive(self.folder, cast(Store, ledger), directory, News())
        directory.add_roster(self.roster.signed)
        return archive, directory

    async def read(self, ledger: Ledger) -> Directory:
        archive, directory = self.start(ledger)
        async with background(archive.keep_notices()):
            await archive.is_read.wait()
        return directory

    def complaint(self, by: Machine, of: Machine, ground: Ground = Ground.BREACH) -> Complaint:
        accusation = Accusation(1, by.key, of.key, ground)
        if ground is Ground.FAILED_CHECK:
            accusation = replace(accusation, manifest=bytes(32), dealers=self.committee.dealers)
        return complain(self.federation.signers[by.key], accusation)

    def verdict(self) -> Verdict:
        return verdict_on(self.federation, [self.roster], self.host.key)

    def told(self, directory: Directory) -> dict[bytes, list[Notice]]:
        """What each volunteer is sent, if anything. None gets the log."""
        told = {}
        for machine in self.roster.listed(Role.VOLUNTEER):
            feed = Feed(directory, machine, self.federation.registries[0])
            [update] = iter(feed.take, None)
            assert not update.log
            told[machine.key] = list(update.notices)
        return {key: notices for key, notices in told.items() if notices}

    def conflict(self) -> ConflictNotice:
        """Of a new attempt."""
        committee = self.committee
        asking = Asking(self.roster, committee, dict.fromkeys(committee.members, bytes(8)))
        signers = [self.federation.signers[host] for host in committee.hosts]
        a, b = (Tokens.signed(signers[side], asking.id, 0, bytes([side]) * 6) for side in Side)
        return ConflictNotice(asking.sealed.question.manifest, TokenConflict((a, b)))


async def test_a_complaint_in_the_ledger_counts_for_nothing(tmp_path: Path) -> None:
    town = Town(tmp_path)
    made_up = town.federation.add(Role.VOLUNTEER, "gate/nobody")
    complaints = [town.complaint(by, town.partner) for by in (made_up, town.host)]
    assert not (await town.read(Ledger(*complaints))).log.words


async def test_a_host_cannot_accuse_a_dealer_of_its_own_group(tmp_path: Path) -> None:
    """They never serve together. Each such complaint would cost the group two machines."""
    town = Town(tmp_path)
    neighbour = town.federation.add(Role.VOLUNTEER, f"{town.host.group}/neighbour")
    for _ in range(4):  # so that the group's cap leaves room for it
        town.federation.add(Role.VOLUNTEER, "lender9/other")
    town.roster = town.federation.roster()
    assert neighbour.key in town.roster.dealers
    archive, directory = town.start(Ledger())
    with pytest.raises(PeerFault):
        await archive.take(town.complaint(town.host, neighbour), town.host.key)
    await archive.take(town.complaint(town.host, town.dealers[0]), town.host.key)
    assert directory.standing.resting.keys() == {town.host.key, town.dealers[0].key}


@pytest.mark.parametrize("is_judged", [False, True])
async def test_no_view_is_opened_by_a_conflict_that_may_be_void(
    tmp_path: Path, is_judged: bool
) -> None:
    """An accomplice has a quarrel with one of the dealers, who may thus have caused both."""
    town = Town(tmp_path)
    archive, directory = town.start(Ledger())
    volunteers = town.roster.listed(Role.VOLUNTEER)
    accomplice = next(each for each in volunteers if each.key not in town.committee.members)
    await archive.take(town.complaint(accomplice, town.dealers[0]), accomplice.key)
    if is_judged:
        await archive.take(verdict_on(town.federation, [town.roster], accomplice.key), b"")
    for notice in (town.complaint(town.host, town.partner, Ground.FAILED_CHECK), town.conflict()):
        with contextlib.nullcontext() if is_judged else pytest.raises(Unavailable):
            await archive.take(notice, town.host.key)
    assert bool(directory.conflicts) == directory.is_out(town.host) == is_judged


async def test_a_quarrel_opens_the_views_of_two_attempts_at_most(tmp_path: Path) -> None:
    town = Town(tmp_path)
    archive, directory = town.start(Ledger())
    await archive.take(town.complaint(town.host, town.partner, Ground.FAILED_CHECK), b"")
    reports = [(town.conflict(), member) for member in town.committee.members * 3]
    for conflict, member in reports:
        with contextlib.suppress(Unavailable):
            await archive.take(conflict, member)
    assert list(directory.conflicts) == [conflict.name for conflict, _ in reports[:2]]
    await archive.take(town.verdict(), b"")
    await archive.take(town.conflict(), town.host.key)
    assert len(directory.conflicts) == 2, "a convict pays nothing more for a view"


@known_bug("K-33", "only a resting host's conflict is passed on")
async def test_a_liar_that_starts_its_own_quarrel_first_is_still_brought_to_the_judges(
    tmp_path: Path,
) -> None:
    town = Town(tmp_path)
    archive, directory = town.start(Ledger())
    liar, victim = town.host, town.partner
    await archive.take(town.complaint(liar, town.dealers[0]), liar.key)
    with pytest.raises(Unavailable, match="void"):
        await archive.take(town.complaint(victim, liar, Ground.FAILED_CHECK), victim.key)
    await archive.take(first := town.conflict(), victim.key)
    for host in (liar, victim):
        await archive.take(town.conflict(), host.key)
    assert list(directory.conflicts) == [first.name]


async def test_a_host_gets_no_second_view_when_the_ledger_puts_another_quarrel_first(
    tmp_path: Path,
) -> None:
    town = Town(tmp_path)
    (archive, directory), (other, elsewhere) = town.start(Ledger()), town.start(Ledger())
    await archive.take(town.complaint(town.host, town.partner), b"")
    await archive.take(first := town.conflict(), town.host.key)
    await other.take(town.complaint(town.host, town.dealers[0]), b"")
    directory.log.keep(replace(elsewhere.log.in_order()[0], place=1))
    assert directory.is_out(town.dealers[0])
    await archive.take(town.conflict(), town.host.key)
    assert list(directory.conflicts) == [first.name]


@pytest.mark.parametrize("is_evicted_first", [True, False])
async def test_a_host_gets_no_more_views_by_naming_a_convict_as_its_dealer(
    tmp_path: Path, is_evicted_first: bool
) -> None:
    town = Town(tmp_path)
    archive, directory = town.start(Ledger())
    notices: list[Notice] = [town.complaint(town.host, town.partner, Ground.FAILED_CHECK)]
    notices += [first := town.conflict(), town.conflict(), town.conflict()]
    verdict = verdict_on(town.federation, [town.roster], town.dealers[0].key)
    notices.insert(0 if is_evicted_first else 2, verdict)
    for notice in notices:
        await archive.take(notice, town.host.key)
    assert list(directory.conflicts) == [first.name]


async def test_a_volunteer_is_told_only_what_it_must_act_on(tmp_path: Path) -> None:
    town = Town(tmp_path)
    archive, directory = town.start(Ledger())
    complaint = town.complaint(town.partner, town.host, Ground.FAILED_CHECK)
    await archive.take(complaint, town.partner.key)
    assert town.told(directory) == {town.host.key: [complaint]}
    await archive.take(conflict := town.conflict(), town.partner.key)
    assert town.told(directory).keys() == set(town.committee.members)
    await archive.take(verdict := town.verdict(), b"")
    honest_side = dict.fromkeys((town.partner.key, town.dealers[1].key), [conflict, verdict])  # noqa: RUF024
    assert town.told(directory) == {town.host.key: [verdict], **honest_side}


async def test_a_hosts_last_few_letters_reach_its_partner_alone(tmp_path: Path) -> None:
    town = Town(tmp_path)
    archive, directory = town.start(Ledger())
    signer = town.federation.signers[town.host.key]
    letters = [write_letter(signer, 1, bytes([number])) for number in range(20)]
    with pytest.raises(Unavailable):
        await archive.take(letters[0], town.dealers[0].key)
    with pytest.raises(PeerFault):
        await archive.take(replace(letters[0], body=b"forged"), town.host.key)
    for letter in letters:
        await archive.take(letter, town.host.key)
    assert town.told(directory) == {town.partner.key: letters[-MAX_MAIL_PER_SENDER:]}


async def test_a_verdict_costs_the_convicts_group_a_seat(tmp_path: Path) -> None:
    town = Town(tmp_path)
    archive, directory = town.start(Ledger())
    await archive.take(town.verdict(), b"")
    assert directory.standing.spent == {town.host.group: 1}


async def test_a_complaint_outlasts_a_restart_on_our_own_disk(tmp_path: Path) -> None:
    town = Town(tmp_path)
    archive, directory = town.start(Ledger())
    await archive.take(town.complaint(town.host, town.partner), town.host.key)
    async with background(archive.keep_log()):
        await eventually(lambda: town.start(Ledger())[1].is_out(town.partner), 10)
    assert town.start(Ledger())[1].log.words == directory.log.words


async def test_a_conflict_in_the_ledger_is_not_passed_on(tmp_path: Path) -> None:
    town = Town(tmp_path)
    assert not (await town.read(Ledger(town.conflict()))).conflicts


async def test_a_verdict_that_was_read_from_the_ledger_outlasts_its_removal(tmp_path: Path) -> None:
    town = Town(tmp_path)
    await town.read(Ledger(town.verdict()))
    assert town.host.key in (await town.read(Ledger())).verdicts


async def test_a_verdict_that_is_overwritten_in_the_ledger_is_put_back(tmp_path: Path) -> None:
    town, ledger = Town(tmp_path), Ledger()
    await town.start(ledger)[0].take(verdict := town.verdict(), b"")
    for _ in range(2):
        ledger.values = dict.fromkeys(ledger.values, b"junk")
        await town.read(ledger)
        assert list(ledger.values.values()) == [encode([encode(verdict)])]


async def test_a_report_that_comes_before_its_roster_is_not_lost(tmp_path: Path) -> None:
    town = Town(tmp_path)
    directory = Directory(town.federation.config)
    archive = Archive(town.folder, cast(Store, Ledger()), directory, News())
    complaint = town.complaint(town.host, town.partner)
    with pytest.raises(Unavailable):
        await archive.take(complaint, town.host.key)
    asyncio.get_running_loop().call_soon(directory.add_roster, town.roster.signed)
    await archive.take(complaint, town.host.key)
    assert directory.is_out(town.partner)
