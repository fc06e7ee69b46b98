"""Forged messages and junk at every port of a running network, and from five nodes' impostors.

Run this module for a longer trial than the tests have time for:

    python -m tests.support.port_fuzz SEED ROUNDS
"""

import asyncio
import contextlib
import copy
import itertools
import os
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from functools import partial
from pathlib import Path
from random import Random
from typing import Any, get_args

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, BlindpairError, PeerFault, Refused, Unavailable
from blindpair.base.signing import Signer
from blindpair.client import settings as client_settings
from blindpair.client.mirror import Mirror
from blindpair.client.wallet import Wallet
from blindpair.ledger import grants, layout, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.calls import Proof
from blindpair.ledger.charging import write_batch
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.dated import dated
from blindpair.ledger.quorum import Quorum
from blindpair.ledger.reports import HourlyReport
from blindpair.ledger.store import Store, StoreSettings, Transaction
from blindpair.model import catalogue, reference
from blindpair.mpc.job import Side
from blindpair.net import tls
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder
from blindpair.net.links import Handler, Link, Links, split_address
from blindpair.net.member import background
from blindpair.ops.office import Office
from blindpair.protocol import (
    affairs,
    dispatch,
    evidence,
    heartbeat,
    launching,
    ohttp,
    polls,
    privacy_pass,
    progress,
    rotation,
    tickets,
)
from blindpair.protocol import committee_messages as members
from blindpair.protocol.amendments import Chain
from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.code_lists import CodeList
from blindpair.protocol.config import Role
from blindpair.protocol.enrolment import decode_credential
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Question, Seat
from blindpair.protocol.notices import Lasting, Verdict
from blindpair.protocol.roster import (
    CERTIFICATE_PATH,
    MIRROR_PATH,
    Certificate,
    Roster,
    SignedRoster,
)
from blindpair.registry import agenda, shelf, votes
from blindpair.registry.upholding import Upheld
from blindpair_lab.local import control
from blindpair_lab.local.office import group_signer
from blindpair_lab.local.processes import die_with
from tests.support import census
from tests.support.asking import paid_run
from tests.support.changed_calls import in_a_block
from tests.support.forgery import Forger, Turncoat, type_of
from tests.support.network import COMMAND, LocalNetwork
from tests.support.waiting import PATIENCE_S

VOLUNTEERS = "--volunteers=12"  # The turncoats' committee may be put out, and eight remain.
_REPLY_S = 0.3  # Nothing is asserted of a reply, so a late one only makes the trial shallower.
_EXHIBITS = (evidence.ViewedInput, evidence.Seed, tuple[evidence.Deposition, evidence.Deposition])
_HEADERS = (
    b"Content-Length: -1",
    b"Content-Length: " + b"9" * 5000,
    b"Transfer-Encoding: chunked",
    b"Authorization: Bearer \xff\xfe",
    b"Content-Type: \xff;;=",
    b"Expect: 100-continue",
    b"Connection: upgrade\r\nUpgrade: h2c",
    b"Origin: \x00",
    b"X: " + b"x" * 70_000,
)

_FINDINGS = tuple[evidence.Finding, ...]
_ACCOUNT = "fuzzed"  # An issuer may spend any group's credit, so it leaves the asker's alone.

_REPORTS = dispatch.FromVolunteer | dispatch.Bundle
_ON_LINKS = (
    *(heartbeat.Request, evidence.Opening, *_EXHIBITS, _REPORTS, dispatch.FromGateway),
    *(members.FromPartner, members.FromDealer, members.Hello, polls.Poll),
)
_IN_ACCOUNTS = (
    *("gateway", "issuer", "office", tickets.Record, HourlyReport, rotation.Ballot),
    *(
        records.Group,
        records.Transfer,
        records.Totals,
        records.Unlisted,
        records.Mandate,
        records.TakenBack,
        affairs.PaySheet,
        affairs.Visit,
        CodeList,
        Proof,
    ),
)
_IN_REGISTRIES = (
    *("registry", votes.Vote, shelf.Copy, agenda.Statement, agenda.Agenda, Lasting, Upheld),
)

Attack = Callable[[], Awaitable[None]]
Meddle = Callable[[], Iterable[Any]]  # gives calls to make while an attempt is under way


class Node:
    def __init__(self, status: control.NodeStatus) -> None:
        self.name, self.role, self.pid = status.name, status.role, status.pid
        self.dir = Path(status.dir)
        self.successor: subprocess.Popen[bytes] | None = None  # once we have started it again
        self.settings = tomllib.loads((self.dir / "settings.toml").read_text())

    @property
    def signer(self) -> Signer:
        return Folder(self.dir).signer()

    def turncoat(self, roster: Roster) -> Turncoat:
        credential = decode_credential((self.dir / "credential").read_bytes())
        return Turncoat(self.signer, credential, roster[self.signer.public])

    def store(self) -> Store:
        return Store(StoreSettings(str(self.dir)))

    def raw_ports(self) -> list[str]:
        listen = self.settings["listen"]
        others = (self.settings.get(name) for name in ("http_listen", "metrics_listen"))
        return [listen, *filter(None, others)]


class Fuzzer:
    """`reached` counts what the nodes were seen to take: handshakes, statuses and replies.

    `sent` has the types that went out, well formed, on a connection that a node had accepted or
    made. `stored` has the kinds of record that the ledger took from a forger.
    """

    def __init__(self, network: LocalNetwork, roster: Roster, seed: int, rounds: int) -> None:
        self.reached = Counter[str]()
        self.sent: set[type] = set()
        self.stored: set[layout.Kind | None] = set()
        self.killed: set[str] = set()
        self._network = network
        self._seed, self._rng, self._roster, self._rounds = seed, Random(seed), roster, rounds
        self._code = client_settings.load(network.layout.client_file).code
        self._nodes = [Node(each) for each in control.status(network.layout).nodes]
        self._by_key = {n.signer.public: n for n in self._nodes if n.role != "ledger"}
        pairs = set(map(frozenset, roster.pairs))
        draws = (draw_committee(roster, str(number).encode()) for number in range(1000))
        self._committee = committee = next(c for c in draws if frozenset(c.dealers) in pairs)
        services = [self._of(role)[-1].signer.public for role in ("gateway", "mirror")]
        keys = (*committee.members, *committee.judges, *services)
        self._turncoats = {key: self._by_key[key].turncoat(roster) for key in keys}
        self._adverts: dict[bytes, tuple[Link, bytes]] = {}  # to the gateway's impostor
        self._to_tell: dict[Any, list[bytes]] = {}  # by type: for an impostor's next callers
        self._forger = Forger(self._rng, roster, committee, self._turncoats)

    async def as_outsiders(self) -> None:
        """Strangers, members' clients, and one replica."""
        async with Caller() as caller:
            await asyncio.gather(
                *(self._junk(node, port) for node in self._nodes for port in node.raw_ports()),
                *(self._draw(caller, node) for node in self._of("issuer")),
                self._poll(caller),
            )

    async def as_insiders(self) -> None:
        """First what needs a committee in good standing. The registries will put it out."""
        async with (
            Caller() as caller,
            self._impostor(self._by_key[self._committee.judges[0]], self._as_judge),
        ):
            objecting = partial(self._object, caller)
            await self._beside_an_answer(objecting, evidence.Proceed, evidence.ShowTo)
            async with self._impostor(self._of("gateway")[-1], self._as_gateway):
                await self._lead_dealers_astray()
                await self._beside_an_answer(partial(self._as_committee, caller))
                await self._beside_an_answer(self._sweep_links, *_ON_LINKS)
                await self._beside_an_answer(partial(self._write_accounts, caller), *_IN_ACCOUNTS)
        async with self._impostor(self._of("registry")[-1], self._as_registry):
            self._prepare(heartbeat.Reply)
            to_members = (heartbeat.Reply, heartbeat.PunchAt)
            await self._beside_an_answer(self._as_colleague, *to_members, *_IN_REGISTRIES)

    async def restart_a_registry(self) -> None:
        """It then follows the others afresh, and believes that its disk may be old."""
        self._to_tell[heartbeat.Update] = self._forger.covering(heartbeat.Update)
        async with self._impostor(self._of("registry")[-1], self._as_registry):
            self._restart(self._of("registry")[0])
            await self._beside_an_answer(partial(asyncio.sleep, 0.5), heartbeat.Update)

    def left_out(self) -> list[str]:
        messages = map(census.name_of, census.to_be_fuzzed() - self.sent)
        unwritten = (k.prefix for k in layout.KINDS if k.writers and k not in self.stored)
        return sorted([*messages, *unwritten])

    def check_health(self) -> None:
        nodes = control.status(self._network.layout).nodes
        logs = {node.name: (Path(node.dir) / "node.log").read_text() for node in nodes}
        lines = ((name, line) for name, log in logs.items() for line in log.splitlines())
        bugs = [f"{name}: {line}" for name, line in lines if '"Bug"' in line or "Traceback" in line]
        assert not bugs, "\n".join(bugs)
        stopped = {node.name for node in nodes if node.state == "stopped"}
        stopped -= {n.name for n in self._nodes if n.successor and n.successor.poll() is None}
        assert stopped <= self.killed

    def close(self) -> None:
        for node in self._nodes:
            if node.successor:
                node.successor.kill()
                node.successor.wait()

    async def withdraw(self, mirror: Mirror) -> None:
        """A third of the volunteers, with two judges and a registry, are more than any promise
        covers: a verdict told to some members alone makes them decline the turncoats' committees.
        """
        keys = set(self._committee.members)
        for key in keys:
            self._kill(self._by_key[key])
        async with asyncio.timeout(PATIENCE_S):
            while True:
                with contextlib.suppress(Refused, Unavailable):
                    serving = (await mirror.refresh()).serving(Role.VOLUNTEER)
                    if keys.isdisjoint(each.key for each in serving):
                        return
                await asyncio.sleep(0.5)

    def _kill(self, node: Node) -> None:
        if node.name not in self.killed:
            self.killed.add(node.name)
            if node.successor:
                node.successor.kill()
                assert node.successor.wait() == -signal.SIGKILL, f"{node.name} had already ended"
            else:
                os.kill(node.pid, signal.SIGKILL)

    def _restart(self, node: Node) -> None:
        self._kill(node)
        self.killed.remove(node.name)
        with (node.dir / "node.log").open("ab") as log:
            node.successor = subprocess.Popen(
                [*COMMAND, node.role, str(node.dir / "settings.toml")],
                stdout=log,
                stderr=log,
                preexec_fn=partial(die_with, os.getpid()),
            )

    async def _beside_an_answer(self, attack: Attack, *kinds: Any) -> None:
        """The attack goes on until an honest question, begun after it, has had its answer."""
        async with asyncio.TaskGroup() as tasks:
            asking = tasks.create_task(_ask_amid_insiders(self._network, self.reached))
            await self._until_sent(attack, *kinds)
            while not asking.done():
                await attack()

    async def _until_sent(self, attack: Attack, *kinds: Any) -> None:
        """`kinds` are types of message, and writers of the ledger."""
        types = (census.declared_in(type_of(k)) for k in kinds if not isinstance(k, str))
        wanted = set[type]().union(*types)
        to_store = {each for each in layout.KINDS if each.writers and each.writers[0] in kinds}
        until_s = time.monotonic() + PATIENCE_S
        await attack()
        while missing := (wanted - self.sent) | (to_store - self.stored):
            assert time.monotonic() < until_s, f"no node was sent {missing}"
            await attack()

    def _noted(self, frame: bytes) -> bytes:
        self.sent |= self._forger.contents.get(frame, set())
        return frame

    def _prepare(self, *kinds: Any) -> None:
        self._to_tell |= {kind: self._forger.covering(kind) for kind in kinds}

    def _tell(self, link: Link, kind: Any) -> None:
        """What was prepared comes first, and waits for another link if this one has closed."""
        prepared = self._to_tell.get(kind)
        link.post(frame := prepared[-1] if prepared else self._forger.frame(kind))
        self._noted(prepared.pop() if prepared else frame)

    def _newest(self, kind: Any) -> bytes:
        """A frame with a type that no node has had, if there is one, so that none needs luck."""
        forger = self._forger
        if census.declared_in(type_of(kind)) <= self.sent:
            return forger.frame(kind)
        return next(each for each in forger.covering(kind) if forger.contents[each] - self.sent)

    def _plenty(self, kind: Any) -> list[bytes]:
        return [*self._forger.covering(kind), *(self._forger.frame(kind) for _ in range(2))]

    def _of(self, role: str) -> list[Node]:
        return [node for node in self._nodes if node.role == role]

    # Any port

    async def _junk(self, node: Node, port: str) -> None:
        contexts = {
            "bare": None,
            "stranger's TLS": tls.make_context(Signer.generate(), server=False),
        }
        if node.role == "ledger":
            seat = self._of("ledger")[-1].signer
            contexts["replica's TLS"] = tls.make_context(seat, server=False)
        for _, (name, context) in itertools.product(range(self._rounds), contexts.items()):
            with contextlib.suppress(OSError):
                await self._send_junk(port, context, f"{node.role} port, {name}")

    async def _send_junk(self, port: str, context: ssl.SSLContext | None, label: str) -> None:
        async with asyncio.timeout(5):
            reader, writer = await asyncio.open_connection(*split_address(port), ssl=context)
        self.reached[label] += 1
        with contextlib.closing(writer):
            kinds = (heartbeat.Request, evidence.Opening, dispatch.Bundle, members.Hello)
            frame = self._forger.frame(self._rng.choice(kinds))
            framed = len(frame).to_bytes(4) + frame
            is_http = self._rng.random() < (0.2 if context else 0.8)
            writer.write(self._request() if is_http else framed)
            async with asyncio.timeout(_REPLY_S):
                if (reply := await reader.read(12)).startswith(b"HTTP/"):
                    self.reached[f"{label}: {reply[9:].decode()}"] += 1

    def _request(self) -> bytes:
        rng = self._rng
        paths = (
            *("/", "/metrics", "*", "//[", "/%ff", MIRROR_PATH, CERTIFICATE_PATH, polls.BATCH_PATH),
            *(launching.PROOF_PATH, ohttp.GATEWAY_PATH, ohttp.RELAY_PREFIX + "zz"),
            *(privacy_pass.READY_PATH, privacy_pass.BATCH_PREFIX),
        )
        method = rng.choice(("GET", "GET", "POST", "POST", "HEAD", "OPTIONS", "CONNECT"))
        body = rng.randbytes(rng.choice((0, 0, 259, self._roster.config.rules.poll_request_bytes)))
        kind = rng.choice((ohttp.REQUEST_TYPE, polls.BATCH_TYPE, privacy_pass.BATCH_REQUEST_TYPE))
        head = f"{method} {rng.choice(paths)} HTTP/1.1\r\nHost: x\r\nContent-Type: {kind}"
        lines = [head.encode(), b"Content-Length: %d" % len(body)]
        return b"\r\n".join([*lines, *rng.sample(_HEADERS, rng.choice((0, 0, 1))), b"", body])

    # HTTP, with a member's code

    async def _draw(self, caller: Caller, issuer: Node) -> None:
        key = privacy_pass.TokenKey(self._roster.listing.publication.token_keys[-1])
        url = issuer.settings["url"] + privacy_pass.BATCH_PREFIX + key.id.hex()
        size = privacy_pass.REQUEST_BYTES - len(key.request_header())
        for _ in range(4 * self._rounds):
            blinded = self._rng.choice(
                (bytes(size), b"\xff" * size, self._rng.randbytes(size), b"")
            )
            body = (key.request_header() + blinded) * self._rng.choice((0, 1, 1, 3))
            with self._counting("issuer, draw"):
                await caller.post(
                    url,
                    privacy_pass.BATCH_REQUEST_TYPE,
                    body,
                    timeout_s=5,
                    max_bytes=2**16,
                    authorization=f"Bearer {self._code}",
                )

    async def _poll(self, caller: Caller, meddle: Meddle = tuple) -> None:
        """Each round pays for an attempt, so that the polls and reports after it find one."""
        for _ in range(self._rounds // 2):
            with contextlib.suppress(Refused, Unavailable):
                token = await self._take_token(caller)
                await self._submit(caller, token, is_sound=self._rng.random() < 0.6)
            polled = [self._forger.frame(polls.Poll) for _ in range(20)]
            await asyncio.gather(*(self._send_poll(caller, poll) for poll in polled), *meddle())

    async def _take_token(self, caller: Caller) -> privacy_pass.Token:
        credit = await Wallet(self._code, caller, batch=1).take(self._roster)
        self._forger.holder = credit.holder
        return credit.token

    async def _submit(
        self, caller: Caller, token: privacy_pass.Token, *, is_sound: bool, number: int = 0
    ) -> polls.Reply | None:
        forger, roster = self._forger, self._roster
        shown = roster.config.rules.model_digest, polls.Acceptance(bytes(32), bytes(64)), token
        ask = polls.Ask(roster.epoch, roster.version, self._committee, 16, 60, number, 64, *shown)
        reply = await self._send_poll(caller, forger.encoded(polls.Poll(step=ask)))
        booking = bytes(polls.BOOKING_BYTES)
        if reply and isinstance(reply.decision, polls.Offer):
            forger.nonces, booking = reply.decision.nonces, reply.decision.booking
        question = forger.ask(is_sound=is_sound)
        step = polls.Submit(token, self._ticket(number), question, 60, booking)
        fetch = polls.Fetch(question.manifest.id(), 0)
        forger.take_as_example(ask, step, fetch, token, step.ticket)
        for _ in range(8):  # until the next batch has started
            reply = await self._send_poll(caller, forger.encoded(polls.Poll(fetch, step)))
            if reply and (reply.stream or reply.decision):
                break
        return reply

    def _ticket(self, number: int) -> tickets.Ticket:
        a, b, c, d = self._committee.members
        length = self._rng.choice((50, 1023))
        return tickets.Ticket.signed(self._forger.holder, number, length, (a, b, c, d))

    async def _object(self, caller: Caller) -> None:
        """A false alarm, which sends two members to the first judge, and costs nobody a seat."""
        self._prepare(evidence.Proceed, evidence.ShowTo)
        with contextlib.suppress(Refused, Unavailable):
            reply = await self._submit(caller, await self._take_token(caller), is_sound=True)
            for _ in range(20):
                if not (reply and (stream := reply.stream)):
                    break
                poll = polls.Poll(polls.Fetch(stream.manifest, 0))
                if stream.has(0):
                    claim = (stream.manifest, Side.A, 0, stream.sealed[0][:SEALED_TOKEN_BYTES])
                    mismatch = dispatch.TagMismatch.signed(self._forger.holder, *claim)
                    await self._send_poll(caller, encode(replace(poll, objection=mismatch)))
                    break
                reply = await self._send_poll(caller, encode(poll))
                await asyncio.sleep(0.2)
        await asyncio.sleep(1)

    async def _send_poll(self, caller: Caller, poll: bytes) -> polls.Reply | None:
        holder, rules = self._forger.holder, self._roster.config.rules
        gateway = self._roster[self._of("gateway")[0].signer.public]
        signed = polls.SignedPoll(holder.public, poll, holder.sign("poll", gateway.key, poll))
        if len(poll) > rules.poll_request_bytes - 300:
            return None
        config = ohttp.KeyConfig.decode(gateway.ohttp_config)
        body, exchange = ohttp.seal_request(config, polls.pack_poll(rules, signed))
        url = self._rng.choice(self._of("relay")).settings["url"] + ohttp.relay_path(gateway.key)
        with self._counting("relay, poll"):
            data = await caller.post(url, ohttp.REQUEST_TYPE, body, timeout_s=5, max_bytes=2**16)
            self.sent.add(polls.SignedPoll)
            self._noted(poll)
            reply = polls.unpack_reply(exchange.open_response(data))
            decision = reply and reply.decision
            name = decision.reason.name if isinstance(decision, polls.Refusal) else repr(decision)
            self.reached[f"gateway, poll: {'stream' if reply and reply.stream else name}"] += 1
            return reply
        return None

    @contextlib.contextmanager
    def _counting(self, label: str) -> Iterator[None]:
        try:
            yield
        except BlindpairError as error:
            label += f": {type(error).__name__}"
        self.reached[label] += 1

    # Links, with a member's key

    async def _call(self, node: Node, signer: Signer, frames: Iterable[bytes]) -> None:
        with contextlib.suppress(BlindpairError):
            link = await Links(signer).dial(node.settings["listen"], node.signer.public)
            with link:
                self.reached[f"{node.role} link, member"] += 1
                for frame in frames:
                    link.post(frame)
                    self._noted(frame)
                for _ in range(12):
                    await link.receive(_REPLY_S)
                    self.reached[f"{node.role} link, reply"] += 1

    def _speak(self, key: bytes, kinds: Iterable[Any]) -> tuple[Signer, list[bytes]]:
        self._forger.speaker = self._turncoats[key]
        return self._turncoats[key].signer, [self._forger.frame(kind) for kind in kinds]

    async def _dispatch(self, meddle: Meddle = tuple) -> None:
        """Questions for the turncoats' own nodes, with `meddle`'s calls after each."""
        rng, forger, committee = self._rng, self._forger, self._committee
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(10):
                while not self._adverts.keys() >= set(committee.members):  # noqa: ASYNC110
                    await asyncio.sleep(0.1)
        for _ in range(self._rounds):
            question, links = self._question(is_sound=rng.random() < 0.6)
            for seat, link in links.items():
                forger.take_as_example(question.part(seat))
                with contextlib.suppress(Unavailable):
                    link.post(encode(self._run_of(question, seat)))
                    self._tell(link, dispatch.Run | dispatch.Dispute)
                    self._tell(link, dispatch.FromGateway)
            await asyncio.gather(*meddle())
            await asyncio.sleep(0.1)

    def _run_of(self, question: Question, seat: Seat) -> dispatch.Run:
        seats, gateway = [it.signer for it in self._of("ledger")], self._of("gateway")[-1].signer
        run = paid_run(question.part(seat), gateway.public, signers=seats)
        self._forger.take_as_example(run.receipt)
        return run

    def _question(self, *, is_sound: bool) -> tuple[Question, dict[Seat, Link]]:
        adverts = [self._adverts.get(key, (None, bytes(8))) for key in self._committee.members]
        self._forger.nonces = tuple(nonce for _, nonce in adverts)
        links = {seat: link for seat, (link, _) in zip(Seat, adverts, strict=True) if link}
        return self._forger.ask(is_sound=is_sound), links

    async def _as_committee(self, caller: Caller) -> None:
        await self._dispatch()
        # Whichever lies come first leave the committee less work for the others to spoil.
        if self._seed % 2:
            await self._dispatch(self._as_colleagues)
        await self._poll(caller, self._as_reporters)
        await self._dispatch(self._as_colleagues)
        async with self._impostor(self._by_key[self._committee.hosts[1]], self._as_host):
            await self._dispatch()
        await asyncio.gather(*map(self._bring_cases, self._of("judge")))

    async def _sweep_links(self) -> None:
        """Each type on a link of its own, since a node hangs up at the first that it dislikes."""
        forger, (a, b), (dealer, _) = self._forger, self._committee.hosts, self._committee.dealers
        self._prepare(dispatch.FromGateway)
        for link, _ in list(self._adverts.values()):
            with contextlib.suppress(Unavailable):
                self._tell(link, dispatch.FromGateway)
        host, judge = self._by_key[a], self._by_key[self._committee.judges[1]]
        join = heartbeat.Join(self._turncoats[dealer].enrolment)
        sweeps: list[tuple[Node, bytes, list[Any], Any]] = [
            (self._of("registry")[0], dealer, [join], heartbeat.Request),
            (self._of("gateway")[0], a, [dispatch.AdvertisedCapacity(bytes(8), 1, 1)], _REPORTS),
            (host, b, [members.Hello(is_partner=True)], members.FromPartner),
            (host, dealer, [members.Hello(is_partner=False)], members.FromDealer),
            (judge, b, [], evidence.Opening),
            *((judge, dealer, [forger.make(evidence.Witness)], kind) for kind in _EXHIBITS),
        ]
        for node, key, first, kind in sweeps:
            forger.speaker = self._turncoats[key]
            for frame in forger.covering(kind):
                await self._call(node, forger.speaker.signer, [*map(forger.encoded, first), frame])
        first_registry, *_, turncoat = self._of("registry")
        boast = forger.encoded(heartbeat.Offer(progress.Extent(9, 9, 9, 9)))
        for frame in self._plenty(progress.Proofs):
            await self._call(first_registry, turncoat.signer, [boast, frame])
        async with Caller() as caller:
            for frame in forger.covering(polls.Poll):
                await self._send_poll(caller, frame)

    def _as_colleagues(self) -> Iterable[Any]:
        (a, b), (dealer_a, dealer_b) = self._committee.hosts, self._committee.dealers
        for caller, host in ((a, b), (dealer_a, a), (dealer_b, b)):
            kind = members.FromPartner if caller == a else members.FromDealer
            signer, frames = self._speak(caller, [kind] * 8)
            hello = encode(members.Hello(is_partner=caller == a))
            yield self._call(self._by_key[host], signer, [hello, *frames])

    def _as_reporters(self) -> Iterable[Any]:
        for key in self._committee.members:
            advert = encode(dispatch.AdvertisedCapacity(bytes(8), 1, 1))
            signer, frames = self._speak(key, [_REPORTS] * 8)
            yield self._call(self._of("gateway")[0], signer, [advert, *frames])

    async def _bring_cases(self, judge: Node) -> None:
        kinds = [kind for kind in get_args(evidence.Opening) if kind is not Verdict]
        for kind in [*kinds * (self._rounds // 4), Verdict]:
            self._forger.ask(is_sound=True)
            exhibits = self._rng.choices(_EXHIBITS, k=2)
            calls = [self._speak(key, [kind, *exhibits]) for key in self._turncoats]
            await asyncio.gather(*(self._call(judge, *each) for each in self._rng.sample(calls, 4)))

    async def _attend(self, registry: Node) -> None:
        colleague = self._of("registry")[-1].signer
        in_session = [heartbeat.Heartbeat, heartbeat.Fetch, *[heartbeat.Report] * 4]
        for kind in get_args(heartbeat.Request) * (self._rounds // 4):
            self._forger.ask(is_sound=True)
            calls = [(colleague, [self._forger.frame(kind)])]
            for key in self._rng.sample(list(self._turncoats), 3):
                signer, frames = self._speak(key, [kind, *self._rng.sample(in_session, 4)])
                if kind is not heartbeat.Join and self._rng.random() < 0.7:
                    frames[0] = encode(heartbeat.Join(self._turncoats[key].enrolment))
                calls.append((signer, frames))
            await asyncio.gather(*(self._call(registry, *each) for each in calls))

    # The ledger, with a registry's certificate

    async def _as_colleague(self) -> None:
        *honest, turncoat = self._of("registry")
        await asyncio.gather(self._write_records(turncoat), *map(self._attend, honest))

    async def _put(self, store: Store, key: str, value: bytes, *items: bytes) -> None:
        """`items` are frames within the value. A refused write spoils its batch, so it has one."""

        async def write(transaction: Transaction) -> None:
            await transaction.read(key)
            transaction.write[key] = value

        kind = layout.kind_of(key)
        with self._counting(f"ledger, record in {kind.prefix if kind else key}"):
            with store.lane() as lane:
                await lane.revision()
                for frame in (value, *items):
                    self._noted(frame)
                await lane.transact(write)
            self.stored.add(kind)

    async def _write_records(self, node: Node) -> None:
        async with node.store() as store:
            for _ in range(2 * self._rounds):
                with self._counting("ledger, agenda read"):
                    table = self._roster.config.version % layout.TABLES
                    names = (each.operator for each in self._roster.config.registries)
                    keys = [f"{layout.AGENDAS}{name}:{table}" for name in names]
                    entries = filter(None, await store.get_together(keys))
                    entry = max(entries, key=lambda each: each.version, default=None)
                    for record in self._records(node, table, entry.value if entry else b""):
                        await self._put(store, *record)
                await asyncio.sleep(0.2)

    def _records(self, node: Node, table: int, current: bytes) -> Iterator[Any]:
        """The vote is the one that its statement's call names, so that the others open it."""
        forger, config, signer = self._forger, self._roster.config, node.signer
        position = [each.key for each in config.registries].index(signer.public)
        operator, own = config.registries[position].operator, Credentials(node.dir).name()
        forger.speaker = self._turncoats[self._committee.hosts[0]]
        forger.take_as_example(votes.Vote((), (), ()))
        vote = self._newest(votes.Vote)
        with contextlib.suppress(PeerFault):
            agreed = agenda.decode_agenda(current)
            epoch, opening = agreed.opening.epoch + 1, agreed.opening.digest()
            publication, now_s = self._roster.listing.publication, int(time.time())
            call = agenda.Call(epoch, now_s, votes.vote_digest(vote), bytes(32), publication)
            forger.take_as_example(agreed, agreed.opening, call, agenda.Wish(epoch))
            forger.take_as_example(agenda.Reveal(epoch, opening, bytes(32)))
            forger.take_as_example(agenda.Receipt(epoch, call.vote_digest, ()))
        kinds = (agenda.Wish, agenda.Call, agenda.Receipt, agenda.Reveal, agenda.Opinion)
        claims = map(forger.make, kinds)
        signed = [agenda.sign_claim(config, signer, position, claim) for claim in claims]
        beside = self._newest(shelf.Copy)
        yield (
            f"{layout.VOTES}{operator}:0/0",
            shelf._record(vote) + shelf._record(beside),
            vote,
            beside,
        )
        yield f"{layout.VOTES}{operator}:0", votes.vote_digest(vote)
        statement = forger.encoded(
            [*signed, forger.make(Certificate | None), signed[-1:]], agenda.Statement
        )
        yield f"{layout.STATEMENTS}{operator}:{table}", statement
        for prefix, kind in ((layout.NOTICES, Lasting), (layout.UPHELD, Upheld)):
            items = [self._newest(kind), forger.frame(kind), forger.frame(kind)]
            yield f"{prefix}{own}/0", encode(items), *items
        slot = f"{layout.ORDER}{operator}:{self._rng.randrange(layout.ORDER_SLOTS)}"
        yield slot, dated(time.time(), self._rng.randbytes(self._rng.randrange(1000)))
        yield f"{layout.CHAINS}{own}", forger.frame(Chain)
        yield f"{layout.HANDOVERS}{own}", forger.frame(SignedRoster)
        if self._rng.random() < 0.3:
            yield f"{layout.AGENDAS}{operator}:{table}", forger.frame(agenda.Agenda)

    # The ledger, with every other certificate

    async def _write_accounts(self, caller: Caller) -> None:
        async with (
            self._of("gateway")[-1].store() as gateway,
            self._of("issuer")[-1].store() as issuer,
            Office(self._network.layout.office).store() as office,
        ):
            await self._show_amendments()
            await self._write_beside_tokens(gateway, issuer, office)
            await self._visit_as_a_group(caller, issuer)
            for _ in range(self._rounds // 2):
                with contextlib.suppress(Refused, Unavailable):
                    await self._retry_on_forgery(caller, gateway)

    async def _visit_as_a_group(self, caller: Caller, store: Store) -> None:
        """Under its real key, so that an issuer and the books read all that it has signed."""
        name, issuer = self._roster.config.groups[0].name, self._of("issuer")[0]
        signer, forger = group_signer(self._network.layout.office, name), self._forger
        first = CodeList(name, signer.public, 1, frozenset({"_" + "0" * 64}))
        ours = replace(forger.make(CodeList), group=name, key=signer.public)
        lists = [*map(forger.encoded, (first, ours)), *self._plenty(CodeList)]
        sound = affairs.Visit(name, issuer.signer.public, int(time.time()))
        signed = (encode((it, signer.sign("list of codes", self._noted(it)))) for it in lists)
        visits = [forger.encoded(replace(sound, new_list=each)) for each in signed]
        for visit in (*visits, *self._plenty(affairs.Visit)):
            body = encode((visit, signer.sign("visit to an issuer", self._noted(visit))))
            for path in (affairs.CODES_PATH, affairs.CREDIT_PATH):
                with self._counting(f"issuer, {path}"):
                    url, kind = issuer.settings["url"] + path, affairs.CONTENT_TYPE
                    await caller.post(url, kind, body, timeout_s=5, max_bytes=2**20)
        with self._counting("ledger, list of codes"):
            if await store.get(key := layout.CODE_LISTS + name):
                self.stored.add(layout.kind_of(key))

    async def _show_amendments(self) -> None:
        line = Quorum(self._of("gateway")[-1].dir)
        for frame in self._plenty(Proof):
            reply = await in_a_block(line, b"\x92" + encode("amend") + frame)
            assert getattr(reply, "detail", "") != "a bug", "the books let an exception out"
            self.reached[f"ledger, Proof: {type(reply).__name__}"] += 1
            self._noted(frame)
        await line.close()

    async def _write_beside_tokens(self, gateway: Store, issuer: Store, office: Store) -> None:
        rng, forger, name = self._rng, self._forger, self._rng.randbytes(32).hex()
        epoch = self._roster.listing.publication.token_key_floor
        with self._counting("ledger, grant and draw"):  # The gate takes only those that add up.
            await grants.grant(office, _ACCOUNT, rng.choice((2, 2**40)), rng.randbytes(8))
            await Accounts(issuer).draw(_ACCOUNT, 1, rng.randbytes(8), epoch)
            keys = (records.GROUPS + _ACCOUNT, records.GRANTS + name, f"{records.DRAWS}0/{name}")
            self.stored.update(map(layout.kind_of, (*keys, records.ORDERS + name)))
        writes = [
            (gateway, records.BATCHES + gateway.name, bytes),
            (gateway, layout.REPORTS + gateway.name, HourlyReport),
            (gateway, f"{records.TOKENS}{epoch}/{name}", tickets.Record),
            (gateway, records.TOTALS, records.Totals),
            (gateway, records.UNLISTED, records.Unlisted),
            (issuer, records.GROUPS + _ACCOUNT, records.Group),
            (issuer, f"{records.DRAWS}{epoch}/{name}", records.Transfer),
            (issuer, layout.COVER_DREW_AT, int),
            (office, records.GRANTS + name, records.Transfer),
            (office, layout.CODE_HASHES + rng.choice((name, "", "zz")), str),
            (office, records.MANDATES + name, records.Mandate),
            (office, layout.CODES_CHANGED, bytes),
            (office, records.GRANTS + name, records.TakenBack),
            (office, records.ORDERS + name, grants.Order),
            (office, layout.HALVES + name, bytes),
            (office, layout.PAY, affairs.PaySheet),
        ]
        await asyncio.gather(
            *(
                self._put(store, key, frame)
                for store, key, kind in writes
                for frame in (*forger.covering(kind), forger.frame(kind))
            )
        )
        to_honest = {self._of("issuer")[0].signer.public: forger.make(tuple[bytes, ...])}
        ballot = replace(forger.make(rotation.Ballot), sealed=to_honest)
        signed = rotation.sign_ballot(self._of("issuer")[-1].signer, ballot)
        await self._put(issuer, rotation.BALLOTS + issuer.name, signed, forger.encoded(ballot))

    async def _retry_on_forgery(self, caller: Caller, store: Store) -> None:
        """One gateway enters a token's tickets. The other must read what it left."""
        rng, token = self._rng, await self._take_token(caller)
        holder = self._forger.holder.public
        epoch = privacy_pass.keyring(self._roster.listing.publication).verify(token, holder)
        name = records.TokenId(epoch, token.id)
        for number in range(rng.randint(1, 5)):
            entry = tickets.Entry(self._ticket(number), rng.randbytes(tickets.NONCE_BYTES), ())
            at_s = rng.choice((0, int(time.time()), int(time.time()) + 20))
            with self._counting("ledger, a ticket entered"):
                found = await write_batch(store, {name: tickets.Use(token, holder, entry)}, at_s)
                if isinstance(record := found[name], tickets.Record) and entry in record.entries:
                    self.stored.add(layout.kind_of(records.token_key(name)))
        await self._submit(caller, token, is_sound=True, number=rng.choice((0, 1, 2, 15)))

    # Impostors, for what a node takes only on links that it has dialled

    @contextlib.asynccontextmanager
    async def _impostor(self, node: Node, handle: Handler) -> AsyncIterator[None]:
        self._kill(node)
        async with contextlib.AsyncExitStack() as stack:
            if node.role != "registry":
                await stack.enter_async_context(self._listed(node))
            async with asyncio.timeout(PATIENCE_S):
                while True:
                    with contextlib.suppress(BadInput):  # until the port is free
                        serving = Links(node.signer).serve(node.settings["listen"], handle)
                        await stack.enter_async_context(serving)
                        break
                    await asyncio.sleep(0.1)
            yield

    def _listed(self, node: Node) -> contextlib.AbstractAsyncContextManager[object]:
        return background(*(self._stay_listed(node, each) for each in self._of("registry")))

    async def _stay_listed(self, node: Node, registry: Node) -> None:
        """Or it would be a race whether anyone still dialled the impostor."""
        links, enrolment = Links(node.signer), self._turncoats[node.signer.public].enrolment
        address, key = registry.settings["listen"], registry.signer.public
        while True:
            with contextlib.suppress(BlindpairError), await links.dial(address, key) as link:
                link.post(encode(heartbeat.Join(enrolment)))
                while True:
                    link.post(encode(heartbeat.Heartbeat(draining=False)))
                    await asyncio.sleep(0.5)
            await asyncio.sleep(0.5)

    async def _lead_dealers_astray(self) -> None:
        """Dealers alone, since they complain of nobody. So the committee is whole afterwards."""
        host = self._by_key[self._committee.hosts[1]]
        self._forger.ask(is_sound=True)  # Never run, or its `Contradiction` would convict a dealer.
        self._prepare(members.FromHost)

        async def answer(link: Link) -> None:
            if not members.decode_hello(await link.receive()).is_partner:
                self.reached["host's impostor, dialled by a dealer"] += 1
                while self._to_tell[members.FromHost]:
                    self._tell(link, members.FromHost)
            while True:
                await link.receive()

        async def run() -> None:
            question, links = self._question(is_sound=True)
            for seat, link in links.items():
                with contextlib.suppress(Unavailable):
                    if not seat.is_host:
                        link.post(encode(self._run_of(question, seat)))
            await asyncio.sleep(1)

        async with self._impostor(host, answer):
            await self._until_sent(run, members.FromHost)
        await self._bring_back(host)

    async def _bring_back(self, node: Node) -> None:
        """If it were taken for gone while it starts, its committee would decline all the rest."""
        self._adverts.pop(node.signer.public, None)
        self._restart(node)
        async with asyncio.timeout(PATIENCE_S), self._listed(node):
            while True:
                with contextlib.suppress(OSError):
                    _, writer = await asyncio.open_connection(*split_address(node.raw_ports()[0]))
                    writer.close()
                    return
                await asyncio.sleep(0.05)

    async def _as_judge(self, link: Link) -> None:
        opening = evidence.decode_opening(
            await link.receive(PATIENCE_S, evidence.MAX_OPENING_BYTES)
        )
        self.reached[f"judge's impostor, brought {opening!r}"] += 1
        if isinstance(opening, evidence.Referral):
            self._tell(link, evidence.Finding)
        else:
            self._tell(link, evidence.Proceed)
            self._tell(link, _FINDINGS if isinstance(opening, evidence.Canary) else evidence.ShowTo)
        await asyncio.sleep(_REPLY_S)

    async def _as_gateway(self, link: Link) -> None:
        self.reached["gateway's impostor, dialled"] += 1
        while True:
            for said in dispatch.decode_from_volunteer(await link.receive()):
                if isinstance(said, dispatch.AdvertisedCapacity):
                    self._adverts[link.peer] = link, said.nonce
                elif isinstance(said, dispatch.Ended):
                    self.reached[f"gateway's impostor, told {said.outcome.name}"] += 1

    async def _as_host(self, link: Link) -> None:
        hello = members.decode_hello(await link.receive())
        self.reached["host's impostor, dialled"] += 1
        kind = members.FromPartner if hello.is_partner else members.FromHost
        for _ in range(self._rounds):
            link.post(self._speak(self._committee.hosts[1], [kind])[1][0])
            await asyncio.sleep(0.05)

    async def _as_registry(self, link: Link) -> None:
        request = heartbeat.decode_request(await link.receive())
        self.reached[f"registry's impostor, asked {request!r}"] += 1
        if isinstance(request, heartbeat.Punch):  # It dials that port, so we name only our own.
            link.post(self._noted(self._forger.encoded(heartbeat.PunchAt(link.near_end[1]))))
        if not isinstance(request, heartbeat.Join):
            self._tell(link, heartbeat.Update if isinstance(request, heartbeat.Follow) else bytes)
            await asyncio.sleep(_REPLY_S)
            return
        link.post(encode(heartbeat.Ruling()))
        if heartbeat.PunchAt not in self.sent:
            link.post(encode(heartbeat.CallFrom(0)))
        if self._to_tell[heartbeat.Reply]:
            self._tell(link, heartbeat.Reply)
        for _ in range(self._rounds):
            self._forger.speaker = self._turncoats[self._rng.choice(self._committee.members)]
            update = self._forger.make(heartbeat.Update)
            # A node hangs up at the first part that is forged, so most go one part at a time.
            name = self._rng.choice(update.__struct_fields__)
            link.post(encode(heartbeat.Update(**{name: getattr(update, name)})))
            if self._rng.random() < 0.2:
                link.post(self._forger.frame(heartbeat.Reply))
            await asyncio.sleep(0.1)


async def _ask_honestly(network: LocalNetwork) -> None:
    """A refusal is free and may be a busy machine's, so it asks again. No other error passes."""
    async with asyncio.timeout(PATIENCE_S):
        while True:
            with contextlib.suppress(Refused):
                async with network.client() as client:
                    answer = [each.text async for each in client.ask("why", seed=1, max_tokens=16)]
                break
            await asyncio.sleep(1)
    assert "".join(answer) == reference.answer(catalogue.load("tiny"), "why", 1, 16)


async def _ask_amid_insiders(network: LocalNetwork, reached: Counter[str]) -> None:
    """They are more than the promises cover, so an ask may fail. No piece may ever be wrong."""
    right = reference.answer(catalogue.load("tiny"), "why", 1, 16)
    async with asyncio.timeout(2 * PATIENCE_S):
        while True:
            answer = ""
            try:
                async with network.client() as client:
                    async for piece in client.ask("why", seed=1, max_tokens=16):
                        answer += piece.text
                        assert right.startswith(answer)
            except BlindpairError as error:
                reached[f"honest ask, {type(error).__name__}"] += 1
                await asyncio.sleep(1)
            else:
                assert answer == right
                reached["honest ask, answered"] += 1
                return


async def fuzz(network: LocalNetwork, seed: int, rounds: int) -> Fuzzer:
    await _ask_honestly(network)
    async with Caller() as caller:
        mirror = Mirror(network.config(), caller)
        fuzzer = Fuzzer(network, copy.copy(await mirror.refresh()), seed, rounds)
        with contextlib.closing(fuzzer):
            try:
                await asyncio.gather(fuzzer.as_outsiders(), _ask_honestly(network))
                await fuzzer.as_insiders()
                fuzzer.check_health()
                await fuzzer.withdraw(mirror)
                await _ask_honestly(network)
                await fuzzer.restart_a_registry()
            finally:
                fuzzer.check_health()
    return fuzzer


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as folder,
        contextlib.closing(LocalNetwork(Path(folder), VOLUNTEERS)) as running,
    ):
        done = asyncio.run(fuzz(running, int(sys.argv[1]), int(sys.argv[2])))
    sys.stdout.writelines(f"{count:6} {label}\n" for label, count in sorted(done.reached.items()))
    sys.stdout.writelines(f"left out: {name}\n" for name in done.left_out())
