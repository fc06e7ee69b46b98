"""Where a group sees to its own affairs: its codes, its credit and its volunteers' pay."""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Callable
from http import HTTPStatus

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Refused
from blindpair.issuer.copier import CodeCopier
from blindpair.issuer.folder import IssuerFolder
from blindpair.issuer.members import is_of_short_code
from blindpair.ledger import layout, records
from blindpair.ledger.codes import Codes
from blindpair.ledger.store import Store
from blindpair.ledger.usage import read_credit
from blindpair.net.http import Reply, Request, Route
from blindpair.protocol import affairs, code_lists
from blindpair.protocol.affairs import CONTENT_TYPE, Credit, Standing
from blindpair.protocol.roster import Roster

# Each group's part of our calls to the ledger, so that none can use up what draws need.
_CALL_BYTES, _BYTES_A_MINUTE = 10_000, 3_000_000
_PAY_KEPT_S = 5.0


class Desk:
    def __init__(
        self,
        key: bytes,
        folder: IssuerFolder,
        store: Store,
        roster: Callable[[], Roster],
        copier: CodeCopier,
    ) -> None:
        self._key, self._folder, self._store = key, folder, store
        self._roster, self._copier = roster, copier
        self._minute, self._used_bytes = 0, Counter[tuple[str, str]]()
        self._credits: dict[str, Credit] = {}
        self._pay, self._pay_at_s, self._reading_pay = b"", -math.inf, asyncio.Lock()

    def routes(self) -> list[Route]:
        most_bytes = code_lists.MOST_BYTES + 1024
        return [
            Route("POST", affairs.CODES_PATH, self._visit, CONTENT_TYPE, most_bytes),
            Route("POST", affairs.CREDIT_PATH, self._credit, CONTENT_TYPE, 256),
            Route("GET", affairs.PAY_PATH, self._pay_sheet),
        ]

    async def _visit(self, request: Request) -> Reply:
        config = self._roster().config
        visit = affairs.open_visit(config, self._key, time.time(), request.body)
        self._use_share(request.path, group := visit.group, len(visit.new_list))
        await self._copier.catch_up()
        if visit.new_list not in (b"", self._folder.lists.of(group).signed):
            if not 0 < len(visit.new_list) <= code_lists.MOST_BYTES:
                raise PeerFault("the list of codes is too long")
            await Codes(self._store).offer_list(group, visit.new_list)
            await self._copier.catch_up()
        half, stored = await self._store.get_together(
            [layout.HALVES + group, records.MANDATES + group]
        )
        takes_short = records.joined_mandate(stored.value if stored else None).has_short_codes
        good = (
            it for it in self._folder.codes_of(group) if takes_short or not is_of_short_code(it)
        )
        tally = self._folder.tallies.of(group, config.rules, time.time())
        standing = Standing(
            self._folder.lists.of(group).signed,
            half.value if half else b"",
            frozenset(good),
            tally.view() if affairs.counts_by_code(config, group) else {},
            takes_short,
        )
        return Reply(encode(standing), CONTENT_TYPE)

    async def _credit(self, request: Request) -> Reply:
        """A live balance would date every draw. So a reading stands for a period, unless the
        office has changed the credit, or half of it has gone."""
        config, now_s = self._roster().config, int(time.time())
        self._use_share(request.path, group := affairs.open_credit_pass(config, request.body))
        live = await read_credit(self._store, group, now_s)
        told = self._credits.setdefault(group, live)
        is_old = abs(now_s - told.at_s) >= affairs.period_s(config.rules)
        if is_old or live.granted != told.granted or live.left <= told.left // 2:
            self._credits[group] = live
        return Reply(encode(self._credits[group]), CONTENT_TYPE)

    async def _pay_sheet(self, _: Request) -> Reply:
        """Anybody may ask, so the ledger is seldom called."""
        async with self._reading_pay:
            if time.monotonic() - self._pay_at_s > _PAY_KEPT_S:
                self._pay_at_s = time.monotonic()
                self._pay = entry.value if (entry := await self._store.get(layout.PAY)) else b""
        if not self._pay:
            return Reply.error(HTTPStatus.NOT_FOUND, "the office has drawn up no pay sheet yet")
        return Reply(self._pay, CONTENT_TYPE)

    def _use_share(self, path: str, group: str, size_bytes: int = 0) -> None:
        """Every issuer has seen a group's pass, and must not stop its revocations with that."""
        if (minute := int(time.monotonic() // 60)) != self._minute:
            self._minute, self._used_bytes = minute, Counter()
        if self._used_bytes[path, group] >= _BYTES_A_MINUTE:
            raise Refused("this group has called too often", 60)
        self._used_bytes[path, group] += _CALL_BYTES + size_bytes
