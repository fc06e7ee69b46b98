"""A federation's own copies of the web page, of the launcher that checks it, and of the bookmark.

Both templates are built from web/, and committed so that nothing but the tests needs Node.
"""

import base64
import hashlib
import html
import json
import re
import string
from collections.abc import Sequence
from importlib import resources
from urllib.parse import quote

from blindpair.base.errors import BadInput
from blindpair.mirror import editions
from blindpair.protocol.amendments import lineage
from blindpair.protocol.config import Config, is_url

PAGE_FILE = "page.html"
LAUNCHER_FILE = "launcher.html"
_TELEPHONE = re.compile(r"\+?[0-9][0-9 -]{2,19}")  # all that the page will show

BOOKMARK_FILE = "bookmark.txt"
BOOKMARK_MIRRORS = 3  # Each one more makes its QR code harder to scan.
# A whole document, which is terse for the same reason. It asks each mirror in turn for a launcher,
# and the browser hands over none but the one with that hash. The words come first, so that they
# show even where no script may run. web/src/launcher/handout.ts reads `b` and `m`.
_BOOKMARK = string.Template(
    "<meta name=viewport content=width=320>"
    "<h3 id=p>Not opened. Try a new tab, or tell your group."
    "<p>No se abre. Prueba otra ventana o avisa a tu grupo.</h3>"
    "<script>b=['$root',[$mirrors],'$helpline'];"
    "(async(d,t,f)=>{p.innerHTML='Opening...<p>Abriendo...';"
    # A browser ignores a hash that a chat or a typist has damaged. So a wrong text must first fail.
    "for(m of await f('data:,x').then(_=>[],_=>b[1]))try{"
    "d.write(await(await f(m+'$path')).text());"
    "return d.close()"
    "}catch{}p.innerHTML=t})(document,p.innerHTML,async(u)=>fetch(u,"
    "{integrity:'sha256-$hash',cache:'no-store',"
    # A browser that lacks this still gets the launcher, which has room to say what is wrong.
    "signal:(u=AbortSignal.timeout)&&u(1e4)}))</script>"
)


def template(name: str) -> str:
    return (resources.files(__package__) / name).read_bytes().decode()


def render_launcher(config: Config, page_mirrors: Sequence[str], helpline: str = "") -> bytes:
    _check_helpline(helpline)
    launcher = template(LAUNCHER_FILE).replace("{{root}}", _trusted_root(config))
    launcher = launcher.replace("{{helpline}}", helpline)
    return launcher.replace("{{mirrors}}", html.escape(json.dumps(page_mirrors))).encode()


def render_bookmark(config: Config, page_mirrors: Sequence[str], helpline: str = "") -> str:
    """A `data:` URL that does a saved launcher's work. It tries the first few mirrors, in order."""
    _check_helpline(helpline)
    if not all(map(is_url, page_mirrors)):
        raise BadInput("a mirror's URL is malformed")
    launcher = editions.newest()
    document = _BOOKMARK.substitute(
        root=_trusted_root(config),
        mirrors=",".join(f"'{url}'" for url in page_mirrors[:BOOKMARK_MIRRORS]),
        helpline=helpline,
        path=editions.path_of(launcher),
        hash=base64.b64encode(hashlib.sha256(launcher).digest()).decode(),
    )
    # With a space in it, an address bar might take it for a search, and send it to a search engine.
    return "data:text/html," + quote(document, safe=string.punctuation)


def _trusted_root(config: Config) -> str:
    # Not the genesis, or former registries could bring back any page that the groups ever signed.
    return lineage(config)[-1].hex()


def _check_helpline(helpline: str) -> None:
    if helpline and not _TELEPHONE.fullmatch(helpline):
        raise BadInput("a helpline is a telephone number: digits, with spaces or hyphens")
