"""The groups' credit: what the federation grants, and what issuers draw as tokens."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, BlindpairError, Unavailable
from blindpair.base.hashing import digest
from blindpair.ledger import records
from blindpair.ledger.connection import PATIENCE_S
from blindpair.ledger.records import Group, NoCredit, Transfer
from blindpair.ledger.store import ABSENT, Store, Transaction

_MAX_COUNT = 2**40
_LOCKS = 256
_DRAWS_AT_ONCE = 400
_REST_TRIES = (3, 7)  # after a write we rest for a random time: as long as so many tries take
_LONGEST_TRY_S = 0.2


@dataclass(eq=False)
class _Draw:
    key: str
    transfer: Transfer
    epoch: int
    is_decided: bool = False
    refusal: BlindpairError | None = None


class Accounts:
    """After `Unavailable`, repeat a grant or a draw under the same id: it counts once."""

    def __init__(self, store: Store) -> None:
        self._store = store
        # Draws on one group would only spoil each other's compare-and-set, so they take turns.
        self._turns = [asyncio.Lock() for _ in range(_LOCKS)]
        self._rests_until_s = [0.0] * _LOCKS
        self._waiting: defaultdict[str, list[_Draw]] = defaultdict(list)

    async def balance(self, group: str) -> int:
        entry = await self._store.get(records.GROUPS + group)
        return records.decode_group(entry.value).balance if entry else 0

    async def open(self, group: str) -> None:
        """An empty account, unless there is one."""
        await self._store.compare_and_set(records.GROUPS + group, ABSENT, encode(Group()))

    async def exists(self, group: str) -> bool:
        return await self._store.get(records.GROUPS + group) is not None

    async def grant(self, group: str, count: int, grant_id: bytes) -> None:
        key = records.GRANTS + _name(group, grant_id)
        await self._store.transact(partial(_grant, key, _transfer(group, count)))

    async def draw(self, group: str, count: int, draw_id: bytes, epoch: int) -> None:
        """Pay for `count` tokens under key number `epoch`. Raises `NoCredit` or `TokenExpired`."""
        key = f"{records.DRAWS}{epoch}/{_name(group, draw_id)}"
        draw = _Draw(key, _transfer(group, count), epoch)
        self._waiting[group].append(draw)
        try:
            async with asyncio.timeout(2 * PATIENCE_S), self._turns[hash(group) % _LOCKS]:
                while not draw.is_decided:
                    await self._draw_waiting(group)
        except TimeoutError:
            raise Unavailable("the ledger is too busy with this group's draws") from None
        finally:
            self._waiting[group].remove(draw)
            if not self._waiting[group]:
                del self._waiting[group]
        if draw.refusal:
            raise draw.refusal

    async def _draw_waiting(self, group: str) -> None:
        """A group's balance is one key, so its draws share a write: singly, a distant ledger
        takes about ten a second, and a meeting that lets out asks for many more.

        Then we rest. An issuer that went straight on would spoil the others' every try.
        """
        clock, lock = asyncio.get_running_loop(), hash(group) % _LOCKS
        await asyncio.sleep(self._rests_until_s[lock] - clock.time())
        draws = [draw for draw in self._waiting[group] if not draw.is_decided][:_DRAWS_AT_ONCE]
        tries_at_s = []

        async def body(transaction: Transaction) -> list[BlindpairError | None]:
            tries_at_s.append(clock.time())
            return await _draw_all(draws, transaction)

        refusals = await self._store.transact(body)
        try_s = min(_LONGEST_TRY_S, clock.time() - tries_at_s[-1])
        self._rests_until_s[lock] = clock.time() + try_s * random.uniform(*_REST_TRIES)
        for draw, refusal in zip(draws, refusals, strict=True):
            draw.is_decided, draw.refusal = True, refusal

    async def raise_floor(self, epoch: int) -> None:
        """Retire every token key numbered below `epoch`, for good."""

        async def body(transaction: Transaction) -> None:
            (floor,) = await transaction.read(records.FLOOR)
            if records.number(floor) < epoch:
                transaction.write[records.FLOOR] = encode(epoch)

        await self._store.transact(body)


async def _grant(key: str, grant: Transfer, transaction: Transaction) -> None:
    group_key = records.GROUPS + grant.group
    earlier, stored = await transaction.read(key, group_key)
    if _is_repeat(earlier, grant):
        return
    group = records.decode_group(stored) if stored else Group()
    transaction.write[group_key] = encode(Group(group.granted + grant.count, group.drawn))
    transaction.write[key] = encode(grant)


async def _draw_all(draws: list[_Draw], transaction: Transaction) -> list[BlindpairError | None]:
    """Draws of one group, as if one after another. Gives the reason for each that is refused."""
    group_key = records.GROUPS + draws[0].transfer.group
    keys = list({draw.key for draw in draws})
    floor, *values = await transaction.read(records.FLOOR, group_key, *keys)
    stored = dict(zip([group_key, *keys], values, strict=True))
    refusals: list[BlindpairError | None] = []
    for draw in draws:
        try:
            records.require_current(draw.epoch, floor)
            transaction.write |= _debit(draw, group_key, stored | transaction.write)
            refusals.append(None)
        except BlindpairError as refusal:
            refusals.append(refusal)
    return refusals


def _debit(draw: _Draw, group_key: str, stored: Mapping[str, bytes | None]) -> dict[str, bytes]:
    if _is_repeat(stored[draw.key], draw.transfer):
        return {}
    group = records.decode_group(value) if (value := stored[group_key]) else Group()
    if group.balance < draw.transfer.count:
        raise NoCredit("the group has too little credit left")
    debited = Group(group.granted, group.drawn + draw.transfer.count)
    return {group_key: encode(debited), draw.key: encode(draw.transfer)}


def _transfer(group: str, count: int) -> Transfer:
    if not 0 < count <= _MAX_COUNT:
        raise BadInput("a number of credits must be positive, and within reason")
    return Transfer(group, count)


def _name(group: str, transfer_id: bytes) -> str:
    return digest("ledger transfer", group.encode(), transfer_id).hex()


def _is_repeat(earlier: bytes | None, transfer: Transfer) -> bool:
    if earlier is not None and records.decode_transfer(earlier) != transfer:
        raise BadInput("that id was already used for another amount")
    return earlier is not None
