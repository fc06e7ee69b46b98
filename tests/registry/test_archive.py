"""What a registry believes of the ledger, to which every other registry can write."""

import asyncio
import time
from pathlib import Path
from typing import cast

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger.store import ABSENT, Entry, Store
from blindpair.mpc.job import Side
from blindpair.net.folder import Folder
from blindpair.net.member import background
from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.dispatch import TokenConflict, Tokens
from blindpair.protocol.notices import (
    Accusation,
    Complaint,
    ConflictNotice,
    Notice,
    Verdict,
    attest,
    convict,
)
from blindpair.protocol.roster import Machine
from blindpair.registry.archive import PREFIX, Archive
from blindpair.registry.suspension import VERDICT_DUE_S, Suspensions
from tests.support.asking import Asking
from tests.support.federation import Federation
from tests.support.known_bugs import known_bug
from tests.support.waiting import eventually


class Ledger:
    """With `notices` on another registry's page."""

    name = "ours"

    def __init__(self, *notices: Notice) -> None:
        page = encode([encode(each) for each in notices])
        self.values = {f"{PREFIX}theirs/0": page} if notices else {}

    async def list(self, prefix: str, page_timeout_s: float) -> dict[str, Entry]:
        return {key: Entry(value, 1) for key, value in self.values.items()}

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
        self.host, self.partner = (self.roster[key] for key in self.roster.pairs[0])

    def start(self, ledger: Ledger) -> tuple[Archive, Directory]:
        directory = Directory(self.federation.config)
        self.suspensions = Suspensions(directory)
        archive = Archive(self.folder, cast(Store, ledger), self.suspensions, lambda: None)
        directory.add_roster(self.roster.signed)
        return archive, directory

    async def read(self, ledger: Ledger) -> Directory:
        archive, directory = self.start(ledger)
        async with background(archive.keep_notices()):
            await archive.is_read.wait()
        return directory

    def complaint(self, by: Machine, of: Machine, *, is_partner: bool = True) -> Complaint:
        accusation = Accusation(1, int(time.time()), by.key, of.key, is_partner, False)
        signer, enrolment = self.federation.signers[by.key], self.federation.enrolment(by)
        return Complaint(accusation, attest(signer, enrolment, accusation))

    def verdict(self, manifest: bytes = bytes(32)) -> Verdict:
        conviction = convict(self.roster, self.host.key, bytes(32), manifest=manifest)
        federation = self.federation
        first, second = (
            attest(federation.signers[judge.key], federation.enrolment(judge), conviction)
            for judge in federation.machines[:2]
        )
        return Verdict(conviction, (first, second))

    def conflict(self) -> ConflictNotice:
        committee = draw_committee(self.roster, bytes(32))
        asking = Asking(self.roster, committee, dict.fromkeys(committee.members, bytes(8)))
        signers = [self.federation.signers[host] for host in committee.hosts]
        a, b = (Tokens.signed(signers[side], asking.id, 0, bytes([side]) * 6) for side in Side)
        return ConflictNotice(asking.sealed.question.manifest, TokenConflict((a, b)))


async def test_a_complaint_in_the_ledger_needs_standing_like_any_other(tmp_path: Path) -> None:
    town = Town(tmp_path)
    made_up = town.federation.add(Role.VOLUNTEER, "gate/nobody")
    renamed = replace(town.host, operator="gate/another")
    stranger = town.roster[town.roster.pairs[1][0]]
    false = [town.complaint(by, town.partner) for by in (made_up, renamed, stranger)]
    true = town.complaint(town.host, town.partner)
    assert list((await town.read(Ledger(*false, true))).complaints.values()) == [true]


async def test_a_host_cannot_accuse_a_dealer_of_its_own_group(tmp_path: Path) -> None:
    """They never serve together. Each such complaint would cost the group two machines."""
    town = Town(tmp_path)
    neighbour = town.federation.add(Role.VOLUNTEER, f"{town.host.group}/neighbour")
    for _ in range(4):  # so that the group's cap leaves room for it
        town.federation.add(Role.VOLUNTEER, "lender9/other")
    town.roster = town.federation.roster()
    stranger = town.roster[town.roster.partner(town.host.key) or b""]
    assert {neighbour.key, stranger.key} <= set(town.roster.dealers)
    made = [town.complaint(town.host, each, is_partner=False) for each in (neighbour, stranger)]
    assert list((await town.read(Ledger(*made))).complaints.values()) == made[1:]


@pytest.mark.parametrize("is_judged", [False, True])
async def test_no_view_is_opened_by_a_conflict_that_may_be_void(
    tmp_path: Path, is_judged: bool
) -> None:
    """An accomplice has a conflict beside the same dealers, who may thus have caused both."""
    town = Town(tmp_path)
    archive, directory = town.start(Ledger())
    conflict = town.conflict()
    members = [town.roster[key] for key in conflict.manifest.terms.committee.members]
    town.host, partner, *_ = (m for m in town.roster.listed(Role.VOLUNTEER) if m not in members)
    town.suspensions.note_conflict([town.host, partner, *members[2:]], bytes(32))
    await archive.take(conflict, members[0].key)
    assert not directory.conflicts
    if is_judged:
        await archive.take(town.verdict(), b"")
    town.suspensions.tick(1, members)
    await archive.take(conflict, members[0].key)
    town.suspensions.tick(VERDICT_DUE_S, members)
    assert bool(directory.conflicts) == town.suspensions.holds(members[0]) == is_judged


async def test_a_complaint_outlasts_a_restart_on_our_own_disk(tmp_path: Path) -> None:
    town = Town(tmp_path)
    archive, _ = town.start(Ledger())
    await archive.take(complaint := town.complaint(town.host, town.partner), town.host.key)
    async with background(archive.keep_complaints()):
        await eventually(lambda: town.start(Ledger())[1].complaints, 10)
    assert list(town.start(Ledger())[1].complaints.values()) == [complaint]


@known_bug("N-check-1", "the cheater is not held")
async def test_a_wiped_registry_regains_a_suspension_of_an_earlier_epoch(tmp_path: Path) -> None:
    """Even if only one other registry can tell of it. For two, see `test_catching_up.py`."""
    town, ledger = Town(tmp_path / "first"), Ledger()
    stall = town.complaint(town.host, town.partner)
    accusation = replace(stall.accusation, is_deliberate=True)
    signer, enrolment = town.federation.signers[town.host.key], stall.accuser.enrolment
    first, _ = town.start(ledger)
    await first.take(Complaint(accusation, attest(signer, enrolment, accusation)), town.host.key)
    async with background(first.keep_notices()):
        await eventually(lambda: ledger.values, 10)

    directory = Directory(town.federation.config)
    suspensions = Suspensions(directory)
    wiped = Archive(Folder(tmp_path / "wiped"), cast(Store, ledger), suspensions, lambda: None)
    directory.add_roster(town.federation.roster(epoch=2).signed)
    async with background(wiped.keep_notices()):
        await wiped.is_read.wait()
    suspensions.tick(1, town.roster.listed(Role.VOLUNTEER))
    assert suspensions.holds(town.partner), "the cheater is not held"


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
    archive = Archive(town.folder, cast(Store, Ledger()), Suspensions(directory), lambda: None)
    complaint = town.complaint(town.host, town.partner)
    with pytest.raises(Unavailable):
        await archive.take(complaint, town.host.key)
    asyncio.get_running_loop().call_soon(directory.add_roster, town.roster.signed)
    await archive.take(complaint, town.host.key)
    assert directory.complaints


async def test_the_ledgers_complaints_are_read_again_once_there_is_a_roster(tmp_path: Path) -> None:
    town = Town(tmp_path)
    directory = Directory(town.federation.config)
    ledger = cast(Store, Ledger(town.complaint(town.host, town.partner)))
    archive = Archive(town.folder, ledger, Suspensions(directory), lambda: None)
    async with background(archive.keep_notices()):
        await archive.is_read.wait()
        directory.add_roster(town.roster.signed)
        await eventually(lambda: directory.complaints, 10)
