"""Real registries and members that only belong, on real sockets, as tasks of the test's loop."""

import asyncio
import contextlib
import shutil
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, Self

from blindpair.base.codec import encode
from blindpair.ledger.store import StoreSettings
from blindpair.net.folder import Folder
from blindpair.net.links import Link
from blindpair.net.member import Member, MemberSettings, Prepare, belong, make_member
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Publication
from blindpair.registry import node
from blindpair_lab.local.ports import LOOPBACK, Ports
from tests.support.asking import with_seats
from tests.support.federation import Federation

PATIENCE_S = 60


class Registries:
    def __init__(self, folder: Path, store: StoreSettings, count: int = 3, /, **rules: Any) -> None:
        self._folder, self._store, self._ports = folder, store, Ports()
        self.federation = Federation([self._address() for _ in range(count)], **rules)
        self.federation.config = with_seats(self.federation.config)
        self._tasks: dict[object, asyncio.Task[None]] = {}
        self._members = 0
        self.prepare: Prepare | None = None  # for the members that join from now on
        (folder / "config").write_bytes(encode(self.federation.config))
        self.publish(Publication(), *range(count))

    async def __aenter__(self) -> Self:
        self.start(*range(len(self.federation.registries)))
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.stop(*self._tasks)
        self._ports.close()

    def publish(self, publication: Publication, *indexes: int) -> None:
        for index in indexes:
            (self._folder / f"publication-{index}").write_bytes(encode(publication))

    def start(self, *indexes: int) -> None:
        for index in indexes:
            folder = Folder(self._folder / f"registry-{index}").path
            (folder / "signing.key").write_bytes(self.federation.registries[index].secret())
            settings = node.Settings(
                dir=str(folder),
                config=str(self._folder / "config"),
                listen=self.federation.config.registries[index].address,
                publication=str(self._folder / f"publication-{index}"),
                store=self._store,
            )
            self._spawn(index, node.run(settings))

    async def wipe(self, *indexes: int) -> None:
        await self.stop(*indexes)
        for index in indexes:
            shutil.rmtree(self._folder / f"registry-{index}")

    async def stop(self, *names: object) -> None:
        """Registries go by their position, and members by their key."""
        tasks = [self._tasks.pop(name) for name in names]
        for task in tasks:
            task.cancel()
        for task in tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    def fields(self, operator: str, limit: int = 9) -> dict[str, Any]:
        """Of a new member's settings."""
        self._members += 1
        credential = self._folder / f"credential-{self._members}"
        credential.write_bytes(encode(self.federation.credential(operator, limit)))
        folder, config = self._folder / f"member-{self._members}", self._folder / "config"
        return {"dir": str(folder), "config": str(config), "credential": str(credential)}

    def join(self, role: Role, operator: str, listening: bool = True, limit: int = 9) -> Member:
        address = self._address()
        member = make_member(MemberSettings(**self.fields(operator, limit), address=address), role)
        listen = address if listening else "127.0.0.1:0"
        self._spawn(member.signer.public, _belong(member, listen, self.prepare))
        return member

    async def until(self, holds: Callable[[], object], limit_s: float = PATIENCE_S) -> None:
        async with asyncio.timeout(limit_s):
            while not holds():
                for task in self._tasks.values():
                    if task.done():
                        task.result()
                await asyncio.sleep(0.05)

    async def until_all_have(self, epoch: int) -> None:
        """Each takes a roster from the ledger, and only then rules on what is said of it."""
        folders = list(self._folder.glob("registry-*"))
        await self.until(lambda: all((it / f"rosters/{epoch}.roster").exists() for it in folders))

    def _spawn(self, name: object, job: Coroutine[Any, Any, None]) -> None:
        self._tasks[name] = asyncio.create_task(job)

    def _address(self) -> str:
        return f"{LOOPBACK}:{self._ports.reserve()}"


async def _belong(member: Member, listen: str, prepare: Prepare | None) -> None:
    async def hang_up(_: Link) -> None:
        pass

    async with member.links.serve(listen, hang_up), belong(member, prepare=prepare):
        await asyncio.Event().wait()
