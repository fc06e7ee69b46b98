"""Nothing that was paid for is erased unasked, and the page's words fit what is on the screen."""

import re
from http import HTTPStatus

import pytest
from playwright.async_api import expect

from blindpair.model import catalogue
from blindpair.protocol.polls import Reply
from tests.support.browser import PROMPT, SEED, expected, look_at, tap
from tests.support.models import DEFINITION, seed_that_ends
from tests.support.waiting import eventually
from tests.web.stage import ask_and_get_only, enter, outcome, poll_on, prepare_to_ask, press
from tests.web.test_conversation import SENTENCE
from tests.web.test_first_word import arrive, pass_time
from tests.web.test_notices import DICTIONARY
from tests.web.test_slips import be_ready, refuse
from tests.web.test_true_words import CODE, run_out_of_time

pytestmark = pytest.mark.asyncio(loop_scope="module")


async def follow_up(stage, tab):
    await be_ready(stage, tab)
    assert await press(tab, "#ask") == "done"
    await tab.click("#follow-up")
    await prepare_to_ask(tab, "And then?")


async def test_stopping_a_follow_up_keeps_the_earlier_answers_and_the_question(stage, tab):
    await follow_up(stage, tab)
    stage.honest.pace = 0
    await tab.click("#ask")
    await expect(tab.locator("#back")).to_have_text("Stop")
    await expect(tab.locator("#clear")).to_have_text("Clear the conversation")
    await look_at(tab, "stopping")
    await tap(tab, "#back")
    await expect(tab.locator("#question")).to_have_value("And then?")
    assert await tab.locator("#transcript .answer").all_text_contents() == [expected()]


async def test_a_question_that_stop_gave_back_costs_nothing_more(stage, tab):
    await be_ready(stage, tab)
    pace, stage.honest.pace = stage.honest.pace, 0
    await tab.click("#ask")
    await tab.wait_for_selector("#status-text[data-text=accepted]")
    await eventually(lambda: stage.honest.accepted)
    await poll_on(stage, 3)
    await tap(tab, "#back")
    stage.honest.pace = pace
    await tap(tab, "#ask")
    assert await outcome(tab) == "done"
    await expect(tab.locator("#answer")).to_have_text(expected())
    assert (len(stage.honest.accepted), stage.honest.charges) == (1, 1)


async def test_stopping_keeps_as_much_of_the_answer_as_has_come(stage, tab):
    await be_ready(stage, tab)
    await ask_and_get_only(stage, tab, 20)
    await tap(tab, "#back")
    assert await tab.locator("#transcript .answer").all_text_contents() == [expected()[:20]]
    await expect(tab.locator("#transcript")).to_contain_text("only the start")


async def test_an_ended_answer_is_finished_and_its_follow_up_waits_for_the_padding(stage, tab):
    seed = seed_that_ends(DICTIONARY, range(3, 20), 1)
    stage.set_model(DICTIONARY)
    stage.set_rules(deadline_s=600.0)
    due = stage.honest.rehearse(DICTIONARY, DEFINITION, seed, 100)
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab, DEFINITION, seed=str(seed))
    await ask_and_get_only(stage, tab, 20)
    await expect(tab.locator("#status")).to_contain_text("Finished.")
    await tap(tab, "#follow-up")
    assert await tab.locator("#transcript .answer").all_text_contents() == [due]
    await expect(tab.locator("#transcript .note")).to_have_count(0)
    await prepare_to_ask(tab, "And then?")
    await tab.click("#ask")
    await poll_on(stage, 12)
    assert len(stage.honest.accepted) == 1
    stage.say = stage.honest.say
    await outcome(tab)
    assert len(stage.honest.accepted) == 2


async def test_it_then_waits_as_long_again_as_it_took_to_write(stage, tab):
    seed = seed_that_ends(DICTIONARY, range(3, 20), 1)
    stage.set_model(DICTIONARY)
    stage.set_rules(deadline_s=600.0)
    stage.honest.rehearse(DICTIONARY, DEFINITION, seed, 100)
    await arrive(stage, tab)
    await prepare_to_ask(tab, DEFINITION, seed=str(seed))
    honest = stage.honest.say
    stage.say = lambda poll: Reply() if poll.fetch and poll.fetch.index >= 20 else honest(poll)
    await tab.click("#ask")  # The clock must not move until the end has been shown.
    await tab.wait_for_selector('#progress[value="20"]')
    await tap(tab, "#follow-up")
    await pass_time(stage, tab, 40)
    await tab.fill("#question", "And then?")
    await tab.check("#take-time")
    await tab.click("#ask")
    await pass_time(stage, tab, 8)
    stage.say = honest
    await expect(tab.locator("#status")).to_contain_text("leaves in 40 s")
    for left_s, step_s in ((32, 8), (24, 8), (16, 8), (8, 8), (1, 7)):
        await pass_time(stage, tab, step_s)  # Two steps that it sees as one would be a sleep.
        await expect(tab.locator("#status")).to_contain_text(f"leaves in {left_s} s")
    await poll_on(stage, 4)
    assert len(stage.honest.accepted) == 1
    await pass_time(stage, tab, 2)
    await eventually(lambda: len(stage.honest.accepted) == 2)


async def test_half_an_answer_keeps_its_note_while_the_rest_waits(stage, tab):
    honest, stage.honest.pace = stage.honest.say, 10
    stage.say = lambda poll: Reply() if poll.fetch and poll.fetch.index >= 10 else honest(poll)
    await arrive(stage, tab)
    await tab.fill("#question", PROMPT)
    await tab.click("#ask")
    await tap(tab, "#hurry")
    await tab.wait_for_selector('#progress[value="10"]')
    await run_out_of_time(tab)
    await tab.evaluate("skewMs += 20_000")  # with no reply, so a relay has seen the polls return
    await pass_time(stage, tab, 0)
    await tap(tab, "#retry")
    await expect(tab.locator("#status")).to_contain_text("The answer goes on in")
    await expect(tab.locator("#partial").filter(visible=True)).to_contain_text("only the start")


async def test_turns_that_were_left_out_are_not_said_to_go_with_a_later_one(stage, tab):
    await follow_up(stage, tab)
    assert await tab.get_attribute("#follows-text", "data-text") == "follows"
    await tab.click("#start-afresh")
    assert await press(tab, "#ask") == "done"
    await tab.click("#follow-up")
    assert await tab.get_attribute("#follows-text", "data-text") == "followsPart"


async def test_the_room_is_what_the_model_will_read(stage, tab):
    stage.set_model(DICTIONARY)
    await enter(tab, stage.launcher())
    totals, length = [], 0
    while not await tab.is_visible("#out-of-sight"):
        await tab.fill("#question", (SENTENCE * 20)[: (length := length + 20)])
        room = re.findall(r"\d+", await tab.text_content("#letters-left"))
        totals += [length + int(each) for each in room]
    assert not await tab.text_content("#letters-left")
    assert totals
    assert all(0.7 * length < total < 1.3 * length for total in totals), (totals, length)


async def test_an_emoji_is_one_sign_however_many_characters_it_has(stage, tab):
    stage.set_model(DICTIONARY)
    await enter(tab, stage.launcher())
    await tab.fill("#question", "\U0001f469\u200d\U0001f467 \U0001f44d\U0001f3fd \u2764\ufe0f")
    await expect(tab.locator("#unspelt")).to_contain_text("blanks: 3.")


async def test_an_empty_account_is_said_before_she_writes_and_no_longer_than_it_lasts(stage, tab):
    stage.refuse_draw = lambda request: HTTPStatus.PAYMENT_REQUIRED if request.body else None
    await enter(tab, stage.launcher())
    await expect(tab.locator("#credit")).to_contain_text("run out of credit")
    await look_at(tab, "no-credit")
    stage.refuse_draw = lambda _: None
    await prepare_to_ask(tab)
    assert await press(tab, "#ask") == "done"
    await tab.click("#follow-up")
    await expect(tab.locator("#credit")).to_be_empty()


async def test_the_field_takes_a_code_at_the_end_of_a_long_message(stage, tab):
    shown = []
    stage.refuse_draw = lambda request: shown.append(request.authorization)
    await tab.goto(stage.launcher())
    await tab.focus("#code")
    await tab.keyboard.insert_text(f"{SENTENCE * 5}Your code is {CODE}-{CODE}")
    await tab.click("#enter")
    await tab.wait_for_selector("#question:visible, #code-problem:not(:empty)")
    assert await tab.is_visible("#question")
    assert shown[0].startswith("Bearer _")  # so it was read as a whole, long code


async def test_a_question_that_a_new_model_cannot_hold_is_not_offered_another_try(stage, tab):
    assert catalogue.load("tiny").longest_prompt > 2000
    stage.say = refuse
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab, question := PROMPT + SENTENCE * 30, seed=str(SEED))
    assert await press(tab, "#ask") == "stillBusy"
    stage.amend(DICTIONARY)
    await tab.wait_for_selector("#plain-choice:not([hidden])", state="attached")
    stage.say = stage.honest.say
    assert await press(tab, "#retry") == "outgrown"
    assert not await tab.is_visible("#retry")
    await look_at(tab, "outgrown")
    await tab.click("#back")
    assert await tab.input_value("#question") == question
    await press(tab, "#ask")
    assert await tab.get_attribute("#status", "data-mood") == "done"
