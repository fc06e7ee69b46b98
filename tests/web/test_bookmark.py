"""The way in with no saved file, in Chromium, Firefox and WebKit. No real iPhone was tried."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import pytest
from msgspec.structs import replace

from blindpair.mirror import editions
from blindpair.model import catalogue
from blindpair.net import http
from blindpair.ops.page import render_bookmark
from blindpair.protocol.launching import LAUNCHER_PREFIX, PROOF_PATH
from tests.support.browser import SEED
from tests.support.drivers import Driver
from tests.support.federation import Federation
from tests.support.mirrors import mirror_of
from tests.web.stage import Stage

pytestmark = pytest.mark.asyncio(loop_scope="module")

NOBODY = "http://127.0.0.1:1"
CHANGED = editions.newest() + b"<script>isFooled = true</script>"
LETTER = "Dear tenant,\n\n" + "You must leave by Friday \u2013 the locks will be changed. " * 30
IS_OPEN = "$('welcome')?.hidden === false"
IS_REFUSED = "document.body?.innerText.includes('tell your group')"


@contextlib.asynccontextmanager
async def other_mirror(reply: bytes | None) -> AsyncIterator[tuple[str, list[str]]]:
    """Yields its URL and the calls that it got. With no reply, it keeps each caller waiting."""
    calls: list[str] = []

    async def note(request: http.Request) -> http.Reply:
        calls.append(request.path)
        if reply is None:
            await asyncio.Event().wait()
        return http.Reply(reply or b"", "text/html")

    routes = [http.Route("GET", path, note) for path in ("/", PROOF_PATH, LAUNCHER_PREFIX + "*")]
    async with http.serve("127.0.0.1", 0, routes, limits=http.Limits(step_s=3600)) as port:
        yield f"http://127.0.0.1:{port}", calls


async def test_a_bookmark_leads_to_the_answer_to_a_letter_and_a_follow_up_beneath_it(
    stage: Stage, driver: Driver
) -> None:
    """A `data:` page has no WebCrypto, and no origin for its workers."""
    tiny, then = catalogue.load("tiny"), "And my deposit?"
    first = stage.honest.rehearse(tiny, LETTER, SEED, 100)
    chat = f"user: {LETTER}\nassistant: {first}\nuser: {then}\nassistant: "
    second = stage.honest.rehearse(tiny, chat, SEED, 100)
    await driver.open_afresh(stage.bookmark())
    await driver.until(IS_OPEN)
    await driver.evaluate("$('code').value = 'code', $('enter').click()")
    await driver.ask(LETTER, SEED)
    assert await driver.answer() == first
    await driver.evaluate("$('follow-up').click()")
    await driver.ask(then, SEED)
    assert await driver.answer() == second
    earlier = "document.querySelector('#transcript .answer')"
    assert await driver.evaluate(f"{earlier}.textContent") == first
    assert await driver.evaluate(
        f"0 < {earlier}.offsetTop && {earlier}.offsetTop < $('asked').offsetTop"
    )
    assert await driver.evaluate("document.documentElement.scrollWidth <= innerWidth")


async def test_a_changed_launcher_does_not_run_and_the_screen_says_what_to_do(
    stage: Stage, driver: Driver
) -> None:
    async with other_mirror(CHANGED) as (liar, calls):
        await driver.open_afresh(stage.bookmark(liar, NOBODY))
        await driver.until(IS_REFUSED)
    assert calls
    assert "avisa a tu grupo" in await driver.evaluate("document.body.innerText")
    assert not await driver.evaluate("globalThis.isFooled || $('exit')")


async def test_nor_does_it_run_from_a_bookmark_whose_hash_was_damaged_in_a_message(
    stage: Stage, driver: Driver
) -> None:
    """A browser checks nothing at all if it cannot parse the hash."""
    async with other_mirror(CHANGED) as (liar, _):
        for damaged in ("sha256-%20", "sha265-", "sha256-%E2%80%8B"):
            await driver.open_afresh(stage.bookmark(liar).replace("sha256-", damaged))
            await driver.until(f"globalThis.isFooled || {IS_REFUSED}")
            assert not await driver.evaluate("globalThis.isFooled")


async def test_it_goes_on_to_the_next_mirror_and_tells_of_a_former_one(
    stage: Stage, driver: Driver
) -> None:
    async with other_mirror(CHANGED) as (liar, calls):
        await driver.open_afresh(stage.bookmark(liar, NOBODY, stage.url))
        await driver.until("$('old-file')?.offsetHeight")
    assert len(calls) == 1
    assert not await driver.evaluate("globalThis.isFooled")


@pytest.mark.parametrize("driver", ["webkit"], indirect=True)
async def test_it_gives_up_on_a_mirror_that_never_answers(stage: Stage, driver: Driver) -> None:
    async with other_mirror(None) as (silent, calls):
        await driver.open_afresh(stage.bookmark(silent, stage.url))
        await driver.until(IS_OPEN)
    assert calls


async def test_only_one_mirror_sees_the_address_and_a_reload_checks_afresh(
    stage: Stage, driver: Driver
) -> None:
    async with other_mirror(CHANGED) as (spare, calls):
        await driver.open_afresh(stage.bookmark(stage.url, spare))
        for _ in range(2):
            await driver.until(IS_OPEN)
            await driver.evaluate("$('welcome').remove()")
            await driver.reload()
        await driver.until(IS_OPEN)
    assert [call.path for call in stage.calls].count(PROOF_PATH) == 3
    assert not calls
    assert not await driver.evaluate("$('old-file').offsetHeight")
    assert await driver.evaluate("$('helpline').href") == "tel:02079460000"


async def test_it_runs_no_page_that_the_registries_endorse_and_the_groups_did_not_sign(
    stage: Stage, driver: Driver
) -> None:
    stage.federation.config = replace(stage.federation.config, page=bytes(32))
    await driver.open_afresh(stage.bookmark())
    await driver.until("document.body?.dataset.state === 'changed'")


async def test_it_runs_no_other_federations_page(stage: Stage, driver: Driver) -> None:
    await driver.open_afresh(render_bookmark(Federation().config, [stage.url]))
    await driver.until("document.body?.dataset.state === 'changed'")


async def test_the_screen_is_not_blank_after_a_site_that_forbids_scripts(
    stage: Stage, driver: Driver
) -> None:
    """WebKit holds a bookmark to the policy of whatever the tab showed before."""
    strict = b"<meta http-equiv=Content-Security-Policy content=\"default-src 'none'\">"
    async with mirror_of(strict, b"") as site:
        await driver.open(site)
    await driver.open(stage.bookmark())
    await driver.until(f"{IS_OPEN} || {IS_REFUSED}")
