"""The judge's process: it hears charges, replays one view of each, and reports whom it convicts."""

import asyncio
import contextlib
from asyncio.staggered import staggered_race
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager
from functools import partial
from pathlib import Path
from weakref import WeakValueDictionary

from prometheus_client import Counter

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.judge.exhibits import Exhibits
from blindpair.judge.inquest import Inquest
from blindpair.judge.standing import Case, Heard, admit
from blindpair.judge.waiting import Turns, Witnesses, limited_to
from blindpair.net.folder import write_if_room
from blindpair.net.judges import JudgeCall, keeping_alive
from blindpair.net.links import Link
from blindpair.net.logs import Event, Key, log
from blindpair.net.member import MemberSettings, background, belong, make_member
from blindpair.protocol import evidence
from blindpair.protocol.assignment import View, panel
from blindpair.protocol.config import Role, model_to_run
from blindpair.protocol.evidence import Canary, Charge, HostCharge, Referral, Witness
from blindpair.protocol.notices import (
    Attestation,
    Conviction,
    Verdict,
    check_notice,
    convict,
    siblings,
)

_OPENING_S = 10.0
_REFER_AGAIN_S = 1.0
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


class Node:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self.member = make_member(settings, Role.JUDGE)
        rules = self.member.config.rules
        self._model = model_to_run(rules, Path(settings.dir))
        self._follower = self.member.follower
        self._heard, self._witnesses = Heard(), Witnesses()
        # Separate dockets, or two busy judges would each wait for the other to second a verdict.
        self._charges, self._referrals = Turns(), Turns()
        self._referring = WeakValueDictionary[bytes, asyncio.Lock]()  # by manifest
        self._replayer = ThreadPoolExecutor(max_workers=1)
        self._inquest = Inquest(self.member, self._model, self._replayer)

    async def run(self) -> None:
        try:
            async with (
                self.member.links.serve(self._settings.listen, self._attend),
                belong(self.member, self._settings.metrics_listen),
            ):
                await asyncio.Event().wait()
        finally:
            self._replayer.shutdown(wait=False, cancel_futures=True)

    async def _attend(self, link: Link) -> None:
        bringer = await self._follower.identify(link.peer)
        opening = evidence.decode_opening(
            await link.receive(_OPENING_S, evidence.MAX_OPENING_BYTES)
        )
        if isinstance(opening, Canary):
            await self._inquest.hear(opening, bringer, link)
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
        committee, side = case.charge.manifest.terms.committee, case.charge.signed.statement.side
        return self._witnesses.call(case.manifest_id, committee.dealers[side.other])

    async def _take_turn(self, case: Case, accuser: Link, witness: Link) -> Verdict | None:
        turns = self._referrals if case.is_referred else self._charges
        async with turns.take(case.roster[case.bringer].operator) as turn:
            if not case.is_referred and self._is_settled(case):
                turn.was_upheld = True
                return None
            self._claim_hearing(case)
            exhibits = Exhibits(self._model, case.charge, self.member.folder.path)
            with contextlib.closing(exhibits), self._adjournable(case):
                conviction = await self._hear(case, exhibits, accuser, witness)
                if conviction is None:
                    return None
                turn.was_upheld = True
                return await self._conclude(case, conviction, exhibits, accuser)

    @contextlib.contextmanager
    def _adjournable(self, case: Case) -> Iterator[None]:
        try:
            yield
        except Unavailable:
            self._heard.adjourn(case)
            raise

    def _is_settled(self, case: Case) -> bool:
        """A cheater that spoils a whole batch is tried once."""
        committee, view = case.charge.manifest.terms.committee, case.charge.view
        return (
            view is not View.DEALERS and committee.hosts[view] in self._follower.directory.verdicts
        )

    def _claim_hearing(self, case: Case) -> None:
        oldest_epoch = min(self._follower.directory.rosters)
        if case.roster.epoch < oldest_epoch:
            raise Unavailable("the request is too old to judge")
        self._heard.forget_before(oldest_epoch)
        self._heard.claim(case)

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
        known = siblings(case.roster[culprit], self._follower.directory.rosters.values())
        spared = case.spared if case.is_referred else known
        return convict(case.roster, culprit, evidence.charge_digest(case.charge), spared)

    async def _conclude(
        self, case: Case, conviction: Conviction, exhibits: Exhibits, bringer: Link
    ) -> Verdict | None:
        ours = self.member.attest(conviction)
        if case.is_referred:
            first = await bringer.call(ours, evidence.decode_seconding, evidence.ABSENT_S)
            verdict = Verdict(conviction, (first, ours))
            check_notice(self.member.config, verdict)
            return verdict
        return await self._keep_referring(case, conviction, exhibits, ours)

    async def _keep_referring(
        self, case: Case, conviction: Conviction, exhibits: Exhibits, ours: Attestation
    ) -> Verdict | None:
        """None once the machine is convicted anyway, as when both dealers bring one charge."""
        referral = Referral(case.charge, conviction.spared)

        async def ask(seconder: bytes) -> Verdict:
            seconding = await _refer(JudgeCall(self.member, seconder), referral, exhibits, ours)
            verdict = Verdict(conviction, (ours, seconding))
            check_notice(self.member.config, verdict)
            return verdict

        # One at a time, or the second would be turned away, and show the view to a spare too.
        turn = self._referring.setdefault(case.manifest_id, asyncio.Lock())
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
        path = self.member.folder.path / "verdicts" / verdict.conviction.key.hex()
        write_if_room(path, encode((verdict, charge)))
        await self._follower.insist(verdict)


async def _refer(
    call: JudgeCall, referral: Referral, exhibits: Exhibits, ours: Attestation
) -> Attestation:
    """The seconder gets our signature in return for its own, so that either can publish."""

    async def show() -> None:
        for frame in exhibits.frames():
            await link.send(frame)

    async with call.dial() as link:
        await link.send(encode(referral))
        evidence.decode_proceed(await call.next_message(link))
        async with background(show()):
            seconding = evidence.decode_seconding(await call.next_message(link))
        link.post(encode(ours))
        return seconding


async def run(settings: Settings) -> None:
    await Node(settings).run()
