"""A bookmark on a printed card names one launcher for good."""

import base64
import hashlib

import pytest

from blindpair.base.errors import BadInput
from blindpair.mirror import editions
from blindpair.ops import page
from blindpair.protocol.amendments import lineage
from tests.support.amending import amended
from tests.support.earlier_release import COMMITS, earlier_file
from tests.support.federation import Federation

FIRST_WITH_BOOKMARKS = (0, 7)


def test_mirrors_serve_the_launcher_of_every_release_that_had_bookmarks_and_no_other() -> None:
    releases = (it for it in COMMITS if (*map(int, it.split(".")[:2]),) >= FIRST_WITH_BOOKMARKS)
    released = {earlier_file("blindpair/ops/launcher.html", it) for it in releases}
    is_kept = {*editions.launchers().values()} == {*released, editions.newest()}
    assert is_kept, "copy the release's ops/launcher.html to mirror/launchers/RELEASE.html"


def test_a_bookmark_names_the_launcher_that_the_sources_make_and_the_latest_root() -> None:
    federation = Federation()
    config, _ = amended(federation.config, federation.groups.values())
    bookmark = page.render_bookmark(config, ["https://a.test"])
    launcher = page.template(page.LAUNCHER_FILE).encode()
    [path] = (path for path, served in editions.launchers().items() if served == launcher)
    assert f"'{path}'" in bookmark
    assert base64.b64encode(hashlib.sha256(launcher).digest()).decode() in bookmark
    genesis, latest = lineage(config)
    assert latest.hex() in bookmark
    assert genesis.hex() not in bookmark


def test_a_bookmark_is_one_word_that_fits_a_qr_code_of_version_20() -> None:
    mirrors = [f"https://page.tenants-union-{number}.example:8443" for number in range(20)]
    bookmark = page.render_bookmark(Federation().config, mirrors, "+44 20 7946 0000")
    assert len(bookmark) <= 858
    assert bookmark.isascii()
    assert not set(bookmark) & set(' \n"#?')


@pytest.mark.parametrize(("mirror", "helpline"), [("https://a.test/'", ""), ("http://a.test", "'")])
def test_nothing_but_urls_and_a_number_gets_into_a_bookmark(mirror: str, helpline: str) -> None:
    with pytest.raises(BadInput):
        page.render_bookmark(Federation().config, [mirror], helpline)
