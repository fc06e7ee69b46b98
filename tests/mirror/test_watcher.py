"""What one registry's watcher takes for a lie."""

import gzip
import hashlib
import time
from pathlib import Path

import pytest

from blindpair.net.folder import add_page
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import Publication, Removal
from blindpair.registry.watcher import Watcher, visit
from tests.support.federation import Federation
from tests.support.web import raw_reply, recorder

PAGE, NEXT_PAGE = b"<p>the page", b"<p>the next page"
PACKED, GZIP = gzip.compress(PAGE), "Content-Encoding: gzip"


class Watch:
    def __init__(self, folder: Path) -> None:
        self.folder, self.federation = folder, Federation()
        self.mirror = self.federation.add(Role.MIRROR, "front")
        self.directory = Directory(self.federation.config)
        self.watcher = Watcher(folder, self.directory)
        self.publish(PAGE, epoch=1)

    def publish(self, page: bytes, epoch: int, is_accepted: bool = True) -> None:
        if is_accepted:
            add_page(self.folder, page)
        self.federation.publication = Publication(page_hash=hashlib.sha256(page).digest())
        self.directory.add_roster(self.federation.roster(epoch).signed)

    def catches(self, shown: bytes, after_s: float = 0) -> bool:
        self.watcher.judge(self.mirror, shown, time.time() + after_s)
        return "front" in self.watcher.liars


@pytest.mark.parametrize(
    ("reply", "is_lie"),
    [
        (raw_reply(200, PAGE), False),
        (raw_reply(503, b""), False),
        (raw_reply(200, PAGE + b"<script>"), True),
        (raw_reply(404, b"<script>"), True),
        (raw_reply(302, b"", "Location: https://elsewhere.test/"), True),
        (raw_reply(200, PAGE, "refresh: 0; url=https://elsewhere.test/"), True),
        (raw_reply(200, PACKED, GZIP), False),
        (raw_reply(200, PACKED[:15], GZIP), False),
        (raw_reply(200, gzip.compress(PAGE + b"<script>"), GZIP), True),
        (raw_reply(200, PACKED + gzip.compress(b"<script>"), GZIP), True),
        (raw_reply(200, PACKED + b"<script>", GZIP), True),
        (raw_reply(200, b"<script>", GZIP), True),
        (raw_reply(200, PACKED, GZIP, GZIP), True),
        (raw_reply(200, PACKED, "Content-Encoding: br"), True),
        (raw_reply(200, PACKED), True),
        (b"HTTP/1.1 200 X\r\nTransfer-Encoding: chunked\r\n\r\n8 \n<script>\n", True),
        (raw_reply(200, b"<script>", "Padding: " + "x" * 20_000), True),
    ],
    ids=lambda value: "" if isinstance(value, bytes) else None,
)
async def test_anything_but_the_page_is_a_lie(tmp_path: Path, reply: bytes, is_lie: bool) -> None:
    async with recorder(reply) as (port, seen):
        assert Watch(tmp_path).catches(await visit(f"http://127.0.0.1:{port}")) == is_lie
    assert b"Mozilla/5.0" in seen[0]
    assert b"Sec-Fetch-Mode: navigate" in seen[0]
    assert b"aiohttp" not in seen[0]


@pytest.mark.parametrize(("sent", "is_lie"), [(PAGE[:5], False), (PAGE + b"<script>", True)])
async def test_a_reply_that_never_ends_is_judged_by_what_came(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, sent: bytes, is_lie: bool
) -> None:
    monkeypatch.setattr("blindpair.registry.watcher.VISIT_TIMEOUT_S", 2)
    async with recorder(b"HTTP/1.1 200 X\r\nContent-Length: 999\r\n\r\n" + sent) as (port, _):
        assert Watch(tmp_path).catches(await visit(f"http://127.0.0.1:{port}")) == is_lie


async def test_padding_or_a_bomb_cannot_hide_what_follows(tmp_path: Path) -> None:
    empty_blocks = PACKED[:10] + b"\x00\x00\x00\xff\xff" * 1000
    for body in (empty_blocks, gzip.compress(PAGE + bytes(100_000))):
        async with recorder(raw_reply(200, body, GZIP)) as (port, _):
            shown = await visit(f"http://127.0.0.1:{port}", enough_bytes=1000)
        assert len(shown) <= 1001
        assert Watch(tmp_path).catches(shown)
        (tmp_path / "caught/front").unlink()


async def test_a_mirror_or_a_proxy_that_is_down_is_no_lie(tmp_path: Path) -> None:
    assert await visit("http://127.0.0.1:1") == b""
    async with recorder(raw_reply(502, b"the proxy's own page")) as (port, seen):
        assert await visit("https://mirror.test", f"http://127.0.0.1:{port}") == b""
    assert seen[0].startswith(b"CONNECT mirror.test:443")


def test_a_withdrawn_page_is_a_lie_once_no_endorsement_of_it_can_be_left(tmp_path: Path) -> None:
    watch = Watch(tmp_path)
    watch.publish(NEXT_PAGE, epoch=2)
    del watch.directory.rosters[1]
    assert not watch.catches(PAGE, after_s=900)
    assert watch.catches(PAGE, after_s=1100)


def test_a_watcher_that_was_behind_takes_its_accusation_back(tmp_path: Path) -> None:
    watch = Watch(tmp_path)
    assert watch.catches(NEXT_PAGE)
    watch.watcher.review()
    assert Watcher(tmp_path, watch.directory).liars == {"front"}
    watch.publish(NEXT_PAGE, epoch=2)
    watch.watcher.review()
    assert not watch.watcher.liars


def test_a_watcher_that_saw_no_lie_keeps_out_a_mirror_that_the_others_evicted(
    tmp_path: Path,
) -> None:
    watch = Watch(tmp_path)
    listing = watch.federation.listing(epoch=2)
    watch.directory.add_roster(watch.federation.sign(listing))
    assert not watch.watcher.evictions()
    watch.directory.add_roster(watch.federation.sign(listing, {watch.mirror.key: Removal.EVICTED}))
    assert watch.watcher.evictions() == {"front": watch.mirror.key}


def test_a_watcher_signs_no_eviction_on_its_own_opinion(tmp_path: Path) -> None:
    watch = Watch(tmp_path)
    assert watch.catches(b"<script>")
    assert not watch.watcher.evictions()
    (tmp_path / "caught/front").unlink()
    watch.watcher.review()
    assert not watch.watcher.liars


def test_a_watcher_without_the_new_page_accuses_nobody(tmp_path: Path) -> None:
    watch = Watch(tmp_path)
    watch.publish(NEXT_PAGE, epoch=2, is_accepted=False)
    assert not watch.catches(NEXT_PAGE)
