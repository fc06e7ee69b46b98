"""Two real issuers on a real ledger, under a roster that a test can change."""

import contextlib
import dataclasses
import functools
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from unittest import mock

import pytest

from blindpair.issuer.folder import IssuerFolder, add_key, add_members
from blindpair.issuer.members import new_code
from blindpair.issuer.service import Issuer
from blindpair.ledger import records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.store import Store
from blindpair.net.calls import Caller
from blindpair.net.http import Reply, Request, Route, serve
from blindpair.protocol.config import Role
from blindpair.protocol.privacy_pass import IssuerKey
from blindpair.protocol.roster import Publication
from tests.support.federation import Federation
from tests.support.ledger import LocalLedger

GROUP = "tenants"
OPENING_CREDIT = 100

Tamper = Callable[[Reply], Awaitable[Reply]]


@functools.cache
def issuer_key(key_epoch: int) -> IssuerKey:
    return IssuerKey.generate(key_epoch)


class Issuers:
    def __init__(self, folder: Path, store: Store, caller: Caller) -> None:
        self.folder, self.store, self.caller = folder, store, caller
        self.accounts = Accounts(store)
        self.federation = Federation()
        self.code = new_code()
        self.ports: list[int] = []
        # Each of these, in turn, gets one reply after the issuer has done its work.
        self.tampers: list[Tamper] = []
        add_members(folder, {self.code: GROUP})

    def url(self, index: int = 0) -> str:
        return f"http://127.0.0.1:{self.ports[index]}"

    def publish(self, *key_epochs: int) -> None:
        for key_epoch in key_epochs:
            add_key(self.folder, issuer_key(key_epoch))
        keys = tuple(issuer_key(key_epoch).public.encoded for key_epoch in key_epochs)
        self.federation.publication = Publication(
            keys, token_key_floor=key_epochs[0], token_key_since_s=int(time.time())
        )
        self.roster = self.federation.roster()

    async def paid(self) -> int:
        entry = await self.store.get(records.GROUPS + GROUP)
        assert entry
        account = records.decode_group(entry.value)
        return account.drawn - account.returned

    @contextlib.asynccontextmanager
    async def one_more(self) -> AsyncIterator[None]:
        folder, copier = IssuerFolder(self.folder), mock.AsyncMock(has_ledger=True, version=0)
        issuer = Issuer(folder, Accounts(self.store), lambda: self.roster, copier)
        async with serve("127.0.0.1", 0, list(map(self._tampered, issuer.routes()))) as port:
            self.ports.append(port)
            self.federation.add(Role.ISSUER, "front", url=self.url(-1))
            self.publish(0)
            yield

    def _tampered(self, route: Route) -> Route:
        async def handler(request: Request) -> Reply:
            reply = await route.handler(request)
            return await self.tampers.pop(0)(reply) if self.tampers else reply

        return dataclasses.replace(route, handler=handler)


@pytest.fixture
async def issuers(ledger: LocalLedger, tmp_path: Path) -> AsyncIterator[Issuers]:
    async with await ledger.empty_store() as store, Caller() as caller:
        made = Issuers(tmp_path / "issuer", store, caller)
        await made.accounts.grant(GROUP, OPENING_CREDIT, b"opening")
        async with made.one_more(), made.one_more():
            yield made
