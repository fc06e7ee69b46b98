"""What the process of a local network's node runs: the role's own code, watched from outside."""

import asyncio
import itertools
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

from prometheus_client import generate_latest

from blindpair.client.events import Attempting, Event
from blindpair.client.wallet import Wallet
from blindpair.cover import node as cover
from blindpair.ledger.seat import node as seat
from blindpair.net import logs
from blindpair.net.folder import write_atomically
from blindpair.net.member import background
from blindpair.net.metrics import Snapshot
from blindpair.ops.roles import Run, run_node
from blindpair.ops.sites import PORTS, SETTINGS_FILE, module_of
from blindpair.protocol.assignment import Committee
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.roster import Roster
from blindpair.volunteer import node as volunteer
from blindpair_lab import clock
from blindpair_lab.audit.plants import plant_leaks
from blindpair_lab.audit.wiretaps import NodeTaps
from blindpair_lab.audit.workers import tap_workers
from blindpair_lab.cheating.cheaters import Cheater
from blindpair_lab.cheating.colluders import Colluder, Ring
from blindpair_lab.cheating.liars import Liar
from blindpair_lab.cheating.meddlers import Meddler
from blindpair_lab.cheating.seats import EMBEZZLES, LyingSeat
from blindpair_lab.cheating.swindler import Swindler
from blindpair_lab.linking import curious, onlookers
from blindpair_lab.linking.hosts import watch_host
from blindpair_lab.linking.passages import watch_gateway
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.notes import CoverManifests, Notes
from blindpair_lab.local.plan import Plan
from blindpair_lab.local.taps import Taps, noting_deals, watch_receipts, watch_work
from blindpair_lab.local.timing import time_gateway, time_host
from blindpair_lab.local.waits import watch_waits

_LOOK_EVERY_S = 0.1
_COUNT_EVERY_S = 1.0
_SEATS_LIES = ("forges", "forgets", "replays", "equivocates", EMBEZZLES)
_EACH_LIE_S = 3.0

for _role in PORTS:
    module_of(_role)  # Imported once in the fork server, and not again by each node that it forks.


@dataclass(frozen=True)
class Program:
    root: Path
    name: str
    role: str
    plan: Plan

    def __call__(self) -> None:
        if self.plan.tapped:
            Taps(self._notes).put_on(self.role)
        if self.plan.audited:
            NodeTaps(Layout(self.root), self.name).put_on()
            tap_workers(self.root, self.name, is_leaky=self.plan.leaky)
        if self.role == "gateway":
            watch_gateway(self._notes)
            watch_waits(self._notes.note_wait)
        if self.plan.timed:
            time_gateway(self._notes)
            time_host(self._notes)
        if self.plan.leaky:
            plant_leaks(self.role)
        runs: dict[str, Run] = {
            "volunteer": self._volunteer,
            "cover": self._cover,
            "relay": self._corruptible,
            "gateway": self._corruptible,
            "registry": self._corruptible,
            "ledger": self._seat,
        }
        settings_file = Layout(self.root).nodes / self.name / SETTINGS_FILE
        # A trial needs every figure exact and at once, which no real node gives anybody.
        exact_figures = patch.object(Snapshot, "read", lambda _: generate_latest())
        with exact_figures, patch.object(logs, "time", SimpleNamespace(time=clock.unix_s)):
            run = runs.get(self.role, module_of(self.role).run)
            run_node(self.role, settings_file, self._curiously(run) if self.plan.curious else run)

    def _curiously(self, run: Run) -> Run:
        async def curious_run(settings: object) -> None:
            store = getattr(settings, "store", None)
            if self.role in ("issuer", "relay", "mirror"):
                curious.watch_callers(self._notes)
            if self.role == "ledger":
                curious.watch_desk(self._notes)
            prying = [curious.pry_into_ledger(self._notes, store)] if store else []
            if self.role in onlookers.ROLES:
                prying.append(onlookers.look_on(Layout(self.root), self._notes, self.role))
            async with background(*prying):
                await asyncio.sleep(0)  # for the taps to be put on
                await run(settings)

        return curious_run

    @property
    def _notes(self) -> Notes:
        return Notes(Layout(self.root), self.name)

    async def _volunteer(self, settings: volunteer.Settings) -> None:
        notes = self._notes
        if self.plan.audited:
            watch_host(notes)
        cheater = Cheater(
            lambda: notes.orders, notes.note_corruption, Random(), notes.note_false_output
        )
        cheater.on_withholding = notes.note_withholding
        cheater.on_desertion = notes.note_desertion
        cheater.on_failed_check = notes.note_failed_check

        def committee_of(manifest: bytes) -> Committee:
            return node._switchboard.core._requests[manifest].manifest.terms.committee

        colluder = Colluder(Ring(Layout(self.root).ring), committee_of, notes.note_forgery, cheater)
        node = volunteer.Node(settings, noting_deals(colluder.engine, notes.note_dealing))
        watch_receipts(notes.note_receipt)
        watch_work(notes.note_work)
        notes.note_key(node.member.signer.public)
        covers = CoverManifests(Layout(self.root))
        async with background(_watch(node, notes, covers), _count_forwarding(node, notes)):
            with cheater.delivering():
                await node.run()

    async def _cover(self, settings: cover.Settings) -> None:
        notes, manifests = self._notes, CoverManifests(Layout(self.root))

        class NotedWallet(Wallet):
            async def take(self, roster: Roster, waited_s: float = 0) -> Credit:
                credit = await super().take(roster, waited_s)
                notes.note_cover_token(credit.token.id)
                return credit

        def note(event: Event) -> None:
            if isinstance(event, Attempting):
                manifests.add(event.manifest)
                notes.note_cover_attempt(event.manifest, event.committee.members)

        await cover.Node(settings, NotedWallet, note).run()

    async def _seat(self, settings: seat.Settings) -> None:
        """Once it is told to cheat it starts again as a liar, which tells each lie in turn."""
        async with background(seat.run(settings)):
            while not self._notes.cheats_one_in:  # noqa: ASYNC110 (it is told by a file)
                await asyncio.sleep(_LOOK_EVERY_S)
        async with background(_order_lies(Path(settings.dir))):
            await seat.run(settings, LyingSeat)

    async def _corruptible(self, settings: object) -> None:
        async with background(self._meddle_when_told()):
            await module_of(self.role).run(settings)

    async def _meddle_when_told(self) -> None:
        while not (one_in := self._notes.cheats_one_in):  # noqa: ASYNC110 (it is told by a file)
            await asyncio.sleep(_LOOK_EVERY_S)
        random = Random()
        if self.role == "registry":
            on_lie = partial(self._notes.append, "falsehoods")
            Liar(lambda: random.randrange(one_in) == 0, on_lie, random).registry()
        elif self.role == "relay":
            Meddler(one_in, self._notes.note_corruption, random).corrupt_relay()
        else:
            meddler = Meddler(one_in, self._notes.note_corruption, random)
            meddler.corrupt_gateway()
            Swindler(meddler.strikes, self._notes.note_swindle, random).corrupt()


async def _order_lies(folder: Path) -> None:
    for lie in itertools.cycle(_SEATS_LIES):
        await asyncio.to_thread(write_atomically, folder / "lie", lie.encode())
        await asyncio.sleep(_EACH_LIE_S)


async def _count_forwarding(node: volunteer.Node, notes: Notes) -> None:
    counted = 0
    while True:
        await asyncio.sleep(_COUNT_EVERY_S)
        if more := node.forwarded_bytes - counted:
            notes.forwarded_bytes += more
            counted += more


async def _watch(node: volunteer.Node, notes: Notes, covers: CoverManifests) -> None:
    noted = None
    while True:
        if (hosting := node.hosting()) != noted:
            notes.hosting, noted = sum(manifest not in covers for manifest in hosting), hosting
        await asyncio.sleep(_LOOK_EVERY_S)
