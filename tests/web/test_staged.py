"""The page in Chromium, against servers that lie and an asker who changes her mind."""

import asyncio
import contextlib

import pytest
from playwright.async_api import Error, Page

from blindpair.net import http
from blindpair.protocol.assignment import Committee
from blindpair.protocol.ohttp import RELAY_PREFIX
from blindpair.protocol.patches import PATCH_PATH
from blindpair.protocol.polls import Ask, GatewayStatus, Poll, Reason, Refusal, Reply
from blindpair.protocol.roster import CERTIFICATE_PATH, MAX_ROSTER_BYTES, MIRROR_PATH
from blindpair_lab.local import control
from tests.support.browser import PROMPT, Meddler, expected, tap, visiting
from tests.support.known_bugs import known_bug
from tests.support.network import LocalNetwork
from tests.support.waiting import eventually
from tests.web.stage import (
    Stage,
    ask_and_get_only,
    enter,
    outcome,
    prepare_to_ask,
    press,
    skip_wait,
)

pytestmark = pytest.mark.asyncio(loop_scope="module")


async def test_one_gateway_cannot_cut_an_answer_that_is_then_called_finished(
    tab: Page, network: LocalNetwork
) -> None:
    """It says that only 16 tokens would fit. The page must not settle for those."""

    def say_too_long(poll: Poll) -> Reply | None:
        is_long = isinstance(poll.step, Ask) and poll.step.answer_length > 16 and not poll.fetch
        return Reply(None, Refusal(Reason.TOO_LONG, 1, 16)) if is_long else None

    async with visiting(tab.context.browser, network) as visit:  # type: ignore[arg-type]
        meddler = await Meddler(visit).start()
        meddler.instead = say_too_long
        await visit.enter()
        await visit.ask(PROMPT, length=300)
        await visit.page.wait_for_selector("[data-mood=done], [data-mood=failed]")
        status = await visit.page.text_content("#status")
        answer = await visit.page.text_content("#answer")
    if "Finished" in status:  # type: ignore[operator]
        assert answer == expected(300), f"{len(answer)} of 300 letters, under {status!r}"  # type: ignore[arg-type]


async def test_the_only_relay_cannot_have_the_page_ask_in_a_past_epoch(
    stage: Stage, tab: Page
) -> None:
    """It withholds the next roster, but cannot hide the gateway's word that there is one."""
    epochs: set[int] = set()

    def note_epoch(poll: Poll) -> Reply:
        epochs.update([poll.step.epoch] if isinstance(poll.step, Ask) else [])
        return stage.honest.say(poll)

    stage.set_rules(poll_period_s=0.5, deadline_s=60.0)
    stage.say, stage.status = note_epoch, GatewayStatus(epoch=stage.epoch + 1)
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab)
    await tab.click("#ask")
    await skip_wait(tab)
    await tab.wait_for_selector("#status [data-text=sending]")
    polled = len(stage.polls)
    await eventually(lambda: len(stage.polls) > polled + 4)
    assert not epochs
    stage.epoch += 1
    await tab.wait_for_selector("[data-mood=done]")
    assert epochs == {stage.epoch}


async def test_the_next_listing_comes_as_a_patch_and_a_later_one_whole(
    stage: Stage, tab: Page
) -> None:
    def downloads() -> list[str]:
        return [call.path for call in stage.calls if call.path in (MIRROR_PATH, PATCH_PATH)]

    await enter(tab, stage.launcher())
    await eventually(downloads)
    stage.epoch += 1
    await eventually(lambda: PATCH_PATH in downloads())
    stage.epoch += 2
    await eventually(lambda: len(downloads()) >= 4)
    assert downloads() == [MIRROR_PATH, PATCH_PATH, PATCH_PATH, MIRROR_PATH]


async def test_one_relay_cannot_crash_the_page(stage: Stage, tab: Page) -> None:
    """Its roster is 2,000 nested array headers, each of which claims 16 MB."""
    size = MAX_ROSTER_BYTES - 1
    bomb = ((b"\xdd" + size.to_bytes(4)) * 2000).ljust(size, b"\xc0")

    async def lie(_: http.Request) -> http.Reply:
        return http.Reply(bomb, "application/octet-stream")

    crashed = asyncio.Event()
    tab.on("crash", lambda _: crashed.set())
    routes = [http.Route("GET", path, lie) for path in (MIRROR_PATH, CERTIFICATE_PATH)]
    async with http.serve("127.0.0.1", 0, routes) as port:
        stage.name_relays(stage.url, f"http://127.0.0.1:{port}")  # The first is honest.
        await enter(tab, stage.launcher())
        try:
            await tab.wait_for_selector("#question:focus", timeout=120_000)
        except Exception as error:
            pytest.fail(f"crashed: {crashed.is_set()}; {str(error).splitlines()[0]}")


async def test_a_full_storage_costs_one_credit_at_most(stage: Stage, tab: Page) -> None:
    """A token that cannot be stored must not be drawn again and again."""
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab)
    assert await press(tab, "#ask") == "done"
    await tab.evaluate("""
        for (let size = 2 ** 22, n = 0; size; )
            try { localStorage.setItem(n++, "x".repeat(size)); } catch { size >>= 1; }""")
    before = len(stage.draws)
    await enter(tab, stage.launcher())
    await tab.fill("#question", "why")
    await asyncio.sleep(15)
    assert len(stage.draws) - before <= 1, f"{len(stage.draws) - before} credits drawn in 15 s"


async def test_two_tabs_never_hold_the_same_token(stage: Stage, tab: Page) -> None:
    """If they did, both could take it at the same instant."""
    await enter(tab, stage.launcher())
    await tab.fill("#question", "why")
    await enter(other := await tab.context.new_page(), stage.launcher())
    await other.fill("#question", "why")
    await eventually(lambda: len(stage.draws) == 2)


async def test_a_cleared_question_cannot_be_brought_back(stage: Stage, tab: Page) -> None:
    """The guide says that Clear erases it. Whoever has the device next presses Undo, then Redo."""
    await enter(tab, stage.launcher())
    await tab.wait_for_selector("#question:focus")
    await tab.keyboard.insert_text("He hits me")  # as a phone's keyboard, or pasting, does
    await tab.click("#ask")
    await tap(tab, "#clear")
    assert await tab.input_value("#question") == ""
    await tab.keyboard.press("Control+z")
    await tab.keyboard.press("Control+y")
    assert "hits" not in await tab.input_value("#question")


async def test_a_mirrors_address_opens_no_page_that_takes_a_code(
    tab: Page, network: LocalNetwork
) -> None:
    """If that way in worked, a lying mirror would look like an honest one, and read questions."""
    with contextlib.suppress(Error):  # A download is no page.
        await tab.goto(str(control.status(network.layout).page_url))
    assert not await tab.is_visible("#code")


@known_bug("C13", r"the same words were offered to \d+ committees")
async def test_a_page_that_is_opened_again_names_no_more_committees(
    stage: Stage, tab: Page
) -> None:
    """A gateway refuses each committee in turn, and the asker reloads and types the same."""
    offered: list[Committee] = []

    def refuse(poll: Poll) -> Reply:
        offered.extend([poll.step.committee] if isinstance(poll.step, Ask) else [])
        return Reply(None, Refusal(Reason.UNAVAILABLE, 3600))

    stage.set_rules(poll_period_s=0.3, deadline_s=60.0)
    stage.say = refuse
    for _ in range(3):
        await enter(tab, stage.launcher())
        await prepare_to_ask(tab)
        assert await press(tab, "#ask") == "stillBusy"
    assert len(set(offered)) <= 3, f"the same words were offered to {len(set(offered))} committees"


async def fail_once(stage: Stage, tab: Page) -> None:
    """The question is charged, and gets only the start of its answer."""
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab)
    await ask_and_get_only(stage, tab, 20)
    await tab.evaluate("steadySkewMs += 60_000")
    assert await outcome(tab) == "paused"
    assert stage.honest.charges == 1


async def charges_once_answered(stage: Stage, tab: Page) -> int:
    stage.say, stage.honest.pace = stage.honest.say, 100
    assert await press(tab, "#ask") == "done"
    return stage.honest.charges


async def test_a_failed_question_that_is_edited_back_continues_on_its_credit(
    stage: Stage, tab: Page
) -> None:
    await fail_once(stage, tab)
    await tab.click("#back")
    await tab.check("#wait-for-crowd")
    await tab.uncheck("#wait-for-crowd")
    await tab.fill("#question", "why not")
    await tab.fill("#question", "why")
    assert await charges_once_answered(stage, tab) == 1


async def test_the_words_of_a_cleared_question_do_not_bring_its_answer_back(
    stage: Stage, tab: Page
) -> None:
    """Whoever has the device next could test a guess at them."""
    await fail_once(stage, tab)
    await tab.click("#retry")
    await tap(tab, "#clear")
    await tab.fill("#question", "why")
    await charges_once_answered(stage, tab)
    first, *_, last = stage.honest.draws
    assert len(last) == len(first)
    assert last != first


async def test_a_failed_question_keeps_its_credit_when_another_is_cleared(
    stage: Stage, tab: Page
) -> None:
    await fail_once(stage, tab)
    await tab.click("#back")
    await tab.fill("#question", "why not")
    assert await charges_once_answered(stage, tab) == 2
    await tab.click("#clear")
    await tab.fill("#question", "why")
    assert await charges_once_answered(stage, tab) == 2
    first, *_, last = stage.honest.draws
    assert len(last) == len(first)  # Nor does its old answer come back.
    assert last != first


async def test_a_visit_that_gives_up_wastes_one_credit_at_most(stage: Stage, tab: Page) -> None:
    """Every box is ticked."""
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab)
    for box in await tab.locator("#options [type=checkbox]:visible").all():
        await box.check()
    await tab.click("#ask")
    await tab.wait_for_selector("[data-mood=waiting]")
    await tap(tab, "#clear")
    wasted = len(stage.draws) - stage.honest.charges
    assert wasted <= 1, f"{wasted} credits were drawn for nothing"


async def test_the_page_sends_the_longest_prompt(stage: Stage, tab: Page) -> None:
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab, "x" * 6145)
    assert await tab.get_attribute("#question", "aria-invalid") == "true"
    await prepare_to_ask(tab, "x" * 6144)
    await press(tab, "#ask")
    assert await tab.get_attribute("#status", "data-mood") == "done"
    (submit,) = stage.honest.accepted.values()
    assert submit.question.manifest.terms.job.input_length == 6144


async def test_no_poll_needs_a_preflight(
    stage: Stage, tab: Page, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It would double the calls. If the browser kept one, a relay could mark it by its lifetime."""
    methods: list[bytes] = []
    route = http._Server.route

    def note_method(server: http._Server, method: bytes, path: str) -> http.Route:
        methods.extend([method] if path.startswith(RELAY_PREFIX) else [])
        return route(server, method, path)

    monkeypatch.setattr(http._Server, "route", note_method)
    await enter(tab, stage.launcher())
    await eventually(lambda: methods.count(b"POST") >= 3)
    assert methods.count(b"OPTIONS") == 0
