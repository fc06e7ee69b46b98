"""The page in real Chromium, with everything that it sends and shows on record."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any

from msgspec.structs import replace
from playwright.async_api import Browser, Page, Request, Route, expect

from blindpair.model import catalogue, reference
from blindpair.net.folder import Folder
from blindpair.net.sealing_keys import SealingKeys
from blindpair.protocol import ohttp, polls
from blindpair.protocol.envelopes import Manifest
from blindpair.protocol.polls import GatewayStatus, Poll, Reply
from blindpair.protocol.privacy_pass import BATCH_PREFIX
from blindpair_lab.local import control
from tests.support.federation import GATEWAY_SIGNERS
from tests.support.fragments import Assembly, with_signed_offer
from tests.support.network import LocalNetwork
from tests.support.waiting import PATIENCE_S

_ROOT = Path(__file__).parents[2]
CHROMIUM = _ROOT / ".tools/chromium"
# Chromium lets a bookmark call only public addresses, as a real federation's are.
CHROMIUM_OPTIONS = ["--disable-gpu", "--ip-address-space-overrides=127.0.0.1:0=public"]
PROMPT, SEED = "Mi casero quiere cambiar la cerradura mañana. Can he do that?", 7
PHONE, DESKTOP = {"width": 390, "height": 844}, {"width": 1280, "height": 800}
LEAST_LOT, MOST_LOT = 0.0001, 0.9999

_AXE = _ROOT / "web/node_modules/axe-core/axe.min.js"
_RECORD_ANSWERS = """
    window.shown = [];
    new MutationObserver(() => shown.push(document.getElementById("answer")?.textContent ?? ""))
        .observe(document, { subtree: true, childList: true, characterData: true });
"""
# A status may be gone again before a test on a busy machine looks.
_RECORD_STATUSES = """
    window.told = [];
    new MutationObserver(() => {
        const status = document.getElementById("status-text");
        if (status?.textContent !== told.at(-1) && status?.checkVisibility())
            told.push(status.textContent);
    }).observe(document, { subtree: true, childList: true, characterData: true });
"""

_NOTE_DROPPED_TAPS = """
    addEventListener("click", (it) => (window.wasDropped = it.target.ariaDisabled === "true"), true)
"""

_STORED_HERE = """async () =>
    [...Object.keys(localStorage), ...Object.keys(sessionStorage), ...await indexedDB.databases()]
"""

SKEWED_CLOCK = """
    window.skewMs = window.steadySkewMs = 0;
    performance.now = (now => () => now() + steadySkewMs)(performance.now.bind(performance));
    Date.now = (now => () => now() + skewMs)(Date.now);
"""

# `stalls` are the spans in which the machine gave the page no turn. `untoldMs` is the rest of the
# time, until the page says that it has no connection.
STOPWATCH = """(() => {
    Object.assign(window, { stalls: [], untoldMs: 0 });
    let lastMs = performance.now();
    setInterval(() => {
        const nowMs = performance.now();
        if (nowMs - lastMs > 250) stalls.push([lastMs, nowMs]);
        else if (!document.getElementById("connection").textContent) untoldMs += nowMs - lastMs;
        lastMs = nowMs;
    }, 50);
})()"""

expect.set_options(timeout=PATIENCE_S * 1000)


def expected(length: int = 100) -> str:
    return reference.answer(catalogue.load("tiny"), PROMPT, SEED, length)


def fixed_lots(share: float) -> str:
    """A script after which `uniform` gives `share`. It takes four bytes: no secret is so short."""
    lot = [*int(share * 2**32).to_bytes(4, "little")]
    return f"""(() => {{
        const draw = crypto.getRandomValues.bind(crypto);
        crypto.getRandomValues = (to) => (to.byteLength === 4 ? (to.set({lot}), to) : draw(to));
    }})()"""


async def ever_told(page: Page) -> str:
    """Every status that has been in view, each on a line."""
    return "\n".join(await page.evaluate("told")).replace("\u00a0", " ")


async def accessibility_findings(page: Page) -> list[str]:
    await page.evaluate(_AXE.read_text())
    report = await page.evaluate("axe.run()")
    assert report["passes"]
    return [f"{each['id']}: {each['nodes'][0]['html']}" for each in report["violations"]]


async def look_at(page: Page, state: str) -> None:
    """In each language it is accessible and fits. With `SCREENSHOTS=FOLDER`, pictures are saved."""
    for language in ("es", "en"):
        await page.select_option("#language", language)
        assert not await accessibility_findings(page)
        assert await page.evaluate("document.documentElement.scrollWidth <= innerWidth")
        if folder := os.environ.get("SCREENSHOTS"):
            await page.screenshot(path=Path(folder, f"{state}-{language}.png"))


async def tap(page: Page, button: str) -> None:
    """For a page at work: it drops a tap that comes just as its buttons change, by design."""
    await page.evaluate(_NOTE_DROPPED_TAPS)
    await page.click(button)
    while await page.evaluate("wasDropped"):
        await page.click(button)


class Visit:
    """Make one with `visiting`."""

    def __init__(self, page: Page, network: LocalNetwork) -> None:
        found = control.status(network.layout)
        assert found.launcher
        assert found.page_url
        assert found.member_code
        self.page, self.network = page, network
        self.mirror_url, self.code = found.page_url, found.member_code
        self.launcher = Path(found.launcher).as_uri()
        self.requests: list[Request] = []
        self.errors: list[str] = []
        page.on("request", lambda request: self.requests.append(request))
        page.on("pageerror", lambda error: self.errors.append(error.message))
        page.on("console", lambda said: self._note_breach_of_policy(said.text))

    @property
    def polls(self) -> list[Request]:
        return [request for request in self.requests if ohttp.RELAY_PREFIX in request.url]

    async def launch(self) -> None:
        await self.page.goto(self.launcher)
        await expect(self.page.locator("#code")).to_be_visible()

    async def enter(self) -> None:
        await self.page.fill("#code", self.code)
        await self.page.click("#enter")
        await expect(self.page.locator("#question")).to_be_focused()

    async def enter_and_draw(self) -> None:
        async with self.page.expect_response(lambda got: BATCH_PREFIX in got.url and got.ok):
            await self.enter()

    async def ask(self, prompt: str, *options: str, length: int = 100, seed: int = SEED) -> None:
        await self.page.fill("#question", prompt)
        if not await self.page.is_visible("#seed"):
            await self.page.click("#options summary")
        await self.page.fill("#seed", str(seed))
        await self.page.select_option("#length", str(length))
        await self.page.uncheck("#take-time")
        for option in options:
            await self.page.check(option)
        await self.page.click("#ask")
        await self.skip_wait()

    async def skip_wait(self) -> None:
        """If the page is waiting after a draw, move its wall clock on past that."""
        waits = "[data-text=waitingAfterDraw]"
        await self.page.wait_for_selector(
            "#status-text:not([data-text=preparing]), [aria-invalid=true]", state="attached"
        )
        if await self.page.locator(waits).count():
            await self.page.evaluate("skewMs += 120_000")

    async def poll_on(self, count: int) -> None:
        for _ in range(count):
            await self.page.wait_for_event("request", lambda sent: ohttp.RELAY_PREFIX in sent.url)

    async def is_told(self, words: str) -> None:
        await expect(self.page.locator("#status")).to_contain_text(words)

    async def was_told(self, words: str) -> None:
        """For a status that passes by itself."""
        async with asyncio.timeout(PATIENCE_S):
            while words not in await ever_told(self.page):  # noqa: ASYNC110
                await asyncio.sleep(0.1)

    async def answer(self) -> str | None:
        await self.page.wait_for_selector("[data-mood=done], [data-mood=failed]")
        mood = await self.page.get_attribute("#status", "data-mood")
        assert mood == "done", await self.page.text_content("#status")
        return await self.page.text_content("#answer")

    async def ever_shown(self) -> set[str]:
        return set(await self.page.evaluate("shown"))

    async def was_always_right(self) -> bool:
        return all(map(expected(300).startswith, await self.ever_shown()))

    async def stored(self) -> list[Any]:
        """Cookies, local storage and databases, of every origin that the page has been at."""
        state = await self.page.context.storage_state(indexed_db=True)
        # That leaves out local files, which have no origin.
        here = await self.page.evaluate(_STORED_HERE)
        return [*state["cookies"], *state["origins"], *here]

    async def accessibility_findings(self) -> list[str]:
        return await accessibility_findings(self.page)

    def _note_breach_of_policy(self, text: str) -> None:
        if "Content Security Policy" in text or "Trusted" in text:
            self.errors.append(text)


@contextlib.asynccontextmanager
async def new_tab(browser: Browser, **device: Any) -> AsyncIterator[Page]:
    # With no graphics processor, drawing the animations would cost more than all the rest.
    async with await browser.new_context(
        **{"viewport": PHONE, "reduced_motion": "reduce", **device}
    ) as context:
        await context.add_init_script(_RECORD_ANSWERS + _RECORD_STATUSES + SKEWED_CLOCK)
        context.set_default_timeout(PATIENCE_S * 1000)
        yield await context.new_page()


@contextlib.asynccontextmanager
async def visiting(browser: Browser, network: LocalNetwork, **device: Any) -> AsyncIterator[Visit]:
    async with new_tab(browser, **device) as tab:
        visit = Visit(tab, network)
        await visit.launch()
        yield visit
        await visit.page.unroute_all(behavior="ignoreErrors")
        assert not visit.errors


class Meddler:
    """Stands between the page and the relays with the gateways' own keys, and so can lie as one.

    `instead` may answer a poll without passing it on. `alter` may change a real reply.
    """

    def __init__(self, visit: Visit) -> None:
        folders = [Folder(node.dir) for node in visit.network.nodes("gateway")]
        self._folders = {f.signer().public: f for f in folders}
        GATEWAY_SIGNERS.update({f.signer().public: f.signer() for f in folders})
        self._visit, self._rules = visit, visit.network.config().rules
        self.plaintexts: list[bytes] = []
        self.polls: list[Poll] = []
        self._assembly = Assembly()
        self.holders: set[bytes] = set()  # one for each credit token
        self.status = GatewayStatus()
        self.instead: Callable[[Poll], Reply | None] = lambda _: None
        self.alter: Callable[[Reply], Reply] = lambda reply: reply

    @property
    def manifests(self) -> list[Manifest]:
        submits = (poll.step for poll in self.polls if isinstance(poll.step, polls.Submit))
        return [submit.question.manifest for submit in submits]

    async def start(self) -> "Meddler":
        await self._visit.page.route(f"**{ohttp.RELAY_PREFIX}*", self._meddle)
        return self

    def gateway_asked(self) -> bytes:
        """The last poll of all may be a probe of another."""
        opened = map(self._open, reversed(self._visit.polls))
        return next(gateway for gateway, plaintext, _ in opened if polls.unpack_poll(plaintext))

    def _open(self, poll: Request) -> tuple[bytes, bytes, ohttp.Exchange]:
        gateway = bytes.fromhex(poll.url.rpartition("/")[2])
        key = ohttp.GatewayKey(*SealingKeys(self._folders[gateway]).secrets.values())
        return gateway, *key.open_request(poll.post_data_buffer or b"")

    async def _meddle(self, route: Route) -> None:
        gateway, plaintext, exchange = self._open(route.request)
        self.plaintexts.append(plaintext)
        reply = None
        if signed := polls.unpack_poll(plaintext):
            poll, held = self._assembly.take(signed, gateway)
            self.polls.append(poll)
            self.holders.add(signed.holder)
            if ours := self.instead(poll):
                ours = with_signed_offer(ours, gateway, signed.holder)
            reply = replace(ours, held=held) if ours else await self._forward(route, exchange)
        body = exchange.seal_response(polls.pack_reply(self._rules, reply, self.status))
        await route.fulfill(body=body, headers={"Access-Control-Allow-Origin": "*"})

    async def _forward(self, route: Route, exchange: ohttp.Exchange) -> Reply | None:
        response = await route.fetch()
        reply = response.ok and polls.unpack_reply(exchange.open_response(await response.body()))
        return self.alter(reply) if reply else None
