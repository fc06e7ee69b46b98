"""A federation's own copies of the web page and of the launcher, which checks that page.

Both templates are built from web/, and committed so that nothing but the tests needs Node.
"""

import html
import json
import re
from collections.abc import Sequence
from importlib import resources
from urllib.parse import urlsplit

from blindpair.base.codec import Message, encode
from blindpair.base.errors import BadInput
from blindpair.protocol import launching
from blindpair.protocol.config import Config

PAGE_FILE = "page.html"
LAUNCHER_FILE = "launcher.html"
_LOOPBACK = "127.0.0.1"
_TELEPHONE = re.compile(r"\+?[0-9][0-9 -]{2,19}")  # all that the page will show


class Federation(Message):
    """All that the page knows before its first roster."""

    config: bytes
    mirrors: tuple[str, ...]


def template(name: str) -> str:
    return (resources.files(__package__) / name).read_bytes().decode()


def render(config: Config, mirrors: Sequence[str]) -> bytes:
    federation = Federation(encode(config), tuple(mirrors))
    page = template(PAGE_FILE).replace("{{federation}}", encode(federation).hex())
    return page.replace("{{reach}}", " ".join(sorted(set(map(_reach, mirrors))))).encode()


def render_launcher(config: Config, page_mirrors: Sequence[str], helpline: str = "") -> bytes:
    if helpline and not _TELEPHONE.fullmatch(helpline):
        raise BadInput("a helpline is a telephone number: digits, with spaces or hyphens")
    genesis = launching.root_hash(launching.genesis(config))
    launcher = template(LAUNCHER_FILE).replace("{{genesis}}", genesis)
    launcher = launcher.replace("{{helpline}}", helpline)
    return launcher.replace("{{mirrors}}", html.escape(json.dumps(page_mirrors))).encode()


def _reach(mirror: str) -> str:
    """Where the page may connect. Relays come and go with the roster, so none can be named."""
    url = urlsplit(mirror)
    return f"{url.scheme}://{_LOOPBACK}:*" if url.hostname == _LOOPBACK else f"{url.scheme}:"
