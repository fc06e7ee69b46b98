from collections.abc import AsyncIterator
from pathlib import Path

import pytest
import pytest_asyncio
from playwright.async_api import Browser, Page, async_playwright

from tests.support.browser import CHROMIUM, CHROMIUM_OPTIONS, Visit, new_tab, visiting
from tests.support.drivers import DRIVERS, SCREEN, Driver
from tests.support.network import LocalNetwork
from tests.web.stage import Stage, staging


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def browser() -> AsyncIterator[Browser]:
    async with (
        async_playwright() as playwright,
        await playwright.chromium.launch(
            executable_path=CHROMIUM, args=CHROMIUM_OPTIONS
        ) as launched,
    ):
        yield launched


@pytest_asyncio.fixture(loop_scope="module")
async def visit(browser: Browser, network: LocalNetwork) -> AsyncIterator[Visit]:
    async with visiting(browser, network) as opened:
        yield opened


@pytest_asyncio.fixture(scope="module", loop_scope="module", params=DRIVERS)
async def driver(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> AsyncIterator[Driver]:
    async with DRIVERS[request.param](tmp_path_factory.mktemp("home")) as started:
        yield started


@pytest_asyncio.fixture(loop_scope="module")
async def stage(tmp_path: Path) -> AsyncIterator[Stage]:
    async with staging(tmp_path) as staged:
        yield staged


@pytest_asyncio.fixture(loop_scope="module")
async def tab(browser: Browser) -> AsyncIterator[Page]:
    errors: list[str] = []
    async with new_tab(browser, viewport=SCREEN) as opened:
        opened.on("pageerror", lambda error: errors.append(error.message))
        yield opened
    assert not errors
