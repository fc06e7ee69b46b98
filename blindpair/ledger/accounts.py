"""The groups' credit: what the federation grants, and what issuers draw as tokens."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial
from itertools import compress

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, BlindpairError, Unavailable
from blindpair.ledger import records
from blindpair.ledger.calls import PATIENCE_S, Full
from blindpair.ledger.copybook import Copybook
from blindpair.ledger.records import Group, NoConsent, NoCredit, TokenExpired, TokenId, Transfer
from blindpair.ledger.store import ABSENT, Store, Transaction

COVER_ACCOUNT = "federation/cover"  # no group's name has a slash

_DRAWS_AT_ONCE = 400


@dataclass(eq=False)
class _Draw:
    key: str
    transfer: Transfer
    epoch: int
    is_sparing: bool
    on_new: Callable[[], object]
    refusal: Exception | None = None
    stored: bytes = b""
    is_decided: asyncio.Event = field(default_factory=asyncio.Event)  # or given up by its caller


class Accounts:
    """After `Unavailable`, repeat a grant or a draw under the same id: it counts once.

    A little is kept of each group, so its name must come from a member's code or from the office.
    """

    def __init__(self, store: Store, copybook: Copybook | None = None) -> None:
        self._store, self._copybook = store, copybook
        # A batch writes a key only once, so the draws on one group take turns.
        self._payers: dict[str, asyncio.Task[None]] = {}
        self._waiting: defaultdict[str, list[_Draw]] = defaultdict(list)

    async def balance(self, group: str) -> int:
        entry = await self._store.get(records.GROUPS + group)
        return records.decode_group(entry.value).balance if entry else 0

    async def open(self, group: str) -> None:
        """An empty account, unless there is one."""
        await self._store.compare_and_set(records.GROUPS + group, ABSENT, encode(Group()))

    async def exists(self, group: str) -> bool:
        return await self._store.get(records.GROUPS + group) is not None

    async def grant(self, group: str, count: int, grant_id: bytes) -> tuple[str, bytes]:
        """For a local network's opening credit; the office's commands are in `grants.py`.

        Returns its name under `records.GRANTS`, and what is stored there.
        """
        name, transfer = records.transfer_name(group, grant_id), _transfer(group, count)
        await self._store.transact(partial(_move, records.GRANTS + name, transfer, is_grant=True))
        return name, encode(transfer)

    async def draw(
        self,
        group: str,
        count: int,
        draw_id: bytes,
        epoch: int,
        signature: bytes = b"",
        *,
        is_sparing: bool = False,
        on_new: Callable[[], object] = lambda: None,
    ) -> None:
        """Pay for `count` tokens under key number `epoch`, with the member's `signature` if any.

        If it `is_sparing`, a draw of several must leave the group as many as it takes.
        `on_new` is called before any try to write it, and so never for a mere repeat.
        Raises `NoCredit`, `NoConsent` or `TokenExpired`.
        """
        consent = (draw_id, signature) if signature else None
        transfer = replace(_transfer(group, count), consent=consent)
        draw = _Draw(records.draw_key(group, draw_id, epoch), transfer, epoch, is_sparing, on_new)
        await self._pay(draw)
        if self._copybook:
            await self._copybook.keep({draw.key: draw.stored})

    async def is_paid(self, group: str, draw_id: bytes, epoch: int) -> bool:
        """The ledger hears only a hash, which names no group."""
        return await self._store.get(records.draw_key(group, draw_id, epoch)) is not None

    async def resend(self, rows: Mapping[str, bytes]) -> list[str]:
        """Draws that an earlier ledger confirmed. Returns those that need no further try.

        One that the group cannot pay for yet waits, since its tokens have been given out.
        """

        async def is_settled(key: str, stored: bytes) -> bool:
            try:
                transfer, epoch = records.decode_transfer(stored), TokenId.from_key(key).epoch
            except (BlindpairError, ValueError):
                return True
            with contextlib.suppress(BlindpairError):
                with contextlib.suppress(TokenExpired):
                    await self._pay(_Draw(key, transfer, epoch, False, lambda: None))
                return True
            return False

        await self._store.revision()  # An outage raises here, and costs no row its turn.
        settled = await asyncio.gather(*(is_settled(*row) for row in rows.items()))
        return list(compress(rows, settled))

    async def _pay(self, draw: _Draw) -> None:
        """The group's write has a task of its own. If it ran within one caller's patience, that
        caller's end would abandon it for all, and a backlog would never clear."""
        self._waiting[group := draw.transfer.group].append(draw)
        if group not in self._payers or self._payers[group].done():
            self._payers[group] = asyncio.create_task(self._pay_waiting(group))
        try:
            async with asyncio.timeout(2 * PATIENCE_S):
                await draw.is_decided.wait()
        except TimeoutError:
            raise Unavailable("the ledger is too busy with this group's draws") from None
        finally:
            draw.is_decided.set()
            self._waiting[group].remove(draw)
        if draw.refusal:
            raise draw.refusal

    async def _pay_waiting(self, group: str) -> None:
        """A group's balance is one key, so its draws share a write: singly, a distant ledger
        takes about ten a second, and a meeting that lets out asks for many more."""
        waiting = self._waiting[group]
        while draws := [it for it in waiting if not it.is_decided.is_set()][:_DRAWS_AT_ONCE]:
            try:
                await self._write(draws)
            except Exception as error:  # Each caller raises it.
                for draw in draws:
                    draw.refusal = error
            for draw in draws:
                draw.is_decided.set()

    async def _write(self, draws: list[_Draw]) -> None:
        try:
            await self._store.transact(partial(_draw_all, draws))
        except Full as full:  # A repeat needs no room, though it shared this write.
            saved = await self._store.get_together(keys := list({draw.key for draw in draws}))
            for draw in draws:
                if not saved[keys.index(draw.key)]:
                    draw.refusal = full


async def _draw_all(draws: list[_Draw], transaction: Transaction) -> None:
    """Draws of one group, as if one after another, with everything fetched in one round trip."""
    group = draws[0].transfer.group
    keys = {records.GROUPS + group, *(draw.key for draw in draws)}
    transaction.shown = (records.FLOOR, records.MANDATES + group)
    floor, stored, *_ = await transaction.read(*transaction.shown, *sorted(keys))
    mandate = records.mandate(stored)
    for draw in (each for each in draws if not each.is_decided.is_set()):
        try:
            records.require_current(draw.epoch, floor)
            if not mandate.allows(draw.transfer, draw.epoch):
                raise NoConsent("the group's key has not signed that draw")
            # Among short codes, a signature would tell the ledger that one of a few has drawn.
            kept = (
                replace(draw.transfer, consent=None) if mandate.has_short_codes else draw.transfer
            )
            spared = kept.count if draw.is_sparing and kept.count > 1 else 0
            if await transaction.read(draw.key) == [None]:
                draw.on_new()
            await _move(draw.key, kept, transaction, is_grant=False, spared=spared)
            draw.refusal, draw.stored = None, encode(kept)
        except BadInput as refusal:
            draw.refusal = refusal


async def _move(
    key: str, transfer: Transfer, transaction: Transaction, *, is_grant: bool, spared: int = 0
) -> None:
    """The transfer is kept under `key`, which is how a repeat is known. A new draw must leave the
    group `spared` credits."""
    group_key = records.GROUPS + transfer.group
    earlier, stored = await transaction.read(key, group_key)
    if earlier is not None:
        if records.decode_transfer(earlier).count != transfer.count:
            raise BadInput("that id was already used for another amount")
        return
    group = records.decode_group(stored) if stored else Group()
    if is_grant:
        group = group.more(transfer.count)
    elif (drawn := group.less(transfer.count)) and drawn.balance >= spared:
        group = drawn
    else:
        raise NoCredit("the group has too little credit left")
    transaction.write |= {group_key: encode(group), key: encode(transfer)}


def _transfer(group: str, count: int) -> Transfer:
    if not 0 < count <= records.MAX_TRANSFER:
        raise BadInput("a number of credits must be positive, and within reason")
    return Transfer(group, count)
