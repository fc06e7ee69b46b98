"""The judge's process: it hears charges, replays one view of each, and reports whom it convicts."""

import asyncio
import contextlib
import tempfile
from asyncio.staggered import staggered_race
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager
from functools import partial
from typing import IO
from weakref import WeakValueDictionary

from prometheus_client import Counter

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, PeerFault, Unavailable
from blindpair.base.hashing import digest
from blindpair.judge.rulings import rule_on_canary, rule_on_dealers, rule_on_host
from blindpair.judge.standing import Case, Heard, admit, admit_canary
from blindpair.judge.waiting import DisputeQueue, Witnesses, limited_to
from blindpair.model.model import Model
from blindpair.mpc.replay import chunks_needed
from blindpair.net.folder import write_if_room
from blindpair.net.judges import JudgeCall, keeping_alive
from blindpair.net.links import Link
from blindpair.net.logs import Event, Key, log
from blindpair.net.member import MemberSettings, background, belong, make_member
from blindpair.protocol import evidence, notices
from blindpair.protocol.assignment import View, panel
from blindpair.protocol.committee_messages import MAX_CHUNK_BYTES
from blindpair.protocol.config import Config, Role
from blindpair.protocol.envelopes import Manifest
from blindpair.protocol.evidence import Canary, Charge, HostCharge, Referral, Witness
from blindpair.protocol.notices import Attestation, Conviction, Verdict
from blindpair.protocol.roster import Machine

_OPENING_S = 10.0
_DEPOSITIONS_S = 10.0
_REFER_AGAIN_S = 1.0
_SEED_BYTES = 64
_GATHERING_S = 30.0  # the whole preprocessing of a usual answer, at 10 Mbit/s

_RULINGS = Counter("judge_rulings", "Views replayed, by whether they convicted.", ["guilty"])


class Settings(MemberSettings, kw_only=True):
    """A judge needs `listen` and `address`."""


class Convicted(Event):
    machine: Key
    view: View


class Cleared(Event):
    """A charge of this machine's came to nothing."""

    bringer: Key


class Colluded(Event):
    """It spoilt a canary."""

    machine: Key


class FalseAlarm(Event):
    """A canary was answered rightly after all."""


class Exhibits:
    """One view of a request, as it comes in over links, and as it is passed to a seconder.

    The preprocessing, which is large and is noise, waits in `spool`. The rest stays in memory.
    """

    def __init__(self, model: Model, charge: Charge, spool: IO[bytes]) -> None:
        self._model, self._charge, self._spool = model, charge, spool
        self._chunk_count = 0
        if isinstance(charge, HostCharge):
            self._chunk_count = chunks_needed(model, charge.manifest.terms.job, charge.signed)
        self._transcript: evidence.ViewedMessages | None = None
        self._seed = b""
        self._chunk_sizes: list[int] = []

    async def gather(self, accuser: Link, witness: Link) -> None:
        """A dealer that brings a charge, or a judge that refers one, is its own witness."""
        for link in {accuser, witness}:
            await link.send(encode(evidence.Proceed(self._chunk_count)))
        if isinstance(self._charge, HostCharge):
            data = await accuser.receive(max_bytes=evidence.MAX_VIEWED_BYTES)
            self._transcript = evidence.decode_viewed_messages(data)
        self._seed = evidence.decode_seed(await witness.receive(max_bytes=_SEED_BYTES)).seed
        for _ in range(self._chunk_count):
            chunk = await witness.receive(max_bytes=MAX_CHUNK_BYTES)
            self._chunk_sizes.append(self._spool.write(chunk))

    def rule(self) -> bytes | None:
        """The culprit's key. This takes up to some seconds, and touches no link."""
        if not isinstance(self._charge, HostCharge):
            return rule_on_dealers(self._model, self._charge, self._seed)
        assert self._transcript
        chunks = self._preprocessing()
        return rule_on_host(self._model, self._charge, self._transcript, self._seed, chunks)

    def frames(self) -> Iterator[bytes]:
        """As `gather` reads them."""
        if self._transcript:
            yield encode(self._transcript)
        yield encode(evidence.Seed(self._seed))
        yield from self._preprocessing()

    def _preprocessing(self) -> Iterator[bytes]:
        self._spool.seek(0)
        return map(self._spool.read, self._chunk_sizes)


class Node:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self.member = make_member(settings, Role.JUDGE)
        self._follower = self.member.follower
        self._verdicts = self.member.folder.path / "verdicts"
        self._heard, self._witnesses = Heard(), Witnesses()
        # Separate queues, or two busy judges would each wait for the other to second a verdict.
        self._charges, self._referrals = DisputeQueue(), DisputeQueue()
        self._canaries = DisputeQueue()
        self._referring = WeakValueDictionary[bytes, asyncio.Lock]()  # by manifest
        self._replayer = ThreadPoolExecutor(max_workers=1)

    async def run(self) -> None:
        for path in sorted(self._verdicts.glob("[0-9a-f]*")):
            with contextlib.suppress(PeerFault):  # A damaged file must not hide the others.
                self._follower.keep_reporting(evidence.decode_judgement(path.read_bytes())[0])
        try:
            async with (
                self.member.links.serve(self._settings.listen, self._attend),
                belong(self.member, self._settings.metrics_listen, self._model_of),
            ):
                await asyncio.Event().wait()
        finally:
            self._replayer.shutdown(wait=False, cancel_futures=True)

    async def _model_of(self, config: Config) -> Model:
        return await self.member.files.model(config, self.member.links)

    async def _model_for(self, manifest: Manifest) -> Model:
        """Any that a volunteer would have run."""
        terms = manifest.terms
        if not (config := self._follower.directory.config_of_model(terms.model, terms.epoch)):
            raise Unavailable("that model is of no recent epoch")
        return await self._model_of(config)

    async def _attend(self, link: Link) -> None:
        bringer = await self._follower.identify(link.peer)
        opening = evidence.decode_opening(
            await link.receive(_OPENING_S, evidence.MAX_OPENING_BYTES)
        )
        if isinstance(opening, Canary):
            await self._check_canary(opening, bringer, link)
        elif isinstance(opening, Witness):
            async with keeping_alive(link):
                await self._witnesses.wait(opening.manifest, link)
        else:
            case = await self._admit(opening, link.peer)
            async with keeping_alive(link):
                await self._try(case, link)

    async def _admit(self, opening: Charge | Referral, bringer: bytes) -> Case:
        charge = opening.charge if isinstance(opening, Referral) else opening
        roster = await self._follower.roster_of(charge.manifest.terms.epoch)
        return admit(opening, roster, bringer, self.member.signer.public)

    async def _try(self, case: Case, accuser: Link) -> None:
        """The parties stay until the verdict is out, to go to a substitute if we die first."""
        async with self._witness_for(case, accuser) as witness:
            if verdict := await self._take_turn(case, accuser, witness):
                await self._publish(verdict, case.charge)
            for party in {accuser, witness}:
                with contextlib.suppress(Unavailable):
                    party.post(evidence.CLOSED)

    def _witness_for(self, case: Case, accuser: Link) -> AbstractAsyncContextManager[Link]:
        if case.is_referred or not isinstance(case.charge, HostCharge):
            return contextlib.nullcontext(accuser)
        manifest, side = case.charge.manifest, case.charge.signed.statement.side
        return self._witnesses.call(manifest.id(), manifest.terms.committee.dealers[side.other])

    async def _take_turn(self, case: Case, accuser: Link, witness: Link) -> Verdict | None:
        queue = self._referrals if case.is_referred else self._charges
        async with queue.take_turn(case.roster[case.bringer].operator) as turn:
            if not case.is_referred and self._is_settled(case):
                turn.was_upheld = True
                return None
            hearing = self._heard.hearing(case, min(self._follower.directory.rosters))
            with hearing, tempfile.TemporaryFile(dir=self.member.folder.path) as spool:
                exhibits = Exhibits(await self._model_for(case.charge.manifest), case.charge, spool)
                conviction = await self._hear(case, exhibits, accuser, witness)
                if conviction is None:
                    return None
                turn.was_upheld = True
                return await self._conclude(case, conviction, exhibits, accuser)

    def _is_settled(self, case: Case) -> bool:
        """A cheater that spoils a whole batch is tried once."""
        hosts, view = case.charge.manifest.terms.committee.hosts, case.charge.view
        return view is not View.DEALERS and hosts[view] in self._follower.directory.verdicts

    async def _hear(
        self, case: Case, exhibits: Exhibits, accuser: Link, witness: Link
    ) -> Conviction | None:
        async with limited_to(_GATHERING_S):
            await exhibits.gather(accuser, witness)
        culprit = await asyncio.get_running_loop().run_in_executor(self._replayer, exhibits.rule)
        _RULINGS.labels(culprit is not None).inc()
        if culprit is None:
            log(Cleared(case.bringer))
            return None
        log(Convicted(culprit, case.charge.view))
        # A machine that was away for a moment misses a whole epoch, so one roster is too few.
        known = notices.siblings(case.roster[culprit], self._follower.directory.rosters.values())
        # A seconder spares only what both judges know, or the first could spare keys yet to come.
        spared = set(known).intersection(case.spared) if case.is_referred else known
        grounds = evidence.charge_digest(case.charge)
        return notices.convict(case.roster, culprit, grounds, spared, case.charge.manifest.id())

    async def _conclude(
        self, case: Case, conviction: Conviction, exhibits: Exhibits, bringer: Link
    ) -> Verdict | None:
        if case.is_referred:
            ours = self.member.attest(conviction)
            await bringer.send(encode((conviction, ours)))
            first = evidence.decode_attestation(await bringer.receive(evidence.ABSENT_S))
            verdict = Verdict(conviction, (first, ours))
            notices.check_notice(self.member.config, verdict)
            return verdict
        return await self._keep_referring(case, conviction, exhibits)

    async def _keep_referring(
        self, case: Case, conviction: Conviction, exhibits: Exhibits
    ) -> Verdict | None:
        """None once the machine is convicted anyway, as when both dealers bring one charge."""
        referral = Referral(case.charge, conviction.spared)

        def countersign(seconded: Conviction, theirs: Attestation) -> Verdict:
            """The seconder may know fewer of the machines that are not on the case's own roster."""
            known = set(conviction.spared).intersection(seconded.spared)
            agreed = notices.convict(
                case.roster, conviction.key, conviction.evidence_digest, known, conviction.manifest
            )
            verdict = Verdict(agreed, (self.member.attest(agreed), theirs))
            notices.check_notice(self.member.config, verdict)
            return verdict

        async def ask(seconder: bytes) -> Verdict:
            return await _refer(JudgeCall(self.member, seconder), referral, exhibits, countersign)

        # One at a time, or the second would be turned away, and show the view to a spare too.
        turn = self._referring.setdefault(case.charge.manifest.id(), asyncio.Lock())
        async with limited_to(evidence.EVIDENCE_S), turn:
            while conviction.key not in self._follower.directory.verdicts:
                # A colleague that fails, lies or stalls is passed over, so it can shield nobody.
                asks = [partial(ask, key) for key in self._seconders(case)]
                verdict, _, errors = await staggered_race(asks, evidence.PATIENCE_S)
                if isinstance(verdict, Verdict):
                    return verdict
                for bug in (each for each in errors if not isinstance(each, BlindpairError | None)):
                    raise bug
                await asyncio.sleep(_REFER_AGAIN_S)
        return None

    def _seconders(self, case: Case) -> list[bytes]:
        directory, charge = self._follower.directory, case.charge
        colleagues = panel(case.roster, charge.manifest.terms.committee, charge.view)
        colleagues.remove(self.member.signer.public)
        return sorted(colleagues, key=lambda key: not directory.is_serving(key))

    async def _publish(self, verdict: Verdict, charge: Charge) -> None:
        """The view is not kept. The charge is, for the judge's own group to inspect."""
        write_if_room(self._verdicts / verdict.conviction.key.hex(), encode((verdict, charge)))
        await self._follower.insist(verdict)

    async def _check_canary(self, canary: Canary, gateway: Machine, link: Link) -> None:
        """Each of its judges does so alone, and the gateway puts their signatures together."""
        roster = await self._follower.roster_of(canary.manifest.terms.epoch)
        admit_canary(canary, roster, gateway, self.member.signer.public)
        async with self._canaries.take_turn(gateway.operator) as turn:
            await link.send(encode(evidence.Proceed(0)))
            depositions = await link.receive(_DEPOSITIONS_S, evidence.MAX_DEPOSITIONS_BYTES)
            rule = partial(
                self._rule_on_canary, await self._model_for(canary.manifest), canary, depositions
            )
            culprits = await asyncio.get_running_loop().run_in_executor(self._replayer, rule)
            turn.was_upheld = bool(culprits)
        grounds = digest("canary's evidence", canary.manifest.id(), depositions)
        manifest = canary.manifest.id()
        convictions = [notices.convict(roster, each, grounds, (), manifest) for each in culprits]
        await link.send(encode([(each, self.member.attest(each)) for each in convictions]))

    def _rule_on_canary(self, model: Model, canary: Canary, encoded: bytes) -> list[bytes]:
        """The case is kept as it came, with the question still sealed to this judge."""
        secrets = evidence.open_canary(canary, self.member.sealing_secret)
        depositions = evidence.decode_depositions(encoded)
        culprits = rule_on_canary(model, canary.manifest, secrets, depositions)
        for culprit in culprits:
            log(Colluded(culprit))
            path = self.member.folder.path / "canaries" / culprit.hex()
            write_if_room(path, encode((canary, depositions)))
        if not culprits:
            log(FalseAlarm())
        return culprits


async def _refer(
    call: JudgeCall,
    referral: Referral,
    exhibits: Exhibits,
    countersign: Callable[[Conviction, Attestation], Verdict],
) -> Verdict:
    """The seconder gets our signature in return for its own, so that either can publish."""

    async def show() -> None:
        for frame in exhibits.frames():
            await link.send(frame)

    async with call.dial() as link:
        await link.send(encode(referral))
        evidence.decode_proceed(await call.next_message(link))
        async with background(show()):
            verdict = countersign(*evidence.decode_seconding(await call.next_message(link)))
        link.post(encode(verdict.judges[0]))
        return verdict


async def run(settings: Settings) -> None:
    await Node(settings).run()
