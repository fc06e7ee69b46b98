"""The files that a configuration names by their SHA-256: its model, and its page's template."""

import asyncio
import contextlib
import hashlib
import random
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.model import catalogue
from blindpair.model.forms import AnyModel
from blindpair.net.folder import Folder, write_atomically
from blindpair.net.links import Links
from blindpair.protocol import heartbeat, launching
from blindpair.protocol.config import Config, model_to_run

_RETRY_S = 0.5


class Files:
    """A node's own, each under its hash. Another process may add one while the node runs."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder / catalogue.FILES

    def add(self, content: bytes) -> Path:
        path = Folder(self._folder).path / hashlib.sha256(content).hexdigest()
        write_atomically(path, content)
        return path

    def share(self, installed: Path) -> None:
        """Takes a file from another node's folder on this disk, and no more room."""
        draft = Folder(self._folder).path / f".{installed.name}"
        draft.unlink(missing_ok=True)
        draft.hardlink_to(installed)
        draft.replace(self._folder / installed.name)
        draft.unlink(missing_ok=True)  # It stays if both were one file already.

    def path(self, digest: bytes) -> Path:
        return self._folder / digest.hex()

    def get(self, digest: bytes) -> bytes | None:
        """A file's name is not believed, so a damaged one is fetched again."""
        content = b""
        with contextlib.suppress(OSError):
            content = self.path(digest).read_bytes()
        return content if hashlib.sha256(content).digest() == digest else None

    async def model(self, config: Config, links: Links) -> AnyModel:
        """Raises `NotInstalled` until the owner has installed an imported one."""
        if config.rules.imported:
            return await asyncio.to_thread(model_to_run, config.rules, self._folder.parent)
        fetched = None
        if (digest := config.rules.model_digest).hex() not in catalogue.SHIPPED.values():
            fetched = await self._fetch(digest, config, links)
        return model_to_run(config.rules, self._folder.parent, fetched)

    async def model_file(self, config: Config, links: Links) -> bytes:
        digest = config.rules.model_digest
        return catalogue.shipped_file(digest) or await self._fetch(digest, config, links)

    async def page(self, config: Config, links: Links) -> bytes:
        return launching.render_page(await self._fetch(config.page, config, links), config)

    async def _fetch(self, digest: bytes, config: Config, links: Links) -> bytes:
        """Asks the registries until one has it. Any will do, since the hash proves the file."""
        while (content := self.get(digest)) is None:
            registry = random.choice(config.registries)
            with contextlib.suppress(BlindpairError):
                with await links.dial(registry.address, registry.key) as link:
                    link.post(encode(heartbeat.Download(digest)))
                    content = await link.receive(max_bytes=heartbeat.MAX_FILE_BYTES)
                if hashlib.sha256(content).digest() == digest:
                    with contextlib.suppress(OSError):  # A full disk costs only our copy.
                        await asyncio.to_thread(self.add, content)
                    break
            await asyncio.sleep(_RETRY_S)
        return content
