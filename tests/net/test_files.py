"""A full disk costs a node its copy of a file, and not its life."""

import asyncio
import dataclasses
import hashlib
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from blindpair.model import catalogue
from blindpair.model.model import save
from blindpair.net.files import Files
from blindpair.net.folder import Pages, add_page
from blindpair.protocol.config import with_model
from blindpair.registry import node as registry
from tests.support.disks import FULL, full_disk
from tests.support.federation import Federation
from tests.support.paper import on_paper


async def test_a_node_with_a_full_disk_runs_the_model_that_it_fetched(tmp_path: Path) -> None:
    model, config = dataclasses.replace(catalogue.load("tiny"), name="other"), Federation().config
    link = mock.MagicMock()
    link.__enter__.return_value.receive = mock.AsyncMock(return_value=save(model))
    links = mock.Mock(dial=mock.AsyncMock(return_value=link))
    config = replace(config, rules=with_model(config.rules, model))
    with full_disk(), mock.patch("os.mkdir", side_effect=FULL):
        assert (await Files(tmp_path).model(config, links)).digest == model.digest


def test_a_registry_needs_room_only_for_a_new_page_and_waits_for_that(tmp_path: Path) -> None:
    """Its watcher reads the pages from disk, and would call one that it lacks a mirror's lie."""
    node, files = mock.Mock(), mock.AsyncMock()
    node._folder.path = tmp_path
    config = mock.Mock(rules=mock.Mock(imported=None))
    add_page(tmp_path, b"old")

    async def fetch() -> None:
        with full_disk():
            files.page.return_value = b"old"
            await registry.Node._fetch_files(node, config)
            files.page.return_value = b"new"
            fetching = asyncio.create_task(registry.Node._fetch_files(node, config))
            await asyncio.sleep(10)
            assert not fetching.done()
        assert await fetching == hashlib.sha256(b"new").digest()

    with mock.patch.object(registry, "Files", return_value=files):
        on_paper(fetch())
    assert set(Pages(tmp_path).by_hash().values()) == {b"old", b"new"}
