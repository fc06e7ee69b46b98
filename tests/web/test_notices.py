"""What the page must tell an asker: of parts, pauses, pilots and unseen text."""

import re
from collections.abc import Callable

import pytest
from playwright.async_api import Page, expect

from blindpair.model import catalogue, reference, sight
from blindpair.protocol.polls import Poll, Reply, Submit
from blindpair.protocol.tickets import NotNow
from blindpair_lab.cheating.fisher import OFFER, TRICKS
from tests.support.browser import (
    LEAST_LOT,
    MOST_LOT,
    PROMPT,
    SEED,
    ever_told,
    expected,
    fixed_lots,
    look_at,
)
from tests.support.waiting import eventually
from tests.web.stage import Stage, enter, outcome, prepare_to_ask, press, skip_wait

pytestmark = pytest.mark.asyncio(loop_scope="module")

DICTIONARY = catalogue.load("dictionary-0.6")  # Its answer to `SEED` ends after 100 tokens.

# Each time that the page says that it has finished, how far the answer had come.
_RECORD_FINISHES = """() => {
    window.finishes = [];
    const $ = (id) => document.getElementById(id);
    new MutationObserver(() => {
        if ($("status").dataset.mood === "done") finishes.push($("progress").value);
    }).observe($("status"), { attributes: true });
}"""


async def be_offered_parts(stage: Stage, tab: Page) -> None:
    stage.set_model(DICTIONARY)
    stage.honest.fits = 120
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab, PROMPT, length=300, seed=str(SEED))
    await tab.evaluate(_RECORD_FINISHES)
    assert await press(tab, "#ask") == "offerParts"
    await expect(tab.locator("#status")).to_contain_text("in 3 parts")
    assert not stage.honest.charges


def one_part_only(stage: Stage) -> Callable[[Poll], Reply]:
    honest = stage.honest
    return lambda poll: Reply() if honest.accepted and not poll.fetch else honest.say(poll)


async def test_an_answer_in_parts_is_announced_first_and_finished_only_at_its_end(
    stage: Stage, tab: Page
) -> None:
    await be_offered_parts(stage, tab)
    await look_at(tab, "parts-offered")
    stage.say = one_part_only(stage)
    await tab.click("#in-parts")
    await tab.wait_for_selector('#progress[value="100"]')
    await expect(tab.locator("#partial")).to_contain_text("3 parts. It is not finished yet")
    await look_at(tab, "parts-coming")
    stage.say = stage.honest.say
    assert await outcome(tab) == "done"
    assert await tab.text_content("#answer") == reference.answer(DICTIONARY, PROMPT, SEED, 300)
    assert set(await tab.evaluate("finishes")) == {300}
    await expect(tab.locator("#partial")).to_be_hidden()
    lengths = [submit.ticket.length for submit in stage.honest.accepted.values()]
    assert (lengths, stage.honest.charges, len(stage.draws)) == ([300, 200, 100], 1, 1)


async def test_the_asker_may_choose_a_shorter_answer(stage: Stage, tab: Page) -> None:
    await be_offered_parts(stage, tab)
    await expect(tab.locator("#shorter")).to_contain_text("33%")
    assert await press(tab, "#shorter") == "cut"
    assert await tab.text_content("#answer") == reference.answer(DICTIONARY, PROMPT, SEED, 100)
    assert (len(stage.honest.accepted), len(stage.draws)) == (1, 1)


async def test_a_part_that_no_other_follows_is_not_called_the_answer(
    stage: Stage, tab: Page
) -> None:
    await be_offered_parts(stage, tab)
    stage.say = one_part_only(stage)
    await tab.click("#in-parts")
    await tab.wait_for_selector('#progress[value="100"]')
    await tab.evaluate("steadySkewMs += 60_000")
    assert await outcome(tab) == "paused"
    assert "try again in 10 s" in await ever_told(tab)  # It counts down from there.
    await expect(tab.locator("#announcement")).to_contain_text("try again in 10")
    await expect(tab.locator("#partial")).to_contain_text("only the start of the answer")
    await look_at(tab, "paused")
    assert not await tab.evaluate("finishes")

    stage.say = stage.honest.say
    assert await press(tab, "#retry") == "done"
    assert await tab.text_content("#answer") == reference.answer(DICTIONARY, PROMPT, SEED, 300)
    assert (len(stage.honest.accepted), stage.honest.charges) == (3, 1)


@pytest.mark.parametrize("lot", [LEAST_LOT, MOST_LOT])
async def test_a_pause_for_the_next_ticket_says_how_long_it_is(
    stage: Stage, tab: Page, lot: float
) -> None:
    """Other gateways have used the tickets that are open. Then the device sleeps.

    The lot decides whether the session outlasts that sleep.
    """

    def refuse(poll: Poll) -> Reply:
        refusals.extend([poll.step] if isinstance(poll.step, Submit) else [])
        return Reply(None, NotNow(8, 120) if isinstance(poll.step, Submit) else OFFER)

    refusals: list[Submit] = []
    stage.say = refuse
    await tab.add_init_script(fixed_lots(lot))
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab, PROMPT, seed=str(SEED))
    await tab.click("#ask")
    await skip_wait(tab)
    await eventually(lambda: any(each.ticket.number for each in refusals))  # so it has heard one
    await tab.evaluate("steadySkewMs += 130_000")
    assert await outcome(tab) == "pausedLong"
    await expect(tab.locator("#status")).to_contain_text(re.compile("try again in [23] minutes"))
    stage.say = stage.honest.say
    assert await press(tab, "#retry") == "done"
    assert await tab.text_content("#answer") == expected()
    assert len(stage.draws) == 1


@pytest.mark.parametrize("is_pilot", [False, True])
async def test_a_pilot_is_said_not_to_be_private(stage: Stage, tab: Page, is_pilot: bool) -> None:
    stage.set_rules(is_pilot=is_pilot)
    await tab.goto(stage.launcher())
    await tab.wait_for_selector("#code")
    welcome = await tab.inner_text("#welcome")
    assert ("Too few groups" in welcome) == is_pilot
    assert ("Ask in private" in welcome) == ("No one else sees" in welcome) == (not is_pilot)
    await look_at(tab, f"welcome-{is_pilot=}")
    await enter(tab, stage.launcher())
    await tab.wait_for_selector("#question:focus")
    assert ("is not private" in await tab.inner_text("#compose")) == is_pilot


async def test_text_that_the_model_cannot_see_or_spell_is_said(stage: Stage, tab: Page) -> None:
    stage.set_model(DICTIONARY)
    await enter(tab, stage.launcher())
    out_of_sight, unspelt = tab.locator("#out-of-sight"), tab.locator("#unspelt")
    await tab.fill("#question", "Can he change the locks?")
    await expect(out_of_sight.or_(unspelt).filter(visible=True)).to_have_count(0)
    prompt = "My landlord says that he will change the locks tomorrow. " * 10 + "房东"
    await tab.fill("#question", prompt)
    unseen = sight.unseen(DICTIONARY.alphabet, sight.reach(DICTIONARY), prompt)
    await expect(out_of_sight).to_contain_text(f"last {len(prompt) - unseen.first_bytes} letters")
    await expect(unspelt).to_contain_text("blanks: 2.")
    await look_at(tab, "unseen")


async def test_it_is_said_of_a_model_that_comes_after_the_last_key(stage: Stage, tab: Page) -> None:
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab, "房东")
    await expect(tab.locator("#unspelt")).to_be_hidden()
    stage.amend(DICTIONARY)
    await expect(tab.locator("#unspelt")).to_be_visible()
    await expect(tab.locator("#plain")).to_be_visible()


async def test_it_is_said_of_a_model_that_comes_while_the_question_waits(
    stage: Stage, tab: Page
) -> None:
    stage.say = TRICKS["says BUSY"]
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab, "房东", seed=str(SEED))  # With some, the answer would end.
    assert await press(tab, "#ask") == "stillBusy"
    await expect(tab.locator("#asked-unspelt")).to_be_hidden()
    stage.amend(DICTIONARY)
    await eventually(lambda: len(stage.models_fetched) > 1)
    stage.say = stage.honest.say
    assert await press(tab, "#retry") == "cut"
    assert await tab.text_content("#answer") == reference.answer(DICTIONARY, "房东", SEED, 100)
    await expect(tab.locator("#asked-unspelt").filter(visible=True)).to_contain_text("blanks: 2.")
    await look_at(tab, "unseen-in-the-answer")
