"""When the page draws its tokens, and when a question leaves.

The wall clock stands still but for the tests' own moves, so no wait ends by itself.
"""

from http import HTTPStatus

import pytest
from playwright.async_api import expect

from blindpair.client.session import BUSY_DAY_BATCH
from blindpair.protocol.polls import GatewayStatus
from blindpair.protocol.privacy_pass import BATCH_PREFIX
from tests.support.browser import MOST_LOT, PROMPT, ever_told, fixed_lots, look_at, tap
from tests.support.known_bugs import known_bug
from tests.support.waiting import eventually
from tests.web.stage import outcome, poll_on, prepare_to_ask, press

pytestmark = pytest.mark.asyncio(loop_scope="module")

_STOP_THE_CLOCK = "Date.now = ((stopped) => () => stopped + skewMs)(Date.now())"
_NOTE_THE_MODEL = """
    Worker.prototype.postMessage = ((post) => function (task) {
        if (task.file) document.documentElement.dataset.hasModel = "";
        post.call(this, task);
    })(Worker.prototype.postMessage);
"""
_ONE_TOKEN_BYTES = 259
_REFUSE = HTTPStatus.SERVICE_UNAVAILABLE


async def arrive(stage, tab, lot=0.5):
    await tab.add_init_script(_NOTE_THE_MODEL + fixed_lots(lot))
    await tab.goto(stage.launcher())
    await tab.fill("#code", "code")
    await tab.evaluate(f"void ({_STOP_THE_CLOCK})")
    await tab.click("#enter")
    await tab.wait_for_selector("[data-has-model] #crowd:not([data-text=crowdUnknown])")


async def pass_time(stage, tab, seconds):
    """A move of over 10 s with no reply in it would be a sleep."""
    for step in (*[8] * (seconds // 8), seconds % 8):
        await tab.evaluate(f"skewMs += {step * 1000}")
        stage.status = GatewayStatus(size := 3 if stage.status.size == 2 else 2)
        await expect(tab.locator("#crowd")).to_contain_text(f"about {size}")


async def type_for_5_s(stage, tab):
    await tab.locator("#question").press_sequentially("Can he ")
    await pass_time(stage, tab, 5)
    await tab.locator("#question").press_sequentially("do that?")


async def look_at_the_wallet(stage, tab):
    """The page does that at least every two minutes."""
    await tab.evaluate("steadySkewMs += 121_000")
    await poll_on(stage, 6)


def tries(stage):
    return sum(call.path.startswith(BATCH_PREFIX) and call.size > 0 for call in stage.calls)


async def test_tokens_are_drawn_on_arrival_and_by_the_clock(stage, tab):
    await arrive(stage, tab, MOST_LOT)
    await eventually(lambda: stage.tokens_drawn == 2)
    for _ in range(2):
        await look_at_the_wallet(stage, tab)
        await prepare_to_ask(tab)
        assert stage.tokens_drawn == 2
        assert await press(tab, "#ask") == "done"
        await tab.click("#follow-up")
    await look_at_the_wallet(stage, tab)
    await eventually(lambda: stage.tokens_drawn == 4)


async def test_no_key_causes_a_draw_though_the_wallet_is_empty(stage, tab):
    stage.refuse_draw = lambda request: _REFUSE if request.body else None
    await arrive(stage, tab, MOST_LOT)
    await eventually(lambda: tries(stage) == 1)
    stage.refuse_draw = lambda _: None
    await tab.evaluate("steadySkewMs += 11_000")
    await type_for_5_s(stage, tab)
    await poll_on(stage, 4)
    assert tries(stage) == 1


async def test_a_group_with_little_left_is_asked_for_one_token_and_none_ahead(stage, tab):
    stage.refuse_draw = lambda request: (
        HTTPStatus.PAYMENT_REQUIRED if len(request.body) > _ONE_TOKEN_BYTES else None
    )
    await arrive(stage, tab, MOST_LOT)
    await prepare_to_ask(tab)
    assert await press(tab, "#ask") == "done"
    await look_at_the_wallet(stage, tab)
    assert stage.tokens_drawn == 1
    await tab.click("#follow-up")
    await prepare_to_ask(tab)
    assert await press(tab, "#ask") == "done"
    assert stage.tokens_drawn == 2


async def test_a_typed_question_leaves_at_once_and_its_first_words_show_as_they_come(stage, tab):
    stage.set_rules(deadline_s=6000.0)  # The rest is shown over most of an hour.
    await arrive(stage, tab)
    await eventually(lambda: stage.draws)
    await type_for_5_s(stage, tab)
    await tab.click("#ask")
    await tab.wait_for_selector('#progress[value="30"]')
    assert "leaves in" not in await ever_told(tab)
    await expect(tab.locator("#status")).to_contain_text("The whole answer has come")
    await expect(tab.locator("#risk")).to_contain_text("close the page at once")
    await look_at(tab, "showing-slowly")
    await tap(tab, "#hurry")
    assert await outcome(tab) == "done"
    assert len(await tab.text_content("#answer")) == 300


async def test_a_pasted_question_leaves_just_as_its_countdown_ends(stage, tab):
    await arrive(stage, tab)
    await tab.fill("#question", PROMPT)
    await tab.click("#ask")
    await expect(tab.locator("#status")).to_contain_text("leaves in 90")
    await look_at(tab, "countdown")
    for left_s in range(83, 0, -7):
        await pass_time(stage, tab, 7)
        await expect(tab.locator("#status")).to_contain_text(f"leaves in {left_s}\u00a0s")
    assert not stage.honest.accepted
    await tab.evaluate("skewMs += 6000")
    await tab.wait_for_selector("#answer:not(:empty)")


async def test_send_now_says_its_risk_and_sends_now(stage, tab):
    await arrive(stage, tab)
    await tab.fill("#question", PROMPT)
    await tab.click("#ask")
    await expect(tab.locator("#risk")).to_contain_text("tell that it is yours")
    await expect(tab.locator("#risk")).to_be_visible()
    await tap(tab, "#hurry")
    await tab.wait_for_selector("#answer:not(:empty)")


@pytest.mark.parametrize("way", ["unticked", "later", "busy day"])
async def test_a_pasted_question_waits_no_longer_than_it_must(stage, tab, way):
    stage.status = GatewayStatus(BUSY_DAY_BATCH * (way == "busy day"))
    await arrive(stage, tab)
    await eventually(lambda: stage.draws)
    await tab.fill("#question", PROMPT)
    if way == "unticked":
        await tab.click("#options summary")
        await tab.uncheck("#take-time")
    elif way == "later":
        await pass_time(stage, tab, 31)
    await tab.click("#ask")
    if way == "busy day":
        await expect(tab.locator("#status")).to_contain_text("leaves in 10")
    else:
        await tab.wait_for_selector("#answer:not(:empty)")


async def test_even_a_typed_question_waits_if_an_issuer_chose_its_time(stage, tab):
    stage.refuse_draw = lambda request: _REFUSE if request.body else None
    await arrive(stage, tab, MOST_LOT)
    await eventually(lambda: tries(stage))
    await type_for_5_s(stage, tab)
    stage.refuse_draw = lambda _: None
    await tab.click("#ask")
    await expect(tab.locator("#status")).to_contain_text("leaves in 150")


@known_bug("V-clients-6", "the third question waits")
async def test_a_third_typed_question_leaves_at_once(stage, tab):
    await arrive(stage, tab, MOST_LOT)
    for _ in range(2):
        await prepare_to_ask(tab)
        assert await press(tab, "#ask") == "done"
        await tab.click("#follow-up")
    await tab.check("#take-time")
    await type_for_5_s(stage, tab)
    await tab.click("#ask")
    await tab.wait_for_selector("#answer:not(:empty), #status[data-mood=waiting]")
    assert await tab.text_content("#answer"), "the third question waits"
