"""What a group gives its members, beside a code.

Each sends a member only where the groups have signed for. A group makes them on its own computer,
because the office's could send one anywhere.
"""

import functools
import html
import string
from random import Random

import segno

from blindpair.base.codec import encode
from blindpair.ops import page
from blindpair.ops.sign_in import CARD_FILE, Card
from blindpair.protocol.config import Config

PRINTED_CARD_FILE = "card.html"


def make(config: Config, group: str, helpline: str) -> dict[str, bytes]:
    """By the name of each file."""
    # A bookmark names only the first few mirrors, so each group has an order of its own.
    mirrors = Random(group).sample(config.mirrors, len(config.mirrors))
    bookmark = page.render_bookmark(config, mirrors, helpline)
    return {
        CARD_FILE: encode(Card(config)),
        page.LAUNCHER_FILE: page.render_launcher(config, config.mirrors, helpline),
        page.BOOKMARK_FILE: bookmark.encode(),
        PRINTED_CARD_FILE: _printed_card(bookmark, helpline),
    }


def describe() -> str:
    return (
        "With their code, give each member one of these, from this folder:\n"
        f"  {PRINTED_CARD_FILE} to print, or {page.BOOKMARK_FILE} to send, for a phone\n"
        f"  {page.LAUNCHER_FILE} for a computer's browser\n"
        f"  {CARD_FILE} for the command line"
    )


@functools.lru_cache(maxsize=1)  # A running group renews them often, and a QR code is slow to make.
def _printed_card(bookmark: str, helpline: str) -> bytes:
    qr_code = segno.make_qr(bookmark, error="L").svg_inline(omitsize=True, light="white")
    card = string.Template(page.template(PRINTED_CARD_FILE)).substitute(
        qr_code=qr_code,
        bookmark=html.escape(bookmark),
        helpline=html.escape(helpline),
        helpline_hidden="" if helpline else "hidden",
    )
    return card.encode()
