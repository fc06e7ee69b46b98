"""Credit that was drawn under a token key, and never charged, goes back as that key is folded.

Tokens are blind, so nobody knows whose were left. Each group therefore bears the key's charges in
proportion to its draws, and gets the rest back. If two groups drew 30 and 10, and 20 were charged,
they get 15 and 5. To draw more only raises a group's part of the same charges, so it never pays.

Cover draws far more than all the groups, and spends nearly all of it. In the same proportion, it
would get most of what their members left. So it bears the charges first, up to its draws.

The fold adds a key's charges and draws to its *pool*, in the totals, and each group's draws to
that group's *share*. It folds the shares last, and that is when it returns credit. Each step is in
the transaction that deletes what it has counted, so none can happen twice.
"""

import contextlib
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Protocol

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.ledger import records, stubs
from blindpair.ledger.accounts import COVER_ACCOUNT
from blindpair.ledger.audit import Audit, read_audit
from blindpair.ledger.records import Group, Pool, Returns, Transfer

MOST_KEYS_ALIVE = 3
_ACCOUNTS = (records.GROUPS, records.FLOOR, records.TOTALS)


class Values(Protocol):
    """The books' rows, with what has been put so far."""

    def value(self, key: str) -> bytes | None: ...

    def put(self, values: Mapping[str, bytes | None]) -> None: ...


def part_of(pool: Pool, drawn: int) -> int:
    """The return of the next group, which drew so many.

    It rounds the running sum, and not each part. So the parts add up exactly, each is within one
    credit of its proportion, and no group can make the rounding pay for a further draw.
    """
    shared = pool.shared + drawn
    uncharged = max(0, pool.drawn - pool.charged)
    return max(0, uncharged * shared // max(shared, pool.drawn, 1) - pool.returned)


def _after(pool: Pool, share: Transfer) -> tuple[Pool, int]:
    """With that share's return. Cover's leaves the pool, and takes the charges that it bears."""
    if share.group == COVER_ACCOUNT:
        unborne = pool.charged - pool.shared + pool.returned
        borne, left = max(0, min(share.count, unborne)), max(0, pool.drawn - share.count)
        return replace(pool, drawn=left, charged=pool.charged - borne), share.count - borne
    count = part_of(pool, share.count)
    return replace(pool, shared=pool.shared + share.count, returned=pool.returned + count), count


def pooled(returns: Returns, epoch: int, part: Audit, rows: Values) -> Returns:
    """With the draws and the charges of `part`, which are being folded."""
    epoch = max(epoch, returns.pooled_until)
    drawn = _by_group(part.draws)
    for group, count in drawn.items():
        stored = rows.value(key := share_key(group, epoch))
        earlier = records.decode_transfer(stored).count if stored else 0
        rows.put({key: encode(Transfer(group, earlier + count))})
    pool = returns.pools.get(epoch, Pool())
    charged = pool.charged + part.charged - part.cut_short
    pool = replace(pool, drawn=pool.drawn + drawn.total(), charged=charged)
    return replace(with_pool(returns, epoch, pool), cancelled=returns.cancelled + part.cut_short)


def shared(returns: Returns, epoch: int, shares: Iterable[Transfer], rows: Values) -> Returns:
    """Gives each of those groups its return. The pool must have all its draws and charges."""
    pool = returns.pools.get(epoch, Pool())
    for share in shares:
        pool, count = _after(pool, share)
        if count:
            stored = rows.value(key := records.GROUPS + share.group)
            group = records.decode_group(stored) if stored else Group()
            rows.put({key: encode(replace(group, returned=group.returned + count))})
    return with_pool(returns, epoch, pool)


def closed_below(returns: Returns, epoch: int) -> Returns:
    """Charges beyond a pool's draws are noted, and taken from no later pool. Otherwise an issuer
    that had minted could use up the groups' returns long after it had gone."""
    over = sum(max(0, -pool.unspent) for at, pool in returns.pools.items() if at < epoch)
    pools = {at: pool for at, pool in returns.pools.items() if at >= epoch}
    return replace(returns, pools=pools, unpaid=returns.unpaid + over)


def share_key(group: str, epoch: int) -> str:
    """Cover's comes first. The groups follow by a hash, so in another order under each key."""
    name = records.transfer_name(group, str(epoch).encode())
    return f"{records.SHARES}{epoch}/{'0' * len(name) if group == COVER_ACCOUNT else name}"


def with_pool(returns: Returns, epoch: int, pool: Pool) -> Returns:
    if pool == Pool() and epoch not in returns.pools:
        return returns
    return replace(returns, pools=dict(sorted((returns.pools | {epoch: pool}).items())))


def _by_group(draws: Iterable[Transfer]) -> Counter[str]:
    sums = Counter[str]()
    for draw in draws:
        sums[draw.group] += draw.count
    return sums


def epoch_of(key: str) -> int | None:
    """Of a key under `records.BY_EPOCH`. None if a bad disk has spoilt the number."""
    with contextlib.suppress(ValueError, IndexError):
        if 0 <= (epoch := int(key.split("/")[2])) < 2**62:
            return epoch
    return None


class Opening:
    """Makes the pools and shares of accounts that an earlier release has folded.

    Those releases kept only totals. But what a group has drawn, less its draws that are still
    there, is its share of them. And the charges that are not stubs' are theirs. All that goes back
    with the next key that is folded, which is also the one that they may have left half done.

    Give `update` a whole copy of the ledger, in any number of parts.
    """

    def __init__(self) -> None:
        self.clear()

    def clear(self) -> None:
        self._accounts: dict[str, bytes] = {}
        self._unfolded, self._stubs = Counter[str](), Counter[int]()

    def update(self, values: Mapping[str, bytes], /) -> None:
        self._accounts |= {key: it for key, it in values.items() if key.startswith(_ACCOUNTS)}
        draws = {key: it for key, it in values.items() if key.startswith(records.DRAWS)}
        self._unfolded += _by_group(read_audit(0, draws).draws)
        for key, value in values.items():
            if key.startswith(records.STUBS) and (epoch := epoch_of(key)) is not None:
                self._stubs[epoch] += stubs.count(value)

    def writes(self, is_restored: bool) -> dict[str, bytes]:
        """The shares, and last the totals. Nothing, if those have their pools.

        The totals in a backup of 0.5.0 include the keys that were in use, whose tokens may yet be
        spent. So a ledger that has been restored pools those keys too, and waits for the last.
        """
        accounts = read_audit(0, self._accounts)
        if not (totals := accounts.folded).lacks_pools:
            return {}
        drawn = Counter({name: it.drawn for name, it in accounts.groups.items()}) - self._unfolded
        first = totals.folded_below
        if drawn and is_restored:
            first = max(first, accounts.floor + MOST_KEYS_ALIVE - 1)
        pools = {at: Pool(charged=count) for at, count in sorted(self._stubs.items()) if at > first}
        charged = max(0, totals.charged - sum(pool.charged for pool in pools.values()))
        returns = Returns({first: Pool(drawn.total(), charged), **pools}, pooled_until=first)
        shares = {share_key(name, first): Transfer(name, drawn[name]) for name in drawn}
        writes = {**dict(sorted(shares.items())), records.TOTALS: replace(totals, returns=returns)}
        return {key: encode(value) for key, value in writes.items()}
