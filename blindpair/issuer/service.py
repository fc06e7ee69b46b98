"""What an issuer answers. The ledger knows which draws are paid for, so any can finish one."""

import asyncio
import contextlib
import math
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator
from http import HTTPStatus

from blindpair.base.errors import ClientFault, Refused, Unavailable
from blindpair.issuer.copier import CodeCopier
from blindpair.issuer.folder import IssuerFolder
from blindpair.issuer.members import shown_hash
from blindpair.issuer.tallies import Tally, part_of_cap
from blindpair.ledger.accounts import COVER_ACCOUNT, Accounts, OldCodes
from blindpair.ledger.records import NoConsent, NoCredit, TokenExpired
from blindpair.net.http import Reply, Request, Route
from blindpair.protocol import privacy_pass
from blindpair.protocol.affairs import counts_by_code
from blindpair.protocol.config import Role
from blindpair.protocol.drawing import read_authorization
from blindpair.protocol.privacy_pass import IssuerKey, Keyring, keyring
from blindpair.protocol.roster import Roster

TOKENS_IN_FLIGHT_MAX = 4096
# All draws are signed in turns, so with too many each would outlast its client's patience. A
# starved issuer therefore takes only what it can sign in this time, by its latest signatures.
_SIGNED_WITHIN_S = 1.5
_LATEST, _FEWEST_IN_FLIGHT = 1000, 512
# Repeats are free, so without this one member could keep every other group waiting.
GROUP_IN_FLIGHT_MAX = 1024
_HELD_FOR_EACH_FREE = 8
_BUSY_RETRY_S = 2.0
# A block costs every seat as much as fifty draws do. So once a few have come within a second, they
# go to the ledger together with the other issuers', midway between multiples of this in Unix time.
# Gateways' boundaries fall on the multiples, and their starts wait for a reading.
_ROUND_S, _FEW_DRAWS = 0.5, 4

_UNKNOWN_CODE = Reply.error(
    HTTPStatus.UNAUTHORIZED, "the member's code is not known", {"WWW-Authenticate": "Bearer"}
)
_UNKNOWN_KEY = Reply.error(HTTPStatus.UNPROCESSABLE_ENTITY, "the token key is unknown or expired")
_NO_CREDIT = Reply.error(HTTPStatus.PAYMENT_REQUIRED, "the group has too little credit")
_CAPPED = Reply.error(HTTPStatus.PAYMENT_REQUIRED, privacy_pass.AT_ITS_CAP)


class _Revoked(Exception):
    pass


class _Capped(Exception):
    pass


class Issuer:
    def __init__(
        self,
        folder: IssuerFolder,
        accounts: Accounts,
        roster: Callable[[], Roster],
        copier: CodeCopier,
        key: bytes = b"",
    ) -> None:
        """`key` is ours in the roster, by which we know our part of each cap."""
        self._key = key
        self._folder = folder
        self._accounts = accounts
        self._roster = roster
        self._copier = copier
        self._in_flight: Counter[str] = Counter()  # tokens, by group
        self._unpaid: Counter[str] = Counter()  # draws
        self._signature_s = 0.0  # by the time of day, so that it counts any wait for a processor
        self._came_at_s = deque([-math.inf] * _FEW_DRAWS, _FEW_DRAWS)
        self._round: asyncio.Task[None] | None = None
        self.cover_has_drawn = asyncio.Event()
        self.cover_codes: set[str] = set()  # the hashes of those that have drawn since

    def routes(self) -> list[Route]:
        batch = privacy_pass.REQUEST_BYTES * privacy_pass.BATCH_MAX
        return [
            Route("GET", privacy_pass.READY_PATH, self._ready),
            Route(
                "POST",
                privacy_pass.BATCH_PREFIX + "*",
                self._draw,
                privacy_pass.BATCH_REQUEST_TYPE,
                batch,
            ),
        ]

    async def _ready(self, _: Request) -> Reply:
        """The status probes it, so it fails while we could not sell."""
        if not self._copier.has_ledger:
            raise Unavailable("this issuer cannot use the ledger")
        self._folder.key(self._keyring().current)
        return Reply(b"ready", "text/plain")

    async def _draw(self, request: Request) -> Reply:
        ring = self._keyring()
        key = {privacy_pass.BATCH_PREFIX + it.id.hex(): it for it in ring.keys}.get(request.path)
        code, signature = read_authorization(request.authorization)
        if self._group_of(code) is None:  # It may have been made just now.
            await self._copier.await_next_look()
        if (group := self._group_of(code)) is None:
            return _UNKNOWN_CODE
        if key is None:
            return _UNKNOWN_KEY
        try:
            messages = key.blinded_messages(request.body)
            private_key = self._folder.key(key)
            signed = await self._sell(
                code, group, private_key, ring.key_epoch(key), messages, signature
            )
        except (_Revoked, NoConsent):
            return _UNKNOWN_CODE
        except ClientFault as error:
            return Reply.error(HTTPStatus.UNPROCESSABLE_ENTITY, str(error))
        except TokenExpired:
            return _UNKNOWN_KEY
        except NoCredit:
            return _NO_CREDIT
        except _Capped:
            return _CAPPED
        if group == COVER_ACCOUNT:
            self.cover_codes.add(shown_hash(code))
            self.cover_has_drawn.set()
        return Reply(signed, privacy_pass.BATCH_RESPONSE_TYPE)

    async def _sell(
        self,
        code: str,
        group: str,
        key: IssuerKey,
        key_epoch: int,
        messages: list[bytes],
        signature: bytes,
    ) -> bytes:
        """Nothing is signed until the ledger has the debit, and the ledger hears only the group."""
        if len(messages) > self._room_for(group) or not self._has_place(group):
            raise Refused("the issuer is busy", _BUSY_RETRY_S)
        with _holding(self._in_flight, group, len(messages)):
            with _holding(self._unpaid, group, 1):
                draw_id = privacy_pass.draw_id(key.public, messages)
                await self._pay(code, group, len(messages), draw_id, key_epoch, signature)
            return b"".join([await self._sign(key, message) for message in messages])

    async def _pay(
        self, code: str, group: str, count: int, draw_id: bytes, key_epoch: int, signature: bytes
    ) -> None:
        def tally() -> None:
            if counts_by_code(self._roster().config, group):
                self._tally(group).add(code, draw_id, count)

        async def draw(codes: int | None) -> None:
            if self._group_of(code) != group:
                raise _Revoked
            # Or one wallet could hold all that a small group has. A client then asks for fewer.
            await self._accounts.draw(
                group,
                count,
                draw_id,
                key_epoch,
                signature,
                is_sparing=True,
                codes=codes,
                on_new=tally,
            )

        # Before any call that names the group, from which seats could tell this code's draws.
        refusal = self._refusal_by_cap(code, group, draw_id)
        if refusal and not await self._accounts.is_paid(group, draw_id, key_epoch):
            raise refusal
        await self._await_round()
        try:
            await draw(self._copier.version)
        except OldCodes:  # Only once, or a stream of revocations could stop every draw.
            await self._copier.catch_up()
            await draw(None)

    def _refusal_by_cap(self, code: str, group: str, draw_id: bytes) -> Exception | None:
        """Only by what the group is shown. It may have kept a copy of the code, and could probe a
        live count to learn just when its member draws."""
        roster, cap = self._roster(), self._folder.lists.of(group).caps.get(shown_hash(code))
        if cap is None or not counts_by_code(roster.config, group):
            return None
        tally, part = self._tally(group), part_of_cap(cap, roster, self._key)
        if tally.has(code, draw_id):
            return None
        if tally.view().get(shown_hash(code), 0) >= part:
            return _Capped()
        is_failing = self._folder.tallies.is_failing
        return Unavailable("this issuer cannot save what capped codes draw") if is_failing else None

    def _tally(self, group: str) -> Tally:
        return self._folder.tallies.of(group, self._roster().config.rules, time.time())

    async def _await_round(self) -> None:
        self._came_at_s.append(now_s := time.monotonic())
        if now_s - self._came_at_s[0] < 2 * _ROUND_S:
            if not self._round or self._round.done():
                wait_s = (_ROUND_S / 2 - time.time()) % _ROUND_S
                self._round = asyncio.create_task(asyncio.sleep(wait_s))
            await asyncio.shield(self._round)

    def _group_of(self, code: str) -> str | None:
        groups = self._roster().config.groups
        return self._folder.group_of(code, (it.key for it in groups if Role.COVER in it.roles))

    def _has_place(self, group: str) -> bool:
        """In the next call to the ledger. The more a group holds, the more it must leave free."""
        queue = self._accounts.queue
        free = queue.places + queue.under_way - self._unpaid.total()
        return self._unpaid[group] < _HELD_FOR_EACH_FREE * free

    def _room_for(self, group: str) -> int:
        each_s = max(self._signature_s, _SIGNED_WITHIN_S / TOKENS_IN_FLIGHT_MAX)
        most = max(round(_SIGNED_WITHIN_S / each_s), _FEWEST_IN_FLIGHT)
        in_all = min(most, TOKENS_IN_FLIGHT_MAX) - self._in_flight.total()
        return min(in_all, min(most // 2, GROUP_IN_FLIGHT_MAX) - self._in_flight[group])

    async def _sign(self, key: IssuerKey, message: bytes) -> bytes:
        await asyncio.sleep(0)  # a large batch must not hold up everyone else
        began_s, signature = time.monotonic(), key.sign(message)
        self._signature_s += (time.monotonic() - began_s - self._signature_s) / _LATEST
        return signature

    def _keyring(self) -> Keyring:
        return keyring(self._roster().listing.publication)


@contextlib.contextmanager
def _holding(held: Counter[str], group: str, count: int) -> Iterator[None]:
    held[group] += count
    try:
        yield
    finally:
        held[group] -= count
