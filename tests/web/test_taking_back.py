"""A question that its asker leaves before the offer is never sent, and uses up no token."""

import pytest

from tests.support.waiting import eventually
from tests.web.stage import poll_on, prepare_to_ask, press, skip_wait
from tests.web.test_slips import be_ready

pytestmark = pytest.mark.asyncio(loop_scope="module")


async def leave_with_the_offer_on_its_way(stage, tab, button):
    def say(poll):
        stage.may_reply.clear()
        return stage.honest.say(poll)

    stage.set_rules(poll_period_s=1.0)
    await be_ready(stage, tab)
    stage.say = say
    await tab.click("#ask")
    await skip_wait(tab)
    await eventually(lambda: not stage.may_reply.is_set())
    await tab.evaluate(f"document.getElementById('{button}').click()")
    stage.say = stage.honest.say
    stage.may_reply.set()
    await poll_on(stage, 4)
    assert not stage.honest.accepted


async def test_the_quick_exit_takes_it_back_though_the_next_page_never_comes(stage, tab):
    await tab.route("https://*.wikipedia.org/", lambda route: route.fulfill(status=204))
    await leave_with_the_offer_on_its_way(stage, tab, "exit")


async def test_after_a_stop_its_token_pays_for_the_next_question(stage, tab):
    await leave_with_the_offer_on_its_way(stage, tab, "clear")
    await prepare_to_ask(tab, "why not")
    assert await press(tab, "#ask") == "done"
    assert len(stage.draws) == 1
