"""A saved launcher names a mirror that has left. Its group may now run a gateway."""

import contextlib
import itertools
from collections.abc import AsyncIterator
from pathlib import Path
from unittest import mock

import pytest
from playwright.async_api import Page, expect

from blindpair.base.hashing import digest
from blindpair.net import http
from blindpair.ops.page import render_launcher
from blindpair.protocol.launching import PROOF_PATH
from tests.support.browser import PROMPT, SEED, expected, look_at
from tests.support.drivers import Driver
from tests.support.earlier_release import earlier_file
from tests.support.known_bugs import known_bug
from tests.web.stage import Stage

pytestmark = pytest.mark.asyncio(loop_scope="module")


@contextlib.asynccontextmanager
async def former_mirror(stage: Stage, *, serves: bool) -> AsyncIterator[tuple[str, list[str]]]:
    """Yields its URL and the calls that it got. One that `serves` passes on the genuine page."""
    calls: list[str] = []

    async def note(request: http.Request) -> http.Reply:
        calls.append(request.path)
        return await stage.serve(request) if serves else http.Reply(b"", "text/plain")

    routes = [http.Route("GET", path, note) for path in ("/", PROOF_PATH)]
    async with http.serve("127.0.0.1", 0, routes) as port:
        yield f"http://127.0.0.1:{port}", calls


def save(stage: Stage, folder: Path, first: str, second: str) -> str:
    """Under a name for which the lot puts the mirrors in that order."""

    def lot(path: Path, mirror: str) -> bytes:
        return digest("mirror", path.as_uri().removeprefix("file://").encode(), mirror.encode())

    paths = (folder / f"old-{number}.html" for number in itertools.count())
    path = next(path for path in paths if lot(path, first) < lot(path, second))
    path.write_bytes(render_launcher(stage.federation.config, sorted([first, second])))
    return path.as_uri()


@pytest.mark.parametrize(
    "is_first",
    [False, pytest.param(True, marks=known_bug("N-clients-1", r"the former mirror got \d+ calls"))],
)
async def test_a_saved_launcher_stops_calling_a_former_mirror(
    stage: Stage, tab: Page, tmp_path: Path, is_first: bool
) -> None:
    """A copy always tries the same mirror first, so only the copies that drew this one call it."""
    async with former_mirror(stage, serves=False) as (former, calls):
        saved = save(stage, tmp_path, *((former, stage.url) if is_first else (stage.url, former)))
        for opening in range(30):
            await tab.goto(saved)
            await tab.wait_for_selector("#code:visible")
            if not opening:  # The first time, it could not have known.
                calls.clear()
            assert not calls, f"the former mirror got {len(calls)} calls"


@pytest.mark.parametrize("serves", [False, True])
async def test_whoever_has_called_one_is_told_to_replace_the_file(
    stage: Stage, driver: Driver, tmp_path: Path, serves: bool
) -> None:
    async with former_mirror(stage, serves=serves) as (former, calls):
        await driver.open(save(stage, tmp_path, stage.url, former))
        await driver.until("$('welcome')?.hidden === false")
        await driver.until("performance.getEntriesByType('resource').length >= 2")
        assert not await driver.evaluate("$('old-file').offsetHeight")
        assert not calls
        await driver.open(save(stage, tmp_path, former, stage.url))
        await driver.until("$('old-file')?.offsetHeight")


async def test_the_warning_can_be_read(stage: Stage, tab: Page, tmp_path: Path) -> None:
    async with former_mirror(stage, serves=True) as (former, _):
        await tab.goto(save(stage, tmp_path, former, stage.url))
        await expect(tab.get_by_text("Ask your group for a new one")).to_be_visible()
        await look_at(tab, "old-file")


async def test_under_a_launcher_of_0_4_0_the_page_warns_too_and_can_replay(
    stage: Stage, driver: Driver, tmp_path: Path
) -> None:
    template = (
        earlier_file("blindpair/ops/launcher.html").decode().replace("{{genesis}}", "{{root}}")
    )
    async with former_mirror(stage, serves=True) as (former, _):
        with mock.patch("blindpair.ops.page.template", return_value=template):
            saved = render_launcher(stage.federation.config, [former])
        (path := tmp_path / "old.html").write_bytes(saved)
        await driver.open(path.as_uri())
        await driver.until("$('old-file')?.offsetHeight")
    await driver.evaluate("$('code').value = 'code', $('enter').click()")
    await driver.ask(PROMPT, SEED)
    assert await driver.answer() == expected()
    assert await driver.evaluate("$('status-text').dataset.text") == "done"


async def test_a_saved_launcher_of_0_6_0_runs_the_page(
    stage: Stage, tab: Page, tmp_path: Path
) -> None:
    template = earlier_file("blindpair/ops/launcher.html", "0.6.0").decode()
    with mock.patch("blindpair.ops.page.template", return_value=template):
        saved = render_launcher(stage.federation.config, [stage.url])
    (path := tmp_path / "old.html").write_bytes(saved)
    await tab.goto(path.as_uri())
    await expect(tab.locator("#code")).to_be_visible()
