"""What the page says of its cost, its connection and its answer is so."""

import itertools
from http import HTTPStatus

import pytest
from playwright.async_api import expect

from blindpair.issuer.members import code_hash
from blindpair.ops.page import render_launcher
from blindpair.protocol.config import Role
from tests.support.browser import PROMPT, SEED, expected
from tests.support.models import DEFINITION, seed_that_ends
from tests.web.stage import ask_and_get_only, enter, outcome, poll_on, prepare_to_ask, press
from tests.web.test_notices import DICTIONARY, be_offered_parts, one_part_only
from tests.web.test_slips import be_ready, refuse

pytestmark = pytest.mark.asyncio(loop_scope="module")

CODE = "7K2M-9QXD-4TRB-0WCE-H5NA"


async def run_out_of_time(tab):
    await tab.evaluate("steadySkewMs += 60_000")
    await expect(tab.locator("#status")).to_contain_text("The answer is paused")


async def test_a_drawn_credit_is_not_called_free(stage, tab):
    stage.say = refuse
    await enter(tab, stage.launcher())
    await poll_on(stage, 3)
    await prepare_to_ask(tab)
    assert await press(tab, "#ask") == "stillBusy"
    assert len(stage.draws) == 1
    assert "charged" not in await tab.inner_text("#status")


async def test_going_back_to_a_paid_question_draws_no_second_credit(stage, tab):
    await be_ready(stage, tab)
    await ask_and_get_only(stage, tab, 20)
    await run_out_of_time(tab)
    await tab.click("#back")
    await prepare_to_ask(tab, PROMPT, seed=str(SEED))
    stage.say = stage.honest.say
    assert await press(tab, "#ask") == "done"
    assert (len(stage.draws), stage.honest.charges) == (1, 1)


async def test_a_code_may_be_pasted_as_a_messenger_gives_it(stage, tab):
    def check(request):
        is_known = code_hash(request.authorization.removeprefix("Bearer ")) == code_hash(CODE)
        return None if is_known else HTTPStatus.UNAUTHORIZED

    stage.refuse_draw = check
    pasted = [f"\u200e{CODE}\u200b.", f"\u201c{CODE}\u201d"]
    pasted += [f"Code: {CODE}"]
    pasted += [CODE.replace("-", sign) for sign in "\u2013\u00a0\t"]
    for code in (*pasted, CODE[::-1]):
        await enter(tab, stage.launcher(), code)
        await tab.wait_for_selector("#question:visible, #code-problem:not(:empty)")
        assert await tab.is_visible("#question") == (code in pasted), ascii(code)


async def test_lost_gateways_are_said_though_the_relay_still_answers(stage, tab):
    stage.set_rules(deadline_s=500.0)
    await be_ready(stage, tab)
    await ask_and_get_only(stage, tab, 20)
    stage.has_gateways = False
    await expect(tab.locator("#connection")).not_to_be_empty(timeout=40_000)
    await expect(tab.locator("#status")).to_contain_text("The connection was lost")
    stage.has_gateways, stage.say = True, stage.honest.say
    assert await outcome(tab) == "done"
    assert await tab.text_content("#answer") == expected()
    await expect(tab.locator("#connection")).to_be_empty()


async def test_an_answer_that_has_ended_is_not_called_a_start(stage, tab):
    seed = seed_that_ends(DICTIONARY, range(3, 20), 1)
    stage.set_model(DICTIONARY)
    due = stage.honest.rehearse(DICTIONARY, DEFINITION, seed, 100)
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab, DEFINITION, seed=str(seed))
    await ask_and_get_only(stage, tab, 20)
    await expect(tab.locator("#status")).to_contain_text("That is the whole answer")
    await tab.evaluate("steadySkewMs += 60_000")
    assert await outcome(tab) == "done"
    assert await tab.text_content("#answer") == due
    assert not await tab.is_visible("#partial")


async def test_a_pause_counts_down(stage, tab):
    await be_ready(stage, tab)
    await ask_and_get_only(stage, tab, 20)
    await run_out_of_time(tab)
    await tab.evaluate("steadySkewMs += 3_000")
    await expect(tab.locator("#status")).not_to_contain_text("in 10", timeout=40_000)
    await tab.evaluate("steadySkewMs += 7_000")
    await expect(tab.locator("#status")).to_contain_text("Try again now")


async def test_a_doubt_about_credit_is_not_blamed_on_the_connection(stage, tab):
    stage.add_group("desk", Role.ISSUER)
    stage.federation.add(Role.ISSUER, "desk")
    replies = itertools.cycle([HTTPStatus.PAYMENT_REQUIRED, HTTPStatus.SERVICE_UNAVAILABLE])
    stage.refuse_draw = lambda request: next(replies) if request.body else None
    await enter(tab, stage.launcher())
    await tab.wait_for_selector("#question:visible, #code-problem:not(:empty)")
    assert not await tab.text_content("#code-problem")
    await prepare_to_ask(tab)
    assert await press(tab, "#ask") == "creditInDoubt"


async def test_half_of_an_emoji_is_pointed_out(stage, tab):
    await be_ready(stage, tab)
    await tab.evaluate("void (document.getElementById('question').value += '\\ud83d')")
    await tab.click("#ask")
    assert await tab.get_attribute("#question-problem", "data-text") == "brokenSign"


async def test_an_answer_is_still_said_to_come_in_parts_at_the_next_try(stage, tab):
    await be_offered_parts(stage, tab)
    stage.say = one_part_only(stage)
    await tab.click("#in-parts")
    await tab.wait_for_selector('#progress[value="100"]')
    await run_out_of_time(tab)
    said = await tab.evaluate("retry.click(), partial.hidden ? '' : partial.textContent")
    assert "comes in 3 parts" in said


async def test_the_language_that_was_chosen_in_the_launcher_is_kept(stage, tab, tmp_path):
    (file := tmp_path / "lost.html").write_bytes(render_launcher(stage.federation.config, []))
    await tab.goto(file.as_uri())
    await tab.select_option("#language", "es")
    await tab.click("summary")
    await tab.fill("#address", stage.url)
    await tab.click("#retry")
    await tab.wait_for_selector("#code")
    assert await tab.inner_text("#enter") == "Continuar"
