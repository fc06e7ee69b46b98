"""A host that signs its lie gets no new work 30 s later, whatever else it or its friends do.

Real registries, ledger, judges and volunteers, with the test as the gateway and the client.
"""

import asyncio
import contextlib
import os
import time
from collections.abc import AsyncIterator
from pathlib import Path
from random import Random
from typing import Any

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.judge import node as judge
from blindpair.ledger.store import Store
from blindpair.mpc import check
from blindpair.mpc.host import Event, Host
from blindpair.mpc.job import Side
from blindpair.net.links import Link
from blindpair.net.member import MemberSettings, belong, make_member
from blindpair.protocol import heartbeat
from blindpair.protocol.assignment import AMPLE_JUDGES, Committee
from blindpair.protocol.config import Role
from blindpair.protocol.dispatch import (
    AdvertisedCapacity,
    BadTag,
    Counted,
    Dispute,
    TagMismatch,
    Tell,
    decode_from_volunteer,
)
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.notices import Accusation, ConflictNotice, Ground, complain
from blindpair.volunteer import node as volunteer
from blindpair_lab.cheating.cheaters import Cheater
from blindpair_lab.cheating.orders import Orders, Trick
from tests.support.asking import Asking
from tests.support.federation import operator_of
from tests.support.ledger import LocalLedger
from tests.support.registries import Registries
from tests.support.waiting import eventually

WAIT_S = 45  # the promise, and half as much again


class World:
    """The second pair deals for the first, whose host B is the cheater."""

    def __init__(self, folder: Path, registries: Registries, size: int = 4, **limits: Any) -> None:
        self._folder, self._registries = folder, registries
        self.gateway = make_member(MemberSettings(**self._fields("gate")), Role.GATEWAY)
        self.directory = self.gateway.follower.directory
        self.liars: set[bytes] = set()  # manifests
        self.nodes: dict[bytes, volunteer.Node] = {}
        for index in range(size):
            self._add_volunteer(index, limits)
        self.judges = [
            judge.Node(judge.Settings(**self._fields(f"court{i}"))) for i in range(AMPLE_JUDGES)
        ]
        self.adverts: dict[bytes, AdvertisedCapacity] = {}
        self.links: dict[bytes, Link] = {}
        self._askings: dict[bytes, Asking] = {}

    def _add_volunteer(self, index: int, limits: dict[str, Any]) -> None:
        random = Random(index)
        random.randrange = lambda count: count - 1  # it lies late  # type: ignore[assignment, method-assign, misc]
        cheater = Cheater(lambda: Orders(1, (Trick.OPENING,)), lambda _: None, random)
        settings = volunteer.Settings(**self._fields(operator_of(index)), **limits)
        node = volunteer.Node(settings, cheater.engine)
        cheater.dares = lambda manifest: manifest in self.liars and node is self.cheater
        self.nodes[node.member.signer.public] = node

    def _fields(self, operator: str) -> dict[str, Any]:
        address = self._registries._address()
        (folder := self._folder / operator / address).mkdir(parents=True)
        credential = self._registries.federation.credential(operator)
        (folder / "credential").write_bytes(encode(credential))
        paths = {"dir": folder, "config": self._folder / "config"}
        fields = {**paths, "credential": folder / "credential"}
        return {"listen": address, "address": address} | {k: str(v) for k, v in fields.items()}

    async def begin(self) -> None:
        def is_whole() -> bool:
            roster = self.directory.rosters and self.directory.newest
            return bool(roster) and (2 * len(roster.pairs), len(roster.judges_by_group)) == (  # type: ignore[union-attr]
                size,
                9,
            )

        size = len(self.nodes)
        await eventually(lambda: is_whole() and len(self.adverts) == size, 150)
        await asyncio.sleep(3)
        self.roster = roster = self.directory.newest
        judges = tuple(each.key for each in roster.listed(Role.JUDGE)[:3])
        self.committee = Committee(roster.pairs[0], roster.pairs[1], judges)
        self.honest, self.cheater = (self.nodes[host] for host in self.committee.hosts)

    async def listen(self, link: Link) -> None:
        self.links[link.peer] = link
        while True:
            for message in decode_from_volunteer(await link.receive()):
                if isinstance(message, AdvertisedCapacity):
                    self.adverts[link.peer] = message
                elif not isinstance(message, Tell | Counted):  # It must hear from the registries.
                    self._askings[message.manifest].hear(link.peer, message)

    def ask(self, length: int, is_lied_in: bool = False, prompt: str = "") -> Asking:
        nonces = {key: advert.nonce for key, advert in self.adverts.items()}
        asking = Asking(self.roster, self.committee, nonces, length, prompt)
        self._askings[asking.id] = asking
        self.liars |= {asking.id} if is_lied_in else set()
        for seat, member in zip(Seat, self.committee.members, strict=True):
            self.links[member].post(encode(asking.run(seat)))
        return asking

    async def lie(self, length: int = 8, prompt: str = "") -> None:
        """Returns once the honest host holds the proof."""
        asking = self.ask(length, True, prompt)
        await eventually(lambda: Seat.HOST_A in asking.ended, 90)
        assert asking.report(Seat.HOST_A)[0].name == "DISPUTED", "the rig is at fault"

    async def quarrel(self) -> None:
        """The cheater rests itself, with its partner. Only then is a conflict of its passed on."""
        honest, cheater = self.committee.hosts
        accusation = Accusation(self.roster.epoch, cheater, honest, Ground.CONFLICT)
        await self.cheater.member.follower.tell(complain(self.cheater.member.signer, accusation))

    async def assert_excluded(self) -> None:
        """By a verdict, or by a rest."""
        started_s = time.monotonic()
        with contextlib.suppress(TimeoutError):
            await eventually(lambda: not self._may_work(), WAIT_S)
        took_s = time.monotonic() - started_s
        assert not self._may_work(), f"the same committee may work {took_s:.0f} s after the lie"
        assert not self.directory.is_serving(self.committee.hosts[Side.B])
        assert took_s <= 30

    def _may_work(self) -> bool:
        return self.directory.may_work(self.committee, self.roster.epoch)


@contextlib.asynccontextmanager
async def running(
    folder: Path, rules: dict[str, float] | None = None, **limits: Any
) -> AsyncIterator[tuple[World, LocalLedger]]:
    with LocalLedger(folder / "ledger") as ledger:
        ledger.start(*ledger.everyone)
        await ledger.leader()
        store = ledger.settings
        async with Registries(folder, store, **(rules or {})) as registries:
            world = World(folder, registries, **limits)
            nodes = (*world.nodes.values(), *world.judges)
            tasks = [asyncio.create_task(node.run()) for node in nodes]  # type: ignore[attr-defined]
            address = world.gateway.enrolment.machine.address
            try:
                async with world.gateway.links.serve(address, world.listen), belong(world.gateway):
                    await world.begin()
                    yield world, ledger
            finally:
                while [task for task in tasks if task.cancel()]:  # noqa: ASYNC110
                    await asyncio.sleep(0.01)


def hoarded(monkeypatch: Any) -> dict[bytes, check.Conflict]:
    """A conflict for each attempt, which host B makes by signing a second result for a step."""
    decoys: dict[bytes, check.Conflict] = {}
    conclude = Host._conclude

    def hoard(host: Host, index: int, theirs: check.Opening) -> list[Event]:
        if host._side is Side.B:
            true, other = host._checking[index].statement, check.Opening(os.urandom(32), bytes(32))
            lie = [replace(true, commitment=check.commit(true.manifest, Side.B, true.step, other))]
            batch, signature = host._signed[Side.A]
            signed = (
                check.SignedStatement.of(batch, index, signature),
                check.SignedStatement.of(lie, 0, check.sign_batch(host._signer, lie)),
            )
            decoys[true.manifest] = check.Conflict(signed, (theirs, other))
        return conclude(host, index, theirs)

    monkeypatch.setattr(Host, "_conclude", hoard)
    return decoys


def test_control_a_plain_liar_is_evicted(tmp_path: Path) -> None:
    async def play() -> None:
        async with running(tmp_path) as (world, _):
            await world.lie()
            await world.assert_excluded()

    asyncio.run(play())


def test_a_liar_cannot_keep_its_pairs_turn_with_conflicts_that_have_no_witness(
    tmp_path: Path, monkeypatch: Any
) -> None:
    """It signs a second result for old attempts, and reports those first."""
    decoys = hoarded(monkeypatch)

    async def keep_the_turn(world: World, earlier: list[Asking]) -> None:
        follower = world.cheater.member.follower
        for asking in earlier:
            notice = ConflictNotice(asking.sealed.question.manifest, decoys[asking.id])
            while notice.name not in follower.directory.conflicts:
                with contextlib.suppress(Unavailable):  # until it rests
                    await follower.tell(notice)
                await asyncio.sleep(0.005)

    async def play() -> None:
        async with running(tmp_path) as (world, _):
            earlier = [world.ask(2) for _ in range(4)]
            await eventually(lambda: all(asking.is_answered() for asking in earlier))
            await asyncio.sleep(1)
            for dealer in world.committee.dealers:  # as if they were two minutes old
                disputes = world.nodes[dealer].core._disputes
                disputes._forget(disputes._dealt_until_s, room=0)
            world.cheater._switchboard.report = lambda notice: None  # type: ignore[method-assign]
            keeping = asyncio.create_task(keep_the_turn(world, earlier))
            await asyncio.sleep(0.5)
            try:
                await world.lie()
                await world.assert_excluded()
            finally:
                keeping.cancel()

    asyncio.run(play())


def test_one_registry_cannot_stop_every_conflict_by_writing_to_the_ledger(tmp_path: Path) -> None:
    """These are the keys by which the registries of 0.2.0 agreed on a pair's conflict."""

    async def take_every_turn(world: World, store: Store) -> None:
        while True:
            for host_a, _ in world.roster.pairs:
                await store.put(f"registry/conflict/{host_a.hex()}", encode((b"", time.time())))
            await asyncio.sleep(10)

    async def play() -> None:
        async with running(tmp_path) as (world, ledger):  # noqa: SIM117
            async with Store(ledger.settings) as store:
                lying = asyncio.create_task(take_every_turn(world, store))
                await asyncio.sleep(1)
                try:
                    await world.lie()
                    await world.assert_excluded()
                finally:
                    lying.cancel()

    asyncio.run(play())


def test_a_clients_false_objections_do_not_make_a_host_drop_true_evidence(tmp_path: Path) -> None:
    """The cheater's owner is also a member, and calls a right tag wrong in 16 short attempts.
    Each keeps its partner busy with the judges for 8 s or more."""

    async def play() -> None:
        async with running(tmp_path) as (world, _):
            own = [world.ask(1) for _ in range(16)]
            await eventually(lambda: all(asking.is_answered() for asking in own))
            for asking in own:
                tokens = asking.tokens[Side.B][0]
                mismatch = TagMismatch.signed(asking.holder, asking.id, Side.B, 0, tokens.sealed)
                for member in world.committee.members:  # as any honest gateway does
                    world.links[member].post(encode(Dispute(asking.id, BadTag(mismatch, tokens))))
            await world.lie()
            await world.assert_excluded()

    asyncio.run(play())


def test_a_witness_on_a_slow_line_is_heard(tmp_path: Path) -> None:
    """Nobody interferes. The lie comes late in a usual answer, whose preprocessing takes 24 s at
    3 Mbit/s. The second hearing halves the line after 8 s, so no verdict may come in time."""

    async def play() -> None:
        async with running(tmp_path, upload_mbit_s=3) as (world, _):
            await world.lie(300, "x" * 600)
            await world.assert_excluded()
            await eventually(lambda: world.directory.is_evicted(world.committee.hosts[Side.B]))

    asyncio.run(play())


def test_a_lie_in_a_committee_of_the_last_epoch_is_judged(tmp_path: Path) -> None:
    """A second try names such committees, so registries must keep an epoch as long as gateways do.

    Here the deadline is 10 s.
    """

    async def play() -> None:
        async with running(tmp_path, {"deadline_s": 10.0, "epoch_s": 80.0}) as (world, _):
            await eventually(lambda: world.directory.newest.epoch > world.roster.epoch, 100)
            await asyncio.sleep(23)
            assert world._may_work()
            await world.lie()
            await world.assert_excluded()

    asyncio.run(play())


def test_without_the_ledger_one_eviction_opens_one_view(tmp_path: Path, monkeypatch: Any) -> None:
    """The cheater shows each registry another attempt."""
    conflicts = hoarded(monkeypatch)

    async def play() -> None:
        async with running(tmp_path) as (world, ledger):
            askings = [world.ask(2) for _ in range(3)]
            await eventually(lambda: all(asking.is_answered() for asking in askings))
            ledger.kill(0, 1)
            await world.quarrel()
            notices = (ConflictNotice(a.sealed.question.manifest, conflicts[a.id]) for a in askings)
            sessions = world.cheater.member.follower._sessions.values()
            await asyncio.gather(
                *(s.ask(heartbeat.Report(n)) for s, n in zip(sessions, notices, strict=False))
            )
            await asyncio.sleep(3)
            parts = world.nodes[world.committee.dealers[Side.B]].core._disputes._parts
            opened = sum(bool(part.spoken) for part in parts.values())
            assert opened <= 1, f"the honest host's view of {opened} questions was handed over"

    asyncio.run(play())
