"""Forged messages and junk at every port of a running network, and from three nodes' impostors.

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
import sys
import tempfile
import time
import tomllib
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from pathlib import Path
from random import Random
from typing import Any, get_args

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, BlindpairError, PeerFault, Refused, Unavailable
from blindpair.base.signing import Signer
from blindpair.client import settings as client_settings
from blindpair.client.mirror import Mirror
from blindpair.client.wallet import Wallet
from blindpair.ledger import layout
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.store import Store, StoreSettings
from blindpair.model import catalogue, reference
from blindpair.net import tls
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder
from blindpair.net.links import Handler, Link, Links, split_address
from blindpair.protocol import committee_messages as members
from blindpair.protocol import dispatch, evidence, heartbeat, launching, ohttp, polls, privacy_pass
from blindpair.protocol.amendments import Chain
from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.config import Role
from blindpair.protocol.enrolment import decode_credential
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.notices import Verdict
from blindpair.protocol.roster import (
    CERTIFICATE_PATH,
    MIRROR_PATH,
    Certificate,
    Roster,
    SignedRoster,
)
from blindpair.registry import agenda, votes
from blindpair.registry.archive import LastingNotice
from blindpair.registry.upholding import Upheld
from blindpair_lab.local import control
from tests.support.forgery import Forger, Turncoat
from tests.support.network import LocalNetwork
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

Meddle = Callable[[], Iterable[Any]]  # gives calls to make while an attempt is under way


class Node:
    def __init__(self, status: control.NodeStatus) -> None:
        self.name, self.role, self.pid = status.name, status.role, status.pid
        self.dir = Path(status.dir)
        self.settings = tomllib.loads((self.dir / "settings.toml").read_text())

    @property
    def signer(self) -> Signer:
        return Folder(self.dir).signer()

    def turncoat(self, roster: Roster) -> Turncoat:
        credential = decode_credential((self.dir / "credential").read_bytes())
        return Turncoat(self.signer, credential, roster[self.signer.public])

    def raw_ports(self) -> list[str]:
        listen = self.settings["listen"]
        if self.role == "ledger":
            return [listen["client"], listen["supervisor"], *listen["peers"]]
        others = (self.settings.get(name) for name in ("http_listen", "metrics_listen"))
        return [listen, *filter(None, others)]


class Fuzzer:
    """`reached` counts what the nodes were seen to take: handshakes, statuses and replies."""

    def __init__(self, network: LocalNetwork, roster: Roster, seed: int, rounds: int) -> None:
        self.reached = Counter[str]()
        self.killed: set[str] = set()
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
        """The registries come last, since they will put the turncoats out."""
        async with self._impostor(self._of("gateway")[-1], self._as_gateway):
            await self._dispatch()
            # Whichever lies come first leave the committee less work for the others to spoil.
            if self._seed % 2:
                await self._dispatch(self._as_colleagues)
            async with Caller() as caller:
                await self._poll(caller, self._as_reporters)
            await self._dispatch(self._as_colleagues)
            async with self._impostor(self._by_key[self._committee.hosts[1]], self._as_host):
                await self._dispatch()
            await asyncio.gather(*map(self._bring_cases, self._of("judge")))
        async with self._impostor(self._of("registry")[-1], self._as_registry):
            *honest, turncoat = self._of("registry")
            await asyncio.gather(self._write_records(turncoat), *map(self._attend, honest))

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
            os.kill(node.pid, signal.SIGKILL)

    def _of(self, role: str) -> list[Node]:
        return [node for node in self._nodes if node.role == role]

    # Any port

    async def _junk(self, node: Node, port: str) -> None:
        contexts = {
            "bare": None,
            "stranger's TLS": tls.make_context(Signer.generate(), server=False),
        }
        if node.role == "ledger":
            replica = Credentials(self._of("ledger")[-1].dir).among_replicas(server=False)
            replica.check_hostname = False
            contexts["replica's TLS"] = replica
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
            *(privacy_pass.DIRECTORY_PATH, privacy_pass.REQUEST_PATH, privacy_pass.BATCH_PREFIX),
        )
        method = rng.choice(("GET", "GET", "POST", "POST", "HEAD", "OPTIONS", "CONNECT"))
        body = rng.randbytes(rng.choice((0, 0, 259, self._roster.config.rules.poll_request_bytes)))
        kind = rng.choice((ohttp.REQUEST_TYPE, polls.BATCH_TYPE, privacy_pass.REQUEST_TYPE))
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
        forger = self._forger
        wallet, roster = Wallet(self._code, caller, batch=1), self._roster
        for _ in range(self._rounds // 2):
            with contextlib.suppress(Refused, Unavailable):
                credit = await wallet.take(roster)
                forger.holder = credit.holder
                ask = polls.Ask(roster.epoch, roster.version, self._committee, 16, 60, False)
                reply = await self._send_poll(caller, encode(polls.Poll(step=ask)))
                if reply and isinstance(reply.decision, polls.Offer):
                    forger.nonces = reply.decision.nonces
                question = forger.ask(is_sound=self._rng.random() < 0.6)
                step = polls.Submit(
                    credit.token, 0, question, 60, False, reply.run if reply else b""
                )
                fetch = polls.Fetch(question.manifest.id(), 0)
                forger.take_as_example(ask, step, fetch, credit.token)
                for _ in range(8):  # until the next batch has started
                    reply = await self._send_poll(caller, encode(polls.Poll(fetch, step)))
                    if reply and (reply.stream or reply.decision):
                        break
            sent = (self._send_poll(caller, forger.frame(polls.Poll)) for _ in range(20))
            await asyncio.gather(*sent, *meddle())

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
            adverts = [self._adverts.get(key, (None, bytes(8))) for key in committee.members]
            forger.nonces = tuple(nonce for _, nonce in adverts)
            question = forger.ask(is_sound=rng.random() < 0.6)
            for seat, (link, _) in zip(Seat, adverts, strict=True):
                forger.take_as_example(question.part(seat))
                with contextlib.suppress(Unavailable):
                    if link:
                        link.post(encode(dispatch.Run(question.part(seat))))
                        link.post(forger.frame(dispatch.Run | dispatch.Dispute))
                        link.post(forger.frame(dispatch.FromGateway))
            await asyncio.gather(*meddle())
            await asyncio.sleep(0.1)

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
            signer, frames = self._speak(key, [dispatch.FromVolunteer | dispatch.Bundle] * 8)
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

    async def _write_records(self, node: Node) -> None:
        settings = StoreSettings(tuple(node.settings["store"]["replicas"]), str(node.dir))
        async with Store(settings) as store:
            for _ in range(2 * self._rounds):
                with self._counting("ledger, agenda read"):
                    table = self._roster.config.version % layout.TABLES
                    names = (each.operator for each in self._roster.config.registries)
                    keys = [f"{layout.AGENDAS}{name}:{table}" for name in names]
                    entries = filter(None, await store.get_together(keys))
                    entry = max(entries, key=lambda each: each.version, default=None)
                    for key, value in self._records(node, table, entry.value if entry else b""):
                        with self._counting(f"ledger, record in {key.split('/')[1]}"):
                            await store.put(key, value)
                await asyncio.sleep(0.2)

    def _records(self, node: Node, table: int, current: bytes) -> Iterator[tuple[str, bytes]]:
        """The vote is the one that its statement's call names, so that the others open it."""
        forger, config, signer = self._forger, self._roster.config, node.signer
        position = [each.key for each in config.registries].index(signer.public)
        operator, own = config.registries[position].operator, Credentials(node.dir).name()
        forger.speaker = self._turncoats[self._committee.hosts[0]]
        forger.take_as_example(votes.Vote((), (), ()))
        vote = forger.frame(votes.Vote)
        with contextlib.suppress(PeerFault):
            agreed = agenda.decode_agenda(current)
            epoch, opening = agreed.opening.epoch + 1, agreed.opening.digest()
            publication, now_s = self._roster.listing.publication, int(time.time())
            call = agenda.Call(epoch, now_s, votes.vote_digest(vote), bytes(32), publication)
            forger.take_as_example(agreed, agreed.opening, call, agenda.Reveal(opening, bytes(32)))
            forger.take_as_example(agenda.Opinion(opening, ()))
        claims = (forger.make(kind) for kind in (agenda.Call, agenda.Reveal, agenda.Opinion))
        signed = [agenda.sign_claim(config, signer, position, claim) for claim in claims]
        yield f"{layout.VOTES}{operator}:0/0", vote
        yield f"{layout.VOTES}{operator}:0", votes.vote_digest(vote)
        partial = forger.make(Certificate | None)
        yield f"{layout.STATEMENTS}{operator}:{table}", encode([*signed, partial])
        yield f"{layout.NOTICES}{own}/0", encode([forger.frame(LastingNotice) for _ in range(3)])
        yield f"{layout.UPHELD}{own}/0", encode([forger.frame(Upheld) for _ in range(3)])
        yield f"{layout.CHAINS}{own}", forger.frame(Chain)
        yield f"{layout.HANDOVERS}{own}", forger.frame(SignedRoster)
        if self._rng.random() < 0.3:
            yield f"{layout.AGENDAS}{operator}:{table}", forger.frame(agenda.Agenda)

    # Impostors, for what a node takes only on links that it has dialled

    @contextlib.asynccontextmanager
    async def _impostor(self, node: Node, handle: Handler) -> AsyncIterator[None]:
        self._kill(node)
        async with contextlib.AsyncExitStack() as stack:
            async with asyncio.timeout(PATIENCE_S):
                while True:
                    with contextlib.suppress(BadInput):  # until the port is free
                        serving = Links(node.signer).serve(node.settings["listen"], handle)
                        await stack.enter_async_context(serving)
                        break
                    await asyncio.sleep(0.1)
            yield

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
        link.post(encode(heartbeat.Ruling()))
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


def _check_health(network: LocalNetwork, killed: set[str]) -> None:
    nodes = control.status(network.layout).nodes
    logs = {node.name: (Path(node.dir) / "node.log").read_text() for node in nodes}
    lines = ((name, line) for name, log in logs.items() for line in log.splitlines())
    bugs = [f"{name}: {line}" for name, line in lines if '"Bug"' in line or "Traceback" in line]
    assert not bugs, "\n".join(bugs)
    assert {node.name for node in nodes if node.state == "stopped"} <= killed


async def fuzz(network: LocalNetwork, seed: int, rounds: int) -> Counter[str]:
    await _ask_honestly(network)
    async with Caller() as caller:
        mirror = Mirror(network.config(), caller)
        fuzzer = Fuzzer(network, copy.copy(await mirror.refresh()), seed, rounds)
        try:
            await asyncio.gather(fuzzer.as_outsiders(), _ask_honestly(network))
            await fuzzer.as_insiders()
            _check_health(network, fuzzer.killed)
            await fuzzer.withdraw(mirror)
            await _ask_honestly(network)
        finally:
            _check_health(network, fuzzer.killed)
    return fuzzer.reached


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as folder,
        contextlib.closing(LocalNetwork(Path(folder), VOLUNTEERS)) as running,
    ):
        counts = asyncio.run(fuzz(running, int(sys.argv[1]), int(sys.argv[2])))
    sys.stdout.writelines(f"{count:6} {label}\n" for label, count in sorted(counts.items()))
