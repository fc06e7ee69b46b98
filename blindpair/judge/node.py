"""The judge's process: it hears charges, replays one view of each, and reports whom it convicts."""

import asyncio
import contextlib
from asyncio.staggered import staggered_race
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar
from weakref import WeakValueDictionary

from prometheus_client import Counter

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, PeerFault, Unavailable
from blindpair.base.hashing import digest
from blindpair.judge import kept_canaries
from blindpair.judge.exhibits import Exhibits
from blindpair.judge.rulings import rule_on_canary
from blindpair.judge.standing import Case, Heard, admit, admit_canary
from blindpair.judge.waiting import DisputeQueue, Witnesses, limited_to
from blindpair.model.forms import AnyModel
from blindpair.mpc.job import Side
from blindpair.mpc.replay import warm_up
from blindpair.net.judges import MAX_MESSAGE_BYTES, JudgeCall, keeping_alive
from blindpair.net.links import Link
from blindpair.net.logs import Event, Key, log
from blindpair.net.member import MemberSettings, belong, make_member
from blindpair.protocol import evidence, notices
from blindpair.protocol.assignment import View
from blindpair.protocol.config import Config, Role
from blindpair.protocol.envelopes import Manifest
from blindpair.protocol.evidence import (
    Canary,
    Charge,
    DealerCharge,
    Referral,
    TagCharge,
    Witness,
)
from blindpair.protocol.notices import Attestation, Conviction, Verdict
from blindpair.protocol.roster import Machine

T = TypeVar("T")

_OPENING_S = 10.0
_DEPOSITIONS_S = 10.0
_REFER_AGAIN_S = 1.0
# Of one accuser and witness. They could show case after case to us and to no colleague.
_MOST_UNSECONDED = 4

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


@dataclass(eq=False, repr=False)
class _Finding:
    """A conviction of ours that awaits a second signature."""

    case: Case
    conviction: Conviction
    parties: frozenset[bytes]
    is_dropped: asyncio.Event = field(default_factory=asyncio.Event)


class Node:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self.member = make_member(settings, Role.JUDGE)
        self._follower = self.member.follower
        self._heard, self._witnesses = Heard(), Witnesses()
        self._charges, self._canaries = DisputeQueue(), DisputeQueue()
        self._models: dict[Config, AnyModel] = {}
        self._findings: list[_Finding] = []
        # Replays take turns chunk by chunk. Work that cannot be cut up has a thread of its own.
        self._replayer, self._rerunner = ThreadPoolExecutor(1), ThreadPoolExecutor(1)
        self._computing = WeakValueDictionary[str, asyncio.Lock]()  # by the bringer's group

    async def run(self) -> None:
        kept_canaries.give_up_lasting_key(self.member.folder)
        self.member.publish_again()
        try:
            async with (
                self.member.links.serve(self._settings.listen, self._attend),
                belong(self.member, self._settings.metrics_listen, self._model_of),
            ):
                await asyncio.Event().wait()
        finally:
            for thread in (self._replayer, self._rerunner):
                thread.shutdown(wait=False, cancel_futures=True)

    async def _model_of(self, config: Config) -> AnyModel:
        """It is read once, as we prepare, so that no hearing depends on the disk."""
        if config not in self._models:
            model = await self.member.files.model(config, self.member.links)
            if config.rules.imported:  # Its scripts take minutes to record, which no hearing has.
                await asyncio.to_thread(warm_up, model)
            self._models[config] = model
        return self._models[config]

    async def _model_for(self, manifest: Manifest) -> AnyModel:
        """Any that a volunteer would have run."""
        terms = manifest.terms
        if not (config := self._follower.directory.config_of_model(terms.model)):
            raise Unavailable("that model is of no recent epoch")
        config.rules.check_job(terms.job)
        return await self._model_of(config)

    async def _attend(self, link: Link) -> None:
        bringer = await self._follower.identify(link.peer)
        opening = evidence.decode_opening(
            await link.receive(_OPENING_S, evidence.MAX_OPENING_BYTES)
        )
        if isinstance(opening, Canary):
            await self._check_canary(opening, bringer, link)
        elif isinstance(opening, Verdict):
            await self._keep(opening, link)
        elif isinstance(opening, Referral):
            await self._second(opening, link)
        elif isinstance(opening, Witness):
            async with keeping_alive(link):
                await self._witnesses.wait(opening, link)
        else:
            roster = await self._follower.roster_of(opening.manifest.terms.epoch)
            case = admit(opening, roster, link.peer, self.member.signer.public)
            async with keeping_alive(link):
                await self._try(case, link)

    # A hearing

    async def _try(self, case: Case, accuser: Link) -> None:
        """The parties stay until the verdict is out, to go to a substitute if we die first."""
        async with self._witness_for(case, accuser) as witness:
            conviction = await self._take_turn(case, accuser, witness)
            if conviction and (verdict := await self._conclude(case, conviction, accuser, witness)):
                await self._publish(verdict, case.charge)
            _tell((accuser, witness), evidence.CLOSED)

    def _witness_for(self, case: Case, accuser: Link) -> AbstractAsyncContextManager[Link]:
        charge = case.charge
        if isinstance(charge, DealerCharge):
            return contextlib.nullcontext(accuser)
        side = Side(charge.view)
        witness = Witness(charge.manifest.id(), side, isinstance(charge, TagCharge))
        return self._witnesses.call(witness, charge.manifest.terms.committee.dealers[side.other])

    async def _take_turn(self, case: Case, accuser: Link, witness: Link) -> Conviction | None:
        """A tag takes no turn, so no client can use up the turns of an honest host."""
        if isinstance(case.charge, TagCharge):
            return None if self._is_settled(case) else await self._hear(case, accuser, witness)
        # The parties may have lost their links to us before we could send them to a colleague.
        is_open = any(each.case.charge == case.charge for each in self._findings)
        with self._heard.hearing(case, min(self._follower.directory.rosters), is_open):
            async with self._charges.take_turn(case.roster[case.bringer].operator) as turn:
                is_settled = self._is_settled(case)
                conviction = None if is_settled else await self._hear(case, accuser, witness)
                turn.was_upheld = is_settled or conviction is not None
                return conviction

    def _is_settled(self, case: Case) -> bool:
        hosts, view = case.charge.manifest.terms.committee.hosts, case.charge.view
        return view is not View.DEALERS and hosts[view] in self._follower.directory.verdicts

    async def _hear(self, case: Case, accuser: Link, witness: Link) -> Conviction | None:
        model = await self._model_for(case.charge.manifest)
        exhibits = Exhibits(model, case.charge, partial(self._compute, case))
        async with limited_to(evidence.HEARING_S):
            await exhibits.gather(accuser, witness)
        culprit = exhibits.rule()
        _RULINGS.labels(culprit is not None).inc()
        if culprit is None:
            log(Cleared(case.bringer))
            return None
        log(Convicted(culprit, case.charge.view))
        # A machine that was away for a moment misses a whole epoch, so one roster is too few.
        known = notices.siblings(case.roster[culprit], self._follower.directory.rosters.values())
        grounds = evidence.charge_digest(case.charge)
        return notices.convict(case.roster, culprit, grounds, known, case.charge.manifest.id())

    async def _compute(self, case: Case, work: Callable[[], T]) -> T:
        """Groups take turns, however many hearings each has."""
        thread = self._rerunner if isinstance(case.charge, DealerCharge) else self._replayer
        async with self._computing.setdefault(case.roster[case.bringer].group, asyncio.Lock()):
            return await asyncio.get_running_loop().run_in_executor(thread, work)

    # The second signature

    async def _conclude(self, case: Case, conviction: Conviction, *parties: Link) -> Verdict | None:
        """None once the machine is convicted anyway, as when a colleague has come to us first."""
        finding = _Finding(case, conviction, frozenset(party.peer for party in parties))
        self._make_room_for(finding)
        self._findings.append(finding)
        referring = asyncio.create_task(self._keep_referring(finding, parties))
        settling = asyncio.create_task(
            self._follower.until(lambda: conviction.key in self._follower.directory.verdicts)
        )
        tasks = (referring, settling, asyncio.create_task(finding.is_dropped.wait()))
        try:
            async with limited_to(evidence.HEARING_S):
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            if not (referring.done() or settling.done()):
                raise Unavailable("these parties have enough cases open")
            return referring.result() if referring.done() else None
        finally:
            self._drop(finding)
            for task in tasks:
                task.cancel()

    def _make_room_for(self, finding: _Finding) -> None:
        """Those with the lowest digests stay, or two judges could each keep different ones."""
        rivals = [each for each in self._findings if each.parties == finding.parties]
        if earlier := [each for each in rivals if each.case.charge == finding.case.charge]:
            self._drop(earlier[0])
        elif len(rivals) >= _MOST_UNSECONDED:
            last = max(*rivals, finding, key=lambda each: each.conviction.evidence_digest)
            if last is finding:
                raise Unavailable("these parties have enough cases open")
            self._drop(last)

    def _drop(self, finding: _Finding) -> None:
        if not finding.is_dropped.is_set():
            finding.is_dropped.set()
            self._findings.remove(finding)

    async def _keep_referring(self, finding: _Finding, parties: tuple[Link, ...]) -> Verdict:
        async def ask(colleague: bytes) -> Verdict:
            while not (verdict := await self._refer(finding, colleague)):
                _tell(parties, encode(evidence.ShowTo(colleague)))
                await asyncio.sleep(_REFER_AGAIN_S)
            return verdict

        while True:
            # A colleague that fails, lies or stalls is passed over, so it can shield nobody.
            asks = [partial(ask, key) for key in self._seconders(finding.case)]
            verdict, _, errors = await staggered_race(asks, evidence.PATIENCE_S)
            if isinstance(verdict, Verdict):
                return verdict
            for bug in (each for each in errors if not isinstance(each, BlindpairError | None)):
                raise bug
            await asyncio.sleep(_REFER_AGAIN_S)

    def _seconders(self, case: Case) -> list[bytes]:
        colleagues = [key for key in case.panel if key != self.member.signer.public]
        return sorted(colleagues, key=lambda key: not self._follower.directory.is_serving(key))

    async def _refer(self, finding: _Finding, colleague: bytes) -> Verdict | None:
        """The colleague gets our signature in return for its own, so that either can publish."""
        async with JudgeCall(self.member, colleague).dial() as link:
            await link.send(encode(Referral(finding.case.charge, finding.conviction.spared)))
            word = await link.receive(evidence.ABSENT_S, MAX_MESSAGE_BYTES)
            if word == evidence.CLOSED:
                return None
            seconded, theirs = evidence.decode_seconding(word)
            agreed = _narrowed(finding, seconded.spared)
            ours = self.member.attest(agreed)
            verdict = self._verdict(agreed, ours, theirs)
            _tell([link], encode(ours))
            return verdict

    async def _second(self, referral: Referral, link: Link) -> None:
        """We sign only what we have found for ourselves."""
        finding = next((f for f in self._findings if f.case.charge == referral.charge), None)
        if finding is None:
            link.post(evidence.CLOSED)
            return
        admit(referral, finding.case.roster, link.peer, self.member.signer.public)
        agreed = _narrowed(finding, referral.spared)
        ours = self.member.attest(agreed)
        await link.send(encode((agreed, ours)))
        theirs = evidence.decode_attestation(await link.receive(evidence.ABSENT_S))
        await self._publish(self._verdict(agreed, ours, theirs), referral.charge)

    def _verdict(self, conviction: Conviction, ours: Attestation, theirs: Attestation) -> Verdict:
        """In the order of their keys, so that both judges publish the very same."""
        first, second = sorted((ours, theirs), key=lambda each: each.enrolment.machine.key)
        notices.check_notice(self.member.config, verdict := Verdict(conviction, (first, second)))
        return verdict

    async def _publish(self, verdict: Verdict, charge: Charge | None) -> None:
        await self.member.publish(verdict, charge)

    # Canaries

    async def _keep(self, verdict: Verdict, link: Link) -> None:
        """A canary's verdict comes back to those who signed it, so that it outlasts its gateway."""
        notices.check_notice(self.member.config, verdict)
        if self.member.signer.public not in (each.enrolment.machine.key for each in verdict.judges):
            raise PeerFault("the verdict is not ours")
        link.close()
        if verdict.conviction.key not in self._follower.directory.verdicts:
            await self._publish(verdict, None)

    async def _check_canary(self, canary: Canary, gateway: Machine, link: Link) -> None:
        """Each of its judges does so alone, and the gateway puts their signatures together."""
        roster = await self._follower.roster_of(canary.manifest.terms.epoch)
        admit_canary(canary, roster, gateway, self.member.signer.public)
        async with self._canaries.take_turn(gateway.operator) as turn:
            await link.send(encode(evidence.Proceed(0)))
            depositions = await link.receive(_DEPOSITIONS_S, evidence.MAX_DEPOSITIONS_BYTES)
            model, held = await self._model_for(canary.manifest), self.member.sealing_secrets
            rule = partial(self._rule_on_canary, model, canary, depositions, *held.values())
            culprits = await asyncio.get_running_loop().run_in_executor(self._rerunner, rule)
            turn.was_upheld = bool(culprits)
        grounds = digest("canary's evidence", canary.manifest.id(), depositions)
        manifest = canary.manifest.id()
        convictions = [notices.convict(roster, each, grounds, (), manifest) for each in culprits]
        await link.send(encode([(each, self.member.attest(each)) for each in convictions]))

    def _rule_on_canary(
        self, model: AnyModel, canary: Canary, encoded: bytes, *sealing_secrets: bytes
    ) -> list[bytes]:
        culprits = []
        # An unsound case gets its answer too, or the gateway would bring it again and again.
        with contextlib.suppress(PeerFault):
            secrets = evidence.open_canary(canary, *sealing_secrets)
            depositions = evidence.decode_depositions(encoded)
            culprits = rule_on_canary(model, canary.manifest, secrets, depositions)
        for culprit in culprits:
            log(Colluded(culprit))
            kept_canaries.keep(self.member.folder, culprit, canary, depositions, secrets)
        if not culprits:
            log(FalseAlarm())
        return culprits


def _narrowed(finding: _Finding, spared: tuple[bytes, ...]) -> Conviction:
    """It spares only what both judges know, or one of them could spare keys yet to come."""
    ours = finding.conviction
    known = set(ours.spared).intersection(spared)
    return notices.convict(
        finding.case.roster, ours.key, ours.evidence_digest, known, ours.manifest
    )


def _tell(parties: Collection[Link], word: bytes) -> None:
    """If one has lost its link, so does the other, and they come again together."""
    is_one_lost = False
    for party in set(parties):
        try:
            party.post(word)
        except Unavailable:
            is_one_lost = True
    if is_one_lost:
        for party in parties:
            party.close()


async def run(settings: Settings) -> None:
    await Node(settings).run()
