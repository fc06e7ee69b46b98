"""A federation on paper, with the real page and launcher.

One server plays mirror, relay, issuer and gateway. Only polls move its committees on, so a busy
machine changes nothing.
"""

import asyncio
import contextlib
import functools
import hashlib
import socket
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from http import HTTPStatus
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace
from playwright.async_api import Page

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.mirror.node import launcher_routes
from blindpair.model import reference
from blindpair.model.model import Model
from blindpair.mpc import seeds
from blindpair.net import http
from blindpair.net.links import listen_on
from blindpair.ops.page import PAGE_FILE, render_bookmark, render_launcher, template
from blindpair.protocol import envelopes, launching, ohttp, polls, privacy_pass
from blindpair.protocol.amendments import Chain, SignedRoot, root_of
from blindpair.protocol.config import Config, Group, Role, with_model
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Question, Seat
from blindpair.protocol.patches import PATCH_PATH, make_patch
from blindpair.protocol.polls import GatewayStatus, Poll, Reply
from blindpair.protocol.roster import (
    CERTIFICATE_PATH,
    MIRROR_PATH,
    MODEL_PREFIX,
    Listing,
    Roster,
    SignedRoster,
)
from tests.support import paper_gateway
from tests.support.amending import amended, roster_under, with_relays
from tests.support.fragments import Assembly
from tests.support.mirrors import endorsements
from tests.support.waiting import PATIENCE_S, eventually
from tests.web.world import World

ANSWERED = ("done", "cut")  # A model that ends its answers may need more than their length.
_BYTES = "application/octet-stream"


@functools.lru_cache(maxsize=4)
def _continuation(model: Model, tokens: bytes, draws: tuple[int, ...]) -> bytes:
    return bytes(reference.continuation(model, tokens, [*draws]))


class Gateway(paper_gateway.Gateway):
    """Its committees run the reference on what was sealed for them, whatever the page's seed.

    One that `forges` changes the token at that index of its attempt, and both its hosts agree.
    """

    def __init__(self, secrets: Mapping[bytes, bytes]) -> None:
        super().__init__(secrets, "?" * 1023)
        self.models: dict[bytes, Model] = {}  # by digest
        self.forges: Callable[[Question], int | None] = lambda _: None
        self.draws: list[list[int]] = []  # of each attempt
        self._sealed: dict[bytes, list[bytes]] = {}  # by manifest, from hosts A and B

    def say(self, poll: Poll) -> Reply:
        reply = super().say(poll)
        if not (stream := reply.stream):
            return reply
        if stream.manifest not in self._sealed:
            self._sealed[stream.manifest] = self._run(self.accepted[stream.manifest].question)
        start, size = SEALED_TOKEN_BYTES * stream.index, SEALED_TOKEN_BYTES * stream.count
        from_a, from_b = (each[start : start + size] for each in self._sealed[stream.manifest])
        return replace(reply, stream=replace(stream, sealed=(from_a, from_b)))

    def rehearse(self, model: Model, prompt: str, seed: int, length: int) -> str:
        """The answer, worked out now so that the server will not stall over it."""
        _continuation(
            model,
            model.alphabet.encode(prompt, length, model.longest_prompt),
            (*reference.draws(seed, length),),
        )
        return reference.answer(model, prompt, seed, length)

    def _run(self, question: Question) -> list[bytes]:
        terms = question.manifest.terms
        model, keys = (
            self.models[terms.model],
            [*map(self._secrets.__getitem__, terms.committee.members)],
        )
        master = envelopes.open_as_dealer(question.part(Seat.DEALER_A), keys[Seat.DEALER_A])
        hosts = [
            envelopes.open_as_host(question.part(s), keys[s]) for s in (Seat.HOST_A, Seat.HOST_B)
        ]
        tokens, draws = seeds.unmask_input(hosts[0].masked_input, master, terms.job)
        self.draws.append(draws)
        answer, alphabet = [*_continuation(model, tokens, tuple(draws))], model.alphabet
        if (at := self.forges(question)) is not None:
            answer[at] = alphabet.tokens[alphabet.tokens.index(answer[at]) - 1]
        masked = seeds.mask_output(alphabet, answer, master, terms.job)
        keys_of = (envelopes.reply_key(question.manifest.id(), h.seed, h.input_key) for h in hosts)
        return [envelopes.seal_tokens(key, 0, masked) for key in keys_of]


class Call(NamedTuple):
    """All that the relay sees of one."""

    at_s: float
    path: str
    size: int


class Stage:
    """Make one with `staging`. Change its rules before the page is opened, or else `amend` them."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._world = folder, World(volunteers=40, operators=40)
        self.federation, self.key = self._world.federation, self._world.gateway_key
        self.federation.add(Role.ISSUER, "front")
        page = hashlib.sha256(template(PAGE_FILE).encode()).digest()
        self.federation.config = replace(self.federation.config, page=page)
        self.honest = Gateway(self._world.sealing_secrets)
        self.assembly = Assembly()
        self.say: Callable[[Poll], Reply] = self.honest.say
        self.status, self.epoch, self.url = GatewayStatus(), 1, ""
        self.holds_s = 0.0  # each poll's reply
        self.may_reply = asyncio.Event()  # Clear it to hold them all.
        self.may_reply.set()
        self.calls: list[Call] = []
        self.draws: set[bytes] = set()  # each costs the group one credit for each token
        self.refuse_draw: Callable[[http.Request], HTTPStatus | None] = lambda _: None
        self.has_gateways = True
        # With two, a page may move after a stall, and submit again what was accepted.
        self.lists_both_gateways = False
        self.alter_model: Callable[[bytes], bytes] = lambda file: file
        self.listings: dict[int, Listing] = {}
        self._amendment: tuple[Config, Chain] | None = None
        self.set_model(self._world.model)
        self.set_rules(poll_period_s=0.3, deadline_s=60.0, poll_boundary_s=2.0)

    @property
    def polls(self) -> list[Call]:
        return [call for call in self.calls if call.path.startswith(ohttp.RELAY_PREFIX)]

    @property
    def models_fetched(self) -> list[str]:
        paths = (call.path for call in self.calls if call.path.startswith(MODEL_PREFIX))
        return [path.removeprefix(MODEL_PREFIX) for path in paths]

    def set_rules(self, **rules: Any) -> None:
        config = self.federation.config
        self.federation.config = replace(config, rules=replace(config.rules, **rules))

    def set_model(self, model: Model) -> None:
        config, self.honest.models[model.digest] = self.federation.config, model
        self.federation.config = replace(config, rules=with_model(config.rules, model))

    def amend(self, model: Model, **changes: Any) -> None:
        config, self.honest.models[model.digest] = self.federation.config, model
        rules = replace(with_model(config.rules, model), **changes)
        self._amendment = amended(config, self.federation.groups.values(), rules=rules)

    def name_relays(self, *urls: str) -> None:
        """The first is the group `front`'s. Each of the others has a group of its own."""
        self.federation.config = with_relays(self.federation.config, front=urls[0])
        for at, url in enumerate(urls[1:]):
            self.add_group(f"front{at}", Role.RELAY, relay_url=url)

    def add_group(self, name: str, role: Role, **urls: str) -> None:
        config, signer = self.federation.config, Signer.generate()
        self.federation.groups[name] = signer
        group = Group(name, signer.public, (role,), **urls)
        self.federation.config = replace(config, groups=(*config.groups, group))

    def launcher(self) -> str:
        path = self._folder / "launcher.html"
        path.write_bytes(render_launcher(self.federation.config, [self.url]))
        return path.as_uri()

    def bookmark(self, *mirrors: str) -> str:
        return render_bookmark(self.federation.config, mirrors or [self.url], "020 7946 0000")

    @property
    def tokens_drawn(self) -> int:
        return sum(len(self._world.issuer_key.public.blinded_messages(it)) for it in self.draws)

    async def serve(self, request: http.Request) -> http.Reply:
        self.calls.append(Call(time.monotonic(), path := request.path, len(request.body)))
        if path.startswith(ohttp.RELAY_PREFIX):
            if not self.has_gateways:
                return http.Reply.error(HTTPStatus.BAD_GATEWAY, "")
            due_s, reply = time.monotonic() + self.holds_s, self._reply_to_poll(request)
            await asyncio.sleep(due_s - time.monotonic())
            await self.may_reply.wait()
            return http.Reply(reply, ohttp.RESPONSE_TYPE)
        if path.startswith(privacy_pass.BATCH_PREFIX):
            if refusal := self.refuse_draw(request):
                return http.Reply.error(refusal, "")
            if not request.body:  # It only tries the code.
                return http.Reply.error(HTTPStatus.UNPROCESSABLE_ENTITY, "")
            self.draws.add(request.body)
            key = self._world.issuer_key
            signed = b"".join(map(key.sign, key.public.blinded_messages(request.body)))
            return http.Reply(signed, privacy_pass.BATCH_RESPONSE_TYPE)
        if path.startswith(MODEL_PREFIX):
            model = self.honest.models[bytes.fromhex(path.removeprefix(MODEL_PREFIX))]
            return http.Reply(self.alter_model(model.file), _BYTES)
        if path == launching.PROOF_PATH:
            root = SignedRoot(root_of(self.federation.config), {})
            endorsed = endorsements(self._page(), root, self.federation.registries)
            return http.Reply(msgspec.json.encode(launching.Proof((root,), endorsed)), _BYTES)
        if path == "/":
            return http.Reply(self._page(), "text/html; charset=utf-8")
        return self._serve_roster(path)

    def _serve_roster(self, path: str) -> http.Reply:
        signed_roster = self.signed()
        if path == PATCH_PATH:
            config, last = self.federation.config, self.listings.get(self.epoch - 1)
            if self._amendment or not last:
                return http.Reply.error(HTTPStatus.NOT_FOUND, "")
            both = Roster(config, self.federation.sign(last)), Roster(config, signed_roster)
            return http.Reply(make_patch(*both), _BYTES)
        part = signed_roster if path == MIRROR_PATH else signed_roster.certificate
        return http.Reply(encode(part), _BYTES)

    def _page(self) -> bytes:
        return launching.render_page(template(PAGE_FILE).encode(), self.federation.config)

    def signed(self) -> SignedRoster:
        if self.epoch not in self.listings:
            if not self.lists_both_gateways:
                spare, federation = self._world.gateways[1], self.federation
                federation.machines = [each for each in federation.machines if each.key != spare]
            listing = self.federation.listing(self.epoch)
            reach: dict[str, Any] = {"url": self.url, "ohttp_config": self.key.config.encode()}
            machines = tuple(replace(machine, **reach) for machine in listing.machines)
            self.listings[self.epoch] = replace(listing, machines=machines)
        listing = self.listings[self.epoch]
        if self._amendment:
            return roster_under(*self._amendment, listing, self.federation.registries)
        return self.federation.sign(listing)

    def _reply_to_poll(self, request: http.Request) -> bytes:
        plaintext, exchange = self.key.open_request(request.body)
        gateway, poll = bytes.fromhex(request.path.rpartition("/")[2]), polls.unpack_poll(plaintext)
        reply = self.assembly.answer(poll, gateway, self.say) if poll else None
        rules = self.federation.config.rules
        return exchange.seal_response(polls.pack_reply(rules, reply, self.status))


@contextlib.asynccontextmanager
async def staging(
    folder: Path, listener: socket.socket | None = None, tls: ssl.SSLContext | None = None
) -> AsyncIterator[Stage]:
    stage, listener = Stage(folder), listener or listen_on("127.0.0.1", 0)
    fetched = ("/", launching.PROOF_PATH, MIRROR_PATH, CERTIFICATE_PATH, MODEL_PREFIX + "*")
    posted = (ohttp.RELAY_PREFIX + "*", privacy_pass.BATCH_PREFIX + "*")
    routes = [http.Route("GET", path, stage.serve) for path in (*fetched, PATCH_PATH)]
    routes += [http.Route("POST", path, stage.serve, None, 99999) for path in posted]
    async with http.serve_on(listener, routes + launcher_routes(), tls):
        host, port = listener.getsockname()
        stage.url = f"{'https' if tls else 'http'}://{host}:{port}"
        stage.name_relays(stage.url)
        stage.add_group("glass", Role.MIRROR, mirror_url=stage.url)
        yield stage


async def enter(tab: Page, url: str, code: str = "code") -> None:
    await tab.goto(url)
    await tab.fill("#code", code)
    await tab.click("#enter")


async def prepare_to_ask(tab: Page, prompt: str = "why", length: int = 100, seed: str = "") -> None:
    await tab.fill("#question", prompt)
    if not await tab.is_visible("#seed"):
        await tab.click("#options summary")
    await tab.select_option("#length", str(length))
    await tab.fill("#seed", seed)
    await tab.uncheck("#take-time")
    await tab.evaluate("skewMs += 30_000")


async def skip_wait(tab: Page) -> None:
    """A token's or the model's arrival draws the wait anew, so the clock moves only after both."""
    await tab.wait_for_selector("#status-text:not([data-text=preparing])")
    await tab.evaluate("skewMs += 60_000")


async def poll_on(stage: Stage, count: int) -> None:
    polled = len(stage.polls)
    await eventually(lambda: len(stage.polls) >= polled + count)


async def wait_it_out(stage: Stage, evaluate: Callable[[str], Awaitable[object]]) -> None:
    """Until the question is accepted. A larger step would be a sleep, which renews its wait."""
    is_waiting = "document.getElementById('status-text').dataset.text === 'waitingAfterDraw'"
    async with asyncio.timeout(PATIENCE_S):
        while not stage.honest.accepted:
            await evaluate(f"skewMs += {is_waiting} ? 3_000 : 0")
            await poll_on(stage, 1)


async def ask_and_get_only(stage: Stage, tab: Page, tokens: int) -> None:
    """The gateway then has no more to give."""
    honest = stage.honest.say
    stage.say = lambda poll: Reply() if poll.fetch and poll.fetch.index >= tokens else honest(poll)
    await tab.click("#ask")
    await skip_wait(tab)
    await tab.wait_for_selector(f'#progress[value="{tokens}"]')


async def outcome(tab: Page) -> str | None:
    """The phrase that the page ends on. Any wait after a draw is skipped."""
    async with asyncio.timeout(PATIENCE_S):
        while await tab.get_attribute("#status", "data-mood") in ("working", "waiting"):
            if await tab.is_visible("#status [data-text=waitingAfterDraw]"):
                await tab.evaluate("skewMs += 10_000")
            await asyncio.sleep(0.1)
    return await tab.get_attribute("#status-text", "data-text")


async def press(tab: Page, button: str) -> str | None:
    await tab.click(button)
    return await outcome(tab)
