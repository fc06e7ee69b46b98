"""The page in real Chromium, on a real network."""

import asyncio
import base64
import itertools
from urllib.parse import quote, urlsplit

import pytest
from msgspec.structs import replace
from playwright.async_api import Browser, Route, expect

from blindpair.client.session import BUSY_DAY_BATCH
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.store import Store, StoreSettings
from blindpair.model import catalogue, reference
from blindpair.protocol.config import IDENTITY_SIDE
from blindpair.protocol.dispatch import TagMismatch
from blindpair.protocol.polls import GatewayStatus, Poll, Reason, Refusal, Reply, Submit
from blindpair.protocol.privacy_pass import BATCH_PREFIX
from blindpair_lab.cheating.fisher import TRICKS, Fisher
from blindpair_lab.local.office import LocalOffice
from blindpair_lab.local.plan import GROUP_NAMES
from tests.support.browser import (
    DESKTOP,
    MOST_LOT,
    PROMPT,
    STOPWATCH,
    Meddler,
    Visit,
    expected,
    fixed_lots,
    tap,
    visiting,
)
from tests.support.known_bugs import known_bug
from tests.support.network import LocalNetwork
from tests.support.waiting import eventually

pytestmark = pytest.mark.asyncio(loop_scope="module")

# The page's workers keep real time, whatever is done to its own clock. `ring` waits by the one
# that wakes the poller, so the poller has had its turn by then, however busy the machine is.
_WATCH_WORKERS = """
    window.booked = 0;
    Worker.prototype.postMessage = ((post) => function (task) {
        if (task.url) booked++;
        else if ("inS" in task) window.ring = (inS) => new Promise((wake) => {
            this.addEventListener("message", ({ data }) => data === "test" && wake());
            post.call(this, { number: "test", inS });
        });
        post.call(this, task);
    })(Worker.prototype.postMessage);
"""


def holds_part_of_prompt(data: bytes) -> bool:
    """Any six bytes of it: plain, in hex, in base 64 or escaped for an address."""
    prompt = PROMPT.encode()
    parts = [prompt[at : at + 6] for at in range(len(prompt) - 5)]
    forms = [(p, p.hex().encode(), base64.b64encode(p), quote(p).encode()) for p in parts]
    return any(form in data for form in itertools.chain(*forms))


async def test_the_answer_equals_the_reference_and_no_poll_stands_out(visit: Visit) -> None:
    before = await visit.network.audit()
    await visit.enter_and_draw()
    await visit.poll_on(3)
    drawn = len(visit.requests)
    await visit.page.emulate_media(reduced_motion="no-preference")
    await visit.ask(PROMPT, length=300)
    assert await visit.answer() == expected(300)
    await visit.poll_on(3)
    assert len(await visit.ever_shown()) > 10
    assert await visit.was_always_right()
    assert not await visit.stored()
    assert not any(BATCH_PREFIX in request.url for request in visit.requests[drawn:])
    sizes = {len(poll.post_data_buffer or b"") for poll in visit.polls}
    assert sizes == {visit.network.config().rules.poll_request_bytes}
    assert len({tuple(poll.headers.items()) for poll in visit.polls}) == 1
    await visit.network.audit(lambda audit: audit.charged == before.charged + 1)


@pytest.mark.parametrize("seed", [2**64 - 3, 10**25 + 1])
async def test_a_long_seed_gives_the_references_answer(visit: Visit, seed: int) -> None:
    await visit.enter()
    await visit.ask(PROMPT, seed=seed)
    assert await visit.answer() == reference.answer(catalogue.load("tiny"), PROMPT, seed, 100)


async def test_polls_stop_in_the_end_and_typing_starts_them_again(visit: Visit) -> None:
    async def booked_after(seconds: int) -> int:
        for _ in range(seconds):
            await visit.page.evaluate("ring(1)")
        return int(await visit.page.evaluate("booked"))

    await visit.page.clock.install()
    await visit.page.add_init_script(_WATCH_WORKERS + fixed_lots(MOST_LOT))
    await visit.launch()
    await visit.enter()
    await visit.page.wait_for_selector("#crowd[data-text=alone]")
    # A quiet day's longest: acceptance, deadline, a poll, the boundary, and three deadlines more.
    await visit.page.clock.fast_forward((45 + 90 + 1 + 15 + 270) * 1000)
    ended = await booked_after(2)
    await eventually(lambda: len(visit.polls) == ended)
    await visit.page.click("#show")  # it went blank, since nobody touched it
    await visit.page.click("#hide")
    await visit.page.click("#show")
    assert await booked_after(2) == len(visit.polls) == ended
    await visit.page.press("#question", "M")
    await visit.poll_on(2)


async def test_no_request_holds_any_of_the_prompt(visit: Visit) -> None:
    assert holds_part_of_prompt(base64.b64encode(b"{" + PROMPT.encode()[3:20]))
    meddler = await Meddler(visit).start()
    await visit.enter()
    await visit.ask(PROMPT)
    assert await visit.answer() == expected()
    assert meddler.manifests
    assert not any(map(holds_part_of_prompt, meddler.plaintexts))
    for request in visit.requests:
        head = f"{request.url} {[*request.headers.values()]}"
        assert not holds_part_of_prompt(head.encode() + (request.post_data_buffer or b""))
        assert (visit.code in head) == (BATCH_PREFIX in request.url)
        assert not request.headers.get("referer")


async def test_a_launched_page_calls_only_the_identity_side(visit: Visit) -> None:
    visit.requests.clear()
    await visit.page.goto(visit.launcher)
    await visit.enter()
    await visit.ask(PROMPT)
    assert await visit.answer() == expected()
    listing = (await LocalOffice(visit.network.layout.office).roster()).listing
    ours = {urlsplit(m.url).netloc for m in listing.machines if m.role in IDENTITY_SIDE}
    calls = [each for each in visit.requests[1:] if not each.url.startswith("blob:")]  # its worker
    assert {urlsplit(request.url).netloc for request in calls} <= ours
    assert not any(request.headers.get("referer") for request in visit.requests)


async def test_a_tampered_token_is_never_shown(visit: Visit) -> None:
    meddler, tampered, accepted = await Meddler(visit).start(), set[bytes](), set[bytes]()

    def flip_both_hosts_tokens(reply: Reply) -> Reply:
        stream = reply.stream
        accepted.update([stream.manifest] if stream else [])
        if not stream or min(map(len, stream.sealed)) < 12 or tampered - {stream.manifest}:
            return reply
        tampered.add(stream.manifest)
        a, b = (each[:6] + bytes([each[6] ^ 1]) + each[7:] for each in stream.sealed)
        return replace(reply, stream=replace(stream, sealed=(a, b)))

    meddler.alter = flip_both_hosts_tokens
    await visit.enter()
    await visit.ask(PROMPT)
    assert await visit.answer() == expected()
    assert await visit.was_always_right()
    mismatches = [
        poll.objection for poll in meddler.polls if isinstance(poll.objection, TagMismatch)
    ]
    assert {mismatch.manifest for mismatch in mismatches} == tampered != set()
    assert len(accepted) == 2  # A gateway whose ledger is late may have refused others.
    for first, second in itertools.combinations(set(meddler.manifests), 2):
        assert set(first.seed_hashes).isdisjoint(second.seed_hashes)


async def test_when_busy_it_counts_down_and_asks_again_with_the_same_token(visit: Visit) -> None:
    meddler = await Meddler(visit).start()
    meddler.instead = lambda _: Reply(None, Refusal(Reason.BUSY, 3))
    await visit.enter()
    await visit.ask(PROMPT)
    await visit.is_told("The network is busy. Trying again in")
    assert not await visit.accessibility_findings()
    meddler.instead = lambda _: None
    assert await visit.answer() == expected()
    assert len(meddler.holders) == 1


async def test_only_the_asker_settles_for_a_shorter_answer(visit: Visit) -> None:
    meddler = await Meddler(visit).start()
    meddler.instead = lambda _: Reply(None, Refusal(Reason.TOO_LONG, 1, 16))
    await visit.enter()
    await visit.ask(PROMPT, length=300)
    await visit.page.wait_for_selector("[data-mood=failed] [data-text=longAnswer]")
    meddler.instead = lambda _: None
    await visit.page.click("#retry")
    assert await visit.answer() == expected(300)
    assert len(meddler.holders) == 1


async def test_it_can_wait_for_a_crowd_and_be_cancelled(visit: Visit) -> None:
    meddler = await Meddler(visit).start()
    await visit.enter()
    await visit.ask(PROMPT, "#wait-for-crowd")
    await visit.is_told("Your question has not been sent")
    await expect(visit.page.locator("#crowd")).to_contain_text("Few people are asking")
    await visit.page.click("#back")
    meddler.status = GatewayStatus(12)
    await expect(visit.page.locator("#crowd")).to_contain_text("about 12")
    await visit.page.wait_for_event("requestfinished")
    assert not meddler.polls
    await visit.page.click("#ask")
    assert await visit.answer() == expected()


async def test_a_stopped_answer_is_fetched_to_its_end_and_never_shown(visit: Visit) -> None:
    meddler, ends = await Meddler(visit).start(), [0]

    def note_end(reply: Reply) -> Reply:
        if stream := reply.stream:
            # Its indices count from the start of its attempt, which may not be the first.
            job = next(it.terms.job for it in meddler.manifests if it.id() == stream.manifest)
            ends.append(300 - job.answer_length + stream.index + stream.count)
        return reply

    meddler.alter = note_end
    await visit.enter()
    await visit.ask(PROMPT, length=300)
    await visit.page.wait_for_selector(
        "#status [data-text=accepted], #status [data-text=answering]"
    )
    await eventually(lambda: ends[1:])  # Until its ticket is saved, Stop takes the question back.
    await tap(visit.page, "#clear")
    await visit.page.evaluate("shown.length = 0")
    await eventually(lambda: max(ends) == 300, visit.network.config().rules.deadline_s)
    await visit.poll_on(2)
    assert await visit.ever_shown() <= {""}
    assert PROMPT not in await visit.page.content()


async def test_a_question_stopped_while_it_waits_is_not_sent_and_polls_as_long(
    visit: Visit,
) -> None:
    meddler = await Meddler(visit).start()
    meddler.status = GatewayStatus(BUSY_DAY_BATCH)  # so that the session does not linger by chance
    await visit.enter()
    await visit.page.wait_for_selector("#crowd[data-text=crowd]")
    meddler.status = GatewayStatus()
    await visit.page.wait_for_selector("#crowd[data-text=alone]")
    await visit.ask(PROMPT, "#wait-for-crowd")
    await visit.is_told("Your question has not been sent")
    await visit.page.click("#clear")
    for _ in range(5):  # past the end of any session that had stopped being prolonged
        await visit.page.evaluate("steadySkewMs += 50_000")
        await visit.poll_on(2)
    meddler.status = GatewayStatus(12)
    await expect(visit.page.locator("#crowd")).to_contain_text("about 12")
    await visit.poll_on(3)
    assert not meddler.polls


async def test_a_failure_is_said_and_the_question_is_kept(visit: Visit) -> None:
    meddler = await Meddler(visit).start()
    meddler.instead = lambda poll: Reply() if isinstance(poll.step, Submit) else None
    await visit.enter()
    await visit.ask(PROMPT)
    await eventually(lambda: meddler.manifests)
    await visit.page.evaluate("steadySkewMs += 50_000")
    await visit.is_told("The answer is paused")
    assert not await visit.accessibility_findings()
    await visit.page.click("#back")
    assert await visit.page.input_value("#question") == PROMPT
    await visit.ask("x" * 6220)
    await expect(visit.page.get_by_role("alert")).to_contain_text("Shorten it by about 80")


async def test_trying_again_continues_the_answer_on_the_same_token(visit: Visit) -> None:
    """An attempt is spoilt in mid-answer, and the gateway offers no other before the deadline."""
    before, meddler = await visit.network.audit(), await Meddler(visit).start()

    def spoil_and_stall(reply: Reply) -> Reply:
        if not any(poll.fetch and poll.fetch.index for poll in meddler.polls):
            return reply
        stream = reply.stream and replace(reply.stream, sealed=(reply.stream.sealed[0],) * 2)
        return Reply(stream)

    meddler.alter = spoil_and_stall
    await visit.enter()
    await visit.ask(PROMPT, length=300)
    await eventually(lambda: any(poll.objection for poll in meddler.polls))
    await visit.page.evaluate("steadySkewMs += 90_000")
    await visit.is_told("The answer is paused")
    given = len(await visit.page.text_content("#answer") or "")
    meddler.alter = lambda reply: reply
    await visit.page.click("#retry")
    assert await visit.answer() == expected(300)
    assert await visit.was_always_right()
    assert meddler.manifests[-1].terms.job.answer_length == 300 - given < 300
    after = await visit.network.audit()
    assert (after.drawn, after.charged) == (before.drawn + 2, before.charged + 1)


async def test_a_gateway_that_fishes_hears_of_three_committees(visit: Visit) -> None:
    """It plays every trick in turn, and the asker tries again whenever it is offered."""
    meddler, fisher = await Meddler(visit).start(), Fisher()
    script = [*TRICKS, "offers", *["forges output"] * 8, *["says UNAVAILABLE"] * 4]
    is_over = asyncio.Event()

    def fish(poll: Poll) -> Reply:
        # A trick whose reply comes late is lost, so it goes on until it has all that it can get.
        last = "stalls" if len(fisher.shown) >= 3 else "forges output"
        fisher.tricks = (script.pop(0) if script else last,)
        if fisher.tricks == ("stalls",) and not script:
            is_over.set()
        return fisher.say(poll)

    meddler.instead = fish
    await visit.enter()
    await visit.ask(PROMPT)
    while not is_over.is_set():
        if await visit.page.is_visible("#retry"):
            await visit.page.click("#retry")
            await visit.skip_wait()
        await visit.poll_on(1)
    assert len(meddler.holders) == 1
    assert len(fisher.offered) == len(fisher.shown) == 3


async def test_five_sign_ins_and_one_question_draw_two_credits_each_and_spend_one(
    browser: Browser, network: LocalNetwork
) -> None:
    before, blinded = await network.audit(), []
    for number in range(5):
        async with visiting(browser, network) as visit:
            await visit.enter_and_draw()
            if number == 0:
                await visit.ask(PROMPT)
                assert await visit.answer() == expected()
            await visit.poll_on(1)
            blinded += [r.post_data_buffer for r in visit.requests if BATCH_PREFIX in r.url]
    after = await network.audit()
    assert (after.drawn - before.drawn, after.charged - before.charged) == (10, 1)
    assert len(set(filter(None, blinded))) == 5


@known_bug("T-page-2", "a visit took 2 credits")
async def test_a_visit_that_asks_nothing_takes_at_most_one_credit(
    browser: Browser, network: LocalNetwork
) -> None:
    """What it leaves comes back only with its token key's end, and is shared among all groups."""
    before = await network.audit()
    async with visiting(browser, network) as visit:
        await visit.enter_and_draw()
    taken = (await network.audit()).drawn - before.drawn
    assert taken <= 1, f"a visit took {taken} credits"


async def test_a_question_does_not_leave_at_the_moment_of_a_draw(visit: Visit) -> None:
    """With the wall clock stopped, no wait is ever over, however short the lot made it."""

    async def hear_a_reply() -> None:
        """Two moves with none between would be an outage, which starts the wait anew."""
        await visit.poll_on(1)
        meddler.status = GatewayStatus(size := 3 if meddler.status.size == 2 else 2)
        await expect(visit.page.locator("#crowd")).to_contain_text(f"about {size}")

    meddler = await Meddler(visit).start()
    await visit.page.evaluate("Date.now = (stopped => () => stopped + skewMs)(Date.now())")
    await visit.enter()
    await visit.page.fill("#question", PROMPT)
    await visit.page.click("#ask")
    await visit.is_told("Your question leaves in")
    assert not await visit.accessibility_findings()
    await visit.poll_on(3)
    await hear_a_reply()
    assert not meddler.polls
    called = len(visit.requests)
    for _ in range(152 // 8):  # A larger move would be a sleep, which starts the wait anew.
        if not meddler.polls:
            await visit.page.evaluate("skewMs += 8_000")
            await hear_a_reply()
    await visit.page.wait_for_selector("#answer:not(:empty)")
    assert not any(BATCH_PREFIX in request.url for request in visit.requests[called:])


async def test_a_wrong_code_no_credit_and_no_network_are_each_said(visit: Visit) -> None:
    async def is_answered(code: str, words: str) -> None:
        await visit.page.fill("#code", code)
        await visit.page.click("#enter")
        await expect(visit.page.get_by_role("alert")).to_contain_text(words)

    office, group = LocalOffice(visit.network.layout.office), GROUP_NAMES[-2]
    issuer = min(visit.network.layout.nodes.glob("issuer*"))  # Only an issuer may draw.
    async with Store(StoreSettings(str(issuer))) as store:
        await Accounts(store).draw(group, await Accounts(store).balance(group), bytes(32), 0)
    await is_answered("AAAA-BBBB", "know that code")
    assert not await visit.accessibility_findings()
    await visit.page.context.set_offline(True)
    await is_answered(visit.code, "reach the network")
    await visit.page.context.set_offline(False)
    visit.code = office.code_by_group[group]
    await visit.enter()
    await visit.ask(PROMPT)
    await visit.is_told("run out of credit")


async def test_a_network_that_swallows_every_call_is_said_within_10_s(visit: Visit) -> None:
    held: asyncio.Queue[Route] = asyncio.Queue()
    await visit.page.route("**", held.put)
    # A machine with only loopback says that it is offline, which has other words.
    await visit.page.evaluate("void Object.defineProperty(navigator, 'onLine', { value: true })")
    await visit.page.fill("#code", visit.code)
    await visit.page.evaluate(f"{STOPWATCH}, document.getElementById('enter').click()")
    await expect(visit.page.locator("#connection")).to_contain_text("answering")
    assert await visit.page.evaluate("untoldMs") < 10_000


async def test_a_draw_whose_reply_was_lost_is_paid_for_once(visit: Visit) -> None:
    async def lose_reply(route: Route) -> None:
        if route.request.post_data_buffer:
            await route.fetch()
            await route.abort()
        else:  # It only tries the code.
            await route.continue_()

    before = await visit.network.audit()
    await visit.page.route(f"**{BATCH_PREFIX}*", lose_reply)
    await visit.enter()
    await visit.ask(PROMPT)
    await visit.is_told("reach the network")
    await visit.page.unroute_all()
    await visit.page.click("#retry")
    await visit.skip_wait()
    assert await visit.answer() == expected()
    assert (await visit.network.audit()).drawn == before.drawn + 2


@pytest.mark.parametrize("way", ["button", "shift"])
async def test_the_quick_exit_leaves_nothing(visit: Visit, way: str) -> None:
    page = visit.page
    await page.route("https://*.wikipedia.org/", lambda route: route.fulfill(body="elsewhere"))
    await visit.enter()
    await page.locator("#question").press_sequentially("Typing ")
    for _ in range(3):
        await page.keyboard.press("Shift+A")
    assert await page.input_value("#question") == "Typing AAA"
    if way == "button":
        await page.click("#exit")
    else:
        for _ in range(3):
            await page.keyboard.press("Shift")
    await page.wait_for_url("https://en.wikipedia.org/")
    assert not await visit.stored()
    assert not visit.requests[-1].headers.get("referer")
    await page.go_back()
    assert page.url == "about:blank"
    await visit.launch()
    assert not await visit.stored()
    assert await page.input_value("#code") == ""


async def test_the_quick_exit_works_even_in_mid_draw_with_no_way_out(visit: Visit) -> None:
    await visit.page.route("https://*.wikipedia.org/", lambda route: route.fulfill(status=204))
    held: asyncio.Queue[Route] = asyncio.Queue()
    await visit.page.route(f"**{BATCH_PREFIX}*", held.put)
    await visit.page.fill("#code", visit.code)
    await visit.page.click("#enter")
    draw = await held.get()
    await visit.page.click("#exit", no_wait_after=True)
    assert await visit.page.evaluate("document.body.innerHTML") == ""
    await draw.continue_()
    await visit.poll_on(1)
    assert not await visit.stored()


async def test_what_a_local_file_stores_would_be_noticed(visit: Visit) -> None:
    await visit.page.evaluate("localStorage.setItem('wallet', 'planted')")
    assert await visit.stored()


async def test_the_policy_stops_a_call_to_anyone_else(visit: Visit) -> None:
    elsewhere = visit.mirror_url.replace("127.0.0.1", "localhost")
    assert not await visit.page.evaluate(
        "url => fetch(url).then(() => true, () => false)", elsewhere
    )
    await eventually(lambda: visit.errors)
    assert "Content Security Policy" in visit.errors[0]
    await visit.page.goto("about:blank")  # so that no more reports of it come
    visit.errors.clear()


@pytest.mark.parametrize(
    ("device", "words"),
    [
        (
            {"viewport": {"width": 320, "height": 600}, "locale": "es-MX", "color_scheme": "dark"},
            "Listo.",
        ),
        ({"viewport": DESKTOP, "locale": "fr-FR"}, "Finished."),
    ],
)
async def test_a_keyboard_will_do_and_axe_finds_nothing(
    browser: Browser, network: LocalNetwork, device: dict[str, object], words: str
) -> None:
    async def use(*keys: str, then: str) -> None:
        for key in keys:
            is_key = key in ("Tab", "Enter", "Space")
            await (keyboard.press if is_key else keyboard.insert_text)(key)
        await visit.page.wait_for_selector(then)
        assert not await visit.accessibility_findings()
        assert await visit.page.evaluate("document.documentElement.scrollWidth <= innerWidth")

    async with visiting(browser, network, **device) as visit:
        keyboard = visit.page.keyboard
        await use("Tab", "Tab", "Tab", "Tab", then="#code:focus")
        await use(visit.code, "Enter", then="#question:focus")
        await use(PROMPT, "Tab", "Enter", then="#seed")
        await use("Tab", "Space", "Tab", "Tab", "Tab", "7", "Enter", then="#asked")
        await visit.skip_wait()
        await use(then="[data-mood=done]")
        await expect(visit.page.get_by_role("status")).to_contain_text(words)
        assert await visit.answer() == expected(300)
        await use("Tab", "Tab", "Tab", then="#clear:focus")
        await use(*["Tab", "Enter"] * 3, then="[data-text=copyHint]")
        await keyboard.press("Escape")
        await use("Tab", "Enter", then="summary:focus")


async def test_the_language_can_be_changed_at_any_time(visit: Visit) -> None:
    await visit.page.click("#enter")
    await visit.page.select_option("#language", "es")
    await expect(visit.page.get_by_role("alert")).to_have_text("Escribe el código de tu grupo.")
    assert await visit.page.get_attribute("html", "lang") == "es"
    assert not await visit.stored()
