"""The network as a client's shell meets it: one server plays relay and gateways, by a script."""

import asyncio
import contextlib
import dataclasses
import subprocess
import time
from collections.abc import AsyncIterator, Callable, Mapping
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.client.client import Client
from blindpair.client.events import Event
from blindpair.client.mirror import Mirror
from blindpair.client.purse import Purse
from blindpair.client.settings import SETTINGS_FILE, WALLET_FILE, Settings
from blindpair.client.wallet import Wallet
from blindpair.model import catalogue, reference
from blindpair.mpc.seeds import unmask_input
from blindpair.net import http
from blindpair.net.calls import Caller
from blindpair.net.folder import write_atomically
from blindpair.protocol import ohttp, polls, privacy_pass
from blindpair.protocol.config import Group, Role
from blindpair.protocol.envelopes import Seat, open_as_dealer, open_as_host
from blindpair.protocol.polls import GatewayStatus, Poll, Reply, Submit
from blindpair.protocol.roster import (
    CERTIFICATE_PATH,
    MIRROR_PATH,
    MODEL_PREFIX,
    Listing,
    Removal,
    SignedRoster,
)
from tests.support import paper_gateway
from tests.support.amending import with_relays
from tests.support.fragments import Assembly
from tests.support.network import blindpair
from tests.support.steady_time import steady_time
from tests.support.tokens import mint
from tests.web.world import World

PERIOD_S, DEADLINE_S = 0.2, 10.0
# An agent in a process of its own keeps real time. Within 25 polls it must start its replayer, save
# its wallet and be admitted, even if the machine stalls for 3 s.
_AGENTS_PERIOD_S = 0.3


def expected(prompt: str = "why", seed: int = 1, max_tokens: int = 100) -> str:
    return reference.answer(catalogue.load("tiny"), prompt, seed, max_tokens)


ANSWER = expected()


class TrueGateway(paper_gateway.Gateway):
    """Its committees give what `model` gives, so a real replay accepts that, whatever is asked.

    The first `forgeries` attempts have a wrong token at `forged_at`, with the right tags.
    """

    def __init__(self, secrets: Mapping[bytes, bytes]) -> None:
        super().__init__(secrets, "")
        self.model = catalogue.load("tiny")
        self.forgeries, self.forged_at = 0, 30
        self._outputs: dict[bytes, str] = {}

    def _output(self, submit: Submit) -> str:
        question, manifest = submit.question, submit.question.manifest
        if manifest.id() not in self._outputs:
            keys = [self._secrets[member] for member in manifest.terms.committee.members]
            master = open_as_dealer(question.part(Seat.DEALER_A), keys[Seat.DEALER_A])
            masked = open_as_host(question.part(Seat.HOST_A), keys[Seat.HOST_A]).masked_input
            tokens, draws = unmask_input(masked, master, manifest.terms.job)
            output = list(map(chr, reference.continuation(self.model, tokens, draws)))
            if len(self._outputs) < self.forgeries:
                output[self.forged_at] = "a" if output[self.forged_at] != "a" else "b"
            self._outputs[manifest.id()] = "".join(output)
        return self._outputs[manifest.id()]


class Front:
    """Only polls move its committees on, so a busy machine changes nothing."""

    def __init__(self, caller: Caller) -> None:
        self.caller, self.world = caller, World(volunteers=40, operators=40)
        self.key, self.federation = self.world.gateway_key, self.world.federation
        self.set_rules(poll_period_s=PERIOD_S, deadline_s=DEADLINE_S, poll_boundary_s=2.0)
        self.honest = TrueGateway(self.world.sealing_secrets)
        self.say: Callable[[Poll], Reply] = self.honest.say
        self._assembly = Assembly()
        self.epoch, self.registries, self.url = 1, (0, 1), ""
        self.seen: list[tuple[float, str, int, int]] = []
        self.listings: dict[int, Listing] = {}
        self.removals: dict[bytes, Removal] = {}
        self.downloads = self.certificates = 0
        self.status = GatewayStatus()
        self.without_ledger: set[bytes] = set()
        self.wallet = Wallet("code", caller)
        self.draws: set[bytes] = set()  # each costs the group one credit for each token
        self.model_file, self.model_downloads = b"", 0

    def set_rules(self, **rules: object) -> None:
        config = self.federation.config
        self.federation.config = replace(config, rules=replace(config.rules, **rules))

    def name_relays(self, *urls: str) -> None:
        """The first is the group `front`'s. Each of the others has a group of its own."""
        config = with_relays(self.federation.config, front=urls[0])
        groups = {group.name: group for group in config.groups}
        for at, url in enumerate(urls[1:]):
            signer = self.federation.groups.setdefault(name := f"front{at}", Signer.generate())
            groups[name] = Group(name, signer.public, (Role.RELAY,), url)
        self.federation.config = replace(config, groups=tuple(groups.values()))

    async def client(self, tokens: int) -> Client:
        mirror = Mirror(self.federation.config, self.caller)
        await mirror.refresh()
        for _ in range(tokens):
            await self.wallet.give_back(mint(self.world.issuer_key))
        return Client(mirror, self.wallet, self.caller)

    async def serve_roster(self, _: http.Request) -> http.Reply:
        self.downloads += 1
        return http.Reply(encode(self.signed()), "application/octet-stream")

    async def serve_certificate(self, _: http.Request) -> http.Reply:
        self.certificates += 1
        return http.Reply(encode(self.signed().certificate), "application/octet-stream")

    async def serve_tokens(self, request: http.Request) -> http.Reply:
        """Nobody calls it, unless a test adds an issuer to the federation."""
        self.draws.add(request.body)
        key = self.world.issuer_key
        signed = b"".join(map(key.sign, key.public.blinded_messages(request.body)))
        return http.Reply(signed, privacy_pass.BATCH_RESPONSE_TYPE)

    async def serve_model(self, _: http.Request) -> http.Reply:
        self.model_downloads += 1
        return http.Reply(self.model_file, "application/octet-stream")

    def signed(self) -> SignedRoster:
        listing, config = self.federation.listing(self.epoch), self.key.config.encode()
        machines = tuple(replace(m, url=self.url, ohttp_config=config) for m in listing.machines)
        listing = self.listings.setdefault(self.epoch, replace(listing, machines=machines))
        return self.federation.sign(listing, self.removals, self.registries)

    async def serve_poll(self, request: http.Request) -> http.Reply:
        plaintext, exchange = self.key.open_request(request.body)
        gateway = bytes.fromhex(request.path.rpartition("/")[2])
        poll = polls.unpack_poll(plaintext)
        reply = self._assembly.answer(poll, gateway, self.say) if poll else None
        status = dataclasses.replace(self.status, lacks_ledger=gateway in self.without_ledger)
        response = exchange.seal_response(polls.pack_reply(self.world.config.rules, reply, status))
        self.seen.append((time.time(), request.path, len(request.body), len(response)))
        return http.Reply(response, ohttp.RESPONSE_TYPE)


@contextlib.asynccontextmanager
async def serving() -> AsyncIterator[Front]:
    async with Caller() as caller:
        front = Front(caller)
        routes = [
            http.Route("GET", MIRROR_PATH, front.serve_roster),
            http.Route("GET", CERTIFICATE_PATH, front.serve_certificate),
            http.Route("GET", MODEL_PREFIX + "*", front.serve_model),
            http.Route("POST", ohttp.RELAY_PREFIX + "*", front.serve_poll, None, 9999),
            http.Route("POST", privacy_pass.BATCH_PREFIX + "*", front.serve_tokens, None, 99999),
        ]
        async with http.serve("127.0.0.1", 0, routes) as port:
            front.url = f"http://127.0.0.1:{port}"
            front.name_relays(front.url)
            yield front


@pytest.fixture
async def front(monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[Front]:
    with steady_time(monkeypatch):
        async with serving() as front:
            yield front


async def answer(client: Client, events: list[Event]) -> str:
    pieces = client.ask("why", seed=1, max_tokens=100, on_progress=events.append)
    return "".join([piece.text async for piece in pieces])


def signed_in(front: Front, folder: Path, *, is_local: bool = True) -> None:
    period_s = max(front.federation.config.rules.poll_period_s, _AGENTS_PERIOD_S)
    front.set_rules(poll_period_s=period_s)
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_atomically(config := folder / "config", encode(front.federation.config), durable=False)
    settings = Settings(config=str(config), code="code", dir=str(folder), is_local=is_local)
    write_atomically(folder / SETTINGS_FILE, msgspec.toml.encode(settings), durable=False)


async def stock(front: Front, folder: Path, tokens: int) -> Wallet:
    drawn = tuple(mint(front.world.issuer_key) for _ in range(tokens))
    await Purse(folder / WALLET_FILE).edit(lambda held: replace(held, credits=held.credits + drawn))
    return Wallet("code", front.caller, folder / WALLET_FILE)


async def run(*arguments: object) -> subprocess.CompletedProcess[str]:
    """The real command. The event loop goes on meanwhile, since it serves the front."""
    return await asyncio.to_thread(blindpair, *arguments)


def withhold(front: Front, *, from_index: int) -> list[Poll]:
    """Questions are accepted, and no output comes from that index on. Returns the polls put off."""
    put_off = list[Poll]()

    def say(poll: Poll) -> Reply:
        reply = front.honest.say(poll)
        if poll.fetch and poll.fetch.index >= from_index:
            put_off.append(poll)
            return Reply()
        return reply

    front.say = say
    return put_off
