"""The page checks each token against the reference, and no relay can tell that it does."""

import contextlib
import logging
import statistics
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.async_api import Page, expect

from blindpair.model import catalogue, reference
from blindpair.net import http
from blindpair.protocol.config import ImportedRules
from blindpair.protocol.roster import CERTIFICATE_PATH
from blindpair_lab.cheating.colluders import Ring
from blindpair_lab.local.notes import Notes
from blindpair_lab.trial.faults import collude
from tests.support.browser import PROMPT, SEED, Meddler, Visit, expected, look_at
from tests.support.models import too_large
from tests.support.network import LocalNetwork
from tests.support.waiting import eventually
from tests.web.stage import Call, Stage, enter, outcome, prepare_to_ask, press

pytestmark = pytest.mark.asyncio(loop_scope="module")

DICTIONARY = catalogue.load("dictionary")
SLOWDOWN = 6

# Chromium slows only a page's own thread. So the worker is made to do each replay six times.
# `dueMs` has the time at which each poll's own thread is told to send it.
_SLOW_WORKER = f"""
    Object.assign(window, {{ replaysMs: [], dueMs: [] }});
    Worker = class extends Worker {{
        postMessage(task) {{
            if (task.url) dueMs.push(performance.now() + 1000 * Math.max(0, task.inS));
            [this.left, this.sinceMs] = [task.query ? {SLOWDOWN} : 0, performance.now()];
            for (let copy = 0; copy < (this.left || 1); copy++) super.postMessage(task);
        }}
        set onmessage(hear) {{
            super.onmessage = (event) => {{
                if (this.left && --this.left) return;
                if (event.data.length) replaysMs.push(performance.now() - this.sinceMs);
                hear(event);
            }};
        }}
    }};
"""


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalNetwork]:
    root = tmp_path_factory.mktemp("network")
    with contextlib.closing(LocalNetwork(root, "--volunteers=12")) as running:
        yield running


async def test_with_every_volunteer_colluding_no_wrong_token_is_shown(visit: Visit) -> None:
    layout, names = visit.network.layout, [node.name for node in visit.network.nodes("volunteer")]
    before, meddler = await visit.network.audit(), await Meddler(visit).start()
    collude(layout, names)
    await visit.enter()
    await visit.ask(PROMPT)
    assert await outcome(visit.page) == "pausedLong"
    await expect(visit.page.locator("#forgery")).to_be_visible()
    assert await visit.was_always_right()
    assert await visit.page.text_content("#answer") != expected()

    sealed = {manifest.id().hex(): manifest.terms.committee for manifest in meddler.manifests}
    forged = {manifest for name in names for _, manifest in Notes(layout, name).forgeries()}
    assert len({sealed[manifest] for manifest in forged}) == len({*sealed.values()}) == 3
    assert not any(poll.objection for poll in meddler.polls)  # It would expose the question.

    Ring(layout.ring).recruit(None, [])
    await visit.page.evaluate("steadySkewMs += 600_000")
    assert await press(visit.page, "#retry") == "done"
    assert await visit.answer() == expected()
    assert (await visit.network.audit()).charged == before.charged + 1


@pytest.mark.parametrize("at", [0, 42, 99])
async def test_forged_output_is_stopped_and_said_and_another_committee_finishes(
    stage: Stage, tab: Page, at: int
) -> None:
    stage.honest.forges = lambda _: at if len(stage.honest.accepted) == 1 else None
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab, PROMPT, seed=str(SEED))
    assert await press(tab, "#ask") == "done"
    assert await tab.text_content("#answer") == expected()
    assert all(map(expected().startswith, await tab.evaluate("shown")))
    first, second = (each.question.manifest.terms for each in stage.honest.accepted.values())
    assert first.committee != second.committee
    assert (second.job.answer_length, stage.honest.charges) == (100 - at, 1)
    await expect(tab.locator("#forgery")).to_contain_text("caught volunteers changing the answer")
    await look_at(tab, "forgery")
    await tab.click("#clear")
    await prepare_to_ask(tab)
    assert await press(tab, "#ask") == "done"
    await expect(tab.locator("#forgery")).to_be_hidden()


async def test_the_model_is_fetched_with_no_question_and_again_when_it_changes(
    stage: Stage, tab: Page
) -> None:
    await enter(tab, stage.launcher())
    await eventually(lambda: stage.models_fetched)
    stage.amend(DICTIONARY)
    await eventually(lambda: len(stage.models_fetched) > 1)
    await prepare_to_ask(tab, PROMPT, seed=str(SEED))
    assert await press(tab, "#ask") == "cut"
    assert await tab.text_content("#answer") == reference.answer(DICTIONARY, PROMPT, SEED, 100)
    assert stage.models_fetched == [catalogue.SHIPPED[name] for name in ("tiny", "dictionary")]


async def test_a_relays_wrong_model_is_not_used_and_no_question_leaves_unchecked(
    stage: Stage, tab: Page
) -> None:
    stage.alter_model = lambda file: file[:-1] + bytes([file[-1] ^ 1])
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab)
    assert await press(tab, "#ask") == "noModel"
    assert not stage.honest.accepted
    stage.alter_model = lambda file: file
    assert await press(tab, "#retry") == "done"


async def test_one_relay_that_withholds_the_model_stops_nobody(stage: Stage, tab: Page) -> None:
    async def lie(_: http.Request) -> http.Reply:
        return http.Reply(DICTIONARY.file, "application/octet-stream")

    async with http.serve("127.0.0.1", 0, [http.Route("GET", "/*", lie)]) as port:
        # It has three names, so that it is likely to be asked first.
        stage.name_relays(stage.url, *(f"http://127.0.0.1:{port}/{at}" for at in range(3)))
        await enter(tab, stage.launcher())
        await prepare_to_ask(tab)
        assert await press(tab, "#ask") == "done"


async def test_under_a_model_too_large_to_replay_nothing_is_drawn(stage: Stage, tab: Page) -> None:
    stage.set_rules(is_replayed=False)
    await enter(tab, stage.launcher())
    await tab.wait_for_selector("#question:visible, #code-problem:not(:empty)")
    assert await tab.get_attribute("#code-problem", "data-text") == "modelTooLarge"
    await look_at(tab, "model-too-large")
    assert not stage.draws
    assert not stage.models_fetched


async def test_under_an_imported_model_the_page_declines(stage: Stage, tab: Page) -> None:
    stage.set_rules(imported=ImportedRules(bytes(32), 129, 3000))
    await enter(tab, stage.launcher())
    await tab.wait_for_selector("#question:visible, #code-problem:not(:empty)")
    assert await tab.get_attribute("#code-problem", "data-text") == "importedModel"
    assert not stage.draws
    assert not stage.models_fetched


async def test_after_a_change_to_such_a_model_no_forgery_is_shown(stage: Stage, tab: Page) -> None:
    """Every committee forges alike."""
    stage.honest.forges = lambda _: 42
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab, PROMPT, seed=str(SEED))
    stage.amend(too_large(), is_pilot=True)
    await expect(tab.locator("#pilot")).to_be_visible()
    assert await press(tab, "#ask") == "modelTooLarge"
    assert not stage.honest.accepted


async def watch_for_starvation(stage: Stage, tab: Page) -> list[float]:
    """At each poll from now on, how long the page's thread has had to wait for a core, in all."""
    assert tab.context.browser
    devtools = await tab.context.browser.new_browser_cdp_session()
    processes = (await devtools.send("SystemInfo.getProcessInfo"))["processInfo"]
    by_pid = {each["id"]: 0.0 for each in processes if each["type"] == "renderer"}
    waited_s, reply_to_poll = list[float](), stage._reply_to_poll

    def note(request: http.Request) -> bytes:
        for pid in by_pid:
            with contextlib.suppress(OSError):  # An earlier test's page may end at any time.
                by_pid[pid] = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
        waited_s.append(sum(by_pid.values()))
        return reply_to_poll(request)

    stage._reply_to_poll = note  # type: ignore[method-assign]
    return waited_s


# Every `uniform()` is a half, so any change of phase comes from the page's work.
_NO_DRIFT = """{
    const draw = crypto.getRandomValues.bind(crypto);
    crypto.getRandomValues = (it) => (it.byteLength === 4 ? it.fill(0).fill(128, 3) : draw(it));
}"""


@pytest.mark.parametrize("holds_s", [0, 0.8])
async def test_on_a_slow_phone_a_relay_cannot_tell_asking_from_idling(
    stage: Stage, tab: Page, holds_s: float, pytestconfig: pytest.Config
) -> None:
    """The polls keep their rhythm through the replay, the sealing and the answer.

    A relay that holds each reply has the page read it just as the next poll is being made.
    A busy machine delays any poll on its way, so each is judged by when the page had it leave.
    web/test/courier.test.ts shows that it does leave then.
    """
    stage.holds_s, stage.lists_both_gateways = holds_s, True
    await tab.emulate_media(reduced_motion="no-preference")
    model = catalogue.load("dictionary-0.6")  # It is the slower to replay, and its answer ends.
    stage.set_model(model)
    stage.set_rules(poll_period_s=1.0, deadline_s=90.0)
    prompt = ("My landlord says that he will change the locks tomorrow. " * 11)[:600]
    due = stage.honest.rehearse(model, prompt, SEED, 300)
    await tab.add_init_script(_SLOW_WORKER)
    await tab.add_init_script(_NO_DRIFT)
    await enter(tab, stage.launcher())
    await prepare_to_ask(tab, prompt, length=300, seed=str(SEED))
    await eventually(lambda: stage.models_fetched and stage.draws and len(stage.polls) > 1)
    devtools = await tab.context.new_cdp_session(tab)
    await devtools.send("Emulation.setCPUThrottlingRate", {"rate": SLOWDOWN})

    waited_s = await watch_for_starvation(stage, tab)
    earlier = len(stage.polls)
    stage.calls.clear()
    await eventually(lambda: len(stage.polls) >= 12)
    idle = len(stage.polls)
    await tab.evaluate("skewMs += 120_000, document.getElementById('ask').click()")
    await eventually(lambda: stage.honest.accepted)
    begun = len(stage.polls)
    await eventually(lambda: len(stage.polls) > begun + 15)
    polls, others = stage.polls, {call.path for call in stage.calls if call not in stage.polls}

    assert await outcome(tab) == "done"
    assert await tab.text_content("#answer") == due
    assert others == {CERTIFICATE_PATH}
    assert len({poll.size for poll in polls}) == 1
    [replay_ms] = await tab.evaluate("replaysMs")
    assert replay_ms > 500  # so on the polls' thread it would have been seen

    due_ms = sorted(await tab.evaluate("dueMs"))[earlier : earlier + len(polls)]
    lags_ms = [1000 * poll.at_s - at_ms for poll, at_ms in zip(polls, due_ms, strict=True)]
    late_ms = [each - min(lags_ms) for each in lags_ms]
    logging.info("replay %d ms; asked at poll %d: %s", replay_ms, idle, [*map(round, late_ms)])
    # Noise only adds, so a delay that came with asking would show in the promptest poll too.
    assert min(late_ms[begun : begun + 12]) < statistics.median(late_ms[:idle]) + 8
    # When the machine stalls, any page skips a poll or tries another gateway, asking or not.
    stalls = [(at, at + late) for at, late in zip(due_ms, late_ms, strict=True) if late > 250]
    waits_s = zip(due_ms, waited_s, waited_s[1:], strict=False)
    stalls += [(at, at) for at, before_s, after_s in waits_s if after_s - before_s > 0.25]
    for at in range(1, len(polls)):
        if not any(since - 500 < due_ms[at] < until + 4500 for since, until in stalls):
            assert polls[at].path == polls[at - 1].path
            assert abs(due_ms[at] - due_ms[at - 1] - 1000) < 100
    # No stall excuses a change of phase, since the polls that follow one keep to the old beat.
    phases_ms = [(each - due_ms[0] + 500) % 1000 - 500 for each in due_ms]
    usual_ms = statistics.median(phases_ms[:idle])
    assert statistics.quantiles(abs(each - usual_ms) for each in phases_ms[idle:])[-1] < 8
    if pytestconfig.getoption("thorough"):
        assert_each_arrives_in_time(polls, idle)


def assert_each_arrives_in_time(polls: list[Call], idle: int) -> None:
    """Only a machine that does nothing else can show this."""
    assert len({poll.path for poll in polls}) == 1
    late_ms = [1000 * (poll.at_s - polls[0].at_s - at) for at, poll in enumerate(polls)]
    usual_ms = statistics.median(late_ms[:idle])
    off_ms = [abs(each - usual_ms) for each in late_ms]
    assert max(off_ms[idle:]) < 100
    # The upper quartile, beside idling's, which shows how noisy this machine is.
    noise_ms = statistics.quantiles(off_ms[:idle])[-1]
    assert statistics.quantiles(off_ms[idle:])[-1] < 8 + 2 * noise_ms
