"""The card that a group prints, as a browser draws it and another maker's reader scans it."""

import io
import re

import pytest
import zxingcpp
from msgspec.structs import replace
from PIL import Image, ImageFilter
from playwright.async_api import Page

from blindpair.ops import handouts
from blindpair.ops.page import BOOKMARK_FILE
from blindpair.protocol.config import Group, Role
from tests.support.federation import Federation

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest.mark.parametrize("helpline", ["", "+1 202-555-0100"])
async def test_the_card_fits_one_page_and_holds_the_bookmark_twice(
    tab: Page, helpline: str
) -> None:
    urls = [f"https://mirror.tenants-of-district-{number}.example.org:7410" for number in range(5)]
    mirrors = (Group(f"m{n}", n.to_bytes(32), (Role.MIRROR,), "", it) for n, it in enumerate(urls))
    made = handouts.make(replace(Federation().config, groups=(*mirrors,)), "elms", helpline)
    bookmark = made[BOOKMARK_FILE].decode()
    await tab.set_content(made[handouts.PRINTED_CARD_FILE].decode())
    assert await tab.inner_text("#bookmark") == bookmark
    words = await tab.inner_text("body")
    assert "Enter your code" in words
    assert "Escribe tu código" in words
    assert words.count("Safari") == words.count("Chrome") == 2
    assert (f"Teléfono: {helpline}".strip() in words) == bool(helpline)
    for paper in ("A4", "Letter"):
        assert len(re.findall(rb"/Type /Page\b", await tab.pdf(format=paper))) == 1
    # As a camera might see it: at 192 dots to the inch, askew, and a little out of focus.
    await tab.set_viewport_size({"width": 1400, "height": 900})
    await tab.evaluate("document.body.style.zoom = 2")
    drawn = Image.open(io.BytesIO(await tab.screenshot()))
    picture = drawn.rotate(7, expand=True, fillcolor="white")
    [found] = zxingcpp.read_barcodes(picture.filter(ImageFilter.GaussianBlur(1)))
    assert found.text == bookmark
