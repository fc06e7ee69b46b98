"""A conversation stays readable, and what the page says of it is so."""

from http import HTTPStatus

import pytest
from playwright.async_api import expect

from blindpair.model import catalogue, reference
from tests.support.browser import PROMPT, SEED, ever_told, expected, look_at, tap
from tests.support.models import DEFINITION, seed_that_ends
from tests.web.stage import ANSWERED, ask_and_get_only, enter, outcome, prepare_to_ask, press
from tests.web.test_notices import DICTIONARY, be_offered_parts, one_part_only
from tests.web.test_slips import be_ready

pytestmark = pytest.mark.asyncio(loop_scope="module")

SMALLEST_PHONE = {"width": 320, "height": 568}
SENTENCE = "My landlord says that he will change the locks tomorrow. "

_IS_UNCOVERED = """(part) => {
    const { left, right, top, bottom } = part.getBoundingClientRect();
    return [left + 8, right - 8].every((x) =>
        [top + 4, bottom - 4].every((y) => part.contains(document.elementFromPoint(x, y))));
}"""


async def sees(tab, *parts):
    return all([await tab.locator(part).evaluate(_IS_UNCOVERED) for part in parts])


async def test_it_stays_until_it_is_cleared(stage, tab):
    await be_ready(stage, tab)
    assert await press(tab, "#ask") == "done"
    await tab.click("#follow-up")
    await expect(tab.locator("#transcript .asked")).to_have_text(PROMPT)
    await expect(tab.locator("#transcript .answer")).to_be_in_viewport()
    await look_at(tab, "following-up")
    await tab.click("#start-afresh")  # That leaves it out of the prompt, and not off the screen.
    await prepare_to_ask(tab, "<b>why</b>", seed=str(SEED))
    assert await press(tab, "#ask") == "done"
    await look_at(tab, "followed-up")
    await tab.click("#follow-up")
    second = reference.answer(catalogue.load("tiny"), "<b>why</b>", SEED, 100)
    shown = await tab.locator("#transcript :is(.asked, .answer)").all_text_contents()
    assert shown == [PROMPT, expected(), "<b>why</b>", second]
    await tab.click("#hide")
    assert "casero" not in await tab.inner_text("body")
    await tab.click("#show")
    await tab.click("#clear-all")
    assert "casero" not in await tab.content()
    await expect(tab.locator("#follows, #clear-all").filter(visible=True)).to_have_count(0)


async def test_a_follow_up_says_how_much_of_the_chat_will_be_read(stage, tab):
    seed = seed_that_ends(DICTIONARY, range(3, 20), 1)
    stage.set_model(DICTIONARY)
    stage.honest.rehearse(DICTIONARY, DEFINITION, seed, 100)
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab, DEFINITION, seed=str(seed))
    assert await press(tab, "#ask") == "done"
    await tab.click("#follow-up")
    said = []
    for length in range(4, 200, 4):
        await tab.fill("#question", (SENTENCE * 4)[:length])
        phrase = await tab.get_attribute("#follows-text", "data-text")
        said.append((phrase, await tab.is_visible("#out-of-sight")))
    assert [*dict.fromkeys(said)] == [
        ("follows", False),
        ("followsPart", False),
        ("followsNone", False),
        ("followsNone", True),
    ]


async def test_a_letter_need_not_be_cut_where_the_model_would_not_read_it(stage, tab):
    letter = SENTENCE * 30 + "It\u2019s my home."
    stage.set_model(DICTIONARY)
    due = stage.honest.rehearse(DICTIONARY, letter.encode()[-924:].decode(), SEED, 100)
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab, letter, seed=str(SEED))
    await expect(tab.locator("#out-of-sight")).to_be_visible()
    await expect(tab.locator("#unspelt")).to_be_hidden()
    await expect(tab.locator("#question-problem")).to_be_empty()
    await press(tab, "#ask")
    assert await tab.text_content("#answer") == due
    assert due == reference.answer(DICTIONARY, letter[-400:].replace("\u2019", "'"), SEED, 100)
    await expect(tab.locator("#asked-out-of-sight")).to_be_visible()


async def test_an_answer_that_its_length_cut_says_so_and_can_go_on(stage, tab):
    def is_cut(seed):
        tokens = DICTIONARY.alphabet.encode(PROMPT, 100)
        made = reference.continuation(DICTIONARY, tokens, reference.draws(seed, 100))
        return all(DICTIONARY.alphabet.spelling[token] for token in made)

    seed = next(filter(is_cut, range(100)))
    stage.set_model(DICTIONARY)
    start = stage.honest.rehearse(DICTIONARY, PROMPT, seed, 100)
    rest = stage.honest.rehearse(DICTIONARY, PROMPT + start, seed + 1, 100)
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab, PROMPT, seed=str(seed))
    assert await press(tab, "#ask") == "cut"
    assert await tab.text_content("#answer") == start
    await look_at(tab, "cut")
    assert await press(tab, "#go-on") in ANSWERED
    assert await tab.text_content("#answer") == start + rest
    assert stage.honest.charges == 2


async def test_she_is_asked_again_before_more_parts_than_she_agreed_to(stage, tab):
    await be_offered_parts(stage, tab)
    stage.honest.fits = 60
    assert await press(tab, "#in-parts") == "offerMoreParts"
    await expect(tab.locator("#status")).to_contain_text("in 6 parts")
    assert not stage.honest.charges


async def test_and_so_she_is_in_mid_answer_on_the_same_credit(stage, tab):
    await be_offered_parts(stage, tab)
    stage.say = one_part_only(stage)
    await tab.click("#in-parts")
    await tab.wait_for_selector('#progress[value="100"]')
    stage.honest.fits, stage.say = 60, stage.honest.say
    assert await outcome(tab) == "offerMoreParts"
    await expect(tab.locator("#status")).to_contain_text("in 4 parts")
    assert len(stage.honest.accepted) == 1
    await press(tab, "#in-parts")
    assert await tab.get_attribute("#status", "data-mood") == "done"
    assert (len(stage.honest.accepted), stage.honest.charges) == (5, 1)


async def test_no_volunteer_is_blamed_for_an_attempt_that_was_lost(stage, tab):
    """The page cannot know whose fault that was."""
    await be_ready(stage, tab)
    await ask_and_get_only(stage, tab, 20)
    stage.honest.lost.update(stage.honest.accepted)
    stage.say = stage.honest.say
    assert await outcome(tab) == "done"
    assert "interrupted" in await ever_told(tab)
    assert "volunteer" not in await ever_told(tab)


async def test_a_revoked_code_can_be_replaced_and_the_question_is_kept(stage, tab):
    def take_only_the_new(request):
        return None if request.authorization == "Bearer NEW" else HTTPStatus.UNAUTHORIZED

    stage.refuse_draw = lambda request: take_only_the_new(request) if request.body else None
    await be_ready(stage, tab)
    stage.refuse_draw = take_only_the_new
    assert await press(tab, "#ask") == "revoked"
    await look_at(tab, "revoked")
    await tab.click("#new-code")
    await tap(tab, "#code-back")
    await tab.click("#new-code")
    await tab.fill("#code", "WRONG")
    await tap(tab, "#enter")
    await expect(tab.locator("#code-problem")).to_contain_text("know that code")
    await tab.fill("#code", "NEW")
    await tap(tab, "#enter")
    await tab.wait_for_selector("[data-mood=done]")
    assert await tab.text_content("#answer") == expected()


async def test_on_the_smallest_phone_in_spanish_the_form_and_its_errors_are_in_view(stage, tab):
    await tab.set_viewport_size(SMALLEST_PHONE)
    await enter(tab, stage.launcher())
    await tab.wait_for_selector("#crowd[data-text=alone]")
    await look_at(tab, "smallest")
    await tab.select_option("#language", "es")
    assert await sees(tab, "#question", "#ask")
    await prepare_to_ask(tab, seed="siete")
    await tab.click("#ask")
    assert await sees(tab, "#seed", "#seed-problem")
    await look_at(tab, "smallest-bad-seed")
    await tab.fill("#question", "")
    await tab.click("#ask")
    assert await sees(tab, "#question", "#question-problem")
