"""Three registries, a real ledger and real members, through crashes, wipes and outages."""

import asyncio
import math
import re
from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.base.signing import Signer
from blindpair.ledger.store import Store
from blindpair.mpc.job import Side
from blindpair.net.links import Link, Links
from blindpair.net.member import Member, State, read_status
from blindpair.protocol import amendments, heartbeat
from blindpair.protocol.assignment import Committee, check_committee, draw_committee
from blindpair.protocol.config import Config, Role
from blindpair.protocol.dispatch import TokenConflict, Tokens
from blindpair.protocol.notices import (
    Accusation,
    Complaint,
    ConflictNotice,
    Ground,
    Verdict,
    complain,
    convict,
)
from blindpair.protocol.roster import Publication, Removal, Roster, SignedRoster
from blindpair.registry.amendments import CHAIN_FILE
from blindpair.registry.archive import WRITE_S
from blindpair.registry.handover import Handover
from blindpair.volunteer.openings import ASK_EVERY_S, UNANSWERED_LETTERS
from tests.support.asking import Asking
from tests.support.federation import JUDGES, operator_of
from tests.support.known_bugs import known_bug
from tests.support.ledger import LocalLedger, ledger
from tests.support.registries import PATIENCE_S, Registries

__all__ = ["ledger"]

EXCLUSION_S = 30


class World:
    """A gateway, the judges and eight volunteers, seen through the gateway's directory."""

    def __init__(self, registries: Registries) -> None:
        self.registries, self.until = registries, registries.until
        self.gateway = registries.join(Role.GATEWAY, "gate")
        self.judges = [registries.join(Role.JUDGE, f"court{index}") for index in range(JUDGES)]
        self.volunteers = [
            registries.join(Role.VOLUNTEER, operator_of(index)) for index in range(8)
        ]
        self.directory = self.gateway.follower.directory

    @property
    def roster(self) -> Roster:
        return self.gateway.follower.roster

    async def until_serving(self, *members: Member) -> None:
        await self.until(lambda: self.directory.rosters)
        await self.until(lambda: all(self.roster.is_serving(key(each)) for each in members))

    async def until_removed(self, member: Member, removal: Removal) -> None:
        await self.until(lambda: self.roster.removals.get(key(member)) is removal, EXCLUSION_S)

    async def until_later_epoch(self) -> None:
        """One that is drawn after now."""
        newcomer = self.registries.join(Role.RELAY, "front")
        await self.until_serving(newcomer)

    def verdict(self, member: Member) -> Verdict:
        conviction = convict(self.roster, key(member), bytes(32))
        first, second, *_ = (judge.attest(conviction) for judge in self.judges)
        return Verdict(conviction, (first, second))

    def complaint(
        self, accuser: Member, accused: Member, ground: Ground = Ground.BREACH
    ) -> Complaint:
        accusation = Accusation(self.roster.epoch, key(accuser), key(accused), ground)
        return complain(accuser.signer, accusation)

    async def complain(
        self, accuser: Member, accused: Member, ground: Ground = Ground.BREACH
    ) -> None:
        await accuser.follower.tell(self.complaint(accuser, accused, ground))

    async def fail_check(self, committee: Committee) -> None:
        accusation = Accusation(
            self.roster.epoch, *committee.hosts, Ground.FAILED_CHECK, bytes(32), committee.dealers
        )
        host = self.volunteer(committee.hosts[0])
        await host.follower.tell(complain(host.signer, accusation))

    async def accuse_six(self, liar: Member, honest: list[Member]) -> Member:
        """Returns the first, whom the liar takes with it."""
        partner = next(each for each in honest if key(each) == self.roster.partner(key(liar)))
        first, *others = [*[each for each in honest if each is not partner][:5], partner]
        further = [self.complaint(liar, each) for each in others]
        await self.complain(liar, first)
        for complaint in further:
            with pytest.raises(Unavailable):
                await liar.follower.tell(complaint)
        await self.until(lambda: not self.roster.allows((key(liar), key(partner))), EXCLUSION_S)
        return first

    def out(self, members: list[Member]) -> set[bytes]:
        """By the roster, with which the gateway's own reading of the log must agree."""
        out = {key(each) for each in members if not self.roster.is_serving(key(each))}
        assert out == {key(each) for each in members if not self.directory.is_serving(key(each))}
        return out

    def conflict(self, committee: Committee) -> ConflictNotice:
        """Of a new attempt."""
        asking = Asking(self.roster, committee, dict.fromkeys(committee.members, bytes(8)))
        hosts = [self.volunteer(host).signer for host in committee.hosts]
        a, b = (Tokens.signed(hosts[s], asking.id, 0, bytes([s]) * 6) for s in Side)
        return ConflictNotice(asking.sealed.question.manifest, TokenConflict((a, b)))

    def volunteer(self, its_key: bytes) -> Member:
        return next(each for each in self.volunteers if key(each) == its_key)

    def confirmed(self, member: bytes) -> set[bytes]:
        directory = self.volunteer(member).follower.directory
        return {name for name, it in directory.conflicts.items() if directory.is_confirmed(it)}


def key(member: Member) -> bytes:
    return member.signer.public


async def until_closed(link: Link) -> None:
    while True:
        assert heartbeat.decode_reply(await link.receive()) != heartbeat.Ruling()


def state(member: Member) -> State | None:
    status = read_status(member.folder.path)
    return status.state if status else None


@pytest.fixture
def startup(monkeypatch: pytest.MonkeyPatch) -> None:
    """A `World` gets its epochs by adding a newcomer, which works only while registries start up.
    So that must not end in the middle of a test, however slow the machine."""
    monkeypatch.setattr("blindpair.registry.attendance.STARTUP_S", math.inf)


@pytest.fixture
async def world(ledger: LocalLedger, tmp_path: Path, startup: None) -> AsyncIterator[World]:
    async with await ledger.empty_store():
        pass
    async with Registries(tmp_path, ledger.settings, heartbeat_s=0.5, silence_s=3.0) as registries:
        world = World(registries)
        await world.until_serving(world.gateway, *world.judges, *world.volunteers)
        await registries.until_all_have(world.roster.epoch)
        yield world


async def test_the_first_rosters_give_committees_and_list_no_address_that_was_not_reached(
    world: World,
) -> None:
    hidden = world.registries.join(Role.VOLUNTEER, "gate/hidden", listening=False)
    await world.until_serving(hidden)
    await world.until(lambda: state(hidden) is State.SERVING)
    roster = world.roster
    assert len(roster.pairs) == 4
    assert key(hidden) in roster.dealers
    assert not roster[key(hidden)].address
    committee = draw_committee(roster, bytes(32))
    check_committee(roster, committee)
    assert world.directory.may_work(committee, roster.epoch)

    await world.until_later_epoch()
    successor = await world.gateway.follower.roster_of(roster.epoch + 1)
    assert not set(map(frozenset, roster.pairs)) & set(map(frozenset, successor.pairs))
    latecomer = world.registries.join(Role.ISSUER, "front")
    await world.until(lambda: roster.epoch in latecomer.follower.directory.rosters)


async def test_the_dead_and_the_draining_are_removed_while_a_registry_is_down(
    world: World,
) -> None:
    # Enough of them that two are no upheaval, which would end the epoch.
    more = [world.registries.join(Role.VOLUNTEER, operator_of(index)) for index in range(8, 18)]
    await world.until_serving(*more)
    dead, leaving = world.volunteers[:2]
    epoch = world.roster
    await world.registries.stop(0, key(dead))
    leaving.follower.draining = True
    await world.until_removed(leaving, Removal.DRAINING)
    await world.until_removed(dead, Removal.GONE)
    assert world.roster is epoch
    assert len(epoch.removals) == 2

    await world.until_later_epoch()
    assert not world.roster.machine(key(dead))
    assert not world.roster.machine(key(leaving))


async def test_the_dead_and_the_draining_get_no_work_though_their_loss_ends_the_epoch(
    world: World,
) -> None:
    dead, leaving, *others = world.volunteers
    epoch, is_serving = world.roster.epoch, world.directory.is_serving
    await world.registries.stop(0, key(dead))
    leaving.follower.draining = True
    await world.until(
        lambda: not is_serving(key(dead)) and not is_serving(key(leaving)), EXCLUSION_S
    )
    await world.until(lambda: world.roster.epoch > epoch)

    await world.until_later_epoch()
    assert not world.roster.machine(key(dead))
    assert not world.roster.machine(key(leaving))
    assert all(is_serving(key(each)) for each in others)


async def test_an_eviction_spreads_without_the_ledger_and_outlasts_every_wipe(
    world: World, ledger: LocalLedger
) -> None:
    sibling = world.registries.join(Role.VOLUNTEER, "gate/v0")
    await world.until_serving(sibling)
    cheater, verdict = world.volunteers[0], world.verdict(world.volunteers[0])
    await world.registries.until_all_have(world.roster.epoch)
    ledger.kill(0, 1, 2)
    await world.judges[0].follower.report(verdict)
    await world.until(lambda: not world.directory.is_serving(key(cheater)), EXCLUSION_S)
    assert world.directory.is_serving(key(sibling))
    await world.registries.stop(0, 1, 2)
    assert world.roster.is_serving(key(sibling))

    ledger.start(*ledger.everyone)
    world.registries.start(0, 1, 2)
    await ledger.leader()
    async with asyncio.timeout(PATIENCE_S), Store(ledger.settings) as store:
        while not await store.list("registry/notice/"):  # noqa: ASYNC110
            await asyncio.sleep(0.1)
    await world.registries.wipe(0, 1, 2)
    world.registries.start(0, 1, 2)
    reborn = world.registries.join(Role.VOLUNTEER, "gate/v0")
    await world.until(lambda: state(reborn) is State.EVICTED and state(cheater) is State.EVICTED)
    await world.until_later_epoch()
    await world.until_serving(sibling, *world.volunteers[1:])
    assert not world.roster.machine(key(cheater))
    assert not world.roster.machine(key(reborn))


async def test_a_false_accuser_is_suspended_with_only_the_first_that_it_accuses(
    world: World, capfd: pytest.CaptureFixture[str]
) -> None:
    liar, *honest = world.volunteers
    listing = world.roster[key(liar)]
    victim = await world.accuse_six(liar, honest)
    # That idles a quarter of the pairs, so a new epoch may leave it out first.
    await world.until(lambda: not world.roster.is_serving(key(liar)), EXCLUSION_S)
    is_listed = world.roster.machine(key(liar)) is not None
    assert world.roster.removals.get(key(liar)) is (Removal.SUSPENDED if is_listed else None)
    assert not world.directory.verdict_on(listing)
    await world.until(lambda: not world.roster.is_serving(key(victim)), EXCLUSION_S)

    await asyncio.sleep(2 * WRITE_S)
    await world.registries.stop(0, 1, 2)
    world.registries.start(0, 1, 2)
    reborn = world.registries.join(Role.VOLUNTEER, "gate/v0")
    await world.until(lambda: reborn.follower.directory.rosters)
    await world.until_later_epoch()
    await world.until_serving(*(each for each in honest if each is not victim))
    assert world.out(honest) == {key(victim)}
    assert not world.roster.machine(key(liar))
    assert not world.roster.machine(key(reborn))
    suspended = re.findall(r'"Rested", "machine": "(\w{8})"', capfd.readouterr().err)
    assert suspended.count(key(liar).hex()[:8]) >= world.registries.federation.config.majority
    assert set(suspended) == {key(each).hex()[:8] for each in (liar, victim)}


async def test_a_false_accuser_is_removed_within_an_epoch_that_goes_on(world: World) -> None:
    # Enough of them that two lost pairs are no upheaval.
    more = [world.registries.join(Role.VOLUNTEER, operator_of(index)) for index in range(8, 22)]
    await world.until_serving(*more)
    await world.registries.until_all_have(world.roster.epoch)
    everyone = [*world.volunteers, *more]
    liar, *honest = everyone
    victim = await world.accuse_six(liar, honest)
    await world.until_removed(liar, Removal.SUSPENDED)
    await world.until_removed(victim, Removal.SUSPENDED)
    assert world.out(everyone) == {key(liar), key(victim)}

    reborn = world.registries.join(Role.VOLUNTEER, liar.enrolment.machine.operator)
    await world.until(lambda: reborn.follower.directory.rosters)
    await world.until_later_epoch()
    await world.until_serving(*(each for each in honest if each is not victim))
    assert world.out(honest) == {key(victim)}
    assert not world.roster.machine(key(liar))
    assert not world.roster.machine(key(reborn))


async def test_a_gateway_hears_of_a_suspension_without_the_ledger(
    world: World, ledger: LocalLedger
) -> None:
    victim, liar, *others = world.volunteers
    ledger.kill(0, 1, 2)
    await world.complain(victim, liar)
    await world.until(lambda: not world.directory.is_serving(key(liar)), EXCLUSION_S)
    assert world.roster.is_serving(key(liar))
    assert all(world.directory.is_serving(key(each)) for each in others)
    ledger.start(*ledger.everyone)
    await ledger.leader()


@known_bug("N-registry-7", "too few registries took the report")
async def test_a_complaint_counts_though_only_one_registry_had_its_roster_when_the_ledger_went(
    world: World, monkeypatch: pytest.MonkeyPatch
) -> None:
    enrol, epoch, first = Handover.enrol, world.roster.epoch, list[Handover]()

    async def lose_all_but_the_first(handover: Handover, signed: SignedRoster) -> None:
        if signed.certificate.version.epoch > epoch:
            first.append(handover)
            if handover is not first[0]:
                raise Unavailable("the ledger has gone")
        await enrol(handover, signed)

    monkeypatch.setattr(Handover, "enrol", lose_all_but_the_first)
    world.registries.join(Role.RELAY, "front")
    await world.until(lambda: world.roster.epoch > epoch)
    await world.complain(world.volunteers[0], world.volunteers[1])


async def test_a_complaint_counts_only_from_a_host_and_of_the_partner_that_it_was_given(
    world: World,
) -> None:
    roster, (liar, *others) = world.roster, world.volunteers
    stranger, dealer, *_ = (each for each in others if key(each) != roster.partner(key(liar)))
    with pytest.raises(Unavailable):
        await world.complain(liar, stranger, Ground.SILENT_PARTNER)
    await liar.follower.insist(world.complaint(liar, dealer, Ground.SILENT_DEALER))
    await world.until(lambda: world.roster.separated)
    assert world.roster.separated == {frozenset((key(liar), key(dealer)))}
    assert not world.roster.allows((key(liar), key(dealer)))
    assert world.out(world.volunteers) == set()

    await world.complain(liar, dealer)
    await world.until(lambda: not any(world.roster.is_serving(key(it)) for it in (liar, dealer)))
    assert world.out(world.volunteers) == {key(liar), key(dealer)}


@pytest.mark.parametrize("down", [(), (2,)])
async def test_one_conflict_of_a_pair_reaches_its_whole_committee_and_nobody_else(
    world: World, down: tuple[int, ...]
) -> None:
    """The cheater shows each registry another attempt, in the hope of having several opened."""
    committee = draw_committee(world.roster, bytes(32))
    cheater, partner = (world.volunteer(host).follower for host in committee.hosts)
    await world.registries.stop(*down)
    await world.until(lambda: cheater.registries_linked == 3 - len(down))
    await world.fail_check(committee)
    notices = [world.conflict(committee) for _ in cheater._sessions]
    for notice, session in zip(notices, cheater._sessions.values(), strict=True):
        assert await session.ask(heartbeat.Report(notice)) == heartbeat.Ruling()
    for notice in [*notices, world.conflict(committee)]:
        await cheater.tell(notice)
    await world.until(lambda: len(partner.directory.conflicts) == len(notices))
    assert not any(map(world.confirmed, committee.members))

    for notice in notices:  # as an honest host does
        await partner.tell(notice)
    await world.until(lambda: all(map(world.confirmed, committee.members)))
    await asyncio.sleep(1)
    assert all(world.confirmed(member) == {notices[0].name} for member in committee.members)
    others = [each for each in world.volunteers if key(each) not in committee.members]
    bystanders = (world.gateway, *world.judges, *others)
    assert not any(each.follower.directory.conflicts for each in bystanders)

    await world.until(lambda: not any(map(world.roster.is_serving, committee.members)), EXCLUSION_S)
    assert all(world.roster.is_serving(key(each)) for each in others)


@pytest.mark.parametrize("is_to_gateway", [False, True])
async def test_a_complaint_that_reaches_one_registry_suspends_its_maker_at_all(
    world: World, is_to_gateway: bool
) -> None:
    """Or a liar could put its victim out at one registry after another, and stay in itself."""
    liar, victim = world.volunteers[:2]
    complaint = world.complaint(liar, victim)
    if is_to_gateway:
        world.gateway.follower.take_notice(complaint)
    else:
        await next(iter(liar.follower._sessions.values())).ask(heartbeat.Report(complaint))
    await world.until(lambda: not world.roster.is_serving(key(liar)), EXCLUSION_S)


async def test_a_letter_is_passed_on_only_while_the_partner_cannot_be_removed(
    world: World, ledger: LocalLedger
) -> None:
    host, partner = map(world.volunteer, world.roster.pairs[0])
    await world.until(
        lambda: all(world.roster.epoch in it.follower.directory.rosters for it in (host, partner))
    )
    ledger.kill(0, 1, 2)
    await host.follower.pass_on(key(partner), b"open it")
    assert await partner.follower.letters.get() == (key(host), b"open it")
    await world.registries.stop(key(partner))

    async def keep_writing() -> None:
        while True:
            await host.follower.pass_on(key(partner), b"open it")

    with pytest.raises(Unavailable):
        await asyncio.wait_for(keep_writing(), PATIENCE_S)
    assert partner.follower.letters.empty()
    ledger.start(*ledger.everyone)
    await ledger.leader()


async def test_a_host_that_is_heard_but_reads_no_letter_is_removed_before_five_can_count(
    world: World, monkeypatch: pytest.MonkeyPatch
) -> None:
    """V-answers-2. A line that loses large packets, or a cheater that pretends to have one."""
    deaf, reader = world.roster.pairs[0]
    hosts = [world.volunteer(it).follower for it in (deaf, reader)]
    await world.until(lambda: all(world.roster.epoch in it.directory.rosters for it in hosts))
    monkeypatch.setattr(hosts[0], "_acknowledge", lambda *_: None)
    await hosts[0].pass_on(reader, b"open it")
    await hosts[1].pass_on(deaf, b"open it")
    await world.until_removed(world.volunteer(deaf), Removal.GONE)
    assert world.roster.is_serving(reader)
    with pytest.raises(Unavailable):
        await hosts[1].pass_on(deaf, b"open it now")
    assert heartbeat.READ_WITHIN_S < (UNANSWERED_LETTERS - 2) * ASK_EVERY_S


async def test_a_letter_that_comes_before_its_roster_does_not_make_a_host_deaf(
    world: World, monkeypatch: pytest.MonkeyPatch
) -> None:
    """W-answers-2. A cheater could write under the coming epoch, to have its partner removed."""
    late, writer = world.roster.pairs[0]
    hosts = [world.volunteer(it).follower for it in (late, writer)]
    await world.until(lambda: all(world.roster.epoch in it.directory.rosters for it in hosts))
    dropped: list[object] = []
    monkeypatch.setattr(hosts[0].directory, "add_mail", lambda letter, _: dropped.append(letter))
    await hosts[1].pass_on(late, b"hello")
    await world.until(lambda: bool(dropped))
    await asyncio.sleep(heartbeat.READ_WITHIN_S + 2)
    await hosts[1].pass_on(late, b"open it")
    assert world.roster.is_serving(late)


async def test_a_publication_counts_once_a_majority_hold_it(world: World) -> None:
    marked, agreed = Publication(page_hash=b"marked"), Publication(page_hash=b"agreed")
    world.registries.publish(marked, 0)
    await world.until_later_epoch()
    assert world.roster.listing.publication == Publication()
    world.registries.publish(agreed, 1, 2)
    await world.until_later_epoch()
    await world.until_later_epoch()
    assert world.roster.listing.publication == agreed


async def test_restarted_registries_still_wait_until_machines_are_ready_for_an_amendment(
    world: World, tmp_path: Path
) -> None:
    registries, genesis, is_ready = world.registries, world.gateway.config, asyncio.Event()

    async def prepare(config: Config) -> None:
        if config != genesis:
            await is_ready.wait()

    registries.prepare = prepare
    slow = registries.join(Role.VOLUNTEER, "gate/slow")
    await world.until_serving(slow)
    amended = replace(genesis, previous=amendments.lineage(genesis))
    signatures: dict[str, str] = {}
    for group in registries.federation.groups.values():
        signatures |= amendments.sign(group, amended)
    chain = amendments.extend(world.directory.chain, amended, signatures)
    (tmp_path / "registry-0" / CHAIN_FILE).write_bytes(encode(chain))
    copies = [tmp_path / f"registry-{index}" / CHAIN_FILE for index in range(3)]
    await world.until(lambda: all(each.read_bytes() == encode(chain) for each in copies))

    registries.prepare = None
    await registries.stop(0, 1, 2)
    registries.start(0, 1, 2)
    await world.until_later_epoch()
    assert world.roster.config == genesis
    assert world.roster.is_serving(key(slow))

    is_ready.set()
    await world.until(lambda: world.roster.config == amended)
    await world.until_serving(slow, *world.volunteers)

    # One that is never ready must not send restarted registries back to the old configuration.
    registries.prepare = lambda _: asyncio.Event().wait()
    registries.join(Role.VOLUNTEER, "gate/stuck")
    registries.prepare = None
    await registries.wipe(0, 1, 2)
    registries.start(0, 1, 2)
    await world.until_later_epoch()
    assert world.roster.config == amended


async def test_strangers_and_forgers_get_nothing(world: World) -> None:
    registry = world.gateway.config.registries[0]
    stranger, victim = Links(Signer.generate()), world.volunteers[0]
    conviction = world.verdict(victim).conviction
    alone = world.judges[0].attest(conviction)
    forged = Verdict(conviction, (alone, alone))
    with await stranger.dial(registry.address, registry.key) as link:
        ruling = await link.call(heartbeat.Join(victim.enrolment), heartbeat.decode_reply, 30)
        assert ruling == heartbeat.Ruling("the enrolment is another machine's")
    with await stranger.dial(registry.address, registry.key) as link, pytest.raises(Unavailable):
        await link.call(heartbeat.Fetch(world.roster.epoch), heartbeat.decode_reply, 30)
    with await stranger.dial(registry.address, registry.key) as link, pytest.raises(Unavailable):
        await link.call(heartbeat.Report(forged), heartbeat.decode_reply, 30)
    for junk in (b"\xc1", bytes(heartbeat.MAX_REQUEST_BYTES + 1)):
        with await stranger.dial(registry.address, registry.key) as link:
            await link.send(junk)
            with pytest.raises(Unavailable):
                await until_closed(link)
    await world.registries.stop(key(judge := world.judges[0]))
    with await judge.links.dial(registry.address, registry.key) as link:
        await link.call(heartbeat.Join(judge.enrolment), heartbeat.decode_reply, 30)
        await link.send(encode(heartbeat.Report(forged)))
        while not isinstance(
            reply := heartbeat.decode_reply(await link.receive()), heartbeat.Ruling
        ):
            pass
        assert reply.objection
    for junk in (b"\xc1", bytes(heartbeat.MAX_REQUEST_BYTES + 1), encode(heartbeat.Report(forged))):
        with await judge.links.dial(registry.address, registry.key) as link:
            await link.call(heartbeat.Join(judge.enrolment), heartbeat.decode_reply, 30)
            await link.send(junk)
            with pytest.raises(Unavailable):
                await until_closed(link)
    await world.until_later_epoch()
    assert world.directory.is_serving(key(victim))
