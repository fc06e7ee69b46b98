"""The gateway's process: it joins the core to its servers, the ledger, the judges and the clock."""

import asyncio
import contextlib
import random
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from functools import partial
from typing import Annotated
from weakref import WeakValueDictionary

import msgspec
from prometheus_client import REGISTRY

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BlindpairError, PeerFault, Unavailable
from blindpair.gateway import messages, workers
from blindpair.gateway.batch import READING_S, Save
from blindpair.gateway.collecting import keep_collecting
from blindpair.gateway.core import Core, Send
from blindpair.gateway.disputes import Prosecute, Publish
from blindpair.gateway.fragments import Fragments
from blindpair.gateway.intake import Intake
from blindpair.gateway.metrics import CoreCollector, LastHour
from blindpair.gateway.server import Server
from blindpair.gateway.submissions import objection_to_token
from blindpair.gateway.workers import Post
from blindpair.ledger import reports
from blindpair.ledger.charging import Found, write_batch
from blindpair.ledger.copybook import Copybook
from blindpair.ledger.records import TokenId, token_key
from blindpair.ledger.reentry import resend, to_keep
from blindpair.ledger.store import Store, StoreSettings
from blindpair.net import http
from blindpair.net.bursts import busy_s, collect_seldom, work_in_bursts
from blindpair.net.links import Link, split_address
from blindpair.net.logs import log_bug
from blindpair.net.member import Member, MemberSettings, background, belong, make_member
from blindpair.net.metrics import until_next
from blindpair.net.sealing_keys import erase_lasting_keys
from blindpair.protocol import evidence, ohttp
from blindpair.protocol.config import Role
from blindpair.protocol.dispatch import Tell
from blindpair.protocol.evidence import Canary, Finding, decode_findings
from blindpair.protocol.notices import Attestation, Conviction, Logged, Verdict, check_notice
from blindpair.protocol.polls import encode_reply

MAX_WORKERS = 32
_CANARIES_PER_JUDGE = 2  # at once: a judge hears one of ours at a time, and keeps a short line
_ASK_AGAIN_S = 1.0
_FINDINGS_BYTES = 2**18

_decode_logged: Decoder[Logged] = Decoder(Logged)


class Settings(MemberSettings, kw_only=True):
    """`listen` and `address` are for volunteers' links; `http_listen` and `url` are for relays."""

    http_listen: str
    url: str
    store: StoreSettings
    # It keeps calls off the open network; there is no gain to measure. It is off because it needs
    # the host's own certificate. Set it, by `group apply --tls`, except in a rehearsal. No journal
    # entry treats it; see docs/guides/founding.md.
    tls: str = ""  # a PEM file with the private key and its chain
    # Without workers a gateway carries about 12 questions a second (docs/guides/runbook.md), and
    # with seven it carried 100. They are off because each needs a core. Above 12 a second, run one
    # for each 15. See journal/decisions/a-gateway-of-many-cores.md.
    workers: Annotated[int, msgspec.Meta(ge=0, le=MAX_WORKERS)] = 0  # processes besides the core's
    # Releases up to 0.7.0 wrote it into every gateway's file. The rule `slow_share` decides now.
    pass_over_slow_pairs: bool | msgspec.UnsetType = msgspec.UNSET


async def run(settings: Settings) -> None:
    """Serve until cancelled, then drain. A second cancellation stops it at once."""
    member = make_member(settings, Role.GATEWAY, url=settings.url)
    erase_lasting_keys(member.folder)
    async with Store(settings.store) as store, asyncio.TaskGroup() as tasks:
        gateway = Gateway(member, store, tasks)
        REGISTRY.register(CoreCollector(gateway.core))
        if settings.workers:
            setup = workers.Setup(settings.dir, settings.config, settings.tls)
            addresses = (settings.http_listen, settings.listen)
            serving = workers.running(gateway, setup, addresses, settings.workers)
        else:
            serving = _own_server(settings, gateway, member)
        collecting = [gateway.keep_collecting()] if settings.workers else []
        async with (
            serving,
            belong(member, settings.metrics_listen),
            background(gateway.keep_ticking(), gateway.keep_following(), work_in_bursts()),
            background(gateway.copybook.run(lambda: member.follower.roster), *collecting),
        ):
            collect_seldom()
            try:
                await gateway.keep_posting()
            except asyncio.CancelledError:
                await gateway.drain()
                raise


@contextlib.asynccontextmanager
async def _own_server(
    settings: Settings, gateway: "Gateway", member: Member
) -> AsyncIterator[None]:
    def tell(message: messages.ToCore) -> None:
        gateway.take(server.obey, [message])

    held = member.sealing_secrets.values()
    server = Server(member.config.rules, member.signer.public, ohttp.GatewayKey(*held), tell)
    tls = http.server_tls(settings.tls)
    async with (
        member.links.serve(settings.listen, server.visits.serve),
        http.serve(*split_address(settings.http_listen), server.routes(), tls),
        background(server.pulse.keep_pinging()),
    ):
        yield


class Gateway:
    def __init__(self, member: Member, store: Store, tasks: asyncio.TaskGroup) -> None:
        self._member = member
        self._store = store
        self._tasks = tasks
        directory = member.follower.directory
        self.core = Core(directory, random.SystemRandom(), member.signer, int(time.time()))
        self.copybook = Copybook(member.folder.path, store.line.ledger, partial(resend, store))
        self._fragments = Fragments(partial(objection_to_token, directory))
        self._intake = Intake(self.core, time.monotonic, busy_s)
        # A link is named by its server and that server's number for it.
        self._links: dict[bytes, tuple[Post, int]] = {}
        self._volunteers: dict[tuple[Post, int], bytes] = {}
        self._canary_room = WeakValueDictionary[bytes, asyncio.Semaphore]()  # by judge
        member.publish_again()

    async def keep_ticking(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            batch_s = self._member.config.rules.batch_s
            due_s = loop.time() + (pause_s := until_next(batch_s))
            await asyncio.sleep(pause_s)
            boundary_s = round(self._store.line.clock_s() / batch_s) * batch_s
            self._intake.tick()
            self.core.tick(time.monotonic(), int(boundary_s))
            self._fragments.forget(time.monotonic())
            self._carry_out()
            if (pause_s := due_s + min(READING_S, batch_s / 2) - loop.time()) > 0:
                await asyncio.sleep(pause_s)
            self.core.start_unread(time.monotonic())
            self._carry_out()

    async def keep_collecting(self) -> None:
        await keep_collecting(lambda: self._member.config.rules.batch_s)

    async def keep_following(self) -> None:
        while True:
            await self._member.follower.changed()
            self.core.read_directory(time.monotonic())
            self._carry_out()

    async def keep_posting(self) -> None:
        last_hour = LastHour()
        while True:
            await asyncio.sleep(until_next(reports.PERIOD_S))
            report = last_hour.report(self.core.totals, time.time())
            with contextlib.suppress(Unavailable):
                await reports.post_report(self._store, report)

    async def drain(self) -> None:
        self.core.is_draining = True
        rules = self._member.config.rules
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(rules.deadline_s):
                while self.core.is_needed(time.monotonic()):  # noqa: ASYNC110 (it has no events)
                    await asyncio.sleep(rules.poll_period_s)

    def take(self, server: Post, batch: list[messages.ToCore]) -> None:
        now_s = time.monotonic()
        for message in batch:
            try:
                self._take(server, message, now_s)
            except Exception as error:  # One stranger's message must not end everyone's attempts.
                log_bug(error)
                if isinstance(message, messages.Polled):
                    self.core.abandon(message.holder, now_s)
        self._carry_out()

    def close(self, server: Post) -> None:
        for volunteer in [key for key, (post, _) in self._links.items() if post == server]:
            self._drop(volunteer, is_our_fault=True)
        self._carry_out()

    def _take(self, server: Post, message: messages.ToCore, now_s: float) -> None:
        """Nearly all are reports and polls, for which a `match` is too slow."""
        if type(message) is messages.Heard:
            if volunteer := self._volunteers.get((server, message.link)):
                for report in message.reports:
                    self._hear(volunteer, report, now_s)
        elif type(message) is messages.Polled:
            holder, poll = message.holder, message.poll
            say = lambda whole: self.core.poll(holder, whole, now_s)  # noqa: E731
            if poll.fetch:  # as nearly all do, and then it is no newcomer
                reply = self._fragments.answer(holder, poll, now_s, say)
            else:
                answer = partial(self._fragments.answer, holder, poll, now_s, say)
                reply = self._intake.answer(holder, poll, answer)
            server(messages.Answer(message.number, encode_reply(self._member.config.rules, reply)))
        else:
            self._keep_links(server, message)

    def _hear(self, volunteer: bytes, report: messages.Report, now_s: float) -> None:
        try:
            self.core.hear(volunteer, report, now_s)
        except Exception as error:  # The reports beside it are of other attempts.
            log_bug(error)
            if holder := self.core.holder_of(volunteer, report):
                self.core.abandon(holder, now_s)

    def _keep_links(self, server: Post, message: messages.ToCore) -> None:
        match message:
            case messages.Ping():
                secrets = tuple(self._member.sealing_secrets.values())
                server(messages.Pong(self.core.status, secrets))
            case messages.Dialled(link, peer):
                self._tasks.create_task(self._let_in(server, link, peer))
            case messages.Linked(link, peer):
                self._drop(peer)
                self._links[peer] = (server, link)
                self._volunteers[server, link] = peer
            case messages.Unlinked(link) if volunteer := self._volunteers.get((server, link)):
                self._drop(volunteer)

    def _take_notice(self, told: Tell | Publish) -> None:
        with contextlib.suppress(PeerFault):
            notice = _decode_logged(told.notice) if isinstance(told, Tell) else told.notice
            self._member.follower.take_notice(notice)

    async def _let_in(self, server: Post, link: int, peer: bytes) -> None:
        """Until we have read the log, any volunteer may be resting. It will call again."""
        role = None
        with contextlib.suppress(Unavailable):
            role = (await self._member.follower.identify(peer)).role
        is_welcome = role is Role.VOLUNTEER and self._member.follower.has_read_log
        server(messages.Admit(link) if is_welcome else messages.Dismiss(link))

    def _drop(self, volunteer: bytes, *, is_our_fault: bool = False) -> None:
        self.core.lose(volunteer, time.monotonic(), is_our_fault=is_our_fault)
        if place := self._links.pop(volunteer, None):
            server, link = place
            del self._volunteers[place]
            server(messages.Dismiss(link))

    def _carry_out(self) -> None:
        for effect in self.core.take_effects():
            if isinstance(effect, Send):
                if place := self._links.get(effect.volunteer):
                    server, link = place
                    server(messages.Post(link, encode(effect.message)))
            elif isinstance(effect, Save):
                self._tasks.create_task(self._save(effect))
            elif isinstance(effect, Prosecute):
                self._tasks.create_task(self._prosecute(effect))
            else:
                self._take_notice(effect)

    async def _save(self, save: Save) -> None:
        def read(found: dict[TokenId, Found]) -> None:
            self.core.read(save, found, time.monotonic())
            self._carry_out()

        def note_full() -> None:
            self.core.note_full_ledger(time.monotonic())

        found = None
        with self._store.lane() as store, contextlib.suppress(BlindpairError):
            await self.copybook.settle([*map(token_key, save.uses)])
            found = await write_batch(store, save.uses, save.at_s, read, save.counts, note_full)
            # The committees have started. No receipt lets their output go until this is synced.
            await self.copybook.keep(to_keep(store, found))
        receipts = {token: self._store.receipt(use.entry) for token, use in save.uses.items()}
        self.core.saved(save, found, receipts, time.monotonic())
        self._carry_out()

    async def _prosecute(self, case: Prosecute) -> None:
        """Report what two judges agree on, so that no one judge can hold a verdict up."""
        found: defaultdict[Conviction, list[Attestation]] = defaultdict(list)

        async def consult(judge: bytes, canary: Canary) -> None:
            for conviction, attestation in await self._findings(judge, canary, case):
                found[conviction].append(attestation)
                for other in found[conviction][:-1]:
                    self._tasks.create_task(self._report(Verdict(conviction, (other, attestation))))

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(evidence.KEPT_S + evidence.EVIDENCE_S):
                await asyncio.gather(*(consult(*each) for each in case.canaries.items()))

    async def _findings(self, judge: bytes, canary: Canary, case: Prosecute) -> tuple[Finding, ...]:
        """Any client can raise a false alarm, so a case that finds no room waits for it."""
        room = self._canary_room.setdefault(judge, asyncio.Semaphore(_CANARIES_PER_JUDGE))
        while True:
            async with room:
                with contextlib.suppress(BlindpairError), await self._dial(judge) as link:
                    await link.call(canary, evidence.decode_proceed, evidence.EVIDENCE_S)
                    await link.send(encode(case.depositions))
                    return decode_findings(await link.receive(evidence.KEPT_S, _FINDINGS_BYTES))
                await asyncio.sleep(_ASK_AGAIN_S)

    async def _dial(self, judge: bytes) -> Link:
        machine = await self._member.follower.identify(judge)
        return await self._member.links.dial(machine.address, judge)

    async def _report(self, verdict: Verdict) -> None:
        """Its judges get it too, so that it outlasts our disk while no registry answers."""

        async def hand_to(judge: Attestation) -> None:
            key = judge.enrolment.machine.key
            with contextlib.suppress(BlindpairError), await self._dial(key) as link:
                await link.send(encode(verdict))

        if verdict.conviction.key in self._member.follower.directory.verdicts:
            return
        with contextlib.suppress(PeerFault):  # one of the two judges did not really sign
            check_notice(self._member.config, verdict)
            await asyncio.gather(self._member.publish(verdict), *map(hand_to, verdict.judges))
