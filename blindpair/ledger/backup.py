"""A copy of the ledger that outlives every seat. `restoring.py` fills a new ledger from it.

It is made from one checkpoint that a quorum have signed, and holds every kind of key as it is, but
those in `NEEDLESS`.
"""

import asyncio
import contextlib
import dataclasses
import itertools
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, Protocol, cast

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger import layout, records
from blindpair.ledger.audit import Audit, read_audit
from blindpair.ledger.books import checkpoint
from blindpair.ledger.calls import CALL_TIMEOUT_S, WantCheckpoint
from blindpair.ledger.quorum import Quorum
from blindpair.ledger.returning import epoch_of
from blindpair.ledger.seat.fetching import copy_checkpoint
from blindpair.ledger.seat.pulse import Pulse
from blindpair.ledger.store import Store, payload
from blindpair.ledger.succession import Checkpoint
from blindpair.ledger.survey import standings
from blindpair.protocol.rotation import BALLOTS

Rows = Callable[[], Iterable[tuple[str, int, bytes]]]
"""Reads them afresh, in order: each key, with its version and stored value."""

_OUTAGE_PATIENCE_S = 120.0  # so that a restart of the seats does not fail a backup
_CHECKPOINT_PATIENCE_S = 3600.0  # Seats write a full ledger's at most every 18 minutes.
_PAUSE_S = 0.5
_ROWS_AT_ONCE = 1000

# A fold moves the first into the others, and into the totals.
_FOLDED = (records.TOKENS, records.STUBS, records.PAYOUTS, records.UNLISTED, records.SHARES)
_BALANCES = (records.GROUPS, records.GRANTS, records.FLOOR, records.TOTALS, records.EXCESS)
_FIGURES = (layout.USAGE, layout.PAY, records.OWNERS)
_OTHERS = (layout.CODES, BALLOTS, layout.NOTICES, layout.UPHELD, layout.RESTORED_FROM, *_FIGURES)
_FOR_MERGES = (records.TRACES, records.TRACED_BELOW, records.WHOLE_KEYS, records.OVERDRAWN)
_FOR_REENTRY = (records.OPEN_FROM, records.FORMER_SEATS)
RESTORED = (*_FOLDED, *_FOR_MERGES, *_FOR_REENTRY, records.DRAWS, *_BALANCES, *_OTHERS)
PROOFS = (layout.CHAINS, layout.HANDOVERS)  # They reach the registries by the office's bundle.
NEEDLESS = {
    records.BARS: "they mean nothing",
    records.BATCHES: "each gateway rewrites its own with every batch",
    layout.REPORTS: "each gateway rewrites its own",
    layout.COVER_DREW_AT: "the next draw for cover rewrites it",
    layout.AGENDAS: "the registries begin a new epoch",
    layout.STATEMENTS: "likewise, and a salvage knows an unused ledger by their absence",
    layout.VOTES: "they are of past epochs",
    layout.ORDER: "it is held for minutes, and the log itself is on the registries' disks",
}


class Sink(Protocol):
    """Where a copy goes, since it may be too large for memory. A `dict` will do."""

    def clear(self) -> None: ...

    def update(self, values: Mapping[str, bytes], /) -> None: ...


@dataclass(frozen=True)
class Sums:
    """Of all the tokens that were ever spent, whether or not their records have been folded."""

    charged: int
    paid: int
    payouts: Counter[bytes]
    minted: int  # See `Audit.minted`.
    owners: dict[bytes, str]  # the paid machines' operators, or empty if the ledger has no note


@dataclass(frozen=True)
class Tally:
    """In credits, since the federation was founded."""

    granted: int
    drawn: int
    charged: int
    returned: int = 0


async def tally(store: Store) -> Tally:
    """Tokens' records are only counted, so it is quick."""
    revision, values = await store.revision(), dict[str, bytes]()
    for prefix in (records.TOTALS, records.GROUPS):
        values |= {key: it.value for key, it in (await store.list(prefix, revision)).items()}
    found, count = read_audit(revision, values), await store.count(records.TOKENS, revision)
    return Tally(found.granted, found.drawn, found.charged + count, found.returned)


async def fetch_rows(store: Store, file: Path) -> Rows:
    """With every write that has been confirmed so far. They are kept in `file`."""
    line, revision = cast(Quorum, store.line), await store.revision()
    loop, seats = asyncio.get_running_loop(), line.seats.by_key

    async def on_disk(work: Callable[..., None], *arguments: Any) -> None:
        outage.reschedule(loop.time() + _OUTAGE_PATIENCE_S)
        work(*arguments)

    def is_gone(lacking: int) -> bool:
        return lacking >= line.succession.quorum

    try:
        async with asyncio.timeout(_OUTAGE_PATIENCE_S) as outage:
            until_s = loop.time() + _CHECKPOINT_PATIENCE_S
            while True:
                if found := await _certified(line, revision):
                    if await copy_checkpoint(
                        found, seats.values(), file, on_disk, Pulse(), is_gone
                    ):
                        return partial(read_checkpoint, file, found.hash)
                else:
                    with contextlib.suppress(Unavailable):
                        await line.call(WantCheckpoint(), CALL_TIMEOUT_S)
                        outage.reschedule(min(until_s, loop.time() + _OUTAGE_PATIENCE_S))
                await asyncio.sleep(_PAUSE_S)
    except TimeoutError:
        raise Unavailable("the seats gave no checkpoint; see `blindpair status`") from None


async def _certified(line: Quorum, revision: int) -> Checkpoint | None:
    """The latest that a quorum have signed, unless it is older than that."""
    heard = filter(None, await standings(line, line.succession.keys))
    shown = (line.succession.sift(each) for it in heard for each in it.checkpoints)
    found = [it.checkpoint for it in shown if line.succession.is_certified(it)]
    recent = (it for it in found if it.head.revision >= revision)
    return max(recent, key=lambda it: it.head.height, default=None)


def read_checkpoint(path: Path, name: bytes) -> Iterator[tuple[str, int, bytes]]:
    """Without the books' own rows."""
    rows = (row for page in checkpoint.read(path, name)[1] for row in page if row.key.isascii())
    return ((row.key.decode(), row.version, row.stored) for row in rows)


def add_up(rows: Rows) -> Sums:
    charged, paid, payouts = 0, 0, Counter[bytes]()
    unspent = Counter[int]()  # by token key, of what is not folded
    for values in _parts(_under(rows, records.DRAWS, records.PAYOUTS, records.TOKENS)):
        part = read_audit(0, values)
        unspent.update(_unspent(values, part))
        charged, paid = charged + part.charged, paid + part.paid
        payouts += part.payouts
    accounts = read_audit(0, dict(_under(rows, *_BALANCES)))
    totals = replace(accounts.folded, charged=accounts.folded.charged + charged)
    whole = dataclasses.replace(accounts, folded=totals)
    named = dict(_under(rows, records.OWNERS))
    owners = {it: named.get(records.owner_key(it), b"").decode(errors="replace") for it in payouts}
    minted = max(whole.minted, _minted(accounts, unspent))
    return Sums(whole.charged, whole.paid + paid, payouts, minted, owners)


def _unspent(values: Mapping[str, bytes], part: Audit) -> Counter[int]:
    unspent = Counter[int]()
    for key in (it for it in values if it.startswith(records.DRAWS) and it not in part.spoilt):
        unspent[epoch_of(key) or 0] += records.decode_transfer(values[key]).count
    charged = (token for token, record in part.tokens.items() if record.has_charge)
    unspent.subtract(token.epoch for token in (*charged, *part.old_tokens))
    return unspent


def _minted(accounts: Audit, unfolded: Counter[int]) -> int:
    """Key by key, so that what lies unspent under one hides nothing under another."""
    returns, by_pool = accounts.returns, Counter[int]()
    for epoch, count in (
        *unfolded.items(),
        *((at, it.unspent) for at, it in returns.pools.items()),
    ):
        by_pool[max(epoch, returns.pooled_until)] += count
    return max(0, returns.unpaid + (-by_pool).total() - accounts.excess)


def copy_rows(rows: Rows, into: Sink) -> None:
    into.clear()
    rest = (it for it in (*RESTORED, *PROOFS) if it not in (records.TOKENS, *_BALANCES))
    for part in _parts(itertools.chain(_under(rows, records.TOKENS), _under(rows, *rest))):
        into.update(part)
    accounts = read_audit(0, balances := dict(_under(rows, *_BALANCES)))
    into.update(balances | {records.EXCESS: encode(excess_after(accounts))})


def excess_after(accounts: Audit) -> int:
    """By how many charges may exceed draws, once a copy of these accounts has been restored.

    The groups may have drawn all that they had left, after the copy was taken.
    """
    return accounts.excess + accounts.balances + accounts.debts.total()


def _under(rows: Rows, *prefixes: str) -> Iterator[tuple[str, bytes]]:
    return ((key, payload(stored)) for key, _, stored in rows() if key.startswith(prefixes))


def _parts(values: Iterator[tuple[str, bytes]]) -> Iterator[dict[str, bytes]]:
    return iter(lambda: dict(itertools.islice(values, _ROWS_AT_ONCE)), {})
