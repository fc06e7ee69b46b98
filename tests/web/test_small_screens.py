"""On the smallest phone, held either way, the answer's start and each cost need no scrolling.

WebKit's window cannot be made so small, so the page runs in a frame of that size.
With `SCREENSHOTS=FOLDER` in the environment, each state is saved there as a picture.
"""

import asyncio
import html
import json
import os
from itertools import product
from pathlib import Path
from typing import Any

import pytest

from blindpair.ops.page import render_launcher
from tests.support.drivers import Driver
from tests.web.stage import Stage
from tests.web.test_notices import DICTIONARY, one_part_only

pytestmark = [
    pytest.mark.asyncio(loop_scope="module"),
    pytest.mark.parametrize("driver", ["chromium", "webkit"], indirect=True),
]

SIZES = ((320, 568), (667, 320))
QUESTION = "Mi casero quiere cambiar la cerradura y no devuelve la fianza. " * 4
SEED = 0  # Its answer does not end within 300 tokens.

# The first `height` pixels of the part are on the screen, and nothing covers them.
_IS_IN_VIEW = """(part, height) => {
    const { left, right, top, bottom } = part.getBoundingClientRect();
    return [left + 8, right - 8].every((x) =>
        [top + 4, Math.min(bottom, top + height) - 4].every((y) =>
            part.contains(document.elementFromPoint(x, y))));
}"""
_A_LINE = 32  # with the rule above it


class Frame:
    def __init__(self, driver: Driver, name: str) -> None:
        self._driver, self._name = driver, name

    async def open(self, stage: Stage, folder: Path) -> None:
        launcher = render_launcher(stage.federation.config, [stage.url]).decode()
        (file := folder / "framed.html").write_text(
            "<!doctype html><meta charset=utf-8><iframe id=frame width=320 height=568"
            " style='position:fixed;top:0;left:0;border:0;transform-origin:0 0'"
            f' srcdoc="{html.escape(launcher)}"></iframe>'
        )
        await self._driver.open(file.as_uri())
        await self.until("$('welcome')?.hidden === false")
        await self.evaluate("$('code').value = 'code', $('enter').click()")

    async def evaluate(self, expression: str) -> Any:
        return await self._driver.evaluate(_in_frame(expression))

    async def until(self, expression: str) -> Any:
        return await self._driver.until(_in_frame(expression))

    async def ask(self) -> None:
        await self.until("!$('compose').hidden")
        await self.evaluate(
            f"$('question').value = {json.dumps(QUESTION)}, $('seed').value = {SEED},"
            "$('take-time').checked = false, $('ask').click()"
        )

    async def shows(self, phrase: str, *, has_answer: bool = True) -> str:
        """Once the page says that phrase, which it returns in English."""
        await self.until(f"$('status-text').dataset.text === '{phrase}'")
        await self.until(f"{not has_answer:d} || $('answer').textContent")
        place = "follow-up" if await self.evaluate("!$('transcript').hidden") else "first"
        for (width, height), language in product(SIZES, ("es", "en")):
            state = f"{place}-{phrase}-{width}-{language}-{self._name}"
            await self._turn(width, height, language)
            if folder := os.environ.get("SCREENSHOTS"):
                await asyncio.sleep(0.5)  # WebKit would give the last that it painted.
                picture = await self._driver.screenshot()
                await asyncio.to_thread(Path(folder, f"{state}.png").write_bytes, picture)
            assert await self.evaluate(f"({_IS_IN_VIEW})($('status'), Infinity)"), state
            sees_answer = await self.evaluate(f"({_IS_IN_VIEW})($('answer'), {_A_LINE})")
            assert sees_answer == has_answer, state
        return str(await self.evaluate("$('status').textContent"))

    async def _turn(self, width: int, height: int, language: str) -> None:
        """It is left where the page itself scrolls to as this screen opens."""
        await self._driver.evaluate(
            f"Object.assign($('frame'), {{ width: {width}, height: {height} }}).style.transform ="
            f"`scale(${{Math.min(1, innerWidth / {width}, innerHeight / {height})}})`"
        )
        await self.until(f"window.innerWidth === {width}")
        await self.evaluate(
            f"$('language').value = '{language}',"
            "$('language').dispatchEvent(new window.Event('change')), window.scrollTo(0, 0),"
            "$('transcript').hidden || $('conversation').scrollIntoView()"
        )


def _in_frame(expression: str) -> str:
    return (
        f"((window, document, $ = (id) => document.getElementById(id)) => ({expression}))"
        "(frames[0], frames[0].document)"
    )


async def test_the_answers_start_and_every_offers_cost_are_in_view(
    stage: Stage, driver: Driver, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    stage.set_model(DICTIONARY)
    stage.set_rules(deadline_s=600.0)
    stage.honest.rehearse(DICTIONARY, QUESTION, SEED, 300)
    frame = Frame(driver, request.node.callspec.id)
    stage.honest.fits, stage.honest.pace = 120, 100
    await frame.open(stage, tmp_path)
    await frame.ask()
    assert "costs the same" in await frame.shows("offerParts", has_answer=False)

    stage.say = one_part_only(stage)
    await frame.evaluate("$('in-parts').click()")
    await frame.until("$('progress').value === 100")
    stage.honest.fits, stage.say = 60, stage.honest.say
    assert "costs the same" in await frame.shows("offerMoreParts")

    await frame.evaluate("$('in-parts').click()")
    assert "one more credit" in await frame.shows("cut")

    await frame.evaluate("$('go-on').click()")
    assert "one more credit" in await frame.shows("offerRestInParts")

    stage.honest.fits = 300
    await frame.evaluate("$('follow-up').click(), $('start-afresh').click()")
    await frame.ask()
    assert "one more credit" in await frame.shows("cut")
