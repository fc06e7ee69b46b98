"""The office's grants and take-backs. Each command is one write, so it happens whole or not at all.

That write also leaves the command's *order*, by which a repeat is known, even of one that found
nothing to take.
"""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from blindpair.base.codec import Decoder, Message, encode
from blindpair.base.errors import BadInput
from blindpair.ledger import records
from blindpair.ledger.calls import MAX_PART_KEYS
from blindpair.ledger.records import Group, NoCredit, TakenBack, Transfer
from blindpair.ledger.store import Store, Transaction

EACH = "federation/each"
_MOST_GROUPS = MAX_PART_KEYS // 2 - 1


class Order(Message):
    asked: int  # credits, for each group
    moved: int  # credits in all
    groups: int  # of which it changed the account


class Done(NamedTuple):
    name: str
    order: Order
    rows: dict[str, bytes]  # the order and its grants, for a restore


_decode_order: Decoder[Order] = Decoder(Order)


async def grant(store: Store, groups: str | Sequence[str], count: int, reference: bytes) -> Done:
    """To one group, or to each of several. After `Unavailable`, repeat it: it counts once."""
    return await store.transact(partial(_carry_out, groups, count, reference, is_grant=True))


async def take_back(store: Store, groups: str | Sequence[str], most: int, reference: bytes) -> Done:
    """Likewise, as much of `most` as each has left. Raises `NoCredit` if the only one has none."""
    reference = b"taken back\0" + reference
    return await store.transact(partial(_carry_out, groups, most, reference, is_grant=False))


async def _carry_out(
    whom: str | Sequence[str],
    count: int,
    reference: bytes,
    transaction: Transaction,
    *,
    is_grant: bool,
) -> Done:
    named, groups = (whom, [whom]) if isinstance(whom, str) else (EACH, whom)
    if not 0 < count <= records.MAX_TRANSFER:
        raise BadInput("a number of credits must be positive, and within reason")
    if len(groups) > _MOST_GROUPS:
        raise BadInput(f"one command can reach {_MOST_GROUPS} groups at most; name each by itself")
    name = records.transfer_name(named, reference)
    keys = {it: records.GRANTS + records.transfer_name(it, reference) for it in groups}
    accounts = [records.GROUPS + group for group in groups]
    stored, *_ = await transaction.read(records.ORDERS + name, *keys.values(), *accounts)
    if stored and (asked := _decode_order(stored).asked) != count:
        raise _used(named, asked)
    for group, key in () if stored else keys.items():
        await _move(transaction, group, key, count, is_grant=is_grant)
    found = zip(keys.values(), await transaction.read(*keys.values()), strict=True)
    rows = {key: value for key, value in found if value}
    if not stored:
        if not rows and named != EACH:
            raise NoCredit(f"{named} has no credit left to take back")
        moved = sum(abs(records.decode_grant(each).count) for each in rows.values())
        stored = transaction.write[records.ORDERS + name] = encode(Order(count, moved, len(rows)))
    return Done(name, _decode_order(stored), rows | {records.ORDERS + name: stored})


async def _move(
    transaction: Transaction, group: str, key: str, count: int, *, is_grant: bool
) -> None:
    earlier, stored = await transaction.read(key, account := records.GROUPS + group)
    before = records.decode_group(stored) if stored else Group()
    if earlier:  # by another command under this reference
        if (moved := abs(records.decode_grant(earlier).count)) != count:
            raise _used(group, moved)
    elif is_grant or (count := min(count, before.balance)) > 0:
        made = Transfer(group, count) if is_grant else TakenBack(group, -count)
        transaction.write |= {account: encode(before.more(made.count)), key: encode(made)}
        return
    del transaction.expect[account]  # Its draws need not hold the others up.


def _used(group: str, count: int) -> BadInput:
    return BadInput(
        f"that reference was already used for another amount: {count} credits, for {group}. "
        "Nothing was changed"
    )
